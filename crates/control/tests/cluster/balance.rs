//! Teams, stores that lag, and what must not move.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::NodeId;

use crate::model::{Cluster, Space, info};
use crate::placement::{assert_whole, copies, fill, grown_to, leaders, store};

/// The mean number of other stores that one shares a shard with.
fn peers(cluster: &Cluster) -> f64 {
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for route in cluster.shards() {
        route.replicas.iter().for_each(|&node| peers.entry(node).or_default().extend(&route.replicas));
    }
    peers.values().map(|all| all.len() - 1).sum::<usize>() as f64 / peers.len() as f64
}

fn led_by(cluster: &Cluster, node: NodeId) -> usize {
    cluster.shards().filter(|route| route.leader == Some(node)).count()
}

fn moves(cluster: &Cluster) -> (u64, u64) {
    (cluster.copies_added, cluster.transfers)
}

#[test]
fn a_cluster_that_grows_store_by_store_comes_to_rest_in_even_teams() {
    for zones in [1, 2, 3] {
        let node = |n: usize| info(&format!("store-{n}"), &format!("{}/{n}", n % zones));
        let machines = [0, 1, 2].map(|n| node(n).machine);
        let mut cluster = Cluster::founded(&machines.each_ref().map(|it| &**it));
        fill(&mut cluster, 600, Space { load: 1, bytes: 4 << 20 });
        for stores in 4..=24 {
            cluster.start(&node(stores - 1));
            cluster.settle();
            assert_whole(&mut cluster);
            let (least, most) = copies(&cluster);
            assert!(most <= 2 * least, "{least} to {most} copies on {stores} stores in {zones} zones");
        }
        // With two zones, the last three stores may all be in one, and stay loners.
        let most_peers = if zones == 2 { 6.0 } else { 2.0 };
        assert!(peers(&cluster) <= most_peers, "{} peers in {zones} zones", peers(&cluster));
    }
}

#[test]
fn a_lost_member_is_repaired_onto_many_stores_and_its_team_forms_again_with_the_next_store() {
    let mut cluster = grown_to(30);
    assert_eq!(peers(&cluster), 2.0);
    let dead = store(7).id();
    let held = Vec::from_iter(cluster.shards().filter(|it| it.replicas.contains(&dead)).map(|it| it.shard));
    cluster.kill(dead);
    cluster.settle();
    let holders = BTreeSet::from_iter(held.iter().flat_map(|shard| &cluster.groups[shard].route.replicas));
    assert!(holders.len() >= 2 + held.len() / 2, "{} stores hold {} shards", holders.len(), held.len());

    let added = cluster.copies_added;
    cluster.start(&store(30));
    cluster.settle();
    assert!(cluster.copies_added - added <= held.len() as u64 + 3, "{}", cluster.copies_added - added);
    assert_whole(&mut cluster);
    assert_eq!(peers(&cluster), 2.0);
}

/// The copies that were added and lost, for each of seven choices of four stores.
fn copying_after_losses() -> impl Iterator<Item = (u64, u64)> {
    (10..17).map(|first| {
        let mut cluster = grown_to(47);
        let (added, mut lost) = (cluster.copies_added, 0);
        for dead in (first..47).step_by(10).map(|number| store(number).id()) {
            lost +=
                cluster.groups.values().filter(|group| group.route.replicas.contains(&dead)).count() as u64;
            cluster.kill(dead);
            cluster.settle();
        }
        assert_whole(&mut cluster);
        (cluster.copies_added - added, lost)
    })
}

#[test]
fn losses_in_several_teams_copy_little_more_than_was_lost() {
    let (added, lost) = copying_after_losses().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    assert!(added <= lost * 3 / 2, "{added} for {lost}");
}

#[test]
fn known_issue_a_loss_that_lets_a_new_team_form_copies_far_more_than_was_lost() {
    assert!(copying_after_losses().any(|(added, lost)| added > lost * 3 / 2));
}

#[test]
fn a_restart_moves_no_copy_out_of_any_team() {
    let mut cluster = grown_to(31);
    let added = cluster.copies_added;
    for number in 0..10 {
        cluster.kill(store(number).id());
        cluster.run(6_000);
        cluster.start(&store(number));
        cluster.run(3_000);
    }
    assert_eq!(cluster.copies_added, added);
}

/// As a store does by itself when it lags.
fn shed_all(cluster: &mut Cluster, slow: NodeId) {
    cluster.most_leads.insert(slow, 0);
    cluster.run(3_000);
    for route in Vec::from_iter(cluster.shards().filter(|it| it.leader == Some(slow)).cloned()) {
        let to = route.replicas.iter().copied().filter(|it| !cluster.most_leads.contains_key(it));
        if let Some(to) = to.min_by_key(|&to| led_by(cluster, to)) {
            let route = &mut cluster.groups.get_mut(&route.shard).unwrap().route;
            (route.leader, route.term) = (Some(to), route.term + 1);
        }
    }
}

