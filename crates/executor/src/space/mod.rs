//! One leased space: a single-threaded state machine over its cache.
//!
//! Runs see the *view*: the cache, under the writes of finished runs that have not committed. Whatever
//! changes the view, be it a run, a client or a withdrawal, goes through `disturb`, which tells every
//! derived value and every unfinished run that read the old value. So a run that finishes has read
//! nothing but the present view, and the order of finishing is a serial order.
//!
//! A space consists of *parts*, which `lib.rs` lists. Each alone sees its fields, and touches another only if it is handed that one.
//! Where a job needs several, a handle names them: [`Deriver`], [`Answerer`] and [`Publisher`].
//! This folder has the *steps*, which join them. An event goes through five:
//!
//! 1. `feed` puts it in the scheduler's queue.
//! 2. `schedule` decides when its handler runs, and when the derived values do.
//! 3. `run` takes either through the sandbox.
//! 4. `finish` lays a handler's writes over the cache, and keeps its run in the journal.
//! 5. `wave` takes the journal to the store, and acts on the verdict.
//!
//! Off that path, `opening` and `loads` bring what is missing, and `stuck` and `unreadable` deal with what cannot be had. `change`
//! takes in clients' writes, and `withdraw` the runs that those outdate. `inputs`, `timers` and `life` are the executor's other calls.

mod change;
mod feed;
mod finish;
mod inputs;
mod life;
mod loads;
mod opening;
mod run;
pub mod schedule;
mod stuck;
mod timers;
mod unreadable;
mod wave;
mod withdraw;

use tidewell_model::backlog::Waits;
use tidewell_model::run::Runner;
use tidewell_model::{Epoch, Millis, Name};

use crate::buffers::Trade;
use crate::cache::JobId;
use crate::commit::journal::Journal;
use crate::commit::quota::Quota;
use crate::commit::waves::Waves;
use crate::contention::Contention;
use crate::context::Context;
use crate::engine::Engine;
use crate::gate::Gate;
use crate::graph::{Deriver, Graph};
use crate::rare::Rare;
use crate::reads::{Answerer, Reads};
use crate::scheduler::Scheduler;
use crate::scheduler::host::RunHost;
use crate::usage::Tally;
use crate::view::View;
use crate::view::opening::Start;
use crate::watches::{Publisher, Watches};

#[derive(Clone, Copy, Debug)]
pub enum Ending {
    LeaseOver,
    /// Its state cannot be trusted. No wave is in flight, so the same epoch may start afresh.
    Reopen(Start),
}

/// A space's part of its executor's stats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Levels {
    bytes: usize,
    watched_bytes: usize,
    loads: usize,
    parked: usize,
    is_yielding: bool,
}

impl Levels {
    pub fn replace(self, old: Levels, cx: &mut Context) {
        cx.config.watch_memory.replace(old.watched_bytes, self.watched_bytes);
        let stats = &mut cx.stats;
        stats.cache_bytes = stats.cache_bytes + self.bytes as u64 - old.bytes as u64;
        stats.loads_in_flight = stats.loads_in_flight + self.loads as u64 - old.loads as u64;
        stats.parked_events = stats.parked_events + self.parked as u64 - old.parked as u64;
        stats.yielding_spaces = stats.yielding_spaces + self.is_yielding as u64 - old.is_yielding as u64;
    }
}

/// Parts that hold nothing, and have the thread's buffers while no space does.
#[derive(Default)]
pub struct Spare {
    scheduler: Scheduler,
    journal: Journal,
    graph: Graph,
}

pub struct Space {
    ending: Option<Ending>,
    last_active: Millis,
    evicts_from: Millis,
    releasing: bool,
    /// Its last stint has put a wave off.
    is_at_wave: bool,
    has_logged_unreadable: bool,

    view: View,
    scheduler: Scheduler,
    graph: Graph,
    journal: Journal,
    waves: Waves,
    quota: Quota,
    contention: Rare<Contention>,
    reads: Rare<Reads>,
    watches: Rare<Watches>,
    gate: Gate,
    tally: Tally,
}

impl Space {
    pub fn name(&self) -> &Name {
        &self.view.lease().name
    }

    pub fn epoch(&self) -> Epoch {
        self.view.lease().epoch
    }

    pub fn ending(&self) -> Option<Ending> {
        self.ending
    }

    pub fn levels(&self) -> Levels {
        let parts = self.view.bytes()
            + self.scheduler.bytes()
            + self.graph.bytes()
            + self.journal.bytes()
            + self.journal.table_bytes();
        Levels {
            watched_bytes: self.watches.used().map_or(0, Watches::watched_bytes),
            bytes: size_of::<Self>() + parts + self.tally.bytes(),
            loads: self.view.loader().used().map_or(0, |loader| loader.in_flight),
            parked: self.scheduler.queue.busy.saturating_sub(self.scheduler.ready_writers()),
            is_yielding: self.scheduler.is_yielding(),
        }
    }

    pub fn end_dropped_runs<R: Runner>(&mut self, engine: &mut Engine<R>) {
        while let Some(run) = self.scheduler.take_dropped_run() {
            engine.take(run);
        }
    }

    /// What it has made since its last wave may have turned out to change nothing.
    pub fn give_back_needless_grants(&mut self) {
        if self.graph.has_grants() && !self.waves.in_flight() && !self.graph.needs_wave() {
            self.graph.give_back_grants();
        }
    }

    pub fn check_invariants(&self) {
        self.gate.check_invariants(&self.view);
        assert!(self.journal.sent().is_empty() || self.waves.in_flight(), "sent runs are in a wave");
    }

    pub fn check_lease(&mut self, cx: &mut Context) {
        self.gate.ask_if_committed(&self.view, cx, self.view.seq());
    }

    /// Comes before and after each of the executor's calls that may give it work.
    #[inline]
    pub fn trade(&mut self, spare: &mut Spare, trade: Trade) {
        self.scheduler.trade(&mut spare.scheduler, trade);
        self.journal.trade(&mut spare.journal, trade);
        self.graph.trade(&mut spare.graph, trade);
    }

    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn waits(&self) -> Waits {
        self.scheduler.waits(&self.view)
    }

    pub fn report_usage(&mut self, cx: &mut Context) {
        self.tally.report_usage(&self.view, cx);
    }

    /// Whether any job has lost so often that others give way to it, or ever had.
    fn is_contended(&self) -> bool {
        self.contention.is_used() || self.scheduler.first_shield().is_some()
    }

    fn deriver(&mut self) -> Deriver<'_> {
        let Self { graph, view, scheduler, watches, .. } = self;
        Deriver { graph, view, scheduler, watches }
    }

    fn answerer(&mut self) -> Answerer<'_> {
        let Self { reads, view, scheduler, graph, journal, watches, gate, tally, .. } = self;
        Answerer { reads, view, scheduler, graph, journal, watches, gate, tally }
    }

    pub fn publisher(&mut self) -> Publisher<'_> {
        let Self { watches, view, gate, tally, .. } = self;
        Publisher { watches, view, gate, tally }
    }

    pub fn host(&mut self, owner: JobId) -> RunHost<'_> {
        self.scheduler.host(&mut self.view, self.graph.members(), self.graph.version(), owner)
    }
}
