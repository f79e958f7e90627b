//! A job's life: it is made, takes steps, may be spoiled and start again, and ends.

use super::Scheduler;
use super::attempt::Overlay;
use super::job::{Job, Losses, Task, Wait};
use crate::cache::{CellIx, Edge, JobId, Reader};
use crate::context::Context;
use crate::engine::RunKey;
use crate::loader::Waiter;
use crate::party::Party;
use crate::view::View;

impl Scheduler {
    /// Makes a job, last in its ready queue or, if another job waits for it, first.
    pub fn spawn(&mut self, task: Task, losses: Losses, first: bool) -> JobId {
        let party = match &task {
            Task::Handle(event) => Party::of(&event.program),
            Task::Private { owner, .. } => self[*owner].party,
            Task::Answer(query) => query.program().map(Party::of).unwrap_or_default(),
            // Only the view can tell.
            Task::Derive(_) => Party::default(),
        };
        let id = JobId(self.jobs.add(|id| Job::new(JobId(id), task, party, losses)));
        self.line_up(id, first);
        id
    }

    /// For a job that has been interrupted.
    pub fn line_up_first(&mut self, id: JobId) {
        self.line_up(id, true);
    }

    /// For a job that has had a slice or a batch, and needs more. Those that only read take turns.
    pub fn line_up_as_long(&mut self, id: JobId) {
        let job = &mut self[id];
        job.is_long = true;
        let is_writer = job.is_writer();
        self.line_up(id, is_writer);
    }

    fn line_up(&mut self, id: JobId, first: bool) {
        let job = &self[id];
        if let Some(due) = job.rerun_due() {
            self.reruns.line.insert((due, id));
            return;
        }
        let ready = self.line_of(id, job.is_writer());
        if first { ready.push_front(id) } else { ready.push_back(id) }
    }

    /// The waiter's job, if it still waits for what it did.
    pub fn claim(&mut self, waiter: Waiter) -> Option<&mut Job> {
        self.get_mut(waiter.job).filter(|job| job.ticket == waiter.ticket)
    }

    /// Keeps a cell until the job ends.
    pub fn hold(&mut self, view: &mut View, id: JobId, ix: CellIx) {
        if self[id].held_cells.insert(ix) {
            view.cache_mut().pin(ix);
        }
    }

    /// A cell with no node is kept by nothing else until the job gets to it.
    pub fn hold_needs(&mut self, view: &mut View, id: JobId) {
        let needs = self[id].needs.iter();
        let cells = needs.filter_map(Edge::cell);
        cells.collect::<Vec<_>>().into_iter().for_each(|ix| self.hold(view, id, ix));
    }

    /// True if the job must begin a new attempt.
    pub fn begin_step(&mut self, cx: &Context, id: JobId) -> bool {
        self.forget_preemption(id);
        self.set_aside.handlers.remove(&id);
        let is_to_leave = self
            .scouts
            .used()
            .is_some_and(|it| it.is_cold && it.may_take(&self[id], self.has_writers_in_line(), cx));
        // Only loads that are waited for are held to their shares of the memory.
        let loads_nothing = cx.is_short_of_memory() || is_to_leave;
        let job = &mut self[id];
        job.holding.note_move(cx.now);
        if loads_nothing {
            job.quick_loads = 0;
        }
        job.spoiled
    }

    pub fn on_preempted(&mut self, view: &mut View, id: JobId, run: RunKey) {
        let job = &mut self[id];
        job.paused = Some(run);
        job.slices += 1;
        self.preempted.push_back(id);
        self.notice_long_run(view, id);
        self.line_up_as_long(id);
    }

    fn forget_preemption(&mut self, id: JobId) {
        if !self.preempted.is_empty() {
            self.preempted.retain(|other| *other != id);
        }
    }

    /// The one that has waited longest.
    pub fn first_preempted(&self) -> Option<JobId> {
        self.preempted.front().copied()
    }

    /// For a ready job that takes a step out of its order.
    pub fn leave_line(&mut self, id: JobId) {
        if !self.leave_reruns(id) {
            let ready = self.line_of(id, self[id].is_writer());
            ready.remove(ready.iter().position(|job| *job == id).expect("a preempted job is ready"));
        }
    }

    /// Ends a job's wait, whatever it was for. Unless it is to be first, it goes before younger jobs, so
    /// that in a burst a few finish while their documents are still in the processor's caches.
    pub fn wake(&mut self, id: JobId, first: bool) {
        let job = self.jobs.get_mut(id.0).expect("the job has not ended");
        self.resting.forget(id, &job.wait);
        if std::mem::replace(&mut job.wait, Wait::Nothing) != Wait::Nothing {
            job.ticket += 1;
            if job.rerun_due().is_some() {
                return self.line_up(id, first);
            }
            // A derived value goes before clients' reads, which would each take a step only to wait for it.
            let first = match job.task {
                Task::Derive(_) => first || self.client_reads > 0,
                Task::Answer(_) => first && job.is_long,
                Task::Handle(_) | Task::Private { .. } => first,
            };
            let is_writer = job.is_writer();
            let ready = self.line_of(id, is_writer);
            ready.insert(if first { 0 } else { ready.partition_point(|other| *other < id) }, id);
        }
    }

