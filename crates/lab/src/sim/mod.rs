//! A whole cluster on one thread, with a simulated network, disks and clocks. One seed gives one run.
//!
//! The gateway, cores, Raft and sandbox are the production code. The clients and the checker are those
//! of `chaos`, talking HTTP over streams in memory. Only a node's threads and sockets are replaced.

mod executor;
mod faults;
mod knobs;
mod machine;
mod process;
mod runner;
mod store;
mod trial;
mod world;

use std::collections::BTreeMap;
use std::io::{IsTerminal, stdout};

use anyhow::{Result, ensure};
use indicatif::{ParallelProgressIterator, ProgressBar};
use rayon::iter::{IntoParallelIterator, ParallelIterator};
use tracing_subscriber::EnvFilter;

pub use self::trial::{Passed, run_seed};

/// More would only repeat the first.
const FAILURES_SHOWN: usize = 20;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    seeds: u32,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Shows what happens: `info` for faults and elections, `trace` for every message
    #[arg(long, value_name = "FILTER", default_value = "off")]
    log: String,
}

pub fn run(args: &Args) -> Result<()> {
    tracing_subscriber::fmt()
        .with_ansi(stdout().is_terminal())
        .without_time()
        .with_env_filter(EnvFilter::try_new(&args.log)?)
        .init();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads.unwrap_or(0)).build()?;
    let seeds = (0..args.seeds).into_par_iter().progress_with(ProgressBar::new(args.seeds.into()));
    let run = |offset| (args.seed + u64::from(offset), run_seed(args.seed + u64::from(offset)));
    let outcomes: Vec<_> = pool.install(|| seeds.map(run).collect());

    let (mut counts, mut simulated, mut failed) = (BTreeMap::<String, u64>::new(), 0, Vec::new());
    for (seed, outcome) in outcomes {
        match outcome {
            Ok(passed) => {
                simulated += passed.simulated;
                passed.counts.into_iter().for_each(|(what, count)| *counts.entry(what).or_default() += count);
            }
            Err(error) => {
                if failed.len() < FAILURES_SHOWN {
                    println!("seed {seed} FAILED: {error:#}");
                }
                failed.push(seed);
            }
        }
    }
    counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
    let passed = args.seeds as usize - failed.len();
    println!("{passed} seeds passed, in {:.1} simulated hours", simulated as f64 / 3.6e6);
    ensure!(failed.is_empty(), "{} seeds failed: {failed:?}", failed.len());
    Ok(())
}
