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
        match (self.kind, self.cancel.is_empty()) {
            (None, _) => self.summarize(&client),
            (Some(Kind::Timers), true) => self.list_timers(&client),
            (Some(Kind::Requests), true) => self.list_requests(&client),
            (Some(Kind::Schedules), true) => self.list_schedules(&client),
            (Some(Kind::Timers), false) => {
                self.cancel.iter().try_for_each(|id| self.cancel(&client, "timers", id))
            }
            (Some(Kind::Requests), false) => {
                self.cancel.iter().try_for_each(|id| self.cancel(&client, "requests", id))
            }
            (Some(Kind::Schedules), false) => {
                bail!("a tick cannot be cancelled: pause its program, or deploy that without the schedule")
            }
        }
    }

    fn list<const N: usize>(
        &self,
        client: &Client,
        field: &str,
        headings: [&str; N],
        row: impl Fn(&Value) -> [String; N],
    ) -> Result<()> {
        let path = format!("/v1/spaces/{}/{field}?", self.place.space);
        pages::print(client, (&path, field), self.place.connection.json, headings, row)
    }

    fn list_timers(&self, client: &Client) -> Result<()> {
        self.list(client, "timers", ["ID", "DUE", "PROGRAM", "TO", "KEY", "PAYLOAD"], |item| {
            let [id, program, to, key, payload] =
                ["id", "program", "to", "key", "payload"].map(|it| cell(&item[it]));
            let doubt = if item["cancelInDoubt"] == true { " (cancel in doubt)" } else { "" };
            [id, due(item) + doubt, program, to, key, payload]
        })
    }

    fn list_requests(&self, client: &Client) -> Result<()> {
        let headings = ["ID", "DUE", "PROGRAM", "METHOD", "URL", "TRIES", "KEY", "LIMIT"];
        self.list(client, "requests", headings, |item| {
            let [id, program, method, url, tries, key] =
                ["id", "program", "method", "url", "tries", "key"].map(|it| cell(&item[it]));
            [id, due(item), program, method, url, tries, key, limit(&item["limit"])]
        })
    }

    fn list_schedules(&self, client: &Client) -> Result<()> {
        self.list(client, "schedules", ["DUE", "PROGRAM", "STREAM", "CRON", "ZONE"], |item| {
            let [program, stream, cron, zone] =
                ["program", "stream", "cron", "timeZone"].map(|field| cell(&item[field]));
            [due(item), program, stream, cron, zone]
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

fn due(item: &Value) -> String {
    output::time(item["dueAt"].as_u64().unwrap_or_default())
}

fn limit(limit: &Value) -> String {
    let bounds = [("perSecond", "a second"), ("atOnce", "at once")].map(|(field, unit)| {
        limit[field].as_f64().map(|it| format!(", {} {unit}", (it * 1e4).round() / 1e4))
    });
    cell(&limit["name"]) + &String::from_iter(bounds.into_iter().flatten())
}
