//! Hours of steady writes, with the real planner and pace, and files that are only numbers.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use itertools::Itertools;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::storage::{Period, Table};

use super::compaction::{helpers, lateness};
use super::files::{File, Files, work_of};
use super::keys::row_key;
use super::plan::{Job, LANDING, Planner};
use crate::disk::pace::Pace;
use crate::disk::tuning::{BACKLOG_FILL, BATCH_FILES, HURRIED_FILL, Limits};

const LIMITS: Limits = Limits { file_bytes: 64 << 20, batch_bytes: 10 << 30 };
const FILE_EVERY: Duration = Duration::from_secs(2);
const FILE_BYTES: u64 = 50 << 20;
const BYTES_PER_ROW: u64 = 100;
const WRITE_BACK: Duration = Duration::from_millis(400);
/// Of a new file's bytes, what its batch leaves.
const SHARE_KEPT: f64 = 0.4;
const SHARDS: u64 = 72;
const KEYS_PER_SHARD: u64 = 1 << 40;

fn key(number: u64) -> Vec<u8> {
    [&[0], &number.to_be_bytes()[..]].concat()
}

fn number(key: &[u8]) -> u64 {
    u64::from_be_bytes(key[1..].try_into().unwrap())
}

/// Rows are only added, which makes for the largest merges.
struct Store {
    rng: ChaCha8Rng,
    /// Of the writes, for each shard.
    shares: Vec<f64>,
    files: Vec<File>,
    sequence: u64,
}

impl Store {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let weights = (0..SHARDS).map(|it| rng.random_range(1.0..1.6) + 8.0 / (it + 3) as f64).collect_vec();
        let shares = weights.iter().map(|it| it / weights.iter().sum::<f64>()).collect();
        Self { rng, shares, files: Vec::new(), sequence: 0 }
    }

    fn add(&mut self, level: i32, (first, last): (u64, u64), bytes: u64) {
        self.sequence += 1;
        let (name, sequence, rows) = (self.sequence.to_string(), self.sequence, bytes / BYTES_PER_ROW);
        let (first, last) = (key(first), key(last));
        let file =
            File { name, level, bytes, first, last, sequence, rows, deletions: 0, deletes_a_range: false };
        self.files.insert(0, file);
    }

    fn plan<T>(&self, plan: impl FnOnce(&Planner<'_>) -> T) -> T {
        plan(&Planner { files: &Files::arrange(self.files.clone()), limits: LIMITS })
    }

    fn run(&mut self, job: &Job) {
        let inputs = self.files.extract_if(.., |file| job.files.contains(&file.name)).collect_vec();
        let bytes = inputs.iter().map(|it| it.bytes).sum::<u64>();
        let first = inputs.iter().map(|it| number(&it.first)).min().unwrap();
        let end = inputs.iter().map(|it| number(&it.last)).max().unwrap() + 1;
        let cuts = job.cuts.iter().map(|it| number(it)).chain([first, end]);
        if job.is_move {
            self.files.extend(inputs.into_iter().map(|file| File { level: job.level, ..file }));
        } else if job.level == LANDING && inputs[0].level == 0 {
            let borders = (0..SHARDS).map(|shard| shard * KEYS_PER_SHARD);
            for (start, end) in cuts.chain(borders).sorted().dedup().tuple_windows() {
                let of_shard =
                    (end - start) as f64 / KEYS_PER_SHARD as f64 * self.rng.random_range(0.95..1.05);
                let share = SHARE_KEPT * self.shares[(start / KEYS_PER_SHARD) as usize] * of_shard;
                self.add(LANDING, (start, end - 1), (bytes as f64 * share) as u64);
            }
        } else {
            let parts = if job.cuts.is_empty() { bytes.div_ceil(job.file_bytes) } else { 1 };
            let even = (1..parts).map(|part| first + (end - first) / parts * part);
            for (from, to) in cuts.chain(even).sorted().dedup().tuple_windows() {
                self.add(
                    job.level,
                    (from, to - 1),
                    (bytes as f64 * (to - from) as f64 / (end - first) as f64) as u64,
                );
            }
        }
    }
}

struct Batch {
    /// With its merges.
    work: u64,
    own_work: u64,
    /// While its files came.
    most_cores: f64,
    most_fill: f64,
}

