//! A runner whose programs are Rust closures, for tests and simulations that need no sandbox.
//!
//! A closure cannot be paused, so it is run again from its start and given the answers that it has
//! already had. The host sees each call once, as it would from a real program.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use tidewell_model::event::{Event, LogLine};
use tidewell_model::index::IndexQuery;
use tidewell_model::outbox::Effect;
use tidewell_model::program::Code;
use tidewell_model::request::QueryCall;
use tidewell_model::run::{Blocked, Entry, Host, ListQuery, RunOutput, RunSpec, Runner, Step};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, EventError, Json, Name};

thread_local! {
    /// How often this thread has told a reader of a change, or noted a document for an index.
    pub static VISITS: Cell<usize> = const { Cell::new(0) };
}

pub(crate) fn note_visit() {
    VISITS.set(VISITS.get() + 1);
}

/// Ends a script early. Pass it on with `?`.
#[derive(Debug)]
pub enum Halt {
    Blocked,
    Preempted,
    Threw(Box<EventError>),
}

impl From<Box<EventError>> for Halt {
    fn from(error: Box<EventError>) -> Self {
        Self::Threw(error)
    }
}

/// A script must depend on nothing but its [`Spec`] and the answers that it gets.
pub type Script = dyn Fn(&Spec, &mut Run<'_>) -> Result<Json, Halt>;

#[derive(Clone, Debug)]
pub struct Spec {
    pub space: Name,
    pub program: Name,
    pub config: Json,
    pub code: Arc<Code>,
    pub entry: Entrance,
}

#[derive(Clone, Debug)]
pub enum Entrance {
    Handler(Box<Event>),
    Derived(Name),
    Index(Name, Vec<DocId>),
    Query(QueryCall),
}

#[derive(Clone)]
enum Answer {
    Values(Vec<Option<DerivedValue>>),
    Listing(Vec<(DocId, DerivedValue)>),
    Done,
}

/// What a script can do.
pub struct Run<'a> {
    host: &'a mut dyn Host,
    answers: &'a mut Vec<Answer>,
    at: usize,
    is_start: bool,
    pub effects: Vec<Effect>,
    pub logs: Vec<LogLine>,
}

impl Run<'_> {
    /// False while the script is only being replayed to where it paused.
    pub fn is_start(&self) -> bool {
        self.is_start
    }

    pub fn get(&mut self, id: &DocId) -> Result<Option<DerivedValue>, Halt> {
        Ok(self.values(|host| Ok(vec![host.get(id)?]))?.remove(0))
    }

    pub fn get_many(&mut self, ids: &[DocId]) -> Result<Vec<Option<DerivedValue>>, Halt> {
        self.values(|host| host.get_many(ids))
    }

    pub fn list(&mut self, query: &ListQuery) -> Result<Vec<(DocId, DerivedValue)>, Halt> {
        match self.ask(|host| host.list(query).map(Answer::Listing))? {
            Answer::Listing(listing) => Ok(listing),
            _ => panic!("a script did not repeat itself"),
        }
    }

    pub fn index(&mut self, query: &IndexQuery) -> Result<Json, Halt> {
        let answer = self.values(|host| Ok(vec![Some(host.index(query)?)]))?.remove(0);
        Ok(answer.expect("an index answers")?)
    }

    pub fn write(&mut self, id: DocId, value: Option<Json>) {
        if self.is_new_step() {
            self.host.write(id, value);
        }
    }

    pub fn user<'c>(&mut self, call: &'c QueryCall) -> &'c str {
        self.host.note_user_read();
        &call.user
    }

    /// Uses up a time slice.
    pub fn spin(&mut self) -> Result<(), Halt> {
        if self.is_new_step() { Err(Halt::Preempted) } else { Ok(()) }
    }

    fn is_new_step(&mut self) -> bool {
        self.at += 1;
        let is_new = self.at > self.answers.len();
        if is_new {
            self.answers.push(Answer::Done);
        }
        is_new
    }

    fn values(
        &mut self,
        call: impl FnOnce(&mut dyn Host) -> Result<Vec<Option<DerivedValue>>, Blocked>,
    ) -> Result<Vec<Option<DerivedValue>>, Halt> {
        match self.ask(|host| call(host).map(Answer::Values))? {
            Answer::Values(values) => Ok(values),
            _ => panic!("a script did not repeat itself"),
        }
    }

    fn ask(&mut self, call: impl FnOnce(&mut dyn Host) -> Result<Answer, Blocked>) -> Result<Answer, Halt> {
        if self.at == self.answers.len() {
            self.answers.push(call(self.host).map_err(|Blocked| Halt::Blocked)?);
        }
        self.at += 1;
        Ok(self.answers[self.at - 1].clone())
    }
}

pub struct PausedScript {
    spec: Spec,
    answers: Vec<Answer>,
    _room: Rc<()>,
}

pub struct ScriptedRunner {
    script: Rc<Script>,
    room: usize,
    /// Each paused run holds a clone.
    paused: Rc<()>,
}

impl ScriptedRunner {
    /// `script` stands for every program. `room` runs, at least one, can be paused at once.
    pub fn new(room: usize, script: Rc<Script>) -> Self {
        Self { script, room, paused: Rc::new(()) }
    }

    fn go(&self, mut paused: PausedScript, host: &mut dyn Host, is_start: bool) -> Step<PausedScript> {
        let answers = &mut paused.answers;
        let mut run = Run { host, answers, at: 0, is_start, effects: Vec::new(), logs: Vec::new() };
        let (outcome, effects) = match (self.script)(&paused.spec, &mut run) {
            Ok(result) => (Ok(result), run.effects),
            Err(Halt::Threw(error)) => (Err(error), Vec::new()),
            Err(Halt::Blocked) => return Step::Blocked(paused),
            Err(Halt::Preempted) => return Step::Preempted(paused),
        };
        Step::Finished(RunOutput { outcome, effects, logs: run.logs })
    }
}

impl Runner for ScriptedRunner {
    type Paused = PausedScript;

    fn has_room(&self) -> bool {
        Rc::strong_count(&self.paused) <= self.room
    }

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<PausedScript> {
        assert!(
            Rc::strong_count(&self.paused) - 1 <= self.room,
            "more runs are paused than there is room for"
        );
        let entry = match spec.entry {
            Entry::Handler(event) => Entrance::Handler(Box::new(event.clone())),
            Entry::Derived(name) => Entrance::Derived(name.clone()),
            Entry::Index(name, ids) => Entrance::Index(name.clone(), ids.to_vec()),
            Entry::Query(call) => Entrance::Query(call.clone()),
        };
        let (space, program) = (spec.space.clone(), spec.program.clone());
        let spec = Spec { space, program, config: spec.config.clone(), code: spec.code.clone(), entry };
        self.go(PausedScript { spec, answers: Vec::new(), _room: self.paused.clone() }, host, true)
    }

    fn resume(&mut self, paused: PausedScript, host: &mut dyn Host) -> Step<PausedScript> {
        self.go(paused, host, false)
    }
}
