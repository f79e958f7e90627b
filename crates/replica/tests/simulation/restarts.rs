//! Restarts beside a voter that stays away: those that need not wait for it, and those that must.

use tidewell_model::era::Era;
use tidewell_model::storage::Table;
use tidewell_replica::{Intent, LogBatch, LogWrite, Marker, Role};

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk, id};
use crate::history::{hash, key};
use crate::serving::usual;

fn with_power(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 1, usual);
    cluster.has_power = true;
    cluster
}

#[test]
fn a_process_restarts_on_its_own_disk_beside_a_dead_voter() {
    for seed in 0..60 {
        let mut cluster = with_power(seed);
        cluster.weather.max_sync_ms = seed % 4 * 10;
        cluster.core(0).split(1, hash(8), 2).unwrap();
        cluster.write_everywhere();
        cluster.await_that("the split", |cluster| cluster.is_whole());
        let (dead, restarted) = (seed as usize % 3, (seed as usize + 1 + seed as usize / 3 % 2) % 3);
        cluster.crash(dead);
        for pause in [seed * 10, seed % 5 * 10, 0] {
            cluster.run(pause);
            cluster.restart(restarted);
        }
        let is_led = |cluster: &mut Cluster| cluster.leader(1).and(cluster.leader(2)).is_some();
        assert!(cluster.await_that("leaders", is_led) < 3_000, "seed {seed}");
        cluster.write_everywhere();
        cluster.start(dead);
        cluster.check();
    }
}

/// The leader may propose either step while the restarting voter is down.
#[test]
fn a_process_restarts_at_any_moment_of_the_dead_voters_demotion() {
    for moment in (7_000..8_400).step_by(20) {
        let mut cluster = with_power(moment);
        cluster.write(0);
        cluster.crash(2);
        cluster.run(moment);
        cluster.crash(1);
        cluster.run(1_000);
        cluster.start(1);
        cluster.write(0);
        cluster.start(2);
        cluster.check();
    }
}

#[test]
fn a_process_restarts_at_any_moment_of_pulling_a_snapshot_beside_a_dead_voter() {
    for moment in (0..1_500).step_by(10) {
        let mut cluster = Cluster::new(moment, 3, 1, |config| {
            tiny(config);
            config.demote_ms = 600_000;
        });
        (cluster.has_power, cluster.weather.max_sync_ms) = (true, moment % 3 * 10);
        cluster.isolate(1);
        (0..20).for_each(|_| cluster.write_everywhere());
        cluster.crash(2);
        cluster.cuts.clear();
        cluster.run(moment);
        cluster.restart(1);
        cluster.write(0);
        cluster.start(2);
        cluster.check();
    }
}

/// Only nodes 0 and 1 have the last write, and both are then down. Returns node 1's disk from before it.
fn leave_node_2_behind(cluster: &mut Cluster) -> Disk {
    cluster.await_that("node 0 to lead", |cluster| cluster.is_whole() && cluster.leader(1) == Some(0));
    let old = cluster.nodes[1].disk.duplicate();
    cluster.isolate(2);
    cluster.write(0);
    (0..2).for_each(|node| cluster.crash(node));
    cluster.cuts.clear();
    old
}

fn excuse_node_0(cluster: &mut Cluster, node: usize) {
    let boot = cluster.core(node).boot();
    cluster.core(node).do_without(boot, &[id(0)]);
}

/// Not even the operator's word helps a copy that is known to have forgotten something, nor does another restart.
fn demand_a_wait_for_node_0(cluster: &mut Cluster) {
    for _ in 0..2 {
        cluster.start(1);
        cluster.run(5_000);
        excuse_node_0(cluster, 1);
        cluster.run(5_000);
        assert_eq!((cluster.leader(1), cluster.role(1, 1)), (None, Some(Role::Recovering)));
        assert_eq!(cluster.core(1).awaited(1), [id(0)]);
        cluster.crash(1);
    }
    (0..2).for_each(|node| cluster.start(node));
    cluster.check();
}

#[test]
fn a_disk_that_is_restored_while_its_machine_runs_is_behind_the_marker() {
    let mut cluster = with_power(1);
    cluster.nodes[1].disk = leave_node_2_behind(&mut cluster);
    demand_a_wait_for_node_0(&mut cluster);
}

