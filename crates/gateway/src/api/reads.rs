//! Reading documents and derived values.

use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use tidewell_model::backup::{Pin, PinnedRead, snapshot_has_ended};
use tidewell_model::caller::Call;
use tidewell_model::load::Versioned;
use tidewell_model::request::{Docs, Request, Response, Selection};
use tidewell_model::wave::IdRange;
use tidewell_model::{ApiError, DocId, ErrorCode, EventError, Json, Seq, Text, limits};

use super::snapshots::read_on;
use super::spaces::require_listed;
use super::versions::read_version;
use super::{Answer, Scope, ok};
use crate::auth::Right;
use crate::calls::wrong_response;
use crate::http::{
    JSON, Reply, Upload, bad_request, error_reply_with, page_limit, parse_object, parse_param, query_params,
    reply_of,
};
use crate::shown_doc::{Disclosure, ShownDoc};

const READ_IDS: usize = limits::COMMIT_DOCS;
const READ_BODY_BYTES: usize = 2 << 20;

#[derive(Serialize)]
struct Shown<'a> {
    seq: Seq,
    docs: Vec<ShownDoc<'a>>,
    /// Only a list has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<Option<&'a DocId>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    snapshot: Option<String>,
}

impl<'a> Shown<'a> {
    fn new(scope: &Scope<'_>, docs: &'a Docs) -> Self {
        let disclosure = Disclosure::to(scope.claims);
        let show = |(id, doc): &'a (DocId, Option<Versioned>)| ShownDoc::new(id, doc.as_ref(), disclosure);
        Self { seq: docs.seq, docs: docs.docs.iter().map(show).collect(), next: None, snapshot: None }
    }
}

pub async fn get(scope: &Scope<'_>, id: Option<&str>) -> Answer {
    let id = permitted(scope, Right::Read, &scope.doc_id(id)?)?;
    let mut docs = scope.select(Selection::Ids(vec![id.clone()])).await?;
    let Some(Versioned { version, value }) = docs.docs.pop().ok_or_else(wrong_response)?.1 else {
        return Err(no_such_document(&id));
    };
    let reply = match value {
        Ok(value) => reply_of(StatusCode::OK, JSON, value.into_bytes().into()),
        Err(cause) => derived_error_reply(&id, &Disclosure::to(scope.claims).of(&cause)),
    };
    read_version(scope, &id, version, reply)
}

pub async fn list(scope: &Scope<'_>) -> Answer {
    let [prefix, after, limit, snapshot, must_exist] =
        query_params(scope.query, ["prefix", "after", "limit", "snapshot", "mustExist"])?;
    let must_exist = parse_param("mustExist", must_exist, "`true` or `false`")?.unwrap_or(false);
    let prefix = prefix.unwrap_or_default();
    // A wider list is refused, not filtered: a filtered one would look complete, and its `next` leak.
    scope.claims.require(Right::Read, &prefix)?;
    if snapshot.is_some() && prefix.starts_with('@') {
        return Err(bad_request("a snapshot has no derived values"));
    }
    let range = IdRange { above: after.map(Text::from), ..IdRange::under(prefix) };
    let selection = Selection::List { range, limit: page_limit(limit)? };
    let (docs, pin) = match snapshot {
        Some(snapshot) => list_pinned(scope, &snapshot, selection).await?,
        None => (scope.select(selection).await?, None),
    };
    if must_exist && docs.docs.is_empty() {
        require_listed(&scope.gateway.calls, &scope.space).await?;
    }
    check_room(scope, &docs)?;
    let next = docs.docs.last().filter(|_| docs.more).map(|(id, _)| id);
    Ok(ok(&Shown { next: Some(next), snapshot: pin.map(|pin| pin.to_string()), ..Shown::new(scope, &docs) }))
}

async fn list_pinned(
    scope: &Scope<'_>,
    snapshot: &str,
    selection: Selection,
) -> Result<(Docs, Option<Pin>), ApiError> {
    let (calls, space) = (&scope.gateway.calls, &scope.space);
    let read = |call| calls.read(space, call, calls.deadline());
    let page = match snapshot.parse::<Pin>() {
        Ok(pin) => {
            let call = Call::Pinned(pin.node, Some(space.clone()), PinnedRead::Docs(pin, selection));
            // A snapshot outlasts a deletion, and its pages do not pass the leader.
            let deleted_at = match scope.issued {
                Some(_) => calls.tenancy(space, scope.issued).await?.1,
                None => 0,
            };
            match read_on(scope.gateway, pin.node, || read(call)).await? {
                Response::PinnedDocs(docs, _) if docs.seq < deleted_at => {
                    return Err(snapshot_has_ended());
                }
                page => page,
            }
        }
        _ if snapshot == "new" => {
            let first = Request::Pinned(Box::new(PinnedRead::FirstDocs(selection)));
            read(Call::to_space(space, first, scope.issued)).await?
        }
        _ => return Err(bad_request("`snapshot` must be `new`, or what the page before gave")),
    };
    let Response::PinnedDocs(docs, pin) = page else { return Err(wrong_response()) };
    let pin = docs.more.then_some(pin);
    Ok((docs, pin))
}

pub async fn read(scope: &Scope<'_>, body: &mut Upload<'_>) -> Answer {
    let ids = read_ids(scope, Right::Read, body).await?;
    let docs = scope.select(Selection::Ids(ids)).await?;
    check_room(scope, &docs)?;
    Ok(ok(&Shown::new(scope, &docs)))
}

fn check_room(scope: &Scope<'_>, docs: &Docs) -> Result<(), ApiError> {
    let values = docs.docs.iter().filter_map(|(_, doc)| doc.as_ref()?.value.as_ref().ok());
    scope
        .gateway
        .memory
        .account(&scope.space)
        .of(scope.claims.tenant())
        .check_room(values.map(Json::byte_len).sum())
}

/// The body `{ ids }`, if the token has this right to each.
pub async fn read_ids(
    scope: &Scope<'_>,
    right: Right,
    body: &mut Upload<'_>,
) -> Result<Vec<DocId>, ApiError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields, expecting = "an object")]
    struct Read {
        ids: Vec<Text>,
    }
    scope.claims.require_any(right)?;
    let Read { ids } = parse_object(&body.read("the list of ids", READ_BODY_BYTES).await?)?;
    if ids.len() > READ_IDS {
        let message = format!("the request names {} documents; the limit is {READ_IDS}", ids.len());
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    body.keep_ids(ids.len())?;
    ids.iter().map(|id| permitted(scope, right, id)).collect()
}

fn no_such_document(id: &DocId) -> ApiError {
    ApiError::new(ErrorCode::NotFound, format!("{id:?} does not exist"))
}

fn permitted(scope: &Scope<'_>, right: Right, id: &str) -> Result<DocId, ApiError> {
    let id = DocId::new(id)?;
    scope.claims.require(right, &id)?;
    Ok(id)
}

fn derived_error_reply(id: &DocId, cause: &EventError) -> Reply {
    #[derive(Serialize)]
    struct Details {
        cause: Json,
    }
    let error = ApiError::new(ErrorCode::DerivedError, format!("{id} holds an error: {}", cause.message));
    error_reply_with(&error, Details { cause: cause.to_json() })
}
