use std::collections::BTreeSet;

use tidewell_model::feed::Beat;
use tidewell_model::request::{Request, Response};
use tidewell_model::storage::Table;
use tidewell_model::{Millis, NodeId};

use crate::shorthand::*;
use crate::world::*;

/// A world in which executor 0 holds the space `a`, which has one pending event.
fn working() -> World {
    let mut world = World::new(Mode::Warm);
    world.install("a");
    world.post("a");
    assert_eq!(lease(&mut world), (Some(executor(0)), 1));
    world
}

fn lease(world: &mut World) -> (Option<NodeId>, u64) {
    let status = world.status("a");
    (status.executor, status.epoch.number)
}

fn beat(world: &mut World, index: usize) -> &mut Beat {
    world.beats.get_mut(&executor(index)).unwrap()
}

fn fill(world: &mut World, count: usize) -> Vec<String> {
    let spaces: Vec<_> = (0..count).map(|number| format!("s{number}")).collect();
    for space in &spaces {
        world.install(space);
        world.post(space);
    }
    spaces
}

fn held_by(world: &mut World, spaces: &[String], index: usize) -> usize {
    spaces.iter().filter(|space| world.status(space).executor == Some(executor(index))).count()
}

#[test]
fn an_event_that_arrives_as_the_space_goes_idle_keeps_or_gets_a_holder() {
    in_every_mode(|world| {
        world.install("a");
        world.emit("a", vec![]);
        let release = Request::Release { epoch: epoch(1), seen: world.status("a").seq };
        world.post("a");
        assert_eq!(world.ok("a", release.clone()), Response::Done);
        world.handle_next("a", Ok(json("1")), vec![]);
        world.put("a", "x", "1");
        assert_eq!(world.release("a"), Response::Released);
        assert_eq!(world.keys(Table::Queues, "a", 'c'), []);

        world.feeds.clear();
        world.post("a");
        assert_eq!((world.feeds[0].1.epoch.number, world.feeds[0].1.items.len()), (2, 1));
        assert_eq!(world.ok("a", release), Response::Superseded);
    });
}

#[test]
fn a_silent_holder_loses_its_leases_after_about_a_second() {
    let world = &mut working();
    world.install("idle");
    world.emit("idle", vec![]);
    world.beats.remove(&executor(0));
    world.pass(900);
    assert_eq!(lease(world), (Some(executor(0)), 1));
    world.pass(200);
    assert_eq!((lease(world), world.status("idle").executor), ((Some(executor(1)), 2), None));
    assert_eq!(world.feeds.last().map(|(to, feed)| (*to, feed.epoch.number)), Some((executor(1), 2)));
}

#[test]
fn a_holder_keeps_its_lease_while_a_clogged_link_explains_its_silence() {
    let clog = |world: &mut World, span: Millis| {
        for _ in 0..span / 100 {
            world.executors.on_clogged(world.now.mono, executor(0));
            world.pass(100);
        }
    };
    for goes_on in [false, true] {
        let world = &mut working();
        world.beats.remove(&executor(0));
        world.answers_nudges = false;
        clog(world, 40_000);
        assert_eq!(lease(world), (Some(executor(0)), 1));
        if goes_on {
            clog(world, 23_000)
        } else {
            world.pass(1_200)
        }
        assert_eq!(lease(world), (Some(executor(1)), 2));
    }
}

#[test]
fn a_restarted_holder_loses_its_lease_at_once_and_a_late_beat_does_not_undo_that() {
    let world = &mut working();
    let old = *beat(world, 0);
    beat(world, 0).boot += 1;
    beat(world, 1).draining = true;
    world.pass(250);
    assert_eq!((lease(world), world.feeds.last().unwrap().1.holder), ((Some(executor(0)), 2), old.boot + 1));
    for _ in 0..100 {
        world.executors.on_beat(world.now.mono, executor(0), old);
        world.pass(20);
    }
    assert_eq!(lease(world).1, 2);
}

