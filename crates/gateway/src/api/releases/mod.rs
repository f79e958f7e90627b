//! Releases for all spaces under a prefix. Only the admin has any right to them.
//!
//! A release is first added to the library, and then put in force in the cluster's settings. Either step can be repeated,
//! and after the second the shards need no client.

mod entries;
mod preview;
mod progress;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::json;
use tidewell_model::lineage;
use tidewell_model::program::Code;
use tidewell_model::release::{
    CODE_WAS_SWEPT, KEPT_RELEASES, Release, ReleaseAnswer, ReleaseRequest, Rollout, Share, parse_prefix,
};
use tidewell_model::request::{Request, Response, Secret};
use tidewell_model::settings::Settings;
use tidewell_model::used_keys::Claim;
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, CodeHash, ErrorCode, Name, Text};

use self::entries::{Entry, draft_of};
pub use self::preview::show_stranded;
pub use self::progress::{list, prefixes};
use super::settings::{claim_of, first_answer};
use super::{Answer, name, ok, project, secrets, settings};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::{unavailable, wrong_response};
use crate::http::{Headers, Pairs, Upload, bad_request, parse_object, query_params};

const SMALL_BODY_BYTES: usize = 2_048;
/// How often a release is planned anew because another came first.
const PLANS: usize = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct NewRelease<'a> {
    prefix: String,
    #[serde(borrow)]
    programs: Pairs<Entry<'a>>,
    percent: Option<f64>,
    #[serde(default)]
    dry_run: bool,
    after: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Rollback {
    prefix: String,
    to: u64,
    #[serde(default)]
    dry_run: bool,
    after: Option<String>,
}

async fn ask(gateway: &Gateway, space: &Name, request: ReleaseRequest) -> Result<ReleaseAnswer, ApiError> {
    match gateway.calls.ask(space, Request::Releases(Box::new(request))).await? {
        Response::Releases(answer) => Ok(*answer),
        _ => Err(wrong_response()),
    }
}

async fn ask_library(gateway: &Gateway, request: ReleaseRequest) -> Result<ReleaseAnswer, ApiError> {
    ask(gateway, &Name::library(), request).await
}

async fn ask_for_release(gateway: &Gateway, request: ReleaseRequest) -> Result<Arc<Release>, ApiError> {
    let ReleaseAnswer::Release(release) = ask_library(gateway, request).await? else {
        return Err(wrong_response());
    };
    Ok(release)
}

async fn code_of(gateway: &Gateway, hash: CodeHash) -> Result<Arc<Code>, ApiError> {
    let ReleaseAnswer::Code(code) = ask_library(gateway, ReleaseRequest::Code(hash)).await? else {
        return Err(wrong_response());
    };
    Ok(code)
}

pub async fn source_of(gateway: &Gateway, hash: CodeHash) -> Result<String, ApiError> {
    Ok(code_of(gateway, hash).await?.source.clone())
}

/// It must be given, since the empty one means all spaces.
fn prefix_in(query: &str) -> Result<Text, ApiError> {
    let [prefix] = query_params(query, ["prefix"])?;
    if !query.split('&').any(|pair| pair.starts_with("prefix=")) {
        return Err(bad_request("give the `prefix` of the spaces' names, which may be empty"));
    }
    parse_prefix(&prefix.unwrap_or_default())
}

pub async fn deploy(
    gateway: &Gateway,
    claims: &Claims,
    headers: &Headers<'_>,
    body: &mut Upload<'_>,
) -> Answer {
    claims.require_admin()?;
    let text = body.read("the release", project::BODY_BYTES).await?;
    let NewRelease { prefix, programs, percent, dry_run, after } = parse_object(&text)?;
    let (prefix, share) = (parse_prefix(&prefix)?, percent.map_or(Ok(Share::ALL), Share::of_percent)?);
    let claim = claim_of(headers, ("release", &text[..]))?.filter(|_| !dry_run);
    let claim = claim.as_ref();
    if let Some(number) = first_answer(gateway, &settings::current(gateway).await?, claim).await? {
        return answer_in_force(gateway, &prefix, number, share).await;
    }
    let (draft, codes) = match project::compile_all(gateway, None, programs).await? {
        Ok(compiled) => draft_of(prefix.clone(), share, compiled)?,
        Err(refusal) => return Ok(refusal),
    };
    for _ in 0..PLANS {
        // In this order, so that a copy which finds its release in the library also finds its key, if that is in force.
        let (last, settings) = (last_number(gateway, &prefix).await?, settings::current(gateway).await?);
        if let Some(number) = first_answer(gateway, &settings, claim).await? {
            return answer_in_force(gateway, &prefix, number, share).await;
        }
        let release = draft.planned_from(&settings);
        // What a space without programs refuses, all would.
        ask_library(gateway, ReleaseRequest::Rehearse(release.clone())).await?;
        let mut proposal = Settings::clone(&settings);
        draft.begin(&mut proposal, gateway.backend.version(), release.clone())?;
        proposal.check_size()?;
        if dry_run {
            return preview::of(gateway, [&settings, &proposal], &prefix, after).await;
        }
        let put_in_force = async {
            let rollout = settings.get(&prefix).unwrap_or_default();
            let add = || add_to_library(gateway, &codes, &release, &rollout, last);
            let added = gateway.calls.outwait(CODE_WAS_SWEPT, add).await?;
            settings::change_once(gateway, claim, |all| {
                draft.begin(all, gateway.backend.version(), added.clone())
            })
            .await
        };
        match put_in_force.await {
            Err(error) if error.code == ErrorCode::VersionMismatch => {}
            result => return answer_in_force(gateway, &prefix, result?.1, share).await,
        }
    }
    Err(unavailable("the prefix's releases keep being changed by others"))
}

