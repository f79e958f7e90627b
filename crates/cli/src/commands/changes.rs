//! `tidewell changes`.

use std::sync::mpsc;
use std::thread::JoinHandle;

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::Name;
use tidewell_model::change_feed::{Cursor, Opening, Portion};
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{Client, Reply, Request, encode};
use crate::output;

/// Well within the time after which the client takes an answer for lost.
const WAIT_SECONDS: u32 = 5;

#[derive(clap::Args)]
#[command(
    after_help = "After each page of changes comes a line { \"next\": CURSOR }, from which --after goes on."
)]
pub struct Changes {
    /// The feed, as added by `tidewell feeds add`
    name: Name,
    /// Go on from this cursor, or with `now` leave out the present state [default: begin with the present state]
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
    /// Go on printing new changes until Ctrl-C
    #[arg(long, short)]
    follow: bool,
    /// Take only this share of the spaces, as in 2/4 for the second of four consumers
    #[arg(long, value_name = "I/N")]
    part: Option<Portion>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    changes: Vec<&'a RawValue>,
    next: String,
    more: bool,
}

/// A page that is on its way.
struct Asked {
    after: String,
    /// Each comes with a client that keeps to the node that has answered.
    opening: mpsc::Receiver<(Opening, Client)>,
    answer: JoinHandle<(Client, Result<Reply>)>,
}

impl Changes {
    pub fn run(self) -> Result<()> {
        // As a rule an empty one is left by a command that failed, and all state would come again.
        ensure!(
            self.after.as_ref().is_none_or(|it| !it.trim().is_empty()),
            "the cursor is empty: give one, or leave out --after to begin with the present state"
        );
        // The first page waits for nothing, not even for an outage to end, since `now` would move on meanwhile.
        let mut asked = self.ask(self.connection.open()?, self.after.clone().unwrap_or_default(), 0);
        let wait = if self.follow { WAIT_SECONDS } else { 0 };
        loop {
            let Asked { after, opening, answer } = asked;
            let ahead = opening
                .recv()
                .ok()
                .filter(|(it, _)| it.more)
                .map(|(it, client)| self.ask(client, it.next, wait));
            let (client, reply) = answer.join().expect("a request does not panic");
            let reply = reply?;
            let Page { changes, next, more } = serde_json::from_str(&reply.text)?;
            let is_last = !more && !self.follow;
            if !changes.is_empty() || is_last || next != after {
                let lines: String = changes.iter().flat_map(|change| [change.get(), "\n"]).collect();
                output::line(format_args!("{lines}{}", json!({ "next": next })))?;
            }
            if is_last {
                return Ok(());
            }
            output::check_reader()?;
            // A second attempt may have brought another page than the first had begun.
            asked = ahead.filter(|it| it.after == next).unwrap_or_else(|| self.ask(client, next, wait));
        }
    }

    fn ask(&self, client: Client, after: String, wait: u32) -> Asked {
        let part = self.part.map(|it| it.to_string()).unwrap_or_default();
        let path = format!("/v1/feeds/{}/changes?part={part}&wait={wait}", self.name);
        let mut request = match after.len() {
            0 => Request::new(Method::GET, path),
            1..=Cursor::LONGEST_IN_URL => {
                Request::new(Method::GET, format!("{path}&after={}", encode(&after)))
            }
            _ => Request::new(Method::POST, path).body(json!({ "after": after }).to_string()).repeatable(),
        };
        let (listener, opening) = mpsc::channel();
        request.on_opening = Some(listener);
        let answer = std::thread::spawn(move || {
            let reply = if wait > 0 { client.call_through_outages(&request) } else { client.call(&request) };
            (client, reply)
        });
        Asked { after, opening, answer }
    }
}
