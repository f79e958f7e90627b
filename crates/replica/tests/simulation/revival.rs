//! Former members must never form a second group, however far the map lags.

use tidewell_replica::{Refused, Role};

use crate::cluster::{Cluster, Disk, id};
use crate::history::hash;
use crate::serving::usual;

pub fn backup(cluster: &Cluster, node: usize) -> Disk {
    cluster.nodes[node].disk.engine.flush();
    cluster.nodes[node].disk.duplicate()
}

/// Cuts the nodes below `first_other` off from the rest, and from the map.
fn cut_off(cluster: &mut Cluster, first_other: usize) {
    cluster.map_lags = true;
    for (old, new) in (0..first_other).flat_map(|old| (first_other..6).map(move |new| (old, new))) {
        cluster.cuts.extend([(old, new), (new, old)]);
    }
}

fn demand_no_revival(cluster: &mut Cluster) {
    cluster.run(20_000);
    assert!((0..3).all(|node| cluster.role(node, 1) != Some(Role::Leader)));
    assert_eq!(cluster.role(0, 1), Some(Role::Recovering));
    cluster.cuts.clear();
    cluster.map_lags = false;
    cluster.check();
}

#[test]
fn an_old_disk_cannot_revive_a_group_with_a_member_that_forgot_its_removal() {
    let mut cluster = Cluster::new(1, 6, 1, usual);
    cluster.set_members(1, &[0, 1]);
    let old = backup(&cluster, 0);
    cluster.set_members(1, &[3, 4, 5]);
    cluster.write(0);
    cluster.restart_with(1, Disk::default());
    cluster.await_that("the emptied node", |cluster| cluster.has_rejoined(1));
    cut_off(&mut cluster, 3);
    cluster.restart(1);
    cluster.restart_with(0, old);
    demand_no_revival(&mut cluster);
}

/// Three voters are no protection: node 2 has a sound disk, and has merely been away.
#[test]
fn an_old_disk_cannot_revive_a_group_with_a_member_that_never_heard_of_its_removal() {
    let mut cluster = Cluster::new(1, 6, 1, usual);
    let old = backup(&cluster, 0);
    cluster.crash(2);
    cluster.set_members(1, &[3, 4, 5]);
    cluster.write(0);
    cluster.restart_with(1, Disk::default());
    cluster.await_that("the emptied node", |cluster| cluster.has_rejoined(1));
    cut_off(&mut cluster, 3);
    cluster.start(2);
    cluster.restart_with(0, old);
    demand_no_revival(&mut cluster);
}

#[test]
fn an_emptied_node_has_not_rejoined_while_the_map_has_yet_to_hear_of_its_removal() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.map_lags = true;
    cluster.set_members(1, &[0, 1]);
    cluster.restart_with(2, Disk::default());
    cluster.run(60_000);
    assert!(!cluster.has_rejoined(2));
    cluster.publish_map();
    assert!(cluster.has_rejoined(2));
}

/// If it voted and were then emptied, no map could tell it that it had a copy to recover.
#[test]
fn a_new_member_votes_only_once_the_map_names_it() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.map_lags = true;
    cluster.core(0).add_copy(1, id(3)).unwrap();
    cluster.run(10_000);
    cluster.core(0).transfer(1, id(1)).unwrap();
    cluster.run(10_000);
    assert_eq!(cluster.role(3, 1), Some(Role::Learner));
    cluster.publish_map();
    cluster.run(500);
    assert_eq!(cluster.role(3, 1), Some(Role::Follower));
}

#[test]
fn a_demoted_voter_is_promoted_again_without_the_map() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.map_lags = true;
    cluster.crash(2);
    cluster.run(20_000);
    cluster.start(2);
    cluster.await_that("the promotion", |cluster| cluster.is_whole());
    assert_eq!(cluster.learn_routes()[0].generation, 4);
}

#[test]
fn a_group_that_the_map_lacks_is_found_through_its_parent() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.map_lags = true;
    cluster.core(0).split(1, hash(8), 2).unwrap();
    cluster.await_that("the split", |cluster| cluster.leader(2).is_some() && cluster.is_whole());
    cluster.core(0).transfer(2, id(1)).unwrap();
    cluster.run(1_000);
    cluster.report(0);
    cluster.fetch_map(0);
    assert_eq!(cluster.core(0).remove_copy(1, id(2)), Err(Refused::Busy));

    cluster.cuts.insert((1, 2));
    cluster.restart_with(2, Disk::default());
    assert!(!cluster.has_rejoined(2));
    cluster.cuts.clear();
    cluster.await_that("the copies", |cluster| cluster.is_whole());
    assert!(!cluster.has_rejoined(2));
    cluster.report(1);
    assert!(cluster.has_rejoined(2));
}
