mod fleet;
mod minorities;
mod random;

use std::ops::Range;

use rand::{Rng, SeedableRng, rngs::StdRng};
use tidewell_model::time::Shortfalls;
use tidewell_model::{Doubt, Proven};

use self::fleet::{Fleet, HOUR, STEP};

const RIGHT: [i64; 2] = [0, 0];

impl Fleet {
    /// How many hours ahead the earliest and the latest time are that each running node thinks possible.
    fn times(&self) -> Vec<[i64; 2]> {
        let hours = |wall| (wall as i64 - self.time as i64 + HOUR / 2).div_euclid(HOUR);
        self.nows().map(|now| [now.earliest(), now.latest()].map(hours)).collect()
    }

    #[track_caller]
    fn all_are_sure_of(&self, hours: i64) {
        assert!(self.times().iter().all(|&time| time == [hours; 2]), "{:?}", self.times());
        assert!(self.nows().all(|now| now.doubt == Doubt::NONE && !now.is_unknown));
    }
}

#[test]
fn a_node_asks_no_more_in_a_large_fleet_than_in_a_small_one() {
    for (size, asked) in [(3, 2), (40, 4), (120, 4)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.set_hours_ahead(size - 1..size, 2);
        fleet.pass_safely(5_000);
        fleet.sent = 0;
        fleet.pass_checking(10_000, |fleet, node| assert_eq!(fleet.now(node).unwrap().doubt, Doubt::NONE));
        // Each asks once a second, and now and then asks one back.
        assert!((20..24).contains(&(fleet.sent / size / asked)), "{size}: {}", fleet.sent);
    }
}

#[test]
fn pausing_any_three_of_sixty_adds_few_links_and_raises_no_doubt() {
    for paused in
        (0..60).step_by(6).flat_map(|it| [[it, it + 1, it + 2], [it + 3, (it + 22) % 60, (it + 41) % 60]])
    {
        let mut fleet = Fleet::running(60, 0);
        let before = fleet.links.len();
        paused.iter().for_each(|&node| fleet.machines[node].paused_until = u64::MAX);
        fleet.pass_checking(15_000, |fleet, node| assert_eq!(fleet.now(node).unwrap().doubt, Doubt::NONE));
        assert!(fleet.links.len() <= before + 30, "{paused:?}: {before}, {}", fleet.links.len());
    }
}

#[test]
fn a_node_that_hears_nobody_does_not_ask_everyone() {
    let mut fleet = Fleet::running(120, 0);
    fleet.kill(1..120);
    fleet.links.clear();
    fleet.pass_safely(120_000);
    assert!(fleet.links.len() <= 30, "{}", fleet.links.len());
}

/// A jump may be a suspend that the others missed, so all doubt until they have asked again.
#[test]
fn one_wrong_clock_moves_no_others_time_and_raises_a_doubt_for_one_round_only() {
    for (size, wrong, hours) in [(3, 0, 2), (3, 0, -2), (12, 0, 2), (12, 11, -2), (40, 0, 2)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.set_hours_ahead(wrong..wrong + 1, hours);
        let settled_at = fleet.time + 2_000;
        fleet.pass_checking(10_000, |fleet, node| {
            let now = fleet.now(node).unwrap();
            assert!(node == wrong || now.wall == fleet.time, "{size}, {node}: {now:?}");
            assert!(!fleet.rules_out_the_time(now), "{size}, {node}: {now:?}");
            assert!(fleet.time < settled_at || now.doubt == Doubt::NONE, "{size}, {node}: {now:?}");
        });
    }
}

#[test]
fn of_two_clocks_that_differ_a_little_the_slower_stamps_and_each_witnesses_by_itself() {
    let mut fleet = Fleet::running(3, 0);
    fleet.machines[0].error = -300;
    fleet.pass(5_000);
    assert!(fleet.nows().all(|now| now.wall.abs_diff(fleet.time) <= STEP), "it is outvoted");
    fleet.kill(2..3);
    fleet.pass(10_000);
    let [slow, right] = [0, 1].map(|node| fleet.clocks(node).origin + fleet.reading(node).mono as i64);
    assert_eq!(right, fleet.time as i64);
    assert!(slow < right - 200);
    assert!(fleet.nows().all(|now| now.stamp().is_some_and(|it| it.abs_diff(slow as u64) <= 75)));
}

/// The first `running` machines start, and the others stay down.
fn restarted(size: usize, running: usize, groups: &[Range<usize>], fenced: Range<usize>) -> Fleet {
    let mut fleet = Fleet::new(size, 1);
    (fleet.groups, fleet.fenced) = (groups.to_vec(), fenced);
    fleet.start(0..running);
    fleet.start(size..size + 1);
    fleet
}

#[test]
fn silent_machines_that_hold_no_copy_or_only_lost_shards_stop_no_timers() {
    for mut fleet in [
        restarted(3, 1, &[0..1, 0..1], 1..3),
        restarted(5, 2, &[0..2, 1..2, 2..5], 2..5),
        restarted(7, 3, &[0..3, 0..3], 0..0),
        restarted(21, 2, &[0..3, 0..3], 0..0),
    ] {
        fleet.pass_safely(4_000);
        fleet.pass_checking(30_000, |fleet, _| fleet.all_are_sure_of(0));
    }
}

