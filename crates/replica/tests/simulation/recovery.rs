//! Restarts, and disks that come back empty, old or damaged.

use bytes::Bytes;
use tidewell_model::storage::{HashRange, Table, View};
use tidewell_replica::{Entry, LogBatch, LogWrite, Reluctance, Role};

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk, STEP_MS, id};
use crate::history::{SPACES, hash, key};
use crate::serving::usual;

/// Node 1 forgets a write that only it and node 0 had, and node 0 is away.
fn forgetful_and_lagging_copies_must_wait(old_disk: impl Fn(&Cluster) -> Disk) {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let old = old_disk(&cluster);
    cluster.isolate(2);
    cluster.write(0);
    cluster.crash(0);
    cluster.restart_with(1, old);
    cluster.cuts.clear();
    cluster.run(30_000);
    assert_eq!((cluster.leader(1), cluster.role(1, 1)), (None, Some(Role::Recovering)));
    cluster.start(0);
    cluster.check();
}

#[test]
fn an_old_disk_and_a_lagging_copy_elect_nobody() {
    forgetful_and_lagging_copies_must_wait(|cluster| cluster.nodes[1].disk.duplicate());
}

#[test]
fn an_empty_disk_and_a_lagging_copy_elect_nobody() {
    forgetful_and_lagging_copies_must_wait(|_| Disk::default());
}

/// Takes the parked envelopes of one link.
fn unpark(cluster: &mut Cluster, link: (usize, usize)) -> Vec<(usize, usize, Bytes)> {
    cluster.parked.as_mut().unwrap().extract_if(.., |(from, to, _)| (*from, *to) == link).collect()
}

pub fn deliver(cluster: &mut Cluster, envelopes: Vec<(usize, usize, Bytes)>) {
    envelopes.into_iter().for_each(|(from, to, bytes)| cluster.core(to).receive(id(from), bytes));
}

/// Delivers what is parked on some links, and lets the receivers sync and answer.
pub fn pass(cluster: &mut Cluster, links: &[(usize, usize)]) {
    for &link in links {
        let envelopes = unpark(cluster, link);
        deliver(cluster, envelopes);
    }
    cluster.run(20);
}

/// Nodes 0 and 2 stand in one term. Node 1 votes for the first, forgets it, and is asked by the second.
#[test]
fn an_old_disk_does_not_vote_twice_in_a_term() {
    let (to_voter, from_voter) = ([(0, 1), (2, 1)], [(1, 0), (1, 2)]);
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, 1, usual);
        let old = cluster.nodes[1].disk.duplicate();
        cluster.isolate(1);
        cluster.write(0);
        cluster.isolate(0);
        cluster.run(5_000);
        cluster.parked = Some(Vec::new());
        cluster.run(200);
        pass(&mut cluster, &to_voter);
        pass(&mut cluster, &from_voter);
        pass(&mut cluster, &[(0, 1)]);
        let late = [unpark(&mut cluster, (1, 0)), unpark(&mut cluster, (2, 1))].concat();
        cluster.restart_with(1, old);
        while cluster.role(1, 1) == Some(Role::Recovering) {
            pass(&mut cluster, &[to_voter, from_voter].concat());
        }
        deliver(&mut cluster, late);
        cluster.run(20);
        pass(&mut cluster, &[(1, 2)]);
        assert_ne!([cluster.role(0, 1), cluster.role(2, 1)], [Some(Role::Leader); 2]);
    }
}

/// Node 2 has not heard that the first step committed, so it could have won an election with node 1's vote.
#[test]
fn a_voter_is_still_asked_between_the_two_steps_of_its_removal() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.parked = Some(Vec::new());
    cluster.core(0).remove_copy(1, id(2)).unwrap();
    cluster.run(20);
    pass(&mut cluster, &[(0, 1), (0, 2)]);
    pass(&mut cluster, &[(1, 0)]);
    assert_eq!(voters(&mut cluster), 2);
    cluster.parked = None;
    cluster.isolate(2);
    cluster.restart(1);
    cluster.run(10_000);
    assert_eq!(cluster.role(1, 1), Some(Role::Recovering));
    cluster.cuts.clear();
    cluster.check();
}

/// After two of three nodes restart, no group may look healthy and yet serve nothing.
#[test]
fn every_group_serves_again_after_two_of_three_nodes_restart() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, 3, SPACES, usual);
        cluster.write_everywhere();
        cluster.run(seed % 2 * 3_000);
        cluster.restart(seed as usize % 3);
        cluster.run(seed / 2 * 10);
        cluster.restart((seed as usize + 1) % 3);
        cluster.run(3_000);
        assert!(cluster.is_whole());
        cluster.check();
    }
}

