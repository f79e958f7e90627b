//! The JSON of a WebSocket's messages.

use std::fmt;
use std::marker::PhantomData;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use hyper::Method;
use hyper::header::{CONTENT_TYPE, ETAG, HeaderValue};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use tidewell_model::request::QueryCall;
use tidewell_model::watch::Target;
use tidewell_model::{ApiError, Json, Name, Seq, Tenant, Text};

use crate::api::queries::parse_arguments;
use crate::auth::{Claims, unauthorized};
use crate::http::{
    Credentials, Head, Header, Headers, JSON, LEADER, Reply, bad_request, error_reply, parse_object, present,
};
use crate::live::targets;

/// A paged list adds two entries of an index, whose escapes can make them 7 KiB each.
const WATCHED_ARGUMENT_BYTES: usize = 20 * 1024;
const HEAD_BYTES: usize = 64 * 1024;
const USUAL_HEAD_BYTES: usize = 512;
const ENVELOPE_BYTES: usize = 128;
pub const PART_BYTES: usize = 16 * 1024;

pub enum Wish {
    Token {
        /// As an `Authorization` header.
        header: HeaderValue,
        parts: bool,
    },
    Request(OwnedHead, Bytes),
    Watch(Name, Arc<[Target]>, Option<Tenant>),
    /// Its user is yet to be filled in.
    WatchQuery(Name, Box<QueryCall>, Option<Tenant>),
    /// The watch is to say when it is current through this seq, also if nothing has changed.
    Reach(Seq),
    Cancel,
}

/// A message's id, and what it asks for or why that is refused.
pub type Parsed = (u64, Result<Wish, ApiError>);

pub struct OwnedHead {
    method: Method,
    target: Box<str>,
    /// The key, `If-Match`, `If-None-Match`, the tenant and `traceparent`.
    headers: [Option<Box<str>>; 5],
}

impl OwnedHead {
    fn new(method: &str, target: Box<str>, headers: [Option<Box<str>>; 5]) -> Result<Self, ApiError> {
        // Without an early exit, these are vectorized.
        let has = |text: &str, is_bad: fn(u8) -> bool| {
            text.len() > HEAD_BYTES || text.bytes().fold(false, |any, byte| any | is_bad(byte))
        };
        if !target.starts_with('/')
            || has(&target, |byte| byte.is_ascii_control() | (byte == b' ') | (byte == b'#'))
        {
            return Err(bad_request(
                "`path` must start with '/', be percent-encoded, '#' too, and have at most 64 KiB",
            ));
        }
        if headers.iter().flatten().any(|value| has(value, |byte| byte.is_ascii_control() & (byte != b'\t')))
        {
            return Err(bad_request(
                "`key`, `ifMatch`, `ifNoneMatch` and `traceparent` must each be one short line of text",
            ));
        }
        let method = method.parse().map_err(|_| bad_request("`method` must be one such as GET or POST"))?;
        Ok(Self { method, target, headers })
    }

    pub fn bytes(&self) -> usize {
        self.method.as_str().len()
            + self.headers.iter().flatten().chain([&self.target]).map(|it| it.len()).sum::<usize>()
    }

