//! Cancelling requests: by their keys for programs, and by their ids for operators. One that awaits a reply gets an error.

use tidewell_model::event::EventId;
use tidewell_model::{EventError, EventErrorCode, Name, Seq, Text, limits, mark};

use crate::format::rows::{LateCancel, PendingRequest, REQUEST_KEYS, REQUESTS, RequestKey};
use crate::format::{Span, encoded_size, pair_in};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::{Edit, STEP_BYTES};

/// How far the search for the request with this seq has come.
#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub seq: Seq,
    /// Its row lies at no earlier key.
    pub from: RequestKey,
    pub has_ended: bool,
}

impl Edit<'_, part::Requests> {
    /// For a request that is being added. The retry of a failure takes its key from no later request.
    pub(super) fn take_key(&mut self, place: RequestKey, pending: &PendingRequest) -> Result<()> {
        let Some(key) = &pending.request.policy().key else { return Ok(()) };
        let name = (pending.program.clone(), key.clone());
        if pending.attempt == 1 {
            self.cancel_keyed(&pending.program, key, true)?;
        } else if absent_if_malformed(self.get(&REQUEST_KEYS, &name))?.is_some() {
            return Ok(());
        }
        self.put(&REQUEST_KEYS, &name, &place);
        Ok(())
    }

    /// Has its key follow a request, unless another has taken that.
    pub(super) fn move_key(
        &mut self,
        from: RequestKey,
        to: Option<RequestKey>,
        pending: &PendingRequest,
    ) -> Result<()> {
        let Some(key) = &pending.request.policy().key else { return Ok(()) };
        let name = (pending.program.clone(), key.clone());
        if absent_if_malformed(self.get(&REQUEST_KEYS, &name))?.is_none_or(|place| place == from) {
            self.write(&REQUEST_KEYS, &name, to.as_ref());
        }
        Ok(())
    }

    pub(in crate::rules) fn cancel_by_key(&mut self, program: &Name, key: &Text) -> Result<()> {
        self.cancel_keyed(program, key, false)
    }

    fn cancel_keyed(&mut self, program: &Name, key: &Text, is_replaced: bool) -> Result<()> {
        if self.header.cold.http.requests == 0 {
            return Ok(());
        }
        let name = (program.clone(), key.clone());
        let Some(place) = absent_if_malformed(self.get(&REQUEST_KEYS, &name))? else { return Ok(()) };
        self.delete(&REQUEST_KEYS, &name);
        let since = match self.program(program) {
            Err(Problem::Malformed(_)) => 0,
            row => row?.map_or(Seq::MAX, |row| row.since),
        };
        let cancel = LateCancel { place, since, is_replaced };
        if self.must_leave_cancels() || self.is_cancelling(program)? {
            self.cancel_later(program, cancel);
            return Ok(());
        }
        self.carry_out_cancel(cancel)?;
        // Before version 7 nothing else bounds the replies.
        self.check_size(limits::EDIT_BYTES)
    }

    pub(super) fn carry_out_cancel(
        &mut self,
        LateCancel { place, since, is_replaced }: LateCancel,
    ) -> Result<()> {
        let pending = absent_if_malformed(self.get(&REQUESTS, &place))?;
        *self.gathered.read_bytes_mut() += encoded_size(&pending);
        // A removed program's requests go on, whatever its successor does.
        let Some(pending) = pending.filter(|it| since <= it.queued_at.max(place.1)) else { return Ok(()) };
        mark!("a program cancels a request");
        let message = match is_replaced {
            true => "a later request with its key has replaced the request",
            false => "the program cancelled the request",
        };
        self.withdraw(place, pending, EventError::new(EventErrorCode::Cancelled, message))
    }

    /// Rows go by their dates, so it reads up to a step of them.
    pub fn search_for_request(&self, seq: Seq) -> Result<Search> {
        let earlier = self.setting.search.filter(|it| it.seq == seq).map(|it| it.from);
        let from = earlier.unwrap_or((self.header.cold.http.request_floor, 0));
        let (mut search, mut bytes) = (Search { seq, from: (u64::MAX, u64::MAX), has_ended: true }, 0);
        self.stored.scan(&REQUESTS, &Span::all().from(&from), |key, row| {
            let stop = pair_in(key).filter(|key| key.1 == seq || bytes >= STEP_BYTES);
            search = stop.map_or(search, |from| Search { seq, from, has_ended: from.1 == seq });
            bytes += key.len() + row.len();
            Ok(stop.is_none())
        })?;
        Ok(search)
    }

    /// Its shard has waited until a search ends within a step.
    pub(in crate::rules) fn cancel_request(&mut self, id: &EventId) -> Result<Seq> {
        let missing = || Problem::not_found(format!("the space has no pending request \"{id}\""));
        let EventId::Local { space, seq, leadership } = id else { return Err(missing()) };
        let key = self.search_for_request(*seq)?.from;
        let pending = (self.stored.get(&REQUESTS, &key)?)
            .filter(|it| (space, *seq, *leadership) == (self.space(), key.1, it.leadership))
            .ok_or_else(missing)?;
        let error = EventError::new(EventErrorCode::Undeliverable, "an operator cancelled the request");
        self.withdraw(key, pending, error)?;
        Ok(self.next_seq())
    }

    /// An attempt under way is broken off, but may still arrive.
    fn withdraw(&mut self, key: RequestKey, pending: PendingRequest, error: EventError) -> Result<()> {
        let attempts = self.attempts_of(key.1, &pending)?;
        self.remove_request(key, Some(&pending), Some(error.code))?;
        self.gathered.withdrawn_requests_mut().push(key);
        self.failures().conclude_retry(key.1, &pending, Err(Box::new(error.clone())))?;
        if self.is_orphan(key, &pending)? {
            return Ok(());
        }
        self.error_reply(key, &pending, &attempts, &error).map_or(Ok(()), |reply| self.tell(reply))
    }
}
