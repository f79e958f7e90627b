//! Bounds how long writers give way to confined programs' indexes, and to the derived values that only such programs want.
//!
//! All of those share one forbearance, with the jobs that wait for them. Once that is spent they have no shields, and no turn
//! waits for them. They keep trying, and end if the writes pause.

use tidewell_model::{Millis, mark};

use super::Contention;
use super::forbearance::LOOKED_AT;
use crate::cache::JobId;
use crate::scheduler::Scheduler;
use crate::view::triggers::WantedBy;

/// Well within the time that a commit waits for followed values.
const FORBEARANCE: Millis = 100;
const PERIOD: Millis = 1_000;

impl Contention {
    pub(super) fn limit_confined_work(&mut self, scheduler: &mut Scheduler, now: Millis) {
        self.confined.settle(now);
        let is_held = scheduler.shielded().take(LOOKED_AT).any(|id| self.is_confined_work(scheduler, id));
        // A turn's way to the store and back is not the work's time.

        if !is_held || self.awaits_turn() || self.confined.draw(now, FORBEARANCE, PERIOD) {
            return;
        }
        mark!("confined programs have held writers up for long enough");
        for id in Vec::from_iter(scheduler.shielded().filter(|id| self.is_confined_work(scheduler, *id))) {
            scheduler.favourite.take_if(|favourite| *favourite == id);
            scheduler.lift_shield(id);
        }
    }

    pub(super) fn confined_work_must_yield(&self, scheduler: &Scheduler, id: JobId, now: Millis) -> bool {
        self.confined.is_spent(now) && self.is_confined_work(scheduler, id)
    }

    /// A turn does not last for jobs that are wanted by no more than these.
    pub fn wanted_without_a_claim(&self) -> WantedBy {
        self.confined.spent_at().map_or(WantedBy::ConfinedOnly, |_| WantedBy::Nobody)
    }

    fn is_confined_work(&self, scheduler: &Scheduler, id: JobId) -> bool {
        let last = scheduler.end_of_waits(id);
        last.is_some_and(|(last, _)| scheduler[last].wanted_by() == WantedBy::ConfinedOnly)
    }
}
