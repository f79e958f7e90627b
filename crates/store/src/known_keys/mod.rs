//! What lets a leader tell that an idempotency key is new without reading.
//!
//! A wrong "new" would run a request twice. So a period is read unless something here rules the key out, and any part
//! may be dropped at any time. It starts empty with each leadership, and learns of rows from the writes of each
//! finished edit, whichever rule has made them.

mod all_keys;
mod by_time;
mod filling;

use std::collections::VecDeque;

use tidewell_model::storage::{HashRange, Period, ReadError, View};
use tidewell_model::{HashMap, Millis, Name, Now, UnixMs, mark};

use self::all_keys::AllKeys;
use self::by_time::RecentKeys;
pub use crate::filter::Digest;
use crate::filter::{BEST_BITS_PER_KEY, Filter, bytes_for};
use crate::format::{Header, Reader, SpacePrefix};
use crate::problem::{Problem, Result};
use crate::rules::Periods;

const STEP_INTERVAL: Millis = 10;
/// In each of those, on a lane that has time. A busy one takes one.
const MOST_STEPS: usize = 4;
/// A space takes so many steps in a row, so that few have two filters at once, and none keeps the others waiting.
const STEPS_PER_TURN: u32 = 32;
/// A filter with so many bits for each key spares the most reads for its size. Rather than get fewer, some spaces go without.
const FEWEST_BITS_PER_KEY: f64 = 3.0;
const MOST_HALVED_AT_ONCE: usize = 256;
/// Each space is tidied about once in this while.
const TIDYING_TAKES: Millis = 10_000;
const MOST_TIDIED_PER_STEP: usize = 16;
/// With its places in the map and the queues.
const SPACE_BYTES: usize = size_of::<SpaceKeys>() + 128;

#[derive(Debug, Default)]
struct SpaceKeys {
    recent: Option<RecentKeys>,
    all: AllKeys,
}

impl SpaceKeys {
    fn bytes(&self) -> usize {
        SPACE_BYTES + self.recent.as_ref().map_or(0, RecentKeys::bytes) + self.all.bytes()
    }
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
    all: usize,
}

