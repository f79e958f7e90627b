//! From the guest's steps to machine code. This runs in a worker process, and trusts nothing in the steps: whatever they
//! say, the result is a valid module whose writes are marked, and that can reach nothing that the engine cannot.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wasmtime::Engine;

use super::stencils::{Assembly, Stencils};
use super::step::Step;
use super::{barrier, function, pattern};
use crate::abi::{self, StepKind};

const STARTS: [StepKind; 2] = [StepKind::Function, StepKind::Pattern];

#[derive(Serialize, Deserialize)]
pub struct Assignment {
    pub steps: Vec<u8>,
    /// The functions go into the table from here on.
    pub first_place: u32,
    /// Of how many of each function's variables the translation keeps track.
    pub known_slots: u32,
}

/// A function or a regular expression among some steps.
#[derive(Clone, Copy)]
pub struct Unit {
    pub address: u32,
    pub steps: usize,
}

pub fn machine_code(assignment: &Assignment) -> Result<Vec<u8>> {
    let stencils = Stencils::of_the_engine()?;
    let mut assembly = Assembly::new(&stencils);
    for (number, steps) in by_unit(&read(&assignment.steps)?).enumerate() {
        let translated = match steps[0].kind {
            StepKind::Pattern => pattern::translate(&mut assembly, steps),
            _ => function::translate(&mut assembly, steps, assignment.known_slots),
        };
        translated.with_context(|| format!("in function {number}"))?;
    }
    let wasm = barrier::with_marks(&assembly.finish(assignment.first_place))?;
    Ok(Engine::new(&abi::engine_config())?.precompile_module(&wasm)?)
}

/// Each takes one place of the table, in this order.
pub fn units_in(steps: &[u8]) -> Result<Vec<Unit>> {
    Ok(by_unit(&read(steps)?).map(|steps| Unit { address: steps[0].target, steps: steps.len() }).collect())
}

fn read(steps: &[u8]) -> Result<Vec<Step>> {
    steps.as_chunks().0.iter().map(Step::read).collect()
}

fn by_unit(steps: &[Step]) -> impl Iterator<Item = &[Step]> {
    steps.chunk_by(|_, next| !STARTS.contains(&next.kind))
}
