//! One runner's idle machines. A machine is reset as it comes back, so all of them are clean.

use std::mem;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

use super::code::MOST_INSTALLED;
use super::residents::Residents;
use super::{Image, Machine, system_has_no_memory};
use crate::Shared;
use crate::abi::INITIAL_MEMORY_BYTES;
use crate::runner::{CHEAP_RUN, PAUSED_RUN_BYTES};

/// A runner needs about this many without a backlog. The others are spares.
const USUAL_IDLE: usize = 2;
/// Two idle machines may have held larger runs, which are likely to recur.
const SMALL_TOUCHED_BYTES: usize = 256 << 10;
/// Beyond what its image needs. A memory cannot shrink, and a reset searches the cards of all of it.
const MAX_GROWTH_BYTES: usize = 5 << 20;
const MAX_REPLY_BYTES: usize = 256 << 10;

pub struct Pool {
    shared: Arc<Shared>,
    #[expect(clippy::vec_box, reason = "a machine moves in and out for every run")]
    idle: Mutex<Vec<Box<Machine>>>,
    residents: Mutex<Residents>,
}

/// A machine that goes back to its pool when its run ends or is dropped.
pub struct Loan<'a> {
    pool: &'a Pool,
    machine: Option<Box<Machine>>,
    /// Only for a resident, which would otherwise be measured at each return.
    since: Option<Instant>,
}

impl Pool {
    pub fn new(shared: Arc<Shared>) -> Arc<Self> {
        let pool = Arc::new(Self { shared, idle: Mutex::default(), residents: Mutex::default() });
        let mut pools = pool.shared.pools.lock();
        pools.retain(|other| other.strong_count() > 0);
        pools.push(Arc::downgrade(&pool));
        drop(pools);
        pool
    }

    pub fn drop_spares(&self) {
        let mut idle = self.idle.lock();
        let count = idle.len().saturating_sub(USUAL_IDLE);
        let spares = Vec::from_iter(idle.drain(..count));
        // Unmapping them takes long, and the runner must not wait.
        drop(idle);
        drop(spares);
        let residents = mem::take(&mut *self.residents.lock());
        drop(residents);
    }

    pub fn shared(&self) -> &Arc<Shared> {
        &self.shared
    }

    pub fn lend(&self) -> Loan<'_> {
        let new = || {
            Box::new(Machine::new(&self.shared.blueprint).unwrap_or_else(|error| system_has_no_memory(error)))
        };
        let idle = self.idle.lock().pop();
        Loan { pool: self, machine: Some(idle.unwrap_or_else(new)), since: None }
    }

    /// A machine that holds this image, if there is one. It may hold another.
    pub fn lend_for(&self, image: &Arc<Image>) -> Loan<'_> {
        let resident = self.residents.lock().take(image, self.resident_bytes());
        resident.map_or_else(
            || self.lend(),
            |it| Loan { pool: self, machine: Some(it), since: Some(Instant::now()) },
        )
    }

    fn resident_bytes(&self) -> usize {
        self.shared.config.paused_bytes_per_runner() / 4
    }

    fn take_back(&self, mut machine: Box<Machine>, lent_since: Option<Instant>) {
        let state = machine.store.data_mut();
        if state.may_owe_marks || machine.installed.len() > MOST_INSTALLED {
            return;
        }
        state.run = None;
        state.reply.clear();
        state.reply.shrink_to(MAX_REPLY_BYTES);
        if lent_since.is_none_or(|since| since.elapsed() >= CHEAP_RUN) {
            machine.stack_bytes = None;
        }
        let needed = machine.image.as_ref().map_or(0, |image| image.memory_bytes).max(INITIAL_MEMORY_BYTES);
        if machine.memory.data_size(&machine.store) > needed + MAX_GROWTH_BYTES || machine.reset().is_err() {
            return;
        }
        if let Some(image) = machine.image.clone() {
            return self.residents.lock().keep(machine, image, self.resident_bytes());
        }
        let mut idle = self.idle.lock();
        // The latest is kept whatever its size, so the one that serves run after run is never measured.
        if let Some(mut previous) = idle.pop() {
            let is_large = |machine: &mut Machine| machine.used_bytes() > SMALL_TOUCHED_BYTES;
            let fits = !is_large(&mut previous) || !idle.iter_mut().any(|other| is_large(other));
            // Making a machine costs ten runs, so all that the paused runs' memory has room for are kept.
            if fits && idle.len() < self.shared.config.paused_bytes_per_runner() / PAUSED_RUN_BYTES {
                idle.push(previous);
            }
        }
        idle.push(machine);
    }
}

