//! Bounds how long writers give way to confined programs' indexes, and to the derived values that only such programs want.
//!
//! All of those share one allowance, with the jobs that wait for them. Once that is spent they have no shields, and no turn
//! waits for them. They keep trying, and end if the writes pause.

use tidewell_model::{Millis, mark};

use super::allowance::LOOKED_AT;
use crate::cache::JobId;
use crate::space::Space;
use crate::space::scheduler::job::WantedBy;

/// Well within the time that a commit waits for followed values.
const ALLOWANCE: Millis = 100;
const PERIOD: Millis = 1_000;

impl Space {
    pub(super) fn limit_confined_work(&mut self, now: Millis) {
        self.committer.contention.confined.settle(now);
        let is_held =
            self.committer.contention.shielded().take(LOOKED_AT).any(|id| self.is_confined_work(id));
        // A turn's way to the store and back is not the work's time.
        let contention = &mut self.committer.contention;
        if !is_held || contention.awaits_turn() || contention.confined.draw(now, ALLOWANCE, PERIOD) {
            return;
        }
        mark!("confined programs have held writers up for long enough");
        for id in Vec::from_iter(self.committer.contention.shielded().filter(|id| self.is_confined_work(*id)))
        {
            self.committer.contention.favourite.take_if(|favourite| *favourite == id);
            self.lift_shield(id);
        }
    }

    pub(super) fn confined_work_must_yield(&self, id: JobId, now: Millis) -> bool {
        self.committer.contention.confined.is_spent(now) && self.is_confined_work(id)
    }

    /// A turn does not last for jobs that are wanted by no more than these.
    pub(in crate::space) fn wanted_without_a_claim(&self) -> WantedBy {
        self.committer.contention.confined.spent_at().map_or(WantedBy::ConfinedOnly, |_| WantedBy::Nobody)
    }

    fn is_confined_work(&self, id: JobId) -> bool {
        let last = self.scheduler.end_of_waits(id);
        last.is_some_and(|(last, _)| self.scheduler[last].wanted_by == WantedBy::ConfinedOnly)
    }
}
