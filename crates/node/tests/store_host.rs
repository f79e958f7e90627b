//! A store's cores on an in-memory disk, alone in their cluster.

mod fused;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_executor::{Errand, Executor};
use tidewell_model::budget::Budget;
use tidewell_model::cluster::{MapChange, NodeInfo, Role};
use tidewell_model::feed::Beat;
use tidewell_model::message::CallId;
use tidewell_model::near::IfQuick;
use tidewell_model::program::{Code, Manifest};
use tidewell_model::request::{CodeRef, Commit, Refusal, Request, Response};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Table};
use tidewell_model::watch::Target;
use tidewell_model::wire::LaneId;
use tidewell_model::{CodeHash, DocId, ErrorCode, Json, Message, Millis, Name, NodeId, Now};
use tidewell_node::cores::lane::{Lane, LaneInput};
use tidewell_node::cores::leaders::{self, Leaders};
use tidewell_node::cores::store_host::{Config, StoreHost};
use tidewell_replica::memory::{MemoryEngine, MemoryLog, MemorySnapshot};
use tidewell_replica::{Engine, LogWrite};

use self::fused::Timeless;

const GATEWAY: NodeId = NodeId(2);
const SHARD: u64 = 1;
const LANES: usize = 2;
const PENDING_BYTES: usize = 1 << 20;
const BUDGET_BYTES: usize = 200 << 20;

fn store_name() -> Name {
    Name::new("store").unwrap()
}

fn store_id() -> NodeId {
    NodeId::of(&store_name())
}

fn route() -> Route {
    Route {
        shard: SHARD,
        range: HashRange::ALL,
        generation: 0,
        term: 0,
        leader: None,
        replicas: vec![store_id()],
    }
}

fn if_quick(is_quick: &Rc<Cell<bool>>) -> IfQuick {
    let is_quick = is_quick.clone();
    Box::new(move |read| {
        is_quick.get().then(read);
        Duration::ZERO
    })
}

struct Store {
    host: StoreHost<MemoryEngine>,
    lanes: Vec<Lane<Timeless, MemorySnapshot>>,
    log: MemoryLog,
    engine: MemoryEngine,
    now: Now,
    /// The log's batches that the disk has yet to sync, each with when it was written.
    unsynced: Vec<(u64, Millis)>,
    sync_time: Millis,
    has_stuck_disk: bool,
    /// Of all entries.
    logged_bytes: usize,
    largest_entry: usize,
    sent: Vec<(NodeId, Message)>,
    is_engine_quick: Rc<Cell<bool>>,
    /// Those that the lanes have left for a reader.
    loads: Vec<leaders::Load<MemorySnapshot>>,
    errands: Vec<Errand>,
    /// For programs' HTTP requests, as they leave the output gate.
    requests: Vec<tidewell_store::HttpOrder>,
    steps_per_round: usize,
    /// If set, the first lane sits rounds out for what it has run beyond its steps, while its inputs gather.
    overtime: Option<(u64, Vec<LaneInput<MemorySnapshot>>)>,
}

impl Store {
    fn found() -> Self {
        Self::with(PENDING_BYTES, |_| None)
    }

    fn with(pending_bytes: usize, executor: impl Fn(LaneId) -> Option<Executor<Timeless>>) -> Self {
        let is_engine_quick = Rc::new(Cell::new(true));
        let (log, engine, now) =
            (MemoryLog::default(), MemoryEngine::default(), Now { mono: 1, wall: 1, ..Now::default() });
        let replica = tidewell_replica::Config::new(store_id(), 1, 1);
        let config = Config {
            replica,
            placement: Default::default(),
            lanes: LANES,
            keyring: tidewell_store::Keyring::new(b"secret", None),
        };
        let mut host =
            StoreHost::open(config, Arc::new(log.clone()), engine.clone(), Duration::ZERO).unwrap();
        host.on_map(&MapChange { routes: vec![route()], is_genesis: true, ..MapChange::default() });
        let budget = Budget::new(BUDGET_BYTES);
        let lane = |index| {
            let lane = LaneId { index, count: LANES };
            let shard = tidewell_store::Config {
                lane,
                ..tidewell_store::Config::new(
                    store_id(),
                    86_400_000,
                    1 << 20,
                    tidewell_store::Keyring::new(b"secret", None),
                )
            };
            let config = leaders::Config {
                boot: 1,
                machine: "machine".into(),
                shard,
                pending_bytes,
                budget: budget.clone(),
            };
            Lane::new(
                store_id(),
                lane,
                Some((Leaders::new(config), if_quick(&is_engine_quick))),
                executor(lane),
            )
        };
        let (lanes, (unsynced, sent, loads)) = ((0..LANES).map(lane).collect(), Default::default());
        let mut store = Self {
            host,
            lanes,
            log,
            engine,
            now,
            unsynced,
            sync_time: 0,
            has_stuck_disk: false,
            logged_bytes: 0,
            largest_entry: 0,
            sent,
            is_engine_quick,
            loads,
            errands: Vec::new(),
            requests: Vec::new(),
            steps_per_round: 100,
            overtime: None,
        };
        store.run();
        store
    }

