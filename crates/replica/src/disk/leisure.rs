//! Spreads write-back and compaction evenly over the time that they have.
//!
//! Both come in bursts, on all copies of a shard at once. At full speed a burst takes cores from requests, and
//! fills the disk's queue ahead of the log's syncs, although nothing needs its result for seconds. So they work in
//! short stints with rests between. Together they take what the [`Pace`] gives them: write-back what gets it done in time,
//! and compaction the rest.
//!
//! Within a stint they offer their core to any thread that waits for it, unless they are behind or short of their share. That does what `SCHED_IDLE`
//! would, which a thread cannot leave again without privileges, and under which it could starve with a lock in hand.
//! See `journal/even-background-work.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::pace::{Pace, ROW_BYTES};

const STINT: Duration = Duration::from_millis(1);
/// The clock is read, and the core offered, once for this much work.
const WORK_PER_LOOK: u64 = 32 << 10;
const LEAST_CORES_TO_WRITE_BACK: f64 = 0.17;
/// The share of its time below which write-back keeps its core.
const LEAST_TIME_TO_YIELD: f64 = 0.25;
/// So does any work that has had less than this, as beside a neighbour that never rests.
const LEAST_CORES_TO_YIELD: f64 = 0.1;
/// A write-back is planned as if it cost this many times what the last one did.
const MARGIN: f64 = 1.15;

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
    pace: Pace,
    cost_of_a_file: Duration,
}

impl Default for Plan {
    fn default() -> Self {
        Self { pace: Pace::new(Instant::now()), cost_of_a_file: Duration::ZERO }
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

    /// `lateness` is compaction's, in batches.
    pub fn end_write_back(&self, stints: Stints, lateness: f64) {
        let cost = stints.cpu_time - stints.start.1;
        self.0.plan.lock().pace.on_file(Instant::now(), stints.work, cost, lateness);
    }

    pub fn end_job(&self, work: u64) {
        self.0.plan.lock().pace.on_job(work);
    }

    /// See [`Pace::expect_merges`].
    pub fn expect_merges(&self, merging_work: f64, batch_work: u64) {
        self.0.plan.lock().pace.expect_merges(merging_work, batch_work);
    }

    /// See [`Pace::helpers`].
    pub fn helpers(&self) -> usize {
        self.0.plan.lock().pace.helpers()
    }

    /// Compaction has had nothing to do.
    pub fn resume(&self) {
        self.0.plan.lock().pace.resume(Instant::now());
    }

    pub fn start_write_back(&self) -> Stints {
        let expected = self.0.plan.lock().cost_of_a_file;
        self.start(Some(WriteBack { began_at: Instant::now(), expected, spent: Duration::ZERO }))
    }

    fn start(&self, write_back: Option<WriteBack>) -> Stints {
        let (leisure, start @ (began_at, cpu_time)) = (self.clone(), (Instant::now(), cpu_time()));
        Stints {
            leisure,
            write_back,
            start,
            began_at,
            cpu_time,
            work: 0,
            looked_at_work: 0,
            is_short_of_share: false,
        }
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
    work: u64,
    looked_at_work: u64,
    /// As of the last stint.
    is_short_of_share: bool,
}

impl Stints {
    /// Follows each row or block, and may sleep.
    pub fn count(&mut self, bytes: usize) {
        self.work += ROW_BYTES + bytes as u64;
        if self.work < self.looked_at_work + WORK_PER_LOOK {
            return;
        }
        self.looked_at_work = self.work;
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
        self.is_short_of_share
            || (self.cpu_time - cpu_time_then + STINT).div_f64(LEAST_CORES_TO_YIELD)
                < self.began_at - started_at
    }

    fn end_stint(&mut self, now: Instant) -> Duration {
        let before = std::mem::replace(&mut self.cpu_time, cpu_time());
        let (cost, mut plan) = (self.cpu_time.saturating_sub(before), self.leisure.0.plan.lock());
        let rest = plan.pace.charge(now, cost, self.write_back.is_none());
        self.leisure.0.stints.fetch_add(1, Relaxed);
        let Some(work) = &mut self.write_back else {
            self.is_short_of_share = plan.pace.is_starving(now);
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
    use crate::disk::pace::LONGEST_REST;

    const FILE_EVERY: Duration = Duration::from_secs(2);

    /// Its compaction has a long rest ahead.
    fn overdrawn() -> Leisure {
        let (leisure, later) = (Leisure::default(), Instant::now() + 1_000 * FILE_EVERY);
        let mut pace = Pace::new(Instant::now());
        pace.on_file(later, 1, Duration::ZERO, 0.0);
        pace.resume(later);
        leisure.0.plan.lock().pace = pace;
        leisure
    }

    #[test]
    fn a_stint_that_is_over_is_followed_by_a_rest() {
        let leisure = overdrawn();
        leisure.set_time_left(1.0);
        for (mut stints, rest) in
            [(leisure.start(None), LONGEST_REST), (leisure.start_write_back(), 5 * STINT)]
        {
            let began_at = stints.began_at;
            while cpu_time() < stints.cpu_time + 2 * STINT {}
            let before = Instant::now();
            stints.count(WORK_PER_LOOK as usize);
            // For a write-back, a wait for a core was a rest too.
            let paid_at =
                stints.write_back.as_ref().map(|_| began_at + (2 * STINT).div_f64(LEAST_CORES_TO_WRITE_BACK));
            assert!(stints.began_at >= before + rest || paid_at.is_some_and(|at| stints.began_at >= at));
        }
    }

    #[test]
    fn work_that_is_behind_neither_gives_way_nor_rests() {
        let leisure = overdrawn();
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
