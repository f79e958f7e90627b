//! Short ways to write requests and to read their answers.

use std::sync::Arc;

use tidewell_model::event::{Event, EventId, EventStatus, Failure, Outcome, ReplyTo};
use tidewell_model::hops::Hops;
use tidewell_model::load::{Load, LoadBatch, LoadReply, Loaded};
use tidewell_model::outbox::{Effect, Letter};
use tidewell_model::program::{Code, Manifest};
use tidewell_model::request::{CodeRef, Commit, Refusal, Request, Response, Selection, SpaceStatus};
use tidewell_model::wave::{DerivedUpdate, GraphNode, Handled, ReadSet, Verdict, Wave, Write};
use tidewell_model::{CodeHash, DocId, ErrorCode, EventError, EventErrorCode, Json, Name, Seq};

use crate::world::{Answer, World};

/// The contents of the one variant that a test expects.
#[macro_export]
macro_rules! expect {
    ($variant:path, $value:expr) => {
        match $value {
            $variant(inner) => inner,
            other => panic!("expected {}, got {other:?}", stringify!($variant)),
        }
    };
}

pub fn name(text: &str) -> Name {
    Name::new(text).unwrap()
}

pub fn id(text: &str) -> DocId {
    DocId::new(text).unwrap()
}

pub fn json(text: &str) -> Json {
    Json::from_compact(text.to_owned())
}

pub fn code_of(answer: Answer) -> ErrorCode {
    match answer.unwrap_err() {
        Refusal::Error(error) | Refusal::Kept(error) => error.code,
        other => panic!("{other:?}"),
    }
}

pub fn failed(code: EventErrorCode) -> Outcome {
    Err(Box::new(EventError::new(code, "no")))
}

/// Code with the streams `add` and `_reply`.
pub fn code(source: &str, derived: &[&str], triggers: &[&str]) -> Arc<Code> {
    let manifest = Manifest {
        streams: vec![name("add"), name("_reply")],
        derived: derived.iter().map(|text| name(text)).collect(),
        triggers: triggers.iter().map(|&prefix| prefix.into()).collect(),
        ..Manifest::default()
    };
    let (hash, source) = (CodeHash::of(source), source.to_owned());
    Arc::new(Code { hash, javascript: source.clone(), source, source_map: String::new(), manifest })
}

pub fn deploy(program: &str, code: Arc<Code>) -> Request {
    let accept_from = Some(vec!["a".into(), "b".into()]);
    Request::Deploy {
        program: name(program),
        code: Some(CodeRef::New(code)),
        config: None,
        accept_from,
        annotation: None,
        bounds: Default::default(),
    }
}

pub fn post(payload: &str, key: Option<&str>, wait: u64) -> Request {
    let (program, stream, key) = (name("p"), name("add"), key.map(Into::into));
    Request::Post {
        program,
        stream,
        payload: json(payload),
        user: "ann".into(),
        key,
        wait,
        cause: Default::default(),
    }
}

pub fn commit(writes: &[(&str, Option<&str>)]) -> Commit {
    let writes = writes.iter().map(|(doc, value)| (id(doc), value.map(json))).collect();
    Commit { expect: Vec::new(), writes, user: "ann".into(), key: None, skips_triggers: false }
}

pub fn read(ids: &[&str]) -> Request {
    Request::Read(Selection::Ids(ids.iter().map(|text| id(text)).collect()))
}

pub fn write(doc: &str, value: &str) -> Write {
    Write { id: id(doc), value: Some(json(value)), hops: Hops::NONE, run: 0 }
}

pub fn derived(doc: &str, value: &str) -> DerivedUpdate {
    DerivedUpdate::Set {
        id: id(doc),
        value: Some(Ok(json(value))),
        node: Some(GraphNode::default()),
        is_initial: true,
        hops: Hops::NONE,
    }
}

pub fn handled(seq: Seq, effects: Vec<Effect>) -> Handled {
    Handled {
        seq,
        outcome: Ok(json("1")),
        effects,
        logs: Vec::new(),
        nearer_cause: None,
        was_parked: false,
        lacked_room: false,
        spent: None,
    }
}

pub fn reply_to() -> Option<ReplyTo> {
    Some(ReplyTo { stream: name("_reply"), context: Some(json("7")) })
}

pub fn letter(program: &str, payload: &str) -> Letter {
    Letter {
        tenant: None,
        program: name(program),
        stream: name("add"),
        payload: json(payload),
        reply_to: None,
    }
}

pub fn send(target: &str, letter: Letter) -> Effect {
    Effect::Send { target: name(target), letter, delay_ms: 0, key: None }
}

