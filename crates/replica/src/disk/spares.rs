//! The memory of the write buffers, which is used again and again.
//!
//! The kernel takes up to 10 ms to hand over a huge page, so a buffer in fresh memory holds up the store's thread
//! a hundred times. Two whole buffers take turns, and a small one stands in while both are in use.

use std::sync::Arc;

use parking_lot::Mutex;

use super::buffer::Buffer;
use super::layers::SharedBuffer;
use super::tuning::Budget;

pub struct Spares {
    whole_bytes: usize,
    /// One can be used again if no snapshot holds it by then.
    retired: Arc<Mutex<Vec<Arc<SharedBuffer>>>>,
}

impl Spares {
    pub fn new(whole_bytes: usize) -> Self {
        Self { whole_bytes, retired: Arc::default() }
    }

    /// A function with which any thread can free the buffers that are not in use.
    pub fn dropper(&self) -> impl Fn() + Send + use<> {
        let retired = self.retired.clone();
        move || {
            let buffers = std::mem::take(&mut *retired.lock());
            drop(buffers);
        }
    }

    pub fn small_bytes(&self) -> usize {
        (self.whole_bytes as f64 * Budget::SMALL_BUFFER_SHARE) as usize
    }

    /// An empty buffer to join those in use, and what it held before, for another thread to drop.
    pub fn take(&mut self, in_use: &[Arc<SharedBuffer>]) -> (Buffer, Option<impl Send + use<>>) {
        let whole_in_use = in_use.iter().filter(|buffer| self.is_whole(buffer)).count();
        let bytes = if whole_in_use < Budget::WHOLE_BUFFERS { self.whole_bytes } else { self.small_bytes() };
        let mut retired = self.retired.lock();
        let at = retired.iter().position(|buffer| buffer.read().capacity() == bytes);
        let spare = at.and_then(|at| Arc::into_inner(retired.remove(at)));
        match spare.map(|spare| spare.into_inner().recycle()) {
            Some((empty, rest)) => (empty, Some(rest)),
            None => (Buffer::with_capacity(bytes), None),
        }
    }

    /// Drops a second small buffer, which only a flush can have called for.
    pub fn keep(&mut self, buffer: Arc<SharedBuffer>, in_use: &[Arc<SharedBuffer>]) {
        let mut retired = self.retired.lock();
        if self.is_whole(&buffer) || in_use.iter().chain(&*retired).all(|other| self.is_whole(other)) {
            retired.push(buffer);
        }
    }

    fn is_whole(&self, buffer: &SharedBuffer) -> bool {
        buffer.read().capacity() == self.whole_bytes
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const WHOLE_BYTES: usize = 8_000;

    #[test]
    fn a_dropped_spare_is_freed_and_made_anew() {
        let mut spares = Spares::new(WHOLE_BYTES);
        let buffer = Arc::new(SharedBuffer::new(spares.take(&[]).0));
        let spare = Arc::downgrade(&buffer);
        spares.keep(buffer, &[]);
        assert_eq!(spare.strong_count(), 1);
        spares.dropper()();
        assert_eq!((spare.strong_count(), spares.take(&[]).0.capacity()), (0, WHOLE_BYTES));
    }

    proptest! {
        #[test]
        fn the_budget_holds_and_its_three_buffers_are_made_once(starts in vec(any::<bool>(), 0..100), most in 1..6usize) {
            let (mut spares, mut in_use, mut made) = (Spares::new(WHOLE_BYTES), Vec::new(), 0);
            for is_start in starts {
                if is_start && in_use.len() < most {
                    let (empty, rest) = spares.take(&in_use);
                    made += usize::from(rest.is_none());
                    in_use.insert(0, Arc::new(SharedBuffer::new(empty)));
                } else if let Some(oldest) = in_use.pop() {
                    spares.keep(oldest, &in_use);
                }
                let bytes: usize = in_use.iter().chain(&*spares.retired.lock()).map(|it| it.read().capacity()).sum();
                let small = most.saturating_sub(Budget::WHOLE_BUFFERS);
                prop_assert!(bytes <= Budget::WHOLE_BUFFERS * WHOLE_BYTES + small * spares.small_bytes());
            }
            prop_assert!(made <= most || most > Budget::BUFFERS);
        }
    }
}
