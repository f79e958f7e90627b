//! Adding, listing and removing change feeds.

use serde::{Deserialize, Serialize};
use serde_json::json;
use tidewell_model::change_feed::ChangeFeed;
use tidewell_model::ids::excerpt;
use tidewell_model::{ApiError, ErrorCode, Millis, Name, Text, limits};

use super::{Answer, name, ok, settings};
use crate::Gateway;
use crate::auth::Claims;
use crate::http::{Headers, Upload, bad_request, parse_object};

const WISH_BYTES: usize = 4 << 10;
const USUAL_KEEP: Millis = 24 * 3_600_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
struct Wish {
    #[serde(default)]
    prefix: Text,
    keep_ms: Option<Millis>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Shown {
    name: Text,
    prefix: Text,
    keep_ms: Millis,
}

fn shown((name, ChangeFeed { prefix, keep, .. }): (Text, ChangeFeed)) -> Shown {
    Shown { name, prefix, keep_ms: keep }
}

pub fn no_such_feed(name: &Name) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("there is no feed {name:?}"))
}

pub fn digest(value: &impl Serialize) -> u64 {
    let hash = blake3::hash(&postcard::to_stdvec(value).expect("encoding into memory"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))
}

pub async fn list(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let all = settings::current(gateway).await?;
    Ok(ok(&json!({ "feeds": Vec::from_iter(all.all().map(shown)) })))
}

pub async fn put(
    gateway: &Gateway,
    claims: &Claims,
    headers: &Headers<'_>,
    encoded: &str,
    body: &mut Upload<'_>,
) -> Answer {
    claims.require_admin()?;
    let (name, text) = (name(encoded)?, body.read("the feed", WISH_BYTES).await?);
    let Wish { prefix, keep_ms } = parse_object(if text.is_empty() { b"{}" } else { &text })?;
    if !prefix.is_empty() && Name::new(&prefix).is_err() {
        return Err(bad_request(format!("no space's name can start with the prefix {:?}", excerpt(&prefix))));
    }
    if keep_ms.is_some_and(|keep| !limits::CHANGE_FEED_KEEP_MS.contains(&keep)) {
        return Err(bad_request("a feed keeps its changes for at least a second, and at most 366 days"));
    }
    let new_id = digest(&(gateway.calls.boot, gateway.backend.mono(), &name));
    let once = settings::claim_of(headers, ("feed", &name, &prefix, keep_ms))?;
    let added = settings::change_once(gateway, once.as_ref(), |all| {
        let (id, keep) = match all.get::<ChangeFeed>(&name) {
            Some(old) if old.prefix == prefix => (old.id, old.keep),
            Some(old) => {
                let message = format!(
                    "the feed {name:?} exists with the prefix {:?}; remove it first, after which its consumers begin again",
                    old.prefix
                );
                return Err(bad_request(message));
            }
            None if all.all::<ChangeFeed>().count() >= limits::CHANGE_FEEDS => {
                let message = format!("a cluster can have at most {} feeds", limits::CHANGE_FEEDS);
                return Err(ApiError::new(ErrorCode::LimitExceeded, message));
            }
            None => (new_id, USUAL_KEEP),
        };
        let keep = keep_ms.unwrap_or(keep);
        all.set(&name, Some(&ChangeFeed { id, prefix: prefix.clone(), keep }));
        Ok(keep)
    });
    let (_, keep_ms) = added.await?;
    Ok(ok(&Shown { name: name.as_str().into(), prefix, keep_ms }))
}

/// It succeeds even if there is none.
pub async fn remove(gateway: &Gateway, claims: &Claims, headers: &Headers<'_>, encoded: &str) -> Answer {
    claims.require_admin()?;
    let name = name(encoded)?;
    let once = settings::claim_of(headers, ("no feed", &name))?;
    let removal = settings::change_once(gateway, once.as_ref(), |all| {
        let count = all.get::<ChangeFeed>(&name).is_some().into();
        all.set::<ChangeFeed>(&name, None);
        Ok(count)
    });
    Ok(ok(&json!({ "removed": removal.await?.1 > 0 })))
}
