//! The `tidewell-lab` command.

use std::process::ExitCode;

use clap::Parser;
use tidewell_lab::{bench, chaos, check, fleet, sim};

#[global_allocator]
static ALLOCATOR: tidewell_node::Allocator = tidewell_node::Allocator;

/// Measures and tests a tidewell cluster.
#[derive(Parser)]
#[command(name = "tidewell-lab", version)]
enum Command {
    /// Runs a workload in an open loop, checks every answer, and reports its speed
    Bench(Box<bench::Args>),
    /// Injects faults into a cluster under load, records what its clients see, and checks the record
    Chaos(chaos::Args),
    /// Tests a record that `chaos` wrote against the promises
    Check(check::Args),
    /// Runs one machine's part of a cluster of many under load, and merges their results
    #[command(subcommand)]
    Fleet(fleet::Command),
    /// Simulates whole clusters under faults, one for each seed, and checks every promise
    Sim(sim::Args),
}

fn main() -> ExitCode {
    // Errors' backtraces are never shown, and each would be taken under a lock that all threads share.
    // SAFETY: no other thread has been started.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") };
    let outcome = match Command::parse() {
        Command::Bench(args) => bench::run(&args),
        Command::Chaos(args) => chaos::run(&args),
        Command::Check(args) => check::run(&args),
        Command::Fleet(command) => fleet::run(&command),
        Command::Sim(args) => sim::run(&args),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
