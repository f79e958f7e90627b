//! A provider's public keys, and how they are found.

use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hyper::Uri;
use jsonwebtoken::Algorithm;
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, ED25519, RSA_PKCS1_2048_8192_SHA256, RsaPublicKeyComponents, UnparsedPublicKey,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewell_model::ids::excerpt;

use crate::Backend;

/// For both requests together.
pub const PATIENCE: Duration = Duration::from_secs(4);
const MOST_KEYS: usize = 50;
/// 2,048 to 8,192 bits, in base64.
const MODULUS_LENGTH: std::ops::RangeInclusive<usize> = 342..=1367;
const LONGEST_FIELD: usize = 256;
const UNCOMPRESSED_POINT: u8 = 4;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub id: Option<String>,
    numbers: Numbers,
}

/// In base64, as a JWK has them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Numbers {
    Rsa { n: String, e: String },
    P256 { x: String, y: String },
    Ed25519 { x: String },
}

impl Key {
    pub fn algorithm(&self) -> Algorithm {
        match self.numbers {
            Numbers::Rsa { .. } => Algorithm::RS256,
            Numbers::P256 { .. } => Algorithm::ES256,
            Numbers::Ed25519 { .. } => Algorithm::EdDSA,
        }
    }

    /// By ring, since the JWT library's own arithmetic takes several times as long.
    pub fn has_signed(&self, message: &str, signature: &str) -> bool {
        let (message, decode) = (message.as_bytes(), |text: &str| BASE64_URL_SAFE_NO_PAD.decode(text).ok());
        // Some providers pad a key's numbers, with '=' or with a leading zero.
        let number = |text: &str| decode(text.trim_end_matches('='));
        let verify = || {
            let signature = &decode(signature)?;
            match &self.numbers {
                Numbers::Rsa { n, e } => {
                    let (n, e) = (number(n)?, number(e)?);
                    let key = RsaPublicKeyComponents { n: n.strip_prefix(&[0]).unwrap_or(&n), e: &e[..] };
                    key.verify(&RSA_PKCS1_2048_8192_SHA256, message, signature).ok()
                }
                Numbers::P256 { x, y } => {
                    let point = [vec![UNCOMPRESSED_POINT], number(x)?, number(y)?].concat();
                    UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point).verify(message, signature).ok()
                }
                Numbers::Ed25519 { x } => {
                    UnparsedPublicKey::new(&ED25519, number(x)?).verify(message, signature).ok()
                }
            }
        };
        verify().is_some()
    }
}

pub fn algorithm_named(name: &str) -> Option<Algorithm> {
    match name {
        "RS256" => Some(Algorithm::RS256),
        "ES256" => Some(Algorithm::ES256),
        "EdDSA" | "Ed25519" => Some(Algorithm::EdDSA),
        _ => None,
    }
}

/// The library's own type holds `Value`s, into which a node parses no outside text.
#[derive(Deserialize)]
struct Jwk {
    kty: String,
    kid: Option<String>,
    alg: Option<String>,
    r#use: Option<String>,
    crv: Option<String>,
    n: Option<String>,
    e: Option<String>,
    x: Option<String>,
    y: Option<String>,
}

impl Jwk {
    fn usable(self) -> Option<Key> {
        let fields = [&self.kid, &self.e, &self.x, &self.y];
        if fields.into_iter().flatten().any(|field| field.len() > LONGEST_FIELD) {
            return None;
        }
        let numbers = match (&*self.kty, self.crv.as_deref()) {
            ("RSA", _) => {
                Numbers::Rsa { n: self.n.filter(|n| MODULUS_LENGTH.contains(&n.len()))?, e: self.e? }
            }
            ("EC", Some("P-256")) => Numbers::P256 { x: self.x?, y: self.y? },
            ("OKP", Some("Ed25519")) => Numbers::Ed25519 { x: self.x? },
            _ => return None,
        };
        let key = Key { id: self.kid, numbers };
        let is_for_this = self.r#use.is_none_or(|it| it == "sig")
            && self.alg.is_none_or(|it| algorithm_named(&it) == Some(key.algorithm()));
        is_for_this.then_some(key)
    }
}