/// Long runs hold up a space's waves but not its answers; a dead loop holds up both, but not the beats.
#[test]
fn a_slow_space_keeps_its_lease_and_a_dead_one_loses_it_although_its_process_beats() {
    let world = &mut working();
    world.pass(40_000);
    assert_eq!((lease(world).1, world.shard.stats().stuck_spaces), (1, 1));
    world.answers_nudges = false;
    world.pass(2_500);
    assert_eq!(lease(world), (Some(executor(1)), 2));
    world.pass(60_000);
    assert_eq!(lease(world).1, 5, "it moves again after about 4, 8 and 16 seconds");
    world.handle_next("a", Ok(json("1")), vec![]);
    assert_eq!(world.shard.stats().stuck_spaces, 0);
}

#[test]
fn a_holder_is_nudged_soon_about_events_and_late_about_changes_that_it_has_yet_to_consume() {
    let is_nudged_within = |world: &mut World, span| {
        world.feeds.clear();
        world.pass(span);
        world.feeds.iter().any(|(_, feed)| feed.nudge)
    };
    let world = &mut working();
    world.handle_next("a", Ok(json("1")), vec![]);
    world.ok("a", deploy("q", code("deriving", &["d"], &[])));
    assert!(!is_nudged_within(world, 1_200));
    assert!(is_nudged_within(world, 400));
    world.post("a");
    assert!(is_nudged_within(world, 550));
}

#[test]
fn a_draining_executor_never_takes_work_back() {
    let world = &mut working();
    let before_draining = *beat(world, 0);
    beat(world, 0).draining = true;
    world.pass(250);
    assert_eq!(lease(world), (Some(executor(1)), 2));
    world.executors.on_beat(world.now.mono, executor(0), before_draining);
    let spaces = fill(world, 100);
    world.beats.remove(&executor(1));
    world.pass(5_000);
    assert_eq!((lease(world).0, held_by(world, &spaces, 0)), (Some(executor(1)), 0));
}

/// A thread that stood still made its executor drain, and the store remembered that for good.
#[test]
fn an_executor_that_has_stopped_draining_gets_leases_again() {
    let world = &mut working();
    beat(world, 0).draining = true;
    world.pass(500);
    beat(world, 0).draining = false;
    world.beats.remove(&executor(1));
    world.pass(3_000);
    assert_eq!(lease(world), (Some(executor(0)), 3));
}

#[test]
fn a_paused_store_or_a_new_leader_that_was_cut_off_allows_a_full_timeout() {
    let cut_off = |world: &mut World| {
        let beats = std::mem::take(&mut world.beats);
        world.executors.on_absent(executor(1));
        world.pass(5_000);
        world.reopen();
        world.executors.on_beat(world.now.mono, executor(1), beats[&executor(1)]);
        world.beats = beats;
    };
    for interrupt in [|world: &mut World| world.jump(5_000), cut_off] {
        let world = &mut working();
        world.beats.remove(&executor(0));
        world.pass(800);
        interrupt(world);
        world.pass(900);
        assert_eq!(lease(world).1, 1);
        world.pass(200);
        assert_eq!(lease(world).1, 2);
    }
}

/// A machine takes a leader and a holder with it. The two timeouts must not add up.
#[test]
fn a_new_leader_counts_the_silence_from_before_its_election() {
    let world = &mut working();
    world.beats.remove(&executor(0));
    world.pass(900);
    world.reopen();
    world.pass(200);
    assert_eq!(lease(world), (Some(executor(1)), 2));
}

#[test]
fn a_holder_whose_process_is_absent_loses_its_lease_at_once_and_gets_none_until_it_answers() {
    let world = &mut working();
    world.executors.on_absent(executor(0));
    world.pass(40);
    let spaces = fill(world, 10);
    assert_eq!((lease(world), held_by(world, &spaces, 0)), ((Some(executor(1)), 2), 0));
    world.pass(600);
    world.executors.on_absent(executor(1));
    world.pass(40);
    assert_eq!(lease(world).0, Some(executor(0)));
}

