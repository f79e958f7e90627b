//! Forgetting the idempotency keys and outcomes of format 1, which are read where they lie until then.
//!
//! Each has a stamp of the shard's age clock. A space is swept whole once its oldest row is a quarter past the
//! retention.

use tidewell_model::Millis;

use crate::format::rows::{RECEIPTS, STAMPED_KEYS};
use crate::format::{Family, Span, decode_start};
use crate::problem::Result;
use crate::rules::Edit;

/// How far the sweep of one space has come.
#[derive(Clone, Debug, Default)]
pub struct Sweep {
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

    fn keep(&mut self, stamp: Millis) {
        self.oldest = Some(self.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
    }
}

impl Edit<'_> {
    /// Visits up to `budget` rows, and takes them off it. Returns the sweep if it is not finished.
    pub fn sweep(&mut self, mut sweep: Sweep, budget: &mut usize) -> Result<Option<Sweep>> {
        let due = self.header.oldest_stamp.map(|stamp| Sweep::due(stamp, self.setting.retention));
        if due.is_none_or(|due| due > self.setting.age) {
            return Ok(None);
        }
        self.note_forgetting();
        if !sweep.keys_done {
            sweep.keys_done = self.sweep_family(&STAMPED_KEYS, &mut sweep, budget)?;
        }
        if sweep.keys_done && self.sweep_family(&RECEIPTS, &mut sweep, budget)? {
            self.header.oldest_stamp = sweep.oldest;
            return Ok(None);
        }
        Ok(Some(sweep))
    }

    /// Returns whether it reached the family's end.
    fn sweep_family<K, R>(
        &mut self,
        family: &Family<K, R>,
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
                Some(_) => self.delete_scanned(family, key),
                // Its age is unknown, and a repeat must go on failing rather than run again.
                None => sweep.keep(Millis::MAX),
            }
            *budget = budget.saturating_sub(1);
            sweep.cursor = (*budget == 0).then(|| key.to_vec());
            Ok(*budget > 0)
        })?;
        Ok(sweep.cursor.is_none())
    }
}
