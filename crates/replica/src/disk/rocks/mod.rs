//! RocksDB, as a keeper of sorted files. No row goes through its write-ahead log or its memtables.

mod bad_files;
mod borders;
mod compaction;
mod cutter;
mod doorkeeper;
mod emptied;
mod file_calls;
mod file_writer;
mod files;
#[cfg(test)]
mod filter_tests;
mod forecast;
mod frozen;
mod gauge;
mod headroom;
mod hurry;
mod ingest;
mod keys;
mod last_records;
mod listener;
mod lookahead;
mod manifest;
mod new_file;
mod opening;
mod periods;
mod plan;
#[cfg(test)]
mod plan_tests;
mod rewrite;
mod run_writer;
mod scrub;
mod sizes;
mod sweep;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{
    DB, DBRawIterator, ErrorKind, IngestExternalFileOptions, Options, ReadOptions, Snapshot, properties,
};
use tidewell_model::ShardId;
use tidewell_model::storage::{Footprint, Period, ReadError, Scan, Table, View};

use self::bad_files::BadFileList;
pub use self::bad_files::is_failed_read;
pub use self::compaction::Compactor;
pub use self::emptied::Shrinkage;
pub use self::gauge::CompactionGauge;
pub use self::hurry::from_memory;
pub use self::keys::families;
use self::keys::{NO_ROW, RECORDS, bounded, end_key, is_within_a_family, row_key};
use self::new_file::{is_empty_range, write_file};
use self::opening::open_error;
pub use self::opening::{check_at_start, is_sound, remove_leftovers};
pub use self::rewrite::room_to_rewrite;
pub use self::run_writer::RunWriter;
pub use self::scrub::{Rereader, read_records};
use super::blame::{blames_the_disk, outlasting, patiently};
use super::leisure::Leisure;
use super::tuning::{self, Budget};
use super::{DataFolder, OpenError};
use crate::{EngineWrite, WriteError};

const NEW_FILE: &str = "incoming";
/// A seek searches every file of the first level, and costs about as much as this many steps.
const STEPS_BEFORE_A_SEEK: usize = 64;
const COMPACTION_POLL: Duration = Duration::from_millis(5);

pub struct Rocks {
    db: DB,
    pub(super) folder: Arc<DataFolder>,
    /// The caller of [`Rocks::write`] tells it how much time there is.
    pub leisure: Leisure,
    compaction: compaction::Compaction,
    sizes: Mutex<sizes::Sizes>,
    periods: Mutex<BTreeSet<Period>>,
    bad_files: Arc<BadFileList>,
    headroom: headroom::Headroom,
    expected: ingest::Expected,
    /// The last write failed at a bad block, as RocksDB looked for the level to put its file in.
    is_obstructed: AtomicBool,
    /// The present write has failed for a read, and is being repeated.
    pub awaits_reads: AtomicBool,
    /// RocksDB has failed to take the last file, which its manifest may name all the same.
    is_in_doubt: AtomicBool,
    writing: Mutex<()>,
    emptied: Mutex<emptied::Gathered>,
}

impl Rocks {
    pub fn open(folder: &Arc<DataFolder>, fresh: bool, budget: &Budget) -> Result<Rocks, OpenError> {
        if !fresh {
            opening::prepare(folder)?;
        }
        Self::open_with(folder, tuning::database(budget, fresh))
    }

    fn open_with(folder: &Arc<DataFolder>, mut options: Options) -> Result<Rocks, OpenError> {
        folder.remove_temporaries()?;
        cutter::install(&mut options);
        hurry::install(&mut options);
        doorkeeper::install(&mut options);
        lookahead::install(&mut options);
        let bad_files = Arc::new(BadFileList::read(folder)?);
        listener::outlast_failed_jobs(&mut options, bad_files.clone());
        let open = || {
            let db = DB::open(&options, folder.state_path())?;
            Ok((periods::read_list(&db)?, db))
        };
        let (periods, db) = outlasting(open, |error: &String| is_failed_read(error)).map_err(open_error)?;
        let rocks = Rocks {
            periods: periods.into(),
            db,
            folder: folder.clone(),
            leisure: Leisure::default(),
            compaction: Default::default(),
            sizes: Mutex::default(),
            bad_files,
            headroom: headroom::Headroom::at_start(&folder.state_path()),
            expected: Default::default(),
            is_obstructed: false.into(),
            awaits_reads: false.into(),
            is_in_doubt: false.into(),
            writing: Mutex::default(),
            emptied: Mutex::default(),
        };
        last_records::forget(&folder.state_path());
        rocks.measure_headroom();
        Ok(rocks)
    }

