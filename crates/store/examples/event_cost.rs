//! Measures what the shard's rules cost for one event, without an engine, a log or a network:
//! a keyed post of 100 bytes, then a wave that rewrites a document of 500 bytes.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tidewell_model::cluster::{MapChange, NodeInfo, Role};
use tidewell_model::feed::Beat;
use tidewell_model::hops::Hops;
use tidewell_model::message::CallId;
use tidewell_model::program::{Code, Manifest};
use tidewell_model::request::{CodeRef, Request};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, Txn, View};
use tidewell_model::wave::{Handled, ReadSet, Wave, Write};
use tidewell_model::{CodeHash, DocId, Json, Message, Name, NodeId, Now};
use tidewell_model::{Epoch, Leadership};
use tidewell_store::{Config, Context, Executors, Output, Shard};

const SPACES: u64 = 9_000;
const ROUNDS: u64 = 200;

/// Keeps nothing, which does no harm while the leader's cache holds all that it needs.
#[derive(Default)]
struct Sink {
    rows: usize,
    bytes: usize,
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
    fn put(&mut self, _: Table, key: &[u8], value: &[u8]) {
        (self.rows, self.bytes) = (self.rows + 1, self.bytes + key.len() + value.len());
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.put(table, key, &[]);
    }

    fn expire(&mut self, _: Period, _: HashRange) {}
}

fn name(text: &str) -> Name {
    Name::new(text).expect("a valid name")
}

fn one_executor(store: NodeId) -> Executors {
    let (machine, address, url) = Default::default();
    let info = NodeInfo { name: name("executor"), role: Role::Executor, machine, zone: None, address, url };
    let (node, mut executors) = (info.id(), Executors::new(store, "".into()));
    executors.on_map(&MapChange { nodes: vec![info], ..MapChange::default() });
    executors.tick(0);
    executors.on_beat(0, node, Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false });
    executors
}

fn deploy() -> Request {
    let manifest = Manifest { streams: vec![name("add")], ..Manifest::default() };
    let (source, javascript, source_map) = Default::default();
    let code = Arc::new(Code { hash: CodeHash::of(""), source, javascript, source_map, manifest });
    Request::Deploy {
        program: name("counter"),
        code: Some(CodeRef::New(code)),
        config: None,
        accept_from: None,
        annotation: None,
        bounds: Default::default(),
    }
}

/// A space's post and wave of this round.
fn event(round: u64) -> [Request; 2] {
    let (program, stream, payload) = (name("counter"), name("add"), Json::from_compact("1".repeat(100)));
    let key = Some(format!("00000000-0000-4000-8000-{round:012}").into());
    let (seq, id) = (2 * round, DocId::new("counters/1").expect("a valid id"));
    let wave = Wave {
        epoch: Epoch { number: 1, leadership: Leadership::NONE },
        number: round,
        seen: seq,
        reads: ReadSet { docs: vec![id.clone()], programs: vec![program.clone()], ..ReadSet::default() },
        writes: vec![Write {
            id,
            value: Some(Json::from_compact("1".repeat(500))),
            hops: Hops::NONE,
            run: 0,
        }],
        derived: Vec::new(),
        stale_count: 0,
        followed_are_current: true,
        handled: vec![Handled {
            seq,
            outcome: Ok(Json::NULL),
            effects: Vec::new(),
            logs: Vec::new(),
            nearer_cause: None,
            was_parked: false,
            lacked_room: false,
        }],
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
    [
        Request::Post {
            program,
            stream,
            payload,
            user: "user-1".into(),
            key,
            wait: 1_000,
            cause: Default::default(),
        },
        Request::Wave(wave.into()),
    ]
}

fn main() -> Result<(), tidewell_store::CannotLead> {
    let (node, now, range, mut sink) = (NodeId(1), Now::default(), HashRange::ALL, Sink::default());
    let config = Config::new(node, 1, 256 << 20, tidewell_store::Keyring::new(b"secret", None));
    let mut shard = Shard::open(config, Leadership::NONE, &Default::default(), range, &sink, now)?;
    let route = Route { shard: 1, range, generation: 1, replicas: vec![node], term: 1, leader: Some(node) };
    let (executors, mut out) = (one_executor(node), Output::default());
    let mut admission = tidewell_store::Admission::default();
    let spaces: Vec<Name> = (0..SPACES).map(|number| name(&format!("space-{number}"))).collect();
    let mut send_to_all = |sink: &mut Sink, request: Request| {
        for space in &spaces {
            let id = CallId { boot: 1, lane: 0, number: 0 };
            let context = &mut Context {
                now,
                txn: sink,
                executors: &executors,
                admission: &mut admission,
                layers: Default::default(),
                route: &route,
                out: &mut out,
            };
            shard.handle(
                context,
                node,
                Message::Call { id, space: space.clone(), request: request.clone(), issued: None },
            );
            shard.close_edits(context);
            out.held.clear();
        }
    };
    send_to_all(&mut Sink::default(), deploy());
    let start = Instant::now();
    (1..=ROUNDS).flat_map(event).for_each(|request| send_to_all(&mut sink, request));
    let (micros, events) = (start.elapsed().as_secs_f64() * 1e6, SPACES * ROUNDS);
    assert_eq!(shard.stats().counters.events_done, events);
    let [micros, rows, bytes] = [micros, sink.rows as f64, sink.bytes as f64].map(|sum| sum / events as f64);
    println!("for each event: {micros:.2} µs, {rows:.1} rows, {bytes:.0} bytes");
    Ok(())
}
