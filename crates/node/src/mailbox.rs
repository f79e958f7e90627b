//! The inbox of a thread that drives a core. The thread takes all that has gathered at once, which is
//! where batching across spaces comes from: the busier it is, the larger its batches.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Beyond this, messages are dropped, as the network might have dropped them.
const MAX_BYTES: usize = 128 << 20;
/// How long an item waits for company. It is then taken when the thread next looks.
const LINGER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    Now,
    /// Does not wake the thread before the time that it has named.
    WhenDue,
    /// Never wakes the thread, and is taken with those, or when it has lingered.
    InCompany,
    /// Never wakes the thread, and is taken with the urgent items.
    NextTick,
}

struct Contents<T> {
    urgent: Vec<T>,
    gathering: Vec<T>,
    /// From when the gathering items are worth a round of their own.
    ripe_at: Option<Instant>,
    bytes: usize,
    /// The thread sleeps although the next items to gather are due.
    awaits_any: bool,
}

impl<T> Contents<T> {
    fn gather(&mut self, item: T, ripe_at: Instant) {
        self.gathering.push(item);
        self.ripe_at = Some(self.ripe_at.map_or(ripe_at, |earlier| earlier.min(ripe_at)));
    }

    fn is_ripe(&self, due: Instant, now: Instant) -> bool {
        self.ripe_at.is_some_and(|ripe_at| ripe_at.max(due) <= now)
    }
}

pub(crate) struct Mailbox<T> {
    contents: Mutex<Contents<T>>,
    filled: Condvar,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let contents = Contents {
            urgent: Vec::new(),
            gathering: Vec::new(),
            ripe_at: None,
            bytes: 0,
            awaits_any: false,
        };
        Self { contents: Mutex::new(contents), filled: Condvar::new() }
    }
}

impl<T> Mailbox<T> {
    /// For inputs that must not be lost, and whose senders are bounded by other means.
    pub fn put(&self, item: T) {
        self.contents.lock().urgent.push(item);
        self.filled.notify_one();
    }

    /// Takes the items, which hold about `bytes` beyond their own size, or drops them if it is full.
    pub fn offer(&self, items: impl IntoIterator<Item = T>, bytes: usize) {
        self.offer_sorted(items.into_iter().map(|item| (Urgency::Now, item)), bytes);
    }

    pub fn offer_sorted(&self, items: impl Iterator<Item = (Urgency, T)>, bytes: usize) {
        let (now, mut contents) = (Instant::now(), self.contents.lock());
        if contents.bytes + (contents.urgent.len() + contents.gathering.len()) * size_of::<T>() >= MAX_BYTES {
            return;
        }
        contents.bytes += bytes;
        let mut wakes = false;
        for (urgency, item) in items {
            wakes |= urgency == Urgency::Now || (urgency == Urgency::WhenDue && contents.awaits_any);
            match urgency {
                Urgency::Now | Urgency::NextTick => contents.urgent.push(item),
                Urgency::WhenDue => contents.gather(item, now),
                Urgency::InCompany => contents.gather(item, now + LINGER),
            }
        }
        drop(contents);
        if wakes {
            self.filled.notify_one();
        }
    }

    /// Moves everything into the empty `batch`, waiting up to `patience` for something to come. For a
    /// mailbox whose items are all urgent.
    pub fn take(&self, batch: &mut Vec<T>, patience: Duration) {
        self.take_sorted(batch, &mut Vec::new(), Instant::now(), patience);
    }

    /// Never waits, and leaves the items that gather.
    pub fn take_urgent(&self, batch: &mut Vec<T>) {
        std::mem::swap(&mut self.contents.lock().urgent, batch);
    }

    /// Like `take`, but the items that are not urgent go into `gathered`, and stay where they are until `due`.
    pub fn take_sorted(&self, urgent: &mut Vec<T>, gathered: &mut Vec<T>, due: Instant, patience: Duration) {
        let mut contents = self.contents.lock();
        // Read under the lock, so that no item that is there has come later.
        let mut now = Instant::now();
        let deadline = now + patience;
        while contents.urgent.is_empty() && !contents.is_ripe(due, now) && now < deadline {
            contents.awaits_any = due <= now;
            self.filled.wait_until(&mut contents, if due <= now { deadline } else { deadline.min(due) });
            now = Instant::now();
        }
        contents.awaits_any = false;
        std::mem::swap(&mut contents.urgent, urgent);
        if contents.is_ripe(due, now) {
            contents.ripe_at = None;
            std::mem::swap(&mut contents.gathering, gathered);
        }
        if contents.gathering.is_empty() {
            contents.bytes = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Duration = Duration::from_secs(600);

    fn take(mailbox: &Mailbox<u8>, due: Instant) -> (Vec<u8>, Vec<u8>) {
        let (mut urgent, mut gathered) = (Vec::new(), Vec::new());
        mailbox.take_sorted(&mut urgent, &mut gathered, due, LONG);
        (urgent, gathered)
    }

    #[test]
    fn urgent_items_pass_those_that_are_not_due() {
        let mailbox = Mailbox::default();
        mailbox
            .offer_sorted([(Urgency::WhenDue, 1), (Urgency::Now, 2), (Urgency::WhenDue, 3)].into_iter(), 0);
        assert_eq!(take(&mailbox, Instant::now() + LONG), (vec![2], vec![]));
        let due = Instant::now() + Duration::from_millis(5);
        assert_eq!(take(&mailbox, due), (vec![], vec![1, 3]));
        assert!(Instant::now() >= due);
    }

    #[test]
    fn an_item_that_comes_after_it_was_due_wakes_the_thread() {
        let mailbox = Mailbox::default();
        std::thread::scope(|scope| {
            let taker = scope.spawn(|| take(&mailbox, Instant::now()));
            while !mailbox.contents.lock().awaits_any {
                std::thread::yield_now();
            }
            mailbox.offer_sorted([(Urgency::WhenDue, 1)].into_iter(), 0);
            assert_eq!(taker.join().unwrap(), (vec![], vec![1]));
        });
    }

    #[test]
    fn an_item_that_wants_company_goes_with_the_next_or_after_a_while() {
        let (mailbox, start) = (Mailbox::default(), Instant::now());
        mailbox.offer_sorted([(Urgency::InCompany, 1)].into_iter(), 0);
        let mut gathered = Vec::new();
        while gathered.is_empty() {
            mailbox.take_sorted(&mut Vec::new(), &mut gathered, start, LINGER / 10);
        }
        assert!(start.elapsed() >= LINGER);
        mailbox.offer_sorted([(Urgency::InCompany, 2), (Urgency::WhenDue, 3)].into_iter(), 0);
        assert_eq!(take(&mailbox, start), (vec![], vec![2, 3]));
    }

    #[test]
    fn items_that_gather_count_toward_the_bound() {
        let mailbox = Mailbox::default();
        mailbox.offer_sorted([(Urgency::WhenDue, 1), (Urgency::Now, 2)].into_iter(), MAX_BYTES);
        take(&mailbox, Instant::now() + LONG);
        mailbox.offer([3], 0);
        assert_eq!(take(&mailbox, Instant::now()), (vec![], vec![1]));
        mailbox.offer([4], 0);
        assert_eq!(take(&mailbox, Instant::now()), (vec![4], vec![]));
    }
}
