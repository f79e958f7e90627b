//! A leader logs what its node learns of [stamps that may be early](EarlyStamps), so that all later leaders allow for it.

use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::version::SEVENTH;
use tidewell_model::{Now, SpaceHash, UnixMs, mark};

use crate::Context;
use crate::format::early_stamps::{EarlySpan, EarlyStamps};
use crate::format::{decode, encode_at};
use crate::shard::Shard;

/// Each lane has a row of its own, behind the change log's.
fn key(first: SpaceHash, lane: u16) -> Vec<u8> {
    [&first.to_be_bytes()[..], &[0], &[u8::MAX; 6], b"early", &lane.to_be_bytes()].concat()
}

/// All of the lanes'.
pub(in crate::shard) fn saved(view: &dyn View, first: SpaceHash) -> Result<EarlyStamps, ReadError> {
    let (start, end, mut all) = (&key(first, 0), &key(first, u16::MAX), Some(EarlyStamps::default()));
    view.scan(Scan { table: Table::Data, start, end: Some(end), reverse: false }, &mut |_, row| {
        all = all.take().zip(decode(row)).map(|(all, row)| all.and(row));
        true
    })?;
    all.ok_or_else(|| ReadError("the row with a shard's early stamps is malformed".into()))
}

impl Shard {
    /// No former leader has made a later stamp that was too early. Either clock may be wrong.
    pub(in crate::shard) fn led_since(&self, now: Now) -> UnixMs {
        let (wall, mono) = self.opened_at;
        wall.max(now.wall.saturating_sub(now.mono.saturating_sub(mono)))
    }

    pub(in crate::shard) fn log_early_stamps(&mut self, context: &mut Context<'_>) {
        let shortfalls = context.now.shortfalls;
        if self.version < SEVENTH || shortfalls == self.standing.logged_shortfalls {
            return;
        }
        self.standing.logged_shortfalls = shortfalls;
        let mut has_news = false;
        for (from, until, by) in shortfalls.spans(self.led_since(context.now)) {
            has_news |= self.standing.early_stamps.add(EarlySpan { from, until, by });
        }
        if has_news {
            mark!("a leader logs that stamps may be early");
            for &first in self.standing.split_points.iter().chain([&self.range.first]) {
                self.save_early_stamps(context, first);
            }
        }
    }

    /// For the shard that begins at `first`, or will once it has split off.
    pub(super) fn save_early_stamps(&self, context: &mut Context<'_>, first: SpaceHash) {
        if !self.standing.early_stamps.is_empty() {
            let mut row = Vec::new();
            encode_at(self.version, &mut row, &self.standing.early_stamps);
            context.txn.put(Table::Data, &key(first, self.config.lane.index as u16), &row);
        }
    }
}