#[test]
fn a_minority_of_the_machines_with_copies_misleads_no_node() {
    for (running, fenced) in [(1, 0..0), (2, 0..0), (3, 0..0), (1, 1..3)] {
        let mut fleet = restarted(7, 0, &[0..3, 0..3], fenced);
        fleet.set_hours_ahead(0..1, 2);
        fleet.start(0..running);
        fleet.pass_safely(30_000);
    }
}

/// Three of five machines are down, and the first shard has its majority on the other two.
fn mostly_down() -> Fleet {
    let mut fleet = restarted(5, 5, &[0..3, 0..3, 2..5], 0..0);
    fleet.pass(10_000);
    fleet.kill(2..5);
    fleet.pass(60_000);
    fleet
}

#[test]
fn timers_fire_after_a_restart_while_most_machines_with_copies_are_down() {
    for rebooted in [0..0, 0..1] {
        let mut fleet = mostly_down();
        fleet.kill(0..2);
        fleet.cut_power(rebooted);
        fleet.pass(60_000);
        fleet.start(0..2);
        fleet.pass_safely(1_000);
        let now = fleet.now(0).unwrap();
        assert_eq!((now.floor(), now.doubt.proven), (fleet.time, Proven::Earliest));
    }
}

/// Its monotonic clock has stood still, so the time on which clocks last agreed is behind.
#[test]
fn a_node_that_wakes_goes_by_half_of_the_clocks_as_soon_as_it_has_heard_them() {
    for size in [3, 4, 5, 6] {
        let mut fleet = Fleet::running(size, 0);
        fleet.kill(size.div_ceil(2)..size);
        fleet.suspend(HOUR, &[]);
        fleet.pass(1_000);
        assert!(fleet.nows().all(|now| now.wall == fleet.time), "{size}: {:?}", fleet.now(0));
    }
}

/// Else the time of a cancel would stand, and be an hour off.
#[test]
fn two_wrong_clocks_are_not_believed_because_the_right_ones_have_fallen_silent() {
    for (hours, wrong) in [(1, 0..2), (-1, 0..2), (-1, 1..2)] {
        let mut fleet = restarted(5, 5, &[0..3, 0..3, 2..5], 0..0);
        fleet.pass(5_000);
        fleet.set_hours_ahead(wrong, hours);
        fleet.pass(15_000);
        fleet.kill(2..5);
        fleet.pass(15_000);
        assert!(fleet.nows().all(|now| now.is_unknown), "{hours}");
        fleet.start(0..2);
        fleet.pass(15_000);
        assert!(fleet.nows().take(2).all(|now| now.doubt.proven == Proven::Neither), "{hours}");
    }
}

impl Fleet {
    #[track_caller]
    fn all_have_rivals_after(&mut self, span: u64, hours: [u64; 2]) {
        self.pass(span);
        for (earlier, later) in self.nows().map(|now| now.rivals) {
            assert_eq!([earlier, later].map(|it| it.div_ceil(HOUR as u64)), hours);
        }
    }
}

#[test]
fn a_clock_that_is_set_right_leaves_no_rival_time() {
    for (size, dead, restarts) in [(3, 0, 0), (3, 0, 1), (3, 1, 0), (3, 1, 1), (12, 1, 0)] {
        let mut fleet = Fleet::running(size, 1);
        fleet.kill(1..1 + dead);
        fleet.set_hours_ahead(0..1, -1);
        fleet.start(0..restarts);
        fleet.all_have_rivals_after(10_000, [1, 0]);
        fleet.set_hours_ahead(0..1, 0);
        fleet.all_have_rivals_after(5_000, [0, 0]);
    }
}

#[test]
fn a_clock_that_is_set_nearly_right_leaves_its_former_time_a_rival_for_five_minutes() {
    let mut fleet = Fleet::running(3, 0);
    fleet.set_hours_ahead(0..1, -2);
    fleet.pass(5_000);
    fleet.machines[0].error = -3_000;
    fleet.all_have_rivals_after(290_000, [2, 0]);
    fleet.pass(20_000);
    assert!(fleet.nows().all(|now| now.rivals == (3_000 - Doubt::SLACK, 0)));
}

#[test]
fn the_time_of_a_silenced_clock_and_one_that_all_have_left_stay_rivals_for_five_minutes() {
    for (wrong, dead, hours) in [(1, 1, [0, 1]), (3, 0, [1, 0])] {
        let mut fleet = Fleet::running(3, 0);
        fleet.set_hours_ahead(0..wrong, 1);
        fleet.pass(5_000);
        fleet.kill(0..dead);
        fleet.all_have_rivals_after(290_000, hours);
        fleet.all_have_rivals_after(20_000, [0, 0]);
    }
}

