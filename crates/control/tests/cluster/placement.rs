use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{Answer, CONTROL_GROUP, ClusterStatus, NodeInfo, Question};
use tidewell_model::{ErrorCode, NodeId};

use crate::model::{Cluster, Space, info};

pub fn store(number: usize) -> NodeInfo {
    info(&format!("store-{number}"), &format!("machine-{number}"))
}

pub fn grown_to(stores: usize) -> Cluster {
    let mut cluster = Cluster::founded(&["machine-0", "machine-1", "machine-2"]);
    (3..stores).for_each(|number| cluster.start(&store(number)));
    cluster.settle();
    cluster
}

pub fn fill(cluster: &mut Cluster, count: u64, space: Space) {
    cluster.spaces.extend((0..count).map(|n| (u64::MAX / count * n + 1, space)));
}

/// The least and the most that a running store has of something.
fn spread(cluster: &Cluster, shares: impl Iterator<Item = (NodeId, u64)>) -> (u64, u64) {
    let stores = cluster.members.keys().filter(|node| cluster.infos[node].name.starts_with("store"));
    let mut sums: BTreeMap<_, _> = stores.map(|&node| (node, 0)).collect();
    shares.for_each(|(node, share)| *sums.get_mut(&node).expect("only running stores have any") += share);
    (*sums.values().min().unwrap(), *sums.values().max().unwrap())
}

pub fn copies(cluster: &Cluster) -> (u64, u64) {
    spread(cluster, cluster.shards().flat_map(|route| route.replicas.iter().map(|&node| (node, 1))))
}

pub fn leaders(cluster: &Cluster) -> (u64, u64) {
    spread(cluster, cluster.shards().map(|route| (route.leader.unwrap(), 1)))
}

pub fn led_by(cluster: &Cluster, node: NodeId) -> usize {
    cluster.shards().filter(|route| route.leader == Some(node)).count()
}

pub fn assert_whole(cluster: &mut Cluster) {
    for route in cluster.shards() {
        let machines: BTreeSet<_> = route.replicas.iter().map(|node| &cluster.infos[node].machine).collect();
        assert_eq!((route.replicas.len(), machines.len()), (3, 3));
    }
    let status = cluster.status();
    assert_eq!((status.under_replicated, status.changing), (0, 0));
}

#[test]
fn a_store_that_wins_its_first_elections_a_moment_late_is_not_taken_for_idle() {
    let mut cluster = Cluster::with_seeds(&["machine-0", "machine-1", "machine-2"]);
    cluster.still_campaigning.insert(store(2).id());
    cluster.found(1_500);
    cluster.still_campaigning.clear();
    cluster.settle();
    assert_eq!((cluster.transfers, leaders(&cluster)), (0, (8, 8)));
}

#[test]
fn two_members_of_the_control_group_are_removed_at_once() {
    let mut cluster = grown_to(5);
    let controller = cluster.controller().unwrap();
    for (number, leaving) in (0..).zip((0..3).map(store).filter(|it| it.id() != controller)) {
        let member = cluster.members.get_mut(&leaving.id()).unwrap();
        member.ask(cluster.now, number, Question::Retire(leaving.name));
    }
    cluster.settle();
    assert_eq!(cluster.members.len(), 3);
    assert_whole(&mut cluster);
}

#[test]
fn the_status_shows_no_rest_before_the_last_move() {
    for stores in 4..=12 {
        let mut cluster = grown_to(3);
        fill(&mut cluster, 600, Space { load: 1, bytes: 0 });
        cluster.run(50 * stores as u64);
        (3..stores).for_each(|number| cluster.start(&store(number)));
        let is_at_rest =
            |it: ClusterStatus| it.nodes.len() == stores && it.under_replicated + it.changing == 0;
        assert!((0..3_000).any(|_| is_at_rest(cluster.status())));
        let moves = (cluster.copies_added, cluster.transfers);
        cluster.settle();
        assert_eq!((cluster.copies_added, cluster.transfers), moves, "{stores} stores");
    }
}

