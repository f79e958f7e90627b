//! Runs that cannot go on: what they wait for, and how those waits end badly, in a permanent load failure or in a cycle.
//!
//! A job waits for at most one other, so a cycle is a ring of waits, found when its last wait is added.
//! Each run reads in an order that its inputs alone decide, so which derived values end up in a ring
//! does not depend on where evaluation began. All of them get the same error, and none can catch it.

use std::sync::Arc;

use tidewell_model::limits::NO_ROOM_TO_GROW;
use tidewell_model::wave::{IdRange, Lack};
use tidewell_model::{EventError, EventErrorCode, mark};

use super::Space;
use super::finish::failed;
use crate::cache::{Edge, JobId};
use crate::context::Context;
use crate::graph::CYCLE;
use crate::graph::no_room::NO_SHARE;
use crate::loader::{Waiter, Want};
use crate::scheduler::host::Lacks;
use crate::scheduler::job::{OnStale, Task, Wait};

impl Space {
    pub(super) fn on_blocked(&mut self, cx: &mut Context, id: JobId, lacks: Lacks) {
        if let Some(error) = lacks.exceeded {
            return self.on_exceeded(cx, id, *error);
        }
        if self.scheduler.fails_its_trial(&mut self.view, cx, id) {
            return;
        }
        self.scheduler[id].set_needs(lacks.needs.into());
        self.scheduler.hold_needs(&mut self.view, id);
        if lacks.loads.is_empty() {
            self.wait_for_first_need(cx, id);
        } else if !self.scheduler.send_scout(&mut self.view, cx, id, &lacks.loads) {
            let lone = if let [Want::Doc(ix)] = lacks.loads[..] { Some(ix) } else { None };
            self.scheduler.wait_for_loads(&mut self.view, id, lacks.loads);
            self.scheduler.hurry_loads_of_a_short_place(&mut self.view, cx, id);
            lone.into_iter().for_each(|ix| self.scheduler.load_neighbours(&mut self.view, cx, id, ix));
        }
    }

    /// Waits for the derived value at the front of the job's needs, starting a job for it if none has.
    pub(super) fn wait_for_first_need(&mut self, cx: &mut Context, id: JobId) {
        let job = &self.scheduler[id];
        let Some(&Edge::Cell(cell)) = job.needs().front() else {
            unreachable!("a blocked run lacks something")
        };
        let (owner, demanded, patron, waiter) = (job.owner(id), job.demanded(), job.patron(), job.waiter(id));
        let is_private = match self.view.cache()[cell].is_index() {
            true => self.host(owner).lacks_own_entries(cell),
            false => self.scheduler.evaluates_privately(&self.view, owner, cell),
        };
        let node = self.view.cache()[cell].node.as_ref().expect("only a node can be out of date");
        let other = if is_private {
            self.scheduler.private_job(&self.view, owner, cell)
        } else if let Some(other) = node.job {
            other
        } else if node.awaits_retry && !demanded {
            let error = EventError::new(EventErrorCode::LoadFailed, "");
            return self.fail_waiters(cx, vec![waiter], &error, self.scheduler.last_job());
        } else {
            let open_runs = self.journal.open().len();
            self.deriver().start_deriving(cell, open_runs)
        };
        self.scheduler.wait_for_job(id, other);
        if demanded {
            self.scheduler.demand(&mut self.view, other, patron);
        }
        self.scheduler.want_for(&self.view, id, other);
        if self.scheduler.closes_a_ring(id, other) {
            self.break_ring(cx, id);
        }
    }

    /// For a job that is taking its step, and has gone over a limit of its owner's attempt.
    pub(super) fn on_exceeded(&mut self, cx: &mut Context, id: JobId, error: EventError) {
        let owner = self.scheduler[id].owner(id);
        if self.scheduler[owner].attempt().evaluated_stale {
            self.scheduler.start_again_and_wait(&mut self.view, id);
        } else {
            if self.scheduler[owner].break_off_run() {
                self.count_cpu_of(cx, owner);
            }
            self.finish(cx, owner, failed(error));
        }
    }

    pub(super) fn on_load_failed(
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
        if matches!((job.task(), want), (Task::Derive(cell), Want::Doc(ix)) if cell == ix) {
            self.scheduler.on_load_settled(cx.now, waiter, 0);
        } else {
            self.fail_waiters(cx, vec![waiter], error, last_job);
        }
    }

