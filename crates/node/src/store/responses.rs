//! Reads the response to a program's HTTP request as text.

use std::io;

use data_url::mime::Mime;
use encoding_rs::{Encoding, UTF_8};
use http::header::{
    CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, HeaderMap, HeaderValue, TRANSFER_ENCODING,
};
use http::{Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tidewell_model::limits;
use tidewell_store::{HttpBody, HttpResult};
use tokio::time::{Instant, timeout_at};

use super::codings;

/// Leaves room for a body within the limit that compression has made larger.
const CODED_BYTES: usize = 2 * limits::PAYLOAD_BYTES;
pub(super) const TOO_LONG: &str = "the attempt has taken too long";

pub(super) async fn read(mut response: Response<Incoming>, deadline: Instant) -> HttpResult {
    let mut headers = std::mem::take(response.headers_mut());
    let named = [CONTENT_ENCODING, TRANSFER_ENCODING].into_iter().flat_map(|name| headers.get_all(name));
    let named = named.map(text_of).collect::<Vec<_>>().join(",").to_ascii_lowercase();
    let mut codings: Vec<_> =
        named.split([',', ' ', '\t']).filter(|it| !it.is_empty()).map(String::from).collect();
    let is_chunked = codings.pop_if(|last| last == "chunked").is_some();
    // The client knows the length also where there can be no body, as after `HEAD`.
    let is_framed =
        is_chunked || headers.contains_key(CONTENT_LENGTH) || response.body().size_hint().exact().is_some();
    let bytes = timeout_at(deadline, bytes(response.body_mut(), is_framed)).await;
    let bytes = bytes.unwrap_or_else(|_| Err(HttpBody::CutOff(TOO_LONG.into())));
    // A 205 can have none either, which the client does not know.
    let may_be_empty = is_framed || response.status() == StatusCode::RESET_CONTENT;
    if may_be_empty && bytes.as_ref().is_ok_and(Vec::is_empty) {
        codings.clear();
    }
    let charset = charset(&headers).unwrap_or(UTF_8);
    let body =
        match bytes.and_then(|bytes| codings::undo(&codings, charset, bytes).map_err(HttpBody::Unusable)) {
            Ok(bytes) => HttpBody::Text(charset.decode(&bytes).0.into_owned()),
            Err(none) => none,
        };
    // They tell of bytes that the program does not get.
    if headers.remove(CONTENT_ENCODING).is_some() {
        headers.remove(CONTENT_LENGTH);
    }
    let headers = headers.iter().map(|(name, value)| (name.to_string(), text_of(value))).collect();
    HttpResult::Response { status: response.status().as_u16(), headers, body }
}

/// The result of an attempt that got no response's head.
pub(super) fn missing(error: anyhow::Error) -> HttpResult {
    let in_protocol = error.chain().find_map(|cause| cause.downcast_ref::<hyper::Error>());
    match in_protocol.filter(|cause| cause.is_parse()) {
        // The server has had the request, and would say the same again.
        Some(cause) => HttpResult::Refused(format!("the server's answer cannot be read as HTTP: {cause}")),
        None => HttpResult::Failed(format!("error sending request: {error:#}")),
    }
}

/// A body that is not framed by a length or by chunks ends with its connection.
async fn bytes(body: &mut Incoming, is_framed: bool) -> Result<Vec<u8>, HttpBody> {
    let mut bytes = Vec::new();
    let error = loop {
        match body.frame().await.transpose().map(|it| it.map(|frame| frame.into_data().unwrap_or_default())) {
            Ok(Some(chunk)) if bytes.len() + chunk.len() > CODED_BYTES => {
                return Err(HttpBody::Unusable(codings::too_large()));
            }
            Ok(Some(chunk)) => bytes.extend_from_slice(&chunk),
            Ok(None) => return Ok(bytes),
            Err(error) => break anyhow::Error::new(error),
        }
    };
    // Many servers close without TLS's `close_notify`, which rustls reports so.
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    let is_closed = causes.any(|cause| cause.kind() == io::ErrorKind::UnexpectedEof);
    if is_closed && !is_framed { Ok(bytes) } else { Err(HttpBody::CutOff(format!("{error:#}"))) }
}

fn charset(headers: &HeaderMap) -> Option<&'static Encoding> {
    headers.get_all(CONTENT_TYPE).iter().rev().find_map(|value| {
        let media_type: Mime = text_of(value).parse().ok()?;
        Encoding::for_label_no_replacement(media_type.get_parameter("charset")?.as_bytes())
    })
}

/// UTF-8, or else Latin-1, which HTTP once prescribed.
fn text_of(value: &HeaderValue) -> String {
    let bytes = value.as_bytes();
    str::from_utf8(bytes).map_or_else(|_| encoding_rs::mem::decode_latin1(bytes).into_owned(), String::from)
}
