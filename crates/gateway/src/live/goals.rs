//! The seqs that a watcher has asked to reach.

use tidewell_model::Seq;

/// Only the lowest and the highest are kept, so each seq between them counts as asked for.
#[derive(Clone, Copy, Default)]
pub struct Goals {
    lowest: Seq,
    highest: Seq,
}

impl Goals {
    /// `told` is the seq of the watcher's last update.
    pub fn add(&mut self, told: Seq, seq: Seq) {
        if seq > told {
            let lowest = if self.are_met(told) { seq } else { self.lowest.min(seq) };
            *self = Self { lowest, highest: self.highest.max(seq) };
        }
    }

    pub fn are_met(self, told: Seq) -> bool {
        self.highest <= told
    }

    pub fn want_update(self, told: Seq, at: Seq) -> bool {
        !self.are_met(told) && at > told && at >= self.lowest
    }
}
