//! The replica core on a simulated network, disks and clock.
//!
//! `SEEDS=0..100000 cargo test  -p tidewell-replica --test simulation storms` runs more seeds,
//! and `RUST_LOG=debug` tells the story of one.

mod changes;
mod chaos;
mod clocks;
mod cluster;
mod followers;
mod fuzz;
mod history;
mod late_takeovers;
mod missed;
mod own_waits;
mod pace;
mod packing;
mod readiness;
mod recovery;
mod rest;
mod restarts;
mod restores;
mod revival;
mod salvage;
mod serving;
mod slow_copies;
mod slow_links;
mod spare;
mod succession;
mod turns;
mod twins;

use std::sync::atomic::{AtomicU64, Ordering};

#[test]
fn storms_lose_nothing_and_heal() {
    run_storms("0..420", chaos::run);
}

#[test]
fn storms_with_two_processes_under_one_name_lose_nothing() {
    run_storms("0..150", chaos::run_with_twins);
}

#[test]
fn storms_in_which_writes_wait_for_clocks_lose_nothing_and_keep_no_stale_write() {
    run_storms("0..150", chaos::run_with_clocks);
}

#[test]
fn storms_with_swaps_of_voters_lose_nothing() {
    run_storms("0..150", chaos::run_finalized);
}

#[test]
fn a_voter_that_an_outdated_member_takes_for_removed_comes_back() {
    chaos::run_finalized(3464);
}

fn run_storms(usual_seeds: &str, storm: fn(u64) -> u64) {
    if let Ok(filter) = std::env::var("RUST_LOG") {
        tracing_subscriber::fmt()
            .with_env_filter(filter)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .try_init()
            .ok();
    }
    let range = std::env::var("SEEDS").unwrap_or(usual_seeds.into());
    let (start, end) = range.split_once("..").expect("SEEDS=start..end");
    let seeds = parking_lot::Mutex::new(start.parse().unwrap()..end.parse().unwrap());
    let (failed, released) = (parking_lot::Mutex::new(Vec::new()), AtomicU64::new(0));
    let work = || {
        while let Some(seed) = { seeds.lock().next() } {
            match std::panic::catch_unwind(|| storm(seed)) {
                Ok(count) => drop(released.fetch_add(count, Ordering::Relaxed)),
                Err(_) => {
                    eprintln!("seed {seed} failed");
                    failed.lock().push(seed);
                }
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    println!("{released:?} operations were released");
    assert_eq!(failed.into_inner(), [0; 0]);
}

#[test]
fn one_seed_gives_one_run() {
    assert_eq!(chaos::run(7), chaos::run(7));
}
