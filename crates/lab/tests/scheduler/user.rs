//! What a test does to a world as its client. A name may start with a space, as in `other:inbox`.

use std::sync::Arc;

use tidewell_executor::Stats;
use tidewell_model::backlog::Waits;
use tidewell_model::bounds::{BoundsChange, Can};
use tidewell_model::caller::FOREVER;
use tidewell_model::event::{EventId, ListedFailure, Outcome};
use tidewell_model::index::IndexSpec;
use tidewell_model::message::CallId;
use tidewell_model::program::{Code, Manifest};
use tidewell_model::request::{
    CodeRef, Commit, Docs, InjectedFault, LoadFault, Refusal, Request, Response, Selection, SpaceStatus,
};
use tidewell_model::wave::IdRange;
use tidewell_model::{CodeHash, DocId, Epoch, EventErrorCode, Json, Message, Millis, Name};

use crate::language::{Op, id, name, number};
use crate::world::{CLIENT, STORE, World};

pub const SPACE: &str = "home";

fn split(text: &str) -> (&str, &str) {
    text.split_once(':').unwrap_or((SPACE, text))
}

pub fn code(streams: &[&str], indexes: &[(&str, &str)], triggers: &[&str], derived: &[&str]) -> Arc<Code> {
    let manifest = Manifest {
        streams: streams.iter().map(|stream| name(stream)).collect(),
        derived: derived.iter().map(|derived| name(derived)).collect(),
        indexes: indexes
            .iter()
            .map(|&(index, prefix)| {
                let (index, version) =
                    index.split_once('=').map_or((index, None), |(index, it)| (index, Some(it.into())));
                IndexSpec { name: name(index), prefix: prefix.into(), version }
            })
            .collect(),
        queries: vec![name("ask")],
        triggers: triggers.iter().map(|&prefix| prefix.into()).collect(),
        ..Manifest::default()
    };
    let source = format!("{manifest:?}");
    let (javascript, source_map) = Default::default();
    Arc::new(Code { hash: CodeHash::of(&source), source, javascript, source_map, manifest })
}

impl World {
    pub fn call_id(&mut self) -> CallId {
        self.calls += 1;
        CallId { boot: 0, lane: 0, number: self.calls }
    }

    /// Gives the number of the call.
    pub fn request(&mut self, space: &str, request: Request) -> u64 {
        let id = self.call_id();
        self.deliver(CLIENT, STORE, Message::Call { id, space: name(space), request, issued: None });
        id.number
    }

    pub fn answer(&mut self, call: u64) -> Result<Response, Refusal> {
        self.run_until("the store answers", |world| world.answers.contains_key(&call));
        self.answers.remove(&call).unwrap()
    }

    pub fn ask(&mut self, space: &str, request: Request) -> Result<Response, Refusal> {
        let call = self.request(space, request);
        self.answer(call)
    }

    pub fn deploy_streams(&mut self, program: &str, streams: &[&str], derived: Vec<(&str, Vec<Op>)>) -> u64 {
        self.deploy_all(program, streams, &[], &[], derived)
    }

    /// Each index is a name, perhaps with `=VERSION`, and a prefix.
    pub fn deploy_indexed(&mut self, program: &str, indexes: &[(&str, &str)], derived: Vec<(&str, Vec<Op>)>) {
        self.deploy_all(program, &["run"], indexes, &[], derived);
    }

    pub fn deploy_following(
        &mut self,
        program: &str,
        triggers: &[&str],
        derived: Vec<(&str, Vec<Op>)>,
    ) -> u64 {
        self.deploy_all(program, &["run"], &[], triggers, derived)
    }

    pub fn deploy_all(
        &mut self,
        program: &str,
        streams: &[&str],
        indexes: &[(&str, &str)],
        triggers: &[&str],
        derived: Vec<(&str, Vec<Op>)>,
    ) -> u64 {
        let code = code(streams, indexes, triggers, &Vec::from_iter(derived.iter().map(|it| it.0)));
        let derived: Vec<_> = derived.into_iter().map(|(derived, ops)| (name(derived), ops)).collect();
        let (space, program) = split(program);
        let request = Request::Deploy {
            program: name(program),
            code: Some(CodeRef::New(code)),
            config: Some(self.library.config(derived)),
            accept_from: Some(vec!["*".into()]),
            annotation: None,
            bounds: Default::default(),
        };
        self.request(space, request)
    }

    pub fn deploy(&mut self, program: &str, derived: Vec<(&str, Vec<Op>)>) {
        self.deploy_streams(program, &["run"], derived);
    }

