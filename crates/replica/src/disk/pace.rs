//! How much CPU time write-back and compaction get: a little more than the work that new files bring, now and later.

use std::time::{Duration, Instant};

use super::tuning::FILL_DURING_A_BATCH;

pub const LONGEST_REST: Duration = Duration::from_millis(50);
/// Time that was lost in waiting for a core is made up for, up to this much.
const MOST_ARREARS: Duration = Duration::from_millis(400);
const LEAST_CORES: f64 = 0.2;
/// A thread also waits for a core, and for the disk.
const CORES_OF_A_THREAD: f64 = 0.7;
/// Work is planned as if it cost this many times what it did. Lateness corrects a pace that is too slow, and nothing
/// one that is too fast.
const MARGIN: f64 = 1.05;
/// What work costs is a mean over about this much of it, which is a few batches with their merges.
const WORK_IN_COST: f64 = 2e10;
/// In seconds and work.
const FIRST_GUESS_OF_COST: Ratio = Ratio(2.0, 1e9);
const FIRST_GUESS_OF_MERGES: Ratio = Ratio(1e9, 1e9);
/// The other means are over about two files, or two batches.
const KEPT: f64 = 0.5;
/// The pace doubles for each such part of a batch by which compaction is late.
const LATENESS_TO_DOUBLE: f64 = 0.3;

/// Work is counted in bytes, and a row for so many beside its own.
pub const ROW_BYTES: u64 = 256;

pub struct Pace {
    /// For both together. Write-back takes what it needs, and compaction the rest.
    cores: f64,
    /// When all stints so far will have been made up for.
    rested_at: Instant,
    last_file_at: Instant,
    /// On jobs that have not ended.
    spent_on_jobs: Duration,
    cost_of_work: Ratio,
    work_a_second: Ratio,
    cores_of_write_back: Ratio,
    /// The later merges that a batch brings, as a multiple of its own work.
    merges_per_batch: Ratio,
}

/// Of two sums, in which older terms fade.
#[derive(Default)]
struct Ratio(f64, f64);

impl Ratio {
    fn add(&mut self, above: f64, below: f64, kept: f64) -> f64 {
        *self = Self(self.0 * kept + above, self.1 * kept + below);
        self.value()
    }

    fn value(&self) -> f64 {
        self.0 / self.1
    }
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            cores: f64::INFINITY,
            rested_at: now,
            last_file_at: now,
            spent_on_jobs: Duration::ZERO,
            cost_of_work: FIRST_GUESS_OF_COST,
            work_a_second: Ratio::default(),
            cores_of_write_back: Ratio::default(),
            merges_per_batch: FIRST_GUESS_OF_MERGES,
        }
    }

    /// Write-back has spent `cost` on a file. `lateness` is in batches.
    pub fn on_file(&mut self, now: Instant, work: u64, cost: Duration, lateness: f64) {
        let gap = (now - std::mem::replace(&mut self.last_file_at, now)).as_secs_f64();
        let work = self.work_a_second.add(work as f64, gap, KEPT)
            * (1.0 + self.merges_per_batch.value()).max(1.0 / FILL_DURING_A_BATCH);
        let needed =
            work * self.cost_of_work.value() + self.cores_of_write_back.add(cost.as_secs_f64(), gap, KEPT);
        self.cores = (MARGIN * needed).max(LEAST_CORES) * (lateness / LATENESS_TO_DOUBLE).exp2();
    }

    /// A batch of so much work has landed, and each from now on will bring merges of so much.
    pub fn expect_merges(&mut self, merging_work: f64, batch_work: u64) {
        self.merges_per_batch.add(merging_work, batch_work as f64, KEPT);
    }

    pub fn on_job(&mut self, work: u64) {
        let (spent, work) = (std::mem::take(&mut self.spent_on_jobs), work as f64);
        self.cost_of_work.add(spent.as_secs_f64(), work, (-work / WORK_IN_COST).exp());
    }

    /// Returns how long compaction must now rest.
    pub fn charge(&mut self, now: Instant, cost: Duration, is_of_a_job: bool) -> Duration {
        self.spent_on_jobs += if is_of_a_job { cost } else { Duration::ZERO };
        let arrears = (now - self.rested_at).min(MOST_ARREARS);
        self.rested_at =
            (self.rested_at.max(now - arrears) + cost.div_f64(self.cores)).min(now + LONGEST_REST);
        self.rested_at - now
    }

    /// How many threads beside the first it takes for compaction to keep the pace. None while there is no pace.
    pub fn helpers(&self) -> usize {
        let cores = self.cores - self.cores_of_write_back.value();
        if cores.is_finite() { (cores / CORES_OF_A_THREAD) as usize } else { 0 }
    }

    /// The time in which there was nothing to do is not made up for.
    pub fn resume(&mut self, now: Instant) {
        self.rested_at = self.rested_at.max(now);
    }

    /// Whether compaction has had so much less than its share that it must keep its core. Without a pace it has no share.
    pub fn is_starving(&self, now: Instant) -> bool {
        self.cores.is_finite() && now - self.rested_at > MOST_ARREARS / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STINT: Duration = Duration::from_millis(1);

    fn least_pace() -> (Pace, Instant) {
        let start = Instant::now();
        let (mut pace, now) = (Pace::new(start), start + Duration::from_secs(2));
        pace.on_file(now, 1, Duration::ZERO, 0.0);
        pace.resume(now);
        (pace, now)
    }

    #[test]
    fn compaction_rests_for_the_stints_of_other_threads_too_and_less_when_it_is_late() {
        let (mut pace, now) = least_pace();
        let rests = [false; 30].map(|is_of_a_job| pace.charge(now, STINT, is_of_a_job));
        assert_eq!((rests[6] - rests[5], rests[29]), (STINT.div_f64(LEAST_CORES), LONGEST_REST));
        pace.on_file(now, 1, Duration::ZERO, LATENESS_TO_DOUBLE);
        assert_eq!(pace.charge(now + LONGEST_REST, STINT, true), STINT.div_f64(2.0 * LEAST_CORES));
    }

    /// A stint that gives way ends only after `wait`.
    #[test]
    fn compaction_gets_its_share_of_busy_cores_and_keeps_one_only_as_far_as_it_must() {
        for (every, wait, most_kept) in [(1, 0, 0), (10, 30, 0), (1, 9, 1_200)] {
            let (mut pace, began_at) = least_pace();
            let (mut now, mut kept) = (began_at, 0);
            for stint in 0..2_000 {
                let keeps = pace.is_starving(now);
                kept += u32::from(keeps);
                now += STINT + if keeps || stint % every != 0 { Duration::ZERO } else { wait * STINT };
                now += pace.charge(now, STINT, true);
            }
            let share = (2_000 * STINT).div_duration_f64(now - began_at) / LEAST_CORES;
            assert!((0.97..1.01).contains(&share) && kept <= most_kept, "{share}, {kept}");
        }
    }
}
