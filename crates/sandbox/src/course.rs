//! Takes one run from code to outcome.
//!
//! Each run behaves as if it evaluated its module afresh. If that evaluation asks nothing of the host,
//! it must come out the same for every run in every space, and so a snapshot stands in for it.
//! Only otherwise is the run charged for it, so that no outcome depends on what is cached.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tidewell_model::limits::DOC_BYTES;
use tidewell_model::program::Code;
use tidewell_model::trail::Needed;
use tidewell_model::{CodeHash, DocId, EventError, Json, Name};

use crate::Shared;
use crate::calls::{Ending, Job, Task, exceeded};
use crate::hot;
use crate::machine::{Export, Image, Loan, Machine, Pool, Snapshot};
use crate::mailbox::{Mailbox, Stage};

/// Copying in a snapshot of this size and undoing it costs about as much as changing machines.
const MAX_COPIED_BYTES: usize = 48 << 10;

const SHARDS: usize = 8;

/// The sources that were used lately, ready to run.
pub struct Modules {
    small: Cache<CodeHash, Module, ByBytes>,
    /// Each of these would push many small ones out.
    large: Cache<CodeHash, Module, ByBytes>,
    /// Of each of the two.
    bytes: usize,
}

struct Module {
    /// Without its source, which no run needs.
    code: Arc<Code>,
    prepared: Prepared,
}

impl Clone for Module {
    /// Only here does the cache show where it keeps a module.
    fn clone(&self) -> Self {
        Needed::ByProgram.note(self);
        Self { code: self.code.clone(), prepared: self.prepared.clone() }
    }
}

#[derive(Clone)]
pub enum Prepared {
    Evaluated(Arc<Snapshot>),
    Resident(Arc<Image>),
    Bytecode(Bytecode),
}

#[derive(Clone)]
pub struct Bytecode {
    bytes: Bytes,
    /// Set once it has logged, read the clock or drawn random numbers as it was evaluated.
    needs_a_run: Arc<AtomicBool>,
}

impl Bytecode {
    fn for_each_run(bytes: Bytes) -> Self {
        Self { bytes, needs_a_run: Arc::new(true.into()) }
    }

    pub fn if_it_needs_a_run(self) -> Option<Bytes> {
        self.needs_a_run.load(Relaxed).then_some(self.bytes)
    }
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<CodeHash, Module> for ByBytes {
    fn weight(&self, _: &CodeHash, module: &Module) -> u64 {
        let prepared = match &module.prepared {
            Prepared::Evaluated(snapshot) => snapshot.byte_len(),
            Prepared::Resident(image) => image.byte_len() + image.code_bytes(),
            Prepared::Bytecode(bytecode) => bytecode.bytes.len(),
        };
        (prepared + module.code.javascript.len() + module.code.source_map.len()) as u64
    }
}

impl Modules {
    pub fn new(bytes: usize) -> Self {
        let cache = |shards, items| {
            let mut options = quick_cache::OptionsBuilder::new();
            options.shards(shards).estimated_items_capacity(items).weight_capacity(bytes as u64);
            let options = options.build().expect("all options are given");
            Cache::with_options(options, ByBytes, Default::default(), Default::default())
        };
        Self { small: cache(SHARDS, 8192), large: cache(1, 2 * SHARDS), bytes }
    }

    fn get(&self, hash: &CodeHash) -> Option<Module> {
        self.small.get(hash).or_else(|| self.large.get(hash))
    }

    pub fn prepared(&self, hash: &CodeHash) -> Option<Prepared> {
        Some(self.get(hash)?.prepared)
    }

    /// How much more machine code the image may have, since one module must not push out all others.
    pub fn room_for_code(&self, image: &Image) -> Option<usize> {
        (self.bytes / 8).checked_sub(image.code_bytes()).filter(|_| image.byte_len() <= self.bytes / 2)
    }

    pub fn can_spare_a_copy(&self, image: &Image) -> bool {
        image.byte_len() + image.code_bytes() <= self.bytes / 16
    }

    pub fn replace_image(&self, code: &Code, image: Image) {
        self.keep(code, Prepared::Resident(Arc::new(image)));
    }

    pub fn forget(&self, hash: &CodeHash) {
        self.small.remove(hash);
        self.large.remove(hash);
    }

    fn keep(&self, code: &Code, prepared: Prepared) {
        let Code { hash, javascript, source_map, manifest, .. } = code;
        let (javascript, source_map, manifest) = (javascript.clone(), source_map.clone(), manifest.clone());
        let code = Arc::new(Code { hash: *hash, source: String::new(), javascript, source_map, manifest });
        let module = Module { code, prepared };
        if ByBytes.weight(hash, &module) <= (self.bytes / SHARDS / 2) as u64 {
            self.small.insert(*hash, module);
        } else {
            self.large.insert(*hash, module);
            self.small.remove(hash);
        }
    }

