//! Whose config, senders and bounds a project's program gets: the project's, or those that its space was given.
//!
//! It is a three-way merge. Each deploy leaves hashes of the project's values in the program's annotation.
//! A value that no longer has its hash was changed in that space, and stays.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewell_model::bounds::{Can, Limits};
use tidewell_model::{CodeHash, Json, Seq};
use ureq::http::Method;

use crate::client::{Client, Request, is_refusal};

/// A program's `can` and `limits`, as a deploy sends them. What is `None` stays as it is.
#[derive(Default, Serialize)]
pub struct Bounds {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) can: Option<Option<Vec<String>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) limits: Option<Limits>,
}

impl Bounds {
    /// Spells the rights as a node will show them.
    pub fn new(mut can: Option<Option<Vec<String>>>, limits: Option<Limits>) -> Result<Self> {
        if let Some(Some(rights)) = &mut can {
            *rights = Can::parse(rights)?.texts();
        }
        Ok(Self { can, limits })
    }

    pub fn is_empty(&self) -> bool {
        self.can.is_none() && self.limits.is_none()
    }
}

/// A program's `config`, `acceptFrom` and bounds.
#[derive(Clone, Copy)]
pub struct Settings<'a>(pub &'a Json, pub &'a [String], pub &'a Bounds);

impl Settings<'_> {
    /// A bound that the project leaves out stays, and so does its hash in the `last` annotation.
    pub fn annotation(self, last: &str) -> String {
        let [config, senders, can, limits] = self.hashes();
        match last.split(' ').collect::<Vec<_>>()[..] {
            [_, _, last_can, last_limits] => {
                let can = if self.2.can.is_some() { &can } else { last_can };
                let limits = if self.2.limits.is_some() { &limits } else { last_limits };
                format!("{config} {senders} {can:.16} {limits:.16}")
            }
            _ if self.2.is_empty() => format!("{config} {senders}"),
            _ => format!("{config} {senders} {can} {limits}"),
        }
    }

    fn hashes(self) -> [String; 4] {
        [self.0, &Json::of(&self.1), &Json::of(&self.2.can), &Json::of(&self.2.limits)]
            .map(|value| format!("{:.16}", CodeHash::of(&value.to_string()).to_string()))
    }
}

/// What a space has changed in a program, as of one version.
#[derive(Default)]
pub struct Own {
    pub version: Seq,
    pub annotation: String,
    pub config: bool,
    pub accept_from: bool,
    pub can: bool,
    pub limits: bool,
}

impl Own {
    pub fn find(client: &Client, path: &str, project: Settings<'_>) -> Result<Self> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Installed {
            config: Box<RawValue>,
            accept_from: Vec<String>,
            annotation: Option<String>,
            can: Option<Vec<String>>,
            limits: Option<Limits>,
        }
        let reply = match client.call(&Request::new(Method::GET, path)) {
            Err(error) if is_refusal(&error, "not_found") => return Ok(Self::default()),
            reply => reply?,
        };
        let Installed { config, accept_from, annotation, can, limits } = reply.parse()?;
        let bounds = Bounds { can: can.map(Some), limits };
        let now = Settings(&Json::from_compact(config.get().to_owned()), &accept_from, &bounds).hashes();
        let last = annotation
            .unwrap_or_else(|| Settings(&Json::from_compact("{}"), &[], &Bounds::default()).annotation(""));
        let wanted = project.hashes();
        let is_own = |at: usize| now[at] != wanted[at] && last.split(' ').nth(at) != Some(&now[at]);
        let version = reply.version.context("the program came without its ETag")?;
        // The lack of a bound is never kept against a project that sets one.
        let (can, limits) = (bounds.can.is_some() && is_own(2), limits.is_some() && is_own(3));
        Ok(Self { version, config: is_own(0), accept_from: is_own(1), can, limits, annotation: last })
    }
}
