//! Reads the response to a program's HTTP request as text.

use encoding_rs::{Encoding, UTF_8};
use reqwest::Response;
use reqwest::header::{CONTENT_ENCODING, CONTENT_TYPE, HeaderMap, HeaderValue};
use tidewell_model::limits;
use tidewell_store::{HttpBody, HttpResult};

pub(super) async fn read(mut response: Response) -> HttpResult {
    let headers = response.headers().iter().map(|(name, value)| (name.to_string(), text_of(value))).collect();
    let body = body(&mut response).await.unwrap_or_else(|error| {
        let is_timeout = error.is_timeout();
        let error = anyhow::Error::new(error.without_url());
        if is_timeout || error.chain().any(|cause| cause.is::<hyper::Error>()) {
            HttpBody::CutOff(format!("{error:#}"))
        } else {
            HttpBody::Unusable(format!("that cannot be decompressed: {}", error.root_cause()))
        }
    });
    HttpResult::Response { status: response.status().as_u16(), headers, body }
}

/// The result of an attempt that got no response's head.
pub(super) fn missing(error: reqwest::Error) -> HttpResult {
    let is_final = error.is_builder();
    let error = anyhow::Error::new(error.without_url());
    let in_protocol = error.chain().find_map(|cause| cause.downcast_ref::<hyper::Error>());
    match in_protocol.filter(|cause| cause.is_parse()) {
        // The server has had the request, and would say the same again.
        Some(cause) => HttpResult::Refused(format!("the server's answer cannot be read as HTTP: {cause}")),
        None if is_final => HttpResult::Refused(format!("{error:#}")),
        None => HttpResult::Failed(format!("{error:#}")),
    }
}

/// The chunks come decompressed, so the limit also bounds what a small body can unpack to.
async fn body(response: &mut Response) -> reqwest::Result<HttpBody> {
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        if bytes.len() + chunk.len() > limits::PAYLOAD_BYTES {
            return Ok(HttpBody::Unusable(format!("over the limit of {} bytes", limits::PAYLOAD_BYTES)));
        }
        bytes.extend_from_slice(&chunk);
    }
    let (text, _, is_malformed) = charset(response.headers()).unwrap_or(UTF_8).decode(&bytes);
    // reqwest removes the header if it knows the coding. Some servers put nonsense there, before plain text.
    Ok(
        match response.headers().get(CONTENT_ENCODING).filter(|&coding| is_malformed && coding != "identity")
        {
            Some(coding) => HttpBody::Unusable(format!("in the unsupported encoding {}", text_of(coding))),
            None => HttpBody::Text(text.into_owned()),
        },
    )
}

fn charset(headers: &HeaderMap) -> Option<&'static Encoding> {
    let media_type: mime::Mime = headers.get(CONTENT_TYPE)?.to_str().ok()?.parse().ok()?;
    Encoding::for_label_no_replacement(media_type.get_param(mime::CHARSET)?.as_str().as_bytes())
}

/// UTF-8, or else Latin-1, which HTTP once prescribed.
fn text_of(value: &HeaderValue) -> String {
    let bytes = value.as_bytes();
    str::from_utf8(bytes).map_or_else(|_| encoding_rs::mem::decode_latin1(bytes).into_owned(), String::from)
}