impl Deref for Loan<'_> {
    type Target = Machine;

    fn deref(&self) -> &Machine {
        self.machine.as_ref().expect("it is taken only on drop")
    }
}

impl DerefMut for Loan<'_> {
    fn deref_mut(&mut self) -> &mut Machine {
        self.machine.as_mut().expect("it is taken only on drop")
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        if let Some(machine) = self.machine.take() {
            self.pool.take_back(machine, self.since);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};
    use std::thread;
    use std::time::{Duration, Instant};

    use tidewell_model::program::Code;
    use tidewell_model::{Json, Name};

    use super::*;
    use crate::calls::{Job, Task};
    use crate::machine::Export;
    use crate::mailbox::Mailbox;
    use crate::{Config, Sandbox, course};

    fn job(code: Arc<Code>) -> Job {
        let name = Name::new("it").unwrap();
        Job {
            bounds: Default::default(),
            code,
            space: name.clone(),
            program: name.clone(),
            config: Json::NULL,
            task: Task::Derive(name),
        }
    }

    fn assert_next_machine_is_clean(pool: &Pool) {
        let machine = pool.lend();
        let (start, rest) = machine.memory.data(&machine.store).split_at(machine.base.len());
        assert!(*start == *machine.base && rest.iter().all(|&byte| byte == 0));
    }

    fn drop_a_run_after(slice: Duration, pool: &Arc<Pool>, code: Arc<Code>) {
        let mailbox = Arc::new(Mailbox::default());
        mailbox.lock().allowed_bytes = usize::MAX;
        mailbox.lock().slice_end = Some(Instant::now() + slice);
        let run = std::pin::pin!(course::run(pool.clone(), job(code), mailbox));
        let _ = run.poll(&mut Context::from_waker(Waker::noop()));
    }

    /// No program is known to reach this trap, so the test points the engine's data out of the memory. It also
    /// writes the unmarked byte that some processors leave of a store that straddles the end.
    #[test]
    fn a_machine_that_has_trapped_out_of_bounds_is_not_lent_again() {
        let sandbox = Sandbox::new(Config::new([1; 32], 1)).unwrap();
        let code = Arc::new(sandbox.compile("export default { derive: { it: () => 1 } }").unwrap());
        let pool = Pool::new(sandbox.0.clone());
        let mut loan = pool.lend();
        let machine = &mut *loan;
        machine.begin(job(code), Arc::default());
        let (memory, start) = (machine.memory.data_mut(&mut machine.store), super::super::cards::HEAP_START);
        super::super::cards::write(memory, start, &vec![0x70; machine.base.len() - start]).unwrap();
        let ended =
            std::pin::pin!(machine.call(Export::Compile)).poll(&mut Context::from_waker(Waker::noop()));
        assert!(
            matches!(&ended, Poll::Ready(Err(error)) if error.message.contains("out of bounds")),
            "{ended:?}"
        );
        *machine.memory.data_mut(&mut machine.store).last_mut().unwrap() = 1;
        drop(loan);
        assert_next_machine_is_clean(&pool);
    }

    /// Long copies take most of this run's time, so its slice mostly ends in one.
    #[test]
    fn a_run_that_is_dropped_just_after_a_long_write_leaves_none_of_it_behind() {
        let sandbox = Sandbox::new(Config::new([1; 32], 1)).unwrap();
        let source =
            "export default { derive: { it: () => 'ab'.repeat(100).repeat(100).repeat(200).length } }";
        let (code, pool) = (Arc::new(sandbox.compile(source).unwrap()), Pool::new(sandbox.0.clone()));
        thread::scope(|scope| {
            let runs = scope.spawn(|| {
                for micros in (0..1000).step_by(10) {
                    drop_a_run_after(Duration::from_micros(micros), &pool, code.clone());
                    assert_next_machine_is_clean(&pool);
                }
            });
            while !runs.is_finished() {
                sandbox.0.blueprint.engine().increment_epoch();
            }
        });
    }
}
