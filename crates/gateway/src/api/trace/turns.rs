//! A trace has every node read all its notes. So users' traces take turns, and no space gets many places in their line.

use std::time::Duration;

use tidewell_model::{ApiError, ErrorCode, Name};
use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

const BETWEEN_TURNS: Duration = Duration::from_millis(50);
/// Spaces share these by their hashes.
const LINES: usize = 32;
const PLACES_IN_A_LINE: usize = 2;

pub struct Turns {
    lines: [Semaphore; LINES],
    last: Mutex<Option<Instant>>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { lines: std::array::from_fn(|_| Semaphore::new(PLACES_IN_A_LINE)), last: Mutex::default() }
    }
}

impl Turns {
    pub async fn wait(&self, space: &Name) -> Result<SemaphorePermit<'_>, ApiError> {
        let place = self.lines[space.space_hash() as usize % LINES].try_acquire();
        let place = place
            .map_err(|_| ApiError::new(ErrorCode::Overloaded, "too many traces are being made at once"))?;
        let mut last = self.last.lock().await;
        if let Some(last) = *last {
            sleep_until(last + BETWEEN_TURNS).await;
        }
        *last = Some(Instant::now());
        Ok(place)
    }
}
