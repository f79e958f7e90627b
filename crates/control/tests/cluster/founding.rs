use std::collections::BTreeSet;

use tidewell_control::{Atlas, Member};
use tidewell_model::cluster::{Liveness, NodeInfo};

use crate::model::{Cluster, info};

#[test]
fn founders_agree_on_shards_that_cover_every_hash_with_copies_on_separate_machines() {
    let machines = ["a", "a", "b", "b", "c", "c", "d"];
    let mut cluster = Cluster::with_seeds(&machines);
    (0..7).for_each(|n| cluster.start(&info(&format!("store-{n}"), machines[n])));
    cluster.init(info("store-3", "").id());
    cluster.run(500);
    assert_eq!(cluster.genesis.nodes.len(), 7);
    let mut next_hash = 0u64;
    for route in &cluster.genesis.routes {
        assert_eq!(route.range.first, next_hash);
        next_hash = route.range.last.wrapping_add(1);
        let machines: BTreeSet<_> = route.replicas.iter().map(|node| &cluster.infos[node].machine).collect();
        assert_eq!(machines.len(), 3);
    }
    assert_eq!(next_hash, 0);
}

#[test]
fn nothing_is_founded_while_a_seed_is_silent() {
    let mut cluster = Cluster::with_seeds(&["a", "b", "c"]);
    cluster.start(&info("store-0", "a"));
    cluster.start(&info("store-1", "b"));
    cluster.init(info("store-0", "").id());
    cluster.run(10_000);
    assert!(has_no_map(&cluster));
    assert_eq!(refusal(&mut cluster), "only 2 of the 3 seeds answer, and founding needs them all");
}

fn has_no_map(cluster: &Cluster) -> bool {
    cluster.members.values().all(|member| member.atlas().version() == 0)
}

fn refusal(cluster: &mut Cluster) -> String {
    cluster.answer.take().unwrap().unwrap_err().message
}

fn empty_seeds() -> (Cluster, [NodeInfo; 3]) {
    let mut cluster = Cluster::with_seeds(&["a", "b", "c"]);
    let seeds = [info("store-0", "a"), info("store-1", "b"), info("store-2", "c")];
    seeds.iter().for_each(|seed| cluster.start(seed));
    (cluster, seeds)
}

#[test]
fn empty_seeds_found_nothing_by_themselves_and_one_cluster_if_all_are_asked_at_once() {
    let (mut cluster, seeds) = empty_seeds();
    cluster.run(60_000);
    assert!(has_no_map(&cluster));
    seeds.iter().for_each(|seed| cluster.init(seed.id()));
    cluster.run(3_000);
    let id = cluster.status().id.unwrap();
    assert!(cluster.members.values().all(|member| member.atlas().cluster() == Some(id)));

    cluster.start(&seeds[1]);
    cluster.init(seeds[1].id());
    cluster.run(500);
    assert_eq!(refusal(&mut cluster), format!("the cluster has been founded already, with the id {id}"));
}

#[test]
fn nothing_is_founded_beside_a_seed_that_has_lost_its_map_and_kept_its_copies() {
    let (mut cluster, seeds) = empty_seeds();
    let mut member = Member::new(seeds[2].clone(), 3, Atlas::default(), true, 7);
    seeds.iter().enumerate().for_each(|(index, seed)| member.seed_found(index, seed.id(), 0));
    cluster.members.insert(seeds[2].id(), member);
    cluster.init(seeds[0].id());
    cluster.run(3_000);
    assert!(has_no_map(&cluster));
    assert!(refusal(&mut cluster).contains("store-2 is not empty"));
}

#[test]
fn one_name_for_all_seeds_founds_a_cluster_of_all_or_none() {
    for is_whole in [true, false] {
        let (mut cluster, seeds) = empty_seeds();
        for (boot, seed) in (1..).zip(&seeds) {
            let mut member = Member::new(seed.clone(), 1, Atlas::default(), false, boot);
            let found = if is_whole { &seeds[..] } else { &seeds[..1] };
            member.seeds_found(
                0,
                tidewell_control::Seed { nodes: found.iter().map(|it| (it.id(), 0)).collect(), is_whole },
            );
            cluster.members.insert(seed.id(), member);
        }
        cluster.seeds_stay_found = true;
        cluster.init(seeds[0].id());
        cluster.run(3_000);
        if is_whole {
            assert!(cluster.shards().count() > 0 && cluster.shards().all(|shard| shard.replicas.len() == 3));
        } else {
            assert!(has_no_map(&cluster) && refusal(&mut cluster).contains("several addresses"));
        }
    }
}

