//! Failures and logs.

use hyper::StatusCode;
use serde::Serialize;
use tidewell_model::event::{ListedFailure, LogLevel};
use tidewell_model::request::{LogEntry, Request, Response};
use tidewell_model::{ApiError, Json, Name, ShownCause, Text, UnixMs};

use super::events::{event_status, status_reply};
use super::{Answer, Scope, page_reply};
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{decode, page_limit, parse_param, query_params};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ShownFailure<'a> {
    id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    target: Option<&'a Name>,
    program: &'a Name,
    stream: &'a Text,
    payload: &'a Json,
    attempt: u32,
    failed_at: UnixMs,
    error: Json,
    replied: bool,
    cause: ShownCause,
}

impl<'a> From<&'a ListedFailure> for ShownFailure<'a> {
    fn from(ListedFailure { failure, replied, cause, .. }: &'a ListedFailure) -> Self {
        Self {
            id: failure.id.to_string(),
            target: failure.target.as_ref(),
            program: &failure.program,
            stream: &failure.stream,
            payload: &failure.payload,
            attempt: failure.attempt,
            failed_at: failure.failed_at,
            error: failure.error.to_json(),
            replied: *replied,
            cause: cause.shown(&failure.id),
        }
    }
}

#[derive(Serialize)]
struct ShownLine<'a> {
    number: u64,
    at: UnixMs,
    program: &'a Name,
    origin: &'a Text,
    level: LogLevel,
    text: &'a str,
}

impl<'a> From<&'a LogEntry> for ShownLine<'a> {
    fn from(LogEntry { number, at, program, origin, line }: &'a LogEntry) -> Self {
        Self { number: *number, at: *at, program, origin, level: line.level, text: &line.text }
    }
}

pub async fn failures(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let (after, limit) = page_query(scope)?;
    let Response::Failures(page) = scope.ask(Request::Failures { after, limit }).await? else {
        return Err(wrong_response());
    };
    Ok(page_reply("failures", &page, ShownFailure::from, |listed| listed.number))
}

pub async fn retry(scope: &Scope<'_>, id: &str) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let id = decode(id)?;
    let [force] = query_params(scope.query, ["force"])?;
    let is_forced = parse_param("force", force, "true or false")?.unwrap_or(false);
    let retry = if is_forced { Request::ForceRetry } else { Request::RetryFailure };
    let status = event_status(scope.write(retry(id.parse()?), None).await?)?;
    Ok(status_reply(StatusCode::ACCEPTED, &status, None))
}

pub async fn dismiss(scope: &Scope<'_>, id: &str) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let id = decode(id)?;
    let [force] = query_params(scope.query, ["force"])?;
    let is_forced = parse_param("force", force, "true or false")? == Some(true);
    let dismiss = if is_forced { Request::ForceDismissal } else { Request::DismissFailure };
    scope.change(dismiss(id.parse()?), None).await
}

pub async fn logs(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let (after, limit) = page_query(scope)?;
    let Response::Logs(page) = scope.ask(Request::Logs { after, limit }).await? else {
        return Err(wrong_response());
    };
    Ok(page_reply("logs", &page, ShownLine::from, |entry| entry.number))
}

fn page_query(scope: &Scope<'_>) -> Result<(u64, u32), ApiError> {
    let [after, limit] = query_params(scope.query, ["after", "limit"])?;
    let after = parse_param("after", after, "the `next` of an earlier page")?;
    Ok((after.unwrap_or(0), page_limit(limit)?))
}
