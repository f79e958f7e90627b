//! A space that is shown to have lost commits, because its stores came back from snapshots.
//!
//! No promise rests on noticing: ids, leases and outbox rows all name their leadership. It is for the operator,
//! and for clients that hold seqs and versions from the lost commits.

use tidewell_model::{Seq, mark};

use super::Edit;

/// No witness need have seen the last of the lost seqs, so they go on far beyond.
pub(super) const LEAP: Seq = 1 << 32;

impl Edit<'_> {
    /// `seen` is the highest lost seq that is known, or 0. A leader that has been replaced may take the work of its
    /// successor for such evidence, but its edit then never commits.
    pub fn notice_rollback(&mut self, seen: Seq, evidence: String) {
        let leadership = self.setting.leadership;
        if seen <= self.header.seq && self.header.rollback.is_some_and(|(_, by)| by == leadership) {
            return;
        }
        mark!("a rollback is noticed");
        self.header.rollback = Some((self.setting.now.wall, leadership));
        self.header.seq = self.next_seq().max(seen).saturating_add(LEAP);
        self.rollback = Some(evidence);
    }
}
