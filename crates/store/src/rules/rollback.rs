//! A space that may have lost commits, or is shown to have, because its stores came back from snapshots.
//!
//! No promise rests on noticing: ids, leases and outbox rows all name their leadership, and seqs leap with each era.
//! It is for the operator, and for watchers that hold seqs from the lost commits.

use tidewell_model::era::SEQ_LEAP;
use tidewell_model::hops::Hops;
use tidewell_model::outbox::Parcel;
use tidewell_model::{Cause, Name, Seq, mark};

use super::Edit;
use crate::format::rows::{OUTBOX_ENDS, OutboxEnds};
use crate::format::{Span, decode, name_in};
use crate::part;
use crate::problem::Result;

const TARGETS_PER_STEP: usize = 8;

impl<P> Edit<'_, P> {
    /// Whether it may have lost commits that followed this one. Each restore and each new era leaps so far.
    pub(super) fn may_have_lost_commits_after(&self, seq: Seq) -> bool {
        self.header.seq.saturating_sub(seq) >= SEQ_LEAP
    }
}

impl Edit<'_, part::Life> {
    pub(super) fn enter_era(&mut self) {
        let last = self.header.cold.life.era;
        if last != self.setting.era {
            mark!("a seq leaps into a new era");
            self.keep_first_tenant();
            *self.header.era_mut() = self.setting.era;
            self.leap_to(self.setting.era.leap(self.header.seq, last, self.setting.leadership));
        }
    }

    pub(super) fn leap_to(&mut self, seq: Seq) {
        self.header.leapt_mut().rotate_right(1);
        self.header.leapt_mut()[0] = Some((self.header.seq, seq));
        *self.header.seq_mut() = seq;
    }

    /// Sends an inquiry to some of the targets beyond `after` that have no row coming, which would do as well. Gives
    /// the last that it looked at, unless it is done.
    pub fn inquire(&mut self, after: Option<&Name>) -> Result<Option<Name>> {
        let mut targets = Vec::new();
        self.stored.scan(&OUTBOX_ENDS, &Span::all().after(after), |key, row| {
            targets.extend(name_in(key).zip(decode::<OutboxEnds>(row)));
            Ok(targets.len() < TARGETS_PER_STEP)
        })?;
        for (target, OutboxEnds { last, disowned }) in &targets {
            let has_row = self.header.outbox_rows > 0 && self.stored.first_outbox_row(target, 0)?.is_some();
            if target != self.space() && !has_row && last.number > *disowned {
                self.outbox().send(target, Hops::NONE, Cause::NONE, Parcel::Inquiry)?;
            }
        }
        if targets.len() == TARGETS_PER_STEP {
            return Ok(targets.pop().map(|(target, _)| target));
        }
        *self.header.inquired_mut() = (after.is_some() || !targets.is_empty()).then_some(self.setting.era);
        Ok(None)
    }

    /// `seen` is the highest lost seq that is known, or 0. A leader that has been replaced may take the work of its
    /// successor for such evidence, but its edit then never commits.
    pub fn notice_rollback(&mut self, seen: Seq, evidence: String) {
        let leadership = self.setting.leadership;
        if seen <= self.header.seq && self.header.cold.life.rollback.is_some_and(|(_, by)| by == leadership) {
            return;
        }
        mark!("a rollback is noticed");
        *self.header.rollback_mut() = Some((self.setting.now.wall, leadership));
        *self.header.seq_mut() = self.next_seq().max(seen).saturating_add(SEQ_LEAP);
        *self.header.leapt_mut() = Default::default();
        *self.gathered.rollback_mut() = Some(evidence);
    }
}
