//! One leased space: a single-threaded state machine over its cache.
//!
//! Runs see the *view*: the cache, under the writes of finished runs that have not committed. Whatever
//! changes the view, be it a run, a client or a withdrawal, goes through `disturb`, which tells every
//! derived value and every unfinished run that read the old value. So a run that finishes has read
//! nothing but the present view, and the order of finishing is a serial order.
//!
//! Each part is a folder, and only that folder sees its fields. A part may borrow the [`SpaceView`]. A step that spans more
//! is a method of [`Space`], in the folder of the part that leads it.
//!
//! The executor makes these calls, and an event meets them in this order:
//!
//! 1. [`Space::on_feed`], [`Space::on_query`], [`Space::on_order`], [`Space::on_answer`], [`Space::on_errand`] or [`Space::on_timer`] takes an input, and runs no
//!    program. The `view` moves on, and an event joins the `scheduler`'s queue.
//! 2. [`Space::work`], until it is false. The `scheduler` runs handlers, and then what the `graph` and the `queries`
//!    need. The `committer` keeps the finished runs and cuts a wave, whose fate comes back by the feed.
//! 3. [`Space::evict`], if memory is short.
//! 4. [`Space::flush`], if it [`Space::has_output`], sends loads and watched queries' results.
//!
//! After each it reads [`Space::take_dropped_runs`], [`Space::levels`], [`Space::next_timer`] and [`Space::ending`].

mod committer;
mod errand;
mod graph;
mod queries;
mod scheduler;
mod timers;
mod usage;
mod view;

use tidewell_model::caller::FOREVER;
use tidewell_model::near::Near;
use tidewell_model::request::{Request, Response};
use tidewell_model::wave::Lack;
use tidewell_model::{ApiError, Epoch, Millis, Name, Seq};

use crate::cache::span::SpanSet;
use crate::context::{Context, Purpose, SpaceId};
use crate::engine::RunKey;
use committer::Committer;
pub use errand::{DoneErrand, Errand};
pub use graph::index::build::BuildLoad;
use graph::{Cause, Graph};
use queries::Queries;
pub use queries::{Asker, Query};
use scheduler::{Scheduler, queue::Arrival};
pub use scheduler::{readers::Readers, spare::Window};
use view::SpaceView;

/// How long a space must have been idle to be given back early, when eviction has emptied its cache.
const IDLE_UNDER_PRESSURE: Millis = 1_000;
/// What a look at a space with nothing to evict costs, in looks at a cell.
const VISITS_IN_VAIN: usize = 50;
/// An eviction first gathers all spans that jobs have listed. Beyond these, it earns a rest, or no job would get on.
const CHEAP_SPANS: u64 = 2_048;
const SPANS_PER_MS: u64 = 16;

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
    /// The store has refused derived values or rows of indexes for want of room.
    pub lack: Option<Lack>,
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
        cx.config.watch_room.replace(old.watched_bytes, self.watched_bytes);
        let stats = &mut cx.stats;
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
    near: Near,
    ending: Option<Ending>,
    last_active: Millis,
    evicts_from: Millis,
    releasing: bool,
    has_logged_unreadable: bool,

    view: SpaceView,
    scheduler: Scheduler,
    graph: Graph,
    queries: Queries,
    committer: Committer,
    tally: usage::Tally,
}

impl Space {
    pub fn new(id: SpaceId, name: Name, epoch: Epoch, start: Start, cx: &Context) -> Self {
        let mut space = Self {
            id,
            name,
            epoch,
            near: cx.near.clone(),
            ending: None,
            last_active: cx.now,
            evicts_from: 0,
            releasing: false,
            has_logged_unreadable: false,
            view: SpaceView::default(),
            scheduler: Scheduler::default(),
            graph: Graph::default(),
            queries: Queries::default(),
            committer: Committer::default(),
            tally: usage::Tally::default(),
        };
        if let Some(lack) = start.lack {
            space.graph.stop_growing(lack, cx.now);
        }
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
        let parts = self.view.bytes() + self.scheduler.bytes() + self.graph.bytes() + self.committer.bytes();
        Levels {
            watched_bytes: self.queries.watched_bytes(),
            bytes: size_of::<Self>() + parts + self.tally.bytes(),
            loads: self.view.loader().in_flight,
            parked: self.scheduler.queue.busy.saturating_sub(self.scheduler.ready_writers()),
            is_yielding: self.scheduler.is_yielding(),
        }
    }

