//! The threads that take in pushes and write updates, so that no link and no answer waits for them.
//!
//! A connection is one future, which its own task polls. If a push wakes it, it joins that space's line instead, and a
//! writer polls it. So nothing is handed over, a post on a connection that stands in a line is served at once, and
//! all its updates share a write. The lines take turns.
//!
//! Every commit of every node has pushes for a busy node, and waking for each costs more than the pushes do. So while they come in
//! quick succession, the first writer rests between its rounds. See `journal/watchers-rounds.md`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use parking_lot::{Condvar, Mutex};
use tidewell_model::HashMap;
use tokio::runtime::Handle;

use crate::Backend;

/// Connections of one line, before the next line gets a turn.
const TURN: usize = 16;
/// A connection that still has work after so many polls goes on in its own task.
const POLLS: usize = 16;
const TICKS_PER_ROUND: u32 = 2;
const LONGEST_ROUND: Duration = Duration::from_millis(6);

/// Tells spaces apart. Two that have the same only share a line.
pub type Cause = u64;

#[derive(Default)]
struct Catch {
    cause: Cause,
    woken: Vec<(Cause, Arc<Connection>)>,
}

thread_local!(static CATCH: RefCell<Option<Catch>> = const { RefCell::new(None) });

/// Names the line for the connections that this thread wakes next, if it is a writer.
pub fn wake_for(cause: Cause) {
    CATCH.with_borrow_mut(|catch| catch.iter_mut().for_each(|catch| catch.cause = cause));
}

fn take_woken() -> Vec<(Cause, Arc<Connection>)> {
    CATCH.replace(Some(Catch::default())).unwrap_or_default().woken
}

struct Connection {
    /// `None` once it has ended.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    /// How many have come to poll it since the one that does. None of them waits.
    callers: AtomicUsize,
    is_in_line: AtomicBool,
    task: Waker,
}

impl Wake for Connection {
    fn wake(self: Arc<Self>) {
        CATCH.with_borrow_mut(|catch| match catch {
            Some(catch) => catch.woken.push((catch.cause, self)),
            None => self.task.wake_by_ref(),
        });
    }
}

impl Connection {
    fn new(future: BoxFuture<'static, ()>, task: Waker) -> Self {
        Self { future: Mutex::new(Some(future)), callers: 0.into(), is_in_line: false.into(), task }
    }

    fn poll(self: &Arc<Self>) -> Poll<()> {
        if self.callers.fetch_add(1, Ordering::AcqRel) > 0 {
            return Poll::Pending;
        }
        let (waker, mut future) = (Waker::from(self.clone()), self.future.lock());
        future.take_if(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        let polled = if future.is_some() { Poll::Pending } else { Poll::Ready(()) };
        drop(future);
        if self.callers.swap(0, Ordering::AcqRel) > 1 || polled.is_ready() {
            self.task.wake_by_ref();
        }
        polled
    }

    fn write(self: &Arc<Self>, runtime: &Handle) {
        self.is_in_line.swap(false, Ordering::AcqRel);
        for _ in 0..POLLS {
            // That gives it the runtime's timers, and a task's budget.
            _ = runtime.block_on(async { self.poll() });
            let mut woken = take_woken();
            let has_more = woken.extract_if(.., |(_, woken)| Arc::ptr_eq(woken, self)).count() > 0;
            woken.iter().for_each(|(_, other)| other.task.wake_by_ref());
            if !has_more {
                return;
            }
        }
        self.task.wake_by_ref();
    }
}

/// Runs a connection so that writers can poll it too. It must be all that its task does.
pub async fn shared_with_writers(future: BoxFuture<'static, ()>) {
    /// The future holds wakers, which hold it.
    struct Owner(Arc<Connection>);
    impl Drop for Owner {
        fn drop(&mut self) {
            self.0.future.lock().take();
        }
    }
    let task = poll_fn(|context| Poll::Ready(context.waker().clone())).await;
    let owner = Owner(Arc::new(Connection::new(future, task)));
    poll_fn(|_| owner.0.poll()).await;
}

#[derive(Default)]
struct Lines {
    by_cause: HashMap<Cause, VecDeque<Arc<Connection>>>,
    order: VecDeque<Cause>,
    waiting: usize,
    is_stopped: bool,
}

impl Lines {
    fn add(&mut self, cause: Cause, connection: Arc<Connection>) {
        if !connection.is_in_line.swap(true, Ordering::AcqRel) {
            let line = self.by_cause.entry(cause).or_default();
            self.order.extend(line.is_empty().then_some(cause));
            line.push_back(connection);
            self.waiting += 1;
        }
    }

    /// `None` once the writers are to stop.
    fn take_turn(&mut self) -> Option<VecDeque<Arc<Connection>>> {
        if self.is_stopped {
            return None;
        }
        let Some(cause) = self.order.pop_front() else { return Some(VecDeque::new()) };
        let mut turn = self.by_cause.remove(&cause).expect("only lines are in the order");
        if turn.len() > TURN {
            let first = turn.drain(..TURN).collect();
            self.by_cause.insert(cause, std::mem::replace(&mut turn, first));
            self.order.push_back(cause);
        }
        self.waiting -= turn.len();
        Some(turn)
    }
}

/// When the first writer rests. The first push after a lull is served at once.
struct Rounds {
    began_at: Instant,
    /// It followed the one before so closely that a rest would have spared a waking.
    is_hurried: bool,
}

impl Rounds {
    fn length(period: Duration) -> Duration {
        LONGEST_ROUND.min(TICKS_PER_ROUND * period)
    }