#[test]
fn a_restart_of_all_nodes_with_one_empty_disk_recovers_unaided() {
    let mut cluster = Cluster::new(1, 3, 3, tiny);
    (0..5).for_each(|_| cluster.write_everywhere());
    (0..3).for_each(|node| cluster.crash(node));
    cluster.nodes[0].disk = Disk::default();
    (0..3).for_each(|node| cluster.start(node));
    cluster.check();
}

fn voters(cluster: &mut Cluster) -> usize {
    let status = cluster.leader(1).and_then(|leader| cluster.status(leader, 1));
    status.map_or(0, |status| status.copies.iter().filter(|copy| copy.voter).count())
}

#[test]
fn with_a_silent_voter_demoted_the_other_two_recover_without_it() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.crash(2);
    cluster.await_that("the demotion", |cluster| voters(cluster) == 2);
    cluster.write(0);
    cluster.restart_with(1, Disk::default());
    cluster.write(0);
    (0..2).for_each(|node| cluster.restart(node));
    cluster.write(0);

    cluster.crash(1);
    cluster.run(30_000);
    assert_eq!(cluster.leader(1), None, "one voter must never be enough");
    (1..3).for_each(|node| cluster.start(node));
    cluster.check();
    assert_eq!(voters(&mut cluster), 3);
}

#[test]
fn a_crash_between_a_split_and_its_sync_is_not_taken_for_a_lost_disk() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.core(0).split(1, hash(8), 2).unwrap();
    cluster.await_that("the split", |cluster| cluster.status(1, 2).is_some());
    cluster.nodes[1].disk.engine.flush();
    let without_sync = cluster.nodes[1].disk.duplicate();
    cluster.crash(1);
    cluster.write(12);
    cluster.restart_with(0, Disk::default());
    cluster.restart_with(1, without_sync);
    cluster.check();
}

/// Node 2 answers the other founders, and crashes before or soon after it has founded the group itself. If
/// they served while it still looked emptied, one disk that really is would stop the group.
#[test]
fn a_slow_founder_is_not_taken_for_a_second_lost_disk() {
    for seed in 0..80 {
        let mut cluster = Cluster::unfounded(seed, 3, 1, usual);
        cluster.weather.max_sync_ms = 30;
        (0..2 + seed as usize % 2).for_each(|node| cluster.found(node));
        cluster.run(seed / 2 * STEP_MS);
        cluster.crash(2);
        cluster.run(3_000);
        cluster.offer_write(0);
        cluster.run(100);
        cluster.restart_with(1, Disk::default());
        cluster.start(2);
        cluster.check();
    }
}

#[test]
fn entries_from_before_the_logs_start_are_dropped_if_they_come_back() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write_everywhere();
    cluster.restart_with(2, Disk::default());
    cluster.await_that("the snapshot", |cluster| cluster.is_whole());
    cluster.crash(2);
    let revived = LogWrite::Append(vec![Entry { index: 2, term: 2, data: Bytes::new() }]);
    cluster.nodes[2].disk.log.write(LogBatch { token: 1, writes: vec![(1, revived)] });
    cluster.nodes[2].disk.log.sync(1);
    cluster.start(2);
    cluster.check();
}

#[test]
fn a_lost_majority_waits_for_the_operator() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write_everywhere();
    cluster.run(1_000);
    (0..2).for_each(|node| cluster.restart_with(node, Disk::default()));
    (0..2).for_each(|node| cluster.found(node));
    cluster.run(30_000);
    assert_eq!(cluster.leader(1), None);
    cluster.core(2).force(1, &[id(0), id(1)]).unwrap();
    cluster.check();
}

#[test]
fn forcing_takes_the_survivors_best_log_and_removes_copies_that_return() {
    let mut cluster = Cluster::new(1, 5, 1, usual);
    cluster.set_members(1, &[0, 1, 2, 3, 4]);
    cluster.isolate(4);
    cluster.write_everywhere();
    cluster.run(500);
    (0..3).for_each(|node| cluster.crash(node));
    cluster.cuts.clear();
    cluster.run(10_000);
    cluster.core(4).force(1, &[id(3)]).unwrap();
    cluster.write(0);
    (0..3).for_each(|node| cluster.start(node));
    cluster.check();
    assert_eq!(cluster.learn_routes()[0].replicas, [id(3), id(4)]);
}

