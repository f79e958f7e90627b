//! Two stamps of one process are as far apart as their events, unless its time has stepped forward between them. That
//! happens when a slow clock is outvoted or set right, and would cut a delay short.

use tidewell_model::time::{EvenRun, Origin};
use tidewell_model::{Doubt, Millis, UnixMs};

#[derive(Clone, Copy, Debug)]
pub(super) struct Pace {
    /// The time just after the last step.
    since: UnixMs,
    /// The earliest origin that a stamp has had since then.
    lowest: Origin,
}

impl Pace {
    pub fn new(origin: Origin) -> Self {
        Self { since: 0, lowest: origin }
    }

    /// Once stamps go by that origin.
    pub fn at(self, origin: Origin, mono: Millis) -> Self {
        match origin - self.lowest > Doubt::JITTER as Origin {
            true => Self { since: mono.saturating_add_signed(origin), lowest: origin },
            false => Self { lowest: self.lowest.min(origin), ..self },
        }
    }

    pub fn even_run(self, origin: Origin, mono: Millis) -> EvenRun {
        let Self { since, lowest } = self.at(origin, mono);
        EvenRun { since, gain: origin.abs_diff(lowest) }
    }
}
