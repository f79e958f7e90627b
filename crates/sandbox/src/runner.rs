//! Starts, pauses and resumes runs on the calling thread.

use std::mem;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use tidewell_model::outbox::Effect;
use tidewell_model::program::Code;
use tidewell_model::run::{Host, RunOutput, RunSpec, Runner, Step};
use tidewell_model::{CodeHash, HashSet, SpaceHash};

use crate::calls::{Ending, Job, Task, exceeded};
use crate::cpu_meter::{CpuMeter, thread_cpu_time};
use crate::growth::Verdict;
use crate::machine::Pool;
use crate::mailbox::{self, Mailbox, Stage};
use crate::{Shared, abi, course, growth, ticker};

/// A run gives way at the first tick after this long.
const SLICE: Duration = Duration::from_millis(2);
/// A thread's CPU clock may run on while its whole virtual machine is stopped. So of one slice in a run, only
/// this part of the run's limit counts.
const FORGIVEN_BEYOND_ONE_IN: u32 = 10;
/// A blocked run that is kept makes the next run use another machine, which the processor's caches do not
/// hold. That costs about as much as this.
pub(crate) const CHEAP_RUN: Duration = Duration::from_micros(100);
/// About what a small paused run keeps resident: its machine, and its fiber's stack.
pub(crate) const PAUSED_RUN_BYTES: usize = 640 << 10;
/// A thread that only waits for others' runs to end should leave them its core.
const WAITS_BEFORE_A_NAP: u32 = 4;
const NAP: Duration = Duration::from_micros(200);

/// Compiling, with a top level that can be reused, has a limit of its own, since only a run that finds the cache cold does it.
const COMPILE_CPU: Duration = Duration::from_secs(20);

pub struct SandboxRunner {
    shared: Arc<Shared>,
    pool: Arc<Pool>,
    flag: Arc<ticker::Flag>,
    time_spent: Duration,
    last_run_cpu: Duration,
    limits_cpu: bool,
    meter: CpuMeter,
    paused_bytes: Arc<AtomicUsize>,
    turns: growth::Turns,
    /// How often runs have had to wait for other threads since any has run here.
    waits_in_vain: u32,
}

/// A run that has not ended. Dropping it ends it, and none of its code runs again.
pub struct Paused {
    course: Pin<Box<dyn Future<Output = Ending> + Send>>,
    mailbox: Arc<Mailbox>,
    cpu_limit: Duration,
    cpu_used: Duration,
    /// The parts of that which went into compiling, and into a top level that seemed to be reusable.
    compile_cpu: Duration,
    evaluation_cpu: Duration,
    was_forgiven: bool,
    /// What deep calls have added to its stacks.
    stack_bytes: usize,
    hold: Option<MemoryHold>,
    space: SpaceHash,
    tickets: growth::Tickets,
}

/// A paused run's part of its runner's memory.
struct MemoryHold {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for MemoryHold {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

impl std::fmt::Debug for Paused {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Paused").field("cpu_used", &self.cpu_used).finish_non_exhaustive()
    }
}

enum Halt {
    Ended(Ending),
    Blocked,
    /// By the same question as before, so none of the run's code has run.
    StillBlocked,
    Preempted,
}

impl SandboxRunner {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let flag = shared.ticker.new_flag();
        Self {
            pool: Pool::new(shared.clone()),
            shared,
            flag,
            time_spent: Duration::ZERO,
            last_run_cpu: Duration::ZERO,
            limits_cpu: true,
            meter: CpuMeter::new(Instant::now()),
            paused_bytes: Arc::default(),
            turns: growth::Turns::new(1),
            waits_in_vain: 0,
        }
    }

    /// For tests whose outcome must not depend on the machine's speed.
    pub fn without_cpu_limit(self) -> Self {
        Self { limits_cpu: false, ..self }
    }

    #[cfg(test)]
    pub(crate) fn pool(&self) -> &Pool {
        &self.pool
    }

