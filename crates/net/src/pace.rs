//! Spaces out a busy node's writes.
//!
//! A write costs both ends a system call and wakes a few threads, whatever it carries. A node that wrote each
//! message at once would spend all its spare CPU on that, and its threads would queue for cores. So while a
//! node sends many messages, each connection writes once in a millisecond or two. A quiet node never waits.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Each of these adds a millisecond between writes. A store sends as many for about 2,000 events a second.
const MESSAGES_PER_S_PER_TICK: f64 = 15_000.0;
const MAX_TICKS: u64 = 2;
const WINDOW: Duration = Duration::from_millis(20);

pub struct Pace {
    since: Instant,
    sent_before: u64,
    ticks: u64,
}

impl Pace {
    pub fn new(node_sent: u64) -> Self {
        Self { since: Instant::now(), sent_before: node_sent, ticks: 0 }
    }

    /// Follows each write. `node_sent` counts the messages of all connections.
    pub async fn rest(&mut self, node_sent: u64) {
        let now = Instant::now();
        if let Some(whole_ticks) = self.measure(now, node_sent).checked_sub(1) {
            // The runtime rounds this up to its next millisecond, so connections wake together.
            sleep_until(now + Duration::from_millis(whole_ticks)).await;
        }
    }

    fn measure(&mut self, now: Instant, node_sent: u64) -> u64 {
        let elapsed = now - self.since;
        if elapsed >= WINDOW {
            let rate = (node_sent - self.sent_before) as f64 / elapsed.as_secs_f64();
            let ticks = MAX_TICKS.min((rate / MESSAGES_PER_S_PER_TICK) as u64);
            *self = Self { since: now, sent_before: node_sent, ticks };
        }
        self.ticks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_is_busy_now_waits() {
        let mut pace = Pace::new(0);
        let start = pace.since;
        assert_eq!(pace.measure(start + WINDOW, 10), 0);
        assert_eq!(pace.measure(start + 2 * WINDOW, 10_000), MAX_TICKS);
        assert_eq!(pace.measure(start + 2 * WINDOW, 10_001), MAX_TICKS);
        assert_eq!(pace.measure(start + 10 * WINDOW, 10_002), 0);
    }
}
