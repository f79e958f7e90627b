//! While memory is short, a space has places for only a few handlers, since one that waits keeps what it has read.
//!
//! One that needs no load keeps nothing. So without a place an event runs *on trial*. If it would have to wait, it goes back to
//! its line before it has asked for anything, and waits there for a place.
//!
//! A few *short places* are for those whose loads may prove quick. Their loads pass the caps, which slow ones may have filled.
//! Each is free again after a moment, so thousands of events that come together take only the first few.

use tidewell_model::run::Runner;
use tidewell_model::{Millis, Name, mark};

use super::Scheduler;
use super::job::{Task, Wait};
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Priority;
use crate::view::View;

const SHORT_PLACES: usize = 4;
const SHORT_PLACE_LASTS: Millis = 100;
/// In one wait.
const LOADS_OF_A_SHORT_PLACE: usize = 8;

impl Scheduler {
    /// So many of its `own` jobs do not count.
    pub(super) fn has_place_for_a_handler(&self, cx: &Context, own: usize) -> bool {
        cx.may_add_a_job((self.queue.busy - self.set_aside.handlers.len()).saturating_sub(own))
    }

    pub(super) fn put_on_trial(&mut self, id: JobId) {
        if let Task::Handle(event) = &self.jobs.get(id.0).expect("it has just been made").task {
            self.queue.set_on_trial(&event.program, true);
        }
    }

    /// Its program, if it is on trial and there is still no place for it.
    fn on_trial(&self, cx: &Context, id: JobId) -> Option<&Name> {
        let job = self.get(id).filter(|_| !self.has_place_for_a_handler(cx, 1))?;
        let Task::Handle(event) = &job.task else { return None };
        self.queue.is_on_trial(&event.program).then_some(&event.program)
    }

    /// For a job that is about to wait. True if it has ended.
    pub fn fails_its_trial(&mut self, view: &mut View, cx: &Context, id: JobId) -> bool {
        let Some(program) = self.on_trial(cx, id).cloned() else { return false };
        self.short_places.0.retain(|&(job, end)| cx.now < end && self.jobs.get(job.0).is_some());
        if self.short_places.0.len() < SHORT_PLACES {
            self.short_places.0.push((id, cx.now + SHORT_PLACE_LASTS));
            self.queue.set_on_trial(&program, false);
            return false;
        }
        mark!("an event that needs a load waits for a place");
        let job = self.remove_job(view, id);
        let Task::Handle(event) = job.task else { unreachable!("only a handler is on trial") };
        self.queue.turn_back(event, cx.now);
        self.wake_all(job.waiters);
        true
    }

    /// For a job that has begun to wait for loads.
    pub fn hurry_loads_of_a_short_place(&self, view: &mut View, cx: &Context, id: JobId) {
        if self.short_places.0.iter().any(|&(job, end)| job == id && cx.now < end)
            && let Wait::Loads { wants, .. } = &self[id].wait
            && wants.len() <= LOADS_OF_A_SHORT_PLACE
        {
            view.promote(wants, Priority::Space);
        }
    }

    /// As [`Self::fails_its_trial`], for one that is about to run.
    pub fn fails_for_its_code(
        &mut self,
        view: &mut View,
        cx: &mut Context,
        runner: &impl Runner,
        id: JobId,
    ) -> bool {
        let code =
            self.on_trial(cx, id).and_then(|program| view.program(program)).map(|program| program.code);
        code.is_some_and(|hash| cx.code(runner, &hash).is_none()) && self.fails_its_trial(view, cx, id)
    }
}
