//! The place that falling due takes among a program's events.

use tidewell_model::event::Source;
use tidewell_model::outbox::{Effect, Parcel};
use tidewell_model::request::Request;
use tidewell_model::storage::Table;
use tidewell_model::time::Moment;
use tidewell_model::wave::{Verdict, Wave};
use tidewell_model::{Doubt, EventErrorCode, Proven};

use crate::damage::spoil;
use crate::shorthand::*;
use crate::world::*;

pub fn cancel() -> Effect {
    Effect::Cancel { key: "k".into() }
}

/// The timers `1`, under the key `k`, and `2` have fallen due while one event was pending.
fn with_timers_due(scenario: impl Fn(&mut World)) {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send_later("1", 100, Some("k")), send_later("2", 100, None)]);
        world.post("a");
        world.pass(150);
        assert_eq!(sent(world), [""; 0]);
        scenario(world);
        let rows = [(Table::Queues, 't'), (Table::Queues, 'u'), (Table::Data, 'k')];
        assert!(rows.iter().all(|&(table, tag)| world.keys(table, "a", tag).is_empty()));
        assert_eq!(world.load("a", vec![]).outbox_rows, sent(world).len() as u64, "a timer is still counted");
        assert_eq!(world.failures("a"), []);
    });
}

pub fn run_next(world: &mut World, effects: Vec<Effect>) {
    assert_ne!(world.handle_next("a", Ok(json("1")), effects).source, Source::Timers);
}

pub fn finish_marker(world: &mut World) {
    assert_eq!(world.handle_next("a", failed(EventErrorCode::NoHandler), vec![]).source, Source::Timers);
}

pub fn sent(world: &mut World) -> Vec<String> {
    // An empty row gives a listed timer its id.
    let rows = world.outbox("a", "b").into_iter().filter(|row| row.parcel != Parcel::Inquiry);
    rows.map(|row| row.parcel.letter().expect("it is a letter").1.payload.to_string()).collect()
}

#[test]
fn an_event_accepted_before_a_timer_fell_due_cancels_it() {
    with_timers_due(|world| {
        run_next(world, vec![cancel()]);
        finish_marker(world);
        assert_eq!(sent(world), ["2"]);
    });
}

#[test]
fn an_event_accepted_before_a_timer_fell_due_replaces_it() {
    with_timers_due(|world| {
        run_next(world, vec![send_later("3", 400, Some("k"))]);
        finish_marker(world);
        assert_eq!(sent(world), ["2"]);
        world.pass(300);
        assert_eq!(sent(world), ["2", "3"]);
    });
}

#[test]
fn one_wave_cancels_a_timer_only_with_an_event_that_was_accepted_in_time() {
    for (canceller, expected) in [(0, &["2"][..]), (2, &["1", "2"])] {
        with_timers_due(|world| {
            world.post("a");
            let mut runs: Vec<_> =
                world.pending("a").iter().map(|event| handled(event.seq, vec![])).collect();
            runs[canceller].effects.push(cancel());
            world.commit_wave("a", |wave| wave.handled = runs);
            assert_eq!(sent(world), expected);
        });
    }
}

#[test]
fn a_retried_failure_counts_from_its_new_place() {
    with_timers_due(|world| {
        let event = world.handle_next("a", failed(EventErrorCode::HandlerThrew), vec![cancel()]);
        world.ok("a", Request::RetryFailure(event.id));
        finish_marker(world);
        run_next(world, vec![cancel()]);
        assert_eq!(sent(world), ["1", "2"]);
    });
}

#[test]
fn timers_that_are_due_end_with_their_program() {
    with_timers_due(|world| {
        run_next(world, vec![]);
        world.ok("a", Request::RemoveProgram(name("p")));
        finish_marker(world);
        world.install("a");
        world.pass(1_000);
        assert_eq!(sent(world), [""; 0]);
    });
}

#[test]
fn a_malformed_marker_still_fires_its_timers_and_a_malformed_timer_is_listed() {
    for (tag, expected) in [('e', &["1", "2"][..]), ('u', &["2"])] {
        with_timers_due(|world| {
            run_next(world, vec![]);
            spoil(world, Table::Queues, "a", tag);
            world.handle_next("a", failed(EventErrorCode::NoHandler), vec![]);
            assert_eq!(sent(world), expected);
            let failure = world.failures("a").remove(0);
            world.ok("a", Request::DismissFailure(failure.id));
            if tag == 'u' {
                // Nothing tells any more which key was its own, so that stays for as long as the program.
                world.ok("a", Request::RemoveProgram(name("p")));
            }
        });
    }
}

#[test]
fn an_event_accepted_after_the_due_time_is_too_late_although_the_leader_has_not_looked_yet() {
    let replace = send_later("3", 400, Some("k"));
    for (effect, expected) in [(cancel(), &["1"][..]), (replace, &["1", "3"])] {
        for has_marker in [false, true] {
            in_every_mode(|world| {
                world.install("a");
                world.emit("a", vec![send_later("1", 100, Some("k"))]);
                world.jump(101);
                world.post("a");
                if has_marker {
                    world.pass(10);
                }
                run_next(world, vec![effect.clone()]);
                if has_marker {
                    finish_marker(world);
                }
                world.pass(500);
                assert_eq!(sent(world), expected);
                assert_eq!(world.keys(Table::Data, "a", 'k'), []);
            });
        }
    }
}

