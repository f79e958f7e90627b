//! Jobs that wait for loads and for each other. `space/stuck` has the waits that end badly.

use std::sync::Arc;

use tidewell_model::program::{Code, Program};
use tidewell_model::run::Runner;
use tidewell_model::{DocId, HashSet, Millis, Name, mark};

use super::Scheduler;
use super::job::{Losses, Task, Wait};
use super::seeds_ahead::find_seed;
use crate::cache::{Cell, CellIx, Edge, JobId};
use crate::context::Context;
use crate::loader::{Waiter, Want};
use crate::view::View;
use crate::view::configs::has_large_config;

/// How many derived values, with how many inputs each, may tell what their program's handler will read.
const FEW_TO_GUESS_FROM: usize = 4;
/// A shorter load is not worth following through all who wait for its waiter, of whom there may be a long chain.
const SLOW_LOAD: Millis = 10;

impl Scheduler {
    /// Changes whenever the job, or what it waits for, is woken.
    pub fn progress_of(&self, id: JobId) -> Option<(JobId, u32)> {
        self.end_of_waits(id).map(|(last, _)| (last, self[last].ticket))
    }

    /// Not while a batch of the scan is itself starved, and not for the batches that catch up after it.
    pub fn waits_for_scan(&self, id: JobId) -> bool {
        self.end_of_waits(id).is_some_and(|(last, _)| last != id && self.is_unshielded_scan(last))
    }

    /// It keeps its progress, so it needs no turn.
    pub fn is_unshielded_scan(&self, id: JobId) -> bool {
        self.get(id).is_some_and(|job| job.is_scanning && job.shield.is_none())
    }

    /// The job itself, or the one that it waits for in the end.
    pub fn end_of_waits(&self, id: JobId) -> Option<(JobId, &Wait)> {
        let last = std::iter::successors(Some(id), |id| self.awaited_by(*id)).last()?;
        Some((last, &self.get(last)?.wait))
    }

    /// The end of the job's waits, if that can run.
    pub fn ready_for(&self, id: JobId) -> Option<JobId> {
        self.end_of_waits(id).filter(|(_, wait)| **wait == Wait::Nothing).map(|(last, _)| last)
    }

