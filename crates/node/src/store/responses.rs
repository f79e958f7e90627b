//! Reads the response to a program's HTTP request.

use std::io;

use bytes::Bytes;
use data_url::mime::Mime;
use encoding_rs::{Encoding, UTF_8};
use http::header::{
    CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, DATE, HeaderMap, HeaderValue, RETRY_AFTER,
    TRANSFER_ENCODING,
};
use http::{Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tidewell_model::limits;
use tidewell_store::{HttpBody, HttpResult, HttpTicket};

use super::codings;
use super::requests::{NotPublic, Patience};

/// Leaves room for a body within the limit that compression has made larger.
const CODED_BYTES: usize = 2 * limits::PAYLOAD_BYTES;
const SMALL_BYTES: usize = 8 << 10;
/// Words of the subtypes of `application` that are text.
const TEXT_FORMATS: [&str; 14] = [
    "json",
    "ndjson",
    "jsonl",
    "xml",
    "javascript",
    "ecmascript",
    "urlencoded",
    "yaml",
    "toml",
    "csv",
    "graphql",
    "sql",
    "jwt",
    "sh",
];

/// A response as it has crossed the network.
pub(super) struct Received {
    status: u16,
    headers: HeaderMap,
    framing: Framing,
    bytes: Result<Vec<u8>, HttpBody>,
    has_secrets: bool,
}

#[derive(Default)]
pub(super) struct Framing {
    /// Those to undo, in the order in which they were applied.
    pub codings: Vec<String>,
    /// A body that is not framed by a length or by chunks ends with its connection.
    pub is_framed: bool,
}

impl Framing {
    pub fn of(response: &Response<Incoming>) -> Self {
        let headers = response.headers();
        let named = [CONTENT_ENCODING, TRANSFER_ENCODING].into_iter().flat_map(|name| headers.get_all(name));
        let named = named.map(text_of).collect::<Vec<_>>().join(",").to_ascii_lowercase();
        let mut codings: Vec<_> =
            named.split([',', ' ', '\t']).filter(|it| !it.is_empty()).map(String::from).collect();
        let is_chunked = codings.pop_if(|last| last == "chunked").is_some();
        // The client knows the length also where there can be no body, as after `HEAD`.
        let length = response.body().size_hint().exact();
        if length == Some(0) {
            codings.clear();
        }
        Self { codings, is_framed: is_chunked || headers.contains_key(CONTENT_LENGTH) || length.is_some() }
    }
}

impl Received {
    pub async fn read(response: &mut Response<Incoming>, patience: &Patience, ticket: &HttpTicket) -> Self {
        let (status, Framing { mut codings, is_framed }) =
            (response.status().as_u16(), Framing::of(response));
        let bytes = patience.wait_for(bytes(response.body_mut(), is_framed)).await;
        let bytes = bytes.unwrap_or_else(|cause| Err(HttpBody::CutOff(cause)));
        let (headers, has_secrets) = (std::mem::take(response.headers_mut()), ticket.has_secrets());
        if !ticket.shows(status) {
            return Self {
                status,
                headers,
                framing: Framing::default(),
                bytes: bytes.map(|_| Vec::new()),
                has_secrets,
            };
        }
        // A 205 can have none either, which the client does not know.
        let may_be_empty = is_framed || status == StatusCode::RESET_CONTENT;
        if may_be_empty && bytes.as_ref().is_ok_and(Vec::is_empty) {
            codings.clear();
        }
        Self { status, headers, framing: Framing { codings, is_framed }, bytes, has_secrets }
    }

    /// For one whose body has gone to its shard in parts, and has ended so.
    pub fn relayed(response: &mut Response<Incoming>, end: HttpBody) -> Self {
        let (status, headers) = (response.status().as_u16(), std::mem::take(response.headers_mut()));
        Self { status, headers, framing: Framing::default(), bytes: Err(end), has_secrets: false }
    }

    /// For one that has lost its place. It keeps only what says when to try again, as copies, which hold no buffer.
    pub fn given_up(response: &Response<Incoming>, cause: String) -> Self {
        let headers = [RETRY_AFTER, DATE].into_iter().filter_map(|name| {
            let value = response.headers().get(&name).filter(|it| it.len() <= SMALL_BYTES)?;
            Some((name, HeaderValue::from_bytes(value.as_bytes()).ok()?))
        });
        Self {
            status: response.status().as_u16(),
            headers: headers.collect(),
            framing: Framing::default(),
            bytes: Err(HttpBody::CutOff(cause)),
            has_secrets: false,
        }
    }

    pub fn is_whole(&self) -> bool {
        matches!(self.bytes, Ok(_) | Err(HttpBody::Streamed))
    }

    pub fn is_coded(&self) -> bool {
        !self.framing.codings.is_empty()
    }

    pub fn is_small(&self) -> bool {
        let in_headers: usize =
            self.headers.iter().map(|(name, value)| name.as_str().len() + value.len()).sum();
        !self.is_coded() && in_headers + self.bytes.as_ref().map_or(0, Vec::len) <= SMALL_BYTES
    }

    /// If it is coded, a server can make this take seconds.
    pub fn decode(self) -> HttpResult {
        let Self { status, mut headers, framing, bytes, has_secrets } = self;
        let charset = charset(&headers);
        let body = match bytes.and_then(|bytes| codings::undo(&framing, bytes, has_secrets)) {
            Ok(bytes) => {
                body_of(bytes, charset, media_types(&headers).next().is_some_and(|it| is_binary(&it)))
            }
            Err(none) => none,
        };
        // They tell of bytes that the program does not get.
        if headers.remove(CONTENT_ENCODING).is_some() {
            headers.remove(CONTENT_LENGTH);
        }
        let headers = headers.iter().map(|(name, value)| (name.to_string(), text_of(value))).collect();
        HttpResult::Response { status, headers, body }
    }
}

/// The result of an attempt that got no response's head.
pub(super) fn missing(error: anyhow::Error) -> HttpResult {
    if error.chain().any(|cause| cause.is::<NotPublic>()) {
        return HttpResult::Refused(NotPublic.to_string());
    }
    let in_protocol = error.chain().find_map(|cause| cause.downcast_ref::<hyper::Error>());
    match in_protocol.filter(|cause| cause.is_parse()) {
        // The server has had the request, and would say the same again.
        Some(cause) => HttpResult::Refused(format!("the server's answer cannot be read as HTTP: {cause}")),
        None => HttpResult::Failed(format!("error sending request: {error:#}")),
    }
}

async fn bytes(body: &mut Incoming, is_framed: bool) -> Result<Vec<u8>, HttpBody> {
    let mut bytes = Vec::new();
    while let Some(chunk) = next_chunk(body, is_framed).await.map_err(HttpBody::CutOff)? {
        if bytes.len() + chunk.len() > CODED_BYTES {
            return Err(codings::too_large());
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes)
}

/// `None` at the body's end. An error says what has cut it off.
pub(super) async fn next_chunk(body: &mut Incoming, is_framed: bool) -> Result<Option<Bytes>, String> {
    let error = match body.frame().await.transpose() {
        Ok(frame) => return Ok(frame.map(|frame| frame.into_data().unwrap_or_default())),
        Err(error) => anyhow::Error::new(error),
    };
    // Many servers close without TLS's `close_notify`, which rustls reports so.
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    let is_closed = causes.any(|cause| cause.kind() == io::ErrorKind::UnexpectedEof);
    if is_closed && !is_framed { Ok(None) } else { Err(format!("{error:#}")) }
}

fn body_of(bytes: Vec<u8>, charset: &'static Encoding, has_binary_type: bool) -> HttpBody {
    if !has_binary_type && let (text, _, false) = charset.decode(&bytes) {
        return HttpBody::Text(text.into_owned());
    }
    HttpBody::Bytes { bytes, charset, has_binary_type }
}

/// The last comes first.
fn media_types(headers: &HeaderMap) -> impl Iterator<Item = Mime> {
    headers.get_all(CONTENT_TYPE).iter().rev().filter_map(|value| text_of(value).parse().ok())
}

pub(super) fn charset(headers: &HeaderMap) -> &'static Encoding {
    let of = |it: Mime| match it.matches("text", "event-stream") {
        // By its standard, whatever its server names.
        true => Some(UTF_8),
        false => Encoding::for_label_no_replacement(it.get_parameter("charset")?.as_bytes()),
    };
    media_types(headers).find_map(of).unwrap_or(UTF_8)
}

fn is_binary(Mime { type_, subtype, .. }: &Mime) -> bool {
    match type_.as_str() {
        _ if subtype.ends_with("+xml") || subtype.ends_with("+json") => false,
        "image" | "audio" | "video" | "font" | "binary" => true,
        "application" => !subtype.split(['.', '-', '+']).any(|word| TEXT_FORMATS.contains(&word)),
        _ => false,
    }
}

/// UTF-8, or else Latin-1, which HTTP once prescribed.
fn text_of(value: &HeaderValue) -> String {
    let bytes = value.as_bytes();
    str::from_utf8(bytes).map_or_else(|_| encoding_rs::mem::decode_latin1(bytes).into_owned(), String::from)
}
