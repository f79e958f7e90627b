//! Has the guest describe what is hot, in clean machines that hold the evaluated module.

use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewell_model::{EventError, Json};

use super::MOST_COMPILATIONS;
use super::made::Head;
use super::translate::count_functions;
use crate::calls::{Ending, Job, Task};
use crate::course::Prepared;
use crate::machine::{Export, Image, Loan, Pool};
use crate::mailbox::{Mailbox, Stage};

/// More would take the worker too long.
const MOST_STEP_BYTES: usize = 4 << 20;

/// What is hot, hottest first, and then the answer.
#[derive(Default)]
pub struct Order {
    pub addresses: Vec<u32>,
    pub texts: Vec<Bytes>,
    pub description: Mutex<Option<Description>>,
}

pub struct Description {
    pub steps: Vec<u8>,
    /// It expects the functions of the steps in the table, from `first_place` on.
    pub image: Image,
    pub first_place: u32,
    pub has_new_texts: bool,
}

/// Leaves the order without an answer if the module has no snapshot in the cache, or has been compiled often enough.
pub async fn describe(pool: &Pool, job: &Job, order: &Arc<Order>, mailbox: Arc<Mailbox>) -> Ending {
    let done = Ok((Json::NULL, Vec::new()));
    mailbox.lock().stage = Stage::Compiling;
    let job = || job.with(Task::DescribeHot(order.clone()));
    let earlier = match pool.shared().modules.prepared(&job().code.hash) {
        Some(Prepared::Evaluated(snapshot)) => Arc::new(Image::of(&snapshot, pool.lend().base())),
        Some(Prepared::Resident(image)) if image.compiled.len() < MOST_COMPILATIONS => image,
        _ => return done,
    };
    let first_place = earlier.compiled.last().map_or(pool.shared().blueprint.table_size, |it| it.table_end);
    let input = [first_place].iter().chain(&order.addresses).flat_map(|it| it.to_le_bytes()).collect();
    let mut machine = call(pool, job(), &mailbox, &earlier, Export::DescribeHot, input).await?;
    let Some(snapshot) = machine.snapshot() else { return done };
    let (mut image, mut steps) = (Image::of(&snapshot, machine.base()), mem::take(&mut machine.run().steps));
    drop(machine);

    // Each text has a machine to itself, so that it cannot change what becomes of another.
    let mut made = earlier.made.as_ref().clone();
    for key in &order.texts {
        if !made.has_room_for(key) || steps.len() > MOST_STEP_BYTES {
            continue;
        }
        let mut head = Head::for_text(key, &pool.shared().config.secret);
        let input = [&head.to_bytes(), &key[..]].concat().into();
        let Ok(mut machine) = call(pool, job(), &mailbox, &image, Export::DescribeMade, input).await else {
            continue;
        };
        let run = machine.run();
        let Some(count) = count_functions(&run.steps).filter(|_| !run.input.is_empty()) else { continue };
        (head.first_place, head.count) = (first_place + count_functions(&steps).unwrap_or_default(), count);
        made.insert(key.clone(), head, &run.input);
        steps.append(&mut run.steps);
    }
    let has_new_texts = made.byte_len() > earlier.made.byte_len();
    (image.compiled, image.made) = (earlier.compiled.clone(), Arc::new(made));
    *order.description.lock() = Some(Description { steps, image, first_place, has_new_texts });
    done
}

async fn call<'a>(
    pool: &'a Pool,
    job: Job,
    mailbox: &Arc<Mailbox>,
    image: &Image,
    export: Export,
    input: Bytes,
) -> Result<Loan<'a>, Box<EventError>> {
    let mut machine = pool.lend();
    machine.begin(job, mailbox.clone());
    image.write(machine.memory_for_module(image.memory_bytes).await?);
    machine.run().input = input;
    machine.call(export).await?;
    Ok(machine)
}
