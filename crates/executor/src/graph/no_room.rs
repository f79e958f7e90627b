//! Derived values and indexes in a space that has no room for more of them.
//!
//! The store refuses the wave that would add too much. An index's rows cannot be taken back, so the space is opened afresh.
//! From then on whatever would grow is stuck, as on a failed load: it stays marked stale, and its readers fail, or wait
//! for a disk. So nothing wrong is stored or told to triggers. Once there is room the store ends the lease, and the next
//! holder catches up.
//!
//! A confined program's value must fail nobody else, so it is not stuck but *refused*: it holds a small error, which is
//! stored and can be caught like any other. Its stale mark stays, so that each holder computes it again.

use std::sync::LazyLock;

use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::wave::{DerivedValue, Lack, growth_of_value, value_bytes};
use tidewell_model::{EventError, EventErrorCode, Millis};

use super::{Deriver, Graph};
use crate::cache::{CellIx, Edge, JobId};
use crate::context::Context;
use crate::scheduler::Scheduler;
use crate::scheduler::job::Task;
use crate::scheduler::resting::rest_after;
use crate::view::View;

/// After this the store is asked again, which also has it count the space.
const ASK_AGAIN_AFTER: Millis = 60_000;

/// It names nothing, since only a small value takes no room.
pub static NO_SHARE: LazyLock<EventError> = LazyLock::new(|| {
    let message = format!("a program that is confined to three quarters of --space-size {NO_ROOM_TO_GROW}");
    EventError::new(EventErrorCode::LimitExceeded, message)
});

pub(super) struct Stop {
    lack: Lack,
    until: Millis,
}

impl Graph {
    pub fn stop_growing(&mut self, lack: Lack, now: Millis) {
        self.stop = Some(Stop { lack, until: now + ASK_AGAIN_AFTER });
    }

    pub fn grow_again(&mut self) {
        self.stop = None;
    }

    pub fn lack(&self, now: Millis) -> Option<Lack> {
        self.stop.as_ref().filter(|stop| now < stop.until).map(|stop| stop.lack)
    }

    /// What the whole space lacks, if a reader has this error from a value that could not grow.
    pub fn lack_behind(&self, error: &EventError) -> Option<Lack> {
        self.cause_of(error).filter(|lack| *lack != Lack::Share)
    }

    /// Whether it is from a confined program's value that could not grow, while others can.
    pub fn is_for_lack_of_share(&self, error: &EventError) -> bool {
        self.cause_of(error) == Some(Lack::Share)
    }

    fn cause_of(&self, error: &EventError) -> Option<Lack> {
        let is_ours = error.code == EventErrorCode::LimitExceeded && error.message.ends_with(NO_ROOM_TO_GROW);
        self.stop.as_ref().filter(|_| is_ours).map(|stop| stop.lack)
    }

    pub(super) fn may_not_grow(&self, view: &View, now: Millis, node: CellIx) -> bool {
        let is_confined = || view.is_confined(&view.names_of(node).0);
        self.lack(now).is_some_and(|lack| lack != Lack::Share || is_confined())
    }

    /// Whether the job's result, or the list of what it has read, would take more room than there is.
    pub fn outgrows_room(
        &self,
        view: &View,
        scheduler: &Scheduler,
        cx: &Context,
        id: JobId,
        value: &DerivedValue,
    ) -> bool {
        let (job, cache) = (&scheduler[id], view.cache());
        let Task::Derive(ix) = *job.task() else { return false };
        if !self.may_not_grow(view, cx.now, ix) {
            return false;
        }
        let inputs = job.attempt().reads.iter().chain(job.needs().front()).map(|it| bytes_of(view, it)).sum();
        let old = cache[ix].visible().and_then(Option::as_ref).map_or(0, value_bytes);
        growth_of_value(old, value_bytes(value)) > 0 || outgrows_inputs(view, ix, inputs)
    }

    /// When the refused values are to be computed again.
    pub fn refusals_end_at(&self) -> Option<Millis> {
        (!self.refused.is_empty()).then(|| self.stop.as_ref().map_or(0, |stop| stop.until))
    }
}

fn bytes_of(view: &View, edge: &Edge) -> usize {
    match edge {
        Edge::Cell(input) => view.cache()[*input].id.len(),
        Edge::Range(range) => range.text_bytes(),
    }
}

fn outgrows_inputs(view: &View, ix: CellIx, bytes: usize) -> bool {
    let old = view.cache()[ix].node.iter().flat_map(|node| &node.inputs).map(|it| bytes_of(view, it)).sum();
    growth_of_value(old, bytes) > 0
}

impl Deriver<'_> {
    /// Ends a derived value's job. It keeps as many of its first inputs as there is room for.
    pub fn refuse_value(&mut self, id: JobId, ix: CellIx, now: Millis) {
        let mut job = self.scheduler.remove_job(self.view, id);
        let reads = &job.attempt().reads;
        let sums = Vec::from_iter(reads.iter().scan(0, |sum, edge| {
            *sum += bytes_of(self.view, edge);
            Some(*sum)
        }));
        let fitting = sums.partition_point(|&bytes| !outgrows_inputs(self.view, ix, bytes));
        self.set_derived(ix, Err(Box::new(NO_SHARE.clone())), &reads[..fitting], Vec::new());
        self.graph.refused.insert(ix);
        self.view.node(ix).rests_until = rest_after(&job, now);
        self.mark_clean(ix);
        self.scheduler.hand_over(&mut job);
    }

    pub fn retry_refused_values(&mut self) {
        std::mem::take(&mut self.graph.refused).into_iter().for_each(|ix| self.make_dirty(ix));
    }

    /// The index is current, and may be what its program's values were refused for.
    pub(super) fn retry_refused_readers_of(&mut self, index: CellIx) {
        for ix in Vec::from_iter(self.graph.refused.iter().copied()) {
            if self.view.names_of(ix).0 == self.view.names_of(index).0 {
                self.make_dirty(ix);
            }
        }
    }
}
