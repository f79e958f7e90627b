//! Each confined program's *account*: its failures, its pending events, the deferred changes that it is owed, the sends that
//! are on their way back to it, and its indexes' notes. They take none of the owner's room. Each count of the space finds them
//! anew, so no event pays for them.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::event::Event;
use tidewell_model::outbox::{OutboxRow, Parcel};
use tidewell_model::storage::Table;
use tidewell_model::version::SIXTH;
use tidewell_model::{DocId, EventErrorCode, Name, Seq, mark};

use crate::format::rows::{
    BURDEN, Burden, CUT_OFF, Conclusion, CutOff, DEFERRED_CHANGES, DUE_TIMERS, DueTimer, EVENTS, FAILURES,
    FailureRow, HEAVY, Heavy, INDEXES, OUTBOX, Size, ValueChange, outcomes,
};
use crate::format::{decode, encoded_size};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

/// Accounts have equal parts of the limit as their allowances, as if there were at least so many.
const FEWEST_PARTS: u64 = 8;
/// How many times its limit a crowded space holds.
const CROWDED_LIMITS: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::rules) enum Standing {
    Light,
    /// Beyond its allowance. The program takes on no new work, but works its backlog off.
    Heavy,
    /// The space is crowded too, so what would add to the account waits.
    Full,
    /// For what waiting cannot bound: failures, and a full account that handlers still add to. An outage brings neither.
    CutOff,
}

/// What the last count has stored of the accounts.
#[derive(Clone, Debug, Default)]
pub(in crate::rules) struct Books {
    burden: Burden,
    /// Until a count of version 6, any account may be heavy.
    heavy: Option<Heavy>,
    cut_off: CutOff,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Account {
    failed: u64,
    pending: u64,
    deferred: u64,
    notes: u64,
    /// In the outbox: its sends to itself, and those that this space has refused.
    returning: u64,
    /// Its timers that wait behind a marker.
    due: u64,
    /// How many of its sends are returning or have failed.
    sends: u64,
}

/// What a count has found so far, of any program.
#[derive(Debug, Default)]
pub(super) struct Accounts {
    by_program: BTreeMap<Name, Account>,
    /// Each change once, however many follow it.
    pub deferred: u64,
    /// The deferred changes that are not yet charged to their followers.
    changes: Vec<(DocId, u64)>,
    /// How many sends are returning or have failed.
    sends: u64,
    /// These name no sender, so they are divided as those sends are.
    outcomes_of_sends: u64,
}

impl Accounts {
    fn of(&mut self, program: Name) -> &mut Account {
        self.by_program.entry(program).or_default()
    }

