//! Forgetting idempotency keys and outcomes after the retention.
//!
//! Rows are stamped with the shard's age clock, never with the wall clock. A leader starts that clock
//! at the highest reading in any header and advances it with its own monotonic clock. So it never runs
//! faster than real time, and nothing expires early, whatever any wall clock does.
//!
//! There is no index by age. A space is swept whole once its oldest row is a quarter past the
//! retention, which reads five rows for each that it deletes and costs the hot path nothing.

use tidewell_model::{Millis, mark};

use crate::format::rows::{KEYS, RECEIPTS};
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
    pub fn due(oldest_stamp: Millis, retention: Millis) -> Millis {
        oldest_stamp.saturating_add(retention).saturating_add(retention / 4)
    }

    fn keep(&mut self, stamp: Millis) {
        self.oldest = Some(self.oldest.map_or(stamp, |oldest| oldest.min(stamp)));
    }
}

impl Edit<'_> {
    /// The stamp for a new row that expires.
    pub(super) fn stamp(&mut self) -> Millis {
        let age = self.setting.age;
        self.header.oldest_stamp = Some(self.header.oldest_stamp.map_or(age, |oldest| oldest.min(age)));
        age
    }

    /// Writes the age clock down, so that the next leader need not start from an old reading.
    pub fn record_age(&mut self) {
        self.header.age = self.setting.age;
    }

    /// Visits up to `budget` rows, and takes them off it. Returns the sweep if it is not finished.
    pub fn sweep(&mut self, mut sweep: Sweep, budget: &mut usize) -> Result<Option<Sweep>> {
        if !sweep.keys_done {
            sweep.keys_done = self.sweep_family(&KEYS, &mut sweep, budget)?;
        }
        if sweep.keys_done && self.sweep_family(&RECEIPTS, &mut sweep, budget)? {
            mark!("a space's keys and outcomes have been swept");
            self.header.oldest_stamp = sweep.oldest;
            return Ok(None);
        }
        // Rows may be written behind the cursor before the next step.
        sweep.keep(self.setting.age);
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
                Some((stamp, _)) if stamp.saturating_add(setting.retention) > setting.age => {
                    sweep.keep(stamp)
                }
                Some(_) => self.delete_scanned(family, key),
                // Its age is unknown, and a repeat must go on failing rather than run again.
                None => {}
            }
            *budget = budget.saturating_sub(1);
            sweep.cursor = (*budget == 0).then(|| key.to_vec());
            Ok(*budget > 0)
        })?;
        Ok(sweep.cursor.is_none())
    }
}
