//! The `tidewell-lab` command.

use std::process::ExitCode;

use clap::Parser;
use tidewell_lab::bench;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures and tests a tidewell cluster.
#[derive(Parser)]
#[command(name = "tidewell-lab", version)]
enum Command {
    /// Runs a workload in an open loop, checks every answer, and reports its speed
    Bench(bench::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Bench(args) => bench::run(&args),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
