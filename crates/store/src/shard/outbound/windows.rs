//! Of each queue of due requests, only a window is in memory, and the rest waits on the disk.
//!
//! A space's rows lie in the order in which they fall due, whatever their queues. A cursor passes over all of them, so a
//! full window holds up no other queue. For what it leaves behind, a queue keeps only the first key and the last.
//! A *refill* reads those rows again, once for all queues whose windows have run low.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::format::rows::RequestKey;
use crate::{Due, Host, LimitName};

/// A refill for no more queues than this turns back for one that begins earlier.
const FEW_RIDERS: usize = 64;

/// Requests that wait for the same thing. Retries have their own, so that they wait behind no backlog of later requests.
/// So do those with a reply under a limit, since they alone wait in a full space.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Limit { name: LimitName, has_reply: bool, of_retries: bool },
    Line { host: Host, is_streamed: bool, of_retries: bool },
}

impl Queue {
    fn of(&Due { host, ref limit, is_streamed, has_reply, is_retry: of_retries, .. }: &Due) -> Self {
        match limit {
            Some(limit) => Self::Limit { name: limit.0.clone(), has_reply, of_retries },
            None => Self::Line { host, is_streamed, of_retries },
        }
    }
}

/// Those of one space. Each call says how much `room` a window has now.
#[derive(Debug, Default)]
pub(super) struct Windows {
    sizes: BTreeMap<Queue, usize>,
    total_size: usize,
    /// Where the rows lie that each has left behind.
    behind: BTreeMap<Queue, Range<RequestKey>>,
    /// Those of them that are at least half empty, and wait for a refill, by their starts.
    low: BTreeSet<(RequestKey, Queue)>,
    /// Those that the refill takes along, by their ends. They all start where it is, so it need not move each.
    riders: BTreeSet<(RequestKey, Queue)>,
    refill_at: RequestKey,
}

impl Windows {
    fn size(&self, queue: &Queue) -> usize {
        self.sizes.get(queue).copied().unwrap_or(0)
    }

    pub fn total_size(&self) -> usize {
        self.total_size
    }

    pub fn has_left_any_behind(&self) -> bool {
        !self.behind.is_empty()
    }

    fn take_rows(&mut self, queue: &Queue) -> Option<Range<RequestKey>> {
        let rows = self.behind.remove(queue)?;
        self.low.remove(&(rows.start, queue.clone()));
        let is_rider = self.riders.remove(&(rows.end, queue.clone()));
        Some(if is_rider { self.refill_at..rows.end } else { rows })
    }

    fn put_rows(&mut self, queue: Queue, rows: Range<RequestKey>, is_low: bool) {
        if !rows.is_empty() {
            self.low.extend(is_low.then(|| (rows.start, queue.clone())));
            self.behind.insert(queue, rows);
        }
    }

    pub fn enter(&mut self, due: &Due) {
        *self.sizes.entry(Queue::of(due)).or_default() += 1;
        self.total_size += 1;
    }

    /// True if its window is to be refilled.
    pub fn leave(&mut self, due: &Due, room: usize) -> bool {
        let queue = Queue::of(due);
        let size = self.size(&queue) - 1;
        self.total_size -= 1;
        _ = if size == 0 { self.sizes.remove(&queue) } else { self.sizes.insert(queue.clone(), size) };
        let rows = if size <= room / 2 { self.take_rows(&queue) } else { None };
        rows.map(|rows| self.put_rows(queue, rows, true)).is_some()
    }

    /// Whether a row may enter, which a reading has met that began at `start`. If not, it is left behind.
    pub fn admits(&mut self, due: &Due, start: RequestKey, room: usize) -> bool {
        let (queue, after) = (Queue::of(due), (due.key.0, due.key.1 + 1));
        let (size, rows) = (self.size(&queue), self.take_rows(&queue).unwrap_or(due.key..after));
        let is_admitted = size < room && rows.start >= start;
        let first = if is_admitted { rows.start.max(after) } else { rows.start.min(due.key) };
        self.put_rows(queue, first..rows.end.max(after), size + usize::from(is_admitted) <= room / 2);
        is_admitted
    }

