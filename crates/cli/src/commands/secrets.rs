//! `tidewell secrets`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewell_model::Name;
use ureq::http::Method;

use super::connection::Connection;
use crate::client::{Request, encode, fresh_key};
use crate::{input, output};

#[derive(clap::Args)]
#[command(after_help = "Example: tidewell secrets --space demo set mail-key --file key.txt")]
pub struct Secrets {
    action: Action,
    /// The name that programs give to `ctx.secret`
    name: Name,
    /// The file that holds the value, or - for standard input. An argument would show in the list of processes
    #[arg(long, default_value = "-")]
    file: PathBuf,
    /// The space to work in. In a project's folder, the project's by default
    #[arg(long, short, env = "TIDEWELL_SPACE", required_unless_present = "prefix")]
    space: Option<Name>,
    /// In its place, every space whose name starts with this and that has no such secret of its own; '' for all
    #[arg(long)]
    prefix: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Action {
    /// Store it. It can never be read back
    Set,
    /// Forget it
    Delete,
}

impl Secrets {
    pub fn run(self) -> Result<()> {
        let path = match (&self.prefix, &self.space) {
            (Some(prefix), _) => format!("/v1/secrets/{}?prefix={}", self.name, encode(prefix)),
            (None, space) => format!(
                "/v1/spaces/{}/secrets/{}",
                space.as_ref().context("give --space or --prefix")?,
                self.name
            ),
        };
        let client = self.connection.open()?;
        let (request, done) = match self.action {
            Action::Set => {
                let value = input::text(&self.file)?;
                // As a rule an empty one is left by a command that failed.
                ensure!(
                    !value.trim().is_empty(),
                    "the secret is empty: give it on standard input, or with --file"
                );
                (Request::new(Method::PUT, path).body(serde_json::to_vec(&value)?), "Set")
            }
            Action::Delete => (Request::new(Method::DELETE, path), "Deleted"),
        };
        let reply = client.call(&request.key(fresh_key()))?;
        output::line(if self.connection.json {
            reply.text
        } else {
            format!("{done} the secret {}", self.name)
        })
    }
}