pub fn send_later(payload: &str, delay_ms: u64, key: Option<&str>) -> Effect {
    Effect::Send { target: name("b"), letter: letter("p", payload), delay_ms, key: key.map(Into::into) }
}

impl World {
    pub fn ok(&mut self, space: &str, request: Request) -> Response {
        self.call(space, request).unwrap()
    }

    /// Installs the program `p`, which has only streams.
    pub fn install(&mut self, space: &str) {
        self.ok(space, deploy("p", code("plain", &[], &[])));
    }

    pub fn post(&mut self, space: &str) -> EventStatus {
        expect!(Response::Event, self.ok(space, post("0", None, 0)))
    }

    pub fn put(&mut self, space: &str, doc: &str, value: &str) -> Seq {
        expect!(Response::Committed, self.ok(space, Request::Commit(commit(&[(doc, Some(value))]))))
    }

    pub fn get(&mut self, space: &str, doc: &str) -> Option<String> {
        let (_, found) = expect!(Response::Docs, self.ok(space, read(&[doc]))).docs.remove(0);
        found.map(|found| found.value.unwrap().to_string())
    }

    pub fn status(&mut self, space: &str) -> SpaceStatus {
        expect!(Response::Status, self.ok(space, Request::Status))
    }

    pub fn event(&mut self, space: &str, id: &EventId) -> Answer {
        self.call(space, Request::Event { id: id.clone(), only_for: None, wait: 0 })
    }

    pub fn outcome(&mut self, space: &str, id: &EventId) -> Option<Outcome> {
        expect!(Response::Event, self.event(space, id).unwrap()).finished.map(|(outcome, _)| outcome)
    }

    pub fn failures(&mut self, space: &str) -> Vec<Failure> {
        let page = expect!(Response::Failures, self.ok(space, Request::Failures { after: 0, limit: 100 }));
        page.items.into_iter().map(|listed| listed.failure).collect()
    }

    pub fn load(&mut self, space: &str, loads: Vec<Load>) -> LoadReply {
        let epoch = self.status(space).epoch;
        expect!(
            Response::Loaded,
            self.ok(space, Request::Load(LoadBatch { max_bytes: u32::MAX, epoch, min_seq: 0, loads }))
        )
    }

    pub fn load_one(&mut self, space: &str, load: Load) -> Loaded {
        self.load(space, vec![load]).loaded.remove(0)
    }

    pub fn pending(&mut self, space: &str) -> Vec<Event> {
        if self.status(space).executor.is_none() {
            return Vec::new();
        }
        expect!(Loaded::Events, self.load_one(space, Load::Events { after: 0, limit: 1_000 })).items
    }

    /// The holder's next wave, empty, having seen everything.
    pub fn wave(&mut self, space: &str) -> Wave {
        let LoadReply { seq, last_wave, .. } = self.load(space, Vec::new());
        let (writes, derived, handled, derived_logs) = Default::default();
        let (epoch, number) = (self.status(space).epoch, last_wave.map_or(1, |fate| fate.number + 1));
        Wave {
            epoch,
            number,
            seen: seq,
            reads: ReadSet::default(),
            writes,
            derived,
            stale_count: 0,
            followed_are_current: false,
            spares_followed: false,
            needs_notes: false,
            first_values: Vec::new(),
            effort: Default::default(),
            deltas: Vec::new(),
            asks_to_write: false,
            handled,
            derived_logs,
            takes_turn: false,
            keeps_turn: false,
            index_lag: None,
        }
    }

    pub fn judge(&mut self, space: &str, wave: Wave) -> Verdict {
        assert_eq!(self.ok(space, Request::Wave(Arc::new(wave))), Response::Done);
        self.load(space, Vec::new()).last_wave.unwrap().verdict
    }

    pub fn commit_wave(&mut self, space: &str, fill: impl FnOnce(&mut Wave)) {
        let mut wave = self.wave(space);
        fill(&mut wave);
        assert_eq!(self.judge(space, wave), Verdict::Committed);
    }

    /// Handles the oldest pending event, and returns it.
    pub fn handle_next(&mut self, space: &str, outcome: Outcome, effects: Vec<Effect>) -> Event {
        let event = self.pending(space).remove(0);
        self.commit_wave(space, |wave| wave.handled.push(Handled { outcome, ..handled(event.seq, effects) }));
        event
    }

    /// Posts an event whose handler has these effects.
    pub fn emit(&mut self, space: &str, effects: Vec<Effect>) {
        let seq = self.post(space).seq;
        self.commit_wave(space, |wave| wave.handled.push(handled(seq, effects)));
    }

    pub fn release(&mut self, space: &str) -> Response {
        let SpaceStatus { epoch, seq, .. } = self.status(space);
        self.ok(space, Request::Release { epoch, seen: seq })
    }
}
