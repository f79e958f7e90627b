//! A store that gives up its state keeps its log and its groups' records.
//!
//! It has then forgotten no vote, entry or member. Each copy is like one that lagged, and had dropped its rows for a
//! snapshot when it restarted. So it too does without a silent voter, once its ticket is confirmed.

use bytes::Bytes;
use tidewell_model::ShardId;

use crate::group_log::LogState;
use crate::layout::{Contents, Record, decode_stored, encode_stored};
use crate::tickets::{Recall, Tickets};
use crate::waiting::WAITING;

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
