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

    /// As a space must see it that has `own` bytes. They count a quarter more, so it always leaves some room to the others.
    pub(crate) fn used(&self, own: usize) -> usize {
        self.used.load(Relaxed) + own / 4
    }

    pub(crate) fn replace(&self, before: usize, after: usize) {
        if before != after {
            self.used.fetch_add(after.wrapping_sub(before), Relaxed);
        }
    }
}
