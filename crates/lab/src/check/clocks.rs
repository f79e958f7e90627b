//! What nodes' wall clocks showed, and when events truly came. Only the simulator knows either. Elsewhere all clocks are
//! taken to be nearly right.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewell_model::{Millis, Seq, UnixMs};

/// Two real clocks that count as right may differ by this much.
const SKEW_MS: Millis = 250;
/// A node goes by what a clock has shown for this long.
const MEMORY_MS: Millis = 5_000;

/// How early the manual lets a timer come while most stores' clocks are right.
pub const EARLY_MS: Millis = 1_000;

/// How far one node's clock was ahead during a span of true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallClock {
    /// Its machine's number, unless that runs only an executor.
    pub store: Option<usize>,
    pub error_ms: i64,
    pub from: UnixMs,
    pub until: UnixMs,
}

/// What time a store took it to be, and what time it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub shown: UnixMs,
    pub truly: UnixMs,
}

#[derive(Debug, Default)]
pub struct Clocks<'a> {
    walls: Vec<WallClock>,
    /// A seq that was lost with its leader is given out again, so it may have several.
    stamps: BTreeMap<(&'a str, Seq), Vec<Stamp>>,
}

impl<'a> Clocks<'a> {
    pub fn add(&mut self, clock: WallClock) {
        self.walls.push(clock);
    }

    pub fn add_stamp(&mut self, space: &'a str, seq: Seq, stamp: Stamp) {
        self.stamps.entry((space, seq)).or_default().push(stamp);
    }

    /// The store's stamp of the event whose handler was shown that time.
    fn original(&self, space: &'a str, seq: Seq, shown: UnixMs) -> Option<Stamp> {
        let all = self.stamps.get(&(space, seq))?.iter().rev().copied();
        all.min_by_key(|it| (it.shown != shown, it.truly.abs_diff(shown)))
    }

    /// For the event whose handler was shown that time.
    pub fn stamp(&self, space: &'a str, seq: Seq, shown: UnixMs) -> Stamp {
        Stamp { shown, truly: self.original(space, seq, shown).map_or(shown, |it| it.truly) }
    }

    /// Whether a handler may be shown that time for its event. `None` if no true time is known.
    pub fn may_show(&self, space: &'a str, seq: Seq, shown: UnixMs) -> Option<bool> {
        let stamp @ Stamp { truly, .. } = self.original(space, seq, shown)?;
        let leeway = if self.were_all_right(truly) { 0 } else { EARLY_MS };
        Some(shown == stamp.shown && (truly.abs_diff(shown) <= leeway || self.were_two_wrong(truly, truly)))
    }

    fn were_all_right(&self, until: UnixMs) -> bool {
        self.walls.iter().all(|it| it.error_ms == 0 || it.from > until)
    }

    /// When that seq was last given out.
    pub fn true_time_of(&self, space: &'a str, seq: Seq) -> Option<UnixMs> {
        Some(self.stamps.get(&(space, seq))?.last()?.truly)
    }

    /// Whether two stores' clocks were wrong at once, or remembered so, at some time between those true ones.
    fn were_two_wrong(&self, from: UnixMs, until: UnixMs) -> bool {
        let wrong = self.walls.iter().filter(|it| it.store.is_some() && it.error_ms != 0);
        let overlap = |a: &WallClock, b: &WallClock| {
            a.store != b.store && a.from.max(b.from).max(from) <= until.min(a.until.min(b.until) + MEMORY_MS)
        };
        wrong.clone().any(|a| wrong.clone().any(|b| overlap(a, b)))
    }

    /// Whether over a second of `delay` was left, which one wrong clock does not excuse.
    pub fn is_far_from_over(&self, delay: Millis, first: Stamp, second: Stamp) -> bool {
        second.truly + EARLY_MS < first.truly + delay && !self.were_two_wrong(first.truly, second.truly)
    }

