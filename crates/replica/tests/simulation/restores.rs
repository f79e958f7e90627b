//! All disks come back from snapshots of different moments.

use tidewell_model::era::Era;
use tidewell_model::storage::Table;
use tidewell_replica::Role;

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk, id};
use crate::history::key;
use crate::revival::backup;
use crate::serving::usual;

/// The control group comes back too, and gives every node the newest of their saved maps.
fn restore(cluster: &mut Cluster, mut snapshots: Vec<Disk>) {
    let newest = snapshots.iter().map(|disk| disk.map.clone()).max_by_key(|map| map[0].generation).unwrap();
    snapshots.iter_mut().for_each(|disk| disk.map = newest.clone());
    restore_without_control_group(cluster, snapshots);
    (0..cluster.nodes.len()).for_each(|node| cluster.core(node).note_map_is_current());
}

/// The map that has been published reaches the nodes only when the test says so.
fn restore_without_control_group(cluster: &mut Cluster, snapshots: Vec<Disk>) {
    cluster.map_lags = true;
    (0..snapshots.len()).for_each(|node| cluster.crash(node));
    cluster.run(100);
    snapshots.into_iter().enumerate().for_each(|(node, disk)| cluster.restart_with(node, disk));
}

#[test]
fn the_members_of_before_a_move_give_way_to_those_of_after_it() {
    let mut cluster = Cluster::new(1, 6, 1, usual);
    let mut snapshots = Vec::from_iter((0..3).map(|node| backup(&cluster, node)));
    cluster.set_members(1, &[3, 4, 5]);
    cluster.publish_map();
    snapshots.extend((3..6).map(|node| backup(&cluster, node)));
    restore(&mut cluster, snapshots);
    cluster.run(5_000);
    (0..6).for_each(|node| cluster.fetch_map(node));
    cluster.run(5_000);
    assert_eq!([0, 1, 2].map(|node| cluster.role(node, 1)), [None; 3]);
    cluster.map_lags = false;
    cluster.check();
}

#[test]
fn former_members_acknowledge_nothing_while_their_map_is_not_known_to_be_current() {
    let mut cluster = Cluster::new(1, 6, 1, usual);
    let mut snapshots = Vec::from_iter((0..3).map(|node| backup(&cluster, node)));
    cluster.set_members(1, &[3, 4, 5]);
    cluster.publish_map();
    snapshots.extend((3..6).map(|node| backup(&cluster, node)));
    restore_without_control_group(&mut cluster, snapshots);
    for _ in 0..20 {
        cluster.run(1_000);
        (0..3).for_each(|node| _ = cluster.begin(node, 0, true));
    }
    cluster.run(1_000);
    cluster.map_lags = false;
    cluster.run(10_000);
    cluster.check();
}

/// Only a former member's snapshot is from after the move, so nothing but the proof of their removal is left.
#[test]
fn the_last_copies_outlast_the_proof_of_their_removal_and_go_on_at_the_operators_word() {
    let mut cluster = Cluster::new(1, 6, 1, usual);
    cluster.write_everywhere();
    cluster.run(1_000);
    let mut snapshots = Vec::from_iter((0..6).map(|node| backup(&cluster, node)));
    cluster.set_members(1, &[3, 4, 5]);
    cluster.run(5_000);
    snapshots[2] = backup(&cluster, 2);
    restore(&mut cluster, snapshots);
    cluster.run(10_000);
    assert_eq!([0, 1].map(|node| cluster.role(node, 1)), [Some(Role::Recovering); 2]);
    cluster.core(0).force(1, &[id(1)]).unwrap();
    cluster.map_lags = false;
    cluster.check();
}

/// Node 0 hears node 3's restored start first, and then hears from the others of one that is over.
#[test]
fn a_store_that_joined_between_the_snapshots_does_not_give_way_to_its_own_past() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.has_power = true;
    cluster.write(0);
    let mut snapshots = vec![backup(&cluster, 0)];
    cluster.run(100);
    cluster.restart(3);
    let leader = cluster.leader(1).unwrap();
    cluster.core(leader).add_copy(1, id(3)).unwrap();
    cluster.await_that("the new voter", |cluster| cluster.role(3, 1) == Some(Role::Follower));
    snapshots.extend((1..4).map(|node| backup(&cluster, node)));
    cluster.write(0);
    let between = |ones: [usize; 2], others: [usize; 2]| {
        ones.into_iter()
            .flat_map(move |one| others.into_iter().flat_map(move |other| [(one, other), (other, one)]))
    };
    cluster.cuts.extend(between([0, 3], [1, 2]));
    restore(&mut cluster, snapshots);
    cluster.run(1_000);
    cluster.cuts.clear();
    cluster.isolate(3);
    cluster.run(1_000);
    cluster.cuts = between([3, 3], [1, 2]).collect();
    cluster.run(1_000);
    cluster.cuts.clear();
    cluster.map_lags = false;
    cluster.await_that("a leader", |cluster| cluster.leader(1).is_some());
    assert_eq!(cluster.ousted, []);
}

