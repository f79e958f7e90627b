//! Events whose time was not checked when they were accepted.

use tidewell_model::backlog::{PendingEffect, PendingKind};
use tidewell_model::event::{EventId, Source};
use tidewell_model::outbox::{Effect, Letter, Parcel};
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::time::Moment;
use tidewell_model::{Doubt, Millis, Proven};

use crate::shorthand::*;
use crate::timers::{HOUR, cancel, finish_marker, run_next, sent};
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

/// The two clocks are rounded apart, so their difference wavers by a millisecond.
#[test]
fn a_held_timer_waits_for_a_wall_clock_that_is_a_little_behind_the_monotonic_one() {
    for (before_the_run, after_it) in [(0, 1), (1, 0), (0, 10), (5, 5)] {
        in_every_mode(|world| {
            world.install("a");
            world.now.unchecked_from = Some(0);
            world.post("a");
            world.now.wall -= before_the_run;
            run_next(world, vec![send_later("1", 2_000, None)]);
            world.now.wall -= after_it;
            world.pass(2_000);
            assert_eq!(sent(world), [""; 0]);
            world.pass(10);
            assert_eq!(sent(world), ["1"]);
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

fn cancels_in_doubt(world: &mut World) -> Vec<bool> {
    let request = Request::Pending { kind: PendingKind::Timers, after: None, limit: 9 };
    let Response::Pending(page) = world.ok("a", request) else { panic!("no page") };
    page.items
        .iter()
        .map(|it| matches!(it.what, PendingEffect::Timer { cancel_in_doubt: true, .. }))
        .collect()
}

/// Nothing is sent before the retry.
fn retry_the_undecided_send(world: &mut World) {
    world.jump(2 * HOUR);
    compare(world, 0);
    let [failure] = &world.failures("a")[..] else { panic!("{:?}", world.failures("a")) };
    assert!(failure.error.message.contains("cancelled in time") && crate::timers::sent(world).is_empty());
    let retried = crate::expect!(Response::Event, world.ok("a", Request::RetryFailure(failure.id.clone())));
    let [placeholder, row] = world.outbox("a", "b").try_into().unwrap();
    let Parcel::Retry { first, attempt: 2, letter, .. } = row.parcel else { panic!("{row:?}") };
    assert_eq!((placeholder.parcel, placeholder.place, letter.payload), (Parcel::Inquiry, first, json("1")));
    assert_eq!(retried.id, EventId::Effect { source: name("a"), target: name("b"), place: first });
    assert_eq!(world.failures("a"), []);
}

/// As with one wrong clock and one dead store of three.
#[test]
fn a_cancel_in_a_doubt_that_lasts_holds_up_only_its_timer_and_is_judged_when_the_doubt_ends() {
    for (behind, expected) in [(HOUR, &["2", "1"][..]), (0, &["2"])] {
        in_every_mode(|world| {
            world.install("a");
            world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
            world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
            world.emit("a", vec![send_later("2", 1_000, Some("k"))]);
            world.jump(2 * HOUR);
            world.pass(100);
            assert_eq!(sent(world), ["2"]);
            assert_eq!(cancels_in_doubt(world), [true]);
            (world.now.wall, world.now.doubt) = (world.now.wall + behind, Doubt::NONE);
            world.pass(100);
            assert_eq!(sent(world), expected);
            assert_eq!(world.failures("a"), []);
            assert_eq!(
                world.load("a", vec![]).outbox_rows,
                expected.len() as u64,
                "a timer is still counted"
            );
        });
    }
}

#[test]
fn a_cancel_that_is_open_when_its_timer_is_behind_a_marker_waits_too() {
    for (behind, expected) in [(HOUR, &["1"][..]), (0, &[])] {
        in_every_mode(|world| {
            world.install("a");
            world.emit("a", vec![send_later("1", 2_000, Some("k"))]);
            world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
            world.post("a");
            world.pass(2_100);
            run_next(world, vec![cancel()]);
            finish_marker(world);
            assert_eq!((sent(world).len(), cancels_in_doubt(world)), (0, vec![true]));
            (world.now.wall, world.now.doubt) = (world.now.wall + behind, Doubt::NONE);
            world.pass(100);
            assert_eq!(sent(world), expected);
        });
    }
}

#[test]
fn what_is_certain_in_a_doubt_is_judged_at_once() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send_later("1", 2 * HOUR, Some("k"))]);
        world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
        world.emit("a", vec![send_later("2", 2_000, Some("k"))]);
        world.pass(1_900);
        world.emit("a", vec![cancel()]);
        assert!(cancels_in_doubt(world).is_empty() && sent(world).is_empty());
    });
}