#[test]
fn only_a_step_to_the_very_time_that_most_clocks_left_is_their_return() {
    for (back_to, has_returned) in [(0, true), (-1, false), (1, false)] {
        let mut fleet = Fleet::running(3, 0);
        fleet.set_hours_ahead(0..3, -2);
        fleet.pass(5_000);
        assert!(fleet.nows().all(|now| now.set_back.abs_diff(2 * HOUR as u64) < 100 && now.returned_at == 0));
        fleet.set_hours_ahead(0..3, back_to);
        let soon = fleet.time..fleet.time + 2_000;
        fleet.pass(5_000);
        assert!(fleet.nows().all(|now| soon.contains(&now.returned_at) == has_returned));
        assert!(fleet.nows().all(|now| (now.returned_at > 0) == has_returned));
    }
}

/// Else a plain stall would refuse events.
#[test]
fn a_stall_contradicts_no_clock() {
    let mut fleet = Fleet::running(3, 0);
    (0..3).for_each(|node| fleet.machines[node].paused_until = fleet.time + 11_000 + 2_000 * node as u64);
    let doubts = std::cell::Cell::new(0);
    fleet.pass_checking(20_000, |fleet, node| {
        let doubt = fleet.now(node).unwrap().doubt;
        doubts.set(doubts.get() + u32::from(doubt.is_wide()));
        assert!(!fleet.now(node).unwrap().is_unknown);
    });
    assert!(doubts.get() > 0);
}

#[test]
fn others_are_asked_in_the_place_of_the_dead() {
    let mut fleet = Fleet::running(40, 0);
    fleet.kill(0..4);
    fleet.pass_safely(30_000);
    fleet.sent = 0;
    fleet.pass_checking(10_000, |fleet, _| fleet.all_are_sure_of(0));
    assert!(fleet.sent <= 36 * (4 * 2 + 1) * 10, "{}", fleet.sent);
}

#[test]
fn after_a_loss_of_power_there_no_time_is_known_whatever_the_clocks_show() {
    for hours in [0, 25] {
        let mut fleet = mostly_down();
        fleet.cut_power(0..2);
        fleet.pass(60_000);
        fleet.set_hours_ahead(0..2, hours);
        fleet.start(0..2);
        fleet.pass_checking(60_000, |fleet, node| assert!(node > 1 || fleet.now(node).unwrap().is_unknown));
    }
}

#[test]
fn an_outvoted_clock_is_followed_for_50_ms_behind_and_25_ahead() {
    for error in [-1_001, -823, -300, -50, 50, 300, 1_000] {
        let mut fleet = Fleet::running(3, 0);
        fleet.machines[0].error = error;
        fleet.pass_safely(2_000);
        let shown = fleet.time.saturating_add_signed(if error.abs() > 50 { 0 } else { error.min(25) });
        assert_eq!(fleet.now(0).unwrap().stamp(), Some(shown), "{error}");
    }
}

#[test]
fn beside_a_dead_machine_two_clocks_have_a_time_only_while_they_would_witness_each_other() {
    for (error, has_time) in [(-900, false), (-450, false), (-400, true), (400, true), (450, false)] {
        let mut fleet = Fleet::running(3, 0);
        fleet.kill(2..3);
        fleet.pass(10_000);
        fleet.machines[0].error = error;
        fleet.pass_safely(10_000);
        assert!(fleet.nows().all(|now| now.stamp().is_some() == has_time), "{error}");
    }
}

#[test]
fn a_clock_that_was_outvoted_and_has_not_moved_since_keeps_the_time_beside_a_dead_machine() {
    for (size, error) in [(3, -450), (3, 450), (3, -HOUR), (3, HOUR), (5, 25 * HOUR)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.machines[0].error = error;
        fleet.pass_safely(10_000);
        fleet.kill(size.div_ceil(2)..size);
        fleet.pass_checking(60_000, |fleet, node| {
            let stamp = fleet.now(node).unwrap().stamp();
            assert!(stamp.is_some_and(|it| it.abs_diff(fleet.time) <= STEP), "{size}, {error}, {node}");
        });
        fleet.suspend(2 * HOUR, &[1]);
        fleet.pass(5_000);
        assert!(fleet.nows().all(|now| now.is_unknown), "{size}, {error}");
    }
}

#[test]
fn an_offset_ends_with_the_process_that_knows_it_to_be_its_own() {
    let mut fleet = Fleet::running(3, 0);
    fleet.set_hours_ahead(0..1, 1);
    fleet.pass(10_000);
    fleet.kill(2..3);
    fleet.pass(10_000);
    fleet.start(0..1);
    fleet.pass(1_250);
    assert!(fleet.nows().all(|now| now.is_unknown));
}

#[test]
fn a_proved_time_that_has_missed_a_suspend_is_only_a_guess() {
    for (restarts, reboots) in [(false, false), (true, false), (true, true)] {
        let mut fleet = Fleet::running(3, 0);
        fleet.machines[0].paused_until = fleet.time + HOUR as u64 + 15_000;
        fleet.suspend(HOUR, &[0]);
        fleet.pass(14_000);
        fleet.kill(2..3);
        fleet.pass(20_000);
        fleet.cut_power(1..1 + usize::from(reboots));
        fleet.start(1..1 + usize::from(restarts));
        fleet.pass(20_000);
        let is_stale = |now: tidewell_model::Now| !now.is_guess && now.wall + HOUR as u64 / 2 < fleet.time;
        assert!(!fleet.nows().any(is_stale), "{restarts}, {reboots}");
    }
}

