//! Spreads write-back and compaction over the time that they have.
//!
//! Both come in bursts, on all copies of a shard at once. At full speed a burst takes cores from requests, and
//! fills the disk's queue ahead of the log's syncs, although nothing needs its result for seconds. So they work
//! in short stints with rests between, and the rests shrink to nothing as the time runs out.

use std::ffi::CStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use rocksdb::compaction_filter::{CompactionFilter, Decision};
use rocksdb::compaction_filter_factory::{CompactionFilterContext, CompactionFilterFactory};

const STINT: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(5);
/// The clock is read once for this much work, in which a row counts for `ROW_BYTES` beside its value.
const BYTES_PER_LOOK: usize = 32 << 10;
const ROW_BYTES: usize = 256;

/// How long to rest after each stint. At first, not at all.
#[derive(Clone, Default)]
pub struct Leisure {
    rest_micros: Arc<AtomicU64>,
}

impl Leisure {
    /// `used` is the share of the time for rests that has gone. From 1 on, there are none.
    pub fn set(&self, used: f64) {
        let rest = LONGEST_REST.mul_f64((1.0 - used).clamp(0.0, 1.0));
        self.rest_micros.store(rest.as_micros() as u64, Relaxed);
    }

    pub fn start_work(&self) -> Stints {
        Stints { leisure: self.clone(), began_at: Instant::now(), bytes: 0 }
    }

    pub fn rest(&self) -> Duration {
        Duration::from_micros(self.rest_micros.load(Relaxed))
    }
}

pub struct Stints {
    leisure: Leisure,
    began_at: Instant,
    bytes: usize,
}

impl Stints {
    /// Follows each row or block, and may sleep.
    pub fn count(&mut self, bytes: usize) {
        self.bytes += ROW_BYTES + bytes;
        if self.bytes < BYTES_PER_LOOK {
            return;
        }
        self.bytes = 0;
        if self.began_at.elapsed() >= STINT {
            std::thread::sleep(self.leisure.rest());
            self.began_at = Instant::now();
        }
    }
}

/// A filter that keeps every row is the one way into a compaction's loop. RocksDB's own limiter wants a
/// rate in bytes, which depends on the machine and cannot be changed from here.
impl CompactionFilterFactory for Leisure {
    type Filter = Stints;

    fn create(&mut self, _: CompactionFilterContext) -> Stints {
        self.start_work()
    }

    fn name(&self) -> &CStr {
        c"leisure"
    }
}

impl CompactionFilter for Stints {
    fn filter(&mut self, _level: u32, _key: &[u8], value: &[u8]) -> Decision {
        self.count(value.len());
        Decision::Keep
    }

    fn name(&self) -> &CStr {
        c"stints"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_shrink_to_nothing_as_the_time_runs_out() {
        let leisure = Leisure::default();
        let rests = [-1.0, 0.5, 1.0, 7.0].map(|used| {
            leisure.set(used);
            leisure.rest()
        });
        assert_eq!(rests, [LONGEST_REST, LONGEST_REST / 2, Duration::ZERO, Duration::ZERO]);
    }

    #[test]
    fn a_stint_that_is_over_is_followed_by_a_rest() {
        let leisure = Leisure::default();
        leisure.set(0.0);
        let mut stints = leisure.start_work();
        std::thread::sleep(STINT);
        let before = Instant::now();
        stints.count(BYTES_PER_LOOK);
        assert!(stints.began_at >= before + LONGEST_REST);
    }
}
