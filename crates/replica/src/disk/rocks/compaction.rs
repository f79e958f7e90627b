//! Runs the jobs of the [`Planner`], one at a time. RocksDB compacts nothing by itself.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, select};
use parking_lot::{Mutex, MutexGuard};

use super::Rocks;
use super::cutter::cutting;
use super::emptied::Shrinkage;
use super::file_calls::{compact_files, without_compactions};
use super::files::bytes_of;
use super::plan::{Job, Planner};
use crate::disk::tuning::compaction_lag;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
/// The merges that only free disk hold up a batch for no more than this many times its size.
const SHRINKING_PER_BATCH: u64 = 16;
/// The copies of a shard take the same writes, so without chance they would all merge at the same moments.
const DUE_FILLS: Range<f64> = 0.75..1.0;

pub(super) struct Compaction {
    /// Held for each job, and by an import that makes way for its files.
    turn: Mutex<()>,
    /// There is a [`Compactor`], and it has not just failed. Otherwise nobody may wait for it.
    is_working: AtomicBool,
    /// The bits of the fill at which the next batch is merged.
    due_fill: AtomicU64,
    wake: Sender<()>,
    woken: Receiver<()>,
}

impl Default for Compaction {
    fn default() -> Self {
        let (wake, woken) = crossbeam_channel::bounded(1);
        let due_fill = rand::random_range(DUE_FILLS).to_bits().into();
        Self { turn: Mutex::default(), is_working: false.into(), due_fill, wake, woken }
    }
}

impl Compaction {
    pub fn is_working(&self) -> bool {
        self.is_working.load(Relaxed)
    }

    pub fn is_running(&self) -> bool {
        self.turn.is_locked()
    }

    /// The files or the limits have changed.
    pub fn wake(&self) {
        self.wake.try_send(()).ok();
    }

    pub fn take_turn(&self) -> MutexGuard<'_, ()> {
        self.turn.lock()
    }
}

/// The thread. It ends with its owner, in the middle of a job.
pub struct Compactor {
    rocks: Arc<Rocks>,
    shrinkages: Option<Sender<Shrinkage>>,
    thread: Option<JoinHandle<()>>,
}

impl Compactor {
    pub fn start(rocks: &Arc<Rocks>) -> io::Result<Self> {
        let ((shrinkages, given), own) = (crossbeam_channel::unbounded(), rocks.clone());
        rocks.compaction.is_working.store(true, Relaxed);
        let thread =
            std::thread::Builder::new().name("state-compact".into()).spawn(move || work(&own, &given))?;
        Ok(Self { rocks: rocks.clone(), shrinkages: Some(shrinkages), thread: Some(thread) })
    }

    /// No snapshot has its rows any more.
    pub fn give(&self, shrinkage: Shrinkage) {
        self.shrinkages.as_ref().and_then(|it| it.send(shrinkage).ok()).expect("compaction has panicked");
    }

    pub fn wake(&self) {
        self.rocks.compaction.wake();
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.shrinkages = None;
        without_compactions(&self.rocks.db, || self.thread.take().map(JoinHandle::join));
        self.rocks.compaction.is_working.store(false, Relaxed);
    }
}

fn work(rocks: &Rocks, shrinkages: &Receiver<Shrinkage>) {
    loop {
        shrinkages.try_iter().for_each(|shrinkage| rocks.compact_emptied(shrinkage));
        let has_succeeded = rocks.compact_once().is_ok();
        rocks.compaction.is_working.store(has_succeeded, Relaxed);
        rocks.measure_headroom();
        let next = match has_succeeded {
            true => select! {
                recv(shrinkages) -> shrinkage => shrinkage.map(Some).ok(),
                recv(rocks.compaction.woken) -> _ => Some(None),
            },
            false => select! {
                recv(shrinkages) -> shrinkage => shrinkage.map(Some).ok(),
                default(PAUSE_AFTER_FAILURE) => Some(None),
            },
        };
        let Some(shrinkage) = next else { return };
        shrinkage.into_iter().for_each(|shrinkage| rocks.compact_emptied(shrinkage));
    }
}

