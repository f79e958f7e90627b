//! Turning a request into a WebSocket.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use ring::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use tidewell_model::{ApiError, ErrorCode};

use crate::Gateway;
use crate::http::{Reply, bad_request};

/// From RFC 6455.
const ACCEPT_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

pub fn handshake(gateway: &Gateway, request: &Parts) -> Result<Reply, ApiError> {
    let lists = |name: HeaderName, word: &str| {
        let values = request.headers.get_all(name).into_iter().filter_map(|value| value.to_str().ok());
        values.flat_map(|value| value.split(',')).any(|item| item.trim().eq_ignore_ascii_case(word))
    };
    let asks = request.method == Method::GET
        && lists(header::CONNECTION, "upgrade")
        && lists(header::UPGRADE, "websocket")
        && lists(header::SEC_WEBSOCKET_VERSION, "13");
    let Some(key) = request.headers.get(header::SEC_WEBSOCKET_KEY).filter(|_| asks) else {
        return Err(bad_request("this path takes only a WebSocket handshake, of version 13"));
    };
    if !gateway.origins.admit(&request.headers) {
        let message = "this node was not started with --allow-origin for the page's origin";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    let accept =
        STANDARD.encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, &[key.as_bytes(), ACCEPT_SUFFIX].concat()));
    let mut reply = Reply::default();
    *reply.status_mut() = StatusCode::SWITCHING_PROTOCOLS;
    reply.headers_mut().extend([
        (header::CONNECTION, HeaderValue::from_static("upgrade")),
        (header::UPGRADE, HeaderValue::from_static("websocket")),
        (header::SEC_WEBSOCKET_ACCEPT, accept.try_into().expect("base64 is ASCII")),
    ]);
    Ok(reply)
}