    pub fn charge(&mut self, space: &Name, table: Table, key: &[u8], row: &[u8], bytes: u64) -> Option<()> {
        if DEFERRED_CHANGES.own_key(table, key).is_some() {
            self.changes.push((decode::<ValueChange>(row)?.id, bytes));
        } else if EVENTS.own_key(table, key).is_some() {
            self.of(decode::<Event>(row)?.program).pending += bytes;
        } else if let Some(key) = OUTBOX.own_key(table, key) {
            key.strip_prefix(space.as_bytes())?.strip_prefix(&[0])?;
            let parcel = decode::<OutboxRow>(row)?.parcel;
            let sender = match &parcel {
                Parcel::Bounce { sender, .. } => sender,
                _ => parcel.letter().filter(|(sender, letter)| **sender == letter.program)?.0,
            };
            let account = self.of(sender.clone());
            (account.returning, account.sends) = (account.returning + bytes, account.sends + 1);
            self.sends += 1;
        } else if FAILURES.own_key(table, key).is_some() {
            let row = decode::<FailureRow>(row)?;
            let is_a_send = row.failure.target.is_some();
            self.sends += u64::from(is_a_send);
            let account = self.of(row.author()?.clone());
            account.sends += u64::from(is_a_send);
            // A send's id has a row too, and no run was asked to find room for that.
            let of_its_id = if is_a_send { encoded_size(&row.failure.id) + key.len() } else { 0 };
            account.failed += bytes + of_its_id as u64;
        } else if DUE_TIMERS.own_key(table, key).is_some() {
            self.of(decode::<DueTimer>(row)?.timer.sender).due += bytes;
        } else if let Some(period) = table.period() {
            outcomes().of(period).own_key(table, key).filter(|_| self.sends > 0)?;
            let code = decode::<Conclusion>(row)?.into_outcome().err()?.code;
            let is_a_sends = matches!(code, EventErrorCode::Undeliverable | EventErrorCode::Forbidden);
            self.outcomes_of_sends += if is_a_sends { bytes } else { 0 };
        } else {
            let id = DocId::index_row(str::from_utf8(INDEXES.own_key(table, key)?).ok()?);
            self.of(Name::new(id.program().filter(|_| id.is_note_of_index())?).ok()?).notes += bytes;
        }
        Some(())
    }
}

impl Edit<'_, part::Quota> {
    /// A space that is within confined programs' share has none.
    fn books(&mut self) -> Result<Option<&mut Books>> {
        if self.size()?.counted <= self.share() {
            return Ok(None);
        } else if self.cache.books.is_none() {
            *self.cache.books_mut() = Some(Box::new(Books {
                burden: absent_if_malformed(self.get(&BURDEN, &()))?.unwrap_or_default(),
                heavy: absent_if_malformed(self.get(&HEAVY, &()))?,
                cut_off: absent_if_malformed(self.get(&CUT_OFF, &()))?.unwrap_or_default(),
            }));
        }
        Ok(self.cache.books_mut().as_deref_mut())
    }

    /// Stores a new size, and the accounts that go with it.
    pub(super) fn store_count(&mut self, size: Size, found: &mut Accounts) -> Result<()> {
        let had_books = self.books()?.is_some();
        self.set_size(size);
        let books = match self.books()?.cloned() {
            Some(before) => self.judge(found, size, before)?,
            None if had_books => Books::default(),
            None => return Ok(()),
        };
        self.write(&BURDEN, &(), (books.burden.bytes() > 0).then_some(&books.burden));
        self.write(&CUT_OFF, &(), (!books.cut_off.programs.is_empty()).then_some(&books.cut_off));
        self.write(&HEAVY, &(), books.heavy.as_ref());
        *self.cache.books_mut() = Some(Box::new(books));
        Ok(())
    }

    /// The sum of the accounts.
    pub(super) fn burden(&mut self) -> Result<Burden> {
        Ok(self.books()?.map(|books| books.burden).unwrap_or_default())
    }

    fn allowance(&self, parts: usize) -> u64 {
        self.setting.space_bytes / FEWEST_PARTS.max(parts as u64)
    }

    /// Each write counts at once, so a slow count lets no account run far ahead.
    fn is_crowded(&mut self) -> Result<bool> {
        let (Size { counted, written, .. }, limit) = (self.size()?, self.setting.space_bytes);
        Ok((counted + written.saturating_sub(limit / 2)) / CROWDED_LIMITS > limit)
    }

    /// The confined programs' accounts so far, and their sum.
    pub(super) fn settle(&mut self, found: &mut Accounts) -> Result<(Burden, Vec<(Name, Account)>)> {
        let (owed, mut confined) = (self.triggers().owed_events()?, Vec::new());
        for (program, bytes) in self.triggers().bytes_by_trigger(&std::mem::take(&mut found.changes))? {
            found.of(program.clone()).deferred += if owed.contains_key(&program) { bytes } else { 0 };
        }
        let (mut burden, mut returning) = (Burden { events: 0, deferred: found.deferred }, 0);
        for (program, account) in &found.by_program {
            // Removing a program must not make its space full.
            let is_confined = match absent_if_malformed(self.program(program))? {
                Some(row) => row.program.bounds.can.is_some(),
                None => self.programs().was_removed_confined(program)?,
            };
            if is_confined {
                burden.events += account.failed + account.pending + account.notes + account.due;
                burden.events +=
                    found.outcomes_of_sends.checked_div(found.sends).unwrap_or(0) * account.sends;
                returning += account.returning;
                confined.push((program.clone(), *account));
            } else if owed.contains_key(program) {
                // It has been set free, so only the limit bounds what it is owed.
                burden.deferred = 0;
            }
        }
        // Like deferred changes, they are part of the outbox.
        burden.deferred += returning;
        Ok((burden, confined))
    }

