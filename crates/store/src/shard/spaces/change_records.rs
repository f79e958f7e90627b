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
    /// Once it is needed.
    compressor: Option<Box<Compressor>>,
    /// It keeps its memory.
    records: Vec<u8>,
}

impl Recorder {
    pub fn new(settings: &Settings) -> Self {
        let prefixes = settings.all().map(|(_, it): (_, ChangeFeed)| it.prefix).collect();
        Self { terms: Terms::of(settings), prefixes, ..Self::default() }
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
