//! Keeps a monotonic clock that runs fast from timing delays. In a doubt nobody knows which pace is right, so moments
//! go by the slowest clock that is heard.

use tidewell_model::Millis;
use tidewell_model::time::Moment;

/// A greater gain between two answers comes of the other's suspend, and not of a pace.
const GREATEST_STEP: Millis = 1_000;

/// How far moments are held behind the monotonic clock. They stand still for that, and never go back.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Lag {
    pub ms: Millis,
    reached: Millis,
}

/// An answer from which on the paces of two clocks are compared.
#[derive(Clone, Copy)]
pub(super) struct Start {
    given: Moment,
    /// When it came, less the lag.
    came: Millis,
}

impl Lag {
    pub fn moment_at(self, mono: Millis) -> Millis {
        mono.saturating_sub(self.ms).max(self.reached.min(mono))
    }

    /// Adds what this clock has surely gained on one whose answer has come `now`. Returns the start for its next.
    pub fn compare(&mut self, start: Option<Start>, (asked, given): (Millis, Moment), now: Millis) -> Start {
        if let Some(start) = start
            && let Some(passed) = given.since(start.given)
        {
            let gain = asked.saturating_sub(self.ms + start.came + passed);
            if gain <= GREATEST_STEP {
                *self = Self { ms: self.ms + gain, reached: self.moment_at(now) };
                return start;
            }
        }
        Start { given, came: now - self.ms }
    }
}
