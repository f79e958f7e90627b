//! A store node with one shard, whose writes commit at once, and executors that only answer probes.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_model::cluster::{MapChange, NodeInfo, Role};
use tidewell_model::feed::{Beat, Feed, FeedItem};
use tidewell_model::message::CallId;
use tidewell_model::outbox::Delivery;
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::storage::{
    Footprint, HashRange, MemoryTables, Period, ReadError, Scan, Table, Txn, View,
};
use tidewell_model::watch::Push;
use tidewell_model::{Epoch, Leadership, Message, Millis, Name, NodeId, Now, Seq};
use tidewell_store::{Action, Config, Context, Executors, HttpJob, HttpOrder, Keyring, Output, Shard, serve};

use crate::shorthand::name;

pub const RETENTION: Millis = 60_000;
pub const STORE: NodeId = NodeId(1);
pub const CLIENT: NodeId = NodeId(9);

pub type Answer = Result<Response, Refusal>;

/// Tables that count what is done to them, and cannot read the keys that hold `unreadable`.
#[derive(Clone, Default)]
pub struct Disk {
    /// Once it is set, each state at which the log may end.
    pub cuts: Option<Vec<MemoryTables>>,
    pub tables: MemoryTables,
    pub unreadable: Option<&'static str>,
    /// More such keys, once `scans` has reached the number.
    pub unreadable_later: Option<(usize, &'static str)>,
    pub reads: Cell<usize>,
    pub scans: Cell<usize>,
    pub read_bytes: Cell<usize>,
    pub writes: usize,
    pub written_bytes: usize,
    /// For the change log.
    pub annexes: Vec<Vec<u8>>,
}

pub fn holds(key: &[u8], part: &[u8]) -> bool {
    key.windows(part.len()).any(|window| window == part)
}

impl Disk {
    fn check(&self, key: &[u8]) -> Result<(), ReadError> {
        let later = self.unreadable_later.filter(|it| self.scans.get() >= it.0).map(|it| it.1);
        let is_bad = self.unreadable.into_iter().chain(later).any(|part| holds(key, part.as_bytes()));
        if is_bad { Err(ReadError("bad block".into())) } else { Ok(()) }
    }
}

impl View for Disk {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.reads.set(self.reads.get() + 1);
        self.check(key)?;
        let row = self.tables.get(table, key)?;
        self.read_bytes.update(|it| it + row.as_ref().map_or(0, Bytes::len));
        Ok(row)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.reads.set(self.reads.get() + 1);
        self.scans.set(self.scans.get() + 1);
        let mut checked = Ok(());
        self.tables.scan(scan, &mut |key, row| {
            self.read_bytes.update(|it| it + row.len());
            checked = self.check(key);
            checked.is_ok() && visit(key, row)
        })?;
        checked
    }

    /// As if all were in files, which take a third of their rows.
    fn footprint(&self, scan: Scan<'_>) -> Footprint {
        let mut bytes = 0;
        self.tables.scan(scan, &mut |key, row| (bytes += key.len() + row.len(), true).1).unwrap();
        Footprint { in_memory: 0, in_files: bytes as u64 / 3 }
    }
}

impl Txn for Disk {
    fn annex(&mut self, records: &[u8]) {
        self.annexes.push(records.to_vec());
    }

    fn allow_cut(&mut self) {
        self.cuts.iter_mut().for_each(|cuts| cuts.push(self.tables.clone()));
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.writes += 1;
        self.written_bytes += key.len() + value.len();
        self.tables.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.writes += 1;
        self.written_bytes += key.len();
        self.tables.delete(table, key);
    }

