//! `tidewell cluster finalize`.

use anyhow::{Result, ensure};
use serde::Deserialize;
use tidewell_model::program::sender_name;
use tidewell_model::version::{SIXTH, Version};
use tidewell_model::{Name, Tenant};
use ureq::http::Method;

use super::connection::Connection;
use super::pages;
use crate::client::cluster::Cluster;
use crate::client::{Client, Request};
use crate::output;

#[derive(clap::Args)]
#[command(
    after_help = "It is refused unless every node is up and runs the new release. It cannot be undone."
)]
pub struct Finalize {
    /// Go on although some spaces have had an earlier tenant, so that sends to them must name the present one
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Finalized {
    version: Version,
}

#[derive(Deserialize)]
struct Reused {
    name: Name,
    tenant: Tenant,
}

impl Finalize {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let before: Cluster = client.call(&Request::new(Method::GET, "/v1/cluster").repeatable())?.parse()?;
        let can_rise =
            before.nodes.iter().all(|it| it.up && it.versions.is_some_and(|it| it.newest >= SIXTH));
        if before.version < SIXTH && can_rise && !self.yes {
            check_no_name_was_reused(&client)?;
        }
        let reply = client.call(&Request::new(Method::POST, "/v1/cluster/finalize").repeatable())?;
        let Finalized { version } = reply.parse()?;
        output::line(match version > before.version {
            _ if self.connection.json => reply.text,
            true => format!("The cluster now has version {version}."),
            false => format!("The cluster already has version {version}, and no node supports a later one."),
        })
    }
}

/// From version 6 on, a plain address names the tenant 0.
fn check_no_name_was_reused(client: &Client) -> Result<()> {
    let mut count = 0;
    pages::for_each(client, ("/v1/spaces?reused=true&", "spaces"), |space| {
        let Reused { name, tenant } = serde_json::from_str(space.get())?;
        count += 1;
        eprintln!("{}", sender_name(&name, tenant));
        Ok(())
    })?;
    ensure!(
        count == 0,
        "nothing was changed, since the names above have had an earlier tenant. Once the cluster is finalized, a send \
         from another space reaches one only if its address is written as above. Change the programs that send to them, \
         which works already, and then add --yes"
    );
    Ok(())
}
