//! `tidewell cluster finalize`.

use anyhow::{Result, ensure};
use serde::Deserialize;
use tidewell_model::version::{Version, Versions};
use ureq::http::Method;

use super::connection::Connection;
use crate::client::Request;
use crate::client::cluster::Cluster;
use crate::output;

#[derive(clap::Args)]
#[command(
    after_help = "It is refused unless every node is up and runs the new release. It cannot be undone."
)]
pub struct Finalize {
    /// It is taken, and changes nothing, since there is no question to answer
    #[arg(long = "yes", hide = true)]
    _yes: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Finalized {
    version: Version,
}

impl Finalize {
    pub fn run(self) -> Result<()> {
        let client = self.connection.open()?;
        let before: Cluster = client.call(&Request::new(Method::GET, "/v1/cluster").repeatable())?.parse()?;
        ensure!(
            before.version >= Versions::OF_THIS_RELEASE.oldest,
            "the cluster has version {}; finalize it with the `tidewell` command of its own release",
            before.version
        );
        let reply = client.call(&Request::new(Method::POST, "/v1/cluster/finalize").repeatable())?;
        let Finalized { version } = reply.parse()?;
        output::line(match version > before.version {
            _ if self.connection.json => reply.text,
            true => format!("The cluster now has version {version}."),
            false => format!("The cluster already has version {version}, and no node supports a later one."),
        })
    }
}
