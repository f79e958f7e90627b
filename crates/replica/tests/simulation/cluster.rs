//! Nodes, their disks and the network between them, in simulated time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::version::{FIRST, Version};
use tidewell_model::{BootId, Millis, NodeId, ShardId};
use tidewell_replica::memory::{MemoryEngine, MemoryLog};
use tidewell_replica::{
    Claim, Clocks, Config, Engine, EngineWrite, GroupStatus, Marker, Ousted, Referees, Replicas, Role,
};

use crate::history::{History, Op};

pub const STEP_MS: Millis = 10;
const MAP_INTERVAL_MS: Millis = 500;
const EPOCH: Millis = 1 << 40;

#[derive(Clone, Default)]
pub struct Disk {
    pub log: MemoryLog,
    pub engine: MemoryEngine,
    /// The node's saved copy of the cluster's map.
    pub map: Vec<Route>,
}

impl Disk {
    pub fn duplicate(&self) -> Self {
        Self { log: self.log.duplicate(), engine: self.engine.duplicate(), map: self.map.clone() }
    }
}

#[derive(Default)]
pub struct Node {
    pub disk: Disk,
    pub core: Option<Replicas<MemoryEngine, Op>>,
    pub paused_until: Millis,
    pub disk_is_stuck: bool,
    /// How far its wall clock is ahead.
    pub clock_error_ms: i64,
    pub referees: Referees,
    /// See [`Clocks::unchecked_from`].
    pub unchecked_from: Millis,
    /// Each sync takes up to this much longer.
    pub max_disk_delay_ms: Millis,
    /// And always this much.
    pub least_disk_delay_ms: Millis,
    /// When each log batch will be synced.
    syncs: VecDeque<(Millis, u64)>,
    flush_ends: Option<Millis>,
    inbox: Vec<(usize, Bytes)>,
}

/// A process that stands still, with its machine.
pub struct Stalled(Node, Marker);

#[derive(Clone, Copy, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The share of messages that are held up for seconds.
    pub straggling: f64,
    pub max_delay_ms: Millis,
    pub max_sync_ms: Millis,
}

pub type Tamper = Box<dyn FnMut(&mut Bytes)>;

pub struct Cluster {
    pub now: Millis,
    pub rng: ChaCha8Rng,
    pub nodes: Vec<Node>,
    /// In each machine's memory.
    pub markers: Vec<Marker>,
    /// While set, a crash ends only the process. Otherwise it is a loss of power.
    pub has_power: bool,
    pub weather: Weather,
    version: Version,
    /// From and to.
    pub cuts: BTreeSet<(usize, usize)>,
    /// While set, envelopes collect here, by sender and receiver, instead of travelling.
    pub parked: Option<Vec<(usize, usize, Bytes)>>,
    pub history: History,
    /// What the next writes assume about the time. The true origin is 0.
    pub claim: Option<Claim>,
    /// While set, the map changes and spreads only when a test says so.
    pub map_lags: bool,
    /// What the control group has been told.
    map: BTreeMap<ShardId, Route>,
    pub tune: fn(&mut Config),
    /// Sees every message on its way.
    pub tamper: Option<Tamper>,
    pub bytes_sent: usize,
    pub messages_sent: usize,
    pub log_batches: usize,
    pub flushes: usize,
    /// The processes that had to stop. Each was started again at once.
    pub ousted: Vec<(usize, Ousted)>,
    /// While set, a process may be ousted only if another of its node has had as high a start number.
    pub knows_all_starts: bool,
    /// The last start number of each process that has crashed or stalled.
    start_numbers: BTreeMap<(usize, BootId), u64>,
    founded: Vec<(ShardId, HashRange, Vec<NodeId>)>,
    /// The newest that any node has shown.
    routes: BTreeMap<ShardId, Route>,
    in_flight: BTreeMap<(Millis, usize), (usize, usize, Bytes)>,
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u64)
}

impl Cluster {
    /// Founds shards 1, 2, … of equal ranges on the first three nodes.
    pub fn new(seed: u64, nodes: usize, shards: u64, tune: fn(&mut Config)) -> Self {
        let mut cluster = Self::unfounded(seed, nodes, shards, tune);
        (0..nodes).for_each(|node| cluster.found(node));
        cluster.await_that("founding", |cluster| cluster.is_whole());
        cluster.publish_map();
        cluster
    }

