//! Clients' direct writes. Each is one commit.

use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::caller::Call;
use tidewell_model::request::{Commit, Expect, Request, Response};
use tidewell_model::version::SEVENTH;
use tidewell_model::{ApiError, DocId, ErrorCode, HashSet, Json, Seq, Text, limits};

use super::reads::read_ids;
use super::versions::{delete_if_present, with_etag, write_precondition};
use super::{Answer, Scope, off_thread, ok};
use crate::auth::Right;
use crate::calls::{unavailable, wrong_response};
use crate::http::{Pairs, Upload, bad_request, parse_object};

/// Larger bodies are parsed off the threads that serve connections.
pub(super) const INLINE_BYTES: usize = 128 * 1024;

type Expectations = Vec<(DocId, Expect)>;
type Writes = Vec<(DocId, Option<Json>)>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Body<'a> {
    #[serde(default)]
    expect: Pairs<Seq>,
    #[serde(default, borrow)]
    set: Pairs<&'a RawValue>,
    #[serde(default)]
    delete: Vec<Text>,
    #[serde(default)]
    triggers: Triggers,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Triggers {
    #[default]
    Run,
    Skip,
    Refuse,
}

pub async fn put(scope: &Scope<'_>, id: Option<&str>, body: &mut Upload<'_>) -> Answer {
    let id = DocId::writable(&scope.doc_id(id)?)?;
    scope.claims.require(Right::Write, &id)?;
    let expect = write_precondition(scope)?.map(|expect| (id.clone(), expect));
    let text = body.read("the document", limits::DOC_BYTES).await?;
    let key = scope.idempotency_key()?;
    let value = Json::parse(&text, "the document", limits::DOC_BYTES)?;
    let seq = send(scope, key, expect.into_iter().collect(), vec![(id, Some(value))], Triggers::Run).await?;
    Ok(with_etag(ok(&json!({ "seq": seq })), seq))
}

pub async fn delete(scope: &Scope<'_>, id: Option<&str>) -> Answer {
    let id = DocId::writable(&scope.doc_id(id)?)?;
    scope.claims.require(Right::Write, &id)?;
    let (given, key) = (write_precondition(scope)?, scope.idempotency_key()?);
    let deletion = |expect| send(scope, key, vec![(id.clone(), expect)], vec![(id, None)], Triggers::Run);
    Ok(ok(&json!({ "seq": delete_if_present(given, deletion).await? })))
}

pub async fn commit(scope: &Scope<'_>, body: &mut Upload<'_>) -> Answer {
    let text = match scope.claims.require_any(Right::Write) {
        Ok(()) => body.read("the commit", limits::COMMIT_BYTES).await?,
        // An empty commit only uses up its key, which bars a post under that key that is still on its way.
        Err(refusal) if scope.claims.has_any(Right::Post) && scope.idempotency_key()?.is_some() => {
            body.read_bytes("the commit", 2).await.ok().filter(|text| text[..] == *b"{}").ok_or(refusal)?
        }
        Err(refusal) => return Err(refusal),
    };
    let key = scope.idempotency_key()?;
    let (expect, writes, triggers) = if text.len() <= INLINE_BYTES {
        parse(&text)?
    } else {
        off_thread(scope.gateway, move || parse(&text)).await??
    };
    // Programs may count on seeing each change, so only who may change them can keep one from them.
    if triggers == Triggers::Skip {
        scope.claims.require_any(Right::Deploy)?;
    }
    for (id, _) in &writes {
        scope.claims.require(Right::Write, id)?;
    }
    // An expectation tells a document's version, which only its readers and writers may learn.
    for (id, _) in expect.iter().filter(|(id, _)| !scope.claims.covers(Right::Write, id)) {
        scope.claims.require(Right::Read, id)?;
    }
    body.keep_ids(expect.len() + writes.len())?;
    Ok(ok(&json!({ "seq": send(scope, key, expect, writes, triggers).await? })))
}

