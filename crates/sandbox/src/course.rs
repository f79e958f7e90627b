//! Takes one run from code to outcome.
//!
//! Each run behaves as if it evaluated its module afresh. If that evaluation asks nothing of the host,
//! it must come out the same for every run in every space, and so a snapshot stands in for it.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::program::Code;
use tidewell_model::{CodeHash, EventError};

use crate::calls::{Ending, Job, Task};
use crate::machine::{Export, Machine, Pool, Snapshot};
use crate::mailbox::Mailbox;

/// The sources that were used lately, ready to run.
pub struct Modules {
    cache: Cache<CodeHash, Module, ByBytes>,
    /// A larger snapshot would push many others out.
    max_snapshot_bytes: usize,
}

#[derive(Clone)]
struct Module {
    code: Arc<Code>,
    prepared: Prepared,
}

#[derive(Clone)]
enum Prepared {
    Evaluated(Arc<Snapshot>),
    /// Of a module that logs, reads the clock or draws random numbers as it is evaluated.
    Bytecode(Bytes),
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<CodeHash, Module> for ByBytes {
    fn weight(&self, _: &CodeHash, module: &Module) -> u64 {
        let prepared = match &module.prepared {
            Prepared::Evaluated(snapshot) => snapshot.byte_len(),
            Prepared::Bytecode(bytecode) => bytecode.len(),
        };
        let Code { source, javascript, source_map, .. } = &*module.code;
        (prepared + source.len() + javascript.len() + source_map.len()) as u64
    }
}

impl Modules {
    pub fn new(bytes: usize) -> Self {
        const SHARDS: usize = 8;
        let mut options = quick_cache::OptionsBuilder::new();
        options.shards(SHARDS).estimated_items_capacity(8192).weight_capacity(bytes as u64);
        let options = options.build().expect("all options are given");
        let cache = Cache::with_options(options, ByBytes, Default::default(), Default::default());
        Self { cache, max_snapshot_bytes: bytes / SHARDS / 2 }
    }

    pub fn code(&self, hash: &CodeHash) -> Option<Arc<Code>> {
        let module = self.cache.get(hash)?;
        // Whoever asks is about to run it.
        if let Prepared::Evaluated(snapshot) = &module.prepared {
            snapshot.prefetch();
        }
        Some(module.code)
    }
}

pub async fn run(pool: Arc<Pool>, job: Job, mailbox: Arc<Mailbox>) -> Ending {
    let mut machine = pool.lend();
    machine.begin(job, mailbox);
    load(&mut machine, &pool.shared().modules).await?;
    machine.call(Export::Run).await?;
    machine.run().take_ending()
}

async fn load(machine: &mut Machine, modules: &Modules) -> Result<(), Box<EventError>> {
    let hash = machine.run().job.code.hash;
    let (bytecode, is_new) = match modules.cache.get(&hash).map(|module| module.prepared) {
        Some(Prepared::Evaluated(snapshot)) => return machine.restore(snapshot).await,
        Some(Prepared::Bytecode(bytecode)) => (bytecode, false),
        None => (compile(machine).await?, true),
    };
    machine.run().input = bytecode.clone();
    machine.call(Export::Load).await?;
    // The code of a source that is being described has no manifest yet, so it must not be handed out.
    if is_new && !matches!(machine.run().job.task, Task::Describe) {
        let snapshot = machine.run().is_untouched.then(|| machine.snapshot(modules.max_snapshot_bytes));
        let evaluated = snapshot.flatten().map(|snapshot| Prepared::Evaluated(Arc::new(snapshot)));
        let prepared = evaluated.unwrap_or(Prepared::Bytecode(bytecode));
        modules.cache.insert(hash, Module { code: machine.run().job.code.clone(), prepared });
    }
    Ok(())
}

async fn compile(machine: &mut Machine) -> Result<Bytes, Box<EventError>> {
    let run = machine.run();
    run.input = [run.job.code.javascript.as_bytes(), b"\0"].concat().into();
    machine.call(Export::Compile).await?;
    // Keeps the parser's garbage out of the snapshot.
    machine.reset()?;
    Ok(machine.run().input.clone())
}
