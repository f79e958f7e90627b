//! Slows writes gradually while compaction is behind.
//!
//! A backlog shrinks only when a compaction ends, which may take half a minute. At full speed the writes would use up their
//! room at once, and then stand still until that end. So they get a pace at which the room would last as long again as the
//! backlog has. A short backlog then slows nothing, and a long one never quite stops them.

use std::time::{Duration, Instant};

const LEAST_AGE: Duration = Duration::from_millis(250);
/// For one batch. With next to no room, it is the engine's memory that stops the writes.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Compaction works without rests, and write-back will have to wait for it.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// When it arose, or last shrank.
    pub since: Instant,
    /// What write-back may add first.
    pub room_bytes: u64,
}

#[derive(Default)]
pub struct Throttle {
    /// The start of a backlog, and when the writes during it will have been made up for.
    rested_at: Option<(Instant, Instant)>,
}

impl Throttle {
    pub fn charge(&mut self, now: Instant, bytes: usize, backlog: Option<Backlog>, room_in_memory: f64) {
        self.rested_at = backlog.map(|backlog| {
            let share = bytes as f64 / (backlog.room_bytes as f64 + room_in_memory).max(1.0);
            let pause = (now - backlog.since + LEAST_AGE).mul_f64(share).min(LONGEST_PAUSE);
            (backlog.since, now + (self.pause_at(now, backlog) + pause).min(2 * LONGEST_PAUSE))
        });
    }

    /// How long writes should now wait.
    pub fn pause(&self, backlog: Backlog) -> Duration {
        self.pause_at(Instant::now(), backlog)
    }

    fn pause_at(&self, now: Instant, backlog: Backlog) -> Duration {
        self.rested_at.filter(|(since, _)| *since == backlog.since).map_or(Duration::ZERO, |(_, at)| at - now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The megabytes that a writer of 100 a second gets rid of in each second of a backlog.
    fn taken(room_mb: u64, seconds: usize) -> Vec<u64> {
        let (mut throttle, mut now) = (Throttle::default(), Instant::now());
        let mut backlog = Backlog { since: now, room_bytes: room_mb * 1_000_000 };
        let mut step = || {
            now += Duration::from_millis(10);
            let writes = throttle.pause_at(now, backlog) < Duration::from_millis(100);
            if writes {
                backlog.room_bytes -= 1_000_000;
                throttle.charge(now, 1_000_000, Some(backlog), 0.0);
            }
            u64::from(writes)
        };
        Vec::from_iter((0..seconds).map(|_| (0..100).map(|_| step()).sum()))
    }

    #[test]
    fn a_short_backlog_slows_nothing_and_a_long_one_stops_nothing() {
        let seconds = taken(1_000, 30);
        assert_eq!(seconds[..4], [100; 4]);
        assert!(seconds.iter().all(|&it| it > 0) && seconds[29] < 10, "{seconds:?}");
    }
}