/// The same steps could be a right clock, a cancel in time, and an outage of an hour.
#[test]
fn a_cancel_that_is_open_when_its_leader_restarts_is_left_to_an_operator() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
        world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
        world.emit("a", vec![cancel()]);
        restart(world);
        (world.now.wall, world.now.doubt) = (world.now.wall + HOUR, Doubt::NONE);
        retry_the_undecided_send(world);
    });
}

/// The same steps could be a cancel that is in time, and then a suspend.
#[test]
fn a_cancel_is_left_to_an_operator_if_the_clocks_that_checked_its_time_all_missed_a_suspend() {
    for runs_at_once in [false, true] {
        in_every_mode(|world| {
            world.install("a");
            world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
            compare(world, 0);
            world.post("a");
            if runs_at_once {
                run_next(world, vec![cancel()]);
            }
            compare(world, HOUR);
            if !runs_at_once {
                run_next(world, vec![cancel()]);
                finish_marker(world);
            }
            retry_the_undecided_send(world);
        });
    }
}

#[test]
fn a_cancel_that_the_next_comparison_confirms_leaves_nothing() {
    in_every_mode(|world| {
        world.install("a");
        compare(world, 0);
        world.emit("a", vec![send_later("1", 500, Some("k"))]);
        world.emit("a", vec![cancel()]);
        assert!(cancels_in_doubt(world).is_empty());
        world.pass(1_000);
        (0..2).for_each(|_| compare(world, 0));
        assert_eq!((world.load("a", vec![]).outbox_rows, world.failures("a")), (0, vec![]));
    });
}

/// Only two clocks have agreed with the event that sets a space's first timer with a key.
#[test]
fn the_time_of_an_event_without_referees_stands_under_a_later_leader_unless_a_clock_has_differed() {
    for has_differed in [false, true] {
        in_every_mode(|world| {
            world.install("a");
            compare(world, 0);
            world.post("a");
            restart(world);
            compare(world, HOUR);
            world.now.disputed_at = if has_differed { world.now.wall } else { 0 };
            world.post("a");
            run_next(world, vec![send_later("1", 2_000, Some("k"))]);
            run_next(world, vec![cancel()]);
            compare(world, 0);
            if has_differed {
                return retry_the_undecided_send(world);
            }
            world.pass(2_100);
            assert_eq!(sent(world), ["1"]);
        });
    }
}

/// A suspend may have come between the two, but cannot have brought them closer.
#[test]
fn a_lost_leaders_clock_proves_a_cancel_without_referees_late_but_not_in_time() {
    for gap in [5, 600] {
        in_every_mode(|world| {
            world.install("a");
            compare(world, 0);
            world.post("a");
            world.jump(gap);
            world.post("a");
            restart(world);
            compare(world, HOUR);
            world.now.disputed_at = world.now.wall;
            run_next(world, vec![send_later("1", 500, Some("k"))]);
            run_next(world, vec![cancel()]);
            compare(world, 0);
            if gap < 500 {
                return retry_the_undecided_send(world);
            }
            world.pass(600);
            assert_eq!(sent(world), ["1"]);
        });
    }
}

#[test]
fn a_suspend_during_a_dispute_makes_no_timely_cancel_late_and_no_late_one_timely() {
    for is_timely in [true, false] {
        in_every_mode(|world| {
            let dispute = Doubt { later: HOUR, ..Doubt::NONE };
            world.install("a");
            world.now.doubt = if is_timely { Doubt::NONE } else { dispute };
            world.emit("a", vec![send_later("1", 5_000, Some("k"))]);
            world.now.doubt = dispute;
            world.now.wall += if is_timely { 0 } else { 60_000 };
            world.emit("a", vec![cancel()]);
            world.now.wall += if is_timely { 60_000 } else { 0 };
            world.now.doubt = Doubt::NONE;
            world.pass(100);
            retry_the_undecided_send(world);
        });
    }
}

/// The leader's clock is ahead, and misses a suspend that is as long as its lead. The cancel is late by 50 s.
fn cancel_after_a_suspend_as_long_as_the_dispute(world: &mut World, has_another_shown_it: bool) {
    world.install("a");
    world.now.doubt = Doubt { later: 59_500, ..Doubt::NONE };
    world.emit("a", vec![send_later("1", 10_000, Some("k"))]);
    world.now.stood_still_by = has_another_shown_it.then_some(world.now.moment.ms);
    (world.now.wall, world.now.doubt) = (world.now.wall + 60_000, Doubt::NONE);
    world.pass(100);
    world.emit("a", vec![cancel()]);
    world.pass(100);
}