#[test]
fn a_store_that_has_lagged_gets_back_only_as_many_shards_as_it_is_willing_to_lead() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 60, Space { load: 20, bytes: 0 });
    cluster.settle();
    let (slow, even) = (store(1).id(), leaders(&cluster));
    shed_all(&mut cluster, slow);
    let before = moves(&cluster);
    cluster.run(600_000);
    assert_eq!((led_by(&cluster, slow), moves(&cluster)), (0, before));
    cluster.most_leads.insert(slow, 1);
    cluster.run(60_000);
    assert_eq!(led_by(&cluster, slow), 1);
    cluster.most_leads.clear();
    cluster.run(30_000);
    assert_eq!(leaders(&cluster), even);
}

#[test]
fn a_shard_in_use_rests_after_a_change_of_leader_that_the_planner_did_not_order() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 60, Space { load: 20, bytes: 0 });
    let slow = store(1).id();
    let shed = Vec::from_iter(cluster.shards().filter(|it| it.leader == Some(slow)).cloned());
    // Quiet shards are moved first.
    for route in &shed {
        cluster.spaces.range_mut(route.range.first..=route.range.last).for_each(|(_, it)| it.load = 1);
    }
    shed_all(&mut cluster, slow);
    cluster.most_leads.clear();
    cluster.run(8_000);
    assert!(shed.iter().all(|it| cluster.groups[&it.shard].route.leader != Some(slow)));
}

#[test]
fn machines_that_all_lag_move_nothing() {
    let mut cluster = grown_to(12);
    let before = moves(&cluster);
    cluster.most_leads = cluster.members.keys().map(|&node| (node, 0)).collect();
    cluster.run(120_000);
    assert_eq!(moves(&cluster), before);
}

#[test]
fn lightly_loaded_shards_stay_where_they_are_while_their_load_wanders() {
    let mut cluster = grown_to(40);
    fill(&mut cluster, 96, Space::default());
    let (before, mut rng) = (moves(&cluster), ChaCha8Rng::seed_from_u64(1));
    for _ in 0..10 {
        cluster.spaces.values_mut().for_each(|space| space.load = rng.random_range(0..300));
        cluster.run(30_000);
    }
    assert_eq!(moves(&cluster), before);
}

#[test]
fn a_change_of_leader_is_no_missing_copy_but_a_dead_leader_is() {
    let mut cluster = grown_to(3);
    let restarted = cluster.members.keys().copied().find(|&node| Some(node) != cluster.controller()).unwrap();
    cluster.kill(restarted);
    cluster.run(2_500);
    assert_eq!(cluster.status().under_replicated, 7);

    cluster.start(&cluster.infos[&restarted].clone());
    let (transfers, mut was_whole) = (cluster.transfers, false);
    for _ in 0..100 {
        let is_whole = cluster.status().under_replicated == 0;
        assert!(is_whole || !was_whole, "at {}", cluster.now);
        was_whole = is_whole;
    }
    assert!(was_whole && cluster.transfers > transfers);
}

#[test]
fn copies_come_to_rest_although_many_teams_have_a_weak_member() {
    for (stores, one_in) in [(47, 5), (61, 9), (80, 7)] {
        let mut cluster = grown_to(stores);
        (3..stores).step_by(one_in).for_each(|number| shed_all(&mut cluster, store(number).id()));
        cluster.run(150_000);
        let before = moves(&cluster);
        cluster.run(30_000);
        assert_eq!(moves(&cluster), before, "with {stores} stores");
        assert!(peers(&cluster) < 3.5, "{} peers with {stores} stores", peers(&cluster));
    }
}

#[test]
fn no_shard_waits_for_a_new_leader_while_it_has_four_voters() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 600, Space { load: 1, bytes: 4 << 20 });
    for stores in 3..8 {
        cluster.start(&store(stores));
        cluster.settle();
        assert!(led_by(&cluster, store(stores).id()) > 0);
    }
    assert_eq!(cluster.transfers_among_four, 0);
}

#[test]
fn the_shards_of_a_store_that_stops_are_left_alone_until_it_has_been_back_for_a_while() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 600, Space { load: 1, bytes: 4 << 20 });
    let [busy, free, stopping] = cluster.shards().next().unwrap().replicas[..] else { panic!() };
    cluster.draining.insert(stopping);
    cluster.run(3_000);
    for shard in Vec::from_iter(cluster.shards().map(|route| route.shard)) {
        let route = &mut cluster.groups.get_mut(&shard).unwrap().route;
        (route.leader, route.term) = (Some(busy), route.term + 1);
    }
    cluster.run(15_000);
    cluster.draining.clear();
    cluster.run(5_000);
    assert_eq!(led_by(&cluster, free) + led_by(&cluster, stopping), 0);

    cluster.settle();
    assert!(led_by(&cluster, free) > 0);
}
