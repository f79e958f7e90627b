//! Clients' direct writes.

use tidewell_model::feed::Change;
use tidewell_model::load::Versioned;
use tidewell_model::request::{Commit, Expect};
use tidewell_model::wave::DerivedValue;
use tidewell_model::{ApiError, Cause, DocId, ErrorCode, Json, Seq};

use super::guarded::miss;
use super::triggers::Firings;
use crate::format::rows::{DOCS, values_of};
use crate::problem::{Problem, Result};
use crate::rules::events::idempotency::Claim;
use crate::rules::{Edit, Growth};

/// About what a kept seq takes.
pub(super) const KEY_ROW_BYTES: i64 = 64;

impl Edit<'_> {
    /// The inner error is a mismatch. It is remembered under the key like a success, so that a late
    /// copy of the request cannot commit after its client has been told that it did not.
    pub fn commit(
        &mut self,
        commit: Commit,
        new_claim: &mut Option<Claim>,
    ) -> Result<std::result::Result<Seq, ApiError>> {
        let claim = Claim::of_commit(&commit);
        let Commit { expect, writes, user, key, skips_triggers } = commit;
        if let Some(seq) = self.earlier_answer(claim.as_ref())? {
            return Ok(Ok(seq));
        }
        new_claim.clone_from(&claim);
        for id in expect.iter().map(|(id, _)| id).chain(writes.iter().map(|(id, _)| id)) {
            DocId::writable(id).map_err(Problem::Refused)?;
        }
        if let Some(message) = self.first_mismatch(&expect)? {
            self.remember_answer(claim, Err(message.clone()));
            return Ok(Err(ApiError::new(ErrorCode::VersionMismatch, message)));
        }
        if writes.is_empty() {
            self.remember_answer(claim, Ok(self.header.seq));
            return Ok(Ok(self.header.seq));
        }
        self.check_change_backlog()?;
        self.check_room_for_writes(&writes, claim.is_some())?;
        self.begin_change(skips_triggers)?;
        let seq = self.next_seq();
        let mut firings = if skips_triggers { Firings::default() } else { self.firings_of_commit(&writes)? };
        if self.defer_copies_without_room(&mut firings)? {
            self.check_room_for(Growth::Copies)?;
        }
        if writes.iter().any(|(_, value)| value.is_some()) {
            self.check_accounts_of(&mut firings)?;
        }
        self.check_backlogs_of(&firings, &user, key.as_ref())?;
        for (id, value) in &writes {
            self.write_value(id, value.clone().map(Ok), seq);
        }
        firings.attribute(|_| Some(Cause::NONE.by(Some(user.clone()))));
        self.record_change(
            Change { seq, docs: writes, programs: Vec::new(), skips_triggers, is_upgrade: false },
            false,
        );
        self.fire(firings)?;
        self.remember_answer(claim, Ok(seq));
        self.counters.direct_commits += 1;
        Ok(Ok(seq))
    }

    fn check_room_for_writes(&mut self, writes: &[(DocId, Option<Json>)], has_key: bool) -> Result<()> {
        if writes.iter().any(|(_, value)| value.is_some()) {
            return self.check_room();
        }
        let is_all_cost = has_key
            && self.is_short_of_room()?
            && writes.iter().all(|(id, _)| matches!(self.stored.get(&DOCS, id), Ok(None)));
        self.check_room_for(Growth::Answer(if is_all_cost { KEY_ROW_BYTES } else { 0 }))
    }

    fn first_mismatch(&self, expect: &[(DocId, Expect)]) -> Result<Option<String>> {
        for (id, expected) in expect {
            let version = self.stored.get(&DOCS, id)?.map_or(0, |doc| doc.version);
            if let Some(miss) = miss(*expected, version) {
                return Ok(Some(format!("the document {id:?} {miss}")));
            }
        }
        Ok(None)
    }

    /// Writes or deletes a document or a derived value.
    pub(in crate::rules) fn write_value(&mut self, id: &DocId, value: Option<DerivedValue>, version: Seq) {
        self.note_write(id, version);
        let doc = value.map(|value| Versioned { version, value });
        match &doc {
            Some(doc) => self.put(values_of(id), id, doc),
            None => self.delete(values_of(id), id),
        }
        if self.setting.is_watched {
            self.values.push((id.clone(), doc));
        }
    }
}