    /// Ends the job of a derived value or index, and fails all that wait for it, up to a confined program's value.
    pub(super) fn fail_for_room(&mut self, cx: &mut Context, id: JobId) {
        let Task::Derive(ix) = *self.scheduler[id].task() else {
            unreachable!("no other job stores a value")
        };
        let (program, name) = self.view.names_of(ix);
        let kind = if self.view.cache()[ix].is_index() { "index" } else { "derived value" };
        let confined = if self.graph.lack(cx.now) == Some(Lack::Share) {
            ", which is confined to three quarters of --space-size,"
        } else {
            ""
        };
        let message = format!("the {kind} {name:?} of {program:?}{confined} {NO_ROOM_TO_GROW}");
        self.fail_job(cx, id, &EventError::new(EventErrorCode::LimitExceeded, message));
    }

    fn fail_job(&mut self, cx: &mut Context, job: JobId, error: &EventError) {
        let waiter = self.scheduler[job].waiter(job);
        self.fail_waiters(cx, vec![waiter], error, self.scheduler.last_job());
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
        let lacks_share = self.graph.is_for_lack_of_share(error);
        while let Some(waiter) = waiters.pop() {
            let Some(job) = self.scheduler.claim(waiter) else { continue };
            let (id, owner) = (waiter.job, job.owner(waiter.job));
            let waits_for_stale = self.scheduler[owner].on_stale() == OnStale::Wait;
            let job = &mut self.scheduler[id];
            match *job.task() {
                // What sent it to this load is no longer so.
                _ if job.spoiled() => self.scheduler.wake(id, false),
                Task::Derive(cell) if lacks_share && !self.view.cache()[cell].is_index() => {
                    self.deriver().refuse_value(id, cell, cx.now);
                }
                Task::Derive(cell) => {
                    waiters.append(&mut self.scheduler.remove_job(&mut self.view, id).take_waiters());
                    mark!("a derived value is stuck on a failed load");
                    self.deriver().mark_stuck(cell, cx.now);
                }
                _ if waits_for_stale && matches!(*job.wait(), Wait::Job(_)) => {
                    self.scheduler[owner].evaluate_stale_values_for_good();
                    self.scheduler.wake(id, false);
                }
                Task::Private { cell, .. } if lacks_share && self.view.cache()[cell].is_index() => {
                    waiters.append(&mut self.scheduler.remove_job(&mut self.view, id).take_waiters());
                }
                Task::Private { .. } if lacks_share => self.finish(cx, id, failed(NO_SHARE.clone())),
                // The store may have answered before this event or read was even made.
                _ if owner > last_job => {
                    mark!("a run that joined a failing load tries for itself");
                    self.scheduler.wake(id, false);
                }
                _ => {
                    // The derived value's reads are lost with its job, so the failure rests on everything.
                    if matches!(*job.wait(), Wait::Job(_)) {
                        mark!("a load failure reaches a run through a derived value");
                        let everything =
                            ["", "@"].map(|prefix| Edge::Range(Arc::new(IdRange::under(prefix))));
                        job.attempt_mut().reads.extend(everything);
                    }
                    self.finish(cx, owner, failed(error.clone()));
                }
            }
        }
    }

    fn break_ring(&mut self, cx: &mut Context, id: JobId) {
        mark!("derived values wait for each other in a ring");
        let ring = std::iter::successors(Some(id), |&member| {
            self.scheduler.awaited_by(member).filter(|&next| next != id)
        });
        let ring: Vec<_> = ring.collect();
        // A wait that rests on an outdated read proves nothing.
        if let Some(&outdated) = ring.iter().find(|&&member| self.scheduler[member].spoiled()) {
            return self.scheduler.wake(outdated, true);
        }
        if let Some(&large) = ring
            .iter()
            .find(|&&member| self.graph.outgrows_room(&self.view, &self.scheduler, cx, member, &CYCLE))
        {
            return self.fail_for_room(cx, large);
        }
        let mut jobs: Vec<_> =
            ring.into_iter().map(|member| self.scheduler.remove_job(&mut self.view, member)).collect();
        for job in &mut jobs {
            match *job.task() {
                Task::Private { owner, cell } => {
                    self.scheduler[owner].attempt_mut().remember(cell, CYCLE.clone())
                }
                Task::Derive(cell) => {
                    let awaited = job.needs().front().cloned();
                    let inputs = Vec::from_iter(job.attempt_mut().reads.drain(..).chain(awaited));
                    self.deriver().set_derived(cell, CYCLE.clone(), &inputs, Vec::new());
                }
                Task::Handle(_) | Task::Answer(_) => unreachable!("no derived value waits for these"),
            }
        }
        for mut job in jobs {
            if let Task::Derive(cell) = *job.task() {
                self.deriver().mark_clean(cell);
            }
            self.scheduler.wake_all(job.take_waiters());
        }
    }
}
