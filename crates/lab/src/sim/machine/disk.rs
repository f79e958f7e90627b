//! A simulated store's disk.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_replica::memory::{MemoryEngine, MemoryLog};

/// Clones are handles to the same disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub log: MemoryLog,
    pub engine: MemoryEngine,
    pub map: Arc<Mutex<Vec<u8>>>,
}

impl Disk {
    pub fn crash(&self, rng: &mut impl Rng) {
        // The system may have written out what nobody had asked it to yet.
        if let Some(&token) = self.log.unsynced_tokens().choose(rng).filter(|_| rng.random()) {
            self.log.sync(token);
        }
        if rng.random_ratio(1, 4) {
            self.engine.flush();
        }
        self.log.crash();
        self.engine.crash();
    }

    /// What a snapshot of the block device would hold.
    pub fn copy(&self, rng: &mut impl Rng) -> Self {
        let copy = self.duplicate();
        copy.crash(rng);
        copy
    }

    /// A separate disk with the contents of one that is not in use.
    pub fn duplicate(&self) -> Self {
        let map = Arc::new(Mutex::new(self.map.lock().clone()));
        Self { log: self.log.duplicate(), engine: self.engine.duplicate(), map }
    }
}
