//! A cluster on a perfect network. Its groups elect, copy and split without fail, but take time.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_control::{
    Activity, Appetite, Atlas, Controller, Foreman, Member, MemberAction, OrderCounts, Policy, Remarks,
    ShardReport, Step,
};
use tidewell_model::cluster::{
    Answer, CONTROL_GROUP, ClusterMessage, ClusterStatus, MapChange, NodeInfo, Question, Role,
};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, MemoryTables};
use tidewell_model::{ApiError, Message, Millis, NodeId, ShardId, SpaceHash};

const TICK: Millis = 50;
const COPY_TIME: Millis = 500;
const DEMOTE_AFTER: Millis = 8_000;
/// A new leader takes this long to hear that its followers keep up.
const FIRST_BEATS: Millis = 200;

/// A machine's zone is the part of its name before a slash.
pub fn info(name: &str, machine: &str) -> NodeInfo {
    NodeInfo {
        name: name.parse().unwrap(),
        role: if name.starts_with("store") { Role::Store } else { Role::Executor },
        machine: machine.into(),
        zone: machine.split_once('/').map(|(zone, _)| zone.into()),
        address: format!("{name}:1").into(),
        url: format!("http://{name}:2").into(),
    }
}

#[derive(Clone)]
pub struct Group {
    pub route: Route,
    /// With the time at which each will have caught up.
    pub learners: BTreeMap<NodeId, Millis>,
}

#[derive(Clone, Copy, Default)]
pub struct Space {
    pub load: u64,
    pub bytes: u64,
}

/// What the stores' disks hold at one moment.
pub struct Snapshot {
    groups: BTreeMap<ShardId, Group>,
    tables: MemoryTables,
    maps: BTreeMap<NodeId, Atlas>,
}

#[derive(Default)]
pub struct Cluster {
    /// The test has told each member what is behind its seeds' names.
    pub seeds_stay_found: bool,
    pub now: Millis,
    pub infos: BTreeMap<NodeId, NodeInfo>,
    pub members: BTreeMap<NodeId, Member>,
    pub groups: BTreeMap<ShardId, Group>,
    pub spaces: BTreeMap<SpaceHash, Space>,
    pub stopped: Vec<String>,
    /// Stores that have not won their elections yet, and so report no shard.
    pub still_campaigning: BTreeSet<NodeId>,
    /// How many copies were added, and how many leaderships passed on.
    pub copies_added: u64,
    pub transfers: u64,
    /// Those of shards that had four voters.
    pub transfers_among_four: u64,
    /// How often the controller has sent anything.
    pub batches: u64,
    /// Each store is willing unless it is given.
    pub appetites: BTreeMap<NodeId, Appetite>,
    /// That of an overloaded store has no bound, unless it is given.
    pub strains: BTreeMap<NodeId, u16>,
    pub stolen: BTreeMap<NodeId, u16>,
    pub stalling: BTreeSet<NodeId>,
    pub policy: Policy,
    pub cores: u16,
    pub copy_time: Millis,
    /// The shards that no new copy can be made of.
    pub unreadable: BTreeSet<ShardId>,
    orders: OrderCounts,
    /// For each store that is short of disk.
    pub rooms: BTreeMap<NodeId, u64>,
    /// What each node reports of its machine, in thousandths.
    pub busy: BTreeMap<NodeId, u16>,
    pub slack: u16,
    pub start_numbers: BTreeMap<NodeId, u64>,
    transferred_at: BTreeMap<ShardId, Millis>,
    /// The bytes that each node has sent to members.
    pub sent: BTreeMap<NodeId, usize>,
    /// How many messages each node has got.
    pub received: BTreeMap<NodeId, usize>,
    /// Nothing from other nodes reaches the controller.
    pub loses_reports: bool,
    /// Stores that their leaders still take for lost, though they run.
    pub unheard: BTreeSet<NodeId>,
    /// Stores that answer their leaders, but do not keep up.
    pub behind: BTreeSet<NodeId>,
    seeds: Vec<NodeInfo>,
    foremen: BTreeMap<NodeId, Foreman>,
    pub draining: BTreeSet<NodeId>,
    down_since: BTreeMap<NodeId, Millis>,
    pub genesis: MapChange,
    tables: MemoryTables,
    /// With its term.
    controller: Option<(u64, Controller)>,
    pub answer: Option<Result<Answer, ApiError>>,
}

impl Cluster {
    pub fn with_seeds(machines: &[&str]) -> Self {
        let seeds = machines.iter().enumerate().map(|(n, machine)| info(&format!("store-{n}"), machine));
        Self { seeds: seeds.collect(), copy_time: COPY_TIME, cores: 4, ..Self::default() }
    }

    pub fn founded(machines: &[&str]) -> Self {
        let mut cluster = Self::with_seeds(machines);
        cluster.found(3_000);
        cluster
    }