#[test]
fn slow_answers_take_no_time_from_a_right_clock_even_beside_a_wrong_one() {
    for (size, delay) in [(3, 900), (3, 2_000), (5, 2_000)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.set_hours_ahead(1..2, 1);
        fleet.pass(5_000);
        fleet.machines[2].delay = delay;
        fleet.pass_checking(30_000, |fleet, _| assert_eq!(fleet.now(0).unwrap().stamp(), Some(fleet.time)));
    }
}

#[test]
fn three_clocks_that_all_differ_yield_to_their_median() {
    let mut fleet = Fleet::running(3, 0);
    fleet.set_hours_ahead(0..1, -1);
    fleet.set_hours_ahead(2..3, 2);
    fleet.pass_safely(2_000);
    fleet.all_are_sure_of(0);
}

#[test]
fn a_median_that_most_clocks_contradict_does_not_overrule_one_that_has_kept_the_time() {
    for (size, hours) in [(3, -1), (3, 1), (5, -1), (7, 1)] {
        let mut fleet = Fleet::running(size, 1);
        (0..=size / 2).for_each(|node| fleet.set_hours_ahead(node..node + 1, hours * (node as i64 + 1)));
        fleet.pass(2_000);
        fleet.pass_safely(20_000);
        assert!(fleet.nows().all(|now| now.wall == fleet.time && now.doubt.is_wide()));
        fleet.set_hours_ahead(0..1, 0);
        fleet.pass_safely(4_000);
        fleet.all_are_sure_of(0);
    }
}

#[test]
fn clocks_that_have_slowly_drifted_apart_raise_no_doubt() {
    let mut fleet = Fleet::running(3, 0);
    for _ in 0..200 {
        (0..3).for_each(|node| fleet.machines[node].error += 20 * node as i64);
        fleet.pass_checking(1_000, |fleet, node| assert!(!fleet.now(node).unwrap().doubt.is_wide()));
    }
}

#[test]
fn clocks_that_are_split_in_halves_leave_all_in_doubt() {
    for size in [2, 4] {
        let mut fleet = Fleet::running(size, 0);
        fleet.set_hours_ahead(0..size / 2, 2);
        fleet.pass_safely(1_000);
        fleet.pass_checking(20_000, |fleet, _| assert_eq!(fleet.times(), vec![[0, 2]; size]));
    }
}

#[test]
fn no_minority_of_clocks_that_jump_misleads_a_node() {
    for (size, hours) in [(3, 2), (4, -2), (5, 2), (7, 2), (7, -2), (21, 2)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.set_hours_ahead(0..(size - 1) / 2, hours);
        fleet.pass_safely(2_000);
        fleet.all_are_sure_of(0);
    }
}

#[test]
fn a_node_that_starts_among_wrong_clocks_believes_none() {
    let mut fleet = Fleet::new(21, 0);
    fleet.set_hours_ahead(0..10, 2);
    fleet.start(0..21);
    fleet.pass_safely(1_000);
    fleet.all_are_sure_of(0);
}

#[test]
fn beside_a_dead_machine_a_wrong_clock_leaves_no_time_and_the_agreed_one_as_a_guess() {
    for (hours, restarts) in [(25, true), (25, false), (-1, true), (-1, false)] {
        let mut fleet = Fleet::running(3, 0);
        fleet.kill(2..3);
        fleet.pass(600_000);
        fleet.set_hours_ahead(1..2, hours);
        fleet.start(1..1 + usize::from(restarts));
        fleet.pass_safely(2_000);
        fleet.pass_checking(600_000, |fleet, _| {
            assert_eq!(fleet.times(), [[hours.min(0), hours.max(0)]; 2]);
            assert!(fleet.nows().all(|now| now.wall == fleet.time && now.is_unknown));
        });
    }
}

#[test]
fn machines_that_start_with_no_majority_for_any_time_doubt_until_there_is_one() {
    for (size, hours) in [(3, 25), (3, -1), (5, 25)] {
        let (mut fleet, wrong) = (Fleet::new(size, 0), size / 2);
        fleet.set_hours_ahead(0..wrong, hours);
        fleet.start(0..wrong);
        fleet.pass_safely(10_000);
        fleet.start(wrong..wrong + 1);
        fleet.pass_safely(10_000);
        assert_eq!(fleet.times(), vec![[hours.min(0), hours.max(0)]; wrong + 1]);
        fleet.start(wrong + 1..size);
        fleet.pass_safely(2_000);
        fleet.all_are_sure_of(0);
    }
}

#[test]
fn machines_that_start_with_the_same_wrong_time_and_hear_no_other_prove_nothing() {
    for size in [5, 11, 21] {
        let mut fleet = Fleet::new(size, 0);
        fleet.set_hours_ahead(0..size / 2, 2);
        fleet.start(0..size / 2);
        fleet.pass_safely(20_000);
        assert!(fleet.nows().all(|now| now.doubt.proven == Proven::Neither));
    }
}

#[test]
fn machines_that_lose_the_others_go_on_firing_timers_by_their_last_early_bound() {
    let mut fleet = Fleet::running(5, 0);
    fleet.kill(2..5);
    fleet.pass_safely(60_000);
    assert!(fleet.nows().all(|now| now.floor() == fleet.time && now.doubt.is_wide()));
}

