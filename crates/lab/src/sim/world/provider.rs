//! An identity provider with one key at a time.

use std::sync::atomic::{AtomicU8, Ordering};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use ring::signature::{Ed25519KeyPair, KeyPair};
use serde_json::{Value, json};

pub const URL: &str = "https://provider.invalid";

#[derive(Default)]
pub struct Provider {
    key: AtomicU8,
}

impl Provider {
    fn key(&self) -> (String, Ed25519KeyPair) {
        let number = self.key.load(Ordering::Relaxed);
        (number.to_string(), Ed25519KeyPair::from_seed_unchecked(&[number; 32]).expect("any seed will do"))
    }

    pub fn replace_key(&self) {
        self.key.fetch_add(1, Ordering::Relaxed);
    }

    pub fn document(&self, path: &str) -> Value {
        let (id, key) = self.key();
        let x = BASE64_URL_SAFE_NO_PAD.encode(key.public_key());
        match path {
            "/keys" => json!({ "keys": [{ "kty": "OKP", "crv": "Ed25519", "kid": id, "x": x }] }),
            _ => json!({ "issuer": URL, "jwks_uri": format!("{URL}/keys") }),
        }
    }

    pub fn sign(&self, claims: &Value) -> String {
        let (id, key) = self.key();
        let parts = [&json!({ "alg": "EdDSA", "kid": id }), claims];
        let message = parts.map(|it| BASE64_URL_SAFE_NO_PAD.encode(it.to_string())).join(".");
        format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(key.sign(message.as_bytes())))
    }
}
