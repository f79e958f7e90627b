//! The programs of a release, as its request gives them.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Deserialize;
use serde_json::value::RawValue;
use tidewell_model::bounds::{Bounds, Can, Limits};
use tidewell_model::lineage::{Draft, LeftOut};
use tidewell_model::marks::Field;
use tidewell_model::program::{Code, Program};
use tidewell_model::release::{Programs, ReleasedProgram, Share};
use tidewell_model::{ApiError, Json, Name, Text};

use crate::api::programs::{check_accept_from, parse_config};
use crate::api::project::Sourced;
use crate::http::present;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub(super) struct Entry<'a> {
    source: Option<String>,
    source_of: Option<Text>,
    #[serde(default, deserialize_with = "present", borrow)]
    config: Option<&'a RawValue>,
    #[serde(default)]
    accept_from: Vec<Text>,
    #[serde(default, deserialize_with = "present")]
    can: Option<Option<Vec<String>>>,
    #[serde(default, deserialize_with = "present")]
    limits: Option<Limits>,
}

impl Sourced for Entry<'_> {
    fn take_source(&mut self) -> (Option<String>, Option<Text>) {
        (self.source.take(), self.source_of.take())
    }
}

impl Entry<'_> {
    fn left_out(&self) -> BTreeSet<Field> {
        let (can, limits) = (self.can.is_none(), self.limits.is_none());
        can.then_some(Field::Can).into_iter().chain(limits.then_some(Field::Limits)).collect()
    }

    fn released(self, code: &Code) -> Result<ReleasedProgram, ApiError> {
        check_accept_from(&self.accept_from)?;
        let program = Program {
            code: code.hash,
            manifest: code.manifest.clone(),
            config: parse_config(self.config)?.unwrap_or(Json::from_compact("{}")),
            accept_from: self.accept_from,
            bounds: Bounds {
                can: self.can.flatten().as_deref().map(Can::parse).transpose()?,
                cpu_ms: self.limits.and_then(|it| it.cpu_ms),
                is_paused: false,
            },
        };
        Ok(ReleasedProgram { program, may_set_keyed_timers: code.may_set_keyed_timers() })
    }
}

/// With each of its codes once.
pub(super) fn draft_of(
    prefix: Text,
    share: Share,
    compiled: Vec<(Name, Entry<'_>, Arc<Code>)>,
) -> Result<(Draft, Vec<Arc<Code>>), ApiError> {
    let (mut programs, mut left_out, mut codes) = (Programs::new(), LeftOut::new(), Vec::<Arc<Code>>::new());
    for (name, entry, code) in compiled {
        left_out.insert(name.clone(), entry.left_out());
        programs.insert(name, entry.released(&code)?);
        codes.extend(codes.iter().all(|it| it.hash != code.hash).then_some(code));
    }
    Ok((Draft { prefix, share, programs, left_out }, codes))
}
