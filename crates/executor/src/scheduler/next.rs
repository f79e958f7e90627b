//! Which job takes the next step, once `space/schedule` has decided on its kind.

use super::Scheduler;
use super::job::{Losses, Task};
use super::queue::{Next, arrival};
use super::slice::LONG_RUNS;
use super::slice::{LONG_RUN_SLICES, SHORT_RUN};
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::{Priority, Want};
use crate::party::Party;
use crate::view::View;
use crate::view::triggers::WantedBy;
use std::sync::Arc;
use std::time::Duration;
use tidewell_model::event::Event;
use tidewell_model::{Millis, Name, mark};

/// How long jobs that only read may keep a handler waiting.
const READERS_FIRST_FOR: Millis = 2;

impl Scheduler {
    pub fn put_off_closing(&mut self) {
        self.pace.closing_since = None;
    }

    pub fn charge_for_step(&mut self, took: Duration, now: Millis) {
        let step_took = took;
        match std::mem::take(&mut self.pace.is_long_run) {
            true => self.long.charge(took),
            false => self.long.if_used(|long| long.credit(took)),
        }
        let (spent, took) = if std::mem::take(&mut self.pace.is_rerunning) {
            let took = took.max(SHORT_RUN);
            self.reruns.charge(took, now);
            (&mut self.pace.spent_on_reruns, took)
        } else {
            self.reruns.if_used(|reruns| reruns.credit(took));
            self.effort.micros = self.effort.micros.saturating_add(took.as_micros() as u32);
            (&mut self.pace.spent, took)
        };
        if self.pace.closing_since.is_some() {
            *spent += took;
        }
        self.lead.pass_when_due(
            &mut self.ready_readers,
            |id| self.jobs.get(id.0).map(|job| job.party),
            step_took,
        );
    }

    /// How far behind it is, if it has events that have not begun, and no long run.
    pub fn arrears(&self) -> Millis {
        if !self.queue.is_empty() && self.preempted.is_empty() { self.arrears } else { 0 }
    }

    /// Whether its next step may be of a run that has used up several time slices, or waits for a place to.
    pub fn has_long_run(&self) -> bool {
        if self.jobs.is_empty() && !self.long.is_used() {
            return false;
        }
        let has_short_work =
            self.queue.has_startable() || !self.ready_writers.is_empty() || self.pace.closing_since.is_some();
        if self.is_long_run_due() || self.has_ready_long_run() && !has_short_work {
            return true;
        }
        let is_long = |&id| {
            self.get(id).is_some_and(|job| {
                job.slices >= if job.paused.is_some() { LONG_RUN_SLICES } else { 1 } && !self.runs_long(id)
            })
        };
        self.preempted.iter().chain(self.ready_readers.front()).chain(self.ready_writers.front()).any(is_long)
    }

    /// That is all whose `wanted_by` is at `most` this.
    pub fn has_only_background_work(&self, most: WantedBy) -> bool {
        !self.ready_readers.is_empty()
            && self.ready_readers.iter().all(|id| {
                self.is_unshielded_scan(*id) || self.get(*id).is_some_and(|job| job.wanted_by <= most)
            })
    }

    /// The first of the ready readers, if it is a client's.
    pub fn next_read(&self) -> Option<JobId> {
        let is_read = |id: &JobId| self.get(*id).is_some_and(|job| matches!(job.task, Task::Answer(_)));
        self.ready_readers.front().copied().filter(is_read)
    }

    fn start_handler(&mut self, view: &mut View, cx: &mut Context, next: Option<Next>, losses: Losses) {
        match next {
            Some(Next::Run(event, waited)) => {
                if !self.is_yielding() {
                    cx.waits.record(waited);
                    self.effort.waited = self.effort.waited.max(waited);
                }
                // Programs take turns, and only some of them may be behind.
                let arrears = cx.time.wall.saturating_sub(event.accepted_at).max(self.arrears * 15 / 16);
                self.arrears = if self.queue.is_empty() { 0 } else { arrears };
                let program = event.program.clone();
                let job = self.spawn(Task::Handle(event), losses, false);
                self.queue.on_started(&program, job);
            }
            Some(Next::Fetch(want)) => {
                let party = if let Want::Events { program, .. } = &want {
                    Party::of(program)
                } else {
                    Party::default()
                };
                view.load(want, Priority::FIRST_BLOCKING, party, None);
            }
            Some(Next::Grant(program, bytes)) => {
                self.seek_grant_for_event(view, cx, &program, bytes);
                let next = self.queue.next_of(&program, arrival(cx));
                self.start_handler(view, cx, next, losses);
            }
            None => {}
        }
    }

    pub fn begin_closing(&mut self, now: Millis) {
        let pace = &mut self.pace;
        (pace.closing_since, pace.closes_after, pace.spent) =
            (Some(now), Some(JobId(self.jobs.last_id())), Duration::ZERO);
    }

