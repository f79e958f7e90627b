//! Jobs: the work that a space has begun and not finished.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::event::Event;
use tidewell_model::program::Code;
use tidewell_model::run::Seeding;
use tidewell_model::{DocId, EventError, Json, Millis};

use super::attempt::{Attempt, HeldSpans};
use super::query::{Asker, Query, Watch};
use super::slice::SLICE;
use crate::cache::{CellIx, Edge, JobId};
use crate::engine::RunKey;
use crate::errands::scouts::ScoutedRun;
use crate::loader::{Priority, Waiter, Want};
use crate::memory_line::MemoryPlace;
use crate::party::Party;
use crate::rare::Rare;
use crate::rare::has_a_blank;
use crate::view::configs::LargeConfig;
use crate::view::triggers::WantedBy;

/// A job that misses more is in a loop, and is better off with batches, which another thread reads.
pub(super) const QUICK_LOADS: u16 = 16;
const FIRST_PATIENCE: Millis = 1_000;
pub const LOSSES_ALLOWED: u32 = 3;
/// With as many, a shield bears with loads for as long as a client's read may take.
pub const LOSSES_OF_A_WHOLE_CALL: u32 = LOSSES_ALLOWED + 7;

pub enum Task {
    Handle(Arc<Event>),
    /// Brings a derived value up to date for everyone.
    Derive(CellIx),
    /// Evaluates a derived value over a handler's own writes, which no one else may see yet.
    /// What it reads counts as read by the handler.
    Private {
        owner: JobId,
        cell: CellIx,
    },
    Answer(Box<Query>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It is in a ready queue, or taking its step.
    Nothing,
    Loads {
        wants: Vec<Want>,
        left: usize,
    },
    Job(JobId),
    /// A query that has seen something uncommitted, an index whose rows must go first, or a build between its steps.
    Wave,
    Rest(Millis),
}

/// How often a job's work has been thrown away.
#[derive(Clone, Copy, Debug, Default)]
pub struct Losses {
    pub count: u32,
    pub to_clients: bool,
}

/// Other parts see it through `access`.
pub struct Job {
    pub(super) task: Task,
    pub(super) seeding: Option<tidewell_model::run::Seeding>,
    pub(super) party: Party,
    pub(super) wait: Wait,
    /// Rises with each wake-up, so that claims on an earlier one lapse.
    pub(super) ticket: u32,
    pub(super) waiters: Vec<Waiter>,
    /// An event or a query depends on it.
    pub(super) demanded: bool,
    /// It was started for a derived value that nobody waited for, and has not been set aside.
    pub(super) is_unasked: bool,
    /// The first of those who depend on it, or else itself.
    pub(super) patron: Patron,
    pub(super) wanted_by: WantedBy,
    pub(super) attempt: Attempt,
    /// The attempt has been thrown away. The job starts again when its wait ends, not before, so a
    /// busy document costs a parked job one rerun for each load and not one for each write.
    pub(super) spoiled: bool,
    pub(super) losses: Losses,
    pub(super) shield: Option<Millis>,
    /// When it last got one for its losses.
    pub(super) shielded_since: Option<Millis>,
    /// Where it stood when it last got that.
    pub(super) progress: Option<(JobId, u32)>,
    /// No load that is answered prolongs its shield beyond this.
    pub(super) shield_limit: Millis,
    /// When it began, or last ended a rest.
    pub(super) trying_since: Option<Millis>,
    /// The longest that a load has held it up, of those that have ended.
    pub(super) slowest_load: Millis,
    pub(super) paused: Option<RunKey>,
    pub(super) slices: u64,
    /// That of its run, once that has ended, if the runner can tell.
    pub(super) run_cpu: Duration,
    /// That of its run up to the last pause, unless the run has ended since.
    pub(super) unfinished_cpu: Option<Duration>,
    /// It, or one that it has waited for, has taken more than one slice or batch.
    pub(super) is_long: bool,
    /// What must be up to date, in this order, before the run goes on.
    pub(super) needs: VecDeque<Edge>,
    /// `needs` is a suspect node's inputs, and it need not run if none has changed.
    pub(super) verifying: bool,
    pub(super) on_stale: OnStale,
    pub(super) code: Option<Arc<Code>>,
    pub(super) config: Option<Rc<LargeConfig>>,
    /// The documents that its run is making an index's entries for.
    pub(super) to_index: Vec<(DocId, Json)>,
    /// Its index is being built.
    pub(super) is_scanning: bool,
    /// What its attempts have loaded stays, so that each gets further than the last.
    pub(super) held_cells: Rare<BTreeSet<CellIx>>,
    pub(super) held_spans: Rare<HeldSpans>,
    pub(super) holding: Holding,
    pub(super) has_waited: bool,
    /// How many more of its misses may be loaded within its runs.
    pub(super) quick_loads: u16,
    /// How many have been.
    pub(super) quick_misses: u16,
    /// It is sent away at most once.
    pub(super) was_scouted: bool,
    pub(super) scouted_run: Option<Box<ScoutedRun>>,
    /// How often it has waited for a single document, and for which last.
    pub(super) lone_misses: u32,
    pub(super) last_miss: Option<DocId>,
    /// Loads that it makes at most once: its own stored value, and a fresh count of the outbox.
    pub(super) tried_old_value: bool,
    pub(super) counted_outbox: bool,
    /// Its last run was put off, since a disk is nearly full.
    pub(super) lacks_disk: bool,
    /// An index that may not grow has found no deletion up to this document.
    pub(super) kept_through: Option<DocId>,
}

has_a_blank!(BTreeSet<CellIx>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Patron {
    pub is_read: bool,
    pub job: JobId,
}

#[derive(Default)]
pub struct Holding {
    /// When the job last took a step, or had a load answered.
    pub moved_at: Millis,
    /// It has been set aside since.
    pub is_stalled: bool,
    pub(super) times_stalled: u32,
    /// What has been loaded for it, or for the derived values whose inputs it has kept.
    pub loaded_bytes: usize,
    /// How long its loads have taken, in all of its attempts.
    pub(super) waited: Millis,
    /// Among the thread's readers.
    pub(super) place: Option<MemoryPlace>,
}

impl Holding {
    pub fn spent(&self, cpu: Duration) -> tidewell_model::trace::Spent {
        tidewell_model::trace::Spent { cpu_micros: cpu.as_micros() as u32, loading: self.waited as u32 }
    }
}

/// What a handler does about a derived value that is out of date: see `stale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnStale {
    Evaluate,
    Wait,
    /// A shared evaluation has failed for a load, which the handler's writes may make needless.
    EvaluateForGood,
}

impl Job {
    pub fn new(id: JobId, task: Task, party: Party, losses: Losses) -> Box<Self> {
        // With its memory at hand, it need not be made elsewhere and copied.
        let place = Box::new_uninit();
        Box::write(
            place,
            Self {
                party,
                demanded: !matches!(task, Task::Derive(_)),
                wanted_by: if matches!(task, Task::Derive(_)) { WantedBy::Nobody } else { WantedBy::Anybody },
                patron: Patron::of(&task, id),
                task,
                seeding: None,
                wait: Wait::Nothing,
                ticket: 0,
                waiters: Vec::new(),
                attempt: Attempt::default(),
                spoiled: true,
                losses,
                shield: None,
                shielded_since: None,
                progress: None,
                shield_limit: 0,
                trying_since: None,
                slowest_load: 0,
                paused: None,
                slices: 0,
                run_cpu: Duration::ZERO,
                unfinished_cpu: None,
                is_long: false,
                needs: VecDeque::new(),
                verifying: false,
                on_stale: OnStale::Evaluate,
                code: None,
                config: None,
                to_index: Vec::new(),
                is_scanning: false,
                held_cells: Rare::default(),
                held_spans: Rare::default(),
                holding: Holding::default(),
                has_waited: false,
                is_unasked: false,
                quick_loads: QUICK_LOADS,
                quick_misses: 0,
                was_scouted: false,
                scouted_run: None,
                lone_misses: 0,
                last_miss: None,
                tried_old_value: false,
                counted_outbox: false,
                lacks_disk: false,
                kept_through: None,
            },
        )
    }

