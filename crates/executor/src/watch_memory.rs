//! The memory for watched queries. A node's threads share it, since one space may have nearly all the watches.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A clone is the same budget.
#[derive(Clone, Debug)]
pub struct WatchMemory {
    pub(crate) bytes: usize,
    used: Arc<AtomicUsize>,
}

impl WatchMemory {
    pub fn new(bytes: usize) -> Self {
        Self { bytes, used: Arc::default() }
    }

    /// What a space's watches have grown to beyond four fifths counts only against that space.
    fn within_share(&self, own: usize) -> usize {
        own.min(self.bytes - self.bytes / 5)
    }

    /// As a space must see it that has `own` bytes. They count a quarter more, so it always leaves some to the others.
    pub(crate) fn used(&self, own: usize) -> usize {
        self.used.load(Relaxed) + own - self.within_share(own) + own / 4
    }

    /// Takes all the bytes of one space.
    pub(crate) fn replace(&self, before: usize, after: usize) {
        if before != after {
            self.used.fetch_add(self.within_share(after).wrapping_sub(self.within_share(before)), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_space_whose_watches_grow_after_they_began_leaves_the_others_a_fifth() {
        let budget = WatchMemory::new(1_000);
        budget.replace(0, 700);
        budget.replace(700, 1_000);
        assert_eq!((budget.used(0), budget.used(1_000)), (800, 1_250));
        budget.replace(1_000, 0);
        assert_eq!(budget.used(0), 0);
    }
}
