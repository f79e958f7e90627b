//! `tidewell cluster init`, `remove`, `recover` and `salvage`, for local and real clusters alike.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tidewell_model::{Name, ShardId};
use ureq::http::Method;

use super::connection::Connection;
use super::remedy::{Remedy, Stranded, Survey};
use crate::client::Request;
use crate::client::cluster::Cluster;
use crate::{local, output};

const POLL: Duration = Duration::from_millis(250);
const TIME_TO_RECOVER: Duration = Duration::from_secs(30);
const UNFINISHED: &str = "the recovery has begun, but some groups have yet to go on: run the command again";

#[derive(clap::Args)]
#[command(
    after_help = "It is refused unless every seed answers that it is empty. If a cluster was here before, \
    do not run it: mount its stores' data folders."
)]
pub struct Init {
    #[command(flatten)]
    connection: Connection,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        client.call(&Request::new(Method::POST, "/v1/cluster/init").repeatable())?;
        let (id, nodes) = loop {
            let reply = client.call(&Request::new(Method::GET, "/v1/cluster").repeatable());
            let cluster: Cluster =
                reply.context("the founding has begun, and needs all seeds running")?.parse()?;
            match cluster.id {
                Some(id) => break (id, cluster.nodes),
                None => sleep(POLL),
            }
        };
        if self.connection.json {
            return output::line(json!({ "id": id }).to_string());
        }
        let mut stores = Vec::from_iter(nodes.into_iter().filter(|it| it.role.stores()).map(|it| it.name));
        stores.sort();
        output::line(format!("Founded the cluster {id}, with {}.", stores.join(", ")))
    }
}

#[derive(clap::Args)]
#[command(
    after_help = "The drain goes on if this command is interrupted. A retired name cannot be used again."
)]
pub struct Remove {
    /// The node to retire. It may be dead
    name: Name,
    #[command(flatten)]
    connection: Connection,
}

impl Remove {
    pub fn run(self) -> Result<()> {
        let mut client = self.connection.open()?;
        // The node that is asked may be the one that is about to stop.
        let cluster: Cluster = client.call(&Request::new(Method::GET, "/v1/cluster").impatient())?.parse()?;
        client.fall_back_on(cluster.nodes.into_iter().filter(|node| node.up).map(|node| node.url));
        let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{}", self.name)).repeatable();
        let progress = output::progress("Draining, seconds:", None);
        let retired = loop {
            let reply = client.call(&request)?;
            if reply.status == 200 {
                break reply;
            }
            progress.set_position(progress.elapsed().as_secs());
            sleep(POLL);
        };
        drop(progress);
        if let Some(dir) = self.connection.local_dir() {
            local::forget(dir, &self.name)?;
        }
        output::line(if self.connection.json { retired.text } else { format!("{} is retired.", self.name) })
    }
}

const WHAT_MAY_BE_LOST: &str = "\
Whatever only the lost copies had is gone: as a rule the last moments before the failure, but all that a
survivor missed if it was behind. That may include acknowledged events, writes and idempotency keys, and
effects to or from those spaces may be repeated, dropped or held up.

Make sure that the lost stores are off, and stay so. One that is only stalled or cut off is fenced from its
first contact with the recovered stores, which keep trying to reach it. Until then only you can keep it off:
such stores may acknowledge writes that then vanish. Afterwards retire them with `tidewell cluster remove`.";

#[derive(clap::Args)]
#[command(after_help = WHAT_MAY_BE_LOST)]
pub struct Recover {
    /// The stores that are gone for good, separated by commas. Those that run with an emptied disk need
    /// not be named
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    lost: Vec<Name>,
    /// Let the survivors take over. Without it, the command only shows what it would do
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Recover {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let remedy = Remedy {
            path: "/v1/cluster/recover",
            body: json!({ "lost": self.lost }),
            consent: "acceptDataLoss",
        };
        let reply = remedy.ask(&client, self.accept_data_loss)?;
        let Survey { groups, fenced, .. } = reply.parse()?;
        if self.connection.json {
            output::line(reply.text)?;
            if !groups.is_empty() {
                eprintln!("{WHAT_MAY_BE_LOST}");
            }
        } else if groups.is_empty() {
            output::line("No group has lost its majority.")?;
        } else {
            output::table(groups.iter().map(|group| [group.group.clone(), self.fate(group)]))?;
            output::line(format!("\n{WHAT_MAY_BE_LOST}"))?;
            if !self.accept_data_loss {
                output::line("\nNothing was changed. To go on, add --accept-data-loss.")?;
            }
        }
        match &fenced[..] {
            _ if !self.accept_data_loss || self.connection.json => {}
            [] => output::line("\nThis run fences no store.")?,
            stores => output::line(format!("\nThe survivors fence {} as they go on.", stores.join(", ")))?,
        }
        let left = groups.iter().filter(|it| it.survivors.is_empty() || !it.silent.is_empty()).count();
        ensure!(left == 0 || !self.accept_data_loss, "{left} groups were not recovered");
        let (mut groups, deadline) = (groups, Instant::now() + TIME_TO_RECOVER);
        while self.accept_data_loss && !groups.is_empty() {
            ensure!(Instant::now() < deadline, UNFINISHED);
            // A repeated order would make a slow heir start over.
            groups = remedy.ask(&client, false).context(UNFINISHED)?.parse::<Survey>()?.groups;
        }
        Ok(())
    }

    fn fate(&self, Stranded { survivors, silent, .. }: &Stranded) -> String {
        if !silent.is_empty() {
            format!("waits for {}: start them, or name them with --lost", silent.join(", "))
        } else if survivors.is_empty() {
            "has no usable copy left: start a lost store whose disk turns up, and if it exits, see `tidewell cluster salvage --help`; if none does, see `tidewell cluster give-up --help`"
                .into()
        } else {
            format!(
                "{} on from {}",
                if self.accept_data_loss { "goes" } else { "would go" },
                survivors.join(", ")
            )
        }
    }
}

#[derive(clap::Args)]
pub struct Salvage {
    /// The fenced store's data folder. The store must not be running
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The store's name
    #[arg(long)]
    name: Name,
    /// The shards that `cluster recover` lists as having no usable copy left, separated by commas, and `control` if
    /// it lists that. All others are deleted from the folder
    #[arg(long, value_name = "IDS", value_delimiter = ',', required = true, value_parser = parse_group)]
    keep: Vec<ShardId>,
}

fn parse_group(text: &str) -> Result<ShardId, &'static str> {
    match text {
        "control" => Ok(tidewell_model::cluster::CONTROL_GROUP),
        _ => text.parse().map_err(|_| "it is neither a shard's number nor `control`"),
    }
}

impl Salvage {
    pub fn run(self) -> Result<()> {
        let damaged = tidewell_node::salvage(&self.data, &self.name, &self.keep)
            .with_context(|| self.data.display().to_string())?;
        for group in damaged {
            let name = match group {
                tidewell_model::cluster::CONTROL_GROUP => "the control group".into(),
                shard => format!("shard {shard}"),
            };
            output::line(format!(
                "The copy of {name} is damaged: some of its rows could not be read. They are kept, with their later \
                 changes, but reading one fails until the disk reads it again or it is written anew."
            ))?;
        }
        output::line(format!(
            "Start {}. Its copies may lack acknowledged writes that the other lost stores have, so salvage and start \
             each of those whose disk is left. Only then run `tidewell cluster recover` again, naming the rest.",
            self.name
        ))
    }
}
