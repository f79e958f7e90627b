//! Decides what runs next, and runs it.
//!
//! Events wait in the `queue`. `schedule` picks the next step, `long` that of long handlers, `reruns` that of watched queries, `lead` whose readers go first, and `resting` and `spare` put
//! work off. `job`, `run` and `wait` take a run through its pauses, `host` answers its reads, `holdings` and `readers` bound
//! what those keep in memory, and `inspect` tells an operator what it waits for.

mod holdings;
pub mod host;
mod inspect;
pub mod job;
mod lead;
pub mod long;
mod patron;
pub mod queue;
pub mod readers;
mod reruns;
mod resting;
mod run;
mod schedule;
mod seeds;
pub mod spare;
mod stale;
mod wait;

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Index, IndexMut};

use tidewell_model::Millis;
use tidewell_model::trail::Needed;

use crate::cache::JobId;
use crate::engine::RunKey;
use job::Job;
pub use schedule::LONG_RUN_SLICES;

#[derive(Default)]
pub struct Scheduler {
    /// It guards its own state, and the feed fills it.
    pub queue: queue::Queue,
    jobs: BTreeMap<JobId, Box<Job>>,
    last_job: JobId,
    /// Ready jobs that may write, and those that only read, which go first.
    ready_writers: VecDeque<JobId>,
    ready_readers: VecDeque<JobId>,
    lead: lead::Lead,
    long: long::LongRuns,
    reruns: reruns::Reruns,
    /// Those of them whose runs used up a time slice.
    preempted: VecDeque<JobId>,
    resting: resting::Resting,
    set_aside: holdings::SetAside,
    pace: schedule::Pace,
    portion: spare::Portion,
    /// About the greatest age of the events that it has lately started.
    arrears: Millis,
    dropped_runs: Vec<RunKey>,
    withdrawn_runs: u64,
    uncounted_loads: u64,
    /// The next wave takes it.
    pub effort: tidewell_model::wave::Effort,
}

impl Index<JobId> for Scheduler {
    type Output = Job;

    fn index(&self, id: JobId) -> &Job {
        &self.jobs[&id]
    }
}

impl IndexMut<JobId> for Scheduler {
    fn index_mut(&mut self, id: JobId) -> &mut Job {
        self.get_mut(id).expect("the job has not ended")
    }
}

impl Scheduler {
    pub fn jobs(&self) -> impl ExactSizeIterator<Item = &Job> {
        self.jobs.values().map(Box::as_ref)
    }

    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(&id).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(&id).map(Box::as_mut)
    }

    pub fn last_job(&self) -> JobId {
        self.last_job
    }

    pub fn ready_writers(&self) -> usize {
        self.ready_writers.len() + self.long.ready.len()
    }

    pub fn has_short_writer_ready(&self) -> bool {
        !self.ready_writers.is_empty()
    }

    pub fn ready_readers(&self) -> usize {
        self.ready_readers.len()
    }

    pub fn is_preempted(&self, id: JobId) -> bool {
        self.preempted.contains(&id)
    }

    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.queue.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queue.bytes() + self.queue.table_bytes() + self.jobs.len() * size_of::<Job>()
    }

    pub fn leave_trail(&self) {
        Needed::BySpace.note_parts(&self.jobs, 192);
        Needed::BySpace.note_parts(&self.ready_writers, 32);
        Needed::BySpace.note_parts(&self.ready_readers, 32);
    }

    pub fn count_withdrawn(&mut self, runs: u64) {
        self.withdrawn_runs += runs;
    }

    /// Gives a ready reader this position in its line, unless it is further ahead.
    pub fn move_up(&mut self, id: JobId, to: usize) {
        let last = (self.ready_readers.back() == Some(&id)).then(|| self.ready_readers.len() - 1);
        if let Some(at) = last.or_else(|| self.ready_readers.iter().position(|other| *other == id)) {
            self.ready_readers.remove(at);
            self.ready_readers.insert(to.min(at), id);
        }
    }

    /// The paused runs that no job will resume.
    pub fn take_dropped_runs(&mut self) -> impl Iterator<Item = RunKey> + '_ {
        self.dropped_runs.drain(..)
    }

    pub fn jobs_where(&self, test: impl Fn(&Job) -> bool) -> Vec<JobId> {
        self.jobs.iter().filter(|(_, job)| test(job)).map(|(id, _)| *id).collect()
    }
}
