//! Writing a space from a backup.
//!
//! Until its last step the space has only a stand-in for a header, which makes it refuse all else. So an effect for
//! it waits at its source, and a restore that was cut short leaves nothing half in use.

use tidewell_model::backup::{RestoreStep, Restoring, StoredRow, found};
use tidewell_model::storage::Table;
use tidewell_model::{ErrorCode, Millis, Name, Seq, Text};

use super::events::idempotency::KeyClaim;
use super::{Edit, Progress};
use crate::format::contents::secrets_in;
use crate::format::rows::{
    DOCS, FAULTS, HOOK_KEY_AGES, HOOK_KEYS, PERIODS, PROGRAMS, RECEIPTS, SIZE, STAMPED_KEYS,
};
use crate::format::{ColdParts, Deletion, ExpiryPart, Family, Header, Span, decode, decode_start, tables_of};
use crate::part;
use crate::problem::{Problem, Result};

const HAS_SETTINGS: &str =
    "the cluster has had releases, feeds or issuers of its own, and a backup goes only into an empty cluster";

pub(super) fn refusal(space: &Name, reason: &str) -> Problem {
    Problem::refused(ErrorCode::BadRequest, format!("{} {reason}", tidewell_model::backup::in_words(space)))
}

/// The key under which a step is remembered, so that a late copy of it does nothing.
pub(super) fn claim_of(run: u64, step: &str) -> KeyClaim {
    KeyClaim::bare(&format!("restore {run} {step}").into())
}

impl<P> Edit<'_, P> {
    pub(super) fn has_any<K, R, O>(&self, family: &Family<K, R, O>) -> Result<bool> {
        let mut has_any = false;
        self.stored.scan(family, &Span::all(), |_, _| {
            has_any = true;
            Ok(false)
        })?;
        Ok(has_any)
    }
}

