//! Deploying programs, and looking at them. Source and config are for deployers only.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Map, Value, json};
use tidewell_model::bounds::{BoundsChange, Can, Deployer, Limits};
use tidewell_model::ids::excerpt;
use tidewell_model::index::IndexSpec;
use tidewell_model::marks::Field;
use tidewell_model::program::{Code, PREDECESSOR_LINGERS, Program, check_size, is_sender};
use tidewell_model::release::{ReleaseAnswer, ReleaseRequest};
use tidewell_model::request::{CodeRef, Request, Response};
use tidewell_model::version::{SEVENTH, SIXTH};
use tidewell_model::{ApiError, CodeHash, ErrorCode, Json, Name, Seq, Text, limits};

use super::project::Sourced;
use super::versions::{delete_if_present, read_version, with_etag, write_precondition};
use super::{Answer, Scope, name, off_thread, ok, page_reply, releases};
use crate::auth::{Claims, Right};
use crate::calls::wrong_response;
use crate::http::{
    Reply, Upload, bad_request, error_reply_with, page_limit, parse_object, present, query_params,
};
use crate::{CompileError, Gateway};

const BODY_BYTES: usize = limits::SOURCE_BYTES + limits::SOURCE_MAP_BYTES + limits::PAYLOAD_BYTES;
const ANNOTATION_BYTES: usize = 256;
const ACCEPT_FROM_ENTRIES: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
pub(super) struct Deploy<'a> {
    #[serde(default, deserialize_with = "present")]
    source: Option<String>,
    /// This and `if_version` are only for one of several.
    source_of: Option<Text>,
    pub if_version: Option<Seq>,
    #[serde(default, deserialize_with = "present")]
    pub code: Option<String>,
    #[serde(default, deserialize_with = "present", borrow)]
    config: Option<&'a RawValue>,
    #[serde(default, deserialize_with = "present")]
    accept_from: Option<Vec<Text>>,
    #[serde(default, deserialize_with = "present")]
    annotation: Option<Text>,
    #[serde(default, deserialize_with = "present")]
    can: Option<Option<Vec<String>>>,
    #[serde(default, deserialize_with = "present")]
    limits: Option<Limits>,
    #[serde(default, deserialize_with = "present")]
    paused: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Upgrade {
    from: String,
    source: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Shown<'a> {
    name: &'a Name,
    code: String,
    config: &'a Json,
    accept_from: &'a [Text],
    #[serde(skip_serializing_if = "Option::is_none")]
    can: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    limits: Option<Limits>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    paused: bool,
    streams: &'a [Name],
    derived: &'a [Name],
    on_change: &'a [Text],
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    indexes: Vec<ShownIndex<'a>>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    queries: &'a [Name],
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    schedules: &'a [tidewell_model::schedule::Schedule],
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    hooks: &'a [tidewell_model::hook::Hook],
    #[serde(skip_serializing_if = "Option::is_none")]
    source: Option<&'a str>,
    #[serde(skip_serializing_if = "str::is_empty")]
    annotation: &'a str,
    /// The settings that hide those of its release or project.
    #[serde(skip_serializing_if = "Option::is_none")]
    own: Option<Vec<&'static str>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    previous: Option<ShownPrevious<'a>>,
}

#[derive(Serialize)]
struct ShownPrevious<'a> {
    code: String,
    config: &'a Json,
}

#[derive(Serialize)]
struct ShownIndex<'a> {
    name: &'a Name,
    prefix: &'a Text,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: &'a Option<Text>,
}

impl<'a> Shown<'a> {
    fn new(name: &'a Name, program: &'a Program) -> Self {
        Self {
            name,
            code: program.code.to_string(),
            config: &program.config,
            accept_from: &program.accept_from,
            can: program.bounds.can.as_ref().map(Can::texts),
            limits: program.bounds.cpu_ms.map(|cpu_ms| Limits { cpu_ms: Some(cpu_ms) }),
            paused: program.bounds.is_paused,
            streams: &program.manifest.streams,
            derived: &program.manifest.derived,
            on_change: &program.manifest.triggers,
            indexes: program
                .manifest
                .indexes
                .iter()
                .map(|IndexSpec { name, prefix, version }| ShownIndex { name, prefix, version })
                .collect(),
            queries: &program.manifest.queries,
            schedules: &program.manifest.schedules,
            hooks: &program.manifest.hooks,
            source: None,
            annotation: "",
            own: None,
            previous: None,
        }
    }
}

