//! Clients' direct writes.

use tidewell_model::feed::Change;
use tidewell_model::request::Commit;
use tidewell_model::{ApiError, Cause, DocId, ErrorCode, Json, Seq};

use super::triggers::Firings;
use crate::format::rows::DOCS;
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::events::idempotency::KeyClaim;
use crate::rules::{Edit, Growth};

/// About what a kept seq takes.
pub(super) const KEY_ROW_BYTES: i64 = 64;

impl Edit<'_, part::Commits> {
    /// The inner error is a mismatch. It is remembered under the key like a success, so that a late
    /// copy of the request cannot commit after its client has been told that it did not. `versions` are those
    /// of its first expectations.
    pub fn commit(
        &mut self,
        commit: Commit,
        versions: &[Seq],
        new_claim: &mut Option<KeyClaim>,
    ) -> Result<std::result::Result<Seq, ApiError>> {
        let claim = KeyClaim::of_commit(&commit);
        if let Some(seq) = self.keys().earlier_answer(claim.as_ref())? {
            return Ok(Ok(seq));
        }
        new_claim.clone_from(&claim);
        for id in commit.expect.iter().map(|(id, _)| id).chain(commit.writes.iter().map(|(id, _)| id)) {
            DocId::writable(id).map_err(Problem::Refused)?;
        }
        if let Some(message) = self.first_mismatch(&commit, versions)? {
            self.keys().remember_answer(claim, Err(message.clone()));
            return Ok(Err(ApiError::new(ErrorCode::VersionMismatch, message)));
        }
        let Commit { writes, user, key, skips_triggers, .. } = commit;
        if writes.is_empty() {
            let seq = self.header.seq;
            self.keys().remember_answer(claim, Ok(seq));
            return Ok(Ok(seq));
        }
        self.check_change_backlog()?;
        self.check_room_for_writes(&writes, claim.is_some())?;
        self.followed().begin_change(skips_triggers)?;
        let seq = self.next_seq();
        let mut firings =
            if skips_triggers { Firings::default() } else { self.triggers().firings_of_commit(&writes)? };
        if self.triggers().defer_copies_without_room(&mut firings)? {
            self.quota().check_room_for(Growth::Copies)?;
        }
        let only_deletes = writes.iter().all(|(_, value)| value.is_none());
        self.triggers().check_backlogs_of(&mut firings, only_deletes, (&user, key.as_ref()))?;
        for (id, value) in &writes {
            self.values().write_document(id, value, seq, || Some(user.clone()));
        }
        firings.attribute(|_| Some(Cause::NONE.by(Some(user.clone()))));
        self.changes().record_change(
            Change { seq, docs: writes, programs: Vec::new(), skips_triggers, is_upgrade: false },
            false,
            false,
        );
        self.triggers().fire(&mut firings)?;
        self.keys().remember_answer(claim, Ok(seq));
        self.counters.direct_commits += 1;
        Ok(Ok(seq))
    }

    fn check_room_for_writes(&mut self, writes: &[(DocId, Option<Json>)], has_key: bool) -> Result<()> {
        if writes.iter().any(|(_, value)| value.is_some()) {
            return self.quota().check_room();
        }
        let is_all_cost = has_key
            && self.quota().is_short_of_room()?
            && writes.iter().all(|(id, _)| matches!(self.stored.get(&DOCS, id), Ok(None)));
        self.quota().check_room_for(Growth::Answer(if is_all_cost { KEY_ROW_BYTES } else { 0 }))
    }
}
