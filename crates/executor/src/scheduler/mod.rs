//! A space's jobs: which exist, which are ready, and what the others wait for.
//!
//! Events wait in the `queue`. A `job` is begun work, with an `attempt` whose reads the `host` answers; `life` starts, spoils and ends it, and `wait`
//! parks it. `next` picks the one to take a step, by the `pace`. `long` has the line of long handlers, `reruns` that of watched queries,
//! and `lead` says whose readers go first. `resting` and `spare` put work off, `shields` protects it, and `holdings` and `granting` bound what it keeps in memory.
//! `scouting` sends cold handlers to other threads.

mod access;
pub mod attempt;
mod granting;
pub mod grants;
mod holdings;
pub mod host;
mod inspect;
pub mod job;
mod lead;
mod life;
pub mod long;
mod neighbours;
mod next;
mod own_entries;
mod pace;
mod patron;
pub mod query;
pub mod queue;
pub mod reruns;
pub mod resting;
mod scouting;
mod scouts;
pub mod seeds;
mod seeds_ahead;
mod settling;
pub mod shields;
mod short_places;
pub mod slice;
mod spare;
mod stale;
mod trials;
mod wait;

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};

use tidewell_model::Millis;

use crate::buffers::Trade;
use crate::cache::JobId;
use crate::context::Context;
use crate::engine::RunKey;
use crate::rare::Rare;
use crate::stats::Stats;
use crate::table::Table;
use job::Job;

#[derive(Default)]
pub struct Scheduler {
    /// It guards its own state, and the feed fills it.
    pub queue: queue::Queue,
    jobs: Table<Job>,
    /// Ready jobs that may write, and those that only read, which go first.
    ready_writers: VecDeque<JobId>,
    ready_readers: VecDeque<JobId>,
    lead: lead::Lead,
    long: Rare<long::LongRuns>,
    reruns: Rare<reruns::Reruns>,
    seeds_ahead: Rare<seeds_ahead::SeedsAhead>,
    /// Those of them whose runs used up a time slice.
    preempted: VecDeque<JobId>,
    resting: resting::Resting,
    set_aside: holdings::SetAside,
    short_places: Rare<short_places::ShortPlaces>,
    grants: Rare<grants::Grants>,
    pub pace: pace::Pace,
    /// The jobs that writers give way to, by until when.
    shields: BTreeSet<(Millis, JobId)>,
    /// The job that only reads for which the space's turn waits.
    pub favourite: Option<JobId>,
    /// How many jobs count as unasked.
    unasked: usize,
    /// Those that the space has taken on and not answered, with a job or without.
    pub client_reads: usize,
    scouts: Rare<scouts::Scouts>,
    no_neighbours_until: Millis,
    portion: Rare<spare::Portion>,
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

    #[inline]
    fn index(&self, id: JobId) -> &Job {
        self.get(id).expect("the job has not ended")
    }
}

impl IndexMut<JobId> for Scheduler {
    #[inline]
    fn index_mut(&mut self, id: JobId) -> &mut Job {
        self.get_mut(id).expect("the job has not ended")
    }
}

impl Scheduler {
    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.iter().map(|(_, job)| job)
    }

    pub fn job_count(&self) -> usize {
        self.jobs.len()
    }

    #[inline]
    pub fn get(&self, id: JobId) -> Option<&Job> {
        self.jobs.get(id.0)
    }

    #[inline]
    pub fn get_mut(&mut self, id: JobId) -> Option<&mut Job> {
        self.jobs.get_mut(id.0)
    }

    pub fn last_job(&self) -> JobId {
        JobId(self.jobs.last_id())
    }

    pub fn ready_writers(&self) -> usize {
        self.ready_writers.len() + self.long.ready.len()
    }

    pub fn has_short_writer_ready(&self) -> bool {
        !self.ready_writers.is_empty()
    }

    fn has_writers_in_line(&self) -> bool {
        self.has_short_writer_ready() || self.queue.has_startable()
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

    /// Whether a step would find nothing to do here, not even to hand in a count.
    pub fn is_at_rest(&self) -> bool {
        self.is_idle() && !self.portion.is_used() && !self.reruns.is_used() && self.withdrawn_runs == 0
    }

    pub fn bytes(&self) -> usize {
        self.queue.bytes()
            + self.queue.table_bytes()
            + self.jobs.len() * size_of::<Job>()
            + self.seeds_ahead.used().map_or(0, seeds_ahead::SeedsAhead::bytes)
    }

    pub fn trade(&mut self, spare: &mut Self, trade: Trade) {
        self.jobs.trade(&mut spare.jobs, trade);
        self.queue.trade(&mut spare.queue, trade);
        trade.make(&mut self.ready_writers, &mut spare.ready_writers);
        trade.make(&mut self.ready_readers, &mut spare.ready_readers);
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

    /// A paused run that no job will resume.
    pub fn take_dropped_run(&mut self) -> Option<RunKey> {
        self.dropped_runs.pop()
    }

    /// The oldest first.
    pub fn jobs_where(&self, test: impl Fn(&Job) -> bool) -> Vec<JobId> {
        let mut ids = Vec::from_iter(self.jobs.iter().filter(|(_, job)| test(job)).map(|(id, _)| JobId(id)));
        ids.sort_unstable();
        ids
    }

    /// Moves what it has counted into the thread's totals.
    pub fn hand_in_counts(&mut self, stats: &mut Stats) {
        stats.withdrawn_runs += std::mem::take(&mut self.withdrawn_runs);
        stats.loads += std::mem::take(&mut self.uncounted_loads);
    }

    pub fn count_as_unasked(&mut self, id: JobId) {
        self.unasked += usize::from(!std::mem::replace(&mut self[id].is_unasked, true));
    }

    pub fn may_add_unasked(&self, cx: &Context) -> bool {
        cx.may_add_a_job(self.unasked)
    }
}