    /// Lets it do all that the tests' programs do. `mark` makes its rights differ from others.
    pub fn confine(&mut self, program: &str, mark: u64) -> u64 {
        let rights = ["read", "read:@", "write", "send:sink/", "send:away/sink/", &format!("secret:s{mark}")];
        let bounds = BoundsChange { can: Some(Some(Can::parse(&rights).unwrap())), ..Default::default() };
        let (program, (code, config, accept_from, annotation)) = (name(program), Default::default());
        self.request(SPACE, Request::Deploy { program, code, config, accept_from, annotation, bounds })
    }

    pub fn upgrade(&mut self, from: &Code, to: &Arc<Code>) {
        self.ask(SPACE, Request::Upgrade { from: from.hash, to: to.clone() }).unwrap();
    }

    pub fn deploy_plain(&mut self, programs: &[&str]) {
        programs.iter().for_each(|program| self.deploy(program, Vec::new()));
    }

    pub fn commit(&mut self, space: &str, writes: Vec<(DocId, Option<Json>)>) -> u64 {
        self.commit_as(space, writes, false)
    }

    pub fn commit_as(
        &mut self,
        space: &str,
        writes: Vec<(DocId, Option<Json>)>,
        skips_triggers: bool,
    ) -> u64 {
        self.request(
            space,
            Request::Commit(Commit {
                expect: Vec::new(),
                writes,
                user: "test".into(),
                key: None,
                skips_triggers,
            }),
        )
    }

    pub fn put(&mut self, doc: &str, value: u64) -> u64 {
        let (space, doc) = split(doc);
        self.commit(space, vec![(id(doc), Some(Json::of(&value)))])
    }

    pub fn put_all(&mut self, docs: impl Iterator<Item = (String, Json)>) {
        let docs: Vec<_> = docs.map(|(doc, value)| (id(&doc), Some(value))).collect();
        for chunk in docs.chunks((4 << 20) / (64 + docs[0].1.as_ref().unwrap().byte_len()).max(512)) {
            let call = self.commit(SPACE, chunk.to_vec());
            self.answer(call).unwrap();
        }
    }

    pub fn try_post(&mut self, program: &str, ops: Vec<Op>) -> Option<EventId> {
        let (space, program) = split(program);
        let (program, stream, payload) = (name(program), name("run"), self.library.steps(ops));
        match self.ask(
            space,
            Request::Post {
                program,
                stream,
                payload,
                user: "test".into(),
                key: None,
                wait: 0,
                cause: Default::default(),
            },
        ) {
            Ok(Response::Event(status)) => Some(status.id),
            _ => None,
        }
    }

    pub fn post(&mut self, program: &str, ops: Vec<Op>) -> EventId {
        self.try_post(program, ops).expect("the post is accepted")
    }

    pub fn send_op(&self, program: &str, ops: Vec<Op>) -> Op {
        let (space, program) = split(program);
        Op::Send(name(space), name(program), self.library.steps(ops))
    }

    pub fn is_done(&self, event: &EventId) -> bool {
        self.history.outcomes.contains_key(event)
    }

    #[track_caller]
    pub fn outcome(&mut self, event: &EventId) -> Outcome {
        self.run_until("the event is handled", |world| world.is_done(event));
        self.history.outcomes[event].clone()
    }

    #[track_caller]
    pub fn result(&mut self, event: &EventId) -> u64 {
        number(&self.outcome(event).unwrap())
    }

    #[track_caller]
    pub fn error(&mut self, event: &EventId) -> EventErrorCode {
        self.outcome(event).unwrap_err().code
    }

    #[track_caller]
    pub fn run(&mut self, program: &str, ops: Vec<Op>) -> u64 {
        let event = self.post(program, ops);
        self.result(&event)
    }

    /// Goes on to the holder if the store says so, and gives the number of the last call.
    pub fn start_read(&mut self, space: &str, selection: Selection) -> u64 {
        self.start_read_within(space, selection, FOREVER)
    }

    pub fn start_read_within(&mut self, space: &str, selection: Selection, patience: Millis) -> u64 {
        let call = self.request(space, Request::Read(selection.clone()));
        self.run_until("the store answers", |world| world.answers.contains_key(&call));
        let Ok(Response::AskExecutor(holder)) = self.answers[&call] else { return call };
        let id = self.call_id();
        self.history.note_read(id.number, name(space), selection.clone(), holder.seq);
        self.deliver(
            CLIENT,
            holder.node,
            Message::Query { id, space: name(space), holder, selection, patience },
        );
        id.number
    }

    pub fn try_read(&mut self, space: &str, selection: Selection) -> Result<Docs, Refusal> {
        loop {
            let call = self.start_read(space, selection.clone());
            match self.answer(call) {
                Ok(Response::Docs(docs)) => return Ok(docs),
                Err(Refusal::Error(error)) if !error.code.is_retryable() => return Err(error.into()),
                _ => self.run_for(10),
            }
        }
    }

