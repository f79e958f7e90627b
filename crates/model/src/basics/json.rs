//! JSON values, kept as compact text so that storing, sending and comparing one parses nothing.

use std::fmt;

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use crate::error::{ApiError, ErrorCode};
use crate::limits;
use crate::trail::Needed;

const DAMAGED: &str = r#"{"error":{"code":"invalid_value","message":"the stored value is not JSON"}}"#;

/// Valid JSON with no white space, and with strings escaped as `JSON.stringify` does it.
/// Numbers and key order are as their writer gave them.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Json(Bytes);

impl Json {
    pub const NULL: Json = Json(Bytes::from_static(b"null"));

    /// Checks and compacts a user's text. `what` names it in errors.
    pub fn parse(text: &[u8], what: &str, max_bytes: usize) -> Result<Self, ApiError> {
        let invalid = |cause: &dyn fmt::Display| {
            ApiError::new(ErrorCode::InvalidJson, format!("{what} is not valid JSON: {cause}"))
        };
        let text = str::from_utf8(text).map_err(|cause| invalid(&cause))?;
        serde_json::from_str::<IgnoredAny>(text).map_err(|cause| invalid(&cause))?;
        let (compact, nesting) = compact(text.as_bytes()).map_err(|cause| invalid(&cause))?;
        let exceeded = |limit: String| ApiError::new(ErrorCode::LimitExceeded, format!("{what} {limit}"));
        if nesting > limits::VALUE_NESTING {
            return Err(exceeded(format!("is nested deeper than the limit of {}", limits::VALUE_NESTING)));
        }
        if compact.len() > max_bytes {
            return Err(exceeded(format!("has {} bytes; the limit is {max_bytes}", compact.len())));
        }
        Ok(Self(compact.into()))
    }

    /// Wraps text that this system wrote in the compact form.
    pub fn from_compact(text: impl Into<Bytes>) -> Self {
        Self(text.into())
    }

    pub fn of(value: &impl Serialize) -> Self {
        Self(serde_json::to_vec(value).expect("our own types serialize to JSON").into())
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub fn shared_bytes(&self) -> &Bytes {
        &self.0
    }

    /// Of its text, and of the count of its copies.
    pub fn leave_trail(&self, needed: Needed) {
        needed.note_counted(self, self.as_bytes());
    }

    pub fn into_bytes(self) -> Bytes {
        self.0
    }

    #[inline]
    pub fn byte_len(&self) -> usize {
        self.0.len()
    }
}

/// Rewrites valid JSON in the compact form, and measures its nesting. What needs no change is copied in stretches.
fn compact(text: &[u8]) -> serde_json::Result<(Vec<u8>, usize)> {
    let mut out = Vec::with_capacity(text.len());
    let (mut at, mut copied, mut depth, mut nesting) = (0, 0, 0, 0);
    while let Some(&byte) = text.get(at) {
        let start = at;
        at += 1;
        match byte {
            b' ' | b'\t' | b'\n' | b'\r' => {
                out.extend_from_slice(&text[copied..start]);
                copied = at;
            }
            b'[' | b'{' => {
                depth += 1;
                nesting = nesting.max(depth);
            }
            b']' | b'}' => depth -= 1,
            b'"' => {
                let (length, is_escaped) = measure_string(&text[at..]);
                at += length;
                if is_escaped {
                    out.extend_from_slice(&text[copied..start]);
                    // Also refuses lone surrogates, which the first pass lets through.
                    serde_json::to_writer(&mut out, &serde_json::from_slice::<String>(&text[start..at])?)?;
                    copied = at;
                }
            }
            _ => {}
        }
    }
    out.extend_from_slice(&text[copied..]);
    Ok((out, nesting))
}

/// The length of a valid string from after its first quote to after its last, and whether it has an escape.
fn measure_string(text: &[u8]) -> (usize, bool) {
    let (mut at, mut is_escaped) = (0, false);
    loop {
        at += memchr::memchr2(b'"', b'\\', &text[at..]).expect("a valid string ends");
        if text[at] == b'"' {
            return (at + 1, is_escaped);
        }
        (at, is_escaped) = (at + 2, true);
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from_utf8_lossy(&self.0))
    }
}

impl fmt::Debug for Json {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Inline in JSON output, and a byte string on the wire and on disk.
impl Serialize for Json {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // Text from a disk or a peer is not parsed on arrival. Were bad text an error here, one such
            // row would stop every node in turn that had to show it.
            let raw = serde_json::from_slice::<&RawValue>(&self.0).or_else(|_| serde_json::from_str(DAMAGED));
            raw.map_err(serde::ser::Error::custom)?.serialize(serializer)
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

/// From the wire or disk only. Users' text goes through [`Json::parse`].
impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<String, ErrorCode> {
        Json::parse(text.as_bytes(), "the value", 1000)
            .map(|json| json.to_string())
            .map_err(|error| error.code)
    }

    #[test]
    fn keeps_key_order_and_large_integers() {
        let compact = r#"{"b":18446744073709551617,"a":[1.5," x "]}"#;
        assert_eq!(parse("{ \"b\": 18446744073709551617,\r\n \"a\": [1.5, \" x \"] }").unwrap(), compact);
    }

    #[test]
    fn damaged_text_is_shown_as_an_error_and_stops_nothing() {
        let values = [Json::from_compact(&b"{\xff"[..]), Json::NULL];
        assert_eq!(Json::of(&values).to_string(), format!("[{DAMAGED},null]"));
    }

    #[test]
    fn equal_strings_get_equal_text() {
        assert_eq!(parse(r#""\u00e9\/\"\\""#), parse(r#""é/\"\\""#));
    }

    #[test]
    fn refuses_bad_text_and_names_limits() {
        for text in ["", "{", "1 2", "NaN", r#""\ud800""#] {
            assert_eq!(parse(text), Err(ErrorCode::InvalidJson), "{text}");
        }
        let nested = |depth| "[".repeat(depth) + &"]".repeat(depth);
        assert!(parse(&nested(64)).is_ok());
        assert_eq!(parse(&nested(65)), Err(ErrorCode::LimitExceeded));
        assert_eq!(parse(&nested(100_000)), Err(ErrorCode::LimitExceeded));
        assert_eq!(parse(&format!("\"{}\"", "x".repeat(999))), Err(ErrorCode::LimitExceeded));
    }
}
