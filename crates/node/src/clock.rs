//! The one place where a node reads the time.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::RwLock;
use tidewell_model::{Doubt, Millis, Now};

/// A machine's clock counts as right while it is no further than this from the others'.
const TOLERANCE: u64 = 1_000;

/// What a wall clock would have shown at this node's start. It stays the same while that clock runs evenly.
pub(crate) type Origin = i64;

pub(crate) fn agree(one: Origin, other: Origin) -> bool {
    one.abs_diff(other) <= TOLERANCE
}

/// The machine's own clocks, however wrong.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    pub mono: Millis,
    pub own: Origin,
}

/// What the comparison with other machines has found.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Verdict {
    /// It holds for as long as the machine's clock keeps this origin.
    pub own: Origin,
    pub likeliest: Origin,
    pub earliest: Origin,
    pub latest: Origin,
}

impl Reading {
    /// There is no verdict where there is no other machine.
    pub fn judged_by(self, verdict: Option<Verdict>) -> Now {
        let Self { mono, own } = self;
        let (origin, earliest, latest) = match verdict {
            // Either the wall clock has gone wrong, or the monotonic one stood still, as in a suspend.
            Some(it) if !agree(it.own, own) => (it.likeliest, it.earliest.min(own), it.latest.max(own)),
            Some(it) if it.earliest < it.latest || !agree(it.likeliest, own) => {
                (it.likeliest, it.earliest, it.latest)
            }
            _ => (own, own, own),
        };
        let doubt = Doubt { earlier: origin.abs_diff(earliest), later: origin.abs_diff(latest) };
        Now { mono, wall: mono.saturating_add_signed(origin), doubt }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    started: Instant,
    verdict: &'static RwLock<Option<Verdict>>,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now(), verdict: Box::leak(Box::default()) }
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
                return Reading { mono, own: wall.as_millis() as i64 - mono as i64 };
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
}
