//! Derived values and indexes in a space that has no room for more of them.
//!
//! The store refuses the wave that would add too much. An index's rows cannot be taken back, so the space is opened afresh.
//! From then on whatever would grow is stuck, as on a failed load: it stays marked stale, and its readers fail, or wait
//! for a disk. So nothing wrong is stored or told to triggers. Once there is room the store ends the lease, and the next
//! holder catches up.

use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::wave::{DerivedValue, Lack, growth_of_value, value_bytes};
use tidewell_model::{EventError, EventErrorCode, Millis};

use super::Graph;
use crate::cache::{CellIx, Edge, JobId};
use crate::context::Context;
use crate::scheduler::Scheduler;
use crate::scheduler::job::Task;
use crate::view::View;

/// After this the store is asked again, which also has it count the space.
const ASK_AGAIN_AFTER: Millis = 60_000;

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
        let bytes = |edge: &Edge| match edge {
            Edge::Cell(input) => cache[*input].id.len(),
            Edge::Range(range) => range.text_bytes(),
        };
        let old_inputs = cache[ix].node.iter().flat_map(|node| &node.inputs).map(bytes).sum();
        let inputs = job.attempt().reads.iter().chain(job.needs().front()).map(bytes).sum();
        let old = cache[ix].visible().and_then(Option::as_ref).map_or(0, value_bytes);
        growth_of_value(old, value_bytes(value)) > 0 || growth_of_value(old_inputs, inputs) > 0
    }
}