impl Rocks {
    /// Up to one batch. Each part is tried even if another fails, so that a bad file holds up only its own stack.
    fn compact_once(&self) -> Result<(), String> {
        let tidied = [self.settle(), self.run_all(|it| it.dropping(self.oldest_read())), self.shrink()];
        if self.is_batch_due() {
            self.compaction.due_fill.store(rand::random_range(DUE_FILLS).to_bits(), Relaxed);
            self.run(self.plan(|it| it.batch()))?;
        }
        tidied.into_iter().collect()
    }

    pub(super) fn is_batch_due(&self) -> bool {
        self.plan(|it| it.fill()) >= f64::from_bits(self.compaction.due_fill.load(Relaxed))
    }

    fn settle(&self) -> Result<(), String> {
        self.run_all(|it| it.settling(compaction_lag(it.fill()) > 0.0))
    }

    fn shrink(&self) -> Result<(), String> {
        let mut spent = 0;
        while let jobs @ [_, ..] = &self.plan(|it| it.shrinking())[..] {
            let files = self.files();
            if spent > SHRINKING_PER_BATCH * bytes_of(&files.new) && self.is_batch_due() {
                break;
            }
            spent += jobs.iter().map(|job| job.bytes).sum::<u64>();
            self.run(jobs)?;
        }
        Ok(())
    }

    /// Merges all that has been written to these keys into the last level, which leaves out what was replaced or deleted.
    /// With `is_thorough`, no old file stays.
    pub(super) fn merge_keys(&self, keys: Range<&[u8]>, is_thorough: bool) -> Result<(), String> {
        let newest = self.files().new.last().map(|file| file.name.clone());
        while self.files().new.iter().any(|file| Some(&file.name) == newest.as_ref()) {
            self.settle()?;
            self.run(self.plan(|it| it.batch()))?;
        }
        let mut from = keys.start.to_vec();
        loop {
            let step = self.plan(|planner| {
                let mut stacks = planner.files.stacks.iter().filter(|it| it.overlaps(&from[..]..keys.end));
                let stack = stacks.find(|stack| is_thorough || !stack.is_merged())?;
                let after = [&stack.last[..], &[0]].concat();
                Some(
                    planner
                        .splitting(stack)
                        .map_or_else(|| (planner.whole(stack), after), |it| (it, from.clone())),
                )
            });
            let Some((jobs, next)) = step else { return Ok(()) };
            self.run(jobs)?;
            from = next;
            if self.is_batch_due() {
                self.compact_once()?;
            }
        }
    }

    pub(super) fn plan<T>(&self, plan: impl FnOnce(&Planner<'_>) -> T) -> T {
        plan(&Planner { files: &self.files(), limits: self.limits() })
    }

    fn run_all(&self, plan: impl Fn(&Planner<'_>) -> Vec<Job>) -> Result<(), String> {
        while let jobs @ [_, ..] = &self.plan(&plan)[..] {
            self.run(jobs)?;
        }
        Ok(())
    }

    /// Tries them all.
    fn run(&self, jobs: impl IntoIterator<Item = impl std::borrow::Borrow<Job>>) -> Result<(), String> {
        let results = jobs.into_iter().map(|job| {
            let turn = self.compaction.take_turn();
            let result = self.run_in_turn(job.borrow(), &turn);
            MutexGuard::unlock_fair(turn);
            result
        });
        let result = results.fold(Ok(()), Result::and);
        self.measure_headroom();
        result
    }

    pub(super) fn run_in_turn(&self, job: &Job, _turn: &MutexGuard<'_, ()>) -> Result<(), String> {
        self.check_for_fatal_error()?;
        let borders = if job.is_move { Vec::new() } else { self.borders() };
        let cuts = [&job.cuts[..], &borders, &self.expected.cuts()].concat();
        let result = cutting(&cuts, self.leisure.start_job(), || compact_files(&self.db, job));
        match result {
            // Its files have been merged or dropped since it was planned.
            Err(error) if error.contains("does not exist") && !self.has_all(&job.files) => Ok(()),
            result => result.inspect_err(|error| tracing::debug!(error, "a compaction has failed")),
        }
    }

    fn has_all(&self, names: &[String]) -> bool {
        let files = self.files();
        names.iter().all(|name| files.all().any(|file| file.name == *name))
    }
}
