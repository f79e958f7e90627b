//! Adds a new copy's files to the last level, where no compaction need rewrite them.
//!
//! RocksDB puts them there only if no level has a key or a tombstone in their range, no file of the last level spans it, and no
//! running compaction does. Files that cannot go there are as right anywhere else, and are added no faster than they are compacted.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::{CompactOptions, Options, properties};
use tidewell_model::storage::{HashRange, Period, Table};

use super::cuts::Cuts;
use super::file_calls::{Terms, add_files, rewrite_file};
use super::keys::{StoredKey, end_key, row_key};
use super::{COMPACTION_POLL, Rocks};
use crate::command::Territory;
use crate::disk::tuning::{HURRIED_FIRST_LEVEL_FILES, LAST_LEVEL};

const LONGEST_WAIT_FOR_READERS: Duration = Duration::from_secs(1);
const LONGEST_WAIT_FOR_COMPACTIONS: Duration = Duration::from_secs(120);
/// Fewer than would slow writes.
const MOST_FIRST_LEVEL_FILES: u64 = HURRIED_FIRST_LEVEL_FILES - 4;

/// One table's files of an import, in order.
pub struct Run {
    pub table: Table,
    pub files: Vec<(PathBuf, u64)>,
}

/// The imports that are under way.
pub(super) struct Expected {
    /// Each one's range, and the periods in which it has rows so far.
    imports: Mutex<BTreeMap<u64, (HashRange, BTreeSet<Period>)>>,
    cuts: Cuts,
    /// Held from finding an import still expected until its files are added.
    pub adding: Mutex<()>,
}

impl Expected {
    pub fn new(options: &mut Options) -> Self {
        Self { imports: Mutex::default(), cuts: Cuts::new(options), adding: Mutex::default() }
    }

    pub fn periods(&self) -> BTreeSet<Period> {
        self.imports.lock().values().flat_map(|(_, periods)| periods).copied().collect()
    }

    fn change(&self, change: impl FnOnce(&mut BTreeMap<u64, (HashRange, BTreeSet<Period>)>)) {
        let mut imports = self.imports.lock();
        change(&mut imports);
        let spans = imports.values().flat_map(|(range, periods)| {
            let tables = Territory::of_shard(*range).tables(periods.iter().copied());
            tables.into_iter().flat_map(|table| span(table, *range))
        });
        self.cuts.set(&Vec::from_iter(spans));
    }
}

fn span(table: Table, range: HashRange) -> [StoredKey; 2] {
    let territory = Territory::of_shard(range);
    [row_key(table, territory.start()), end_key(table, territory.end())]
}

impl Rocks {
    /// Compactions then keep out of the range, and each later write lists the periods.
    pub fn expect_import(&self, number: u64, range: HashRange, periods: &BTreeSet<Period>) {
        self.expected.change(|imports| drop(imports.insert(number, (range, periods.clone()))));
    }

    /// Its files arrive before [`Rocks::admit`] next returns, or never.
    pub fn forget_import(&self, number: u64) {
        self.expected.change(|imports| drop(imports.remove(&number)));
    }

    /// The range's former rows were gone as of the sequence `cleared`, and the list of periods names those of the runs.
    pub fn ingest(&self, number: u64, range: HashRange, runs: &[Run], cleared: u64) -> Result<(), String> {
        let job = Ingestion { rocks: self, number, range, cleared };
        job.wait(LONGEST_WAIT_FOR_READERS, || self.has_snapshot_before(cleared));
        let mut left = job.put_at_the_bottom(Vec::from_iter(runs))?;
        if left.iter().any(|run| job.is_large(run)) {
            // A compaction of the first level spans all keys, and the next may follow at once.
            self.leisure.set_awaited(true);
            let paused = self.db.set_options(&[("disable_auto_compactions", "true")]);
            let rest = job.make_way(left);
            let resumed = self.db.set_options(&[("disable_auto_compactions", "false")]);
            self.leisure.set_awaited(false);
            left = paused.and(resumed).map_err(String::from).and(rest)?;
        }
        for run in left {
            for files in run.files.chunks(1) {
                self.measure_headroom();
                job.wait(LONGEST_WAIT_FOR_COMPACTIONS, || {
                    self.backlog().is_some() || self.first_level_files() >= MOST_FIRST_LEVEL_FILES
                });
                job.add(files, false)?;
            }
        }
        self.measure_headroom();
        Ok(())
    }
}