pub(super) fn parse_config(raw: Option<&RawValue>) -> Result<Option<Json>, ApiError> {
    raw.map(|raw| Json::parse(raw.get().as_bytes(), "the config", limits::PAYLOAD_BYTES)).transpose()
}

impl Sourced for Deploy<'_> {
    fn take_source(&mut self) -> (Option<String>, Option<Text>) {
        (self.source.take(), self.source_of.take())
    }
}

impl Deploy<'_> {
    pub(super) fn into_request(
        self,
        program: Name,
        by: Deployer,
        code: Option<CodeRef>,
    ) -> Result<Request, ApiError> {
        let Self { config, accept_from, annotation, can, limits, paused, .. } = self;
        let can = can.map(|can| can.as_deref().map(Can::parse).transpose()).transpose()?;
        let bounds = BoundsChange { can, cpu_ms: limits.map(|limits| limits.cpu_ms), is_paused: paused, by };
        if by == Deployer::Customer && !(bounds.is_empty() && accept_from.is_none() && annotation.is_none()) {
            let message =
                "`deploy:PREFIX` sets only `source` and `config`; the rest needs the right `deploy`";
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        let config = parse_config(config)?;
        check_accept_from(accept_from.as_deref().unwrap_or_default())?;
        if annotation.as_ref().is_some_and(|text| text.len() > ANNOTATION_BYTES) {
            let message = format!("an annotation has at most {ANNOTATION_BYTES} bytes");
            return Err(ApiError::new(ErrorCode::LimitExceeded, message));
        }
        Ok(Request::Deploy { program, code, config, accept_from, annotation, bounds })
    }
}

pub async fn deploy(scope: &Scope<'_>, program: &str, body: &mut Upload<'_>) -> Answer {
    let by = deployer(scope.claims, program)?;
    let program = name(program)?;
    let text = body.read("the source with its config", BODY_BYTES).await?;
    let mut given: Deploy<'_> = parse_object(&text)?;
    if given.source_of.is_some() || given.if_version.is_some() {
        return Err(bad_request("`sourceOf` and `ifVersion` are only for a deploy of several programs"));
    }
    let named = (given.source.take(), given.code.take());
    // All else is checked before the source is compiled.
    let mut deploy = given.into_request(program, by, None)?;
    let expect = write_precondition(scope)?;
    if let Request::Deploy { code, .. } = &mut deploy {
        *code = match named {
            (Some(_), Some(_)) => return Err(bad_request("give either `source` or `code`, not both")),
            (Some(source), None) => match compile(scope.gateway, Some(scope), source).await? {
                Ok(code) => Some(CodeRef::New(code)),
                Err(error) => return Ok(compile_error_reply(&error)),
            },
            (None, Some(word)) if word == "previous" => Some(CodeRef::Previous),
            (None, Some(hash)) => Some(CodeRef::Stored(hash.parse()?)),
            (None, None) => None,
        };
    }
    let attempt = || scope.write(deploy.clone(), expect);
    let (reply, version) = deployed(scope.gateway.calls.outwait(PREDECESSOR_LINGERS, attempt).await?)?;
    Ok(with_etag(reply, version))
}

pub(super) fn deployer(claims: &Claims, program: &str) -> Result<Deployer, ApiError> {
    if claims.require_admin().is_ok() {
        Ok(Deployer::Admin)
    } else if claims.has_any(Right::Deploy) || !claims.has_any(Right::Redeploy) {
        claims.require_any(Right::Deploy).map(|()| Deployer::Owner)
    } else {
        claims.require(Right::Redeploy, program).map(|()| Deployer::Customer)
    }
}

pub async fn upgrade(scope: &Scope<'_>, body: &mut Upload<'_>) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    let Upgrade { from, source } = parse_object(&body.read("the source", BODY_BYTES).await?)?;
    let from = from.parse()?;
    match compile(scope.gateway, Some(scope), source).await? {
        Ok(to) => Ok(deployed(scope.write(Request::Upgrade { from, to }, None).await?)?.0),
        Err(error) => Ok(compile_error_reply(&error)),
    }
}

pub async fn remove(scope: &Scope<'_>, program: &str) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    let name = name(program)?;
    let removal = |expect| scope.change(Request::RemoveProgram(name), Some(expect));
    delete_if_present(write_precondition(scope)?, removal).await
}

