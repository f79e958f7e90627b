//! A space's secrets, and the record of the values that each request has carried.
//!
//! A server may answer one attempt with what it got in another, and by then the secret may have been
//! replaced and the shard have another leader. So a value is recorded in the write that starts the first
//! attempt to carry it, and kept for as long as the request.

use serde::Serialize;
use tidewell_model::outbox::HttpRequest;
use tidewell_model::request::Secret;
use tidewell_model::{ErrorCode, Name, Seq};

use crate::format::rows::{CARRIED, FINGERPRINT_KEYS, SECRETS, StoredSecret};
use crate::format::{Family, Row, Secrets, Span, decode};
use crate::keyring::KeyId;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// Bounds the record, and the work of redacting. It is more than an hour's attempts.
const MAX_CARRIED: usize = 128;
const MAX_CARRIED_BYTES: usize = 128 << 10;

pub enum Reencryption {
    Done,
    Unfinished,
    /// Done, but for values under a key that this node does not have.
    Lacks(KeyId),
}

pub(super) fn has_secret(request: &HttpRequest) -> bool {
    request.carried_secrets().next().is_some()
}

impl<P> Edit<'_, P> {
    pub(in crate::rules) fn decrypt(&self, stored: &StoredSecret) -> Result<Secret> {
        self.setting.keyring.decrypt(self.space(), stored)
    }

    pub(super) fn secret(&self, name: &Name) -> Result<Secret> {
        let secret = self.stored.secret(name, self.setting.keyring, self.setting.rollouts)?;
        secret.ok_or_else(|| Problem::not_found(format!("the space has no secret {name:?}")))
    }

    /// The record may name a missing key although the secrets have been set anew. No answer could then be shown.
    fn carried(&self, seq: Seq) -> Result<Option<Vec<Secret>>> {
        let decrypt = |stored| match self.decrypt(stored) {
            Err(problem @ Problem::NoKey(_)) => Err(Problem::Refused(problem.into_error())),
            secret => secret,
        };
        let stored = self.stored.get(&CARRIED, &seq)?;
        stored.as_ref().map(|all| all.iter().map(decrypt).collect()).transpose()
    }

    /// Fails if the record is lost, since no answer can then be shown.
    pub(super) fn has_carried_only(&self, seq: Seq, request: &HttpRequest, these: &[Secret]) -> Result<bool> {
        if !has_secret(request) {
            return Ok(true);
        }
        Ok(self.carried(seq)?.ok_or_else(|| CARRIED.malformed())?.iter().all(|it| these.contains(it)))
    }
}

impl Edit<'_, part::Secrets> {
    pub fn set_secret(&mut self, name: &Name, value: Option<&Secret>) -> Result<Seq> {
        match value {
            Some(value) => {
                value.check_size().map_err(Problem::Refused)?;
                self.quota().check_room()?;
                let stored = self.encrypt(value);
                self.put(&SECRETS, name, &stored);
            }
            None => self.delete(&SECRETS, name),
        }
        Ok(self.next_seq())
    }

    /// For a row that is about to be written.
    pub(in crate::rules) fn encrypt(&mut self, secret: &Secret) -> StoredSecret {
        let current = self.setting.keyring.current();
        let is_mixed = self.header.cold.setup.secrets.need_reencryption(current);
        *self.header.secrets_mut() = if is_mixed { Secrets::Unknown } else { Secrets::AllUnder(current) };
        self.setting.keyring.encrypt(self.space(), secret)
    }

    /// Returns the whole record.
    pub(in crate::rules) fn record_carried(&mut self, seq: Seq, secrets: Vec<Secret>) -> Result<Vec<Secret>> {
        if secrets.is_empty() {
            return Ok(secrets);
        }
        let mut carried = self.carried(seq)?.unwrap_or_default();
        let known = carried.len();
        for secret in secrets {
            if carried.contains(&secret) {
                continue;
            }
            let bytes: usize = carried.iter().chain([&secret]).map(|secret| secret.0.len()).sum();
            if carried.len() == MAX_CARRIED || bytes > MAX_CARRIED_BYTES {
                let message = format!(
                    "a request's attempts carry at most {MAX_CARRIED} values of secrets, of {MAX_CARRIED_BYTES} bytes in all"
                );
                return Err(Problem::refused(ErrorCode::LimitExceeded, message));
            }
            carried.push(secret);
        }
        if carried.len() > known {
            let stored = carried.iter().map(|secret| self.encrypt(secret)).collect();
            self.put(&CARRIED, &seq, &stored);
        }
        Ok(carried)
    }

    /// `request` is `None` if it cannot be read.
    pub(in crate::rules) fn forget_carried(&mut self, seq: Seq, request: Option<&HttpRequest>) {
        if request.is_none_or(has_secret) {
            self.delete(&CARRIED, &seq);
        }
    }

    /// Rewrites about `budget` bytes of the rows that are not under the current key.
    pub fn reencrypt_secrets(&mut self, mut budget: usize) -> Result<Reencryption> {
        let mut lacking = None;
        let secrets = self.reencrypt(&SECRETS, std::slice::from_mut, &mut budget, &mut lacking)?;
        let records = self.reencrypt(&CARRIED, |row| row, &mut budget, &mut lacking)?;
        // Nothing waits for these, so one that cannot be opened is no lack.
        let mut keys = self.reencrypt(&FINGERPRINT_KEYS, |row| row, &mut budget, &mut None)?;
        // Format 2 stored keyed hashes without their key.
        if keys == 0 && self.header.may_have_fingerprints() {
            self.keys().keep_fingerprint_keys()?;
            keys = 1;
        }
        let (secrets, progress) = match lacking {
            _ if budget == 0 => (Secrets::Unknown, Reencryption::Unfinished),
            Some(key) => (Secrets::Unknown, Reencryption::Lacks(key)),
            None if secrets + records + keys == 0 => (Secrets::None, Reencryption::Done),
            None => (Secrets::AllUnder(self.setting.keyring.current()), Reencryption::Done),
        };
        *self.header.secrets_mut() = secrets;
        Ok(progress)
    }

    /// Returns how many rows it has seen. A malformed one is left as it is.
    fn reencrypt<K, R: Row + Serialize, O>(
        &mut self,
        family: &Family<K, R, O>,
        values_of: fn(&mut R) -> &mut [StoredSecret],
        budget: &mut usize,
        lacking: &mut Option<KeyId>,
    ) -> Result<usize> {
        let (stored, mut seen) = (self.stored, 0);
        stored.scan(family, &Span::all(), |key, bytes| {
            seen += 1;
            let Some(mut row) = decode::<R>(bytes) else { return Ok(true) };
            let mut has_changed = false;
            for value in values_of(&mut row) {
                if self.setting.keyring.is_current(value) {
                    continue;
                }
                match self.decrypt(value) {
                    Ok(secret) => (*value, has_changed) = (self.encrypt(&secret), true),
                    Err(Problem::NoKey(key)) => *lacking = Some(key),
                    Err(_) => {}
                }
            }
            if has_changed {
                self.put_foreign(family, key, &row);
                *budget = budget.saturating_sub(key.len() + bytes.len());
            }
            Ok(*budget > 0)
        })?;
        Ok(seen)
    }
}
