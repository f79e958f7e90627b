//! Signs that earlier stamps were too early, by so little that their witnesses let them pass: the node's own time steps
//! forward, or another machine's clock falls back. Either follows a short suspend that a clock has missed.

use tidewell_model::time::{Origin, Shortfall};
use tidewell_model::{Doubt, Millis};

#[derive(Clone, Copy, Debug)]
pub(super) struct Steps {
    pub shortfall: Shortfall,
    /// The earliest origin that a stamp has had since the last step.
    lowest: Origin,
}

impl Steps {
    pub fn new(origin: Origin) -> Self {
        Self { shortfall: Shortfall::default(), lowest: origin }
    }

    /// Once stamps go by that origin.
    pub fn at(self, origin: Origin, mono: Millis) -> Self {
        let step = origin - self.lowest;
        let lowest = if step > Doubt::JITTER as Origin { origin } else { self.lowest.min(origin) };
        Self { lowest, ..self }.after(step, mono)
    }

    pub fn after(self, step: i64, mono: Millis) -> Self {
        let is_small = |step: &Millis| (Doubt::JITTER + 1..=Doubt::TOLERANCE).contains(step);
        let Some(step) = Millis::try_from(step).ok().filter(is_small) else { return self };
        let (until, by) = (mono.saturating_add_signed(self.lowest), self.shortfall.by + step);
        Self { shortfall: Shortfall { until, by: by.min(Doubt::TOLERANCE) }, ..self }
    }
}
