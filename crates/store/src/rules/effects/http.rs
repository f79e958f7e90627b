//! Programs' HTTP requests.
//!
//! The shard's leader makes the requests, so secrets never leave the store. A request's row stays until
//! an answer is recorded, so it is sent at least once; and the write that deletes the row queues the
//! reply, so that happens once.

use std::collections::BTreeSet;

use tidewell_model::bounds::Access;
use tidewell_model::event::EventId;
use tidewell_model::hook::{Scheme, Signature};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{HttpRequest, MaybeSecret};
use tidewell_model::request::Secret;
use tidewell_model::trace::Fact;
use tidewell_model::version::SIXTH;
use tidewell_model::{Cause, ErrorCode, EventError, EventErrorCode, Leadership, Millis, Name, Seq, limits};

use super::attempts::{SHORT_BACKOFF, backoff, longest_wait, was_asked_to_wait};
use super::streams::Sink;
use crate::format::encoded_size;
use crate::format::rows::{ATTEMPTS, Attempts, PendingRequest, REQUESTS, RequestKey};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::{Edit, Growth};
use crate::{Host, HttpJob, HttpTicket};

const PUT_OFF_BY: Millis = 10_000;
/// Receivers refuse a signature for good if its time is five minutes off.
const SIGNED_WITHIN: Millis = 120_000;
const IDEMPOTENCY_KEY: &str = "idempotency-key";
/// A post may have added them since the run counted the request's head, so they do not count against its limit.
const TRACE_HEADERS: [&str; 2] = ["traceparent", "tracestate"];

type Permitted<T> = std::result::Result<T, EventError>;

/// What has become of a request at its turn.
pub enum Started {
    Attempt(Box<HttpJob>, Option<Box<Sink>>),
    /// Its secret URL now names this host.
    Moved(Host),
    /// It cannot start yet, and is as it was.
    Waits,
    /// The same, since there is no room for its reply.
    WaitsForRoom,
    /// It is as it was, and a clock has wrongly shown it due.
    Early,
    /// It has ended, or been put off.
    Not,
}

