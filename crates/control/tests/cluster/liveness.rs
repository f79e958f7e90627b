//! Large clusters: who talks to whom, and what the status says.

use std::collections::BTreeSet;

use tidewell_model::cluster::{Answer, CONTROL_GROUP, Liveness, NodeInfo, Question};
use tidewell_model::{ErrorCode, NodeId};

use crate::model::{Cluster, info};
use crate::placement::{assert_whole, grown_to};

fn with_executors(count: usize) -> Cluster {
    let mut cluster = grown_to(5);
    (0..count).for_each(|number| cluster.start(&info(&format!("executor-{number}"), "machine-0")));
    cluster.run(60_000);
    assert_eq!(those(&mut cluster, Liveness::Up).len(), count + 5);
    cluster
}

fn those(cluster: &mut Cluster, liveness: Liveness) -> BTreeSet<NodeId> {
    cluster
        .status()
        .nodes
        .iter()
        .filter(|node| node.liveness == liveness)
        .map(|node| node.info.id())
        .collect()
}

#[test]
fn no_node_gets_much_more_to_do_in_a_cluster_of_ten_times_the_size() {
    let [small, large] = [100, 1_000].map(|executors| {
        let mut cluster = with_executors(executors);
        cluster.received.clear();
        cluster.run(10_000);
        cluster.received.into_values().max().unwrap()
    });
    assert!(large < 2 * small, "the busiest got {small} messages, and then {large}");
}

#[test]
fn exactly_the_dead_are_down_though_they_were_the_relays_of_the_rest() {
    let mut cluster = with_executors(300);
    let executors = cluster.infos.values().filter(|info| !info.role.stores()).map(|info| info.id());
    // The lowest ids are the relays, so one branch loses all of its own.
    let dead: BTreeSet<_> =
        executors.enumerate().filter(|(n, _)| *n < 20 || n % 2 == 0).map(|it| it.1).collect();
    dead.iter().for_each(|&node| cluster.kill(node));
    for _ in 0..50 {
        cluster.run(1_000);
        assert!(those(&mut cluster, Liveness::Down).is_subset(&dead));
    }
    assert_eq!(those(&mut cluster, Liveness::Down), dead);
    assert_eq!(those(&mut cluster, Liveness::Unknown), [].into());

    dead.iter().for_each(|node| cluster.start(&cluster.infos[node].clone()));
    cluster.run(15_000);
    assert_eq!(those(&mut cluster, Liveness::Up).len(), 305);
}

#[test]
fn a_controller_that_gets_no_reports_calls_nobody_down_and_no_copy_missing() {
    for executors in [3, 300] {
        let mut cluster = with_executors(executors);
        cluster.loses_reports = true;
        cluster.run(60_000);
        let status = cluster.status();
        assert!(status.under_replicated > 0 && status.unreported == status.under_replicated);
        assert_eq!(those(&mut cluster, Liveness::Down), [].into());
        assert!(those(&mut cluster, Liveness::Unknown).len() > executors / 2);

        cluster.loses_reports = false;
        cluster.run(30_000);
        assert_eq!(those(&mut cluster, Liveness::Up).len(), executors + 5);
        assert_whole(&mut cluster);
    }
}

#[test]
fn the_control_groups_machines_hold_no_shard_in_a_large_fleet() {
    let mut cluster = grown_to(210);
    for _ in 0..2 {
        assert_whole(&mut cluster);
        let members = &cluster.groups[&CONTROL_GROUP].route.replicas;
        assert_eq!(members.len(), 5);
        assert!(cluster.shards().all(|route| route.replicas.iter().all(|node| !members.contains(node))));
        cluster.kill(cluster.controller().unwrap());
        cluster.settle();
    }
}

#[test]
fn the_report_of_a_start_that_was_replaced_does_not_bring_its_address_back() {
    let mut cluster = Cluster::founded(&["a", "b", "c"]);
    let later = NodeInfo { address: "elsewhere:1".into(), ..info("store-1", "b") };
    let (store, earlier) = (later.id(), cluster.members.remove(&later.id()).unwrap());
    cluster.start_numbers.insert(store, 1);
    cluster.start(&later);
    cluster.run(3_000);
    cluster.start_numbers.clear();
    cluster.members.insert(store, earlier);
    cluster.run(500);
    assert_eq!(cluster.members[&store].atlas().node(store), Some(&later));
}

#[test]
fn late_reports_are_no_final_reason_to_refuse_a_retirement() {
    let mut cluster = with_executors(30);
    let question = Question::Retire(cluster.infos[&cluster.controller().unwrap()].name.clone());
    cluster.loses_reports = true;
    cluster.run(60_000);
    let (now, asker) = (cluster.now, cluster.controller().unwrap());
    cluster.members.get_mut(&asker).unwrap().ask(now, 1, question.clone());
    cluster.run(1_000);
    assert_eq!(cluster.answer.take().unwrap().unwrap_err().code, ErrorCode::Unavailable);
    cluster.loses_reports = false;
    assert_eq!(cluster.ask(question), Ok(Answer::Draining));
}

#[test]
fn an_executor_joins_soon_although_all_others_of_a_large_map_have_stopped() {
    for stopped in [55, 62, 600] {
        let mut cluster = with_executors(stopped);
        (0..stopped).for_each(|number| cluster.kill(info(&format!("executor-{number}"), "machine-0").id()));
        let newcomers =
            Vec::from_iter((0..5).map(|number| info(&format!("executor-new-{number}"), "machine-0")));
        newcomers.iter().for_each(|node| cluster.start(node));
        cluster.run(20_000);
        let up = those(&mut cluster, Liveness::Up);
        assert!(newcomers.iter().all(|node| up.contains(&node.id())), "beside {stopped}");
    }
}

#[test]
fn a_relays_answer_does_not_hide_that_all_stores_are_gone() {
    for executors in [30, 300] {
        let mut cluster = with_executors(executors);
        let stores = Vec::from_iter(cluster.infos.values().filter(|it| it.role.stores()).map(NodeInfo::id));
        stores.into_iter().for_each(|store| cluster.kill(store));
        cluster.run(45_000);
        assert!(cluster.members.values().all(|member| member.is_cut_off(cluster.now)), "{executors}");
    }
}
