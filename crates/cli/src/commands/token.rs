//! `tidewell token`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ArgGroup;
use serde_json::json;
use tidewell_gateway::{Claims, Rights, TokenKey};
use tidewell_model::{Name, Tenant};
use ureq::http::Method;

use crate::client::cluster::Cluster;
use crate::client::{Client, Request};
use crate::local::{self, Folder};
use crate::output;
use crate::signing::{expiry, read_key, this_second};

const TRIAL_LASTS: Duration = Duration::from_secs(3_600);

#[derive(clap::Args)]
#[command(group(ArgGroup::new("kind").required(true).args(["can", "admin", "signing_key"])))]
#[command(after_help = "Example: tidewell token --space demo --user ada --can read:inbox/ada/,post:inbox/")]
pub struct Token {
    /// The space that the token is good for
    #[arg(long, short, requires_all = ["user", "can"], conflicts_with_all = ["admin", "signing_key"])]
    space: Option<Name>,
    /// Who holds it. Handlers see this as ctx.event.source.user
    #[arg(long, conflicts_with_all = ["admin", "signing_key"])]
    user: Option<String>,
    /// read, write, post, query, deploy or operate, separated by commas. All but the last take a :PREFIX. Or, without
    /// --space, feed:NAME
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
    /// Sign with the own key of the cluster with this id, which `tidewell status` shows. After a whole restore, the
    /// spaces that the backup lacked take no other [default: that of the local cluster, if the space needs it]
    #[arg(long, value_name = "ID", value_parser = cluster_id)]
    cluster: Option<String>,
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
        let key = self.cluster.as_ref().map(|id| key.of_cluster(id)).unwrap_or(key);
        if self.signing_key {
            let json = json!({ "signingKey": key.reveal() }).to_string();
            return output::line(if self.json { &json } else { key.reveal() });
        }
        let expires_at = expiry(self.expires)?;
        let token = match (&self.space, &self.user, &self.can) {
            (Some(space), Some(user), Some(can)) => {
                let (tenant, key) = match self.tenant {
                    Some(tenant) => (tenant, key),
                    None => self.ask_local_cluster(space, key)?,
                };
                let claims = Claims::user(space.clone(), user, can.clone(), expires_at);
                key.sign(&claims.map_err(anyhow::Error::msg)?.for_tenant(tenant).issued_at(this_second()?))
            }
            (None, user, Some(can)) if can.are_only_change_feeds() => {
                let claims = Claims::consumer(user.as_deref().unwrap_or("consumer"), can.clone(), expires_at);
                key.sign(&claims.map_err(anyhow::Error::msg)?)
            }
            _ if self.admin => key.sign(&Claims::admin(expires_at)),
            _ => anyhow::bail!("give --space, --user and --can"),
        };
        output::line(if self.json { json!({ "token": token, "exp": expires_at }).to_string() } else { token })
    }

    /// The space's tenant, and the key that it takes.
    fn ask_local_cluster(&self, space: &Name, key: TokenKey) -> Result<(Tenant, TokenKey)> {
        if self.secret_file.is_some() {
            return Ok((0, key));
        }
        let cluster = match Folder::new(&self.dir)?.read_cluster_file() {
            Ok(cluster) if cluster.nodes.iter().any(|node| node.is_running()) => cluster,
            _ => return Ok((0, key)),
        };
        let admin = Client::new(cluster.urls(), &cluster.token)?;
        let tenant = admin
            .present_tenant(space)
            .context("the cluster does not say which tenant the space has; give --tenant")?;
        let rights = "operate".parse().expect("it is a right");
        let trial =
            Claims::user(space.clone(), "trial", rights, expiry(TRIAL_LASTS)?).map_err(anyhow::Error::msg)?;
        let trial =
            Client::new(cluster.urls(), &key.sign(&trial.for_tenant(tenant).issued_at(this_second()?)))?;
        let is_refused = || {
            anyhow::Ok(trial.send(&Request::new(Method::GET, format!("/v1/spaces/{space}")))?.status == 401)
        };
        if self.cluster.is_some() || !is_refused()? {
            return Ok((tenant, key));
        }
        let Cluster { id, .. } = admin.call(&Request::new(Method::GET, "/v1/cluster"))?.parse()?;
        Ok((tenant, key.of_cluster(&id.context("the cluster has no id")?)))
    }
}

fn cluster_id(text: &str) -> Result<String> {
    let is_id = text.len() == 16 && text.bytes().all(|it| it.is_ascii_hexdigit());
    anyhow::ensure!(is_id, "a cluster's id has 16 hexadecimal digits, as `tidewell status` shows it");
    Ok(text.to_ascii_lowercase())
}
