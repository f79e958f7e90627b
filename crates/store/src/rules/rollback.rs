//! A space that may have lost commits, or is shown to have, because its stores came back from snapshots.
//!
//! No promise rests on noticing: ids, leases and outbox rows all name their leadership, and seqs leap with each era.
//! It is for the operator, and for watchers that hold seqs from the lost commits.

use tidewell_model::era::SEQ_LEAP;
use tidewell_model::{Seq, mark};

use super::Edit;

impl Edit<'_> {
    pub(super) fn enter_era(&mut self) {
        let last = std::mem::replace(&mut self.header.era, self.setting.era);
        if last != self.setting.era {
            mark!("a seq leaps into a new era");
            self.header.seq = self.setting.era.leap(self.header.seq, last, self.setting.leadership);
        }
    }

    /// `seen` is the highest lost seq that is known, or 0. A leader that has been replaced may take the work of its
    /// successor for such evidence, but its edit then never commits.
    pub fn notice_rollback(&mut self, seen: Seq, evidence: String) {
        let leadership = self.setting.leadership;
        if seen <= self.header.seq && self.header.rollback.is_some_and(|(_, by)| by == leadership) {
            return;
        }
        mark!("a rollback is noticed");
        self.header.rollback = Some((self.setting.now.wall, leadership));
        self.header.seq = self.next_seq().max(seen).saturating_add(SEQ_LEAP);
        self.rollback = Some(evidence);
    }
}
