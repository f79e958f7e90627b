//! Delayed sends and HTTP requests that are still to go out, and schedules' next ticks.

use std::str::FromStr;

use serde::Serialize;
use tidewell_model::backlog::{Pending, PendingEffect, PendingKind};
use tidewell_model::outbox::Limit;
use tidewell_model::request::{Request, Response};
use tidewell_model::schedule::Schedule;
use tidewell_model::{Json, Name, Text, UnixMs};

use super::{Answer, Scope, page_reply};
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{bad_request, decode, page_limit, parse_param, query_params};

/// `DUE-NUMBER`: a timer's id, and the cursor of each list.
struct DueCursor(UnixMs, u64);

impl FromStr for DueCursor {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (due, number) = text.split_once('-').unwrap_or((text, ""));
        Ok(Self(due.parse()?, number.parse()?))
    }
}

fn place_of(pending: &Pending) -> String {
    format!("{}-{}", pending.place.0, pending.place.1)
}

#[derive(Serialize)]
#[serde(untagged, rename_all_fields = "camelCase")]
enum Shown<'a> {
    Timer {
        id: String,
        due_at: UnixMs,
        program: &'a Name,
        key: &'a Option<Text>,
        to: &'a str,
        payload: &'a Json,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        cancel_in_doubt: bool,
    },
    Request {
        id: String,
        due_at: UnixMs,
        program: &'a Name,
        method: &'a str,
        url: &'a str,
        tries: u32,
        key: Option<&'a Text>,
        limit: Option<ShownLimit<'a>>,
    },
    Tick {
        due_at: UnixMs,
        program: &'a Name,
        #[serde(flatten)]
        schedule: &'a Schedule,
    },
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct ShownLimit<'a> {
    name: &'a Text,
    per_second: Option<f64>,
    at_once: Option<u32>,
}

fn show_limit(Limit { name, rate, at_once }: &Limit) -> ShownLimit<'_> {
    let per_second = rate.map(|it| f64::from(it.count) * 1e3 / it.window as f64);
    ShownLimit { name, per_second, at_once: *at_once }
}

fn show(pending: &Pending) -> Shown<'_> {
    let (due_at, program) = (pending.due, &pending.program);
    match &pending.what {
        PendingEffect::Timer { key, to, payload, cancel_in_doubt } => Shown::Timer {
            id: place_of(pending),
            due_at,
            program,
            key,
            to,
            payload,
            cancel_in_doubt: *cancel_in_doubt,
        },
        PendingEffect::Tick(schedule) => Shown::Tick { due_at, program, schedule },
        PendingEffect::Request { id, method, url, tries } => Shown::Request {
            id: id.to_string(),
            due_at,
            program,
            method,
            url,
            tries: *tries,
            key: None,
            limit: None,
        },
        PendingEffect::RequestWithPolicy { id, method, url, tries, key, limit } => {
            let (key, limit) = (key.as_ref(), limit.as_ref().map(show_limit));
            Shown::Request { id: id.to_string(), due_at, program, method, url, tries: *tries, key, limit }
        }
    }
}

async fn list(scope: &Scope<'_>, kind: PendingKind, field: &str) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let [after, limit] = query_params(scope.query, ["after", "limit"])?;
    let after = parse_param("after", after, "the `next` of an earlier page")?
        .map(|DueCursor(due, number)| (due, number));
    let Response::Pending(page) =
        scope.ask(Request::Pending { kind, after, limit: page_limit(limit)? }).await?
    else {
        return Err(wrong_response());
    };
    Ok(page_reply(field, &page, show, place_of))
}

pub async fn timers(scope: &Scope<'_>) -> Answer {
    list(scope, PendingKind::Timers, "timers").await
}

pub async fn requests(scope: &Scope<'_>) -> Answer {
    list(scope, PendingKind::Requests, "requests").await
}

pub async fn schedules(scope: &Scope<'_>) -> Answer {
    list(scope, PendingKind::Schedules, "schedules").await
}

pub async fn cancel_timer(scope: &Scope<'_>, id: &str) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let DueCursor(due, number) = decode(id)?
        .parse()
        .map_err(|_| bad_request("a timer's id is two numbers with a hyphen, as listed"))?;
    scope.change(Request::CancelTimer(due, number), None).await
}

pub async fn cancel_request(scope: &Scope<'_>, id: &str) -> Answer {
    scope.claims.require_any(Right::Operate)?;
    let id = decode(id)?;
    scope.change(Request::CancelRequest(id.parse()?), None).await
}
