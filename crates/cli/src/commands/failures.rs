//! `tidewell failures`.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::UnixMs;
use ureq::http::Method;

use crate::client::{Client, InSpace, Refusal, encode};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell failures --space demo retry demo~17")]
pub struct Failures {
    /// What to do with the failures named [default: list them all]
    #[arg(requires = "ids")]
    action: Option<Action>,
    /// Failures' ids, as listed
    ids: Vec<String>,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Put it at the back of its queue, as its next attempt
    Retry,
    /// Forget it
    Dismiss,
}

#[derive(Deserialize)]
struct Page {
    failures: Vec<Box<RawValue>>,
    next: Option<u64>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Failure {
    id: String,
    target: Option<String>,
    program: String,
    stream: String,
    failed_at: UnixMs,
    error: Refusal,
}

impl Failures {
    pub fn run(self) -> Result<()> {
        let client = self.place.connection.open()?;
        match self.action {
            Some(action) => self.ids.iter().try_for_each(|id| self.act(&client, action, id)),
            None => self.list(&client),
        }
    }

    fn act(&self, client: &Client, action: Action, id: &str) -> Result<()> {
        let (method, ending, done) = match action {
            Action::Retry => (Method::POST, "/retry", "Queued again:"),
            Action::Dismiss => (Method::DELETE, "", "Dismissed"),
        };
        let request = self.place.request(method, format!("failures/{}{ending}", encode(id)));
        let reply = client.call(&request).with_context(|| id.to_owned())?;
        output::line(if self.place.connection.json { reply.text } else { format!("{done} {id}") })
    }

    fn list(&self, client: &Client) -> Result<()> {
        let mut next = Some(0);
        while let Some(after) = next {
            let request = self.place.request(Method::GET, format!("failures?after={after}"));
            let page: Page = client.call(&request)?.parse()?;
            if self.place.connection.json {
                page.failures.iter().try_for_each(output::line)?;
            } else if page.failures.is_empty() && after == 0 {
                eprintln!("{} has no failures", self.place.space);
            } else {
                output::table(page.failures.iter().map(|failure| row(failure)).collect::<Result<Vec<_>>>()?)?;
            }
            next = page.next;
        }
        Ok(())
    }
}

fn row(failure: &RawValue) -> Result<[String; 5]> {
    let Failure { id, target, program, stream, failed_at, error } = serde_json::from_str(failure.get())?;
    let address = target.into_iter().chain([program, stream]).collect::<Vec<_>>().join("/");
    Ok([id, output::time(failed_at), address, error.code, error.message])
}
