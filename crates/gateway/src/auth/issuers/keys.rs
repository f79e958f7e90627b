//! A provider's public keys.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use jsonwebtoken::Algorithm;
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, ED25519, RSA_PKCS1_2048_8192_SHA256, RsaPublicKeyComponents, UnparsedPublicKey,
};
use serde::{Deserialize, Serialize};

/// 2,048 to 8,192 bits.
const MODULUS_BYTES: std::ops::RangeInclusive<usize> = 256..=1024;
const LONGEST_MODULUS: usize = 1400;
const COORDINATE_BYTES: usize = 32;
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

/// Providers pad a key's numbers with '=', and write them with more or fewer leading zeros than RFC 7518 asks for.
fn number(text: &str) -> Option<Vec<u8>> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim_end_matches('=')).ok()?;
    Some(bytes.into_iter().skip_while(|&byte| byte == 0).collect())
}

fn coordinate(text: &str) -> Option<Vec<u8>> {
    let number = number(text)?;
    Some([vec![0; COORDINATE_BYTES.checked_sub(number.len())?], number].concat())
}

impl Key {
    /// From one entry of a key set, which RFC 7517 has ignored if it is not understood.
    pub fn usable(entry: &str) -> Option<Self> {
        serde_json::from_str::<Jwk>(entry).ok()?.usable()
    }

    pub fn algorithm(&self) -> Algorithm {
        match self.numbers {
            Numbers::Rsa { .. } => Algorithm::RS256,
            Numbers::P256 { .. } => Algorithm::ES256,
            Numbers::Ed25519 { .. } => Algorithm::EdDSA,
        }
    }

    /// By ring, since the JWT library's own arithmetic takes several times as long.
    pub fn has_signed(&self, message: &str, signature: &str) -> bool {
        let message = message.as_bytes();
        let verify = || {
            let signature = &BASE64_URL_SAFE_NO_PAD.decode(signature).ok()?;
            match &self.numbers {
                Numbers::Rsa { n, e } => {
                    let key = RsaPublicKeyComponents { n: number(n)?, e: number(e)? };
                    key.verify(&RSA_PKCS1_2048_8192_SHA256, message, signature).ok()
                }
                Numbers::P256 { x, y } => {
                    let point = [vec![UNCOMPRESSED_POINT], coordinate(x)?, coordinate(y)?].concat();
                    UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point).verify(message, signature).ok()
                }
                Numbers::Ed25519 { x } => {
                    UnparsedPublicKey::new(&ED25519, coordinate(x)?).verify(message, signature).ok()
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
        let modulus = |n: &String| {
            n.len() <= LONGEST_MODULUS && number(n).is_some_and(|it| MODULUS_BYTES.contains(&it.len()))
        };
        let numbers = match (&*self.kty, self.crv.as_deref()) {
            ("RSA", _) => Numbers::Rsa { n: self.n.filter(modulus)?, e: self.e? },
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_that_are_weak_secret_or_for_something_else_are_left_out() {
        let (strong, weak) = ("w".repeat(342), "w".repeat(171));
        let is_usable = |text: String| Key::usable(&text).is_some();
        let rsa = |n: &str, more: &str| is_usable(format!(r#"{{"kty":"RSA","n":"{n}","e":"AQAB"{more}}}"#));
        assert!(rsa(&strong, r#","use":"sig","alg":"RS256","x5c":["a"]"#));
        assert!(!rsa(&weak, "") && !rsa(&strong, r#","use":"enc""#) && !rsa(&strong, r#","alg":"PS256""#));
        assert!(!is_usable(r#"{"kty":"oct","k":"c2VjcmV0"}"#.into()));
    }
}
