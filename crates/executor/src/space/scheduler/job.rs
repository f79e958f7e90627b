//! Jobs: the work that a space has begun and not finished.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::bounds::CpuMs;
use tidewell_model::event::Event;
use tidewell_model::ids::INDEX_ROWS;
use tidewell_model::program::Code;
use tidewell_model::wave::DerivedValue;
use tidewell_model::{DocId, HashMap, HashSet, Json, Millis, Name};

use super::holdings::Holding;
use super::patron::Patron;
use super::schedule::SLICE;
use super::stale::OnStale;
use crate::cache::span::{Span, SpanSet};
use crate::cache::{CellIx, Edge, JobId, Reader};
use crate::engine::RunKey;
use crate::loader::{Priority, Waiter, Want};
use crate::party::Party;
use crate::size::Size;
use crate::space::graph::index::reading::Indexing;
use crate::space::{Query, Scheduler, Space, SpaceView};

/// A job that misses more is in a loop, and is better off with batches, which another thread reads.
const QUICK_LOADS: u16 = 16;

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

/// What a job has read and written since it last started from nothing. All of it is still true of the
/// view, so a run that was dropped for lack of room does the same again, and the attempt goes on.
#[derive(Default)]
pub struct Attempt {
    pub reads: Vec<Edge>,
    pub programs: Vec<Name>,
    pub value_bytes: usize,
    pub id_bytes: usize,
    /// The cells that are in `value_bytes`, from the first listing on. Until then they are those of `reads`.
    pub counted: Option<HashSet<CellIx>>,
    pub writes: BTreeMap<DocId, Option<Json>>,
    pub write_count: u32,
    /// Where listings over those writes have found no document, so that the next need not pass the same deletions.
    pub found_empty: SpanSet,
    pub overlay: Option<Box<Overlay>>,
    /// For all the runs of its overlay together.
    pub cpu_ms: CpuMs,
    /// It has evaluated a value privately that it might have shared, had that been current.
    pub evaluated_stale: bool,
    pub indexing: Option<Box<Indexing>>,
    /// What a program's query has given.
    pub outcome: Option<DerivedValue>,
    pub has_read_user: bool,
}

impl Attempt {
    pub fn indexing(&mut self) -> &mut Indexing {
        self.indexing.get_or_insert_default()
    }

    /// What it has written of documents, or for such an id or prefix, of indexes' rows.
    pub fn own(&mut self, id_or_prefix: &str) -> &BTreeMap<DocId, Option<Json>> {
        if id_or_prefix.starts_with(INDEX_ROWS) { &self.indexing().rows } else { &self.writes }
    }

    pub fn found_empty_under(&mut self, prefix: &str) -> &mut SpanSet {
        if prefix.starts_with(INDEX_ROWS) { &mut self.indexing().found_empty } else { &mut self.found_empty }
    }

    /// For a run that starts again.
    pub fn forget_writes(&mut self) {
        (self.writes, self.write_count, self.found_empty) = Default::default();
        self.overlay.iter_mut().for_each(|overlay| overlay.affected_at = None);
        self.indexing.iter_mut().for_each(|indexing| indexing.forget_writes());
    }

    pub fn remember(&mut self, cell: CellIx, value: DerivedValue) {
        self.value_bytes += value.size();
        self.overlay.get_or_insert_default().values.insert((self.write_count, cell), value);
    }
}

/// The derived values as a handler's own writes make them.
#[derive(Default)]
pub struct Overlay {
    /// By the number of writes that they follow.
    pub values: HashMap<(u32, CellIx), DerivedValue>,
    pub jobs: BTreeMap<CellIx, JobId>,
    /// How many of those jobs' runs have ended, and their CPU time.
    pub runs: u64,
    pub cpu: Duration,
    /// The nodes downstream of the writes, apart from those that are `unwalked`, and the graph version that this is for.
    pub affected: HashSet<CellIx>,
    pub affected_at: Option<u64>,
    pub unwalked: BTreeSet<DocId>,
}

/// Where eviction spares a job's listings, and every new document with them.
#[derive(Default)]
pub struct HeldSpans {
    /// Each as far as its limit took it.
    pub listed: BTreeSet<Span>,
    /// Those that wait for a load, so that their ends are not known yet.
    pub loading: BTreeSet<Span>,
}

impl HeldSpans {
    pub fn iter(&self) -> impl Iterator<Item = &Span> {
        self.listed.iter().chain(&self.loading)
    }
}

/// Says for how long writers give way to a job that keeps losing: see `resting` and `committer/confined`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WantedBy {
    Nobody,
    /// Only a derived value or an index is so.
    ConfinedOnly,
    Anybody,
}