    pub fn has_preempted(&self) -> bool {
        !self.preempted.is_empty()
    }

    /// The preempted runs that are not of long handlers.
    pub fn others_preempted(&self) -> impl Iterator<Item = JobId> + Clone {
        self.preempted.iter().copied().filter(|id| !self.runs_long(*id))
    }

    /// The preempted runs that nobody waits for.
    pub fn undemanded_long_runs(&self) -> usize {
        self.preempted.iter().filter(|&&id| !self[id].demanded).count()
    }

    pub fn next_reader(&self) -> Option<JobId> {
        self.ready_readers.front().copied()
    }

    pub fn pop_reader(&mut self) -> Option<JobId> {
        self.ready_readers.pop_front()
    }

    /// A short handler that is ready, or else that of the next event.
    pub fn pop_writer(&mut self, view: &mut View, cx: &mut Context) -> Option<JobId> {
        self.pace.batch_since.get_or_insert(cx.now);
        if self.ready_writers.is_empty() {
            let has_place = self.has_place_for_a_handler(cx, 0);
            let next = self.queue.next(arrival(cx), has_place);
            self.start_handler(view, cx, next, Losses::default());
            if let Some(&id) = self.ready_writers.front().filter(|_| !has_place) {
                self.put_on_trial(id);
            }
        }
        self.ready_writers.pop_front()
    }

    pub fn is_long_run_due(&self) -> bool {
        self.long.used().is_some_and(|long| long.is_due())
    }

    pub fn has_ready_long_run(&self) -> bool {
        self.long.used().is_some_and(|long| !long.ready.is_empty())
    }

    /// While handlers must wait, only those go on that hold a sandbox.
    pub fn pick_long_run(&mut self, handlers_may_run: bool, now: Millis) -> Option<JobId> {
        let job = if handlers_may_run {
            self.pop_long_run()
        } else {
            let at = self.long.ready.iter().position(|id| self.is_preempted(*id))?;
            self.long.ready.remove(at)
        }?;
        self.pace.batch_since.get_or_insert(now);
        self.pace.is_long_run = true;
        Some(job)
    }

    pub fn readers_go_first(&mut self, cx: &Context, can_run_handler: bool) -> bool {
        if self.ready_readers.is_empty() || !can_run_handler {
            self.pace.readers_since = None;
            return true;
        }
        if cx.now >= self.pace.handlers_until {
            let took = cx.now - *self.pace.readers_since.get_or_insert(cx.now);
            if took >= READERS_FIRST_FOR {
                (self.pace.readers_since, self.pace.handlers_until) = (None, cx.now + took);
            }
        }
        cx.now >= self.pace.handlers_until
    }

    pub fn has_short_handler(&self, cx: &Context) -> bool {
        !self.ready_writers.is_empty()
            || self.queue.has_next(self.has_place_for_a_handler(cx, 0))
                && !self.scouts.used().is_some_and(|it| it.are_full())
    }

    /// A program that has waited for loads starts its next few events at once, while what it loaded is still cached.
    pub fn follow_up(&mut self, view: &mut View, cx: &mut Context, program: &Name) {
        let (next, waiting) = (self.queue.follow_up(program, arrival(cx)), self.ready_writers.len());
        self.start_handler(view, cx, next, Losses::default());
        self.ready_writers.rotate_right(self.ready_writers.len() - waiting);
    }

    /// Returns a withdrawn run's event to its line, ahead of its program's later one.
    pub fn put_back(&mut self, view: &mut View, event: Arc<Event>, now: Millis) {
        self.withdrawn_runs += 1;
        if let Some(later) = self.queue.job_of(&event.program) {
            mark!("a withdrawal stops its program's later run");
            let job = self.remove_job(view, later);
            let Task::Handle(later) = job.task else { unreachable!("a line's job is a handler's") };
            self.queue.put_back(later, now);
            self.queue.on_finished(&event.program, None, Duration::ZERO, now);
            self.wake_all(job.waiters);
        }
        self.queue.put_back(event, now);
    }

    /// Starts the program's first event at once, unless one has started.
    pub fn restart(
        &mut self,
        view: &mut View,
        cx: &mut Context,
        program: &Name,
        losses: Losses,
    ) -> Option<JobId> {
        let next = self.queue.next_of(program, arrival(cx))?;
        self.start_handler(view, cx, Some(next), losses);
        self.queue.job_of(program)
    }

    /// Values that nobody waits for leave the places for long runs to others, once their program has a few under way.
    /// This is the one of those that gets the job's step instead.
    pub fn stands_in_for(&self, id: JobId) -> Option<JobId> {
        let job = Some(&self[id]).filter(|job| !job.demanded && self.preempted.len() >= LONG_RUNS)?;
        let is_alike = |other: &JobId| self[*other].party == job.party && !self[*other].demanded;
        let mut alike = self.preempted.iter().copied().filter(is_alike);
        alike.next().filter(|_| 1 + alike.count() >= LONG_RUNS)
    }
}
