//! The clock by which a shard's keys and outcomes grow old.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::{Millis, Now, SpaceHash};

use crate::Context;
use crate::format::rows::ShardRow;
use crate::format::{decode, encode};
use crate::shard::Shard;

/// The next leader's clock starts up to this far back, which only keeps rows for longer.
const LONGEST_UNSAVED: Millis = 1_000;
const LEAST_SAVES_PER_RETENTION: Millis = 64;

/// One for each leadership. Its lanes share it, since any of them drops the expired rows of all.
#[derive(Clone, Debug, Default)]
pub struct AgeClock(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    /// An age, and the monotonic time at which it held.
    start: OnceLock<(Millis, Millis)>,
    /// By an injected fault.
    skipped: AtomicU64,
}

impl AgeClock {
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The first lane to open the shard sets the clock, to the highest age that is stored.
    pub(in crate::shard) fn start(&self, stored: Millis, mono: Millis) -> Self {
        self.0.start.get_or_init(|| (stored, mono));
        self.clone()
    }

    pub(in crate::shard) fn age_at(&self, mono: Millis) -> Millis {
        self.unskipped_at(mono) + self.0.skipped.load(Relaxed)
    }

    fn unskipped_at(&self, mono: Millis) -> Millis {
        let (age, since) = self.0.start.get().expect("a shard starts its clock as it opens");
        age + mono.saturating_sub(*since)
    }
}

/// Each lane saves the clock and the version in a row of its own, at the shard's first hash and under the empty name.
pub(in crate::shard) fn key(first: SpaceHash, lane: u16) -> Vec<u8> {
    [&first.to_be_bytes()[..], &[0], &lane.to_be_bytes()].concat()
}

/// The highest of each. `None` if only earlier formats have been written to the shard.
pub(in crate::shard) fn saved(view: &dyn View, first: SpaceHash) -> Result<Option<ShardRow>, ReadError> {
    let (start, end, mut rows) = (&key(first, 0), &key(first, u16::MAX), Vec::new());
    view.scan(Scan { table: Table::Data, start, end: Some(end), reverse: false }, &mut |_, row| {
        rows.push(decode::<ShardRow>(row));
        true
    })?;
    let rows: Option<Vec<_>> = rows.into_iter().collect();
    let rows = rows.ok_or_else(|| ReadError("the row with a shard's version is malformed".into()))?;
    Ok(rows.into_iter().reduce(|a, b| ShardRow { age: a.age.max(b.age), version: a.version.max(b.version) }))
}

impl Shard {
    pub(in crate::shard) fn age(&self, now: Now) -> Millis {
        self.standing.age_clock.age_at(now.mono)
    }

    /// It never goes back.
    pub(in crate::shard) fn skip_to_age(&self, age: Millis, now: Now) {
        let clock = &self.standing.age_clock;
        clock.0.skipped.fetch_max(age.saturating_sub(clock.unskipped_at(now.mono)), Relaxed);
    }

    /// Goes with each change.
    pub(in crate::shard) fn save_age_if_due(&mut self, context: &mut Context<'_>) {
        if context.now.mono >= self.standing.saves_age_at {
            let interval = LONGEST_UNSAVED.min(self.config.retention / LEAST_SAVES_PER_RETENTION);
            self.standing.saves_age_at = context.now.mono + interval;
            self.save_age_for(context, self.range.first);
        }
    }

    /// For both halves of a split. If that is aborted, the upper one's row stays, and must not be ahead of a later leader's clock.
    pub fn save_age(&mut self, context: &mut Context<'_>, split_at: SpaceHash) {
        [self.range.first, split_at].into_iter().for_each(|first| self.save_age_for(context, first));
        self.save_beginnings(context, split_at);
        self.save_settings(context, split_at);
        self.save_early_stamps(context, split_at);
    }

    pub(in crate::shard) fn save_age_for(&mut self, context: &mut Context<'_>, first: SpaceHash) {
        let key = key(first, self.config.lane.index as u16);
        context.txn.put(
            Table::Data,
            &key,
            &encode(&ShardRow { age: self.age(context.now), version: self.version }),
        );
        self.standing.split_points.extend(Some(first).filter(|&at| at != self.range.first));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_opens_hours_late_has_the_age_of_the_first() {
        const HOUR: Millis = 3_600_000;
        let clock = AgeClock::default();
        let first = clock.clone().start(5, HOUR);
        let late = clock.start(5, 9 * HOUR);
        assert_eq!([first, late].map(|lane| lane.age_at(10 * HOUR)), [5 + 9 * HOUR; 2]);
    }
}
