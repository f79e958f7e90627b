//! Teams, strained machines, and what must not move.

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

#[test]
fn losses_in_several_teams_copy_little_more_than_was_lost() {
    let mut cluster = grown_to(47);
    let (added, mut lost) = (cluster.copies_added, 0);
    for dead in [10, 20, 30, 40].map(|number| store(number).id()) {
        lost += cluster.groups.values().filter(|group| group.route.replicas.contains(&dead)).count() as u64;
        cluster.kill(dead);
        cluster.settle();
    }
    assert_whole(&mut cluster);
    assert!(cluster.copies_added - added <= lost * 3 / 2, "{} for {lost}", cluster.copies_added - added);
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

#[test]
fn a_slow_machine_gives_up_leaderships_until_it_keeps_pace_and_gets_them_back_when_all_is_calm() {
    let mut cluster = grown_to(12);
    fill(&mut cluster, 240, Space { load: 20, bytes: 0 });
    cluster.settle();
    let (slow, even) = (store(5).id(), leaders(&cluster));
    let run = |cluster: &mut Cluster, seconds| {
        for _ in 0..seconds {
            let strain = |node| (400 + 250 * led_by(cluster, node) as u16) * if node == slow { 2 } else { 1 };
            cluster.strains = cluster.members.keys().map(|&node| (node, strain(node))).collect();
            cluster.run(1_000);
        }
    };
    run(&mut cluster, 60);
    assert_eq!(led_by(&cluster, slow), 0);
    let before = moves(&cluster);
    run(&mut cluster, 600);
    assert_eq!(moves(&cluster), before);

    cluster.strains.clear();
    cluster.run(600_000);
    assert!(led_by(&cluster, slow) > 0 && leaders(&cluster).1 <= even.1 + 1);
}

#[test]
fn bursts_of_strain_move_nothing_however_many_there_are() {
    let mut cluster = grown_to(12);
    let (before, nodes) = (moves(&cluster), Vec::from_iter(cluster.members.keys().copied()));
    for (strain, length, turns) in [(1_600, 15_000, 2), (1_900, 4_000, 4)] {
        for burst in 0..32 {
            cluster.strains = nodes.iter().map(|&node| (node, 1_000)).collect();
            cluster.strains.insert(nodes[turns + burst % turns], strain);
            cluster.run(length);
        }
    }
    assert_eq!(moves(&cluster), before);
}

/// The seconds until a store has shed a leadership, while its strain goes through these values, one each second.
fn seconds_until_relief(strains: &[u16]) -> Option<usize> {
    let mut cluster = grown_to(12);
    let slow = store(5).id();
    let led = led_by(&cluster, slow);
    strains.iter().cycle().take(120).position(|&strain| {
        cluster.strains = cluster.members.keys().map(|&node| (node, 1_000)).collect();
        cluster.strains.insert(slow, strain);
        cluster.run(1_000);
        led_by(&cluster, slow) < led
    })
}

#[test]
fn a_saturated_machine_is_relieved_soon_and_a_short_break_does_not_put_that_off() {
    assert!(matches!(seconds_until_relief(&[1_900]), Some(5..=10)));
    assert!(matches!(seconds_until_relief(&[1_500]), Some(20..=25)));
    let with_breaks = [[1_500; 9].as_slice(), &[1_000]].concat();
    assert!(matches!(seconds_until_relief(&with_breaks), Some(25..=40)));
}

#[test]
fn a_machine_that_has_recovered_soon_takes_work_from_the_busy_ones() {
    let mut cluster = grown_to(12);
    let slow = store(5).id();
    cluster.strains = cluster.members.keys().map(|&node| (node, 1_400)).collect();
    cluster.strains.insert(slow, 2_000);
    cluster.run(60_000);
    assert_eq!(led_by(&cluster, slow), 0);
    cluster.strains.insert(slow, 700);
    cluster.run(30_000);
    assert!(led_by(&cluster, slow) > 0);
}

#[test]
fn a_strained_machine_hands_over_to_the_copy_that_has_room() {
    for spared in 0..2 {
        let mut cluster = grown_to(12);
        let slow = store(5).id();
        let mut mates = cluster.shards().find(|it| it.leader == Some(slow)).unwrap().replicas.clone();
        mates.retain(|&node| node != slow);
        let (busy, led) = (mates[spared], led_by(&cluster, slow));
        let led_by_busy = led_by(&cluster, busy);
        cluster.strains = cluster.members.keys().map(|&node| (node, 1_000)).collect();
        cluster.strains.extend([(slow, 1_900), (busy, 1_200)]);
        while led_by(&cluster, slow) == led {
            cluster.run(200);
        }
        assert_eq!(led_by(&cluster, busy), led_by_busy);
    }
}

#[test]
fn machines_that_are_all_saturated_move_nothing() {
    let mut cluster = grown_to(12);
    let before = moves(&cluster);
    cluster.strains = cluster.members.keys().zip(0..).map(|(&node, n)| (node, 1_800 + 15 * n)).collect();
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
        cluster.strains = cluster.members.keys().map(|&node| (node, 1_000)).collect();
        cluster.strains.extend((3..stores).step_by(one_in).map(|number| (store(number).id(), 2_000)));
        cluster.run(150_000);
        let before = moves(&cluster);
        cluster.run(30_000);
        assert_eq!(moves(&cluster), before, "with {stores} stores");
        assert!(peers(&cluster) < 3.5, "{} peers with {stores} stores", peers(&cluster));
    }
}
