//! Strict reading of the JSON objects that requests carry.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::error::Category;
use tidewell_model::{ApiError, ErrorCode, Text};

use super::bad_request;

/// A message may quote the client's text, which is cut to this.
const CAUSE_BYTES: usize = 400;

pub fn parse_object<'a, T: Deserialize<'a>>(text: &'a [u8]) -> Result<T, ApiError> {
    // serde would take an array for a struct, field by field.
    if text.trim_ascii_start().starts_with(b"[") {
        return Err(bad_request("the body must be a JSON object"));
    }
    serde_json::from_slice(text).map_err(|error| {
        let mut cause = error.to_string();
        cause.truncate(cause.floor_char_boundary(CAUSE_BYTES));
        match error.classify() {
            Category::Data => bad_request(format!("the body does not fit this request: {cause}")),
            _ => ApiError::new(ErrorCode::InvalidJson, format!("the body is not valid JSON: {cause}")),
        }
    })
}

/// For an optional field whose `null` is not the same as leaving it out.
pub fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

/// An object's members in their order, with repeated keys kept so that they can be refused.
pub struct Pairs<V>(pub Vec<(Text, V)>);

impl<V> Default for Pairs<V> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for Pairs<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Members<V>(PhantomData<V>);

        impl<'de, V: Deserialize<'de>> Visitor<'de> for Members<V> {
            type Value = Pairs<V>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object with ids as keys")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Pairs<V>, A::Error> {
                std::iter::from_fn(|| map.next_entry().transpose()).collect::<Result<_, _>>().map(Pairs)
            }
        }
        deserializer.deserialize_map(Members(PhantomData))
    }
}