impl Edit<'_, part::Restore> {
    /// See [`Self::put_back`] for the answer.
    pub fn take_step(
        &mut self,
        backup: u64,
        step: RestoreStep,
        progress: &mut Progress,
    ) -> Result<Option<Text>> {
        let is_sealed = self.header.cold.life.restoring == Some(Restoring::Sealed(backup));
        let is_begun = is_sealed || self.header.cold.life.restoring == Some(Restoring::Begun(backup));
        // A name that has only keys looks blank even once it is open.
        let opening = claim_of(backup, "whole");
        let was_opened = self.header.has_only_keys() && self.keys().earlier_answer(Some(&opening))?.is_some();
        let is_vacant = is_begun || self.header.is_blank() && !was_opened;
        let is_open = !is_vacant && !self.header.is_stand_in();
        let not_empty = |space: &Name| match space.is_library() {
            true => Problem::refused(ErrorCode::BadRequest, HAS_SETTINGS),
            false => refusal(space, "is not empty, and a backup goes only into an empty cluster"),
        };
        if let RestoreStep::Check(rows) | RestoreStep::Write(rows) = &step {
            rows.iter().try_for_each(|row| self.check_version(&row.value))?;
        }
        match step {
            RestoreStep::PutBack(step) => return self.put_back(backup, None, step, progress),
            RestoreStep::Planned(plan, step) => return self.put_back(backup, Some(plan), *step, progress),
            RestoreStep::Probe if is_begun => {
                let is_written = self.has_any(&DOCS)? || self.has_any(&PROGRAMS)?;
                return Ok(Some(if is_written { found::WRITTEN } else { found::BEGUN }.into()));
            }
            RestoreStep::Probe => return Ok(is_open.then(|| found::OPEN.into())),
            RestoreStep::Check(rows) => rows.iter().try_for_each(|row| match row.table {
                Table::Spaces if !is_vacant => Err(not_empty(self.space())),
                Table::Spaces => self.saved_header(&row.value).map(drop),
                _ => self.check_secrets(row),
            })?,
            RestoreStep::Begin if !is_vacant => return Err(not_empty(self.space())),
            RestoreStep::Begin => _ = self.header.restoring_mut().get_or_insert(Restoring::Begun(backup)),
            RestoreStep::Write(rows) if is_begun => {
                self.check_disk()?;
                for row in &rows {
                    match HOOK_KEYS.own_key(row.table, &row.key) {
                        Some(key) => self.posts().restore_hook_key(key, &row.value)?,
                        None => self.restore_row(row),
                    }
                }
            }
            RestoreStep::Seal if is_begun => *self.header.restoring_mut() = Some(Restoring::Sealed(backup)),
            RestoreStep::Open(header) if is_sealed => {
                self.open(self.saved_header(&header)?)?;
                if self.header.has_only_keys() {
                    self.keys().remember_answer(Some(opening), Ok(0));
                }
            }
            // A repeat.
            RestoreStep::Seal | RestoreStep::Open(_) if is_open => {}
            RestoreStep::Write(_) | RestoreStep::Seal | RestoreStep::Open(_) => {
                return Err(refusal(self.space(), "is not being restored from this backup"));
            }
        }
        Ok(None)
    }

    /// Retryable, since a compaction that has fallen behind the restore soon makes room.
    pub(super) fn check_disk(&self) -> Result<()> {
        match self.setting.lacks_disk {
            true => Err(Problem::overloaded("the disk of a store is nearly full")),
            false => Ok(()),
        }
    }

    /// A backup's rows are stored unread, and a node that is rolled back must be able to read them.
    fn check_version(&self, row: &[u8]) -> Result<()> {
        let version = self.setting.version;
        let Some(format) = row.first().filter(|&&format| format > version) else { return Ok(()) };
        let reason = format!(
            "was saved at version {format}, and this cluster has {version}: upgrade it, and run `tidewell cluster finalize`"
        );
        Err(refusal(self.space(), &reason))
    }

    fn check_secrets(&self, row: &StoredRow) -> Result<()> {
        let opened = secrets_in(row).and_then(|all| all.iter().try_for_each(|it| self.decrypt(it).map(drop)));
        opened.map_err(|problem| {
            let reason = match problem {
                Problem::NoKey(_) => {
                    "has secrets that only a secret of the backup's cluster opens; give the nodes that one, as \
                     their own or with --old-secret-file, or restore with --accept-lost-secrets"
                }
                _ => "has a secret that is malformed; --accept-lost-secrets restores all else",
            };
            refusal(self.space(), reason)
        })
    }

    pub(super) fn saved_header(&self, bytes: &[u8]) -> Result<Header> {
        self.check_version(bytes)?;
        decode(bytes).ok_or_else(|| refusal(self.space(), "has a header that this version cannot read"))
    }

    fn restore_row(&mut self, StoredRow { table, key, value }: &StoredRow) {
        let table = match *table {
            // Periods go by the old shard's age clock, so their rows begin their retention anew. A key may be from
            // up to one retention in the future.
            Table::Period(old) => {
                let delay = self.setting.retention;
                let period = self.expiry().enter_period(delay);
                Table::Period(tables_of(period)[usize::from(u32::from(old) % 2 == 1)])
            }
            // These are written anew along the way.
            Table::Spaces | Table::Control => return,
            _ if PERIODS.own_key(*table, key).or(SIZE.own_key(*table, key)).is_some() => return,
            _ if HOOK_KEY_AGES.own_key(*table, key).is_some() => return,
            // This cluster may be unable to end them.
            _ if FAULTS.own_key(*table, key).is_some() => return,
            table => table,
        };
        // So do the stamps of format 1.
        let is_stamped = STAMPED_KEYS.own_key(table, key).or(RECEIPTS.own_key(table, key)).is_some();
        let value =
            match decode_start::<Millis>(value).filter(|(stamp, _)| is_stamped && *stamp != Millis::MAX) {
                Some((_, rest)) => {
                    let stamp = self.setting.age.saturating_add(self.setting.retention);
                    &[&postcard::to_stdvec(&(value[0], stamp)).expect("numbers encode"), rest].concat()
                }
                None => &value[..],
            };
        self.write_encoded(table, key, value);
    }

    /// Clients may hold versions that were given out after the backup, by its cluster or by another restore of it.
    pub(super) fn leap_from(&self, saved: Seq) -> Seq {
        self.setting.era.leap(saved, self.setting.era, self.setting.leadership)
    }

    fn open(&mut self, mut saved: Header) -> Result<()> {
        // One that has had no write leaps with its first, like a space that the backup lacks.
        let (seq, era) =
            if saved.seq == 0 { Default::default() } else { (self.leap_from(saved.seq), self.setting.era) };
        saved.seq = seq;
        let ColdParts { life, expiry, setup, .. } = &mut *saved.cold;
        (life.era, life.inquired) = (era, life.inquired.map(|_| self.setting.era));
        // Its next tenant may have come and gone since the backup.
        if !life.is_in_use && seq > 0 && self.setting.restored_at > 0 {
            life.deletion.get_or_insert(Deletion::UNKNOWN);
        }
        if let Some(last) = life.deletion.as_mut().filter(|_| !life.is_in_use) {
            last.tokens_from = last.tokens_from.max(self.setting.restored_at);
        }
        // No reading of the old shard's age clock may stay.
        let (own, age) = (self.header.cold.expiry, self.setting.age);
        *expiry = ExpiryPart {
            periods: own.periods,
            oldest_stamp: expiry.oldest_stamp.map(|_| age),
            keys_forgotten: expiry.keys_forgotten.map(|(_, reach)| (age, reach)),
            notes: expiry.notes,
            marked_after: None,
            oldest_hook_key: own.oldest_hook_key,
        };
        setup.has_faults = false;
        *self.header.whole_mut() = saved;
        self.cache.clear();
        self.lease().revoke()
    }
}
