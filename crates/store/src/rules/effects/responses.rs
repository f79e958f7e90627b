//! What the end of an attempt means for its request: a reply, another attempt or a failure.

use std::time::UNIX_EPOCH;

use jiff::fmt::rfc2822::DateTimeParser;
use serde::Serialize;
use tidewell_model::event::{Event, Source};
use tidewell_model::hops::Hops;
use tidewell_model::ids::excerpt;
use tidewell_model::outbox::{MaybeSecret, Policy};
use tidewell_model::{Cause, EventError, EventErrorCode, Json, Millis, Name, UnixMs};

use super::secrets::has_secret;
use super::streams::Sink;
use crate::format::rows::{Attempts, PendingRequest, REQUESTS, RequestKey};
use crate::http::is_worth_repeating;
use crate::http_answer::Shown;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;
use crate::{HttpAnswer, HttpBody, HttpResult};

/// What the end of an attempt has done to its request's row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The row is gone, or has moved.
    Settled,
    StillDue,
    /// Nothing is recorded before the last part of the answer has been handled, or its program's cancels are through.
    Waits,
}

impl Edit<'_, part::Requests> {
    /// Records how an attempt ended, unless another's end has been recorded first.
    pub fn finish_request(&mut self, answer: &HttpAnswer, sink: Option<&Sink>) -> Result<Ending> {
        let HttpAnswer { ticket, result, shown, has_left } = answer;
        *self.gathered.cannot_wait_mut() = true;
        let (key, settled) = (ticket.key, |()| Ending::Settled);
        let is_sent = *result != HttpResult::Unsent;
        let pending = match self.stored.get(&REQUESTS, &key) {
            // Its next turn lists the loss.
            Err(Problem::Malformed(_)) => return Ok(Ending::StillDue),
            pending => pending?.filter(|_| !self.header.is_being_deleted()),
        };
        let Some(pending) = pending else { return Ok(Ending::Settled) };
        if self.is_cancelling(&pending.program)? {
            return Ok(Ending::Waits);
        }
        if let (Some(sink), HttpResult::Response { body: HttpBody::Streamed, .. }) = (sink, result) {
            if let Some(error) = sink.failure() {
                return self.fail_request(key, pending, error).map(settled);
            } else if self.has_queued_part(sink)? {
                return Ok(Ending::Waits);
            }
        }
        let mut attempts = self.attempts_of(key.1, &pending)?;
        if pending.request.policy.is_none() || attempts.is_open && attempts.begun == ticket.attempt {
            attempts.is_open = false;
            attempts.begun = attempts.begun.saturating_sub((!is_sent).into());
            attempts.may_have_arrived = attempts.may_have_arrived.saturating_sub((!has_left).into());
            self.record_attempts(key.1, &pending, &attempts);
        } else if !matches!(result, HttpResult::Response { status, body: HttpBody::Text(_), .. } if !is_worth_repeating(*status))
        {
            // A later attempt has begun, whose end counts unless this one has a whole answer.
            return Ok(Ending::StillDue);
        }
        match self.has_carried_only(key.1, &pending.request, &ticket.secrets) {
            Ok(true) if is_sent => self.take_result(key, pending, result.clone(), shown).map(settled),
            // Unless it is unsent, a later attempt has carried a value that this answer may quote.
            Ok(_) => Ok(Ending::StillDue),
            Err(problem) => self.give_up_unless_disk_failed(key, pending, problem).map(settled),
        }
    }

    fn take_result(
        &mut self,
        key: RequestKey,
        pending: PendingRequest,
        result: HttpResult,
        shown: &Shown,
    ) -> Result<()> {
        // The network's errors may name the host.
        let network_error = |pending: &PendingRequest, message| match &pending.request.url {
            MaybeSecret::Secret(name) => format!("the request to the secret URL {name:?} failed"),
            MaybeSecret::Plain(_) => message,
        };
        let (status, headers, body) = match result {
            HttpResult::Response { status, headers, body } => (status, headers, body),
            HttpResult::Unsent => return Ok(()),
            HttpResult::Refused(message) => return self.give_up_request(key, pending, message),
            HttpResult::Forbidden(host) => {
                let host = match &pending.request.url {
                    MaybeSecret::Secret(name) => format!("of the secret URL {name:?}"),
                    MaybeSecret::Plain(_) => host,
                };
                let cause = format!("the host {host} is not among the nodes' --allow-host");
                return self.give_up_request(key, pending, cause);
            }
            HttpResult::Failed(message) => {
                let cause = network_error(&pending, message);
                return self.retry_request(key, pending, &cause, None);
            }
        };
        let answered = || format!("the server answered {status}");
        if is_worth_repeating(status) {
            let asked = retry_after(&headers, self.setting.now.wall).or((status == 429).then_some(0));
            return self.retry_request(key, pending, &answered(), asked);
        }
        let withheld = self.is_withheld(key, &pending);
        let shown = if withheld { &Shown::default() } else { shown };
        match (pending.request.reply_to.is_some(), body) {
            (true, HttpBody::CutOff(message)) => {
                let cause = network_error(&pending, message);
                self.retry_request(key, pending, &cause, None)
            }
            (true, HttpBody::Unusable(fault)) if !withheld => {
                self.give_up_request(key, pending, format!("{}, with a body {fault}", answered()))
            }
            (true, _) => {
                let has_policy = *pending.request.policy() != Policy::default();
                let attempts = Some(self.attempts_of(key.1, &pending)?.begun).filter(|_| has_policy);
                self.remove_request(key, Some(&pending), None)?;
                self.answer_request(key, &pending, Reply { context: None, status, attempts, withheld, shown })
            }
            (false, _) if (200..300).contains(&status) => {
                self.remove_request(key, Some(&pending), None)?;
                self.failures().conclude_retry(key.1, &pending, Ok(Json::of(&())))
            }
            // The record of what it carried before has ended with its first failure.
            (false, _) if withheld || pending.attempt > 1 && has_secret(&pending.request) => {
                let cause =
                    format!("{}; its body is not shown, since it may quote an earlier secret", answered());
                self.give_up_request(key, pending, cause)
            }
            (false, _) => {
                let cause = match shown.body.as_ref().filter(|text| !text.trim().is_empty()) {
                    Some(text) => format!("{}: {}", answered(), excerpt(text.trim())),
                    None => answered(),
                };
                self.give_up_request(key, pending, cause)
            }
        }
    }

    /// A lost commit may have recorded another value of a secret, which an attempt has carried and an answer quotes.
    pub(super) fn is_withheld(&self, key: RequestKey, pending: &PendingRequest) -> bool {
        has_secret(&pending.request) && self.may_have_lost_commits_after(pending.queued_at.max(key.1))
    }

    /// `None` if it awaits none.
    pub(super) fn error_reply(
        &self,
        key: RequestKey,
        pending: &PendingRequest,
        attempts: &Attempts,
        error: &EventError,
    ) -> Option<Told> {
        Told::reply(pending, |context| {
            Json::of(&ErrorReply {
                context,
                error: error.to_json(),
                attempts: attempts.begun,
                // A lost commit may have begun an attempt.
                may_have_arrived: attempts.may_have_arrived > 0
                    || self.may_have_lost_commits_after(pending.queued_at.max(key.1)),
            })
        })
    }

    pub(super) fn event_of(&mut self, Told { program, stream, payload, hops, cause }: Told) -> Event {
        Event { hops, cause, ..self.new_event(program, stream.as_str().into(), payload, Source::Reply) }
    }

    pub(super) fn tell(&mut self, told: Told) -> Result<()> {
        let event = self.event_of(told);
        self.queue().accept(event)
    }

    fn answer_request(&mut self, key: RequestKey, pending: &PendingRequest, reply: Reply<'_>) -> Result<()> {
        let Some(told) = Told::reply(pending, |context| Json::of(&Reply { context, ..reply })) else {
            return Ok(());
        };
        let event = self.event_of(told);
        if self.is_orphan(key, pending)? {
            let message =
                format!("the program {:?} was removed before its request was answered", pending.program);
            return self
                .outcomes()
                .fail_unqueued(event, EventError::new(EventErrorCode::Undeliverable, message));
        }
        self.queue().accept(event)
    }
}