#[test]
fn a_new_leader_grants_the_lease_anew_to_its_holder() {
    let world = &mut working();
    world.feeds.clear();
    world.change_leader();
    let (to, feed) = world.feeds.remove(0);
    assert_eq!((to, feed.epoch.number, feed.through), (executor(0), 2, world.status("a").seq));
    assert_eq!(world.ok("a", Request::TakeTurn { epoch: epoch(1) }), Response::Superseded);
    assert_eq!(world.ok("a", Request::TakeTurn { epoch: epoch(2) }), Response::Superseded);
}

/// The holder may have gone down with the old leader's machine, and this store has never probed it.
#[test]
fn a_new_leader_does_not_wait_for_a_holder_on_another_machine() {
    let world = &mut World::new(Mode::Warm);
    let own = world.beats.remove(&executor(0)).unwrap();
    world.pass(2_000);
    world.install("a");
    world.post("a");
    let holder = lease(world).0.unwrap();
    assert_ne!(holder, executor(0));
    world.beats.insert(executor(0), own);
    world.answers_nudges = false;
    world.pass(240);
    world.beats.remove(&holder);
    assert_eq!(lease(world).0, Some(holder));
    world.change_leader();
    assert_eq!(lease(world).0, Some(executor(0)));
}

#[test]
fn work_that_found_no_executor_gets_the_first_that_answers() {
    in_every_mode(|world| {
        let beats = std::mem::take(&mut world.beats);
        world.pass(2_000);
        world.install("a");
        world.post("a");
        assert_eq!((lease(world).0, world.shard.stats().stuck_spaces), (None, 1));
        world.beats = beats;
        world.pass(250);
        // Asking for the status would grant the lease too, so that comes last.
        assert_eq!((world.shard.stats().stuck_spaces, lease(world).1), (0, 1));
    });
}

#[test]
fn a_burst_of_grants_is_spread_and_a_busy_neighbour_is_passed_over() {
    let world = &mut World::with_executors(Mode::Warm, 4);
    let spaces = fill(world, 2_000);
    assert!((0..4).all(|index| (480..=520).contains(&held_by(world, &spaces, index))));

    let world = &mut World::new(Mode::Warm);
    beat(world, 0).busy_permille = 600;
    world.pass(250);
    let spaces = fill(world, 10);
    assert_eq!(held_by(world, &spaces, 1), 10);
}

#[test]
fn a_crowded_holder_sheds_leases_slowly() {
    let world = &mut World::new(Mode::Warm);
    let spaces = fill(world, 10);
    beat(world, 0).busy_permille = 950;
    world.pass(29_000);
    assert_eq!(held_by(world, &spaces, 1), 0);
    world.pass(4_000);
    assert_eq!(held_by(world, &spaces, 1), 3);
}

#[test]
fn a_half_busy_holder_sheds_its_small_spaces_and_keeps_the_one_that_makes_it_busy() {
    let world = &mut World::new(Mode::Warm);
    let spaces = fill(world, 10);
    (0..100).for_each(|_| _ = world.post(&spaces[0]));
    beat(world, 0).busy_permille = 500;
    world.pass(50_000);
    assert_eq!((held_by(world, &spaces[..1], 0), held_by(world, &spaces, 1)), (1, 9));
}

