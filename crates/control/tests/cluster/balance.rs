//! Teams, and what must not move.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_control::Appetite;
use tidewell_model::NodeId;
use tidewell_model::cluster::Question;
use tidewell_model::cluster_history::{Reason, RecordKind};

use crate::model::{Cluster, Space, info};
use crate::placement::{assert_whole, copies, fill, grown_to, leaders, led_by, store};

/// The mean number of other stores that one shares a shard with.
fn peers(cluster: &Cluster) -> f64 {
    let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
    for route in cluster.shards() {
        route.replicas.iter().for_each(|&node| peers.entry(node).or_default().extend(&route.replicas));
    }
    peers.values().map(|all| all.len() - 1).sum::<usize>() as f64 / peers.len() as f64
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
            // Two stores of one zone in a team share what each of the others holds.
            assert!(most <= 2 * least + 2, "{least} to {most} copies on {stores} stores in {zones} zones");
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

#[test]
fn losses_in_several_teams_copy_only_what_was_lost() {
    for (stores, first) in
        [(6, 3), (7, 4), (9, 5), (13, 2)].into_iter().chain((10..17).map(|first| (47, first)))
    {
        let mut cluster = grown_to(stores);
        let (added, mut lost) = (cluster.copies_added, 0);
        for dead in (first..stores).step_by(10).map(store) {
            lost +=
                cluster.groups.values().filter(|it| it.route.replicas.contains(&dead.id())).count() as u64;
            cluster.kill(dead.id());
            cluster.settle();
            cluster.ask(Question::Retire(dead.name)).unwrap();
            cluster.settle();
        }
        assert_whole(&mut cluster);
        assert_eq!(cluster.copies_added - added, lost, "from {first} of {stores}");
    }
}

#[test]
fn six_stores_or_more_are_founded_in_teams_and_need_no_move() {
    for (stores, zones) in [(6, 1), (6, 3), (7, 1), (8, 3), (9, 3), (11, 2)] {
        let machines = Vec::from_iter((0..stores).map(|n| format!("{}/{n}", n % zones)));
        let mut cluster = Cluster::founded(&Vec::from_iter(machines.iter().map(String::as_str)));
        cluster.settle();
        assert_eq!((cluster.take_orders(), leaders(&cluster)), ([].into(), (8, 8)), "{stores} in {zones}");
        assert!(peers(&cluster) <= 3.0);
    }
}

#[test]
fn a_shard_is_handed_over_once_at_most_as_the_cluster_grows_or_shrinks() {
    for zones in [1, 3] {
        let node = |n: usize| info(&format!("store-{n}"), &format!("{}/{n}", n % zones));
        let mut cluster = Cluster::founded(&[0, 1, 2].map(|n| node(n).machine).each_ref().map(|it| &**it));
        fill(&mut cluster, 600, Space { load: 5, bytes: 4 << 20 });
        (3..6).for_each(|number| cluster.start(&node(number)));
        cluster.settle();
        assert_eq!((peers(&cluster), copies(&cluster), leaders(&cluster)), (2.0, (24, 24), (8, 8)));
        let orders = cluster.take_orders();
        let count = |kind| orders.iter().filter(|it| it.0.0 == kind).map(|it| it.1).sum::<u64>();
        assert_eq!(orders[&(RecordKind::Split, Reason::Growth)], 24);
        assert_eq!(cluster.copies_added, 3 * count(RecordKind::Move));
        assert_eq!(cluster.transfers, count(RecordKind::Move) + count(RecordKind::Handover));
        assert!(count(RecordKind::Handover) <= 4, "{orders:?}");

        let before = cluster.transfers;
        cluster.ask(Question::Retire(node(5).name)).unwrap();
        cluster.settle();
        let evening = cluster.take_orders().get(&(RecordKind::Handover, Reason::Share)).copied().unwrap_or(0);
        assert_eq!(cluster.transfers - before - evening, 8);
        assert!(evening <= 8, "{evening}");
    }
}

#[test]
fn a_cluster_with_two_shards_a_store_gets_eight_one_split_at_a_time() {
    let mut cluster = Cluster::with_seeds(&["machine-0", "machine-1", "machine-2"]);
    cluster.policy.shards_per_store = 2;
    cluster.found(3_000);
    fill(&mut cluster, 600, Space { load: 5, bytes: 4 << 20 });
    cluster.policy.shards_per_store = 8;
    cluster.groups.get_mut(&0).unwrap().route.term += 1;
    for _ in 0..120 {
        let before = Vec::from_iter(cluster.members.keys().map(|&node| (node, led_by(&cluster, node))));
        cluster.run(500);
        assert!(before.into_iter().all(|(node, led)| led_by(&cluster, node) <= led + 1));
    }
    assert_eq!(cluster.take_orders(), [((RecordKind::Split, Reason::Growth), 18)].into());
    assert_eq!((moves(&cluster), leaders(&cluster)), ((0, 0), (8, 8)));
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

/// As a store does by itself when its disk is slow.
fn shed_all(cluster: &mut Cluster, slow: NodeId) {
    cluster.appetites.insert(slow, Appetite::Sated);
    cluster.run(3_000);
    for route in Vec::from_iter(cluster.shards().filter(|it| it.leader == Some(slow)).cloned()) {
        let to = route.replicas.iter().copied().filter(|it| !cluster.appetites.contains_key(it));
        if let Some(to) = to.min_by_key(|&to| led_by(cluster, to)) {
            let route = &mut cluster.groups.get_mut(&route.shard).unwrap().route;
            (route.leader, route.term) = (Some(to), route.term + 1);
        }
    }
}

#[test]
fn a_store_gets_its_shards_back_only_once_it_is_willing() {
    let mut cluster = grown_to(3);
    fill(&mut cluster, 60, Space { load: 20, bytes: 0 });
    cluster.settle();
    let (slow, even) = (store(1).id(), leaders(&cluster));
    shed_all(&mut cluster, slow);
    let before = moves(&cluster);
    cluster.run(600_000);
    assert_eq!((led_by(&cluster, slow), moves(&cluster), cluster.status().changing), (0, before, 0));
    cluster.appetites.clear();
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
    cluster.appetites.clear();
    cluster.run(8_000);
    assert!(shed.iter().all(|it| cluster.groups[&it.shard].route.leader != Some(slow)));
}

#[test]
fn machines_that_all_lag_move_nothing() {
    let mut cluster = grown_to(12);
    let before = moves(&cluster);
    cluster.appetites = cluster.members.keys().map(|&node| (node, Appetite::Overloaded)).collect();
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
    assert_eq!(cluster.status().under_replicated, 25);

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
