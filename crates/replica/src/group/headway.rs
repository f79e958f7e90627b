//! Whether a copy that is behind gets on, as its leader sees it. The planner replaces one that does not.

use tidewell_model::Millis;

use crate::Config;

/// A copy that has given up more attempts than this gets on only by taking entries.
const MOST_RESTARTS: u8 = 3;

pub(super) struct Headway {
    advanced_at: Millis,
    /// When it first asked for rows or entries in its present attempt to recover.
    asking_since: Option<Millis>,
    restarts: u8,
}

impl Headway {
    pub fn new(now: Millis) -> Self {
        Self { advanced_at: now, asking_since: None, restarts: 0 }
    }

    /// An attempt that gets nothing is given up sooner than this counts it.
    pub fn on_request(&mut self, config: &Config, now: Millis) {
        if now > *self.asking_since.get_or_insert(now) + 2 * config.stall_ms()
            && self.restarts <= MOST_RESTARTS
        {
            self.advanced_at = now;
        }
    }

    pub fn on_new_attempt(&mut self) {
        self.restarts += u8::from(self.asking_since.take().is_some_and(|since| since < self.advanced_at));
    }

    pub fn stuck_for(&self, now: Millis) -> Millis {
        now - self.advanced_at
    }
}
