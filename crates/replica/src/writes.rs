//! The writes that all groups gather for the log and for the engine between two flushes of the core.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewell_model::storage::{Table, View};
use tidewell_model::{HashMap, Millis, ShardId, SpaceHash, mark};

use crate::command::{RowWriter, Rows, Territory};
use crate::imports::Imports;
use crate::layout::{Position, Record, encode_stored};
use crate::marker::{BatchId, STAMP, Stamper};
use crate::packed::{Parts, unpack, unpacked_bytes};
use crate::waiting::{NewDeltas, WAITING, Waiting};
use crate::{Config, Engine, EngineWrite, LogBatch, LogWrite, Piece, WriteError, spoilt};

pub(crate) struct LogQueue {
    pub stamper: Stamper,
    writes: Vec<(ShardId, LogWrite)>,
    handed_out: u64,
    synced: u64,
    /// For how long a batch has waited without any being synced.
    pub unsynced_for: Millis,
    /// Where each group's log ends once a batch is synced.
    ends: VecDeque<(u64, ShardId, Position)>,
}

impl LogQueue {
    pub fn new(stamper: Stamper) -> Self {
        Self { stamper, writes: Vec::new(), handed_out: 0, synced: 0, unsynced_for: 0, ends: VecDeque::new() }
    }

    /// The token of the batch that is being gathered.
    pub fn token(&self) -> u64 {
        self.handed_out + 1
    }

    pub fn is_synced(&self, token: u64) -> bool {
        token <= self.synced
    }

    /// Then this process has been there, and was taken back with its machine's memory.
    pub fn is_beyond_this_start(&self, place: BatchId) -> bool {
        place.boot == self.stamper.boot() && !self.is_synced(place.token)
    }

    pub fn push(&mut self, group: ShardId, write: LogWrite) {
        if write == LogWrite::Clear {
            self.stamper.note_cleared(group);
        }
        self.writes.push((group, write));
    }

    pub fn push_state(&mut self, group: ShardId, state: Bytes, last_index: u64) {
        self.stamper.note_state(group, &state, last_index);
        self.push(group, LogWrite::State(state));
    }

    pub fn note_end(&mut self, group: ShardId, end: Position) {
        self.ends.push_back((self.token(), group, end));
    }

    pub fn take_batch(&mut self) -> Option<LogBatch> {
        (!self.writes.is_empty()).then(|| {
            self.handed_out += 1;
            self.push(STAMP, LogWrite::State(encode_stored(&self.stamper.stamp(self.handed_out))));
            LogBatch { token: self.handed_out, writes: std::mem::take(&mut self.writes) }
        })
    }

    pub fn tick(&mut self, elapsed: Millis) {
        if self.synced < self.handed_out {
            self.unsynced_for += elapsed;
        }
    }

    pub fn set_synced(&mut self, token: u64) {
        assert!(token <= self.handed_out, "log batch {token} was never handed out");
        (self.synced, self.unsynced_for) = (self.synced.max(token), 0);
        self.stamper.mark_synced(self.synced);
    }

    pub fn pop_synced_end(&mut self) -> Option<(ShardId, Position)> {
        self.ends.pop_front_if(|(token, ..)| *token <= self.synced).map(|(_, group, end)| (group, end))
    }
}

enum Staged {
    Rows(Bytes),
    /// One of an entry's [`Parts`], until it is unpacked.
    Packed(usize, Bytes),
    Clear(Territory),
    Record(ShardId, Bytes),
}

/// The newest staged value of each key of [`Table::Data`]. Only 0.4.0 logged deltas, so it is filled once one asks.
#[derive(Default)]
struct StagedBases {
    newest: HashMap<Bytes, Option<Bytes>>,
    /// How many of the staged writes it has taken in.
    seen: usize,
}