    pub fn code(&self, hash: &CodeHash) -> Option<Arc<Code>> {
        let module = self.get(hash)?;
        // Whoever asks is about to run it.
        if let Prepared::Evaluated(snapshot) = &module.prepared {
            Needed::ByProgram.note_shared(&**snapshot);
            snapshot.prefetch();
        }
        Needed::ByProgram.note_shared(&*module.code);
        Some(module.code)
    }
}

pub async fn run(pool: Arc<Pool>, job: Job, mailbox: Arc<Mailbox>) -> Ending {
    if let Task::IndexAll(name, ids) = &job.task {
        return Box::pin(index_each(&pool, &job, name, ids, mailbox)).await;
    }
    if let Task::DescribeHot(order) = &job.task {
        return Box::pin(hot::describe(&pool, &job, order, mailbox)).await;
    }
    let (mut machine, prepared) = load(&pool, job, mailbox).await?;
    let ending = match machine.run().job.task {
        Task::Prepare => Ok((Json::NULL, Vec::new())),
        _ => perform(&pool, &mut machine, &prepared).await,
    };
    if let Some(made) = machine.run().made.take_if(|it| it.has_news() && ending.is_ok()) {
        let (job, mailbox) = (machine.run().job.with(Task::Prepare), machine.run().mailbox.clone());
        drop(machine);
        Box::pin(made.keep(&pool, job, mailbox)).await;
    }
    ending
}

/// Each document has a fresh module, so that its entry cannot depend on which others share its batch.
async fn index_each(pool: &Pool, job: &Job, name: &Name, ids: &[DocId], mailbox: Arc<Mailbox>) -> Ending {
    let job_for = |id: &DocId| job.with(Task::Index(name.clone(), id.clone()));
    let mut entries = Vec::from(b"[");
    if let Some(first) = ids.first() {
        let (mut machine, mut prepared) = load(pool, job_for(first), mailbox.clone()).await?;
        // Nothing shows an index's logs, and a snapshot for one batch need not fit in the cache.
        if ids.len() > 1 && matches!(prepared, Prepared::Bytecode(_)) {
            prepared = capture(&mut machine, usize::MAX).unwrap_or(prepared);
        }
        for (at, id) in ids.iter().enumerate() {
            if at > 0 {
                let code = machine.run().job.code.clone();
                machine.reset()?;
                machine.begin(Job { code, ..job_for(id) }, mailbox.clone());
                enter(&mut machine, &prepared).await?;
                entries.push(b',');
            }
            entries.extend(perform(pool, &mut machine, &prepared).await?.0.as_bytes());
            mailbox.lock().logs.clear();
            if entries.len() > DOC_BYTES {
                return Err(exceeded(format!("{DOC_BYTES} bytes for the index's keys")));
            }
        }
    }
    entries.push(b']');
    Ok((Json::from_compact(entries), Vec::new()))
}

/// Gives a machine in which the job's module has been evaluated, and the way to bring that about again.
pub async fn load(
    pool: &Pool,
    mut job: Job,
    mailbox: Arc<Mailbox>,
) -> Result<(Loan<'_>, Prepared), Box<EventError>> {
    let modules = &pool.shared().modules;
    let own_images = &pool.shared().blueprint.kept.own_images;
    let own_hash = own_images.find(&job, &mailbox);
    let own = own_hash.and_then(|hash| modules.get(&hash));
    if let (Some(hash), None) = (own_hash, &own) {
        own_images.forget(&hash);
    }
    let (code, prepared) =
        own.or_else(|| modules.get(&job.code.hash)).map(|it| (it.code, it.prepared)).unzip();
    // A stack must be read with the map of the code that ran.
    job.code = match code {
        Some(code) => code,
        None => Box::pin(renew(pool.shared(), job.code, &mailbox)).await,
    };
    // A batch of an index takes a snapshot of its own, which it can only of a machine that holds no image.
    let prepared = match (&prepared, &job.task) {
        (Some(Prepared::Resident(image)), Task::Index(..)) if let Some(bytes) = &image.unevaluated => {
            Some(Prepared::Bytecode(Bytecode::for_each_run(bytes.clone())))
        }
        _ => prepared,
    };
    let mut machine =
        if let Some(Prepared::Resident(image)) = &prepared { pool.lend_for(image) } else { pool.lend() };
    machine.begin(job, mailbox);
    let prepared = match prepared {
        Some(Prepared::Bytecode(bytecode)) => {
            Box::pin(evaluate_and_keep(&mut machine, modules, bytecode)).await?
        }
        Some(prepared) => enter(&mut machine, &prepared).await.map(|()| prepared)?,
        None => Box::pin(prepare(&mut machine, modules)).await?,
    };
    Ok((machine, prepared))
}

async fn enter(machine: &mut Machine, prepared: &Prepared) -> Result<(), Box<EventError>> {
    match prepared.clone() {
        Prepared::Evaluated(snapshot) => machine.restore(snapshot).await,
        Prepared::Resident(image) if image.unevaluated.is_none() => machine.hold(image).await,
        Prepared::Resident(image) => {
            machine.hold(image).await?;
            machine.call(Export::Load).await
        }
        Prepared::Bytecode(bytecode) => evaluate(machine, &bytecode).await,
    }
}

async fn perform(pool: &Pool, machine: &mut Machine, prepared: &Prepared) -> Ending {
    let outcome = machine.call(Export::Run).await;
    if let Some((run, counts)) = machine.heat() {
        hot::note_run(pool.shared(), run, counts, matches!(prepared, Prepared::Resident(_)));
    }
    outcome?;
    if let Some(mut made) = machine.run().made.take() {
        made.add_heat(machine.heat_of_kept_code());
        machine.run().made = Some(made);
    }
    machine.run().take_ending()
}

async fn renew(shared: &Shared, code: Arc<Code>, mailbox: &Mailbox) -> Arc<Code> {
    mailbox.lock().stage = Stage::Compiling;
    shared.renewals.renew(&shared.workers, code).await
}

async fn evaluate(machine: &mut Machine, bytecode: &Bytecode) -> Result<(), Box<EventError>> {
    let run = machine.run();
    run.input = bytecode.bytes.clone();
    if !bytecode.needs_a_run.load(Relaxed) {
        run.module_needs_a_run = Some(bytecode.needs_a_run.clone());
        run.mailbox.lock().stage = Stage::Evaluating;
    }
    machine.call(Export::Load).await?;
    machine.run().module_needs_a_run = None;
    machine.run().mailbox.lock().stage = Stage::Running;
    Ok(())
}

/// Evaluates a module that is not in the cache, and puts it there.
async fn prepare(machine: &mut Machine, modules: &Modules) -> Result<Prepared, Box<EventError>> {
    // A deploy holds the top level to a run's limits. Its code has no manifest yet, so it must not be handed out.
    let is_deploy = matches!(machine.run().job.task, Task::Describe);
    let bytecode = Bytecode { bytes: compile(machine).await?, needs_a_run: Arc::new(is_deploy.into()) };
    if !is_deploy {
        // At once, since the evaluation may fail or be cut off.
        modules.keep(&machine.run().job.code, Prepared::Bytecode(bytecode.clone()));
    }
    evaluate_and_keep(machine, modules, bytecode).await
}

async fn evaluate_and_keep(
    machine: &mut Machine,
    modules: &Modules,
    bytecode: Bytecode,
) -> Result<Prepared, Box<EventError>> {
    evaluate(machine, &bytecode).await?;
    // A quarter is left for its code.
    let captured =
        if bytecode.needs_a_run.load(Relaxed) { None } else { capture(machine, modules.bytes / 4 * 3) };
    let Some(prepared) = captured else { return Ok(Prepared::Bytecode(bytecode)) };
    modules.keep(&machine.run().job.code, prepared.clone());
    Ok(prepared)
}

/// Of the module that was just evaluated, unless that learnt something of its run.
fn capture(machine: &mut Machine, max_bytes: usize) -> Option<Prepared> {
    let snapshot = machine.run().is_untouched.then(|| machine.snapshot())??;
    match snapshot.byte_len() {
        bytes if bytes > max_bytes => None,
        ..=MAX_COPIED_BYTES => Some(Prepared::Evaluated(Arc::new(snapshot))),
        _ => Some(Prepared::Resident(Arc::new(Image::of(&snapshot, machine.base())))),
    }
}

async fn compile(machine: &mut Machine) -> Result<Bytes, Box<EventError>> {
    let run = machine.run();
    run.input = [run.job.code.javascript.as_bytes(), b"\0"].concat().into();
    run.mailbox.lock().stage = Stage::Compiling;
    machine.call(Export::Compile).await?;
    machine.run().mailbox.lock().stage = Stage::Running;
    // Keeps the parser's garbage out of the snapshot.
    machine.reset()?;
    Ok(machine.run().input.clone())
}

#[cfg(test)]
mod tests {
    use tidewell_model::run::Runner;

    use super::*;
    use crate::{Config, Sandbox};

    #[test]
    fn a_large_top_level_is_kept() {
        let sandbox = Sandbox::new(Config { code_cache_bytes: 32 << 20, ..Config::new([0; 32], 1) }).unwrap();
        let source =
            "const table = new Uint8Array(12e6).fill(7); export default { on: { go: () => table[0] } }";
        let code = Arc::new(sandbox.compile(source).unwrap());
        sandbox.runner().prepare(&code);
        assert!(matches!(sandbox.0.modules.get(&code.hash).unwrap().prepared, Prepared::Resident(_)));
    }
}
