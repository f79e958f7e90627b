//! Gets jobs and events their grants from the node's budget.
//!
//! Only a run can tell how much it makes. So it runs first, and what it has made is dropped if it gets no grant for that.
//! Its job then holds nothing, waits for a grant of that size, and runs again with it. A job that has stood still for long
//! loses its grant if others wait, so a load that fails holds up only those that need it.

use tidewell_model::budget::{Grant, Kind};
use tidewell_model::{Millis, Name, mark};

use super::Scheduler;
use super::grants::{Claimant, NoGrant, UNTIL_GRANTED};
use super::job::Task;
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Waiter;
use crate::view::View;

const LOOKS_EVERY: Millis = 250;

impl Scheduler {
    pub fn take_grant_of(&mut self, id: JobId) -> Option<Grant> {
        self.grants.used_mut()?.take_of(id)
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
        match self.take_grant_of(id).filter(|grant| grant.kind() == kind) {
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
        grant.into_iter().for_each(|grant| drop(self.grants.of_jobs.insert(id, grant)));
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
        self.rest(id, UNTIL_GRANTED);
        let waiter = self[id].waiter(id);
        self.grants.line_up(view, cx, kind, bytes, Claimant::Job(waiter));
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
        let is_in_the_way = |id: &JobId| {
            matches!(self[*id].task, Task::Derive(_))
                && self.end_of_waits(*id).is_some_and(|(_, wait)| wait.is_for_a_grant())
        };
        let in_the_way = Vec::from_iter(self.grants.of_jobs.keys().copied().filter(is_in_the_way));
        in_the_way.into_iter().for_each(|id| drop(self.grants.take_of(id)));
        let wanted =
            self.grants.of_jobs.iter().filter(|(_, grant)| cx.config.budget.is_awaited(grant.kind()));
        for id in Vec::from_iter(wanted.map(|(id, _)| *id).filter(|id| self[*id].holding.is_overdue(cx.now)))
        {
            mark!("a job that gets nowhere loses its grant");
            self.let_go_as_stalled(view, id, None);
        }
    }
}
