//! A log and an engine in memory, for simulators. Each is a handle: clones share one disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_model::storage::{HashRange, MemoryTables, Period, ReadError, Scan, Table, View};
use tidewell_model::{ShardId, SpaceHash};

use crate::command::{Rows, Territory};
use crate::layout::{Record, decode_stored};
use crate::spoilt::SPOILT;
use crate::waiting::{WAITING, Waiting, is_delta};
use crate::{
    Engine, EngineWrite, Entry, Import, ImportState, Log, LogBatch, LogWrite, Piece, StoredGroup, WriteError,
};

#[derive(Clone, Default)]
struct LogDisk {
    synced: BTreeMap<ShardId, (Option<Bytes>, VecDeque<Entry>)>,
    unsynced: VecDeque<LogBatch>,
    failing: bool,
}

/// An empty one stands for a wiped disk.
#[derive(Clone, Default)]
pub struct MemoryLog(Arc<Mutex<LogDisk>>);

impl MemoryLog {
    pub fn write(&self, batch: LogBatch) {
        self.0.lock().unsynced.push_back(batch);
    }

    /// Makes the batches up to `token` durable.
    pub fn sync(&self, token: u64) {
        let disk = &mut *self.0.lock();
        while let Some(batch) = disk.unsynced.pop_front_if(|batch| batch.token <= token) {
            for (group, write) in batch.writes {
                let (state, entries) = disk.synced.entry(group).or_default();
                match write {
                    LogWrite::Append(new) => {
                        while entries.pop_back_if(|entry| entry.index >= new[0].index).is_some() {}
                        assert!(entries.back().is_none_or(|last| last.index + 1 == new[0].index), "a gap");
                        entries.extend(new);
                    }
                    LogWrite::State(new) => *state = Some(new),
                    LogWrite::CutBefore(index) => {
                        while entries.pop_front_if(|it| it.index < index).is_some() {}
                    }
                    LogWrite::Clear => drop(disk.synced.remove(&group)),
                }
            }
        }
    }

    /// Loses what is not synced.
    pub fn crash(&self) {
        self.0.lock().unsynced.clear();
    }

    pub fn unsynced_tokens(&self) -> Vec<u64> {
        self.0.lock().unsynced.iter().map(|batch| batch.token).collect()
    }

    /// A separate disk with what a crash would leave now, to roll back to later.
    pub fn duplicate(&self) -> Self {
        Self(Arc::new(Mutex::new(LogDisk { synced: self.0.lock().synced.clone(), ..LogDisk::default() })))
    }

    /// Makes reads of entries fail, or work again.
    pub fn fail_reads(&self, failing: bool) {
        self.0.lock().failing = failing;
    }

    pub fn entry_count(&self) -> usize {
        self.0.lock().synced.values().map(|(_, entries)| entries.len()).sum()
    }
}

impl Log for MemoryLog {
    fn groups(&self) -> Result<Vec<StoredGroup>, ReadError> {
        let disk = self.0.lock();
        let groups = disk.synced.iter().filter_map(|(&group, (state, entries))| {
            Some(StoredGroup {
                group,
                state: state.clone()?,
                last_index: entries.back().map(|last| last.index),
            })
        });
        Ok(groups.collect())
    }

    fn entries(
        &self,
        group: ShardId,
        start: u64,
        end: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        let disk = self.0.lock();
        if disk.failing {
            return Err(ReadError("injected".into()));
        }
        let stored = disk.synced.get(&group).map(|(_, entries)| entries);
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for index in start..end {
            let entry =
                stored.and_then(|stored| stored.get(index.checked_sub(stored.front()?.index)? as usize));
            let entry = entry.ok_or_else(|| ReadError(format!("group {group} has no entry {index}")))?;
            entries.push(entry.clone());
            bytes += entry.data.len();
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }
}

/// The engine's contents at one moment.
#[derive(Clone, Default)]
pub struct MemorySnapshot {
    tables: MemoryTables,
    records: Arc<BTreeMap<ShardId, Bytes>>,
    waiting: Waiting,
    /// The bytes in the shards' tables, by the hash that their keys start with.
    sizes: Arc<BTreeMap<SpaceHash, u64>>,
    /// Rows that fail every read until they are written or deleted.
    unreadable: Vec<(Table, Bytes)>,
    /// A delta has not fitted a row that could be read, which only a bug can cause.
    pub has_met_wrong_base: bool,
}

impl MemorySnapshot {
    pub fn tables(&self) -> &MemoryTables {
        &self.tables
    }

    /// Whether deltas wait for this row, so that the tables have only its base.
    pub fn is_waiting(&self, (table, key): &(Table, Bytes)) -> bool {
        self.waiting.count(*table, key).is_some()
    }

    /// Whether it is one of those deltas.
    pub fn is_delta(&self, (table, key): &(Table, Bytes)) -> bool {
        !self.waiting.is_empty() && is_delta(*table, key)
    }

    fn check(&self, table: Table, key: &[u8]) -> Result<(), ReadError> {
        let is_unreadable = self.unreadable.iter().any(|row| row.0 == table && row.1 == key);
        if is_unreadable { Err(ReadError("injected".into())) } else { Ok(()) }
    }

