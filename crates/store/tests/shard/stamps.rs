//! Events whose time was not checked when they were accepted.

use tidewell_model::backlog::PendingKind;
use tidewell_model::request::{Request, Response};
use tidewell_model::time::Moment;
use tidewell_model::wave::{Verdict, Wave};
use tidewell_model::{Doubt, ErrorCode, Millis, Proven};

use crate::shorthand::*;
use crate::timers::{HOUR, cancel, run_next, sent};
use crate::world::*;

const SILENCE: Doubt = Doubt { proven: Proven::Earliest, is_unanimous: true, ..Doubt::NONE };

fn restart(world: &mut World) {
    world.now.moment = Moment { line: world.now.moment.line + 1, ms: 0 };
    world.now.unchecked_from = world.now.unchecked_from.map(|_| 0);
    world.change_leader();
}

/// Half of the clocks are read, and show that the leader's was behind by so much.
fn compare(world: &mut World, behind: Millis) {
    world.pass(10);
    (world.now.wall, world.now.unchecked_from) = (world.now.wall + behind, Some(world.now.moment.ms));
    world.pass(10);
}

#[test]
fn a_timer_whose_event_was_accepted_in_doubt_can_be_cancelled_for_its_delay_and_no_longer() {
    let disputed = Doubt { earlier: HOUR, later: HOUR, ..Doubt::NONE };
    let unproven = Doubt { proven: Proven::Neither, ..SILENCE };
    for (doubt, restarts) in [(SILENCE, false), (SILENCE, true), (unproven, true), (disputed, false)] {
        for (gap, expected) in [(490, &[][..]), (3_000, &["1"])] {
            for doubt_at_the_runs in [doubt, Doubt::NONE] {
                in_every_mode(|world| {
                    world.install("a");
                    world.now.doubt = doubt;
                    world.post("a");
                    world.jump(gap);
                    world.now.doubt = doubt_at_the_runs;
                    if restarts {
                        restart(world);
                    }
                    world.post("a");
                    world.pass(1_000);
                    run_next(world, vec![send_later("1", 500, Some("k"))]);
                    run_next(world, vec![cancel()]);
                    world.pass(1_000);
                    assert_eq!(sent(world), expected, "{doubt:?}, {restarts}, {doubt_at_the_runs:?}");
                });
            }
        }
    }
}

#[test]
fn a_stamp_from_before_a_missed_suspend_fires_no_timer_early() {
    for restarts in [false, true] {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = Some(0);
            world.emit("a", vec![send_later("1", 2_000, None)]);
            world.post("a");
            if restarts {
                restart(world);
            }
            compare(world, HOUR);
            run_next(world, vec![send_later("2", 2_000, None)]);
            compare(world, 0);
            world.pass(1_900);
            assert_eq!(sent(world), [""; 0]);
            world.pass(200);
            assert_eq!(sent(world), ["1", "2"]);
        });
    }
}

#[test]
fn a_stamp_that_a_comparison_has_corrected_leaves_the_whole_delay_for_a_cancel() {
    for (gap, expected) in [(1_900, &[][..]), (2_100, &["1"])] {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = Some(0);
            world.emit("a", vec![send_later("1", 2_000, Some("k"))]);
            compare(world, HOUR);
            world.now.wall += gap;
            world.emit("a", vec![cancel()]);
            world.pass(1_000);
            assert_eq!(sent(world), expected);
        });
    }
}

#[test]
fn a_delay_counts_from_an_acceptance_that_was_checked_also_under_a_later_leader() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send_later("0", HOUR, None)]);
        compare(world, 0);
        world.post("a");
        for _leader in 0..2 {
            compare(world, 0);
            world.post("a");
            world.pass(2_000);
            restart(world);
        }
        run_next(world, vec![send_later("1", 5_000, None)]);
        world.pass(900);
        while world.status("a").pending_events > 0 {
            run_next(world, vec![]);
        }
        assert_eq!(sent(world), [""; 0]);
        world.pass(100);
        assert_eq!(sent(world), ["1"]);
    });
}