#[test]
fn a_log_that_has_its_last_stamp_but_has_lost_entries_is_not_current() {
    let mut cluster = with_power(1);
    leave_node_2_behind(&mut cluster);
    let log = &cluster.nodes[1].disk.log;
    log.write(LogBatch { token: 1, writes: vec![(1, LogWrite::CutBefore(u64::MAX))] });
    log.sync(1);
    demand_a_wait_for_node_0(&mut cluster);
}

#[test]
fn a_store_that_has_run_on_another_machine_since_is_not_current_on_the_first() {
    let mut cluster = with_power(1);
    cluster.crash(1);
    let first_home = (cluster.nodes[1].disk.duplicate(), std::mem::take(&mut cluster.markers[1]));
    cluster.start(1);
    leave_node_2_behind(&mut cluster);
    cluster.restart(2);
    (cluster.nodes[1].disk, cluster.markers[1]) = first_home;
    demand_a_wait_for_node_0(&mut cluster);
}

/// Node 1 is back on a disk from before node 0's reboot, and so has its former ticket. Node 0 restarts, and node 2 is cut off.
fn with_an_old_disk_that_disputes_node_0(seed: u64) -> Cluster {
    let mut cluster = with_power(seed);
    let old = cluster.nodes[1].disk.duplicate();
    cluster.markers[0] = Marker::default();
    cluster.restart(0);
    cluster.write(0);
    cluster.await_that("the reboot", Cluster::is_whole);
    cluster.isolate(2);
    cluster.crash(0);
    cluster.restart_with(1, old);
    cluster.start(0);
    cluster.run(2_000);
    cluster
}

#[test]
fn an_old_disk_does_not_make_a_restarted_voter_doubt_its_own() {
    for seed in 0..40 {
        let mut cluster = with_an_old_disk_that_disputes_node_0(seed);
        if seed % 2 == 1 {
            cluster.restart(0);
            cluster.run(1_000);
        }
        cluster.cuts.clear();
        cluster.write(0);
        cluster.check();
        assert_eq!(Era::of(cluster.core(0).route(1).unwrap().term), Era::default(), "seed {seed}");
    }
}

#[test]
fn a_store_that_had_an_old_disk_can_later_confirm_the_voter_that_it_disputed() {
    for seed in 0..40 {
        let mut cluster = with_an_old_disk_that_disputes_node_0(seed);
        cluster.cuts = [(0, 2), (2, 0)].into();
        cluster.run(2_000);
        cluster.cuts.clear();
        cluster.await_that("all three", Cluster::is_whole);
        cluster.crash(2);
        cluster.restart(0);
        cluster.write(0);
        cluster.start(2);
        cluster.check();
    }
}

/// Nobody can tell node 0 that its store has not run on another machine, so both disks may be old.
#[test]
#[should_panic(expected = "known issue: an era begins")]
fn known_issue_one_of_two_voters_restarts_beside_an_emptied_one_and_begins_an_era() {
    let mut cluster = with_power(1);
    cluster.crash(2);
    await_voters(&mut cluster, &[0, 1]);
    cluster.crash(0);
    cluster.restart_with(1, Disk::default());
    [0, 2].into_iter().for_each(|node| cluster.start(node));
    cluster.write(0);
    cluster.check();
    assert_eq!(Era::of(cluster.core(0).route(1).unwrap().term), Era::default(), "known issue: an era begins");
}

#[test]
fn a_disputed_copy_is_not_taken_for_sound_after_a_reboot() {
    let mut cluster = with_power(1);
    cluster.crash(1);
    let first_home = (cluster.nodes[1].disk.duplicate(), std::mem::take(&mut cluster.markers[1]));
    cluster.start(1);
    leave_node_2_behind(&mut cluster);
    (cluster.nodes[1].disk, cluster.markers[1]) = first_home;
    // Its start's number then passes that of the other machine's, so only the ticket gives it away.
    cluster.isolate(1);
    for _ in 0..3 {
        cluster.start(1);
        cluster.run(100);
        cluster.crash(1);
    }
    cluster.cuts.clear();
    cluster.start(1);
    cluster.run(1_000);
    assert!(!cluster.status(1, 1).unwrap().seems_sound);
    cluster.has_power = false;
    cluster.crash(1);
    demand_a_wait_for_node_0(&mut cluster);
}

