//! A store that died before a split comes back, cut down to its copy of the old shard.

use tidewell_model::storage::HashRange;
use tidewell_replica::{LogBatch, Role, note_of_salvage};

use crate::cluster::{Cluster, Disk};
use crate::serving::usual;

const UPPER: HashRange = HashRange { first: 1 << 63, last: u64::MAX };

/// Node 2 is the dead store. Shard 1 goes on without it, and shard 2 has moved to nodes 4 to 6.
fn after_a_split(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 7, 1, usual);
    cluster.write_everywhere();
    cluster.run(2_000);
    cluster.crash(2);
    cluster.core(0).split(1, UPPER.first, 2).unwrap();
    cluster.await_that("the split", |cluster| cluster.leader(2).is_some());
    cluster.await_that("the moves", |cluster| cluster.steer(1, &[0, 1, 3]) && cluster.steer(2, &[4, 5, 6]));
    cluster.run(5_000);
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
        cluster.core(2).force_parts(1, &[], &[(2, UPPER)]).unwrap();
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

#[test]
#[should_panic(expected = "known issue: the last rows of the shard that split off are gone")]
fn known_issue_a_store_that_returns_unfenced_drops_the_last_rows_of_a_shard_that_split_off() {
    let mut cluster = after_a_split(1);
    (4..7).for_each(|node| cluster.crash(node));
    cluster.start(2);
    assert!(cluster.status(2, 1).is_some_and(|copy| copy.has_state));
    cluster.run(10_000);
    assert!(
        cluster.status(2, 1).is_some_and(|copy| copy.has_state),
        "known issue: the last rows of the shard that split off are gone"
    );
}
