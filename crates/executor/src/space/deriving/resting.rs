//! Derived values that cost too much to commit with their inputs.
//!
//! One that has had a long run rests for several times as long before it runs again, unless something reads it.
//! So the writers of its inputs, who give way to it in the end, keep most of their time.

use std::collections::BTreeSet;

use tidewell_model::{Millis, mark};

use crate::cache::{CellIx, JobId};
use crate::space::Space;
use crate::space::running::job::{Job, Task, Wait};
use crate::space::running::schedule::{LONG_RUN_SLICES, SLICE};

const RESTS_PER_RUN: u64 = 4;
/// Shorter turns earn no rest.
const LONG_TURNS: Millis = 100;
/// A job that took longer has waited out an outage, for which no turn lasts.
const LONGEST_TURNS: Millis = 20_000;

/// The jobs that are in [`Wait::Rest`], by when it ends.
#[derive(Default)]
pub struct Resting(BTreeSet<(Millis, JobId)>);

impl Resting {
    pub fn next_timer(&self) -> Option<Millis> {
        self.0.first().map(|(until, _)| *until)
    }

    pub fn forget(&mut self, id: JobId, wait: &Wait) {
        if let Wait::Rest(until) = wait {
            self.0.remove(&(*until, id));
        }
    }
}

impl Space {
    /// For a job that has ended with a value.
    pub(in crate::space) fn note_cost(&mut self, cell: CellIx, job: &Job, now: Millis) {
        let slices = if job.slices >= LONG_RUN_SLICES { job.slices } else { 0 };
        // A followed value may come to need any other, and writers wait for that.
        let is_unwanted = !job.demanded && self.followers.is_empty();
        let in_turns = job.starved_at.map_or(0, |at| now.saturating_sub(at).min(LONGEST_TURNS));
        let in_turns = if is_unwanted && job.has_waited && in_turns >= LONG_TURNS { in_turns } else { 0 };
        self.node(cell).rests_until =
            now + RESTS_PER_RUN * in_turns.max(slices * SLICE.as_millis() as Millis);
    }

    /// For a space that has got its first trigger on derived values.
    pub(super) fn cancel_rests(&mut self) {
        for cell in Vec::from_iter(self.graph.members.values().copied()) {
            self.node(cell).rests_until = 0;
        }
        for (_, id) in self.resting.0.clone() {
            if matches!(self.jobs[&id].task, Task::Derive(_)) {
                self.wake(id, false);
            }
        }
    }

    /// True if the job is not to begin yet.
    pub(in crate::space) fn rests_if_costly(&mut self, id: JobId, now: Millis) -> bool {
        let job = &self.jobs[&id];
        let Task::Derive(cell) = job.task else { return false };
        let until = if job.demanded { 0 } else { self.node(cell).rests_until };
        if until > now {
            mark!("a costly derived value rests");
            self.rest(id, until);
        }
        until > now
    }

    pub(in crate::space) fn rest(&mut self, id: JobId, until: Millis) {
        let before = std::mem::replace(&mut self.job(id).wait, Wait::Rest(until));
        self.resting.forget(id, &before);
        self.resting.0.insert((until, id));
    }

    pub(in crate::space) fn end_rests(&mut self, now: Millis) {
        while let Some(&(_, id)) = self.resting.0.first().filter(|(until, _)| *until <= now) {
            self.wake(id, false);
        }
    }
}
