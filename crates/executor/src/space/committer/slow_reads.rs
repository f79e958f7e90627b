//! Bounds how long writers give way to reads that wait for loads.
//!
//! A read may have more loads than it has time for, and no end of others like it may follow. So all of a space's reads, with the
//! derived values that work for them, share one allowance. Once that is spent, a shield ends as soon as it waits for a load.

use tidewell_model::{Millis, mark};

use super::allowance::LOOKED_AT;
use crate::cache::JobId;
use crate::space::Space;
use crate::space::scheduler::job::{Task, Wait};

/// Enough for a call that fails and for its repeat.
const ALLOWANCE: Millis = 8_000;
const PERIOD: Millis = 40_000;

impl Space {
    pub(super) fn limit_slow_reads(&mut self, now: Millis) {
        let shielded = self.committer.contention.shielded().take(LOOKED_AT);
        let slow = Vec::from_iter(shielded.filter(|id| self.is_slow_read(*id)));
        let reads = &mut self.committer.contention.slow_reads;
        reads.settle(now);
        if !slow.is_empty() && !reads.draw(now, ALLOWANCE, PERIOD) {
            mark!("reads have held writers up for long enough");
            slow.into_iter().for_each(|id| self.lift_shield(id));
        }
    }

    fn is_slow_read(&self, id: JobId) -> bool {
        let job = &self.scheduler[id];
        let is_needed_anyway = matches!(job.task, Task::Derive(ix) if self.view.cache[ix].is_index() || self.graph.is_followed(&self.view, ix));
        job.patron.is_read
            && !is_needed_anyway
            && matches!(self.scheduler.end_of_waits(id), Some((_, Wait::Loads { .. })))
    }
}