    fn set(&mut self, table: Table, key: Bytes, value: Option<Bytes>) {
        self.has_met_wrong_base |= value.as_deref() == Some(SPOILT);
        self.unreadable.retain(|row| row.0 != table || row.1 != key);
        let (hash, key_len) = (key.first_chunk().copied().map(SpaceHash::from_be_bytes), key.len());
        let size = |value: Option<&Bytes>| value.map_or(0, |value| (key_len + value.len()) as u64);
        let added = size(value.as_ref());
        let old = match value {
            Some(value) => self.tables.0.insert((table, key), value),
            None => self.tables.0.remove(&(table, key)),
        };
        if let Some(hash) = hash.filter(|_| table != Table::Control) {
            let total = Arc::make_mut(&mut self.sizes).entry(hash).or_default();
            *total = *total + added - size(old.as_ref());
        }
    }

    fn apply(&mut self, write: EngineWrite<'_>) {
        match write {
            EngineWrite::Put { table, key, value } => {
                // One block for both, since the map's nodes are copied again and again for snapshots.
                let mut row = Bytes::from([key, value].concat());
                self.set(table, row.split_to(key.len()), Some(row));
            }
            EngineWrite::Delete { table, key } => self.set(table, key.to_vec().into(), None),
            EngineWrite::DeleteRange { table, start, end } => {
                let from_start =
                    self.tables.0.range((table, Bytes::from(start.to_vec()))..).map(|(row, _)| row);
                let rows =
                    from_start.take_while(|row| row.0 == table && end.is_none_or(|end| &row.1[..] < end));
                rows.cloned()
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|(table, key)| self.set(table, key, None));
            }
            EngineWrite::Expire { period, start, end } => {
                self.apply(EngineWrite::DeleteRange { table: Table::Period(period), start, end });
            }
            EngineWrite::Record { group: WAITING, record } => {
                self.waiting = Waiting::decode(record).expect("the core has encoded it");
            }
            EngineWrite::Record { group, record } => {
                Arc::make_mut(&mut self.records).insert(group, record.to_vec().into());
            }
        }
    }
}

impl View for MemorySnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.check(table, key)?;
        self.waiting.get(&self.tables, table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        let mut result = Ok(());
        self.waiting.scan(&self.tables, scan, &mut |key, value| {
            result = self.check(scan.table, key);
            result.is_ok() && visit(key, value)
        })?;
        result
    }
}

struct MemoryImport {
    range: HashRange,
    chunks: Vec<Bytes>,
    state: ImportState,
}

#[derive(Default)]
struct EngineDisk {
    imports: BTreeMap<u64, MemoryImport>,
    imports_fail: bool,
    chunks_imported: u64,
    most_writes: usize,
    current: MemorySnapshot,
    flushed: MemorySnapshot,
    full: bool,
    is_clogged: bool,
    progress: u64,
    has_bad_file: bool,
    readable_copies: BTreeSet<ShardId>,
}

/// An empty one stands for a wiped disk.
#[derive(Clone, Default)]
pub struct MemoryEngine(Arc<Mutex<EngineDisk>>);

impl MemoryEngine {
    /// Makes all writes so far durable. A real engine also does this when nobody asks.
    pub fn flush(&self) {
        let disk = &mut *self.0.lock();
        for import in disk.imports.values_mut().filter(|it| it.state == ImportState::Busy) {
            // One that fails may have left some of its rows.
            let taken = import.chunks.len() / if disk.imports_fail { 2 } else { 1 };
            for chunk in &std::mem::take(&mut import.chunks)[..taken] {
                Rows::of(chunk).unwrap_or_default().for_each(|row| disk.current.apply(row.into()));
            }
            import.state = if disk.imports_fail { ImportState::Failed } else { ImportState::Done };
        }
        disk.flushed = disk.current.clone();
    }

    /// As when a compaction has met a bad block, which names no copy.
    pub fn list_bad_file(&self) {
        let disk = &mut *self.0.lock();
        disk.has_bad_file = true;
        disk.readable_copies.clear();
    }

    pub fn prove_readable(&self, group: ShardId) {
        self.0.lock().readable_copies.insert(group);
    }

    /// Whether some of a snapshot's rows have come, and others have not.
    pub fn is_importing(&self) -> bool {
        self.0.lock().imports.values().any(|it| it.state == ImportState::TakesRows)
    }

    /// Of the snapshots that have not become rows yet.
    pub fn bytes_being_imported(&self) -> usize {
        self.0.lock().imports.values().flat_map(|it| &it.chunks).map(|it| it.len()).sum()
    }

    /// Loses what is not flushed.
    pub fn crash(&self) {
        let disk = &mut *self.0.lock();
        disk.current = disk.flushed.clone();
        disk.imports.clear();
    }

    /// A separate disk with what a crash would leave now, to roll back to later.
    pub fn duplicate(&self) -> Self {
        let flushed = self.0.lock().flushed.clone();
        Self(Arc::new(Mutex::new(EngineDisk { current: flushed.clone(), flushed, ..EngineDisk::default() })))
    }

