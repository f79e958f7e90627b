//! A handler that has written something, and reads a derived value that is out of date.
//!
//! Only a current value's inputs tell whether the writes reach it. Mostly they do, so it is evaluated privately
//! at once. But that counts against the handler's limits, which reading the current value might not have. So
//! such a handler does not fail for a limit: it starts again, and this time waits for the shared values.

use tidewell_model::{limits, mark};

use super::Scheduler;
use super::job::OnStale;
use crate::cache::{CellIx, JobId, Status};
use crate::view::View;

impl Scheduler {
    /// Whether a derived value that is not ready for the job is to be evaluated over its writes.
    pub fn evaluates_privately(&mut self, view: &View, owner: JobId, cell: CellIx) -> bool {
        let is_stale = view.status_of(cell) != Status::Clean;
        let job = &mut self[owner];
        if job.attempt.writes.is_empty() || is_stale && job.on_stale == OnStale::Wait {
            return false;
        }
        job.attempt.evaluated_stale |= is_stale && job.on_stale == OnStale::Evaluate;
        true
    }

    /// True if the handler starts again because a shared value may be an error for its many inputs, of which
    /// a private one stores none.
    pub fn doubts_stale_values(&mut self, view: &mut View, id: JobId) -> bool {
        let attempt = &self[self[id].owner(id)].attempt;
        let doubts = attempt.evaluated_stale && attempt.id_bytes > limits::DERIVED_INPUT_BYTES;
        if doubts {
            self.start_again_and_wait(view, id);
        }
        doubts
    }

    pub fn start_again_and_wait(&mut self, view: &mut View, id: JobId) {
        mark!("a handler starts again and waits for stale values");
        let owner = self[id].owner(id);
        self[owner].on_stale = OnStale::Wait;
        // This ends its private jobs, and wakes it if it waited for one.
        self.spoil(view, owner);
        if owner == id {
            self.line_up_first(id);
        }
    }
}
