//! The line in which one space's topics wait to call the cluster.

use std::pin::pin;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

const CALLS_AT_ONCE: usize = 16;

pub struct CallLine {
    turns: Semaphore,
    answered_at: Mutex<Option<Instant>>,
}

impl Default for CallLine {
    fn default() -> Self {
        Self { turns: Semaphore::new(CALLS_AT_ONCE), answered_at: Mutex::default() }
    }
}

impl CallLine {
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

#[derive(Default)]
pub struct Lines {
    pub for_store: CallLine,
    /// Reads of derived values, which may have to wait for an executor and its loads.
    pub for_derived: CallLine,
}