    /// The index up to which it holds a group's state, unless that is absent or partial.
    pub fn state_index(&self, group: ShardId) -> Option<u64> {
        let record: Record = decode_stored(group, self.0.lock().current.records.get(&group)?).ok()?;
        record.has_state().then_some(record.applied.index)
    }

    /// Makes every read of a row fail, until it is written or deleted.
    pub fn fail_reads(&self, table: Table, key: Bytes) {
        let disk = &mut *self.0.lock();
        disk.flushed.unreadable.push((table, key.clone()));
        disk.current.unreadable.push((table, key));
    }

    /// Makes every row readable again.
    pub fn mend(&self) {
        let disk = &mut *self.0.lock();
        disk.flushed.unreadable.clear();
        disk.current.unreadable.clear();
    }

    /// The same for one group's rows alone.
    pub fn mend_copy(&self, group: ShardId, range: HashRange) {
        let (disk, territory) = (&mut *self.0.lock(), Territory::of(group, range));
        for state in [&mut disk.flushed, &mut disk.current] {
            state.unreadable.retain(|(table, key)| !territory.contains(*table, key));
        }
    }

    /// Makes writes fail, or work again.
    pub fn fail_writes(&self, failing: bool) {
        self.0.lock().full = failing;
    }

    /// How many have come since the last call.
    pub fn take_chunks_imported(&self) -> u64 {
        std::mem::take(&mut self.0.lock().chunks_imported)
    }

    /// Of one batch.
    pub fn most_writes(&self) -> usize {
        self.0.lock().most_writes
    }

    /// Makes imports fail at their end, or work again.
    pub fn fail_imports(&self, failing: bool) {
        self.0.lock().imports_fail = failing;
    }

    /// Makes it ask for a pause in writing, or for none.
    pub fn clog(&self, is_clogged: bool) {
        self.0.lock().is_clogged = is_clogged;
    }

    /// As when a long compaction gets on. A clogged engine is otherwise stuck.
    pub fn work(&self) {
        self.0.lock().progress += 1;
    }
}

impl View for MemoryEngine {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.0.lock().current.get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.snapshot().scan(scan, visit)
    }
}

impl Engine for MemoryEngine {
    type Snapshot = MemorySnapshot;

    fn snapshot(&self) -> MemorySnapshot {
        self.0.lock().current.clone()
    }

    fn apply(&mut self, batch: &[Piece<'_>]) -> Result<(), WriteError> {
        let disk = &mut *self.0.lock();
        if disk.full {
            return Err(WriteError("injected".into()));
        }
        let writes = || batch.iter().flat_map(|piece| piece.writes());
        writes().for_each(|write| disk.current.apply(write));
        disk.most_writes = disk.most_writes.max(writes().count());
        Ok(())
    }

    fn import(&mut self, number: u64, step: Import) {
        let EngineDisk { imports, chunks_imported, .. } = &mut *self.0.lock();
        *chunks_imported += u64::from(matches!(step, Import::Rows(_)));
        match (step, imports.get_mut(&number)) {
            (Import::Begin(range), _) => {
                imports.insert(
                    number,
                    MemoryImport { range, chunks: Vec::new(), state: ImportState::TakesRows },
                );
            }
            (Import::Rows(chunk), Some(import)) => import.chunks.push(chunk),
            (Import::Cleared, _) => {}
            (Import::End, Some(import)) => import.state = ImportState::Busy,
            _ => drop(imports.remove(&number)),
        }
    }

    fn import_state(&self, number: u64) -> ImportState {
        self.0.lock().imports.get(&number).map_or(ImportState::Failed, |import| import.state)
    }

    fn is_behind(&self) -> bool {
        self.is_full()
    }

    fn has_bad_file(&self) -> bool {
        self.0.lock().has_bad_file
    }

    fn readable_copies(&self) -> BTreeSet<ShardId> {
        self.0.lock().readable_copies.clone()
    }

    fn is_full(&self) -> bool {
        self.0.lock().is_clogged
    }

    fn progress(&self) -> u64 {
        self.0.lock().progress
    }

    fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        Ok(self.snapshot().records.iter().map(|(&group, record)| (group, record.clone())).collect())
    }

    fn waiting(&self) -> Waiting {
        self.0.lock().current.waiting.clone()
    }

    fn periods(&self) -> BTreeSet<Period> {
        self.0.lock().current.tables.periods().into_iter().collect()
    }

    fn size(&self, range: HashRange) -> u64 {
        let disk = self.0.lock();
        let chunks = disk.imports.values().filter(|it| it.range.overlaps(range)).flat_map(|it| &it.chunks);
        let rows = chunks.flat_map(|chunk| Rows::of(chunk).unwrap_or_default());
        let arriving = rows.map(|row| (row.key.len() + row.value.map_or(0, <[u8]>::len)) as u64);
        disk.current.sizes.range(range.first..=range.last).map(|(_, bytes)| *bytes).chain(arriving).sum()
    }
}
