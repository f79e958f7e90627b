//! `tidewell secrets`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewell_model::Name;
use ureq::http::Method;

use super::connection::InSpace;
use crate::client::fresh_key;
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
    #[command(flatten)]
    place: InSpace,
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
        let (client, path) = (self.place.connection.open()?, format!("secrets/{}", self.name));
        let (request, done) = match self.action {
            Action::Set => {
                let value = input::text(&self.file)?;
                // As a rule an empty one is left by a command that failed.
                ensure!(
                    !value.trim().is_empty(),
                    "the secret is empty: give it on standard input, or with --file"
                );
                (self.place.request(Method::PUT, path).body(serde_json::to_vec(&value)?), "Set")
            }
            Action::Delete => (self.place.request(Method::DELETE, path), "Deleted"),
        };
        let reply = client.call(&request.key(fresh_key()))?;
        output::line(if self.place.connection.json {
            reply.text
        } else {
            format!("{done} the secret {}", self.name)
        })
    }
}