/// Of the prefix's releases in the library, or 0.
async fn last_number(gateway: &Gateway, prefix: &Text) -> Result<u64, ApiError> {
    let ReleaseAnswer::History(history) =
        ask_library(gateway, ReleaseRequest::History(prefix.clone())).await?
    else {
        return Err(wrong_response());
    };
    Ok(history.first().map_or(0, |it| it.number))
}

/// Gives the release its number, unless it has one that the library knows.
async fn add_to_library(
    gateway: &Gateway,
    codes: &[Arc<Code>],
    Release { prefix, number, programs, .. }: &Release,
    rollout: &Rollout,
    last: u64,
) -> Result<Arc<Release>, ApiError> {
    // One at a time, since each shares its shard's log with events. For a release in force, this mends lost code.
    for code in codes {
        ask_library(gateway, ReleaseRequest::Shelve(code.clone())).await?;
    }
    if *number > 0
        && let Ok(kept) = ask_for_release(gateway, ReleaseRequest::Get(prefix.clone(), *number)).await
        && kept.programs == *programs
    {
        return Ok(kept);
    }
    let after = rollout.releases().map(|it| it.number).max().unwrap_or(0);
    let in_use = if after >= KEPT_RELEASES { numbers_in_use(gateway, prefix, rollout).await? } else { None };
    let (prefix, programs) = (prefix.clone(), programs.clone());
    let add = match gateway.backend.version() {
        ..SEVENTH => ReleaseRequest::Add { prefix, programs, after, in_use },
        _ => ReleaseRequest::AddNext { prefix, programs, after, in_use, last },
    };
    ask_for_release(gateway, add).await
}

/// `None` unless all spaces have been looked at.
async fn numbers_in_use(
    gateway: &Gateway,
    prefix: &Text,
    rollout: &Rollout,
) -> Result<Option<BTreeSet<u64>>, ApiError> {
    let tally = progress::tally(gateway, prefix).await?;
    let in_force = rollout.releases().map(|it| it.number);
    let taken = tally.releases.iter().filter(|(_, counts)| counts.is_in_use()).map(|(number, _)| *number);
    Ok((tally.unread == 0).then(|| taken.chain(in_force).collect()))
}

/// For a change of a prefix's secrets. It does nothing if the key is known.
async fn amend(
    gateway: &Gateway,
    (prefix, claim): (&str, Option<Claim>),
    edit: impl Fn(&mut Rollout),
) -> Answer {
    let amend = |all: &mut Settings| {
        lineage::change(all, gateway.backend.version(), prefix, |rollout, _| edit(rollout));
        Ok(0)
    };
    settings::change_once(gateway, claim.as_ref(), amend).await?;
    Ok(ok(&json!({ "prefix": prefix })))
}

/// After the release is in force, since the spare library keeps no other code.
async fn copy_to_spare(gateway: &Gateway, prefix: &str) -> Result<(), ApiError> {
    let rollout: Rollout = settings::current(gateway).await?.get(prefix).unwrap_or_default();
    for hash in BTreeSet::from_iter(rollout.releases().flat_map(|it| it.codes())) {
        ask(gateway, &Name::spare_library(), ReleaseRequest::Shelve(code_of(gateway, hash).await?)).await?;
    }
    Ok(())
}

async fn answer_in_force(gateway: &Gateway, prefix: &str, number: u64, share: Share) -> Answer {
    if gateway.backend.version() >= SEVENTH
        && let Err(error) = copy_to_spare(gateway, prefix).await
    {
        tracing::warn!(prefix, "a release is in force with its code in only one shard: {}", error.message);
    }
    Ok(ok(&json!({ "prefix": prefix, "release": number, "percent": progress::percent(share.percent()) })))
}