impl StagedBases {
    fn find(&mut self, staged: &[Staged], key: &[u8]) -> Option<Option<Bytes>> {
        for staged in &staged[std::mem::replace(&mut self.seen, staged.len())..] {
            let Staged::Rows(text) = staged else { continue };
            let rows = Rows::of(text).unwrap_or_default().filter(|row| row.table == Table::Data);
            self.newest
                .extend(rows.map(|row| (text.slice_ref(row.key), row.value.map(|it| text.slice_ref(it)))));
        }
        self.newest.get(key).cloned()
    }
}

/// Also decides when the engine is flushed. Flushes are numbered from 1.
#[derive(Default)]
pub(crate) struct EngineQueue {
    staged: Vec<Staged>,
    /// As unpacked.
    pub staged_bytes: usize,
    /// The groups that have found a batch too large for their entries, each with the number of the first such batch.
    pub put_off: BTreeMap<ShardId, u64>,
    pub imports: Imports,
    /// A staged row can always be read, so these are older than all staged rows of their keys.
    to_wait: NewDeltas,
    writes: u64,
    unflushed_bytes: usize,
    unflushed_since: Option<Millis>,
    flush_wanted: bool,
    flush_is_free: bool,
    flushes_begun: u64,
    flushes_done: u64,
}

impl EngineQueue {
    /// Takes an entry or a chunk. Entries of other kinds only count toward the next flush.
    pub fn rows(&mut self, data: Bytes) {
        const ENTRY_OVERHEAD_BYTES: usize = 64;
        let bytes = unpacked_bytes(&data);
        self.staged_bytes += bytes;
        self.unflushed_bytes += bytes + ENTRY_OVERHEAD_BYTES;
        match Parts::of(&data) {
            Some(parts) => {
                self.staged.extend(parts.map(|(size, part)| Staged::Packed(size, data.slice_ref(part))))
            }
            None => self.staged.push(Staged::Rows(data)),
        }
    }

    /// Here a delta meets its base: the last row of its key that is staged before it, or else the engine's. The engine stores
    /// rows together with the index that they are of, so that holds after a crash too. Returns the spaces in which that failed.
    pub fn unpack(&mut self, engine: &impl View) -> Vec<SpaceHash> {
        let (mut damaged, mut bases) = (Vec::new(), StagedBases::default());
        for at in 0..self.staged.len() {
            let (earlier, later) = self.staged.split_at_mut(at);
            let Staged::Packed(size, part) = &later[0] else { continue };
            let base_of = |table, key: &[u8], to_wait: &NewDeltas| match bases.find(earlier, key) {
                Some(value) => {
                    mark!("a delta's base has yet to reach the engine");
                    Ok(value)
                }
                // A second read might succeed, and would lack the earlier delta.
                None if to_wait.contains_key(key) => Err(spoilt::error()),
                None => engine.get(table, key),
            };
            later[0] = Staged::Rows(unpack((*size, part), base_of, &mut self.to_wait, &mut damaged));
        }
        damaged
    }

    /// Adds to the batch what keeps the waiting deltas, and their record, true of its rows.
    fn stage_waiting(&mut self, before: &Waiting) {
        if before.is_empty() && self.to_wait.is_empty() {
            return;
        }
        let (mut waiting, [mut added, mut dropped]) = (before.clone(), [0; 2].map(RowWriter::with_capacity));
        for (key, deltas) in std::mem::take(&mut self.to_wait) {
            deltas.iter().for_each(|delta| waiting.add(&key, delta, &mut added));
        }
        for staged in &self.staged {
            match staged {
                Staged::Rows(rows) => {
                    Rows::of(rows).unwrap_or_default().for_each(|row| waiting.overwrite(row, &mut dropped));
                }
                Staged::Clear(territory) => waiting.forget(territory),
                Staged::Packed(..) | Staged::Record(..) => {}
            }
        }
        self.staged.insert(0, Staged::Rows(added.finish()));
        self.staged.push(Staged::Rows(dropped.finish()));
        self.staged.extend((waiting != *before).then(|| Staged::Record(WAITING, waiting.encode())));
    }

    pub fn clear(&mut self, territory: Territory) {
        self.staged.push(Staged::Clear(territory));
    }

