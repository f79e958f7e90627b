//! The inbox of a thread that drives a core. The thread takes all that has gathered at once, which is
//! where batching across spaces comes from: the busier it is, the larger its batches.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Only a thread that is stuck lets this much gather.
const MAX_BYTES: usize = 128 << 20;
/// What an inbox takes however full the others are, so that a stuck thread does not cut off the rest.
const OWN_BYTES: usize = 2 << 20;

/// The memory that a node's inboxes share.
#[derive(Clone)]
pub(crate) struct InboxMemory {
    used: Arc<AtomicUsize>,
    size: usize,
}

impl InboxMemory {
    /// For a node with this much `--memory`.
    pub fn within(memory: usize) -> Self {
        Self { used: Arc::default(), size: MAX_BYTES.max(memory / 4) }
    }
}

/// Whether items wake the thread, or wait until it looks for another reason.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    Later,
    UnlessResting,
    Now,
}

impl Urgency {
    pub fn now_if(is_urgent: bool) -> Self {
        if is_urgent { Self::Now } else { Self::Later }
    }
}

struct Contents<T> {
    items: Vec<T>,
    bytes: usize,
    /// The highest of the items', and the least that wakes the thread.
    urgency: Urgency,
    wakes_for: Urgency,
    /// When the first item of each urgency came.
    came_at: [Option<Instant>; 3],
}

pub(crate) struct Mailbox<T> {
    contents: Mutex<Contents<T>>,
    filled: Condvar,
    memory: InboxMemory,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self::sharing(InboxMemory::within(0))
    }
}

impl<T> Mailbox<T> {
    pub fn sharing(memory: InboxMemory) -> Self {
        let contents = Contents {
            items: Vec::new(),
            bytes: 0,
            urgency: Urgency::Later,
            wakes_for: Urgency::Now,
            came_at: [None; 3],
        };
        Self { contents: Mutex::new(contents), filled: Condvar::new(), memory }
    }

    /// For an input that must not be lost, and whose sender is bounded by other means.
    pub fn put(&self, item: T) {
        self.put_all([item], Urgency::Now);
    }

    pub fn put_all(&self, items: impl IntoIterator<Item = T>, urgency: Urgency) {
        self.add(items, 0, urgency, usize::MAX);
    }

    /// Takes the items, which hold about `bytes` beyond their own size, unless it is full.
    pub fn offer(&self, items: impl IntoIterator<Item = T>, bytes: usize, urgency: Urgency) -> bool {
        let has_room = self.memory.used.load(Relaxed) < self.memory.size;
        self.add(items, bytes, urgency, if has_room { MAX_BYTES } else { OWN_BYTES })
    }

    fn add(&self, items: impl IntoIterator<Item = T>, bytes: usize, urgency: Urgency, limit: usize) -> bool {
        let mut contents = self.contents.lock();
        if contents.bytes + size_of_val(&contents.items[..]) >= limit {
            return false;
        }
        contents.bytes += bytes;
        self.memory.used.fetch_add(bytes, Relaxed);
        contents.items.extend(items);
        contents.came_at[urgency as usize].get_or_insert_with(Instant::now);
        let wakes = contents.urgency < contents.wakes_for && contents.wakes_for <= urgency;
        contents.urgency = contents.urgency.max(urgency);
        if wakes {
            drop(contents);
            self.filled.notify_one();
        }
        true
    }

    pub fn would_wake(&self) -> bool {
        self.contents.lock().urgency > Urgency::Later
    }

    /// Moves everything into the empty `batch`, waiting up to `patience` for something urgent to come.
    /// Returns how long ago the thread should have done so.
    pub fn take(&self, batch: &mut Vec<T>, patience: Duration) -> Duration {
        self.take_when(Urgency::UnlessResting, batch, patience)
    }

    pub fn take_after_rest(&self, batch: &mut Vec<T>, rest: Duration) -> Duration {
        self.take_when(Urgency::Now, batch, rest)
    }

    fn take_when(&self, urgency: Urgency, batch: &mut Vec<T>, patience: Duration) -> Duration {
        let (deadline, mut contents) = (Instant::now() + patience, self.contents.lock());
        if contents.urgency < urgency && !patience.is_zero() {
            contents.wakes_for = urgency;
            self.filled.wait_while_until(&mut contents, |it| it.urgency < urgency, deadline);
        }
        if contents.bytes > 0 {
            self.memory.used.fetch_sub(contents.bytes, Relaxed);
        }
        (contents.bytes, contents.urgency) = (0, Urgency::Later);
        std::mem::swap(&mut contents.items, batch);
        let came_at = std::mem::take(&mut contents.came_at);
        came_at.into_iter().skip(urgency as usize).flatten().fold(deadline, Instant::min).elapsed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take(mailbox: &Mailbox<u8>, patience: Duration) -> Vec<u8> {
        let mut batch = Vec::new();
        mailbox.take(&mut batch, patience);
        batch
    }

    #[test]
    fn an_item_that_can_wait_goes_with_the_next_urgent_one_or_when_patience_ends() {
        let (mailbox, start, patience) = (Mailbox::default(), Instant::now(), Duration::from_millis(5));
        mailbox.put_all([1], Urgency::Later);
        assert_eq!(take(&mailbox, patience), [1]);
        assert!(start.elapsed() >= patience);
        mailbox.put_all([2], Urgency::Later);
        std::thread::scope(|scope| {
            let taker = scope.spawn(|| take(&mailbox, Duration::from_secs(600)));
            mailbox.put(3);
            assert_eq!(taker.join().unwrap(), [2, 3]);
        });
    }

    #[test]
    fn only_the_most_urgent_items_end_a_rest() {
        let (mailbox, start, rest, mut batch) =
            (Mailbox::default(), Instant::now(), Duration::from_millis(5), Vec::new());
        mailbox.put_all([1], Urgency::UnlessResting);
        mailbox.take_after_rest(&mut batch, rest);
        assert!(start.elapsed() >= rest && batch.pop() == Some(1));
        mailbox.put_all([2], Urgency::UnlessResting);
        assert_eq!(take(&mailbox, Duration::from_secs(600)), [2]);
        std::thread::scope(|scope| {
            scope.spawn(|| mailbox.take_after_rest(&mut batch, Duration::from_secs(600)));
            mailbox.put_all([3], Urgency::UnlessResting);
            mailbox.put(4);
        });
        assert_eq!(batch, [3, 4]);
    }

    #[test]
    fn many_mailboxes_together_hold_little_more_than_their_room() {
        let memory = InboxMemory::within(1 << 30);
        let mailboxes = [(); 32].map(|()| Mailbox::sharing(memory.clone()));
        let fill =
            |mailbox: &Mailbox<u8>| (0..).take_while(|_| mailbox.offer([1], 1 << 20, Urgency::Now)).count();
        assert_eq!(mailboxes.iter().map(fill).sum::<usize>(), 256 + 30 * 2);
        mailboxes.iter().for_each(|mailbox| drop(take(mailbox, Duration::ZERO)));
        assert_eq!(fill(&mailboxes[31]), 128);
    }

    #[test]
    fn a_full_mailbox_refuses_what_is_offered_and_keeps_what_is_put() {
        let mailbox = Mailbox::default();
        assert!(mailbox.offer([1], MAX_BYTES, Urgency::Now));
        assert!(!mailbox.offer([2], 0, Urgency::Now));
        mailbox.put(3);
        assert_eq!(take(&mailbox, Duration::ZERO), [1, 3]);
        mailbox.offer([4], 0, Urgency::Now);
        assert_eq!(take(&mailbox, Duration::ZERO), [4]);
    }
}
