//! Finds out whether limits that go on refusing are still needed.
//!
//! The wait for a distant executor looks like a queue, and a limit that cannot shorten it would never end. But that
//! leaves the lane finishing less than it can. So when it does, the wait is excused, which lets more in. A queue then
//! grows at once, and the excuse is withdrawn.

use tidewell_model::Millis;

use super::settings::SETTINGS;

/// A trial that fails has cost a moment's delay, so the rest after one doubles, up to this many times.
const MOST_DOUBLINGS: u32 = 4;

#[derive(Debug, Default)]
pub struct Trial {
    /// The part of each wait that counts as no delay, for as long as anything is limited.
    pub excused: Millis,
    /// A flood's whole queue fits into a long excuse, so that ends no overload while much is refused.
    pub is_in_doubt: bool,
    failures: u32,
    rests_until: Millis,
    pub period: Period,
    /// Events a millisecond: in the last period, and the most since a trial last failed.
    last_pace: f32,
    best_pace: f32,
}

#[derive(Debug, Default)]
pub struct Period {
    began_at: Millis,
    longest_delay: Millis,
    pub finished: u64,
    pub refused: u64,
}

impl Trial {
    /// Ends an interval, in which events waited for `delay`.
    pub fn update(&mut self, now: Millis, delay: Millis, is_limited: bool) {
        let next = Period { began_at: now, ..Period::default() };
        if !is_limited {
            return *self = Self { period: next, ..Self::default() };
        }
        if self.excused > 0 && delay > self.excused + (SETTINGS.target / 5).max(self.excused / 8) {
            self.rests_until = now + (SETTINGS.release << self.failures.min(MOST_DOUBLINGS));
            (self.excused, self.best_pace, self.failures) = (0, 0.0, self.failures + 1);
        }
        self.period.longest_delay = self.period.longest_delay.max(delay);
        if now < self.period.began_at + SETTINGS.trial_period {
            return;
        }
        let Period { began_at, longest_delay, finished, refused } = std::mem::replace(&mut self.period, next);
        let pace = finished as f32 / (now - began_at) as f32;
        let has_slack = pace.max(self.last_pace) < 0.9 * self.best_pace;
        if has_slack
            && self.excused == 0
            && now >= self.rests_until
            && longest_delay <= SETTINGS.longest_excuse
        {
            self.excused = longest_delay;
        }
        self.is_in_doubt = self.excused > SETTINGS.long_delay && 8 * refused > finished;
        (self.last_pace, self.best_pace) = (pace, self.best_pace.max(pace));
    }
}
