//! Writing a space from a backup.
//!
//! Until its last step the space has only a stand-in for a header, which makes it refuse all else. So an effect for
//! it waits at its source, and a restore that was cut short leaves nothing half in use.

use tidewell_model::backup::{RestoreStep, StoredRow};
use tidewell_model::storage::Table;
use tidewell_model::{ErrorCode, Name};

use super::rollback::LEAP;
use super::{Cache, Edit};
use crate::format::rows::{PERIODS, SECRETS, SIZE};
use crate::format::{Header, Secrets, Span, decode, name_in, tables_of};
use crate::problem::{Problem, Result};

fn refusal(space: &Name, reason: &str) -> Problem {
    Problem::refused(ErrorCode::BadRequest, format!("the space {space:?} {reason}"))
}

impl Edit<'_> {
    pub fn restore(&mut self, backup: u64, step: RestoreStep) -> Result<()> {
        let is_begun = self.header.restoring == Some(backup);
        let is_vacant = is_begun || self.header == Header::default();
        match step {
            RestoreStep::ReplaceSecrets(rows) => self.replace_secrets(&rows),
            RestoreStep::Check(_) | RestoreStep::Begin if !is_vacant => {
                Err(refusal(self.space(), "is not empty, and a backup goes only into an empty cluster"))
            }
            RestoreStep::Check(header) => match self.saved_header(&header)?.secrets {
                Secrets::AllUnder(key) if !self.setting.keyring.has(key) => Err(refusal(
                    self.space(),
                    "has secrets that only the secret of the backup's cluster opens; give the nodes that one, as \
                     their own or with --old-secret-file",
                )),
                _ => Ok(()),
            },
            RestoreStep::Begin => {
                self.header.restoring = Some(backup);
                Ok(())
            }
            RestoreStep::Write(rows) if is_begun => {
                rows.iter().for_each(|row| self.restore_row(row));
                Ok(())
            }
            RestoreStep::Open(header) if is_begun => self.open(self.saved_header(&header)?),
            // A repeat.
            RestoreStep::Open(_) if !is_vacant && self.header.restoring.is_none() => Ok(()),
            RestoreStep::Write(_) | RestoreStep::Open(_) => {
                Err(refusal(self.space(), "is not being restored from this backup"))
            }
        }
    }

    fn saved_header(&self, bytes: &[u8]) -> Result<Header> {
        decode(bytes).ok_or_else(|| refusal(self.space(), "has a header that this version cannot read"))
    }

    fn restore_row(&mut self, StoredRow { table, key, value }: &StoredRow) {
        let table = match *table {
            // Periods go by the old shard's age clock, so their rows begin their retention anew. A key may be from
            // up to one retention in the future.
            Table::Period(old) => {
                let period = self.enter_period(self.setting.retention);
                Table::Period(tables_of(period)[usize::from(u32::from(old) % 2 == 1)])
            }
            // These are written anew along the way.
            Table::Spaces | Table::Control => return,
            _ if PERIODS.own_key(*table, key).or(SIZE.own_key(*table, key)).is_some() => return,
            table => table,
        };
        self.writes.push_encoded(table, [self.stored.prefix.bytes(), key], value);
    }

    fn open(&mut self, saved: Header) -> Result<()> {
        // Clients may hold versions that the old cluster gave out after the backup.
        let seq = if saved.seq == 0 { 0 } else { saved.seq.saturating_add(LEAP) };
        self.header = Header { seq, periods: self.header.periods, ..saved };
        *self.cache = Cache::default();
        self.revoke()
    }

    fn replace_secrets(&mut self, rows: &[StoredRow]) -> Result<()> {
        self.header.check_is_open(self.space())?;
        let mut names = Vec::new();
        self.stored.scan(&SECRETS, &Span::all(), |key, _| {
            names.extend(name_in(key));
            Ok(true)
        })?;
        names.iter().try_for_each(|name| self.set_secret(name, None).map(drop))?;
        for row in rows {
            let name = SECRETS.own_key(row.table, &row.key).and_then(name_in).ok_or(SECRETS.malformed())?;
            let secret = (self.setting.keyring.decrypt(self.space(), &SECRETS.decode(&row.value)?))
                .map_err(|problem| Problem::refused(ErrorCode::BadRequest, problem.into_error().message))?;
            self.set_secret(&name, Some(&secret))?;
        }
        Ok(())
    }
}
