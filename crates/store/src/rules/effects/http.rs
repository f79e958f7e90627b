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
use tidewell_model::{Cause, ErrorCode, EventError, EventErrorCode, Leadership, Millis, Name, Seq, limits};

use crate::format::rows::{PendingRequest, REQUESTS, RequestKey};
use crate::format::{Span, pair_in};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::{Edit, Growth};
use crate::{Host, HttpJob, HttpTicket};

const FIRST_BACKOFF: Millis = 250;
const MAX_DOUBLINGS: u32 = 8;
const LONGEST_BACKOFF: Millis = FIRST_BACKOFF << MAX_DOUBLINGS;
/// A wait is longer than this only as a part of the time for which its request has been failing.
pub const SHORT_BACKOFF: Millis = 8_000;
const AGE_PER_BACKOFF: Millis = 8;
const PUT_OFF_BY: Millis = 10_000;
/// Bounds a look for due requests behind those whose wait may not be over.
const MOST_PASSED_IN_A_DOUBT: usize = 256;
/// Receivers refuse a signature for good if its time is five minutes off.
const SIGNED_WITHIN: Millis = 120_000;
const GIVE_UP_AFTER: Millis = 60 * 60 * 1_000;
const IDEMPOTENCY_KEY: &str = "idempotency-key";

/// A request takes one from a budget, and another for each of this many bytes.
const BYTES_PER_STEP: usize = 4_096;

/// Requests that have fallen due, and where and how soon to look for more.
#[derive(Default)]
pub struct DueRequests {
    pub requests: Vec<(RequestKey, Host)>,
    pub cursor: RequestKey,
    pub next_in: Option<Millis>,
}

type Permitted<T> = std::result::Result<T, EventError>;
type Moved = Vec<(RequestKey, Host)>;