#[test]
fn a_suspend_that_another_machine_has_shown_is_not_taken_for_a_clock_that_was_behind() {
    in_every_mode(|world| {
        cancel_after_a_suspend_as_long_as_the_dispute(world, true);
        retry_the_undecided_send(world);
    });
}

/// The same steps could be a clock that was behind and is set right, and a cancel that is in time.
#[test]
#[should_panic(expected = "known issue: the late cancel has counted")]
fn known_issue_a_suspend_that_is_as_long_as_clocks_were_apart_lets_a_late_cancel_count() {
    let world = &mut World::new(Mode::Warm);
    cancel_after_a_suspend_as_long_as_the_dispute(world, false);
    world.pass(20_000);
    assert_eq!(sent(world).len() + world.failures("a").len(), 1, "known issue: the late cancel has counted");
}

#[test]
fn a_cancel_does_not_count_by_a_doubt_that_may_be_from_before_a_suspend() {
    in_every_mode(|world| {
        world.install("a");
        world.now.doubt = Doubt { later: HOUR, ..Doubt::NONE };
        world.emit("a", vec![send_later("1", 10_000, Some("k"))]);
        world.now.doubt.proven = Proven::Earliest;
        world.emit("a", vec![cancel()]);
        (world.now.wall, world.now.doubt) = (world.now.wall + 60_000, Doubt::NONE);
        retry_the_undecided_send(world);
    });
}

#[test]
fn a_late_cancel_does_not_count_because_a_lost_leaders_moments_stood_still() {
    in_every_mode(|world| {
        world.install("a");
        world.now.doubt = Doubt { earlier: 5_000, ..Doubt::NONE };
        world.post("a");
        world.now.wall += 500;
        world.post("a");
        world.now.doubt = Doubt::NONE;
        restart(world);
        run_next(world, vec![send_later("1", 100, Some("k"))]);
        run_next(world, vec![cancel()]);
        world.pass(1_000);
        assert_eq!(sent(world), ["1"]);
    });
}

/// The leader and its referees may all have missed a suspend of an hour.
fn lose_a_cancels_leader_before_its_comparison(world: &mut World, have_two_fallen_behind: bool) {
    world.install("a");
    world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
    compare(world, 0);
    world.emit("a", vec![cancel()]);
    restart(world);
    world.now.disputed_at = world.now.wall + HOUR;
    world.now.fell_behind_at = if have_two_fallen_behind { world.now.wall + HOUR } else { 0 };
    compare(world, HOUR);
    compare(world, 0);
}

#[test]
fn a_cancel_that_referees_agreed_with_is_not_guessed_if_its_leader_dies_and_two_clocks_fall_behind() {
    in_every_mode(|world| {
        lose_a_cancels_leader_before_its_comparison(world, true);
        retry_the_undecided_send(world);
    });
}

#[test]
fn nor_is_one_whose_timer_was_set_so() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![send_later("0", HOUR, Some("k")), cancel()]);
        compare(world, 0);
        world.emit("a", vec![send_later("1", HOUR / 2, Some("k"))]);
        restart(world);
        world.now.fell_behind_at = world.now.wall + HOUR;
        compare(world, HOUR);
        compare(world, 0);
        world.emit("a", vec![cancel()]);
        compare(world, 0);
        retry_the_undecided_send(world);
    });
}

/// A limit of the fault model: it could also be a missed suspend, after which all those clocks were set right unseen.
#[test]
fn a_cancel_that_referees_agreed_with_counts_after_an_outage_in_which_one_clock_has_differed() {
    in_every_mode(|world| {
        lose_a_cancels_leader_before_its_comparison(world, false);
        assert!(['t', 'o'].iter().all(|&tag| world.keys(Table::Queues, "a", tag).is_empty()));
        assert_eq!(world.failures("a"), []);
    });
}

#[test]
fn a_removed_programs_successor_gets_the_reply_to_its_own_retried_timer() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.ok("a", Request::RemoveProgram(name("p")));
    world.install("a");
    let letter = Letter { reply_to: reply_to(), ..letter("p", "1") };
    world.emit(
        "a",
        vec![Effect::Send { target: name("a"), letter, delay_ms: HOUR / 2, key: Some("k".into()) }],
    );
    compare(world, 0);
    world.emit("a", vec![cancel()]);
    compare(world, HOUR);
    compare(world, 0);
    let undecided = world.failures("a").remove(0);
    world.ok("a", Request::RetryFailure(undecided.id));
    world.pass(100);
    run_next(world, Vec::new());
    world.pass(100);
    assert_eq!(world.failures("a"), []);
    assert_eq!(world.pending("a")[0].source, Source::Reply);
}
