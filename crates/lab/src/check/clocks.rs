//! What nodes' wall clocks can have shown. A clock that is set back makes a later event look earlier, so two
//! readings alone order nothing.

use serde::{Deserialize, Serialize};
use tidewell_model::UnixMs;

/// Two clocks that count as right may differ by this much.
const SKEW_MS: u64 = 250;
/// A node goes by what a clock has shown for this long.
const MEMORY_MS: u64 = 5_000;

/// How far one node's clock was ahead during a span of true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallClock {
    pub error_ms: i64,
    pub from: UnixMs,
    pub until: UnixMs,
}

impl WallClock {
    const RIGHT: Self = Self { error_ms: 0, from: 0, until: UnixMs::MAX };

    fn true_time(self, reading: UnixMs) -> UnixMs {
        reading.saturating_add_signed(-self.error_ms)
    }
}

#[derive(Debug, Default)]
pub struct Clocks(Vec<WallClock>);

impl Clocks {
    pub fn add(&mut self, clock: WallClock) {
        self.0.push(clock);
    }

    fn all(&self) -> &[WallClock] {
        if self.0.is_empty() { &[WallClock::RIGHT] } else { &self.0 }
    }

    /// The true times at which a clock showed `reading`, or would have if it had run on for `memory`.
    fn moments(&self, reading: UnixMs, memory: u64) -> impl Iterator<Item = UnixMs> {
        let fits = move |it: &&WallClock| {
            (it.from..=it.until.saturating_add(memory)).contains(&it.true_time(reading))
        };
        self.all().iter().filter(fits).map(move |clock| clock.true_time(reading))
    }

    /// The earliest true time of the first reading, and the latest of the second.
    fn span(&self, (first, second): (UnixMs, UnixMs)) -> Option<(UnixMs, UnixMs)> {
        let moments = |reading, memory| self.moments(reading, memory);
        // A reading that no clock has shown is from one that has jumped just before.
        let earliest = moments(first, 0).min().or_else(|| moments(first, MEMORY_MS).min());
        earliest.zip(moments(second, 0).max().or_else(|| moments(second, MEMORY_MS).max()))
    }

    /// Whether `delay` can have passed between two readings, in truth or by any clock.
    pub fn may_have_passed(&self, delay: u64, readings: (UnixMs, UnixMs)) -> bool {
        let Some((earliest, latest)) = self.span(readings) else { return false };
        // If clocks showed them only in the wrong order, either may be remembered, so every way to place them must do.
        if earliest > latest + SKEW_MS {
            let gaps = |from: UnixMs| {
                let later = self.moments(readings.1, MEMORY_MS).filter(move |to| to + SKEW_MS >= from);
                later.map(move |to| to.saturating_sub(from))
            };
            return self
                .moments(readings.0, MEMORY_MS)
                .flat_map(gaps)
                .min()
                .is_some_and(|least| delay < least);
        }
        let shown_at = |it: &WallClock| it.true_time(readings.0 + delay).max(it.from).max(earliest);
        earliest + delay <= latest + SKEW_MS
            || self.all().iter().any(|it| shown_at(it) <= it.until.min(latest + SKEW_MS))
    }

    /// Whether the second reading can in truth have come no later than `delay` after the first.
    pub fn may_be_within(&self, delay: u64, (first, second): (UnixMs, UnixMs)) -> bool {
        self.span((second, first)).is_some_and(|(second, first)| second <= first + delay)
    }

    /// How far clocks were apart between two readings, or shortly before. It is 0 if all were right.
    pub fn spread(&self, readings: (UnixMs, UnixMs)) -> u64 {
        let Some((earliest, latest)) = self.span(readings) else { return 0 };
        let is_near = |it: &&WallClock| it.from <= latest && earliest <= it.until.saturating_add(MEMORY_MS);
        let errors = || self.all().iter().filter(is_near).map(|it| it.error_ms);
        errors().max().zip(errors().min()).map_or(0, |(most, least)| most.abs_diff(least))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The only clock is so far ahead until 10,000, and then so far.
    fn jumping(before: i64, after: i64) -> Clocks {
        Clocks(vec![
            WallClock { error_ms: before, from: 0, until: 10_000 },
            WallClock { error_ms: after, from: 10_000, until: 90_000 },
        ])
    }

    /// A held timer goes by a monotonic clock, and its events' stamps by the wall clock.
    #[test]
    fn a_delay_has_passed_in_truth_although_the_clock_was_set_back() {
        let clocks = jumping(485, 0);
        assert!(clocks.may_have_passed(2_000, (9_485, 11_000)));
        assert!(!clocks.may_have_passed(2_000, (9_485, 10_700)));
        assert!(!jumping(0, 0).may_have_passed(2_000, (9_485, 11_000)));
    }

    /// In a doubt a node goes by the time on which clocks last agreed, even if all have jumped since.
    #[test]
    fn a_reading_that_no_clock_has_shown_is_placed_by_one_that_jumped_just_before() {
        let clocks = jumping(0, 60_000);
        assert_eq!(clocks.span((9_000, 15_000)), Some((9_000, 15_000)));
        assert_eq!(clocks.span((9_000, 15_001)), None);
    }

    #[test]
    fn a_reading_that_would_be_out_of_order_is_from_a_remembered_clock_and_counts_by_the_true_time() {
        let ahead_until = |until| Clocks(vec![WallClock::RIGHT, WallClock { error_ms: 928, from: 0, until }]);
        // In truth 466 ms lie between them.
        let readings = (20_776, 20_314);
        assert!(ahead_until(17_192).may_have_passed(198, readings));
        assert!(!ahead_until(17_192).may_have_passed(466, readings));
        let mut either = ahead_until(17_192);
        either.add(WallClock { error_ms: -486, from: 0, until: 17_192 });
        assert!(!either.may_have_passed(198, readings), "only 24 ms may have passed");
        assert!(!ahead_until(10_000).may_have_passed(198, readings));
        assert!(!Clocks::default().may_have_passed(198, readings));
    }
}