#[test]
fn a_node_that_knows_one_of_three_seeds_founds_no_cluster_of_one() {
    let (mut cluster, seeds) = empty_seeds();
    let executor = info("executor-1", "a");
    cluster.start(&executor);
    let mut member = Member::new(executor.clone(), 1, Atlas::default(), false, 7);
    member.seed_found(0, seeds[0].id(), 0);
    cluster.members.insert(executor.id(), member);
    cluster.init(executor.id());
    cluster.run(3_000);
    assert!(has_no_map(&cluster));
    assert!(refusal(&mut cluster).contains("store-0 has other seeds than executor-1"));
}

#[test]
fn a_founder_that_lost_its_disk_joins_and_founds_nothing() {
    let mut cluster = Cluster::founded(&["a", "b", "c"]);
    let founder = info("store-1", "b");
    cluster.start(&founder);
    cluster.run(150);
    assert!(cluster.members[&founder.id()].atlas().version() > 1);
}

#[test]
fn a_new_controller_still_knows_a_node_that_has_joined() {
    let mut cluster = Cluster::founded(&["a", "b", "c"]);
    let executor = info("executor-1", "a");
    cluster.start(&executor);
    cluster.run(2_000);
    assert!(cluster.members.values().all(|member| member.atlas().node(executor.id()).is_some()));
    assert_eq!(cluster.status().under_replicated, 0);

    cluster.kill(executor.id());
    cluster.kill(cluster.controller().unwrap());
    cluster.run(5_000);
    let status = cluster.status();
    let down = status
        .nodes
        .iter()
        .filter(|node| node.liveness == Liveness::Down)
        .map(|node| node.info.name.as_str());
    assert_eq!(BTreeSet::from_iter(down), ["executor-1", "store-0"].into());
    assert_eq!(status.under_replicated, status.shards + 1);
}

#[test]
fn copies_that_come_to_share_a_machine_count_as_one_until_another_machine_joins() {
    let mut cluster = Cluster::founded(&["a", "b", "c"]);
    let moved = info("store-1", "a");
    cluster.kill(moved.id());
    cluster.run(5_000);
    cluster.start(&moved);
    cluster.run(30_000);
    let status = cluster.status();
    assert!(status.nodes.iter().all(|node| node.liveness == Liveness::Up));
    assert_eq!((status.under_replicated, status.unreported), (status.shards + 1, 0));

    cluster.start(&info("store-3", "d"));
    cluster.run(120_000);
    assert_eq!(cluster.status().under_replicated, 0);
}

#[test]
fn a_cluster_of_one_copy_refuses_more_stores() {
    let mut cluster = Cluster::founded(&["a"]);
    cluster.start(&info("store-9", "b"));
    cluster.run(1_000);
    assert!(cluster.stopped[0].contains("takes no more stores"));
}

#[test]
fn a_node_gets_the_map_from_whoever_contacts_it_while_the_seeds_are_down() {
    let mut cluster = Cluster::founded(&["a", "b", "c"]);
    let (store, executor) = (info("store-9", "d"), info("executor-1", "d"));
    cluster.start(&store);
    cluster.run(2_000);
    (0..3).for_each(|n| cluster.kill(info(&format!("store-{n}"), "").id()));
    cluster.start(&executor);
    cluster.members.get_mut(&executor.id()).unwrap().contacted_by(cluster.now, store.id());
    cluster.run(200);
    assert_eq!(cluster.members[&executor.id()].atlas(), cluster.members[&store.id()].atlas());
}

/// What a start first hears vouches for its map, which a deposed controller must not do.
#[test]
fn the_control_group_confirms_few_answers_in_an_idle_cluster_but_always_a_starts_first() {
    let mut cluster = Cluster::founded(&["a", "b", "c"]);
    cluster.settle();
    let batches = cluster.batches;
    cluster.run(20_000);
    assert!((3..=4).contains(&(cluster.batches - batches)), "{}", cluster.batches - batches);

    let batches = cluster.batches;
    while cluster.batches == batches {
        cluster.run(100);
    }
    let store = info("store-1", "b");
    let saved = Atlas::from_bytes(&cluster.members[&store.id()].atlas().to_bytes()).unwrap();
    cluster.members.insert(store.id(), Member::new(store, 3, saved, true, 7));
    cluster.run(2_000);
    assert_eq!(cluster.batches, batches + 2);
}
