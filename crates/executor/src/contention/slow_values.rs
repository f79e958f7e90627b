//! Followed values whose loads outlast any turn that a read can get.
//!
//! Such a value gets a handler's turns, which grow until it is through. But each write makes it stale again, so it then
//! goes without shields for several times as long as it took. It keeps trying, and ends if the writes pause.
//! So does a value that has held writers only to run into a limit.

use std::collections::BTreeMap;

use tidewell_model::event::Outcome;
use tidewell_model::{DocId, Millis, Name, mark};

use super::Contention;
use crate::cache::{CellIx, JobId};
use crate::scheduler::Scheduler;
use crate::scheduler::job::{LOSSES_OF_A_WHOLE_CALL, Task};
use crate::scheduler::long::{MOST_PENALTY, has_met_a_limit};
use crate::scheduler::slice::LONG_RUN_SLICES;
use crate::view::View;

const PAUSES_PER_EFFORT: Millis = 4;
/// Turns double, so all of them together took about so many times as long as the last.
const EFFORT_PER_LAST_TURN: Millis = 3;

/// Until when each has no shield.
#[derive(Default)]
pub struct SlowValues(BTreeMap<DocId, Millis>);

impl Contention {
    /// Whether the job has lost through the longest of a read's turns, and a followed value is, or waits for, its result.
    pub(super) fn starves_a_trigger(&self, view: &View, scheduler: &Scheduler, id: JobId) -> bool {
        let job = &scheduler[id];
        if job.losses().count <= LOSSES_OF_A_WHOLE_CALL + 1
            || !matches!(*job.task(), Task::Derive(ix) if !view.cache()[ix].is_index() && !self.has_had_its_turn(view, ix))
        {
            return false;
        }
        let mut behind = vec![job];
        while let Some(job) = behind.pop() {
            if matches!(*job.task(), Task::Derive(ix) if view.is_followed(ix)) {
                return true;
            }
            let waiters = job.waiters().iter();
            behind.extend(
                waiters.filter_map(|it| scheduler.get(it.job).filter(|job| job.waiter(it.job) == *it)),
            );
        }
        false
    }

    /// A read or a handler that waits for it still gets the turns that it always would.
    pub(super) fn owes_writers(
        &mut self,
        view: &View,
        scheduler: &Scheduler,
        id: JobId,
        now: Millis,
    ) -> bool {
        self.slow_values.0.retain(|_, until| now < *until);
        let job = &scheduler[id];
        !job.demanded() && matches!(*job.task(), Task::Derive(ix) if self.has_had_its_turn(view, ix))
    }

    fn has_had_its_turn(&self, view: &View, ix: CellIx) -> bool {
        self.slow_values.0.contains_key(&view.cache()[ix].id)
    }

    /// For a job that is about to end.
    pub fn note_slow_value(
        &mut self,
        view: &View,
        scheduler: &Scheduler,
        id: JobId,
        ix: CellIx,
        outcome: &Outcome,
        now: Millis,
    ) {
        let job = &scheduler[id];
        let Some(since) = job.shielded_since() else { return };
        let pause = if self.starves_a_trigger(view, scheduler, id) {
            mark!("a followed value gets through in a very long turn");
            PAUSES_PER_EFFORT * EFFORT_PER_LAST_TURN * (now - since)
        } else if job.slices() >= LONG_RUN_SLICES && has_met_a_limit(outcome) {
            MOST_PENALTY * job.cpu().as_millis() as Millis
        } else {
            return;
        };
        self.slow_values.0.insert(view.cache()[ix].id.clone(), now + pause);
    }

    /// For a program that has been deployed or removed.
    pub fn pardon_values_of(&mut self, program: &Name) {
        let values = &mut self.slow_values.0;
        values.retain(|id, _| id.derived_parts().is_none_or(|(owner, _)| owner != program.as_str()));
    }
}
