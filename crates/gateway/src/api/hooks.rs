//! Webhooks' deliveries. They have no token, and only the space's leader has the secret to check them with.

use std::time::Duration;

use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderName, HeaderValue};
use hyper::{HeaderMap, StatusCode};
use serde_json::json;
use tidewell_model::hook::{Delivery, Headers, Scheme, unverified};
use tidewell_model::request::{Request, Response};
use tidewell_model::{ApiError, ErrorCode, limits};

use super::events::status_reply;
use super::{Answer, name, ok};
use crate::Gateway;
use crate::calls::{unavailable, wrong_response};
use crate::http::{Reply, Upload, bad_request, error_reply};

const EVENT: HeaderName = HeaderName::from_static("tidewell-event");
const BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// `address` is the space, the program and the stream.
pub async fn receive(gateway: &Gateway, address: [&str; 3], headers: &HeaderMap, body: Incoming) -> Reply {
    let mut body = Upload::without_token(&gateway.memory, body);
    let mut reply = deliver(gateway, address, headers, &mut body).await.unwrap_or_else(|e| error_reply(&e));
    if body.finish() {
        reply.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    reply
}

async fn deliver(
    gateway: &Gateway,
    address: [&str; 3],
    headers: &HeaderMap,
    upload: &mut Upload<'_>,
) -> Answer {
    let [space, program, stream] = address.map(name);
    let (space, program, stream, headers) = (space?, program?, stream?, texts(headers)?);
    // A refusal that left the body unread would cost the connection.
    let body = tokio::time::timeout(BODY_TIMEOUT, upload.read_bytes("the body", limits::PAYLOAD_BYTES))
        .await
        .map_err(|_| bad_request(format!("the body did not arrive within {} s", BODY_TIMEOUT.as_secs())))??;
    if !Scheme::ALL.iter().any(|scheme| scheme.is_claimed_by(&headers)) {
        return Err(unverified());
    }
    upload.wait_for(&space)?;
    let request = Request::Hook(Box::new(Delivery { program, stream, headers, body }));
    let (scheme, status) = match gateway.calls.ask(&space, request).await.map_err(for_anyone)? {
        Response::Challenge(challenge) => return Ok(ok(&json!({ "challenge": challenge }))),
        Response::Hooked(scheme, status) => (scheme, status),
        _ => return Err(wrong_response()),
    };
    let mut reply = match scheme {
        // It wants a 200, and shows any body to its user.
        Scheme::Slack => Reply::default(),
        _ => status_reply(StatusCode::ACCEPTED, &status, None),
    };
    reply.headers_mut().insert(EVENT, status.id.to_string().try_into().expect("an id is ASCII"));
    Ok(reply)
}

fn texts(given: &HeaderMap) -> Result<Headers, ApiError> {
    if given.iter().map(|(name, value)| name.as_str().len() + value.len()).sum::<usize>()
        > limits::REQUEST_HEAD_BYTES
    {
        let message = format!("the headers have over {} bytes", limits::REQUEST_HEAD_BYTES);
        return Err(ApiError::new(ErrorCode::LimitExceeded, message));
    }
    let joined = |name| {
        Vec::from_iter(given.get_all(name).iter().map(|it| String::from_utf8_lossy(it.as_bytes()))).join(", ")
    };
    Ok(given.keys().map(|name| (name.as_str().into(), joined(name))).collect())
}

/// Hides what a leader says of a space before it looks at the signature.
fn for_anyone(error: ApiError) -> ApiError {
    crate::rest::note_error(&error);
    match error.code {
        ErrorCode::NotFound => unverified(),
        ErrorCode::Unavailable | ErrorCode::LoadFailed => unavailable("the delivery cannot be taken now"),
        _ => error,
    }
}