#[test]
fn a_leader_steps_down_for_a_map_that_only_a_follower_has() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.map_lags = true;
    cluster.nodes[2].disk.map[0].generation += 1;
    cluster.restart(2);
    cluster.run(5_000);
    assert!((0..3).all(|node| cluster.role(node, 1) != Some(Role::Leader)));
}

fn elect_another(cluster: &mut Cluster) -> u64 {
    let next = (cluster.leader(1).unwrap() + 1) % 3;
    cluster.await_that("a new leader", |cluster| {
        cluster.leader(1).inspect(|&leader| _ = cluster.core(leader).transfer(1, id(next))) == Some(next)
    });
    cluster.core(next).route(1).unwrap().term
}

/// The controller would take it for a former leader, and never repair the group.
#[test]
fn a_restored_groups_leader_is_in_a_later_term_than_the_lost_ones() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let snapshots = Vec::from_iter((0..3).map(|node| backup(&cluster, node)));
    let lost_term = (0..5).map(|_| elect_another(&mut cluster)).max().unwrap();
    restore(&mut cluster, snapshots);
    cluster.await_that("a leader", |cluster| cluster.leader(1).is_some());
    let leader = cluster.leader(1).unwrap();
    assert!(cluster.core(leader).route(1).unwrap().term > lost_term);
}

/// The voters do not wait for a learner, so they go on without what only its snapshot has.
#[test]
fn a_learner_whose_snapshot_is_the_newest_gives_up_what_the_voters_lack() {
    for (has_election, is_late, writes) in
        [(false, false, 0), (false, true, 0), (false, true, 30), (true, false, 30), (true, true, 30)]
    {
        let mut cluster = Cluster::new(1, 4, 1, usual);
        cluster.map_lags = true;
        cluster.core(0).add_copy(1, id(3)).unwrap();
        cluster.run(5_000);
        let mut snapshots = Vec::from_iter((0..3).map(|node| backup(&cluster, node)));
        if has_election {
            elect_another(&mut cluster);
        }
        (0..10).for_each(|_| cluster.write(0));
        cluster.run(1_000);
        snapshots.push(backup(&cluster, 3));
        restore(&mut cluster, snapshots);
        cluster.history = Default::default();
        if is_late {
            cluster.isolate(3);
        }
        (0..writes).for_each(|_| cluster.write(1));
        cluster.run(5_000);
        cluster.cuts.clear();
        cluster.map_lags = false;
        cluster.run(10_000);
        assert_eq!(cluster.rows(3, 0), cluster.rows(0, 0), "{has_election} {is_late} {writes}");
        cluster.check();
    }
}

#[test]
fn a_member_that_was_added_after_the_voters_snapshots_gives_up_its_copy() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.map_lags = true;
    let mut snapshots = Vec::from_iter((0..3).map(|node| backup(&cluster, node)));
    cluster.core(0).add_copy(1, id(3)).unwrap();
    cluster.run(5_000);
    snapshots.push(backup(&cluster, 3));
    restore(&mut cluster, snapshots);
    cluster.isolate(3);
    (0..10).for_each(|_| cluster.write(0));
    cluster.cuts.clear();
    cluster.run(10_000);
    assert_eq!(cluster.role(3, 1), None);
}

/// That is a second fault, since the others are old until they have caught up.
#[test]
fn the_loss_of_the_newest_copy_before_the_others_have_it_waits_for_the_operator() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let mut snapshots = Vec::from_iter((0..2).map(|node| backup(&cluster, node)));
    for _ in 0..10 {
        cluster.write(0);
        cluster.run(400_000);
    }
    snapshots.push(Disk { engine: Default::default(), ..backup(&cluster, 2) });
    restore(&mut cluster, snapshots);
    cluster.run(30_000);
    assert_eq!(cluster.leader(1), None);
    cluster.core(0).force(1, &[id(1)]).unwrap();
    cluster.map_lags = false;
    cluster.await_that("a leader", |cluster| cluster.leader(1).is_some());
}

