//! `tidewell cluster resume`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use tidewell_model::Name;
use ureq::http::Method;

use super::connection::Connection;
use super::remedy::{Remedy, Survey};
use crate::client::cluster::Cluster;
use crate::client::{Client, Request, is_refusal};
use crate::{local, output};

const POLL: Duration = Duration::from_millis(100);
/// Far longer than an election takes.
const TIME_TO_RESUME: Duration = Duration::from_secs(30);

const CONDITION: &str = "\
This loses nothing if no other store's disk was restored from a backup or snapshot, or has lost writes that it
had synced. The stores cannot tell that after a loss of power, so you must. The named stores are fenced: their
data never serves again.";

#[derive(clap::Args)]
#[command(after_help = CONDITION)]
pub struct Resume {
    /// The stores that are gone for good, separated by commas
    #[arg(long, value_name = "NAMES", value_delimiter = ',', required = true)]
    without: Vec<Name>,
    /// Vouch for the other stores' disks, and go on. Without it, the command only shows what it would do
    #[arg(long)]
    no_disk_was_restored: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Resume {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let body = json!({ "without": self.without });
        let remedy = Remedy { path: "/v1/cluster/resume", body, consent: "noDiskWasRestored" };
        let reply = remedy.ask(&client, self.no_disk_was_restored)?;
        let groups = reply.parse::<Survey>()?.groups.len();
        let names = Vec::from_iter(self.without.iter().map(|name| name.as_str())).join(", ");
        let mut lines = Vec::new();
        if groups == 0 {
            lines.push(format!("No group waits for {names}. Nothing was changed."));
        } else if self.no_disk_was_restored {
            self.await_resumption(&client)?;
            lines.push(format!("{groups} groups go on without {names}."));
            for name in &self.without {
                lines.push(self.retire(&client, name)?);
            }
        } else {
            lines.push(format!("{groups} groups would go on without {names}.\n\n{CONDITION}"));
            lines.push("\nNothing was changed. To go on, add --no-disk-was-restored.".into());
        }
        output::line(if self.connection.json { reply.text } else { lines.join("\n") })
    }

    fn await_resumption(&self, client: &Client) -> Result<()> {
        let deadline = Instant::now() + TIME_TO_RESUME;
        loop {
            let cluster: Cluster = client.call(&Request::new(Method::GET, "/v1/cluster"))?.parse()?;
            if !cluster
                .nodes
                .iter()
                .any(|node| node.awaited && self.without.iter().any(|it| **it == node.name))
            {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "some groups still wait: run the command again");
            sleep(POLL);
        }
    }

    fn retire(&self, client: &Client, name: &Name) -> Result<String> {
        match client.call(&Request::new(Method::DELETE, format!("/v1/cluster/nodes/{name}")).repeatable()) {
            Err(error) if is_refusal(&error, "node_needed") => Ok(format!(
                "{name} is fenced, and no machine is there to take its copies. Start it with an empty data folder, \
                 or add a node and run `tidewell cluster remove {name}`."
            )),
            Err(error) => Err(error.context(format!("the cluster goes on, but {name} is not retired yet"))),
            Ok(_) => {
                self.connection.local_dir().map_or(Ok(()), |dir| local::forget(dir, name))?;
                Ok(format!("{name} is fenced, and is retired as soon as its copies have been replaced."))
            }
        }
    }
}
