//! Who posts an event or asks a query.

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Json, Text};

/// Parts the name from the claims. No UTF-8 has it, so no name can pose as one with claims.
const BEFORE_CLAIMS: u8 = 0xff;

/// A name, and the claims of an identity provider's token that programs may see. Keys and outcomes go by the name alone.
///
/// Without claims it is encoded as its name. Only version 6 has any.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct User {
    name: Text,
    /// A JSON object.
    claims: Option<Arc<String>>,
}

impl User {
    pub fn with_claims(name: Text, claims: &Json) -> Self {
        Self { name, claims: Some(Arc::new(claims.to_string())) }
    }

    pub fn name(&self) -> &Text {
        &self.name
    }

    pub fn claims(&self) -> Option<Json> {
        self.claims.as_deref().cloned().map(Json::from_compact)
    }

    pub fn bytes_of_claims(&self) -> usize {
        self.claims.as_ref().map_or(0, |claims| claims.len())
    }
}

impl<Name: Into<Text>> From<Name> for User {
    fn from(name: Name) -> Self {
        Self { name: name.into(), claims: None }
    }
}

impl Deref for User {
    type Target = Text;

    fn deref(&self) -> &Text {
        &self.name
    }
}

impl Serialize for User {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.claims {
            None => serializer.serialize_str(&self.name),
            Some(claims) => {
                serializer.serialize_bytes(&[self.name.as_bytes(), claims.as_bytes()].join(&BEFORE_CLAIMS))
            }
        }
    }
}

impl<'de> Deserialize<'de> for User {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_bytes(Encoded)
    }
}

struct Encoded;

impl de::Visitor<'_> for Encoded {
    type Value = User;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a user")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<User, E> {
        let mut parts = bytes.splitn(2, |&byte| byte == BEFORE_CLAIMS).map(str::from_utf8);
        let mut next = || parts.next().transpose().map_err(E::custom);
        Ok(User { name: next()?.unwrap_or_default().into(), claims: next()?.map(|it| Arc::new(it.into())) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_alone_is_encoded_as_text_and_claims_follow_a_byte_that_no_text_has() {
        let with_claims = User::with_claims("é".into(), &Json::from_compact("{}"));
        for (user, bytes) in
            [(User::from("ÿ\0{}"), &b"\x05\xc3\xbf\0{}"[..]), (with_claims, b"\x05\xc3\xa9\xff{}")]
        {
            assert_eq!(postcard::to_stdvec(&user).unwrap(), bytes);
            assert_eq!(postcard::from_bytes(bytes), Ok(user));
        }
    }
}
