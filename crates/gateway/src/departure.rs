//! How a node takes leave of its clients.
//!
//! First `/readyz` says so, and the node serves on until its balancers have noticed. Then it takes no more connections, and
//! closes each with its next answer. Whatever is still open after that ends with an error that may be retried elsewhere.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_model::ApiError;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::calls::unavailable;

/// Enough for five balancers that each want three failed checks.
const CHECKS: usize = 16;
/// With the last answers, a stop fits the ten seconds that supervisors commonly allow.
const LONGEST_NOTICE: Duration = Duration::from_secs(7);
/// How late a busy balancer may be.
const LATE_CHECK: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Noticed = 1,
    Closing,
    Ending,
}

#[derive(Default)]
pub struct Departure {
    phase: AtomicU8,
    advanced: Notify,
    checks: Mutex<Checks>,
}

#[derive(Default)]
struct Checks {
    /// When `/readyz` was last asked, the oldest first.
    times: VecDeque<Instant>,
    notice_ends: Option<Instant>,
}

pub fn stopping() -> ApiError {
    unavailable("this node is stopping")
}

impl Departure {
    pub fn has_reached(&self, phase: Phase) -> bool {
        self.phase.load(SeqCst) >= phase as u8
    }

    pub fn advance_to(&self, phase: Phase) {
        self.phase.fetch_max(phase as u8, SeqCst);
        self.advanced.notify_waiters();
    }

    pub async fn reaches(&self, phase: Phase) {
        loop {
            let advanced = self.advanced.notified();
            if self.has_reached(phase) {
                return;
            }
            advanced.await;
        }
    }

    /// Only for work that a connection's own task polls. That task is woken at the end, so a request need not register.
    pub async fn unless_ending<T>(&self, work: impl Future<Output = T>) -> Result<T, ApiError> {
        let mut work = pin!(work);
        poll_fn(|context| match work.as_mut().poll(context) {
            Poll::Pending if self.has_reached(Phase::Ending) => Poll::Ready(Err(stopping())),
            progress => progress.map(Ok),
        })
        .await
    }

    /// A balancer's check.
    pub fn check(&self) -> Result<(), ApiError> {
        let times = &mut self.checks.lock().times;
        times.drain(..times.len().saturating_sub(CHECKS - 1));
        times.push_back(Instant::now());
        if self.has_reached(Phase::Noticed) { Err(stopping()) } else { Ok(()) }
    }

    /// Says when the balancers will have noticed. Calling it again changes nothing.
    pub fn give_notice(&self) -> Instant {
        self.advance_to(Phase::Noticed);
        let (mut checks, now) = (self.checks.lock(), Instant::now());
        let ends = now + checks.time_to_notice(now);
        *checks.notice_ends.get_or_insert(ends)
    }
}

impl Checks {
    /// Zero unless the checks are still going on.
    fn time_to_notice(&self, now: Instant) -> Duration {
        let mut gaps = Vec::from_iter(self.times.iter().zip(self.times.iter().skip(1)).map(|(a, b)| *b - *a));
        gaps.sort_unstable();
        // Balancers that check at nearly the same moments make short gaps, and an operator's look a long one.
        let usual = gaps.get(gaps.len() * 3 / 4).copied().unwrap_or_default();
        let goes_on = self.times.back().is_some_and(|&last| now - last <= 3 * usual + LATE_CHECK);
        if goes_on { (usual * CHECKS as u32).min(LONGEST_NOTICE) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    async fn notice_after(gaps_ms: impl IntoIterator<Item = u64>) -> u128 {
        let departure = Departure::default();
        for gap in gaps_ms {
            assert!(departure.check().is_ok());
            sleep(Duration::from_millis(gap)).await;
        }
        let ends = departure.give_notice();
        assert!(departure.check().is_err() && departure.give_notice() == ends);
        (ends - Instant::now()).as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn the_notice_goes_by_the_checks_that_are_still_coming() {
        assert_eq!(notice_after([]).await, 0);
        assert_eq!(notice_after([10]).await, 0, "one look is no balancer");
        assert_eq!(notice_after([100; 40]).await, 1_600);
        assert_eq!(notice_after([2_000; 3]).await, 7_000);
        assert_eq!(notice_after([1, 1, 1_998].repeat(9)).await, 7_000, "three balancers in step");
        assert_eq!(notice_after([50; 20].into_iter().chain([5_000])).await, 0, "a wait for its start");
    }
}
