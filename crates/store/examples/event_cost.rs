//! Measures what a shard's rules cost for one event of the main workload, without an engine, a log or a network.
//!
//! It plays one lane: keyed posts to spaces drawn by Zipf, a holder that answers each event with a wave, and effects
//! between those spaces. Every run makes the same calls, so only the time varies. To count instructions, run it under
//! `valgrind --tool=callgrind --toggle-collect='*measured*'` with a smaller number of events as its argument.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::cluster::{MapChange, NodeInfo, Role};
use tidewell_model::event::Event;
use tidewell_model::feed::{Beat, Feed, FeedItem};
use tidewell_model::hops::Hops;
use tidewell_model::message::CallId;
use tidewell_model::outbox::{Effect, Letter};
use tidewell_model::program::{Code, Manifest};
use tidewell_model::request::{CodeRef, Request};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, Txn, View};
use tidewell_model::trace::Detail;
use tidewell_model::version::Versions;
use tidewell_model::wave::{DerivedUpdate, Handled, ReadSet, Wave, Write};
use tidewell_model::{CodeHash, DocId, HashMap, Json, Leadership, Message, Name, NodeId, Now};
use tidewell_store::{Action, Admission, Config, Context, Courier, Executors, Keyring, Output, Shard};

const SPACES: usize = 750;
const PROGRAMS: u32 = 30;
const POSTS_PER_ROUND: u64 = 16;
/// With that, a lane gets 4,000 posts a second.
const ROUND_MS: u64 = 4;
const NODE: NodeId = NodeId(1);

/// Keeps nothing, which does no harm while the leader's cache holds all that it needs.
#[derive(Default)]
struct Sink {
    /// Rows and bytes, by the kind of table and the family's tag.
    written: HashMap<(u8, u8), (u64, u64)>,
}

impl View for Sink {
    fn get(&self, _: Table, _: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(None)
    }

    fn scan(&self, _: Scan<'_>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        Ok(())
    }
}

impl Txn for Sink {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        let table = Table::OF_SHARDS.iter().position(|it| *it == table).map_or(b'P', |at| b"SDQH"[at]);
        // All names are of one length.
        let tag = key.get(size_of::<u64>() + "space-0000\0".len()).copied().unwrap_or(b'-');
        let (rows, bytes) = self.written.entry((table, tag)).or_default();
        (*rows, *bytes) = (*rows + 1, *bytes + (key.len() + value.len()) as u64);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.put(table, key, &[]);
    }

    fn expire(&mut self, _: Period, _: HashRange) {}
}

fn name(text: &str) -> Name {
    Name::new(text).expect("a valid name")
}

fn text(bytes: usize) -> Json {
    Json::from_compact("1".repeat(bytes))
}

/// Half are counters, three in ten inboxes, and the others approval flows.
fn program(number: u32) -> Name {
    let kind = ["counter", "inbox", "approval"][[0, 0, 0, 0, 0, 1, 1, 1, 2, 2][number as usize % 10]];
    name(&format!("{kind}-{number}"))
}

struct Lane {
    shard: Shard,
    courier: Courier,
    sink: Sink,
    executors: Executors,
    admission: Admission,
    route: Route,
    out: Output,
    now: Now,
    spaces: Vec<Name>,
    last_waves: HashMap<Name, u64>,
    random: ChaCha8Rng,
    is_measuring: bool,
    time: Duration,
    allocations: u64,
}

#[inline(never)]
fn measured(step: &mut dyn FnMut()) {
    step();
    std::hint::black_box(());
}

