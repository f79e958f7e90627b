//! `tidewell token`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ArgGroup;
use serde_json::json;
use tidewell_gateway::{Claims, Rights};
use tidewell_model::{Name, Tenant};

use crate::client::Client;
use crate::local::{self, Folder};
use crate::output;
use crate::signing::{expiry, read_key, this_second};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("kind").required(true).args(["space", "admin", "signing_key"])))]
#[command(after_help = "Example: tidewell token --space demo --user ada --can read:inbox/ada/,post:inbox/")]
pub struct Token {
    /// The space that the token is good for
    #[arg(long, short, requires_all = ["user", "can"])]
    space: Option<Name>,
    /// Who holds it. Handlers see this as ctx.event.source.user
    #[arg(long, conflicts_with_all = ["admin", "signing_key"])]
    user: Option<String>,
    /// read, write, post, query, deploy or operate, separated by commas. All but the last take a :PREFIX
    #[arg(long, value_name = "RIGHTS", conflicts_with_all = ["admin", "signing_key"])]
    can: Option<Rights>,
    /// The tenant of the space that it is good for [default: the present one if the local cluster runs, or else 0]
    #[arg(long, value_name = "NUMBER", conflicts_with_all = ["admin", "signing_key"])]
    tenant: Option<Tenant>,
    /// A token that may do everything, in every space
    #[arg(long)]
    admin: bool,
    /// Print the HS256 key instead, with which an application's server can sign tokens
    #[arg(long)]
    signing_key: bool,
    /// How long the token lasts, as in 15m or 30d
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// The folder of a local cluster, whose secret signs the token
    #[arg(long, default_value = local::DEFAULT_DIR)]
    dir: PathBuf,
    /// The secret of a real cluster, in place of --dir
    #[arg(long, value_name = "FILE", conflicts_with = "dir")]
    secret_file: Option<PathBuf>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Token {
    pub fn run(self) -> Result<()> {
        let key = match &self.secret_file {
            Some(path) => read_key(path)?,
            None => read_key(&Folder::new(&self.dir)?.secret_path())
                .context("give the --dir of `tidewell cluster up`, or a cluster's --secret-file")?,
        };
        if self.signing_key {
            let json = json!({ "signingKey": key.reveal() }).to_string();
            return output::line(if self.json { &json } else { key.reveal() });
        }
        let expires_at = expiry(self.expires)?;
        let token = key.sign(&match (&self.space, &self.user, &self.can) {
            (Some(space), Some(user), Some(can)) => {
                Claims::user(space.clone(), user, can.clone(), expires_at)
                    .map_err(anyhow::Error::msg)?
                    .for_tenant(self.tenant.map_or_else(|| self.local_tenant(space), Ok)?)
                    .issued_at(this_second()?)
            }
            _ if self.admin => Claims::admin(expires_at),
            _ => anyhow::bail!("give --space, --user and --can"),
        });
        output::line(if self.json { json!({ "token": token, "exp": expires_at }).to_string() } else { token })
    }

    fn local_tenant(&self, space: &Name) -> Result<Tenant> {
        if self.secret_file.is_some() {
            return Ok(0);
        }
        match Folder::new(&self.dir)?.read_cluster_file() {
            Ok(cluster) if cluster.nodes.iter().any(|node| node.is_running()) => {
                let tenant = Client::new(cluster.urls(), &cluster.token)?.present_tenant(space);
                tenant.context("the cluster does not say which tenant the space has; give --tenant")
            }
            _ => Ok(0),
        }
    }
}
