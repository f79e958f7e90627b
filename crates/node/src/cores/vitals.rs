//! What each lane says of itself, and what an executor tells the stores.
//!
//! Beats are answered off the lanes, so long runs cannot cost a lease. Each thread leaves
//! its vitals several times a second, so a dead loop cannot keep one either.

use std::time::Duration;

use tidewell_model::feed::Beat;
use tidewell_model::{BootId, Millis};

/// How often a thread leaves its vitals, and how often while they show next to nothing.
pub const INTERVAL: Duration = Duration::from_millis(100);
const INTERVAL_AT_REST: Duration = Duration::from_millis(500);
const RESTING_PERMILLE: u16 = 10;
const STUCK_AFTER: Millis = 3_000;
/// Probes come several times a second, so a longer gap means that the whole process stood still.
const PAUSE: Millis = 1_000;

/// What a lane has lately done for events and small calls. See [`tidewell_store::Admission::serves`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    #[default]
    None,
    Serves,
    Refuses,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Vitals {
    /// When the thread last came round.
    pub at: Millis,
    /// The share of the time that its rounds take, and the share in which it runs on a core.
    pub busy_permille: u16,
    pub cpu_permille: u16,
    /// The longest that a round has lately taken, from when it was due until its end.
    pub delay: Millis,
    /// See [`super::lane::Lane::queue_wait`].
    pub queue_wait: Millis,
    pub service: Service,
}

impl Vitals {
    /// The next reading. The shares are of the time since the last.
    pub fn next(
        self,
        at: Millis,
        [busy, cpu]: [f32; 2],
        delay: Millis,
        queue_wait: Millis,
        service: Service,
    ) -> Self {
        let smooth = |old: u16, share: f32, weight: f32| {
            ((1.0 - weight) * f32::from(old) + weight * 1e3 * share.min(1.0)) as u16
        };
        let (busy_permille, cpu_permille) =
            (smooth(self.busy_permille, busy, 0.2), smooth(self.cpu_permille, cpu, 0.4));
        Self { at, busy_permille, cpu_permille, delay, queue_wait, service }
    }

    pub fn mean(threads: &[Self], share: fn(&Self) -> u16) -> u16 {
        (threads.iter().map(|it| usize::from(share(it))).sum::<usize>() / threads.len().max(1)) as u16
    }

    /// How long a thread that has just left these may sleep.
    pub fn good_for(&self) -> Duration {
        if self.busy_permille < RESTING_PERMILLE && self.queue_wait == 0 {
            INTERVAL_AT_REST
        } else {
            INTERVAL
        }
    }
}

#[derive(Debug, Default)]
pub struct Watchdog {
    looked_at: Millis,
    awake_since: Millis,
}

impl Watchdog {
    /// Whether one of the threads has stopped while the rest of the process goes on.
    pub fn is_stuck(&mut self, now: Millis, threads: &[Vitals]) -> bool {
        if now > self.looked_at + PAUSE {
            self.awake_since = now;
        }
        self.looked_at = now;
        threads.iter().any(|thread| now > thread.at.max(self.awake_since) + STUCK_AFTER)
    }

    pub fn beat(&mut self, now: Millis, boot: BootId, threads: &[Vitals], stopping: bool) -> Beat {
        Beat {
            boot,
            busy_permille: Vitals::mean(threads, |it| it.busy_permille),
            queue_wait: threads.iter().map(|thread| thread.queue_wait).max().unwrap_or(0),
            draining: self.is_stuck(now, threads) || stopping,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn busy_at(at: Millis) -> Vitals {
        Vitals { at, busy_permille: 1_000, ..Vitals::default() }
    }

    /// Long runs must not cost every lease at once, and a dead loop must not go on renewing them.
    #[test]
    fn a_busy_thread_keeps_its_leases_and_a_dead_one_gives_them_up() {
        let mut watchdog = Watchdog::default();
        for now in (0..60_000).step_by(250) {
            let threads = [busy_at(now), busy_at(now.min(50_000))];
            assert_eq!(watchdog.beat(now, 1, &threads, false).draining, now > 53_000, "at {now}");
        }
    }

    #[test]
    fn a_pause_of_the_whole_process_is_no_stuck_thread() {
        let mut watchdog = Watchdog::default();
        assert!(!watchdog.is_stuck(500, &[busy_at(450)]));
        assert!(!watchdog.is_stuck(60_000, &[busy_at(450)]));
    }
}