#[test]
fn hundreds_of_nodes_that_start_at_once_get_even_shares_in_a_few_rounds() {
    let mut cluster = Cluster::founded(&["machine-0", "machine-1", "machine-2"]);
    cluster.cores = 1;
    for number in 3..200 {
        cluster.start(&info(&format!("store-{number}"), &format!("machine-{}", number % 100)));
        cluster.start(&info(&format!("executor-{number}"), &format!("machine-{}", number % 100)));
    }
    assert!(cluster.settle() < 30_000);
    assert_whole(&mut cluster);
    assert_eq!(cluster.shards().count(), 384);
    assert!(
        copies(&cluster).1 <= 7 && leaders(&cluster).1 <= 3,
        "{:?}",
        (copies(&cluster), leaders(&cluster))
    );
    assert!(cluster.copies_added < 2 * 3 * 384, "{}", cluster.copies_added);
    assert_eq!(cluster.groups[&CONTROL_GROUP].route.replicas.len(), 5);

    let atlas = cluster.members[&store(0).id()].atlas();
    assert!(cluster.members.values().all(|member| member.atlas() == atlas));
    let most_maps_sent = cluster.sent.values().max().unwrap() / atlas.to_bytes().len();
    assert!(most_maps_sent < cluster.members.len() / 4, "one node sent {most_maps_sent} maps' worth");

    let batches = cluster.batches;
    cluster.run(10_000);
    assert!(cluster.batches - batches <= 100, "each batch of answers is a round of the control group");
}

#[test]
fn a_dead_store_is_replaced_within_twenty_seconds_even_if_it_was_the_controller() {
    let mut cluster = grown_to(5);
    let (dead, added) = (cluster.controller().unwrap(), cluster.copies_added);
    cluster.kill(dead);
    cluster.run(10_000);
    assert_eq!(cluster.copies_added, added);
    cluster.run(10_000);
    assert!(cluster.groups.values().all(|group| !group.route.replicas.contains(&dead)));
    cluster.settle();
    assert_whole(&mut cluster);
}

#[test]
fn a_store_takes_only_four_large_shards_at_a_time() {
    let mut cluster = grown_to(12);
    fill(&mut cluster, 240, Space { load: 0, bytes: 100 << 20 });
    cluster.run(1_000);
    (0..9).for_each(|number| drop(cluster.ask(Question::Retire(store(number).name)).unwrap()));
    while cluster.members.len() > 3 {
        assert!(cluster.now < 900_000);
        cluster.run(50);
        let taking =
            cluster.groups.range(1..).flat_map(|(_, group)| group.learners.keys().map(|&node| (node, 1)));
        assert!(spread(&cluster, taking).1 <= 4);
    }
    cluster.settle();
    assert_whole(&mut cluster);
    assert_eq!(cluster.status().nodes.len(), 3);
}

#[test]
fn a_zone_that_drops_out_for_a_minute_sets_off_no_copying() {
    let mut cluster = Cluster::founded(&["0/0", "1/1", "2/2"]);
    let node = |number: usize| info(&format!("store-{number}"), &format!("{}/{number}", number % 3));
    (3..12).for_each(|number| cluster.start(&node(number)));
    cluster.settle();
    for route in cluster.shards() {
        assert_eq!(BTreeSet::from_iter(route.replicas.iter().map(|it| &cluster.infos[it].zone)).len(), 3);
    }
    let (added, even) = (cluster.copies_added, leaders(&cluster));
    (0..12).step_by(3).for_each(|number| cluster.kill(node(number).id()));
    cluster.run(60_000);
    (0..12).step_by(3).for_each(|number| cluster.start(&node(number)));
    cluster.settle();
    assert_eq!(cluster.copies_added, added);
    assert!(leaders(&cluster).1 <= even.1 + 1 && leaders(&cluster).0 > 0);

    (0..12).step_by(3).for_each(|number| cluster.kill(node(number).id()));
    cluster.run(330_000);
    assert_whole(&mut cluster);
}

#[test]
fn leaders_are_even_again_after_a_restart() {
    let mut cluster = grown_to(3);
    cluster.kill(store(1).id());
    cluster.run(3_000);
    cluster.start(&store(1));
    cluster.settle();
    assert_eq!((leaders(&cluster), cluster.shards().count()), ((8, 8), 24));
}

#[test]
fn load_that_makes_no_queue_wait_moves_nothing_however_uneven_it_is() {
    let mut cluster = grown_to(6);
    fill(&mut cluster, 120, Space { load: 20, bytes: 0 });
    cluster.take_orders();
    for round in 0..10 {
        cluster
            .spaces
            .values_mut()
            .zip(round..)
            .for_each(|(it, n)| it.load = if n % 60 == 0 { 10_000 } else { 20 });
        cluster.run(60_000);
    }
    assert_eq!(cluster.take_orders(), [].into());
}

#[test]
fn a_large_shard_splits_unless_it_is_one_space() {
    let mut cluster = grown_to(3);
    cluster.spaces.extend((1..=4).map(|n| (n << 56, Space { load: 0, bytes: 5 << 30 })));
    cluster.settle();
    assert!(cluster.shards().all(|it| cluster.spaces.range(it.range.first..=it.range.last).count() <= 1));
    assert!(cluster.shards().count() < 34);
}