    pub fn unfounded(seed: u64, nodes: usize, shards: u64, tune: fn(&mut Config)) -> Self {
        let (width, copies) = (u64::MAX / shards, nodes.min(3));
        let founding = |n: u64| {
            let last = if n + 1 == shards { u64::MAX } else { (n + 1) * width - 1 };
            let members = (0..copies).map(|copy| id((n as usize + copy) % copies)).collect();
            (n + 1, HashRange { first: n * width, last }, members)
        };
        let mut cluster = Self {
            now: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
            nodes: (0..nodes).map(|_| Node::default()).collect(),
            markers: (0..nodes).map(|_| Marker::default()).collect(),
            has_power: false,
            weather: Weather::default(),
            version: FIRST,
            cuts: BTreeSet::new(),
            parked: None,
            history: History::default(),
            claim: None,
            map_lags: false,
            map: BTreeMap::new(),
            tune,
            tamper: None,
            bytes_sent: 0,
            messages_sent: 0,
            log_batches: 0,
            flushes: 0,
            ousted: Vec::new(),
            knows_all_starts: false,
            start_numbers: BTreeMap::new(),
            founded: (0..shards).map(founding).collect(),
            routes: BTreeMap::new(),
            in_flight: BTreeMap::new(),
        };
        (0..nodes).for_each(|node| cluster.start(node));
        cluster
    }

    pub fn start(&mut self, node: usize) {
        if self.nodes[node].core.is_none() {
            let mut config = Config::new(id(node), self.rng.random(), self.rng.random());
            config.marker = self.markers[node].clone();
            (self.tune)(&mut config);
            let disk = self.nodes[node].disk.clone();
            let mut core =
                Replicas::open(config, Arc::new(disk.log.clone()), disk.engine.clone(), self.now).unwrap();
            disk.map.iter().for_each(|route| core.note_route(route));
            core.note_version(self.version);
            let others = (0..self.nodes.len()).filter(|&it| it != node);
            let machines = Arc::new(others.clone().map(|it| (id(it), it.to_string().into())).collect());
            let referees = Referees {
                machines,
                at_hand: others.map(id).collect(),
                needed: (self.nodes.len() - 1) / 2,
                are_too_few: false,
            };
            self.nodes[node] = Node { disk, core: Some(core), referees, ..Node::default() };
        }
    }

    pub fn set_version(&mut self, version: Version) {
        self.version = version;
        self.nodes.iter_mut().flat_map(|node| &mut node.core).for_each(|core| core.note_version(version));
    }

    pub fn found(&mut self, node: usize) {
        for (group, range, members) in self.founded.clone() {
            self.core(node).found(group, range, &members);
        }
    }

    /// Some of what was not synced may have reached the disk all the same.
    pub fn crash(&mut self, node: usize) {
        tracing::info!(node, self.now, "crash");
        let Node { disk, syncs, .. } = self.take_process(node);
        if let Some(&(_, token)) = syncs.get(self.rng.random_range(0..=2 * syncs.len())) {
            disk.log.sync(token);
        }
        if self.rng.random_bool(0.2) {
            disk.engine.flush();
        }
        disk.log.crash();
        disk.engine.crash();
        self.nodes[node].disk = disk;
        if !self.has_power {
            self.markers[node] = Marker::default();
        }
    }

    pub fn restart(&mut self, node: usize) {
        self.crash(node);
        self.start(node);
    }

    pub fn restart_with(&mut self, node: usize, disk: Disk) {
        self.crash(node);
        self.nodes[node].disk = disk;
        self.start(node);
    }

    /// As a store does that gives up its state.
    pub fn restart_without_rows(&mut self, node: usize) {
        self.crash(node);
        let old = std::mem::take(&mut self.nodes[node].disk.engine);
        let engine = &mut self.nodes[node].disk.engine;
        for (group, record) in &tidewell_replica::records_without_rows(old.records().unwrap()) {
            engine.write(&[EngineWrite::Record { group: *group, record }]).unwrap();
        }
        engine.flush();
        self.start(node);
    }

    /// Leaves the node's name to an empty machine.
    pub fn stall(&mut self, node: usize) -> Stalled {
        Stalled(self.take_process(node), std::mem::take(&mut self.markers[node]))
    }

