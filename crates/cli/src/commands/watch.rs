//! `tidewell watch`.

use std::io::{BufRead, BufReader, Read};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use tidewell_model::{DocId, Seq};
use ureq::http::Method;

use super::connection::InSpace;
use super::docs::Doc;
use crate::client::{Refusal, encode};
use crate::output;

const RECONNECT_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell watch --space demo @inbox/unread --prefix tasks/")]
pub struct Watch {
    /// Ids of documents, or @PROGRAM/NAME for derived values [default: all documents]
    ids: Vec<DocId>,
    /// Also the ids that start with this; repeat it
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Deserialize)]
struct Event {
    #[serde(default)]
    seq: Seq,
    #[serde(default)]
    reset: bool,
    #[serde(default)]
    docs: Vec<Doc>,
    error: Option<Refusal>,
}

impl Watch {
    /// Once it has begun, it outlasts any outage.
    pub fn run(mut self) -> Result<()> {
        if self.ids.is_empty() && self.prefixes.is_empty() {
            self.prefixes.push(String::new());
        }
        let ids = self.ids.iter().map(|id| format!("id={}", encode(id)));
        let query: Vec<_> =
            ids.chain(self.prefixes.iter().map(|prefix| format!("prefix={}", encode(prefix)))).collect();
        let request = self.place.request(Method::POST, "watch").body(query.join("&")).repeatable().endless();
        let request = request.for_one_tenant_of(&self.place.space);
        let client = self.place.connection.open()?;
        let mut reply = client.call(&request)?;
        loop {
            let cause = self.print_all(reply.stream.context("the answer is no stream of events")?)?;
            eprintln!("{}; reconnecting", output::one_line(&cause));
            client.try_another_node();
            std::thread::sleep(RECONNECT_PAUSE);
            reply = client.call_through_outages(&request)?;
        }
    }

    /// Says why the stream ended, if another may do better.
    fn print_all(&self, stream: impl Read) -> Result<String> {
        for line in BufReader::new(stream).lines().map_while(Result::ok) {
            output::check_reader()?;
            let Some(data) = line.strip_prefix("data: ") else { continue };
            let Ok(event) = serde_json::from_str::<Event>(data) else { break };
            match event.error {
                Some(error) if matches!(error.code.as_str(), "unavailable" | "overloaded") => {
                    return Ok(error.to_string());
                }
                Some(error) => return Err(error.into()),
                None if self.place.connection.json => output::line(data)?,
                None => {
                    output::line(format!(
                        "seq {}{}",
                        event.seq,
                        if event.reset { ", whole state" } else { "" }
                    ))?;
                    output::table(event.docs.iter().map(Doc::row))?;
                }
            }
        }
        Ok("the connection was lost".into())
    }
}