#[test]
fn after_a_loss_of_power_the_survivors_wait_until_the_operator_vouches_for_their_present_starts() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    leave_node_2_behind(&mut cluster);
    let earlier_boot = cluster.core(2).boot();
    (1..3).for_each(|node| cluster.restart(node));
    cluster.run(1_000);
    excuse_node_0(&mut cluster, 1);
    cluster.core(2).do_without(earlier_boot, &[id(0)]);
    cluster.run(30_000);
    assert_eq!((cluster.leader(1), cluster.core(2).awaited(1)), (None, vec![id(0)]));
    excuse_node_0(&mut cluster, 2);
    cluster.write(0);
    cluster.nodes[0].disk = Disk::default();
    cluster.start(0);
    cluster.check();
}

#[test]
fn a_process_restarts_at_any_moment_of_a_split_beside_a_dead_voter() {
    for seed in 0..120 {
        let mut cluster = with_power(seed);
        cluster.weather.max_sync_ms = seed % 3 * 10;
        cluster.core(0).split(1, hash(8), 2).unwrap();
        cluster.run(seed / 6 * 10);
        let dead = seed as usize % 2 * 2;
        cluster.crash(dead);
        cluster.restart(1);
        cluster.write_everywhere();
        cluster.start(dead);
        cluster.check();
    }
}

/// Node 1 cannot tell its disk from one that was restored to before a write which only node 0 has.
#[test]
#[should_panic(expected = "known issue: two sound copies wait")]
fn known_issue_a_reboot_beside_a_store_that_has_just_died_stops_the_group() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.crash(0);
    cluster.restart(1);
    cluster.run(60_000);
    assert!(cluster.leader(1).is_some(), "known issue: two sound copies wait");
}

/// Node 2 misses so many flushes' worth of log, and is back just as the leader falls silent.
fn serves_without_its_leader(is_damaged: bool, flushes: usize) -> bool {
    let mut cluster = Cluster::new(1, 3, 1, |config| {
        tiny(config);
        config.demote_ms = 600_000;
    });
    (0..3).for_each(|_| cluster.write_everywhere());
    cluster.isolate(2);
    for _ in 0..flushes {
        cluster.write(0);
        cluster.run(1_000);
        (0..2).for_each(|node| cluster.core(node).want_engine_flush());
    }
    cluster.run(1_000);
    cluster.cuts.clear();
    cluster.isolate(0);
    if is_damaged {
        cluster.nodes[1].disk.engine.fail_reads(Table::History, key(9, 1));
        assert!(cluster.scrub(1));
    }
    let before = cluster.history.length(0);
    for _ in 0..120 {
        cluster.offer_write(0);
        cluster.run(1_000);
    }
    let has_served = cluster.history.length(0) > before;
    cluster.cuts.clear();
    cluster.await_that("the repair", |cluster| !cluster.scrub(1));
    cluster.check();
    has_served
}

#[test]
fn a_damaged_follower_has_the_log_that_its_silent_leader_kept_for_a_third_voter() {
    (1..8).for_each(|flushes| assert!(serves_without_its_leader(true, flushes), "{flushes} flushes"));
}

/// No store that runs has the damaged rows.
#[test]
#[should_panic(expected = "known issue: the shard waits for its leader")]
fn known_issue_a_shard_waits_for_a_silent_leader_if_its_only_other_current_copy_is_damaged() {
    assert!(serves_without_its_leader(false, 100));
    assert!(serves_without_its_leader(true, 100), "known issue: the shard waits for its leader");
}

/// If they went on, an old disk of node 0 and node 1 could later take themselves for all the voters.
#[test]
#[should_panic(expected = "known issue: two sound copies wait")]
fn known_issue_a_demoted_copy_and_one_of_two_voters_wait_for_the_operator() {
    let mut cluster = with_power(1);
    cluster.crash(2);
    await_voters(&mut cluster, &[0, 1]);
    cluster.crash(1);
    cluster.start(2);
    cluster.run(60_000);
    assert!(cluster.leader(1).is_some(), "known issue: two sound copies wait");
}

/// `cluster resume` relies on that.
#[test]
fn one_of_two_voters_names_a_learner_too_if_that_may_have_got_its_vote() {
    let mut seen = std::collections::BTreeSet::new();
    for moment in (0..1_500).step_by(10) {
        let mut cluster = with_power(1);
        cluster.crash(2);
        await_voters(&mut cluster, &[0, 1]);
        cluster.run(1_000);
        cluster.start(2);
        cluster.run(moment);
        cluster.isolate(1);
        cluster.run(6_000);
        let (votes, awaited) =
            (cluster.status(0, 1).unwrap().voters.contains(&id(2)), cluster.core(1).awaited(1));
        assert!(!votes || awaited != [id(0)], "at {moment} ms");
        seen.insert((votes, awaited.len()));
    }
    assert!(seen.contains(&(false, 1)) && seen.contains(&(true, 2)), "{seen:?}");
}

