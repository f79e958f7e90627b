//! Jobs that wait for loads and for each other, and how those waits end badly: in a permanent load
//! failure, or in a cycle.
//!
//! A job waits for at most one other, so a cycle is a ring of waits, found when its last wait is added.
//! Each run reads in an order that its inputs alone decide, so which derived values end up in a ring
//! does not depend on where evaluation began. All of them get the same error, and none can catch it.

use std::sync::Arc;

use tidewell_model::request::Selection;
use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, EventError, EventErrorCode, HashSet, Millis, Name, mark};

use super::job::{Losses, Task, Wait};
use super::run::failed;
use super::stale::OnStale;
use crate::cache::{Cell, CellIx, Edge, JobId};
use crate::context::Context;
use crate::loader::{Waiter, Want};
use crate::space::graph::CYCLE;
use crate::space::{Scheduler, Space, SpaceView};

/// How many derived values, with how many inputs each, may tell what their program's handler will read.
const FEW_TO_GUESS_FROM: usize = 4;
/// A shorter load is not worth following through all who wait for its waiter, of whom there may be a long chain.
const SLOW_LOAD: Millis = 10;
const VERY_SLOW_LOAD: Millis = 500;
/// A timer that is this late shows that the node itself has stood still, which makes any load seem slow.
const STANDSTILL: Millis = 1_000;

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
    fn read_ahead_for_handler(&mut self, view: &mut SpaceView, id: JobId, name: &Name) {
        let Some(program) = view.programs().get(name) else { return };
        let derived = program.manifest.derived.iter().take(FEW_TO_GUESS_FROM);
        let cells = derived.filter_map(|derived| view.cache.find(&DocId::derived(name, derived)));
        let is_small = |ix: &CellIx| {
            view.cache[*ix].node.as_ref().is_some_and(|node| node.inputs.len() <= FEW_TO_GUESS_FROM)
        };
        cells
            .filter(is_small)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|cell| self.read_ahead(view, id, cell));
    }

    /// A derived value will most likely read what it read last time.
    fn read_ahead(&mut self, view: &mut SpaceView, id: JobId, cell: CellIx) {
        let inputs = view.cache[cell].node.iter().flat_map(|node| &node.inputs);
        let cells = inputs.filter_map(Edge::cell);
        let is_stored = |ix: &CellIx| {
            let Cell { id, node, .. } = &view.cache[*ix];
            node.is_some() || !id.is_derived() || id.is_index_row()
        };
        let unknown: Vec<_> =
            cells.filter(|ix| view.cache[*ix].visible().is_none()).filter(is_stored).collect();
        let priority = self[id].priority(id);
        unknown.into_iter().for_each(|ix| view.load(Want::Doc(ix), priority, self[id].party, None));
    }

    /// The jobs whose claims these are, and all that wait for them.
    pub(super) fn jobs_behind(&mut self, mut waiters: Vec<Waiter>) -> Vec<JobId> {
        let mut jobs = Vec::new();
        while let Some(waiter) = waiters.pop() {
            let Some(job) = self.claim(waiter) else { continue };
            waiters.extend(&job.waiters);
            jobs.push(waiter.job);
        }
        jobs
    }

    /// Tells the lines that a load has held up for how long it has.
    fn note_end_of_load(&mut self, now: Millis, waiter: Waiter) {
        let Some(job) = self.claim(waiter) else { return };
        let (owner, took) = (job.owner(waiter.job), now - job.holding.moved_at);
        job.holding.note_move(now);
        self[owner].holding.note_move(now);
        let behind = if took >= SLOW_LOAD { self.jobs_behind(vec![waiter]) } else { Vec::new() };
        for id in behind.into_iter().filter(|id| *id != owner).chain([owner]) {
            let job = &mut self[id];
            job.slowest_load = job.slowest_load.max(took);
            if let Task::Handle(event) = &self.jobs[&id].task {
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

    fn private_job(&mut self, view: &mut SpaceView, owner: JobId, cell: CellIx) -> JobId {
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

    pub(super) fn awaited_by(&self, id: JobId) -> Option<JobId> {
        if let Wait::Job(next) = self.get(id)?.wait { Some(next) } else { None }
    }

    /// Walks ahead from `other` and back from `id` in step, so that a long line of waits on one side
    /// costs nothing.
    fn closes_a_ring(&self, id: JobId, mut other: JobId) -> bool {
        let mut behind = vec![id];
        while other != id {
            let (Some(next), Some(last)) = (self.awaited_by(other), behind.pop()) else { return false };
            other = next;
            behind.extend(self.get(last).iter().flat_map(|job| &job.waiters).map(|waiter| waiter.job));
        }
        true
    }
}

impl Space {
    pub(in crate::space) fn wait_for_loads(&mut self, id: JobId, mut wants: Vec<Want>) {
        // Each answer counts against the run's limits.
        if wants.len() > 1 {
            let mut seen = HashSet::default();
            wants.retain(|want| seen.insert(want.clone()));
        }
        let job = &mut self.scheduler[id];
        let (waiter, priority) = (Waiter { job: id, ticket: job.ticket }, job.priority(id));
        let party = job.party;
        let is_first_wait = !std::mem::replace(&mut job.has_waited, true);
        wants.iter().for_each(|want| self.view.load(want.clone(), priority, party, Some(waiter)));
        if wants.len() <= FEW_TO_GUESS_FROM && matches!(self.scheduler[id].task, Task::Handle(_)) {
            wants.iter().for_each(|want| self.load_entries_with(want, priority, party));
        }
        let job = &mut self.scheduler[id];
        job.wait = Wait::Loads { left: wants.len(), wants };
        match &job.task {
            &(Task::Derive(cell) | Task::Private { cell, .. }) if is_first_wait => {
                self.scheduler.read_ahead(&mut self.view, id, cell)
            }
            Task::Handle(event) if is_first_wait => {
                let program = event.program.clone();
                self.scheduler.read_ahead_for_handler(&mut self.view, id, &program);
            }
            _ => {}
        }
    }

    pub(in crate::space) fn on_load_settled(&mut self, now: Millis, waiter: Waiter, bytes: usize) {
        self.scheduler.note_end_of_load(now, waiter);
        let Some(job) = self.scheduler.claim(waiter) else { return };
        let Wait::Loads { left, .. } = &mut job.wait else { return };
        *left -= 1;
        let (is_last, owner) = (*left == 0, job.owner(waiter.job));
        let owner_job = &mut self.scheduler[owner];
        if !owner_job.spoiled && !owner_job.attempt.reads.is_empty() {
            owner_job.attempt.value_bytes += bytes;
        }
        if is_last || self.host(owner).exceeded().is_some() {
            self.wake(waiter.job, false);
        }
    }

    pub(in crate::space) fn on_load_failed(
        &mut self,
        cx: &mut Context,
        waiter: Waiter,
        want: &Want,
        error: &EventError,
        last_job: JobId,
    ) {
        self.scheduler.note_end_of_load(cx.now, waiter);
        let Some(job) = self.scheduler.claim(waiter) else { return };
        // A derived value can do without its own old value.
        if matches!((&job.task, want), (Task::Derive(cell), Want::Doc(ix)) if cell == ix) {
            self.on_load_settled(cx.now, waiter, 0);
        } else {
            self.fail_waiters(cx, vec![waiter], error, last_job);
        }
    }

    /// The followed values that a long outage holds up count as stuck, so that no write waits for them. Their jobs go on waiting.
    pub(in crate::space) fn go_on_without_followed(&mut self, now: Millis, want: &Want) {
        if !self.graph.followers().is_empty() && self.view.loader().has_long_failed(want) {
            self.count_followed_as_stuck(now, self.view.loader().waiters(want).to_vec());
        }
    }

    /// The same for those that wait for very slow loads, once writes have waited as long. One that only has much to do is waited for.
    pub(in crate::space) fn go_on_without_slow_values(&mut self, now: Millis) {
        if self.graph.followers().patience_ends_at.is_some_and(|due| now >= due + STANDSTILL) {
            return self.graph.begin_patience(now);
        }
        let deriving = || self.scheduler.jobs.iter().filter(|(_, job)| matches!(job.task, Task::Derive(_)));
        let slow = deriving().filter(|(_, job)| {
            matches!(job.wait, Wait::Loads { .. })
                && job.slowest_load.max(now - job.holding.moved_at) >= VERY_SLOW_LOAD
        });
        let waiters = slow.map(|(&id, job)| Waiter { job: id, ticket: job.ticket }).collect();
        self.graph.set_patience(deriving().next().map(|_| now + VERY_SLOW_LOAD));
        self.count_followed_as_stuck(now, waiters);
    }

    fn count_followed_as_stuck(&mut self, now: Millis, waiters: Vec<Waiter>) {
        for id in self.scheduler.jobs_behind(waiters) {
            if let Task::Derive(cell) = self.scheduler[id].task
                && self.graph.is_followed(&self.view, cell)
                && !self.view.node(cell).stuck
            {
                self.mark_stuck(cell, now);
            }
        }
    }

    pub(in crate::space) fn fail_job(&mut self, cx: &mut Context, job: JobId, error: &EventError) {
        let waiter = Waiter { job, ticket: self.scheduler[job].ticket };
        self.fail_waiters(cx, vec![waiter], error, self.scheduler.last_job);
    }

    /// Fails jobs for a load, and all that wait for them. A derived value keeps no trace of it.
    /// `last_job` was the newest when the load was sent.
    fn fail_waiters(
        &mut self,
        cx: &mut Context,
        mut waiters: Vec<Waiter>,
        error: &EventError,
        last_job: JobId,
    ) {
        while let Some(waiter) = waiters.pop() {
            let Some(job) = self.scheduler.claim(waiter) else { continue };
            let (id, owner) = (waiter.job, job.owner(waiter.job));
            let waits_for_stale = self.scheduler[owner].on_stale == OnStale::Wait;
            let job = &mut self.scheduler[id];
            match job.task {
                // What sent it to this load is no longer so.
                _ if job.spoiled => self.wake(id, false),
                Task::Derive(cell) => {
                    waiters.append(&mut self.remove_job(id).waiters);
                    mark!("a derived value is stuck on a failed load");
                    self.mark_stuck(cell, cx.now);
                }
                Task::Answer(ref query)
                    if matches!(query.selection, Selection::List { .. })
                        && self.graph.is_for_lack_of_share(error)
                        && let Some(&Edge::Cell(cell)) = job.needs.front() =>
                {
                    job.attempt.remember(cell, Err(Box::new(error.clone())));
                    self.wake(id, false);
                }
                _ if waits_for_stale && matches!(job.wait, Wait::Job(_)) => {
                    self.scheduler[owner].on_stale = OnStale::EvaluateForGood;
                    self.wake(id, false);
                }
                // The store may have answered before this event or read was even made.
                _ if owner > last_job => {
                    mark!("a run that joined a failing load tries for itself");
                    self.wake(id, false);
                }
                _ => {
                    // The derived value's reads are lost with its job, so the failure rests on everything.
                    if matches!(job.wait, Wait::Job(_)) {
                        mark!("a load failure reaches a run through a derived value");
                        let everything =
                            ["", "@"].map(|prefix| Edge::Range(Arc::new(IdRange::under(prefix))));
                        job.attempt.reads.extend(everything);
                    }
                    self.finish(cx, owner, failed(error.clone()));
                }
            }
        }
    }

    /// Waits for the derived value at the front of the job's needs, starting a job for it if none has.
    pub(in crate::space) fn wait_for_first_need(&mut self, cx: &mut Context, id: JobId) {
        let job = &self.scheduler[id];
        let Some(&Edge::Cell(cell)) = job.needs.front() else {
            unreachable!("a blocked run lacks something")
        };
        let (owner, demanded, patron, ticket) = (job.owner(id), job.demanded, job.patron, job.ticket);
        let is_private = match self.view.cache[cell].is_index() {
            true => self.host(owner).lacks_own_entries(cell),
            false => self.scheduler.evaluates_privately(&mut self.view, owner, cell),
        };
        let node = self.view.cache[cell].node.as_ref().expect("only a node can be out of date");
        let other = if is_private {
            self.scheduler.private_job(&mut self.view, owner, cell)
        } else if let Some(other) = node.job {
            other
        } else if node.awaits_retry && !demanded {
            let error = EventError::new(EventErrorCode::LoadFailed, "");
            return self.fail_waiters(cx, vec![Waiter { job: id, ticket }], &error, self.scheduler.last_job);
        } else {
            self.start_deriving(cell)
        };
        self.scheduler.wait_for_job(id, other);
        if demanded {
            self.demand(other, patron);
        }
        self.want_for(id, other);
        if self.scheduler.closes_a_ring(id, other) {
            self.break_ring(cx, id);
        }
    }

    fn break_ring(&mut self, cx: &mut Context, id: JobId) {
        mark!("derived values wait for each other in a ring");
        let ring = std::iter::successors(Some(id), |&member| {
            self.scheduler.awaited_by(member).filter(|&next| next != id)
        });
        let ring: Vec<_> = ring.collect();
        // A wait that rests on an outdated read proves nothing.
        if let Some(&outdated) = ring.iter().find(|&&member| self.scheduler[member].spoiled) {
            return self.wake(outdated, true);
        }
        if let Some(&large) = ring.iter().find(|&&member| self.outgrows_room(cx, member, &CYCLE)) {
            return self.fail_for_room(cx, large);
        }
        let mut jobs: Vec<_> = ring.into_iter().map(|member| self.remove_job(member)).collect();
        for job in &mut jobs {
            match job.task {
                Task::Private { owner, cell } => self.scheduler[owner].attempt.remember(cell, CYCLE.clone()),
                Task::Derive(cell) => {
                    let inputs = job.attempt.reads.drain(..).chain(job.needs.pop_front()).collect();
                    self.set_derived(cell, CYCLE.clone(), inputs, Vec::new());
                }
                Task::Handle(_) | Task::Answer(_) => unreachable!("no derived value waits for these"),
            }
        }
        for job in jobs {
            if let Task::Derive(cell) = job.task {
                self.mark_clean(cell);
            }
            self.wake_all(job.waiters);
        }
    }
}
