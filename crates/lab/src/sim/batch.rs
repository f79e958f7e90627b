//! Runs many seeds on a few threads. A thread cannot be stopped, so one that hangs is left behind and
//! replaced.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rustix::thread::{Pid, gettid};

use super::summary::Summary;
use super::trial::Passed;
use crate::local::process;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(20);
/// The summary has more.
const FAILURE_CHARS: usize = 400;

type Outcome = (u64, Result<Passed>);

#[derive(Clone, Copy, Debug)]
pub struct Batch {
    pub threads: NonZeroUsize,
    pub timeout: Duration,
    pub fail_fast: bool,
}

impl Batch {
    pub fn run(self, seeds: Vec<u64>, run_seed: fn(u64) -> Result<Passed>) -> Summary {
        let (mut progress, mut seeds) = (Progress::of(seeds.len()), seeds.into_iter());
        let (report, outcomes) = mpsc::channel();
        let (mut summary, mut idle) = (Summary::of_this_program(), Vec::new());
        let mut busy = BTreeMap::new();
        loop {
            while busy.len() < self.threads.get()
                && (summary.failed.is_empty() || !self.fail_fast)
                && let Some(seed) = seeds.next()
            {
                let worker = idle.pop().unwrap_or_else(|| start_worker(run_seed, report.clone()));
                worker.seeds.send(seed).expect("an idle worker listens");
                busy.insert(seed, (Watch::begin(worker.cpu_time()), worker));
            }
            let Some((&oldest, (watch, worker))) =
                busy.iter_mut().min_by_key(|(_, (watch, _))| watch.looked_at)
            else {
                return summary;
            };
            let arrived = outcomes.recv_timeout(self.timeout.saturating_sub(watch.looked_at.elapsed())).ok();
            let has_hung = arrived.is_none();
            if has_hung && watch.lacks_only_a_core(worker.cpu_time(), self.timeout) {
                continue;
            }
            let (seed, outcome) =
                arrived.unwrap_or_else(|| (oldest, Err(anyhow!("it hung for {:?}", self.timeout))));
            let Some((_, worker)) = busy.remove(&seed) else { continue };
            idle.extend((!has_hung).then_some(worker));
            summary.add(seed, outcome);
            progress.show(seed, &summary);
        }
    }
}

/// The CPU time of a seed's thread.
struct Watch {
    at_start: Duration,
    at_last_look: Duration,
    looked_at: Instant,
}

impl Watch {
    fn begin(cpu: Duration) -> Self {
        Self { at_start: cpu, at_last_look: cpu, looked_at: Instant::now() }
    }

    /// A seed that loops uses up the limit, and one that is blocked uses nothing.
    fn lacks_only_a_core(&mut self, cpu: Duration, limit: Duration) -> bool {
        self.looked_at = Instant::now();
        std::mem::replace(&mut self.at_last_look, cpu) < cpu && cpu < self.at_start + limit
    }
}

/// Plain lines, since a long run mostly writes to a file.
struct Progress {
    seeds: usize,
    began: Instant,
    shown_at: Instant,
}

impl Progress {
    fn of(seeds: usize) -> Self {
        Self { seeds, began: Instant::now(), shown_at: Instant::now() }
    }

    fn show(&mut self, last_seed: u64, summary: &Summary) {
        if let Some(error) = summary.failed.get(&last_seed) {
            eprintln!("seed {last_seed} failed: {error:.FAILURE_CHARS$}");
        }
        if self.shown_at.elapsed() >= PROGRESS_INTERVAL {
            self.shown_at = Instant::now();
            let (seeds, failed) = (self.seeds, summary.failed.len());
            let done = summary.passed as usize + failed;
            let rate = done as f64 / self.began.elapsed().as_secs_f64();
            let minutes = (seeds - done) as f64 / rate / 60.0;
            eprintln!(
                "{done} of {seeds} seeds, {failed} failed, {rate:.1} a second, {minutes:.1} minutes to go"
            );
        }
    }
}

struct Worker {
    seeds: mpsc::Sender<u64>,
    thread: Pid,
}

impl Worker {
    fn cpu_time(&self) -> Duration {
        process::cpu_time(format_args!("self/task/{}", self.thread.as_raw_nonzero())).unwrap_or_default()
    }
}

fn start_worker(run_seed: fn(u64) -> Result<Passed>, report: mpsc::Sender<Outcome>) -> Worker {
    let ((seeds, inbox), (introduce, thread)) = (mpsc::channel(), mpsc::channel());
    thread::spawn(move || {
        introduce.send(gettid()).ok()?;
        inbox.into_iter().try_for_each(|seed| report.send((seed, run_seed(seed))).ok())
    });
    Worker { seeds, thread: thread.recv().expect("the worker has started") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_starved_seed_gets_more_time_until_it_stands_still_or_has_used_its_share() {
        let verdicts = |readings: [u64; 3]| {
            let mut watch = Watch::begin(Duration::from_secs(100));
            readings.map(|cpu| watch.lacks_only_a_core(Duration::from_secs(cpu), Duration::from_secs(10)))
        };
        assert_eq!([[101, 109, 110], [101, 102, 102]].map(verdicts), [[true, true, false]; 2]);
    }

    #[test]
    fn a_seed_that_hangs_is_reported_and_the_rest_still_run() {
        let batch = Batch { threads: NonZeroUsize::MIN, timeout: Duration::from_secs(3), fail_fast: false };
        let summary = batch.run((0..4).collect(), |seed| {
            if seed == 1 {
                thread::sleep(Duration::MAX);
            }
            Ok(Passed::default())
        });
        assert_eq!(summary.passed, 3);
        assert_eq!(summary.failed, BTreeMap::from([(1, "it hung for 3s".to_owned())]));
    }
}
