//! The threads that load what a shard's spaces use before this node takes it over.

use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use tidewell_replica::disk::DiskSnapshot;
use tidewell_sandbox::Sandbox;

use super::inbox::{Input, StoreInbox};
use crate::cores::succession::Warmup;

/// About a third of another thread's share of a core.
const NICENESS: i32 = 5;

pub(super) type Warmers = mpsc::Sender<(DiskSnapshot, Warmup)>;

pub(super) fn start(
    count: usize,
    inbox: &Arc<StoreInbox>,
    sandbox: Option<&Sandbox>,
) -> std::io::Result<Warmers> {
    let (warmers, queue): (Warmers, _) = mpsc::channel();
    let queue = Arc::new(Mutex::new(queue));
    for _ in 0..count {
        let (queue, inbox, sandbox) = (queue.clone(), inbox.clone(), sandbox.cloned());
        std::thread::Builder::new().name("warmer".into()).spawn(move || {
            rustix::process::nice(NICENESS).ok();
            let mut runner = sandbox.as_ref().map(Sandbox::runner);
            for (snapshot, warmup) in std::iter::from_fn(|| queue.lock().recv().ok()) {
                warmup.run(&snapshot, runner.as_mut());
                inbox.mailbox.put(Input::Warmed(warmup.shard));
            }
        })?;
    }
    Ok(warmers)
}
