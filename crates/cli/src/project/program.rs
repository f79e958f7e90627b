//! A program, as a deploy sends it.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::{Json, Name, Seq};
use ureq::http::Method;

use super::source::Source;
use crate::client::{Client, Request, fresh_key};
use crate::output;

/// A program as it is to be deployed. What is `None` stays as it is.
pub struct Program {
    pub space: Name,
    pub name: Name,
    pub source: Source,
    pub config: Option<Json>,
    pub accept_from: Option<Vec<String>>,
}

#[derive(Deserialize)]
pub struct Deployed {
    pub code: String,
    seq: Seq,
}

impl Program {
    pub fn body(&self, source: String) -> Json {
        #[derive(Serialize)]
        #[serde(rename_all = "camelCase")]
        struct Body<'a> {
            source: String,
            #[serde(skip_serializing_if = "Option::is_none")]
            config: &'a Option<Json>,
            #[serde(skip_serializing_if = "Option::is_none")]
            accept_from: &'a Option<Vec<String>>,
        }
        Json::of(&Body { source, config: &self.config, accept_from: &self.accept_from })
    }

    pub fn send(&self, client: &Client, body: Json) -> Result<Deployed> {
        let path = format!("/v1/spaces/{}/programs/{}", self.space, self.name);
        client.call(&Request::new(Method::PUT, path).body(body.into_bytes()).key(fresh_key()))?.parse()
    }

    pub fn report(&self, Deployed { code, seq }: &Deployed, as_json: bool) -> Result<()> {
        let Self { space, name, .. } = self;
        if as_json {
            return output::line(json!({ "space": space, "program": name, "code": code, "seq": seq }));
        }
        output::line(format!("Deployed {space}/{name} with code {code:.12}"))
    }
}