    pub(crate) fn start_job(&mut self, job: Job, host: &mut dyn Host) -> Step<Paused> {
        let mailbox = Arc::new(Mailbox::default());
        let cpu_limit = Duration::from_millis(job.bounds.cpu_ms.unwrap_or_default().get());
        let space = job.space.space_hash();
        let course = Box::pin(course::run(self.pool.clone(), job, mailbox.clone()));
        self.resume(
            Paused {
                course,
                mailbox,
                cpu_limit,
                cpu_used: Duration::ZERO,
                compile_cpu: Duration::ZERO,
                evaluation_cpu: Duration::ZERO,
                was_forgiven: false,
                stack_bytes: 0,
                hold: None,
                space,
                tickets: Default::default(),
            },
            host,
        )
    }

    /// False while the run has to wait to grow.
    fn may_go_on(&mut self, run: &mut Paused, now: Instant) -> bool {
        let mut letters = run.mailbox.lock();
        if letters.wanted_bytes > 0 {
            match run.tickets.ask(run.space, letters.wanted_bytes, &mut self.turns, &self.shared.seats, now) {
                Verdict::Allowed(bytes) => letters.allowed_bytes = bytes,
                Verdict::BehindItsRunners => {
                    letters.allowed_bytes = 0;
                    return false;
                }
                Verdict::BehindOtherThreads => {
                    self.waits_in_vain += 1;
                    if self.waits_in_vain.is_multiple_of(WAITS_BEFORE_A_NAP) {
                        std::thread::sleep(NAP);
                    }
                    return false;
                }
            }
        }
        self.waits_in_vain = 0;
        true
    }

    fn hold_for(&self, run: &Paused) -> MemoryHold {
        let letters = run.mailbox.lock();
        let own = letters.grown_bytes + letters.held_bytes + run.stack_bytes;
        let bytes = PAUSED_RUN_BYTES + if letters.allowed_bytes > 0 { 0 } else { own };
        self.paused_bytes.fetch_add(bytes, Relaxed);
        MemoryHold { total: self.paused_bytes.clone(), bytes }
    }
}

impl Runner for SandboxRunner {
    type Paused = Paused;

    fn has_room(&self) -> bool {
        self.paused_bytes.load(Relaxed) <= self.shared.config.paused_bytes_per_runner()
    }

    fn seed_of_cluster(&self) -> tidewell_model::run::Seed {
        self.shared.config.secret
    }

    fn time_spent(&self) -> Duration {
        self.time_spent
    }

    fn last_run_cpu(&self) -> Duration {
        self.last_run_cpu
    }

    fn is_cheap_to_repeat(&self, run: &Paused) -> bool {
        run.cpu_used < CHEAP_RUN
    }

    fn known_code(&self, hash: &CodeHash) -> Option<Arc<Code>> {
        self.shared.modules.code(hash)
    }

    fn prepare(&mut self, code: &Arc<Code>) {
        // Its first run will fail in the same way, and tell its user.
        crate::compile::run_alone(self, code.clone(), Task::Prepare).ok();
    }

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<Paused> {
        self.start_job(Job::of(spec), host)
    }

