//! Keeping each shard in three zones.

use std::collections::BTreeSet;

use tidewell_model::cluster::{CONTROL_GROUP, NodeInfo, Question};

use crate::model::{Cluster, Space, info};
use crate::placement::{assert_whole, fill};

fn store(number: usize) -> NodeInfo {
    info(&format!("store-{number}"), &format!("{}/{number}", number % 3))
}

fn under_load(stores: usize) -> Cluster {
    let mut cluster = Cluster::founded(&["0/0", "1/1", "2/2"]);
    (3..stores).for_each(|number| cluster.start(&store(number)));
    cluster.settle();
    fill(&mut cluster, 240, Space { load: 10, bytes: 10 << 20 });
    cluster.settle();
    assert!(is_spread(&cluster));
    cluster
}

fn is_spread(cluster: &Cluster) -> bool {
    let zone = |node| &cluster.infos[node].zone;
    cluster.shards().all(|route| BTreeSet::from_iter(route.replicas.iter().map(zone)).len() == 3)
}

#[test]
fn a_removal_keeps_each_shard_in_three_zones_throughout() {
    for stores in [6, 12] {
        let mut cluster = under_load(stores);
        cluster.ask(Question::Retire(store(3).name)).unwrap();
        while cluster.members.len() == stores {
            cluster.run(50);
            assert!(is_spread(&cluster) && cluster.now < 900_000, "{stores} stores");
        }
        cluster.settle();
        assert_whole(&mut cluster);
    }
}

#[test]
fn each_zone_keeps_one_vote_while_shards_move_to_new_teams() {
    let mut cluster = under_load(3);
    (3..12).for_each(|number| cluster.start(&store(number)));
    let mut most_learners = 0;
    for _ in 0..2_400 {
        cluster.run(50);
        for group in cluster.groups.values() {
            let voters = group.route.replicas.iter().filter(|node| !group.learners.contains_key(node));
            let mut zones = Vec::from_iter(voters.flat_map(|node| cluster.infos[node].zone.as_deref()));
            zones.sort_unstable();
            assert_eq!(zones, ["0", "1", "2"]);
            most_learners = most_learners.max(group.learners.len());
        }
    }
    assert_eq!(most_learners, 3);
}

#[test]
fn a_zone_that_returns_busy_gets_its_copies_back() {
    for stores in [6, 12] {
        let (mut cluster, zone) = (under_load(stores), Vec::from_iter((2..stores).step_by(3).map(store)));
        zone.iter().for_each(|store| cluster.kill(store.id()));
        cluster.run(400_000);
        assert!(!is_spread(&cluster));
        cluster.busy.extend(zone.iter().map(|store| (store.id(), 850)));
        zone.iter().for_each(|store| cluster.start(store));
        cluster.settle();
        assert!(is_spread(&cluster), "{stores} stores");
        assert_whole(&mut cluster);
    }
}

#[test]
fn known_issue_a_control_group_of_four_voters_waits_for_the_zone_that_has_two() {
    let mut cluster = Cluster::founded(&["0/0", "1/1", "2/2"]);
    (3..21).for_each(|number| cluster.start(&store(number)));
    cluster.settle();
    let voters = |cluster: &Cluster| cluster.describe(&cluster.groups[&CONTROL_GROUP]).caught_up;
    let five = voters(&cluster);
    assert_eq!(five.len(), 5);
    for leaving in (0..21).map(store).filter(|it| !five.contains(&it.id())).take(12) {
        cluster.settle();
        cluster.ask(Question::Retire(leaving.name)).unwrap();
    }
    while cluster.groups[&CONTROL_GROUP].route.replicas.len() == 5 {
        cluster.run(50);
        assert!(cluster.now < 900_000);
    }
    let (four, zones) = (voters(&cluster), [0, 1, 2].map(|zone| (zone..21).step_by(3).map(store)));
    assert_eq!(four.len(), 4);
    let mut zones = zones.into_iter().map(|zone| Vec::from_iter(zone.filter(|it| four.contains(&it.id()))));
    zones.find(|zone| zone.len() == 2).unwrap().iter().for_each(|store| cluster.kill(store.id()));
    cluster.run(60_000);
    assert_eq!(cluster.controller(), None);
}