/// A second fault too. To go on by themselves, the others would have to give up writes that a mended disk still has.
#[test]
fn damage_to_the_newest_copy_before_the_others_have_it_waits_until_its_disk_is_mended_or_emptied() {
    for is_mended in [true, false] {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        cluster.write(0);
        cluster.run(400_000);
        let mut snapshots = Vec::from_iter((0..2).map(|node| backup(&cluster, node)));
        let old = cluster.rows(0, 0);
        for _ in 0..10 {
            cluster.write(0);
            cluster.run(400_000);
        }
        let newest = cluster.rows(2, 0);
        snapshots.push(backup(&cluster, 2));
        snapshots[2].engine.fail_reads(Table::History, key(0, 5));
        restore(&mut cluster, snapshots);
        cluster.run(30_000);
        assert_eq!(cluster.leader(1), None);
        assert!(!old.is_empty() && (0..2).all(|node| cluster.rows(node, 0) == old));

        if is_mended {
            cluster.nodes[2].disk.engine.mend();
        } else {
            cluster.restart_with(2, Disk::default());
        }
        cluster.map_lags = false;
        cluster.await_that("three copies", Cluster::is_whole);
        assert!((0..3).all(|node| cluster.rows(node, 0) == *if is_mended { &newest } else { &old }));
    }
}

#[test]
fn a_group_begins_an_era_after_a_loss_of_all_power_and_not_when_processes_restart() {
    for has_power in [true, false] {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        cluster.write_everywhere();
        cluster.has_power = has_power;
        (0..3).for_each(|node| cluster.crash(node));
        (0..3).for_each(|node| cluster.start(node));
        cluster.await_that("a leader", |cluster| cluster.leader(1).is_some());
        let leader = cluster.leader(1).unwrap();
        assert_eq!(Era::of(cluster.core(leader).route(1).unwrap().generation) == Era::default(), has_power);
        cluster.check();
    }
}

#[test]
fn an_era_that_was_asked_for_passes_to_both_halves_of_a_split_and_a_loss_of_power_begins_a_later_one() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let eras = |cluster: &mut Cluster| {
        [1, 2].map(|group| {
            cluster.await_that("a leader", |cluster| cluster.leader(group).is_some());
            let leader = cluster.leader(group).unwrap();
            Era::of(cluster.core(leader).route(group).unwrap().generation)
        })
    };
    cluster.write_everywhere();
    cluster.crash(2);
    for _ in 0..2 {
        cluster.core(0).reach_era(1, tidewell_model::era::Era::SECOND).unwrap();
        cluster.run(500);
    }
    cluster.core(0).split(1, 1 << 63, 2).unwrap();
    cluster.start(2);
    let second = Era::after(0);
    assert_eq!(eras(&mut cluster), [second; 2]);
    cluster.check();

    cluster.has_power = false;
    (0..3).for_each(|node| cluster.crash(node));
    (0..3).for_each(|node| cluster.start(node));
    assert_eq!(eras(&mut cluster), [Era::after(second.start()); 2]);
    cluster.check();
}

/// The voters' best log ends in entries that the lost history replaced, so at the learner's last index it has an earlier term.
#[test]
fn a_learner_gives_up_entries_of_a_later_term_than_those_that_the_voters_went_on_from() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.map_lags = true;
    cluster.core(0).add_copy(1, id(3)).unwrap();
    cluster.run(5_000);
    cluster.isolate(0);
    for _ in 0..3 {
        cluster.begin(0, 0, true);
        cluster.run(50);
    }
    let mut snapshots = Vec::from_iter((0..3).map(|node| backup(&cluster, node)));
    cluster.await_that("another leader", |cluster| cluster.leader(1).is_some_and(|leader| leader != 0));
    cluster.run(1_000);
    snapshots.push(backup(&cluster, 3));
    cluster.cuts.clear();
    restore(&mut cluster, snapshots);
    cluster.history = Default::default();
    cluster.isolate(3);
    (0..10).for_each(|_| cluster.write(1));
    cluster.cuts.clear();
    cluster.run(10_000);
    assert_eq!(cluster.rows(3, 1), cluster.rows(0, 1));
}