    /// The limit that its attempt has gone over, if any.
    pub fn exceeded(&self) -> Option<EventError> {
        self.attempt.exceeded(matches!(self.task, Task::Derive(_)))
    }

    /// The job whose attempt holds its reads.
    pub fn owner(&self, id: JobId) -> JobId {
        if let Task::Private { owner, .. } = self.task { owner } else { id }
    }

    pub fn priority(&self, id: JobId) -> Priority {
        if self.demanded { self.patron.priority() } else { Priority::Background(id) }
    }

    /// What its attempt has taken.
    pub fn cpu(&self) -> Duration {
        let own = if self.run_cpu.is_zero() { SLICE * self.slices as u32 } else { self.run_cpu };
        own + self.attempt.overlay.as_ref().map_or(Duration::ZERO, |overlay| overlay.cpu)
    }

    pub fn is_writer(&self) -> bool {
        matches!(self.task, Task::Handle(_) | Task::Private { .. })
    }

    /// Its place in the line of reruns, if that is its line.
    pub fn rerun_due(&self) -> Option<Millis> {
        let Task::Answer(query) = &self.task else { return None };
        query.watch().filter(|watch| !watch.is_favoured).map(|watch| watch.began_at)
    }

    pub fn query_mut(&mut self) -> Option<&mut Query> {
        if let Task::Answer(query) = &mut self.task { Some(query) } else { None }
    }

    pub fn watch_mut(&mut self) -> Option<&mut Watch> {
        if let Asker::Topic(watch) = &mut self.query_mut()?.asker { Some(watch) } else { None }
    }

    pub fn has_new_seed(&self) -> bool {
        matches!(self.seeding, Some(Seeding::New))
    }
}

impl Losses {
    pub fn are_too_many(self) -> bool {
        self.count >= LOSSES_ALLOWED
    }
}

impl Patron {
    /// For a job that nobody waits for yet.
    pub fn of(task: &Task, id: JobId) -> Self {
        let job = if let Task::Private { owner, .. } = *task { owner } else { id };
        Self { is_read: matches!(task, Task::Answer(_)), job }
    }

    pub fn priority(self) -> Priority {
        if self.is_read { Priority::Reading(self.job) } else { Priority::Blocking(self.job) }
    }
}

impl Holding {
    pub(super) fn note_move(&mut self, now: Millis) {
        (self.moved_at, self.is_stalled) = (now, false);
    }

    /// Whether it has stood still for too long to keep what others need. Each time it is given twice as long.
    pub(super) fn is_overdue(&self, now: Millis) -> bool {
        now >= self.moved_at + (FIRST_PATIENCE << self.times_stalled.min(16))
    }

    pub(super) fn let_go(&mut self) {
        (self.loaded_bytes, self.place) = (0, None);
    }
}
