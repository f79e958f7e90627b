//! A space's start and end, and its part in eviction.

use tidewell_model::request::Request;
use tidewell_model::{Epoch, Millis, Name};

use super::Space;
use crate::cache::span::SpanSet;
use crate::commit::journal::Journal;
use crate::commit::quota::Quota;
use crate::commit::waves::Waves;
use crate::context::{Context, Purpose};
use crate::engine::RunKey;
use crate::gate::Gate;
use crate::graph::Graph;
use crate::ids::SpaceId;
use crate::lease::Lease;
use crate::rare::Rare;
use crate::scheduler::Scheduler;
use crate::usage::Tally;
use crate::view::View;
use crate::view::configs::Configs;
use crate::view::opening::Start;

/// How long a space must have been idle to be given back early, when eviction has emptied its cache.
pub(super) const IDLE_UNDER_PRESSURE: Millis = 1_000;
/// What a look at a space with nothing to evict costs, in looks at a cell.
const VISITS_IN_VAIN: usize = 50;
/// An eviction first gathers all spans that jobs have listed. Beyond these, it earns a rest, or no job would get on.
const CHEAP_SPANS: u64 = 2_048;
const SPANS_PER_MS: u64 = 16;
const CELLS_PER_SPAN: u64 = 32;

impl Space {
    pub fn new(id: SpaceId, name: Name, epoch: Epoch, start: Start, cx: &Context) -> Self {
        let mut space = Self {
            ending: None,
            last_active: cx.now,
            evicts_from: 0,
            releasing: false,
            is_at_wave: false,
            has_logged_unreadable: false,
            view: View::new(Lease::new(id, name, epoch, cx)),
            scheduler: Scheduler::default(),
            graph: Graph::default(),
            journal: Journal::default(),
            waves: Waves::default(),
            quota: Quota::default(),
            contention: Rare::default(),
            reads: Rare::default(),
            watches: Rare::default(),
            gate: Gate::default(),
            tally: Tally::default(),
        };
        if let Some(lack) = start.lack {
            space.graph.stop_growing(lack, cx.now);
        }
        space.view.start_opening(start, space.scheduler.queue.on_gap(start.min_seq));
        space
    }

    /// Frees cached values, and is true once it has come to the end of them.
    pub fn evict(&mut self, cx: &mut Context, wanted: usize, visits: &mut usize) -> bool {
        self.scheduler.set_aside_stalled_jobs(&mut self.view, cx);
        if cx.is_short_of_memory() {
            self.view.configs.if_used(Configs::evict);
        }
        if cx.now < self.evicts_from {
            *visits = visits.saturating_sub(VISITS_IN_VAIN);
            return true;
        }
        let mut held = SpanSet::default();
        let spans = self.scheduler.jobs().flat_map(|job| job.held_spans().iter());
        let count = spans.fold(0u64, |count, span| {
            held.insert(span.clone());
            count + 1
        });
        let before = self.view.cache().bytes();
        let count = count + if cx.is_out_of_memory() { self.evict_reads_of_finished_runs(&held) } else { 0 };
        self.evicts_from = cx.now + count.saturating_sub(CHEAP_SPANS) / SPANS_PER_MS;
        let finished = self.view.cache_mut().evict(wanted, visits, &held);
        let nothing_to_free = finished && self.view.cache().bytes() == before;
        *visits = visits
            .saturating_sub(self.scheduler.job_count() + if nothing_to_free { VISITS_IN_VAIN } else { 1 });
        if nothing_to_free && cx.is_short_of_memory() && cx.now >= self.last_active + IDLE_UNDER_PRESSURE {
            self.release_if_idle(cx);
        }
        if finished {
            self.shrink();
        }
        finished
    }

    /// They only need the ids, and keep the values in case they must run again. Gives what that has cost, in spans.
    fn evict_reads_of_finished_runs(&mut self, held: &SpanSet) -> u64 {
        let runs = self.journal.sent().iter().chain(self.journal.open()).map(|run| &run.footprint);
        let cells = Vec::from_iter(runs.chain(self.reads.footprints()).flat_map(|it| it.cells()).copied());
        self.view.cache_mut().evict_values(&cells, held);
        cells.len() as u64 / CELLS_PER_SPAN
    }

    /// Gives back the capacity that a burst has left in its tables, or every space would keep that of its largest.
    pub fn shrink(&mut self) {
        self.journal.shrink(self.scheduler.is_idle());
        self.scheduler.queue.shrink();
        self.view.shrink();
    }

    /// Ends the space, and gives its paused runs.
    pub fn close(mut self, cx: &mut Context) -> Vec<RunKey> {
        self.tally.report_usage(&self.view, cx);
        if self.reads.is_used() || self.watches.is_used() {
            self.answerer().refuse_queries(cx);
        }
        self.gate.close(cx);
        let mut runs = Vec::from_iter(std::iter::from_fn(|| self.scheduler.take_dropped_run()));
        runs.extend(self.scheduler.jobs().filter_map(|job| job.paused()));
        cx.litter.extend(self.view.into_cache().into_litter());
        runs
    }

    /// The store refuses if anything has happened since `seen`, so an event that arrives meanwhile
    /// either keeps this lease or causes the next.
    pub(super) fn release_if_idle(&mut self, cx: &mut Context) {
        let no_work = self.scheduler.is_idle() && self.gate.is_empty() && self.waves.is_quiet();
        let no_calls = self.view.loader().is_empty() && !self.releasing;
        // The next holder would have to find that out again, and turn the same readers away.
        let knows_of_a_lack = self.graph.lack(cx.now).is_some();
        if no_work
            && no_calls
            && !knows_of_a_lack
            && !self.watches.has_subscriptions()
            && !self.has_wave_work(cx)
        {
            self.releasing = true;
            self.view.lease().call(
                cx,
                Request::Release { epoch: self.view.lease().epoch, seen: self.view.seq() },
                Purpose::Release,
            );
        }
    }
}
