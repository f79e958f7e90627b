//! Moves, splits and handovers.

use tidewell_model::ShardId;
use tidewell_replica::{Refused, Role};

use crate::chaos::tiny;
use crate::cluster::{Cluster, id};
use crate::history::{SPACES, hash};
use crate::serving::usual;

impl Cluster {
    /// Adds and then removes copies, as the control plane would.
    pub fn set_members(&mut self, group: ShardId, wanted: &[usize]) {
        self.await_that("the new members", |cluster| cluster.steer(group, wanted) && cluster.is_whole());
    }

    /// Begins the next change, and says whether none is left.
    pub fn steer(&mut self, group: ShardId, wanted: &[usize]) -> bool {
        let Some(leader) = self.leader(group) else { return false };
        let members = self.core(leader).route(group).unwrap().replicas;
        if let Some(&missing) = wanted.iter().find(|&&node| !members.contains(&id(node))) {
            self.core(leader).add_copy(group, id(missing)).ok();
        } else if let Some(&extra) = members.iter().find(|node| !wanted.contains(&(node.0 as usize))) {
            self.core(leader).remove_copy(group, extra).ok();
        } else {
            return true;
        }
        false
    }
}

#[test]
fn a_group_of_one_serves_restarts_and_grows() {
    let mut cluster = Cluster::new(1, 1, 2, tiny);
    (0..5).for_each(|_| cluster.write_everywhere());
    cluster.restart(0);
    cluster.check();
    cluster.nodes.resize_with(3, Default::default);
    cluster.markers.resize_with(3, Default::default);
    (1..3).for_each(|node| cluster.start(node));
    (1..=2).for_each(|group| cluster.set_members(group, &[0, 1, 2]));
    cluster.crash(0);
    cluster.write_everywhere();
}

#[test]
fn a_group_moves_to_other_nodes_and_back() {
    let mut cluster = Cluster::new(1, 6, 1, tiny);
    for members in [[3, 4, 5], [0, 1, 2]] {
        cluster.write_everywhere();
        cluster.set_members(1, &members);
        cluster.check();
    }
}

/// Nodes 0 and 3 share a zone. Were they two of four voters, its loss would stop the group.
#[test]
fn a_group_that_moves_outlives_a_zone_while_only_one_new_copy_is_ready() {
    let mut cluster = Cluster::new(1, 6, 1, usual);
    cluster.write_everywhere();
    (4..6).for_each(|node| cluster.nodes[node].least_disk_delay_ms = 3_000);
    for node in [4, 5, 3] {
        cluster.await_that("a learner", |cluster| {
            cluster.core(0).add_copy(1, id(node)).ok();
            cluster.core(0).route(1).unwrap().replicas.contains(&id(node))
        });
    }
    cluster.run(2_000);
    [0, 3].into_iter().for_each(|node| cluster.crash(node));
    (4..6).for_each(|node| cluster.nodes[node].least_disk_delay_ms = 0);
    cluster.write_everywhere();
}

/// Node 3 replaces node 2, in the same zone.
#[test]
fn any_zone_may_be_lost_at_any_moment_of_a_move() {
    let mut had_four_voters = false;
    for (seed, zone) in (0..450).zip([&[2, 3][..], &[0], &[1]].into_iter().cycle()) {
        let mut cluster = Cluster::new(seed, 4, 1, usual);
        (cluster.has_power, cluster.weather.max_sync_ms) = (true, 20);
        cluster.set_version(tidewell_model::version::SIXTH);
        cluster.write(0);
        cluster.core(0).add_copy(1, id(3)).unwrap();
        for _ in 0..seed / 3 {
            cluster.core(0).swap(1, id(2), id(3)).ok();
            cluster.offer_write(1);
            cluster.step();
        }
        let voters = cluster.status(0, 1).unwrap().voters;
        assert!(seed < 440 || voters == [0, 1, 3].map(id), "the move has not ended");
        had_four_voters |= voters.len() == 4 && zone.len() == 2;
        zone.iter().for_each(|&node| cluster.crash(node));
        if seed % 2 == 1 {
            cluster.restart(usize::from(zone == [0]));
        }
        cluster.run(3_000);
        cluster.write(0);
        zone.iter().for_each(|&node| cluster.start(node));
        cluster.await_that("the end of the move", |cluster| {
            let Some(leader) = cluster.leader(1) else { return false };
            cluster.core(leader).transfer(1, id(0)).ok();
            cluster.core(0).add_copy(1, id(3)).and(cluster.core(0).swap(1, id(2), id(3))).ok();
            cluster.role(2, 1).is_none()
        });
        cluster.check();
    }
    assert!(had_four_voters);
}

#[test]
fn a_learner_whose_promotion_never_committed_learns_that_it_was_removed_in_its_place() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.write_everywhere();
    cluster.core(0).add_copy(1, id(3)).unwrap();
    cluster.await_that("a learner", |cluster| cluster.core(0).route(1).unwrap().replicas.contains(&id(3)));
    cluster.cuts.extend([(0, 1), (0, 2)]);
    cluster.run(600);
    [0, 3].into_iter().for_each(|node| cluster.isolate(node));
    cluster.await_that("its removal", |cluster| {
        let Some(leader) = cluster.leader(1).filter(|&it| it != 0) else { return false };
        cluster.core(leader).remove_copy(1, id(3)).ok();
        !cluster.core(leader).route(1).unwrap().replicas.contains(&id(3))
    });
    assert_eq!(cluster.role(3, 1), Some(Role::Learner));
    cluster.cuts.clear();
    cluster.await_that("the end of its copy", |cluster| cluster.role(3, 1).is_none());
    cluster.check();
}