    /// Whether `delay` had been over for more than a second, which one wrong clock does not excuse either.
    pub fn is_long_over(&self, delay: Millis, first: Stamp, second: Stamp, judged_at: UnixMs) -> bool {
        first.truly + delay + EARLY_MS < second.truly
            && !self.were_two_wrong(first.truly, judged_at.max(second.truly))
    }

    /// Whether the second stamp is late by a second at most, and a store's clock has been wrong since about the first. Or
    /// two were wrong at once, so that most may have gone back.
    pub fn leave_open(&self, delay: Millis, first: Stamp, second: Stamp, judged_at: UnixMs) -> bool {
        let was_wrong = |it: &WallClock| {
            it.store.is_some()
                && it.error_ms != 0
                && it.from <= judged_at.max(second.truly)
                && first.truly <= it.until + MEMORY_MS
        };
        (1..=EARLY_MS).contains(&second.shown.saturating_sub(first.shown + delay))
            && self.walls.iter().any(was_wrong)
            || self.were_two_wrong(first.truly, judged_at.max(second.truly))
    }

    /// Whether `delay` has passed between the two, in truth or by a clock that counts.
    pub fn may_have_passed(&self, delay: Millis, first: Stamp, second: Stamp) -> bool {
        let (due, end) =
            (first.shown + delay, second.truly + if self.stamps.is_empty() { SKEW_MS } else { 0 });
        let has_shown_it = |clock: &WallClock| {
            let is_remembered =
                second.truly.saturating_add_signed(clock.error_ms).abs_diff(second.shown) <= SKEW_MS;
            let until = clock.until + if is_remembered && second.shown >= due { MEMORY_MS } else { 0 };
            due.saturating_add_signed(-clock.error_ms).max(clock.from).max(first.truly) <= until.min(end)
        };
        first.truly + delay <= end
            || !self.is_far_from_over(delay, first, second) && self.walls.iter().any(has_shown_it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ahead(error_ms: i64) -> Clocks<'static> {
        ahead_on(&[Some(0), Some(1)], error_ms)
    }

    /// Those clocks are so far ahead until 10,000, and then right.
    fn ahead_on(stores: &[Option<usize>], error_ms: i64) -> Clocks<'static> {
        let spans = [(error_ms, 0, 10_000), (0, 10_000, 90_000)];
        let walls = stores.iter().flat_map(|&store| {
            spans.map(|(error_ms, from, until)| WallClock { store, error_ms, from, until })
        });
        Clocks { walls: walls.collect(), stamps: [(("space", 1), Vec::new())].into() }
    }

    fn at(truly: UnixMs, error_ms: i64) -> Stamp {
        Stamp { shown: truly.saturating_add_signed(error_ms), truly }
    }

    #[test]
    fn one_stores_clock_excuses_a_second_at_most_whatever_executors_show() {
        let clocks = ahead_on(&[Some(0), None, None], 4_000);
        assert!(clocks.may_have_passed(4_000, at(1_000, 0), at(4_000, 4_000)));
        assert!(!clocks.may_have_passed(4_000, at(1_000, 0), at(3_999, 4_000)));
        assert!(ahead(4_000).may_have_passed(4_000, at(1_000, 0), at(1_000, 4_000)));
    }

    /// A held timer goes by a monotonic clock, and its events' stamps by the wall clock or by the memory of one.
    #[test]
    fn a_delay_has_passed_in_truth_although_the_clock_was_set_back() {
        for set_at in [9_000, 12_000] {
            assert!(ahead(928).may_have_passed(2_000, at(set_at, 928), at(set_at + 2_000, 0)));
            assert!(!ahead(928).may_have_passed(2_000, at(set_at, 928), at(set_at + 1_999, 0)));
        }
    }

    #[test]
    fn a_clock_that_has_been_set_right_excuses_only_an_event_that_was_stamped_by_it_soon_after() {
        let is_excused = |delay, second| ahead(4_000).may_have_passed(delay, at(9_000, 0), second);
        assert!(is_excused(10_000, at(15_000, 4_000)));
        assert!(!is_excused(10_000, at(15_000, 0)) && !is_excused(10_001, at(15_001, 4_000)));
    }
}
