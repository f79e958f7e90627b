//! The memory for watched queries. A node's threads share it, since one space may have nearly all the watches.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A clone is the same room.
#[derive(Clone, Debug)]
pub struct WatchRoom {
    pub(crate) bytes: usize,
    used: Arc<AtomicUsize>,
}

impl WatchRoom {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, used: Arc::default() }
    }

    pub(crate) fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub(crate) fn replace(&self, before: usize, after: usize) {
        if before != after {
            self.used.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }
}