/// Node 2 has heard from one voter that it may be old, and from the other only once they have both gone on.
#[test]
fn a_copy_with_an_outdated_answer_begins_no_second_era() {
    for unheard in 0..2 {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        cluster.map_lags = true;
        (0..3).for_each(|node| cluster.restart(node));
        cluster.run(500);
        cluster.cuts.insert((unheard, 2));
        (0..2).for_each(|node| cluster.fetch_map(node));
        cluster.write(0);
        cluster.run(500);
        cluster.fetch_map(2);
        cluster.run(500);
        (cluster.cuts, cluster.map_lags) = Default::default();
        cluster.check();
        assert_eq!(Era::of(cluster.core(2).route(1).unwrap().term), Era::SECOND);
    }
}

/// Each node's snapshot is later than the one before, by more than the logs keep.
fn restored_far_apart(seed: u64) -> (Cluster, u64) {
    let mut cluster = Cluster::new(seed, 3, 1, |config| {
        tiny(config);
        config.snapshot_bytes_per_s = 10_000;
    });
    let disks = [0, 1, 2].map(|node| {
        (0..20).for_each(|_| cluster.write_everywhere());
        cluster.run(500);
        (cluster.nodes[node].disk.duplicate(), cluster.status(node, 1).unwrap().applied_index)
    });
    let second = disks[1].1;
    (0..3).for_each(|node| cluster.crash(node));
    disks.into_iter().enumerate().for_each(|(node, (disk, _))| cluster.restart_with(node, disk));
    (cluster, second)
}

#[test]
fn a_restored_group_whose_newest_disk_is_lost_at_any_moment_goes_on_from_the_next_at_least() {
    for moment in (0..30_000).step_by(1_000) {
        let (mut cluster, second) = restored_far_apart(moment);
        cluster.run(moment);
        cluster.restart_with(2, Disk::default());
        cluster.await_that("three copies", |cluster| cluster.is_whole());
        assert!(cluster.status(0, 1).unwrap().applied_index > second, "at {moment} ms");
    }
}

#[test]
fn a_restored_group_does_not_wait_for_an_oldest_copy_that_has_no_room() {
    let (mut cluster, _) = restored_far_apart(1);
    cluster.core(0).set_room_to_fetch(3_000);
    cluster.await_that("a leader", |cluster| cluster.leader(1).is_some());
    assert_eq!(cluster.role(0, 1), Some(Role::Recovering));
}

#[test]
fn a_restored_group_goes_on_from_the_next_disk_although_its_oldest_copy_has_stalled() {
    for moment in (0..30_000).step_by(1_000) {
        let (mut cluster, second) = restored_far_apart(moment);
        cluster.core(0).set_room_to_fetch(3_000);
        cluster.run(moment);
        cluster.restart_with(2, Disk::default());
        cluster.core(0).set_room_to_fetch(u64::MAX);
        cluster.await_that("three copies", |cluster| cluster.is_whole());
        assert!(cluster.status(0, 1).unwrap().applied_index > second, "at {moment} ms");
    }
}

#[test]
fn a_restored_copy_that_has_no_room_for_two_states_drops_its_own() {
    let (mut cluster, _) = restored_far_apart(1);
    cluster.core(0).set_room_to_fetch(3_000);
    cluster.await_that("its import", |cluster| cluster.nodes[1].disk.engine.is_importing());
    assert!(cluster.status(1, 1).unwrap().has_state);
    cluster.core(1).set_room_to_fetch(0);
    cluster.await_that("the drop", |cluster| !cluster.status(1, 1).unwrap().has_state);
    cluster.core(1).set_room_to_fetch(u64::MAX);
    cluster.await_that("a leader", |cluster| cluster.leader(1).is_some());
}

/// Room comes back with the empty disk, so only the dropped rows are missing.
#[test]
#[should_panic(expected = "known issue: the shard waits for the lost disk")]
fn known_issue_a_restored_shard_with_two_tight_disks_waits_if_its_newest_is_lost() {
    let goes_on = |is_second_tight: bool| {
        let (mut cluster, _) = restored_far_apart(1);
        cluster.core(0).set_room_to_fetch(3_000);
        cluster.await_that("its import", |cluster| cluster.nodes[1].disk.engine.is_importing());
        if is_second_tight {
            cluster.core(1).set_room_to_fetch(0);
            cluster.await_that("the drop", |cluster| !cluster.status(1, 1).unwrap().has_state);
        }
        assert_eq!(cluster.leader(1), None);
        cluster.restart_with(2, Disk::default());
        (0..2).for_each(|node| cluster.core(node).set_room_to_fetch(u64::MAX));
        cluster.run(120_000);
        cluster.leader(1).is_some()
    };
    assert!(goes_on(false));
    assert!(goes_on(true), "known issue: the shard waits for the lost disk");
}
