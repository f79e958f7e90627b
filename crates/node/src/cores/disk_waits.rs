//! Calls that wait for the disk, so that their lane need not. See `journal/waiting-for-the-disk.md`.
//!
//! A call's first reads are tried from memory alone. One that fails has asked the kernel for its block, and is tried again
//! a moment later. To the leader the call is only late, as any message may be.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use tidewell_model::near::IfQuick;
use tidewell_model::request::Request;
use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::{HashMap, Message, Millis, Name, NodeId, SpaceHash, mark};

/// While all is in memory, trying would only double the reads. So then one call in this many is tried.
const SAMPLE: u32 = 16;
/// After a miss, all are for this long.
const WARY_FOR: Millis = 10_000;
pub(super) const RETRY_AFTER: Millis = 1;
/// After this the lane reads the disk itself, as it does if too many calls wait.
const LONGEST_WAIT: Millis = 100;
const MOST_CALLS: usize = 4_096;
/// Some file systems cannot tell what is in memory. If the first wait is in vain, none follows for this long.
const OFF_FOR: Millis = 600_000;
/// Rows can also leave the memory as fast as they come. A line that has waited in vain does not wait again for this long.
const EXCUSED_FOR: Millis = 10 * LONGEST_WAIT;

/// The calls that keep their order.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Line {
    Clients(SpaceHash),
    Holder(SpaceHash),
    EffectsFrom(NodeId),
}

impl Line {
    fn of(from: NodeId, space: &Name, request: &Request) -> Self {
        match request {
            Request::Deliver(_) => Self::EffectsFrom(from),
            _ if request.lease().is_some() => Self::Holder(space.space_hash()),
            _ => Self::Clients(space.space_hash()),
        }
    }
}

struct Waiting {
    from: NodeId,
    call: Message,
    line: Line,
    since: Millis,
    lacks_rows: bool,
}

#[derive(Default)]
pub(super) struct DiskWaits {
    /// Oldest first.
    calls: VecDeque<Waiting>,
    lengths: HashMap<Line, usize>,
    excused_until: HashMap<Line, Millis>,
    untried: u32,
    wary_until: Millis,
    off_until: Millis,
    retry_at: Millis,
    has_paid: bool,
    /// The calls that have waited for rows of their own, since this was last taken.
    pub count: u64,
}

impl DiskWaits {
    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    /// `is_in_memory` tries the call's first reads.
    pub fn lacks_rows(&mut self, now: Millis, is_in_memory: impl FnOnce() -> bool) -> bool {
        self.untried = if now < self.wary_until { 0 } else { (self.untried + 1) % SAMPLE };
        let lacks_rows = self.untried == 0 && now >= self.off_until && !is_in_memory();
        if lacks_rows {
            self.wary_until = now + WARY_FOR;
        }
        lacks_rows
    }

    /// Gives the message back if it need not wait.
    pub fn offer(
        &mut self,
        now: Millis,
        (from, call): (NodeId, Message),
        is_in_memory: impl FnOnce(&Name, &Request) -> bool,
    ) -> Option<Message> {
        let Message::Call { space, request, .. } = &call else { return Some(call) };
        let lacks_rows = self.lacks_rows(now, || is_in_memory(space, request));
        if !lacks_rows && self.is_empty() {
            return Some(call);
        }
        let line = Line::of(from, space, request);
        let lacks_rows = lacks_rows && self.excused_until.get(&line).is_none_or(|&until| now >= until);
        if !lacks_rows && !self.lengths.contains_key(&line) {
            return Some(call);
        }
        mark!("a call waits for the disk");
        self.count += u64::from(lacks_rows);
        *self.lengths.entry(line).or_default() += 1;
        self.calls.push_back(Waiting { from, call, line, since: now, lacks_rows });
        None
    }

    /// The calls whose wait is over, in order.
    pub fn take_due(
        &mut self,
        now: Millis,
        mut is_in_memory: impl FnMut(&Name, &Request) -> bool,
    ) -> Vec<(NodeId, Message)> {
        let (mut due, surplus) = (Vec::new(), self.calls.len().saturating_sub(MOST_CALLS));
        if self.is_empty() || now < self.retry_at && surplus == 0 {
            return due;
        }
        self.retry_at = now + RETRY_AFTER;
        self.lengths.clear();
        self.excused_until.retain(|_, until| now < *until);
        for (place, mut waiting) in std::mem::take(&mut self.calls).into_iter().enumerate() {
            if let (true, Message::Call { space, request, .. }) = (waiting.lacks_rows, &waiting.call) {
                waiting.lacks_rows = !is_in_memory(space, request);
                self.has_paid |= !waiting.lacks_rows;
            }
            let is_overdue = now >= waiting.since + LONGEST_WAIT;
            if is_overdue && !self.has_paid {
                self.off_until = now + OFF_FOR;
            }
            if is_overdue && waiting.lacks_rows {
                self.excused_until.insert(waiting.line, now + EXCUSED_FOR);
            }
            let is_free = !waiting.lacks_rows && !self.lengths.contains_key(&waiting.line);
            if is_free || is_overdue || place < surplus || now < self.off_until {
                due.push((waiting.from, waiting.call));
            } else {
                *self.lengths.entry(waiting.line).or_default() += 1;
                self.calls.push_back(waiting);
            }
        }
        due
    }
}

