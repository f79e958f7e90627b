//! The time for which writers give way to one kind of work, which is renewed after a period.

use tidewell_model::Millis;

/// Of a crowd of shielded jobs, a step looks at so many.
pub(super) const LOOKED_AT: usize = 16;

#[derive(Default)]
pub struct Forbearance {
    /// While it is drawn on, when that was last counted.
    counted_at: Option<Millis>,
    left: Millis,
    renewed_at: Millis,
}

impl Forbearance {
    pub fn spent_at(&self) -> Option<Millis> {
        self.counted_at.map(|at| at + self.left)
    }

    pub(super) fn is_spent(&self, now: Millis) -> bool {
        self.left == 0 && now < self.renewed_at
    }

    /// Ends a draw.
    pub fn settle(&mut self, now: Millis) {
        self.left = self.left.saturating_sub(self.counted_at.take().map_or(0, |at| now - at));
    }

    /// False if nothing is left.
    pub(super) fn draw(&mut self, now: Millis, whole: Millis, period: Millis) -> bool {
        if now >= self.renewed_at {
            (self.left, self.renewed_at) = (whole, now + period);
        }
        self.counted_at = (self.left > 0).then_some(now);
        self.left > 0
    }
}
