//! Families that have a table for each period.
//!
//! A period ends at an even second, which names the table of its keys. The next second names that of its outcomes.
//! Kept apart, the filters that each new key is checked against take less of the cache.

use tidewell_model::Millis;
use tidewell_model::storage::{Period, Table};

use super::Family;

const TABLES_PER_PERIOD: u32 = 2;
/// Later tables are those of change logs.
const LAST_PERIOD: u32 = (1 << 31) - TABLES_PER_PERIOD;

/// The period of about this length that holds `age`. It ends after `age`, for the clock's first 68 years.
pub fn period_around(age: Millis, length: Millis) -> Period {
    let step = Millis::from(TABLES_PER_PERIOD);
    let seconds = (length / 1000 / step).max(1) * step;
    u32::try_from((age / 1000 / seconds + 1) * seconds).map_or(LAST_PERIOD, |end| end.min(LAST_PERIOD)).into()
}

/// The names of a period's tables.
pub fn tables_of(period: Period) -> [Period; TABLES_PER_PERIOD as usize] {
    [period, (u32::from(period) | 1).into()]
}

/// The period whose keys this table holds, if it holds keys.
pub fn period_of_keys(table: Table) -> Option<Period> {
    table.period().filter(|period| period.holds_keys())
}

pub struct Aging<Key, Row, Owner> {
    /// Its place among [`tables_of`].
    table: usize,
    family: Family<Key, Row, Owner>,
}

impl<Key, Row, Owner> Aging<Key, Row, Owner> {
    pub const fn new(table: usize, tag: u8, kind: &'static str) -> Self {
        Self { table, family: Family::new(Table::History, tag, kind) }
    }

    pub fn of(&self, period: Period) -> Family<Key, Row, Owner> {
        Family::new(Table::Period(tables_of(period)[self.table]), self.family.tag, self.family.kind)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_ends_after_each_age_in_it_and_at_an_even_second() {
        let ends = [(0, 15_000), (13_999, 15_000), (14_000, 15_000), (2_000, 10), (5, Millis::MAX)]
            .map(|(age, length)| u32::from(period_around(age, length)));
        assert_eq!(ends, [14, 14, 28, 4, LAST_PERIOD]);
    }
}
