//! The threads that answer reads from snapshots, so that a cold disk never holds up the core.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Sender;
use tidewell_model::message::ReadJob;
use tidewell_model::storage::View;
use tidewell_store::serve;
use tokio::runtime::Handle;

use super::{Input, StoreInbox};
use crate::clock::Clock;
use crate::switchboard::Switchboard;

/// Reads beyond these are dropped, and their callers repeat them.
const QUEUE_SLOTS: usize = 16_384;

type Snapshot = Arc<dyn View + Send + Sync>;

pub(super) struct Readers {
    queue: Sender<(Snapshot, ReadJob)>,
}

impl Readers {
    pub fn start(
        count: usize,
        switchboard: &Arc<Switchboard>,
        inbox: &Arc<StoreInbox>,
        clock: Clock,
    ) -> std::io::Result<Self> {
        let (queue, jobs) = crossbeam_channel::bounded::<(Snapshot, ReadJob)>(QUEUE_SLOTS);
        for _ in 0..count {
            let (jobs, switchboard, inbox) = (jobs.clone(), switchboard.clone(), inbox.clone());
            let runtime = Handle::current();
            std::thread::Builder::new().name("reader".into()).spawn(move || {
                for (snapshot, job) in jobs {
                    let hash = job.space.space_hash();
                    let served = serve(job, &*snapshot, clock.now());
                    if let Some(error) = served.read_error {
                        inbox.mailbox.offer([Input::ReadError(hash, error)], 0);
                    }
                    if served.delay == 0 {
                        switchboard.send(served.to, served.message);
                        continue;
                    }
                    let switchboard = switchboard.clone();
                    runtime.spawn(async move {
                        tokio::time::sleep(Duration::from_millis(served.delay)).await;
                        switchboard.send(served.to, served.message);
                    });
                }
            })?;
        }
        Ok(Self { queue })
    }

    pub fn read(&self, snapshot: Snapshot, jobs: Vec<ReadJob>) {
        for job in jobs {
            let _ = self.queue.try_send((snapshot.clone(), job));
        }
    }
}
