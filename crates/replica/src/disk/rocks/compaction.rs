//! Runs the jobs of the [`Planner`], on as many threads as their pace needs. RocksDB compacts nothing by itself.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select};
use parking_lot::{Mutex, ReentrantMutex, RwLock, RwLockWriteGuard};

use super::Rocks;
use super::cutter::cutting;
use super::emptied::Shrinkage;
use super::file_calls::{compact_files, without_compactions};
use super::files::{Stack, bytes_of, work_of};
use super::plan::{Job, Planner};
use super::sweep::Sweeps;
use crate::disk::full::is_lack_of_room;
use crate::disk::tuning::FILL_DURING_A_BATCH;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(60);
/// The merges that only free disk hold up a batch for no more than this many times its size.
const SHRINKING_PER_BATCH: u64 = 16;
/// The copies of a shard take the same writes, so without chance they would all merge at the same moments.
const DUE_FILLS: Range<f64> = 0.85..1.0;
/// Beside the first thread, and on at most half of the cores.
const MOST_HELPERS: usize = 3;
/// How many merges the estimate of outdated rows is a mean of.
const MERGES_IN_ESTIMATE: f64 = 4.0;

pub(super) struct Compaction {
    /// Held from planning jobs until they have run. An import and a wipe plan their own.
    pub planning: ReentrantMutex<()>,
    pub sweeps: Mutex<Sweeps>,
    /// Shared by jobs, and held alone by whoever adds or unlinks files below the first level.
    turn: RwLock<()>,
    /// There is a [`Compactor`], and it has not just failed. Otherwise nobody may wait for it.
    is_working: AtomicBool,
    is_merging_a_batch: AtomicBool,
    outlook: Mutex<Outlook>,
    /// Of a job that found no room.
    warned_at: Mutex<Option<Instant>>,
    wake: Sender<()>,
    woken: Receiver<()>,
}

/// For the time until the next batch.
#[derive(Clone, Copy)]
struct Outlook {
    due_fill: f64,
    /// The share of newer runs' bytes that merges have lately freed. It is 0 while rows are only added.
    outdating: f64,
    /// A merge has told since the last batch.
    is_outdating_known: bool,
    /// Of the last batch, until it has settled.
    batch_work: Option<u64>,
    /// Of the merges that have freed disk since the last batch settled.
    freeing_work: u64,
}

impl Default for Outlook {
    fn default() -> Self {
        let due_fill = rand::random_range(DUE_FILLS);
        Self { due_fill, outdating: 1.0, is_outdating_known: false, batch_work: None, freeing_work: 0 }
    }
}

impl Default for Compaction {
    fn default() -> Self {
        let (wake, woken) = crossbeam_channel::bounded(1);
        let (planning, sweeps, turn, warned_at, is_working, is_merging_a_batch, outlook) = Default::default();
        Self { planning, sweeps, turn, warned_at, is_working, is_merging_a_batch, outlook, wake, woken }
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

    pub fn take_turn(&self) -> RwLockWriteGuard<'_, ()> {
        self.turn.write()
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
        shrinkages.try_iter().for_each(|shrinkage| rocks.note_shrinkage(shrinkage));
        let has_succeeded = rocks.compact_once().is_ok();
        rocks.compaction.is_working.store(has_succeeded, Relaxed);
        if rocks.compact_emptied() && has_succeeded {
            rocks.compaction.wake();
        }
        let is_sweeping = rocks.sweep();
        if is_sweeping {
            rocks.compaction.wake();
        }
        rocks.measure_headroom();
        let is_idle = rocks.compaction.woken.is_empty();
        let next = match has_succeeded || is_sweeping {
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
        if is_idle {
            rocks.leisure.resume();
        }
        shrinkage.into_iter().for_each(|shrinkage| rocks.note_shrinkage(shrinkage));
    }
}

pub(super) fn lateness(fill: f64, is_merging_a_batch: bool) -> f64 {
    (fill - 1.0 - if is_merging_a_batch { FILL_DURING_A_BATCH } else { 0.0 }).max(0.0)
}

/// A job keeps the threads that it began with, so they must come when the pace needs them, and not only once it is late.
pub(super) fn helpers(for_the_pace: usize, is_hurried: bool, cores: usize) -> usize {
    let most = MOST_HELPERS.min(cores.saturating_sub(1) / 2);
    if is_hurried { most } else { for_the_pace.min(most) }
}

impl Rocks {
    /// Up to one batch. Each part is tried even if another fails, so that a bad file holds up only its own stack.
    fn compact_once(&self) -> Result<(), String> {
        let _planning = self.compaction.planning.lock();
        let tidied = [self.settle(), self.run_all(|it| it.dropping(self.oldest_read())), self.shrink()];
        if self.is_batch_due() {
            let Outlook { outdating, freeing_work, .. } = self.outlook();
            *self.compaction.outlook.lock() = Outlook { outdating, freeing_work, ..Outlook::default() };
            self.merge_batch()?;
        }
        tidied.into_iter().collect()
    }

    fn outlook(&self) -> Outlook {
        *self.compaction.outlook.lock()
    }

    /// New rows free nothing until they have reached their stacks.
    pub(super) fn is_batch_due(&self) -> bool {
        let fill = self.plan(|it| it.fill());
        fill >= self.outlook().due_fill || fill > 0.0 && self.is_short_of_room()
    }

    /// By how many batches the first level is fuller than an even pace would leave it.
    pub(super) fn lateness(&self) -> f64 {
        lateness(self.awaited_fill(), self.compaction.is_merging_a_batch.load(Relaxed))
    }

