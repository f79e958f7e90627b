//! The line in which one space's topics wait to call the cluster.

use std::pin::pin;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

const READS_AT_ONCE: usize = 16;
/// They take up no reader, and their answers are small.
const SUBSCRIPTIONS_AT_ONCE: usize = 32;

pub struct CallLine {
    turns: Semaphore,
    answered_at: Mutex<Option<Instant>>,
}

impl CallLine {
    fn new(at_once: usize) -> Self {
        Self { turns: Semaphore::new(at_once), answered_at: Mutex::default() }
    }

    /// `None` once `limit` has passed. That is put off for as long as the calls ahead get answers, since the
    /// space is then within reach, however long the line.
    pub async fn take_turn(&self, limit: &mut Instant) -> Option<SemaphorePermit<'_>> {
        let (came, first_limit, mut turn) = (Instant::now(), *limit, pin!(self.turns.acquire()));
        loop {
            let turn = timeout_at(*limit, turn.as_mut()).await;
            *limit = first_limit + self.answered_at.lock().unwrap_or(came).saturating_duration_since(came);
            match turn {
                Ok(turn) => return turn.ok(),
                Err(_) if *limit <= Instant::now() => return None,
                Err(_) => {}
            }
        }
    }

    pub fn on_answer(&self) {
        *self.answered_at.lock() = Some(Instant::now());
    }
}

pub struct Lines {
    pub for_subscribing: CallLine,
    pub for_store: CallLine,
    /// Reads of derived values, which may have to wait for an executor and its loads.
    pub for_derived: CallLine,
}

impl Default for Lines {
    fn default() -> Self {
        Self {
            for_subscribing: CallLine::new(SUBSCRIPTIONS_AT_ONCE),
            for_store: CallLine::new(READS_AT_ONCE),
            for_derived: CallLine::new(READS_AT_ONCE),
        }
    }
}