/// A snapshot then takes several times as long as a silent voter keeps its vote.
fn with_slow_repairs(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 1, |config| {
        tiny(config);
        config.snapshot_bytes_per_s = 10_000;
    });
    cluster.has_power = true;
    (0..100).for_each(|_| cluster.write_everywhere());
    cluster
}

#[test]
fn either_sound_voter_may_fail_at_any_moment_of_a_damaged_copys_repair() {
    for moment in (0..24_000).step_by(1_000).chain((10..600).step_by(40)) {
        for dead in 0..2 {
            let mut cluster = with_slow_repairs(moment);
            cluster.core(2).report_corrupt(1);
            cluster.run(moment);
            cluster.crash(dead);
            cluster.write(0);
            cluster.start(dead);
            cluster.await_that("the repair", |cluster| !cluster.status(2, 1).unwrap().damaged);
            cluster.check();
        }
    }
}

/// The next leader has not heard of the damage.
#[test]
fn either_sound_voter_may_fail_after_a_handover_during_a_repair() {
    for moment in (1_000..20_000).step_by(2_000) {
        for (dead, has_restarted) in [(0, false), (1, false), (0, true), (1, true)] {
            let mut cluster = with_slow_repairs(moment);
            cluster.core(2).report_corrupt(1);
            cluster.run(2_000);
            cluster.core(0).transfer(1, id(1)).unwrap();
            cluster.run(moment);
            if has_restarted {
                cluster.restart(2);
                cluster.run(5_000);
            }
            cluster.crash(dead);
            cluster.write(0);
            cluster.start(dead);
            cluster.await_that("the repair", |cluster| !cluster.status(2, 1).unwrap().damaged);
            cluster.check();
        }
    }
}

#[test]
fn a_voter_that_is_catching_up_does_not_raise_the_quorum_of_a_move() {
    let mut cluster = with_slow_repairs(1);
    cluster.nodes.resize_with(4, Default::default);
    cluster.markers.resize_with(4, Default::default);
    cluster.start(3);
    cluster.set_members(1, &[0, 1, 2, 3]);
    cluster.core(2).report_corrupt(1);
    cluster.run(15_000);
    cluster.crash(1);
    cluster.write(0);
    assert_eq!(cluster.role(2, 1), Some(Role::Recovering), "the write has waited for the repair");
}

#[test]
fn a_voter_that_dies_during_its_repair_is_demoted() {
    let mut cluster = with_slow_repairs(1);
    cluster.core(2).report_corrupt(1);
    cluster.run(5_000);
    cluster.crash(2);
    await_voters(&mut cluster, &[0, 1]);
}

#[test]
fn two_damaged_followers_are_repaired_in_turn_under_one_leader() {
    let mut cluster = with_slow_repairs(1);
    let route = cluster.core(0).route(1);
    (1..3).for_each(|node| cluster.core(node).report_corrupt(1));
    let took = cluster.await_that("both repairs", |cluster| {
        cluster.offer_write(0);
        assert_eq!(cluster.core(0).route(1), route);
        (1..3).all(|node| cluster.status(node, 1).is_some_and(|it| it.role == Role::Follower && !it.damaged))
    });
    assert!(took > 20_000, "the repairs were too short to show anything: {took} ms");
    cluster.check();
}

/// Node 1 is down meanwhile, and node 2 then dies.
fn miss_changes_of_members(seed: u64, meanwhile: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new(seed, 4, 1, usual);
    cluster.has_power = true;
    cluster.crash(1);
    for _ in 0..2 {
        cluster.core(0).add_copy(1, id(3)).unwrap();
        cluster.run(100);
        cluster.core(0).remove_copy(1, id(3)).unwrap();
        cluster.run(100);
    }
    cluster.run(300);
    meanwhile(&mut cluster);
    cluster.crash(2);
    cluster.start(1);
    cluster
}

#[test]
fn a_copy_that_missed_many_changes_of_members_restarts_beside_a_dead_voter() {
    for seed in 0..20 {
        let mut cluster = miss_changes_of_members(seed, |_| {});
        cluster.write(0);
        cluster.start(2);
        cluster.check();
    }
}