/// A reply or a part, for the program that has made the request.
pub(super) struct Told {
    pub program: Name,
    pub stream: Name,
    pub payload: Json,
    pub hops: Hops,
    pub cause: Cause,
}

impl Told {
    fn reply(pending: &PendingRequest, with_context: impl FnOnce(Option<&Json>) -> Json) -> Option<Self> {
        let PendingRequest { program, request, hops, cause, .. } = pending;
        let reply_to = request.reply_to.as_ref()?;
        let (stream, payload) = (reply_to.stream.clone(), with_context(reply_to.context.as_ref()));
        Some(Self { program: program.clone(), stream, payload, hops: *hops, cause: cause.clone() })
    }
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ErrorReply<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<&'a Json>,
    error: Json,
    attempts: u32,
    may_have_arrived: bool,
}

#[derive(Serialize)]
struct Reply<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    context: Option<&'a Json>,
    status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    attempts: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    withheld: bool,
    #[serde(flatten)]
    shown: &'a Shown,
}

/// The wait that `Retry-After` asks for, in seconds or until a date.
fn retry_after(headers: &[(String, String)], now: UnixMs) -> Option<Millis> {
    let header = |wanted| Some(headers.iter().find(|(name, _)| name.eq_ignore_ascii_case(wanted))?.1.trim());
    let value = header("retry-after")?;
    match value.parse::<f64>() {
        // Some servers give fractions.
        Ok(seconds) => Some((seconds * 1e3).ceil() as Millis),
        // The server's own clock says how far off that is.
        Err(_) => Some(date(value)?.saturating_sub(header("date").and_then(date).unwrap_or(now))),
    }
}

/// In one of HTTP's forms, or in the looser one of mail, which many servers write.
fn date(text: &str) -> Option<UnixMs> {
    const ZONES: [&str; 12] =
        ["GMT", "UTC", "UT", "Z", "EST", "EDT", "CST", "CDT", "MST", "MDT", "PST", "PDT"];
    let zone = text.rsplit(' ').next()?.to_ascii_uppercase();
    match httpdate::parse_http_date(text) {
        Ok(time) => Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as UnixMs),
        // Mail takes a zone that it does not know for UTC, which could make the wait hours too long.
        Err(_) if zone.bytes().all(|it| it.is_ascii_alphabetic()) && !ZONES.contains(&&*zone) => None,
        Err(_) => DateTimeParser::new().parse_timestamp(text).ok()?.as_millisecond().try_into().ok(),
    }
}
