//! Deploying programs, and looking at them. Source and config are for deployers only.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::bounds::{BoundsChange, Can, Deployer, Limits};
use tidewell_model::ids::excerpt;
use tidewell_model::index::IndexSpec;
use tidewell_model::program::{Code, PREDECESSOR_LINGERS, Program, check_size, is_sender};
use tidewell_model::request::{CodeRef, Request, Response};
use tidewell_model::{ApiError, CodeHash, ErrorCode, Json, Name, Seq, Text, limits};

use super::versions::{delete_if_present, read_version, with_etag, write_precondition};
use super::{Answer, Scope, name, off_thread, ok, page_reply};
use crate::CompileError;
use crate::auth::{Claims, Right};
use crate::calls::wrong_response;
use crate::http::{
    Reply, Upload, bad_request, error_reply_with, page_limit, parse_object, present, query_params,
};

const BODY_BYTES: usize = limits::SOURCE_BYTES + limits::SOURCE_MAP_BYTES + limits::PAYLOAD_BYTES;
const ANNOTATION_BYTES: usize = 256;
const ACCEPT_FROM_ENTRIES: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Deploy<'a> {
    #[serde(default, deserialize_with = "present")]
    source: Option<String>,
    #[serde(default, deserialize_with = "present")]
    code: Option<String>,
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
            previous: None,
        }
    }
}

pub async fn deploy(scope: &Scope<'_>, program: &str, body: &mut Upload<'_>) -> Answer {
    let by = deployer(scope.claims, program)?;
    let program = name(program)?;
    let text = body.read("the source with its config", BODY_BYTES).await?;
    let Deploy { source, code, config, accept_from, annotation, can, limits, paused } = parse_object(&text)?;
    let can = can.map(|can| can.as_deref().map(Can::parse).transpose()).transpose()?;
    let bounds = BoundsChange { can, cpu_ms: limits.map(|limits| limits.cpu_ms), is_paused: paused, by };
    if by == Deployer::Customer && !(bounds.is_empty() && accept_from.is_none() && annotation.is_none()) {
        let message = "`deploy:PREFIX` sets only `source` and `config`; the rest needs the right `deploy`";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    let config = config.map(|raw| Json::parse(raw.get().as_bytes(), "the config", limits::PAYLOAD_BYTES));
    let config = config.transpose()?;
    check_accept_from(accept_from.as_deref().unwrap_or_default())?;
    if annotation.as_ref().is_some_and(|text| text.len() > ANNOTATION_BYTES) {
        let message = format!("an annotation has at most {ANNOTATION_BYTES} bytes");
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    let expect = write_precondition(scope)?;
    let code = match (source, code) {
        (Some(_), Some(_)) => return Err(bad_request("give either `source` or `code`, not both")),
        (Some(source), None) => match compile(scope, source).await? {
            Ok(code) => Some(CodeRef::New(code)),
            Err(error) => return Ok(compile_error_reply(&error)),
        },
        (None, Some(word)) if word == "previous" => Some(CodeRef::Previous),
        (None, Some(hash)) => Some(CodeRef::Stored(hash.parse()?)),
        (None, None) => None,
    };
    let deploy = Request::Deploy { program, code, config, accept_from, annotation, bounds };
    let attempt = || scope.write(deploy.clone(), expect);
    let (reply, version) = deployed(scope.gateway.calls.outwait(PREDECESSOR_LINGERS, attempt).await?)?;
    Ok(with_etag(reply, version))
}

fn deployer(claims: &Claims, program: &str) -> Result<Deployer, ApiError> {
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
    match compile(scope, source).await? {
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
    let previous = previous.as_deref().map(|(code, config)| ShownPrevious { code: code.to_string(), config });
    let shown =
        Shown { source: Some(&source), annotation: &annotation, previous, ..Shown::new(&name, &program) };
    read_version(scope, &name, version, ok(&shown))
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

fn check_accept_from(entries: &[Text]) -> Result<(), ApiError> {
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

async fn compile(scope: &Scope<'_>, source: String) -> Result<Result<Arc<Code>, CompileError>, ApiError> {
    check_size(&source).map_err(|message| ApiError::new(ErrorCode::LimitExceeded, message))?;
    let gateway = scope.gateway;
    let key = (scope.claims.require_admin().is_err().then(|| scope.space.clone()), CodeHash::of(&source));
    if let Some(code) = gateway.compiler.remembered.get(&key) {
        return Ok(Ok(code));
    }
    gateway.calls.check_issued(&scope.space, scope.claims.issued()).await?;
    let turn = gateway.compiler.turn(&scope.space).await?;
    let backend = gateway.backend.clone();
    let compiled = off_thread(gateway, move || {
        // The turn lasts as long as the work, even if the client leaves.
        let _turn = turn;
        backend.compile(&source).map(Arc::new)
    });
    Ok(compiled.await?.inspect(|code| gateway.compiler.remembered.insert(key, code.clone())))
}

fn compile_error_reply(CompileError { error, file, position }: &CompileError) -> Reply {
    let place = position.map(|(line, column)| match file {
        Some(file) => json!({ "file": file, "line": line, "column": column }),
        None => json!({ "line": line, "column": column }),
    });
    error_reply_with(error, place)
}
