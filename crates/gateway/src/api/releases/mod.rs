//! Releases for all spaces under a prefix. Only the admin has any right to them.
//!
//! A release is first added to the library, and then put in force in the cluster's settings. Either step can be repeated,
//! and after the second the shards need no client.

mod preview;
mod progress;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::bounds::{Bounds, Can, Limits};
use tidewell_model::program::{Code, Program};
use tidewell_model::release::{
    CODE_WAS_SWEPT, KEPT_RELEASES, Programs, Release, ReleaseAnswer, ReleaseRequest, ReleasedProgram,
    Rollout, Share, parse_prefix,
};
use tidewell_model::request::{Request, Response};
use tidewell_model::{ApiError, CodeHash, ErrorCode, Json, Name, Text};

pub use self::preview::show_stranded;
pub use self::progress::{list, prefixes};
use super::programs::{check_accept_from, parse_config};
use super::project::{self, Sourced};
use super::settings::digest_of;
use super::{Answer, name, ok, secrets, settings};
use crate::Gateway;
use crate::auth::Claims;
use crate::calls::wrong_response;
use crate::http::{Headers, Pairs, Upload, bad_request, parse_object, present, query_params};

const SMALL_BODY_BYTES: usize = 2_048;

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
struct Entry<'a> {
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

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Rollback {
    prefix: String,
    to: u64,
    #[serde(default)]
    dry_run: bool,
    after: Option<String>,
}

impl Sourced for Entry<'_> {
    fn take_source(&mut self) -> (Option<String>, Option<Text>) {
        (self.source.take(), self.source_of.take())
    }
}

impl Entry<'_> {
    /// A bound that it leaves out stays as `in_force` has it, so that no program is set free by an omission.
    fn released(self, code: &Code, in_force: &Bounds) -> Result<ReleasedProgram, ApiError> {
        check_accept_from(&self.accept_from)?;
        let can = self.can.map(|can| can.as_deref().map(Can::parse).transpose()).transpose()?;
        let program = Program {
            code: code.hash,
            manifest: code.manifest.clone(),
            config: parse_config(self.config)?.unwrap_or(Json::from_compact("{}")),
            accept_from: self.accept_from,
            bounds: Bounds {
                can: can.unwrap_or_else(|| in_force.can.clone()),
                cpu_ms: self.limits.map_or(in_force.cpu_ms, |it| it.cpu_ms),
                is_paused: false,
            },
        };
        Ok(ReleasedProgram { program, may_set_keyed_timers: code.may_set_keyed_timers() })
    }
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

