//! Whose config and senders a project's program gets: the project's, or those that its space was given.
//!
//! It is a three-way merge. Each deploy leaves hashes of the project's values in the program's annotation.
//! A value that no longer has its hash was changed in that space, and stays.

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::{CodeHash, Json, Seq};
use ureq::http::Method;

use crate::client::{Client, Request, is_refusal};

/// A program's `config` and `acceptFrom`.
#[derive(Clone, Copy)]
pub struct Settings<'a>(pub &'a Json, pub &'a [String]);

impl Settings<'_> {
    pub fn annotation(self) -> String {
        self.hashes().join(" ")
    }

    fn hashes(self) -> [String; 2] {
        let hash = |value: &Json| format!("{:.16}", CodeHash::of(&value.to_string()).to_string());
        [hash(self.0), hash(&Json::of(&self.1))]
    }
}

/// What a space has changed in a program, as of one version.
#[derive(Clone, Copy, Default)]
pub struct Own {
    pub version: Seq,
    pub config: bool,
    pub accept_from: bool,
}

impl Own {
    pub fn find(client: &Client, path: &str, project: Settings<'_>) -> Result<Self> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Installed {
            config: Box<RawValue>,
            accept_from: Vec<String>,
            annotation: Option<String>,
        }
        let reply = match client.call(&Request::new(Method::GET, path)) {
            Err(error) if is_refusal(&error, "not_found") => return Ok(Self::default()),
            reply => reply?,
        };
        let Installed { config, accept_from, annotation } = reply.parse()?;
        let now = Settings(&Json::from_compact(config.get().to_owned()), &accept_from).hashes();
        let last = annotation.unwrap_or_else(|| Settings(&Json::from_compact("{}"), &[]).annotation());
        let wanted = project.hashes();
        let is_own = |at: usize| now[at] != wanted[at] && last.split(' ').nth(at) != Some(&now[at]);
        let version = reply.version.context("the program came without its ETag")?;
        Ok(Self { version, config: is_own(0), accept_from: is_own(1) })
    }
}
