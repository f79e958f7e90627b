//! One store and two executors, a millisecond at a time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_executor::testing::{ScriptedRunner, VISITS};
use tidewell_executor::{Config, Executor, Stats};
use tidewell_model::budget::Budget;
use tidewell_model::cluster::{MapChange, NodeInfo, Role};
use tidewell_model::era::{Era, FORCED_LEAP};
use tidewell_model::feed::Beat;
use tidewell_model::load::{Load, Loaded, Page};
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, MemoryTables};
use tidewell_model::subscription::Results;
use tidewell_model::{Leadership, Message, Millis, Name, NodeId, Now};
use tidewell_store::{Action, Context, Courier, Executors, Output, Shard, serve};

use crate::language::{Library, name};
use crate::metered::{BadBlock, Metered};
use crate::oracle::History;

pub const STORE: NodeId = NodeId(1);
pub const CLIENT: NodeId = NodeId(2);
const PATIENCE: Millis = 300_000;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub executor: Config,
    /// How many runs can exist at once.
    pub room: usize,
    pub steps_per_ms: usize,
    pub max_delay: Millis,
    /// The chance that a message is lost, and that it is doubled.
    pub loss: f64,
    /// The chance that a page, or a batch of answers, is cut short.
    pub short_pages: f64,
    pub space_bytes: u64,
    pub wave_bytes: usize,
    /// What the executors' beats say.
    pub busy_permille: u16,
}

impl Default for Setup {
    fn default() -> Self {
        let executor = Config::new(0, 0);
        Self {
            seed: 0,
            executor,
            room: 256,
            steps_per_ms: 20,
            max_delay: 1,
            loss: 0.0,
            short_pages: 0.0,
            space_bytes: u64::MAX,
            wave_bytes: 32 << 20,
            busy_permille: 100,
        }
    }
}

pub struct Node {
    pub id: NodeId,
    pub boot: u64,
    pub executor: Executor<ScriptedRunner>,
    pub budget: Budget,
    pub paused_until: Millis,
    /// Other threads end one of them each millisecond, in any order.
    pub errands: Vec<tidewell_executor::Errand>,
    pub draining: bool,
}

/// Says how long a message is held back, beyond the wire's delay. `None` drops it.
pub type Filter = Box<dyn FnMut(&mut Message) -> Option<Millis>>;

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
enum Arrival {
    Message { from: NodeId, to: NodeId, message: Message },
    Read(Box<tidewell_model::message::ReadJob>),
}

pub struct World {
    pub setup: Setup,
    pub rng: ChaCha8Rng,
    pub now: Millis,
    pub library: Rc<Library>,
    pub history: History,
    pub nodes: Vec<Node>,
    pub filter: Filter,
    /// The answers that the client has had, by the number of its call.
    pub answers: BTreeMap<u64, Result<Response, Refusal>>,
    pub results: Vec<Results>,
    pub calls: u64,
    pub tables: MemoryTables,
    pub bad_block: Option<BadBlock>,
    /// The most bytes that the store has written in one step.
    pub most_written: usize,
    /// Likewise, the most rows that it has read.
    pub most_read: usize,
    /// The most readers and rows of indexes that one step of an executor has visited for its changes.
    pub most_visited: usize,
    pub generation: u64,
    term: u64,
    pub rollbacks: Vec<Name>,
    pub is_disk_nearly_full: bool,
    shard: Shard,
    courier: Courier,
    executors: Executors,
    admission: tidewell_store::Admission,
    wire: BTreeMap<(Millis, u64), Arrival>,
    sent: u64,
}

fn route() -> Route {
    Route {
        shard: 1,
        range: HashRange::ALL,
        generation: 1,
        replicas: vec![STORE],
        term: 1,
        leader: Some(STORE),
    }
}

pub fn clock(now: Millis) -> Now {
    Now { mono: now, wall: 1_800_000_000_000 + now, ..Now::default() }
}

fn store_config(setup: &Setup) -> tidewell_store::Config {
    let keyring = tidewell_store::Keyring::new(b"secret", None);
    let config = tidewell_store::Config::new(STORE, 86_400_000, 64 << 20, keyring);
    tidewell_store::Config { space_bytes: setup.space_bytes, wave_bytes: setup.wave_bytes, ..config }
}

fn open_shard(setup: &Setup, tables: &MemoryTables, term: u64, now: Millis) -> Shard {
    Shard::open(
        store_config(setup),
        Leadership::draw(&[term]),
        &Default::default(),
        HashRange::ALL,
        tables,
        clock(now),
    )
    .unwrap()
}

