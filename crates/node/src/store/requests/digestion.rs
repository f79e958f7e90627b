//! The threads that decompress and redact answers. A server can make that take seconds, so nothing else waits for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_model::Name;
use tidewell_store::Host;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Semaphore, oneshot};

const THREADS: usize = 4;
/// So all of them together weigh little more than one other thread.
const NICENESS: i32 = 5;
/// For so long a turn goes on with its line's other work, since passing it on takes longer than most parts of a stream.
const TURN: Duration = Duration::from_millis(5);

/// Small answers have their own, so that they wait for no large one.
static POOLS: LazyLock<[Runtime; 2]> = LazyLock::new(|| [pool(), pool()]);

fn pool() -> Runtime {
    let mut pool = Builder::new_current_thread();
    pool.max_blocking_threads(THREADS).thread_name("answers");
    pool.on_thread_start(|| _ = rustix::process::nice(NICENESS)).build().expect("it needs no resource yet")
}

/// Of a share of the pool for small answers, or of the other.
type Owner = (bool, (Option<Name>, Option<Host>));

type Work = Box<dyn FnOnce() + Send>;

/// Shares the threads, so that no space or host has them all.
#[derive(Default)]
pub struct Digestion(Mutex<BTreeMap<Owner, Arc<Line>>>);

struct Line {
    turns: Arc<Semaphore>,
    /// Only that of one space's host has any.
    waiting: Mutex<VecDeque<Work>>,
}

impl Digestion {
    pub async fn run<T: Send + 'static>(
        &self,
        space: &Name,
        host: Host,
        is_small: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (space, host) = (Some(space.clone()), Some(host));
        let shares = [((space.clone(), host), 1), ((space, None), THREADS / 2), ((None, host), THREADS / 2)];
        let shares = shares.map(|(owner, share)| ((is_small, owner), share));
        // An attempt may be broken off at any wait. Work that has begun keeps its turns until it ends.
        let _tidy = Tidy(self, &shares);
        let lines = shares.each_ref().map(|(owner, share)| {
            let new = || Line { turns: Semaphore::new(*share).into(), waiting: Mutex::default() }.into();
            self.0.lock().entry(owner.clone()).or_insert_with(new).clone()
        });
        let (sender, mut done) = oneshot::channel();
        lines[0]
            .waiting
            .lock()
            .push_back(Box::new(|| _ = (!sender.is_closed()).then(|| sender.send(work()))));
        loop {
            let turn = |at: usize| lines[at].turns.clone().acquire_owned();
            let turns = async { [turn(0).await, turn(1).await, turn(2).await] };
            let held = tokio::select! {
                biased;
                done = &mut done => return done.expect("the work does not panic"),
                turns = turns => (turns, lines.clone()),
            };
            let take_turn = move || {
                let (began, next) = (Instant::now(), || held.1[0].waiting.lock().pop_front());
                while let Some(work) = next() {
                    work();
                    if began.elapsed() >= TURN {
                        break;
                    }
                }
                drop(held);
            };
            POOLS[usize::from(is_small)].spawn_blocking(take_turn).await.expect("the work does not panic");
        }
    }
}

/// Forgets the lines that nobody is in.
struct Tidy<'a>(&'a Digestion, &'a [(Owner, usize)]);

impl Drop for Tidy<'_> {
    fn drop(&mut self) {
        let mut lines = self.0.0.lock();
        for (owner, _) in self.1 {
            if lines.get(owner).is_some_and(|line| Arc::strong_count(line) == 1) {
                lines.remove(owner);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn answers_that_never_end_hold_up_only_their_own_space() {
        let (digestion, gate) = (Arc::new(Digestion::default()), Arc::new(std::sync::OnceLock::new()));
        let mut stuck = tokio::task::JoinSet::new();
        for _ in 0..2 * THREADS {
            let (digestion, gate) = (digestion.clone(), gate.clone());
            stuck.spawn(async move {
                digestion.run(&Name::new("a").unwrap(), Host::default(), false, move || *gate.wait()).await
            });
        }
        tokio::task::yield_now().await;
        assert_eq!(digestion.run(&Name::new("b").unwrap(), Host::default(), false, || 7).await, 7);
        for _ in 0..THREADS {
            let gate = gate.clone();
            POOLS[0].spawn_blocking(move || *gate.wait());
        }
        assert_eq!(digestion.run(&Name::new("b").unwrap(), Host::default(), true, || 8).await, 8);
        gate.set(1).unwrap();
        assert_eq!(stuck.join_all().await, [1; 2 * THREADS]);
        assert!(digestion.0.lock().is_empty());
    }
}
