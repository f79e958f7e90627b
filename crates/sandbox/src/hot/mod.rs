//! Compiles the functions that a module's runs spend their time in, from bytecode to WebAssembly and on to machine code.
//!
//! The interpreter counts calls and turns of loops, and `heat` adds those up over a module's runs. Once there is enough,
//! a thread takes a clean machine with the evaluated module, in which the guest describes the hot functions as `step`s.
//! A worker process does the rest in `translate`, and `round` replaces the module's image by one that uses the result.
//!
//! All that passes from the runs to that image is which of the module's own functions were hot. Code that a run
//! makes from a text may hold a tenant's data, so it enters no image that spaces share: see [`crate::made`].

mod barrier;
mod blocks;
mod describe;
mod function;
mod heat;
mod operands;
mod pattern;
mod pieces;
mod round;
mod stencils;
mod step;
#[cfg(test)]
mod tests;
mod translate;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use anyhow::Result;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tidewell_model::CodeHash;
use tidewell_model::program::Code;
use wasmtime::Module;

pub use self::describe::{Order, describe};
use self::heat::Heat;
use self::pieces::Pieces;
pub use self::translate::{Assignment, machine_code};
use crate::calls::Run;
use crate::{Shared, compile};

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
    /// For tests: the same, but the translation learns nothing about any variable.
    Blindly,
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
    pieces: Pieces,
}

impl Default for Hot {
    fn default() -> Self {
        Self {
            heats: Cache::new(WATCHED_MODULES),
            is_busy: AtomicBool::new(false),
            pieces: Pieces::default(),
        }
    }
}

/// `counts` are one run's, by the functions' addresses. `is_resident` tells that the module has an image already.
pub fn note_run(shared: &Arc<Shared>, run: &Run, counts: &[[[u8; 4]; 2]], is_resident: bool) {
    let (code, when) = (&run.job.code, shared.config.compiling);
    let counts = counts.iter().map(|it| it.map(u32::from_le_bytes));
    let is_worth_noting = || heat::is_worth_noting(counts.clone(), is_resident);
    if when == Compiling::Never || when == Compiling::WhenHot && !is_worth_noting() {
        return;
    }
    let Ok(heat) = shared.hot.heats.get_or_insert_with(&code.hash, || Ok::<_, ()>(Arc::default())) else {
        return;
    };
    if when != Compiling::WhenHot {
        let addresses = heat.lock().add(counts).take(0);
        let outcome = compile_in_a_worker(shared, code, addresses).expect("a function is compiled");
        return assert!(outcome.given_up.is_empty(), "{:?}", outcome.given_up);
    }
    // No run waits for another's counts.
    let Some(mut sum) = heat.try_lock() else { return };
    if sum.add(counts).is_enough() && !shared.hot.is_busy.swap(true, Relaxed) {
        let addresses = sum.take(heat::LEAST_TIMES);
        let (owned, code, heat) = (shared.clone(), code.clone(), heat.clone());
        let (space, program) = (run.job.space.clone(), run.job.program.clone());
        let compile = move || {
            compile::give_way();
            let outcome = compile_in_a_worker(&owned, &code, addresses);
            match outcome.as_ref().map(|it| &it.given_up[..]) {
                Ok([]) => {}
                Ok(all @ [why, ..]) => {
                    tracing::warn!(%space, %program, "{} of a program's hot functions stay interpreted: {why}", all.len())
                }
                Err(error) => {
                    tracing::warn!(%space, %program, "a program's hot functions are not compiled yet: {error:#}")
                }
            }
            heat.lock().start_again(outcome.is_ok_and(|it| it.compiled > 0));
            owned.hot.is_busy.store(false, Relaxed);
        };
        if thread::Builder::new().name("sandbox-hot".into()).spawn(compile).is_err() {
            shared.hot.is_busy.store(false, Relaxed);
        }
    }
}

fn compile_in_a_worker(
    shared: &Arc<Shared>,
    code: &Arc<Code>,
    addresses: Vec<u32>,
) -> Result<round::Outcome> {
    round::compile(shared, code, addresses, |assignment| shared.workers.turn().translate(assignment))
}
