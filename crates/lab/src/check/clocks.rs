//! What nodes' wall clocks can have shown. A clock that is set back makes a later event look earlier, so two
//! readings alone order nothing.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewell_model::UnixMs;

/// Two clocks that count as right may differ by this much.
const SKEW_MS: u64 = 250;
/// A comparison of clocks that began during a silence, and the next one, are over by then.
const DOUBT_AFTER_SILENCE_MS: u64 = 5_000;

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
pub struct Clocks {
    known: Vec<WallClock>,
    doubts: Vec<RangeInclusive<UnixMs>>,
}

impl Clocks {
    pub fn add(&mut self, clock: WallClock) {
        self.known.push(clock);
    }

    pub fn add_silence(&mut self, from: UnixMs, until: UnixMs) {
        self.doubts.push(from..=until + DOUBT_AFTER_SILENCE_MS);
    }

    /// `None` if no leader had cause to doubt this time.
    pub fn end_of_doubt(&self, time: UnixMs) -> Option<UnixMs> {
        // They come in order, and one may run into the next.
        let extend =
            |end: Option<UnixMs>, span: &RangeInclusive<UnixMs>| match span.contains(&end.unwrap_or(time)) {
                true => Some(*span.end()),
                false => end,
            };
        self.doubts.iter().fold(None, extend)
    }

    /// Whether any clock can have shown `time`, or more, between the moments of two readings.
    pub fn may_have_shown(&self, time: UnixMs, (first, second): (UnixMs, UnixMs)) -> bool {
        let clocks = if self.known.is_empty() { &[WallClock::RIGHT] } else { &self.known[..] };
        let moments = |reading| {
            let fits = move |it: &&WallClock| (it.from..=it.until).contains(&it.true_time(reading));
            clocks.iter().filter(fits).map(move |clock| clock.true_time(reading))
        };
        let Some((earliest, latest)) = moments(first).min().zip(moments(second).max()) else { return false };
        clocks
            .iter()
            .any(|it| it.true_time(time).max(it.from).max(earliest) <= it.until.min(latest + SKEW_MS))
    }
}
