//! `tidewell watch`.

use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use serde::Deserialize;
use serde_json::json;
use tidewell_model::{DocId, Seq};
use ureq::http::Method;

use super::connection::InSpace;
use super::docs::Doc;
use crate::client::{Client, Held, Refusal, Request, encode};
use crate::output;

const RECONNECT_PAUSE: Duration = Duration::from_millis(500);
const LOST: &str = "the connection was lost";
const POLL_PAUSE: Duration = Duration::from_secs(1);
/// Large states are fetched less often.
const POLLED_BYTES_PER_MS: u64 = 200;
/// The stream may have been silent for another reason than a proxy, so it is tried again.
const POLLS_FOR: Duration = Duration::from_secs(120);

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
    /// A poll has its error in here.
    body: Option<Box<Event>>,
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
        let request = request.for_one_tenant_of(&self.place.space).may_be_held();
        let client = self.place.connection.open()?;
        let mut watcher = Watcher { watch: &self, client, has_begun: false, polled: None };
        loop {
            let cause = match watcher.print_all(&request) {
                Err(error) if error.is::<Held>() => {
                    watcher.client.try_another_node();
                    watcher.poll(&request)?
                }
                cause => Some(cause?),
            };
            if let Some(cause) = cause {
                eprintln!("{}; reconnecting", output::one_line(&cause));
                watcher.client.try_another_node();
                std::thread::sleep(RECONNECT_PAUSE);
            }
        }
    }
}

struct Watcher<'a> {
    watch: &'a Watch,
    client: Client,
    has_begun: bool,
    /// The documents that were printed last, if a poll brought them.
    polled: Option<String>,
}

impl Watcher<'_> {
    /// The data on each line of the answer, which is empty for a heartbeat.
    fn events(&mut self, request: &Request) -> Result<impl Iterator<Item = std::io::Result<String>> + use<>> {
        let reply = if self.has_begun {
            self.client.call_through_outages(request)
        } else {
            self.client.call(request)
        };
        let stream = reply?.stream.context("the answer is no stream of events")?;
        self.has_begun = true;
        let data = |line: String| line.strip_prefix("data: ").unwrap_or_default().to_owned();
        Ok(BufReader::new(stream).lines().map(move |line| line.map(data)))
    }

    /// Says why the stream ended, if another may do better.
    fn print_all(&mut self, request: &Request) -> Result<String> {
        for data in self.events(request)? {
            output::check_reader()?;
            match data {
                Err(error) => match error.into() {
                    ureq::Error::Timeout(_) => bail!(Held),
                    _ => break,
                },
                Ok(data) if data.is_empty() => {}
                Ok(data) => {
                    self.polled = None;
                    if let Some(cause) = self.print(&data)? {
                        return Ok(cause);
                    }
                }
            }
        }
        Ok(LOST.into())
    }

    /// Asks for first states in answers that end, which pass a proxy that buffers. Says why one failed, if any did.
    fn poll(&mut self, stream: &Request) -> Result<Option<String>> {
        let Watch { ids, prefixes, place } = self.watch;
        let watch = json!({ "space": place.space, "ids": ids, "prefixes": prefixes });
        let body = json!([{ "id": 1, "watch": watch, "tenant": self.client.tenants.of(stream) }]);
        let request =
            Request::new(Method::POST, "/v1/watch?once=true").body(body.to_string()).repeatable().endless();
        let began = Instant::now();
        while began.elapsed() < POLLS_FOR {
            output::check_reader()?;
            let own = |data: String| Some(format!("{{{}", data.strip_prefix(r#"{"id":1,"#)?));
            let Some(data) = self.events(&request)?.map_while(Result::ok).find_map(own) else {
                return Ok(Some(LOST.into()));
            };
            let docs = data.split_once(r#""docs":"#).map(|(_, docs)| docs);
            if docs.is_none() || docs != self.polled.as_deref() {
                if let Some(cause) = self.print(&data)? {
                    return Ok(Some(cause));
                }
                self.polled = docs.map(String::from);
            }
            std::thread::sleep(
                POLL_PAUSE.max(Duration::from_millis(data.len() as u64 / POLLED_BYTES_PER_MS)),
            );
        }
        Ok(None)
    }

    /// Says why the watch has to begin anew, if it has.
    fn print(&self, data: &str) -> Result<Option<String>> {
        let Ok(event) = serde_json::from_str::<Event>(data) else { return Ok(Some(LOST.into())) };
        match event.error.or(event.body.and_then(|body| body.error)) {
            Some(error) if matches!(error.code.as_str(), "unavailable" | "overloaded") => {
                return Ok(Some(error.to_string()));
            }
            Some(error) => return Err(error.into()),
            None if self.watch.place.connection.json => output::line(data)?,
            None => {
                output::line(format!("seq {}{}", event.seq, if event.reset { ", whole state" } else { "" }))?;
                output::table(event.docs.iter().map(Doc::row))?;
            }
        }
        Ok(None)
    }
}