/// Whoever can change the keys on their way can sign tokens, so plain HTTP must stay on the machine.
pub fn safe_url(text: &str) -> Result<Uri, String> {
    let url =
        text.parse::<Uri>().ok().filter(|url| url.authority().is_some_and(|it| !it.as_str().contains('@')));
    let is_loopback = |host: &str| {
        host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|it: std::net::IpAddr| it.is_loopback())
    };
    url.filter(|url| match url.scheme_str() {
        Some("http") => url.host().is_some_and(is_loopback),
        scheme => scheme == Some("https"),
    })
    .ok_or_else(|| format!("{:?} must be a URL with https://, or with http:// on loopback", excerpt(text)))
}

/// By OpenID Connect's discovery. They are sorted, so that equal sets are equal.
pub async fn fetch(backend: &dyn Backend, issuer: &str) -> Result<Vec<Key>, String> {
    #[derive(Deserialize)]
    struct Discovery {
        issuer: String,
        jwks_uri: String,
    }
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Jwk>,
    }
    let both = async {
        let found: Discovery = get(backend, &format!("{issuer}/.well-known/openid-configuration")).await?;
        if super::canonical(&found.issuer) != issuer {
            return Err(format!("{issuer} calls itself {:?}, so give that URL", excerpt(&found.issuer)));
        }
        get::<KeySet>(backend, &found.jwks_uri).await
    };
    let late = |_| format!("{issuer} did not answer within {PATIENCE:?}");
    let set = tokio::time::timeout(PATIENCE, both).await.map_err(late)??;
    let mut keys = Vec::from_iter(set.keys.into_iter().filter_map(Jwk::usable));
    keys.sort();
    match keys.len() {
        0 => Err(format!("{issuer} has no key for ES256, EdDSA, or RS256 with 2,048 bits or more")),
        1..=MOST_KEYS => Ok(keys),
        count => Err(format!("{issuer} has {count} keys; the limit is {MOST_KEYS}")),
    }
}

async fn get<T: DeserializeOwned>(backend: &dyn Backend, url: &str) -> Result<T, String> {
    let body = backend.fetch(safe_url(url)?).await.map_err(|cause| format!("cannot get {url}: {cause}"))?;
    serde_json::from_slice(&body).map_err(|cause| {
        format!("{url} is not as OpenID Connect describes it: {}", excerpt(&cause.to_string()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_travel_in_plain_text_only_on_loopback() {
        for url in
            ["https://a.example/realms/b", "http://localhost:1", "http://127.0.0.2", "http://[::1]:80/a"]
        {
            assert!(safe_url(url).is_ok(), "{url}");
        }
        for url in
            ["a.example", "http://a.example", "http://localhost@a.example", "http://127.0.0.1.a.example", ""]
        {
            assert!(safe_url(url).is_err(), "{url}");
        }
    }

    #[test]
    fn keys_that_are_weak_secret_or_for_something_else_are_left_out() {
        let (strong, weak) = ("A".repeat(342), "A".repeat(171));
        let is_usable = |text: String| serde_json::from_str::<Jwk>(&text).unwrap().usable().is_some();
        let rsa = |n: &str, more: &str| is_usable(format!(r#"{{"kty":"RSA","n":"{n}","e":"AQAB"{more}}}"#));
        assert!(rsa(&strong, r#","use":"sig","alg":"RS256","x5c":["a"]"#));
        assert!(!rsa(&weak, "") && !rsa(&strong, r#","use":"enc""#) && !rsa(&strong, r#","alg":"PS256""#));
        assert!(!is_usable(r#"{"kty":"oct","k":"c2VjcmV0"}"#.into()));
    }
}
