//! When a store's thread takes in calls.
//!
//! Each round of calls becomes a log entry, and an entry costs three syncs and a dozen writes to sockets,
//! whatever it holds. So a busy store lets calls gather, and this is the one place where they do: all that
//! follows from an entry is a batch already, and is handled and sent at once.

use std::time::{Duration, Instant};

use tidewell_model::wire::{Label, Sealed};

use crate::mailbox::Urgency;

/// Each call a second adds this to the time between rounds: a millisecond at 10,000.
const GAP_PER_CALL_PER_S: Duration = Duration::from_nanos(100);
const MAX_GAP: Duration = Duration::from_millis(4);
const WINDOW: Duration = Duration::from_millis(20);

pub(super) fn urgency_of(message: &Sealed) -> Urgency {
    match message.label {
        Label::Call => Urgency::WhenDue,
        Label::Chore => Urgency::InCompany,
        Label::Replica if tidewell_replica::is_sign_of_life(&message.body) => Urgency::NextTick,
        Label::Beat => Urgency::NextTick,
        _ => Urgency::Now,
    }
}

pub(super) struct Rounds {
    began_at: Instant,
    gap: Duration,
    counting_since: Instant,
    calls: usize,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        Self { began_at: now, gap: Duration::ZERO, counting_since: now, calls: 0 }
    }

    pub fn next_at(&self) -> Instant {
        self.began_at + self.gap
    }

    /// A store follows other leaders' rounds too. Their entries share a sync if the log keeps this far apart.
    pub fn gap_between_syncs(&self, now: Instant) -> Duration {
        if now < self.began_at + WINDOW { self.gap } else { Duration::ZERO }
    }

    pub fn begin(&mut self, now: Instant, calls: usize) {
        self.began_at = now;
        self.calls += calls;
        let elapsed = now - self.counting_since;
        if elapsed >= WINDOW {
            let rate = std::mem::take(&mut self.calls) as f64 / elapsed.as_secs_f64();
            self.gap = GAP_PER_CALL_PER_S.mul_f64(rate).min(MAX_GAP);
            self.counting_since = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_are_kept_apart_only_while_calls_come() {
        let start = Instant::now();
        let mut rounds = Rounds::new(start);
        rounds.begin(start + WINDOW, 100_000);
        assert_eq!(rounds.gap_between_syncs(start + WINDOW), MAX_GAP);
        assert_eq!(rounds.gap_between_syncs(start + 2 * WINDOW), Duration::ZERO);
    }

    #[test]
    fn calls_gather_for_longer_the_more_of_them_come() {
        let start = Instant::now();
        let mut rounds = Rounds::new(start);
        let mut gap_micros = |windows: u32, calls| {
            let now = start + windows * WINDOW;
            rounds.begin(now, calls);
            (rounds.next_at() - now).as_micros()
        };
        assert_eq!(gap_micros(1, 200), 1_000);
        assert_eq!(gap_micros(2, 100_000), MAX_GAP.as_micros());
        assert_eq!(gap_micros(1_000, 1), 0);
    }
}
