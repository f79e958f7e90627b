//! The options that say which cluster and space a command works on.

use std::fmt::Display;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewell_model::{Name, Tenant};
use ureq::http::Method;

use crate::client::{Client, Request};
use crate::local::{self, Folder};

/// Which cluster to talk to, and how to print.
#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// Nodes' URLs, separated by commas [default: those of the local cluster in --dir]
    #[arg(long, env = "TIDEWELL_URL", value_delimiter = ',', global = true)]
    url: Vec<String>,
    /// The token to send [default: the admin token of the local cluster]
    #[arg(long, env = "TIDEWELL_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Write to or watch only this tenant of the space [default: the one that it has when that begins]
    #[arg(long, value_name = "NUMBER", global = true)]
    tenant: Option<Tenant>,
    /// The folder of a local cluster
    #[arg(long, default_value = local::DEFAULT_DIR, global = true)]
    dir: PathBuf,
    /// Print JSON, one value a line
    #[arg(long, global = true)]
    pub json: bool,
}

impl Connection {
    /// The folder, if the cluster is a local one.
    pub fn local_dir(&self) -> Option<&std::path::Path> {
        self.url.is_empty().then_some(&self.dir)
    }

    /// Whether each URL is of a node of the cluster in the folder.
    pub fn is_url_of_dir(&self) -> bool {
        let cluster = Folder::new(&self.dir).and_then(|it| it.read_cluster_file());
        let own = cluster.map(|it| it.urls()).unwrap_or_default();
        self.urls().iter().all(|url| own.contains(&url.replace("//localhost:", "//127.0.0.1:")))
    }

    fn urls(&self) -> Vec<String> {
        let urls = self.url.iter().map(|url| unpadded(url).trim_end_matches('/').to_owned());
        urls.filter(|url| !url.is_empty()).collect()
    }

    pub fn open(&self) -> Result<Client> {
        let mut client = self.client()?;
        client.tenants.given = self.tenant;
        Ok(client)
    }

    fn client(&self) -> Result<Client> {
        let token = self.token.as_deref().map(unpadded);
        // As a rule an empty one is left by a command that failed, and no wish for the local admin's rights.
        ensure!(
            token != Some(""),
            "the token is empty: give one, or leave out --token and unset TIDEWELL_TOKEN"
        );
        let urls = self.urls();
        if self.local_dir().is_some() {
            let cluster = Folder::new(&self.dir)?.read_cluster_file()?;
            return Client::new(cluster.urls(), token.unwrap_or(&cluster.token));
        }
        ensure!(!urls.is_empty(), "the URL is empty: give one, or leave out --url and unset TIDEWELL_URL");
        // The local admin token is not sent to a URL that may be another cluster's.
        Client::new(
            urls,
            token.context("a URL needs a token: set TIDEWELL_TOKEN to one from `tidewell token`")?,
        )
    }
}

/// Without what a shell's `$(cat FILE)` keeps of a file that Windows saved.
fn unpadded(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

/// A connection, and the space that a command works in.
#[derive(clap::Args)]
pub struct InSpace {
    /// The space to work in. In a project's folder, the project's by default
    #[arg(long, short, env = "TIDEWELL_SPACE")]
    pub space: Name,
    #[command(flatten)]
    pub connection: Connection,
}

impl InSpace {
    pub fn request(&self, method: Method, path: impl Display) -> Request {
        Request::new(method, format!("/v1/spaces/{}/{path}", self.space))
    }
}
