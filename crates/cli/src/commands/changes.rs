//! `tidewell changes`.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::Name;
use tidewell_model::change_feed::Portion;
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{Request, encode};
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

impl Changes {
    pub fn run(self) -> Result<()> {
        // As a rule an empty one is left by a command that failed, and all state would come again.
        ensure!(
            self.after.as_ref().is_none_or(|it| !it.trim().is_empty()),
            "the cursor is empty: give one, or leave out --after to begin with the present state"
        );
        let (client, mut after) = (self.connection.open()?, self.after.unwrap_or_default());
        let (part, mut is_first) = (self.part.map(|it| it.to_string()).unwrap_or_default(), true);
        loop {
            let wait = if self.follow && !is_first { WAIT_SECONDS } else { 0 };
            let path =
                format!("/v1/feeds/{}/changes?after={}&part={part}&wait={wait}", self.name, encode(&after));
            let request = Request::new(Method::GET, path);
            let reply = if wait > 0 { client.call_through_outages(&request) } else { client.call(&request) }?;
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
            (after, is_first) = (next, false);
        }
    }
}
