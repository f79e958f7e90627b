//! The threads that run watched queries against snapshots. A store without an executor has none, and declines them.

use std::sync::{Arc, OnceLock, mpsc};

use parking_lot::Mutex;
use tidewell_executor::run_on_snapshot;
use tidewell_model::Message;
use tidewell_model::request::{Request, Response};
use tidewell_replica::disk::DiskSnapshot;
use tidewell_sandbox::Sandbox;

use crate::clock::Clock;
use crate::cores::leaders::Load;
use crate::switchboard::Switchboard;

pub static JOBS: OnceLock<mpsc::Sender<Load<DiskSnapshot>>> = OnceLock::new();

pub fn start(
    count: usize,
    sandbox: &Sandbox,
    switchboard: &Arc<Switchboard>,
    clock: Clock,
) -> std::io::Result<()> {
    let (jobs, taken) = mpsc::channel::<Load<DiskSnapshot>>();
    let taken = Arc::new(Mutex::new(taken));
    JOBS.get_or_init(|| jobs);
    for _ in 0..count {
        let (sandbox, switchboard, taken) = (sandbox.clone(), switchboard.clone(), taken.clone());
        std::thread::Builder::new().name("query".into()).spawn(move || {
            let mut runner = sandbox.runner();
            let next = || taken.lock().recv();
            while let Ok((view, job)) = next() {
                let Request::RunQuery { call, .. } = &job.request else { continue };
                let ran = tidewell_store::with_snapshot(
                    &view,
                    &job.space,
                    &call.program,
                    clock.now(),
                    |snapshot| run_on_snapshot(&mut runner, &job.space, call, snapshot),
                );
                let result = Ok(ran.map_or(Response::Done, |ran| Response::Ran(Box::new(ran))));
                switchboard.send(job.asker, Message::Reply { id: job.id, result });
            }
        })?;
    }
    Ok(())
}