/// Tells a writer which of some documents it cannot change without perhaps firing a trigger.
pub async fn triggers(scope: &Scope<'_>, body: &mut Upload<'_>) -> Answer {
    let ids = read_ids(scope, Right::Write, body).await?;
    let (calls, call) =
        (&scope.gateway.calls, Call::to_space(&scope.space, Request::Triggers(ids), scope.issued));
    let Response::Triggers(ids) = calls.read(&scope.space, call, calls.deadline()).await? else {
        return Err(wrong_response());
    };
    Ok(ok(&json!({ "ids": ids, "canRefuse": scope.gateway.backend.version() >= SEVENTH })))
}

async fn send(
    scope: &Scope<'_>,
    key: Option<Text>,
    mut expect: Expectations,
    writes: Writes,
    triggers: Triggers,
) -> Result<Seq, ApiError> {
    if triggers == Triggers::Refuse {
        if scope.gateway.backend.version() < SEVENTH {
            return Err(unavailable("this node has yet to hear that the upgrade has been finalized"));
        }
        expect.extend(writes.first().map(|(id, _)| (id.clone(), Expect::NoTrigger)));
    }
    let user = scope.claims.user_name().clone();
    let skips_triggers = triggers == Triggers::Skip;
    let response = scope
        .ask(Request::Commit(Commit { expect, writes, user, key, skips_triggers }))
        .await
        .inspect_err(crate::rest::note_error)?;
    let Response::Committed(seq) = response else { return Err(wrong_response()) };
    Ok(seq)
}

fn parse(text: &[u8]) -> Result<(Expectations, Writes, Triggers), ApiError> {
    let Body { expect: Pairs(expect), set: Pairs(set), delete, triggers } = parse_object(text)?;
    check_ids("`expect`", expect.iter().map(|(id, _)| id))?;
    check_ids("`set` and `delete`", set.iter().map(|(id, _)| id).chain(&delete))?;

    let expect = expect.iter().map(|(id, version)| Ok((expectable(id)?, Expect::Version(*version))));
    let set = set.iter().map(|(id, raw)| {
        let id = DocId::writable(id)?;
        let value = Json::parse(raw.get().as_bytes(), &format!("the document {id:?}"), limits::DOC_BYTES)?;
        Ok((id, Some(value)))
    });
    let delete = delete.iter().map(|id| Ok((DocId::writable(id)?, None)));
    let writes = set.chain(delete).collect::<Result<Writes, ApiError>>()?;

    let size = |(id, value): &(DocId, Option<Json>)| id.len() + value.as_ref().map_or(0, Json::byte_len);
    let bytes: usize = writes.iter().map(size).sum();
    if bytes > limits::COMMIT_BYTES {
        let message = format!("the commit has {bytes} bytes; the limit is {}", limits::COMMIT_BYTES);
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    Ok((expect.collect::<Result<_, ApiError>>()?, writes, triggers))
}

fn check_ids<'a>(place: &str, ids: impl Iterator<Item = &'a Text>) -> Result<(), ApiError> {
    let mut seen = HashSet::default();
    for id in ids {
        if !seen.insert(id) {
            return Err(bad_request(format!("{:?} appears twice in {place}", DocId::new(id)?)));
        }
        if seen.len() > limits::COMMIT_DOCS {
            let message = format!("{place} may name at most {} documents", limits::COMMIT_DOCS);
            return Err(ApiError::new(ErrorCode::LimitExceeded, message));
        }
    }
    Ok(())
}

/// The store's copy of a derived value may lag behind its inputs, so it cannot guard a commit.
fn expectable(id: &str) -> Result<DocId, ApiError> {
    let id = DocId::new(id)?;
    if id.is_derived() {
        let message = format!("{id:?} is a derived value: expect the documents that it is made from");
        return Err(ApiError::new(ErrorCode::InvalidId, message));
    }
    Ok(id)
}
