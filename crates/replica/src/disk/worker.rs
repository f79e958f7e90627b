//! A background thread that ends with its owner.

use std::io;
use std::thread::JoinHandle;

use crossbeam_channel::Sender;

/// The threads that `start` starts get less of a busy CPU. Linux keeps niceness by thread, and passes it on.
pub fn giving_way<T: Send>(niceness: i32, start: impl FnOnce() -> T + Send) -> T {
    let nicely = || {
        // A refusal costs only time.
        rustix::process::nice(niceness).ok();
        start()
    };
    std::thread::scope(|scope| scope.spawn(nicely).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub struct Worker<Job> {
    jobs: Option<Sender<Job>>,
    thread: Option<JoinHandle<()>>,
}

impl<Job: Send + 'static> Worker<Job> {
    pub fn start(name: &str, work: impl FnMut(Job) + Send + 'static) -> io::Result<Self> {
        let (jobs, queue) = crossbeam_channel::unbounded();
        let thread =
            std::thread::Builder::new().name(name.into()).spawn(|| queue.into_iter().for_each(work))?;
        Ok(Worker { jobs: Some(jobs), thread: Some(thread) })
    }

    /// Jobs run in order. The caller bounds how many wait.
    pub fn give(&self, job: Job) {
        self.jobs.as_ref().and_then(|jobs| jobs.send(job).ok()).expect("a disk thread has panicked");
    }

    pub fn has_backlog(&self) -> bool {
        self.jobs.as_ref().is_some_and(|jobs| !jobs.is_empty())
    }
}

impl<Job> Drop for Worker<Job> {
    fn drop(&mut self) {
        self.jobs = None;
        self.thread.take().map(JoinHandle::join);
    }
}
