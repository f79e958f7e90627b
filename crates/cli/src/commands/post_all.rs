//! `tidewell post --events`.

use std::path::Path;

use anyhow::{Context, Error, Result};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewell_gateway::parse_event;
use tidewell_model::bulk::Batched;
use tidewell_model::{Json, Name, Text, limits};
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{Key, NoAnswer, Refusal, Request, is_refusal};
use crate::{input, interruption, output};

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
    from_line: usize,
    key: &Key,
    traceparent: Option<String>,
) -> Result<()> {
    let mut events = read(file)?;
    events.retain(|(line, _)| *line >= from_line);
    let (client, mut done) = (connection.open()?, 0);
    let advice = |(done, tenant): &(usize, String)| repeat_advice(*done, key, tenant);
    interruption::with_advice(advice, |note| {
        while let rest @ [_, ..] = &events[done..] {
            let batch = first_batch(rest);
            let mut request = Request::new(Method::POST, format!("/v1/spaces/{space}/events"))
                .body(format!(r#"{{"events":[{}]}}"#, batch.join(",")))
                .key(key.part(format!("{from_line}/{done}")));
            request.traceparent.clone_from(&traceparent);
            let tenant = || client.tenants.option_for(space);
            let reply = client.learn_tenant(&request).and_then(|()| {
                note((done, tenant()));
                client.call(&request)
            });
            let reply = reply.map_err(|error| stopped(error, done, rest, key, &tenant()))?;
            if connection.json {
                reply.parse::<Accepted>()?.events.iter().try_for_each(output::line)?;
            }
            done += batch.len();
        }
        Ok(())
    })?;
    if connection.json { Ok(()) } else { output::line(format!("Events accepted: {done}")) }
}

fn first_batch(events: &[(usize, String)]) -> Vec<&str> {
    let mut bytes = 0;
    let fits = |(_, text): &&(usize, String)| {
        bytes += text.len() + 1;
        bytes <= USUAL_BYTES
    };
    events.iter().take(limits::BATCH_EVENTS).take_while(fits).map(|(_, text)| &**text).collect()
}

fn repeat_advice(done: usize, key: &Key, tenant: &str) -> String {
    format!("stopped after {done} events; to go on safely, repeat with --key {key}{tenant}")
}

/// Names the refused event's line, and says how to go on with `rest` so that nothing is posted twice.
fn stopped(mut error: Error, done: usize, rest: &[(usize, String)], key: &Key, tenant: &str) -> Error {
    if is_refusal(&error, "wrong_tenant") {
        return error.context(format!("stopped after {done} events, since the space has another tenant"));
    }
    if is_refusal(&error, "key_expired") {
        let line = rest[0].0;
        return error.context(format!(
            "it is too late to tell whether an earlier run has posted the events from line {line} on; to post them \
             all, run it with --from-line {line}{tenant} and no --key"
        ));
    }
    let is_final = !error.is::<NoAnswer>()
        && error.downcast_ref().is_some_and(|refusal: &Refusal| !refusal.may_have_taken_effect);
    if let Some(refusal) = error.downcast_mut::<Refusal>() {
        let named = refusal.message.strip_prefix("events[").and_then(|it| it.split_once("]: "));
        let placed = named.and_then(|(index, why)| Some((rest.get(index.parse::<usize>().ok()?)?.0, why)));
        if let Some((line, why)) = placed {
            refusal.message = format!("line {line}: {why}");
        }
    }
    error.context(match (is_final, rest[0].0) {
        (false, _) => repeat_advice(done, key, tenant),
        (true, _) if done == 0 => "no event is accepted".into(),
        (true, line) => format!(
            "the events before line {line} are accepted, and no others; once the cause is mended, go on \
             with{tenant} --from-line {line}"
        ),
    })
}

/// Each event's line, and its compact text.
fn read(file: &Path) -> Result<Vec<(usize, String)>> {
    let text = input::text(file)?;
    // Files that were joined have a byte-order mark each.
    let lines = (1..)
        .zip(text.lines().map(|line| line.trim_start_matches('\u{feff}').trim()))
        .filter(|(_, line)| !line.is_empty());
    let parse = |(number, line)| {
        let Batched { program, stream, payload, key } = &parse_event(line)
            .with_context(|| format!("{}, line {number}: each line must have one event", file.display()))?;
        Ok((number, serde_json::to_string(&Sent { program, stream, payload, key })?))
    };
    lines.map(parse).collect()
}