    /// It ends the group's import, which is for the copy as it was.
    pub fn record(&mut self, group: ShardId, record: &Record) {
        self.imports.forget(group);
        self.record_beside_import(group, record);
    }

    /// For the record that calls a copy partial, if its import has begun beside its former rows.
    pub fn record_beside_import(&mut self, group: ShardId, record: &Record) {
        self.staged.push(Staged::Record(group, encode_stored(record)));
    }

    pub fn write_to(&mut self, engine: &mut impl Engine, now: Millis) -> Result<(), WriteError> {
        self.imports.before_batch(engine);
        self.write_batch(engine, now)?;
        self.imports.after_batch(engine);
        Ok(())
    }

    fn write_batch(&mut self, engine: &mut impl Engine, now: Millis) -> Result<(), WriteError> {
        if self.staged.is_empty() {
            return Ok(());
        }
        self.stage_waiting(&engine.waiting());
        let mut batch = Vec::with_capacity(self.staged.len());
        for staged in &self.staged {
            match staged {
                Staged::Rows(data) => batch.push(Piece::Rows(data)),
                Staged::Packed(..) => unreachable!("entries are unpacked first"),
                Staged::Clear(territory) => {
                    let mut periods = engine.periods();
                    periods.extend(batch.iter().flat_map(|it| it.writes()).filter_map(|write| match write {
                        EngineWrite::Put { table, .. } => table.period(),
                        _ => None,
                    }));
                    let (start, end) = (territory.start(), territory.end());
                    let deletion = |table| Piece::One(EngineWrite::DeleteRange { table, start, end });
                    batch.extend(territory.tables(periods).into_iter().map(deletion));
                }
                Staged::Record(group, record) => {
                    batch.push(EngineWrite::Record { group: *group, record }.into())
                }
            }
        }
        engine.apply(&batch)?;
        self.staged.clear();
        self.staged_bytes = 0;
        self.writes += 1;
        self.unflushed_since.get_or_insert(now);
        self.flush_is_free = engine.is_ready_for_flush();
        Ok(())
    }

    pub fn writes(&self) -> u64 {
        self.writes
    }

    /// Returns the number of a flush that covers all that is staged so far.
    pub fn want_flush(&mut self) -> u64 {
        self.flush_wanted = true;
        self.flushes_begun + 1
    }

    pub fn is_flush_due(&self, config: &Config, now: Millis) -> bool {
        let is_old = self.unflushed_since.is_some_and(|since| now - since >= config.flush_ms);
        let enough = if self.flush_is_free { config.flush_bytes / 2 } else { config.flush_bytes };
        self.flushes_begun == self.flushes_done
            && (self.flush_wanted || is_old || self.unflushed_bytes >= enough)
    }

    pub fn begin_flush(&mut self) {
        (self.unflushed_bytes, self.unflushed_since, self.flush_wanted, self.flush_is_free) =
            Default::default();
        self.flushes_begun += 1;
    }

    pub fn end_flush(&mut self) {
        assert!(self.flushes_done < self.flushes_begun, "no flush of the engine was asked for");
        self.flushes_done += 1;
        // A snapshot from before keeps the deleted rows on the disk.
        self.writes += 1;
    }

    pub fn is_flushing(&self) -> bool {
        self.flushes_done < self.flushes_begun
    }

    pub fn is_flushed(&self, flush: u64) -> bool {
        flush <= self.flushes_done
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::NodeId;

    use super::*;

    #[test]
    fn a_flush_that_costs_nothing_is_taken_early_but_not_too_often() {
        let config = Config::new(NodeId(1), 1, 1);
        let is_due = |unflushed_bytes, flush_is_free| {
            EngineQueue { unflushed_bytes, flush_is_free, ..EngineQueue::default() }.is_flush_due(&config, 0)
        };
        let bytes = config.flush_bytes;
        assert!(is_due(bytes, false) && !is_due(bytes - 1, false));
        assert!(is_due(bytes / 2, true) && !is_due(bytes / 2 - 1, true));
    }
}
