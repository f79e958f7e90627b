//! Compiles sources a few at a time, and remembers the latest, since many programs share one source.

use std::sync::Arc;

use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::program::Code;
use tidewell_model::{ApiError, CodeHash, Name};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::turns::{Turns, wait_for_turn};

/// Compiles that may run at once. Others wait their turn.
const COMPILES: usize = 4;
const COMPILES_OF_A_SPACE: usize = 2;
const REMEMBERED_BYTES: u64 = 48 << 20;
const ENTRY_BYTES: usize = 512;

/// The space of the deployer's token, or `None` for an admin, and the source. Tenants share no entry,
/// or the speed of a deploy would tell one what another runs.
pub type Key = (Option<Name>, CodeHash);

pub struct Compiler {
    turns: Arc<Semaphore>,
    spaces: Turns,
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
        Self {
            turns: Arc::new(Semaphore::new(COMPILES)),
            spaces: Turns::new(COMPILES_OF_A_SPACE),
            remembered,
        }
    }

    pub async fn turn(&self, space: &Name) -> Result<[OwnedSemaphorePermit; 2], ApiError> {
        const BUSY: &str = "the node is busy compiling other sources";
        Ok([self.spaces.take(space, BUSY).await?, wait_for_turn(&self.turns, BUSY).await?])
    }
}
