//! Gives a module's image the machine code of its hot functions. One that cannot be compiled fails alone.
//!
//! The worker tells only whether a whole batch was too much for it, or for the module's share of memory. So a batch that
//! fails is divided, and the smaller functions go first.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use tidewell_model::program::Code;
use wasmtime::Module;

use super::describe::{Description, Order};
use super::operands::Slots;
use super::translate::{Assignment, Unit, units_in};
use super::{Compiled, Compiling};
use crate::calls::Task;
use crate::machine::Image;
use crate::{CompileError, SandboxRunner, Shared, compile};

/// Other modules wait for their turn meanwhile. After so many, a batch fails as a whole.
const MOST_DIVISIONS: usize = 16;
const NO_ROOM: &str = "their code would take too much of `--memory`";

#[derive(Default)]
pub struct Outcome {
    pub compiled: usize,
    /// Why, for each function that stays interpreted for good.
    pub given_up: Vec<String>,
}

/// An error leaves the remaining functions for a later round.
pub fn compile(
    shared: &Arc<Shared>,
    code: &Arc<Code>,
    addresses: Vec<u32>,
    mut translate: impl FnMut(Assignment) -> Result<Vec<u8>, CompileError>,
) -> Result<Outcome> {
    let known_slots = if shared.config.compiling == Compiling::Blindly { 0 } else { Slots::WIDEST };
    let (mut batches, mut divisions, mut outcome) = (vec![addresses], 0, Outcome::default());
    while let Some(addresses) = batches.pop() {
        let Some(Description { steps, mut image, first_place }) = describe(shared, code, addresses, false)?
        else {
            continue;
        };
        let units = units_in(&steps)?;
        if units.is_empty() {
            continue;
        }
        let room = shared.modules.room_for_code(&image).context(NO_ROOM)?;
        let failure = match translate(Assignment { steps, first_place, known_slots }) {
            Ok(bytes) if bytes.len() <= room => {
                add_code(shared, code, &mut image, &bytes, first_place + units.len() as u32)?;
                shared.modules.replace_image(code, image);
                outcome.compiled += units.len();
                continue;
            }
            Ok(_) => NO_ROOM.into(),
            Err(error) if error.retryable => bail!(error.message),
            Err(error) => error.message,
        };
        if units.len() > 1 && divisions < MOST_DIVISIONS {
            divisions += 1;
            let (smaller, larger) = divide(&units);
            batches.extend([addresses_of(&larger), addresses_of(&smaller)]);
        } else if let Some(description) = describe(shared, code, addresses_of(&units), true)? {
            shared.modules.replace_image(code, description.image);
            outcome.given_up.extend(units.iter().map(|_| failure.clone()));
        }
    }
    Ok(outcome)
}

fn describe(
    shared: &Arc<Shared>,
    code: &Arc<Code>,
    addresses: Vec<u32>,
    gives_up: bool,
) -> Result<Option<Description>> {
    if addresses.is_empty() {
        return Ok(None);
    }
    let order = Arc::new(Order { addresses, gives_up, description: None.into() });
    let task = Task::DescribeHot(order.clone());
    compile::run_alone(&mut SandboxRunner::new(shared.clone()), code.clone(), task)
        .map_err(|error| anyhow!(error.message))?;
    Ok(order.description.lock().take())
}

fn add_code(shared: &Shared, code: &Code, image: &mut Image, bytes: &[u8], table_end: u32) -> Result<()> {
    ensure!(shared.hot.pieces.make_room(shared), "the node holds as many pieces of code as it can");
    // SAFETY: these bytes are the output of `precompile_module` in a worker, which runs this same executable.
    let module = unsafe { Module::deserialize(shared.blueprint.engine(), bytes) }?;
    let piece = Arc::new(Compiled { module, bytes: bytes.len(), table_end });
    shared.hot.pieces.add(code.hash, &piece);
    image.compiled.push(piece);
    shared.blueprint.try_out(image)
}

/// By size, or in halves if all are about as large.
fn divide(units: &[Unit]) -> (Vec<Unit>, Vec<Unit>) {
    let most = units.iter().map(|it| it.steps).max().unwrap_or_default();
    let (smaller, mut larger): (Vec<Unit>, Vec<Unit>) = units.iter().partition(|it| it.steps <= most / 2);
    if smaller.is_empty() {
        return (larger.drain(..units.len() / 2).collect(), larger);
    }
    (smaller, larger)
}

fn addresses_of(units: &[Unit]) -> Vec<u32> {
    units.iter().map(|it| it.address).collect()
}