#[test]
fn after_a_suspend_no_node_takes_the_old_time_for_sure() {
    for (size, dead) in [(1, 0), (3, 0), (3, 1), (12, 1)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.kill(0..dead);
        fleet.suspend(HOUR, &[]);
        fleet.pass_safely(2_000);
        fleet.all_are_sure_of(0);
    }
}

#[test]
fn clocks_that_are_set_one_by_one_are_followed_once_they_are_most() {
    let mut fleet = Fleet::running(7, 0);
    for node in 0..7 {
        fleet.set_hours_ahead(node..node + 1, 1);
        fleet.pass(1_000);
        fleet.all_are_sure_of(i64::from(node >= 3));
    }
}

#[test]
fn stopped_executors_keep_no_clocks_from_being_followed() {
    for (stores, pause) in [(3, 0), (3, 3_000), (1, 0)] {
        let mut fleet = Fleet::running(stores, 3);
        fleet.kill(stores..stores + 3);
        for node in 0..stores {
            fleet.set_hours_ahead(node..node + 1, 1);
            fleet.pass(pause);
        }
        fleet.pass(1_000);
        fleet.all_are_sure_of(1);
    }
}

#[test]
fn late_news_of_a_jump_moves_no_clock_that_has_been_set() {
    let mut fleet = Fleet::running(3, 0);
    fleet.machines[2].delay = 600;
    fleet.suspend(HOUR, &[2]);
    fleet.pass(500);
    fleet.set_hours_ahead(2..3, 0);
    fleet.pass_safely(5_000);
    assert_eq!(fleet.times(), [RIGHT; 3]);
}

#[test]
fn a_clock_that_missed_a_suspend_is_doubted_from_the_first_news_whoever_is_down_or_restarts() {
    for (size, dead_for) in [(3, 200_000), (3, 0), (4, 0), (5, 0)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.kill(2..size);
        fleet.pass(dead_for);
        fleet.suspend(HOUR, &[1]);
        fleet.pass(250);
        // The news of a jump tells no time, so the late end is open until the first answer.
        fleet.pass_checking(250, Fleet::makes_no_timer_early);
        fleet.pass_safely(30_000);
        fleet.start(0..1);
        fleet.pass_safely(30_000);
        assert_eq!(fleet.times(), [[-1, 0]; 2]);
        fleet.set_hours_ahead(1..2, 0);
        fleet.start(2..3);
        fleet.pass_safely(2_000);
        fleet.all_are_sure_of(0);
    }
}

#[test]
fn a_proved_time_stays_possible_although_no_clock_that_is_heard_shows_it() {
    let mut fleet = Fleet::running(5, 0);
    fleet.kill(2..5);
    for node in 0..2 {
        fleet.set_hours_ahead(node..node + 1, -25);
        fleet.pass(3_000);
    }
    fleet.pass(200_000);
    assert_eq!(fleet.times(), [[-25, 0]; 2]);
    assert!(fleet.nows().all(|now| now.wall == fleet.time && now.is_unknown));
    fleet.start(2..5);
    fleet.set_hours_ahead(2..3, -25);
    fleet.pass(5_000);
    fleet.all_are_sure_of(-25);
}

#[test]
fn a_stamp_by_the_slower_of_two_clocks_says_how_early_it_may_be() {
    let mut fleet = Fleet::running(3, 0);
    fleet.kill(2..3);
    fleet.pass(10_000);
    assert!(fleet.nows().all(|now| now.lag == 0 && now.shortfalls == Shortfalls::default()));
    fleet.machines[0].error = -380;
    fleet.pass(10_000);
    assert!(fleet.nows().all(|now| now.wall + 300 < fleet.time && now.wall + now.lag == fleet.time));
    fleet.start(2..3);
    fleet.pass(5_000);
    assert!(fleet.nows().all(|now| now.lag == 0));
}

/// One clock is slow. While the third machine is down, the others stamp by it. Returns what they then allow for a stamp
/// from just before, and for one of their own from that spell.
fn shortfalls_after_a_slow_spell(restarted: Range<usize>) -> Vec<[u64; 2]> {
    let mut fleet = Fleet::new(3, 0);
    fleet.machines[0].error = -300;
    fleet.start(0..3);
    fleet.pass(10_000);
    assert!(fleet.nows().all(|now| now.wall.abs_diff(fleet.time) <= STEP), "it is outvoted");
    let stamp = fleet.time;
    fleet.kill(2..3);
    fleet.pass(10_000);
    fleet.kill(restarted.clone());
    fleet.start(restarted);
    fleet.pass(10_000);
    assert!(fleet.nows().all(|now| now.wall + 200 < fleet.time && now.wall + now.lag == fleet.time));
    let slow = fleet.now(1).unwrap().wall;
    fleet.start(2..3);
    fleet.pass(5_000);
    assert!(fleet.nows().all(|now| now.wall.abs_diff(fleet.time) <= STEP));
    fleet.nows().take(2).map(|now| [now.shortfalls.of(stamp, false), now.shortfalls.of(slow, true)]).collect()
}

