//! Each confined program's *account*: its failures, its pending events, the deferred changes that it is owed, and its
//! indexes' notes. They take none of the owner's room. Each count of the space finds them anew, so no event pays for them.
//!
//! An account beyond its allowance is *heavy*: the program takes on no new work, but works its backlog off. Once the space
//! is crowded too it is *full*, and what would add to it waits. Only what waiting cannot bound gets a program *cut off*:
//! failures, and a full account that running handlers still add to. An outage brings neither.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::event::Event;
use tidewell_model::storage::Table;
use tidewell_model::version::SIXTH;
use tidewell_model::{DocId, Name, Seq, mark};

use crate::format::decode;
use crate::format::rows::{
    BURDEN, Burden, CUT_OFF, DEFERRED_CHANGES, EVENTS, FAILURES, FailureRow, HEAVY, Heavy, INDEXES,
    ValueChange,
};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// Accounts have equal parts of the limit as their allowances, as if there were at least so many.
const FEWEST_PARTS: u64 = 8;

#[derive(Clone, Copy, Debug, Default)]
struct Account {
    failed: u64,
    pending: u64,
    deferred: u64,
    notes: u64,
}

/// What a count has found so far, of any program.
#[derive(Debug, Default)]
pub(super) struct Accounts {
    by_program: BTreeMap<Name, Account>,
    /// Each change once, however many follow it.
    pub deferred: u64,
    /// The deferred changes that are not yet charged to their followers.
    changes: Vec<(DocId, u64)>,
}

impl Accounts {
    fn of(&mut self, program: Name) -> &mut Account {
        self.by_program.entry(program).or_default()
    }

    pub fn charge(&mut self, table: Table, key: &[u8], row: &[u8], bytes: u64) -> Option<()> {
        if DEFERRED_CHANGES.own_key(table, key).is_some() {
            self.changes.push((decode::<ValueChange>(row)?.id, bytes));
        } else if EVENTS.own_key(table, key).is_some() {
            self.of(decode::<Event>(row)?.program).pending += bytes;
        } else if FAILURES.own_key(table, key).is_some() {
            // One with a target is a send that has come back, which is not its addressee's.
            let failure =
                decode::<FailureRow>(row).map(|row| row.failure).filter(|it| it.target.is_none())?;
            self.of(failure.program).failed += bytes;
        } else {
            let id = DocId::index_row(str::from_utf8(INDEXES.own_key(table, key)?).ok()?);
            self.of(Name::new(id.program().filter(|_| id.is_note_of_index())?).ok()?).notes += bytes;
        }
        Some(())
    }
}

