//! The JSON of a WebSocket's messages.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, ETAG, HeaderValue, IF_MATCH, IF_NONE_MATCH};
use hyper::http::request::Parts;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tidewell_model::watch::Target;
use tidewell_model::{ApiError, Json, Name, Text};

use crate::auth::unauthorized;
use crate::http::{JSON, LEADER, Reply, bad_request, error_reply, parse_object, present};
use crate::live::targets;

pub enum Wish {
    /// As an `Authorization` header.
    Token(HeaderValue),
    Request(Box<Parts>, Bytes),
    Watch(Name, Arc<[Target]>),
    Cancel,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Fields<'a> {
    id: u64,
    token: Option<Text>,
    method: Option<Text>,
    path: Option<String>,
    key: Option<String>,
    if_match: Option<String>,
    if_none_match: Option<String>,
    #[serde(default, borrow, deserialize_with = "present")]
    body: Option<&'a RawValue>,
    watch: Option<Watch>,
    cancel: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Watch {
    space: Text,
    #[serde(default)]
    ids: Vec<Text>,
    #[serde(default)]
    prefixes: Vec<Text>,
}

/// The messages in an array, or `None` if the text is no array. Each is a copy, so that none keeps the whole.
pub fn split(text: &[u8], most: usize) -> Option<Result<Vec<Bytes>, ApiError>> {
    struct Messages(usize);

    impl<'de> Visitor<'de> for Messages {
        type Value = Vec<Bytes>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an array")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Self::Value, A::Error> {
            let mut messages = Vec::new();
            while let Some(message) = array.next_element::<&RawValue>()? {
                if messages.len() == self.0 {
                    return Err(A::Error::custom(format_args!("it has more than {} messages", self.0)));
                }
                messages.push(Bytes::copy_from_slice(message.get().as_bytes()));
            }
            Ok(messages)
        }
    }

    text.trim_ascii_start().starts_with(b"[").then(|| {
        let mut json = serde_json::Deserializer::from_slice(text);
        let messages =
            json.deserialize_seq(Messages(most)).and_then(|messages| json.end().map(|()| messages));
        messages.map_err(|error| bad_request(format!("the array cannot be read: {error}")))
    })
}

/// The outer error is for a message that cannot be answered, since it has no id.
pub fn parse(text: &Bytes, token: Option<&HeaderValue>) -> Result<(u64, Result<Wish, ApiError>), ApiError> {
    #[derive(Deserialize)]
    struct OnlyId {
        id: u64,
    }
    match parse_object::<Fields<'_>>(text) {
        Ok(fields) => Ok((fields.id, wish(fields, text, token))),
        Err(error) => match parse_object(text) {
            Ok(OnlyId { id }) => Ok((id, Err(error))),
            Err(_) => Err(bad_request("each message must be a JSON object with a whole number as its `id`")),
        },
    }
}

fn wish(fields: Fields<'_>, text: &Bytes, authorization: Option<&HeaderValue>) -> Result<Wish, ApiError> {
    let Fields { token, method, path, key, if_match, if_none_match, body, watch, cancel, .. } = fields;
    match (token, method.zip(path), watch, cancel) {
        (Some(token), None, None, None) => {
            let header = format!("Bearer {token}").try_into();
            header.map(Wish::Token).map_err(|_| unauthorized("the token is not valid"))
        }
        (None, Some((method, path)), None, None) => {
            if !path.starts_with('/') || path.contains('#') {
                return Err(bad_request("`path` must start with '/', and '#' be written as %23"));
            }
            let mut request = hyper::Request::builder().method(method.as_str()).uri(path);
            let key = key.map(|key| ("idempotency-key".try_into().expect("it is a name"), key));
            let headers =
                [key, if_match.map(|tag| (IF_MATCH, tag)), if_none_match.map(|tag| (IF_NONE_MATCH, tag))];
            for (name, value) in headers.into_iter().flatten() {
                request = request.header(name, value);
            }
            let request =
                request.body(()).map_err(|error| bad_request(format!("this is no request: {error}")))?;
            let (mut head, ()) = request.into_parts();
            head.headers.extend(authorization.map(|token| (AUTHORIZATION, token.clone())));
            let body = body.map(|body| text.slice_ref(body.get().as_bytes()));
            Ok(Wish::Request(Box::new(head), body.unwrap_or_default()))
        }
        (None, None, Some(Watch { space, ids, prefixes }), None) => {
            Ok(Wish::Watch(Name::new(&space)?, targets(ids, prefixes)?))
        }
        (None, None, None, Some(true)) => Ok(Wish::Cancel),
        _ => {
            Err(bad_request("a message has one of `token`, `method` with `path`, `watch` and `cancel: true`"))
        }
    }
}

/// Makes the reply's body the message that carries it.
pub fn enclose(id: u64, reply: &mut Reply) {
    let mut text = format!(r#"{{"id":{id},"status":{}"#, reply.status().as_u16()).into_bytes();
    for (name, field) in [(ETAG, r#","etag":"#), (LEADER, r#","leader":"#)] {
        if let Some(value) = reply.headers().get(name).and_then(|value| value.to_str().ok()) {
            text.extend_from_slice(field.as_bytes());
            text.extend_from_slice(Json::of(&value).as_bytes());
        }
    }
    if !reply.body().is_empty() {
        text.reserve(reply.body().len() + 16);
        text.extend_from_slice(br#","body":"#);
        if reply.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == JSON) {
            text.extend_from_slice(reply.body());
        } else {
            text.extend_from_slice(Json::of(&String::from_utf8_lossy(reply.body())).as_bytes());
        }
    }
    text.push(b'}');
    *reply.body_mut() = text;
}

pub fn message(id: u64, mut reply: Reply) -> Bytes {
    enclose(id, &mut reply);
    reply.into_body().into()
}

pub fn refusal(id: u64, error: &ApiError) -> Bytes {
    message(id, error_reply(error))
}
