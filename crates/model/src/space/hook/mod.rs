//! Webhooks: what a program declares, and what a provider delivers.

mod scheme;

use std::collections::BTreeMap;
use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::scheme::{STANDARD_HEADERS, Scheme, Signature, Verified};
use crate::{ApiError, ErrorCode, Json, Name};

/// By their names in lower case.
pub type Headers = BTreeMap<String, String>;

/// A header with any of these in its name may be a credential, of the provider or of a proxy on the way.
const CREDENTIAL_WORDS: &str =
    "assertion auth cert cookie credential hmac jwt key oidc password secret session signature token";

/// A stream that takes what is signed with a secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hook {
    pub stream: Name,
    pub scheme: Scheme,
    pub secret: Name,
}

/// What anyone may have sent.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    pub program: Name,
    pub stream: Name,
    pub headers: Headers,
    pub body: Bytes,
}

impl fmt::Debug for Delivery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes for the hook {}/{}", self.body.len(), self.program, self.stream)
    }
}

impl Delivery {
    /// What its handler gets.
    pub fn payload(&self) -> Json {
        #[derive(Serialize)]
        #[serde(rename_all = "camelCase")]
        struct Payload<'a> {
            headers: BTreeMap<&'a String, &'a String>,
            body: &'a str,
            #[serde(skip_serializing_if = "Option::is_none")]
            body_base64: Option<String>,
        }
        let is_shown = |name: &str| !CREDENTIAL_WORDS.split(' ').any(|word| name.contains(word));
        let body = String::from_utf8_lossy(&self.body);
        Json::of(&Payload {
            headers: self.headers.iter().filter(|(name, _)| is_shown(name)).collect(),
            body_base64: (body.as_bytes() != self.body).then(|| BASE64_STANDARD.encode(&self.body)),
            body: &body,
        })
    }
}

/// The one answer to whoever has not shown that they know a hook's secret.
pub fn unverified() -> ApiError {
    let message = "the signature is missing or wrong, or there is no such hook, or its secret is not set";
    ApiError::new(ErrorCode::Unauthorized, message)
}
