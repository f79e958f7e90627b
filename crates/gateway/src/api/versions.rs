//! Versions as HTTP has them: `ETag`, `If-Match` and `If-None-Match`.

use hyper::StatusCode;
use hyper::header::ETAG;
use tidewell_model::request::Expect;
use tidewell_model::{ApiError, ErrorCode, Seq};

use super::{Answer, Scope};
use crate::http::{Header, Headers, JSON, Reply, bad_request, reply_of};

pub fn with_etag(mut reply: Reply, version: Seq) -> Reply {
    reply.headers_mut().insert(ETAG, format!("\"{version}\"").try_into().expect("digits are ASCII"));
    reply
}

fn holds(expect: Expect, version: Seq) -> bool {
    match expect {
        Expect::Version(expected) => expected == version,
        Expect::Present => version != 0,
        Expect::NoTrigger => true,
    }
}

fn if_match(scope: &Scope<'_>) -> Result<Option<Expect>, ApiError> {
    let wrong = || bad_request("If-Match takes `*` or one version, as in \"42\"");
    scope.headers.if_match.get()?.map(|tag| parse_tag(tag).ok_or_else(wrong)).transpose()
}

/// Whether a reader says that it has this version already. Caches may send several, and weak ones.
fn is_cached(scope: &Scope<'_>, version: Seq) -> Result<bool, ApiError> {
    let tags = scope.headers.if_none_match.get()?.unwrap_or_default().split(',');
    let mut tags = tags.filter_map(|tag| parse_tag(tag.trim().trim_start_matches("W/")));
    Ok(tags.any(|tag| holds(tag, version)))
}

/// The reply to a read of something at this version, or what the request's conditions make of it.
pub fn read_version(scope: &Scope<'_>, name: &str, version: Seq, reply: Reply) -> Answer {
    if if_match(scope)?.is_some_and(|expect| !holds(expect, version)) {
        return Err(ApiError::new(ErrorCode::VersionMismatch, format!("{name:?} is at version {version}")));
    }
    if reply.status().is_success() && is_cached(scope, version)? {
        return Ok(with_etag(reply_of(StatusCode::NOT_MODIFIED, JSON, Vec::new()), version));
    }
    Ok(with_etag(reply, version))
}

/// With no condition given, expects presence. So a 404 is kept under the key, and a late copy deletes nothing.
pub async fn delete_if_present<T, Deletion: Future<Output = Result<T, ApiError>>>(
    given: Option<Expect>,
    delete: impl FnOnce(Expect) -> Deletion,
) -> Result<T, ApiError> {
    delete(given.unwrap_or(Expect::Present)).await.map_err(|error| match (error.code, given) {
        (ErrorCode::VersionMismatch, None) => ApiError { code: ErrorCode::NotFound, ..error },
        _ => error,
    })
}

/// For a write that has no version to compare, and must not go ahead as if the condition held.
pub fn refuse_conditions(headers: &Headers<'_>) -> Result<(), ApiError> {
    if [headers.if_match, headers.if_none_match] != [Header::Absent; 2] {
        return Err(bad_request(
            "only a request for one document, program or secret takes If-Match or If-None-Match; \
             a commit's conditions go in its `expect`",
        ));
    }
    Ok(())
}

/// What a write's headers expect of its document, program or secret.
pub fn write_precondition(scope: &Scope<'_>) -> Result<Option<Expect>, ApiError> {
    match (if_match(scope)?, scope.headers.if_none_match.get()?) {
        (expect, None) => Ok(expect),
        (None, Some("*")) => Ok(Some(Expect::Version(0))),
        (None, Some(_)) => Err(bad_request("on a write, If-None-Match takes only `*`")),
        (Some(_), Some(_)) => Err(bad_request("give either If-Match or If-None-Match, not both")),
    }
}

fn parse_tag(tag: &str) -> Option<Expect> {
    if tag == "*" {
        return Some(Expect::Present);
    }
    let unquoted = tag.strip_prefix('"').and_then(|tag| tag.strip_suffix('"'));
    unquoted.unwrap_or(tag).parse().ok().map(Expect::Version)
}
