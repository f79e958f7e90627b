//! A provider's token, taken apart. Nothing here says that it is genuine.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::Algorithm;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tidewell_model::ids::excerpt;

use super::keys::{Key, algorithm_named};
use super::said::Said;

/// That of ES256 and EdDSA, in base64. The cluster's own tokens have one of half the length.
const SHORTEST_SIGNATURE: usize = 86;

pub fn is_a_providers(token: &[u8]) -> bool {
    token.last_chunk::<SHORTEST_SIGNATURE>().is_some_and(|end| !end.contains(&b'.'))
}

pub struct Jwt<'a> {
    message: &'a str,
    signature: &'a str,
    algorithm: Algorithm,
    pub key_id: Option<String>,
    pub said: Said,
}

pub(super) fn decode<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
}

impl<'a> Jwt<'a> {
    pub fn parse(token: &'a [u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        struct Header {
            alg: String,
            kid: Option<String>,
            typ: Option<String>,
            crit: Option<Box<RawValue>>,
        }
        let split = || {
            let (message, signature) = str::from_utf8(token).ok()?.rsplit_once('.')?;
            let (header, claims) = message.split_once('.')?;
            Some((message, signature, decode::<Header>(header)?, Said::parse(claims)?))
        };
        let (message, signature, header, said) = split().ok_or("it is not a signed JWT")?;
        let algorithm = algorithm_named(&header.alg).ok_or_else(|| {
            format!("it is signed with {:?}, and not with HS256, RS256, ES256 or EdDSA", excerpt(&header.alg))
        })?;
        // A provider signs other things with the same keys, such as notices of a logout.
        let kind = header.typ.unwrap_or_default().to_ascii_lowercase();
        if !matches!(kind.trim_start_matches("application/"), "" | "jwt" | "at+jwt") {
            return Err(format!("its type {:?} is not that of an access token or ID token", excerpt(&kind)));
        }
        if said.tells_of_an_event() {
            return Err(
                "its `events` make it a notice, such as of a logout, and no access token or ID token".into(),
            );
        }
        if header.crit.is_some() || said.has("cnf") {
            return Err("its `crit` or `cnf` asks for a check that tidewell does not make".into());
        }
        Ok(Self { message, signature, algorithm, key_id: header.kid, said })
    }

    pub fn names(&self, key: &Key) -> bool {
        key.algorithm() == self.algorithm && (self.key_id.is_none() || self.key_id == key.id)
    }

    pub fn is_signed_with(&self, key: &Key) -> bool {
        key.has_signed(self.message, self.signature)
    }
}