#[test]
fn a_damaged_leader_hands_over_and_is_replaced() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    (0..3).for_each(|_| cluster.write_everywhere());
    cluster.nodes[0].disk.engine.fail_reads(Table::History, key(9, 1));
    assert!(cluster.scrub(0));
    cluster.await_that("the repair", |cluster| !cluster.scrub(0));
    cluster.check();
}

/// Node 0 leads, and has heard which nodes lag.
fn with_lagging(nodes: &[usize]) -> Cluster {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    nodes.iter().for_each(|&node| cluster.core(node).set_reluctance(Reluctance::Slow));
    (0..3).for_each(|_| cluster.write_everywhere());
    cluster.run(1_000);
    assert_eq!(cluster.leader(1), Some(0));
    assert_eq!(cluster.core(0).successors(1).len(), 2 - nodes.len());
    cluster
}

#[test]
fn a_leader_that_is_to_leave_takes_a_slow_heir_only_if_none_is_willing() {
    let both = [1, 2].map(id);
    assert_eq!(with_lagging(&[1]).core(0).heir(1, &both), Some(id(2)));
    let mut cluster = with_lagging(&[1, 2]);
    assert_eq!(cluster.core(0).heir(1, &both), Some(id(1)));
    cluster.core(2).set_reluctance(Reluctance::Unable);
    cluster.write_everywhere();
    cluster.run(1_000);
    assert!(cluster.core(0).resign(1, id(2)).is_err());
    assert!(cluster.core(0).transfer(1, id(1)).is_err());
    cluster.core(0).resign(1, id(1)).unwrap();
    cluster.await_that("the heir to lead", |cluster| cluster.leader(1) == Some(1));
}

#[test]
fn a_leader_that_is_to_leave_does_not_wait_for_its_followers_engines_to_catch_up() {
    let (mut cluster, both) = (with_lagging(&[1, 2]), [1, 2].map(id));
    for (full, heir) in [(1, 2), (2, 1)] {
        cluster.core(full).set_reluctance(Reluctance::Full);
        cluster.write_everywhere();
        cluster.run(1_000);
        assert_eq!(cluster.core(0).heir(1, &both), Some(id(heir)));
    }
    cluster.core(0).resign(1, id(1)).unwrap();
    cluster.run(5_000);
    assert_eq!(cluster.leader(1), Some(1));
}

#[test]
fn a_damaged_leader_is_replaced_although_both_followers_lag() {
    let mut cluster = with_lagging(&[1, 2]);
    cluster.nodes[0].disk.engine.fail_reads(Table::History, key(9, 1));
    assert!(cluster.scrub(0));
    cluster.await_that("the repair", |cluster| !cluster.scrub(0));
    cluster.check();
}

#[test]
fn a_leader_that_is_stuck_or_stops_hands_over_to_a_lagging_follower_if_there_is_no_other() {
    let troubles: [fn(&mut Cluster); 2] =
        [|cluster| cluster.core(0).set_stalled(true), |cluster| _ = cluster.core(0).hand_over_all()];
    for trouble in troubles {
        for (lagging, heirs) in [(&[1][..], &[2][..]), (&[2], &[1]), (&[1, 2], &[1, 2])] {
            let mut cluster = with_lagging(lagging);
            trouble(&mut cluster);
            cluster.await_that("a successor", |cluster| cluster.leader(1).is_some_and(|it| it != 0));
            assert!(heirs.contains(&cluster.leader(1).unwrap()));
            cluster.write_everywhere();
            cluster.check();
        }
    }
}

#[test]
fn a_damaged_copy_keeps_its_vote_when_another_voter_has_just_failed() {
    let failures: [fn(&mut Cluster); 3] = [
        |cluster| cluster.nodes[0].disk_is_stuck = true,
        |cluster| cluster.nodes[2].disk_is_stuck = true,
        |cluster| cluster.isolate(2),
    ];
    for fail in failures {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        (0..3).for_each(|_| cluster.write_everywhere());
        cluster.nodes[1].disk.engine.fail_reads(Table::History, key(9, 1));
        fail(&mut cluster);
        assert!(cluster.scrub(1));
        cluster.run(3_000);
        cluster.write(0);

        cluster.cuts.clear();
        cluster.nodes.iter_mut().for_each(|node| node.disk_is_stuck = false);
        cluster.await_that("the repair", |cluster| !cluster.scrub(1));
        cluster.check();
    }
}

