//! One filter of all the keys that a space has, in whichever period.
//!
//! A filter forgets nothing, and grows only by parts that each need a probe. So it is read anew from the rows whenever
//! they have grown by half. Those who gain by that pay for it in advance, and so a quiet space's keys are never read.

use tidewell_model::mark;
use tidewell_model::storage::Period;

use super::filling::Filling;
use crate::filter::{Digest, Filter, bytes_for};
use crate::format::Reader;
use crate::problem::Result;
use crate::rules::Periods;

const ROWS_PER_STEP: isize = 512;
/// About as many as can be scanned in the time of a read that a filter would have saved.
const ROWS_PER_READ: isize = 32;
/// So an outgrown filter is replaced before its keys have grown by another sixteenth.
const ROWS_PER_KEY: isize = 16;
/// After an attempt that has failed, so many steps must be paid for the next.
const STEPS_AFTER_FAILURE: isize = 32;
/// A filter of fewer keys is not worth reading anew.
const FEW_KEYS: usize = 64;

#[derive(Debug, Default)]
pub struct AllKeys {
    whole: Option<Filter>,
    /// The one that will replace it.
    filling: Option<Box<Filling>>,
    /// How many keys there were when the newer of those was begun, and the newest period then.
    begun_with: (usize, Option<Period>),
    /// In rows.
    paid: isize,
}

impl AllKeys {
    /// For a space that has no row in any period yet.
    pub fn none_before(period: Period) -> Self {
        Self { whole: Some(Filter::default()), begun_with: (0, Some(period)), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.whole.as_ref().map_or(0, Filter::bytes) + self.filling.as_ref().map_or(0, |it| it.bytes())
    }

    /// How many its filters are for.
    pub fn keys(&self) -> usize {
        let whole = self.whole.as_ref().map_or(0, Filter::keys);
        self.filling.as_ref().map_or(whole, |it| whole.max(it.filter.keys()).max(self.begun_with.0))
    }

    pub fn is_in_use(&self) -> bool {
        self.begun_with.1.is_some()
    }

    /// The one that has all keys of that period.
    pub fn filter_of(&self, period: Period) -> Option<&Filter> {
        self.whole.as_ref().or_else(|| Some(&self.filling.as_ref().filter(|it| it.covers(period))?.filter))
    }

    pub fn add(&mut self, digest: &Digest, spare: &mut usize) {
        self.whole = self.whole.take().and_then(|filter| filter.with(digest, spare));
        self.filling = self.filling.take().and_then(|filling| filling.with(digest, spare));
    }

    pub fn pay_for_reads(&mut self, reads: usize, newest: Period) {
        self.begun_with.1.get_or_insert(newest);
        self.paid += ROWS_PER_READ * reads as isize;
    }

    pub fn pay_for_key(&mut self) {
        let outgrown_at = self.begun_with.0 * 3 / 2 + FEW_KEYS;
        if self.filling.is_some() || self.keys() > outgrown_at {
            self.paid += ROWS_PER_KEY;
        }
    }

    pub fn is_step_due(&self) -> bool {
        self.paid >= ROWS_PER_STEP
    }

    pub fn is_filling(&self) -> bool {
        self.filling.is_some()
    }

    fn fail(&mut self) {
        mark!("a filter of keys finds no room, or cannot be read");
        (self.filling, self.paid) = (None, -STEPS_AFTER_FAILURE * ROWS_PER_STEP);
    }

    /// `periods` are all in which the space has rows now, and they have about so many keys.
    pub fn begin(&mut self, empty: Filter, periods: Periods, keys: usize) {
        self.begun_with = (keys, periods.first().copied().or(self.begun_with.1));
        self.filling = Some(Box::new(Filling::new(empty, periods)));
    }

    /// Reads some more rows. `stored` must have all that has been written. It is a failure if none could be begun.
    pub fn step(&mut self, stored: Reader<'_>, spare: &mut usize) -> Result<()> {
        let Some(filling) = self.filling.take() else {
            self.fail();
            return Ok(());
        };
        // The first step is short, so that small spaces take several too.
        let rows = if filling.filter.keys() == 0 { ROWS_PER_STEP / 64 } else { ROWS_PER_STEP };
        match filling.with_rows(stored, rows as usize, spare).inspect_err(|_| self.fail())? {
            None => self.fail(),
            Some(done) if done.is_done() => {
                mark!("a filter of keys has been filled");
                (self.begun_with.0, self.paid) = (done.filter.keys(), 0);
                self.whole = Some(done.filter);
            }
            filling => (self.filling, self.paid) = (filling, self.paid - rows),
        }
        Ok(())
    }

    /// Halves its filters if they have more than so many bits for each key.
    pub fn halve_above(&mut self, bits_per_key: f64) {
        let most_bytes = bytes_for(self.keys(), bits_per_key);
        let filters = self.whole.iter_mut().chain(self.filling.iter_mut().map(|it| &mut it.filter));
        for filter in filters.filter(|it| it.bytes() > most_bytes) {
            mark!("a filter of keys is halved");
            filter.halve();
        }
    }

    /// Starts anew once all the keys are gone that it was begun with. A busy space has replaced its filter long before.
    pub fn tidy(&mut self, has_expired: impl Fn(Period) -> bool) {
        if self.begun_with.1.is_some_and(has_expired) {
            *self = Self::default();
        }
    }
}
