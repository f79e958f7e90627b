//! What the executor alone spends on an event of the `tidewell` workload, on one lane's share of its spaces.
//!
//! The leader and the programs are stand-ins that do next to nothing, and every run does the same. So allocations and, under
//! `valgrind --tool=callgrind --cache-sim=yes --instr-atstart=no`, instructions and cache misses can be compared exactly.
//! The arguments are the number of client events, and `cold` to count from the first one on, with the opening of its space.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::RefCell;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tidewell_executor::{Config, Executor};
use tidewell_model::event::{Event, EventId, Source};
use tidewell_model::feed::{Change, Feed, FeedItem};
use tidewell_model::load::{Load, LoadReply, Loaded, Page, Versioned};
use tidewell_model::message::CallId;
use tidewell_model::near::{NearLeader, Snapshot, Standpoint};
use tidewell_model::outbox::{Effect, Letter};
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::request::{Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::run::{Entry, Host, RunOutput, RunSpec, Runner, Step};
use tidewell_model::storage::HashRange;
use tidewell_model::wave::{GraphNode, Input, Verdict, Wave, WaveFate};
use tidewell_model::{CodeHash, DocId, Epoch, HashMap, Json, Message, Name, NodeId, Now, Seq, trail};

const SPACES: usize = 750;
const APPROVALS: usize = 7;
const INBOXES: usize = 10;
const PROGRAMS: usize = 33;
const SHARED: usize = 16;
const EVENTS_PER_MS: usize = 4;
const WARM_UP: usize = 120_000;
const ME: NodeId = NodeId(1);

static ALLOCATIONS: AtomicUsize = AtomicUsize::new(0);
static BYTES: AtomicUsize = AtomicUsize::new(0);

struct Counting;

// SAFETY: it only counts, and passes each call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.store(ALLOCATIONS.load(Relaxed) + 1, Relaxed);
        BYTES.store(BYTES.load(Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller's promise.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promise.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

fn id(text: &str) -> DocId {
    DocId::new(text).unwrap()
}

fn value(number: u64) -> Json {
    let mut text = vec![b'1'; 64];
    text[56..].copy_from_slice(&number.to_le_bytes());
    Json::from_compact(text)
}

fn epoch() -> Epoch {
    Epoch { number: 1, leadership: Default::default() }
}

/// The reads, writes and effects of the workload's three kinds of program.
struct Programs {
    code: Arc<Code>,
    shared: Vec<DocId>,
    runs: u64,
}

impl Runner for Programs {
    type Paused = Infallible;

    fn has_room(&self) -> bool {
        true
    }

    fn time_spent(&self) -> Duration {
        Duration::from_micros(15 * self.runs)
    }

    fn last_run_cpu(&self) -> Duration {
        Duration::from_micros(15)
    }

    fn known_code(&self, _: &CodeHash) -> Option<Arc<Code>> {
        Some(self.code.clone())
    }

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<Infallible> {
        self.runs += 1;
        let own = id(str::from_utf8(spec.config.as_bytes()).unwrap());
        host.get(&own).unwrap();
        let mut effects = Vec::new();
        if let Entry::Handler(event) = spec.entry {
            let (others, sends) = match event.stream.as_str() {
                "decide" => (4, 2),
                "deliver" => (1, 0),
                _ => (0, 0),
            };
            for other in 0..others {
                host.get(&self.shared[(self.runs as usize + 5 * other) % SHARED]).unwrap();
            }
            host.write(own, Some(value(self.runs)));
            if others > 0 {
                let digits = [0, 4, 8, 12, 16, 20].map(|shift| b'a' + (self.runs >> shift & 15) as u8);
                host.write(id(str::from_utf8(&digits).unwrap()), Some(value(0)));
            }
            effects.extend((0..sends).map(|_| {
                let (program, stream) = (spec.program.clone(), spec.program.clone());
                let letter = Letter { tenant: None, program, stream, payload: value(0), reply_to: None };
                Effect::Send { target: spec.space.clone(), letter, delay_ms: 0, key: None }
            }));
        }
        Step::Finished(RunOutput { outcome: Ok(value(self.runs)), effects, logs: Vec::new() })
    }

    fn resume(&mut self, paused: Infallible, _: &mut dyn Host) -> Step<Infallible> {
        match paused {}
    }
}

/// Has every document, and commits every wave.
#[derive(Default)]
struct Leader {
    seqs: RefCell<HashMap<Name, Seq>>,
}

impl Leader {
    fn feed(&self, space: &Name, item: impl FnOnce(Seq) -> FeedItem) -> Feed {
        let mut seqs = self.seqs.borrow_mut();
        let seq = seqs.get_mut(space).unwrap();
        *seq += 1;
        let (space, after, through, items) = (space.clone(), *seq - 1, *seq, vec![item(*seq)]);
        Feed { space, holder: 1, epoch: epoch(), after, through, committed: after, items, nudge: false }
    }
}

impl NearLeader for Leader {
    fn load(&self, _: Standpoint<'_>, _: &DocId) -> Option<Option<Versioned>> {
        Some(Some(Versioned { version: 0, value: Ok(value(0)) }))
    }

    fn time_loading(&self) -> Duration {
        Duration::ZERO
    }

    fn snapshot(&self, _: Standpoint<'_>) -> Option<Arc<dyn Snapshot>> {
        None
    }

    fn judge(&self, _: CallId, space: &Name, wave: &Arc<Wave>, feeds: &mut Vec<Feed>) -> Option<Response> {
        let fate = |seq| FeedItem::Wave(WaveFate { number: wave.number, seq, verdict: Verdict::Committed });
        feeds.push(self.feed(space, fate));
        Some(Response::Done)
    }
}

struct Lane {
    executor: Executor<Programs>,
    leader: Rc<Leader>,
    spaces: Vec<Name>,
    programs: Vec<(Name, Program)>,
    shared: Vec<DocId>,
    graph: Vec<(DocId, GraphNode)>,
    feeds: Vec<Feed>,
    dice: u64,
    events: usize,
}

impl Lane {
    fn new() -> Self {
        let hash = CodeHash::of("");
        let program = |number| {
            let stream = ["decide", "deliver", "add"]
                [usize::from(number >= APPROVALS) + usize::from(number >= APPROVALS + INBOXES)];
            let derived = Vec::from_iter((number >= APPROVALS).then(|| name("total")));
            let manifest = Manifest { streams: vec![name(stream)], derived, ..Manifest::default() };
            let config = Json::from_compact(format!("state/{number}"));
            (
                name(&format!("program-{number}")),
                Program { config, ..Program::without_settings(hash, manifest) },
            )
        };
        let programs = Vec::from_iter((0..PROGRAMS).map(program));
        let node = |number: usize| {
            let inputs = vec![Input::Doc(id(&format!("state/{number}")))];
            (DocId::derived(&programs[number].0, &name("total")), GraphNode { inputs, stale: false })
        };
        let graph = (APPROVALS..PROGRAMS).map(node).collect();
        let shared = Vec::from_iter((0..SHARED).map(|number| id(&format!("shared/{number}"))));
        let (source, javascript, source_map, manifest) = Default::default();
        let code = Arc::new(Code { hash, source, javascript, source_map, manifest });
        let runner = Programs { code, shared: shared.clone(), runs: 0 };
        let (mut executor, leader) = (Executor::new(Config::new(1, 0), runner), Rc::<Leader>::default());
        executor.share_lane_with(leader.clone());
        let (range, replicas) = (HashRange::ALL, vec![ME]);
        executor.learn(&Route { shard: 1, range, generation: 1, replicas, term: 1, leader: Some(ME) });
        let spaces = Vec::from_iter((0..SPACES).map(|number| name(&format!("space-{number}"))));
        leader.seqs.borrow_mut().extend(spaces.iter().map(|space| (space.clone(), 0)));
        Self { executor, leader, spaces, programs, shared, graph, feeds: Vec::new(), dice: 1, events: 0 }
    }

    fn roll(&mut self, sides: usize) -> usize {
        self.dice = self.dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.dice >> 33) as usize % sides
    }

    fn now(&self) -> Now {
        let mono = (self.events / EVENTS_PER_MS) as u64;
        Now { mono, wall: 1_800_000_000_000 + mono, ..Now::default() }
    }

    fn post(&mut self, program: usize) {
        let (space, now) = (self.roll(SPACES), self.now());
        if self.feeds.iter().any(|feed| feed.space == self.spaces[space]) {
            self.executor.visit(now, ME, self.feeds.drain(..));
        }
        let (space, (program, settings)) = (&self.spaces[space], &self.programs[program]);
        let event = |seq| Event {
            id: EventId::Local { space: space.clone(), seq, leadership: Default::default() },
            seq,
            program: program.clone(),
            stream: settings.manifest.streams[0].as_str().into(),
            payload: Json::NULL,
            source: Source::User { user: Default::default() },
            key: None,
            accepted_at: now.wall,
            doubt: Default::default(),
            moment: None,
            attempt: 1,
            hops: Default::default(),
            reply_to: None,
            cause: Default::default(),
        };
        let feed = self.leader.feed(space, |seq| FeedItem::Event(Arc::new(event(seq))));
        self.feeds.push(feed);
    }

    fn write_directly(&mut self) {
        self.executor.visit(self.now(), ME, self.feeds.drain(..));
        let (space, doc) = (self.roll(SPACES), self.roll(SHARED));
        let (docs, programs) = (vec![(self.shared[doc].clone(), Some(value(self.dice)))], Vec::new());
        let change = |seq| Change { seq, docs, programs, skips_triggers: false, is_upgrade: false };
        let feed = self.leader.feed(&self.spaces[space], |seq| FeedItem::Change(change(seq)));
        self.executor.receive(self.now(), ME, Message::Feed(feed));
    }

    fn answer(&self, space: &Name, request: Request) -> Response {
        fn page<T>(items: Vec<T>) -> Page<T> {
            Page { items, more: false }
        }
        let Request::Load(batch) = request else { return Response::Done };
        let loaded = batch.loads.iter().filter_map(|load| {
            Some(match load {
                Load::Programs { .. } => Loaded::Programs(page(self.programs.clone())),
                Load::Graph { .. } => Loaded::Graph(page(self.graph.clone())),
                Load::Changes { .. } => Loaded::Changes(page(Vec::new())),
                Load::Events { .. } => Loaded::Events(page(Vec::new())),
                Load::LikelyReads => Loaded::LikelyReads(Vec::new()),
                _ => return None,
            })
        });
        let (seq, loaded) = (self.leader.seqs.borrow()[space], loaded.collect());
        Response::Loaded(LoadReply { seq, last_wave: None, outbox_rows: 0, all_stale: false, loaded })
    }

    fn end_round(&mut self) {
        let now = self.now();
        self.executor.visit(now, ME, self.feeds.drain(..));
        if now.mono.is_multiple_of(10) {
            self.executor.tick(now);
        }
        while self.executor.work(now) {}
        for (_, message) in Vec::from_iter(self.executor.flush(now)) {
            if let Message::Call { id, space, request, .. } = message {
                let result = Ok(self.answer(&space, request));
                self.executor.receive(now, ME, Message::Reply { id, result });
            }
        }
        std::hint::black_box(self.executor.next_tick());
    }

    fn run(&mut self, events: usize) {
        for _ in 0..events {
            match self.roll(10) {
                0 | 1 => {
                    for (first, count) in [(0, APPROVALS), (APPROVALS, INBOXES), (APPROVALS, INBOXES)] {
                        let program = first + self.roll(count);
                        self.post(program);
                    }
                }
                kind => {
                    let (first, count) = match kind {
                        2..5 => (APPROVALS, INBOXES),
                        _ => (APPROVALS + INBOXES, PROGRAMS - APPROVALS - INBOXES),
                    };
                    let program = first + self.roll(count);
                    self.post(program);
                }
            }
            if self.roll(10) == 0 {
                self.write_directly();
            }
            self.events += 1;
            if self.events.is_multiple_of(EVENTS_PER_MS) {
                self.end_round();
            }
        }
    }
}

/// Valgrind's request to begin counting, which does nothing anywhere else.
fn start_callgrind() {
    // SAFETY: the rotations add up to none, and the request is only read.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        let request = [0x4354_0004u64, 0, 0, 0, 0, 0];
        std::arch::asm!(
            "rol rdi, 3; rol rdi, 13; rol rdi, 61; rol rdi, 51; xchg rbx, rbx",
            in("rax") &request,
            inout("rdx") 0u64 => _,
        );
    }
}

fn main() {
    let events = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(100_000);
    trail::keep(32 << 20);
    let mut lane = Lane::new();
    if !std::env::args().any(|word| word == "cold") {
        lane.run(WARM_UP);
    }
    let (before, allocations, bytes) =
        (lane.executor.stats(), ALLOCATIONS.load(Relaxed), BYTES.load(Relaxed));
    let began = Instant::now();
    start_callgrind();
    lane.run(events);
    let (micros, after) = (began.elapsed().as_micros(), lane.executor.stats());
    let each = |total: u64| total as f64 / events as f64;
    println!(
        "for each client event: {:.2} handlers, {:.2} derived values, {:.2} waves, {:.1} allocations of {:.0} bytes, {:.2} µs",
        each(after.events_committed - before.events_committed),
        each(after.recomputes - before.recomputes),
        each(after.waves_committed - before.waves_committed),
        each((ALLOCATIONS.load(Relaxed) - allocations) as u64),
        each((BYTES.load(Relaxed) - bytes) as u64),
        each(micros as u64),
    );
    // Or dropping it would count.
    std::mem::forget(lane);
}
