//! Spreads write-back and compaction evenly over the time that they have.
//!
//! Both come in bursts, on all copies of a shard at once. At full speed a burst takes cores from requests, and
//! fills the disk's queue ahead of the log's syncs, although nothing needs its result for seconds. So they work in
//! short stints with rests between. Together they take a little more CPU time than they have needed on average:
//! write-back what gets it done in time, and compaction the rest.
//!
//! Within a stint they offer their core to any thread that waits for it, unless they are behind. That does what `SCHED_IDLE`
//! would, which a thread cannot leave again without privileges, and under which it could starve with a lock in hand.
//! See `journal/even-background-work.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

const STINT: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_millis(50);
/// The clock is read, and the core offered, once for this much work, in which a row counts for `ROW_BYTES` beside its value.
const BYTES_PER_LOOK: usize = 32 << 10;
const ROW_BYTES: usize = 256;
const LEAST_CORES: f64 = 0.2;
const LEAST_CORES_TO_WRITE_BACK: f64 = 0.17;
/// The share of its time below which write-back keeps its core.
const LEAST_TIME_TO_YIELD: f64 = 0.25;
/// So does any work that has had less than this, as beside a neighbour that never rests.
const LEAST_CORES_TO_YIELD: f64 = 0.1;
/// Work is planned as if it cost this many times what it did.
const MARGIN: f64 = 1.15;
/// What a byte costs is a mean over several compactions of the first level. The rate of bytes follows the load.
const FILES_IN_COST: f64 = 48.0;
const FILES_IN_RATE: f64 = 2.0;
/// In seconds and bytes. The first files see no compaction, and so seem cheap.
const FIRST_GUESS_OF_COST: Ratio = Ratio(30.0, 5e9);

#[derive(Clone, Default)]
pub struct Leisure(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// The bits of a float. The thread that sets it must not wait for one that gives way.
    time_left: AtomicU64,
    /// Compaction has a backlog.
    is_behind: AtomicBool,
    /// An import waits for compaction to end.
    is_awaited: AtomicBool,
    stints: AtomicU64,
    plan: Mutex<Plan>,
}

struct Plan {
    cores: f64,
    /// When all stints so far will have been made up for.
    rested_at: Instant,
    last_file_at: Instant,
    spent_since: Duration,
    cost_of_a_byte: Ratio,
    bytes_a_second: Ratio,
    cost_of_a_file: Duration,
}

/// Of two sums, in which older terms fade.
#[derive(Default)]
struct Ratio(f64, f64);

impl Ratio {
    fn add(&mut self, above: f64, below: f64, terms: f64) -> f64 {
        let kept = 1.0 - 1.0 / terms;
        *self = Self(self.0 * kept + above, self.1 * kept + below);
        self.0 / self.1
    }
}

impl Default for Plan {
    fn default() -> Self {
        Self {
            cores: f64::INFINITY,
            rested_at: Instant::now(),
            last_file_at: Instant::now(),
            spent_since: Duration::ZERO,
            cost_of_a_byte: FIRST_GUESS_OF_COST,
            bytes_a_second: Ratio::default(),
            cost_of_a_file: Duration::ZERO,
        }
    }
}

impl Plan {
    fn on_file(&mut self, now: Instant, bytes: f64, lag: f64) {
        let gap = now - std::mem::replace(&mut self.last_file_at, now);
        let spent = std::mem::take(&mut self.spent_since);
        let needed = self.cost_of_a_byte.add(spent.as_secs_f64(), bytes, FILES_IN_COST)
            * self.bytes_a_second.add(bytes, gap.as_secs_f64(), FILES_IN_RATE);
        self.cores = (MARGIN * needed).max(LEAST_CORES) / (1.0 - lag);
    }

    /// Returns how long compaction must now rest.
    fn charge(&mut self, now: Instant, cost: Duration) -> Duration {
        self.spent_since += cost;
        // Time that was lost in waiting for a core is made up for, but only a little of it.
        let from = self.rested_at.max(now - cost - 4 * STINT);
        self.rested_at = (from + cost.div_f64(self.cores)).min(now + LONGEST_REST);
        self.rested_at - now
    }
}

impl Leisure {
    /// The share of its time that the running write-back has left. From 0 down it does not rest, as at first.
    pub fn set_time_left(&self, share: f64) {
        self.0.time_left.store(share.to_bits(), Relaxed);
    }

    /// While it is, compaction neither rests nor gives way.
    pub fn set_behind(&self, is_behind: bool) {
        self.0.is_behind.store(is_behind, Relaxed);
    }