/// Else the stamps of that spell would be allowed twice their lag.
#[test]
fn a_step_that_only_makes_up_a_recorded_lag_puts_no_stamp_in_further_doubt() {
    assert_eq!(shortfalls_after_a_slow_spell(0..0), [[0, 0]; 2]);
}

#[test]
fn a_node_that_started_beside_a_slow_clock_allows_for_stamps_without_a_lag() {
    assert!(shortfalls_after_a_slow_spell(1..2)[1][0] > 200);
}

#[test]
fn a_clock_that_falls_back_puts_no_older_stamp_in_doubt() {
    let mut fleet = Fleet::running(3, 0);
    let stamp = fleet.now(0).unwrap().stamp().unwrap();
    fleet.pass(10_000);
    fleet.machines[0].error = -300;
    fleet.pass(3_000);
    assert!(fleet.nows().all(|now| now.shortfalls.of(stamp, false) == 0));
}

/// The first machine stands still for that long, and its clocks too. Returns its next stamp.
fn miss_a_suspend(fleet: &mut Fleet, span: u64) -> u64 {
    fleet.machines[0].error -= span as i64;
    (1..3).for_each(|node| fleet.run_fast(node, span));
    (fleet.machines[1].error, fleet.machines[2].error, fleet.time) = (0, 0, fleet.time + span);
    fleet.now(0).unwrap().stamp().unwrap()
}

#[test]
fn each_missed_suspend_is_allowed_for_only_in_the_stamps_around_it() {
    let mut fleet = Fleet::running(3, 0);
    let mut stamps = Vec::new();
    for span in [300, 200, 100, 400] {
        stamps.push((fleet.time, 0));
        fleet.pass(5_000);
        stamps.push((miss_a_suspend(&mut fleet, span), span));
        fleet.pass(5_000);
        fleet.machines[0].error = 0;
        fleet.pass(5_000);
    }
    for (stamp, early) in stamps.clone() {
        assert_eq!(Vec::from_iter(fleet.nows().map(|now| now.shortfalls.of(stamp, false))), [early; 3]);
        assert_eq!(Vec::from_iter(fleet.nows().map(|now| now.shortfalls.of(stamp, true))), [early, 0, 0]);
    }
    for _ in 0..4 {
        miss_a_suspend(&mut fleet, 100);
        fleet.pass(5_000);
        let is_covered = |&(stamp, early)| fleet.nows().all(|now| now.shortfalls.of(stamp, false) >= early);
        assert!(stamps.iter().all(is_covered), "none is forgotten");
    }
}

#[test]
fn stamps_stay_in_doubt_for_as_long_as_most_clocks_were_a_little_slow() {
    for slow in [1..3, 0..3] {
        let mut fleet = Fleet::running(3, 0);
        fleet.machines[slow].iter_mut().for_each(|it| it.error = -300);
        fleet.pass(5_000);
        let stamp = fleet.now(0).unwrap().stamp().unwrap();
        assert_eq!(stamp + 300, fleet.time);
        fleet.pass(10_000);
        fleet.machines.iter_mut().for_each(|it| it.error = 0);
        fleet.pass(5_000);
        assert!(fleet.nows().all(|now| now.shortfalls.of(stamp, true) >= 250));
    }
}

/// The sleeper asks its own next question up to a second after it wakes, and so after others have read its clock.
#[test]
fn all_allow_for_every_early_stamp_of_a_sleeper_however_their_questions_fall() {
    for (phase, span) in
        (0..1_000).step_by(100).flat_map(|it| (100..=900).step_by(100).map(move |span| (it, span)))
    {
        let mut fleet = Fleet::new(3, 0);
        fleet.start(0..1);
        fleet.pass(phase);
        fleet.start(1..3);
        fleet.pass(10_000 + span * 3 % 1_000);
        fleet.sleep_unawares(0, span);
        let mut stamps = Vec::new();
        for _ in 0..40 {
            stamps.extend(fleet.now(0).unwrap().stamp().map(|it| (it, fleet.time.saturating_sub(it))));
            fleet.pass(STEP);
        }
        assert_eq!(stamps[0].1, span);
        fleet.pass(3_000);
        for (stamp, early) in stamps {
            let allowed = Vec::from_iter(fleet.nows().map(|now| now.shortfalls.of(stamp, false)));
            assert!(
                allowed.iter().all(|it| it + Doubt::JITTER >= early),
                "{phase}, {span}: {early}, {allowed:?}"
            );
        }
    }
}

#[test]
fn a_time_that_moves_while_it_is_unknown_puts_no_stamp_in_doubt() {
    let mut fleet = Fleet::new(3, 0);
    fleet.machines[0].error = -700;
    fleet.start(0..3);
    fleet.pass(10_000);
    assert!(fleet.nows().all(|now| now.shortfalls == Shortfalls::default()));
}

/// No other machine reads its clock after the suspend.
#[test]
#[should_panic(expected = "known issue: nobody allows for the early stamp")]
fn known_issue_a_leader_that_dies_just_after_a_missed_suspend_leaves_an_early_stamp() {
    let mut fleet = Fleet::running(3, 0);
    let stamp = miss_a_suspend(&mut fleet, 300);
    fleet.kill(0..1);
    fleet.pass(5_000);
    let is_allowed_for = fleet.nows().all(|now| now.shortfalls.of(stamp, false) >= 300);
    assert!(is_allowed_for, "known issue: nobody allows for the early stamp");
}

