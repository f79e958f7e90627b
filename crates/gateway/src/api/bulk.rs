//! Posting many events, and retrying or dismissing many failures.

use std::sync::Arc;

use hyper::StatusCode;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::bulk::{Batch, Batched, Cleared, Clearing, Remedy};
use tidewell_model::event::EventId;
use tidewell_model::program::check_open_to_clients;
use tidewell_model::request::{Request, Response};
use tidewell_model::seniority::RequestTag;
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, ErrorCode, EventErrorCode, Json, Name, Text, limits};
use tokio::time::Instant;

use super::commits::INLINE_BYTES;
use super::events::{ask_unless_flooding, check_may_post};
use super::{Answer, Scope, off_thread, ok};
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{Upload, bad_request, json_reply, parse_object, parse_param, query_params};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Body<'a> {
    #[serde(borrow)]
    events: Vec<&'a RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Given<'a> {
    program: Text,
    stream: Text,
    #[serde(borrow)]
    payload: Option<&'a RawValue>,
    key: Option<Text>,
}

#[derive(Serialize)]
struct Reply {
    events: Vec<Shown>,
}

#[derive(Serialize)]
struct Shown {
    id: String,
    seq: u64,
}

fn check_is_finalized(scope: &Scope<'_>) -> Result<(), ApiError> {
    let is_finalized = scope.gateway.backend.version() >= SIXTH;
    is_finalized.then_some(()).ok_or_else(|| bad_request("requests in bulk need the upgrade to be finalized"))
}

pub async fn post(scope: &Scope<'_>, body: &mut Upload<'_>) -> Answer {
    scope.claims.require_any(Right::Post)?;
    let text = body.read("the batch", limits::BATCH_BYTES).await?;
    check_is_finalized(scope)?;
    let key = scope.idempotency_key()?;
    let events = match text.len() {
        ..=INLINE_BYTES => parse(&text)?,
        _ => off_thread(scope.gateway, move || parse(&text)).await??,
    };
    for (index, event) in events.iter().enumerate() {
        check_may_post(scope, &event.program, &event.stream).map_err(|it| it.about_event(index))?;
        if key.is_some() && event.key == key {
            return Err(bad_request("its key is also the request's Idempotency-Key").about_event(index));
        }
    }
    body.keep_ids(events.len())?;
    let user = scope.claims.caller();
    let ticket = RequestTag::new(scope.space.space_hash(), &user, key.as_deref());
    let (began, batch) = (Instant::now(), Arc::new(Batch { events, user, key, cause: scope.cause() }));
    let answer = ask_unless_flooding(scope, Request::PostAll(batch.clone()), ticket).await;
    let Response::Accepted(places) = answer.inspect_err(crate::rest::note_error)? else {
        return Err(wrong_response());
    };
    let events = Vec::from_iter(places.into_iter().zip(&batch.events).map(|((seq, leadership), event)| {
        let id = EventId::Local { space: scope.space.clone(), seq, leadership };
        super::trace::note_post(scope, began, &id, (&event.program, &event.stream));
        Shown { id: id.to_string(), seq }
    }));
    Ok(json_reply(StatusCode::ACCEPTED, &Reply { events }))
}

fn parse(text: &[u8]) -> Result<Vec<Batched>, ApiError> {
    let Body { events } = parse_object(text)?;
    let too_large = |has: usize, what: &str, limit: usize| {
        Err(ApiError::new(
            ErrorCode::LimitExceeded,
            format!("the batch has {has} {what}; the limit is {limit}"),
        ))
    };
    if events.len() > limits::BATCH_EVENTS {
        return too_large(events.len(), "events", limits::BATCH_EVENTS);
    }
    let events = events
        .iter()
        .enumerate()
        .map(|(index, it)| parse_event(it.get()).map_err(|it| it.about_event(index)));
    let events: Vec<_> = events.collect::<Result<_, _>>()?;
    match events.iter().map(|it| it.payload.byte_len()).sum() {
        ..=limits::BATCH_BYTES => Ok(events),
        bytes => too_large(bytes, "bytes of payloads", limits::BATCH_BYTES),
    }
}

/// One of a batch's events, as a client gives it.
pub fn parse_event(text: &str) -> Result<Batched, ApiError> {
    if !text.starts_with('{') {
        return Err(bad_request("an event must be an object with `program`, `stream` and `payload`"));
    }
    let Given { program, stream, payload, key } = parse_object(text.as_bytes())?;
    let (program, stream) = (Name::new(&program)?, Name::new(&stream)?);
    check_open_to_clients(&stream)?;
    if key.as_ref().is_some_and(|key| key.is_empty() || key.len() > limits::KEY_BYTES) {
        return Err(bad_request(format!("a key must be 1 to {} bytes long", limits::KEY_BYTES)));
    }
    let payload = payload.map(|it| Json::parse(it.get().as_bytes(), "the payload", limits::PAYLOAD_BYTES));
    Ok(Batched { program, stream, payload: payload.unwrap_or(Ok(Json::NULL))?, key })
}

/// A failure's `code`, as a user gives it.
pub fn parse_code(text: &str) -> Result<EventErrorCode, ApiError> {
    EventErrorCode::deserialize(text.into_deserializer())
        .map_err(|error: serde::de::value::Error| bad_request(error.to_string().replace("variant", "code")))
}

pub async fn clear_failures(scope: &Scope<'_>, remedy: Remedy, body: &mut Upload<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    // To ignore filters that were put there would dismiss every failure.
    if !matches!(body.read("the body", INLINE_BYTES).await?.trim_ascii(), b"" | b"{}") {
        return Err(bad_request("give `program`, `code` and `after` in the query, and send no body"));
    }
    check_is_finalized(scope)?;
    let [program, code, after] = query_params(scope.query, ["program", "code", "after"])?;
    let step = Clearing {
        remedy,
        program: program.map(|it| Name::new(&it)).transpose()?,
        code: code.map(|it| parse_code(tidewell_model::ids::excerpt(&it))).transpose()?,
        rest: parse_param("after", after, "the `next` of an earlier answer")?,
    };
    let Response::Cleared(Cleared { seq, done, skipped, rest }) =
        scope.write(Request::ClearFailures(step.into()), None).await?
    else {
        return Err(wrong_response());
    };
    Ok(ok(&json!({ "seq": seq, "done": done, "skipped": skipped, "next": rest.map(|it| it.to_string()) })))
}
