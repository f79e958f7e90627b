//! A handler that has written something, and reads a derived value that is out of date.
//!
//! Only a current value's inputs tell whether the writes reach it. Mostly they do, so it is evaluated privately
//! at once. But that counts against the handler's limits, which reading the current value might not have. So
//! such a handler does not fail for a limit: it starts again, and this time waits for the shared values.

use tidewell_model::{EventError, limits, mark};

use super::run::failed;
use crate::cache::{CellIx, JobId, Status};
use crate::context::Context;
use crate::space::{Scheduler, Space, SpaceView};

/// What a handler does about such a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnStale {
    Evaluate,
    Wait,
    /// A shared evaluation has failed for a load, which the handler's writes may make needless.
    EvaluateForGood,
}

impl Scheduler {
    /// Whether a derived value that is not ready for the job is to be evaluated over its writes.
    pub(super) fn evaluates_privately(&mut self, view: &mut SpaceView, owner: JobId, cell: CellIx) -> bool {
        let is_stale = view.status_of(cell) != Status::Clean;
        let job = &mut self[owner];
        if job.attempt.writes.is_empty() || is_stale && job.on_stale == OnStale::Wait {
            return false;
        }
        job.attempt.evaluated_stale |= is_stale && job.on_stale == OnStale::Evaluate;
        true
    }
}

impl Space {
    /// For a job that is taking its step, and has gone over a limit of its owner's attempt.
    pub(super) fn on_exceeded(&mut self, cx: &mut Context, id: JobId, error: EventError) {
        let owner = self.scheduler[id].owner(id);
        if self.scheduler[owner].attempt.evaluated_stale {
            self.start_again_and_wait(id);
        } else {
            if let Some(cpu) = self.scheduler[owner].unfinished_cpu.take() {
                self.scheduler[owner].run_cpu = cpu;
                self.count_cpu_of(cx, owner);
            }
            self.finish(cx, owner, failed(error));
        }
    }

    /// True if the handler starts again because a shared value may be an error for its many inputs, of which
    /// a private one stores none.
    pub(super) fn doubts_stale_values(&mut self, id: JobId) -> bool {
        let attempt = &self.scheduler[self.scheduler[id].owner(id)].attempt;
        let doubts = attempt.evaluated_stale && attempt.id_bytes > limits::DERIVED_INPUT_BYTES;
        if doubts {
            self.start_again_and_wait(id);
        }
        doubts
    }

    fn start_again_and_wait(&mut self, id: JobId) {
        mark!("a handler starts again and waits for stale values");
        let owner = self.scheduler[id].owner(id);
        self.scheduler[owner].on_stale = OnStale::Wait;
        // This ends its private jobs, and wakes it if it waited for one.
        self.spoil(owner);
        if owner == id {
            self.scheduler.line_up_first(id);
        }
    }
}
