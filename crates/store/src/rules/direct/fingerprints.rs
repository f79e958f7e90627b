//! Telling a repeat of a guarded write from another write under the same idempotency key.
//!
//! The hash of a secret's value is keyed, so that a store's disk alone cannot test guesses at it. Format 2 keyed
//! all of them. Those keys derive from the cluster's secret, so a space keeps them, encrypted as its secrets are.

use serde::Serialize;
use tidewell_model::request::{CodeRef, Expect, Request, Secret};
use tidewell_model::{Json, Text};
use xxhash_rust::xxh3::xxh3_64;

use crate::format::rows::{FINGERPRINT_KEYS, StoredSecret};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;
use crate::rules::events::idempotency::KeyClaim;

/// What the client asked for, whatever the compiler has made of it. Stored hashes are of this very text.
fn as_given(write: &Request, expect: Option<Expect>) -> Json {
    fn text(given: impl Serialize, expect: Option<Expect>) -> Json {
        Json::of(&(given, expect))
    }
    match write {
        Request::Deploy { program, code, config, accept_from, annotation, bounds } => {
            let (source, hash) = match code {
                Some(CodeRef::New(code)) => (Some(&code.source), None),
                Some(CodeRef::Stored(hash)) => (None, Some(hash.to_string())),
                Some(CodeRef::Previous) => (None, Some("previous".to_owned())),
                None => (None, None),
            };
            let config = config.as_ref().map(Json::to_string);
            let given = ("deploy", program, source, hash, config, accept_from, annotation);
            // As lists, since JSON would not tell a value that is left out from one that is taken away.
            let bounds_given = (bounds.can.as_slice(), bounds.cpu_ms.as_slice(), bounds.is_paused);
            if bounds.is_empty() { text(given, expect) } else { text((given, bounds_given), expect) }
        }
        Request::DeployAll { deploys, .. } => {
            // Many programs may share one source.
            let each = deploys.iter().map(|(deploy, expect)| xxh3_64(as_given(deploy, *expect).as_bytes()));
            text(("deploy all", Vec::from_iter(each)), expect)
        }
        Request::Upgrade { from, to } => text(("upgrade", from.to_string(), &to.source), expect),
        Request::RemoveProgram(name) => text(("remove", name), expect),
        Request::SetSecret { name, value } => text(("secret", name, value), expect),
        Request::RetryFailure(id) | Request::ForceRetry(id) => text(("retry", id.to_string()), expect),
        Request::DismissFailure(id) | Request::ForceDismissal(id) => {
            text(("dismiss", id.to_string()), expect)
        }
        Request::ClearFailures(step) => text(("clear failures", step), expect),
        Request::CancelTimer(due, number) => text(("cancel timer", due, number), expect),
        Request::CancelRequest(id) => text(("cancel request", id.to_string()), expect),
        // It takes no guard, and is refused.
        _ => text((), expect),
    }
}

fn keyed(key: &blake3::Hash, bytes: &[u8]) -> u64 {
    u64::from_le_bytes(
        *blake3::keyed_hash(key.as_bytes(), bytes).as_bytes().first_chunk().expect("it has 32"),
    )
}

impl Edit<'_, part::Keys> {
    pub(in crate::rules) fn claim_of(
        &mut self,
        (user, key): (&Text, &Text),
        write: &Request,
        expect: Option<Expect>,
    ) -> Result<KeyClaim> {
        let given = as_given(write, expect);
        let fingerprint = if matches!(write, Request::SetSecret { value: Some(_), .. }) {
            self.keep_fingerprint_keys()?;
            keyed(&self.setting.keyring.fingerprint_keys()[0], given.as_bytes())
        } else {
            xxh3_64(given.as_bytes())
        };
        let mut claim = KeyClaim::with_fingerprint(user, key, fingerprint);
        if let Some(earlier) = self.earlier_use(&claim)?.filter(|it| it.fingerprint != fingerprint)
            && self.is_keyed_hash(earlier.fingerprint, given.as_bytes())?
        {
            claim.fingerprint = earlier.fingerprint;
        }
        Ok(claim)
    }

    /// Under the cluster's secret, and under all that the space has known it to have.
    pub fn keyed_hashes(&mut self, secret: &Secret) -> Result<(u64, Vec<u64>)> {
        self.keep_fingerprint_keys()?;
        let hash = |key: &blake3::Hash| keyed(key, secret.0.as_bytes());
        let former = self.kept_fingerprint_keys()?.1.iter().map(hash).collect();
        Ok((hash(&self.setting.keyring.fingerprint_keys()[0]), former))
    }

    /// Whether it is that of `bytes`, under any secret that the cluster has had.
    pub(in crate::rules) fn is_keyed_hash(&mut self, hash: u64, bytes: &[u8]) -> Result<bool> {
        let mut keys = self.kept_fingerprint_keys()?.1;
        keys.extend(self.setting.keyring.fingerprint_keys());
        Ok(keys.iter().any(|key| keyed(key, bytes) == hash))
    }

    /// Adds the keyring's to those that the space keeps.
    pub(in crate::rules) fn keep_fingerprint_keys(&mut self) -> Result<()> {
        let (mut row, kept) = self.kept_fingerprint_keys()?;
        let mut new = self.setting.keyring.fingerprint_keys();
        new.retain(|key| !kept.contains(key));
        if !new.is_empty() {
            row.extend(new.iter().map(|key| self.secrets().encrypt(&Secret(key.to_string()))));
            self.put(&FINGERPRINT_KEYS, &(), &row);
        }
        Ok(())
    }

    /// The row, and those of its keys that this node can open.
    fn kept_fingerprint_keys(&mut self) -> Result<(Vec<StoredSecret>, Vec<blake3::Hash>)> {
        let row = absent_if_malformed(self.get(&FINGERPRINT_KEYS, &()))?.unwrap_or_default();
        let keys = row.iter().filter_map(|stored| self.decrypt(stored).ok()?.0.parse().ok()).collect();
        Ok((row, keys))
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::bounds::{BoundsChange, Can, CpuMs};

    use super::*;

    /// It names variants and fields, so even a new name would make a repeat look like another request.
    #[test]
    fn the_text_that_is_hashed_is_that_of_earlier_releases() {
        let rights = ["read:r", "write:w", "send:a/p/s", "secret:s", "request:a.test:1", "schedule", "hooks"];
        let (can, cpu_ms) = (Some(Can::parse(&rights).ok()), Some(CpuMs::new(50.0).ok()));
        let deploy = Request::Deploy {
            program: "p".parse().unwrap(),
            code: Some(CodeRef::Previous),
            config: Some(Json::NULL),
            accept_from: Some(vec!["a".into()]),
            annotation: Some("note".into()),
            bounds: BoundsChange { can, cpu_ms, is_paused: Some(true), ..BoundsChange::default() },
        };
        let expected = concat!(
            r#"[[["deploy","p",null,"previous","null",["a"],"note"],[[[{"Read":"r"},{"Write":"w"},"#,
            r#"{"Send":{"space":"a","program":"p","stream":"s"}},{"Secret":"s"},"#,
            r#"{"Request":{"host":"a.test","port":1}},"Schedule","Hooks"]],[50],true]],{"Version":3}]"#,
        );
        assert_eq!(as_given(&deploy, Some(Expect::Version(3))).to_string(), expected);
        let secret = Request::SetSecret { name: "s".parse().unwrap(), value: Some(Secret("v".into())) };
        assert_eq!(as_given(&secret, Some(Expect::Present)).to_string(), r#"[["secret","s","v"],"Present"]"#);
    }
}