    pub fn found(&mut self, length: Millis) {
        self.seeds.clone().iter().for_each(|seed| self.start(seed));
        self.init(self.seeds[0].id());
        self.run(length);
    }

    /// Its answer is in `answer` once the cluster has run.
    pub fn init(&mut self, asked: NodeId) {
        self.members.get_mut(&asked).unwrap().ask(self.now, 0, Question::Found);
    }

    /// Always with an empty disk.
    pub fn start(&mut self, node: &NodeInfo) {
        self.start_with(node, Atlas::default());
    }

    fn start_with(&mut self, node: &NodeInfo, map: Atlas) {
        let mut member = Member::new(node.clone(), self.seeds.len(), map, false, node.id().0 ^ self.now);
        member.shards_per_store = self.policy.shards_per_store;
        member.note_wall_time(1);
        self.seeds.iter().enumerate().for_each(|(index, seed)| member.seed_found(index, seed.id(), 0));
        self.members.insert(node.id(), member);
        self.foremen.insert(node.id(), Foreman::default());
        self.infos.insert(node.id(), node.clone());
        self.down_since.remove(&node.id());
    }

    pub fn kill(&mut self, node: NodeId) {
        self.members.remove(&node);
        self.down_since.insert(node, self.now);
    }

    pub fn snapshot(&self) -> Snapshot {
        let stores = self.members.iter().filter(|(node, _)| self.infos[node].role.stores());
        let maps = stores.map(|(&node, member)| (node, member.atlas().clone())).collect();
        Snapshot { groups: self.groups.clone(), tables: self.tables.clone(), maps }
    }

    /// The stores that have joined since stay down, and the executors keep running.
    pub fn restore(&mut self, snapshot: Snapshot) {
        self.snapshot().maps.into_keys().for_each(|store| self.kill(store));
        (self.groups, self.tables, self.controller) = (snapshot.groups, snapshot.tables, None);
        self.groups.values_mut().for_each(|group| group.route.leader = None);
        for (store, map) in snapshot.maps {
            self.start_with(&self.infos[&store].clone(), map);
        }
    }

    pub fn controller(&self) -> Option<NodeId> {
        self.groups.get(&CONTROL_GROUP)?.route.leader
    }

    pub fn shards(&self) -> impl Iterator<Item = &Route> {
        self.groups.range(1..).map(|(_, group)| &group.route)
    }

    pub fn run(&mut self, length: Millis) {
        for _ in 0..length / TICK {
            self.now += TICK;
            self.run_groups();
            self.with_controller(|controller, now, tables| {
                if controller.is_due(now) {
                    controller.plan(now, tables);
                }
            });
            let mut led = BTreeMap::<_, Vec<_>>::new();
            self.groups
                .values()
                .for_each(|it| led.entry(it.route.leader).or_default().push(self.describe(it)));
            for node in self.members.keys().copied().collect::<Vec<_>>() {
                let led = led.remove(&Some(node)).filter(|_| !self.still_campaigning.contains(&node));
                self.run_node(node, led.unwrap_or_default());
            }
        }
    }

    /// Runs until nothing has changed for a while, and says how long the changes took.
    pub fn settle(&mut self) -> Millis {
        let (began, mut changed_at) = (self.now, self.now);
        let mut seen = Vec::new();
        while self.now < changed_at + 30_000 {
            assert!(self.now < began + 900_000, "the cluster does not come to rest");
            self.run(500);
            let routes: Vec<_> = self.groups.values().map(|group| group.route.clone()).collect();
            if std::mem::replace(&mut seen, routes) != seen {
                changed_at = self.now;
            }
        }
        changed_at - began
    }

    pub fn ask(&mut self, question: Question) -> Result<Answer, ApiError> {
        let attempt = |number| {
            let asker = self.controller().unwrap();
            self.members.get_mut(&asker).unwrap().ask(self.now, number, question.clone());
            self.run(2 * TICK);
            self.answer.take().filter(|answer| !answer.as_ref().is_err_and(|error| error.code.is_retryable()))
        };
        (0..50).find_map(attempt).expect("the controller answers")
    }

    /// Those since the last call.
    pub fn take_orders(&mut self) -> OrderCounts {
        std::mem::take(&mut self.orders)
    }

    pub fn status(&mut self) -> ClusterStatus {
        let Ok(Answer::Status(status)) = self.ask(Question::Status) else { panic!("no status") };
        status
    }

