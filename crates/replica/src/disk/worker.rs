//! A background thread that ends with its owner.

use std::io;
use std::thread::JoinHandle;

use crossbeam_channel::Sender;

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