#[test]
fn changes_that_would_harm_a_group_are_refused() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    assert_eq!(cluster.core(1).remove_copy(1, id(2)), Err(Refused::NotLeader));
    assert!(matches!(cluster.core(0).split(1, 0, 2), Err(Refused::Invalid(_))));
    cluster.crash(2);
    cluster.run(2_000);
    assert_eq!(cluster.core(0).remove_copy(1, id(1)), Err(Refused::TooFewVoters));
    assert_eq!(cluster.core(0).transfer(1, id(2)), Err(Refused::TooFewVoters));
    assert_eq!(cluster.core(0).remove_copy(1, id(2)), Ok(()));
    assert_eq!(cluster.core(0).split(1, 5, 2), Err(Refused::Busy));
    cluster.run(1_000);
    assert_eq!(cluster.core(0).remove_copy(1, id(1)), Err(Refused::TooFewVoters));
}

#[test]
fn a_split_stops_serving_at_once_moves_no_data_and_soon_serves_both_parts() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    (0..20).for_each(|_| cluster.write_everywhere());
    assert!(cluster.begin(0, 12, true));
    cluster.bytes_sent = 0;
    cluster.core(0).split(1, hash(8), 2).unwrap();
    assert!(!cluster.begin(0, 7, true) && !cluster.begin(0, 8, true));
    let gap_ms =
        cluster.await_that("both parts", |cluster| [1, 2].map(|it| cluster.leader(it)) == [Some(0); 2]);
    assert!(cluster.begin(0, 7, true) && cluster.begin(0, 8, true));
    assert!(gap_ms <= 200 && cluster.bytes_sent < 2_000, "{gap_ms} ms, {} bytes", cluster.bytes_sent);
    assert!(cluster.learn_routes().iter().all(|route| route.generation == 2));
    assert_eq!(cluster.history.dropped, 0);
    cluster.check();
}

#[test]
fn a_follower_that_misses_splits_gets_every_part() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    cluster.write_everywhere();
    cluster.crash(2);
    for (group, space, child) in [(1, 8, 2), (2, 12, 3), (1, 4, 4)] {
        cluster.await_that("the split", |cluster| {
            cluster
                .leader(group)
                .is_some_and(|leader| cluster.core(leader).split(group, hash(space), child).is_ok())
        });
        (0..10).for_each(|_| cluster.write_everywhere());
    }
    cluster.start(2);
    cluster.check();
    assert_eq!(cluster.core(2).routes().count(), 4);
}

#[test]
fn an_old_disk_that_applies_a_split_again_does_not_trust_the_child() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let old = cluster.nodes[1].disk.duplicate();
    cluster.core(0).split(1, hash(8), 2).unwrap();
    cluster.check();
    cluster.isolate(2);
    cluster.write(12);
    cluster.restart_with(1, old);
    cluster.cuts = [(0, 2), (2, 0)].into();
    cluster.await_that("the split", |cluster| {
        cluster.status(1, 2).is_some_and(|child| child.applied_index == 1)
    });
    cluster.crash(0);
    cluster.run(10_000);
    assert_eq!(cluster.leader(2), None);
    cluster.cuts.clear();
    cluster.start(0);
    cluster.check();
}

#[test]
fn a_copy_that_was_removed_while_away_deletes_its_rows_when_it_returns() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write_everywhere();
    cluster.run(1_000);
    cluster.isolate(2);
    cluster.core(0).remove_copy(1, id(2)).unwrap();
    cluster.run(100_000);
    assert!(!cluster.rows(2, 0).is_empty(), "silence proves nothing");
    cluster.cuts.clear();
    cluster.check();
}

#[test]
fn handing_over_before_a_shutdown_drops_nothing() {
    let mut cluster = Cluster::new(1, 3, 6, usual);
    let begun = (0..SPACES).filter(|&space| cluster.begin(0, space, true)).count() as u64;
    cluster.core(0).hand_over_all();
    let took_ms = cluster.await_that("the handover", |cluster| {
        (1..=6).all(|group| cluster.role(0, group) == Some(Role::Follower) && cluster.leader(group).is_some())
    });
    assert!(took_ms <= 200, "{took_ms} ms");
    assert_eq!((cluster.history.released, cluster.history.dropped), (begun, 0));
}

#[test]
fn nodes_that_all_shut_down_do_not_pass_leadership_around() {
    let mut cluster = Cluster::new(1, 3, 6, usual);
    let terms = |cluster: &mut Cluster| Vec::from_iter(cluster.core(0).routes().map(|route| route.term));
    let before = terms(&mut cluster);
    let took_ms = cluster.await_that("all to be ready", |cluster| {
        (0..3).filter(|&node| cluster.core(node).hand_over_all()).count() == 3
    });
    assert!(took_ms <= 300, "{took_ms} ms");
    cluster.run(5_000);
    assert_eq!(terms(&mut cluster), before);
}

#[test]
fn a_handover_succeeds_although_the_last_write_takes_longer_than_an_election() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    (1..3).for_each(|node| cluster.nodes[node].disk_is_stuck = true);
    assert!(cluster.begin(0, 0, true));
    cluster.core(0).transfer(1, id(1)).unwrap();
    cluster.run(1_300);
    (1..3).for_each(|node| cluster.nodes[node].disk_is_stuck = false);
    cluster.run(200);
    assert_eq!((cluster.leader(1), cluster.history.released), (Some(1), 1));
}

#[test]
fn a_leader_serves_again_when_a_handover_fails() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.crash(1);
    cluster.core(0).transfer(1, id(1)).unwrap();
    assert_eq!(cluster.leader(1), None);
    cluster.write(0);
}