/// It takes the one shard for 256, so that a filter can cut one target off.
fn courier(setup: &Setup) -> Courier {
    let part =
        |top: u64| Route { range: HashRange { first: top << 56, last: (top << 56) | (!0 >> 8) }, ..route() };
    let mut courier = Courier::new(1, &store_config(setup));
    courier.on_map(&MapChange { routes: (0..256).map(part).collect(), ..MapChange::default() });
    courier
}

fn metering<T>(most_visited: &mut usize, step: impl FnOnce() -> T) -> T {
    VISITS.set(0);
    let outcome = step();
    *most_visited = VISITS.get().max(*most_visited);
    outcome
}

fn shorten<T>(page: &mut Page<T>) {
    page.more |= page.items.len() > 1;
    page.items.truncate(1);
}

/// The documents that a message asks to load.
pub fn loads_in(message: &Message) -> impl Iterator<Item = &str> {
    let loads = match message {
        Message::Call { request: Request::Load(batch), .. } => &batch.loads[..],
        _ => &[],
    };
    loads.iter().filter_map(|load| if let Load::Doc(id) = load { Some(id.as_str()) } else { None })
}

impl Default for World {
    fn default() -> Self {
        Self::new(Setup::default())
    }
}

impl World {
    pub fn new(setup: Setup) -> Self {
        let tables = MemoryTables::default();
        let mut world = Self {
            rng: ChaCha8Rng::seed_from_u64(setup.seed),
            shard: open_shard(&setup, &tables, 1, 0),
            is_disk_nearly_full: false,
            courier: courier(&setup),
            now: 0,
            library: Rc::default(),
            history: History::new(setup.space_bytes < u64::MAX),
            setup,
            nodes: Vec::new(),
            filter: Box::new(|_| Some(0)),
            answers: BTreeMap::new(),
            results: Vec::new(),
            calls: 0,
            tables,
            bad_block: None,
            most_written: 0,
            most_read: 0,
            most_visited: 0,
            generation: route().generation,
            term: 1,
            rollbacks: Vec::new(),
            executors: Executors::new(STORE, "store".into()),
            admission: Default::default(),
            wire: BTreeMap::new(),
            sent: 0,
        };
        let mut map = MapChange::default();
        for node in ["one", "two"] {
            let (machine, address, url) = (node.into(), "".into(), "".into());
            let info = NodeInfo { name: name(node), role: Role::Executor, machine, zone: None, address, url };
            let node = world.boot(info.id());
            world.nodes.push(node);
            map.nodes.push(info);
        }
        world.executors.on_map(&map);
        world.run_for(50);
        world
    }

    fn boot(&mut self, id: NodeId) -> Node {
        let boot = self.rng.random();
        let runner = ScriptedRunner::new(self.setup.room, self.library.script(true));
        let budget = Budget::new(self.setup.executor.budget.bytes());
        let mut executor =
            Executor::new(Config { boot, budget: budget.clone(), ..self.setup.executor.clone() }, runner);
        executor.learn(&route());
        Node { id, boot, executor, budget, paused_until: 0, errands: Vec::new(), draining: false }
    }

    pub fn restart_executor(&mut self, index: usize) {
        self.nodes[index] = self.boot(self.nodes[index].id);
    }

    pub fn finalize(&mut self) {
        self.with_shard(|shard, context| shard.raise_version(context, tidewell_model::version::SIXTH));
    }

    pub fn change_leader(&mut self) {
        self.term += 1;
        self.attend_to_courier();
        self.courier.abandon(HashRange::ALL);
        let old =
            std::mem::replace(&mut self.shard, open_shard(&self.setup, &self.tables, self.term, self.now));
        old.close().0.into_iter().for_each(|(to, message)| self.send(STORE, to, message, 0));
        self.with_shard(Shard::end_inherited_leases);
    }

    /// A takeover by a survivor that has one space's rows only as they were in `old`.
    pub fn lose_commits(&mut self, space: &str, old: &MemoryTables) {
        self.generation += FORCED_LEAP;
        self.wire.clear();
        self.restore(space, old);
    }

    /// As [`World::restore`], on stores that cannot tell that from a loss of power.
    pub fn restore_in_new_era(&mut self, space: &str, old: &MemoryTables) {
        self.generation = Era::after(self.generation).start();
        self.restore(space, old);
    }