    fn expire(&mut self, period: Period, range: HashRange) {
        self.writes += 1;
        self.tables.expire(period, range);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Warm,
    /// The leader may keep nothing in its cache.
    Uncached,
    /// A new leader takes over before each request.
    Reopened,
}

/// Runs a scenario in each mode: none may change an answer.
pub fn in_every_mode(scenario: impl Fn(&mut World)) {
    for mode in [Mode::Warm, Mode::Uncached, Mode::Reopened] {
        println!("{mode:?}");
        scenario(&mut World::new(mode));
    }
}

pub struct World {
    pub mode: Mode,
    /// For the next leader.
    pub keyring: Keyring,
    pub retention: Millis,
    pub space_bytes: u64,
    pub trigger_bytes: usize,
    pub now: Now,
    pub disk: Disk,
    /// Followers that differ from the leader's disk.
    pub followers: BTreeMap<NodeId, Disk>,
    pub shard: Shard,
    pub executors: Executors,
    pub admission: tidewell_store::Admission,
    /// What each executor answers to a probe. One that is missing is silent.
    pub beats: BTreeMap<NodeId, Beat>,
    pub answers_nudges: bool,
    pub probed: Vec<NodeId>,
    pub route: Route,
    pub feeds: Vec<(NodeId, Feed)>,
    pub replies: BTreeMap<u64, Answer>,
    /// The present leader's deliveries that nobody has carried yet.
    pub under_way: Vec<Delivery>,
    pub http: Vec<HttpJob>,
    /// All but the starts.
    pub http_orders: Vec<HttpOrder>,
    pub rollbacks: Vec<Name>,
    pub proposals: Vec<tidewell_model::settings::Settings>,
    pub pushes: Vec<Push>,
    pub last_delay: Millis,
    pub read_errors: usize,
    fed_through: BTreeMap<(Name, Epoch), Seq>,
    calls: u64,
}

/// Executor 0 is on the store's machine.
pub fn executor(index: usize) -> NodeId {
    NodeId::of(&name(&format!("executor-{index}")))
}

pub fn leadership(term: u64) -> Leadership {
    Leadership::draw(&[term])
}

/// One of the first leadership.
pub fn epoch(number: u64) -> Epoch {
    Epoch { number, leadership: leadership(1) }
}

fn config(mode: Mode, keyring: Keyring) -> Config {
    Config::new(STORE, RETENTION, if mode == Mode::Uncached { 0 } else { 64 << 20 }, keyring)
}

impl World {
    pub fn new(mode: Mode) -> Self {
        Self::with_executors(mode, 2)
    }

    pub fn with_executors(mode: Mode, count: usize) -> Self {
        let (now, disk) = (Now { mono: 5_000, wall: 1_800_000_000_000, ..Now::default() }, Disk::default());
        let (range, replicas) = (HashRange::ALL, vec![STORE, NodeId(2), NodeId(3)]);
        let keyring = Keyring::new(b"first", None);
        let mut world = Self {
            mode,
            keyring,
            retention: RETENTION,
            space_bytes: u64::MAX,
            trigger_bytes: tidewell_model::limits::TRIGGER_BYTES,
            now,
            shard: Shard::open(config(mode, keyring), leadership(1), &Default::default(), range, &disk, now)
                .unwrap(),
            disk,
            followers: BTreeMap::new(),
            executors: Executors::new(STORE, "machine-0".into()),
            admission: Default::default(),
            beats: BTreeMap::new(),
            answers_nudges: true,
            probed: Vec::new(),
            route: Route { shard: 1, range, generation: 1, replicas, term: 1, leader: Some(STORE) },
            feeds: Vec::new(),
            replies: BTreeMap::new(),
            under_way: Vec::new(),
            http: Vec::new(),
            http_orders: Vec::new(),
            rollbacks: Vec::new(),
            proposals: Vec::new(),
            pushes: Vec::new(),
            last_delay: 0,
            read_errors: 0,
            fed_through: BTreeMap::new(),
            calls: 0,
        };
        let mut map = MapChange::default();
        for index in 0..count {
            let (name, machine) = (name(&format!("executor-{index}")), format!("machine-{index}").into());
            let (address, url) = Default::default();
            map.nodes.push(NodeInfo { name, role: Role::Executor, machine, zone: None, address, url });
            world.beats.insert(
                executor(index),
                Beat { boot: 100, busy_permille: 0, queue_wait: 0, draining: false },
            );
        }
        world.executors.on_map(&map);
        world.pass(10);
        world
    }

    pub fn change_leader(&mut self) {
        self.route.term += 1;
        self.reopen();
        self.drive(Shard::end_inherited_leases);
    }

    /// The same leadership, with nothing left in its memory.
    pub fn reopen(&mut self) {
        self.replace_shard();
    }

    /// As the half of a split that keeps its leadership.
    pub fn split_down_to(&mut self, range: HashRange) {
        self.route.range = range;
        let mut heirloom = self.replace_shard();
        self.shard.inherit(&mut heirloom);
        self.drive(Shard::end_inherited_leases);
    }

    pub fn open_another(&self) -> Result<Shard, tidewell_store::CannotLead> {
        Shard::open(
            Config {
                retention: self.retention,
                space_bytes: self.space_bytes,
                trigger_bytes: self.trigger_bytes,
                ..config(self.mode, self.keyring)
            },
            leadership(self.route.term),
            &Default::default(),
            self.route.range,
            &self.disk,
            self.now,
        )
    }

    fn replace_shard(&mut self) -> tidewell_store::Heirloom {
        self.under_way.clear();
        let shard = self.open_another().unwrap();
        let (messages, heirloom) = std::mem::replace(&mut self.shard, shard).close();
        messages.into_iter().for_each(|(to, message)| self.route_message(to, message));
        heirloom
    }

