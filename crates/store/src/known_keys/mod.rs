//! What lets a leader tell that an idempotency key is new without reading.
//!
//! A wrong "new" would run a request twice. So a period is read unless something here rules the key out, and any part
//! may be dropped at any time. It starts empty with each leadership, and learns of rows from the writes of each
//! finished edit, whichever rule has made them.

mod by_period;
mod by_time;
mod filter;

use std::collections::VecDeque;

use tidewell_model::storage::{HashRange, Period, ReadError, View};
use tidewell_model::{HashMap, Millis, Name, Now, UnixMs, mark};

use self::by_period::PeriodKeys;
use self::by_time::RecentKeys;
pub use self::filter::Digest;
use crate::format::{Header, SpacePrefix};
use crate::rules::Periods;

/// A filter is filled by one step for this many reads that it would have saved, which cost about as much as the step.
/// So the busiest are whole first, and a quiet space's is never filled.
const READS_PER_STEP: usize = 16;
const STEP_INTERVAL: Millis = 10;
/// Each space is tidied about once in this while.
const TIDYING_TAKES: Millis = 10_000;
const MOST_TIDIED_PER_STEP: usize = 16;
/// With its places in the map and the queues.
const SPACE_BYTES: usize = 256;

#[derive(Debug, Default)]
struct SpaceKeys {
    recent: Option<RecentKeys>,
    periods: Vec<(Period, PeriodKeys)>,
}

impl SpaceKeys {
    fn bytes(&self) -> usize {
        let periods = self.periods.iter().map(|it| size_of_val(it) + it.1.bytes());
        SPACE_BYTES + self.recent.as_ref().map_or(0, RecentKeys::bytes) + periods.sum::<usize>()
    }

    fn of(&mut self, period: Period) -> Option<&mut PeriodKeys> {
        self.periods.iter_mut().find(|it| it.0 == period).map(|it| &mut it.1)
    }

    fn begin(&mut self, period: Period, keys: PeriodKeys, spare: usize) {
        if spare > 0 && self.of(period).is_none() {
            self.periods.reserve_exact(1);
            self.periods.push((period, keys));
        }
    }
}

/// A row that is written to a period's table of keys.
pub struct KeyRow<'a> {
    pub period: Period,
    /// All of it, which ends with the digest.
    pub key: &'a [u8],
    pub time: KeyTime,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum KeyTime {
    MadeAt(UnixMs),
    /// It is no UUIDv7.
    None,
    /// The row is a copy of another, and a digest does not tell.
    #[default]
    Unknown,
}

/// How many more bytes each kind of filter may take.
struct Spare {
    by_time: usize,
    by_period: usize,
}

#[derive(Debug, Default)]
pub struct KnownKeys {
    spaces: HashMap<Name, SpaceKeys>,
    /// Each of those once.
    to_tidy: VecDeque<Name>,
    to_fill: VecDeque<(Name, Period)>,
    next_step_at: Millis,
    tidied_until: Millis,
    bytes: usize,
    max_bytes: usize,
}

impl KnownKeys {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes the spaces in the range, of which it must have none.
    pub fn take_from(&mut self, other: &mut Self, range: HashRange) {
        let is_taken = |space: &Name| range.contains(space.space_hash());
        let taken: VecDeque<_>;
        (taken, other.to_tidy) = other.to_tidy.drain(..).partition(is_taken);
        for space in taken {
            let keys = other.spaces.remove(&space).expect("only known spaces are tidied");
            (self.bytes, other.bytes) = (self.bytes + keys.bytes(), other.bytes - keys.bytes());
            self.spaces.insert(space.clone(), keys);
            self.to_tidy.push_back(space);
        }
        self.to_fill.extend(other.to_fill.iter().filter(|(space, _)| is_taken(space)).cloned());
        // So that a lower bound takes effect.
        self.max_bytes = self.max_bytes.max(self.bytes);
    }

    /// True if no space is left.
    pub fn forget(&mut self, most: usize) -> bool {
        for space in Vec::from_iter(self.to_tidy.drain(..most.min(self.to_tidy.len()))) {
            self.remove(&space);
        }
        self.to_tidy.is_empty()
    }

    pub fn set_max_bytes(&mut self, max_bytes: usize) {
        while max_bytes < self.max_bytes.min(self.bytes)
            && let Some(space) = self.to_tidy.pop_front()
        {
            self.remove(&space);
        }
        self.max_bytes = max_bytes;
    }

    fn remove(&mut self, space: &Name) {
        self.bytes -= self.spaces.remove(space).map_or(0, |keys| keys.bytes());
    }