#[test]
fn all_learn_that_stamps_were_early_after_one_clock_has_missed_a_short_suspend() {
    for span in [100, 500, 900] {
        let mut fleet = Fleet::running(3, 0);
        let stamp = miss_a_suspend(&mut fleet, span);
        assert_eq!(stamp + span, fleet.time);
        fleet.pass(3_000);
        for by in fleet.nows().map(|now| now.shortfalls.of(stamp, false)) {
            assert!(by >= span, "{span}: {by}");
        }
    }
}

#[test]
fn a_doubt_ends_when_half_of_the_machines_agree_and_the_rest_are_silent() {
    for size in [2, 4] {
        let mut fleet = Fleet::running(size, 0);
        fleet.kill(size / 2..size);
        fleet.suspend(HOUR, &[]);
        fleet.pass_safely(5_000);
        fleet.pass_checking(20_000, |fleet, _| fleet.all_are_sure_of(0));
    }
}

#[test]
fn a_clock_that_jumps_beside_a_cut_link_yields_to_what_another_finds() {
    let mut fleet = Fleet::running(3, 0);
    fleet.cut = [(0, 2), (2, 0)].into();
    fleet.set_hours_ahead(0..1, 25);
    fleet.pass_safely(3_000);
    fleet.pass_checking(30_000, |fleet, _| fleet.all_are_sure_of(0));
}

/// Any number of clocks may be wrong here, so nothing is promised until they have been set.
#[test]
fn random_steps_delays_and_deaths_invent_no_time_and_leave_no_doubt() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let (stores, executors) = (random.random_range(1..12), random.random_range(0..4));
        let (mut fleet, size) = (Fleet::running(stores, executors), stores + executors);
        for _ in 0..40 {
            let node = random.random_range(0..size);
            match random.random_range(0..8) {
                0 => fleet.kill(node..node + 1),
                1 => fleet.start(node..node + 1),
                2 | 3 => fleet.machines[node].delay = 100 * random.random_range(0..15),
                _ => fleet.set_hours_ahead(node..node + 1, random.random_range(-1..=1)),
            }
            fleet.pass(1_000 * random.random_range(0..3));
            assert!(fleet.times().as_flattened().iter().all(|hours| hours.abs() <= 1), "seed {seed}");
        }
        fleet.machines.iter_mut().for_each(|machine| machine.delay = 100 * random.random_range(0..4));
        while 2 * (0..stores).filter_map(|node| fleet.now(node)).count() <= stores {
            let node = random.random_range(0..stores);
            fleet.start(node..node + 1);
        }
        for node in 0..size {
            fleet.set_hours_ahead(node..node + 1, 0);
            fleet.pass(1_000 * random.random_range(0..3));
        }
        fleet.pass(12_000);
        assert!(fleet.times().iter().all(|&time| time == RIGHT), "seed {seed}: {:?}", fleet.times());
        assert!(fleet.nows().all(|now| !now.doubt.is_wide()), "seed {seed}");
    }
}

#[test]
fn a_node_with_no_other_machine_never_doubts() {
    let mut fleet = Fleet::running(1, 0);
    fleet.set_hours_ahead(0..1, -3);
    fleet.all_are_sure_of(-3);
}

/// Among fewer machines each commit makes the check, which the simulator's `missed_suspend` shows.
#[test]
fn no_timer_is_dated_by_a_clock_that_missed_a_suspend() {
    for (size, missed, dead) in [(5, 2, 0), (5, 2, 1), (5, 2, 2), (9, 4, 0), (40, 4, 3)] {
        for moment in (0..2_000).step_by(250) {
            let mut fleet = Fleet::running(size, 0);
            fleet.kill(size - dead..size);
            fleet.pass(moment);
            fleet.suspend(HOUR, &Vec::from_iter(0..missed));
            fleet.dates_nothing_early(0, 15_000);
            fleet.start(size - dead..size);
            fleet.set_timer(0);
        }
    }
}

impl Fleet {
    pub(super) fn cut_off(&mut self, node: usize, from: Range<usize>) {
        self.cut.extend(from.flat_map(|other| [(node, other), (other, node)]));
    }

    /// Of a timer that is set now, which may stay held.
    fn dates_nothing_early(&mut self, node: usize, span: u64) {
        let moment = self.reading(node).mono;
        self.pass_checking(span, |fleet, _| {
            if fleet.now(node).unwrap().checked_until() >= Some(moment) {
                fleet.makes_no_timer_early(node);
            }
        });
    }

    #[track_caller]
    fn keeps_dating_timers(&mut self, node: usize) {
        self.pass(20_000);
        for pause in [0, 50, 700, 12_000].repeat(2) {
            assert!(self.set_timer(node) <= 10_000, "of {}, after {pause} ms", self.machines.len());
            self.pass(pause);
        }
    }
}

