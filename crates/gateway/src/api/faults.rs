//! Faults injected on purpose, for tests of a real cluster.

use futures_util::TryStreamExt;
use serde::Deserialize;
use serde_json::json;
use tidewell_model::caller::Call;
use tidewell_model::request::{InjectedFault, LoadFault, Past, Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, ErrorCode, Name, Text};

use super::all_shards::ask_all_shards;
use super::{Answer, ok};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::wrong_response;
use crate::http::{Upload, bad_request, parse_object};

const BODY_BYTES: usize = 2048;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, tag = "kind", rename_all = "snake_case", expecting = "an object")]
enum Fault {
    Load {
        space: Text,
        #[serde(default)]
        prefix: Text,
        mode: Mode,
        ms: Option<u32>,
    },
    Evict {
        space: Text,
    },
    Age {
        space: Text,
        #[serde(default)]
        ms: u32,
        #[serde(default)]
        events: u16,
        #[serde(default)]
        partners: u16,
        #[serde(default)]
        prefix: Text,
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Mode {
    Delay,
    Flaky,
    Fail,
}

pub async fn inject(gateway: &Gateway, claims: &Claims, body: &mut Upload<'_>) -> Answer {
    check_allowed(gateway, claims)?;
    let (space, fault) = match parse_object(&body.read("the fault", BODY_BYTES).await?)? {
        Fault::Evict { space } => (space, InjectedFault::Evict),
        Fault::Age { .. } if gateway.backend.version() < SIXTH => {
            return Err(bad_request("the fault `age` needs the upgrade to be finalized"));
        }
        Fault::Age { space, ms, events, partners, prefix } => {
            (space, InjectedFault::Age(Past { age: ms.into(), events, partners, prefix }.into()))
        }
        Fault::Load { space, prefix, mode, ms } => {
            let mode = match (mode, ms) {
                (Mode::Delay, Some(ms)) => LoadFault::Delay(ms.into()),
                (Mode::Flaky, Some(ms)) => LoadFault::Flaky(ms.into()),
                (Mode::Fail, _) => LoadFault::Fail,
                (_, None) => return Err(bad_request("the modes `delay` and `flaky` need `ms`")),
            };
            (space, InjectedFault::Load { prefix, mode })
        }
    };
    gateway.calls.ask(&Name::new(&space)?, Request::InjectFault(fault)).await?;
    Ok(ok(&json!({})))
}

pub async fn clear(gateway: &Gateway, claims: &Claims) -> Answer {
    check_allowed(gateway, claims)?;
    let calls = &gateway.calls;
    let clear = |hash| async move {
        match calls.call(Call::ClearFaults(hash), calls.deadline()).await? {
            Response::FaultsCleared(last) if last >= hash => Ok(((), last)),
            _ => Err(wrong_response()),
        }
    };
    ask_all_shards(calls, clear).try_concat().await?;
    Ok(ok(&json!({})))
}

fn check_allowed(gateway: &Gateway, claims: &Claims) -> Result<(), ApiError> {
    claims.require_admin()?;
    if gateway.allow_faults {
        return Ok(());
    }
    Err(ApiError::new(ErrorCode::Forbidden, "this node was not started with --allow-faults"))
}
