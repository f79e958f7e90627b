//! The digests and HMAC of `crypto.subtle`, on `ring`.
//!
//! Data comes in chunks, so that no call is long and the run can be paused or ended between two.

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::{digest, hmac};

use super::Refusal;
use super::text::{bytes, flag};
use crate::value::{Arguments, Reply};

enum State {
    Plain(Box<digest::Context>),
    Keyed(Box<hmac::Context>),
}

/// The one that has more chunks to come.
#[derive(Default)]
pub struct Hasher(Option<State>);

impl Hasher {
    pub fn is_idle(&self) -> bool {
        self.0.is_none()
    }

    /// Takes a hash's name, perhaps a key, a chunk, and whether more follow. The last is answered with the result.
    pub fn add(&mut self, args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let begun = self.0.take();
        let algorithm = match &*args.string("a hash")? {
            "SHA-1" => hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY,
            "SHA-256" => hmac::HMAC_SHA256,
            "SHA-384" => hmac::HMAC_SHA384,
            "SHA-512" => hmac::HMAC_SHA512,
            _ => return Err(Refusal::Misuse("there is no such hash".into())),
        };
        let (key, chunk, goes_on) = (args.optional(bytes)?, bytes(args)?, flag(args));
        let mut state = begun.unwrap_or_else(|| match key {
            Some(key) => State::Keyed(hmac::Context::with_key(&hmac::Key::new(algorithm, &key)).into()),
            None => State::Plain(digest::Context::new(algorithm.digest_algorithm()).into()),
        });
        match &mut state {
            State::Plain(context) => context.update(&chunk),
            State::Keyed(context) => context.update(&chunk),
        }
        match state {
            _ if goes_on => self.0 = Some(state),
            State::Plain(context) => reply.string(&BASE64_STANDARD.encode(context.finish())),
            State::Keyed(context) => reply.string(&BASE64_STANDARD.encode(context.sign())),
        }
        Ok(())
    }
}