#[test]
fn a_copy_that_missed_many_changes_of_members_restarts_beside_a_dead_voter_and_one_that_has_restarted() {
    for seed in 0..20 {
        let mut cluster = miss_changes_of_members(seed, |cluster| {
            for _ in 0..=seed % 2 {
                cluster.core(0).want_engine_flush();
                cluster.run(100);
                cluster.restart(0);
                cluster.run(1_000);
            }
        });
        cluster.write(0);
        cluster.start(2);
        cluster.check();
    }
}

fn await_voters(cluster: &mut Cluster, voters: &[usize]) {
    cluster.await_that("the voters", |cluster| {
        let now = cluster.status(0, 1).unwrap().voters;
        now.len() == voters.len() && voters.iter().all(|&voter| now.contains(&id(voter)))
    });
    cluster.run(1_000);
}

/// Node 1 comes back there, beside only node 2, which lacks the last write.
fn demand_a_wait_at(first_home: (Disk, Marker), cluster: &mut Cluster) {
    cluster.isolate(2);
    cluster.write(0);
    (0..cluster.nodes.len()).filter(|&node| node != 2).for_each(|node| cluster.crash(node));
    (cluster.nodes[1].disk, cluster.markers[1]) = first_home;
    // Starts that nobody hears take it past the other's start number.
    for _ in 0..3 {
        cluster.restart(1);
        cluster.run(100);
    }
    cluster.cuts.clear();
    cluster.run(30_000);
    assert_eq!((cluster.leader(1), cluster.role(1, 1)), (None, Some(Role::Recovering)));
    (0..cluster.nodes.len()).for_each(|node| cluster.start(node));
    cluster.check();
}

/// Node 2 is a learner while node 1 recovers on another machine, so it still knows only the first one's ticket.
#[test]
fn a_voter_that_was_a_learner_meanwhile_cannot_prove_a_disk_current() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.has_power = true;
    cluster.crash(1);
    let first_home = (cluster.nodes[1].disk.duplicate(), std::mem::take(&mut cluster.markers[1]));
    cluster.core(0).add_copy(1, id(3)).unwrap();
    await_voters(&mut cluster, &[0, 2, 3]);
    cluster.isolate(2);
    await_voters(&mut cluster, &[0, 3]);
    cluster.start(1);
    await_voters(&mut cluster, &[0, 1, 3]);
    cluster.cuts = [(1, 2), (2, 1)].into();
    await_voters(&mut cluster, &[0, 1, 2, 3]);
    cluster.core(0).remove_copy(1, id(3)).unwrap();
    await_voters(&mut cluster, &[0, 1, 2]);
    demand_a_wait_at(first_home, &mut cluster);
}

/// The same, and node 2 restarts at its promotion. Its state or its log may then be the one that knows of that.
#[test]
fn a_former_learner_proves_no_disk_current_after_a_restart_either() {
    for (is_flushed, is_synced) in [(true, true), (true, false), (false, true)] {
        let mut cluster = Cluster::new(1, 4, 1, usual);
        cluster.has_power = true;
        cluster.crash(1);
        let first_home = (cluster.nodes[1].disk.duplicate(), std::mem::take(&mut cluster.markers[1]));
        cluster.core(0).add_copy(1, id(3)).unwrap();
        await_voters(&mut cluster, &[0, 2, 3]);
        cluster.isolate(2);
        await_voters(&mut cluster, &[0, 3]);
        cluster.start(1);
        cluster.await_that("its recovery", |cluster| cluster.role(1, 1) == Some(Role::Learner));
        cluster.cuts.clear();
        cluster.isolate(1);
        cluster.await_that("the news", |cluster| cluster.role(2, 1) == Some(Role::Learner));
        cluster.await_that("the promotion", |cluster| cluster.role(2, 1) == Some(Role::Follower));
        cluster.run(if is_synced { 100 } else { 0 });
        let Disk { log, engine, .. } = &cluster.nodes[2].disk;
        if is_flushed {
            engine.flush();
        }
        log.crash();
        engine.crash();
        cluster.restart(2);
        cluster.cuts = [(1, 2), (2, 1)].into();
        await_voters(&mut cluster, &[0, 1, 2, 3]);
        cluster.core(0).remove_copy(1, id(3)).unwrap();
        await_voters(&mut cluster, &[0, 1, 2]);
        demand_a_wait_at(first_home, &mut cluster);
    }
}

