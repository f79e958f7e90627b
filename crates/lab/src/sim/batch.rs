//! Runs many seeds on a few threads. A thread cannot be stopped, so one that hangs is left behind and
//! replaced.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use indicatif::ProgressBar;

use super::summary::Summary;
use super::trial::Passed;

type Outcome = (u64, Result<Passed>);

#[derive(Clone, Copy, Debug)]
pub struct Batch {
    pub threads: NonZeroUsize,
    pub timeout: Duration,
    pub fail_fast: bool,
}

impl Batch {
    pub fn run(self, seeds: Vec<u64>, run_seed: fn(u64) -> Result<Passed>) -> Summary {
        let (progress, mut seeds) = (ProgressBar::new(seeds.len() as u64), seeds.into_iter());
        let (report, outcomes) = mpsc::channel();
        let (mut summary, mut idle) = (Summary::of_this_program(), Vec::new());
        let mut busy = BTreeMap::new();
        loop {
            while busy.len() < self.threads.get()
                && (summary.failed.is_empty() || !self.fail_fast)
                && let Some(seed) = seeds.next()
            {
                let worker = idle.pop().unwrap_or_else(|| start_worker(run_seed, report.clone()));
                worker.send(seed).expect("an idle worker listens");
                busy.insert(seed, (Instant::now(), worker));
            }
            let Some((&oldest, (since, _))) = busy.iter().min_by_key(|(_, (since, _))| since) else {
                progress.finish_and_clear();
                return summary;
            };
            let arrived = outcomes.recv_timeout(self.timeout.saturating_sub(since.elapsed())).ok();
            let has_hung = arrived.is_none();
            let (seed, outcome) =
                arrived.unwrap_or_else(|| (oldest, Err(anyhow!("it hung for {:?}", self.timeout))));
            let Some((_, worker)) = busy.remove(&seed) else { continue };
            idle.extend((!has_hung).then_some(worker));
            if outcome.is_err() {
                progress.suspend(|| eprintln!("seed {seed} failed"));
            }
            summary.add(seed, outcome);
            progress.inc(1);
        }
    }
}

fn start_worker(run_seed: fn(u64) -> Result<Passed>, report: mpsc::Sender<Outcome>) -> mpsc::Sender<u64> {
    let (worker, seeds) = mpsc::channel();
    thread::spawn(move || seeds.into_iter().try_for_each(|seed| report.send((seed, run_seed(seed))).ok()));
    worker
}

#[cfg(test)]
mod tests {
    use super::*;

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
