//! A space's secrets, and the record of the values that each request has carried.
//!
//! A server may answer one attempt with what it got in another, and by then the secret may have been
//! replaced and the shard have another leader. So a value is recorded in the write that starts the first
//! attempt to carry it, and kept for as long as the request.

use tidewell_model::outbox::{HttpRequest, MaybeSecret};
use tidewell_model::request::Secret;
use tidewell_model::{ErrorCode, Name, Seq, limits};

use crate::format::rows::{CARRIED, SECRETS};
use crate::problem::{Problem, Result};
use crate::redaction::Redactor;
use crate::rules::Edit;

/// Bounds the record, and the work of redacting. It is more than an hour's attempts.
const MAX_CARRIED: usize = 128;

fn has_secret(request: &HttpRequest) -> bool {
    let mut parts = request.headers.iter().map(|(_, value)| value).chain([&request.url]);
    parts.any(|part| matches!(part, MaybeSecret::Secret(_)))
}

impl Edit<'_> {
    pub fn set_secret(&mut self, name: &Name, value: Option<&Secret>) -> Result<Seq> {
        match value {
            Some(Secret(text)) if text.len() > limits::SECRET_BYTES => {
                let message = format!("a secret has at most {} bytes", limits::SECRET_BYTES);
                return Err(Problem::refused(ErrorCode::LimitExceeded, message));
            }
            Some(value) => self.check_room().map(|()| self.put(&SECRETS, name, value))?,
            None => self.delete(&SECRETS, name),
        }
        Ok(self.next_seq())
    }

    pub(super) fn secret(&self, name: &Name) -> Result<Secret> {
        (self.stored.get(&SECRETS, name)?)
            .ok_or_else(|| Problem::not_found(format!("the space has no secret {name:?}")))
    }

    pub(super) fn record_carried(&mut self, seq: Seq, secrets: Vec<Secret>) -> Result<()> {
        if secrets.is_empty() {
            return Ok(());
        }
        let mut carried = self.stored.get(&CARRIED, &seq)?.unwrap_or_default();
        let known = carried.len();
        for secret in secrets {
            if carried.contains(&secret) {
                continue;
            }
            if carried.len() == MAX_CARRIED {
                let message = format!("a request's attempts carry at most {MAX_CARRIED} values of secrets");
                return Err(Problem::refused(ErrorCode::LimitExceeded, message));
            }
            carried.push(secret);
        }
        if carried.len() > known {
            self.put(&CARRIED, &seq, &carried);
        }
        Ok(())
    }

    /// Fails if the record is lost, since no answer can then be shown.
    pub(super) fn redactor(&self, seq: Seq, request: &HttpRequest) -> Result<Redactor> {
        if !has_secret(request) {
            return Ok(Redactor::new(&[]));
        }
        Ok(Redactor::new(&self.stored.get(&CARRIED, &seq)?.ok_or_else(|| CARRIED.malformed())?))
    }

    /// `request` is `None` if it cannot be read.
    pub(super) fn forget_carried(&mut self, seq: Seq, request: Option<&HttpRequest>) {
        if request.is_none_or(has_secret) {
            self.delete(&CARRIED, &seq);
        }
    }
}
