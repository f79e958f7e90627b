//! Replies, and the one shape that errors have.

use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue, RETRY_AFTER, WWW_AUTHENTICATE};
use hyper::{Response, StatusCode};
use serde::Serialize;
use tidewell_model::{ApiError, ErrorCode};

pub const JSON: &str = "application/json";
/// The URL of the node that leads the space, where the next request saves a hop.
pub const LEADER: HeaderName = HeaderName::from_static("tidewell-leader");

pub type Reply = Response<Vec<u8>>;

pub fn reply_of(status: StatusCode, content_type: &'static str, body: Vec<u8>) -> Reply {
    let mut reply = Response::new(body);
    *reply.status_mut() = status;
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}

pub fn json_reply(status: StatusCode, body: &impl Serialize) -> Reply {
    reply_of(status, JSON, serde_json::to_vec(body).expect("replies are plain JSON"))
}

pub fn error_reply(error: &ApiError) -> Reply {
    error_reply_with(error, ())
}

/// An error that has the fields of `details` beside the usual ones.
pub fn error_reply_with(error: &ApiError, details: impl Serialize) -> Reply {
    shown(error, error.leaves_key_open(), details)
}

/// An error that the request's key does not keep, so that an earlier attempt may still take effect.
pub fn open_error_reply(error: &ApiError) -> Reply {
    shown(error, true, ())
}

fn shown(error: &ApiError, retryable: bool, details: impl Serialize) -> Reply {
    #[derive(Serialize)]
    struct Body<T> {
        error: T,
    }
    #[derive(Serialize)]
    struct Shown<'a, T> {
        code: ErrorCode,
        message: &'a str,
        retryable: bool,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        kept: bool,
        #[serde(flatten)]
        details: T,
    }
    let ApiError { code, ref message, is_kept } = *error;
    let kept = is_kept || code == ErrorCode::KeyReused;
    let status = StatusCode::from_u16(code.http_status()).expect("each code has a real status");
    let mut reply = json_reply(status, &Body { error: Shown { code, message, retryable, kept, details } });
    if retryable {
        reply.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
    }
    if code == ErrorCode::Unauthorized {
        reply.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    reply
}