pub struct Job {
    pub task: Task,
    pub seeding: Option<tidewell_model::run::Seeding>,
    pub party: Party,
    pub wait: Wait,
    /// Rises with each wake-up, so that claims on an earlier one lapse.
    pub ticket: u32,
    pub waiters: Vec<Waiter>,
    /// An event or a query depends on it.
    pub demanded: bool,
    /// The first of those, or else itself.
    pub patron: Patron,
    pub wanted_by: WantedBy,
    pub attempt: Attempt,
    /// The attempt has been thrown away. The job starts again when its wait ends, not before, so a
    /// busy document costs a parked job one rerun for each load and not one for each write.
    pub spoiled: bool,
    pub losses: Losses,
    pub shield: Option<Millis>,
    /// When it last got one for its losses.
    pub shielded_since: Option<Millis>,
    /// Where it stood when it last got that.
    pub progress: Option<(JobId, u32)>,
    /// No load that is answered prolongs its shield beyond this.
    pub shield_limit: Millis,
    /// When it began, or last ended a rest.
    pub trying_since: Option<Millis>,
    /// The longest that a load has held it up, of those that have ended.
    pub slowest_load: Millis,
    pub paused: Option<RunKey>,
    pub slices: u64,
    /// That of its run, once that has ended, if the runner can tell.
    pub run_cpu: Duration,
    /// That of its run up to the last pause, unless the run has ended since.
    pub unfinished_cpu: Option<Duration>,
    /// It, or one that it has waited for, has taken more than one slice or batch.
    pub is_long: bool,
    /// What must be up to date, in this order, before the run goes on.
    pub needs: VecDeque<Edge>,
    /// `needs` is a suspect node's inputs, and it need not run if none has changed.
    pub verifying: bool,
    pub on_stale: OnStale,
    pub code: Option<Arc<Code>>,
    /// The documents that its run is making an index's entries for.
    pub to_index: Vec<(DocId, Json)>,
    /// Its index is being built.
    pub is_scanning: bool,
    /// What its attempts have loaded stays, so that each gets further than the last.
    pub held_cells: BTreeSet<CellIx>,
    pub held_spans: HeldSpans,
    pub holding: Holding,
    pub has_waited: bool,
    /// How many more of its misses may be loaded within its runs.
    pub quick_loads: u16,
    /// How often it has waited for a single document, and for which last.
    pub lone_misses: u32,
    pub last_miss: Option<DocId>,
    /// Its result was dropped, as too many others were waiting for waves.
    pub has_large_value: bool,
    /// Loads that it makes at most once: its own stored value, and a fresh count of the outbox.
    pub tried_old_value: bool,
    pub counted_outbox: bool,
    /// Its last run was put off, since a disk is nearly full.
    pub lacks_disk: bool,
    /// An index that may not grow has found no deletion up to this document.
    pub kept_through: Option<DocId>,
}

impl Job {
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
}

impl Scheduler {
    /// Makes a job, last in its ready queue or, if another job waits for it, first.
    pub fn spawn(&mut self, task: Task, losses: Losses, first: bool) -> JobId {
        self.last_job.0 += 1;
        let id = self.last_job;
        let party = match &task {
            Task::Handle(event) => Party::of(&event.program),
            Task::Private { owner, .. } => self[*owner].party,
            Task::Answer(query) => query.program().map(Party::of).unwrap_or_default(),
            // Only the view can tell.
            Task::Derive(_) => Party::default(),
        };
        let job = Job {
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
            to_index: Vec::new(),
            is_scanning: false,
            held_cells: BTreeSet::new(),
            held_spans: HeldSpans::default(),
            holding: Holding::default(),
            has_waited: false,
            quick_loads: QUICK_LOADS,
            lone_misses: 0,
            last_miss: None,
            has_large_value: false,
            tried_old_value: false,
            counted_outbox: false,
            lacks_disk: false,
            kept_through: None,
        };
        self.jobs.insert(id, Box::new(job));
        self.line_up(id, first);
        id
    }

    /// For a job that has been interrupted.
    pub fn line_up_first(&mut self, id: JobId) {
        self.line_up(id, true);
    }

    /// For a job that has had a slice or a batch, and needs more. Those that only read take turns.
    pub fn line_up_as_long(&mut self, id: JobId) {
        let job = &mut self[id];
        job.is_long = true;
        let is_writer = job.is_writer();
        self.line_up(id, is_writer);
    }

    fn line_up(&mut self, id: JobId, first: bool) {
        let job = &self[id];
        if let Some(due) = job.rerun_due() {
            self.reruns.line.insert((due, id));
            return;
        }
        let ready = self.line_of(id, job.is_writer());
        if first { ready.push_front(id) } else { ready.push_back(id) }
    }

    /// The waiter's job, if it still waits for what it did.
    pub(super) fn claim(&mut self, waiter: Waiter) -> Option<&mut Job> {
        self.jobs.get_mut(&waiter.job).map(Box::as_mut).filter(|job| job.ticket == waiter.ticket)
    }

    /// Keeps a cell until the job ends.
    pub(super) fn hold(&mut self, view: &mut SpaceView, id: JobId, ix: CellIx) {
        if self[id].held_cells.insert(ix) {
            view.cache.pin(ix);
        }
    }

