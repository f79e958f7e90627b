//! How long a caller's answers take. While they are all late, as on a saturated machine, retries would only add to that.

use crate::Millis;

/// Longer answers count as this long, and what was learnt longer ago is forgotten.
const HORIZON: Millis = 2_000;
const LATE_AFTER: Millis = 4;

/// A moving average that falls faster than it rises, so that one slow node delays no call to the others.
#[derive(Debug, Default)]
pub(super) struct RoundTrip {
    average: Millis,
    learnt_at: Millis,
}

impl RoundTrip {
    /// An answer that may have been held on purpose says only how short the way is.
    pub fn learn(&mut self, now: Millis, took: Millis, may_be_held: bool) {
        let average = self.at(now);
        self.average = match took.min(HORIZON) {
            took if took < average => (3 * average + took) / 4,
            _ if may_be_held => return,
            took => (7 * average + took) / 8,
        };
        self.learnt_at = now;
    }

    fn at(&self, now: Millis) -> Millis {
        if now < self.learnt_at + HORIZON { self.average } else { 0 }
    }

    pub fn lateness(&self, now: Millis) -> Millis {
        LATE_AFTER * self.at(now)
    }
}
