//! One leased space: a single-threaded state machine over its cache.
//!
//! Runs see the *view*: the cache, under the writes of finished runs that have not committed. Whatever
//! changes the view, be it a run, a client or a withdrawal, goes through `disturb`, which tells every
//! derived value and every unfinished run that read the old value. So a run that finishes has read
//! nothing but the present view, and the order of finishing is a serial order.
//!
//! An event meets the folders in this order: `feeding`, `running` (with `loading` on a miss), `deriving`,
//! `committing` and `delivering`.

mod committing;
mod delivering;
mod deriving;
mod feeding;
mod loading;
mod running;

use std::collections::{BTreeMap, VecDeque};

use tidewell_model::caller::FOREVER;
use tidewell_model::program::Program;
use tidewell_model::request::{Request, Response};
use tidewell_model::{ApiError, Epoch, HashMap, Millis, Name, Seq};

use crate::Stats;
use crate::cache::span::SpanSet;
use crate::cache::{Cache, JobId, Node};
use crate::context::{Context, Purpose, SpaceId};
use crate::engine::RunKey;
use crate::loader::Loader;
use crate::outbox::Outbox;
use crate::queue::{Arrival, Queue};
use committing::{causes, gate, journal, oversize, turn, wave};
pub use delivering::spare::Window;
use delivering::{drain, spare};
pub use deriving::query::Query;
pub use deriving::watched::Watch;
use deriving::{graph, query};
use feeding::{feed, opening};
use running::job::Job;
pub use running::readers::Readers;
use running::schedule;

/// How long a space must have been idle to be given back early, when eviction has emptied its cache.
const IDLE_UNDER_PRESSURE: Millis = 1_000;
/// What a look at a space with nothing to evict costs, in looks at a cell.
const VISITS_IN_VAIN: usize = 50;
/// With its place among the graph's members.
const NODE_BYTES: usize = size_of::<Node>() + 64;

#[derive(Clone, Copy, Debug)]
pub enum Ending {
    LeaseOver,
    /// Its state cannot be trusted. No wave is in flight, so the same epoch may start afresh.
    Reopen(Start),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    pub min_seq: Seq,
    /// The change rows up to `min_seq` cannot be read, so they may have changed anything.
    pub changes_lost: bool,
}

/// A space's part of its executor's stats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Levels {
    bytes: usize,
    loads: usize,
    parked: usize,
    is_yielding: bool,
}

impl Levels {
    pub fn replace(self, old: Levels, stats: &mut Stats) {
        stats.cache_bytes = stats.cache_bytes + self.bytes as u64 - old.bytes as u64;
        stats.loads_in_flight = stats.loads_in_flight + self.loads as u64 - old.loads as u64;
        stats.parked_events = stats.parked_events + self.parked as u64 - old.parked as u64;
        stats.yielding_spaces = stats.yielding_spaces + self.is_yielding as u64 - old.is_yielding as u64;
    }
}

pub struct Space {
    id: SpaceId,
    name: Name,
    epoch: Epoch,
    /// The feed's position: the cache is the store's state at this seq.
    seq: Seq,
    opening: Option<Box<opening::Opening>>,
    lag: feed::Lag,
    ending: Option<Ending>,
    last_active: Millis,
    /// About the greatest age of the events that it has lately started.
    arrears: Millis,
    releasing: bool,

    cache: Cache,
    programs: HashMap<Name, Program>,
    program_bytes: usize,
    graph: graph::Graph,
    followers: deriving::followers::Followers,
    newborn: deriving::witness::Witness,
    queue: Queue,
    loader: Loader,
    no_neighbours_until: Millis,
    has_logged_unreadable: bool,

    jobs: BTreeMap<JobId, Box<Job>>,
    last_job: JobId,
    /// Ready jobs that may write, and those that only read, which go first.
    ready_writers: VecDeque<JobId>,
    ready_readers: VecDeque<JobId>,
    reruns: running::reruns::Reruns,
    /// Those of them whose runs used up a time slice.
    preempted: VecDeque<JobId>,
    resting: deriving::resting::Resting,
    set_aside: running::holdings::SetAside,
    dropped_runs: Vec<RunKey>,
    withdrawn_runs: u64,

