//! The one place where a node reads the time.

use std::time::{Duration, Instant, SystemTime};

use tidewell_model::Now;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    started: Instant,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now() }
    }

    pub fn elapsed(self) -> Duration {
        self.started.elapsed()
    }

    pub fn now(self) -> Now {
        let since_1970 = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Now { mono: self.started.elapsed().as_millis() as u64, wall: since_1970.as_millis() as u64 }
    }
}
