use std::collections::{BTreeMap, BTreeSet};

use tidewell_control::{Activity, Atlas, Controller, Member, MemberAction, ShardReport, is_genesis};
use tidewell_model::cluster::{CONTROL_GROUP, ClusterMessage, ClusterStatus, NodeInfo, Role};
use tidewell_model::routing::Route;
use tidewell_model::storage::MemoryTables;
use tidewell_model::{Message, Millis, NodeId};

fn info(name: &str, machine: &str) -> NodeInfo {
    NodeInfo {
        name: name.parse().unwrap(),
        role: if name.starts_with("store") { Role::Store } else { Role::Executor },
        machine: machine.into(),
        zone: None,
        address: format!("{name}:1").into(),
        url: format!("http://{name}:2").into(),
    }
}

/// Members on a perfect network, and a controller that hears whatever is sent to one.
#[derive(Default)]
struct Cluster {
    now: Millis,
    members: BTreeMap<NodeId, Member>,
    tables: MemoryTables,
    controller: Option<Controller>,
    stopped: Vec<String>,
    status: Option<ClusterStatus>,
}

impl Cluster {
    fn start(&mut self, node: &NodeInfo, seeds: &[NodeInfo]) {
        let mut member = Member::new(node.clone(), seeds.len(), Atlas::default());
        seeds.iter().enumerate().for_each(|(index, seed)| member.seed_found(index, seed.id()));
        self.members.insert(node.id(), member);
    }

    fn elect(&mut self, node: &NodeInfo) {
        self.controller = Some(Controller::open(&mut self.tables, self.members[&node.id()].map()).unwrap());
    }

    fn run(&mut self, length: Millis) {
        for _ in 0..length / 10 {
            self.now += 10;
            let running: Vec<_> = self.members.keys().copied().collect();
            for &node in &running {
                let member = self.members.get_mut(&node).unwrap();
                let map = member.map();
                let control = map.shards.values().take(1).map(|route| Route {
                    shard: CONTROL_GROUP,
                    replicas: map.control.clone(),
                    ..route.clone()
                });
                let led = (map.shards.values().cloned().chain(control))
                    .filter(|route| route.leader == Some(node))
                    .map(|route| ShardReport { route: route.clone(), caught_up: route.replicas.clone() })
                    .collect();
                member.tick(self.now, || Activity { led, ..Activity::default() });
                member.take_actions().into_iter().for_each(|action| self.act(node, action));
            }
        }
    }

    fn act(&mut self, from: NodeId, action: MemberAction) {
        match action {
            MemberAction::Send(to, Message::Cluster(ClusterMessage::ToMember(bytes))) => {
                self.members
                    .get_mut(&to)
                    .into_iter()
                    .for_each(|member| member.receive(self.now, from, &bytes));
            }
            MemberAction::Send(to, Message::Cluster(ClusterMessage::ToController(bytes))) => {
                let answer =
                    self.controller.as_mut().and_then(|it| it.receive(self.now, &mut self.tables, &bytes));
                answer.into_iter().for_each(|answer| self.act(to, MemberAction::Send(from, answer)));
            }
            MemberAction::Stop(reason) => self.stopped.push(reason),
            MemberAction::Status { status, .. } => self.status = Some(status),
            _ => {}
        }
    }

    fn status(&mut self, asker: &NodeInfo) -> ClusterStatus {
        self.members.get_mut(&asker.id()).unwrap().ask_status(1);
        self.run(50);
        self.status.take().unwrap()
    }
}

fn founded(machines: &[&str]) -> (Cluster, Vec<NodeInfo>) {
    let stores: Vec<_> =
        machines.iter().enumerate().map(|(n, machine)| info(&format!("store-{n}"), machine)).collect();
    let mut cluster = Cluster::default();
    stores.iter().for_each(|store| cluster.start(store, &stores));
    cluster.run(500);
    (cluster, stores)
}

#[test]
fn founders_agree_on_shards_that_cover_every_hash_with_copies_on_separate_machines() {
    let (cluster, stores) = founded(&["a", "a", "b", "b", "c", "c", "d"]);
    let map = cluster.members[&stores[0].id()].map();
    assert!(is_genesis(map));
    assert!(cluster.members.values().all(|member| member.map() == map));
    let mut next_hash = 0u64;
    for route in map.shards.values() {
        assert_eq!(route.range.first, next_hash);
        next_hash = route.range.last.wrapping_add(1);
        let machines: BTreeSet<_> = route.replicas.iter().map(|node| &map.nodes[node].machine).collect();
        assert_eq!(machines.len(), 3);
    }
    assert_eq!(next_hash, 0);
}

#[test]
fn nothing_is_founded_while_a_seed_is_silent() {
    let stores = [info("store-1", "a"), info("store-2", "b"), info("store-3", "c")];
    let mut cluster = Cluster::default();
    stores[..2].iter().for_each(|store| cluster.start(store, &stores));
    cluster.run(10_000);
    assert!(cluster.members.values().all(|member| member.map().version == 0));
}

#[test]
fn a_founder_that_lost_its_disk_joins_and_founds_nothing() {
    let (mut cluster, stores) = founded(&["a", "b", "c"]);
    cluster.elect(&stores[0]);
    cluster.run(2_000);
    cluster.start(&stores[0], &stores);
    cluster.run(50);
    assert!(cluster.members[&stores[0].id()].map().version > 1);
}

#[test]
fn a_node_joins_through_one_seed_and_a_new_controller_still_knows_it() {
    let (mut cluster, stores) = founded(&["a", "b", "c"]);
    cluster.elect(&stores[0]);
    let executor = info("executor-1", "a");
    cluster.start(&executor, &stores[2..]);
    cluster.run(2_000);
    assert!(cluster.members.values().all(|member| member.map().nodes.contains_key(&executor.id())));
    assert_eq!(cluster.status(&stores[1]).under_replicated, 0);

    cluster.members.remove(&executor.id());
    cluster.members.remove(&stores[0].id());
    cluster.elect(&stores[1]);
    cluster.run(5_000);
    let status = cluster.status(&stores[1]);
    let down: Vec<_> =
        status.nodes.iter().filter(|node| !node.up).map(|node| node.info.name.as_str()).collect();
    assert_eq!(down, ["executor-1", "store-0"]);
    assert_eq!(status.under_replicated, status.shards + 1);
}

#[test]
fn a_cluster_of_one_copy_refuses_more_stores() {
    let (mut cluster, stores) = founded(&["a"]);
    cluster.elect(&stores[0]);
    cluster.start(&info("store-9", "b"), &stores);
    cluster.run(1_000);
    assert!(cluster.stopped[0].contains("takes no more stores"));
}