    /// One space's rows come back as they were in `old`, and no store knows. Messages under way still arrive.
    pub fn restore(&mut self, space: &str, old: &MemoryTables) {
        let prefix = [&name(space).space_hash().to_be_bytes(), space.as_bytes(), &[0]].concat();
        let rows = |tables: &MemoryTables, of_space: bool| {
            tables
                .0
                .clone()
                .into_iter()
                .filter(|((_, key), _)| key.starts_with(&prefix) == of_space)
                .collect::<Vec<_>>()
        };
        self.tables =
            MemoryTables([rows(&self.tables, false), rows(old, true)].concat().into_iter().collect());
        self.change_leader();
    }

    pub fn total(&self, stat: impl Fn(Stats) -> u64) -> u64 {
        self.nodes.iter().map(|node| stat(node.executor.stats())).sum()
    }

    /// Keeps the messages of a kind that are sent from now on, until the filter is replaced.
    pub fn record(&mut self, is_wanted: impl Fn(&Message) -> bool + 'static) -> Rc<RefCell<Vec<Message>>> {
        let record = Rc::new(RefCell::new(Vec::new()));
        let (kept, mut filter) = (record.clone(), std::mem::replace(&mut self.filter, Box::new(|_| None)));
        self.filter = Box::new(move |message| {
            kept.borrow_mut().extend(is_wanted(message).then(|| message.clone()));
            filter(message)
        });
        record
    }

    pub fn run_for(&mut self, time: Millis) {
        (0..time).for_each(|_| self.step());
    }