pub async fn get(scope: &Scope<'_>, program: &str) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    let name = name(program)?;
    let Response::Program { program, source, version, annotation, previous } =
        scope.ask(Request::Program(name.clone())).await?
    else {
        return Err(wrong_response());
    };
    let source = if source.is_empty() && scope.gateway.backend.version() >= SIXTH {
        releases::source_of(scope.gateway, program.code).await?
    } else {
        source
    };
    let own = own_settings(scope, &name).await?;
    let previous = previous.as_deref().map(|(code, config)| ShownPrevious { code: code.to_string(), config });
    let shown = Shown {
        source: Some(&source),
        annotation: &annotation,
        own,
        previous,
        ..Shown::new(&name, &program)
    };
    read_version(scope, &name, version, ok(&shown))
}

/// It may be newer than the program that was read, whose version is then out of date.
async fn own_settings(scope: &Scope<'_>, program: &Name) -> Result<Option<Vec<&'static str>>, ApiError> {
    if scope.gateway.backend.version() < SEVENTH {
        return Ok(None);
    }
    match scope.ask(Request::Releases(Box::new(ReleaseRequest::Own(program.clone())))).await? {
        Response::Releases(ref answer) if let ReleaseAnswer::Own(own) = &**answer => {
            Ok(own.as_ref().map(|all| all.iter().copied().map(Field::name).collect()))
        }
        _ => Err(wrong_response()),
    }
}

pub async fn list(scope: &Scope<'_>) -> Answer {
    scope.claims.require_any(Right::Deploy)?;
    let [after, limit] = query_params(scope.query, ["after", "limit"])?;
    let after = after.as_deref().map(Name::new).transpose()?;
    let Response::Programs(page) = scope.ask(Request::Programs { after, limit: page_limit(limit)? }).await?
    else {
        return Err(wrong_response());
    };
    Ok(page_reply("programs", &page, |(name, program)| Shown::new(name, program), |(name, _)| name))
}

fn deployed(response: Response) -> Result<(Reply, Seq), ApiError> {
    let Response::Deployed { code, seq } = response else { return Err(wrong_response()) };
    Ok((ok(&json!({ "code": code.to_string(), "seq": seq })), seq))
}

pub(super) fn check_accept_from(entries: &[Text]) -> Result<(), ApiError> {
    if entries.len() > ACCEPT_FROM_ENTRIES {
        let message = format!("acceptFrom has {} entries; the limit is {ACCEPT_FROM_ENTRIES}", entries.len());
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    match entries.iter().find(|entry| !is_sender(entry)) {
        Some(entry) => Err(bad_request(format!(
            "{:?} in acceptFrom must be \"*\", a space, or \"space/program\"; a tenant other than 0 is \"space@TENANT\"",
            excerpt(entry)
        ))),
        None => Ok(()),
    }
}

/// Without a `scope` it is for the admin's release.
pub(super) async fn compile(
    gateway: &Gateway,
    scope: Option<&Scope<'_>>,
    source: String,
) -> Result<Result<Arc<Code>, CompileError>, ApiError> {
    check_size(&source).map_err(|message| ApiError::new(ErrorCode::LimitExceeded, message))?;
    let tenant = scope.filter(|it| it.claims.require_admin().is_err()).map(|it| it.space.clone());
    let key = (tenant, CodeHash::of(&source));
    if let Some(code) = gateway.compiler.remembered.get(&key) {
        return Ok(Ok(code));
    }
    if let Some(scope) = scope {
        gateway.calls.check_issued(&scope.space, scope.claims.issued()).await?;
    }
    let turn = gateway.compiler.turn(&scope.map_or_else(Name::library, |it| it.space.clone())).await?;
    let backend = gateway.backend.clone();
    let compiled = off_thread(gateway, move || {
        // The turn lasts as long as the work, even if the client leaves.
        let _turn = turn;
        backend.compile(&source).map(Arc::new)
    });
    Ok(compiled.await?.inspect(|code| gateway.compiler.remembered.insert(key, code.clone())))
}

pub(super) fn place_of(CompileError { file, position, .. }: &CompileError) -> Map<String, Value> {
    let Some((line, column)) = *position else { return Map::new() };
    let file = file.iter().map(|file| ("file".into(), json!(file)));
    file.chain([("line".into(), json!(line)), ("column".into(), json!(column))]).collect()
}

fn compile_error_reply(error: &CompileError) -> Reply {
    error_reply_with(&error.error, place_of(error))
}
