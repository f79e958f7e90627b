//! Compiles the functions that a module's runs spend their time in, from bytecode to WebAssembly and on to machine code.
//!
//! The interpreter counts calls and turns of loops, and `heat` adds those up over a module's runs. Once there is enough,
//! a thread takes a clean machine with the evaluated module, in which the guest describes the hot functions as `step`s.
//! A worker process does the rest in `translate`. The module's image is then replaced by one that uses the result.
//!
//! All that passes from the runs to that image is which of the module's own functions were hot. The code that runs
//! make from texts is compiled too, but kept apart: see `made`.

mod barrier;
mod blocks;
mod describe;
mod function;
mod heat;
mod made;
mod operands;
mod pattern;
mod stencils;
mod step;
#[cfg(test)]
mod tests;
mod translate;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_model::CodeHash;
use tidewell_model::program::Code;
use wasmtime::Module;

use self::describe::Description;
pub use self::describe::{Order, describe};
use self::heat::Heat;
pub use self::made::Made;
pub use self::translate::machine_code;
use crate::calls::{Run, Task};
use crate::{SandboxRunner, Shared, compile};

/// How many modules' heat is added up at a time.
const WATCHED_MODULES: usize = 256;
/// How often one module can get more compiled code.
pub const MOST_COMPILATIONS: usize = 24;

/// When functions are compiled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Compiling {
    WhenHot,
    /// For tests: all that a run has called, before that run returns. Failing to is a panic.
    AtOnce,
    /// For comparisons: see journal/compiled-programs.md.
    Never,
}

/// Machine code for some functions of one image. Each time that more are hot, the image gets another.
pub struct Compiled {
    pub module: Module,
    pub bytes: usize,
    /// The size that the table needs for it.
    pub table_end: u32,
}

pub struct Hot {
    heats: Cache<CodeHash, Arc<Mutex<Heat>>>,
    /// One module is compiled at a time. Another that is hot takes the turn with its first run after that.
    is_busy: AtomicBool,
}

impl Default for Hot {
    fn default() -> Self {
        Self { heats: Cache::new(WATCHED_MODULES), is_busy: AtomicBool::new(false) }
    }
}

/// `counts` are one run's, by the functions' addresses. `is_resident` tells that the module has an image already.
pub fn note_run(shared: &Arc<Shared>, run: &Run, counts: &[[[u8; 4]; 2]], is_resident: bool) {
    let (code, when) = (&run.job.code, shared.config.compiling);
    let counts = counts.iter().map(|it| it.map(u32::from_le_bytes));
    let is_worth_noting = || heat::is_worth_noting(counts.clone(), &run.made, is_resident);
    if when == Compiling::Never || when == Compiling::WhenHot && !is_worth_noting() {
        return;
    }
    let Ok(heat) = shared.hot.heats.get_or_insert_with(&code.hash, || Ok::<_, ()>(Arc::default())) else {
        return;
    };
    if when == Compiling::AtOnce {
        let order = heat.lock().add(counts, &run.made).take(0);
        return replace_image(shared, code, order).map(drop).expect("a function is compiled");
    }
    // No run waits for another's counts.
    let Some(mut sum) = heat.try_lock() else { return };
    if sum.add(counts, &run.made).is_enough() && !shared.hot.is_busy.swap(true, Relaxed) {
        let order = sum.take(heat::LEAST_TIMES);
        let (owned, code, heat) = (shared.clone(), code.clone(), heat.clone());
        let (space, program) = (run.job.space.clone(), run.job.program.clone());
        let compile = move || {
            compile::give_way();
            let outcome = replace_image(&owned, &code, order);
            if let Err(error) = &outcome {
                tracing::warn!(%space, %program, "a program's hot functions stay interpreted: {error:#}");
            }
            heat.lock().start_again(outcome.ok());
            owned.hot.is_busy.store(false, Relaxed);
        };
        if thread::Builder::new().name("sandbox-hot".into()).spawn(compile).is_err() {
            shared.hot.is_busy.store(false, Relaxed);
        }
    }
}

/// Returns whether anything more has been compiled.
fn replace_image(shared: &Arc<Shared>, code: &Arc<Code>, order: Order) -> Result<bool> {
    if order.addresses.is_empty() && order.texts.is_empty() {
        return Ok(false);
    }
    let order = Arc::new(order);
    let task = Task::DescribeHot(order.clone());
    let outcome = compile::run_alone(&mut SandboxRunner::new(shared.clone()), code.clone(), task);
    outcome.map_err(|error| anyhow::anyhow!(error.message))?;
    let Some(description) = order.description.lock().take() else { return Ok(false) };
    let Description { steps, mut image, first_place, has_new_texts } = description;
    let count = translate::count_functions(&steps).context("the steps are not whole")?;
    if count > 0 {
        let bytes = shared.workers.turn().translate(steps, first_place)?;
        // SAFETY: these bytes are the output of `precompile_module` in a worker, which runs this same executable.
        let module = unsafe { Module::deserialize(shared.blueprint.engine(), &bytes) }?;
        image.compiled.push(Arc::new(Compiled {
            module,
            bytes: bytes.len(),
            table_end: first_place + count,
        }));
        shared.blueprint.try_out(&image)?;
    } else if !has_new_texts {
        return Ok(false);
    }
    anyhow::ensure!(
        shared.modules.replace_image(code, image),
        "their code would take too much of `--memory`"
    );
    Ok(true)
}
