//! How a space's time is divided between its handlers and its closings, which `space/schedule` describes.

use std::time::Duration;

use tidewell_model::Millis;

use crate::cache::JobId;

#[derive(Default)]
pub struct Pace {
    pub(super) batch_since: Option<Millis>,
    pub(super) closing_since: Option<Millis>,
    pub(super) last_closing: Millis,
    pub(super) closes_after: Option<JobId>,
    pub(super) readers_since: Option<Millis>,
    pub(super) handlers_until: Millis,
    pub(super) spent: Duration,
    pub(super) spent_on_reruns: Duration,
    /// What had been spent at the last look for commits that wait.
    pub(super) spent_at_look: Duration,
    /// The present step is of one of those.
    pub(super) is_rerunning: bool,
    /// It is of a long handler.
    pub(super) is_long_run: bool,
}

impl Pace {
    pub(super) fn let_readers_go_first(&mut self) {
        (self.readers_since, self.handlers_until) = (None, 0);
    }

    pub fn closing_since(&self) -> Option<Millis> {
        self.closing_since
    }

    /// What this closing's runs have taken, apart from those of watched queries.
    pub fn spent(&self) -> Duration {
        self.spent
    }

    pub fn spent_on_reruns(&self) -> Duration {
        self.spent_on_reruns
    }

    /// The newest job when the closing began.
    pub fn closes_after(&self) -> Option<JobId> {
        self.closes_after
    }

    /// Whether handlers have run for `least`, and for as long as the last closing took.
    pub fn is_batch_over(&self, least: Millis, now: Millis) -> bool {
        self.batch_since.is_some_and(|since| now >= since + least.max(self.last_closing))
    }

    /// True once for each such time that the closing spends.
    pub fn is_look_due(&mut self, every: Duration) -> bool {
        let is_due = self.spent >= self.spent_at_look + every;
        if is_due {
            self.spent_at_look = self.spent;
        }
        is_due
    }

    pub fn end_closing(&mut self, budget: Duration, now: Millis) {
        let mut last_closing = self.closing_since.map_or(0, |since| now - since);
        if self.spent >= budget {
            // For the rest of that time nothing waited.
            last_closing = last_closing.min(budget.as_millis() as Millis);
        }
        *self = Self { last_closing, ..Self::default() };
    }
}
