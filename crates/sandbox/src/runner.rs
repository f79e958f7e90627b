//! Starts, pauses and resumes runs on the calling thread.

use std::mem;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tidewell_model::limits::RUN_CPU_MS;
use tidewell_model::run::{Blocked, Host, RunOutput, RunSpec, Runner, Step};

use crate::calls::{Ending, Job, exceeded};
use crate::machine::Pool;
use crate::mailbox::{Mailbox, Size};
use crate::{Shared, course, ticker};

/// A run gives way at the first tick after this long.
const SLICE: Duration = Duration::from_millis(2);
/// A thread's CPU clock may run on while its whole virtual machine is stopped.
const MAX_CHARGE_PER_SLICE: Duration = Duration::from_millis(100);
/// About what a small paused run keeps resident: its machine, and its fiber's stack.
pub(crate) const PAUSED_RUN_BYTES: usize = 640 << 10;

/// The large run loses its turn if the executor leaves it paused for this long.
const LARGE_RUN_PATIENCE: Duration = Duration::from_millis(500);

pub struct SandboxRunner {
    shared: Arc<Shared>,
    pool: Arc<Pool>,
    flag: Arc<ticker::Flag>,
    time_spent: Duration,
    paused_bytes: Arc<AtomicUsize>,
    /// The run whose turn it is to be large, and when it last ran. Its memory is not in `paused_bytes`,
    /// so that it keeps no small run from starting. It gives up its turn when it blocks.
    large: Option<(Weak<Mailbox>, Instant)>,
}

/// A run that has not ended. Dropping it ends it, and none of its code runs again.
pub struct Paused {
    course: Pin<Box<dyn Future<Output = Ending> + Send>>,
    mailbox: Arc<Mailbox>,
    cpu_used: Duration,
    claim: Option<Claim>,
}

/// A paused run's part of its runner's memory.
struct Claim {
    total: Arc<AtomicUsize>,
    bytes: usize,
}

impl Drop for Claim {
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
    Preempted,
}

impl SandboxRunner {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        let flag = shared.ticker.new_flag();
        Self {
            pool: Arc::new(Pool::new(shared.clone())),
            shared,
            flag,
            time_spent: Duration::ZERO,
            paused_bytes: Arc::default(),
            large: None,
        }
    }

    pub(crate) fn start_job(&mut self, job: Job, host: &mut dyn Host) -> Step<Paused> {
        let mailbox = Arc::new(Mailbox::default());
        let course = Box::pin(course::run(self.pool.clone(), job, mailbox.clone()));
        self.resume(Paused { course, mailbox, cpu_used: Duration::ZERO, claim: None }, host)
    }

    /// Returns false while the run has to wait for its turn to be large.
    fn may_go_on(&mut self, run: &Paused) -> bool {
        let mut letters = run.mailbox.lock();
        if letters.size == Size::Small {
            return true;
        }
        let is_taken = self.large.as_ref().is_some_and(|(other, last_ran)| {
            let is_large = |other: Arc<Mailbox>| {
                !Arc::ptr_eq(&other, &run.mailbox) && other.lock().size == Size::MayGrow
            };
            other.upgrade().is_some_and(is_large) && last_ran.elapsed() < LARGE_RUN_PATIENCE
        });
        letters.size = if is_taken { Size::WaitingToGrow } else { Size::MayGrow };
        if !is_taken {
            self.large = Some((Arc::downgrade(&run.mailbox), Instant::now()));
        }
        !is_taken
    }

    fn claim_for(&self, run: &Paused) -> Claim {
        let letters = run.mailbox.lock();
        let own = if letters.size == Size::MayGrow { 0 } else { letters.grown_bytes + letters.held_bytes };
        let bytes = PAUSED_RUN_BYTES + own;
        self.paused_bytes.fetch_add(bytes, Relaxed);
        Claim { total: self.paused_bytes.clone(), bytes }
    }
}

impl Runner for SandboxRunner {
    type Paused = Paused;

    fn has_room(&self) -> bool {
        self.paused_bytes.load(Relaxed) <= self.shared.config.paused_bytes_per_runner()
    }

    fn time_spent(&self) -> Duration {
        self.time_spent
    }

    fn start(&mut self, spec: RunSpec<'_>, host: &mut dyn Host) -> Step<Paused> {
        self.start_job(Job::of(spec), host)
    }

    fn resume(&mut self, mut run: Paused, host: &mut dyn Host) -> Step<Paused> {
        if !self.may_go_on(&run) {
            run.claim = Some(self.claim_for(&run));
            return Step::Preempted(run);
        }
        let (began, cpu_before) = (Instant::now(), thread_cpu_time());
        let halt = self.shared.ticker.during(&self.flag, || run.advance(host));
        self.time_spent += began.elapsed();
        let pause = match halt {
            Halt::Ended(ending) => return run.finish(ending),
            Halt::Blocked => {
                run.mailbox.lock().size = Size::Small;
                Step::Blocked
            }
            Halt::Preempted => Step::Preempted,
        };
        run.cpu_used += thread_cpu_time().saturating_sub(cpu_before).min(MAX_CHARGE_PER_SLICE);
        if run.cpu_used > Duration::from_millis(RUN_CPU_MS) {
            return run.finish(Err(exceeded(format!("{RUN_CPU_MS} ms of CPU time"))));
        }
        run.claim = Some(self.claim_for(&run));
        pause(run)
    }
}

impl Paused {
    fn advance(&mut self, host: &mut dyn Host) -> Halt {
        let mut letters = self.mailbox.lock();
        letters.slice_end = Some(Instant::now() + SLICE);
        if letters.deliver(host).is_err() {
            return Halt::Blocked;
        }
        drop(letters);
        loop {
            let poll = self.course.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            match (poll, self.mailbox.lock().deliver(host)) {
                (Poll::Ready(ending), _) => return Halt::Ended(ending),
                (Poll::Pending, Err(Blocked)) => return Halt::Blocked,
                (Poll::Pending, Ok(false)) => return Halt::Preempted,
                (Poll::Pending, Ok(true)) => {}
            }
        }
    }

    fn finish(self, ending: Ending) -> Step<Paused> {
        let logs = mem::take(&mut self.mailbox.lock().logs);
        Step::Finished(match ending {
            Ok((result, effects)) => RunOutput { outcome: Ok(result), effects, logs },
            Err(error) => RunOutput { outcome: Err(error), effects: Vec::new(), logs },
        })
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