    /// A cell with no node is kept by nothing else until the job gets to it.
    pub(super) fn hold_needs(&mut self, view: &mut SpaceView, id: JobId) {
        let needs = self[id].needs.iter();
        let cells = needs.filter_map(Edge::cell);
        cells.collect::<Vec<_>>().into_iter().for_each(|ix| self.hold(view, id, ix));
    }
}

impl Space {
    /// Ends a job's wait, whatever it was for. Unless it is to be first, it goes before younger jobs, so
    /// that in a burst a few finish while their documents are still in the processor's caches.
    pub(in crate::space) fn wake(&mut self, id: JobId, first: bool) {
        let job = self.scheduler.jobs.get_mut(&id).expect("the job has not ended");
        self.scheduler.resting.forget(id, &job.wait);
        if std::mem::replace(&mut job.wait, Wait::Nothing) != Wait::Nothing {
            job.ticket += 1;
            if job.rerun_due().is_some() {
                return self.scheduler.line_up(id, first);
            }
            // A derived value goes before clients' reads, which would each take a step only to wait for it.
            let first = match job.task {
                Task::Derive(_) => first || !self.queries.is_empty(),
                Task::Answer(_) => first && job.is_long,
                Task::Handle(_) | Task::Private { .. } => first,
            };
            let is_writer = job.is_writer();
            let ready = self.scheduler.line_of(id, is_writer);
            ready.insert(if first { 0 } else { ready.partition_point(|other| *other < id) }, id);
        }
    }

    pub(in crate::space) fn wake_all(&mut self, waiters: Vec<Waiter>) {
        for waiter in waiters.into_iter().rev() {
            if self.scheduler.claim(waiter).is_some() {
                self.wake(waiter.job, true);
            }
        }
    }

    /// Throws a job's attempt away.
    pub(in crate::space) fn spoil(&mut self, id: JobId) {
        let job = self.scheduler.jobs.get_mut(&id).expect("the job has not ended");
        let attempt = std::mem::take(&mut job.attempt);
        self.scheduler.dropped_runs.extend(job.paused.take());
        self.scheduler.preempted.retain(|other| *other != id);
        job.needs.clear();
        job.to_index.clear();
        (job.spoiled, job.slices) = (true, 0);
        for edge in &attempt.reads {
            self.view.cache.unlink(edge, Reader::Job(id));
            if let Edge::Cell(ix) = edge
                && !job.held_cells.insert(*ix)
            {
                self.view.cache.unpin(*ix);
            }
        }
        if self.end_private_jobs(attempt.overlay) {
            self.wake(id, false);
        }
    }

    /// For a job that has done one part of its work, and needs nothing of it for the next.
    pub(in crate::space) fn start_afresh(&mut self, id: JobId, keeps_losses: bool) {
        self.scheduler.bequeath(&mut self.view, id);
        self.let_go_of_reads(id);
        if !keeps_losses {
            self.scheduler[id].losses = Losses::default();
            self.lift_shield(id);
        }
    }

    pub(super) fn let_go_of_reads(&mut self, id: JobId) {
        self.spoil(id);
        let job = &mut self.scheduler[id];
        job.held_spans = HeldSpans::default();
        job.holding.let_go();
        std::mem::take(&mut job.held_cells).into_iter().for_each(|ix| self.view.cache.unpin(ix));
    }

    /// Takes a job out of the space. Its waiters are the caller's to deal with, and its cells may be
    /// evicted from the next flush on.
    pub(in crate::space) fn remove_job(&mut self, id: JobId) -> Box<Job> {
        self.unshield(id);
        self.scheduler.bequeath(&mut self.view, id);
        let mut job = self.scheduler.jobs.remove(&id).expect("a job ends once");
        self.scheduler.resting.forget(id, &job.wait);
        self.scheduler.dropped_runs.extend(job.paused.take());
        self.scheduler.preempted.retain(|other| *other != id);
        self.view.release_reads(id, &job.attempt.reads);
        job.held_cells.iter().for_each(|ix| self.view.cache.unpin(*ix));
        self.end_private_jobs(job.attempt.overlay.take());
        match job.task {
            Task::Derive(ix) => {
                self.graph.stop_counting(id);
                self.view.cache.node(ix).into_iter().for_each(|node| node.job = None);
            }
            Task::Private { owner, cell } => {
                let overlay =
                    self.scheduler.jobs.get_mut(&owner).and_then(|owner| owner.attempt.overlay.as_mut());
                overlay.map(|overlay| overlay.jobs.remove(&cell));
            }
            Task::Handle(_) => {
                self.scheduler.set_aside.handlers.remove(&id);
                self.scheduler.long.forget(id);
            }
            Task::Answer(_) => {}
        }
        job
    }

    fn end_private_jobs(&mut self, overlay: Option<Box<Overlay>>) -> bool {
        let jobs = overlay.map(|overlay| overlay.jobs).unwrap_or_default();
        jobs.values().for_each(|&private| drop(self.remove_job(private)));
        !jobs.is_empty()
    }

    pub(in crate::space) fn end_job(&mut self, id: JobId) {
        let job = self.remove_job(id);
        self.wake_all(job.waiters);
    }
}
