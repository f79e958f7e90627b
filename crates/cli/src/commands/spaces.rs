//! `tidewell spaces`.

use anyhow::Result;
use indicatif::HumanBytes;
use serde_json::Value;
use tidewell_model::Name;
use ureq::http::Method;

use super::connection::Connection;
use super::pages::{self, cell};
use crate::client::{Client, Request, encode, fresh_key};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "Examples: tidewell spaces --failing\n          tidewell spaces delete acme --yes")]
pub struct Spaces {
    #[command(subcommand)]
    action: Option<Action>,
    /// List only those whose names start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// List only those with failures, failed queries, or derived values that hold an error
    #[arg(long)]
    failing: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Erase a space for good, and wait until its committed effects are delivered
    Delete {
        /// The space. It has no default
        name: Name,
        /// Confirm that all its documents, programs and secrets are to go
        #[arg(long, required = true)]
        yes: bool,
        /// For a space whose header is malformed, so that its tenant cannot be checked
        #[arg(long)]
        force: bool,
    },
}

impl Spaces {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        if let Some(Action::Delete { name, force, .. }) = &self.action {
            return self.delete(client, name, *force);
        }
        let path = format!("/v1/spaces?prefix={}&failing={}&limit=1000&", encode(&self.prefix), self.failing);
        let headings = ["SPACE", "SIZE", "EVENTS/S", "PENDING", "FAILURES", "FAILED QUERIES"];
        pages::print(&client, (&path, "spaces"), self.connection.json, headings, |space| {
            [
                cell(&space["name"]) + if space["deleting"] == true { " (being deleted)" } else { "" },
                HumanBytes(space["bytes"].as_u64().unwrap_or_default()).to_string(),
                format!("{:.1}", space["eventsPerSecond"].as_f64().unwrap_or_default()),
                cell(&space["pendingEvents"]),
                cell(&space["failures"]),
                cell(&space["failedQueries"]),
            ]
        })
    }

    fn delete(&self, mut client: Client, name: &Name, is_forced: bool) -> Result<()> {
        let query = if is_forced {
            client.tenants.given.get_or_insert(0);
            "force=true".to_owned()
        } else {
            // If the name is empty now, `seen` spares a tenant that moves in before a late attempt arrives.
            let status: Value =
                client.call(&Request::new(Method::GET, format!("/v1/spaces/{name}")))?.parse()?;
            let seen = status["seq"].as_u64().filter(|_| status["deleting"] != true).unwrap_or(0);
            format!("seen={seen}")
        };
        let request = Request::new(Method::DELETE, format!("/v1/spaces/{name}?{query}")).key(fresh_key());
        let mut has_told = false;
        loop {
            let reply = client.call(&request)?;
            if reply.parse::<Value>()?["status"] == "deleted" {
                return output::line(if self.connection.json {
                    reply.text
                } else {
                    format!("Deleted {name}")
                });
            }
            if !std::mem::replace(&mut has_told, true) {
                eprintln!(
                    "Still deleting. It goes on without this command; `tidewell queue -s {name}` shows its effects."
                );
            }
        }
    }
}
