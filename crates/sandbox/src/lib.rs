//! Compiles and runs users' programs.
//!
//! The engine is QuickJS-ng compiled to WebAssembly, so a program can reach nothing but its own
//! memory and two host functions. In the order in which a program meets them:
//!
//! - `compile` strips types in a child process and finds the manifest.
//! - `runner` starts, pauses and resumes runs, and charges their CPU time.
//! - `course` takes one run from code to outcome, through a cached snapshot of the evaluated module.
//! - `machine` is an instance of the guest, and the reset that makes it clean again.
//! - `calls` answers the guest: all of `ctx`, and every limit but time and memory.
//! - `value` moves JSON across.
//! - `hot` compiles the functions that runs spend their time in.
//! - `made` keeps the bytecode that a space's runs make from text.

mod abi;
mod calls;
mod compile;
mod course;
mod cpu_meter;
mod fiber;
mod growth;
mod hot;
mod machine;
mod made;
mod mailbox;
mod runner;
mod stack;
mod ticker;
mod value;
mod vectors;

use std::sync::{Arc, Weak};

use anyhow::Result;
use parking_lot::Mutex;
use tidewell_model::limits;
use tidewell_model::program::Code;

pub use compile::{
    CompileError, Enums, STAMP as EDITION, assigns_to_a_literal, for_bundler, with_dead_zones,
};
pub use hot::Compiling;
pub use runner::{Paused, SandboxRunner};

const _: () = assert!(abi::VALUE_NESTING == limits::VALUE_NESTING);
const _: () = assert!(abi::INITIAL_MEMORY_BYTES + limits::RUN_MEMORY_BYTES <= abi::MAX_MEMORY_BYTES);

/// Each takes 4 GiB of address space and about seven mappings, of which Linux gives a process 65,530.
const MAX_MACHINES: usize = 4_096;
/// Each takes two more.
const MAX_PIECES: usize = 8_192;

#[derive(Clone)]
pub struct Config {
    /// Seeds programs' random numbers. The same on every node of a cluster.
    pub secret: [u8; 32],
    /// How many runners will be in use. They share `paused_bytes` equally.
    pub threads: usize,
    /// The memory for evaluated modules. A small one takes about 10 KB, with its code. Those that take over a
    /// sixteenth have as much again, and the code that runs make from text has an eighth.
    pub code_cache_bytes: usize,
    /// No run starts while those that are paused hold more memory than this.
    pub paused_bytes: usize,
    /// What the runs of all threads may grow by beyond that, while they run.
    pub growing_bytes: usize,
    pub compiling: Compiling,
    /// How many pieces of machine code are kept. A module gets one each time that more of it is hot.
    pub pieces_of_code: usize,
}

impl Config {
    pub fn new(secret: [u8; 32], threads: usize) -> Self {
        Self {
            secret,
            threads,
            code_cache_bytes: 128 << 20,
            paused_bytes: 256 << 20,
            growing_bytes: usize::MAX,
            compiling: Compiling::WhenHot,
            pieces_of_code: MAX_PIECES,
        }
    }

    fn paused_bytes_per_runner(&self) -> usize {
        self.paused_bytes.min(MAX_MACHINES * runner::PAUSED_RUN_BYTES) / self.threads.max(1)
    }
}

/// What all of a process's runs share. Clones are cheap.
#[derive(Clone)]
pub struct Sandbox(Arc<Shared>);

struct Shared {
    config: Config,
    blueprint: machine::Blueprint,
    modules: course::Modules,
    seats: growth::Seats,
    hot: hot::Hot,
    ticker: ticker::Ticker,
    workers: Arc<compile::Workers>,
    renewals: Arc<compile::Renewals>,
    pools: Mutex<Vec<Weak<machine::Pool>>>,
}

impl Sandbox {
    pub fn new(config: Config) -> Result<Self> {
        let blueprint = machine::Blueprint::new(config.secret, made::Kept::new(config.code_cache_bytes / 8))?;
        let ticker = ticker::Ticker::start(blueprint.engine())?;
        let modules = course::Modules::new(config.code_cache_bytes);
        let seats = growth::Seats::within(config.growing_bytes);
        let (hot, workers, renewals, pools) = Default::default();
        Ok(Self(Arc::new(Shared {
            config,
            blueprint,
            modules,
            seats,
            hot,
            ticker,
            workers,
            renewals,
            pools,
        })))
    }

    /// Strips the source's types, and evaluates it under a run's limits to find what it exports.
    /// Blocks: for about a millisecond as a rule, and for some seconds at worst.
    pub fn compile(&self, source: &str) -> Result<Code, CompileError> {
        compile::compile(self, source)
    }

    /// Make one for each thread that runs programs.
    pub fn runner(&self) -> SandboxRunner {
        SandboxRunner::new(self.0.clone())
    }

    /// Frees the machines that runners have kept from a backlog. They are made again as they are needed.
    pub fn drop_spare_machines(&self) {
        self.0.drop_spare_machines();
    }
}

impl Shared {
    fn drop_spare_machines(&self) {
        let pools = Vec::from_iter(self.pools.lock().iter().filter_map(Weak::upgrade));
        pools.iter().for_each(|pool| pool.drop_spares());
    }
}