impl Edit<'_, part::Quota> {
    /// The sum of the accounts, by the last count. It is none in a space that is within confined programs' share.
    pub(super) fn burden(&mut self) -> Result<Burden> {
        let row = if self.keeps_accounts()? { absent_if_malformed(self.get(&BURDEN, &()))? } else { None };
        Ok(row.unwrap_or_default())
    }

    fn keeps_accounts(&mut self) -> Result<bool> {
        Ok(self.size()?.counted > self.share())
    }

    fn allowance(&self, parts: usize) -> u64 {
        self.setting.space_bytes / FEWEST_PARTS.max(parts as u64)
    }

    fn is_crowded(&mut self) -> Result<bool> {
        Ok(self.size()?.counted / 7 > self.setting.space_bytes / 2)
    }

    /// The confined programs' accounts so far, and their sum.
    fn settle(&mut self, found: &mut Accounts) -> Result<(Burden, Vec<(Name, Account)>)> {
        let (owed, mut confined) = (self.triggers().owed_events()?, Vec::new());
        for (program, bytes) in self.triggers().bytes_by_trigger(&std::mem::take(&mut found.changes))? {
            found.of(program.clone()).deferred += if owed.contains_key(&program) { bytes } else { 0 };
        }
        let mut burden = Burden { events: 0, deferred: found.deferred };
        for (program, account) in &found.by_program {
            // Removing a program must not make its space full.
            let row = absent_if_malformed(self.program(program))?;
            if row.map_or_else(
                || self.programs().was_removed_confined(program),
                |it| Ok(it.program.bounds.can.is_some()),
            )? {
                burden.events += account.failed + account.pending + account.notes;
                confined.push((program.clone(), *account));
            } else if owed.contains_key(program) {
                // It has been set free, so only the limit bounds what it is owed.
                burden.deferred = 0;
            }
        }
        Ok((burden, confined))
    }

    /// Comes after each scan of a count.
    pub(super) fn burden_so_far(&mut self, found: &mut Accounts) -> Result<u64> {
        Ok(self.settle(found)?.0.bytes())
    }

    /// Comes after each new size.
    pub(super) fn store_accounts(&mut self, found: &mut Accounts) -> Result<()> {
        if !self.keeps_accounts()? {
            return Ok(());
        }
        let ((burden, accounts), size, is_crowded) = (self.settle(found)?, self.size()?, self.is_crowded()?);
        let (before, mut heavy) = (self.heavy()?.unwrap_or_default(), Heavy::default());
        let mut cut_off = absent_if_malformed(self.get(&CUT_OFF, &()))?.unwrap_or_default();
        let allowance = self.allowance(accounts.len());
        let for_failures = self.allowance(accounts.iter().filter(|(_, it)| it.failed > 0).count());
        heavy.pending = accounts.iter().map(|(_, it)| it.pending).sum();
        cut_off.programs.clear();
        for (program, Account { failed, pending, deferred, .. }) in accounts.iter().cloned() {
            let bytes = failed + pending + deferred;
            // What was written during the count may have come before clients were refused.
            let most = before.programs.get(&program).copied().flatten();
            let most = is_crowded.then(|| most.unwrap_or(bytes + size.written + 2 * allowance));
            // One with few pending events only waits behind another's.
            let is_outrun =
                most.is_some_and(|most| bytes > most) && pending >= heavy.pending / accounts.len() as u64;
            if is_outrun || failed > for_failures && size.counted > self.setting.space_bytes {
                cut_off.programs.insert(program.clone());
            }
            heavy.programs.extend((bytes > allowance).then_some((program, most)));
        }
        cut_off.failures.retain(|program, _| cut_off.programs.contains(program));
        self.write(&BURDEN, &(), (burden.bytes() > 0).then_some(&burden));
        self.write(&CUT_OFF, &(), (!cut_off.programs.is_empty()).then_some(&cut_off));
        self.write(&HEAVY, &(), (self.setting.version >= SIXTH && !accounts.is_empty()).then_some(&heavy));
        Ok(())
    }

    /// Before a count that finds the space within that share.
    pub(super) fn end_accounts(&mut self) -> Result<()> {
        if self.keeps_accounts()? {
            self.delete(&BURDEN, &());
            self.delete(&CUT_OFF, &());
            self.delete(&HEAVY, &());
        }
        Ok(())
    }

    fn heavy(&mut self) -> Result<Option<Heavy>> {
        absent_if_malformed(self.get(&HEAVY, &()))
    }

    /// Until a count of version 6, any account may be.
    pub(super) fn is_heavy(&mut self, program: &Name) -> Result<bool> {
        Ok(self.burden()?.bytes() > 0
            && self.is_confined(program)?
            && self.heavy()?.is_none_or(|heavy| heavy.programs.contains_key(program)))
    }

    pub(in crate::rules) fn has_full_account(&mut self, program: &Name) -> Result<bool> {
        Ok(self.is_crowded()? && self.is_heavy(program)?)
    }

    /// They are made only as fast as they run, since each is a copy.
    pub(in crate::rules) fn deferred_events_must_wait(&mut self) -> Result<bool> {
        let all = self.burden()?.events;
        let pending = if all > 0 { self.heavy()?.map_or(all, |heavy| heavy.pending) } else { 0 };
        let must_wait = self.header.pending_events > 0 && pending > self.allowance(1);
        self.ask_for_count(super::CountFor::Room, must_wait);
        Ok(must_wait)
    }

    pub(in crate::rules) fn is_cut_off(&mut self, program: &Name) -> Result<bool> {
        Ok(!self.cut_off_among([program])?.is_empty())
    }

    pub(in crate::rules) fn cut_off_among<'p>(
        &mut self,
        programs: impl IntoIterator<Item = &'p Name>,
    ) -> Result<BTreeSet<Name>> {
        let mut found = BTreeSet::new();
        if self.keeps_accounts()?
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

    /// The program is not told of changes after this seq. It has one failure for all that it misses.
    pub(in crate::rules) fn note_miss(&mut self, program: &Name, after: Seq) -> Result<()> {
        mark!("a confined program that is cut off misses a change");
        let mut cut_off = absent_if_malformed(self.get(&CUT_OFF, &()))?.unwrap_or_default();
        let listed =
            self.failures().list_missed_changes(program, cut_off.failures.get(program).copied(), after)?;
        cut_off.failures.insert(program.clone(), listed);
        self.put(&CUT_OFF, &(), &cut_off);
        Ok(())
    }
}
