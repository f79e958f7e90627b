//! Bodies that come in parts, since a proxy takes only small ones.
//!
//! A proxy may give each part to another node, so they are gathered at a store that follows from the upload's name.

use bytes::Bytes;
use hyper::header::{HeaderName, HeaderValue};
use serde_json::json;
use tidewell_model::backup::PinnedRead;
use tidewell_model::request::{Request, Response};
use tidewell_model::{ApiError, ErrorCode, Name, limits};

use super::{Answer, ok};
use crate::Gateway;
use crate::auth::{Claims, Right};
use crate::calls::{unavailable, wrong_response};
use crate::http::{Upload, bad_request, query_params};

pub const UPLOAD: HeaderName = HeaderName::from_static("tidewell-upload");

pub async fn add(
    gateway: &Gateway,
    claims: &Claims,
    hash: &str,
    query: &str,
    body: &mut Upload<'_>,
) -> Answer {
    let name = name_of(gateway, claims, parsed(hash.as_bytes())?).await?;
    let [offset] = query_params(query, ["offset"])?;
    let offset = offset.map_or(Ok(0), |text| text.parse::<u64>());
    let offset = offset.map_err(|_| bad_request("`offset` must be a count of bytes"))?;
    let part = body.read_bytes("the part", limits::UPLOAD_PART_BYTES).await?;
    if offset > (limits::UPLOAD_BYTES - part.len()) as u64 {
        let message = format!("an upload has at most {} bytes", limits::UPLOAD_BYTES);
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    gateway.calls.ask(&name, Request::Pinned(Box::new(PinnedRead::AddPart(offset, part)))).await?;
    Ok(ok(&json!({})))
}

/// The body that a request's header names.
pub async fn take(gateway: &Gateway, claims: &Claims, header: &HeaderValue) -> Result<Bytes, ApiError> {
    let hash = parsed(header.as_bytes())?;
    let take = Request::Pinned(Box::new(PinnedRead::TakeUpload));
    match gateway.calls.ask(&name_of(gateway, claims, hash).await?, take).await? {
        Response::Upload(body) if blake3::hash(&body) == hash => Ok(body),
        Response::Upload(_) => {
            Err(unavailable("parts of the upload are lost, or do not make its hash; send all again"))
        }
        _ => Err(wrong_response()),
    }
}

fn parsed(hash: &[u8]) -> Result<blake3::Hash, ApiError> {
    blake3::Hash::from_hex(hash)
        .map_err(|_| bad_request("an upload is named by its BLAKE3 hash, in hexadecimal"))
}

/// Each space has uploads of its own. Its users and former tenants have none, since they could crowd out others'.
async fn name_of(gateway: &Gateway, claims: &Claims, hash: blake3::Hash) -> Result<Name, ApiError> {
    claims.require_any(Right::Deploy)?;
    if let Some(space) = claims.space() {
        gateway.calls.check_issued(space, claims.issued()).await?;
    }
    let space = claims.space().map_or("", |space| space.as_str());
    let name = blake3::keyed_hash(hash.as_bytes(), space.as_bytes()).to_hex();
    // All gateways must give it the same name. The store tells its owner by what follows the dash.
    Name::new(&format!("{name}-{:.16}", blake3::hash(space.as_bytes()).to_hex().as_str()))
}
