//! The log that is kept for a continuous backup.

use tidewell_model::following::{LogClaim, ShardLog};

use crate::chaos::tiny;
use crate::cluster::Cluster;
use crate::history::hash;

const CLAIMED: usize = 1;
const UNCLAIMED: usize = 2;

fn claim(cluster: &mut Cluster, follower: u64) -> u64 {
    let applied = cluster.core(CLAIMED).applied_log(0).unwrap().applied();
    cluster.core(CLAIMED).keep_log(0, LogClaim { follower, after: Some(applied), latest_cut: applied });
    applied + 1
}

fn has(cluster: &mut Cluster, node: usize, index: u64) -> bool {
    !cluster.core(node).applied_log(0).unwrap().entries(index, index, 0).is_empty()
}

fn write_and_flush(cluster: &mut Cluster, flushes: usize) {
    for _ in 0..flushes {
        cluster.write_everywhere();
        (0..3).for_each(|node| cluster.core(node).want_engine_flush());
        cluster.run(2_000);
    }
}

#[test]
fn a_log_is_kept_for_the_slowest_follower_unless_the_disk_is_nearly_full() {
    let cluster = &mut Cluster::new(1, 3, 1, |_| {});
    write_and_flush(cluster, 1);
    let wanted = claim(cluster, 1);
    write_and_flush(cluster, 2);
    claim(cluster, 2);
    write_and_flush(cluster, 3);
    assert!(has(cluster, CLAIMED, wanted) && !has(cluster, UNCLAIMED, wanted));
    let later = claim(cluster, 1);
    write_and_flush(cluster, 3);
    assert!(has(cluster, CLAIMED, later) && !has(cluster, CLAIMED, wanted));
    cluster.core(CLAIMED).set_nearly_full(true);
    write_and_flush(cluster, 1);
    assert!(!has(cluster, CLAIMED, later));
}

#[test]
fn no_log_is_kept_for_a_follower_that_has_fallen_too_far_behind() {
    let cluster = &mut Cluster::new(1, 3, 1, tiny);
    write_and_flush(cluster, 1);
    let wanted = claim(cluster, 1);
    let is_cut = (0..500).any(|_| {
        write_and_flush(cluster, 1);
        !has(cluster, CLAIMED, wanted)
    });
    let recent = cluster.core(CLAIMED).applied_log(0).unwrap().applied();
    write_and_flush(cluster, 3);
    assert!(is_cut && !has(cluster, CLAIMED, recent));
}

#[test]
fn a_copy_that_has_yet_to_split_does_not_give_the_parents_log_for_the_childs() {
    let cluster = &mut Cluster::new(1, 3, 1, |_| {});
    cluster.write_everywhere();
    cluster.isolate(2);
    cluster.core(0).split(1, hash(8), 2).unwrap();
    cluster.await_that("the child", |cluster| cluster.leader(2).is_some());
    assert!(cluster.core(0).applied_log(hash(8)).is_some() && cluster.core(2).applied_log(0).is_some());
    assert!(cluster.core(2).applied_log(hash(8)).is_none());
}

#[test]
fn a_log_is_kept_for_a_dead_member_unless_the_disk_is_nearly_full() {
    let cluster = &mut Cluster::new(1, 3, 1, |_| {});
    write_and_flush(cluster, 1);
    let leader = cluster.leader(1).unwrap();
    cluster.isolate((leader + 1) % 3);
    write_and_flush(cluster, 1);
    let wanted = cluster.core(leader).applied_log(0).unwrap().applied();
    write_and_flush(cluster, 3);
    assert!(has(cluster, leader, wanted));
    cluster.core(leader).set_nearly_full(true);
    write_and_flush(cluster, 1);
    assert!(!has(cluster, leader, wanted));
}

#[test]
fn a_nearly_full_store_keeps_its_log_for_a_member_that_is_a_few_quick_flushes_behind() {
    let cluster = &mut Cluster::new(1, 3, 1, |_| {});
    write_and_flush(cluster, 1);
    let leader = cluster.leader(1).unwrap();
    cluster.core(leader).set_nearly_full(true);
    cluster.isolate((leader + 1) % 3);
    let wanted = cluster.core(leader).applied_log(0).unwrap().applied() + 1;
    for _ in 0..4 {
        cluster.write_everywhere();
        cluster.core(leader).want_engine_flush();
        cluster.run(500);
    }
    assert!(has(cluster, leader, wanted));
}

#[test]
fn a_store_without_room_for_a_flush_cuts_just_what_its_engine_holds() {
    let cluster = &mut Cluster::new(1, 3, 1, |_| {});
    cluster.write_everywhere();
    cluster.run(500);
    cluster.core(0).want_engine_flush();
    cluster.run(2_000);
    let flushed = cluster.core(0).applied_log(0).unwrap().applied();
    cluster.write_everywhere();
    cluster.run(500);
    assert!(has(cluster, 0, flushed));
    cluster.core(0).cut_all_flushed();
    cluster.run(500);
    assert!(!has(cluster, 0, flushed) && has(cluster, 0, flushed + 1));
}