#[test]
fn a_cancel_that_a_new_doubt_leaves_open_waits_for_the_clocks_that_are_being_asked() {
    for (behind, expected) in [(HOUR, &["1"][..]), (0, &[])] {
        let world = &mut World::new(Mode::Warm);
        world.install("a");
        world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
        (world.now.doubt, world.now.awaits_clocks) = (Doubt { later: HOUR, ..Doubt::NONE }, true);
        let wave = Wave { handled: vec![handled(world.post("a").seq, vec![cancel()])], ..world.wave("a") };
        assert_eq!(code_of(world.call("a", Request::Wave(wave.clone().into()))), ErrorCode::Unavailable);
        (world.now.wall, world.now.doubt, world.now.awaits_clocks) =
            (world.now.wall + behind, Doubt::NONE, false);
        assert_eq!(world.judge("a", wave), Verdict::Committed);
        world.jump(HOUR);
        world.pass(100);
        assert_eq!(sent(world), expected);
    }
}

#[test]
fn only_timers_that_were_set_after_the_last_comparison_lose_the_time_of_an_outage() {
    in_every_mode(|world| {
        world.install("a");
        compare(world, 0);
        world.emit("a", vec![send_later("1", 3_000, None)]);
        world.pass(10);
        let asked_at = world.now.moment.ms;
        world.emit("a", vec![send_later("2", 2_000, None)]);
        world.now.unchecked_from = Some(asked_at);
        world.pass(10);
        world.now.wall += HOUR;
        restart(world);
        world.post("a");
        run_next(world, vec![]);
        world.pass(1_900);
        assert_eq!(sent(world), ["1"]);
        world.pass(200);
        assert_eq!(sent(world), ["1", "2"]);
    });
}

#[test]
fn held_timers_are_listed_in_order_and_keep_their_ids_when_their_time_is_confirmed() {
    let listed = |world: &mut World, limit| {
        let mut places = Vec::new();
        loop {
            let request =
                Request::Pending { kind: PendingKind::Timers, after: places.last().copied(), limit };
            let Response::Pending(page) = world.ok("a", request) else { panic!("no page") };
            assert!(page.items.len() <= limit as usize);
            places.extend(page.items.iter().map(|it| it.place));
            if !page.more {
                return places;
            }
        }
    };
    let timers = |hours: [u64; 3]| hours.map(|hours| send_later("1", hours * HOUR, None)).to_vec();
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", timers([2, 3, 5]));
    world.now.unchecked_from = Some(0);
    world.emit("a", timers([1, 3, 4]));
    let all = [(1, 4), (2, 1), (3, 2), (3, 5), (4, 6), (5, 3)].map(|it| (world.now.wall + it.0 * HOUR, it.1));
    (1..8).for_each(|limit| assert_eq!(listed(world, limit), all));
    world.ok("a", Request::CancelTimer(all[0].0, all[0].1));
    compare(world, 1);
    world.now.wall += 1_000;
    restart(world);
    world.pass(10);
    assert_eq!(listed(world, 9), all[1..]);
}

/// The same steps could be a cancel that is in time, and then a suspend.
#[test]
#[should_panic(expected = "known issue: a late cancel counts")]
fn known_issue_a_late_cancel_counts_if_the_clocks_that_checked_its_time_all_missed_a_suspend() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
    compare(world, 0);
    world.post("a");
    compare(world, HOUR);
    run_next(world, vec![cancel()]);
    crate::timers::finish_marker(world);
    assert!(sent(world) == ["1"], "known issue: a late cancel counts");
}

/// As with one slow clock and one dead store of three. The wave could wait for as long as the doubt lasts, but the
/// space would then stand still.
#[test]
#[should_panic(expected = "known issue: a late cancel counts")]
fn known_issue_a_late_cancel_counts_in_a_doubt_that_lasts() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
    world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
    world.emit("a", vec![cancel()]);
    (world.now.wall, world.now.doubt) = (world.now.wall + HOUR, Doubt::NONE);
    world.jump(HOUR);
    world.pass(100);
    assert!(sent(world) == ["1"], "known issue: a late cancel counts");
}
