//! Spaces out a busy node's writes.
//!
//! A write costs both ends a system call and wakes a few threads, whatever it carries. A node that wrote each
//! message at once would spend all its spare CPU on that, and its threads would queue for cores. So while a
//! node sends many messages, each connection writes once a millisecond. A quiet node never waits.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// About what a store sends for 3,000 events a second.
const BUSY_MESSAGES_PER_S: f64 = 20_000.0;
const WINDOW: Duration = Duration::from_millis(20);

pub struct Pace {
    since: Instant,
    sent_before: u64,
    is_busy: bool,
}

impl Pace {
    pub fn new(node_sent: u64) -> Self {
        Self { since: Instant::now(), sent_before: node_sent, is_busy: false }
    }

    /// Follows each write. `node_sent` counts the messages of all connections.
    pub async fn rest(&mut self, node_sent: u64) {
        let now = Instant::now();
        if self.measure(now, node_sent) {
            // The runtime rounds this up to its next millisecond, so all connections wake together.
            sleep_until(now).await;
        }
    }

    fn measure(&mut self, now: Instant, node_sent: u64) -> bool {
        let elapsed = now - self.since;
        if elapsed >= WINDOW {
            let rate = (node_sent - self.sent_before) as f64 / elapsed.as_secs_f64();
            *self = Self { since: now, sent_before: node_sent, is_busy: rate >= BUSY_MESSAGES_PER_S };
        }
        self.is_busy
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_is_busy_now_waits() {
        let mut pace = Pace::new(0);
        let start = pace.since;
        assert!(!pace.measure(start + WINDOW, 10));
        assert!(pace.measure(start + 2 * WINDOW, 10_000));
        assert!(pace.measure(start + 2 * WINDOW, 10_001));
        assert!(!pace.measure(start + 10 * WINDOW, 10_002));
    }
}
