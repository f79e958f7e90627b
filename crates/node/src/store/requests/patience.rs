//! How long an attempt is waited for. The timeout is the request's, while its connection serves many.

use std::time::Duration;

use tidewell_model::{Millis, limits};
use tokio::time::{Instant, timeout_at};

use super::connections::Silence;

const LONGEST_ATTEMPT: Duration = Duration::from_millis(limits::REQUEST_ATTEMPT_MS);
const TOO_LONG: &str = "the attempt has taken too long";

pub struct Patience {
    began: Instant,
    /// Before this, nobody was listening.
    listens_since: Instant,
    timeout: Duration,
    silence: Silence,
}

impl Patience {
    pub fn new(silence: &Silence, timeout: Millis) -> Self {
        let (began, timeout) = (Instant::now(), Duration::from_millis(timeout));
        Self { began, listens_since: began, timeout, silence: silence.clone() }
    }

    /// Waits for something other than the server, which is not read meanwhile.
    pub async fn stand_by<T>(&mut self, other: impl Future<Output = T>) -> Result<T, String> {
        let outcome = timeout_at(self.began + LONGEST_ATTEMPT, other).await;
        self.listens_since = Instant::now();
        outcome
            .ok()
            .filter(|_| self.listens_since < self.began + LONGEST_ATTEMPT)
            .ok_or_else(|| TOO_LONG.into())
    }

    /// Waits for a part of the attempt, or says why no longer.
    pub async fn wait_for<T>(&self, part: impl Future<Output = T>) -> Result<T, String> {
        let (mut part, end) = (std::pin::pin!(part), self.began + LONGEST_ATTEMPT);
        let cause = loop {
            let deadline = self.end_of_silence().min(end);
            match timeout_at(deadline, &mut part).await {
                Ok(outcome) => return Ok(outcome),
                Err(_) if deadline == end => break TOO_LONG.into(),
                Err(_) if self.end_of_silence() <= deadline => {
                    let timeout = self.timeout.as_millis();
                    break format!("the server was silent for {timeout} ms, the request's `timeoutMs`");
                }
                Err(_) => {}
            }
        };
        Err(cause)
    }

    fn end_of_silence(&self) -> Instant {
        self.silence.since().max(self.listens_since) + self.timeout
    }
}
