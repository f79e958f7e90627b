//! A dry run: which spaces a release would reach, which would refuse it, and whose pending work would lose its handler.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tidewell_model::lineage::LeftOut;
use tidewell_model::release::{Release, ReleaseAnswer, ReleaseRequest, Rollouts, Stranded};
use tidewell_model::roster::Filter;
use tidewell_model::settings::Settings;
use tidewell_model::{ApiError, ErrorCode, Name, Text};

use super::ask;
use crate::Gateway;
use crate::api::spaces::survey_all;
use crate::api::{Answer, ok};
use crate::calls::wrong_response;

/// Of one page.
const SPACES: usize = 5_000;
/// More would take the cores from events.
const ASKED_AT_ONCE: usize = 32;

#[derive(Default)]
struct Findings {
    stranded: Vec<Value>,
    refusals: Vec<Value>,
    /// The spaces that have more pending work than was looked at.
    partial: Vec<Name>,
}

/// `settings` are those in force, and the proposal with the release.
pub(super) async fn of(
    gateway: &Gateway,
    settings: [&Settings; 2],
    prefix: &Text,
    after: Option<String>,
) -> Answer {
    let filter = Filter {
        prefix: prefix.clone(),
        after: after.as_deref().map(Name::new).transpose()?,
        only_failing: false,
        with_usage: false,
        by_attention: false,
        limit: SPACES as u32,
    };
    let mut spaces = Vec::from_iter(survey_all(&gateway.calls, &filter).await?.into_iter().map(|it| it.name));
    let next = (spaces.len() > SPACES).then(|| spaces[SPACES - 1].clone());
    spaces.truncate(SPACES);
    let ([before, rollouts], count) = (settings.map(Rollouts::of), spaces.len());
    let newest = rollouts.by_prefix[prefix].releases().next().cloned();
    // Those outside a smaller share go back to another release, which may be a shorter prefix's.
    let wanted = |space: Name| {
        let release = rollouts.release_for(&space)?;
        let moves = before.release_for(&space).is_none_or(|it| it.id != release.id);
        (moves || release.prefix == *prefix).then(|| (release.clone(), space))
    };
    let reached = Vec::from_iter(spaces.into_iter().filter_map(wanted));
    let picked = reached.iter().filter(|(release, _)| Some(release) == newest.as_ref()).count();
    let looks = stream::iter(reached)
        .map(|(release, space)| look_at(gateway, rollouts.left_out_by(&release).cloned(), release, space))
        .buffered(ASKED_AT_ONCE);
    let Findings { stranded, refusals, partial } = looks
        .try_fold(Findings::default(), |mut all, one| {
            all.stranded.extend(one.stranded);
            all.refusals.extend(one.refusals);
            all.partial.extend(one.partial);
            std::future::ready(Ok(all))
        })
        .await?;
    Ok(ok(&json!({
        "spaces": count, "picked": picked, "stranded": stranded, "refusals": refusals, "partial": partial, "next": next,
    })))
}

pub fn show_stranded(space: &Name, all: Vec<Stranded>) -> Vec<Value> {
    let show = |Stranded { kind, program, stream, count }| json!({ "space": space, "kind": kind, "program": program, "stream": stream, "count": count });
    all.into_iter().map(show).collect()
}

async fn look_at(
    gateway: &Gateway,
    left_out: Option<LeftOut>,
    release: Arc<Release>,
    space: Name,
) -> Result<Findings, ApiError> {
    let look = async {
        let rehearsal = match left_out {
            Some(left_out) => ReleaseRequest::RehearseLeavingOut(release.clone(), left_out),
            None => ReleaseRequest::Rehearse(release.clone()),
        };
        ask(gateway, &space, rehearsal).await?;
        let programs = release.programs.iter().map(|(name, it)| (name.clone(), it.program.manifest.clone()));
        ask(gateway, &space, ReleaseRequest::Stranded { programs: programs.collect(), is_release: true })
            .await
    };
    let mut found = Findings::default();
    match look.await {
        Ok(ReleaseAnswer::Stranded(all, is_partial)) => {
            found.stranded = show_stranded(&space, all);
            found.partial.extend(is_partial.then_some(space));
        }
        Ok(_) => return Err(wrong_response()),
        // It is being deleted.
        Err(ApiError { code: ErrorCode::NotFound, .. }) => {}
        Err(error) => found.refusals.push(json!({ "space": space, "message": error.message })),
    }
    Ok(found)
}