impl Lane {
    fn new() -> Self {
        let (now, range) = (Now { wall: 1_800_000_000_000, ..Now::default() }, HashRange::ALL);
        let config = Config::new(NODE, 24 * 3_600_000, 256 << 20, Keyring::new(b"secret", None));
        let config = Config { trace_detail: Detail::Steps, ..config };
        let (sink, leadership) = (Sink::default(), Leadership::draw(&[1]));
        let shard =
            Shard::open(config, leadership, &Default::default(), range, &sink, now).expect("it is empty");
        let route =
            Route { shard: 1, range, generation: 1, replicas: vec![NODE], term: 1, leader: Some(NODE) };
        let (machine, address, url) = Default::default();
        let holder =
            NodeInfo { name: name("holder"), role: Role::Executor, machine, zone: None, address, url };
        let map = MapChange { nodes: vec![holder], routes: vec![route.clone()], ..MapChange::default() };
        let (mut executors, mut courier) = (Executors::new(NODE, "".into()), Courier::new(1, &config));
        executors.on_map(&map);
        courier.on_map(&map);
        let mut lane = Self {
            shard,
            courier,
            sink,
            executors,
            admission: Admission::default(),
            route,
            out: Output::default(),
            now,
            spaces: (0..SPACES).map(|number| name(&format!("space-{number:04}"))).collect(),
            last_waves: HashMap::default(),
            random: ChaCha8Rng::seed_from_u64(1),
            is_measuring: false,
            time: Duration::ZERO,
            allocations: 0,
        };
        lane.run(|shard, context, _| shard.raise_version(context, Versions::OF_THIS_RELEASE.newest));
        lane
    }

    fn run(&mut self, step: impl FnOnce(&mut Shard, &mut Context<'_>, &mut Courier)) {
        let context = &mut Context {
            now: self.now,
            txn: &mut self.sink,
            executors: &self.executors,
            admission: &mut self.admission,
            layers: Default::default(),
            route: &self.route,
            out: &mut self.out,
        };
        let mut step = Some(step);
        let step = &mut || step.take().expect("it runs once")(&mut self.shard, context, &mut self.courier);
        if !self.is_measuring {
            return step();
        }
        let start = Instant::now();
        self.allocations += allocation_counter::measure(|| measured(step)).count_total;
        self.time += start.elapsed();
    }

    /// Also plays the holder, which answers each feed that has events with a wave.
    fn receive(&mut self, message: Message) {
        self.run(|shard, context, _| shard.handle(context, NODE, message));
        for action in Vec::from_iter(self.out.immediate.drain(..)) {
            if let Action::Send(_, Message::Feed(feed)) = action
                && let Some(wave) = self.wave_for(&feed)
            {
                self.call(feed.space, Request::Wave(wave.into()));
            }
        }
    }

    fn call(&mut self, space: Name, request: Request) {
        self.receive(Message::Call {
            id: CallId { boot: 1, lane: 0, number: 0 },
            space,
            request,
            issued: None,
        });
    }

    fn deploy(&mut self, space: &Name, program: Name) {
        let manifest = Manifest { streams: vec![name("add")], ..Manifest::default() };
        let (source, javascript, source_map) = Default::default();
        let code = Arc::new(Code { hash: CodeHash::of(""), source, javascript, source_map, manifest });
        let (code, accept_from, bounds) =
            (Some(CodeRef::New(code)), Some(vec!["*".into()]), Default::default());
        let deploy = Request::Deploy { program, code, config: None, accept_from, annotation: None, bounds };
        self.call(space.clone(), deploy);
    }

    fn wave_for(&mut self, feed: &Feed) -> Option<Wave> {
        let events =
            feed.items.iter().filter_map(|it| if let FeedItem::Event(it) = it { Some(it) } else { None });
        events.clone().next()?;
        let number = self.last_waves.entry(feed.space.clone()).or_default();
        *number += 1;
        let mut wave = Wave {
            epoch: feed.epoch,
            number: *number,
            seen: feed.through,
            reads: ReadSet::default(),
            writes: Vec::new(),
            derived: Vec::new(),
            stale_count: 0,
            followed_are_current: true,
            handled: Vec::new(),
            derived_logs: Vec::new(),
            takes_turn: false,
            keeps_turn: false,
            index_lag: None,
            spares_followed: false,
            needs_notes: false,
            first_values: Vec::new(),
            effort: Default::default(),
            deltas: Vec::new(),
            asks_to_write: false,
        };
        events.for_each(|event| self.add_run(&mut wave, event));
        Some(wave)
    }

    fn add_run(&mut self, wave: &mut Wave, Event { seq, program: own, .. }: &Event) {
        let id = |text: String| DocId::new(&text).expect("a valid id");
        let write = |id, bytes| Write { id, value: Some(text(bytes)), hops: Hops::NONE, run: 0 };
        wave.reads.programs.push(own.clone());
        wave.reads.docs.push(id(format!("state/{own}")));
        wave.writes.push(write(id(format!("state/{own}")), 500));
        wave.writes.extend((!own.starts_with("counter")).then(|| write(id(format!("log/{seq}")), 100)));
        let mut effects = Vec::new();
        if own.starts_with("approval") {
            effects.extend([5, 6].map(|inbox| {
                let (program, stream) = (program(inbox), name("add"));
                let letter = Letter { tenant: Some(0), program, stream, payload: text(100), reply_to: None };
                let target = self.spaces[self.random.random_range(..SPACES)].clone();
                Effect::Send { target, letter, delay_ms: 0, key: None }
            }));
        } else {
            let (id, value) = (DocId::derived(own, &name("total")), Some(Ok(text(3))));
            wave.derived.push(DerivedUpdate::Set {
                id,
                value,
                node: None,
                hops: Hops::NONE,
                is_initial: false,
            });
        }
        wave.handled.push(Handled {
            seq: *seq,
            outcome: Ok(text(32)),
            effects,
            logs: Vec::new(),
            nearer_cause: None,
            was_parked: false,
            lacked_room: false,
            spent: None,
        });
    }

    fn post(&mut self, space: usize, number: u64) {
        let (program, stream) = (program(self.random.random_range(..PROGRAMS)), name("add"));
        let (user, key, cause) =
            ("user-1".into(), Some(format!("0badcafe-{number}").into()), Default::default());
        let post = Request::Post { program, stream, payload: text(100), user, key, wait: 1_000, cause };
        self.call(self.spaces[space].clone(), post);
    }

    fn end_round(&mut self) {
        let mut calls = Vec::with_capacity(POSTS_PER_ROUND as usize);
        self.run(|shard, context, courier| {
            shard.dispatch(context, courier);
            calls.extend(courier.take_calls());
        });
        calls.into_iter().for_each(|(_, _, call)| self.receive(call));
        (self.now.mono, self.now.wall) = (self.now.mono + ROUND_MS, self.now.wall + ROUND_MS);
        self.hear_from_holder();
        self.run(|shard, context, courier| {
            context.out.notes.take();
            for action in context.out.held.drain(..) {
                if let Action::Send(_, Message::Reply { id, result }) = action
                    && id.lane > 0
                {
                    courier.on_reply(context.now.mono, id, result);
                }
            }
            for (delivery, acknowledgement) in courier.take_acknowledged(context.now.mono) {
                shard.on_acknowledged(context.now.mono, delivery, acknowledgement);
            }
            shard.tick(context);
            shard.close_edits(context);
        });
    }

    fn hear_from_holder(&mut self) {
        let beat = Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false };
        for holder in self.executors.tick(self.now.mono) {
            self.executors.on_beat(self.now.mono, holder, beat);
        }
    }
}

