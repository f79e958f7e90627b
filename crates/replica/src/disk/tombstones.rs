//! Scans that wade through a run of deleted rows only once.
//!
//! A deleted row stays as a tombstone, in a buffer and then in RocksDB's files, until a compaction that may be days away. So a
//! scan counts those that it passes, and leaves a [`Shortcut`] wherever they far outnumber the rows.

use std::cell::Cell;

use bytes::Bytes;
use rocksdb::{PerfContext, PerfMetric};
use smallvec::SmallVec;
use tidewell_model::storage::{ReadError, Scan, Table, View};

use super::buffer::{Buffer, Moment, Shortcut, just_above};
use crate::key::{Key, directed, head_of};

/// A scan is judged in stretches of this many rows.
const STRETCH_ROWS: usize = if cfg!(test) { 4 } else { 32 };
const LEAST_PASSED: u64 = if cfg!(test) { 2 } else { 256 };
/// Fetching a row by its key costs about as much as passing this many.
const PASSED_PER_FETCH: u64 = if cfg!(test) { 1 } else { 16 };

pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

thread_local! {
    static IN_BUFFERS: Cell<u64> = const { Cell::new(0) };
    static IN_FILES: PerfContext = PerfContext::default();
}

pub fn note_passed(count: u64) {
    IN_BUFFERS.set(IN_BUFFERS.get() + count);
}

/// How many this thread's scans have passed.
pub fn passed() -> u64 {
    IN_BUFFERS.get() + IN_FILES.with(|files| files.metric(PerfMetric::InternalDeleteSkippedCount))
}

/// All layers at one moment of the newest.
pub struct Wader<'a, V> {
    pub layers: V,
    pub newest: &'a Buffer,
    pub as_of: Moment,
}

impl<V: View> View for Wader<'_, V> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.layers.get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        let Some(end) = scan.end.filter(|end| head_of(end) == head_of(scan.start)) else {
            return self.layers.scan(scan, visit);
        };
        let mut left = [scan.start, end].map(Key::from_slice);
        loop {
            let rest = Scan { start: &left[0], end: Some(&left[1]), ..scan };
            let Some(shortcut) = self.newest.first_shortcut(rest, self.as_of) else {
                return self.wade(scan, [&left[0], &left[1]], visit).map(drop);
            };
            let before: [&[u8]; 2] =
                if scan.reverse { [&shortcut.end, &left[1]] } else { [&left[0], &shortcut.start] };
            if !self.wade(scan, before, visit)? || !self.take(scan, &shortcut, visit)? {
                return Ok(());
            }
            if scan.reverse { left[1] = shortcut.start } else { left[0] = shortcut.end }
        }
    }
}