    pub fn read(&mut self, doc: &str) -> Option<Outcome> {
        let (space, doc) = split(doc);
        self.try_read(space, Selection::Ids(vec![id(doc)])).unwrap().docs.remove(0).1.map(|found| found.value)
    }

    #[track_caller]
    pub fn value(&mut self, doc: &str) -> u64 {
        number(&self.read(doc).expect("it exists").unwrap())
    }

    pub fn status(&mut self, space: &str) -> SpaceStatus {
        let Ok(Response::Status(status)) = self.ask(space, Request::Status) else { panic!("no status") };
        status
    }

    pub fn failures(&mut self) -> Vec<ListedFailure> {
        let mut all = Vec::<ListedFailure>::new();
        loop {
            let request = Request::Failures { after: all.last().map_or(0, |it| it.number), limit: 1_000 };
            let Ok(Response::Failures(page)) = self.ask(SPACE, request) else { panic!("no failures") };
            all.extend(page.items);
            if !page.more {
                return all;
            }
        }
    }

    pub fn holder(&mut self) -> usize {
        self.run_until("the space has a holder", |world| world.status(SPACE).executor.is_some());
        let holder = self.status(SPACE).executor;
        self.nodes.iter().position(|node| Some(node.id) == holder).unwrap()
    }

    pub fn holder_stats(&mut self) -> Stats {
        let holder = self.holder();
        self.nodes[holder].executor.stats()
    }

    pub fn epoch(&mut self) -> Epoch {
        let Ok(Response::Backlog(backlog)) = self.ask(SPACE, Request::Backlog) else { panic!("no backlog") };
        backlog.holder.unwrap().epoch
    }

    pub fn waits(&mut self) -> Waits {
        let epoch = self.epoch();
        self.waits_at(epoch).expect("the holder answers")
    }

    pub fn waits_at(&mut self, epoch: Epoch) -> Option<Waits> {
        let (holder, id) = (self.holder(), self.call_id());
        self.deliver(CLIENT, self.nodes[holder].id, Message::Inspect { id, space: name(SPACE), epoch });
        let Ok(Response::Waits(waits)) = self.answer(id.number) else { return None };
        Some(waits)
    }

    pub fn fault(&mut self, prefix: &str, mode: LoadFault) {
        self.history.loads_may_fail |= mode == LoadFault::Fail;
        if let LoadFault::Flaky(length) = mode {
            self.history.note_outage(prefix, length);
        }
        self.ask(SPACE, Request::InjectFault(InjectedFault::Load { prefix: prefix.into(), mode })).unwrap();
    }

    pub fn clear_faults(&mut self) {
        self.history.end_outages();
        let id = self.call_id();
        self.deliver(CLIENT, STORE, Message::ClearFaults { id, hash: 0 });
    }

    /// Moves the lease, and so empties the cache.
    pub fn evict(&mut self) {
        self.ask(SPACE, Request::InjectFault(InjectedFault::Evict)).unwrap();
    }

    /// The runs that have started since the last call.
    pub fn take_started(&mut self) -> Vec<String> {
        self.library.started.take()
    }

    /// Waits until no event or effect is pending and the store's derived values are current.
    pub fn settle(&mut self) {
        let spaces: Vec<Name> = self.history.spaces().collect();
        let is_settled = |world: &mut Self, space: &Name| {
            let status = world.status(space);
            let derived = Request::Read(Selection::List { range: IdRange::under("@"), limit: 1 });
            (status.pending_events, status.pending_effects) == (0, 0)
                && matches!(world.ask(space, derived), Ok(Response::Docs(_)))
        };
        let mut rounds_settled = 0;
        self.run_until("all is settled", |world| {
            world.run_for(10);
            let all = spaces.iter().all(|space| is_settled(world, space));
            rounds_settled = if all { rounds_settled + 1 } else { 0 };
            rounds_settled == 2
        });
    }

    /// Heals everything, checks the history, and waits for the executors to let go of all they hold.
    pub fn finish(mut self) {
        self.filter = Box::new(|_| Some(0));
        self.setup.loss = 0.0;
        self.clear_faults();
        self.settle();
        self.failures();
        self.history.check(&self.library, self.setup.seed);
        self.run_until("the executors are idle", |world| {
            world.nodes.iter().all(|node| node.executor.is_idle())
        });
        assert_eq!(self.total(|stats| stats.loads_in_flight + stats.parked_events), 0);
        assert!(self.nodes.iter().all(|node| node.budget.used() == 0), "all grants have been given back");
    }
}