/// A job takes `cost` seconds for a unit of work, and gets only what the pace allows, and its threads on four cores can do.
fn play(seed: u64, batches: usize, cost: f64) -> Vec<Batch> {
    const STINT: Duration = Duration::from_millis(5);
    let (mut store, mut now) = (Store::new(seed), Instant::now());
    let (mut pace, mut played) = (Pace::new(now), Vec::<Batch>::new());
    let (mut jobs, mut spent, mut threads) = (VecDeque::<Job>::new(), 0.0, 1);
    now += FILE_EVERY;
    while played.len() <= batches {
        store.add(0, (0, SHARDS * KEYS_PER_SHARD - 1), FILE_BYTES);
        let (fill, is_merging_a_batch) =
            (store.plan(|it| it.fill()), jobs.front().is_some_and(|it| it.level == LANDING));
        pace.on_file(now, work_of(&store.files[..1]), WRITE_BACK, lateness(fill, is_merging_a_batch));
        let (next_file_at, mut taken) = (now + FILE_EVERY, WRITE_BACK);
        for _ in 0..WRITE_BACK.div_duration_f64(STINT) as u32 {
            now += pace.charge(now, STINT, false);
        }
        while now < next_file_at {
            if jobs.is_empty() {
                threads = 1 + helpers(pace.helpers(), store.plan(|it| it.is_hurried()), 4) as u32;
                let (settling, merging_work) = store.plan(|it| it.settling(true));
                if let Some(batch) = played.last().filter(|it| it.work == it.own_work && !settling.is_empty())
                {
                    pace.expect_merges(merging_work, batch.own_work);
                }
                jobs.extend(settling);
            }
            if jobs.is_empty() {
                let due_fill = store.rng.random_range(0.9..1.0);
                let Some(job) = store.plan(|it| it.batch().filter(|_| it.fill() >= due_fill)) else { break };
                played.push(Batch { work: 0, own_work: job.work, most_cores: 0.0, most_fill: 0.0 });
                jobs.push_back(job);
            }
            while let Some(job) = jobs.pop_front_if(|job| spent >= cost * job.work as f64) {
                spent -= cost * job.work as f64;
                store.run(&job);
                pace.on_job(job.work);
                played.last_mut().unwrap().work += job.work;
            }
            if !jobs.is_empty() {
                (spent, taken) = (spent + STINT.as_secs_f64(), taken + STINT);
                now += pace.charge(now, STINT, true).max(STINT / threads);
            }
        }
        now = next_file_at;
        pace.resume(now);
        if let Some(batch) = played.last_mut() {
            batch.most_cores = batch.most_cores.max(taken.div_duration_f64(FILE_EVERY));
            batch.most_fill = batch.most_fill.max(fill);
        }
    }
    played.pop();
    played
}

#[test]
fn steady_writes_get_steady_compaction_from_the_first_batch_on_whatever_it_costs() {
    for (seed, cost) in [(1, 1e-9), (2, 2e-9), (3, 3e-9)] {
        let batches = play(seed, 120, cost);
        let (work, own) = batches.iter().fold((0, 0), |sums, it| (sums.0 + it.work, sums.1 + it.own_work));
        let rewrites = (work - own) as f64 / own as f64 / SHARE_KEPT;
        assert!(rewrites < 3.5, "a byte is rewritten {rewrites} times");
        for (at, batch) in batches.iter().enumerate() {
            assert!(batch.most_fill <= HURRIED_FILL, "batch {at} lets {} wait", batch.most_fill);
            let near = &batches[at.saturating_sub(4)..batches.len().min(at + 5)];
            let seconds =
                |it: &Batch| cost * it.work as f64 / (FILE_EVERY * BATCH_FILES as u32).as_secs_f64();
            let needed = near.iter().map(seconds).sum::<f64>() / near.len() as f64
                + WRITE_BACK.div_duration_f64(FILE_EVERY);
            assert!(
                at == 0 || batch.most_cores < 1.7 * needed,
                "batch {at} takes {} cores for {needed}",
                batch.most_cores
            );
        }
    }
}

#[test]
fn a_load_that_one_thread_cannot_compact_gets_a_second_before_its_writes_are_slowed() {
    let batches = play(1, 30, 7e-9);
    assert!(batches.iter().filter(|it| it.most_cores > 1.3).count() > 10);
    // The first two show what work costs.
    for (at, batch) in batches.iter().enumerate().skip(2) {
        assert!(batch.most_fill < BACKLOG_FILL, "batch {at} lets {} wait", batch.most_fill);
    }
}

#[test]
fn of_a_period_that_has_ended_only_the_keys_are_merged() {
    for (period, is_merged) in
        [(Period::from(20), true), (21.into(), false), (Period::of_change_log(20), false)]
    {
        let mut store = Store::new(0);
        for level in [5, 6] {
            store.add(level, (0, 9), 1_000);
            let file = &mut store.files[0];
            let key = |key| row_key(Table::Period(period), key).to_vec();
            (file.first, file.last) = (key(b"a"), key(b"z"));
        }
        assert!(store.plan(|it| it.ended().is_none()));
        (0..4 * BATCH_FILES).for_each(|_| store.add(0, (0, 9), 1_000));
        assert_eq!(store.plan(|it| it.ended().is_some()), is_merged, "{period:?}");
    }
}

#[test]
fn stacks_with_room_only_move_unless_they_may_merge_early() {
    let mut store = Store::new(0);
    for (stack, level) in itertools::iproduct!(0..20, [6, 5, 4, LANDING]) {
        store.add(level, (10 * stack, 10 * stack + 9), 1_000_000);
    }
    let merges = |may| store.plan(|it| it.settling(may).0.iter().filter(|job| !job.is_move).count());
    assert!(merges(false) == 0 && (1..20).contains(&merges(true)));
}