#[test]
fn a_damaged_copy_is_kept_while_no_other_is_readable() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    (0..3).for_each(|_| cluster.write_everywhere());
    cluster.run(1_000);
    (0..3).for_each(|node| cluster.nodes[node].disk.engine.fail_reads(Table::History, key(9, 1)));
    cluster.scrub(1);
    for _ in 0..600 {
        cluster.run(100);
        assert_eq!(
            cluster.nodes[1].disk.engine.get(Table::History, &key(15, 1)).map(|row| row.is_some()),
            Ok(true)
        );
    }
    cluster.write_everywhere();
    assert_eq!(voters(&mut cluster), 3);
}

/// Neither a corrupt snapshot nor a map that leaves a copy out may make a node delete data.
#[test]
fn corrupt_snapshots_and_wrong_maps_delete_nothing() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    cluster.write_everywhere();
    cluster.run(1_000);
    let rows = cluster.rows(2, 3);
    cluster.nodes[2].disk.engine.flush();
    cluster.crash(2);
    (0..20).for_each(|_| cluster.write_everywhere());
    // Only chunks are this long.
    cluster.tamper = Some(Box::new(|bytes| {
        if bytes.len() > 1_000 {
            *bytes = bytes.iter().zip(0..).map(|(byte, at)| byte ^ u8::from(at == 500)).collect();
        }
    }));
    cluster.start(2);
    let generation = cluster.learn_routes()[0].generation + 1;
    cluster.run(10_000);
    cluster.core(2).note_mapped(1, generation, &[id(0), id(1)]);
    cluster.run(10_000);
    assert_eq!((cluster.role(2, 1), cluster.rows(2, 3)), (Some(Role::Recovering), rows));
}

#[test]
fn a_crash_at_any_point_of_a_snapshot_is_safe() {
    for crash_after_ms in (0..400).step_by(10) {
        let mut cluster = Cluster::new(crash_after_ms, 3, 1, tiny);
        cluster.weather.max_sync_ms = 20;
        cluster.crash(2);
        (0..10).for_each(|_| cluster.write_everywhere());
        cluster.start(2);
        cluster.run(crash_after_ms);
        cluster.nodes[2].disk.engine.flush();
        cluster.restart(2);
        cluster.check();
    }
}

#[test]
fn snapshots_are_throttled_and_finish_under_load() {
    let mut cluster = Cluster::new(1, 3, 1, |config| {
        tiny(config);
        (config.snapshot_bytes_per_s, config.flush_bytes) = (10_000, 10_000);
    });
    (0..100).for_each(|_| cluster.write_everywhere());
    let rows = (0..SPACES).flat_map(|space| cluster.rows(0, space));
    let size: u64 = rows.map(|((_, key), value)| (key.len() + value.len()) as u64).sum();
    cluster.restart_with(2, Disk::default());
    let took_ms = cluster.await_that("the snapshot", |cluster| {
        cluster.offer_write(0);
        cluster.role(2, 1).is_some_and(|role| role != Role::Recovering)
    });
    assert!((size / 20..size / 8).contains(&took_ms), "{size} bytes in {took_ms} ms");
    cluster.check();
}

/// A copy that finds the log cut when its snapshot ends needs another, and so on for ever.
#[test]
fn the_log_is_kept_for_a_snapshot_that_outlasts_many_flushes() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed, 3, 1, |config| {
            tiny(config);
            (config.snapshot_bytes_per_s, config.flush_bytes) = (20_000, 100);
        });
        (0..100).for_each(|_| cluster.write_everywhere());
        let wiped = (cluster.leader(1).unwrap() + 1) % 3;
        cluster.restart_with(wiped, Disk::default());
        cluster.run(100);
        cluster.await_that("the copy to catch up under load", |cluster| {
            cluster.offer_write(0);
            cluster.is_whole()
        });
        cluster.check();
    }
}

/// Then a new snapshot is less to send than the log, but ends just as far behind.
#[test]
fn the_log_is_kept_for_a_snapshot_during_which_more_than_its_size_is_written() {
    for gap_ms in [10, 20, 40] {
        let mut cluster = Cluster::new(gap_ms, 3, 1, |config| {
            tiny(config);
            (config.snapshot_bytes_per_s, config.flush_bytes) = (3_000, 100);
        });
        (0..10).for_each(|_| cluster.write_everywhere());
        let leader = cluster.leader(1).unwrap();
        let wiped = (leader + 1) % 3;
        cluster.restart_with(wiped, Disk::default());
        cluster.run(100);
        let has_caught_up = (0..120_000 / gap_ms).any(|_| {
            cluster.offer_write(0);
            cluster.run(gap_ms);
            let applied = |node| cluster.status(node, 1).map_or(0, |status| status.applied_index);
            applied(wiped) + 10 >= applied(leader)
        });
        assert!(has_caught_up, "with a write every {gap_ms} ms");
        cluster.check();
    }
}