#[test]
fn a_timer_that_waits_for_spare_time_cannot_be_cancelled_once_it_is_due() {
    for (cancelled_after, fired) in [(100, 0), (150, 1)] {
        let world = &mut World::new(Mode::Warm);
        ["a", "flood"].iter().for_each(|space| world.install(space));
        world.emit("flood", vec![send_later("0", 10, None); 5_000]);
        world.emit(
            "a",
            [vec![send_later("0", 10, None); 5_000], vec![send_later("1", 100, Some("k"))]].concat(),
        );
        let pass_busily = |world: &mut World, length: u64| {
            for _ in 0..length / 10 {
                let took = std::time::Duration::from_millis(20);
                world.admission.time_round(took, took);
                world.pass(10);
            }
        };
        pass_busily(world, cancelled_after);
        world.emit("a", vec![cancel()]);
        pass_busily(world, 200);
        let counts = ["a", "flood"].map(|space| world.outbox(space, "b").len());
        assert!(counts.iter().all(|count| (100..2_000).contains(count)), "both go on slowly: {counts:?}");
        world.pass(2_000);
        assert_eq!(sent(world).len(), 5_000 + fired);
    }
}

#[test]
fn all_timers_of_a_removed_program_are_deleted_before_they_are_due_and_none_of_its_successor() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", 1 << 40, None); 53_000]);
    world.ok("a", Request::RemoveProgram(name("p")));
    world.install("a");
    world.emit("a", vec![send_later("2", 1 << 40, Some("k"))]);
    world.pass(10);
    world.change_leader();
    world.pass(100);
    let rows = [(Table::Queues, 't'), (Table::Data, 'k'), (Table::Data, 'r')];
    assert_eq!(rows.map(|(table, tag)| world.keys(table, "a", tag).len()), [1, 1, 0]);
}

#[test]
fn a_wave_of_markers_is_refused_before_all_their_timers_are_read() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    let large = format!("\"{}\"", "x".repeat(250_000));
    (0..20).for_each(|_| {
        world.emit("a", vec![crate::addresses::for_tenant(0, send_later(&large, 100, None)); 17])
    });
    world.post("a");
    world.pass(400);
    let handled = world.pending("a").iter().map(|event| handled(event.seq, vec![])).collect();
    let wave = Wave { handled, ..world.wave("a") };
    let markers = wave.handled.len();
    world.disk.reads.set(0);
    assert_eq!(world.judge("a", wave), Verdict::TooLarge);
    assert!(world.disk.reads.get() - markers < 20 * 17 / 2, "{}", world.disk.reads.get());
}

#[test]
fn a_timer_waits_for_as_long_as_the_clock_may_be_ahead() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", 100, None), send_later("2", 600, None)]);
    world.now.doubt.earlier = 500;
    world.pass(800);
    assert_eq!(sent(world), ["1"]);
    world.now.doubt = Doubt::NONE;
    world.pass(10);
    assert_eq!(sent(world), ["1", "2"]);
}

pub const HOUR: u64 = 3_600_000;

#[test]
fn a_held_timer_takes_its_delay_whatever_the_time_turns_out_to_be() {
    for step in [None, Some(0), Some(HOUR as i64), Some(-(HOUR as i64))] {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = Some(0);
            world.emit("a", vec![send_later("2", 2_000, Some("k")), send_later("1", 1_000, None)]);
            world.pass(500);
            if let Some(step) = step {
                world.now.wall = world.now.wall.saturating_add_signed(step);
                world.now.unchecked_from = Some(world.now.moment.ms);
            }
            world.pass(400);
            assert_eq!(sent(world), [""; 0]);
            world.pass(200);
            assert_eq!(sent(world), ["1"]);
            world.pass(1_000);
            assert_eq!(sent(world), ["1", "2"]);
            assert!(world.keys(Table::Queues, "a", 't').is_empty());
            assert!(world.keys(Table::Data, "a", 'k').is_empty());
        });
    }
}

#[test]
fn a_new_leader_takes_a_held_timer_over_without_trusting_its_own_monotonic_clock() {
    for unchecked_from in [0, HOUR + 1] {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        world.now.unchecked_from = Some(0);
        world.emit("a", vec![send_later("1", 1_000, None)]);
        (world.now.mono, world.now.unchecked_from) = (world.now.mono + HOUR, Some(unchecked_from));
        world.now.moment = Moment { line: 1, ms: HOUR };
        world.change_leader();
        world.pass(900);
        assert_eq!(world.keys(Table::Queues, "a", 't').len(), 1);
        world.pass(200);
        assert_eq!(sent(world), ["1"]);
    }
}

#[test]
fn a_timer_that_was_held_can_be_cancelled_before_and_after_it_gets_its_date() {
    for is_checked in [false, true] {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = Some(0);
            world.emit("a", vec![send_later("1", 1_000, Some("k")), send_later("2", 1_000, None)]);
            world.pass(10);
            world.now.unchecked_from = Some(if is_checked { world.now.moment.ms } else { 0 });
            world.pass(100);
            world.emit("a", vec![cancel()]);
            world.pass(2_000);
            assert_eq!(sent(world), ["2"]);
        });
    }
}

#[test]
fn a_doubt_after_an_events_acceptance_lets_no_late_event_cancel_its_timer() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    world.pass(200);
    world.post("a");
    world.now.doubt.proven = Proven::Earliest;
    run_next(world, vec![send_later("1", 100, Some("k"))]);
    run_next(world, vec![cancel()]);
    world.pass(200);
    assert_eq!(sent(world), ["1"]);
}

/// Clocks that were all behind and are set right look the same, so the timer fires then too.
#[test]
fn a_timer_that_fell_due_while_all_machines_slept_fires_when_they_wake() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", 30_000, None)]);
    world.now.wall += HOUR;
    world.pass(100);
    assert_eq!(sent(world), ["1"]);
}
