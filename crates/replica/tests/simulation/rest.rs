//! When a store's thread may sleep until its next heartbeat.

use crate::cluster::Cluster;

#[test]
fn a_busy_shard_keeps_only_its_leader_ticking_until_an_election_is_near() {
    let mut cluster = Cluster::new(1, 3, 1, |_| {});
    let leader = cluster.leader(1).unwrap();
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    for _ in 0..30 {
        cluster.offer_write(0);
        assert_eq!(cluster.core(leader).quiet_for(), 0);
        cluster.run(30);
        assert!(followers.iter().all(|&node| cluster.core(node).quiet_for() > 0));
    }
    cluster.crash(leader);
    let silence = cluster.await_that("a follower to stop resting", |cluster| {
        followers.iter().any(|&node| cluster.core(node).quiet_for() == 0)
    });
    assert!((700..1_350).contains(&silence), "{silence} ms");
}

#[test]
fn a_leader_rests_once_its_writes_have_committed_and_been_sent() {
    let mut cluster = Cluster::new(1, 3, 1, |_| {});
    let leader = cluster.leader(1).unwrap();
    cluster.write(0);
    let took = cluster.await_that("the leader to rest", |cluster| cluster.core(leader).quiet_for() > 0);
    assert!(took < 100, "{took} ms");
}
