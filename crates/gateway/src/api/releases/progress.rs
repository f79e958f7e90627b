//! A prefix's releases, and how many spaces and failures each has.

use serde_json::{Map, Value, json};
use tidewell_model::caller::{Call, STILL_READING};
use tidewell_model::release::{KEPT_RELEASES, ReleaseAnswer, ReleaseRequest, Rollout, Summary, Tally};
use tidewell_model::request::Response;
use tidewell_model::{ApiError, Text};

use super::{ask_library, prefix_in};
use crate::Gateway;
use crate::api::all_shards::ask_all_lanes;
use crate::api::{Answer, ok, settings};
use crate::auth::Claims;
use crate::calls::wrong_response;

/// A whole one is written without a fraction.
pub(super) fn percent(value: f64) -> Value {
    if value.fract() == 0.0 { json!(value as u64) } else { json!(value) }
}

pub(super) async fn tally(gateway: &Gateway, prefix: &Text) -> Result<Tally, ApiError> {
    let calls = &gateway.calls;
    let ask = |hash| async move {
        match calls
            .outwait(STILL_READING, || calls.call(Call::Tally(hash, prefix.clone()), calls.deadline()))
            .await?
        {
            Response::Releases(ref answer) if let ReleaseAnswer::Tally(tally, layout) = &**answer => {
                Ok((tally.clone(), *layout))
            }
            _ => Err(wrong_response()),
        }
    };
    ask_all_lanes(calls, ask, Tally::default(), Tally::and).await
}

/// The part of the spaces for which each of its releases is in force.
fn percent_of(rollout: &Rollout, number: u64) -> f64 {
    let tried = rollout.trial.as_ref().map_or(0.0, |(_, share)| share.percent());
    match (&rollout.trial, &rollout.base) {
        (Some((trial, _)), _) if trial.number == number => tried,
        (_, Some(base)) if base.number == number => (100.0 * (100.0 - tried)).round() / 100.0,
        _ => 0.0,
    }
}

pub async fn prefixes(gateway: &Gateway, claims: &Claims) -> Answer {
    claims.require_admin()?;
    let show = |(prefix, rollout): (Text, Rollout)| {
        let in_force = rollout
            .releases()
            .map(|it| json!({ "release": it.number, "percent": percent(percent_of(&rollout, it.number)) }));
        json!({ "prefix": prefix, "inForce": Vec::from_iter(in_force), "secrets": Vec::from_iter(rollout.secrets.keys()) })
    };
    let has_something = |(_, it): &(Text, Rollout)| it.has_had_a_release() || !it.secrets.is_empty();
    let all = Vec::from_iter(settings::current(gateway).await?.all().filter(has_something).map(show));
    Ok(ok(&json!({ "prefixes": all })))
}

pub async fn list(gateway: &Gateway, claims: &Claims, query: &str) -> Answer {
    claims.require_admin()?;
    let prefix = prefix_in(query)?;
    // A shard that has yet to hear of the last change would count nothing as moving.
    let rollout = settings::change_all(gateway, |_| Ok(())).await?.get::<Rollout>(&prefix);
    let ReleaseAnswer::History(mut history) =
        ask_library(gateway, ReleaseRequest::History(prefix.clone())).await?
    else {
        return Err(wrong_response());
    };
    // A library that was given up has forgotten even those in force.
    for release in rollout.iter().flat_map(Rollout::releases) {
        if let Err(place) = history.binary_search_by(|it| release.number.cmp(&it.number)) {
            history.insert(place, Summary::of(release, 0));
        }
    }
    let tally = if rollout.is_some() { tally(gateway, &prefix).await? } else { Tally::default() };
    let (rollout, newest) = (rollout.unwrap_or_default(), history.first().map_or(0, |it| it.number));
    let show = |Summary { number, created_at, programs }: &Summary| {
        let (counts, share) =
            (tally.releases.get(number).copied().unwrap_or_default(), percent_of(&rollout, *number));
        let programs =
            Map::from_iter(programs.iter().map(|(name, code)| (name.to_string(), code.to_string().into())));
        (number + KEPT_RELEASES > newest || counts.is_in_use() || share > 0.0).then(|| {
            json!({
                "release": number, "createdAt": created_at, "percent": percent(share),
                "spaces": counts.spaces, "patched": counts.patched, "failures": counts.failures,
                "programs": programs,
            })
        })
    };
    let refusals =
        tally.refusals.iter().map(|(space, message)| json!({ "space": space, "message": message }));
    Ok(ok(&json!({
        "prefix": prefix,
        "releases": Vec::from_iter(history.iter().filter_map(show)),
        "others": tally.others,
        "moving": tally.moving + tally.unread,
        "refused": tally.refused,
        "refusals": Vec::from_iter(refusals),
        "patchedSpaces": tally.patched,
        "secrets": Vec::from_iter(rollout.secrets.keys()),
    })))
}
