//! Keeping idempotency keys and outcomes by age, and dropping them a period at a time.
//!
//! Time is the shard's age clock, never the wall clock. A leader starts that clock at the last reading that
//! was saved, and advances it with its own monotonic clock. So nothing expires early, however a wall clock jumps.
//!
//! A row goes into a table of the period in which it is written, and needs no stamp. A period is named by its
//! end, so it stays safe to drop a retention later, whichever retention it was begun under. Each space lists the
//! periods that it has rows in, and a look-up asks only those.

use smallvec::SmallVec;
use tidewell_model::storage::{Period, Table};
use tidewell_model::{Millis, mark};

use super::sweep::Sweep;
use crate::format::rows::PERIODS;
use crate::format::{Aging, Header, KeyPart, Notes, Reader, Row, Span, period_around, tables_of};
use crate::part;
use crate::problem::Result;
use crate::rules::{Edit, Setting};

/// With more, expired rows would go sooner, and a new key would be looked for in more tables.
const PERIODS_PER_RETENTION: Millis = 4;
/// A monotonic clock that is being slewed can run a tenth fast, and lanes read the age clock a moment apart.
const MARGIN_PARTS: Millis = 8;

/// Newest first.
pub type Periods = SmallVec<[Period; 8]>;

/// Some or all of a space's list.
#[derive(Debug, Default)]
pub struct CachedPeriods {
    known: Periods,
    is_whole: bool,
}

impl CachedPeriods {
    pub fn whole(&self) -> Option<Periods> {
        self.is_whole.then(|| self.known.clone())
    }

    fn add(&mut self, period: Period) {
        if let Err(at) = self.known.binary_search_by(|known| period.cmp(known)) {
            self.known.insert(at, period);
        }
    }
}

/// The growth in age by which `span` has surely passed.
pub fn surely(span: Millis) -> Millis {
    span.saturating_add(span / MARGIN_PARTS)
}

/// The age at which a period is dropped.
pub fn due(period: Period, retention: Millis) -> Millis {
    period.end().saturating_add(surely(retention))
}

/// The age at which a space next has something to forget.
pub fn next_expiry(header: &Header, retention: Millis) -> Option<Millis> {
    if header.cold.expiry.notes == Notes::Spent {
        return Some(0);
    }
    let of_period = header.cold.expiry.periods.map(|(oldest, _)| due(oldest, retention));
    of_period
        .into_iter()
        .chain(header.cold.expiry.oldest_stamp.map(|stamp| Sweep::due(stamp, retention)))
        .chain(header.cold.expiry.oldest_hook_key.map(super::hooks::due))
        .min()
}

impl Reader<'_> {
    pub fn periods(&self) -> Result<Periods> {
        let mut periods = Periods::new();
        self.scan(&PERIODS, &Span::all(), |key, _| {
            periods.insert(0, Period(key.try_into().map_err(|_| PERIODS.malformed())?));
            Ok(true)
        })?;
        Ok(periods)
    }

    /// All in which the space may have rows, in order.
    pub fn tables(&self) -> Result<Vec<Table>> {
        let of_periods = self.periods()?.into_iter().rev().flat_map(tables_of).map(Table::Period);
        Ok(Table::OF_SHARDS.into_iter().chain(of_periods).collect())
    }

    pub(super) fn find<K: KeyPart, R: Row, O>(
        &self,
        family: &Aging<K, R, O>,
        periods: &[Period],
        key: &K,
    ) -> Result<Option<R>> {
        periods.iter().find_map(|&period| self.get(&family.of(period), key).transpose()).transpose()
    }
}

impl<P> Edit<'_, P> {
    /// How far back the space's keys reach. Just after the retention was raised, that is less.
    pub(super) fn reach_of_keys(&self) -> Millis {
        let Setting { age, retention, .. } = *self.setting;
        let reach = self
            .header
            .cold
            .expiry
            .keys_forgotten
            .map(|(at, reach)| reach.saturating_add(age.saturating_sub(at)));
        reach.map_or(retention, |reach| reach.min(retention))
    }
}

impl Edit<'_, part::Expiry> {
    pub(in crate::rules) fn periods(&mut self) -> Result<Periods> {
        let cached = self.cache.periods_mut();
        if !cached.is_whole {
            match self.header.cold.expiry.periods {
                None => {}
                Some((oldest, newest)) if oldest == newest => cached.add(newest),
                Some(_) => self.stored.periods()?.into_iter().for_each(|period| cached.add(period)),
            }
            cached.is_whole = true;
        }
        Ok(cached.known.clone())
    }

    /// The period for a row whose retention begins this much later than now. It reads nothing.
    pub(in crate::rules) fn enter_period(&mut self, delay: Millis) -> Period {
        let length = self.setting.retention / PERIODS_PER_RETENTION;
        let period = period_around(self.setting.age.saturating_add(delay), length);
        let is_an_end = |(oldest, newest)| period == oldest || period == newest;
        if !self.header.cold.expiry.periods.is_some_and(is_an_end)
            && !self.cache.periods.known.contains(&period)
        {
            if self.header.cold.expiry.periods.is_none() {
                *self.header.marked_after_mut() = Some(0.into());
            }
            // An expiry also takes rows from the snapshot of a backup under way, whose header must allow for that.
            self.header.keys_forgotten_mut().get_or_insert((self.setting.age, self.setting.retention));
            let (oldest, newest) = self.header.cold.expiry.periods.unwrap_or((period, period));
            *self.header.periods_mut() = Some((oldest.min(period), newest.max(period)));
            self.cache.periods_mut().add(period);
            self.put(&PERIODS, &period, &());
        }
        period
    }

    /// Takes the periods that are due off the space's list. The caller must expire them in the same entry.
    pub fn leave_periods(&mut self) -> Result<Periods> {
        let (age, retention) = (self.setting.age, self.setting.retention);
        let (over, kept): (Periods, Periods) =
            self.periods()?.into_iter().partition(|&period| due(period, retention) <= age);
        for period in &over {
            mark!("a space leaves a period");
            self.delete(&PERIODS, period);
            self.note_forgetting();
        }
        *self.header.periods_mut() = kept.last().copied().zip(kept.first().copied());
        self.cache.periods_mut().known = kept;
        Ok(over)
    }

    pub(super) fn note_forgetting(&mut self) {
        *self.header.keys_forgotten_mut() = Some((self.setting.age, self.reach_of_keys()));
    }

    /// Writes the age clock down, so that the next leader need not start from an old reading.
    pub fn record_age(&mut self) {
        *self.header.age_mut() = self.setting.age;
    }
}