    fn rest(&self, now: Instant, period: Duration) -> Duration {
        if self.is_hurried {
            (self.began_at + Self::length(period)).saturating_duration_since(now)
        } else {
            Duration::ZERO
        }
    }

    /// It has had nothing to do for `waited`, apart from its rest.
    fn begin(&mut self, now: Instant, waited: Duration, period: Duration) {
        *self = Self { began_at: now, is_hurried: waited < Self::length(period) / 2 };
    }
}

struct Work {
    lines: Mutex<Lines>,
    is_piling_up: Condvar,
    leader: AtomicWaker,
    runtime: Handle,
}

impl Work {
    /// The first writer also runs the upkeep, and calls the others only for more than a few turns' work.
    fn lead(&self, upkeep: impl Future<Output = ()>, backend: &dyn Backend) {
        let mut upkeep = pin!(upkeep);
        let mut next_turn = |context: &mut Context<'_>| {
            self.leader.register(context.waker());
            _ = upkeep.as_mut().poll(context);
            let mut lines = self.lines.lock();
            take_woken().into_iter().for_each(|(cause, connection)| lines.add(cause, connection));
            if lines.waiting > 8 * TURN {
                self.is_piling_up.notify_one();
            }
            match lines.take_turn() {
                Some(turn) if turn.is_empty() => Poll::Pending,
                turn => Poll::Ready(turn),
            }
        };
        let mut rounds = Rounds { began_at: Instant::now(), is_hurried: false };
        self.write(|| {
            if self.lines.lock().waiting > 0 {
                return self.runtime.block_on(poll_fn(&mut next_turn));
            }
            std::thread::sleep(rounds.rest(Instant::now(), backend.period()));
            let (rested_at, turn) = (Instant::now(), self.runtime.block_on(poll_fn(&mut next_turn)));
            rounds.begin(Instant::now(), rested_at.elapsed(), backend.period());
            turn
        });
    }

    fn help(&self) {
        self.write(|| {
            let mut lines = self.lines.lock();
            self.is_piling_up.wait_while(&mut lines, |lines| lines.waiting == 0 && !lines.is_stopped);
            lines.take_turn()
        });
    }

    fn write(&self, next_turn: impl FnMut() -> Option<VecDeque<Arc<Connection>>>) {
        CATCH.set(Some(Catch::default()));
        for turn in std::iter::from_fn(next_turn) {
            turn.iter().for_each(|connection| connection.write(&self.runtime));
            if turn.len() == TURN {
                // A commit passes through many threads, and each would wait for a core behind a long line.
                std::thread::yield_now();
            }
        }
    }
}

/// Dropping it ends the threads, which must not outlive the runtime's timers.
pub struct Writers(Arc<Work>, Vec<JoinHandle<()>>);

impl Writers {
    /// As many as the current runtime has threads, and at least two, so that a stream of pushes cannot stop the writing.
    pub fn start(upkeep: impl Future<Output = ()> + Send + 'static, backend: Arc<dyn Backend>) -> Self {
        let runtime = Handle::current();
        let count = runtime.metrics().num_workers().max(2);
        let work = Arc::new(Work {
            lines: Mutex::default(),
            is_piling_up: Condvar::new(),
            leader: AtomicWaker::new(),
            runtime,
        });
        let mut upkeep = Some(upkeep);
        let start = |_| {
            let (work, upkeep, backend) = (work.clone(), upkeep.take(), backend.clone());
            let run = move || upkeep.map_or_else(|| work.help(), |upkeep| work.lead(upkeep, &*backend));
            std::thread::Builder::new().name("watchers".into()).spawn(run).expect("a thread can be started")
        };
        let threads = (0..count).map(start).collect();
        Self(work, threads)
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        self.0.lines.lock().is_stopped = true;
        self.0.is_piling_up.notify_all();
        self.0.leader.wake();
        self.1.drain(..).for_each(|thread| _ = thread.join());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_finds_a_connection_taken_has_its_task_poll_it_again() {
        struct Woken(AtomicBool);
        impl Wake for Woken {
            fn wake(self: Arc<Self>) {
                self.0.store(true, Ordering::Relaxed);
            }
        }
        let woken = Arc::new(Woken(false.into()));
        let connection = Arc::new_cyclic(|own: &std::sync::Weak<Connection>| {
            let own = own.clone();
            Connection::new(Box::pin(poll_fn(move |_| own.upgrade().unwrap().poll())), woken.clone().into())
        });
        assert!(connection.poll().is_pending() && woken.0.load(Ordering::Relaxed));
    }

    #[test]
    fn a_writer_rests_only_on_a_ticking_node_and_while_pushes_follow_each_other_closely() {
        let (now, millis) = (Instant::now(), Duration::from_millis);
        let rest = |waited, worked, period| {
            let mut rounds = Rounds { began_at: now, is_hurried: false };
            rounds.begin(now, millis(waited), millis(period));
            rounds.rest(now + millis(worked), millis(period)).as_millis()
        };
        assert_eq!([rest(0, 1, 2), rest(0, 1, 15), rest(0, 9, 15)], [3, 5, 0]);
        assert_eq!([rest(0, 0, 0), rest(50, 0, 3)], [0, 0]);
    }

    #[test]
    fn a_short_line_waits_for_one_turn_of_a_long_one_and_nobody_stands_twice() {
        let mut lines = Lines::default();
        for cause in [1; 2 * TURN + 1].into_iter().chain([2; 3]) {
            let connection = Arc::new(Connection::new(Box::pin(async {}), Waker::noop().clone()));
            lines.add(cause, connection.clone());
            lines.add(cause, connection);
        }
        assert_eq!([(); 5].map(|()| lines.take_turn().unwrap().len()), [TURN, 3, TURN, 1, 0]);
    }
}
