//! Bounds how long writers give way to reads that wait for loads.
//!
//! A read may have more loads than it has time for, and no end of others like it may follow. So all of a space's reads, with the
//! derived values that work for them, share one forbearance. Once that is spent, a shield ends as soon as it waits for a load.

use tidewell_model::{Millis, mark};

use super::Contention;
use super::forbearance::LOOKED_AT;
use crate::cache::JobId;
use crate::scheduler::Scheduler;
use crate::scheduler::job::{Task, Wait};
use crate::view::View;

/// Enough for a call that fails and for its repeat.
const FORBEARANCE: Millis = 8_000;
const PERIOD: Millis = 40_000;

impl Contention {
    pub(super) fn limit_slow_reads(&mut self, view: &View, scheduler: &mut Scheduler, now: Millis) {
        let shielded = scheduler.shielded().take(LOOKED_AT);
        let slow = Vec::from_iter(shielded.filter(|id| self.is_slow_read(view, scheduler, *id)));
        let reads = &mut self.slow_reads;
        reads.settle(now);
        if !slow.is_empty() && !reads.draw(now, FORBEARANCE, PERIOD) {
            mark!("reads have held writers up for long enough");
            slow.into_iter().for_each(|id| scheduler.lift_shield(id));
        }
    }

    fn is_slow_read(&self, view: &View, scheduler: &Scheduler, id: JobId) -> bool {
        let job = &scheduler[id];
        let is_needed_anyway =
            matches!(*job.task(), Task::Derive(ix) if view.cache()[ix].is_index() || view.is_followed(ix));
        job.patron().is_read
            && !is_needed_anyway
            && matches!(scheduler.end_of_waits(id), Some((_, Wait::Loads { .. })))
    }
}