    /// Applies one batch, durably. Its rows must be in order, and its range deletions spare them.
    /// After a failure, only the same batch may follow.
    pub fn write<'a>(&self, writes: impl Iterator<Item = EngineWrite<'a>>) -> Result<(), WriteError> {
        let _alone = self.writing.lock();
        let mut writes = writes.filter(|write| !is_empty_range(write)).peekable();
        let must_list = !self.expected.periods().is_empty();
        if writes.peek().is_none() && !must_list {
            return Ok(());
        }
        let io_error = |error: io::Error| WriteError(format!("state: {error}"));
        let path = self.folder.state_path().join(NEW_FILE);
        let is_written = self.is_in_doubt.load(Relaxed);
        // One that a crash left may be a link to a file that is in use, and must not be written over.
        if !is_written && fs::exists(&path).map_err(io_error)? {
            fs::remove_file(&path).map_err(io_error)?;
        }
        let mut stints = self.leisure.start_write_back();
        let mut expired = Vec::new();
        let writes = writes.inspect(|write| {
            if let EngineWrite::Expire { period, start, end } = *write {
                expired.push((period, start, end));
            }
        });
        let is_obstructed = self.is_obstructed.swap(false, Relaxed);
        if is_written {
            writes.for_each(drop);
        } else {
            write_file(&path, writes, (&self.encode_periods(), must_list), is_obstructed, &mut stints)
                // The part that fitted would keep the last room from the log.
                .inspect_err(|_| _ = fs::remove_file(&path))
                .map_err(write_error)?;
        }
        // Before the new file joins them, since it may hold rows that were written after the expiry.
        for (period, start, end) in expired {
            self.drop_files(period, start, end).map_err(write_error)?;
        }
        self.wait_for_compaction();
        let mut options = IngestExternalFileOptions::default();
        options.set_move_files(true);
        // RocksDB puts a new file as deep as it can, where one that spans all keys would join all stacks.
        if is_obstructed || self.count(&properties::num_files_at_level(0)) == 0 {
            self.shield_from_search().map_err(write_error)?;
        }
        self.db.ingest_external_file_opts(&options, vec![path]).map_err(|error| {
            let is_obstructed = self.bad_files.note(error.as_ref());
            self.is_obstructed.store(is_obstructed, Relaxed);
            self.is_in_doubt.fetch_or(!bad_files::is_damage(error.as_ref()), Relaxed);
            write_error(error)
        })?;
        self.is_in_doubt.store(false, Relaxed);
        self.note_sequence();
        self.measure_headroom();
        self.leisure.end_write_back(stints, self.lateness());
        Ok(())
    }

    /// Whether the last write failed for a bad block, which a repeat will get round.
    pub fn is_obstructed(&self) -> bool {
        self.is_obstructed.load(Relaxed)
    }

    /// RocksDB reads its files, newest first, until one has a key in the new file's range. This makes the newest one
    /// such a file, without reading any other. It waits while the disk cannot read that one.
    fn shield_from_search(&self) -> Result<(), rocksdb::Error> {
        self.db.delete_opt(NO_ROW, &unlogged())?;
        // RocksDB does not repeat a flush that has failed, so its own wait would never end.
        let mut unawaited = rocksdb::FlushOptions::default();
        unawaited.set_wait(false);
        loop {
            self.db.flush_opt(&unawaited)?;
            std::thread::sleep(COMPACTION_POLL);
            if self.count(properties::NUM_IMMUTABLE_MEM_TABLE) == 0 {
                return Ok(());
            }
            self.check_for_fatal_error()?;
        }
    }

    /// Fails once RocksDB has given up.
    fn check_for_fatal_error(&self) -> Result<(), rocksdb::Error> {
        self.db.write_opt(rocksdb::WriteBatch::default(), &unlogged())
    }

    fn wait_for_compaction(&self) {
        while self.awaited_fill() >= tuning::MOST_FILL {
            std::thread::sleep(COMPACTION_POLL);
        }
    }

    fn count(&self, property: &properties::PropName) -> u64 {
        self.db.property_int_value(property).ok().flatten().unwrap_or(0)
    }

    /// Tells whether `table` may hold each of a rising series of keys. A key that falls before the next stored
    /// row costs one comparison.
    pub fn probe(&self, table: Table) -> impl FnMut(&[u8]) -> bool {
        let mut options = bounded(ReadOptions::default(), &row_key(table, &[]), &end_key(table, None));
        options.fill_cache(false);
        let mut rows = self.db.raw_iterator_opt(options);
        let mut started = false;
        move |key| {
            let lags = |rows: &DBRawIterator<'_>| rows.key().is_some_and(|stored| &stored[1..] < key);
            let mut steps = 0..STEPS_BEFORE_A_SEEK;
            while lags(&rows) && steps.next().is_some() {
                rows.next();
            }
            if !std::mem::replace(&mut started, true) || lags(&rows) {
                rows.seek(row_key(table, key));
            }
            rows.key().map_or_else(|| rows.status().is_err(), |stored| &stored[1..] == key)
        }
    }

    pub fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        record_rows(&self.db)
            .map(|row| {
                let (key, record) = row.map_err(|error| self.read_error(error))?;
                let group =
                    group_of_record(&key).ok_or_else(|| ReadError("a record has a malformed key".into()))?;
                Ok((group, record.into()))
            })
            .collect()
    }

    pub fn snapshot(self: &Arc<Self>) -> RocksSnapshot {
        RocksSnapshot::new(self.clone(), |rocks| rocks.db.snapshot())
    }

    fn read_error(&self, error: rocksdb::Error) -> ReadError {
        self.bad_files.note(error.as_ref());
        ReadError(error.into_string())
    }
}