    fn merge_batch(&self) -> Result<(), String> {
        let Some(job) = self.plan(|it| it.batch()) else { return Ok(()) };
        self.compaction.outlook.lock().batch_work = Some(job.work);
        self.compaction.is_merging_a_batch.store(true, Relaxed);
        let result = self.run_one(&job, self.helpers());
        self.measure_headroom();
        self.compaction.is_merging_a_batch.store(false, Relaxed);
        result
    }

    fn settle(&self) -> Result<(), String> {
        self.run_all(|planner| {
            // A move needs no room and reads nothing, so it works where a merge may fail.
            let (jobs, merging_work) =
                planner.settling(self.compaction.is_working() && !self.is_short_of_room());
            let outlook = &mut *self.compaction.outlook.lock();
            if let Some(batch_work) = outlook.batch_work.take() {
                let owed = merging_work + std::mem::take(&mut outlook.freeing_work) as f64;
                self.leisure.expect_merges(owed, batch_work);
            }
            jobs
        })
    }

    /// Merges the stacks that waste disk, and then those that waste reads, which hold up no batch.
    fn shrink(&self) -> Result<(), String> {
        let mut spent = 0;
        while spent <= SHRINKING_PER_BATCH * bytes_of(&self.files().new) || !self.is_batch_due() {
            let (Outlook { outdating, is_outdating_known, .. }, is_due) =
                (self.outlook(), self.is_batch_due());
            let step = self.plan(|planner| {
                let bloated = planner.bloated(if is_outdating_known { outdating } else { 1.0 });
                let stack = bloated.or_else(|| planner.ended().filter(|_| !is_due))?;
                let tells = bloated.is_some() && planner.splitting(stack).is_none();
                Some((planner.whole(stack), stack.clone(), tells))
            });
            let Some((jobs, stack, tells)) = step else { break };
            self.run(&jobs)?;
            spent += stack.bytes;
            if tells {
                self.note_merged(&stack);
            }
        }
        Ok(())
    }

    fn note_merged(&self, old: &Stack) {
        let (files, after) = (self.files(), [&old.last[..], &[0]].concat());
        let left =
            files.stacks.iter().filter(|it| it.overlaps(&old.first[..]..&after[..])).map(|it| it.bytes);
        let share = old.bytes.saturating_sub(left.sum()) as f64 / old.newer_bytes().max(1) as f64;
        let outlook = &mut *self.compaction.outlook.lock();
        outlook.outdating += (share.min(1.0) - outlook.outdating) / MERGES_IN_ESTIMATE;
        outlook.is_outdating_known = true;
        outlook.freeing_work += work_of(&old.files);
    }

    /// Merges all that has been written to these keys into the last level, which leaves out what was replaced or deleted.
    /// With `is_thorough`, no old file stays.
    pub(super) fn merge_keys(&self, keys: Range<&[u8]>, is_thorough: bool) -> Result<(), String> {
        let _planning = self.compaction.planning.lock();
        let newest = self.files().new.last().map(|file| file.name.clone());
        while self.files().new.iter().any(|file| Some(&file.name) == newest.as_ref()) {
            self.settle()?;
            self.merge_batch()?;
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
            self.run(&jobs)?;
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

    /// How many more threads may work now. Their jobs together are no larger than a batch, for which there is room.
    fn helpers(&self) -> usize {
        let (is_hurried, limits) = self.plan(|it| (it.is_hurried(), it.limits));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        helpers(self.leisure.helpers(), is_hurried, cores)
            .min((limits.batch_bytes / limits.stack_bytes()) as usize)
    }

    /// Tries them all. No two may share a file, or keys of a level.
    pub(super) fn run(&self, jobs: &[Job]) -> Result<(), String> {
        let left = Mutex::new(jobs.iter());
        let work = || {
            let results = std::iter::from_fn(|| left.lock().next()).map(|job| self.run_one(job, 0));
            results.fold(Ok(()), Result::and)
        };
        let result = std::thread::scope(|scope| {
            let helpers = Vec::from_iter((1..jobs.len()).take(self.helpers()).map(|_| scope.spawn(work)));
            let own = work();
            helpers.into_iter().map(|it| it.join().expect("a compaction has panicked")).fold(own, Result::and)
        });
        self.measure_headroom();
        result
    }

    fn run_one(&self, job: &Job, helpers: usize) -> Result<(), String> {
        let _turn = self.compaction.turn.read();
        self.run_in_turn(job, helpers)
    }

    pub(super) fn run_in_turn(&self, job: &Job, helpers: usize) -> Result<(), String> {
        self.check_for_fatal_error()?;
        let borders = if job.is_move { Vec::new() } else { self.borders() };
        let cuts = [&job.cuts[..], &borders, &self.expected.cuts()].concat();
        let result = cutting(cuts, &self.leisure, || compact_files(&self.db, job, helpers as u32));
        self.leisure.end_job(if result.is_ok() { job.work } else { 0 });
        match result {
            // Its files have been merged or dropped since it was planned.
            Err(error) if error.contains("does not exist") && !self.has_all(&job.files) => Ok(()),
            Err(error) if is_lack_of_room(&error) => {
                self.warn_of_lack(job);
                Err(error)
            }
            result => result.inspect_err(|error| tracing::debug!(error, "a compaction has failed")),
        }
    }

    fn warn_of_lack(&self, job: &Job) {
        let mut warned_at = self.compaction.warned_at.lock();
        if warned_at.is_none_or(|at| at.elapsed() >= WARN_EVERY) {
            *warned_at = Some(Instant::now());
            let mib =
                bytes_of(self.files().all().filter(|it| job.files.contains(&it.name))).div_ceil(1 << 20);
            tracing::error!("a compaction waits for room on the disk; it needs up to {mib} MiB free");
        }
    }

    fn has_all(&self, names: &[String]) -> bool {
        let files = self.files();
        names.iter().all(|name| files.all().any(|file| file.name == *name))
    }
}