impl Edit<'_, part::Requests> {
    /// The seq and leadership name the request for good: they are in its idempotency key, and in the id of its failure.
    pub(in crate::rules) fn add_request(
        &mut self,
        (seq, leadership): (Seq, Leadership),
        program: Name,
        mut request: HttpRequest,
        hops: Hops,
        cause: Cause,
        attempt: u32,
    ) -> Result<()> {
        self.note_request((seq, leadership), &cause, &program, &request, Fact::Requested);
        if self.setting.version >= SIXTH {
            request.policy.get_or_insert_default();
        }
        let (key, since, queued_at) =
            ((self.setting.now.wall, seq), self.setting.now.latest(), self.header.seq);
        let pending = PendingRequest {
            leadership,
            program,
            request,
            hops,
            attempt,
            since,
            tries: 0,
            wait: 0,
            queued_at,
            cause,
        };
        self.take_key(key, &pending)?;
        *self.header.requests_mut() += 1;
        self.schedule_request(key, &pending);
        Ok(())
    }

    pub(super) fn schedule_request(&mut self, key: RequestKey, pending: &PendingRequest) {
        *self.header.request_floor_mut() = self.header.cold.http.request_floor.min(key.0);
        *self.gathered.first_request_mut() =
            Some(self.gathered.requests.first.map_or(key, |first| first.min(key)));
        if self.setting.search.is_some_and(|it| it.seq == key.1) {
            *self.gathered.sought_request_mut() = Some(key);
        }
        self.quota().waive();
        self.put(&REQUESTS, &key, pending);
    }

    /// `pending` is `None` if it cannot be read.
    pub(super) fn remove_request(
        &mut self,
        key: RequestKey,
        pending: Option<&PendingRequest>,
        error: Option<EventErrorCode>,
    ) -> Result<()> {
        if let Some(it) = pending {
            self.note_request(
                (key.1, it.leadership),
                &it.cause,
                &it.program,
                &it.request,
                Fact::Settled(error),
            );
        }
        self.secrets().forget_carried(key.1, pending.map(|it| &it.request));
        *self.header.requests_mut() = self.header.cold.http.requests.saturating_sub(1);
        // An answer that has come is taken, or its request would be made again.
        self.quota().waive();
        self.delete(&REQUESTS, &key);
        self.delete_body(key.1, pending);
        if pending.is_none_or(|it| it.request.policy.is_some()) {
            self.delete(&ATTEMPTS, &key.1);
        }
        pending.map_or(Ok(()), |pending| self.move_key(key, None, pending))
    }

    pub(super) fn host_of(&self, url: &MaybeSecret) -> Option<Host> {
        match url {
            MaybeSecret::Plain(url) => Some(Host::of(url)),
            MaybeSecret::Secret(name) => self.secret(name).ok().map(|url| Host::of(&url.0)),
        }
    }

    /// Prepares an attempt at each of these that is still to be made.
    pub fn start_requests(
        &mut self,
        host: Host,
        keys: &[RequestKey],
        led_for: Millis,
        interrupted: &BTreeSet<RequestKey>,
    ) -> Result<Vec<Started>> {
        if self.header.is_being_deleted() {
            return Ok(keys.iter().map(|_| Started::Not).collect());
        }
        self.quota().waive();
        keys.iter().map(|key| self.start_request(host, *key, led_for, interrupted.contains(key))).collect()
    }

    fn start_request(
        &mut self,
        host: Host,
        key: RequestKey,
        led_for: Millis,
        was_interrupted: bool,
    ) -> Result<Started> {
        let not = |()| Started::Not;
        let stored = self.stored.get(&REQUESTS, &key);
        let pending = match stored.and_then(|row| row.map(|it| self.with_body(key.1, it)).transpose()) {
            Err(Problem::Malformed(kind)) => {
                self.remove_request(key, None, None)?;
                return self.outcomes().report_loss(kind).map(not);
            }
            row => row?,
        };
        let Some(pending) = pending else { return Ok(Started::Not) };
        *self.gathered.read_bytes_mut() += encoded_size(&pending);
        if self.is_cancelling(&pending.program)? {
            return Ok(Started::Waits);
        }
        if was_asked_to_wait(&pending) {
            let now = self.setting.now;
            match key.0.saturating_sub(now.wall) {
                _ if now.doubt.is_disputed() && key.0 > now.earliest() => return Ok(Started::Waits),
                0 => {}
                left if left <= longest_wait(Some(&pending)) => return Ok(Started::Early),
                // Nothing tells how much of the wait has passed.
                _ => return self.move_request(key, now.wall + pending.wait, &pending).map(not),
            }
        }
        let attempts = self.attempts_of(key.1, &pending)?;
        let may_have_begun =
            attempts.is_open && (pending.leadership != self.setting.leadership || was_interrupted);
        if may_have_begun && let wait @ 1.. = self.wait_after_takeover(key, &pending, led_for) {
            return self.move_request(key, self.setting.now.wall + wait, &pending).map(not);
        }
        if pending.request.reply_to.is_some() {
            // Otherwise it would be sent again and again, for an answer that is refused.
            if self.check_events_can_be_timed().is_err() {
                return Ok(Started::Waits);
            }
            if !self.quota().has_room_for(Growth::Arrival)?
                || self.quota().answer_must_wait(&pending.program)?
            {
                return self.put_off(key, pending, Started::WaitsForRoom);
            }
        }
        if let Some(cause) = self.end_of_retries(&pending, &attempts) {
            return self.give_up_request(key, pending, cause).map(not);
        }
        if let Some(now) = self.host_of(&pending.request.url).filter(|&now| now != host) {
            return Ok(Started::Moved(now));
        }
        if pending.request.sign.is_some() && self.setting.now.doubt.is_disputed_beyond(SIGNED_WITHIN) {
            return self.put_off(key, pending, Started::Waits);
        }
        match self.prepare(host, key, &pending, attempts) {
            Ok(Ok(job)) => {
                let sink = Sink::of(key, &pending, job.ticket.attempt).map(Box::new);
                Ok(Started::Attempt(job.into(), sink))
            }
            Ok(Err(forbidden)) => self.fail_request(key, pending, forbidden).map(not),
            Err(Problem::NoKey(_)) => self.put_off(key, pending, Started::Waits),
            Err(problem) => self.give_up_unless_disk_failed(key, pending, problem).map(not),
        }
    }

    /// One that was due under the former leader may have had an attempt, which counts as failed at the takeover.
    fn wait_after_takeover(&self, (due, _): RequestKey, pending: &PendingRequest, led_for: Millis) -> Millis {
        let is_inherited = due + led_for <= self.setting.now.wall;
        if is_inherited { backoff(pending).min(SHORT_BACKOFF).saturating_sub(led_for) } else { 0 }
    }

    fn prepare(
        &mut self,
        host: Host,
        key: RequestKey,
        pending: &PendingRequest,
        attempts: Attempts,
    ) -> Result<Permitted<HttpJob>> {
        let is_granted = match self.is_granted(key, pending)? {
            Ok(is_granted) => is_granted,
            Err(forbidden) => return Ok(Err(forbidden)),
        };
        let request = &pending.request;
        let mut secrets = Vec::new();
        // The run has counted a secret by its name.
        let mut room = limits::REQUEST_HEAD_BYTES;
        let mut fill = |part: &MaybeSecret| -> Result<Secret> {
            let value = match part {
                MaybeSecret::Plain(text) => Secret(text.clone()),
                MaybeSecret::Secret(name) => {
                    self.secret(name).inspect(|secret| secrets.push(secret.clone()))?
                }
            };
            room = room.checked_sub(value.0.len()).ok_or_else(head_too_large)?;
            Ok(value)
        };
        let id = EventId::Local { space: self.space().clone(), seq: key.1, leadership: pending.leadership };
        let mut headers = vec![(IDEMPOTENCY_KEY.into(), Secret(id.to_string()))];
        for (name, value) in
            request.headers.iter().filter(|(name, _)| !name.eq_ignore_ascii_case(IDEMPOTENCY_KEY))
        {
            let value = match value {
                MaybeSecret::Plain(text) if TRACE_HEADERS.contains(&name.as_str()) => Secret(text.clone()),
                value => fill(value)?,
            };
            headers.push((name.clone(), value));
        }
        let url = fill(&request.url)?;
        if let Some(name) = &request.sign {
            headers.extend(
                self.sign(name, &id, request)?.into_iter().map(|(name, it)| (name.into(), Secret(it))),
            );
        }
        let (secrets, has_reply) =
            (self.secrets().record_carried(key.1, secrets)?, request.reply_to.is_some());
        // A removed program's answer is listed whole, and the retry of its failure has no reply.
        let is_streamed = request.policy().stream_to.is_some()
            && has_reply
            && !self.is_withheld(key, pending)
            && !self.is_orphan(key, pending)?;
        let deadline = self.deadline_of_attempt(pending, &attempts);
        let ticket = HttpTicket {
            space: self.space().clone(),
            host,
            key,
            attempt: self.begin_attempt(key.1, pending, attempts),
            has_reply,
            is_limited: request.policy().limit.is_some(),
            is_streamed,
            secrets,
        };
        let (method, body) = (request.method.clone(), request.body.clone());
        let step = self.step_of_attempt(id, pending, (ticket.attempt, key.0));
        Ok(Ok(HttpJob {
            step,
            ticket,
            method,
            url,
            headers,
            body,
            timeout: request.timeout,
            deadline,
            is_granted,
        }))
    }

    fn sign(&self, secret: &Name, id: &EventId, request: &HttpRequest) -> Result<Signature> {
        // A dot ends the id in what is signed. No space's name has a colon.
        let (id, body) = (id.to_string().replace('.', ":"), request.body.as_deref().unwrap_or_default());
        Scheme::Standard.sign(&self.secret(secret)?, &id, self.setting.now.wall, body).map_err(|fault| {
            Problem::refused(ErrorCode::BadRequest, format!("the secret {secret:?} of `sign` {fault}"))
        })
    }

    /// Judges each attempt by the rights that its program has now. False if that is not confined.
    pub(super) fn is_granted(
        &mut self,
        key: RequestKey,
        pending: &PendingRequest,
    ) -> Result<Permitted<bool>> {
        let PendingRequest { program, request, .. } = pending;
        if self.is_orphan(key, pending)? {
            let message = format!("the program {program:?} was removed, and its rights with it");
            return Ok(if request.is_confined || self.programs().was_removed_confined(program)? {
                Err(EventError::new(EventErrorCode::Forbidden, message))
            } else {
                Ok(false)
            });
        }
        let row = match self.program(program) {
            Err(Problem::Malformed(_)) if !request.is_confined => None,
            row => row?,
        };
        let Some(can) = row.and_then(|row| row.program.bounds.can.clone()) else { return Ok(Ok(false)) };
        let url = match &request.url {
            MaybeSecret::Secret(name) => Some(self.secret(name)?.0),
            MaybeSecret::Plain(_) => None,
        };
        let checked = can.check(self.space(), program, Access::Request(request, url.as_deref()));
        Ok(checked.map(|()| true).map_err(Into::into))
    }

    /// A store that has the wrong secret, or does not know the time, must lose nothing. So this time does not count.
    fn put_off(&mut self, key: RequestKey, pending: PendingRequest, if_ranked: Started) -> Result<Started> {
        // In a later row, it would lose its rank under its limit.
        if pending.request.policy().limit.is_some() && pending.tries == 0 {
            return Ok(if_ranked);
        }
        let (now, since) = (self.setting.now.wall, self.setting.now.latest());
        self.move_request(key, now + PUT_OFF_BY, &PendingRequest { since, ..pending }).map(|()| Started::Not)
    }

    /// Whether its program has been removed, even if another has taken the name since.
    pub(super) fn is_orphan(&mut self, key: RequestKey, pending: &PendingRequest) -> Result<bool> {
        match self.program(&pending.program) {
            Err(Problem::Malformed(_)) => Ok(false),
            row => Ok(row?.is_none_or(|row| row.since > pending.queued_at.max(key.1))),
        }
    }

    pub(super) fn give_up_unless_disk_failed(
        &mut self,
        key: RequestKey,
        pending: PendingRequest,
        problem: Problem,
    ) -> Result<()> {
        match problem {
            Problem::Disk(_) | Problem::LaterFormat(_) => Err(problem),
            _ => self.give_up_request(key, pending, problem.into_error().message),
        }
    }

    pub(super) fn give_up_request(
        &mut self,
        key: RequestKey,
        pending: PendingRequest,
        cause: String,
    ) -> Result<()> {
        self.fail_request(key, pending, EventError::new(EventErrorCode::Undeliverable, cause))
    }

    pub(super) fn fail_request(
        &mut self,
        key: RequestKey,
        pending: PendingRequest,
        error: EventError,
    ) -> Result<()> {
        let mut pending = self.with_body(key.1, pending)?;
        if self.is_orphan(key, &pending)? {
            pending.request.reply_to = None;
        }
        let attempts = self.attempts_of(key.1, &pending)?;
        let reply = self.error_reply(key, &pending, &attempts, &error);
        self.remove_request(key, Some(&pending), Some(error.code))?;
        self.failures().list_failed_request(key.1, pending, error);
        reply.map_or(Ok(()), |reply| self.tell(reply))
    }
}

fn head_too_large() -> Problem {
    let limit = limits::REQUEST_HEAD_BYTES;
    let message =
        format!("with the values of its secrets, the request's URL and headers have over {limit} bytes");
    Problem::refused(ErrorCode::LimitExceeded, message)
}
