//! A store that died before a split comes back with its copy of the old shard, salvaged or not.

use tidewell_model::storage::HashRange;
use tidewell_replica::{Config, GroupStatus, LogBatch, Role, note_of_salvage};

use crate::cluster::{Cluster, Disk};

const UPPER: HashRange = HashRange { first: 1 << 63, last: u64::MAX };

fn short_logs(config: &mut Config) {
    config.flush_ms = 1_000;
}

/// Node 2 is the dead store. Shard 1 goes on without it, and shard 2 has moved to nodes 4 to 6.
fn after_a_split(seed: u64) -> Cluster {
    after_a_missed_split(seed, &[0, 1, 3], |cluster| cluster.crash(2))
}

/// Node 2 has missed more than the log holds, if it is still among the `members` of shard 1.
fn after_a_missed_split(seed: u64, members: &[usize], absence: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::new(seed, 7, 1, short_logs);
    cluster.write_everywhere();
    cluster.run(2_000);
    absence(&mut cluster);
    cluster.core(0).split(1, UPPER.first, 2).unwrap();
    cluster.await_that("the split", |cluster| cluster.leader(2).is_some());
    cluster.await_that("the moves", |cluster| {
        cluster.steer(2, &[4, 5, 6]) && (members.contains(&2) || cluster.steer(1, members))
    });
    for _ in 0..40 {
        cluster.write(0);
        cluster.run(1_500);
    }
    cluster
}

fn after_a_salvage(seed: u64) -> Cluster {
    let cluster = after_a_split(seed);
    let log = &cluster.nodes[2].disk.log;
    log.write(LogBatch { token: 0, writes: vec![note_of_salvage(&[1])] });
    log.sync(0);
    cluster
}

#[test]
fn a_salvaged_copy_outlasts_restarts_until_the_shard_that_split_off_is_taken_over_from_it() {
    for has_power in [true, false] {
        let mut cluster = after_a_salvage(1);
        (4..7).for_each(|node| cluster.crash(node));
        cluster.has_power = has_power;
        for _ in 0..3 {
            cluster.restart(2);
            cluster.run(10_000);
            assert!(cluster.status(2, 1).is_some_and(|copy| copy.has_state), "the copy is gone");
        }
        cluster.core(2).force_parts(1, &[], &[(2, UPPER)], &[], &[]).unwrap();
        cluster.await_that("the takeover", |cluster| cluster.role(2, 2) == Some(Role::Leader));
        (4..7).for_each(|node| cluster.nodes[node].disk = Disk::default());
        cluster.check();
    }
}

#[test]
fn a_salvaged_copy_that_no_shard_needs_is_removed_at_the_operators_word() {
    let mut cluster = after_a_salvage(2);
    cluster.start(2);
    cluster.run(10_000);
    assert_eq!(cluster.role(2, 1), Some(Role::Recovering));
    cluster.core(2).end_salvage(1);
    cluster.check();
    assert_eq!(cluster.role(2, 1), None);
}

const ABSENCES: [fn(&mut Cluster); 3] = [
    |cluster| cluster.crash(2),
    |cluster| {
        cluster.has_power = true;
        cluster.crash(2);
    },
    |cluster| cluster.isolate(2),
];

/// After a reboot, a restart and a cut, as a former member of shard 1 and as a present one.
fn each_return(test: impl Fn(Cluster)) {
    for (seed, absence) in (1..).zip(ABSENCES) {
        for members in [[0, 1, 3], [0, 1, 2]] {
            test(after_a_missed_split(seed, &members, absence));
        }
    }
}

fn come_back(cluster: &mut Cluster) {
    cluster.cuts.clear();
    cluster.start(2);
}

fn has_old_rows(cluster: &Cluster) -> bool {
    let is_wide =
        |copy: GroupStatus| copy.has_state && copy.route.is_some_and(|it| it.range == HashRange::ALL);
    cluster.status(2, 1).is_some_and(is_wide)
}

#[test]
fn a_store_that_returns_unfenced_keeps_the_last_rows_of_a_shard_that_split_off() {
    each_return(|mut cluster| {
        // One is dead, and two have come back empty.
        cluster.crash(4);
        (5..7).for_each(|node| cluster.restart_with(node, Disk::default()));
        come_back(&mut cluster);
        cluster.run(30_000);
        assert!(has_old_rows(&cluster), "the last rows of the shard that split off are gone");
        cluster.core(2).force_parts(1, &[], &[(2, UPPER)], &[], &[]).unwrap();
        cluster.await_that("the takeover", |cluster| cluster.role(2, 2) == Some(Role::Leader));
        cluster.nodes[4].disk = Disk::default();
        cluster.check();
    });
}

#[test]
fn a_store_that_missed_a_split_goes_on_once_one_copy_of_the_new_shard_is_up() {
    each_return(|mut cluster| {
        (4..7).for_each(|node| cluster.crash(node));
        come_back(&mut cluster);
        cluster.run(10_000);
        assert!(has_old_rows(&cluster));
        cluster.start(6);
        cluster.await_that("the old rows to go", |cluster| !has_old_rows(cluster));
        (4..6).for_each(|node| cluster.start(node));
        cluster.check();
    });
}

#[test]
fn a_store_that_missed_a_split_finds_the_new_shard_without_a_map_of_its_own() {
    for (seed, absence) in (1..).zip(&ABSENCES[1..]) {
        let mut cluster = after_a_missed_split(seed, &[0, 1, 2], absence);
        cluster.map_lags = true;
        come_back(&mut cluster);
        cluster.await_that("the old rows to go", |cluster| !has_old_rows(cluster));
        cluster.map_lags = false;
        cluster.check();
    }
}

#[test]
fn a_store_that_missed_two_splits_needs_a_copy_of_each_new_shard() {
    let mut cluster = after_a_split(1);
    let leader = cluster.leader(2).unwrap();
    cluster.core(leader).split(2, 3 << 62, 3).unwrap();
    cluster.await_that("the second split", |cluster| cluster.leader(3).is_some());
    cluster.await_that("the move", |cluster| cluster.steer(2, &[0, 1, 3]));
    (4..7).for_each(|node| cluster.crash(node));
    come_back(&mut cluster);
    cluster.run(10_000);
    assert!(has_old_rows(&cluster));
    (4..7).for_each(|node| cluster.start(node));
    cluster.check();
}