pub async fn roll_back(
    gateway: &Gateway,
    claims: &Claims,
    headers: &Headers<'_>,
    body: &mut Upload<'_>,
) -> Answer {
    claims.require_admin()?;
    let Rollback { prefix, to, dry_run, after } =
        parse_object(&body.read("the request", SMALL_BODY_BYTES).await?)?;
    let prefix = parse_prefix(&prefix)?;
    let settings = settings::current(gateway).await?;
    let claim = claim_of(headers, ("rollback", &prefix, to))?.filter(|_| !dry_run);
    if let Some(number) = first_answer(gateway, &settings, claim.as_ref()).await? {
        return answer_in_force(gateway, &prefix, number, Share::ALL).await;
    }
    let rollout = settings.get::<Rollout>(&prefix).unwrap_or_default();
    // After a long line of trials, the release of all other spaces may be older than those that are kept.
    let release = match rollout.releases().find(|it| it.number == to) {
        Some(release) => release.clone(),
        None => ask_for_release(gateway, ReleaseRequest::Get(prefix.clone(), to)).await?,
    };
    let begin = |all: &mut Settings| {
        lineage::roll_back(all, gateway.backend.version(), release.clone());
        Ok(to)
    };
    if dry_run {
        let mut proposal = Settings::clone(&settings);
        begin(&mut proposal)?;
        return preview::of(gateway, [&settings, &proposal], &prefix, after).await;
    }
    let (_, number) = settings::change_once(gateway, claim.as_ref(), begin).await?;
    answer_in_force(gateway, &prefix, number, Share::ALL).await
}

/// Its spaces keep the programs that they have, until the next release that covers them.
pub async fn end(gateway: &Gateway, claims: &Claims, headers: &Headers<'_>, query: &str) -> Answer {
    claims.require_admin()?;
    let prefix = prefix_in(query)?;
    if settings::current(gateway).await?.get::<Rollout>(&prefix).is_none() {
        return Err(ApiError::new(ErrorCode::NotFound, format!("the prefix {prefix:?} has had no release")));
    }
    let last = last_number(gateway, &prefix).await?;
    let end = |all: &mut Settings| {
        lineage::end(all, gateway.backend.version(), &prefix, last);
        Ok(0)
    };
    settings::change_once(gateway, claim_of(headers, ("end", &prefix))?.as_ref(), end).await?;
    Ok(ok(&json!({ "prefix": prefix })))
}

pub async fn put_secret(
    gateway: &Gateway,
    claims: &Claims,
    headers: &Headers<'_>,
    secret: &str,
    query: &str,
    body: &mut Upload<'_>,
) -> Answer {
    claims.require_admin()?;
    let (name, prefix, value) = (name(secret)?, prefix_in(query)?, secrets::read_value(body).await?);
    value.check_size()?;
    let (row, claim) = encrypt(gateway, headers, (&prefix, &name), value).await?;
    amend(gateway, (&prefix, claim), |rollout| drop(rollout.secrets.insert(name.clone(), row.clone()))).await
}

/// The key stands for a keyed hash of the value, so that no disk can test guesses at it.
async fn encrypt(
    gateway: &Gateway,
    headers: &Headers<'_>,
    (prefix, name): (&Text, &Name),
    value: Secret,
) -> Result<(Bytes, Option<Claim>), ApiError> {
    let request = match gateway.backend.version() {
        ..SEVENTH => ReleaseRequest::Encrypt(value),
        _ => ReleaseRequest::EncryptAndHash(value),
    };
    let (row, hashes) = match ask_library(gateway, request).await? {
        ReleaseAnswer::Encrypted(row) => (row, Vec::new()),
        ReleaseAnswer::EncryptedAndHashed(row, hash, former) => (row, [vec![hash], former].concat()),
        _ => return Err(wrong_response()),
    };
    let by_hash = hashes.iter().map(|hash| claim_of(headers, ("hashed secret", prefix, name, hash)));
    // Version 6 goes by the encrypted row, which changes with the cluster's secret.
    let all = by_hash.chain([claim_of(headers, ("secret", prefix, name, &row))]);
    let mut all = all.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
    let claim =
        all.next().map(|first| Claim { former_requests: all.map(|it| it.request).collect(), ..first });
    Ok((row, claim))
}

pub async fn delete_secret(
    gateway: &Gateway,
    claims: &Claims,
    headers: &Headers<'_>,
    secret: &str,
    query: &str,
) -> Answer {
    claims.require_admin()?;
    let (name, prefix) = (name(secret)?, prefix_in(query)?);
    amend(gateway, (&prefix, claim_of(headers, ("no secret", &prefix, &name))?), |rollout| {
        drop(rollout.secrets.remove(&name))
    })
    .await
}