    /// Runs one batch on the shard, and carries out all that it asks for.
    pub fn drive(&mut self, batch: impl FnOnce(&mut Shard, &mut Context<'_>)) {
        let mut out = Output::default();
        let (now, executors, route) = (self.now, &self.executors, &self.route);
        self.admission.update(now.mono);
        let context = &mut Context {
            now,
            txn: &mut self.disk,
            executors,
            admission: &mut self.admission,
            route,
            layers: Default::default(),
            out: &mut out,
        };
        batch(&mut self.shard, context);
        self.shard.close_edits(context);
        self.read_errors += out.read_errors.len();
        for action in out.immediate.into_iter().chain(out.held) {
            match action {
                Action::Send(to, message) => self.route_message(to, message),
                Action::Read(job) => self.route_message(STORE, Message::Reread(Box::new(job))),
                Action::Http(order) => match *order {
                    HttpOrder::Start(job) => self.http.push(*job),
                    order => self.http_orders.push(order),
                },
                Action::Propose(settings) => self.proposals.push(*settings),
                Action::Keep(_) => unreachable!("a lane makes these"),
                Action::ReportRollback(space, _) => self.rollbacks.push(space),
                Action::ReachEra(_, era) => self.route.generation = era.start(),
            }
        }
    }

    fn route_message(&mut self, to: NodeId, message: Message) {
        match message {
            Message::Reply { id, result } => assert!(self.replies.insert(id.number, result).is_none()),
            Message::Reread(job) => {
                let served = serve(*job, self.followers.get(&to).unwrap_or(&self.disk), self.now);
                self.read_errors += usize::from(served.read_error.is_some());
                self.last_delay = served.delay;
                self.route_message(served.to, served.message);
            }
            Message::Feed(feed) => {
                let through = self.fed_through.insert((feed.space.clone(), feed.epoch), feed.through);
                assert_eq!(through.unwrap_or(feed.after), feed.after, "the feed has a gap");
                if feed.nudge && self.answers_nudges && self.beats.contains_key(&to) {
                    let alive = Message::Alive { space: feed.space.clone(), epoch: feed.epoch };
                    self.drive(|shard, context| shard.handle(context, to, alive));
                }
                self.feeds.push((to, feed));
            }
            Message::Push(push) => self.pushes.push(push),
            other => panic!("a shard does not send {other:?}"),
        }
    }

    pub fn pass(&mut self, length: Millis) {
        for _ in 0..length / 10 {
            self.jump(10);
            for node in self.executors.tick(self.now.mono) {
                self.probed.push(node);
                if let Some(&beat) = self.beats.get(&node) {
                    self.executors.on_beat(self.now.mono, node, beat);
                }
            }
            self.drive(|shard, context| shard.tick(context));
        }
    }

    /// Time passes while the store is paused.
    pub fn jump(&mut self, length: Millis) {
        self.now = Now { mono: self.now.mono + length, wall: self.now.wall + length, ..self.now };
        self.now.moment.ms += length;
    }

    pub fn call_id(&mut self) -> CallId {
        self.calls += 1;
        CallId { boot: 7, lane: 0, number: self.calls }
    }

    /// Returns the number under which its reply will be filed.
    pub fn send(&mut self, space: &str, request: Request) -> u64 {
        if self.mode == Mode::Reopened {
            self.reopen();
        }
        let id = self.call_id();
        self.drive(|shard, context| {
            shard.handle(context, CLIENT, Message::Call { id, space: name(space), request, issued: None })
        });
        id.number
    }

    pub fn call(&mut self, space: &str, request: Request) -> Answer {
        let number = self.send(space, request);
        self.replies.remove(&number).expect("an answer at once")
    }

    pub fn take_items(&mut self) -> Vec<FeedItem> {
        self.feeds.drain(..).flat_map(|(_, feed)| feed.items).collect()
    }

    /// Those of all periods.
    pub fn aging_keys(&self, space: &str, tag: char) -> Vec<(Table, Bytes)> {
        let periods = self.disk.tables.periods().into_iter().map(Table::Period);
        periods.chain([Table::History]).flat_map(|table| self.keys(table, space, tag)).collect()
    }

    /// The keys of a space's rows of one family.
    pub fn keys(&self, table: Table, space: &str, tag: char) -> Vec<(Table, Bytes)> {
        let prefix = format!("{space}\0{tag}");
        let keys = self.disk.tables.0.keys();
        keys.filter(|(of, key)| *of == table && key[8..].starts_with(prefix.as_bytes())).cloned().collect()
    }
}
