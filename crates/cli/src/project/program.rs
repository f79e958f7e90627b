//! A program, as a deploy sends it.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::{Json, Name, Seq};
use ureq::http::Method;

use super::batch::{Batch, Bodies};
use super::settings::{Bounds, Own, Settings};
use super::source::Source;
use crate::client::{Client, Reply, Request, fresh_key, is_refusal};
use crate::output;

/// A program as it is to be deployed. What is `None` stays as it is.
pub struct Program {
    pub space: Name,
    pub name: Name,
    pub source: Source,
    pub config: Option<Json>,
    pub accept_from: Option<Vec<String>>,
    pub bounds: Bounds,
    pub origin: Origin,
}

/// Where a program's config and senders come from.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    CommandLine,
    /// They give way to those that the space has been given.
    Project,
    /// They replace those too.
    ProjectReset,
}

#[derive(Deserialize)]
pub struct Deployed {
    pub code: String,
    seq: Seq,
    #[serde(skip)]
    own: Own,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Body<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    source_of: Option<&'a Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    config: Option<&'a Json>,
    #[serde(skip_serializing_if = "Option::is_none")]
    accept_from: Option<&'a [String]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    annotation: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    if_version: Option<Seq>,
    #[serde(flatten)]
    bounds: Bounds,
}

impl<'a> Body<'a> {
    pub(super) fn with_source_of(self, other: &'a Name) -> Self {
        Self { source: None, source_of: Some(other), ..self }
    }
}

/// Deploys programs of one space in one commit, or only asks whether that would do.
/// Returns what each has become, and the node's answer.
pub fn send_together(client: &Client, batch: &Batch<'_>, dry_run: bool) -> Result<(Vec<Deployed>, Reply)> {
    #[derive(Serialize)]
    #[serde(rename_all = "camelCase")]
    struct Wish<'a> {
        programs: Bodies<'a>,
        dry_run: bool,
    }
    #[derive(Deserialize)]
    struct Answer {
        codes: BTreeMap<String, String>,
        #[serde(default)]
        seq: Seq,
    }
    let programs = &batch.programs;
    loop {
        let owns = programs.iter().map(|it| it.find_own(client)).collect::<Result<Vec<_>>>()?;
        let body = |at: usize, source| Body {
            if_version: owns[at].as_ref().map(|own| own.version),
            ..programs[at].body_without(owns[at].as_ref().unwrap_or(&Own::default()), source)
        };
        let request = Request::new(Method::PUT, format!("/v1/spaces/{}/programs", programs[0].space))
            .for_one_tenant_of(&programs[0].space);
        let wish = serde_json::to_vec(&Wish { programs: batch.bodies(body), dry_run })?;
        let reply = match client.call(&request.write_unless(dry_run).body(wish)) {
            // Someone has changed one since it was read.
            Err(error) if is_refusal(&error, "version_mismatch") => continue,
            reply => reply?,
        };
        let Answer { mut codes, seq } = reply.parse()?;
        let deployed = |(program, own): (&&Program, Option<Own>)| Deployed {
            code: codes.remove(program.name.as_str()).unwrap_or_default(),
            seq,
            own: own.unwrap_or_default(),
        };
        return Ok((programs.iter().zip(owns).map(deployed).collect(), reply));
    }
}

impl Program {
    /// All that is asked for, whatever the space has.
    pub fn body(&self, source: &str) -> Json {
        Json::of(&self.body_without(&Own::default(), source))
    }

    pub fn body_for_a_release<'a>(&'a self, source: &'a str) -> Body<'a> {
        Body { annotation: None, ..self.body_without(&Own::default(), source) }
    }

    fn body_without<'a>(&'a self, own: &Own, source: &'a str) -> Body<'a> {
        Body {
            source: Some(source),
            source_of: None,
            config: self.config.as_ref().filter(|_| !own.config),
            accept_from: self.accept_from.as_deref().filter(|_| !own.accept_from),
            annotation: self.project_settings().map(|settings| settings.annotation(own)),
            if_version: None,
            bounds: Bounds {
                can: self.bounds.can.clone().filter(|_| !own.can),
                limits: self.bounds.limits.filter(|_| !own.limits),
            },
        }
    }

    fn path(&self) -> String {
        format!("/v1/spaces/{}/programs/{}", self.space, self.name)
    }

    /// `None` if what the space has does not matter.
    fn find_own(&self, client: &Client) -> Result<Option<Own>> {
        let defaults = self.project_settings().filter(|_| self.origin == Origin::Project);
        defaults.map(|settings| Own::find(client, &self.path(), settings)).transpose()
    }

    fn project_settings(&self) -> Option<Settings<'_>> {
        let settings = Settings(self.config.as_ref()?, self.accept_from.as_deref()?, &self.bounds);
        (self.origin != Origin::CommandLine).then_some(settings)
    }

    pub fn send(&self, client: &Client, source: &str) -> Result<Deployed> {
        loop {
            let own = self.find_own(client)?;
            let request = Request::new(Method::PUT, self.path())
                .key(fresh_key())
                .if_match(own.as_ref().map(|own| own.version));
            let own = own.unwrap_or_default();
            match client.call(&request.body(serde_json::to_vec(&self.body_without(&own, source))?)) {
                // Someone has changed it since it was read.
                Err(error) if is_refusal(&error, "version_mismatch") => {}
                reply => return Ok(Deployed { own, ..reply?.parse()? }),
            }
        }
    }

    pub fn report(&self, Deployed { code, seq, own }: &Deployed, as_json: bool) -> Result<()> {
        let Self { space, name, .. } = self;
        let fields = [
            ("config", own.config),
            ("acceptFrom", own.accept_from),
            ("`can`", own.can),
            ("limits", own.limits),
        ];
        for (field, _) in fields.iter().filter(|it| it.1) {
            eprintln!(
                "{space}/{name} keeps its own {field}; `tidewell deploy --reset` gives it the project's"
            );
        }
        if as_json {
            return output::line(json!({ "space": space, "program": name, "code": code, "seq": seq }));
        }
        output::line(format!("Deployed {space}/{name} with code {code:.12}"))
    }
}
