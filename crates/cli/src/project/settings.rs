//! Whose config, senders and bounds a project's program gets: the project's, or those that its space was given.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewell_model::bounds::{Can, Limits};
use tidewell_model::marks::{Field, Marks};
use tidewell_model::{Json, Seq};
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
    /// A bound that the project leaves out stays, and so does its mark.
    pub fn annotation(self, own: &Own) -> String {
        let mut marks = own.marks.clone();
        for (field, is_own) in Field::ALL.into_iter().zip([own.config, own.accept_from, own.can, own.limits])
        {
            if is_own { marks.set_own(field) } else { marks.follow(field, self.value(field).as_ref()) }
        }
        marks.to_string()
    }

    fn value(self, field: Field) -> Option<Json> {
        match field {
            Field::Config => Some(self.0.clone()),
            Field::AcceptFrom => Some(Json::of(&self.1)),
            Field::Can => self.2.can.as_ref().map(Json::of),
            Field::Limits => self.2.limits.as_ref().map(Json::of),
        }
    }
}

/// What a space has changed in a program, as of one version.
#[derive(Default)]
pub struct Own {
    pub version: Seq,
    marks: Marks,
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
            /// Absent before a project's first deploy, and until an upgrade has been finalized.
            own: Option<Vec<String>>,
        }
        let reply = match client.call(&Request::new(Method::GET, path)) {
            Err(error) if is_refusal(&error, "not_found") => return Ok(Self::default()),
            reply => reply?,
        };
        let Installed { config, accept_from, annotation, can, limits, own } = reply.parse()?;
        let bounds = Bounds { can: can.map(Some), limits };
        let config = Json::from_compact(config.get().to_owned());
        let marks = annotation.as_deref().and_then(Marks::parse).unwrap_or_default();
        let [config, accept_from, can, limits] = Field::ALL.map(|field| {
            if let Some(own) = &own {
                return own.iter().any(|it| it == field.name());
            }
            let now = Settings(&config, &accept_from, &bounds).value(field);
            marks.keeps(field, now.as_ref(), project.value(field).as_ref())
        });
        let version = reply.version.context("the program came without its ETag")?;
        Ok(Self { version, marks, config, accept_from, can, limits })
    }
}
