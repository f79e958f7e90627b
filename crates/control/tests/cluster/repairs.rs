//! Lost, stuck and crowded copies: what is copied, in which order, and what is not.

use tidewell_model::NodeId;
use tidewell_model::cluster_history::{Reason, RecordKind};

use crate::model::{Cluster, Space};
use crate::placement::{assert_whole, copies_on, fill, grown_to, store};

/// Each shard has hundreds of megabytes, and takes so long to copy.
pub fn loaded(stores: usize, copy_time: u64) -> Cluster {
    let mut cluster = grown_to(stores);
    fill(&mut cluster, 960, Space { load: 5, bytes: 12 << 20 });
    cluster.settle();
    cluster.copy_time = copy_time;
    cluster.take_orders();
    cluster
}

pub fn bystander(cluster: &Cluster) -> usize {
    (0..).find(|&number| !cluster.groups[&0].route.replicas.contains(&store(number).id())).unwrap()
}

fn placement(cluster: &Cluster) -> Vec<Vec<NodeId>> {
    cluster.shards().map(|route| route.replicas.clone()).collect()
}

#[test]
fn a_store_that_returns_after_fifteen_seconds_keeps_its_copies_and_their_repairs_are_called_off() {
    for stores in [4, 6, 16] {
        let mut cluster = loaded(stores, 20_000);
        let (absent, before, added) = (store(bystander(&cluster)), placement(&cluster), cluster.copies_added);
        cluster.kill(absent.id());
        cluster.run(15_000);
        cluster.start(&absent);
        cluster.settle();
        assert_eq!(placement(&cluster), before);
        let (begun, orders) = (cluster.copies_added - added, cluster.take_orders());
        assert!((1..=8).contains(&begun), "{begun}");
        assert_eq!(orders[&(RecordKind::Move, Reason::Return)], begun);
        assert_whole(&mut cluster);
    }
}

#[test]
fn repairs_take_turns_but_a_shard_with_one_copy_does_not_wait() {
    let mut cluster = loaded(5, 60_000);
    let dead = store(bystander(&cluster)).id();
    cluster.kill(dead);
    cluster.run(20_000);
    let is_in_repair = |cluster: &Cluster, shard| cluster.groups[&shard].route.replicas.len() > 3;
    let repairs = Vec::from_iter(cluster.shards().filter(|it| is_in_repair(&cluster, it.shard)));
    assert!(repairs.len() >= 3);
    for node in cluster.members.keys() {
        let sent = repairs.iter().filter(|it| it.leader == Some(*node)).count();
        let taken = repairs.iter().filter(|it| it.replicas[3] == *node).count();
        assert!(sent + taken <= 4, "a store sends {sent} and takes {taken}");
    }
    let waiting =
        cluster.shards().find(|it| it.replicas.contains(&dead) && !is_in_repair(&cluster, it.shard));
    let waiting = waiting.unwrap().clone();
    cluster.behind.extend(waiting.replicas.iter().filter(|&&it| it != dead && Some(it) != waiting.leader));
    cluster.run(2_000);
    assert!(is_in_repair(&cluster, waiting.shard));
}

#[test]
fn only_copies_that_cannot_be_read_keep_no_other_shard_from_its_repair() {
    let mut cluster = loaded(3, 500);
    let shards = Vec::from_iter(cluster.shards().map(|it| it.shard));
    cluster.unreadable = shards.iter().copied().step_by(3).collect();
    for shard in &shards {
        let route = &mut cluster.groups.get_mut(shard).unwrap().route;
        route.replicas.sort_by_key(|it| Some(*it) != route.leader);
        route.replicas.truncate(if cluster.unreadable.contains(shard) { 1 } else { 2 });
        route.generation += 1;
    }
    cluster.run(60_000);
    for shard in shards.iter().filter(|it| !cluster.unreadable.contains(it)) {
        let group = &cluster.groups[shard];
        assert_eq!((group.route.replicas.len(), group.learners.len()), (3, 0), "shard {shard}");
    }
}

#[test]
fn a_stuck_copy_is_replaced_at_any_size_and_its_store_gets_no_other_for_minutes() {
    let mut cluster = loaded(5, 500);
    fill(&mut cluster, 960, Space { load: 5, bytes: 100 << 20 });
    let stuck = bystander(&cluster);
    cluster.unheard.insert(store(stuck).id());
    cluster.run(60_000);
    cluster.unheard.clear();
    let held = copies_on(&cluster, stuck);
    assert!(
        cluster
            .shards()
            .all(|it| it.leader == Some(store(stuck).id()) || !it.replicas.contains(&store(stuck).id()))
    );
    assert!(cluster.take_orders().contains_key(&(RecordKind::Move, Reason::Stuck)));
    cluster.run(400_000);
    assert_eq!(copies_on(&cluster, stuck), held);
    cluster.run(300_000);
    assert!(copies_on(&cluster, stuck) > held);
}

#[test]
fn a_store_that_stalls_gets_a_copy_only_if_no_other_can_make_up_for_a_loss() {
    let mut cluster = loaded(4, 500);
    cluster.stalling.insert(store(4).id());
    cluster.start(&store(4));
    cluster.settle();
    cluster.kill(store(3).id());
    cluster.settle();
    assert_eq!((copies_on(&cluster, 3), copies_on(&cluster, 4)), (0, 0));
    cluster.kill(store(2).id());
    cluster.settle();
    assert_whole(&mut cluster);
}

#[test]
fn a_disk_that_is_nearly_full_for_seconds_moves_nothing_and_one_that_stays_so_sheds_only_what_it_must() {
    let mut cluster = loaded(6, 2_000);
    let (full, held) = (store(4).id(), copies_on(&cluster, 4));
    for _ in 0..10 {
        cluster.rooms.insert(full, 0);
        cluster.run(5_000);
        cluster.rooms.clear();
        cluster.run(5_000);
    }
    assert_eq!(cluster.take_orders(), [].into());
    for _ in 0..300 {
        cluster.rooms.insert(full, (held - copies_on(&cluster, 4)).saturating_sub(1) as u64 * (240 << 20));
        cluster.run(1_000);
    }
    assert_eq!(cluster.take_orders()[&(RecordKind::Move, Reason::Disk)], 2);
    assert_eq!(copies_on(&cluster, 4), held - 2);
}

/// An order to give a shard up is held to the term in the map.
#[test]
fn the_map_learns_the_term_of_a_leader_that_is_elected_again() {
    let mut cluster = grown_to(3);
    let shard = cluster.shards().next().unwrap().shard;
    cluster.groups.get_mut(&shard).unwrap().route.term += 1;
    cluster.run(60_000);
    let mapped = cluster.members[&store(0).id()].atlas().routes().find(|it| it.shard == shard);
    assert_eq!(mapped, Some(&cluster.groups[&shard].route));
}
