//! The threads that serve clients' connections.
//!
//! A thread that has slept finds its caches cold, so waking for each message costs more than the message does. And a request
//! waits for its lane's next round anyway. So while messages come in quick succession, these threads rest between them for a
//! part of the node's tick. Answers end a rest. See `journal/costs-follow-load.md`.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle, Runtime};

const RESTS_PER_TICK: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub(crate) struct Clients {
    pub runtime: Handle,
    rest: Arc<Rest>,
}

#[derive(Default)]
struct Rest {
    state: Mutex<State>,
    is_ended: Condvar,
}

#[derive(Default)]
struct State {
    length: Duration,
    /// The tasks with answers that have yet to begin.
    answers: usize,
}

thread_local! {
    /// When this thread last began to wait for input, and how long that took.
    static LAST_WAIT: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::MAX));
}

impl Clients {
    pub fn start(threads: usize) -> std::io::Result<(Runtime, Self)> {
        let rest = Arc::<Rest>::default();
        let own_rest = rest.clone();
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("clients")
            .on_thread_start(crate::time_slice::shorten)
            .on_thread_park(move || {
                tidewell_gateway::rest_after_refusals();
                own_rest.take(LAST_WAIT.get().1);
                LAST_WAIT.set((Instant::now(), Duration::ZERO));
            })
            .on_thread_unpark(|| LAST_WAIT.with(|it| it.update(|(began, _)| (began, began.elapsed()))))
            .enable_all()
            .build()?;
        let clients = Self { runtime: runtime.handle().clone(), rest };
        Ok((runtime, clients))
    }

    pub fn set_period(&self, period: Duration) {
        self.rest.state.lock().length = LONGEST_REST.min(period / RESTS_PER_TICK);
    }

    /// Runs it on one of these threads, at once.
    pub fn answer(&self, task: impl Future<Output = ()> + Send + 'static) {
        let rest = self.rest.clone();
        rest.state.lock().answers += 1;
        self.runtime.spawn(async move {
            rest.state.lock().answers -= 1;
            task.await;
        });
        self.rest.is_ended.notify_all();
    }
}

impl Rest {
    /// A rest in which nothing comes only costs one more waking.
    fn take(&self, last_wait: Duration) {
        let mut state = self.state.lock();
        let length = state.length;
        if last_wait < length {
            self.is_ended.wait_while_for(&mut state, |it| it.answers == 0, length);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answers_end_a_rest_however_long_it_is() {
        for threads in [1, 3] {
            let (runtime, clients) = Clients::start(threads).unwrap();
            clients.rest.state.lock().length = Duration::from_secs(3_600);
            let (sender, answers) = std::sync::mpsc::channel();
            for number in 0..2_000 {
                let sender = sender.clone();
                clients.answer(async move { sender.send(number).unwrap() });
                assert_eq!(answers.recv_timeout(Duration::from_secs(60)), Ok(number));
            }
            runtime.shutdown_background();
        }
    }
}
