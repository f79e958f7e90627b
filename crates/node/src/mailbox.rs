//! The inbox of a thread that drives a core. The thread takes all that has gathered at once, which is
//! where batching across spaces comes from: the busier it is, the larger its batches.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Beyond this, messages are dropped, as the network might have dropped them.
const MAX_BYTES: usize = 128 << 20;

struct Contents<T> {
    items: Vec<T>,
    bytes: usize,
}

pub(crate) struct Mailbox<T> {
    contents: Mutex<Contents<T>>,
    filled: Condvar,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self { contents: Mutex::new(Contents { items: Vec::new(), bytes: 0 }), filled: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    /// For inputs that must not be lost, and whose senders are bounded by other means.
    pub fn put(&self, item: T) {
        self.contents.lock().items.push(item);
        self.filled.notify_one();
    }

    /// Takes the items, which hold about `bytes` beyond their own size, or drops them if it is full.
    pub fn offer(&self, items: impl IntoIterator<Item = T>, bytes: usize) {
        let mut contents = self.contents.lock();
        if contents.bytes + contents.items.len() * size_of::<T>() < MAX_BYTES {
            contents.bytes += bytes;
            contents.items.extend(items);
            drop(contents);
            self.filled.notify_one();
        }
    }

    /// Moves everything into the empty `batch`, waiting up to `patience` for something to come.
    pub fn take(&self, batch: &mut Vec<T>, patience: Duration) {
        let mut contents = self.contents.lock();
        if contents.items.is_empty() && !patience.is_zero() {
            self.filled.wait_for(&mut contents, patience);
        }
        contents.bytes = 0;
        std::mem::swap(&mut contents.items, batch);
    }
}
