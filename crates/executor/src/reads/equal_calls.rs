//! Clients' calls that are under way together, and share a run.
//!
//! A run that ends has read nothing but the present view, which is new enough for every call that has a job.

use std::collections::BTreeSet;

use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::{HashMap, User, mark};

use super::Reads;
use crate::cache::{JobId, Reader};
use crate::scheduler::Scheduler;
use crate::scheduler::job::{Task, Wait};
use crate::scheduler::query::Query;
use crate::view::View;
use crate::watches::standing::LastResult;
use crate::watches::topics::{Question, question_of};

/// Each call gets a copy of what the run read, and all of them so many reads in one step.
const READS_COPIED: usize = 20_000;

#[derive(Default)]
pub struct EqualCalls(HashMap<Question, BTreeSet<(User, JobId)>>);

fn call_of(query: &Query) -> Option<&QueryCall> {
    if let (Selection::Query(call), None) = (&query.selection, query.watch()) { Some(call) } else { None }
}

impl EqualCalls {
    pub fn add(&mut self, id: JobId, task: &Task) {
        if let Task::Answer(query) = task
            && let Some(call) = call_of(query)
        {
            self.0.entry(question_of(call)).or_default().insert((call.user.clone(), id));
        }
    }

    pub fn forget(&mut self, id: JobId, query: &Query) {
        let Some(call) = call_of(query) else { return };
        let question = question_of(call);
        if self.0.get_mut(&question).is_some_and(|it| it.remove(&(call.user.clone(), id)) && it.is_empty()) {
            self.0.remove(&question);
        }
    }
}

impl Reads {
    /// For a job whose run has just ended.
    pub(super) fn share_run(&self, view: &mut View, scheduler: &mut Scheduler, id: JobId) {
        let job = &scheduler[id];
        let Task::Answer(query) = job.task() else { return };
        let Some(call) = call_of(query) else { return };
        let only_for = job.attempt().has_read_user.then_some(&call.user);
        let equal = self.equal_calls.0[&question_of(call)]
            .range((only_for.cloned().unwrap_or_default(), JobId::default())..)
            .take_while(|(user, _)| only_for.is_none_or(|only| only == user));
        let waiting = equal.map(|(_, id)| *id).filter(|id| scheduler[*id].attempt().outcome.is_none());
        let mut result = None;
        for other in Vec::from_iter(waiting.take(READS_COPIED / job.attempt().reads.len().max(1))) {
            mark!("a call takes the result of an equal one");
            scheduler.spoil(view, other);
            let result = result.get_or_insert_with(|| LastResult::of(scheduler[id].attempt(), view.cache()));
            let job = &mut scheduler[other];
            job.adopt_attempt(result.lend(view.cache_mut(), Reader::Job(other)));
            if *job.wait() != Wait::Wave {
                scheduler.wake(other, false);
            }
        }
    }
}
