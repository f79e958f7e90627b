//! Reading a space's due requests into their [windows](super::windows), and how many of them may be in memory.

use tidewell_model::{Millis, Name, limits};

use super::{Outbound, SpaceRequests, State};
use crate::format::rows::RequestKey;
use crate::problem::Result;
use crate::rules::Edit;
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;
use crate::{Context, Due};

/// Half of it is more than the highest limit lets through in a tick.
const WINDOW: usize = 256;
/// So many requests in memory make all of a shard's windows narrow.
pub(super) const CROWD: usize = 8_192;
const NARROW_WINDOW: usize = 32;
/// So many make those of their space the least, which takes hundreds of full queues.
const OWN_CROWD: usize = 16_384;
const LEAST_WINDOW: usize = 2;
/// At so many, a space's cursor waits. That takes tens of thousands of hosts or limits.
const MOST_OF_A_SPACE: usize = 65_536;
/// Requests that wait for their hosts outside their limits' windows. One space gets half, which is twice the widest limit.
const MOST_PASSED: usize = 4 * limits::REQUEST_COUNTS as usize;

impl SpaceRequests {
    /// The size of each of its windows, while the shard has so many requests in memory.
    pub(super) fn room(&self, of_shard: usize) -> usize {
        match (self.windows.total_size(), of_shard) {
            (OWN_CROWD.., _) => LEAST_WINDOW,
            (_, CROWD..) => NARROW_WINDOW,
            _ => WINDOW,
        }
    }

    pub(super) fn is_full(&self) -> bool {
        self.windows.total_size() >= MOST_OF_A_SPACE
    }

    /// One that dozes falls due like any row on the disk.
    fn has_in_hand(&self, key: RequestKey) -> bool {
        self.all.get(&key).is_some_and(|(_, state)| !matches!(state, State::Dozing(_)))
    }

    /// No row lies before this, if none lies between the cursor and `next`.
    fn floor_below(&self, next: RequestKey) -> Option<RequestKey> {
        let first = self.all.keys().next().map_or(next, |&first| first.min(next));
        (!self.windows.has_left_any_behind()).then_some(first)
    }
}

impl Outbound {
    /// Whether a request that passes its limit may leave its window.
    pub(super) fn has_room_to_pass(&mut self, space: &Name) -> bool {
        self.of(space).all.len() + self.passed < MOST_PASSED
    }

    /// Takes the rows of a reading that began at `start`.
    fn offer(&mut self, space: &Name, found: Vec<Due>, start: RequestKey) {
        let count = self.count;
        let room = self.of(space).room(count);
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
        let next_in = self.refill(context, space).and_then(|()| self.move_cursor(context, space));
        let requests = self.outbound.of(space);
        let next_in = match next_in {
            Some(_) if requests.windows.next_refill().is_some() => Some(0),
            Some(next_in) => next_in,
            None => Some(RETRY_AFTER),
        };
        if requests.all.is_empty() && !requests.windows.has_left_any_behind() {
            self.outbound.spaces.remove(space);
        }
        self.outbound.agenda.set(space, next_in.map(|wait| context.now.mono + wait));
    }

    /// `None` if its edit fails.
    fn refill(&mut self, context: &mut Context<'_>, space: &Name) -> Option<()> {
        let Some(start) = self.outbound.of(space).windows.begin_refill() else { return Some(()) };
        let (found, end) = self.with_requests_of(context, space, |requests, edit| {
            edit.requests()
                .find_requests_left_behind(start..requests.cursor, &|key| requests.has_in_hand(key))
        })?;
        self.outbound.offer(space, found, start);
        self.outbound.of(space).windows.end_refill(start, end);
        Some(())
    }

    /// Gives how soon to go on, if there is another row. `None` if its edit fails.
    fn move_cursor(&mut self, context: &mut Context<'_>, space: &Name) -> Option<Option<Millis>> {
        if self.outbound.of(space).is_full() {
            return Some(Some(RETRY_AFTER));
        }
        let due = self.with_requests_of(context, space, |requests, edit| {
            let due = edit.requests().find_due_requests(requests.cursor, &|key| requests.has_in_hand(key))?;
            let floor = requests.floor_below(due.first.unwrap_or(due.cursor));
            floor.into_iter().for_each(|floor| edit.requests().raise_request_floor(floor));
            Ok(due)
        })?;
        let start = std::mem::replace(&mut self.outbound.of(space).cursor, due.cursor);
        self.outbound.offer(space, due.requests, start);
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