    fn resume(&mut self, mut run: Paused, host: &mut dyn Host) -> Step<Paused> {
        let began = Instant::now();
        if !self.may_go_on(&mut run, began) {
            run.hold = Some(self.hold_for(&run));
            return Step::Preempted(run);
        }
        self.meter.begin(began, run.cpu_used, thread_cpu_time);
        let (stage, loaded_before) = (run.mailbox.lock().stage, host.time_loading());
        let halt = self.shared.ticker.during(&self.flag, began, || run.advance(host, began + SLICE));
        let took = began.elapsed();
        self.time_spent += took;
        run.tickets.note_slice(began + took);
        let without_loads = took.saturating_sub(host.time_loading() - loaded_before);
        let cpu_took = self.meter.end(began + took, took, thread_cpu_time).min(without_loads);
        // A question is put again after each wait, and how often depends on the cache and the loads. So only the
        // call that answers it counts, and the first, whose results the host may keep for the others.
        if !matches!(halt, Halt::StillBlocked) {
            run.charge(cpu_took, stage);
        }
        let owes = !run.evaluation_cpu.is_zero() && run.mailbox.lock().owes_evaluation;
        let preparing = run.compile_cpu + if owes { Duration::ZERO } else { run.evaluation_cpu };
        self.last_run_cpu = run.cpu_used - preparing;
        let is_over = self.limits_cpu && self.last_run_cpu > run.cpu_limit;
        let pause = match halt {
            // It would not have got this far, had it been charged from the start.
            Halt::Ended(_) if owes && is_over => Step::Preempted,
            Halt::Ended(ending) => return run.finish(ending),
            Halt::Blocked | Halt::StillBlocked => {
                let letters = &mut *run.mailbox.lock();
                (letters.wanted_bytes, letters.allowed_bytes, run.tickets) = Default::default();
                Step::Blocked
            }
            Halt::Preempted => Step::Preempted,
        };
        if is_over {
            let limit = format!("{} ms of CPU time", run.cpu_limit.as_millis());
            return run.finish(Err(exceeded(limit)));
        } else if preparing > COMPILE_CPU {
            return run.finish(Err(exceeded(format!("{} s of CPU time to compile", COMPILE_CPU.as_secs()))));
        }
        // A cheap run has had no time to touch many new pages.
        if !self.is_cheap_to_repeat(&run) {
            let native = run.mailbox.lock().fiber_stack.grown_bytes();
            // The guest's own stack grows with it, and so does what the calls hold.
            run.stack_bytes = native + (2 * native).min(abi::STACK_BYTES);
        }
        run.hold = Some(self.hold_for(&run));
        pause(run)
    }
}

impl Paused {
    fn charge(&mut self, mut cpu: Duration, stage_before: Stage) {
        let most = (self.cpu_limit / FORGIVEN_BEYOND_ONE_IN).max(3 * SLICE);
        if cpu > most && !mem::replace(&mut self.was_forgiven, true) {
            cpu = most;
        }
        self.cpu_used += cpu;
        match stage_before.min(self.mailbox.lock().stage) {
            Stage::Compiling => self.compile_cpu += cpu,
            Stage::Evaluating => self.evaluation_cpu += cpu,
            Stage::Running => {}
        }
    }

    fn advance(&mut self, host: &mut dyn Host, slice_end: Instant) -> Halt {
        let mut letters = self.mailbox.lock();
        letters.slice_end = Some(slice_end);
        if letters.ask_again(host).is_err() {
            return Halt::StillBlocked;
        }
        drop(letters);
        let go_on = || self.course.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        match (mailbox::lend_host(&self.mailbox, host, go_on), self.mailbox.lock().is_blocked()) {
            (Poll::Ready(ending), false) => Halt::Ended(ending),
            (Poll::Pending, false) => Halt::Preempted,
            (Poll::Pending, true) => Halt::Blocked,
            // Only a broken engine does not wait. The host has been told that the run does.
            (Poll::Ready(ending), true) => {
                self.course = Box::pin(std::future::ready(ending));
                Halt::Blocked
            }
        }
    }

    fn finish(self, ending: Ending) -> Step<Paused> {
        let logs = mem::take(&mut self.mailbox.lock().logs);
        Step::Finished(match ending {
            Ok((result, effects)) => RunOutput { outcome: Ok(result), effects: still_wanted(effects), logs },
            Err(error) => RunOutput { outcome: Err(error), effects: Vec::new(), logs },
        })
    }
}

/// Leaves out the sends without a delay that the run has cancelled or replaced. The store keeps no keys for those.
fn still_wanted(mut effects: Vec<Effect>) -> Vec<Effect> {
    let mut later_keys = HashSet::default();
    effects.reverse();
    effects.retain(|effect| match effect {
        Effect::Send { key: Some(key), .. } | Effect::Cancel { key } => {
            later_keys.insert(key.clone()) || !matches!(effect, Effect::Send { delay_ms: 0, .. })
        }
        _ => true,
    });
    effects.reverse();
    effects
}