    fn run_groups(&mut self) {
        for Group { route, learners } in self.groups.values_mut() {
            let is_up = |node: &NodeId| self.members.contains_key(node);
            let enough = if route.shard == CONTROL_GROUP && route.replicas.len() >= 5 { 5 } else { 3 };
            for node in &route.replicas {
                let is_silent =
                    self.down_since.get(node).is_some_and(|since| self.now >= since + DEMOTE_AFTER);
                let voters = Vec::from_iter(route.replicas.iter().filter(|it| !learners.contains_key(it)));
                if is_silent && voters.len() == 3 && voters.into_iter().all(|it| it == node || is_up(it)) {
                    learners.entry(*node).or_insert(0);
                }
            }
            let mut places = enough - (route.replicas.len() - learners.len()).min(enough);
            learners.retain(|node, ready_at| {
                let gets_vote = places > 0 && self.now >= *ready_at && is_up(node);
                places -= usize::from(gets_vote);
                !gets_vote
            });
            let voters = || route.replicas.iter().copied().filter(|node| !learners.contains_key(node));
            let has_quorum = 2 * voters().filter(is_up).count() > voters().count();
            let leader = route.leader.filter(is_up).or(voters().find(is_up)).filter(|_| has_quorum);
            route.term += u64::from(std::mem::replace(&mut route.leader, leader) != leader);
        }
    }

    pub fn describe(&self, Group { route, learners }: &Group) -> ShardReport {
        let those = |test: &dyn Fn(&NodeId) -> bool| route.replicas.iter().copied().filter(test).collect();
        let spaces = self.spaces.range(route.range.first..=route.range.last);
        let spaces: Vec<_> = spaces.filter(|_| route.shard != CONTROL_GROUP).collect();
        let load: u64 = spaces.iter().map(|(_, space)| space.load).sum();
        let below = |at: usize| spaces[..at].iter().map(|(_, space)| space.load).sum::<u64>();
        let patience = Policy::default().replace_after;
        let is_new = self.transferred_at.get(&route.shard).is_some_and(|at| self.now < at + FIRST_BEATS);
        let is_heard = |node: &NodeId| {
            self.members.contains_key(node)
                && (!is_new && !self.behind.contains(node) || route.leader == Some(*node))
        };
        let is_unheard = |node: &NodeId| self.unheard.contains(node) && route.leader != Some(*node);
        ShardReport {
            caught_up: those(&|node| is_heard(node) && !is_unheard(node) && !learners.contains_key(node)),
            learners: learners.keys().copied().collect(),
            lost: those(&|node| {
                is_unheard(node)
                    || self.down_since.get(node).is_some_and(|since| self.now >= since + patience)
            }),
            has_order: route.leader.is_some_and(|leader| self.foremen[&leader].has_order(route.shard)),
            bytes: spaces.iter().map(|(_, space)| space.bytes).sum(),
            spaces: spaces.len() as u64,
            load,
            split_at: (1..spaces.len())
                .min_by_key(|&at| below(at).abs_diff(load / 2))
                .map(|at| *spaces[at].0),
            route: route.clone(),
        }
    }

    fn run_node(&mut self, node: NodeId, led: Vec<ShardReport>) {
        let state = |group| led.iter().find(|report| report.route.shard == group).cloned();
        let steps = self.foremen.get_mut(&node).unwrap().steps(self.now, state);
        let (member, stopping) = (self.members.get_mut(&node).unwrap(), self.draining.contains(&node));
        let appetite = self.appetites.get(&node).copied().unwrap_or_default();
        let start_number = self.start_numbers.get(&node).copied().unwrap_or(0);
        let room = self.rooms.get(&node).copied();
        let busy = self.busy.get(&node).copied().unwrap_or(0);
        let strain = match appetite {
            Appetite::Willing => 0,
            Appetite::Sated => self.strains.get(&node).copied().unwrap_or(0),
            Appetite::Overloaded => self.strains.get(&node).copied().unwrap_or(u16::MAX),
        };
        member.tick(self.now, || {
            Activity {
                busy,
                start_number,
                room,
                led,
                stopping,
                remarks: Remarks {
                    own_busy: busy,
                    slack: self.slack,
                    strain,
                    stolen: self.stolen.get(&node).copied().unwrap_or(0),
                    cores: self.cores,
                    stalls: self.stalling.contains(&node),
                    ..Remarks::default()
                },
                ..Activity::default()
            }
            .with_appetite(appetite)
        });
        member.take_actions().into_iter().for_each(|action| self.act(node, action));
        steps.into_iter().for_each(|(group, step)| self.take_step(node, group, step));
    }

