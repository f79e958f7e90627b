//! Gets jobs and events their grants from the node's budget.
//!
//! Only a run can tell how much it makes. So it runs first, and what it has made is dropped if it gets no grant for that.
//! Its job then holds nothing, waits for a grant of that size, and runs again with it. A job that has stood still for long
//! loses its grant if others wait, so a load that fails holds up only those that need it.

use std::collections::BTreeSet;

use tidewell_model::budget::{Grant, Kind};
use tidewell_model::{Millis, Name, mark};

use super::Scheduler;
use super::grants::{Claimant, NoGrant, UNTIL_GRANTED};
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Waiter;
use crate::view::View;

const LOOKS_EVERY: Millis = 250;

impl Scheduler {
    pub fn take_grant_of(&mut self, id: JobId, kind: Kind) -> Option<Grant> {
        self.grants.used_mut()?.of_jobs.remove(&(id, kind))
    }

    /// Its own, grown, or a new one.
    fn find_grant(
        &mut self,
        view: &View,
        cx: &Context,
        id: JobId,
        kind: Kind,
        bytes: usize,
    ) -> Option<Grant> {
        match self.take_grant_of(id, kind) {
            Some(mut grant) => grant.cover(bytes).then_some(grant),
            None => view.lease().account(cx).take(kind, bytes),
        }
    }

    /// For what the job has made in the step that it is taking. With `is_petty` it needs none.
    pub fn grant_for_output(
        &mut self,
        view: &mut View,
        cx: &Context,
        id: JobId,
        (kind, bytes): (Kind, usize),
        is_petty: bool,
    ) -> Result<Option<Grant>, NoGrant> {
        if is_petty {
            return Ok(None);
        }
        let Some(mut grant) = self.find_grant(view, cx, id, kind, bytes) else {
            self.await_grant(view, cx, id, kind, bytes);
            return Err(NoGrant);
        };
        grant.shrink_to(bytes);
        Ok(Some(grant))
    }

    pub fn keep_grant(&mut self, id: JobId, grant: Option<Grant>) {
        grant.into_iter().for_each(|grant| drop(self.grants.of_jobs.insert((id, grant.kind()), grant)));
    }

    /// False if the job may not keep so much, and now has no grant.
    pub fn may_keep(&mut self, view: &View, cx: &Context, id: JobId, kind: Kind, bytes: usize) -> bool {
        // A job takes about as much itself.
        if bytes <= cx.config.budget.petty_bytes() / 8 {
            return true;
        }
        let grant = self.find_grant(view, cx, id, kind, bytes);
        let is_granted = grant.is_some();
        self.keep_grant(id, grant);
        is_granted
    }

    /// For a job that is taking its step.
    pub fn await_grant(&mut self, view: &mut View, cx: &Context, id: JobId, kind: Kind, bytes: usize) {
        mark!("a job waits for the node's budget");
        self.set_aside(view, id);
        self[id].holding.place = None;
        self.take_grant_of(id, Kind::Loads);
        self.rest(id, UNTIL_GRANTED);
        let waiter = self[id].waiter(id);
        self.grants.line_up(view, cx, kind, bytes, Claimant::Job(waiter));
    }

    /// The same for one that is ready, or waits for something else.
    pub fn interrupt_for_grant(
        &mut self,
        view: &mut View,
        cx: &Context,
        id: JobId,
        kind: Kind,
        bytes: usize,
    ) {
        self.spoil(view, id);
        self.wake(id, false);
        self.leave_line(id);
        self.await_grant(view, cx, id, kind, bytes);
    }

    /// For a load that has come for the job. Its lane's line lets a few read much, but a node has many lanes.
    pub(super) fn seek_grant_for_loads(&mut self, view: &mut View, cx: &Context, id: JobId, read: usize) {
        let waiters = self[id].waiters.clone();
        let behind = self.jobs_behind(waiters);
        let shares_one =
            behind.into_iter().any(|other| self.grants.of_jobs.contains_key(&(other, Kind::Loads)));
        if !shares_one && !self.may_keep(view, cx, id, Kind::Loads, read) {
            self.interrupt_for_grant(view, cx, id, Kind::Loads, 2 * read);
        }
    }

    /// Gives the program's line a grant for its next event, of that size, or has it wait for one.
    pub(super) fn seek_grant_for_event(&mut self, view: &View, cx: &Context, program: &Name, bytes: usize) {
        if let Some(grant) = view.lease().account(cx).take(Kind::Events, bytes) {
            return self.queue.keep_grant(program, grant);
        }
        mark!("an event waits for the node's budget");
        self.queue.await_grant(program);
        self.grants.line_up(view, cx, Kind::Events, bytes, Claimant::Program(program.clone()));
    }

    /// Hands out the grants that have come, and makes the next claims.
    pub fn take_grants(&mut self, view: &View, cx: &Context) {
        for ((kind, class), (claim, mut claimants)) in std::mem::take(&mut self.grants.lines) {
            let Some(grant) = claim.take() else {
                self.grants.lines.insert((kind, class), (claim, claimants));
                continue;
            };
            while claimants
                .pop_front_if(|it| matches!(it, Claimant::Job(it) if self.claim(*it).is_none()))
                .is_some()
            {}
            match claimants.pop_front() {
                Some(Claimant::Job(Waiter { job, .. })) => {
                    self.keep_grant(job, Some(grant));
                    self[job].holding.note_move(cx.now);
                    self.wake(job, false);
                }
                Some(Claimant::Program(program)) => self.queue.on_granted(&program, grant),
                None => {}
            }
            if !claimants.is_empty() {
                self.grants.lines.insert((kind, class), (view.lease().claim(cx, kind, class), claimants));
            }
        }
    }

    pub fn next_look_at_grants(&self) -> Option<Millis> {
        self.grants.used()?.next_look()
    }

    pub fn revoke_idle_grants(&mut self, view: &mut View, cx: &Context) {
        self.grants.next_look = cx.now + LOOKS_EVERY;
        // A derived value that waits for another has made nothing yet, and that one may need its very grant.
        let is_in_the_way = |(id, kind): &(JobId, Kind)| {
            *kind == Kind::Values && self.end_of_waits(*id).is_some_and(|(_, wait)| wait.is_for_a_grant())
        };
        let in_the_way = Vec::from_iter(self.grants.of_jobs.keys().copied().filter(is_in_the_way));
        in_the_way.into_iter().for_each(|(id, kind)| drop(self.take_grant_of(id, kind)));
        let wanted = self.grants.of_jobs.keys().filter(|(_, kind)| cx.config.budget.is_awaited(*kind));
        for id in
            BTreeSet::from_iter(wanted.map(|(id, _)| *id).filter(|id| self[*id].holding.is_overdue(cx.now)))
        {
            mark!("a job that gets nowhere loses its grant");
            self.let_go_as_stalled(view, id, None);
        }
    }
}
