//! Posting events and asking after them.
//!
//! A wait is cut into slices, so that a leader that has fallen silent is noticed. The first is short, to learn
//! soon that the event is accepted. Later ones are longer, since a backlog makes thousands of them.

use std::borrow::Cow;
use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use hyper::StatusCode;
use serde_json::json;
use tidewell_model::event::EventStatus;
use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::program::check_open_to_clients;
use tidewell_model::request::{Request, Response};
use tidewell_model::seniority::RequestTag;
use tidewell_model::version::{SEVENTH, SIXTH};
use tidewell_model::{ApiError, Cause, ErrorCode, EventErrorCode, Json, Millis, ShownCause, Text, limits};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::{Answer, Scope, name, ok};
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{JSON, Reply, Upload, bad_request, decode, parse_param, query_params, reply_of};
use crate::shown_doc::Disclosure;

const FIRST_SLICE: Duration = Duration::from_millis(500);
const LATER_SLICE: Duration = Duration::from_secs(2);
const USUAL_REPLY_BYTES: usize = 256;
const MAX_WAIT_S: f64 = 3600.0;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub async fn post(scope: &Scope<'_>, program: &str, stream: &str, body: &mut Upload<'_>) -> Answer {
    let address = (program, stream);
    let (program, stream) = (name(program)?, name(stream)?);
    check_may_post(scope, &program, &stream)?;
    check_open_to_clients(&stream)?;
    let [wait] = query_params(scope.query, ["wait"])?;
    let wait = parse_wait(wait)?;
    let key = scope.idempotency_key()?;
    // A refusal that left the body unread would cost the connection.
    let text = body.read("the payload", limits::PAYLOAD_BYTES).await?;
    let payload = parse_payload(text)?;

    let began = Instant::now();
    let until = wait.map(|wait| began + wait);
    let user = scope.claims.caller();
    let wait = millis(wait.unwrap_or_default().min(FIRST_SLICE));
    let cause = scope.cause();
    let ticket = RequestTag::new(scope.space.space_hash(), &user, key.as_deref());
    let request = Request::Post { program, stream, payload, user, key, wait, cause };
    let mut status = event_status(
        ask_unless_flooding(scope, request, ticket).await.inspect_err(crate::rest::note_error)?,
    )?;
    body.release();
    super::trace::note_post(scope, began, &status.id, address);
    match until {
        // A repeat is answered like the first post, though the event may be finished by now.
        None => status.finished = None,
        Some(until) if status.finished.is_none() => status = Box::pin(wait_for(scope, status, until)).await,
        Some(_) => {}
    }
    let code = match &status.finished {
        None => StatusCode::ACCEPTED,
        Some((Ok(_), _)) => StatusCode::OK,
        Some((Err(_), _)) => StatusCode::UNPROCESSABLE_ENTITY,
    };
    Ok(status_reply(code, &as_disclosed(scope, status), None))
}

pub(super) fn check_may_post(scope: &Scope<'_>, program: &str, stream: &str) -> Result<(), ApiError> {
    if scope.claims.covers(Right::Post, "") {
        return Ok(());
    }
    scope.claims.require(Right::Post, &[program, "/", stream].concat())
}

pub(super) async fn ask_unless_flooding(
    scope: &Scope<'_>,
    mut post: Request,
    ticket: RequestTag,
) -> Result<Response, ApiError> {
    let (floods, clock) = (&scope.gateway.floods, || scope.gateway.backend.mono());
    if let Some(now) = floods.now_if_any(clock) {
        if floods.bars(now, &scope.space, ticket) {
            return Err(ApiError::over_its_share());
        }
        if let Some(age) = floods.on_passed_on(now, &scope.space, ticket)
            && scope.gateway.backend.version() >= SEVENTH
        {
            post = Request::Repeat(age, Box::new(post));
        }
    }
    let answer = scope.ask(post).await;
    if answer.as_ref().is_err_and(|error| error.code == ErrorCode::OverItsShare) {
        floods.on_refused(clock(), &scope.space, ticket);
    } else if let Some(now) = floods.now_if_any(clock) {
        floods.on_taken(now, &scope.space, ticket);
    }
    if let Some(now) = floods.now_if_any(clock) {
        floods.on_verdict(now, ticket, answer.as_ref().is_err_and(|error| error.code.is_retryable()));
    }
    answer
}

pub async fn get(scope: &Scope<'_>, id: &str) -> Answer {
    if !scope.claims.has_any(Right::Operate) {
        scope.claims.require_any(Right::Post)?;
    }
    let [wait] = query_params(scope.query, ["wait"])?;
    let until = Instant::now() + parse_wait(wait)?.unwrap_or_default();
    let request = Request::Event { id: decode(id)?.parse()?, only_for: only_for(scope), wait: 0 };
    let status = event_status(scope.ask(request).await?)?;
    let cause = (status.cause != Cause::NONE).then(|| status.cause.shown(&status.id));
    Ok(status_reply(
        StatusCode::OK,
        &as_disclosed(scope, wait_for(scope, status, until).await),
        cause.as_ref(),
    ))
}