#[test]
fn a_copy_that_missed_the_restore_of_a_backup_restarts_beside_a_dead_voter() {
    let mut cluster = with_power(1);
    cluster.crash(1);
    cluster.core(0).reach_era(1, Era::SECOND).unwrap();
    cluster.write(0);
    cluster.crash(2);
    cluster.core(0).want_engine_flush();
    cluster.run(100);
    cluster.restart(0);
    cluster.start(1);
    cluster.write(0);
    cluster.start(2);
    cluster.check();
}

#[test]
fn a_store_that_has_given_up_its_state_goes_on_beside_a_dead_voter() {
    for seed in 0..60 {
        let mut cluster = Cluster::new(seed, 3, 1, if seed % 2 == 0 { tiny } else { usual });
        (cluster.has_power, cluster.weather.max_sync_ms) = (true, seed % 4 * 10);
        cluster.core(0).split(1, hash(8), 2).unwrap();
        cluster.write_everywhere();
        cluster.await_that("the split", |cluster| cluster.is_whole());
        let (dead, emptied) = (seed as usize % 3, (seed as usize + 1 + seed as usize / 3 % 2) % 3);
        cluster.core(emptied).announce(Intent::AskForTurn);
        cluster.run(3_000);
        cluster.write_everywhere();
        cluster.crash(dead);
        cluster.restart_without_rows(emptied);
        cluster.write_everywhere();
        cluster.start(dead);
        cluster.check();
    }
}

/// Node 0 dies, and node 1 restarts without its state, as `restart` has it.
fn goes_on_without_a_state(mut cluster: Cluster, restart: impl FnOnce(&mut Cluster)) -> bool {
    cluster.core(1).announce(Intent::AskForTurn);
    cluster.run(1_000);
    cluster.crash(0);
    restart(&mut cluster);
    cluster.cuts.clear();
    cluster.run(60_000);
    let goes_on = cluster.leader(1).is_some();
    cluster.start(0);
    cluster.check();
    goes_on
}

fn restart_without_records(cluster: &mut Cluster) {
    cluster.restart_with(1, Disk { engine: Default::default(), ..cluster.nodes[1].disk.clone() });
}

#[test]
fn a_store_without_its_state_or_records_goes_on_beside_a_dead_voter_whatever_the_third_has_missed() {
    for seed in 0..96 {
        let mut cluster = Cluster::new(seed, 4, 1, usual);
        (cluster.has_power, cluster.weather.max_sync_ms) = (true, seed % 3 * 10);
        cluster.set_version(tidewell_model::version::SIXTH);
        cluster.write_everywhere();
        cluster.run(200);
        cluster.isolate(2);
        let [splits, adds, flushes, loses_records] = [1, 2, 4, 8].map(|bit| seed & bit > 0);
        if splits {
            cluster.core(0).split(1, hash(8), 2).unwrap();
        }
        cluster.write_everywhere();
        if adds {
            cluster.core(0).add_copy(1, id(3)).unwrap();
        }
        for _ in 0..3 * usize::from(flushes) {
            cluster.write(0);
            cluster.run(1_000);
            (0..2).for_each(|node| cluster.core(node).want_engine_flush());
        }
        cluster.core(1).announce(Intent::AskForTurn);
        cluster.run(1_000);
        cluster.crash(0);
        if loses_records {
            restart_without_records(&mut cluster)
        } else {
            cluster.restart_without_rows(1)
        }
        cluster.cuts.clear();
        cluster.write_everywhere();
        cluster.start(0);
        cluster.set_members(1, &[0, 1, 2]);
        cluster.check();
    }
}

#[test]
fn a_store_without_its_state_goes_on_from_older_rows_and_its_own_log_beside_a_dead_voter() {
    for seed in 0..40 {
        let (mut cluster, leader, writes) = (with_power(seed), seed as usize % 2, seed / 2 % 4);
        cluster.await_that("node 0 to lead", |cluster| cluster.is_whole() && cluster.leader(1) == Some(0));
        cluster.write_everywhere();
        cluster.isolate(2);
        if leader == 1 {
            cluster.core(0).transfer(1, id(1)).unwrap();
        }
        cluster.await_that("a leader", |cluster| cluster.leader(1) == Some(leader));
        (0..writes).for_each(|space| cluster.write(space));
        assert!(goes_on_without_a_state(cluster, |cluster| cluster.restart_without_rows(1)), "seed {seed}");
    }
}
