//! From the guest's steps to machine code. This runs in a worker process, and trusts nothing in the steps: whatever they
//! say, the result is a valid module whose writes are marked, and that can reach nothing that the engine cannot.

use anyhow::{Context, Result};
use wasmtime::Engine;

use super::stencils::{Assembly, Stencils};
use super::step::Step;
use super::{barrier, function, pattern};
use crate::abi::{self, StepKind};

const STARTS: [StepKind; 2] = [StepKind::Function, StepKind::Pattern];

/// The functions go into the table from `first_place` on.
pub fn machine_code(steps: &[u8], first_place: u32) -> Result<Vec<u8>> {
    let stencils = Stencils::of_the_engine()?;
    let steps = steps.as_chunks().0.iter().map(Step::read).collect::<Result<Vec<_>>>()?;
    let mut assembly = Assembly::new(&stencils);
    for (number, steps) in steps.chunk_by(|_, next| !STARTS.contains(&next.kind)).enumerate() {
        let translate =
            if steps[0].kind == StepKind::Pattern { pattern::translate } else { function::translate };
        translate(&mut assembly, steps).with_context(|| format!("in function {number}"))?;
    }
    let wasm = barrier::with_marks(&assembly.finish(first_place))?;
    Ok(Engine::new(&abi::engine_config())?.precompile_module(&wasm)?)
}

/// `None` unless the steps are whole, and start with a function. Then they can follow others without changing those.
pub fn count_functions(steps: &[u8]) -> Option<u32> {
    let (steps, rest) = steps.as_chunks::<{ abi::STEP_BYTES }>();
    let starts = |step: &&[u8; _]| STARTS.iter().any(|&kind| step[0] == kind as u8);
    (rest.is_empty() && steps.iter().take(1).all(|it| starts(&it)))
        .then(|| steps.iter().filter(starts).count() as u32)
}
