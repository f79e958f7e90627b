//! What others' writes and sends make a space store for confined programs: their failures, and their pending and
//! deferred events. That *burden* takes none of the owner's room.
//!
//! To bound it, a program is *cut off* once the space is over its limit, and much of that is the program's and will not go by itself.
//! It then is told of no changes, which one failure says, and other spaces' sends bounce. Each count decides anew.
//! Events that only wait to run cut nobody off, since an outage brings those too. In the end they get writers refused.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::event::Event;
use tidewell_model::storage::Table;
use tidewell_model::{DocId, Name, mark};

use crate::format::decode;
use crate::format::rows::{
    BURDEN, Burden, CUT_OFF, DEFERRED_CHANGES, EVENTS, FAILURES, FailureRow, ValueChange,
};
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// Each program may have this part of the limit.
const KEPT_ONE_IN: u64 = 8;

/// What a count has found so far, of any program.
#[derive(Debug, Default)]
pub(super) struct Burdens {
    failed: BTreeMap<Name, u64>,
    pending: BTreeMap<Name, u64>,
    pub deferred: u64,
    /// The deferred changes that are not yet in `followed`.
    changes: Vec<(DocId, u64)>,
    followed: BTreeMap<Name, u64>,
}

impl Burdens {
    pub fn add(&mut self, space: &Name, table: Table, key: &[u8], row: &[u8], bytes: u64) {
        if DEFERRED_CHANGES.own_key(table, key).is_some() {
            self.changes.extend(decode::<ValueChange>(row).map(|change| (change.id, bytes)));
        }
        let (program, sums) = if EVENTS.own_key(table, key).is_some() {
            (decode::<Event>(row).map(|event| event.program), &mut self.pending)
        } else if FAILURES.own_key(table, key).is_some() {
            let failure = decode::<FailureRow>(row).map(|row| row.failure);
            let own = failure.filter(|it| it.target.as_ref().is_none_or(|target| target == space));
            (own.map(|it| it.program), &mut self.failed)
        } else {
            return;
        };
        program.into_iter().for_each(|program| *sums.entry(program).or_default() += bytes);
    }
}

impl Edit<'_> {
    /// By the last count. It is none in a space that is within confined programs' share.
    pub(super) fn burden(&mut self) -> Result<Burden> {
        if !self.keeps_burden()? {
            return Ok(Burden::default());
        }
        Ok(absent_if_malformed(self.get(&BURDEN, &()))?.unwrap_or_default())
    }

    fn keeps_burden(&mut self) -> Result<bool> {
        Ok(self.size()?.counted > self.share())
    }

    /// Removing a program must not make its space full.
    fn is_or_was_confined(&mut self, program: &Name) -> Result<bool> {
        match absent_if_malformed(self.program(program))? {
            Some(row) => Ok(row.program.bounds.can.is_some()),
            None => self.was_removed_confined(program),
        }
    }

    /// Comes after each scan of a count.
    pub(super) fn attribute_changes(&mut self, found: &mut Burdens) -> Result<()> {
        for (program, bytes) in self.bytes_by_trigger(&std::mem::take(&mut found.changes))? {
            *found.followed.entry(program).or_default() += bytes;
        }
        Ok(())
    }

    /// The burden, and each confined program's lasting part: its failures, and the deferred changes that it is owed, if
    /// those would wait even once all pending events had run.
    pub(super) fn weigh(&mut self, found: &Burdens) -> Result<(Burden, BTreeMap<Name, u64>)> {
        let (owed, mut parts) = (self.owed_events()?, BTreeMap::new());
        let mut burden = Burden { events: 0, deferred: found.deferred };
        let size = self.size()?;
        let are_stuck =
            size.counted - size.outbox > self.ceiling().saturating_add(found.pending.values().sum());
        for program in BTreeSet::from_iter(found.failed.keys().chain(found.pending.keys()).chain(owed.keys()))
        {
            let [failed, pending] = [&found.failed, &found.pending].map(|it| *it.get(program).unwrap_or(&0));
            let is_owed = owed.contains_key(program);
            if self.is_or_was_confined(program)? {
                burden.events += failed + pending;
                let followed = found.followed.get(program).filter(|_| is_owed && are_stuck);
                parts
                    .insert(program.clone(), failed + followed.map_or(0, |bytes| found.deferred.min(*bytes)));
            } else if is_owed {
                // It has been set free, so only the limit bounds what it is owed.
                burden.deferred = 0;
            }
        }
        Ok((burden, parts))
    }

    /// Comes with each new count.
    pub(super) fn set_burden(&mut self, found: &Burdens) -> Result<()> {
        if !self.keeps_burden()? {
            return Ok(());
        }
        let (burden, mut parts) = self.weigh(found)?;
        let is_over = self.size()?.counted > self.setting.space_bytes;
        parts.retain(|_, bytes| is_over && *bytes > self.setting.space_bytes / KEPT_ONE_IN);
        let mut cut_off = absent_if_malformed(self.get(&CUT_OFF, &()))?.unwrap_or_default();
        cut_off.programs = parts.into_keys().collect();
        cut_off.failures.retain(|program, _| cut_off.programs.contains(program));
        self.write(&BURDEN, &(), (burden.bytes() > 0).then_some(&burden));
        self.write(&CUT_OFF, &(), (!cut_off.programs.is_empty()).then_some(&cut_off));
        Ok(())
    }

    /// Before a count that finds the space within that share.
    pub(super) fn end_burden(&mut self) -> Result<()> {
        if self.keeps_burden()? {
            self.delete(&BURDEN, &());
            self.delete(&CUT_OFF, &());
        }
        Ok(())
    }

    pub(in crate::rules) fn cut_off_among<'p>(
        &mut self,
        programs: impl IntoIterator<Item = &'p Name>,
    ) -> Result<BTreeSet<Name>> {
        let mut found = BTreeSet::new();
        if self.keeps_burden()?
            && let Some(cut_off) = absent_if_malformed(self.get(&CUT_OFF, &()))?
        {
            for program in programs {
                if cut_off.programs.contains(program) && self.is_confined(program)? {
                    found.insert(program.clone());
                }
            }
        }
        Ok(found)
    }

    /// These programs are not told of this edit's changes. Each has one failure for all that it misses.
    pub(in crate::rules) fn note_misses(&mut self, programs: BTreeSet<Name>) -> Result<()> {
        if programs.is_empty() {
            return Ok(());
        }
        mark!("a confined program that is cut off misses a change");
        let mut cut_off = absent_if_malformed(self.get(&CUT_OFF, &()))?.unwrap_or_default();
        for program in programs {
            let listed = self.list_missed_changes(&program, cut_off.failures.get(&program).copied())?;
            cut_off.failures.insert(program, listed);
        }
        self.put(&CUT_OFF, &(), &cut_off);
        Ok(())
    }
}
