//! Forgetting the idempotency keys and outcomes of format 1, which are read where they lie until then.
//!
//! Each has a stamp of the shard's age clock. A space is swept whole once its oldest row is a quarter past the
//! retention. The rows that only format 3 had are swept at once.

use tidewell_model::Millis;

use crate::format::rows::{BIRTHS, JOINING, NOTED_DEPLOYS, NOTES, RECEIPTS, RETIRED_LISTS, STAMPED_KEYS};
use crate::format::{Family, Notes, Span, decode_start};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// How far the sweep of one space has come.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
    /// Notes can be spent at any point of a sweep, so they have a cursor of their own.
    last_note: Option<Vec<u8>>,
    keys_done: bool,
    /// The last row visited in the current family.
    cursor: Option<Vec<u8>>,
    /// No row behind the cursor has an earlier stamp.
    oldest: Option<Millis>,
}

impl Sweep {
    /// The age at which a space with this oldest stamp is swept.
    pub(super) fn due(oldest_stamp: Millis, retention: Millis) -> Millis {
        oldest_stamp.saturating_add(retention).saturating_add(retention / 4)
    }

    fn goes_on_after(&mut self, key: &[u8], budget: &mut usize) -> bool {
        *budget = budget.saturating_sub(1);
        self.cursor = (*budget == 0).then(|| key.to_vec());
        *budget > 0
    }

    fn keep(&mut self, stamp: Millis) {
        self.oldest = Some(self.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
    }
}

impl Edit<'_, part::Expiry> {
    /// Visits up to `budget` rows, and takes them off it. Returns the sweep if it is not finished.
    pub fn sweep(&mut self, mut sweep: Sweep, budget: &mut usize) -> Result<Option<Sweep>> {
        self.posts().sweep_hook_keys(budget)?;
        let last_note = sweep.last_note.take();
        if self.header.cold.expiry.notes == Notes::Spent {
            sweep.last_note = self.delete_some(&NOTES, last_note, budget)?;
            if sweep.last_note.is_some() {
                return Ok(Some(sweep));
            }
            // There is at most one of these for each program, value or handover.
            self.delete_some(&NOTED_DEPLOYS, None, &mut { usize::MAX })?;
            self.delete_some(&BIRTHS, None, &mut { usize::MAX })?;
            self.delete_some(&RETIRED_LISTS, None, &mut { usize::MAX })?;
            if !self.header.barrier().side.is_joining() {
                self.delete_foreign(&JOINING, &[]);
            }
            *self.header.notes_mut() = Notes::None;
        }
        let due = self.header.cold.expiry.oldest_stamp.map(|stamp| Sweep::due(stamp, self.setting.retention));
        if due.is_none_or(|due| due > self.setting.age) {
            return Ok(None);
        }
        self.note_forgetting();
        if !sweep.keys_done {
            sweep.keys_done = self.sweep_family(&STAMPED_KEYS, &mut sweep, budget)?;
        }
        if sweep.keys_done && self.sweep_family(&RECEIPTS, &mut sweep, budget)? {
            *self.header.oldest_stamp_mut() = sweep.oldest;
            return Ok(None);
        }
        Ok(Some(sweep))
    }

    /// Returns the last key that it deleted, unless it reached the family's end.
    fn delete_some<K, R, O>(
        &mut self,
        family: &Family<K, R, O>,
        after: Option<Vec<u8>>,
        budget: &mut usize,
    ) -> Result<Option<Vec<u8>>> {
        let (stored, mut sweep) = (self.stored, Sweep::default());
        stored.scan(family, &Span::all().after(after.as_deref().as_ref()), |key, _| {
            self.delete_foreign(family, key);
            Ok(sweep.goes_on_after(key, budget))
        })?;
        Ok(sweep.cursor)
    }

    /// Returns whether it reached the family's end.
    fn sweep_family<K, R, O>(
        &mut self,
        family: &Family<K, R, O>,
        sweep: &mut Sweep,
        budget: &mut usize,
    ) -> Result<bool> {
        let (stored, setting) = (self.stored, self.setting);
        let span = Span::all().after(sweep.cursor.take().as_deref().as_ref());
        stored.scan(family, &span, |key, row| {
            match decode_start::<Millis>(row) {
                Some((Millis::MAX, _)) => {}
                Some((stamp, _)) if stamp.saturating_add(setting.retention) > setting.age => {
                    sweep.keep(stamp)
                }
                Some(_) => self.delete_foreign(family, key),
                // Its age is unknown, and a repeat must go on failing rather than run again.
                None => sweep.keep(Millis::MAX),
            }
            Ok(sweep.goes_on_after(key, budget))
        })?;
        Ok(sweep.cursor.is_none())
    }
}