    /// A handler mostly works on what its program's derived values read, and those will need it next.
    fn read_ahead_for_handler(&self, view: &mut View, id: JobId, name: &Name) {
        let Some(program) = view.program(name) else { return };
        let derived = program.manifest.derived.iter().take(FEW_TO_GUESS_FROM);
        let cells = derived.filter_map(|derived| view.cache().find(&DocId::derived(name, derived)));
        let is_small = |ix: &CellIx| {
            view.cache()[*ix].node.as_ref().is_some_and(|node| node.inputs.len() <= FEW_TO_GUESS_FROM)
        };
        cells
            .filter(is_small)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|cell| self.read_ahead(view, id, cell));
    }

    /// A derived value will most likely read what it read last time.
    fn read_ahead(&self, view: &mut View, id: JobId, cell: CellIx) {
        let inputs = view.cache()[cell].node.iter().flat_map(|node| &node.inputs);
        let cells = inputs.filter_map(Edge::cell);
        let is_stored = |ix: &CellIx| {
            let Cell { id, node, .. } = &view.cache()[*ix];
            node.is_some() || !id.is_derived() || id.is_index_row()
        };
        let unknown: Vec<_> =
            cells.filter(|ix| view.cache()[*ix].visible().is_none()).filter(is_stored).collect();
        let priority = self[id].priority(id);
        unknown.into_iter().for_each(|ix| view.load(Want::Doc(ix), priority, self[id].party, None));
    }

    /// The jobs whose claims these are, and all that wait for them.
    pub fn jobs_behind(&mut self, mut waiters: Vec<Waiter>) -> Vec<JobId> {
        let mut jobs = Vec::new();
        while let Some(waiter) = waiters.pop() {
            let Some(job) = self.claim(waiter) else { continue };
            waiters.extend(&job.waiters);
            jobs.push(waiter.job);
        }
        jobs
    }

    /// Tells the lines that a load has held up for how long it has.
    pub fn note_end_of_load(&mut self, now: Millis, waiter: Waiter) {
        let Some(job) = self.claim(waiter) else { return };
        let (owner, took) = (job.owner(waiter.job), now - job.holding.moved_at);
        job.holding.note_move(now);
        self[owner].holding.note_move(now);
        let behind = if took >= SLOW_LOAD { self.jobs_behind(vec![waiter]) } else { Vec::new() };
        for id in behind.into_iter().filter(|id| *id != owner).chain([owner]) {
            let job = &mut self[id];
            job.slowest_load = job.slowest_load.max(took);
            if let Task::Handle(event) = &self.jobs.get(id.0).expect("the job has not ended").task {
                self.queue.note_parked(&event.program, took);
            }
        }
    }

    pub fn wait_for_job(&mut self, id: JobId, other: JobId) {
        let job = &mut self[id];
        job.wait = Wait::Job(other);
        let waiter = Waiter { job: id, ticket: job.ticket };
        self[other].waiters.push(waiter);
    }

    pub fn private_job(&mut self, view: &View, owner: JobId, cell: CellIx) -> JobId {
        if let Some(&job) = self[owner].attempt.overlay.get_or_insert_default().jobs.get(&cell) {
            return job;
        }
        mark!("a derived value is evaluated over a run's own writes");
        let job = self.spawn(Task::Private { owner, cell }, Losses::default(), true);
        let (program, _) = view.names_of(cell);
        let attempt = &mut self[owner].attempt;
        attempt.programs.push(program);
        attempt.overlay.get_or_insert_default().jobs.insert(cell, job);
        job
    }

    pub fn awaited_by(&self, id: JobId) -> Option<JobId> {
        if let Wait::Job(next) = self.get(id)?.wait { Some(next) } else { None }
    }

    /// Walks ahead from `other` and back from `id` in step, so that a long line of waits on one side
    /// costs nothing.
    pub fn closes_a_ring(&self, id: JobId, mut other: JobId) -> bool {
        let mut behind = vec![id];
        while other != id {
            let (Some(next), Some(last)) = (self.awaited_by(other), behind.pop()) else { return false };
            other = next;
            behind.extend(self.get(last).iter().flat_map(|job| &job.waiters).map(|waiter| waiter.job));
        }
        true
    }

    /// The job's code, unless it must first wait for that, its config or the value that it is to replace.
    pub fn prepare(
        &mut self,
        view: &mut View,
        cx: &mut Context,
        runner: &impl Runner,
        id: JobId,
        (name, program): (&Name, &Program),
    ) -> Option<Arc<Code>> {
        let hash = program.code;
        let job = self.jobs.get_mut(id.0).expect("the job has not ended");
        let mut loads = Vec::new();
        if let Some(seed) = find_seed(&mut self.seeds_ahead, &self.queue, view, id, job) {
            loads.push(seed);
        }
        job.code = job.code.take().filter(|code| code.hash == hash).or_else(|| cx.code(runner, &hash));
        if job.code.is_none() {
            loads.push(Want::Code(hash));
        }
        job.config.take_if(|config| !config.is_of(program));
        if has_large_config(program) && job.config.is_none() {
            job.config = view.configs.get(program);
            loads.extend(job.config.is_none().then(|| view.want_config(name)));
        }
        // Only a known old value can show that its readers need not run.
        if let Task::Derive(ix) = job.task
            && view.cache()[ix].visible().is_none()
            && view.cache()[ix].is_read_by_a_node()
            && !std::mem::replace(&mut job.tried_old_value, true)
        {
            self.hold(view, id, ix);
            loads.push(Want::Doc(ix));
        }
        if loads.is_empty() {
            return self[id].code.clone();
        }
        self.wait_for_loads(view, id, loads);
        None
    }

    pub fn wait_for_loads(&mut self, view: &mut View, id: JobId, mut wants: Vec<Want>) {
        // Each answer counts against the run's limits.
        if wants.len() > 1 {
            let mut seen = HashSet::default();
            wants.retain(|want| seen.insert(want.clone()));
        }
        let job = &mut self[id];
        let (waiter, priority) = (Waiter { job: id, ticket: job.ticket }, job.priority(id));
        let party = job.party;
        let is_first_wait = !std::mem::replace(&mut job.has_waited, true);
        wants.iter().for_each(|want| view.load(want.clone(), priority, party, Some(waiter)));
        if wants.len() <= FEW_TO_GUESS_FROM && matches!(self[id].task, Task::Handle(_)) {
            wants.iter().for_each(|want| view.load_entries_with(want, priority, party));
        }
        let job = &mut self[id];
        job.wait = Wait::Loads { left: wants.len(), wants };
        match &job.task {
            &(Task::Derive(cell) | Task::Private { cell, .. }) if is_first_wait => {
                self.read_ahead(view, id, cell)
            }
            Task::Handle(event) if is_first_wait => {
                let program = event.program.clone();
                self.read_ahead_for_handler(view, id, &program);
            }
            _ => {}
        }
    }

    pub fn on_load_settled(&mut self, now: Millis, waiter: Waiter, bytes: usize) {
        self.note_end_of_load(now, waiter);
        let Some(job) = self.claim(waiter) else { return };
        let Wait::Loads { left, .. } = &mut job.wait else { return };
        *left -= 1;
        let (is_last, owner) = (*left == 0, job.owner(waiter.job));
        let owner_job = &mut self[owner];
        if !owner_job.spoiled && !owner_job.attempt.reads.is_empty() {
            owner_job.attempt.value_bytes += bytes;
        }
        if is_last || self[owner].exceeded().is_some() {
            self.wake(waiter.job, false);
        }
    }
}