    fn round(&mut self, lane: usize, input: impl IntoIterator<Item = LaneInput<MemorySnapshot>>) {
        let mut input = Vec::from_iter(input);
        if let Some((runs, inbox)) = self.overtime.as_mut().filter(|_| lane == 0) {
            *runs = runs.saturating_sub(self.steps_per_round as u64 + 1);
            inbox.append(&mut input);
            if *runs > self.steps_per_round as u64 {
                return;
            }
            std::mem::swap(inbox, &mut input);
        }
        let runs_before = self.runs(lane);
        self.lanes[lane].take_in(self.now, input.into_iter());
        let mut steps = 0..self.steps_per_round;
        self.lanes[lane].work(self.now, || false, |_| steps.next().is_some());
        let new_runs = self.runs(lane) - runs_before;
        self.overtime.iter_mut().for_each(|(runs, _)| *runs += new_runs);
        let work = self.lanes[lane].end_round(Duration::from_millis(self.now.mono), false);
        self.sent.extend(work.messages);
        self.loads.extend(work.loads);
        self.errands.extend(work.errands);
        work.reports.into_iter().for_each(|report| self.host.on_report(report));
    }

    fn runs(&self, lane: usize) -> u64 {
        self.lanes[lane].executor.as_ref().map_or(0, |it| it.stats().runs)
    }

    /// Lets a second pass, and returns the replies.
    fn run(&mut self) -> Vec<Result<Response, Refusal>> {
        self.pass(1_000);
        self.replies()
    }

    fn pass(&mut self, time: Millis) {
        for _ in 0..time / 10 {
            self.now.mono += 10;
            self.host.set_time(Duration::from_millis(self.now.mono), Duration::ZERO);
            let work = self.host.flush().unwrap();
            self.sent.extend(work.messages);
            self.requests.extend(work.requests);
            for batch in work.log {
                self.unsynced.push((batch.token, self.now.mono));
                for (_, write) in &batch.writes {
                    let LogWrite::Append(entries) = write else { continue };
                    self.logged_bytes += entries.iter().map(|it| it.data.len()).sum::<usize>();
                    self.largest_entry =
                        entries.iter().map(|it| it.data.len()).fold(self.largest_entry, usize::max);
                }
                self.log.write(batch);
            }
            let is_synced =
                |it: &mut (u64, Millis)| !self.has_stuck_disk && self.now.mono >= it.1 + self.sync_time;
            for (token, _) in self.unsynced.extract_if(.., is_synced) {
                self.log.sync(token);
                self.host.replicas().log_synced(token);
            }
            if work.flush_engine {
                self.engine.flush();
                self.host.replicas().engine_flushed();
            }
            work.news.into_iter().for_each(|(lane, news)| self.round(lane, Some(LaneInput::News(news))));
            (0..LANES).for_each(|lane| self.round(lane, None));
        }
    }

    fn replies(&mut self) -> Vec<Result<Response, Refusal>> {
        let reply =
            |(_, message)| if let Message::Reply { result, .. } = message { Some(result) } else { None };
        self.sent.drain(..).filter_map(reply).collect()
    }

    /// It says that it is well, and never does anything.
    fn add_executor(&mut self) {
        let (name, (machine, address, url)) = (Name::new("executor").unwrap(), Default::default());
        let node = NodeInfo { name, role: Role::Executor, machine, zone: None, address, url };
        let (id, map) = (node.id(), Arc::new(MapChange { nodes: vec![node], ..MapChange::default() }));
        let beat = Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false };
        for lane in 0..LANES {
            self.round(lane, Some(LaneInput::Map(map.clone())));
            self.round(lane, Some(LaneInput::Message(id, Message::Beat(beat))));
        }
    }

    fn send(&mut self, space: &Name, request: Request) {
        let id = CallId { boot: 1, lane: 0, number: self.now.mono };
        let call =
            LaneInput::Message(GATEWAY, Message::Call { id, space: space.clone(), request, issued: None });
        self.round(LaneId::of(space.space_hash(), LANES).index, Some(call));
    }

    fn call(&mut self, space: &Name, request: Request) -> Result<Response, Refusal> {
        self.send(space, request);
        self.run().pop().expect("every call is answered")
    }
}

