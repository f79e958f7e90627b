//! A store that gives up its state keeps its log and its groups' records.
//!
//! It has then forgotten no vote, entry or member. Each copy is like one that lagged, and had dropped its rows for a
//! snapshot when it restarted. So it too does without a silent voter, once its ticket is confirmed.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_model::ShardId;

use crate::group_log::LogState;
use crate::layout::{Contents, Position, Record, decode_stored, encode_stored};
use crate::starts::STARTS;
use crate::tickets::{Recall, Tickets};
use crate::waiting::WAITING;

/// The log keeps the [`LoggedRecords`] as the state of this group.
pub(crate) const RECORDS: ShardId = STARTS - 1;

/// Each copy's record as of its last change of layout, for a start that cannot read the engine's. One is logged no later
/// than any cut of the log beyond it, so it holds for the log's start too.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LoggedRecords {
    by_group: BTreeMap<ShardId, Record>,
    #[serde(skip)]
    has_changed: bool,
}

impl LoggedRecords {
    pub fn note(&mut self, group: ShardId, record: &Record) {
        let is_same = |it: &Record| it.layout == record.layout && it.splits.last() == record.splits.last();
        if record.contents == Contents::Absent {
            self.has_changed |= self.by_group.remove(&group).is_some();
        } else if !self.by_group.get(&group).is_some_and(is_same) {
            self.by_group.insert(group, Record { contents: Contents::Partial, ..record.clone() });
            self.has_changed = true;
        }
    }

    /// For a copy that is known to have forgotten nothing else. Its log starts at `base`.
    pub fn stand_in(&self, tickets: &Tickets, group: ShardId, base: Position) -> Option<Record> {
        let is_current = tickets.own(group).is_some_and(|recall| recall != Recall::Faulty);
        let record = self.by_group.get(&group).filter(|_| is_current)?;
        Some(Record { applied: record.applied.max(base), ..record.clone() })
    }

    pub fn take_change(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.has_changed).then(|| encode_stored(self))
    }
}

/// What an engine that has lost all rows keeps of these records.
pub fn records_without_rows(records: Vec<(ShardId, Bytes)>) -> Vec<(ShardId, Bytes)> {
    let without_rows = |(group, record): (ShardId, Bytes)| {
        let record: Record = decode_stored(group, &record).ok()?;
        let contents = if record.has_state() { Contents::Partial } else { record.contents };
        Some((group, encode_stored(&Record { contents, ..record })))
    };
    records.into_iter().filter(|&(id, _)| id != WAITING).filter_map(without_rows).collect()
}

/// At a start, lets a copy that took part in Raft until it lost its rows count as one that lags.
pub(crate) fn note_lost_rows(tickets: &mut Tickets, group: ShardId, record: &Record, log: &LogState) {
    // An older record may not know of the members that the log has gone on with.
    if record.contents == Contents::Partial
        && record.applied.index >= log.base.index
        && let Some(Recall::Whole(boot) | Recall::WholeSince(boot, _)) = tickets.own(group)
    {
        tickets.set_own(group, Some(Recall::Lagging(boot, log.term)));
    }
}