impl<V: View> Wader<'_, V> {
    fn wade(&self, scan: Scan<'_>, [start, end]: [&[u8]; 2], visit: Visit<'_>) -> Result<bool, ReadError> {
        let read = |visit: Visit<'_>| self.layers.scan(Scan { start, end: Some(end), ..scan }, visit);
        Ok(end <= start || self.judge(scan, [start, end], read, visit)?)
    }

    /// One whose keys are mostly deleted by now is replaced.
    fn take(&self, scan: Scan<'_>, shortcut: &Shortcut, visit: Visit<'_>) -> Result<bool, ReadError> {
        let read = |visit: Visit<'_>| {
            for key in directed(shortcut.keys.iter(), scan.reverse) {
                match self.layers.get(scan.table, key)? {
                    Some(value) if !visit(key, &value) => break,
                    Some(_) => {}
                    None => note_passed(PASSED_PER_FETCH),
                }
            }
            Ok(())
        };
        self.judge(scan, [&shortcut.start, &shortcut.end], read, visit)
    }

    /// Passes on the rows that `read` finds within the bounds. False if `visit` wants no more.
    fn judge(
        &self,
        Scan { table, reverse, .. }: Scan<'_>,
        [start, end]: [&[u8]; 2],
        read: impl FnOnce(Visit<'_>) -> Result<(), ReadError>,
        visit: Visit<'_>,
    ) -> Result<bool, ReadError> {
        let (near, far) = if reverse { (end, start) } else { (start, end) };
        let (mut near, mut before) = (Key::from_slice(near), passed());
        let mut end_stretch = |keys: &[Key], is_last: bool| {
            let far = match keys.last().filter(|_| !is_last) {
                Some(key) if reverse => key.clone(),
                Some(key) => just_above(key),
                None => far.into(),
            };
            let (near, now) = (std::mem::replace(&mut near, far.clone()), passed());
            let passed = now - std::mem::replace(&mut before, now);
            if passed >= LEAST_PASSED + PASSED_PER_FETCH * keys.len() as u64 {
                let (since, worth) = (self.as_of, (passed / PASSED_PER_FETCH) as usize);
                let (start, end) = if reverse { (far, near) } else { (near, far) };
                let keys = directed(keys.iter().cloned(), reverse).collect();
                self.newest.add_shortcut(Shortcut { table, start, end, reverse, since, worth, keys });
            }
        };
        let (mut keys, mut wants_more) = (SmallVec::<[Key; STRETCH_ROWS]>::new(), true);
        read(&mut |key, value| {
            keys.push(Key::from_slice(key));
            wants_more = visit(key, value);
            if keys.len() == STRETCH_ROWS || !wants_more {
                end_stretch(&keys, false);
                keys.clear();
            }
            wants_more
        })?;
        if wants_more {
            end_stretch(&keys, true);
        }
        Ok(wants_more)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::{Arc, mpsc};

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::disk::{DataFolder, DiskEngine};
    use crate::{Engine, EngineWrite};

    fn key(row: u64) -> Vec<u8> {
        [7, row].map(u64::to_be_bytes).concat()
    }

    fn open(dir: &tempfile::TempDir) -> DiskEngine {
        DiskEngine::open(&Arc::new(DataFolder::lock(dir.path(), "store").unwrap()), true, 64 << 20).unwrap()
    }

    fn write(engine: &mut DiskEngine, table: Table, rows: impl Iterator<Item = u64>, exists: bool) {
        let keys = Vec::from_iter(rows.map(key));
        let write = |key| {
            if exists {
                EngineWrite::Put { table, key, value: b"1" }
            } else {
                EngineWrite::Delete { table, key }
            }
        };
        engine.write(&Vec::from_iter(keys.iter().map(|key| write(key)))).unwrap();
    }

    fn write_back(engine: &mut DiskEngine) {
        let (done, flushed) = mpsc::channel();
        engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().unwrap();
        engine.retire_buffers().unwrap();
    }

    fn list(view: &impl View, table: Table, [from, to]: [u64; 2], reverse: bool, limit: usize) -> Vec<u64> {
        let mut rows = Vec::new();
        let mut visit = |key: &[u8], _: &[u8]| {
            rows.push(head_of(&key[8..]));
            rows.len() < limit
        };
        view.scan(Scan { table, start: &key(from), end: Some(&key(to)), reverse }, &mut visit).unwrap();
        rows
    }

    #[test]
    fn only_the_first_listing_passes_a_purge_whether_buffers_or_files_have_it() {
        for (table, is_in_files, reverse) in
            itertools::iproduct!([Table::Data, Table::Queues], [false, true], [false, true])
        {
            let dir = tempfile::tempdir().unwrap();
            let (mut engine, mut left) = (open(&dir), BTreeSet::from_iter((500..10_000).step_by(1_000)));
            write(&mut engine, table, 0..10_000, true);
            write_back(&mut engine);
            write(&mut engine, table, (0..10_000).filter(|row| !left.contains(row)), false);
            if is_in_files {
                write_back(&mut engine);
            }
            let passes = |engine: &DiskEngine, left: &BTreeSet<u64>| {
                let (before, expected) = (passed(), Vec::from_iter(directed(left.iter().copied(), reverse)));
                assert_eq!(list(&engine.snapshot(), table, [0, 20_000], reverse, 100), expected);
                passed() - before
            };
            assert!(passes(&engine, &left) > 9_000);
            // A queue whose keys come in no order.
            for turn in 1..200 {
                let (old, new) = (left.pop_first().unwrap(), turn * 7_919 % 10_000);
                left.insert(new);
                write(&mut engine, table, old..=old, false);
                write(&mut engine, table, new..=new, true);
                if turn == 100 {
                    write_back(&mut engine);
                }
                assert!(passes(&engine, &left) < 50);
            }
        }
    }

    #[test]
    fn shortcuts_hide_no_row_from_any_snapshot() {
        for seed in 0..10 {
            let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
            let (mut engine, mut rows, mut snapshots) = (open(&dir), BTreeSet::new(), Vec::new());
            for step in 0..1_000 {
                let tables = [Table::Data, Table::Queues];
                let (table, from, exists) =
                    (rng.random_range(0..2), rng.random_range(0..200), rng.random_bool(0.5));
                let written = from..from + rng.random_range(1..if exists { 20 } else { 80 });
                write(&mut engine, tables[table], written.clone(), exists);
                written.for_each(|row| {
                    _ = if exists { rows.insert((table, row)) } else { rows.remove(&(table, row)) }
                });
                if step % 300 == 299 {
                    write_back(&mut engine);
                }
                snapshots.retain(|_| rng.random_bool(0.7));
                snapshots.push((engine.snapshot(), rows.clone()));
                for (snapshot, rows) in &snapshots {
                    let (table, reverse, limit) =
                        (rng.random_range(0..2), rng.random(), rng.random_range(1..50));
                    let (from, to) = (rng.random_range(0..100), rng.random_range(100..300));
                    let expected = directed(rows.range((table, from)..(table, to)).map(|it| it.1), reverse);
                    let listed = list(snapshot, tables[table], [from, to], reverse, limit);
                    assert_eq!(listed, Vec::from_iter(expected.take(limit)), "seed {seed}");
                }
            }
        }
    }
}
