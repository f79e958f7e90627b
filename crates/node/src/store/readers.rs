//! The threads that answer reads from snapshots, so that a cold disk never holds up the core.
//!
//! Most reads take microseconds, which is less than waking a thread. So threads are woken one after another,
//! each by the one before and only if reads still wait by then.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tidewell_model::message::ReadJob;
use tidewell_model::storage::View;
use tidewell_store::serve;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::inbox::{Input, StoreInbox};
use crate::clock::Clock;
use crate::switchboard::Switchboard;

/// Reads beyond these are dropped, and their callers repeat them.
const QUEUE_SLOTS: usize = 16_384;
/// The same for replies that an injected fault holds back.
const DELAYED_REPLIES: usize = 4_096;

type Snapshot = Arc<dyn View + Send + Sync>;

#[derive(Default)]
struct Queue {
    jobs: VecDeque<(Snapshot, ReadJob)>,
    /// A thread has been woken, and has yet to run.
    is_waking: bool,
    sleepers: usize,
}

#[derive(Default)]
pub(super) struct Readers {
    queue: Mutex<Queue>,
    wanted: Condvar,
}

impl Readers {
    pub fn start(
        count: usize,
        switchboard: &Arc<Switchboard>,
        inbox: &Arc<StoreInbox>,
        clock: Clock,
    ) -> std::io::Result<Arc<Self>> {
        let readers = Arc::new(Self::default());
        let delay_slots = Arc::new(Semaphore::new(DELAYED_REPLIES));
        for _ in 0..count {
            let (readers, switchboard, inbox) = (readers.clone(), switchboard.clone(), inbox.clone());
            let (runtime, delay_slots) = (Handle::current(), delay_slots.clone());
            std::thread::Builder::new().name("reader".into()).spawn(move || {
                loop {
                    let (snapshot, job) = readers.next();
                    let hash = job.space.space_hash();
                    let served = serve(job, &*snapshot, clock.now());
                    if let Some(error) = served.read_error {
                        inbox.mailbox.offer([Input::ReadError(hash, error)], 0);
                    }
                    if served.delay == 0 {
                        switchboard.send(served.to, served.message);
                        continue;
                    }
                    let Ok(slot) = delay_slots.clone().try_acquire_owned() else { continue };
                    let switchboard = switchboard.clone();
                    runtime.spawn(async move {
                        tokio::time::sleep(Duration::from_millis(served.delay)).await;
                        switchboard.send(served.to, served.message);
                        drop(slot);
                    });
                }
            })?;
        }
        Ok(readers)
    }

    pub fn read(&self, snapshot: Snapshot, jobs: Vec<ReadJob>) {
        let mut queue = self.queue.lock();
        let room = QUEUE_SLOTS - queue.jobs.len();
        queue.jobs.extend(jobs.into_iter().take(room).map(|job| (snapshot.clone(), job)));
        self.call_for_help(queue);
    }

    fn next(&self) -> (Snapshot, ReadJob) {
        let mut queue = self.queue.lock();
        loop {
            if let Some(job) = queue.jobs.pop_front() {
                self.call_for_help(queue);
                return job;
            }
            queue.sleepers += 1;
            self.wanted.wait(&mut queue);
            queue.sleepers -= 1;
            queue.is_waking = false;
        }
    }

    /// Unlocks first: the woken thread may take this one's core, and would then find the queue locked.
    fn call_for_help(&self, mut queue: MutexGuard<'_, Queue>) {
        if !queue.jobs.is_empty() && !queue.is_waking && queue.sleepers > 0 {
            queue.is_waking = true;
            drop(queue);
            self.wanted.notify_one();
        }
    }
}
