//! `tidewell post`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::{Cause, Name, limits};
use ureq::http::Method;

use super::connection::Connection;
use super::post_all::post_all;
use crate::client::{Client, Key, NoAnswer, Refusal, Reply, Request, fresh_key};
use crate::{input, output};

/// A longer wait is made of several requests under the same key.
const WAIT_SLICE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell post demo/counter/add '{\"by\": 2}'")]
pub struct Post {
    /// SPACE/PROGRAM/STREAM, or PROGRAM/STREAM with --space
    #[arg(required_unless_present = "events")]
    address: Option<String>,
    /// JSON, @FILE, or - for standard input
    #[arg(default_value = "null", allow_negative_numbers = true)]
    payload: String,
    /// Post all events of a file, or of standard input for -, in their order. Each line is
    /// {"program", "stream", "payload"}, and may have a "key"
    #[arg(long, value_name = "FILE", conflicts_with_all = ["address", "wait"])]
    events: Option<PathBuf>,
    /// Leave out the file's events before this line, to go on after a refusal
    #[arg(long, value_name = "LINE", requires = "events", conflicts_with = "address")]
    from_line: Option<usize>,
    /// The space, if the address names none
    #[arg(long, short, env = "TIDEWELL_SPACE")]
    space: Option<Name>,
    /// An idempotency key: posting again under it runs nothing twice [default: a fresh one]
    #[arg(long)]
    key: Option<String>,
    /// A W3C trace context, for the HTTP requests that the event leads to
    #[arg(long, value_parser = traceparent)]
    traceparent: Option<String>,
    /// How long to wait for the result; 0 returns once the event is accepted
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    wait: u32,
    #[command(flatten)]
    connection: Connection,
}

fn traceparent(text: &str) -> Result<String> {
    anyhow::ensure!(
        Cause::traced(text) != Cause::NONE,
        "it is `00`, and then 32, 16 and 2 digits in lower-case hex, each after a `-`"
    );
    Ok(text.into())
}

#[derive(Deserialize)]
struct Event {
    id: String,
    /// `None` is also the result `null`.
    result: Option<Box<RawValue>>,
    error: Option<Refusal>,
}

impl Post {
    pub fn run(self) -> Result<()> {
        let key = self.key.clone().map_or_else(fresh_key, Key::from);
        if let Some(file) = &self.events {
            let space = self.space.as_ref().context("--events needs --space")?;
            let from_line = self.from_line.unwrap_or(1);
            return post_all(&self.connection, space, file, from_line, &key, self.traceparent);
        }
        let address = address(self.address.as_deref().unwrap_or_default(), self.space.as_ref())?;
        let payload = input::json(&self.payload, "the payload", limits::PAYLOAD_BYTES)?;
        let client = self.connection.open()?;
        let settle = |reply: Reply| if reply.status == 422 { Ok(reply) } else { reply.success() };
        let reply =
            self.send(&client, &address, payload.as_bytes(), &key).and_then(settle).map_err(|error| {
                let tenant = client.tenants.option_for(&address[0]);
                match error.is::<NoAnswer>() {
                    true => error.context(format!("to try again safely, add --key {key}{tenant}")),
                    false => error,
                }
            })?;
        let Event { id, result, error } = reply.parse()?;
        match reply.status {
            _ if self.connection.json => output::line(&reply.text)?,
            200 => output::line(result.as_deref().map_or("null", RawValue::get))?,
            202 => output::line(format!("Accepted as {id}"))?,
            _ => {}
        }
        error.map_or(Ok(()), |error| Err(error).context(format!("the event {id} failed")))
    }

    fn send(&self, client: &Client, address: &[Name; 3], payload: &[u8], key: &Key) -> Result<Reply> {
        let [space, program, stream] = address;
        let path = format!("/v1/spaces/{space}/programs/{program}/streams/{stream}");
        let until = Instant::now() + Duration::from_secs(self.wait.into());
        let mut accepted = None;
        loop {
            let wait = until.saturating_duration_since(Instant::now()).min(WAIT_SLICE);
            let mut request = Request::new(Method::POST, format!("{path}?wait={:.3}", wait.as_secs_f64()));
            request.traceparent.clone_from(&self.traceparent);
            match client.send(&request.body(payload).key(key.clone())) {
                Ok(reply) if reply.status == 202 && wait == WAIT_SLICE => accepted = Some(reply),
                Ok(reply) if matches!(reply.status, 200 | 202 | 422) => return Ok(reply),
                // An accepted event will run, and to report a failure would invite a second post.
                failure => return accepted.map_or(failure, Ok),
            }
        }
    }
}

/// The space, the program and the stream.
pub(super) fn address(text: &str, default_space: Option<&Name>) -> Result<[Name; 3]> {
    let names = text.split('/').map(Name::new).collect::<Result<Vec<_>, _>>()?;
    match (names.as_slice(), default_space) {
        ([space, program, stream], _) | ([program, stream], Some(space)) => {
            Ok([space, program, stream].map(Name::clone))
        }
        _ => bail!("give the address as SPACE/PROGRAM/STREAM, or as PROGRAM/STREAM with --space"),
    }
}