/// A leader must not go quiet on the word of a follower that has since lost its disk, and go on
/// counting it as caught up.
#[test]
fn a_disk_that_is_emptied_just_as_its_group_goes_quiet_is_refilled() {
    for seed in 0..200 {
        let mut cluster = Cluster::new(seed, 3, 12, usual);
        // Some groups are then about to go quiet, while others make the new start known at once.
        for space in 0..10 + seed % 17 {
            cluster.offer_write(space % SPACES);
            cluster.run(30);
        }
        cluster.restart_with(2, Disk::default());
        cluster.run(5_000);
        for group in 1..=12 {
            let role = cluster.role(2, group);
            assert!(
                matches!(role, Some(Role::Follower | Role::Leader)),
                "seed {seed}, group {group}: {role:?}"
            );
        }
    }
}

/// That is what two stores do whose scrubs find damage at the same time.
#[test]
fn two_stores_that_give_up_their_states_at_once_and_keep_their_logs_lose_nothing() {
    for seed in 0..120 {
        let mut cluster = Cluster::new(seed, 3, 2, if seed % 4 < 3 { tiny } else { usual });
        (cluster.has_power, cluster.weather.max_sync_ms) = (seed % 5 > 0, seed % 3 * 10);
        (0..seed % 7).for_each(|_| cluster.write_everywhere());
        cluster.await_that("a split", |cluster| {
            (0..3).any(|node| cluster.core(node).split(1, hash(4), 9).is_ok())
        });
        (0..seed % 2).for_each(|_| cluster.write_everywhere());
        for node in (0..3).filter(|&node| node != seed as usize % 3) {
            cluster.run(seed % 6 * 20);
            let disk = Disk { engine: Default::default(), ..cluster.nodes[node].disk.clone() };
            // A store keeps its records only if it can read them.
            if seed < 60 { cluster.restart_with(node, disk) } else { cluster.restart_without_rows(node) }
        }
        cluster.check();
    }
}

/// To nodes 0 and 1, this is the same as the death of node 2, after which they must go on.
#[test]
#[should_panic(expected = "known issue: stores that were named as lost acknowledge a write")]
fn known_issue_stores_that_were_only_cut_off_acknowledge_writes_until_they_hear_of_a_takeover() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.map_lags = true;
    cluster.isolate(2);
    cluster.core(2).force(1, &[]).unwrap();
    cluster.await_that("the takeover", |cluster| cluster.leader(1) == Some(2));
    cluster.begin(0, 0, true);
    cluster.run(1_000);
    assert!(cluster.history.released == 0, "known issue: stores that were named as lost acknowledge a write");
}

/// Node 2 alone is left, from any moment of a split. The map has both halves, or has yet to hear of the upper.
#[test]
fn a_takeover_from_a_store_that_died_in_a_split_keeps_both_halves() {
    let (lower, upper) =
        (HashRange { first: 0, last: (1 << 63) - 1 }, HashRange { first: 1 << 63, last: u64::MAX });
    let mut had_it_only_in_the_log = 0;
    for (moment, is_mapped) in (0..12).flat_map(|moment| [(moment, false), (moment, true)]) {
        let mut cluster = Cluster::new(moment, 3, 1, usual);
        cluster.write_everywhere();
        cluster.run(1_000);
        cluster.core(0).split(1, upper.first, 2).unwrap();
        cluster.run(moment * STEP_MS);
        (0..3).for_each(|node| cluster.crash(node));
        cluster.start(2);
        cluster.run(1_000);
        let is_split = cluster.status(2, 2).is_some();
        let parts = if is_mapped && !is_split { vec![(1, lower), (2, upper)] } else { vec![] };
        cluster.core(2).force_parts(1, &[], &parts, &[], &[]).unwrap();
        cluster.run(5_000);
        // The operator's second run.
        if cluster.role(2, 2) == Some(Role::Recovering) {
            had_it_only_in_the_log += usize::from(!is_split);
            cluster.core(2).force(2, &[]).unwrap();
        }
        (0..2).for_each(|node| cluster.nodes[node].disk = Disk::default());
        cluster.check();
    }
    assert!(had_it_only_in_the_log >= 2);
}