    fn take_step(&mut self, leader: NodeId, id: ShardId, step: Step) {
        let Group { route, learners } = self.groups.get_mut(&id).unwrap();
        if let Step::Swap { new, .. } = step
            && (self.now < learners[&new] || !self.members.contains_key(&new))
        {
            return;
        }
        route.generation += u64::from(!matches!(step, Step::Resign(..)));
        match step {
            Step::Resign(heirs, order) => self.take_step(leader, id, Step::Transfer(heirs[0], order)),
            Step::Swap { old, new } => {
                assert!(old != leader && !learners.contains_key(&old));
                route.replicas.retain(|&member| member != old);
                learners.remove(&new);
            }
            Step::Add(node) => {
                self.copies_added += 1;
                route.replicas.push(node);
                let is_endless = self.unreadable.contains(&id);
                learners.insert(node, if is_endless { Millis::MAX } else { self.now + self.copy_time });
            }
            Step::Remove(node) => {
                route.replicas.retain(|&member| member != node);
                learners.remove(&node);
                assert!(route.replicas.len() >= 3);
            }
            Step::Split { at, new_shard } => {
                let range = HashRange { first: at, last: std::mem::replace(&mut route.range.last, at - 1) };
                let child = Group {
                    route: Route { shard: new_shard, range, ..route.clone() },
                    learners: learners.clone(),
                };
                assert!(self.groups.insert(new_shard, child).is_none(), "an id was used again");
            }
            Step::Transfer(to, order) => {
                self.transfers += 1;
                let voters = route.replicas.len() - learners.len();
                self.transfers_among_four += u64::from(id != CONTROL_GROUP && voters == 4);
                self.transferred_at.insert(id, self.now);
                (route.leader, route.term) = (Some(to), route.term + 1);
                self.foremen.get_mut(&leader).unwrap().passed_on(id);
                self.send(leader, to, *order);
            }
        }
    }

    fn act(&mut self, node: NodeId, action: MemberAction) {
        if let MemberAction::Map(change) = &action {
            self.foremen.entry(node).and_modify(|foreman| foreman.on_map(change));
        }
        match action {
            MemberAction::Send(to, message) => self.send(node, to, message),
            MemberAction::Map(change) if change.is_genesis && self.groups.is_empty() => {
                let replicas = change.control.clone().unwrap();
                let control = Route { shard: CONTROL_GROUP, replicas, ..change.routes[0].clone() };
                for route in change.routes.iter().cloned().chain([control]) {
                    self.groups.insert(route.shard, Group { route, learners: BTreeMap::new() });
                }
                self.genesis = change;
            }
            MemberAction::Map(change) if change.is_genesis => assert_eq!(change, self.genesis),
            MemberAction::Stop(reason) => self.stopped.push(reason),
            MemberAction::Answer { answer, .. } => self.answer = Some(answer),
            MemberAction::Drain => drop(self.draining.insert(node)),
            MemberAction::Retired | MemberAction::Fenced | MemberAction::Forked => self.kill(node),
            MemberAction::FindSeed(_) if self.seeds_stay_found => {}
            MemberAction::FindSeed(index) => {
                self.members.get_mut(&node).unwrap().seed_found(index, self.seeds[index].id(), 0);
            }
            MemberAction::Map(_)
            | MemberAction::Badge(_)
            | MemberAction::HangUp(_)
            | MemberAction::Meet(_)
            | MemberAction::Save => {}
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        let (Message::Cluster(message), Some(member)) = (message, self.members.get_mut(&to)) else { return };
        *self.received.entry(to).or_default() += 1;
        match message {
            ClusterMessage::ToController(_) if self.loses_reports && from != to => {}
            ClusterMessage::ToMember(bytes) => {
                *self.sent.entry(from).or_default() += bytes.len();
                member.receive(self.now, from, &bytes);
            }
            ClusterMessage::ToForeman(bytes) => {
                drop(self.foremen.get_mut(&to).unwrap().receive(self.now, from, &bytes, Vec::new))
            }
            ClusterMessage::ToController(bytes) if self.controller() == Some(to) => {
                let mut answer = None;
                self.with_controller(|controller, now, tables| {
                    answer = controller.receive(now, tables, from, &bytes)
                });
                answer.into_iter().for_each(|answer| self.send(to, from, answer));
            }
            ClusterMessage::ToController(_) => {
                self.send(to, from, tidewell_control::redirect(self.controller()))
            }
        }
    }

    fn with_controller(&mut self, work: impl FnOnce(&mut Controller, Millis, &mut MemoryTables)) {
        let Some(leader) = self.controller() else { return };
        let term = self.groups[&CONTROL_GROUP].route.term + 1;
        self.controller.take_if(|(opened_in, _)| *opened_in != term);
        let open = || Controller::open(self.now, &mut self.tables, term, &self.genesis, None, self.policy);
        let mut controller =
            self.controller.take().map_or_else(open, |(_, it)| Ok(Some(it))).unwrap().unwrap();
        work(&mut controller, self.now, &mut self.tables);
        controller.count_orders(&mut self.orders);
        let outgoing = controller.take_outgoing(self.now);
        self.controller = Some((term, controller));
        self.batches += u64::from(!outgoing.is_empty());
        outgoing.into_iter().for_each(|(to, message)| self.send(leader, to, message));
    }
}
