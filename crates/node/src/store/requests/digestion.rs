//! The threads that decompress and redact answers. A server can make that take seconds, so nothing else waits for them.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tidewell_model::Name;
use tidewell_store::Host;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;

const THREADS: usize = 4;
/// So all of them together weigh little more than one other thread.
const NICENESS: i32 = 5;

/// Small answers have their own, so that they wait for no large one.
static POOLS: LazyLock<[Runtime; 2]> = LazyLock::new(|| [pool(), pool()]);

fn pool() -> Runtime {
    let mut pool = Builder::new_current_thread();
    pool.max_blocking_threads(THREADS).thread_name("answers");
    pool.on_thread_start(|| _ = rustix::process::nice(NICENESS)).build().expect("it needs no resource yet")
}

/// Of a share of the pool for small answers, or of the other.
type Owner = (bool, (Option<Name>, Option<Host>));

/// Shares the threads, so that no space or host has them all.
#[derive(Default)]
pub struct Digestion(Mutex<BTreeMap<Owner, Arc<Semaphore>>>);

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
        // An attempt may be broken off at any wait. Its work then keeps its turns until it ends.
        let (_tidy, mut turns) = (Tidy(self, &shares), Vec::new());
        for (owner, share) in &shares {
            let line =
                self.0.lock().entry(owner.clone()).or_insert_with(|| Semaphore::new(*share).into()).clone();
            turns.push(line.acquire_owned().await);
        }
        let done = POOLS[usize::from(is_small)].spawn_blocking(move || (work(), drop(turns))).await;
        done.expect("the work does not panic").0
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
