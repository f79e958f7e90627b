//! Spaces out a busy node's writes of single messages.
//!
//! A write costs both ends a system call and wakes a few threads, whatever it carries. A node that wrote each
//! message at once would spend all its spare CPU on that, and its threads would queue for cores. So while a
//! node sends many messages, each connection rests for a millisecond or two after a write. A quiet node never
//! waits, and neither does a [`Batch`](crate::Batch), which has been gathered already.

use std::time::Duration;

use tokio::time::Instant;

/// Each of these adds a step to the rest. A store sends as many for about 2,000 events a second.
const MESSAGES_PER_S_PER_STEP: f64 = 15_000.0;
/// The runtime rounds a rest up to its next millisecond, so connections wake together.
const STEP: Duration = Duration::from_micros(600);
const MAX_STEPS: u32 = 2;
const WINDOW: Duration = Duration::from_millis(20);

pub struct Pace {
    since: Instant,
    sent_before: u64,
    steps: u32,
    written_at: Instant,
}

impl Pace {
    pub fn new(node_sent: u64) -> Self {
        let now = Instant::now();
        Self { since: now, sent_before: node_sent, steps: 0, written_at: now }
    }

    /// `node_sent` counts the messages of all connections.
    pub fn on_write(&mut self, now: Instant, node_sent: u64) {
        self.written_at = now;
        let elapsed = now - self.since;
        if elapsed >= WINDOW {
            let rate = (node_sent - self.sent_before) as f64 / elapsed.as_secs_f64();
            self.steps = MAX_STEPS.min((rate / MESSAGES_PER_S_PER_STEP) as u32);
            (self.since, self.sent_before) = (now, node_sent);
        }
    }

    pub fn rests_until(&self) -> Option<Instant> {
        (self.steps > 0).then(|| self.written_at + self.steps * STEP)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_is_busy_now_waits() {
        let mut pace = Pace::new(0);
        let start = pace.since;
        let mut rest = |windows: u32, node_sent| {
            let now = start + windows * WINDOW;
            pace.on_write(now, node_sent);
            pace.rests_until().map(|until| until - now)
        };
        assert_eq!(rest(1, 10), None);
        assert_eq!(rest(2, 10_000), Some(MAX_STEPS * STEP));
        assert_eq!(rest(2, 10_001), Some(MAX_STEPS * STEP));
        assert_eq!(rest(10, 10_002), None);
    }
}