#[test]
fn a_node_is_retired_only_if_the_cluster_can_do_without_it() {
    let mut cluster = grown_to(3);
    let executors = [info("executor-1", "a"), info("executor-2", "a")];
    executors.iter().for_each(|executor| cluster.start(executor));
    cluster.kill(store(2).id());
    cluster.run(3_000);
    let mut retire =
        |name: &str| cluster.ask(Question::Retire(name.parse().unwrap())).map_err(|error| error.code);
    assert_eq!(retire("store-2"), Err(ErrorCode::NodeNeeded));
    assert_eq!(retire("store-7"), Err(ErrorCode::NotFound));
    assert_eq!(retire("executor-1"), Ok(Answer::Draining));
    assert_eq!(retire("executor-2"), Err(ErrorCode::NodeNeeded));

    cluster.start(&store(3));
    cluster.run(1_000);
    assert_eq!(cluster.ask(Question::Retire(store(2).name)), Ok(Answer::Draining));
    cluster.settle();
    assert_eq!(cluster.ask(Question::Retire(store(2).name)), Ok(Answer::Retired));
    cluster.start(&store(2));
    cluster.run(1_000);
    assert_eq!((cluster.members.len(), cluster.status().nodes.len()), (4, 4));
    assert_whole(&mut cluster);
}

#[test]
fn a_removal_is_done_only_once_two_of_the_stores_that_stay_have_saved_it() {
    let mut cluster = grown_to(4);
    for _ in 0..2_000 {
        if cluster.ask(Question::Retire(store(3).name)) == Ok(Answer::Retired) {
            // A small cluster's stores save each map as they get it.
            let knows =
                |number: &_| cluster.members[&store(*number).id()].atlas().node(store(3).id()).is_none();
            return assert!((0..3).filter(knows).count() >= 2);
        }
        cluster.run(50);
    }
    panic!("the store was not retired");
}

#[test]
fn a_store_that_is_retired_just_after_it_joined_stops_only_once_no_group_has_it() {
    for delay in (0..1_000).step_by(50) {
        let mut cluster = Cluster::founded(&["machine-0", "machine-1", "machine-2"]);
        cluster.start(&store(3));
        cluster.run(300 + delay);
        assert_eq!(cluster.ask(Question::Retire(store(3).name)), Ok(Answer::Draining));
        for _ in 0..400 {
            cluster.run(50);
            let is_running = |node| cluster.members.contains_key(node);
            assert!(cluster.groups.values().flat_map(|group| &group.route.replicas).all(is_running));
        }
        assert_eq!(cluster.members.len(), 3);
    }
}

pub fn copies_on(cluster: &Cluster, number: usize) -> usize {
    cluster.shards().filter(|route| route.replicas.contains(&store(number).id())).count()
}

#[test]
fn a_nearly_full_store_gives_its_shards_away_and_gets_none_that_do_not_fit() {
    let mut cluster = grown_to(4);
    fill(&mut cluster, 96, Space { load: 0, bytes: 10 << 20 });
    cluster.rooms.insert(store(3).id(), 0);
    cluster.settle();
    assert_eq!(copies_on(&cluster, 3), 0);
    assert_whole(&mut cluster);

    cluster.rooms.insert(store(3).id(), 1 << 20);
    cluster.settle();
    cluster.kill(store(0).id());
    cluster.run(60_000);
    assert_eq!(copies_on(&cluster, 3), 0);

    cluster.rooms.clear();
    cluster.settle();
    assert_eq!(copies_on(&cluster, 0), 0);
}

#[test]
fn a_dead_store_is_replaced_during_a_drain_if_the_other_stores_share_two_machines() {
    let mut cluster = grown_to(4);
    (0..2).for_each(|at| cluster.start(&info(&format!("store-{}", 4 + at), &format!("machine-{at}"))));
    cluster.settle();
    cluster.ask(Question::Retire(store(3).name)).unwrap();
    cluster.kill(store(2).id());
    cluster.run(90_000);
    assert_eq!((copies_on(&cluster, 2), cluster.status().under_replicated), (0, 0));
}

#[test]
fn a_dead_store_is_replaced_before_a_draining_one_if_there_is_a_place_for_only_one() {
    let mut cluster = grown_to(4);
    cluster.ask(Question::Retire(store(3).name)).unwrap();
    cluster.kill(store(2).id());
    cluster.run(90_000);
    assert_eq!(copies_on(&cluster, 2), 0);
    assert_eq!(cluster.status().under_replicated, 0);

    cluster.start(&store(4));
    cluster.settle();
    assert_eq!(copies_on(&cluster, 3), 0);
}

