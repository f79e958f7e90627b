//! The stores come back from snapshots, while the executors keep the map of the history that was lost.

use tidewell_control::Atlas;
use tidewell_model::cluster::CONTROL_GROUP;

use crate::model::{Cluster, info};
use crate::placement::grown_to;

/// The lost history has a further store, and has moved copies to it. Its controller changed `elections` times.
fn restored(stores: usize, executors: usize, elections: u64) -> Cluster {
    let mut cluster = grown_to(stores);
    (0..executors).for_each(|number| cluster.start(&info(&format!("executor-{number}"), "machine-0")));
    cluster.settle();
    let snapshot = cluster.snapshot();
    cluster.groups.get_mut(&CONTROL_GROUP).unwrap().route.term += elections;
    cluster.start(&info("store-lost", "machine-lost"));
    cluster.settle();
    assert!(cluster.members.values().all(|member| is_lost(member.atlas())));
    cluster.restore(snapshot);
    cluster
}

fn is_lost(map: &Atlas) -> bool {
    map.node(info("store-lost", "").id()).is_some()
}

fn assert_no_store_takes_the_lost_map(cluster: &mut Cluster) {
    for _ in 0..600 {
        cluster.run(50);
        for (node, member) in &cluster.members {
            let info = &cluster.infos[node];
            assert!(!info.role.stores() || !is_lost(member.atlas()), "{} has the lost map", info.name);
        }
    }
}

#[test]
fn no_executor_relays_the_lost_map_to_a_store() {
    assert_no_store_takes_the_lost_map(&mut restored(12, 100, 3));
}

#[test]
fn a_store_that_joins_is_not_sent_to_an_executor_for_the_map() {
    let mut cluster = restored(5, 100, 3);
    let newcomers = Vec::from_iter((0..5).map(|n| info(&format!("store-new-{n}"), &format!("new-{n}"))));
    newcomers.iter().for_each(|store| cluster.start(store));
    assert_no_store_takes_the_lost_map(&mut cluster);
    assert!(newcomers.iter().all(|store| cluster.members[&store.id()].atlas().node(store.id()).is_some()));
}

#[test]
fn executors_give_up_the_lost_map_whether_its_version_is_lower_or_higher() {
    for (executors, elections) in [(2, 0), (2, 1), (2, 3), (100, 0), (100, 3)] {
        let mut cluster = restored(5, executors, elections);
        cluster.settle();
        let map = cluster.members[&cluster.controller().unwrap()].atlas();
        assert!(!is_lost(map));
        let others = cluster.members.values().filter(|member| member.atlas() != map).count();
        assert_eq!(others, 0, "with {executors} executors, after {elections} elections");
    }
}