impl Edit<'_, part::Requests> {
    /// The seq and leadership name the request for good: they are in its idempotency key, and in the id of its failure.
    pub(in crate::rules) fn add_request(
        &mut self,
        (seq, leadership): (Seq, Leadership),
        program: Name,
        request: HttpRequest,
        hops: Hops,
        cause: Cause,
        attempt: u32,
    ) {
        let (now, queued_at) = (self.setting.now.wall, self.header.seq);
        self.note_request((seq, leadership), &cause, &program, &request);
        *self.header.requests_mut() += 1;
        self.schedule_request(
            (now, seq),
            &PendingRequest {
                leadership,
                program,
                request,
                hops,
                attempt,
                since: self.setting.now.latest(),
                tries: 0,
                wait: 0,
                queued_at,
                cause,
            },
        );
    }

    fn schedule_request(&mut self, key: RequestKey, pending: &PendingRequest) {
        *self.header.request_floor_mut() = self.header.cold.http.request_floor.min(key.0);
        *self.gathered.first_request_mut() =
            Some(self.gathered.first_request.map_or(key, |first| first.min(key)));
        self.needing_no_room().put(&REQUESTS, &key, pending);
    }

    pub(super) fn remove_request(&mut self, key: RequestKey, request: Option<&HttpRequest>) {
        self.secrets().forget_carried(key.1, request);
        *self.header.requests_mut() = self.header.cold.http.requests.saturating_sub(1);
        // An answer that has come is taken, or its request would be made again.
        self.needing_no_room().delete(&REQUESTS, &key);
    }

    /// For an operator. A program that awaits the reply gets an error. An attempt under way may still arrive.
    pub(in crate::rules) fn cancel_request(&mut self, id: &EventId) -> Result<Seq> {
        let (space, mut found) = (self.space(), None);
        self.stored.scan(
            &REQUESTS,
            &Span::all().from(&self.header.cold.http.request_floor),
            |key, row| {
                let is_it = |key: &RequestKey| matches!(id, EventId::Local { seq, .. } if *seq == key.1);
                if let Some(key) = pair_in(key).filter(is_it) {
                    found = Some((key, REQUESTS.decode(row)?));
                }
                Ok(found.is_none())
            },
        )?;
        let (key, pending) = found
            .filter(|(key, it)| {
                *id == EventId::Local { space: space.clone(), seq: key.1, leadership: it.leadership }
            })
            .ok_or_else(|| Problem::not_found(format!("the space has no pending request \"{id}\"")))?;
        self.remove_request(key, Some(&pending.request));
        let error =
            Box::new(EventError::new(EventErrorCode::Undeliverable, "an operator cancelled the request"));
        self.failures().conclude_retry(key.1, &pending, Err(error.clone()))?;
        if let Some(reply_to) = pending.request.reply_to.clone()
            && !self.is_orphan(key, &pending)?
        {
            self.inbox().accept_reply(pending.hops, pending.cause, pending.program, reply_to, &Err(error))?;
        }
        Ok(self.next_seq())
    }

    /// Finds the requests that are due and not `known`, as far as `budget` goes. All before `cursor` are known.
    pub fn find_due_requests(
        &mut self,
        known: &BTreeSet<RequestKey>,
        cursor: RequestKey,
        mut budget: usize,
    ) -> Result<DueRequests> {
        let mut due = DueRequests {
            cursor: cursor.max((self.header.cold.http.request_floor, 0)),
            ..DueRequests::default()
        };
        if self.header.cold.http.requests == 0 {
            return Ok(due);
        }
        let (mut found, mut first, mut in_doubt, now) = (Vec::new(), None, Vec::new(), self.setting.now);
        self.stored.scan(&REQUESTS, &Span::all().from(&due.cursor), |key, row| {
            let Some(key) = pair_in(key) else { return Ok(true) };
            first.get_or_insert(key);
            due.cursor = key;
            if known.contains(&key) {
                return Ok(true);
            }
            let (pending, left) = (REQUESTS.decode(row).ok(), key.0.saturating_sub(now.wall));
            if now.doubt.is_disputed()
                && key.0 > now.earliest()
                && pending.as_ref().is_some_and(was_asked_to_wait)
            {
                in_doubt.push(key);
                return Ok(in_doubt.len() < MOST_PASSED_IN_A_DOUBT);
            }
            // If more is left than was ever meant, the time came from a clock that was ahead of this one.
            let longest = pending.as_ref().map_or(0, |pending| pending.wait).max(LONGEST_BACKOFF);
            let left = if left > longest { 0 } else { left };
            if left > 0 || budget == 0 {
                due.next_in = Some(left);
                return Ok(false);
            }
            budget = budget.saturating_sub(1 + row.len() / BYTES_PER_STEP);
            found.push((key, pending.map(|pending| pending.request.url)));
            Ok(true)
        })?;
        if let Some(&key) = in_doubt.first() {
            (due.cursor, due.next_in) = (key, Some(PUT_OFF_BY.min(due.next_in.unwrap_or(Millis::MAX))));
        }
        let floor = first.iter().chain(known.first()).min();
        *self.header.request_floor_mut() = floor.map_or(self.header.cold.http.request_floor, |key| key.0);
        for (key, url) in found {
            // Whatever is wrong with one is dealt with when it is started.
            due.requests.push((key, url.and_then(|url| self.host_of(&url)).unwrap_or_default()));
        }
        Ok(due)
    }

    fn host_of(&self, url: &MaybeSecret) -> Option<Host> {
        match url {
            MaybeSecret::Plain(url) => Some(Host::of(url)),
            MaybeSecret::Secret(name) => self.secret(name).ok().map(|url| Host::of(&url.0)),
        }
    }

    /// Prepares an attempt at each of these that is still to be made, but for those whose secret URL now names another host.
    pub fn start_requests(
        &mut self,
        host: Host,
        keys: &[RequestKey],
        led_for: Millis,
        interrupted: &BTreeSet<RequestKey>,
    ) -> Result<(Vec<HttpJob>, Moved)> {
        let (mut jobs, mut moved) = (Vec::new(), Vec::new());
        if self.header.is_being_deleted() {
            return Ok((jobs, moved));
        }
        self.needing_no_room();
        for &key in keys {
            let pending = match self.stored.get(&REQUESTS, &key) {
                Err(Problem::Malformed(kind)) => {
                    self.remove_request(key, None);
                    self.outcomes().report_loss(kind).map(|()| None)?
                }
                row => row?,
            };
            let Some(pending) = pending else { continue };
            let may_have_begun = pending.leadership != self.setting.leadership || interrupted.contains(&key);
            if may_have_begun && let wait @ 1.. = self.wait_after_takeover(key, &pending, led_for) {
                self.delete(&REQUESTS, &key);
                self.schedule_request((self.setting.now.wall + wait, key.1), &pending);
                continue;
            }
            if pending.request.reply_to.is_some() {
                // Otherwise it would be sent again and again, for an answer that is refused.
                self.check_events_can_be_timed()?;
                if !self.quota().has_room_for(Growth::Arrival)?
                    || self.quota().answer_must_wait(&pending.program)?
                {
                    self.put_off(key, pending);
                    continue;
                }
            }
            if let Some(now) = self.host_of(&pending.request.url).filter(|&now| now != host) {
                moved.push((key, now));
                continue;
            }
            if pending.request.sign.is_some() && self.setting.now.doubt.is_disputed_beyond(SIGNED_WITHIN) {
                self.put_off(key, pending);
                continue;
            }
            match self.prepare(host, key, &pending) {
                Ok(Ok(job)) => jobs.push(job),
                Ok(Err(forbidden)) => self.fail_request(key, pending, forbidden)?,
                Err(Problem::NoKey(_)) => self.put_off(key, pending),
                Err(problem) => self.give_up_unless_disk_failed(key, pending, problem)?,
            }
        }
        Ok((jobs, moved))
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
            headers.push((name.clone(), fill(value)?));
        }
        let url = fill(&request.url)?;
        if let Some(name) = &request.sign {
            headers.extend(
                self.sign(name, &id, request)?.into_iter().map(|(name, it)| (name.into(), Secret(it))),
            );
        }
        let (secrets, has_reply) =
            (self.secrets().record_carried(key.1, secrets)?, request.reply_to.is_some());
        let ticket = HttpTicket { space: self.space().clone(), host, key, has_reply, secrets };
        let (method, body) = (request.method.clone(), request.body.clone());
        let step = self.step_of_attempt(id, pending, (pending.tries + 1, key.0));
        Ok(Ok(HttpJob { step, ticket, method, url, headers, body, timeout: request.timeout, is_granted }))
    }

    fn sign(&self, secret: &Name, id: &EventId, request: &HttpRequest) -> Result<Signature> {
        // A dot ends the id in what is signed. No space's name has a colon.
        let (id, body) = (id.to_string().replace('.', ":"), request.body.as_deref().unwrap_or_default());
        Scheme::Standard.sign(&self.secret(secret)?, &id, self.setting.now.wall, body).map_err(|fault| {
            Problem::refused(ErrorCode::BadRequest, format!("the secret {secret:?} of `sign` {fault}"))
        })
    }

    /// Judges each attempt by the rights that its program has now. False if that is not confined.
    fn is_granted(&mut self, key: RequestKey, pending: &PendingRequest) -> Result<Permitted<bool>> {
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

    /// `asked` is how long the server wants to be left alone, if it has said that it gets too many.
    pub(super) fn retry_request(
        &mut self,
        key: RequestKey,
        mut pending: PendingRequest,
        cause: &str,
        asked: Option<Millis>,
    ) -> Result<()> {
        let (may_wake, asked) = (asked.is_none(), asked.unwrap_or(0));
        if asked > GIVE_UP_AFTER {
            let cause =
                format!("{cause}, and asked for a wait of {} s, which is over an hour", asked / 1_000);
            return self.give_up_request(key, pending, cause);
        }
        // It may be from a doubt, in which some clock was far ahead.
        pending.since = pending.since.min(self.setting.now.latest());
        let longest =
            SHORT_BACKOFF.max(self.setting.now.wall.saturating_sub(pending.since) / AGE_PER_BACKOFF);
        // Its last attempt comes once the hour has surely passed.
        let left = (pending.since + GIVE_UP_AFTER).saturating_sub(self.setting.now.floor());
        let longest = if left > 0 { longest.min(left) } else { longest };
        pending.wait = asked.max(longest.min(backoff(&pending)));
        let due = self.setting.now.wall + pending.wait;
        // The count of tries keeps a jump of the wall clock from ending them early.
        if pending.tries > MAX_DOUBLINGS && left == 0 {
            return self.give_up_request(
                key,
                pending,
                format!("no attempt succeeded within an hour: {cause}"),
            );
        }
        *self.gathered.dozing_request_mut() =
            (may_wake && pending.wait > SHORT_BACKOFF).then_some((due, key.1));
        pending.tries += 1;
        self.delete(&REQUESTS, &key);
        self.schedule_request((due, key.1), &pending);
        Ok(())
    }

    /// A store that has the wrong secret, or does not know the time, must lose nothing. So this time does not count.
    fn put_off(&mut self, key: RequestKey, pending: PendingRequest) {
        let (now, since) = (self.setting.now.wall, self.setting.now.latest());
        self.delete(&REQUESTS, &key);
        self.schedule_request((now + PUT_OFF_BY, key.1), &PendingRequest { since, ..pending });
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

    fn fail_request(
        &mut self,
        key: RequestKey,
        mut pending: PendingRequest,
        error: EventError,
    ) -> Result<()> {
        if self.is_orphan(key, &pending)? {
            pending.request.reply_to = None;
        }
        let (reply_to, program, hops, cause) =
            (pending.request.reply_to.clone(), pending.program.clone(), pending.hops, pending.cause.clone());
        self.remove_request(key, Some(&pending.request));
        self.failures().list_failed_request(key.1, pending, error.clone());
        let Some(reply_to) = reply_to else { return Ok(()) };
        self.inbox().accept_reply(hops, cause, program, reply_to, &Err(Box::new(error)))
    }
}

/// Whether its server has asked for more than the last backoff.
fn was_asked_to_wait(pending: &PendingRequest) -> bool {
    pending.wait > FIRST_BACKOFF << pending.tries.saturating_sub(1).min(MAX_DOUBLINGS)
}

fn backoff(pending: &PendingRequest) -> Millis {
    FIRST_BACKOFF << pending.tries.min(MAX_DOUBLINGS)
}

fn head_too_large() -> Problem {
    let limit = limits::REQUEST_HEAD_BYTES;
    let message =
        format!("with the values of its secrets, the request's URL and headers have over {limit} bytes");
    Problem::refused(ErrorCode::LimitExceeded, message)
}