    #[track_caller]
    pub fn run_until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + PATIENCE;
        while !done(self) {
            assert!(self.now < deadline, "seed {}: waited in vain until {what}", self.setup.seed);
            self.step();
        }
    }

    pub fn step(&mut self) {
        self.now += 1;
        self.history.now = self.now;
        self.deliver_due();
        let ticks = self.now.is_multiple_of(10);
        if ticks {
            self.executors
                .tick(self.now)
                .into_iter()
                .for_each(|node| self.send(STORE, node, Message::Probe, 0));
            if self.is_disk_nearly_full {
                self.shard.on_nearly_full_disk(self.now);
            }
            self.with_shard(Shard::tick);
            self.courier.tick(self.now);
        }
        self.attend_to_courier();
        self.with_courier(Shard::send_backlog);
        self.with_courier(Shard::dispatch);
        self.attend_to_courier();
        for index in 0..self.nodes.len() {
            let (node, now) = (&mut self.nodes[index], clock(self.now));
            if node.paused_until > self.now {
                continue;
            }
            if ticks {
                node.executor.tick(now);
            }
            if !node.errands.is_empty() {
                let reads_nothing: tidewell_model::near::IfQuick =
                    Box::new(|_| unreachable!("no leader is near"));
                let errand = node.errands.swap_remove(self.rng.random_range(0..node.errands.len()));
                node.executor.on_errand(
                    now,
                    errand.run(&mut ScriptedRunner::new(1, self.library.script(true)), &reads_nothing),
                );
            }
            (0..self.setup.steps_per_ms)
                .all(|_| metering(&mut self.most_visited, || node.executor.work(now)));
            node.errands.append(&mut node.executor.take_errands());
            let (from, outgoing) = (node.id, node.executor.flush(now).collect::<Vec<_>>());
            outgoing.into_iter().for_each(|(to, message)| self.send(from, to, message, 0));
        }
    }

    fn deliver_due(&mut self) {
        while let Some(entry) = self.wire.first_entry().filter(|entry| entry.key().0 <= self.now) {
            match entry.remove() {
                Arrival::Message { from, to, message } => self.deliver(from, to, message),
                Arrival::Read(job) => {
                    let (tables, bad_block) = (&mut self.tables, self.bad_block.as_ref());
                    let view = Metered { tables, bad_block, bytes: 0, read: 0.into() };
                    let mut served = serve(*job, &view, clock(self.now));
                    self.shorten_pages(&mut served.message);
                    self.send(STORE, served.to, served.message, served.delay);
                }
            }
        }
    }

    pub fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        let now = self.now;
        match (self.nodes.iter_mut().find(|node| node.id == to), message) {
            (Some(node), message) if node.paused_until > now => {
                let at = node.paused_until;
                self.schedule(at, Arrival::Message { from, to, message });
            }
            (Some(node), Message::Probe) => {
                let busy_permille = self.setup.busy_permille;
                let beat = Beat { boot: node.boot, busy_permille, queue_wait: 0, draining: node.draining };
                self.send(to, STORE, Message::Beat(beat), 0);
            }
            (Some(node), message) => {
                metering(&mut self.most_visited, || node.executor.receive(clock(now), from, message))
            }
            (None, Message::Beat(beat)) => self.executors.on_beat(now, from, beat),
            (None, Message::Reply { id, result }) => self.courier.on_reply(now, id, result),
            (None, message) => {
                self.history.note_request(&message);
                self.with_shard(|shard, context| shard.handle(context, from, message));
            }
        }
    }

    fn attend_to_courier(&mut self) {
        for (delivery, acknowledgement) in self.courier.take_acknowledged(self.now) {
            self.shard.on_acknowledged(self.now, delivery, acknowledgement);
        }
        Vec::from_iter(self.courier.take_calls())
            .into_iter()
            .for_each(|(_, to, call)| self.send(STORE, to, call, 0));
    }

    /// The memory of the effects that are under way.
    pub fn carried_bytes(&self) -> usize {
        self.courier.weight()
    }

    fn with_shard(&mut self, act: impl FnOnce(&mut Shard, &mut Context<'_>)) {
        self.with_courier(|shard, context, _| act(shard, context));
    }

    fn with_courier(&mut self, act: impl FnOnce(&mut Shard, &mut Context<'_>, &mut Courier)) {
        let (mut out, route) = (Output::default(), Route { generation: self.generation, ..route() });
        let (now, executors) = (clock(self.now), &self.executors);
        self.admission.update(now.mono);
        let mut txn = Metered {
            tables: &mut self.tables,
            bad_block: self.bad_block.as_ref(),
            bytes: 0,
            read: 0.into(),
        };
        let context = &mut Context {
            now,
            txn: &mut txn,
            executors,
            admission: &mut self.admission,
            route: &route,
            layers: Default::default(),
            out: &mut out,
        };
        act(&mut self.shard, context, &mut self.courier);
        self.shard.close_edits(context);
        self.most_written = self.most_written.max(txn.bytes);
        self.most_read = self.most_read.max(txn.read.get());
        for action in out.immediate.into_iter().chain(out.held) {
            match action {
                Action::Send(to, message) => self.send(STORE, to, message, 0),
                Action::Read(job) => {
                    let at = self.now + self.rng.random_range(0..self.setup.max_delay);
                    self.schedule(at, Arrival::Read(Box::new(job)));
                }
                Action::ReportRollback(space, _) => self.rollbacks.push(space),
                Action::Keep(_) => unreachable!("a lane makes these"),
                Action::Propose(_) => unreachable!("no release is lost"),
                Action::Http(_) => unreachable!("no program makes a request"),
                Action::ReachEra(..) => unreachable!("no backup is restored"),
            }
        }
    }

    fn send(&mut self, from: NodeId, to: NodeId, mut message: Message, delay: Millis) {
        self.history.note_answer(to, &message);
        self.history.note_cut(&message);
        if let (CLIENT, Message::Reply { id, result }) = (to, &message) {
            self.answers.insert(id.number, result.clone());
            return;
        } else if let Message::Results(push) = message {
            return self.results.push(*push);
        }
        let Some(held) = (self.filter)(&mut message).filter(|_| !self.rng.random_bool(self.setup.loss))
        else {
            return;
        };
        if self.rng.random_bool(self.setup.loss) {
            let at = self.now + delay + self.rng.random_range(1..=20 * self.setup.max_delay);
            self.schedule(at, Arrival::Message { from, to, message: message.clone() });
        }
        let at = self.now + delay + held + self.rng.random_range(1..=self.setup.max_delay);
        self.schedule(at, Arrival::Message { from, to, message });
    }

    fn schedule(&mut self, at: Millis, arrival: Arrival) {
        self.sent += 1;
        self.wire.insert((at, self.sent), arrival);
    }

    fn shorten_pages(&mut self, message: &mut Message) {
        let Message::Reply { result: Ok(Response::Loaded(reply)), .. } = message else { return };
        if self.rng.random_bool(self.setup.short_pages / 2.0) {
            reply.loaded.truncate(self.rng.random_range(1..=reply.loaded.len()));
        }
        for loaded in reply.loaded.iter_mut().filter(|_| self.rng.random_bool(self.setup.short_pages)) {
            match loaded {
                Loaded::Range(page) => shorten(page),
                Loaded::Programs(page) => shorten(page),
                Loaded::Graph(page) => shorten(page),
                Loaded::Changes(page) => shorten(page),
                Loaded::Events(page) => shorten(page),
                Loaded::Doc(_)
                | Loaded::Code(_)
                | Loaded::Seed(_)
                | Loaded::LikelyReads(_)
                | Loaded::Senders(_)
                | Loaded::Unreadable
                | Loaded::Unavailable => {}
            }
        }
    }
}
