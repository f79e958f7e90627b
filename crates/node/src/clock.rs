//! The one place where a node reads the time.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use tidewell_model::{Millis, Now};
use tidewell_replica::Clocks;

use crate::cores::time::{Reading, Verdict};

/// What the machine's monotonic clock shows.
pub(crate) fn uptime() -> Millis {
    Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default().as_millis() as Millis
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    line: u32,
    started: Instant,
    verdict: &'static RwLock<Option<Verdict>>,
}

impl Clock {
    pub fn start() -> Self {
        Self { line: rand::random(), started: Instant::now(), verdict: Box::leak(Box::default()) }
    }

    pub fn elapsed(self) -> Duration {
        self.started.elapsed()
    }

    pub fn read(self) -> Reading {
        loop {
            let before = self.elapsed();
            let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            // A pause between the two readings would look like a jump.
            if self.elapsed() - before < Duration::from_millis(50) {
                let mono = before.as_millis() as Millis;
                return Reading { line: self.line, mono, own: wall.as_millis() as i64 - mono as i64 };
            }
        }
    }

    pub fn go_by(self, verdict: Option<Verdict>) {
        *self.verdict.write() = verdict;
    }

    pub fn now(self) -> Now {
        let verdict = *self.verdict.read();
        self.read().judged_by(verdict)
    }

    pub fn for_copies(self) -> Clocks {
        let verdict = *self.verdict.read();
        self.read().for_copies(verdict)
    }
}
