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
use tidewell_replica::disk::DiskSnapshot;
use tidewell_store::serve;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::inbox::StoreInbox;
use crate::clock::Clock;
use crate::cores::delegation::Report;
use crate::cores::leaders::Load;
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
pub(crate) struct Readers {
    queue: Mutex<Queue>,
    wanted: Condvar,
}

pub(super) fn start(
    count: usize,
    switchboard: &Arc<Switchboard>,
    inbox: &Arc<StoreInbox>,
    clock: Clock,
) -> std::io::Result<()> {
    let delay_slots = Arc::new(Semaphore::new(DELAYED_REPLIES));
    for _ in 0..count {
        let (switchboard, inbox) = (switchboard.clone(), inbox.clone());
        let (runtime, delay_slots) = (Handle::current(), delay_slots.clone());
        std::thread::Builder::new().name("reader".into()).spawn(move || {
            loop {
                let (snapshot, job) = inbox.readers.next();
                let hash = job.space.space_hash();
                let served = serve(job, &*snapshot, clock.now());
                inbox.report(Vec::from_iter(served.read_error.map(|error| Report::ReadError(hash, error))));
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
    Ok(())
}

impl Readers {
    pub fn read(&self, snapshot: DiskSnapshot, jobs: Vec<ReadJob>) {
        let snapshot: Snapshot = Arc::new(snapshot);
        self.add(jobs.into_iter().map(|job| (snapshot.clone(), job)));
    }

    pub fn load(&self, loads: Vec<Load<DiskSnapshot>>) {
        if !loads.is_empty() {
            self.add(loads.into_iter().map(|(space, job)| (Arc::new(space) as Snapshot, job)));
        }
    }

    fn add(&self, jobs: impl Iterator<Item = (Snapshot, ReadJob)>) {
        let mut queue = self.queue.lock();
        let room = QUEUE_SLOTS - queue.jobs.len();
        queue.jobs.extend(jobs.take(room));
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