/// Lists the event that the caller has posted under a key. None is no 404, which a proxy or an older node could give too.
pub async fn find(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Post)?;
    let [key] = query_params(scope.query, ["key"])?;
    let key = key.filter(|it| it.len() <= limits::KEY_BYTES);
    let key =
        key.ok_or_else(|| bad_request(format!("`key` must be 1 to {} bytes long", limits::KEY_BYTES)))?;
    if scope.gateway.backend.version() < SIXTH {
        return Err(bad_request("finding an event by its key needs the upgrade to be finalized"));
    }
    let request = Request::FindPost { user: scope.claims.caller().name().clone(), key: (*key).into() };
    let found = match scope.ask(request).await? {
        Response::Done => None,
        response => Some(event_status(response)?),
    };
    let shown = found.map(|EventStatus { id, seq, finished, .. }| match finished {
        None => json!({ "id": id.to_string(), "seq": seq, "status": "accepted" }),
        Some((Ok(_), at)) => json!({ "id": id.to_string(), "seq": seq, "status": "done", "commitSeq": at }),
        Some((Err(_), _)) => json!({ "id": id.to_string(), "seq": seq, "status": "failed" }),
    });
    Ok(ok(&json!({ "events": shown.as_slice() })))
}

/// An empty body is the payload `null`.
fn parse_payload(text: Bytes) -> Result<Json, ApiError> {
    if text.is_empty() { Ok(Json::NULL) } else { Json::parse(&text, "the payload", limits::PAYLOAD_BYTES) }
}

/// Follows an event until it is finished or time is up. It is known to be accepted, which is a
/// better answer than any error on the way.
async fn wait_for(scope: &Scope<'_>, mut status: EventStatus, until: Instant) -> EventStatus {
    while status.finished.is_none() && Instant::now() < until {
        let wait = millis(LATER_SLICE.min(until - Instant::now()));
        let request = Request::Event { id: status.id.clone(), only_for: only_for(scope), wait };
        let asked_at = Instant::now();
        match timeout_at(until, scope.ask(request)).await.map(|answer| answer.and_then(event_status)) {
            // A leader that has too many waiters answers at once.
            Ok(Ok(newer)) if newer.finished.is_none() => {
                status = newer;
                sleep_until(until.min(asked_at + FIRST_SLICE)).await;
            }
            Ok(Ok(newer)) => status = newer,
            Ok(Err(error)) if error.code.is_retryable() && !scope.claims.is_outdated() => {
                sleep(RETRY_PAUSE).await
            }
            Ok(Err(_)) | Err(_) => break,
        }
    }
    status
}

/// A handler answers for what it throws itself, but not for an error that it has read, or a read that has failed.
fn as_disclosed(scope: &Scope<'_>, mut status: EventStatus) -> EventStatus {
    if let Some((Err(error), _)) = &mut status.finished
        && (error.follows_a_failed_read()
            || error.code == EventErrorCode::LoadFailed
            || error.message.ends_with(NO_ROOM_TO_GROW))
    {
        **error = Disclosure::to(scope.claims).of(error).into_owned();
    }
    status
}

fn only_for(scope: &Scope<'_>) -> Option<Text> {
    (!scope.claims.has_any(Right::Operate)).then(|| scope.claims.user_name().clone())
}

pub fn parse_wait(wait: Option<Cow<'_, str>>) -> Result<Option<Duration>, ApiError> {
    match parse_param::<f64>("wait", wait, "a number of seconds")? {
        Some(seconds) if !(0.0..=MAX_WAIT_S).contains(&seconds) => {
            Err(bad_request(format!("`wait` must be from 0 to {MAX_WAIT_S} seconds")))
        }
        seconds => Ok(seconds.map(Duration::from_secs_f64)),
    }
}

fn millis(slice: Duration) -> Millis {
    slice.as_micros().div_ceil(1000) as Millis
}

pub fn event_status(response: Response) -> Result<EventStatus, ApiError> {
    let Response::Event(status) = response else { return Err(wrong_response()) };
    Ok(status)
}

/// Written by hand, which takes half the instructions of a serializer. An id has nothing to escape.
pub fn status_reply(code: StatusCode, status: &EventStatus, cause: Option<&ShownCause>) -> Reply {
    let (mut text, mut digits) = (Vec::with_capacity(USUAL_REPLY_BYTES), itoa::Buffer::new());
    write!(text, r#"{{"id":"{}","seq":"#, status.id).expect("it goes into memory");
    text.extend_from_slice(digits.format(status.seq).as_bytes());
    match &status.finished {
        None => text.extend_from_slice(br#","status":"accepted""#),
        Some((Ok(result), seq)) => {
            text.extend_from_slice(br#","status":"done","result":"#);
            serde_json::to_writer(&mut text, result).expect("it goes into memory");
            text.extend_from_slice(br#","commitSeq":"#);
            text.extend_from_slice(digits.format(*seq).as_bytes());
        }
        Some((Err(error), _)) => {
            text.extend_from_slice(br#","status":"failed","error":"#);
            serde_json::to_writer(&mut text, &error.to_json()).expect("it goes into memory");
        }
    }
    if let Some(cause) = cause {
        text.extend_from_slice(br#","cause":"#);
        serde_json::to_writer(&mut text, cause).expect("it goes into memory");
    }
    text.push(b'}');
    reply_of(code, JSON, text)
}