    /// Whether a refill may yet bring a first attempt that comes before this one under their limit, from its other window.
    pub fn may_bring_one_before(&self, name: &LimitName, has_reply: bool, key: RequestKey) -> bool {
        if self.low.is_empty() && self.riders.is_empty() {
            return false;
        }
        let other = Queue::Limit { name: name.clone(), has_reply: !has_reply, of_retries: false };
        self.behind.get(&other).is_some_and(|rows| match self.riders.contains(&(rows.end, other.clone())) {
            true => self.refill_at < key,
            false => rows.start < key && self.low.contains(&(rows.start, other)),
        })
    }

    /// Where the next reading begins, if a window is low.
    pub fn next_refill(&self) -> Option<RequestKey> {
        let first_low = self.low.first().map(|(start, _)| *start).filter(|_| self.riders.len() <= FEW_RIDERS);
        first_low.into_iter().chain((!self.riders.is_empty()).then_some(self.refill_at)).min()
    }

    /// The same, for a reading that follows.
    pub fn begin_refill(&mut self) -> Option<RequestKey> {
        let start = self.next_refill()?;
        while let Some((_, queue)) = self.riders.first().filter(|_| start != self.refill_at).cloned() {
            let rows = self.take_rows(&queue).expect("a rider has rows");
            self.put_rows(queue, rows, true);
        }
        Some(start)
    }

    /// All rows from `start` to `end` have been offered. Without an end, the cursor has yet to come to all others.
    pub fn end_refill(&mut self, start: RequestKey, end: Option<RequestKey>) {
        let (least, end) = (
            Queue::Limit { name: LimitName::default(), has_reply: false, of_retries: false },
            end.unwrap_or((u64::MAX, 0)),
        );
        for (_, queue) in self.low.extract_if((start, least.clone())..(end, least), |_| true) {
            self.riders.insert((self.behind[&queue].end, queue));
        }
        self.refill_at = end;
        while let Some((_, queue)) = self.riders.first().filter(|(last, _)| *last <= end).cloned() {
            self.take_rows(&queue);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const ROOM: usize = 4;

    /// Requests leave at random, while readings of a few rows each bring others.
    #[test]
    fn windows_keep_their_size_and_give_each_row_once_in_the_order_of_its_queue() {
        for seed in 0..40 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let hosts = Vec::from_iter(
                (0..[1, 3, 20, 200][seed as usize % 4]).map(|it| Host::of(&format!("http://h{it}"))),
            );
            let mut host =
                || hosts[random.random_range(0..hosts.len()).min(random.random_range(0..hosts.len()))];
            let mut disk =
                BTreeMap::from_iter((0..3_000).map(|seq| ((7, seq), Due::new((7, seq), host(), None))));
            let (mut windows, mut held, mut last) = (Windows::default(), Vec::new(), BTreeMap::new());
            let mut cursor = (7, 0);
            while !disk.is_empty() || !held.is_empty() {
                let refill = windows.begin_refill().filter(|_| cursor.1 == 3_000 || random.random());
                assert!(
                    refill.is_some() || cursor.1 < 3_000 || !held.is_empty(),
                    "rows are lost in seed {seed}"
                );
                let (start, bound) = refill.map_or((cursor, (7, 3_000)), |start| (start, cursor));
                let end = (7, start.1 + 16).min(bound);
                for due in Vec::from_iter(disk.range(start..end.max(start)).map(|(_, due)| due.clone())) {
                    if windows.admits(&due, start, ROOM) {
                        windows.enter(&due);
                        assert!(
                            windows.size(&Queue::of(&due)) <= ROOM
                                && last.insert(due.host, due.key) < Some(due.key)
                        );
                        held.extend(disk.remove(&due.key));
                    }
                }
                match refill {
                    Some(_) => windows.end_refill(start, (end < cursor).then_some(end)),
                    None => cursor = end,
                }
                for _ in 0..random.random_range(0..20).min(held.len()) {
                    windows.leave(&held.swap_remove(random.random_range(0..held.len())), ROOM);
                }
            }
        }
    }
}
