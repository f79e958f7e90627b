//! Programs' HTTP requests.
//!
//! The shard's leader makes the requests, so secrets never leave the store. A request's row stays until
//! an answer is recorded, so it is sent at least once; and the write that deletes the row queues the
//! reply, so that happens once.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tidewell_model::event::{EventId, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{HttpRequest, MaybeSecret};
use tidewell_model::request::Secret;
use tidewell_model::{EventError, EventErrorCode, Json, Millis, Name, Seq};

use crate::format::rows::{PendingRequest, REQUESTS, RequestKey};
use crate::format::{Span, pair_in};
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::{HttpJob, HttpResult, HttpTicket};

const FIRST_BACKOFF: Millis = 250;
const MAX_DOUBLINGS: u32 = 8;
const LONGEST_BACKOFF: Millis = FIRST_BACKOFF << MAX_DOUBLINGS;
const GIVE_UP_AFTER: Millis = 60 * 60 * 1_000;
const IDEMPOTENCY_KEY: &str = "idempotency-key";

/// The attempts to start now, and how soon to look for more.
#[derive(Default)]
pub struct Attempts {
    pub jobs: Vec<HttpJob>,
    pub next_in: Option<Millis>,
}

impl Edit<'_> {
    /// `seq` names the request for good: it is in its idempotency key, and in the id of its failure.
    pub(in crate::rules) fn add_request(
        &mut self,
        seq: Seq,
        program: Name,
        request: HttpRequest,
        hops: Hops,
        attempt: u32,
    ) {
        let now = self.setting.now.wall;
        self.header.requests += 1;
        self.schedule_request(
            (now, seq),
            &PendingRequest { program, request, hops, attempt, since: now, tries: 0 },
        );
    }

    fn schedule_request(&mut self, key: RequestKey, pending: &PendingRequest) {
        self.header.request_floor = self.header.request_floor.min(key.0);
        self.put(&REQUESTS, &key, pending);
    }

    fn remove_request(&mut self, key: RequestKey, request: Option<&HttpRequest>) {
        self.forget_carried(key.1, request);
        self.header.requests = self.header.requests.saturating_sub(1);
        self.delete(&REQUESTS, &key);
    }

    /// Prepares up to `room` requests that are due and not `in_flight`.
    pub fn start_requests(&mut self, in_flight: &BTreeSet<RequestKey>, room: usize) -> Result<Attempts> {
        let (mut attempts, mut due, mut floor) = (Attempts::default(), Vec::new(), None);
        if self.header.requests == 0 {
            return Ok(attempts);
        }
        self.stored.scan(&REQUESTS, &Span::all().from(&self.header.request_floor), |key, row| {
            let Some(key) = pair_in(key) else { return Ok(true) };
            floor.get_or_insert(key.0);
            if in_flight.contains(&key) {
                return Ok(true);
            }
            // No backoff is that long, so the time came from a clock that was ahead of this one.
            let wait = Some(key.0.saturating_sub(self.setting.now.wall))
                .filter(|&wait| wait <= LONGEST_BACKOFF)
                .unwrap_or(0);
            attempts.next_in = Some(wait).filter(|&wait| wait > 0 || due.len() == room);
            due.extend(attempts.next_in.is_none().then(|| (key, REQUESTS.decode(row))));
            Ok(attempts.next_in.is_none())
        })?;
        self.header.request_floor = floor.unwrap_or(self.header.request_floor);
        for (key, pending) in due {
            let Ok(pending) = pending else {
                self.remove_request(key, None);
                self.report_loss(REQUESTS.kind)?;
                continue;
            };
            match self.prepare(key, &pending.request) {
                Ok(job) => attempts.jobs.push(job),
                Err(problem) => self.give_up_unless_disk_failed(key, pending, problem)?,
            }
        }
        Ok(attempts)
    }

    fn prepare(&mut self, key: RequestKey, request: &HttpRequest) -> Result<HttpJob> {
        let mut secrets = Vec::new();
        let mut fill = |part: &MaybeSecret| match part {
            MaybeSecret::Plain(text) => Ok(Secret(text.clone())),
            MaybeSecret::Secret(name) => self.secret(name).inspect(|secret| secrets.push(secret.clone())),
        };
        let id = EventId::Local { space: self.space().clone(), seq: key.1 };
        let mut headers = vec![(IDEMPOTENCY_KEY.into(), Secret(id.to_string()))];
        for (name, value) in
            request.headers.iter().filter(|(name, _)| !name.eq_ignore_ascii_case(IDEMPOTENCY_KEY))
        {
            headers.push((name.clone(), fill(value)?));
        }
        let url = fill(&request.url)?;
        self.record_carried(key.1, secrets)?;
        let ticket = HttpTicket { space: self.space().clone(), key };
        Ok(HttpJob { ticket, method: request.method.clone(), url, headers, body: request.body.clone() })
    }

    /// Records how an attempt ended, unless another's end has been recorded first.
    pub fn finish_request(&mut self, key: RequestKey, result: HttpResult) -> Result<()> {
        let Some(pending) = self.stored.get(&REQUESTS, &key)? else { return Ok(()) };
        let redactor = match self.redactor(key.1, &pending.request) {
            Ok(redactor) => redactor,
            Err(problem) => return self.give_up_unless_disk_failed(key, pending, problem),
        };
        let redact = |text| redactor.redact(text);
        let cause = |message| match &pending.request.url {
            MaybeSecret::Secret(name) => format!("the request to the secret URL {name:?} failed"),
            MaybeSecret::Plain(_) => redact(message),
        };
        match result {
            HttpResult::Refused(message) => {
                let cause = cause(message);
                self.give_up_request(key, pending, cause)
            }
            HttpResult::Failed(message) => {
                let cause = cause(message);
                self.retry_request(key, pending, &cause)
            }
            HttpResult::Response { status: status @ (429 | 500..), .. } => {
                self.retry_request(key, pending, &format!("the server answered {status}"))
            }
            HttpResult::Response { status, headers, body } => {
                let mut joined = BTreeMap::<String, String>::new();
                for (name, value) in headers {
                    let all = joined.entry(redact(name).to_ascii_lowercase()).or_default();
                    *all += if all.is_empty() { "" } else { ", " };
                    *all += &redact(value);
                }
                self.remove_request(key, Some(&pending.request));
                self.answer_request(&pending, status, &joined, &redact(body))
            }
        }
    }

    fn retry_request(&mut self, key: RequestKey, mut pending: PendingRequest, cause: &str) -> Result<()> {
        let due = self.setting.now.wall + (FIRST_BACKOFF << pending.tries.min(MAX_DOUBLINGS));
        // The count of tries keeps a jump of the wall clock from ending them early.
        if pending.tries > MAX_DOUBLINGS && due > pending.since + GIVE_UP_AFTER {
            return self.give_up_request(
                key,
                pending,
                format!("no attempt succeeded within an hour: {cause}"),
            );
        }
        pending.tries += 1;
        self.delete(&REQUESTS, &key);
        self.schedule_request((due, key.1), &pending);
        Ok(())
    }

    fn answer_request(
        &mut self,
        pending: &PendingRequest,
        status: u16,
        headers: &BTreeMap<String, String>,
        body: &str,
    ) -> Result<()> {
        #[derive(Serialize)]
        struct Payload<'a> {
            #[serde(skip_serializing_if = "Option::is_none")]
            context: Option<&'a Json>,
            status: u16,
            headers: &'a BTreeMap<String, String>,
            body: &'a str,
        }
        let Some(reply_to) = &pending.request.reply_to else { return Ok(()) };
        let payload = Json::of(&Payload { context: reply_to.context.as_ref(), status, headers, body });
        let mut event =
            self.new_event(pending.program.clone(), reply_to.stream.as_str().into(), payload, Source::Reply);
        event.hops = pending.hops;
        self.accept(event)
    }

    fn give_up_unless_disk_failed(
        &mut self,
        key: RequestKey,
        pending: PendingRequest,
        problem: Problem,
    ) -> Result<()> {
        match problem {
            Problem::Disk(_) => Err(problem),
            _ => self.give_up_request(key, pending, problem.into_error().message),
        }
    }

    fn give_up_request(&mut self, key: RequestKey, pending: PendingRequest, cause: String) -> Result<()> {
        let error = EventError::new(EventErrorCode::Undeliverable, cause);
        let (reply_to, program, hops) =
            (pending.request.reply_to.clone(), pending.program.clone(), pending.hops);
        self.remove_request(key, Some(&pending.request));
        self.list_failed_request(key.1, pending, error.clone());
        let Some(reply_to) = reply_to else { return Ok(()) };
        self.accept_reply(None, hops, program, reply_to, &Err(Box::new(error)))
    }
}
