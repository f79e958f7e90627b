//! Encrypts programs' secrets, with AES-256-SIV (RFC 5297) under a key derived from the cluster's secret.
//!
//! SIV needs no random numbers, which the rules do not have. It shows only a value's length, and which values of
//! one space are equal. Each value names its key, so a key that is missing is told from a row that is damaged.
//!
//! A node with two secrets encrypts under each. So every node that it can link to opens what it has written, and no
//! node needs to know how far a change of the secret has got.

use std::fmt;

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use serde::{Deserialize, Serialize};
use tidewell_model::Name;
use tidewell_model::event::EventId;
use tidewell_model::request::Secret;
use tidewell_model::run::{Seed, Seeding};

use crate::format::rows::StoredSecret;
use crate::problem::{Problem, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyId([u8; 4]);

impl KeyId {
    /// Names a pair of keys, in either order.
    fn and(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] ^ other.0[at]))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", u32::from_be_bytes(self.0))
    }
}

#[derive(Clone, Copy)]
struct Key {
    id: KeyId,
    bytes: [u8; 64],
    for_fingerprints: blake3::Hash,
}

impl Key {
    fn derive(cluster_secret: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("tidewell 2027-01 encryption of programs' secrets");
        let (mut output, mut id, mut bytes) = (hasher.update(cluster_secret).finalize_xof(), [0; _], [0; _]);
        output.fill(&mut bytes);
        output.fill(&mut id);
        // Format 2 stored fingerprints under this key, which it derived from that of tokens.
        let of_tokens = blake3::derive_key("tidewell token key, version 1", cluster_secret.trim_ascii());
        let of_tokens = blake3::Hash::from(of_tokens).to_hex();
        let for_fingerprints =
            blake3::derive_key("tidewell request fingerprint, version 1", of_tokens.as_bytes());
        Self { id: KeyId(id), bytes, for_fingerprints: for_fingerprints.into() }
    }

    fn cipher(&self) -> Aes256Siv {
        Aes256Siv::new(&self.bytes.into())
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "key {}", self.id)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Keyring {
    own: Key,
    /// It encrypts too.
    accepted: Option<Key>,
    /// It only decrypts.
    old: Option<Key>,
}

impl Keyring {
    pub fn new(cluster_secret: &[u8], old_secret: Option<&[u8]>) -> Self {
        Self { own: Key::derive(cluster_secret), accepted: None, old: old_secret.map(Key::derive) }
    }

    pub fn accepting(self, secret: Option<&[u8]>) -> Self {
        Self { accepted: secret.map(Key::derive), ..self }
    }

    /// Of the keys that encrypt, the node's own first.
    pub fn ids(&self) -> impl Iterator<Item = KeyId> {
        [&self.own].into_iter().chain(&self.accepted).map(|key| key.id)
    }

    /// Names the key that encrypts, or the pair.
    pub(crate) fn current(&self) -> KeyId {
        self.accepted.as_ref().map_or(self.own.id, |accepted| self.own.id.and(accepted.id))
    }

    /// Whether it is under the keys that encrypt, and no other.
    pub(crate) fn is_current(&self, stored: &StoredSecret) -> bool {
        match stored {
            StoredSecret::Encrypted { key, .. } => *key == self.current(),
            StoredSecret::Twice([(first, _), (second, _)]) => first.and(*second) == self.current(),
            StoredSecret::Plain(_) => false,
        }
    }

    /// The one in use comes first. A space keeps these where the accepted secret opens them, so the new one's must wait.
    pub(crate) fn fingerprint_keys(&self) -> Vec<blake3::Hash> {
        let in_use = self.accepted.as_ref().unwrap_or(&self.own);
        [in_use].into_iter().chain(&self.old).map(|key| key.for_fingerprints).collect()
    }

    /// For the random numbers of an event that no run has given a seed.
    pub(crate) fn seed_for(&self, event: &EventId) -> Seed {
        Seeding::New.seed(
            blake3::derive_key("tidewell 2027-01 seeds of events without a run", &self.own.bytes),
            event,
        )
    }

    pub(crate) fn encrypt(&self, space: &Name, secret: &Secret) -> StoredSecret {
        let under = |key: &Key| {
            key.cipher().encrypt([space.as_bytes()], secret.0.as_bytes()).expect("SIV takes one header")
        };
        match &self.accepted {
            None => StoredSecret::Encrypted { key: self.own.id, bytes: under(&self.own) },
            Some(accepted) => StoredSecret::Twice([&self.own, accepted].map(|key| (key.id, under(key)))),
        }
    }

    pub(crate) fn decrypt(&self, space: &Name, stored: &StoredSecret) -> Result<Secret> {
        match stored {
            StoredSecret::Plain(secret) => Ok(secret.clone()),
            StoredSecret::Encrypted { key, bytes } => self.open(space, *key, bytes),
            StoredSecret::Twice([first, second]) => match self.open(space, first.0, &first.1) {
                Err(Problem::NoKey(_)) => self.open(space, second.0, &second.1),
                opened => opened,
            },
        }
    }

    fn open(&self, space: &Name, id: KeyId, bytes: &[u8]) -> Result<Secret> {
        let mut keys = [&self.own].into_iter().chain(&self.accepted).chain(&self.old);
        let key = keys.find(|key| key.id == id).ok_or(Problem::NoKey(id))?;
        let text =
            key.cipher().decrypt([space.as_bytes()], bytes).ok().and_then(|it| String::from_utf8(it).ok());
        text.map(Secret).ok_or(Problem::Malformed("secret"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_opens_only_whole_with_its_key_and_in_its_space() {
        let (a, b, secret) = (Name::new("a").unwrap(), Name::new("b").unwrap(), Secret("hunter2".into()));
        let mut stored = Keyring::new(b"first", None).encrypt(&a, &secret);
        let keys = Keyring::new(b"second", Some(b"first"));
        assert_eq!(keys.decrypt(&a, &stored).unwrap(), secret);
        assert!(matches!(Keyring::new(b"second", None).decrypt(&a, &stored), Err(Problem::NoKey(_))));
        assert!(matches!(keys.decrypt(&b, &stored), Err(Problem::Malformed(_))));
        let StoredSecret::Encrypted { bytes, .. } = &mut stored else { panic!("it is in plain text") };
        bytes[20] ^= 1;
        assert!(matches!(keys.decrypt(&a, &stored), Err(Problem::Malformed(_))));
    }
}