    fn judge(&mut self, found: &mut Accounts, size: Size, before: Books) -> Result<Books> {
        let ((burden, accounts), is_crowded) = (self.settle(found)?, self.is_crowded()?);
        let allowance = self.allowance(accounts.len());
        let for_failures = self.allowance(accounts.iter().filter(|(_, it)| it.failed > 0).count());
        let mut heavy =
            Heavy { pending: accounts.iter().map(|(_, it)| it.pending).sum(), ..Heavy::default() };
        let mut cut_off = CutOff { programs: BTreeSet::new(), ..before.cut_off };
        for (program, Account { failed, pending, deferred, returning, .. }) in accounts.iter().cloned() {
            let bytes = failed + pending + deferred + returning;
            // What was written during the count may have come before clients were refused.
            let most = before.heavy.as_ref().and_then(|it| *it.programs.get(&program)?);
            let most = is_crowded.then(|| most.unwrap_or(bytes + size.written + allowance));
            // One with few pending events only waits behind another's.
            let is_outrun =
                most.is_some_and(|most| bytes > most) && pending >= heavy.pending / accounts.len() as u64;
            if is_outrun || failed > for_failures && size.counted > self.setting.space_bytes {
                cut_off.programs.insert(program.clone());
            }
            heavy.programs.extend((bytes > allowance).then_some((program, most)));
        }
        cut_off.failures.retain(|program, _| cut_off.programs.contains(program));
        let heavy = (self.setting.version >= SIXTH && !accounts.is_empty()).then_some(heavy);
        Ok(Books { burden, heavy, cut_off })
    }

    pub(in crate::rules) fn standing(&mut self, program: &Name) -> Result<Standing> {
        let Some(books) = self.books()?.filter(|it| it.burden.bytes() > 0) else {
            return Ok(Standing::Light);
        };
        let is_heavy = books.heavy.as_ref().is_none_or(|it| it.programs.contains_key(program));
        Ok(match books.cut_off.programs.contains(program) {
            is_cut_off if !(is_cut_off || is_heavy) || !self.is_confined(program)? => Standing::Light,
            true => Standing::CutOff,
            false if self.is_crowded()? => Standing::Full,
            false => Standing::Heavy,
        })
    }

    /// They are made only as fast as they run, since each is a copy.
    pub(in crate::rules) fn deferred_events_must_wait(&mut self) -> Result<bool> {
        let pending =
            self.books()?.map_or(0, |it| it.heavy.as_ref().map_or(it.burden.events, |it| it.pending));
        let must_wait = self.header.pending_events > 0 && pending > self.allowance(1);
        self.ask_for_count(super::CountFor::Room, must_wait);
        Ok(must_wait)
    }

    /// For a program that is cut off, and is not told of changes after this seq. It has one failure for all that it misses.
    pub(in crate::rules) fn note_miss(&mut self, program: &Name, after: Seq) -> Result<()> {
        mark!("a confined program that is cut off misses a change");
        let listed = self.books()?.and_then(|books| books.cut_off.failures.get(program).copied());
        let listed = self.failures().list_missed_changes(program, listed, after)?;
        let Some(books) = self.books()? else { return Ok(()) };
        books.cut_off.failures.insert(program.clone(), listed);
        let cut_off = books.cut_off.clone();
        self.put(&CUT_OFF, &(), &cut_off);
        Ok(())
    }
}
