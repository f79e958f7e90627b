//! Adds a new copy's files to the last level, where no compaction need rewrite them.
//!
//! RocksDB puts them there only if no level has a key or a tombstone in their range, and no file of the last level spans it.
//! A file of another level that does would join them all into one stack, so those are cut too.
//! Files that cannot go there are as right anywhere else, and are added slowly while compaction is behind.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLockWriteGuard};
use tidewell_model::storage::{HashRange, Period, Table};

use super::borders::borders_of;
use super::file_calls::{Terms, add_files};
use super::files::File;
use super::{COMPACTION_POLL, Rocks};
use crate::command::Territory;

const LONGEST_WAIT_FOR_READERS: Duration = Duration::from_secs(1);
/// For each file. Writers may keep compaction behind for good, and are slowed further by the files.
const LONGEST_WAIT_FOR_COMPACTIONS: Duration = Duration::from_millis(500);
/// Less than would slow writes.
const MOST_FILL: f64 = 1.5;

/// One table's files of an import, in order.
pub struct Run {
    pub table: Table,
    pub files: Vec<(PathBuf, u64)>,
}

/// The imports that are under way.
#[derive(Default)]
pub(super) struct Expected {
    /// Each one's range, and the periods in which it has rows so far.
    imports: Mutex<BTreeMap<u64, (HashRange, BTreeSet<Period>)>>,
    /// Held from finding an import still expected until its files are added.
    pub adding: Mutex<()>,
}

impl Expected {
    pub fn periods(&self) -> BTreeSet<Period> {
        self.imports.lock().values().flat_map(|(_, periods)| periods).copied().collect()
    }

    /// The keys at which compactions end their files, to keep out of the imports' ranges.
    pub fn cuts(&self) -> Vec<Vec<u8>> {
        let imports = self.imports.lock();
        let spans = imports.values().flat_map(|(range, periods)| {
            let tables = Territory::of_shard(*range).tables(periods.iter().copied());
            tables.into_iter().flat_map(|table| borders_of(table, *range))
        });
        spans.map(|key| key.to_vec()).collect()
    }
}

impl Rocks {
    /// Compactions then keep out of the range, and each later write lists the periods.
    pub fn expect_import(&self, number: u64, range: HashRange, periods: &BTreeSet<Period>) {
        self.expected.imports.lock().insert(number, (range, periods.clone()));
    }

    /// Its files arrive before [`Rocks::admit`] next returns, or never.
    pub fn forget_import(&self, number: u64) {
        self.expected.imports.lock().remove(&number);
    }

    /// The range's former rows were gone as of the sequence `cleared`, and the list of periods names those of the runs.
    pub fn ingest(&self, number: u64, range: HashRange, runs: &[Run], cleared: u64) -> Result<(), String> {
        let job = Ingestion { rocks: self, number, range, cleared };
        job.wait(LONGEST_WAIT_FOR_READERS, || self.has_snapshot_before(cleared));
        for run in runs {
            self.leisure.set_awaited(true);
            let is_added = job.put_at_the_bottom(run);
            self.leisure.set_awaited(false);
            let left = if is_added? { &[] } else { &run.files[..] };
            for files in left.chunks(1) {
                self.measure_headroom();
                job.wait(LONGEST_WAIT_FOR_COMPACTIONS, || self.awaited_fill() >= MOST_FILL);
                job.add(files, false, &self.compaction.take_turn())?;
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

    /// Says whether it did. If a remedy fails, so does the next attempt.
    fn put_at_the_bottom(&self, run: &Run) -> Result<bool, String> {
        let (rocks, [start, end]) = (self.rocks, borders_of(run.table, self.range));
        let is_worth_a_remedy = run.files.iter().map(|it| it.1).sum::<u64>() >= rocks.limits().file_bytes / 2;
        let attempt = || {
            let turn = rocks.compaction.take_turn();
            let spans_it =
                |file: &&File| file.level > 0 && file.first[..] < start[..] && end[..] <= file.last[..];
            if is_worth_a_remedy {
                let cuts = rocks
                    .plan(|it| Vec::from_iter(it.files.all().filter(spans_it).map(|file| it.in_place(file))));
                cuts.iter().for_each(|job| drop(rocks.run_in_turn(job, 0)));
            }
            self.add(&run.files, true, &turn)
        };
        // Then the range's former rows, or their tombstone, are in the way.
        Ok(attempt()?
            || is_worth_a_remedy && rocks.merge_keys(&start[..]..&end[..], false).is_ok() && attempt()?)
    }

    /// Says whether it did.
    fn add(
        &self,
        files: &[(PathBuf, u64)],
        is_only_at_the_bottom: bool,
        _turn: &RwLockWriteGuard<'_, ()>,
    ) -> Result<bool, String> {
        let _adding = self.rocks.expected.adding.lock();
        if !self.is_expected() {
            return Err("it was called off".into());
        }
        // Only a snapshot from before the range was cleared must not see them.
        let terms = Terms {
            is_only_at_the_bottom,
            is_hidden_from_snapshots: self.rocks.has_snapshot_before(self.cleared),
        };
        let added = add_files(&self.rocks.db, files.iter().map(|(path, _)| path.as_path()), terms);
        added.inspect_err(|error| _ = self.rocks.bad_files.note(error))
    }
}
