//! Finding the requests that are due, a few at a time.

use std::ops::Range;

use tidewell_model::Millis;
use tidewell_model::outbox::MaybeSecret;

use super::attempts::longest_wait;
use crate::format::rows::{PendingRequest, REQUESTS, RequestKey};
use crate::format::{Span, pair_in};
use crate::problem::Result;
use crate::rules::{Edit, STEP_BYTES};
use crate::{Due, Host, part};

const STEPS_PER_LOOK: usize = 64;
/// A request takes one step, and another for each of this many bytes.
const BYTES_PER_STEP: usize = 4_096;

/// Requests that have fallen due, and where and how soon to look for more.
#[derive(Default)]
pub struct DueRequests {
    pub requests: Vec<Due>,
    /// The first row that has been met, due or not.
    pub first: Option<RequestKey>,
    pub cursor: RequestKey,
    pub next_in: Option<Millis>,
}

impl Edit<'_, part::Requests> {
    /// From `cursor` on, and without those that the leader has in hand.
    pub fn find_due_requests(
        &mut self,
        cursor: RequestKey,
        is_in_hand: &dyn Fn(RequestKey) -> bool,
    ) -> Result<DueRequests> {
        let (cursor, now) = (cursor.max((self.header.cold.http.request_floor, 0)), self.setting.now.wall);
        self.find_requests(cursor..(u64::MAX, u64::MAX), is_in_hand, |key, pending| {
            // If more is left than was ever meant, the time came from a clock that was ahead of this one.
            Some(key.0.saturating_sub(now)).filter(|&left| left <= longest_wait(pending)).unwrap_or(0)
        })
    }

    /// Among rows that have been found due before. Also gives where it has stopped, if that is short of their end.
    pub fn find_requests_left_behind(
        &mut self,
        rows: Range<RequestKey>,
        is_in_hand: &dyn Fn(RequestKey) -> bool,
    ) -> Result<(Vec<Due>, Option<RequestKey>)> {
        let due = self.find_requests(rows, is_in_hand, |_, _| 0)?;
        Ok((due.requests, due.next_in.map(|_| due.cursor)))
    }

    /// No row lies before it.
    pub fn raise_request_floor(&mut self, floor: RequestKey) {
        if self.header.cold.http.requests > 0 && floor.0 > self.header.cold.http.request_floor {
            *self.header.request_floor_mut() = floor.0;
        }
    }

    fn find_requests(
        &mut self,
        rows: Range<RequestKey>,
        is_in_hand: &dyn Fn(RequestKey) -> bool,
        time_left: impl Fn(RequestKey, Option<&PendingRequest>) -> Millis,
    ) -> Result<DueRequests> {
        let (mut due, mut steps) = (DueRequests { cursor: rows.start, ..DueRequests::default() }, 0);
        if self.header.cold.http.requests == 0 || self.header.is_being_deleted() {
            return Ok(due);
        }
        // That is how a new leader learns of them.
        self.has_late_cancels()?;
        let (mut found, mut bytes) = (Vec::new(), 0);
        self.stored.scan(&REQUESTS, &Span::all().from(&rows.start), |key, row| {
            let Some(key) = pair_in(key) else { return Ok(true) };
            if key >= rows.end {
                return Ok(false);
            }
            due.first.get_or_insert(key);
            due.cursor = key;
            bytes += row.len();
            if is_in_hand(key) {
                due.next_in = (bytes >= STEP_BYTES).then_some(0);
                return Ok(due.next_in.is_none());
            }
            let pending = REQUESTS.decode(row).ok();
            let left = time_left(key, pending.as_ref());
            if left > 0 || steps >= STEPS_PER_LOOK {
                due.next_in = Some(left);
                return Ok(false);
            }
            steps += 1 + row.len() / BYTES_PER_STEP;
            found.push((Due::new(key, Host::default(), pending.as_ref()), pending.map(|it| it.request.url)));
            Ok(true)
        })?;
        *self.gathered.read_bytes_mut() += bytes;
        // Whatever is wrong with one is dealt with when it is started.
        let with_host = |(request, url): (Due, Option<MaybeSecret>)| Due {
            host: url.and_then(|url| self.host_of(&url)).unwrap_or_default(),
            ..request
        };
        Ok(DueRequests { requests: found.into_iter().map(with_host).collect(), ..due })
    }
}