struct Ingestion<'a> {
    rocks: &'a Rocks,
    number: u64,
    range: HashRange,
    cleared: u64,
}

impl Ingestion<'_> {
    fn is_expected(&self) -> bool {
        self.rocks.expected.imports.lock().contains_key(&self.number)
    }

    fn wait(&self, longest: Duration, goes_on: impl Fn() -> bool) {
        let began = Instant::now();
        while goes_on() && self.is_expected() && began.elapsed() < longest {
            std::thread::sleep(4 * COMPACTION_POLL);
        }
    }

    /// Whether it is worth the rewriting of a file or two.
    fn is_large(&self, run: &Run) -> bool {
        run.files.iter().map(|(_, bytes)| bytes).sum::<u64>() >= self.rocks.scale().file_bytes() / 2
    }

    /// No compaction may begin meanwhile. Returns the runs that are left.
    fn make_way<'a>(&self, runs: Vec<&'a Run>) -> Result<Vec<&'a Run>, String> {
        let Rocks { db, .. } = self.rocks;
        self.wait(LONGEST_WAIT_FOR_COMPACTIONS, || self.rocks.count(properties::NUM_RUNNING_COMPACTIONS) > 0);
        let mut left = Vec::new();
        for run in runs {
            let [start, end] = span(run.table, self.range);
            let cut = || {
                let files =
                    db.live_files().unwrap_or_default().into_iter().filter(|it| it.level == LAST_LEVEL);
                let spans_it = |file: &rocksdb::LiveFile| {
                    file.start_key.as_deref() < Some(&end[..]) && file.end_key.as_deref() >= Some(&start[..])
                };
                // If that fails, so does the next attempt to add the files.
                files.filter(spans_it).for_each(|file| drop(rewrite_file(db, &file)));
            };
            // It touches only the levels that still have the range's former rows, or their tombstone.
            let drop_former_rows = || {
                let mut options = CompactOptions::default();
                options.set_exclusive_manual_compaction(false);
                db.compact_range_opt(Some(&start), Some(&end), &options);
            };
            let mut remedies =
                [&cut as &dyn Fn(), &drop_former_rows, &cut].into_iter().filter(|_| self.is_large(run));
            while !self.add(&run.files, true)? {
                let Some(remedy) = remedies.next() else {
                    left.push(run);
                    break;
                };
                remedy();
            }
        }
        Ok(left)
    }

    /// Returns the runs that cannot go there.
    fn put_at_the_bottom<'a>(&self, runs: Vec<&'a Run>) -> Result<Vec<&'a Run>, String> {
        let left = runs.into_iter().map(|run| Ok((!self.add(&run.files, true)?).then_some(run)));
        left.filter_map(Result::transpose).collect()
    }

    /// Says whether it did.
    fn add(&self, files: &[(PathBuf, u64)], is_only_at_the_bottom: bool) -> Result<bool, String> {
        let _adding = self.rocks.expected.adding.lock();
        if !self.is_expected() {
            return Err("it was called off".into());
        }
        // Only a snapshot from before the range was cleared must not see them. RocksDB rewrites files that it hides, later.
        let terms = Terms {
            is_only_at_the_bottom,
            is_hidden_from_snapshots: self.rocks.has_snapshot_before(self.cleared),
        };
        let added = add_files(&self.rocks.db, files.iter().map(|(path, _)| path.as_path()), terms);
        added.inspect_err(|error| _ = self.rocks.bad_files.note(error))
    }
}
