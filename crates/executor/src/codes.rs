//! Code by its hash, shared by the thread's spaces. A space asks only for hashes that its own
//! programs name, so sharing shows it nothing of another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use tidewell_model::program::Code;
use tidewell_model::{CodeHash, HashMap};

use crate::ids::SpaceId;
use crate::loader::Asked;
use crate::size::Size;

/// A thread's dealings with the library, which keeps releases' code.
#[derive(Default)]
pub struct Library {
    /// What has been asked for, and the loads that wait for it.
    pub waiting: BTreeMap<CodeHash, Vec<(SpaceId, Asked)>>,
    /// Why the library has not given what the spare one is now asked for.
    pub refusals: BTreeMap<CodeHash, tidewell_model::ApiError>,
    /// The code of the releases in force. `None` before the first map.
    pub in_force: Option<BTreeSet<CodeHash>>,
}

/// Two generations: what has not been used for a whole generation is dropped.
pub struct Codes {
    young: HashMap<CodeHash, Arc<Code>>,
    old: HashMap<CodeHash, Arc<Code>>,
    /// What has been dropped, but may still be held by a job.
    dropped: HashMap<CodeHash, Weak<Code>>,
    young_bytes: usize,
    old_bytes: usize,
    generation_bytes: usize,
}

impl Codes {
    pub fn new(max_bytes: usize) -> Self {
        let (young, old, dropped) = Default::default();
        Self { young, old, dropped, young_bytes: 0, old_bytes: 0, generation_bytes: max_bytes / 2 }
    }

    pub fn bytes(&self) -> usize {
        self.young_bytes + self.old_bytes
    }

    pub fn get(&mut self, hash: &CodeHash) -> Option<Arc<Code>> {
        if let Some(code) = self.young.get(hash) {
            return Some(code.clone());
        }
        let Some(code) = self.old.remove(hash) else {
            return self.dropped.get(hash)?.upgrade();
        };
        self.old_bytes -= code.size();
        self.insert(code.clone());
        Some(code)
    }

    pub fn insert(&mut self, code: Arc<Code>) {
        if self.young_bytes >= self.generation_bytes {
            self.dropped.extend(self.old.drain().map(|(hash, code)| (hash, Arc::downgrade(&code))));
            self.dropped.retain(|_, code| code.strong_count() > 0);
            self.old = std::mem::take(&mut self.young);
            self.old_bytes = std::mem::take(&mut self.young_bytes);
        }
        self.young_bytes += code.size();
        if let Some(replaced) = self.young.insert(code.hash, code) {
            self.young_bytes -= replaced.size();
        }
    }
}
