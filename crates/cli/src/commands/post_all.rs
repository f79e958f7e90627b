//! `tidewell post --events`.

use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewell_gateway::parse_event;
use tidewell_model::bulk::Batched;
use tidewell_model::{Json, Name, Text, limits};
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{NoAnswer, Request};
use crate::{input, output};

/// Proxies often take no more than 1 MiB.
const USUAL_BYTES: usize = 700 << 10;

#[derive(Serialize)]
struct Sent<'a> {
    program: &'a Name,
    stream: &'a Name,
    payload: &'a Json,
    key: &'a Option<Text>,
}

#[derive(Deserialize)]
struct Accepted {
    events: Vec<Box<RawValue>>,
}

/// The whole file is checked before any of it is sent. Each batch's key is made from `key` and its place.
pub fn post_all(
    connection: &Connection,
    space: &Name,
    file: &Path,
    key: &str,
    traceparent: Option<String>,
) -> Result<()> {
    let events = read(file)?;
    let (client, mut done) = (connection.open()?, 0);
    while let rest @ [(first_line, _), ..] = &events[done..] {
        let mut bytes = 0;
        let fits = |(_, text): &&(usize, String)| {
            bytes += text.len() + 1;
            bytes <= USUAL_BYTES
        };
        let batch =
            Vec::from_iter(rest.iter().take(limits::BATCH_EVENTS).take_while(fits).map(|(_, text)| &**text));
        let mut request = Request::new(Method::POST, format!("/v1/spaces/{space}/events"))
            .body(format!(r#"{{"events":[{}]}}"#, batch.join(",")))
            .key(format!("{key}/{done}").into());
        request.traceparent.clone_from(&traceparent);
        let reply = client.call(&request).map_err(|error| match error.is::<NoAnswer>() {
            true => error
                .context(format!("stopped after {done} events; to go on safely, repeat with --key {key}")),
            false if done == 0 => error.context("no event is accepted"),
            false => {
                error.context(format!("the events before line {first_line} are accepted, and no others"))
            }
        })?;
        if connection.json {
            reply.parse::<Accepted>()?.events.iter().try_for_each(output::line)?;
        }
        done += batch.len();
    }
    if connection.json { Ok(()) } else { output::line(format!("Events accepted: {done}")) }
}

/// Each event's line, and its compact text.
fn read(file: &Path) -> Result<Vec<(usize, String)>> {
    let text = input::text(file)?;
    let lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty());
    let parse = |(number, line)| {
        let Batched { program, stream, payload, key } = &parse_event(line)
            .with_context(|| format!("{}, line {number}: each line must have one event", file.display()))?;
        Ok((number, serde_json::to_string(&Sent { program, stream, payload, key })?))
    };
    lines.map(parse).collect()
}
