//! A program, as a deploy sends it.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::{Json, Name, Seq};
use ureq::http::Method;

use super::settings::{Bounds, Own, Settings};
use super::source::Source;
use crate::client::{Client, Request, fresh_key, is_refusal};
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

impl Program {
    /// All that is asked for, whatever the space has.
    pub fn body(&self, source: &str) -> Json {
        self.body_without(&Own::default(), source)
    }

    fn body_without(&self, own: &Own, source: &str) -> Json {
        #[derive(Serialize)]
        #[serde(rename_all = "camelCase")]
        struct Body<'a> {
            source: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            config: Option<&'a Json>,
            #[serde(skip_serializing_if = "Option::is_none")]
            accept_from: Option<&'a [String]>,
            #[serde(skip_serializing_if = "Option::is_none")]
            annotation: Option<String>,
            #[serde(flatten)]
            bounds: Bounds,
        }
        Json::of(&Body {
            source,
            config: self.config.as_ref().filter(|_| !own.config),
            accept_from: self.accept_from.as_deref().filter(|_| !own.accept_from),
            annotation: self.project_settings().map(|settings| settings.annotation(own)),
            bounds: Bounds {
                can: self.bounds.can.clone().filter(|_| !own.can),
                limits: self.bounds.limits.filter(|_| !own.limits),
            },
        })
    }

    fn project_settings(&self) -> Option<Settings<'_>> {
        let settings = Settings(self.config.as_ref()?, self.accept_from.as_deref()?, &self.bounds);
        (self.origin != Origin::CommandLine).then_some(settings)
    }

    pub fn send(&self, client: &Client, source: &str) -> Result<Deployed> {
        let path = format!("/v1/spaces/{}/programs/{}", self.space, self.name);
        let defaults = self.project_settings().filter(|_| self.origin == Origin::Project);
        loop {
            let own = defaults.map(|settings| Own::find(client, &path, settings)).transpose()?;
            let request = Request::new(Method::PUT, &path)
                .key(fresh_key())
                .if_match(own.as_ref().map(|own| own.version));
            let own = own.unwrap_or_default();
            match client.call(&request.body(self.body_without(&own, source).into_bytes())) {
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