#[derive(Debug, Default)]
pub struct KnownKeys {
    spaces: HashMap<Name, SpaceKeys>,
    /// Each of those once.
    to_tidy: VecDeque<Name>,
    /// Those that have paid for a step, and maybe others.
    to_fill: VecDeque<Name>,
    steps: u32,
    next_step_at: Millis,
    tidied_until: Millis,
    /// How many the filters of all keys are for.
    keys: usize,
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
            let keys = other.remove(&space).expect("only known spaces are tidied");
            (self.bytes, self.keys) = (self.bytes + keys.bytes(), self.keys + keys.all.keys());
            self.spaces.insert(space.clone(), keys);
            self.to_tidy.push_back(space);
        }
        self.to_fill.extend(other.to_fill.iter().filter(|space| is_taken(space)).cloned());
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
        if max_bytes >= std::mem::replace(&mut self.max_bytes, max_bytes) {
            return;
        }
        self.halve_until(max_bytes, self.fair_bits(0), self.to_tidy.len());
        while max_bytes < self.bytes
            && let Some(space) = self.to_tidy.pop_front()
        {
            self.remove(&space);
        }
    }

    fn remove(&mut self, space: &Name) -> Option<SpaceKeys> {
        let keys = self.spaces.remove(space)?;
        (self.bytes, self.keys) = (self.bytes - keys.bytes(), self.keys - keys.all.keys());
        Some(keys)
    }

    /// The last eighth is for recent keys, where a byte saves far more reads.
    fn max_bytes_for_all(&self) -> usize {
        self.max_bytes - self.max_bytes / 8
    }

    /// For each key, if so many more are to fit.
    fn fair_bits(&self, more_keys: usize) -> f64 {
        let bytes = self.max_bytes_for_all().saturating_sub(self.spaces.len() * SPACE_BYTES);
        8.0 * bytes as f64 / (self.keys + more_keys).max(1) as f64
    }

    /// Goes through up to so many spaces, in turn.
    fn halve_until(&mut self, bytes: usize, fair_bits: f64, spaces: usize) {
        for _ in 0..spaces {
            let Some(space) = self.to_tidy.pop_front_if(|_| self.bytes > bytes) else { break };
            self.change(&space, |keys, _| keys.all.halve_above(fair_bits.max(1.7 * FEWEST_BITS_PER_KEY)));
            self.to_tidy.push_back(space);
        }
    }

    /// Does nothing if nothing is known of the space, and there is no room for it.
    fn change<T>(&mut self, space: &Name, change: impl FnOnce(&mut SpaceKeys, Spare) -> T) -> Option<T> {
        let for_all = self.max_bytes_for_all();
        let keys = match self.spaces.get_mut(space) {
            Some(keys) => keys,
            None if self.bytes + SPACE_BYTES > self.max_bytes => return None,
            None => {
                self.bytes += SPACE_BYTES;
                self.to_tidy.push_back(space.clone());
                self.spaces.entry(space.clone()).or_default()
            }
        };
        let before = (keys.bytes(), keys.all.keys(), keys.all.is_step_due());
        let value = change(
            keys,
            Spare {
                by_time: self.max_bytes.saturating_sub(self.bytes),
                all: for_all.saturating_sub(self.bytes),
            },
        );
        (self.bytes, self.keys) =
            (self.bytes + keys.bytes() - before.0, self.keys + keys.all.keys() - before.1);
        if keys.all.is_step_due() && !before.2 {
            self.to_fill.push_back(space.clone());
        }
        Some(value)
    }

    /// Takes out the periods that surely lack the key. `header` is the stored one.
    pub fn narrow(
        &mut self,
        (space, header): (&Name, &Header),
        key: (&Digest, Option<UnixMs>),
        periods: &mut Periods,
    ) {
        let unfiltered = self.rule_out((space, header), key, periods);
        if let Some(&newest) = periods.first().filter(|_| unfiltered > 0) {
            self.change(space, |keys, _| keys.all.pay_for_reads(unfiltered, newest));
        }
    }

    /// The same, but it only tells how many periods lack a filter, and pays for none.
    pub fn rule_out(
        &self,
        (space, header): (&Name, &Header),
        (digest, made_at): (&Digest, Option<UnixMs>),
        periods: &mut Periods,
    ) -> usize {
        let (keys, stored) = (self.spaces.get(space), RecentKeys::above_mark_of(header));
        let recent = keys.and_then(|keys| keys.recent.as_ref()).unwrap_or(&stored);
        // One filter serves all periods.
        let (mut may_hold, mut unfiltered) = (None, 0);
        periods.retain(|&mut period| {
            if let Some(made_at) = made_at.filter(|&made_at| recent.covers(period, made_at)) {
                mark!("a key is judged by its time");
                return recent.may_hold(digest, made_at);
            }
            let filter = keys.and_then(|keys| keys.all.filter_of(period));
            unfiltered += usize::from(filter.is_none());
            filter.is_none_or(|filter| *may_hold.get_or_insert_with(|| filter.may_hold(digest)))
        });
        unfiltered
    }

    /// Takes all rows that one edit writes to tables of keys, by their whole keys. `before` is the header that it found.
    pub fn add<'a>(
        &mut self,
        (space, before): (&Name, &Header),
        rows: impl Iterator<Item = (Period, &'a [u8])>,
        time: KeyTime,
    ) {
        self.change(space, |keys, mut spare| {
            let mut is_first = before.cold.expiry.periods.is_none();
            for (period, digest) in rows.filter_map(|(period, key)| Some((period, key.last_chunk()?))) {
                match time {
                    KeyTime::MadeAt(made_at) => {
                        let recent = keys.recent.take().unwrap_or_else(|| RecentKeys::above_mark_of(before));
                        keys.recent = recent.with(digest, made_at, &mut spare.by_time);
                    }
                    _ if std::mem::take(&mut is_first) => keys.all = AllKeys::none_before(period),
                    _ => keys.all.pay_for_key(),
                }
                keys.all.add(digest, &mut spare.all);
            }
            keys.recent.take_if(|_| time == KeyTime::Unknown);
        });
    }

    pub fn has_steps_due(&self) -> bool {
        !self.to_fill.is_empty()
    }

    /// Frees what is no longer needed, and goes on filling filters. `view` must have all that has been written.
    pub fn tick(
        &mut self,
        view: &dyn View,
        (now, has_time): (Now, bool),
        has_expired: impl Fn(Period) -> bool,
    ) -> std::result::Result<(), ReadError> {
        if now.mono < self.next_step_at {
            return Ok(());
        }
        self.next_step_at = now.mono + STEP_INTERVAL;
        self.tidy(now, has_expired);
        for _ in 0..if has_time { MOST_STEPS } else { 1 } {
            let Some(space) = self.to_fill.pop_front() else { break };
            // Whoever needs a malformed row reports it.
            if let Err(Problem::Disk(error)) =
                self.fill(Reader { view, space: &space, prefix: &SpacePrefix::of(&space) })
            {
                return Err(error);
            }
        }
        Ok(())
    }

    fn tidy(&mut self, now: Now, has_expired: impl Fn(Period) -> bool) {
        let due = now.mono.saturating_sub(self.tidied_until).min(TIDYING_TAKES) * self.to_tidy.len() as u64
            / TIDYING_TAKES;
        if due > 0 {
            self.tidied_until = now.mono;
        }
        for _ in 0..MOST_TIDIED_PER_STEP.min(due as usize) {
            let Some(space) = self.to_tidy.pop_front() else { break };
            let is_needed = self.change(&space, |keys, _| {
                keys.recent = keys.recent.take().and_then(|recent| recent.without_old(now.wall));
                keys.all.tidy(&has_expired);
                keys.recent.is_some() || keys.all.is_in_use()
            });
            if is_needed == Some(true) { self.to_tidy.push_back(space) } else { _ = self.remove(&space) }
        }
    }

    fn fill(&mut self, stored: Reader<'_>) -> Result<()> {
        let space = stored.space;
        let Some(SpaceKeys { all, .. }) = self.spaces.get(space).filter(|it| it.all.is_step_due()) else {
            return Ok(());
        };
        let begun = if all.is_filling() { Ok(()) } else { self.begin_filling(stored, all.keys()) };
        let stepped = self.change(space, |keys, mut spare| {
            keys.all.step(stored, &mut spare.all).map(|()| keys.all.is_step_due())
        });
        self.steps = (self.steps + 1) % STEPS_PER_TURN;
        match stepped.transpose()? {
            Some(true) if self.steps > 0 => self.to_fill.push_front(space.clone()),
            Some(true) => self.to_fill.push_back(space.clone()),
            _ => {}
        }
        begun
    }

    /// When memory is short, all spaces' filters get less of it, so that none need go without.
    fn begin_filling(&mut self, stored: Reader<'_>, known_keys: usize) -> Result<()> {
        let periods = stored.periods()?;
        let count = filling::count_keys(stored, &periods)?;
        let fair_bits = self.fair_bits(count.saturating_sub(known_keys));
        // Less than is fair, or it would be the next to be halved.
        let bits = (0.9 * fair_bits).clamp(FEWEST_BITS_PER_KEY, BEST_BITS_PER_KEY as f64);
        if let Some(rest) = self.max_bytes_for_all().checked_sub(bytes_for(count, bits) + SPACE_BYTES) {
            self.halve_until(rest, fair_bits, MOST_HALVED_AT_ONCE.min(self.to_tidy.len()));
        }
        self.change(stored.space, |keys, spare| {
            Filter::fitting(count, bits, spare.all).map(|empty| keys.all.begin(empty, periods, count))
        });
        Ok(())
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.to_tidy.len(), self.spaces.len(), "each space's keys are tidied in turn");
        assert_eq!(
            self.bytes,
            self.spaces.values().map(SpaceKeys::bytes).sum::<usize>(),
            "filters are counted"
        );
        assert_eq!(
            self.keys,
            self.spaces.values().map(|it| it.all.keys()).sum::<usize>(),
            "keys are counted"
        );
    }
}