fn stores_that_no_quorum_needs(cluster: &Cluster) -> Vec<NodeInfo> {
    let control = &cluster.groups[&CONTROL_GROUP].route.replicas;
    let mut absent: Vec<NodeInfo> = Vec::new();
    for store in cluster.infos.values().filter(|it| !control.contains(&it.id())) {
        let mut its_shards = cluster.shards().filter(|route| route.replicas.contains(&store.id()));
        if its_shards.all(|route| absent.iter().all(|it| !route.replicas.contains(&it.id()))) {
            absent.push(store.clone());
        }
    }
    absent
}

#[test]
fn stores_that_are_back_from_an_outage_keep_their_copies_though_their_leaders_hear_them_late() {
    let mut cluster = grown_to(12);
    let absent = stores_that_no_quorum_needs(&cluster);
    let added = cluster.copies_added;
    absent.iter().for_each(|store| cluster.kill(store.id()));
    cluster.run(20_000);
    assert_eq!(cluster.copies_added, added, "{} stores make an outage", absent.len());

    absent.iter().for_each(|store| cluster.start(store));
    cluster.unheard = absent.iter().map(NodeInfo::id).collect();
    cluster.run(8_000);
    cluster.unheard.clear();
    cluster.settle();
    assert_eq!(cluster.copies_added, added);
    assert_whole(&mut cluster);
}

#[test]
fn stores_that_join_during_an_outage_get_their_share_once_it_has_been_sat_out() {
    let mut cluster = grown_to(12);
    stores_that_no_quorum_needs(&cluster).iter().for_each(|store| cluster.kill(store.id()));
    cluster.run(20_000);
    (12..15).for_each(|number| cluster.start(&store(number)));
    cluster.run(cluster.policy.outage_grace + 120_000);
    assert_whole(&mut cluster);
    assert!(copies(&cluster).0 > 0 && leaders(&cluster).0 > 0);
}

#[test]
fn stores_that_are_back_from_an_outage_are_not_taken_for_idle_by_a_controller_that_never_heard_them() {
    let mut cluster = grown_to(12);
    let control = cluster.groups[&CONTROL_GROUP].route.replicas.clone();
    let team = cluster
        .shards()
        .map(|it| it.replicas.clone())
        .find(|it| !it.iter().any(|node| control.contains(node)))
        .unwrap();
    let (added, controller) = (cluster.copies_added, cluster.controller().unwrap());
    team.iter().chain([&controller]).for_each(|&store| cluster.kill(store));
    cluster.run(1_000);
    cluster.start(&cluster.infos[&controller].clone());
    cluster.run(20_000);

    team.iter().for_each(|store| cluster.start(&cluster.infos[store].clone()));
    cluster.still_campaigning.extend(team);
    cluster.run(5_000);
    cluster.still_campaigning.clear();
    cluster.settle();
    assert_eq!(cluster.copies_added, added);
}

#[test]
fn stores_whose_shards_have_no_leader_are_not_taken_for_empty_by_a_new_controller() {
    let mut cluster = grown_to(12);
    let control = cluster.groups[&CONTROL_GROUP].route.replicas.clone();
    let mut teams = cluster.shards().map(|it| it.replicas.clone());
    let team = teams.find(|it| !it.iter().any(|node| control.contains(node))).unwrap();
    drop(teams);
    let (added, controller) = (cluster.copies_added, cluster.controller().unwrap());
    cluster.still_campaigning.extend(team);
    cluster.kill(controller);
    cluster.run(1_000);
    cluster.start(&cluster.infos[&controller].clone());
    cluster.run(20_000);
    cluster.still_campaigning.clear();
    cluster.settle();
    assert_eq!(cluster.copies_added, added);
}

#[test]
fn a_dead_store_is_replaced_although_others_keep_coming_and_going() {
    let mut cluster = grown_to(12);
    let absent = stores_that_no_quorum_needs(&cluster);
    let (dead, flapping) = (&absent[..2], &absent[2]);
    let left = |cluster: &Cluster| {
        cluster.shards().filter(|route| dead.iter().any(|it| route.replicas.contains(&it.id()))).count()
    };
    dead.iter().for_each(|store| cluster.kill(store.id()));
    for _ in 0..25 {
        cluster.kill(flapping.id());
        cluster.run(8_000);
        cluster.start(flapping);
        cluster.run(6_000);
    }
    assert_eq!(left(&cluster), 0);
}