    /// Does nothing if nothing is known of the space, and there is no room for it.
    fn change<T>(&mut self, space: &Name, change: impl FnOnce(&mut SpaceKeys, Spare) -> T) -> Option<T> {
        let keys = match self.spaces.get_mut(space) {
            Some(keys) => keys,
            None if self.bytes + SPACE_BYTES > self.max_bytes => return None,
            None => {
                self.bytes += SPACE_BYTES;
                self.to_tidy.push_back(space.clone());
                self.spaces.entry(space.clone()).or_default()
            }
        };
        // The last eighth is for recent keys, where a byte saves far more reads.
        let (by_time, before) = (self.max_bytes.saturating_sub(self.bytes), keys.bytes());
        let value = change(keys, Spare { by_time, by_period: by_time.saturating_sub(self.max_bytes / 8) });
        self.bytes = self.bytes + keys.bytes() - before;
        Some(value)
    }

    /// Takes out the periods that surely lack the key. `header` is the stored one.
    pub fn narrow(
        &mut self,
        (space, header): (&Name, &Header),
        key: (&Digest, Option<UnixMs>),
        periods: &mut Periods,
    ) {
        self.rule_out((space, header), key, periods)
            .into_iter()
            .for_each(|period| self.count_read(space, period));
    }

    /// The same, but it only tells which periods lack a filter, and earns them none.
    pub fn rule_out(
        &self,
        (space, header): (&Name, &Header),
        (digest, made_at): (&Digest, Option<UnixMs>),
        periods: &mut Periods,
    ) -> Periods {
        let (keys, stored) = (self.spaces.get(space), RecentKeys::above_mark_of(header));
        let recent = keys.and_then(|keys| keys.recent.as_ref()).unwrap_or(&stored);
        let mut unfiltered = Periods::new();
        periods.retain(|&mut period| {
            if let Some(made_at) = made_at.filter(|&made_at| recent.covers(period, made_at)) {
                mark!("a key is judged by its time");
                return recent.may_hold(digest, made_at);
            }
            let known = keys.and_then(|keys| keys.periods.iter().find(|it| it.0 == period)).map(|it| &it.1);
            if matches!(known, None | Some(PeriodKeys::Filling { .. })) {
                unfiltered.push(period);
            }
            !known.is_some_and(|known| known.rules_out(digest))
        });
        unfiltered
    }

    fn count_read(&mut self, space: &Name, period: Period) {
        let has_earned_step = self.change(space, |keys, spare| {
            keys.begin(period, PeriodKeys::unread(), spare.by_period);
            let Some(PeriodKeys::Filling { reads, .. }) = keys.of(period) else { return false };
            *reads += 1;
            *reads == READS_PER_STEP
        });
        if has_earned_step == Some(true) {
            self.to_fill.push_back((space.clone(), period));
        }
    }

    /// `before` is a header that accounts for all earlier rows.
    pub fn add(&mut self, (space, before): (&Name, &Header), KeyRow { period, key, time }: KeyRow<'_>) {
        self.change(space, |keys, mut spare| {
            match (time, key.last_chunk()) {
                (KeyTime::None, _) if before.cold.expiry.periods.is_none_or(|(_, last)| last < period) => {
                    keys.begin(period, PeriodKeys::Whole(Default::default()), spare.by_period);
                }
                (KeyTime::None, _) => {}
                (KeyTime::MadeAt(made_at), Some(digest)) => {
                    let recent = keys.recent.take().unwrap_or_else(|| RecentKeys::above_mark_of(before));
                    keys.recent = recent.with(digest, made_at, &mut spare.by_time);
                }
                _ => keys.recent = None,
            }
            keys.of(period).into_iter().for_each(|known| known.add_row(key, &mut spare.by_period));
        });
    }

    /// Frees what is no longer needed, and fills one filter by one step.
    pub fn tick(
        &mut self,
        view: &dyn View,
        now: Now,
        has_expired: impl Fn(Period) -> bool,
    ) -> Result<(), ReadError> {
        if now.mono < self.next_step_at {
            return Ok(());
        }
        self.next_step_at = now.mono + STEP_INTERVAL;
        let due = now.mono.saturating_sub(self.tidied_until).min(TIDYING_TAKES) * self.to_tidy.len() as u64
            / TIDYING_TAKES;
        if due > 0 {
            self.tidied_until = now.mono;
        }
        for _ in 0..MOST_TIDIED_PER_STEP.min(due as usize) {
            let Some(space) = self.to_tidy.pop_front() else { break };
            let is_needed = self.change(&space, |keys, _| {
                keys.recent = keys.recent.take().and_then(|recent| recent.without_old(now.wall));
                keys.periods.retain(|it| !has_expired(it.0));
                keys.recent.is_some() || !keys.periods.is_empty()
            });
            if is_needed == Some(true) { self.to_tidy.push_back(space) } else { self.remove(&space) }
        }
        let Some((space, period)) = self.to_fill.pop_front() else { return Ok(()) };
        let filled = self.change(&space, |keys, mut spare| {
            Some(keys.of(period)?.fill(view, (&SpacePrefix::of(&space), period), &mut spare.by_period))
        });
        filled.flatten().unwrap_or(Ok(()))
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.to_tidy.len(), self.spaces.len(), "each space's keys are tidied in turn");
        assert_eq!(
            self.bytes,
            self.spaces.values().map(SpaceKeys::bytes).sum::<usize>(),
            "filters are counted"
        );
    }
}
