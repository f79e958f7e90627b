//! Has the guest describe what is hot, in a clean machine that holds the module.

use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_model::Json;

use super::MOST_COMPILATIONS;
use crate::calls::{Ending, Job, Task};
use crate::course::Prepared;
use crate::machine::{Export, Image, Pool};
use crate::mailbox::{Mailbox, Stage};

/// What is hot, hottest first, and then the answer.
pub struct Order {
    pub addresses: Vec<u32>,
    /// They are to stay interpreted, and only their heat is no longer counted.
    pub gives_up: bool,
    pub description: Mutex<Option<Description>>,
}

pub struct Description {
    pub steps: Vec<u8>,
    /// It expects the functions of the steps in the table, from `first_place` on.
    pub image: Image,
    pub first_place: u32,
}

/// Leaves the order without an answer if the module is not in the cache, or has been compiled often enough.
pub async fn describe(pool: &Pool, job: &Job, order: &Arc<Order>, mailbox: Arc<Mailbox>) -> Ending {
    let done = Ok((Json::NULL, Vec::new()));
    mailbox.lock().stage = Stage::Compiling;
    let mut machine = pool.lend();
    machine.begin(job.with(Task::DescribeHot(order.clone())), mailbox);
    let (compiled, unevaluated) = match pool.shared().modules.prepared(&job.code.hash) {
        Some(Prepared::Evaluated(snapshot)) => {
            let image = Image::of(&snapshot, machine.base());
            image.write(machine.memory_for_module(image.memory_bytes).await?);
            (Vec::new(), None)
        }
        Some(Prepared::Resident(image)) if image.compiled.len() < MOST_COMPILATIONS => {
            image.write(machine.memory_for_module(image.memory_bytes).await?);
            (image.compiled.clone(), image.unevaluated.clone())
        }
        // Reading it puts its functions where every run has had them.
        Some(Prepared::Bytecode(bytecode)) => {
            let Some(bytes) = bytecode.if_it_needs_a_run() else { return done };
            machine.run().input = bytes.clone();
            machine.call(Export::Read).await?;
            (Vec::new(), Some(bytes))
        }
        _ => return done,
    };
    let first_place = compiled.last().map_or(pool.shared().blueprint.table_size, |it| it.table_end);
    let place = if order.gives_up { 0 } else { first_place };
    machine.run().input = [place].iter().chain(&order.addresses).flat_map(|it| it.to_le_bytes()).collect();
    machine.call(Export::DescribeHot).await?;
    let Some(snapshot) = machine.snapshot() else { return done };
    let mut image = Image::of(&snapshot, machine.base());
    (image.compiled, image.unevaluated) = (compiled, unevaluated);
    let steps = mem::take(&mut machine.run().steps);
    *order.description.lock() = Some(Description { steps, image, first_place });
    done
}