fn deploy(program: &str, manifest: Manifest) -> Request {
    let (source, javascript, source_map) = Default::default();
    let code = Arc::new(Code { hash: CodeHash::of(""), source, javascript, source_map, manifest });
    let (program, code) = (Name::new(program).unwrap(), Some(CodeRef::New(code)));
    Request::Deploy {
        program,
        code,
        config: None,
        accept_from: None,
        annotation: None,
        bounds: Default::default(),
    }
}

fn write() -> Request {
    write_of("doc", Some(Json::of(&1)))
}

fn write_of(id: &str, value: Option<Json>) -> Request {
    let writes = vec![(DocId::new(id).unwrap(), value)];
    Request::Commit(Commit {
        expect: Vec::new(),
        writes,
        user: "user".into(),
        key: None,
        skips_triggers: false,
    })
}

#[test]
fn what_the_lanes_write_in_one_tick_shares_one_write_of_the_log_and_is_confirmed_only_after_its_sync() {
    let mut store = Store::found();
    let spaces = Vec::from_iter((0..20).map(|number| Name::new(&format!("s{number}")).unwrap()));
    assert!((0..LANES).all(|lane| spaces.iter().any(|it| LaneId::of(it.space_hash(), LANES).index == lane)));
    store.has_stuck_disk = true;
    spaces.iter().for_each(|space| store.send(space, write()));
    assert_eq!((store.run().len(), store.unsynced.len()), (0, 1));
    store.has_stuck_disk = false;
    assert_eq!(store.run().iter().filter(|reply| reply.is_ok()).count(), spaces.len());
}

#[test]
fn a_split_answers_those_who_wait_and_each_space_is_then_served_and_counted_once() {
    let mut store = Store::found();
    let mut spaces = Vec::from_iter((0..20).map(|number| Name::new(&format!("s{number}")).unwrap()));
    spaces.sort_by_key(Name::space_hash);
    let manifest = Manifest { streams: vec![Name::new("add").unwrap()], ..Manifest::default() };
    for space in &spaces {
        let (program, stream) = (Name::new("p").unwrap(), Name::new("add").unwrap());
        store.call(space, deploy("p", manifest.clone())).unwrap();
        let (payload, user) = (Json::NULL, "user".into());
        store.send(
            space,
            Request::Post {
                program,
                stream,
                payload,
                user,
                key: None,
                wait: 90_000,
                cause: Default::default(),
            },
        );
    }
    assert_eq!(store.run(), []);

    store.host.replicas().split(SHARD, spaces[12].space_hash(), 2).unwrap();
    let is_accepted = |reply: &_| matches!(reply, Ok(Response::Event(status)) if status.finished.is_none());
    assert_eq!(store.run().into_iter().filter(is_accepted).count(), spaces.len());
    (0..5).for_each(|_| drop(store.run()));
    let shards = store.host.readings().shards;
    assert_eq!(Vec::from_iter(shards.iter().map(|it| (it.spaces, it.pending_events))), [(12, 12), (8, 8)]);
    assert!(spaces.iter().all(|space| store.call(space, write()).is_ok()));
}

#[test]
fn after_a_split_nobody_vouches_for_the_watches_of_a_part_that_cannot_be_read() {
    let mut store = Store::found();
    let mut spaces = ["a", "b"].map(|name| Name::new(name).unwrap());
    spaces.sort_by_key(Name::space_hash);
    let [lower, upper] = &spaces;
    store.call(upper, write()).unwrap();
    store
        .call(upper, Request::Watch { targets: vec![Target::Prefix("".into())], stamp: 1, seen: 0 })
        .unwrap();
    assert!(matches!(store.call(upper, Request::RenewChannel), Ok(Response::Channel(_))));

    let rows = store.engine.snapshot();
    let (table, header) = rows.tables().0.keys().find(|(table, _)| *table == Table::Spaces).unwrap();
    store.engine.fail_reads(*table, header.clone());
    store.host.replicas().split(SHARD, upper.space_hash(), 2).unwrap();
    store.run();
    assert_eq!(store.call(lower, Request::RenewChannel), Ok(Response::Done));
    let renewed = store.call(upper, Request::RenewChannel);
    assert!(matches!(renewed, Err(Refusal::Elsewhere(_))), "{renewed:?}");
}