self_cell::self_cell!(
    pub struct RocksSnapshot {
        owner: Arc<Rocks>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl RocksSnapshot {
    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }

    fn read<T>(&self, read: impl FnMut() -> Result<T, rocksdb::Error>) -> Result<T, ReadError> {
        let is_hindered =
            |it: &rocksdb::Error| it.kind() == ErrorKind::IOError && !blames_the_disk(it.as_ref());
        patiently(read, is_hindered).map_err(|error| self.borrow_owner().read_error(error))
    }
}

impl View for RocksSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let key = row_key(table, key);
        lookahead::prefetch_filters(&key);
        let value = self.read(|| self.borrow_owner().db.get_pinned_opt(&key, &self.options()))?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        let (start, end) = (row_key(scan.table, scan.start), end_key(scan.table, scan.end));
        if end <= start {
            return Ok(());
        }
        let (section, mut visited) = (start.len() - scan.start.len(), 0);
        self.read(|| {
            let mut options = bounded(self.options(), &start, &end);
            // It then leaves out the files whose filters lack the family. A reverse seek starts in the next family.
            options.set_total_order_seek(scan.reverse || !is_within_a_family(&start, &end));
            let mut rows = self.borrow_owner().db.raw_iterator_opt(options);
            if scan.reverse {
                rows.seek_to_last()
            } else {
                rows.seek(&start)
            }
            let mut passed: u64 = 0;
            while rows.item().is_some_and(|(key, value)| passed < visited || visit(&key[section..], value)) {
                passed += 1;
                if scan.reverse { rows.prev() } else { rows.next() }
            }
            visited = visited.max(passed);
            // An iterator that fails just looks exhausted.
            rows.status()
        })
    }

    fn footprint(&self, scan: Scan<'_>) -> Footprint {
        let (start, end) = (row_key(scan.table, scan.start), end_key(scan.table, scan.end));
        let in_files = self.borrow_owner().db.get_approximate_sizes(&[rocksdb::Range::new(&start, &end)]);
        Footprint { in_memory: 0, in_files: in_files.into_iter().sum() }
    }
}

fn record_rows(db: &DB) -> rocksdb::DBIterator<'_> {
    let options = bounded(ReadOptions::default(), &[RECORDS], &[RECORDS + 1]);
    db.iterator_opt(rocksdb::IteratorMode::Start, options)
}

fn group_of_record(key: &[u8]) -> Option<ShardId> {
    key[1..].try_into().ok().map(ShardId::from_be_bytes)
}

fn unlogged() -> rocksdb::WriteOptions {
    let mut options = rocksdb::WriteOptions::default();
    options.disable_wal(true);
    options
}

fn write_error(error: impl std::fmt::Display) -> WriteError {
    WriteError(format!("state: {error}"))
}
