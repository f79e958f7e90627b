//! `tidewell queue`.

use anyhow::{Context, Result, bail};
use serde_json::Value;
use ureq::http::Method;

use super::connection::InSpace;
use super::pages::{self, cell};
use crate::client::{Client, fresh_key, plain_id};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell queue --space demo timers --cancel 1799237400000-7")]
pub struct Queue {
    /// What to list [default: a summary of all that waits]
    kind: Option<Kind>,
    /// Cancel these, by their ids as listed
    #[arg(long, value_name = "ID", num_args = 1.., requires = "kind", value_parser = plain_id)]
    cancel: Vec<String>,
    #[command(flatten)]
    place: InSpace,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// Delayed sends that are not yet due
    Timers,
    /// HTTP requests that have no answer yet
    Requests,
    /// The next tick of each program's schedules
    Schedules,
}

impl Queue {
    pub fn run(self) -> Result<()> {
        let client = self.place.connection.open()?;
        let (field, headings, fields) = match self.kind {
            None => return self.summarize(&client),
            Some(Kind::Timers) => ("timers", ["TO", "KEY", "PAYLOAD"], ["to", "key", "payload"]),
            Some(Kind::Requests) => ("requests", ["METHOD", "URL", "TRIES"], ["method", "url", "tries"]),
            Some(Kind::Schedules) if !self.cancel.is_empty() => {
                bail!("a tick cannot be cancelled: pause its program, or deploy that without the schedule")
            }
            Some(Kind::Schedules) => return self.list_schedules(&client),
        };
        if !self.cancel.is_empty() {
            return self.cancel.iter().try_for_each(|id| self.cancel(&client, field, id));
        }
        let path = format!("/v1/spaces/{}/{field}?", self.place.space);
        let headings = ["ID", "DUE", "PROGRAM", headings[0], headings[1], headings[2]];
        pages::print(&client, (&path, field), self.place.connection.json, headings, |item| {
            let [first, second, third] = fields.map(|field| cell(&item[field]));
            let due = output::time(item["dueAt"].as_u64().unwrap_or_default());
            let due = if item["cancelInDoubt"] == true { format!("{due} (cancel in doubt)") } else { due };
            [cell(&item["id"]), due, cell(&item["program"]), first, second, third]
        })
    }

    fn list_schedules(&self, client: &Client) -> Result<()> {
        let path = format!("/v1/spaces/{}/schedules?", self.place.space);
        let headings = ["DUE", "PROGRAM", "STREAM", "CRON", "ZONE"];
        pages::print(client, (&path, "schedules"), self.place.connection.json, headings, |item| {
            let [program, stream, cron, zone] =
                ["program", "stream", "cron", "timeZone"].map(|field| cell(&item[field]));
            [output::time(item["dueAt"].as_u64().unwrap_or_default()), program, stream, cron, zone]
        })
    }

    fn cancel(&self, client: &Client, field: &str, id: &str) -> Result<()> {
        let request = self.place.request(Method::DELETE, format!("{field}/{id}")).key(fresh_key());
        let reply = client.call(&request).with_context(|| id.to_owned())?;
        output::line(if self.place.connection.json { reply.text } else { format!("Cancelled {id}") })
    }

    fn summarize(&self, client: &Client) -> Result<()> {
        let reply = client.call(&self.place.request(Method::GET, "queue"))?;
        if self.place.connection.json {
            return output::line(reply.text);
        }
        let queue: Value = reply.parse()?;
        let mut rows = vec![["WHAT", "PENDING", "WAITING FOR"].map(String::from)];
        for (list, name, what) in [("programs", "program", "events of"), ("targets", "space", "effects for")]
        {
            let row = |it: &Value| {
                [format!("{what} {}", cell(&it[name])), cell(&it["pending"]), cell(&it["waitingFor"])]
            };
            rows.extend(queue[list].as_array().into_iter().flatten().map(row));
        }
        let stuck =
            |records| [cell(records), "?".into(), "a disk to be mended: no copy can read this".into()];
        rows.extend(queue["unreadable"].as_array().into_iter().flatten().map(stuck));
        rows.push(["timers".into(), cell(&queue["delayedSends"]), String::new()]);
        rows.push(["requests".into(), cell(&queue["httpRequests"]), String::new()]);
        output::table(rows)
    }
}
