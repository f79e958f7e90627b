//! The one place where a node reads the time.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use tidewell_model::{Millis, Now, UnixMs};

/// A machine's clock counts as right while it is no further than this from the others'.
pub(crate) const TOLERANCE: i64 = 1_000;

/// A clock's *origin* is what it would have shown at this node's start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    started: Instant,
    /// The least and the greatest origin that other machines vouch for.
    origins: &'static [AtomicI64; 2],
    /// That of the only other machine that has been heard.
    rival: &'static AtomicI64,
}

impl Clock {
    pub fn start() -> Self {
        Self {
            started: Instant::now(),
            origins: Box::leak(Box::new([0.into(), i64::MAX.into()])),
            rival: Box::leak(Box::new(i64::MAX.into())),
        }
    }

    pub fn elapsed(self) -> Duration {
        self.started.elapsed()
    }

    /// The machine's own clock, however wrong.
    pub fn own_wall() -> UnixMs {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as UnixMs
    }

    /// Takes the origins of other machines' clocks. It goes by the median of those and its own.
    pub fn set_others(self, mut origins: Vec<i64>) {
        origins.sort_unstable();
        let (least, greatest) = match (origins.len() / 2).checked_sub(1) {
            Some(outliers) => (origins[outliers], origins[origins.len() - 1 - outliers]),
            None => (0, i64::MAX),
        };
        self.origins[0].store(least, Relaxed);
        self.origins[1].store(greatest, Relaxed);
        self.rival.store(if let [only] = origins[..] { only } else { i64::MAX }, Relaxed);
    }

    /// How far `now` may be ahead. Of two clocks that differ, either may be the right one.
    pub fn doubt(self, now: Now) -> Millis {
        let ahead = (now.wall as i64 - now.mono as i64).saturating_sub(self.rival.load(Relaxed));
        if ahead > TOLERANCE { ahead as Millis } else { 0 }
    }

    pub fn now(self) -> Now {
        let mono = self.started.elapsed().as_millis() as u64;
        let own = Self::own_wall() as i64 - mono as i64;
        let nearest = own.max(self.origins[0].load(Relaxed)).min(self.origins[1].load(Relaxed));
        let origin = if (own - nearest).abs() <= TOLERANCE { own } else { nearest };
        Now { mono, wall: mono.saturating_add_signed(origin) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000;

    /// By how many hours a node corrects its machine's time and doubts it, if the other machines' differ by these.
    fn judge(others: &[i64]) -> [i64; 2] {
        let (clock, own) = (Clock::start(), Clock::own_wall() as i64);
        clock.set_others(others.iter().map(|hours| own + hours * HOUR).collect());
        let now = clock.now();
        [now.wall as i64 - own, clock.doubt(now) as i64].map(|span| (span + HOUR / 2).div_euclid(HOUR))
    }

    #[test]
    fn a_node_goes_by_the_median_of_the_clocks() {
        assert_eq!([judge(&[5, 5]), judge(&[-5, -5, -5]), judge(&[0, 5, 5, 5])], [[5, 0], [-5, 0], [5, 0]]);
        for others in [&[][..], &[5], &[0, 5], &[-5, 5], &[0, 5, 5], &[0, 0, 5, 5]] {
            assert_eq!(judge(others), [0, 0], "{others:?}");
        }
    }

    #[test]
    fn one_other_clock_that_is_behind_is_not_adopted_but_raises_a_doubt() {
        assert_eq!(judge(&[-5]), [0, 5]);
    }
}