    /// While it is, compaction does not rest.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.0.is_awaited.store(is_awaited, Relaxed);
    }

    /// For any work but a write-back.
    pub fn start_job(&self) -> Stints {
        self.start(None)
    }

    /// How many there have been.
    pub fn stints(&self) -> u64 {
        self.0.stints.load(Relaxed)
    }

    fn time_left(&self) -> f64 {
        f64::from_bits(self.0.time_left.load(Relaxed))
    }

    /// Compaction hurries as its `lag` rises from 0, and from 1 on it does not rest.
    pub fn end_write_back(&self, stints: Stints, lag: f64) {
        self.0.plan.lock().on_file(Instant::now(), stints.bytes as f64, lag);
    }

    pub fn start_write_back(&self) -> Stints {
        let expected = self.0.plan.lock().cost_of_a_file;
        self.start(Some(WriteBack { began_at: Instant::now(), expected, spent: Duration::ZERO }))
    }

    fn start(&self, write_back: Option<WriteBack>) -> Stints {
        let (leisure, start @ (began_at, cpu_time)) = (self.clone(), (Instant::now(), cpu_time()));
        Stints { leisure, write_back, start, began_at, cpu_time, bytes: 0, looked_at_bytes: 0 }
    }
}

struct WriteBack {
    began_at: Instant,
    expected: Duration,
    spent: Duration,
}

impl WriteBack {
    /// The steady pace at which it ends just in time.
    fn cores(&self, now: Instant, time_left: f64) -> f64 {
        if time_left <= 0.0 {
            return f64::INFINITY;
        }
        let work_left = self.expected.mul_f64(MARGIN).saturating_sub(self.spent).max(self.spent / 8);
        let cores = work_left.div_duration_f64(now - self.began_at) * (1.0 - time_left) / time_left;
        cores.max(LEAST_CORES_TO_WRITE_BACK)
    }
}

/// One write-back or compaction, on the thread that started it.
pub struct Stints {
    leisure: Leisure,
    write_back: Option<WriteBack>,
    /// Of all the work, with the thread's CPU time then. The next two are of the present stint.
    start: (Instant, Duration),
    began_at: Instant,
    cpu_time: Duration,
    bytes: usize,
    looked_at_bytes: usize,
}

impl Stints {
    /// Follows each row or block, and may sleep.
    pub fn count(&mut self, bytes: usize) {
        self.bytes += ROW_BYTES + bytes;
        if self.bytes < self.looked_at_bytes + BYTES_PER_LOOK {
            return;
        }
        self.looked_at_bytes = self.bytes;
        if self.began_at.elapsed() >= STINT {
            std::thread::sleep(self.end_stint(Instant::now()));
            self.began_at = Instant::now();
        }
        if self.has_time() && !self.is_starving() {
            std::thread::yield_now();
        }
    }

    fn has_time(&self) -> bool {
        match self.write_back {
            Some(_) => self.leisure.time_left() > LEAST_TIME_TO_YIELD,
            None => !self.leisure.0.is_behind.load(Relaxed),
        }
    }

    fn is_starving(&self) -> bool {
        let (started_at, cpu_time_then) = self.start;
        (self.cpu_time - cpu_time_then + STINT).div_f64(LEAST_CORES_TO_YIELD) < self.began_at - started_at
    }

