//! Versions as HTTP has them: `ETag`, `If-Match` and `If-None-Match`.

use hyper::header::ETAG;
use tidewell_model::request::Expect;
use tidewell_model::{ApiError, Seq};

use super::Scope;
use crate::http::{Reply, bad_request};

pub fn with_etag(mut reply: Reply, version: Seq) -> Reply {
    reply.headers_mut().insert(ETAG, format!("\"{version}\"").try_into().expect("digits are ASCII"));
    reply
}

pub fn holds(expect: Expect, version: Seq) -> bool {
    match expect {
        Expect::Version(expected) => expected == version,
        Expect::Present => version != 0,
    }
}

pub fn if_match(scope: &Scope<'_>) -> Result<Option<Expect>, ApiError> {
    let wrong = || bad_request("If-Match takes `*` or one version, as in \"42\"");
    scope.header("if-match")?.map(|tag| parse_tag(tag).ok_or_else(wrong)).transpose()
}

/// Whether a reader says that it has this version already. Caches may send several, and weak ones.
pub fn is_cached(scope: &Scope<'_>, version: Seq) -> Result<bool, ApiError> {
    let tags = scope.header("if-none-match")?.unwrap_or_default().split(',');
    let mut tags = tags.filter_map(|tag| parse_tag(tag.trim().trim_start_matches("W/")));
    Ok(tags.any(|tag| holds(tag, version)))
}

/// What a write's headers expect of its document.
pub fn write_precondition(scope: &Scope<'_>) -> Result<Option<Expect>, ApiError> {
    match (if_match(scope)?, scope.header("if-none-match")?) {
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