    journal: journal::Journal,
    causes: causes::Causes,
    waves: wave::Waves,
    oversize: oversize::Oversize,
    gate: gate::Gate,
    pace: schedule::Pace,
    contention: turn::Contention,
    queries: query::Queries,
    outbox: Outbox,
    quota: drain::Quota,
    portion: spare::Portion,
}

impl Space {
    pub fn new(id: SpaceId, name: Name, epoch: Epoch, start: Start, now: Millis) -> Self {
        let mut space = Self {
            id,
            name,
            epoch,
            seq: start.min_seq,
            opening: None,
            lag: Default::default(),
            ending: None,
            last_active: now,
            arrears: 0,
            releasing: false,
            cache: Default::default(),
            programs: Default::default(),
            program_bytes: 0,
            graph: Default::default(),
            followers: Default::default(),
            newborn: Default::default(),
            queue: Default::default(),
            loader: Default::default(),
            no_neighbours_until: 0,
            has_logged_unreadable: false,
            jobs: Default::default(),
            last_job: JobId(0),
            ready_writers: Default::default(),
            ready_readers: Default::default(),
            reruns: Default::default(),
            preempted: Default::default(),
            resting: Default::default(),
            set_aside: Default::default(),
            dropped_runs: Default::default(),
            withdrawn_runs: 0,
            journal: Default::default(),
            causes: Default::default(),
            waves: Default::default(),
            oversize: Default::default(),
            gate: Default::default(),
            pace: Default::default(),
            contention: Default::default(),
            queries: Default::default(),
            outbox: Default::default(),
            quota: Default::default(),
            portion: Default::default(),
        };
        space.start_opening(start);
        space
    }

    pub fn name(&self) -> &Name {
        &self.name
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn ending(&self) -> Option<Ending> {
        self.ending
    }

    pub fn levels(&self) -> Levels {
        let programs = self.program_bytes + self.graph.members.len() * NODE_BYTES;
        let cached = self.cache.bytes() + programs + self.queue.bytes() + self.outbox.bytes();
        let runs = self.journal.bytes()
            + self.causes.bytes()
            + self.newborn.bytes
            + self.jobs.len() * size_of::<Job>();
        Levels {
            bytes: size_of::<Self>() + cached + runs + self.lag.reply_bytes + self.table_bytes(),
            loads: self.loader.in_flight,
            parked: self.queue.busy.saturating_sub(self.ready_writers.len()),
            is_yielding: self.portion.is_in_use,
        }
    }

    /// The paused runs that no job will resume.
    pub fn take_dropped_runs(&mut self) -> impl Iterator<Item = RunKey> + '_ {
        self.dropped_runs.drain(..)
    }

    pub fn has_output(&self) -> bool {
        self.loader.has_queued() || self.outbox.has_errands()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.drain_outbox(cx);
        self.send_loads(cx);
    }

    pub fn on_answer(&mut self, cx: &mut Context, purpose: Purpose, answer: Result<Response, ApiError>) {
        match (purpose, answer) {
            (_, Ok(Response::Superseded | Response::Released)) => self.ending = Some(Ending::LeaseOver),
            (Purpose::Load(batch), answer) => self.on_loaded(cx, batch, answer.ok()),
            (Purpose::Wave { number, takes_turn }, answer) => {
                self.on_wave_answer(cx, number, answer.is_ok());
                if takes_turn {
                    self.on_turn(cx, answer.ok());
                }
            }
            (Purpose::Turn, answer) => self.on_turn(cx, answer.ok()),
            (Purpose::Deliver { target }, answer) => self.on_delivered(cx, target, answer.ok()),
            (Purpose::Resume { target, head }, answer) => self.on_resumed(cx, target, head, answer.ok()),
            (Purpose::Trim, answer) => self.on_trimmed(answer.is_ok()),
            (Purpose::Commit { seq }, answer) => self.on_lease_checked(cx, seq, answer.is_ok()),
            (Purpose::Report, _) => {}
            (Purpose::Release, _) => {
                (self.releasing, self.last_active) = (false, cx.now);
                // The store sees work, so the feed that told of it may have been lost.
                self.repair();
            }
        }
    }