    pub fn wake_all(&mut self, waiters: Vec<Waiter>) {
        for waiter in waiters.into_iter().rev() {
            if self.claim(waiter).is_some() {
                self.wake(waiter.job, true);
            }
        }
    }

    /// Throws a job's attempt away.
    pub fn spoil(&mut self, view: &mut View, id: JobId) {
        self.forget_preemption(id);
        let job = self.jobs.get_mut(id.0).expect("the job has not ended");
        let attempt = std::mem::take(&mut job.attempt);
        self.dropped_runs.extend(job.paused.take());
        job.needs.clear();
        job.to_index.clear();
        (job.spoiled, job.slices) = (true, 0);
        for edge in &attempt.reads {
            view.cache_mut().unlink(edge, Reader::Job(id));
            if let Edge::Cell(ix) = edge
                && !job.held_cells.insert(*ix)
            {
                view.cache_mut().unpin(*ix);
            }
        }
        if self.end_private_jobs(view, attempt.overlay) {
            self.wake(id, false);
        }
    }

    /// The job's run is to start again, with the same attempt.
    pub fn drop_run(&mut self, id: JobId) {
        let job = self.jobs.get_mut(id.0).expect("the job has not ended");
        self.dropped_runs.extend(job.paused.take());
        if matches!(job.task, Task::Handle(_)) {
            job.attempt.forget_writes();
        }
    }

    /// For a job that has done one part of its work, and needs nothing of it for the next.
    pub fn start_afresh(&mut self, view: &mut View, id: JobId, keeps_losses: bool) {
        self.bequeath(view, id);
        self.let_go_of_reads(view, id);
        if !keeps_losses {
            self[id].losses = Losses::default();
            self.lift_shield(id);
        }
    }

    pub(super) fn let_go_of_reads(&mut self, view: &mut View, id: JobId) {
        self.spoil(view, id);
        let job = &mut self[id];
        job.held_spans = Default::default();
        job.holding.let_go();
        std::mem::take(&mut job.held_cells).iter().for_each(|ix| view.cache_mut().unpin(*ix));
    }

    /// Takes a job out of the space. Its waiters are the caller's to deal with, and its cells may be
    /// evicted from the next flush on.
    pub fn remove_job(&mut self, view: &mut View, id: JobId) -> Box<Job> {
        self.unshield(id);
        self.bequeath(view, id);
        self.grants.if_used(|grants| grants.drop_all_of(id));
        let mut job = self.jobs.remove(id.0).expect("a job ends once");
        self.resting.forget(id, &job.wait);
        if let Some(run) = job.paused.take() {
            self.dropped_runs.push(run);
        }
        self.forget_preemption(id);
        view.release_reads(id, &job.attempt.reads);
        job.held_cells.if_used(|cells| cells.iter().for_each(|ix| view.cache_mut().unpin(*ix)));
        if job.attempt.overlay.is_some() {
            self.end_private_jobs(view, job.attempt.overlay.take());
        }
        match job.task {
            Task::Derive(ix) => {
                self.unasked -= usize::from(job.is_unasked);
                view.cache_mut().node(ix).into_iter().for_each(|node| node.job = None);
            }
            Task::Private { owner, cell } => {
                let overlay = self.jobs.get_mut(owner.0).and_then(|owner| owner.attempt.overlay.as_mut());
                overlay.map(|overlay| overlay.jobs.remove(&cell));
            }
            Task::Handle(_) => {
                self.set_aside.handlers.remove(&id);
                self.long.if_used(|long| long.forget(id));
            }
            Task::Answer(_) => {}
        }
        job
    }

    fn end_private_jobs(&mut self, view: &mut View, overlay: Option<Box<Overlay>>) -> bool {
        let Some(jobs) = overlay.map(|overlay| overlay.jobs) else { return false };
        jobs.values().for_each(|&private| drop(self.remove_job(view, private)));
        !jobs.is_empty()
    }

    pub fn end_job(&mut self, view: &mut View, id: JobId) {
        let job = self.remove_job(view, id);
        self.wake_all(job.waiters);
    }

    /// Those who have waited for a costly value get to read it before a handler can change it again.
    pub fn hand_over(&mut self, job: &mut Job) {
        if job.waiters.is_empty() {
            return;
        }
        for waiter in job.waiters.iter().filter(|_| job.is_long) {
            if let Some(reader) = self.claim(*waiter).filter(|waiter| !waiter.is_writer()) {
                reader.is_long = true;
                self.pace.let_readers_go_first();
            }
        }
        self.wake_all(std::mem::take(&mut job.waiters));
    }

    /// The index that a job is for.
    pub fn index_of(&self, view: &View, id: JobId) -> Option<CellIx> {
        let (Task::Derive(cell) | Task::Private { cell, .. }) = self[id].task else { return None };
        view.cache()[cell].is_index().then_some(cell)
    }
}