    pub fn take_dropped_runs(&mut self) -> impl Iterator<Item = RunKey> + '_ {
        self.scheduler.take_dropped_runs()
    }

    pub fn has_output(&self) -> bool {
        self.view.loader().has_queued() || self.queries.has_pushes()
    }

    pub fn flush(&mut self, cx: &mut Context) {
        self.send_loads(cx);
        self.queries.push_results(cx);
    }

    pub fn on_answer(&mut self, cx: &mut Context, purpose: Purpose, answer: Result<Response, ApiError>) {
        match (purpose, answer) {
            (_, Ok(Response::Superseded | Response::Released)) => self.ending = Some(Ending::LeaseOver),
            (Purpose::Load(batch), answer) => self.on_loaded(cx, batch, answer.ok()),
            (Purpose::Build(load), answer) => self.on_build_load(load, answer.ok()),
            (Purpose::Wave { number, takes_turn }, answer) => {
                self.on_wave_answer(cx, number, answer.is_ok());
                if takes_turn {
                    self.on_turn(cx, answer.ok());
                }
            }
            (Purpose::Turn, answer) => self.on_turn(cx, answer.ok()),
            (Purpose::Commit { seq }, answer) => self.on_lease_checked(cx, seq, answer.is_ok()),
            (Purpose::Report, _) => {}
            (Purpose::Release, _) => {
                (self.releasing, self.last_active) = (false, cx.now);
                // The store sees work, so the feed that told of it may have been lost.
                self.view.repair();
            }
        }
    }

    /// Frees cached values, and is true once it has come to the end of them.
    pub fn evict(&mut self, cx: &mut Context, wanted: usize, visits: &mut usize) -> bool {
        self.set_aside_stalled_jobs(cx);
        if cx.now < self.evicts_from {
            *visits = visits.saturating_sub(VISITS_IN_VAIN);
            return true;
        }
        let mut held = SpanSet::default();
        let spans = self.scheduler.jobs().flat_map(|job| job.held_spans.iter());
        let count = spans.fold(0u64, |count, span| {
            held.insert(span.clone());
            count + 1
        });
        self.evicts_from = cx.now + count.saturating_sub(CHEAP_SPANS) / SPANS_PER_MS;
        let before = self.view.cache.bytes();
        let finished = self.view.cache.evict(wanted, visits, &held);
        let nothing_to_free = finished && self.view.cache.bytes() == before;
        *visits = visits
            .saturating_sub(self.scheduler.jobs().len() + if nothing_to_free { VISITS_IN_VAIN } else { 1 });
        if nothing_to_free && cx.is_short_of_memory() && cx.now >= self.last_active + IDLE_UNDER_PRESSURE {
            self.release_if_idle(cx);
        }
        if finished {
            self.shrink();
        }
        finished
    }

    /// Gives back the room that a burst has left in its tables, or every space would keep that of its largest.
    fn shrink(&mut self) {
        self.committer.shrink(self.scheduler.is_idle());
        self.scheduler.queue.shrink();
        self.view.shrink();
    }

    /// Ends the space, and gives its paused runs.
    pub fn close(mut self, cx: &mut Context) -> Vec<RunKey> {
        self.report_usage(cx);
        self.refuse_queries(cx);
        self.committer.close_gate(cx);
        let mut runs = Vec::from_iter(self.take_dropped_runs());
        runs.extend(self.scheduler.jobs().filter_map(|job| job.paused));
        cx.litter.extend(self.view.cache.into_litter());
        runs
    }

    /// The store refuses if anything has happened since `seen`, so an event that arrives meanwhile
    /// either keeps this lease or causes the next.
    fn release_if_idle(&mut self, cx: &mut Context) {
        let no_work = self.scheduler.is_idle() && self.committer.is_idle();
        let no_calls = self.view.loader().is_empty() && !self.releasing;
        // The next holder would have to find that out again, and turn the same readers away.
        let knows_of_a_lack = self.graph.lack(cx.now).is_some();
        if no_work
            && no_calls
            && !knows_of_a_lack
            && !self.queries.has_subscriptions()
            && !self.has_wave_work(cx)
        {
            self.releasing = true;
            self.call(cx, Request::Release { epoch: self.epoch, seen: self.view.seq() }, Purpose::Release);
        }
    }

    fn call(&self, cx: &mut Context, request: Request, purpose: Purpose) {
        cx.call(self.name.clone(), request, FOREVER, (self.id, purpose));
    }
}

fn arrival(cx: &Context) -> Arrival {
    Arrival { now: cx.now, frugal: cx.is_short_of_memory() }
}