    pub fn with<'a>(&'a self, claims: &'a Arc<Claims>) -> Head<'a> {
        let (path, query) = self.target.split_once('?').unwrap_or((&self.target, ""));
        let [key, if_match, if_none_match, tenant, traceparent] =
            self.headers.each_ref().map(|it| it.as_deref().map_or(Header::Absent, Header::Given));
        let headers = Headers { key, if_match, if_none_match, tenant, traceparent, ..Headers::default() };
        Head { method: &self.method, path, query, credentials: Credentials::Checked(claims), headers }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase", expecting = "an object")]
struct Fields<'a> {
    id: u64,
    token: Option<Text>,
    #[serde(default)]
    parts: bool,
    method: Option<Text>,
    path: Option<Box<str>>,
    key: Option<Box<str>>,
    if_match: Option<Box<str>>,
    if_none_match: Option<Box<str>>,
    tenant: Option<Tenant>,
    traceparent: Option<Box<str>>,
    #[serde(default, borrow, deserialize_with = "present")]
    body: Option<&'a RawValue>,
    watch: Option<Box<Watch>>,
    reach: Option<Seq>,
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
    program: Option<Text>,
    query: Option<Text>,
    args: Option<Box<RawValue>>,
}

pub fn is_array(text: &[u8]) -> bool {
    text.trim_ascii_start().starts_with(b"[")
}

/// Each body is a copy, so that none keeps the whole text.
pub fn parse_array(text: &[u8], most: usize) -> Result<Vec<Parsed>, ApiError> {
    let unreadable = |error: &dyn fmt::Display| bad_request(format!("the array cannot be read: {error}"));
    let text = str::from_utf8(text).map_err(|error| unreadable(&error))?;
    // One pass does for well-formed messages. Otherwise each is read by itself, to refuse only the bad ones.
    elements(text, most, |fields: Fields<'_>| (fields.id, wish(fields, Bytes::copy_from_slice))).or_else(
        |_| {
            let parse = |message: &RawValue| parse(&Bytes::copy_from_slice(message.get().as_bytes()));
            elements(text, most, parse).map_err(|error| unreadable(&error))?.into_iter().collect()
        },
    )
}

fn elements<'a, T: Deserialize<'a>, U>(
    text: &'a str,
    most: usize,
    convert: impl Fn(T) -> U,
) -> serde_json::Result<Vec<U>> {
    struct Elements<T, F>(usize, F, PhantomData<T>);

    impl<'de, T: Deserialize<'de>, U, F: Fn(T) -> U> Visitor<'de> for Elements<T, F> {
        type Value = Vec<U>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an array")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Vec<U>, A::Error> {
            let (Self(most, convert, _), mut elements) = (self, Vec::new());
            while let Some(element) = array.next_element()? {
                if elements.len() == most {
                    return Err(A::Error::custom(format_args!("it has more than {most} messages")));
                }
                elements.push(convert(element));
            }
            Ok(elements)
        }
    }

    let mut json = serde_json::Deserializer::from_str(text);
    let elements = json.deserialize_seq(Elements(most, convert, PhantomData))?;
    json.end().map(|()| elements)
}

/// The error is for a message that cannot be answered, since it has no id.
pub fn parse(text: &Bytes) -> Result<Parsed, ApiError> {
    #[derive(Deserialize)]
    struct OnlyId {
        id: u64,
    }
    // Only the body is charged, so it must not keep much more.
    let keep = |body: &[u8]| {
        if text.len() - body.len() > USUAL_HEAD_BYTES {
            Bytes::copy_from_slice(body)
        } else {
            text.slice_ref(body)
        }
    };
    match parse_object::<Fields<'_>>(text) {
        Ok(fields) => Ok((fields.id, wish(fields, keep))),
        Err(error) => match parse_object(text) {
            Ok(OnlyId { id }) => Ok((id, Err(error))),
            Err(_) => Err(bad_request("each message must be a JSON object with a whole number as its `id`")),
        },
    }
}

fn wish(fields: Fields<'_>, keep: impl FnOnce(&[u8]) -> Bytes) -> Result<Wish, ApiError> {
    let Fields { token, parts, method, path, key, if_match, if_none_match, body, watch, cancel, .. } = fields;
    match (token, method.zip(path), watch, fields.reach, cancel) {
        (Some(token), None, None, None, None) => {
            let header = format!("Bearer {token}").try_into();
            header
                .map(|header| Wish::Token { header, parts })
                .map_err(|_| unauthorized("the token is not valid"))
        }
        (None, Some((method, path)), None, None, None) => {
            let tenant = fields.tenant.map(|tenant| tenant.to_string().into());
            let head =
                OwnedHead::new(&method, path, [key, if_match, if_none_match, tenant, fields.traceparent])?;
            Ok(Wish::Request(head, body.map(|body| keep(body.get().as_bytes())).unwrap_or_default()))
        }
        (None, None, Some(watch), None, None) => {
            let space = Name::new(&watch.space)?;
            match (watch.program, watch.query, watch.args) {
                (None, None, None) => {
                    Ok(Wish::Watch(space, targets(watch.ids, watch.prefixes)?, fields.tenant))
                }
                (Some(program), Some(name), args) if watch.ids.is_empty() && watch.prefixes.is_empty() => {
                    let args = parse_arguments(args.as_deref().map_or("", RawValue::get).as_bytes())?;
                    if args.byte_len() > WATCHED_ARGUMENT_BYTES {
                        return Err(bad_request(format!(
                            "a watched query's arguments have at most {WATCHED_ARGUMENT_BYTES} bytes"
                        )));
                    }
                    let (program, name) = (Name::new(&program)?, Name::new(&name)?);
                    let call = QueryCall { program, name, args, user: Default::default() };
                    Ok(Wish::WatchQuery(space, Box::new(call), fields.tenant))
                }
                _ => Err(bad_request(
                    "a watch has either `ids` and `prefixes`, or `program`, `query` and `args`",
                )),
            }
        }
        (None, None, None, Some(seq), None) => Ok(Wish::Reach(seq)),
        (None, None, None, None, Some(true)) => Ok(Wish::Cancel),
        _ => Err(bad_request(
            "a message has one of `token`, `method` with `path`, `watch`, `reach` and `cancel: true`",
        )),
    }
}