    fn take_process(&mut self, node: usize) -> Node {
        self.learn_routes();
        let process = std::mem::take(&mut self.nodes[node]);
        self.start_numbers.extend(process.core.iter().map(|core| ((node, core.boot()), core.start_number())));
        process
    }

    pub fn wake(&mut self, node: usize, Stalled(process, marker): Stalled) {
        (self.nodes[node], self.markers[node]) = (process, marker);
    }

    pub fn isolate(&mut self, node: usize) {
        self.cuts.extend((0..self.nodes.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    pub fn core(&mut self, node: usize) -> &mut Replicas<MemoryEngine, Op> {
        self.nodes[node].core.as_mut().expect("the node is up")
    }

    pub fn status(&self, node: usize, group: ShardId) -> Option<GroupStatus> {
        self.nodes[node].core.as_ref()?.status().into_iter().find(|status| status.group == group)
    }

    pub fn role(&self, node: usize, group: ShardId) -> Option<Role> {
        self.status(node, group).map(|status| status.role)
    }

    /// The node that serves the group in the highest term.
    pub fn leader(&mut self, group: ShardId) -> Option<usize> {
        let terms = self.nodes.iter_mut().map(|node| Some(node.core.as_mut()?.leader(group)?.term()));
        terms.zip(0..).filter(|(term, _)| term.is_some()).max().map(|(_, node)| node)
    }

    pub fn learn_routes(&mut self) -> Vec<Route> {
        for route in self.nodes.iter().filter_map(|node| node.core.as_ref()).flat_map(|core| core.routes()) {
            if self.routes.get(&route.shard).is_none_or(|known| known.generation < route.generation) {
                self.routes.insert(route.shard, route);
            }
        }
        self.routes.values().cloned().collect()
    }

    /// Does what the control group would, for the nodes that are up.
    pub fn publish_map(&mut self) {
        self.learn_routes();
        self.map = self.routes.clone();
        (0..self.nodes.len()).for_each(|node| self.fetch_map(node));
    }

    /// The map learns of the groups that one node leads.
    pub fn report(&mut self, node: usize) {
        let routes = self.nodes[node].core.iter().flat_map(|core| core.routes());
        for route in routes.filter(|route| route.leader == Some(id(node))) {
            if self.map.get(&route.shard).is_none_or(|known| known.generation < route.generation) {
                self.map.insert(route.shard, route);
            }
        }
    }

    pub fn fetch_map(&mut self, node: usize) {
        if let Node { core: Some(core), disk, .. } = &mut self.nodes[node] {
            disk.map = self.map.values().cloned().collect();
            disk.map.iter().for_each(|route| core.note_route(route));
            core.note_map_is_current();
        }
    }

    /// What a store's readiness rests on.
    pub fn has_rejoined(&mut self, node: usize) -> bool {
        self.fetch_map(node);
        self.nodes[node].core.as_ref().is_some_and(|core| core.agrees_with_map())
    }

    /// Every group is served, with all of its members caught up as voters, and there is no other copy.
    pub fn is_whole(&mut self) -> bool {
        let (routes, founded) = (self.learn_routes(), self.founded.len());
        let all: Vec<_> =
            self.nodes.iter().filter_map(|node| node.core.as_ref()).flat_map(|it| it.status()).collect();
        let is_whole = |route: &Route| {
            let copies = || all.iter().filter(|status| status.group == route.shard);
            let Some(leader) = copies().find(|status| status.role == Role::Leader) else { return false };
            self.leader(route.shard).is_some()
                && leader.copies.iter().all(|copy| copy.voter && copy.caught_up)
                && copies().count() == route.replicas.len()
                && copies()
                    .all(|copy| copy.role != Role::Recovering && copy.applied_index == leader.applied_index)
        };
        routes.len() >= founded
            && all.iter().all(|status| routes.iter().any(|route| route.shard == status.group))
            && routes.iter().all(is_whole)
    }

    pub fn run(&mut self, span: Millis) {
        (0..span / STEP_MS).for_each(|_| self.step());
    }

    /// Returns how long it took.
    pub fn await_that(&mut self, what: &str, mut holds: impl FnMut(&mut Self) -> bool) -> Millis {
        let start = self.now;
        while !holds(self) {
            if self.now - start > 300_000 {
                let cores =
                    self.nodes.iter().enumerate().filter_map(|(at, node)| Some((at, node.core.as_ref()?)));
                let lines = cores
                    .flat_map(|(at, it)| it.status().into_iter().map(move |it| format!("{at}: {it:?}\n")));
                panic!("waited in vain for {what}:\n{}", lines.collect::<String>());
            }
            self.run(STEP_MS * (1 + (self.now - start) / 2_000));
        }
        self.now - start
    }

    pub fn step(&mut self) {
        self.now += STEP_MS;
        if !self.map_lags && self.now.is_multiple_of(MAP_INTERVAL_MS) {
            self.publish_map();
        }
        while let Some(due) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (from, to, bytes) = due.remove();
            if self.nodes[to].core.is_some() {
                self.nodes[to].inbox.push((from, bytes));
            }
        }
        (0..self.nodes.len()).for_each(|node| self.drive(node));
    }

    fn drive(&mut self, at: usize) {
        let (now, node) = (self.now, &mut self.nodes[at]);
        let Some(core) = node.core.as_mut().filter(|_| now >= node.paused_until) else { return };
        let _span = tracing::info_span!("node", at, now).entered();
        let number = core.start_number();
        core.tick(now);
        core.set_clocks(
            Clocks {
                steady: EPOCH + now,
                origin: node.clock_error_ms,
                unchecked_from: node.unchecked_from,
                latest: node.clock_error_ms,
            },
            node.referees.clone(),
        );
        node.inbox.drain(..).for_each(|(from, bytes)| core.receive(id(from), bytes));
        while let Some((_, token)) = node.syncs.pop_front_if(|(due, _)| *due <= now && !node.disk_is_stuck) {
            node.disk.log.sync(token);
            core.log_synced(token);
        }
        if node.flush_ends.take_if(|due| *due <= now).is_some() {
            node.disk.engine.flush();
            core.engine_flushed();
        }
        if let Some(reason) = core.ousted() {
            let has_rival = self
                .start_numbers
                .iter()
                .any(|(&(node, boot), &theirs)| node == at && boot != core.boot() && theirs >= number);
            assert!(has_rival || !self.knows_all_starts, "node {at} is ousted without cause: {reason}");
            self.ousted.push((at, reason));
            let had_power = std::mem::replace(&mut self.has_power, true);
            self.restart(at);
            return self.has_power = had_power;
        }
        let (mut messages, mut flushes) = (Vec::new(), 0);
        while core.needs_flush() {
            flushes += 1;
            assert!(flushes < 1_000, "node {at} never runs out of work");
            let output = core.flush().unwrap();
            messages.extend(output.messages);
            output.events.into_iter().for_each(|event| self.history.observe(event));
            if let Some(batch) = output.log {
                self.log_batches += 1;
                let delay = self.rng.random_range(0..=self.weather.max_sync_ms + node.max_disk_delay_ms);
                node.syncs.push_back((now + node.least_disk_delay_ms + delay, batch.token));
                node.disk.log.write(batch);
            }
            output
                .snapshot_jobs
                .into_iter()
                .filter_map(|job| job.run())
                .for_each(|read| core.chunk_read(read));
            if output.flush_engine {
                self.flushes += 1;
                node.flush_ends = Some(now + self.rng.random_range(0..=5 * self.weather.max_sync_ms));
            }
        }
        messages.into_iter().for_each(|(to, bytes)| self.send(at, to.0 as usize, bytes));
    }

    fn send(&mut self, from: usize, to: usize, mut bytes: Bytes) {
        if let Some(parked) = &mut self.parked {
            return parked.push((from, to, bytes));
        }
        self.bytes_sent += bytes.len();
        if let Some(tamper) = &mut self.tamper {
            tamper(&mut bytes);
        }
        for _ in 0..1 + usize::from(self.rng.random_bool(self.weather.duplication)) {
            self.messages_sent += 1;
            if to < self.nodes.len()
                && !self.cuts.contains(&(from, to))
                && !self.rng.random_bool(self.weather.loss)
            {
                let most = if self.rng.random_bool(self.weather.straggling) {
                    6_000
                } else {
                    self.weather.max_delay_ms
                };
                let due = self.now + self.rng.random_range(0..=most);
                self.in_flight.insert((due, self.messages_sent), (from, to, bytes.clone()));
            }
        }
    }
}