#[test]
fn timers_get_dates_beside_dead_machines_or_wrong_clocks() {
    let mut fleets = vec![restarted(3, 1, &[0..1, 0..1], 1..3), restarted(21, 2, &[0..3, 0..3], 0..0)];
    for (size, dead, wrong) in [(1, 0, 0), (3, 0, 1), (4, 2, 0), (12, 5, 1), (40, 15, 2)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.kill(1..1 + dead);
        fleet.set_hours_ahead(0..wrong, 2);
        fleets.push(fleet);
    }
    fleets.iter_mut().for_each(|fleet| fleet.keeps_dating_timers(0));
}

#[test]
fn timers_get_dates_at_a_store_that_reaches_few_of_many() {
    for (size, reached, restarts) in
        [(10, 3, false), (10, 3, true), (12, 1, false), (21, 3, true), (21, 4, false)]
    {
        let (mut fleet, node) = (Fleet::running(size, 0), size - 1);
        fleet.cut_off(node, reached..node);
        fleet.start(node..node + usize::from(restarts));
        fleet.keeps_dating_timers(node);
    }
}

#[test]
fn timers_get_dates_if_the_next_machines_are_slow_wrong_or_dead() {
    let faults: [fn(&mut Fleet); 4] = [
        |fleet| fleet.machines[5..13].iter_mut().for_each(|machine| machine.delay = 1_200),
        |fleet| fleet.machines[5..13].iter_mut().for_each(|machine| machine.delay = 4_000),
        |fleet| fleet.set_hours_ahead(5..13, 2),
        |fleet| fleet.kill(5..15),
    ];
    for fault in faults {
        let mut fleet = Fleet::running(21, 0);
        fault(&mut fleet);
        fleet.keeps_dating_timers(4);
    }
}

#[test]
fn a_clock_that_missed_a_suspend_dates_no_timer_although_all_that_it_hears_missed_it_too() {
    for (size, missed) in [(12, 4), (21, 10)] {
        let mut fleet = Fleet::running(size, 0);
        fleet.suspend(HOUR, &Vec::from_iter(0..missed));
        fleet.machines[missed..].iter_mut().for_each(|machine| machine.paused_until = fleet.time + 2_500);
        fleet.set_timer(0);
    }
}

#[test]
fn answers_that_waited_for_their_link_raise_no_doubt() {
    for outage in (1_000..2_800).step_by(100) {
        let mut fleet = Fleet::running(3, 0);
        fleet.machines[1..].iter_mut().for_each(|machine| machine.paused_until = fleet.time + outage);
        fleet.pass_checking(8_000, |fleet, _| assert_eq!(fleet.now(0).unwrap().doubt, Doubt::NONE));
    }
}

#[test]
fn a_machine_whose_answers_all_come_late_does_not_ask_ten_times_as_often() {
    let mut fleet = Fleet::running(20, 0);
    fleet.machines[0].delay = 700;
    let mut questions_in = |seconds: usize| {
        let step = |_| {
            fleet.pass(100);
            (1..=6).filter(|&mate| fleet.contact(0, mate)).count()
        };
        (0..10 * seconds).map(step).sum::<usize>()
    };
    assert!(questions_in(20) > 0, "late answers prove too little");
    let questions = questions_in(10);
    assert!(questions <= 6 * 10, "{questions} questions to six mates in ten seconds");
    fleet.machines[0].delay = 0;
    assert!(fleet.set_timer(0) < 5_000);
}

#[test]
fn answers_that_one_stall_has_delayed_put_no_question_off() {
    let mut fleet = Fleet::running(3, 0);
    fleet.machines[0].delay = 4_000;
    fleet.pass(3_000);
    fleet.cut.extend([(1, 0), (2, 0)]);
    fleet.pass(6_000);
    let asks = |_: &u32| {
        fleet.pass(100);
        fleet.contact(0, 1)
    };
    assert!((0..10).filter(asks).count() >= 8);
}

#[test]
fn machines_that_are_gone_do_not_keep_two_right_clocks_from_outvoting_a_wrong_one() {
    for hours in [-1, 1] {
        let mut fleet = restarted(5, 3, &[0..3, 0..3], 0..0);
        fleet.pass(10_000);
        fleet.set_hours_ahead(0..1, hours);
        fleet.pass_safely(10_000);
        fleet.all_are_sure_of(0);
    }
}

#[test]
fn a_clock_that_leaves_in_small_steps_is_not_followed_beyond_a_second() {
    let mut fleet = Fleet::running(3, 0);
    for error in [-900, -1_800] {
        fleet.machines[0].error = error;
        fleet.pass_checking(4_000, |fleet, _| assert!(fleet.time - fleet.now(0).unwrap().wall <= 1_000));
    }
}

#[test]
fn a_machine_that_starts_to_run_three_times_as_fast_fires_no_timer_over_a_second_early() {
    for phase in (0..1_000).step_by(STEP as usize) {
        let mut fleet = Fleet::running(3, 0);
        fleet.pass(phase);
        fleet.machines[0].gain = 2 * STEP;
        fleet.pass_checking(10_000, |fleet, node| {
            let early = fleet.now(node).unwrap().floor().saturating_sub(fleet.time);
            assert!(early <= Doubt::TOLERANCE, "{phase}: {early}");
        });
    }
}