/// Makes the reply's body the message that carries it.
pub fn enclose(id: u64, reply: &mut Reply) {
    let mut text = Vec::with_capacity(reply.body().len() + ENVELOPE_BYTES);
    for part in [r#"{"id":"#, itoa::Buffer::new().format(id), r#","status":"#, reply.status().as_str()] {
        text.extend_from_slice(part.as_bytes());
    }
    let mut is_json = false;
    for (name, value) in reply.headers() {
        let field = match *name {
            ETAG => r#","etag":"#,
            _ if name == LEADER => r#","leader":"#,
            _ => {
                is_json |= name == CONTENT_TYPE && value == JSON;
                continue;
            }
        };
        text.extend_from_slice(field.as_bytes());
        serde_json::to_writer(&mut text, &String::from_utf8_lossy(value.as_bytes()))
            .expect("it goes into memory");
    }
    if !reply.body().is_empty() {
        text.extend_from_slice(br#","body":"#);
        if is_json {
            text.extend_from_slice(reply.body());
        } else {
            text.extend_from_slice(Json::of(&String::from_utf8_lossy(reply.body())).as_bytes());
        }
    }
    text.push(b'}');
    *reply.body_mut() = text;
}

/// A message that gives the number of parts, and then those. A browser shows nothing of a message until it is whole,
/// so without parts a client cannot tell a slow link from a dead one.
pub fn in_parts(mut text: Bytes) -> impl Iterator<Item = Bytes> {
    let starts_character = |byte: u8| byte & 0xc0 != 0x80;
    let mut parts = Vec::new();
    while !text.is_empty() {
        let end = (PART_BYTES..text.len()).find(|&at| starts_character(text[at]));
        let part = text.split_to(end.unwrap_or(text.len()));
        // Node's WebSocket drops a U+FEFF that begins a message. In JSON it can only be within a string.
        let escaped = part.strip_prefix("\u{feff}".as_bytes()).map(|rest| [br"\ufeff", rest].concat());
        parts.push(escaped.map_or(part, Bytes::from));
    }
    std::iter::once(format!(r#"{{"parts":{}}}"#, parts.len()).into()).chain(parts)
}

pub fn message(id: u64, mut reply: Reply) -> Bytes {
    enclose(id, &mut reply);
    reply.into_body().into()
}

pub fn refusal(id: u64, error: &ApiError) -> Bytes {
    message(id, error_reply(error))
}

pub fn refusal_in_a_flood(id: u64) -> Bytes {
    const START: &[u8] = br#"{"id":"#;
    static FOR_ID_0: LazyLock<Bytes> = LazyLock::new(|| refusal(0, &ApiError::over_its_share()));
    [START, itoa::Buffer::new().format(id).as_bytes(), &FOR_ID_0[START.len() + 1..]].concat().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_survive_a_decoder_that_drops_byte_order_marks() {
        for unit in ["\u{feff}", "\u{feff}x", "\\\u{feff}"] {
            for padding in 0..5 {
                let value = "-".repeat(padding) + &unit.repeat(PART_BYTES);
                let mut joined = String::new();
                for part in in_parts(serde_json::to_vec(&value).unwrap().into()).skip(1) {
                    assert!(part.len() < PART_BYTES + 8, "a part of {} bytes", part.len());
                    let part = str::from_utf8(&part).unwrap();
                    joined += part.strip_prefix('\u{feff}').unwrap_or(part);
                }
                assert!(
                    serde_json::from_str::<String>(&joined).unwrap() == value,
                    "{unit:?} after {padding}"
                );
            }
        }
    }
}