    pub fn next_timer(&self, cx: &Context) -> Millis {
        let timers = [
            self.lag.repair_at,
            self.loader.next_retry_at(),
            self.outbox.next_timer(),
            self.waves.next_timer(),
            self.contention.next_timer(),
            self.graph.retry_at,
            self.resting.next_timer(),
            self.queries.line.next_timer(),
            self.queries.kept.next_timer(),
            self.reruns.next_timer(),
        ];
        timers.into_iter().flatten().fold(self.last_active.saturating_add(self.idle_after(cx)), Millis::min)
    }

    pub fn on_timer(&mut self, cx: &mut Context) {
        self.shrink();
        self.repair_if_due(cx.now);
        self.outbox.on_timer(cx.now);
        self.trim_if_due(cx);
        self.resend_wave_if_due(cx);
        self.lift_shields(cx.now);
        self.prolong_turn_if_due(cx);
        self.end_rests(cx.now);
        self.drop_abandoned_queries(cx);
        self.drop_unclaimed_results(cx.now);
        if self.graph.retry_at.is_some_and(|at| at <= cx.now) {
            self.probe_stuck_nodes();
        }
        if cx.now - self.last_active >= self.idle_after(cx) {
            self.last_active = cx.now;
            self.release_if_idle(cx);
        }
    }

    /// Frees cached values, and is true once it has come to the end of them.
    pub fn evict(&mut self, cx: &mut Context, wanted: usize, visits: &mut usize) -> bool {
        self.set_aside_stalled_jobs(cx);
        let mut held = SpanSet::default();
        self.jobs.values().flat_map(|job| job.held_spans.iter()).for_each(|span| held.insert(span.clone()));
        let before = self.cache.bytes();
        let finished = self.cache.evict(wanted, visits, &held);
        let nothing_to_free = finished && self.cache.bytes() == before;
        *visits = visits.saturating_sub(self.jobs.len() + if nothing_to_free { VISITS_IN_VAIN } else { 1 });
        // One without programs was opened only to send back what came for it.
        let must_go = cx.is_short_of_memory() || self.programs.is_empty();
        if nothing_to_free && must_go && cx.now >= self.last_active + IDLE_UNDER_PRESSURE {
            self.release_if_idle(cx);
        }
        if finished {
            self.shrink();
        }
        finished
    }

    /// The room in the tables that grow with a burst. A hash map's depends on its seed, so that of the
    /// queue beside it stands in.
    fn table_bytes(&self) -> usize {
        self.journal.table_bytes()
            + self.queue.table_bytes()
            + self.loader.table_bytes()
            + self.outbox.table_bytes()
    }

    /// Gives back the room that a burst has left in its tables, or every space would keep that of its largest.
    fn shrink(&mut self) {
        if self.queue.is_empty() && self.jobs.is_empty() && self.journal.is_empty() {
            self.causes = Default::default();
        }
        self.journal.shrink();
        self.queue.shrink();
        self.loader.shrink();
        self.outbox.shrink();
    }

    /// Ends the space, and gives its paused runs.
    pub fn close(mut self, cx: &mut Context) -> Vec<RunKey> {
        self.refuse_queries(cx);
        self.close_gate(cx);
        self.dropped_runs.extend(self.jobs.values().filter_map(|job| job.paused));
        cx.litter.extend(self.cache.into_litter());
        self.dropped_runs
    }

    /// The store refuses if anything has happened since `seen`, so an event that arrives meanwhile
    /// either keeps this lease or causes the next.
    /// A lease that has had no job may have been granted for a query, which is still on its way.
    fn idle_after(&self, cx: &Context) -> Millis {
        cx.config.idle_after.max(if self.last_job.0 == 0 { IDLE_UNDER_PRESSURE } else { 0 })
    }

    fn release_if_idle(&mut self, cx: &mut Context) {
        let no_work =
            self.jobs.is_empty() && self.queue.is_empty() && self.outbox.is_empty() && self.gate.is_empty();
        let no_calls = self.loader.is_empty() && self.waves.is_quiet() && !self.releasing;
        if no_work && no_calls && !self.has_wave_work(cx) {
            self.releasing = true;
            self.call(cx, Request::Release { epoch: self.epoch, seen: self.seq }, Purpose::Release);
        }
    }

    fn call(&self, cx: &mut Context, request: Request, purpose: Purpose) {
        cx.call(self.name.clone(), request, FOREVER, (self.id, purpose));
    }
}

fn arrival(cx: &Context) -> Arrival {
    Arrival { now: cx.now, frugal: cx.is_short_of_memory() }
}