    fn end_stint(&mut self, now: Instant) -> Duration {
        let before = std::mem::replace(&mut self.cpu_time, cpu_time());
        let (cost, mut plan) = (self.cpu_time.saturating_sub(before), self.leisure.0.plan.lock());
        let rest = plan.charge(now, cost);
        self.leisure.0.stints.fetch_add(1, Relaxed);
        let Some(work) = &mut self.write_back else {
            return if self.has_time() && !self.leisure.0.is_awaited.load(Relaxed) {
                rest
            } else {
                Duration::ZERO
            };
        };
        work.spent += cost;
        // A flush may end a buffer that is far from full.
        plan.cost_of_a_file = work.spent.max(work.expected * 3 / 4);
        let cores = work.cores(now, self.leisure.time_left());
        cost.div_f64(cores).saturating_sub(now - self.began_at).min(5 * STINT)
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::tuning::{BATCH_FILES, compaction_lag};

    const FILE_EVERY: Duration = Duration::from_secs(2);
    const FILE_BYTES: f64 = 2e8;

    fn lag_at(files: u64) -> f64 {
        compaction_lag(files as f64 / BATCH_FILES as f64)
    }

    /// The cores that compaction takes while each of 400 files gathers, if it needs `cores` on average. Also the
    /// most files that the first level holds.
    fn compact(cores: f64) -> (Vec<f64>, u64) {
        let (mut plan, mut now) = (Plan::default(), Instant::now() + FILE_EVERY);
        let (mut files, mut most_files, mut in_work, mut work_left) = (0, 0, 0, Duration::ZERO);
        let taken = Vec::from_iter((0..400).map(|_| {
            files += 1;
            most_files = files.max(most_files);
            plan.on_file(now, FILE_BYTES, lag_at(files));
            let next_file_at = now + FILE_EVERY;
            while now < next_file_at && files >= BATCH_FILES as u64 {
                if in_work == 0 {
                    (in_work, work_left) = (files, FILE_EVERY.mul_f64(cores * BATCH_FILES as f64));
                }
                now += plan.charge(now, STINT);
                work_left = work_left.saturating_sub(STINT);
                files -= if work_left.is_zero() { std::mem::take(&mut in_work) } else { 0 };
            }
            now = next_file_at;
            plan.spent_since.div_duration_f64(FILE_EVERY)
        }));
        (taken, most_files)
    }

    #[test]
    fn compaction_keeps_up_without_bursts_whatever_it_needs() {
        for needed in [0.3, 0.7, 2.0] {
            let (taken, most_files) = compact(needed);
            assert!(lag_at(most_files - 1) < 1.0, "{most_files} files for {needed} cores");
            let most = taken[200..].iter().copied().fold(0.0, f64::max);
            assert!(most < 1.5 * needed, "{most} cores for {needed}");
        }
    }

    #[test]
    fn compaction_rests_for_the_stints_of_other_threads_too_until_it_is_urgent() {
        let (mut plan, now) = (Plan::default(), Instant::now() + FILE_EVERY);
        plan.on_file(now, 1.0, 0.0);
        let rests = [(); 30].map(|()| plan.charge(now, STINT));
        assert_eq!((rests[6] - rests[5], rests[29]), (STINT.div_f64(LEAST_CORES), LONGEST_REST));
        plan.on_file(now, 1.0, 1.0);
        assert_eq!(plan.charge(now + LONGEST_REST, 100 * STINT), Duration::ZERO);
    }

    #[test]
    fn a_stint_that_is_over_is_followed_by_a_rest() {
        let leisure = Leisure::default();
        leisure.set_time_left(1.0);
        leisure.0.plan.lock().cores = 1e-3;
        for (mut stints, rest) in
            [(leisure.start(None), LONGEST_REST), (leisure.start_write_back(), 5 * STINT)]
        {
            let began_at = stints.began_at;
            while cpu_time() < stints.cpu_time + 2 * STINT {}
            let before = Instant::now();
            stints.count(BYTES_PER_LOOK);
            // For a write-back, a wait for a core was a rest too.
            let paid_at =
                stints.write_back.as_ref().map(|_| began_at + (2 * STINT).div_f64(LEAST_CORES_TO_WRITE_BACK));
            assert!(stints.began_at >= before + rest || paid_at.is_some_and(|at| stints.began_at >= at));
        }
    }

    #[test]
    fn work_that_is_behind_neither_gives_way_nor_rests() {
        let leisure = Leisure::default();
        leisure.0.plan.lock().cores = 1e-3;
        let (mut compaction, write_back) = (leisure.start(None), leisure.start_write_back());
        leisure.set_time_left(1.0);
        assert!(compaction.has_time() && write_back.has_time());
        leisure.set_time_left(0.1);
        leisure.set_behind(true);
        assert!(!compaction.has_time() && !write_back.has_time());
        while cpu_time() < compaction.cpu_time + STINT {}
        assert_eq!(compaction.end_stint(Instant::now()), Duration::ZERO);
    }

    #[test]
    fn work_that_gets_next_to_no_core_stops_giving_way() {
        let mut stints = Leisure::default().start(None);
        assert!(!stints.is_starving());
        (stints.began_at, stints.cpu_time) = (stints.began_at + 1_000 * STINT, stints.cpu_time + 50 * STINT);
        assert!(stints.is_starving());
        stints.cpu_time += 100 * STINT;
        assert!(!stints.is_starving());
    }

    #[test]
    fn write_back_keeps_a_steady_pace_and_ends_nearly_in_time_even_if_it_costs_twice_as_much() {
        let (began_at, expected) = (Instant::now(), FILE_EVERY / 3);
        let write = |cost: Duration| {
            let mut work = WriteBack { began_at, expected, spent: Duration::ZERO };
            let (mut taken, mut most) = (STINT, 0.0);
            while work.spent < cost {
                let cores = work.cores(began_at + taken, 1.0 - taken.div_duration_f64(FILE_EVERY)).min(1.0);
                (work.spent, most) = (work.spent + STINT, cores.max(most));
                taken += STINT.div_f64(cores);
            }
            (taken.div_duration_f64(FILE_EVERY), most)
        };
        let (time, most_cores) = write(expected);
        assert!((0.8..1.0).contains(&time) && most_cores < 0.45, "{time}, {most_cores}");
        assert!(write(2 * expected).0 < 1.25);
    }
}
