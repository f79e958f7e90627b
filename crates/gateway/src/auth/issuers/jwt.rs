//! A provider's token, taken apart. Nothing here says that it is genuine.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::Algorithm;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tidewell_model::ids::excerpt;

use super::keys::{Key, algorithm_named};

/// That of ES256 and EdDSA, in base64. The cluster's own tokens have one of half the length.
const SHORTEST_SIGNATURE: usize = 86;

/// The values stay text, so that a stranger's cannot nest until the stack ends.
type Object = BTreeMap<String, Box<RawValue>>;

pub fn is_a_providers(token: &[u8]) -> bool {
    token.last_chunk::<SHORTEST_SIGNATURE>().is_some_and(|end| !end.contains(&b'.'))
}

pub struct Jwt<'a> {
    message: &'a str,
    signature: &'a str,
    algorithm: Algorithm,
    pub key_id: Option<String>,
    claims: Object,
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
        fn decode<T: DeserializeOwned>(part: &str) -> Option<T> {
            serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(part).ok()?).ok()
        }
        let split = || {
            let (message, signature) = str::from_utf8(token).ok()?.rsplit_once('.')?;
            let (header, claims) = message.split_once('.')?;
            Some((message, signature, decode::<Header>(header)?, decode::<Object>(claims)?))
        };
        let (message, signature, header, claims) = split().ok_or("it is not a signed JWT")?;
        let algorithm = algorithm_named(&header.alg).ok_or_else(|| {
            format!("it is signed with {:?}, and not with HS256, RS256, ES256 or EdDSA", excerpt(&header.alg))
        })?;
        // A provider signs other things with the same keys, such as notices of a logout.
        let kind = header.typ.unwrap_or_default().to_ascii_lowercase();
        if !matches!(kind.trim_start_matches("application/"), "" | "jwt" | "at+jwt") {
            return Err(format!("its type {:?} is not that of an access token or ID token", excerpt(&kind)));
        }
        if header.crit.is_some() || claims.contains_key("cnf") {
            return Err("its `crit` or `cnf` asks for a check that tidewell does not make".into());
        }
        Ok(Self { message, signature, algorithm, key_id: header.kid, claims })
    }

    pub fn names(&self, key: &Key) -> bool {
        key.algorithm() == self.algorithm && (self.key_id.is_none() || self.key_id == key.id)
    }

    pub fn is_signed_with(&self, key: &Key) -> bool {
        key.has_signed(self.message, self.signature)
    }

    pub fn audiences(&self) -> Vec<String> {
        match self.get::<String>("aud") {
            Ok(one) => Vec::from_iter(one),
            Err(_) => self.get("aud").ok().flatten().unwrap_or_default(),
        }
    }

    /// By its whole name, which may have dots, or else as a path into objects.
    pub fn raw(&self, name: &str) -> Option<Box<RawValue>> {
        // Many providers let anyone sign up with any address.
        let is_unverified = |it: &RawValue| !matches!(it.get(), "true" | r#""true""#);
        if name == "email" && self.claims.get("email_verified").is_some_and(|it| is_unverified(it)) {
            return None;
        }
        self.claims.get(name).cloned().or_else(|| {
            let mut path = name.split('.');
            let outer = self.claims.get(path.next()?)?.clone();
            path.try_fold(outer, |it, field| serde_json::from_str::<Object>(it.get()).ok()?.remove(field))
        })
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, String> {
        let parsed = self.raw(name).map(|raw| serde_json::from_str::<Option<T>>(raw.get()));
        Ok(parsed.transpose().map_err(|_| format!("its claim `{name}` is of the wrong type"))?.flatten())
    }

    /// A string, or the digits of a whole number.
    pub fn text(&self, name: &str) -> Result<String, String> {
        let text = match self.raw(name) {
            Some(raw) if raw.get().bytes().all(|byte| byte.is_ascii_digit()) => Some(raw.get().to_owned()),
            _ => self.get::<String>(name)?,
        };
        let verified = if name == "email" { " that is verified" } else { "" };
        text.filter(|text| !text.is_empty()).ok_or_else(|| format!("it has no claim `{name}`{verified}"))
    }
}
