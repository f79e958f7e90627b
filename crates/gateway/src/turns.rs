//! Lets each space have only so much of something at once, so that its excess waits behind itself.

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::{ApiError, ErrorCode, Name};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Spaces are spread over this many shares.
const SHARES: usize = 1024;

pub struct Turns(Vec<Arc<Semaphore>>);

impl Turns {
    pub fn new(for_each_space: usize) -> Self {
        Self((0..SHARES).map(|_| Arc::new(Semaphore::new(for_each_space))).collect())
    }

    pub async fn take(&self, space: &Name, refusal: &str) -> Result<OwnedSemaphorePermit, ApiError> {
        wait_for_turn(&self.0[space.space_hash() as usize % SHARES], refusal).await
    }
}

pub async fn wait_for_turn(turns: &Arc<Semaphore>, refusal: &str) -> Result<OwnedSemaphorePermit, ApiError> {
    let turn = tokio::time::timeout(LONGEST_WAIT, turns.clone().acquire_owned());
    turn.await.ok().and_then(Result::ok).ok_or_else(|| ApiError::new(ErrorCode::Overloaded, refusal))
}