/// Whether all that `read` asks of the view is in memory.
pub(super) fn is_in_memory(view: &dyn View, if_quick: &IfQuick, read: impl FnOnce(&dyn View)) -> bool {
    let hurried = Hurried { view, if_quick, has_missed: false.into() };
    read(&hurried);
    !hurried.has_missed.get()
}

struct Hurried<'a> {
    view: &'a dyn View,
    if_quick: &'a IfQuick,
    has_missed: Cell<bool>,
}

impl Hurried<'_> {
    fn read<T>(&self, mut read: impl FnMut() -> Result<T, ReadError>) -> Result<T, ReadError> {
        let mut result = None;
        (self.if_quick)(&mut || result = read().ok());
        self.has_missed.update(|it| it || result.is_none());
        result.ok_or_else(|| ReadError(String::new()))
    }
}

impl View for Hurried<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.read(|| self.view.get(table, key))
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.read(|| self.view.scan(scan, visit))
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::message::CallId;

    use super::*;

    /// The spaces whose rows are on the disk are named in `cold`.
    struct Lane {
        waits: DiskWaits,
        now: Millis,
        cold: &'static str,
        calls: u64,
        tries: u32,
    }

    fn number_of(message: Message) -> u64 {
        let Message::Call { id, .. } = message else { unreachable!() };
        id.number
    }

    impl Lane {
        /// It has just met its first miss, which waits as call 0 for the space `a`.
        fn wary() -> Self {
            let mut lane = Self { waits: DiskWaits::default(), now: 1, cold: "a", calls: 0, tries: 0 };
            assert!((0..SAMPLE).any(|_| (lane.calls = 0, lane.offer("a")).1.is_none()));
            lane
        }

        fn offer(&mut self, space: &str) -> Option<u64> {
            let (id, space) = (CallId { boot: 1, lane: 0, number: self.calls }, Name::new(space).unwrap());
            self.calls += 1;
            let call = (NodeId(1), Message::Call { id, space, request: Request::Status, issued: None });
            let is_in_memory = |space: &Name, _: &Request| {
                self.tries += 1;
                !self.cold.contains(space.as_str())
            };
            self.waits.offer(self.now, call, is_in_memory).map(number_of)
        }

        fn after(&mut self, time: Millis) -> Vec<u64> {
            self.now += time;
            let due = self.waits.take_due(self.now, |space, _| !self.cold.contains(space.as_str()));
            due.into_iter().map(|(_, call)| number_of(call)).collect()
        }
    }

    #[test]
    fn a_spaces_calls_keep_their_order_while_others_pass() {
        let mut lane = Lane::wary();
        lane.cold = "c";
        assert_eq!(["b", "a", "c", "a"].map(|space| lane.offer(space)), [Some(1), None, None, None]);
        lane.cold = "ac";
        assert_eq!(lane.after(1), [0; 0]);
        lane.cold = "c";
        assert_eq!(lane.after(1), [0, 2, 4]);
        assert_eq!(lane.offer("a"), Some(5));
        assert_eq!((lane.after(LONGEST_WAIT), lane.waits.count), (vec![3], 2));
        lane.cold = "b";
        assert_eq!(lane.offer("b"), None, "waiting has paid before");
    }

    #[test]
    fn a_space_whose_rows_never_stay_in_memory_waits_for_a_tenth_of_the_time_at_most() {
        let mut lane = Lane::wary();
        lane.cold = "c";
        assert_eq!(lane.after(1), [0]);
        let mut waited = 0;
        for _ in 0..10 * (EXCUSED_FOR + LONGEST_WAIT) {
            if !lane.waits.is_empty() || lane.offer("c").is_none() {
                waited += 1;
            }
            lane.after(1);
        }
        assert_eq!(waited, 10 * LONGEST_WAIT);
    }

    #[test]
    fn few_calls_are_tried_once_all_has_been_in_memory_for_a_while() {
        let mut lane = Lane::wary();
        lane.cold = "";
        assert_eq!(lane.after(WARY_FOR), [0]);
        lane.tries = 0;
        (0..10 * SAMPLE).for_each(|_| assert!(lane.offer("a").is_some()));
        assert_eq!(lane.tries, 10);
    }

    #[test]
    fn no_call_waits_on_a_file_system_that_never_has_a_row_in_memory() {
        let mut lane = Lane::wary();
        lane.now += LONGEST_WAIT - 1;
        lane.offer("a");
        assert_eq!(lane.after(1), [0, 1]);
        assert!((0..100).all(|_| lane.offer("a").is_some()));
    }

    #[test]
    fn the_oldest_go_on_when_too_many_wait() {
        let mut lane = Lane::wary();
        (0..MOST_CALLS + 1).for_each(|_| assert_eq!(lane.offer("a"), None));
        assert_eq!(lane.after(0), [0, 1]);
    }
}
