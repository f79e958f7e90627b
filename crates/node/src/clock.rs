//! The one place where a node reads the time.

use std::time::{Duration, Instant, SystemTime};

use parking_lot::RwLock;
use tidewell_model::{Doubt, Millis, Now, Proven};

/// A machine's clock counts as right while it is no further than this from the others'.
const TOLERANCE: u64 = 2 * Doubt::SLACK;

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
    pub bounds: Bounds,
    pub proven: Proven,
    /// When it is outdated, if nothing has replaced it.
    pub lapses_at: Millis,
}

/// Where an origin lies.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Bounds {
    pub earliest: Origin,
    pub latest: Origin,
}

impl Bounds {
    pub fn at(origin: Origin) -> Self {
        Self { earliest: origin, latest: origin }
    }

    pub fn join(self, other: Self) -> Self {
        Self { earliest: self.earliest.min(other.earliest), latest: self.latest.max(other.latest) }
    }

    pub fn width(self) -> Millis {
        self.latest.abs_diff(self.earliest)
    }

    pub fn nearest_to(self, origin: Origin) -> Origin {
        origin.clamp(self.earliest, self.latest)
    }

    pub fn may_agree_with(self, other: Self) -> bool {
        let nearest = self.nearest_to(other.earliest);
        agree(nearest, other.nearest_to(nearest))
    }
}

impl Verdict {
    /// Once time may have passed that the monotonic clock did not count, only the early bound holds.
    pub fn outdated(self, heard: Bounds) -> Self {
        let proven = if self.proven == Proven::Neither { Proven::Neither } else { Proven::Earliest };
        Self { bounds: self.bounds.join(heard), proven, ..self }
    }
}

impl Reading {
    /// There is no verdict where there is no other machine.
    pub fn judged_by(self, verdict: Option<Verdict>) -> Now {
        let Self { mono, own } = self;
        let Verdict { likeliest, bounds, proven, .. } = match verdict {
            Some(it) if agree(it.own, own) && mono <= it.lapses_at => it,
            Some(it) if agree(it.own, own) => it.outdated(it.bounds),
            // Either the wall clock has gone wrong, or the monotonic one stood still, as in a suspend.
            Some(it) => it.outdated(Bounds::at(own)),
            None => return Now { mono, wall: mono.saturating_add_signed(own), doubt: Doubt::NONE },
        };
        let origin = if agree(bounds.earliest, own) && agree(bounds.latest, own) { own } else { likeliest };
        let excess = |apart: i64| (apart.max(0) as Millis).saturating_sub(Doubt::SLACK);
        let (earlier, later) = (excess(origin - bounds.earliest), excess(bounds.latest - origin));
        Now { mono, wall: mono.saturating_add_signed(origin), doubt: Doubt { earlier, later, proven } }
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