/// The survivor of a pause stayed saturated for half a minute, beside an executor that had nothing to do.
#[test]
fn the_busiest_of_the_leases_that_a_failure_moved_go_back_at_once_and_only_once() {
    let world = &mut World::new(Mode::Warm);
    beat(world, 1).busy_permille = 600;
    world.pass(250);
    let spaces = fill(world, 40);
    spaces[35..].iter().for_each(|space| (0..10).for_each(|_| _ = world.post(space)));
    let paused = world.beats.remove(&executor(0)).unwrap();
    beat(world, 1).busy_permille = 1_000;
    world.pass(2_000);
    assert_eq!(held_by(world, &spaces, 1), 40);

    world.beats.insert(executor(0), paused);
    world.pass(400);
    assert_eq!((held_by(world, &spaces[..35], 0), held_by(world, &spaces[35..], 0)), (2, 3));
    (beat(world, 0).busy_permille, beat(world, 1).busy_permille) = (1_000, 0);
    world.pass(20_000);
    assert_eq!(held_by(world, &spaces, 0), 5);
}

fn probed_during(world: &mut World, length: Millis) -> BTreeSet<NodeId> {
    world.probed.clear();
    world.pass(length);
    world.probed.drain(..).collect()
}

#[test]
fn a_lease_leaves_a_silent_neighbour_in_time_although_no_other_executor_was_probed() {
    let world = &mut World::with_executors(Mode::Warm, 2_000);
    world.pass(5_000);
    world.install("a");
    world.post("a");
    world.beats.remove(&executor(0));
    world.pass(1_100);
    let holder = lease(world).0.unwrap();
    assert!(world.beats.contains_key(&holder));
}

#[test]
fn a_lease_in_use_comes_home_between_its_events_once_this_machine_has_room() {
    let world = &mut World::new(Mode::Warm);
    beat(world, 0).busy_permille = 250;
    world.pass(250);
    world.install("a");
    let mut holder_after = |seconds, busy_permille| {
        beat(world, 0).busy_permille = busy_permille;
        for _ in 0..seconds {
            world.post("a");
            world.handle_next("a", Ok(json("1")), vec![]);
            world.pass(1_000);
        }
        world.post("a");
        world.handle_next("a", Ok(json("1")), vec![]);
        lease(world).0.unwrap()
    };
    assert_eq!(holder_after(20, 250), executor(1));
    assert_eq!(holder_after(2, 50), executor(0));
}

#[test]
fn a_store_probes_few_of_a_large_fleet_and_others_when_those_fall_silent() {
    let world = &mut World::with_executors(Mode::Warm, 2_000);
    world.pass(2_000);
    let probed: BTreeSet<NodeId> = world.probed.drain(..).collect();
    assert!(probed.len() == 5 && probed.contains(&executor(0)));
    assert_eq!(probed_during(world, 2_000), [executor(0)].into());
    beat(world, 0).busy_permille = 800;
    assert_eq!(probed_during(world, 2_000), [executor(0)].into());
    beat(world, 0).busy_permille = 900;
    assert_eq!(probed_during(world, 2_000), [executor(0)].into());
    beat(world, 0).queue_wait = 100;
    assert_eq!(probed_during(world, 2_000), probed);
    (beat(world, 0).busy_permille, beat(world, 0).queue_wait) = (0, 0);
    world.install("a");
    world.post("a");
    world.beats.retain(|node, _| !probed.contains(node));
    world.pass(1_500);
    let holder = lease(world).0.unwrap();
    assert!(world.beats.contains_key(&holder));
}

#[test]
fn an_idle_shard_touches_no_row_and_sends_nothing() {
    let world = &mut working();
    world.handle_next("a", Ok(json("1")), vec![]);
    world.feeds.clear();
    let touched = (world.disk.reads.get(), world.disk.writes);
    world.pass(3_000);
    assert_eq!(((world.disk.reads.get(), world.disk.writes), world.feeds.len()), (touched, 0));
}

#[test]
fn a_split_would_halve_the_load() {
    let world = &mut World::new(Mode::Warm);
    let spaces = fill(world, 1_000);
    let at = world.shard.stats().split_at.unwrap();
    assert!((400..600).contains(&spaces.iter().filter(|space| name(space).space_hash() < at).count()));
}
