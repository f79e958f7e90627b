//! Takes one run from code to outcome.
//!
//! Each run behaves as if it evaluated its module afresh. If that evaluation asks nothing of the host,
//! it must come out the same for every run in every space, and so a snapshot stands in for it.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::limits::DOC_BYTES;
use tidewell_model::program::Code;
use tidewell_model::{CodeHash, DocId, EventError, Json, Name};

use crate::Shared;
use crate::calls::{Ending, Job, Task, exceeded};
use crate::machine::{Export, Image, Machine, Pool, Snapshot};
use crate::mailbox::Mailbox;

/// Copying in a snapshot of this size and undoing it costs about as much as changing machines.
const MAX_COPIED_BYTES: usize = 48 << 10;

/// The sources that were used lately, ready to run.
pub struct Modules {
    cache: Cache<CodeHash, Module, ByBytes>,
    /// A larger snapshot would push many others out.
    max_snapshot_bytes: usize,
}

#[derive(Clone)]
struct Module {
    /// Without its source, which no run needs.
    code: Arc<Code>,
    prepared: Prepared,
}

#[derive(Clone)]
enum Prepared {
    Evaluated(Arc<Snapshot>),
    Resident(Arc<Image>),
    /// Of a module that logs, reads the clock or draws random numbers as it is evaluated.
    Bytecode(Bytes),
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<CodeHash, Module> for ByBytes {
    fn weight(&self, _: &CodeHash, module: &Module) -> u64 {
        let prepared = match &module.prepared {
            Prepared::Evaluated(snapshot) => snapshot.byte_len(),
            Prepared::Resident(image) => image.byte_len(),
            Prepared::Bytecode(bytecode) => bytecode.len(),
        };
        (prepared + module.code.javascript.len() + module.code.source_map.len()) as u64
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
    match &job.task {
        Task::IndexAll(name, ids) => Box::pin(index_each(&pool, &job, name, ids, mailbox)).await,
        _ => run_one(&pool, job, mailbox, &mut None).await,
    }
}

/// Each document has a fresh module, so that its entry cannot depend on which others share its batch.
async fn index_each(pool: &Pool, job: &Job, name: &Name, ids: &[DocId], mailbox: Arc<Mailbox>) -> Ending {
    let (mut entries, mut kept) = (Vec::from(b"["), None);
    for (at, id) in ids.iter().enumerate() {
        let (entry, _) =
            run_one(pool, job.with(Task::Index(name.clone(), id.clone())), mailbox.clone(), &mut kept)
                .await?;
        // Nothing shows an index's logs.
        mailbox.lock().logs.clear();
        entries.extend((at > 0).then_some(b','));
        entries.extend(entry.as_bytes());
        if entries.len() > DOC_BYTES {
            return Err(exceeded(format!("{DOC_BYTES} bytes for the index's keys")));
        }
    }
    entries.push(b']');
    Ok((Json::from_compact(entries), Vec::new()))
}

/// `kept` holds a module that had to be prepared, since the cache does not take one that is too large.
async fn run_one(pool: &Pool, mut job: Job, mailbox: Arc<Mailbox>, kept: &mut Option<Module>) -> Ending {
    let modules = &pool.shared().modules;
    let (code, prepared) =
        kept.clone().or_else(|| modules.cache.get(&job.code.hash)).map(|it| (it.code, it.prepared)).unzip();
    // A stack must be read with the map of the code that ran.
    job.code = match code {
        Some(code) => code,
        None => Box::pin(renew(pool.shared(), job.code, &mailbox)).await?,
    };
    let mut machine =
        if let Some(Prepared::Resident(image)) = &prepared { pool.lend_for(image) } else { pool.lend() };
    machine.begin(job, mailbox);
    match prepared {
        Some(Prepared::Evaluated(snapshot)) => machine.restore(snapshot).await?,
        Some(Prepared::Resident(image)) => machine.hold(image).await?,
        Some(Prepared::Bytecode(bytecode)) => evaluate(&mut machine, bytecode).await?,
        None => *kept = Box::pin(prepare(&mut machine, modules)).await?,
    }
    machine.call(Export::Run).await?;
    machine.run().take_ending()
}

async fn renew(shared: &Shared, code: Arc<Code>, mailbox: &Mailbox) -> Result<Arc<Code>, Box<EventError>> {
    mailbox.lock().is_compiling = true;
    shared.renewals.renew(&shared.workers, code).await
}

async fn evaluate(machine: &mut Machine, bytecode: Bytes) -> Result<(), Box<EventError>> {
    machine.run().input = bytecode;
    machine.call(Export::Load).await
}

/// Evaluates a module that is not in the cache, and puts it there.
async fn prepare(machine: &mut Machine, modules: &Modules) -> Result<Option<Module>, Box<EventError>> {
    let bytecode = compile(machine).await?;
    evaluate(machine, bytecode.clone()).await?;
    // The code of a source that is being described has no manifest yet, so it must not be handed out.
    if matches!(machine.run().job.task, Task::Describe) {
        return Ok(None);
    }
    let prepared = match machine.run().is_untouched.then(|| machine.snapshot()).flatten() {
        Some(small) if small.byte_len() <= MAX_COPIED_BYTES.min(modules.max_snapshot_bytes) => {
            Prepared::Evaluated(Arc::new(small))
        }
        Some(large) if large.byte_len() <= modules.max_snapshot_bytes => {
            Prepared::Resident(Arc::new(Image::of(&large, machine.base())))
        }
        _ => Prepared::Bytecode(bytecode),
    };
    let Code { hash, javascript, source_map, manifest, .. } = &*machine.run().job.code;
    let (javascript, source_map, manifest) = (javascript.clone(), source_map.clone(), manifest.clone());
    let code = Arc::new(Code { hash: *hash, source: String::new(), javascript, source_map, manifest });
    let module = Module { code, prepared };
    modules.cache.insert(*hash, module.clone());
    Ok(Some(module))
}

async fn compile(machine: &mut Machine) -> Result<Bytes, Box<EventError>> {
    let run = machine.run();
    run.input = [run.job.code.javascript.as_bytes(), b"\0"].concat().into();
    run.mailbox.lock().is_compiling = true;
    machine.call(Export::Compile).await?;
    machine.run().mailbox.lock().is_compiling = false;
    // Keeps the parser's garbage out of the snapshot.
    machine.reset()?;
    Ok(machine.run().input.clone())
}
