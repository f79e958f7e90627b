//! Has the guest describe what is hot, in a clean machine that holds the evaluated module.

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

/// Leaves the order without an answer if the module has no snapshot in the cache, or has been compiled often enough.
pub async fn describe(pool: &Pool, job: &Job, order: &Arc<Order>, mailbox: Arc<Mailbox>) -> Ending {
    let done = Ok((Json::NULL, Vec::new()));
    mailbox.lock().stage = Stage::Compiling;
    let earlier = match pool.shared().modules.prepared(&job.code.hash) {
        Some(Prepared::Evaluated(snapshot)) => Arc::new(Image::of(&snapshot, pool.lend().base())),
        Some(Prepared::Resident(image)) if image.compiled.len() < MOST_COMPILATIONS => image,
        _ => return done,
    };
    let first_place = earlier.compiled.last().map_or(pool.shared().blueprint.table_size, |it| it.table_end);
    let place = if order.gives_up { 0 } else { first_place };

    let mut machine = pool.lend();
    machine.begin(job.with(Task::DescribeHot(order.clone())), mailbox);
    earlier.write(machine.memory_for_module(earlier.memory_bytes).await?);
    machine.run().input = [place].iter().chain(&order.addresses).flat_map(|it| it.to_le_bytes()).collect();
    machine.call(Export::DescribeHot).await?;
    let Some(snapshot) = machine.snapshot() else { return done };
    let mut image = Image::of(&snapshot, machine.base());
    image.compiled = earlier.compiled.clone();
    let steps = mem::take(&mut machine.run().steps);
    *order.description.lock() = Some(Description { steps, image, first_place });
    done
}
