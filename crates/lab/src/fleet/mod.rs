//! A cluster of many machines under load. `docs/fleet.md` describes a run and its figures.
//!
//! Each machine acts on its own command line alone. Machines agree through the list of hosts, a start
//! time and the cluster's public interface, and leave small files that [`Report`] merges afterwards.

mod faults;
mod layout;
mod load;
mod logbook;
mod nodes;
mod rehearsal;
mod report;
mod share;
mod status;
mod traffic;

use std::time::{Duration, SystemTime};

use anyhow::Result;

pub use self::rehearsal::Rehearsal;
pub use self::report::Report;

/// Milliseconds since 1970.
type UnixMs = u64;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Starts this machine's nodes, restarts any that ends, and records what they use
    Nodes(nodes::Machine),
    /// Founds the cluster if its seeds are empty, and waits until all nodes have joined and the shards have spread. Run it on one machine
    Wait(status::Wait),
    /// Loads this generator's documents and programs, so that `load` can start soon
    Prepare(load::Generator),
    /// Offers this generator's share of the load from an agreed time, and checks every answer
    Load(load::Load),
    /// Kills and pauses this machine's nodes at random, from an agreed time
    Faults(faults::Faults),
    /// Merges the files that the other commands left
    Report(report::Args),
    /// Does all of that on this machine, with many "machines" on loopback
    Rehearse(Rehearsal),
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Nodes(machine) => machine.run(&false.into()),
        Command::Wait(wait) => block_on(wait.run()),
        Command::Prepare(generator) => block_on(generator.prepare()),
        Command::Load(load) => block_on(load.run()),
        Command::Faults(faults) => faults.run(),
        Command::Report(args) => Report::read(&args.folders)?.print(args.timeline),
        Command::Rehearse(rehearsal) => rehearsal.run()?.print(rehearsal.timeline),
    }
}

fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    crate::bench::make_room_for_connections()?;
    let threads = std::thread::available_parallelism()?.get().min(8);
    tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?.block_on(work)
}

fn now() -> UnixMs {
    millis(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}

/// Zero once the time has passed.
fn time_until(time: UnixMs) -> Duration {
    Duration::from_millis(time.saturating_sub(now()))
}

/// Parses seconds since 1970, as `date +%s` prints them.
fn parse_time(text: &str) -> Result<UnixMs, &'static str> {
    let seconds: u32 = text.parse().map_err(|_| "expected seconds since 1970, as from `date +%s`")?;
    Ok(u64::from(seconds) * 1_000)
}
