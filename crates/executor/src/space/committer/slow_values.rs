//! Followed values whose loads outlast any turn that a read can get.
//!
//! Such a value gets a handler's turns, which grow until it is through. But each write makes it stale again, so it then
//! goes without shields for several times as long as it took. It keeps trying, and ends if the writes pause.

use std::collections::BTreeMap;

use tidewell_model::{Millis, mark};

use super::turn::LOSSES_OF_A_WHOLE_CALL;
use crate::cache::{CellIx, JobId};
use crate::space::Space;
use crate::space::scheduler::job::Task;

const PAUSES_PER_EFFORT: Millis = 4;
/// Turns double, so all of them together took about so many times as long as the last.
const EFFORT_PER_LAST_TURN: Millis = 3;

/// Until when each has no shield.
#[derive(Default)]
pub struct SlowValues(BTreeMap<CellIx, Millis>);

impl Space {
    /// Whether the job has lost through the longest of a read's turns, and a followed value is, or waits for, its result.
    pub(super) fn starves_a_trigger(&self, id: JobId) -> bool {
        let job = &self.scheduler[id];
        if job.losses.count <= LOSSES_OF_A_WHOLE_CALL + 1
            || !matches!(job.task, Task::Derive(ix) if !self.view.cache[ix].is_index())
        {
            return false;
        }
        let mut behind = vec![job];
        while let Some(job) = behind.pop() {
            if matches!(job.task, Task::Derive(ix) if self.graph.is_followed(&self.view, ix)) {
                return true;
            }
            let waiters = job.waiters.iter();
            behind.extend(
                waiters.filter_map(|it| self.scheduler.get(it.job).filter(|job| job.ticket == it.ticket)),
            );
        }
        false
    }

    pub(super) fn owes_writers(&self, id: JobId, now: Millis) -> bool {
        let Task::Derive(ix) = self.scheduler[id].task else { return false };
        self.committer.contention.slow_values.0.get(&ix).is_some_and(|until| now < *until)
            && !self.scheduler.works_for_a_handler(id)
    }

    /// For a job that is about to end with a value.
    pub(in crate::space) fn note_slow_value(&mut self, id: JobId, ix: CellIx, now: Millis) {
        if let Some(since) = self.scheduler[id].shielded_since.filter(|_| self.scheduler[id].shield.is_some())
            && self.starves_a_trigger(id)
        {
            mark!("a followed value gets through in a very long turn");
            let values = &mut self.committer.contention.slow_values.0;
            values.retain(|_, until| now < *until);
            values.insert(ix, now + PAUSES_PER_EFFORT * EFFORT_PER_LAST_TURN * (now - since));
        }
    }
}
