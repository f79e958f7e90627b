//! Stamps, the cancels that go by them, and the timers that are held until more clocks have been read.

use tidewell_model::backlog::PendingKind;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::time::{Moment, Shortfall};
use tidewell_model::version::SEVENTH;
use tidewell_model::{Doubt, Millis, Proven};

use crate::old_doubts::retry_the_undecided_send;
use crate::shorthand::*;
use crate::timers::{HOUR, cancel, run_next, sent};
use crate::world::*;

fn restart(world: &mut World) {
    world.now.moment = Moment { line: world.now.moment.line + 1, ms: 0 };
    world.now.unchecked_from = world.now.unchecked_from.map(|_| 0);
    world.change_leader();
}

/// Its code shows that it may set a timer with a key.
fn install_with_referees(world: &mut World) {
    world.ok("a", deploy("p", code("ctx.send(to, null, { delayMs, key })", &[], &[])));
}

/// Half of the clocks are read, and show that the leader's was behind by so much.
fn compare(world: &mut World, behind: Millis) {
    world.pass(10);
    (world.now.wall, world.now.unchecked_from) = (world.now.wall + behind, Some(world.now.moment.ms));
    world.pass(10);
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

#[test]
fn a_cancel_goes_by_two_stamps_whatever_is_doubted_or_learnt_later() {
    let silence = Doubt { proven: Proven::Earliest, is_unanimous: true, ..Doubt::NONE };
    for doubt in [silence, Doubt { later: 2_155, ..Doubt::NONE }] {
        for (gap, expected) in [(500, &[][..]), (501, &["1"])] {
            for (restarts, unchecked_from) in [(false, None), (true, None), (false, Some(0)), (true, Some(0))]
            {
                in_every_mode(|world| {
                    install_with_referees(world);
                    (world.now.doubt, world.now.unchecked_from) = (doubt, unchecked_from);
                    world.post("a");
                    world.jump(gap);
                    world.post("a");
                    assert!(world.pending("a").iter().all(|event| event.doubt == Doubt::NONE));
                    (world.now.wall, world.now.doubt) = (world.now.wall + 60_000, Doubt::NONE);
                    if restarts {
                        restart(world);
                    }
                    run_next(world, vec![send_later("1", 500, Some("k"))]);
                    run_next(world, vec![cancel()]);
                    world.pass(1_000);
                    assert_eq!(sent(world), expected, "{doubt:?}, {restarts}, {unchecked_from:?}");
                });
            }
        }
    }
}

/// Another machine's clock has just been seen to fall back.
fn fall(world: &World, by: Millis) -> Shortfall {
    Shortfall { from: 0, until: world.now.wall, by, is_foreign: true }
}

#[test]
fn a_late_cancel_loses_beside_a_fallen_clock_that_cannot_have_stamped_its_timer() {
    for (is_foreign, has_new_leader, is_open) in
        [(true, false, false), (true, true, true), (false, false, true)]
    {
        in_every_mode(|world| {
            world.install("a");
            world.pass(100);
            world.emit("a", vec![send_later("1", 2_000, Some("k"))]);
            world.pass(100);
            world.now.shortfalls = world.now.shortfalls.and(Shortfall { is_foreign, ..fall(world, 900) });
            if has_new_leader {
                world.change_leader();
            }
            world.pass(2_000);
            world.emit("a", vec![cancel()]);
            world.pass(2_000);
            match is_open || world.mode == Mode::Reopened {
                true => retry_the_undecided_send(world),
                false => assert_eq!(sent(world), ["1"]),
            }
        });
    }
}

/// Its stamp may be 400 ms early. The node that has learnt that ends, and the shard splits.
#[test]
fn a_cancel_is_open_only_as_far_as_its_timers_stamp_may_be_early_whoever_judges_it() {
    for (gap, sends, failures) in [(2_000, 0, 0), (2_010, 0, 1), (2_390, 0, 1), (2_410, 1, 0)] {
        for splits in [false, true] {
            in_every_mode(|world| {
                world.drive(|shard, context| shard.raise_version(context, SEVENTH));
                world.install("a");
                world.emit("a", vec![send_later("1", 2_000, Some("k"))]);
                let accepted_at = world.now.mono;
                world.now.shortfalls =
                    world.now.shortfalls.and(Shortfall { is_foreign: false, ..fall(world, 400) });
                world.pass(100);
                world.now.shortfalls = Default::default();
                if splits {
                    let at = name("a").space_hash();
                    world.drive(|shard, context| shard.save_age(context, at));
                    world.route.range.first = at;
                }
                restart(world);
                world.pass(accepted_at + gap - world.now.mono);
                world.emit("a", vec![cancel()]);
                world.pass(2_000);
                assert_eq!((sent(world).len(), world.failures("a").len()), (sends, failures), "{gap}");
            });
        }
    }
}

#[test]
fn a_late_cancel_loses_while_its_leader_stamps_by_the_same_slow_clock() {
    let world = &mut World::new(Mode::Warm);
    world.install("a");
    world.pass(100);
    world.now.lag = 300;
    world.emit("a", vec![send_later("1", 2_000, Some("k"))]);
    world.pass(2_010);
    world.emit("a", vec![cancel()]);
    world.pass(2_000);
    assert_eq!((sent(world), world.failures("a")), (vec!["1".into()], vec![]));
}

/// The timer's event is stamped by a clock that is `behind`, and the cancel by a right one, after `gap` of real time.
fn is_cancelled_after(world: &mut World, gap: Millis, behind: Millis, is_known_at_once: bool) -> bool {
    world.install("a");
    world.now.lag = if is_known_at_once { behind } else { 0 };
    world.emit("a", vec![send_later("1", 2_000, Some("k"))]);
    let accepted_at = world.now.mono;
    world.pass(100);
    (world.now.wall, world.now.lag) = (world.now.wall + behind, 0);
    if !is_known_at_once {
        world.now.shortfalls = world.now.shortfalls.and(fall(world, behind));
    }
    restart(world);
    world.pass(accepted_at + gap - world.now.mono);
    world.emit("a", vec![cancel()]);
    world.pass(2_000);
    sent(world).is_empty()
}

#[test]
fn a_cancel_goes_by_the_real_delay_however_far_behind_the_timers_stamp_was() {
    for (behind, is_known_at_once) in [(0, true), (380, true), (380, false), (900, false)] {
        for (gap, is_timely) in [(1_980, true), (2_020, false)] {
            in_every_mode(|world| {
                assert_eq!(is_cancelled_after(world, gap, behind, is_known_at_once), is_timely, "{behind}");
            });
        }
    }
}

#[test]
fn a_cancel_of_a_held_timer_leaves_nothing() {
    in_every_mode(|world| {
        world.install("a");
        compare(world, 0);
        world.emit("a", vec![send_later("1", 500, Some("k"))]);
        world.emit("a", vec![cancel()]);
        assert!(world.keys(Table::Queues, "a", 't').is_empty() && sent(world).is_empty());
    });
}

#[test]
fn code_that_may_set_a_timer_with_a_key_takes_no_first_event_without_referees() {
    in_every_mode(|world| {
        install_with_referees(world);
        compare(world, 0);
        world.now.lacks_referees = true;
        crate::unknown_time::refuses_posts(world);
    });
}

#[test]
fn code_whose_timers_have_no_keys_needs_no_referees_whatever_its_other_names_are() {
    in_every_mode(|world| {
        let source = "for (const to of Object.keys(monkey)) ctx.send(to, null, { delayMs })";
        world.ok("a", deploy("p", code(source, &[], &[])));
        compare(world, 0);
        world.now.lacks_referees = true;
        world.post("a");
    });
}

/// Either the hour is an outage, or the event's two witnesses had missed it.
fn cancel_a_first_timer_after_a_lost_hour(world: &mut World, delay: Millis) {
    compare(world, 0);
    world.post("a");
    world.jump(HOUR);
    restart(world);
    compare(world, 0);
    world.post("a");
    run_next(world, vec![send_later("1", delay, Some("k"))]);
    run_next(world, vec![cancel()]);
    world.jump(delay);
    world.pass(100);
}

#[test]
fn a_late_cancel_of_a_first_timer_does_not_count_after_an_outage() {
    in_every_mode(|world| {
        install_with_referees(world);
        cancel_a_first_timer_after_a_lost_hour(world, 2_000);
        assert_eq!((sent(world), world.failures("a")), (vec!["1".into()], vec![]));
    });
}

#[test]
fn a_cancel_is_not_guessed_if_only_two_clocks_have_witnessed_its_timers_event() {
    in_every_mode(|world| {
        world.install("a");
        cancel_a_first_timer_after_a_lost_hour(world, 2_000);
        retry_the_undecided_send(world);
    });
    in_every_mode(|world| {
        world.install("a");
        cancel_a_first_timer_after_a_lost_hour(world, 2 * HOUR);
        assert!(sent(world).is_empty() && world.failures("a").is_empty());
    });
}

#[test]
fn a_stamp_without_referees_stands_once_more_clocks_bear_it_out() {
    for (gap, expected) in [(2_000, &[][..]), (2_001, &["1"])] {
        in_every_mode(|world| {
            world.install("a");
            compare(world, 0);
            world.post("a");
            world.jump(gap);
            world.post("a");
            world.jump(HOUR);
            run_next(world, vec![send_later("1", 2_000, Some("k"))]);
            run_next(world, vec![cancel()]);
            world.pass(100);
            assert_eq!(sent(world), expected);
            assert_eq!(world.failures("a"), []);
        });
    }
}

fn go_back(world: &mut World) {
    (world.now.wall, world.now.set_back) = (world.now.wall - HOUR, HOUR);
}

fn come_back(world: &mut World) {
    (world.now.wall, world.now.set_back) = (world.now.wall + HOUR, 0);
    world.now.returned_at = world.now.wall;
}

#[test]
fn a_timer_that_is_set_after_clocks_went_back_takes_its_delay_and_can_be_cancelled_whether_they_return_or_not()
 {
    for they_return in [false, true] {
        in_every_mode(|world| {
            world.install("a");
            go_back(world);
            world.emit("a", vec![send_later("1", 3_000, Some("k")), send_later("2", 3_000, None)]);
            world.pass(1_500);
            if they_return {
                come_back(world);
            }
            world.pass(1_400);
            world.emit("a", vec![cancel()]);
            assert_eq!(sent(world), [""; 0]);
            world.pass(200);
            assert_eq!(sent(world), ["2"]);
            assert_eq!(world.failures("a"), []);
        });
    }
}

#[test]
fn a_monotonic_clock_that_races_brings_no_held_timer_early() {
    in_every_mode(|world| {
        world.install("a");
        world.now.unchecked_from = Some(0);
        world.emit("a", vec![send_later("1", 2_000, None)]);
        world.now.moment.ms += 5_000;
        world.pass(1_900);
        assert_eq!(sent(world), [""; 0]);
        world.pass(200);
        assert_eq!(sent(world), ["1"]);
    });
}

/// No timer fires in a jump, as in an overload.
#[test]
fn a_cancel_after_clocks_went_back_is_in_time_only_within_the_delay() {
    let forget: fn(&mut World) = |world| {
        world.now.set_back = 0;
        restart(world);
    };
    let find_an_executor: fn(&mut World) = |world| world.pass(1_000);
    let nothing: fn(&mut World) = |_| {};
    let troubles =
        [(nothing, nothing), (forget, find_an_executor), (come_back, nothing), (nothing, come_back)];
    for (case, (before_the_post, before_the_run)) in troubles.into_iter().enumerate() {
        for (gap, expected) in [(3_000, &[][..]), (3_001, &["1"]), (HOUR / 2, &["1"])] {
            in_every_mode(|world| {
                world.install("a");
                go_back(world);
                world.emit("a", vec![send_later("1", 3_000, Some("k"))]);
                world.jump(gap);
                before_the_post(world);
                world.post("a");
                before_the_run(world);
                run_next(world, vec![cancel()]);
                world.pass(3_100);
                assert_eq!(sent(world), expected, "{case}, {gap}");
                assert_eq!(world.failures("a"), []);
            });
        }
    }
}

/// Either the machines were off for an hour, or their reboot has set the clocks right.
#[test]
fn a_cancel_is_not_guessed_if_an_outage_may_have_been_the_return_of_the_clocks() {
    in_every_mode(|world| {
        world.install("a");
        go_back(world);
        world.emit("a", vec![send_later("1", 3_000, Some("k"))]);
        (world.now.wall, world.now.set_back) = (world.now.wall + HOUR + 1_000, 0);
        restart(world);
        world.emit("a", vec![cancel()]);
        world.pass(3_100);
        retry_the_undecided_send(world);
    });
}
