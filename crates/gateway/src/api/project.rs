//! Several programs in one request: compiling them all, and deploying them to one space in one commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::Deserialize;
use serde_json::{Map, Value, json};
use tidewell_model::program::{Code, PREDECESSOR_LINGERS};
use tidewell_model::release::{ReleaseAnswer, ReleaseRequest};
use tidewell_model::request::{CodeRef, Expect, Request, Response};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, ErrorCode, Name, Text};

use super::programs::{Deploy, compile, deployer, place_of};
use super::releases::show_stranded;
use super::{Answer, Scope, ok};
use crate::Gateway;
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{Pairs, Reply, Upload, bad_request, error_reply_with, parse_object};

/// With their compiled code, the sources must fit one edit.
pub(super) const BODY_BYTES: usize = 30 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Project<'a> {
    #[serde(borrow)]
    programs: Pairs<Deploy<'a>>,
    #[serde(default)]
    dry_run: bool,
}

pub(super) trait Sourced {
    /// Its `source`, and its `sourceOf`: another program that has the same.
    fn take_source(&mut self) -> (Option<String>, Option<Text>);
}

/// In the order of their names. The inner error tells of the first that does not compile, and names all such.
pub(super) async fn compile_all<T: Sourced>(
    gateway: &Gateway,
    scope: Option<&Scope<'_>>,
    Pairs(entries): Pairs<T>,
) -> Result<Result<Vec<(Name, T, Arc<Code>)>, Reply>, ApiError> {
    let (mut programs, mut sources) = (BTreeMap::new(), BTreeMap::new());
    for (name, mut entry) in entries {
        let name = Name::new(&name)?;
        let owner = match entry.take_source() {
            (Some(source), None) => {
                sources.insert(name.clone(), source);
                name.clone()
            }
            (None, Some(other)) => Name::new(&other)?,
            _ => return Err(bad_request(format!("give the program {name:?} either `source` or `sourceOf`"))),
        };
        if programs.insert(name.clone(), (entry, owner)).is_some() {
            return Err(bad_request(format!("the program {name:?} is named twice")));
        }
    }
    if programs.is_empty() {
        return Err(bad_request("`programs` is empty"));
    }
    let (mut codes, mut errors) = (BTreeMap::new(), Vec::new());
    for (name, source) in sources {
        let named = |error: ApiError| ApiError { message: format!("the program {name:?}: {error}"), ..error };
        match compile(gateway, scope, source).await.map_err(named)? {
            Ok(code) => drop(codes.insert(name, code)),
            Err(error) => errors.push((name, error)),
        }
    }
    if let Some((name, first)) = errors.first() {
        let all = Map::from_iter(
            errors.iter().map(|(name, it)| (name.to_string(), it.error.message.clone().into())),
        );
        let mut details = place_of(first);
        details.extend([("program".into(), json!(name)), ("programs".into(), Value::Object(all))]);
        return Ok(Err(error_reply_with(&first.error, details)));
    }
    let with_code = |(name, (entry, owner)): (Name, (T, Name))| {
        let absent =
            || bad_request(format!("the `sourceOf` of {name:?} names no program that has a `source` here"));
        let code = codes.get(&owner).ok_or_else(absent)?.clone();
        Ok((name, entry, code))
    };
    programs.into_iter().map(with_code).collect::<Result<_, _>>().map(Ok)
}

pub async fn deploy(scope: &Scope<'_>, body: &mut Upload<'_>) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    if scope.gateway.backend.version() < SIXTH {
        let message = "several programs are deployed in one commit only once the upgrade has ended: run `tidewell cluster finalize`";
        return Err(ApiError::new(ErrorCode::Outdated, message));
    }
    let text = body.read("the programs", BODY_BYTES).await?;
    let Project { programs, dry_run } = parse_object(&text)?;
    let compiled = match compile_all(scope.gateway, Some(scope), programs).await? {
        Ok(compiled) => compiled,
        Err(refusal) => return Ok(refusal),
    };
    let (mut deploys, mut codes, mut manifests) = (Vec::new(), Map::new(), BTreeMap::new());
    for (name, entry, code) in compiled {
        if entry.code.is_some() {
            return Err(bad_request(format!(
                "give the program {name:?} `source` or `sourceOf` in place of `code`"
            )));
        }
        codes.insert(name.to_string(), code.hash.to_string().into());
        manifests.extend(dry_run.then(|| (name.clone(), code.manifest.clone())));
        let (expect, by) = (entry.if_version.map(Expect::Version), deployer(scope.claims, &name)?);
        deploys.push((entry.into_request(name, by, Some(CodeRef::New(code)))?, expect));
    }
    let request = Request::DeployAll { deploys, is_rehearsal: dry_run };
    let attempt = || async {
        if dry_run { scope.ask(request.clone()).await } else { scope.write(request.clone(), None).await }
    };
    match scope.gateway.calls.outwait(PREDECESSOR_LINGERS, attempt).await? {
        Response::Committed(seq) => Ok(ok(&json!({ "codes": codes, "seq": seq }))),
        Response::Done => {
            let question = ReleaseRequest::Stranded { programs: manifests, is_release: false };
            let Response::Releases(answer) = scope.ask(Request::Releases(Box::new(question))).await? else {
                return Err(wrong_response());
            };
            let ReleaseAnswer::Stranded(all, is_partial) = *answer else { return Err(wrong_response()) };
            let (stranded, partial) = (show_stranded(&scope.space, all), is_partial.then_some(&scope.space));
            Ok(ok(&json!({ "codes": codes, "stranded": stranded, "partial": partial.as_slice() })))
        }
        _ => Err(wrong_response()),
    }
}
