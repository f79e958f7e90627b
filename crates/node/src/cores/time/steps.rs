//! Signs that earlier stamps were too early, by so little that their witnesses let them pass: the node's own time steps
//! forward, or another machine's clock falls back. Either follows a short suspend that a clock has missed.
//! A step is no such sign as far as it only makes up a lag that the stamps have recorded themselves.

use tidewell_model::time::{Origin, Shortfall};
use tidewell_model::{Doubt, Millis};

#[derive(Clone, Copy, Debug)]
pub(super) struct Steps {
    pub shortfall: Shortfall,
    /// The earliest origin that a stamp has had since the last step, with the lag that it recorded.
    lowest: Origin,
    /// Until then, a slow clock may have made stamps without a lag, and this node has not seen it fall back.
    has_seen_agreement: bool,
}

impl Steps {
    pub fn new(origin: Origin) -> Self {
        Self { shortfall: Shortfall::default(), lowest: origin, has_seen_agreement: false }
    }

    /// Once stamps go by that origin, and have that lag.
    pub fn at(self, origin: Origin, lag: Millis, is_sure: bool, mono: Millis) -> Self {
        let has_seen_agreement = self.has_seen_agreement || is_sure && lag == 0;
        let recorded = if has_seen_agreement { lag.min(Doubt::SLACK) } else { 0 };
        let step = origin - self.lowest;
        let lowest = if step > Doubt::JITTER as Origin {
            origin
        } else {
            self.lowest.min(origin + recorded as Origin)
        };
        Self { lowest, has_seen_agreement, ..self }.after(step, mono)
    }

    pub fn after(self, step: i64, mono: Millis) -> Self {
        let is_small = |step: &Millis| (Doubt::JITTER + 1..=Doubt::TOLERANCE).contains(step);
        let Some(step) = Millis::try_from(step).ok().filter(is_small) else { return self };
        let (until, by) = (mono.saturating_add_signed(self.lowest), self.shortfall.by + step);
        Self { shortfall: Shortfall { until, by: by.min(Doubt::TOLERANCE) }, ..self }
    }
}
