//! Reading the requests that are due. Of each queue, only a window is in memory, and the rest waits on the disk.
//!
//! A space's rows lie in the order in which they fall due, whatever their queues. A cursor passes over all of them, so a
//! full window holds up no other queue. For what it leaves behind, a queue keeps only the first key and the last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidewell_model::{Millis, Name};

use super::{Outbound, SpaceRequests, State};
use crate::format::rows::RequestKey;
use crate::problem::Result;
use crate::rules::Edit;
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;
use crate::{Context, Due, Host, LimitName};

/// Half of it is more than the highest limit lets through in a tick.
const WINDOW: usize = 256;
const NARROW_WINDOW: usize = 32;
/// Windows are narrow while the shard has so many requests in memory.
const CROWD: usize = 8_192;

/// The size of a window, beside so many requests.
pub(super) fn room(in_memory: usize) -> usize {
    if in_memory < CROWD { WINDOW } else { NARROW_WINDOW }
}

/// Requests that wait for the same thing. Retries have their own, so that they wait behind no backlog of later requests.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Limit { name: LimitName, of_retries: bool },
    Line { host: Host, is_streamed: bool, of_retries: bool },
}

impl Queue {
    fn of(&Due { host, ref limit, is_streamed, is_retry: of_retries, .. }: &Due) -> Self {
        match limit {
            Some(limit) => Self::Limit { name: limit.0.clone(), of_retries },
            None => Self::Line { host, is_streamed, of_retries },
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Windows {
    sizes: BTreeMap<Queue, usize>,
    /// Where the rows lie that each has left behind.
    behind: BTreeMap<Queue, Range<RequestKey>>,
    /// Those of them that are at least half empty.
    low: BTreeSet<Queue>,
}

fn after((due, seq): RequestKey) -> RequestKey {
    (due, seq + 1)
}

impl Windows {
    fn size(&self, queue: &Queue) -> usize {
        self.sizes.get(queue).copied().unwrap_or(0)
    }

    pub fn total_size(&self) -> usize {
        self.sizes.values().sum()
    }

    pub fn enter(&mut self, due: &Due) {
        *self.sizes.entry(Queue::of(due)).or_default() += 1;
    }

    /// True if its window is to be refilled.
    pub fn leave(&mut self, due: &Due, room: usize) -> bool {
        let queue = Queue::of(due);
        let size = self.size(&queue) - 1;
        _ = if size == 0 { self.sizes.remove(&queue) } else { self.sizes.insert(queue.clone(), size) };
        size <= room / 2 && self.behind.contains_key(&queue) && self.low.insert(queue)
    }

    /// The one that begins first, since a reading from there serves the others too.
    pub fn next_refill(&self) -> Option<&Range<RequestKey>> {
        self.low.iter().map(|queue| &self.behind[queue]).min_by_key(|rows| rows.start)
    }

    /// Whether a row may enter, which a reading has met that began at `start`. If not, it is left behind.
    fn admits(&mut self, due: &Due, start: RequestKey, room: usize) -> bool {
        let (queue, next) = (Queue::of(due), after(due.key));
        let has_room = self.size(&queue) < room;
        let Some(rows) = self.behind.get_mut(&queue) else {
            self.behind.extend((!has_room).then_some((queue, due.key..next)));
            return has_room;
        };
        if !has_room || rows.start < start {
            *rows = rows.start.min(due.key)..rows.end.max(next);
            if !has_room {
                self.low.remove(&queue);
            }
            return false;
        }
        rows.start = rows.start.max(next);
        if rows.is_empty() {
            self.behind.remove(&queue);
            self.low.remove(&queue);
        }
        true
    }

    /// All rows in `read` have been offered. The cursor has yet to come to those from `cursor` on.
    fn end_refill(&mut self, read: Range<RequestKey>, cursor: RequestKey, room: usize) {
        for queue in std::mem::take(&mut self.low) {
            let is_low = self.size(&queue) <= room / 2;
            let rows = self.behind.get_mut(&queue).expect("it is low only with rows behind");
            if read.contains(&rows.start) {
                rows.start = read.end;
            }
            if rows.start >= rows.end.min(cursor) {
                self.behind.remove(&queue);
            } else if is_low {
                self.low.insert(queue);
            }
        }
    }
}

impl SpaceRequests {
    /// One that dozes falls due like any row on the disk.
    fn has_in_hand(&self, key: RequestKey) -> bool {
        self.all.get(&key).is_some_and(|(_, state)| !matches!(state, State::Dozing(_)))
    }

    /// No row lies before this, if none lies between the cursor and it.
    fn floor_below(&self, next: RequestKey) -> Option<RequestKey> {
        let first = self.all.keys().next().map_or(next, |&first| first.min(next));
        self.windows.behind.is_empty().then_some(first)
    }
}

impl Outbound {
    fn offer(&mut self, space: &Name, found: Vec<Due>, start: RequestKey, room: usize) {
        for due in found {
            self.recall(space, due.key);
            if self.of(space).windows.admits(&due, start, room) {
                self.line_up(space, due);
            }
        }
    }
}

impl Shard {
    /// Reads a few of the space's rows.
    pub(super) fn look_for_requests(&mut self, context: &mut Context<'_>, space: &Name) {
        let room = room(self.outbound.count);
        let next_in = self.refill(context, space, room).and_then(|()| self.move_cursor(context, space, room));
        let requests = self.outbound.of(space);
        let next_in = match next_in {
            Some(_) if !requests.windows.low.is_empty() => Some(0),
            Some(next_in) => next_in,
            None => Some(RETRY_AFTER),
        };
        if requests.all.is_empty() && requests.windows.behind.is_empty() {
            self.outbound.spaces.remove(space);
        }
        self.outbound.agenda.set(space, next_in.map(|wait| context.now.mono + wait));
    }

    /// `None` if its edit fails.
    fn refill(&mut self, context: &mut Context<'_>, space: &Name, room: usize) -> Option<()> {
        let requests = self.outbound.of(space);
        let Some(rows) = requests.windows.next_refill() else { return Some(()) };
        let (cursor, rows) = (requests.cursor, rows.start..rows.end.min(requests.cursor));
        let (found, end) = self.with_requests_of(context, space, |requests, edit| {
            edit.requests().find_requests_left_behind(rows.clone(), &|key| requests.has_in_hand(key))
        })?;
        self.outbound.offer(space, found, rows.start, room);
        self.outbound.of(space).windows.end_refill(rows.start..end, cursor, room);
        Some(())
    }

    /// Gives how soon the next row falls due, if there is one. `None` if its edit fails.
    fn move_cursor(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        room: usize,
    ) -> Option<Option<Millis>> {
        let due = self.with_requests_of(context, space, |requests, edit| {
            let due = edit.requests().find_due_requests(requests.cursor, &|key| requests.has_in_hand(key))?;
            let floor = requests.floor_below(due.first.unwrap_or(due.cursor));
            floor.into_iter().for_each(|floor| edit.requests().raise_request_floor(floor));
            Ok(due)
        })?;
        let start = std::mem::replace(&mut self.outbound.of(space).cursor, due.cursor);
        self.outbound.offer(space, due.requests, start, room);
        Some(due.next_in)
    }

    /// For an edit that changes no request.
    fn with_requests_of<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&SpaceRequests, &mut Edit<'_>) -> Result<T>,
    ) -> Option<T> {
        let requests = self.outbound.spaces.remove(space).unwrap_or_default();
        let value = self.chore(context, space, |edit| rule(&requests, edit));
        self.outbound.spaces.insert(space.clone(), requests);
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_keeps_its_size_and_only_the_ends_of_what_it_leaves_behind() {
        let (mut windows, due) = (Windows::default(), |seq| Due::new((7, seq), Host::default(), None));
        for seq in 0..10_000 {
            if windows.admits(&due(seq), (7, seq), WINDOW) {
                windows.enter(&due(seq));
            }
        }
        assert_eq!((windows.total_size(), windows.next_refill()), (WINDOW, None));
        assert!((0..WINDOW as u64 / 2).any(|seq| windows.leave(&due(seq), WINDOW)));
        assert_eq!(windows.next_refill(), Some(&((7, WINDOW as u64)..(7, 10_000))));
    }
}