#[test]
fn a_shard_that_its_leader_could_not_read_at_first_is_served_once_the_error_has_passed() {
    let (mut store, space) = (Store::found(), Name::new("team").unwrap());
    store.call(&space, write()).unwrap();
    let rows = store.engine.snapshot();
    let (table, header) = rows.tables().0.keys().find(|(table, _)| *table == Table::Spaces).unwrap();
    store.engine.fail_reads(*table, header.clone());
    store.host.replicas().split(SHARD, space.space_hash(), 2).unwrap();
    store.pass(10_000);
    store.call(&space, write()).unwrap_err();
    store.engine.mend();
    // Only on this pretended disk does an earlier snapshot stay unreadable.
    let news =
        tidewell_node::cores::delegation::News { applied: store.engine.snapshot().into(), items: Vec::new() };
    store.round(LaneId::of(space.space_hash(), LANES).index, Some(LaneInput::News(news)));
    store.pass(5_000);
    store.call(&space, write()).unwrap();
}

#[test]
fn writes_that_waited_for_a_turn_go_into_entries_of_their_own_and_only_so_many_at_once() {
    let (mut store, space) = (Store::found(), Name::new("team").unwrap());
    let file = |number: usize, value| write_of(&format!("file{number}"), value);
    for number in 0..20 {
        store.call(&space, file(number, Some(Json::of(&"x".repeat(1_000_000))))).unwrap();
    }
    for follower in ["p", "q", "r", "s"] {
        let manifest = Manifest { triggers: vec!["file".into()], ..Manifest::default() };
        store.call(&space, deploy(follower, manifest)).unwrap();
    }
    store.add_executor();
    store.call(&space, write_of("file", Some(Json::NULL))).unwrap();
    let Ok(Response::Status(status)) = store.call(&space, Request::Status) else { panic!() };
    assert!(matches!(store.call(&space, Request::TakeTurn { epoch: status.epoch }), Ok(Response::Turn(_))));

    (0..20).for_each(|number| store.send(&space, file(number, None)));
    let replies = [store.run(), store.run()].concat();
    let is_overloaded =
        |reply: &&_| matches!(reply, Err(Refusal::Error(error)) if error.code == ErrorCode::Overloaded);
    let (done, refused) = (replies.iter().flatten().count(), replies.iter().filter(is_overloaded).count());
    assert_eq!((done, refused), (9, 11));
    assert!(store.largest_entry < 5_000_000, "{}", store.largest_entry);
}

/// With a space in each of 32 shards.
fn store_of_many_shards() -> (Store, Vec<Name>) {
    let mut store = Store::with(8 << 20, |_| None);
    let in_shard = |shard| {
        let names = (0..).map(|number| Name::new(&format!("s{number}")).unwrap());
        names.into_iter().find(|it| it.space_hash() >> 59 == shard).unwrap()
    };
    for half in [16, 8, 4, 2, 1] {
        for first in (0..32).step_by(2 * half as usize) {
            store.host.replicas().split(SHARD + first, (first + half) << 59, SHARD + first + half).unwrap();
        }
        store.run();
    }
    (store, (0..32).map(in_shard).collect())
}

#[test]
fn large_writes_to_many_shards_wait_for_the_nodes_budget_and_let_small_ones_pass() {
    let (mut store, mut spaces) = store_of_many_shards();
    let (quiet, value) = (spaces.pop().unwrap(), Json::of(&"x".repeat(1_000_000)));
    (store.has_stuck_disk, store.logged_bytes) = (true, 0);
    for number in 0..6 {
        for space in &spaces {
            store.send(space, write_of(&format!("file{number}"), Some(value.clone())));
        }
        store.pass(20);
    }
    store.pass(100);
    let before = store.logged_bytes;
    assert!((BUDGET_BYTES / 8..BUDGET_BYTES / 3).contains(&before), "{before}");
    store.send(&quiet, write());
    store.pass(50);
    assert!((before + 1..before + 1_000).contains(&store.logged_bytes));
    store.has_stuck_disk = false;
    let replies = [store.run(), store.run(), store.run()].concat();
    let is_overloaded =
        |reply: &&_| matches!(reply, Err(Refusal::Error(error)) if error.code == ErrorCode::OverItsShare);
    let (done, refused) = (replies.iter().flatten().count(), replies.iter().filter(is_overloaded).count());
    assert!(done + refused == 6 * spaces.len() + 1 && done > 4 * spaces.len(), "{done}, {refused}");
}
