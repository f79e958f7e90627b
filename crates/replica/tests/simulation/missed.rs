//! A store that has missed more entries than its disk has room for.

use tidewell_model::storage::HashRange;
use tidewell_replica::Engine;

use crate::cluster::Cluster;

const ROOM: u64 = 3_000;

fn rows_on(cluster: &Cluster, node: usize) -> u64 {
    cluster.nodes[node].disk.engine.size(HashRange::ALL)
}

fn applied(cluster: &Cluster, node: usize) -> u64 {
    cluster.status(node, 1).unwrap().applied_index
}

/// A follower has just come back with little room, from a restart or from behind a cut. The logs have all that it lacks.
fn with_one_behind(restarts: bool) -> (Cluster, usize) {
    let mut cluster = Cluster::new(1, 3, 1, |config| config.chunk_bytes = 1_000);
    cluster.write_everywhere();
    let node = (cluster.leader(1).unwrap() + 1) % 3;
    cluster.run(500);
    let stalled = cluster.stall(node);
    (0..300).for_each(|_| cluster.write_everywhere());
    cluster.wake(node, stalled);
    if restarts {
        cluster.restart(node);
    }
    cluster.core(node).set_nearly_full(true);
    cluster.core(node).set_room_to_fetch(0);
    cluster.core(node).set_room_for_entries(ROOM);
    (cluster, node)
}

fn make_room(cluster: &mut Cluster, node: usize) {
    cluster.core(node).set_nearly_full(false);
    cluster.core(node).set_room_to_fetch(u64::MAX);
    cluster.core(node).set_room_for_entries(u64::MAX);
}

#[test]
fn missed_entries_stop_at_their_room_and_go_on_when_there_is_more() {
    for restarts in [false, true] {
        let (mut cluster, node) = with_one_behind(restarts);
        let (before, end) = (applied(&cluster, node), applied(&cluster, (node + 1) % 3));
        cluster.run(15_000);
        let reached = applied(&cluster, node);
        assert!((before + 1..(before + end) / 2).contains(&reached), "{before}, {reached}, {end}");
        cluster.write_everywhere();
        make_room(&mut cluster, node);
        cluster.await_that("the rest", |cluster| {
            assert!(cluster.status(node, 1).unwrap().has_state);
            applied(cluster, node) >= end
        });
        cluster.check();
    }
}

#[test]
fn a_copy_that_gets_no_room_for_missed_entries_gives_its_rows_up_for_a_snapshot() {
    for restarts in [false, true] {
        let (mut cluster, node) = with_one_behind(restarts);
        cluster.run(60_000);
        assert!(!cluster.status(node, 1).unwrap().has_state && rows_on(&cluster, node) == 0);
        make_room(&mut cluster, node);
        cluster.check();
    }
}

#[test]
fn a_copy_that_its_shard_needs_keeps_its_rows_and_takes_no_more_than_its_room() {
    let (mut cluster, node) = with_one_behind(false);
    let end = applied(&cluster, (node + 1) % 3);
    cluster.run(3_000);
    cluster.crash((node + 1) % 3);
    cluster.run(60_000);
    assert!(cluster.status(node, 1).unwrap().has_state);
    assert!(applied(&cluster, node) < end);
    make_room(&mut cluster, node);
    cluster.await_that("the rest", |cluster| applied(cluster, node) >= end);
}