fn main() -> Result<(), std::num::ParseIntError> {
    let events: u64 = std::env::args().nth(1).map_or(Ok(400_000), |events| events.parse())?;
    let mut lane = Lane::new();
    lane.hear_from_holder();
    for space in lane.spaces.clone() {
        (0..PROGRAMS).for_each(|number| lane.deploy(&space, program(number)));
    }
    let popularity =
        WeightedIndex::new((1..=SPACES).map(|rank| (rank as f64).powf(-0.99))).expect("it has spaces");
    // The first half warms up.
    for number in 0..2 * events {
        if number == events {
            (lane.is_measuring, lane.sink) = (true, Sink::default());
        }
        let space = popularity.sample(&mut lane.random);
        lane.post(space, number);
        if (number + 1) % POSTS_PER_ROUND == 0 {
            lane.end_round();
        }
    }
    let counters = lane.shard.stats().counters;
    assert_eq!(counters.events_done, 2 * events + counters.effects_accepted);
    assert!(counters.effects_delivered > events / 2);
    let each = |sum: u64| sum as f64 / events as f64;
    println!(
        "for each post: {:.2} µs, {:.1} allocations",
        each(lane.time.as_micros() as u64),
        each(lane.allocations)
    );
    println!("the cache has {} KiB", lane.shard.stats().cache_bytes >> 10);
    for ((table, tag), (rows, bytes)) in BTreeMap::from_iter(lane.sink.written) {
        println!(
            "{} {:4} {:.3} rows {:6.1} bytes",
            table as char,
            tag.escape_ascii().to_string(),
            each(rows),
            each(bytes)
        );
    }
    Ok(())
}
