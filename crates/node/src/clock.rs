//! The one place where a node reads the time.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use tidewell_model::{Now, UnixMs};

/// A machine's clock counts as right while it is no further than this from the others'.
pub(crate) const TOLERANCE: i64 = 1_000;

/// A clock's *origin* is what it would have shown at this node's start.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    started: Instant,
    /// The least and the greatest origin that other machines vouch for.
    origins: &'static [AtomicI64; 2],
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now(), origins: Box::leak(Box::new([0.into(), i64::MAX.into()])) }
    }

    pub fn elapsed(self) -> Duration {
        self.started.elapsed()
    }

    /// The machine's own clock, however wrong.
    pub fn own_wall() -> UnixMs {
        SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as UnixMs
    }

    pub fn set_origins(self, origins: RangeInclusive<i64>) {
        self.origins[0].store(*origins.start(), Relaxed);
        self.origins[1].store(*origins.end(), Relaxed);
    }

    pub fn now(self) -> Now {
        let mono = self.started.elapsed().as_millis() as u64;
        let own = Self::own_wall() as i64 - mono as i64;
        let nearest = own.max(self.origins[0].load(Relaxed)).min(self.origins[1].load(Relaxed));
        let origin = if (own - nearest).abs() <= TOLERANCE { own } else { nearest };
        Now { mono, wall: mono.saturating_add_signed(origin) }
    }
}
