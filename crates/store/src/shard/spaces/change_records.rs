//! Making the records of a change log from what edits have done.

use tidewell_model::Name;
use tidewell_model::change_feed::records::{Doc, Kind, Subject, Writer};
use tidewell_model::change_feed::{ChangeFeed, Terms, covers};
use tidewell_model::compressor::Compressor;
use tidewell_model::era::SPACE_LEAP;
use tidewell_model::settings::Settings;
use tidewell_model::storage::Txn;
use tidewell_model::{Seq, Text};

use crate::format::Header;
use crate::rules::LoggedWrite;
use crate::shard::Shard;

const KEPT_BYTES: usize = 32 << 10;

#[derive(Debug, Default)]
pub(in crate::shard) struct Recorder {
    terms: Terms,
    /// Of the change feeds.
    prefixes: Vec<Text>,
    /// The log has a row that follows all commits which were made under other prefixes, as far as this lane can tell.
    has_mark: bool,
    /// Once it is needed.
    compressor: Option<Box<Compressor>>,
    /// It keeps its memory.
    records: Vec<u8>,
}

impl Recorder {
    pub fn take_settings(&mut self, settings: &Settings) {
        let prefixes = Vec::from_iter(settings.all().map(|(_, it): (_, ChangeFeed)| it.prefix));
        let has_mark = self.has_mark && prefixes.iter().all(|it| self.prefixes.contains(it));
        *self = Self { terms: Terms::of(settings), prefixes, has_mark, ..Self::default() };
    }

    pub fn lacks_a_mark(&self) -> bool {
        !self.has_mark && !self.prefixes.is_empty()
    }

    /// Before a consumer reads any state. That has commits which no row tells of, and only the loss of a later row can show
    /// that they have been rolled back. No change feed covers this record's space.
    pub fn mark(&mut self, txn: &mut dyn Txn) {
        let mut record = Vec::new();
        Writer::new(&mut record, Subject { kind: Kind::Commit, space: ".", tenant: 0, seq: 0 }).finish();
        txn.annex(&record);
        self.has_mark = true;
    }

    pub fn covers(&self, space: &Name) -> bool {
        self.prefixes.iter().any(|prefix| covers(prefix, space))
    }

    /// Must follow the edit's own writes, with no cut between. Returns how many bytes it has added.
    pub fn record(
        &mut self,
        txn: &mut dyn Txn,
        space: &Name,
        (before, after): (&Header, &Header),
        writes: &[LoggedWrite],
    ) -> usize {
        if !self.covers(space) {
            return 0;
        }
        let subject = |kind, seq: Seq| Subject { kind, space, tenant: after.written_tenant(), seq };
        // A restore's own commits are no history of the space. Consumers read its state once it is open again.
        if after.cold.life.restoring.is_none() {
            let compressor = self.compressor.get_or_insert_default();
            for commit in writes.chunk_by(|one, next| one.seq == next.seq) {
                let mut writer = Writer::new(&mut self.records, subject(Kind::Commit, commit[0].seq));
                for LoggedWrite { id, value, user, .. } in commit {
                    let doc = Doc::new(id, user.as_deref(), value.as_ref().map(|it| it.as_bytes()));
                    writer.add(doc.compressed(compressor));
                }
                writer.finish();
            }
            compressor.shrink_to(KEPT_BYTES);
        }
        if after.is_erasing() && !before.is_erasing() {
            Writer::new(&mut self.records, subject(Kind::Reset, after.seq)).finish();
        } else if before.cold.life.restoring.is_some() && after.cold.life.restoring.is_none() {
            Writer::new(&mut self.records, subject(Kind::Restored, after.seq)).finish();
        } else if after.seq.saturating_sub(before.seq) >= SPACE_LEAP && self.records.is_empty() {
            // State is given with its seq. Were this leap lost with no row, the next could be shorter, and that seq would fall.
            Writer::new(&mut self.records, subject(Kind::Commit, after.seq)).finish();
        }
        let bytes = self.records.len();
        if bytes > 0 {
            txn.annex(&self.records);
            self.records.clear();
            self.records.shrink_to(KEPT_BYTES);
        }
        bytes
    }
}

impl Shard {
    /// Those under which it makes records.
    pub fn change_log_terms(&self) -> Terms {
        self.recorder.terms
    }
}
