//! Compiles sources a few at a time, and remembers the latest, since many programs share one source.

use std::sync::Arc;
use std::time::Duration;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::program::Code;
use tidewell_model::{ApiError, CodeHash, ErrorCode, Name};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::calls::PATIENCE;

/// Compiles that may run at once. Others wait their turn.
const COMPILES: usize = 4;
const REMEMBERED_BYTES: u64 = 48 << 20;
const ENTRY_BYTES: usize = 512;

/// The space of the deployer's token, or `None` for an admin, and the source. Tenants share no entry,
/// or the speed of a deploy would tell one what another runs.
pub type Key = (Option<Name>, CodeHash);

pub struct Compiler {
    turns: Arc<Semaphore>,
    pub remembered: Cache<Key, Arc<Code>, ByBytes>,
}

#[derive(Clone)]
pub struct ByBytes;

impl Weighter<Key, Arc<Code>> for ByBytes {
    fn weight(&self, _: &Key, code: &Arc<Code>) -> u64 {
        (ENTRY_BYTES + code.source.len() + code.javascript.len() + code.source_map.len()) as u64
    }
}

impl Compiler {
    pub fn new() -> Self {
        let remembered = Cache::with_weighter(1_000, REMEMBERED_BYTES, ByBytes);
        Self { turns: Arc::new(Semaphore::new(COMPILES)), remembered }
    }

    pub async fn turn(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        let turn = tokio::time::timeout(Duration::from_millis(PATIENCE), self.turns.clone().acquire_owned());
        let busy = || ApiError::new(ErrorCode::Overloaded, "the node is busy compiling other sources");
        turn.await.ok().and_then(Result::ok).ok_or_else(busy)
    }
}
