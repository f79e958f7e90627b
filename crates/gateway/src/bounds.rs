//! One bound on what clients may keep at a node for as long as they like: watches, and what waits on WebSockets.
//!
//! It lies apart from the node's budget, or idle clients could take what accepted work needs to finish. Each use may have all
//! that the others leave, and a part in any case.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::Semaphore;

const LEAST_BYTES: usize = 160 << 20;
const SURE_PARTS: usize = 8;

#[derive(Clone, Copy, Debug)]
pub enum Use {
    Watches,
    Queries,
    Sockets,
}

#[derive(Debug)]
struct Shared {
    bytes: usize,
    /// By [`Use`].
    of_hubs: [AtomicUsize; 2],
    for_sockets: Arc<Semaphore>,
}

/// As one use sees them.
#[derive(Clone, Debug)]
pub struct Bounds {
    shared: Arc<Shared>,
    own: Use,
}

impl Bounds {
    /// For the watches of a node with this `--memory`.
    pub fn beside(memory_bytes: usize) -> Self {
        let bytes = LEAST_BYTES.max(memory_bytes / 2);
        let shared = Shared { bytes, of_hubs: Default::default(), for_sockets: Semaphore::new(bytes).into() };
        Self { shared: shared.into(), own: Use::Watches }
    }

    pub fn shared_with(&self, own: Use) -> Self {
        Self { shared: self.shared.clone(), own }
    }

    /// A hub says what it takes now.
    pub fn note(&self, bytes: usize) {
        self.shared.of_hubs[self.own as usize].store(bytes, Relaxed);
    }

    /// Sockets take permits instead.
    pub fn for_sockets(&self) -> &Arc<Semaphore> {
        &self.shared.for_sockets
    }

    fn used(&self) -> [usize; 3] {
        let Shared { bytes, of_hubs: [watches, queries], for_sockets } = &*self.shared;
        [watches.load(Relaxed), queries.load(Relaxed), bytes - for_sockets.available_permits()]
    }

    pub fn of_all(&self) -> usize {
        let (bytes, used) = (self.shared.bytes, self.used());
        let of_others = used.iter().sum::<usize>() - used[self.own as usize];
        bytes.saturating_sub(of_others).max(bytes / SURE_PARTS)
    }

    pub fn of_space(&self) -> usize {
        self.shared.bytes / 4
    }

    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.used()[self.own as usize] + bytes <= self.of_all()
    }

    /// New watchers are refused from the bounds on, so that those who are there can still grow by a quarter of the whole.
    pub fn bytes_left(&self, of_space: usize, of_all: usize) -> usize {
        let for_space = (self.of_space() + self.of_space() / 4).saturating_sub(of_space);
        for_space.min((self.of_all() + self.shared.bytes / 4).saturating_sub(of_all))
    }
}

impl Default for Bounds {
    fn default() -> Self {
        Self::beside(1 << 30)
    }
}