pub async fn source_of(gateway: &Gateway, code: CodeHash) -> Result<String, ApiError> {
    let ReleaseAnswer::Code(code) = ask_library(gateway, ReleaseRequest::Code(code)).await? else {
        return Err(wrong_response());
    };
    Ok(code.source.clone())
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
    let settings = settings::current(gateway).await?;
    let rollout = settings.get::<Rollout>(&prefix).unwrap_or_default();
    let digest = digest_of(headers, ("release", &text[..]))?;
    if digest.is_some_and(|it| settings.first_answer(it).is_some()) {
        // The first copy may not have got as far as telling the shards.
        return answer_in_force(&prefix, change(gateway, (&prefix, digest), |_| 0).await?, share);
    }
    let compiled = match project::compile_all(gateway, None, programs).await? {
        Ok(compiled) => compiled,
        Err(refusal) => return Ok(refusal),
    };
    let (mut programs, mut codes) = (Programs::new(), Vec::<Arc<Code>>::new());
    for (name, entry, code) in compiled {
        let in_force = rollout.releases().find_map(|release| release.programs.get(&name));
        programs.insert(name, entry.released(&code, in_force.map_or(Bounds::NONE, |it| &it.program.bounds))?);
        codes.extend(codes.iter().all(|it| it.hash != code.hash).then_some(code));
    }
    let in_force = rollout.releases().find(|it| it.programs == programs).cloned();
    let draft =
        in_force.clone().unwrap_or_else(|| Arc::new(Release::new(prefix.clone(), 0, programs.clone())));
    // What a space without programs refuses, all would.
    ask_library(gateway, ReleaseRequest::Rehearse(draft.clone())).await?;
    let (mut proposal, mut proposed) = (Arc::unwrap_or_clone(settings), rollout.clone());
    proposed.begin(draft.clone(), share);
    proposal.set(&prefix, Some(&proposed));
    proposal.check_size()?;
    if dry_run {
        return preview::of(gateway, &proposal, &prefix, after).await;
    }
    let add = || async {
        // One at a time, since each shares its shard's log with events. For a release in force, this mends lost code.
        for code in &codes {
            ask_library(gateway, ReleaseRequest::Shelve(code.clone())).await?;
        }
        let after = rollout.releases().map(|it| it.number).max().unwrap_or(0);
        let kept = match &in_force {
            Some(release) => {
                ask_for_release(gateway, ReleaseRequest::Get(prefix.clone(), release.number)).await.ok()
            }
            None => None,
        };
        match kept.filter(|kept| kept.programs == programs) {
            Some(release) => Ok(release),
            None => {
                let in_use = if after >= KEPT_RELEASES {
                    numbers_in_use(gateway, &prefix, &rollout).await?
                } else {
                    None
                };
                let add =
                    ReleaseRequest::Add { prefix: prefix.clone(), programs: programs.clone(), after, in_use };
                ask_for_release(gateway, add).await
            }
        }
    };
    put_in_force(gateway, digest, gateway.calls.outwait(CODE_WAS_SWEPT, add).await?, share).await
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

/// Does nothing if the digest is known. `edit` gives the number of the release that it names, and so does this.
async fn change(
    gateway: &Gateway,
    (prefix, digest): (&str, Option<u64>),
    edit: impl Fn(&mut Rollout) -> u64,
) -> Result<u64, ApiError> {
    let changed = settings::change_once(gateway, digest, |all| {
        let old = all.get::<Rollout>(prefix);
        let mut new = old.clone().unwrap_or_default();
        let answer = edit(&mut new);
        // An emptied one stays, so that its spaces are still counted and their code is kept.
        all.set(prefix, (old.is_some() || new != Rollout::default()).then_some(&new));
        Ok(answer)
    });
    Ok(changed.await?.1)
}

/// For a change that names no release.
async fn amend(gateway: &Gateway, place: (&str, Option<u64>), edit: impl Fn(&mut Rollout)) -> Answer {
    change(gateway, place, |rollout| {
        edit(rollout);
        0
    })
    .await?;
    Ok(ok(&json!({ "prefix": place.0 })))
}

fn answer_in_force(prefix: &str, number: u64, share: Share) -> Answer {
    Ok(ok(&json!({ "prefix": prefix, "release": number, "percent": progress::percent(share.percent()) })))
}

async fn put_in_force(gateway: &Gateway, digest: Option<u64>, release: Arc<Release>, share: Share) -> Answer {
    let begin = |rollout: &mut Rollout| {
        rollout.begin(release.clone(), share);
        release.number
    };
    answer_in_force(&release.prefix, change(gateway, (&release.prefix, digest), begin).await?, share)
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
    let mut proposal = Arc::unwrap_or_clone(settings::current(gateway).await?);
    let mut rollout = proposal.get::<Rollout>(&prefix).unwrap_or_default();
    // After a long line of trials, the release of all other spaces may be older than those that are kept.
    let release = match rollout.releases().find(|it| it.number == to) {
        Some(release) => release.clone(),
        None => ask_for_release(gateway, ReleaseRequest::Get(prefix.clone(), to)).await?,
    };
    if !dry_run {
        return put_in_force(gateway, digest_of(headers, ("rollback", &prefix, to))?, release, Share::ALL)
            .await;
    }
    rollout.begin(release, Share::ALL);
    proposal.set(&prefix, Some(&rollout));
    preview::of(gateway, &proposal, &prefix, after).await
}

/// Its spaces keep the programs that they have, unless a shorter prefix has a release.
pub async fn end(gateway: &Gateway, claims: &Claims, headers: &Headers<'_>, query: &str) -> Answer {
    claims.require_admin()?;
    let prefix = prefix_in(query)?;
    if settings::current(gateway).await?.get::<Rollout>(&prefix).is_none() {
        return Err(ApiError::new(ErrorCode::NotFound, format!("the prefix {prefix:?} has had no release")));
    }
    amend(gateway, (&prefix, digest_of(headers, ("end", &prefix))?), |rollout| {
        (rollout.base, rollout.trial) = (None, None)
    })
    .await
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
    // It refuses clearly before the upgrade has been finalized.
    settings::current(gateway).await?;
    let ReleaseAnswer::Encrypted(row) = ask_library(gateway, ReleaseRequest::Encrypt(value)).await? else {
        return Err(wrong_response());
    };
    amend(gateway, (&prefix, digest_of(headers, ("secret", &prefix, &name, &row))?), |rollout| {
        drop(rollout.secrets.insert(name.clone(), row.clone()))
    })
    .await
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
    amend(gateway, (&prefix, digest_of(headers, ("no secret", &prefix, &name))?), |rollout| {
        drop(rollout.secrets.remove(&name))
    })
    .await
}
