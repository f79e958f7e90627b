//! Derived values that cost too much to commit with their inputs.
//!
//! One that has had a long run rests for several times as long before it runs again, unless something reads it.
//! So the writers of its inputs, who give way to it in the end, keep most of their time.
//!
//! Writers give way only to a value that is *wanted*: one that something reads, that a trigger follows, or that such a value
//! waits for. Any other rests when it keeps losing, and tries again.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tidewell_model::request::Selection;
use tidewell_model::{Millis, mark};

use super::Scheduler;
use super::job::{Job, Task, Wait};
use super::slice::{LONG_RUN_SLICES, SLICE};
use crate::cache::JobId;
use crate::view::View;
use crate::view::triggers::WantedBy;

const RESTS_PER_RUN: u64 = 4;
/// Bounds the rest of a value that is not wanted.
const REST_AFTER_LOSSES: RangeInclusive<Millis> = 20..=5_000;

/// The jobs that are in [`Wait::Rest`], by when it ends.
#[derive(Default)]
pub struct Resting(BTreeSet<(Millis, JobId)>);

impl Resting {
    pub fn forget(&mut self, id: JobId, wait: &Wait) {
        if let Wait::Rest(until) = wait {
            self.0.remove(&(*until, id));
        }
    }
}

impl Scheduler {
    pub fn next_rest_ends_at(&self) -> Option<Millis> {
        self.resting.0.first().map(|(until, _)| *until)
    }

    /// True if the job is not to begin yet.
    pub fn rests_if_costly(&mut self, view: &mut View, id: JobId, now: Millis) -> bool {
        let job = &mut self[id];
        let Task::Derive(cell) = job.task else { return false };
        let until = if job.demanded {
            0
        } else if job.wanted_by == WantedBy::Nobody
            && job.losses.are_too_many()
            && let Some(since) = job.trying_since.take()
        {
            now + (RESTS_PER_RUN * (now - since)).clamp(*REST_AFTER_LOSSES.start(), *REST_AFTER_LOSSES.end())
        } else {
            view.node(cell).rests_until
        };
        if until > now {
            mark!("a costly derived value rests");
            self.rest(id, until);
        } else {
            self[id].trying_since.get_or_insert(now);
        }
        until > now
    }

    pub fn rest(&mut self, id: JobId, until: Millis) {
        let before = std::mem::replace(&mut self[id].wait, Wait::Rest(until));
        self.resting.forget(id, &before);
        self.resting.0.insert((until, id));
    }

    /// For a job that has begun to wait for the `other`.
    pub fn want_for(&mut self, view: &View, id: JobId, other: JobId) {
        let job = &self[self[id].owner(id)];
        let by = match &job.task {
            Task::Handle(event) => view.wanted_as(&event.program),
            Task::Answer(query) if let Selection::Query(call) = &query.selection => {
                view.wanted_as(&call.program)
            }
            _ => job.wanted_by,
        };
        self.want(view, other, by);
    }

    /// Makes a job wanted, with all that it waits for. An index may be any way behind, so its readers have no say.
    fn want(&mut self, view: &View, id: JobId, by: WantedBy) {
        let mut next = Some(id);
        while let Some(id) = next.filter(|id| self.get(*id).is_some_and(|job| job.wanted_by < by))
            && self.index_of(view, id).is_none()
        {
            self[id].wanted_by = by;
            next = self.awaited_by(id);
            if matches!(self[id].wait, Wait::Rest(_)) {
                self.wake(id, false);
            }
        }
    }

    /// For a deploy, which may have added triggers, or begun or ended a confinement.
    pub fn want_anew(&mut self, view: &View) {
        for id in self.jobs_where(|job| matches!(job.task, Task::Derive(_))) {
            let Task::Derive(node) = self[id].task else { continue };
            match view.cache()[node].is_index() {
                true => self[id].wanted_by = view.who_wants(node),
                false => self.want(view, id, view.who_wants(node)),
            }
        }
    }

    pub fn end_rests(&mut self, now: Millis) {
        while let Some(&(_, id)) = self.resting.0.first().filter(|(until, _)| *until <= now) {
            self.wake(id, false);
        }
    }
}

/// Until when the value that the job has made runs only for a reader.
pub fn rest_after(job: &Job, now: Millis) -> Millis {
    let slices = if job.slices >= LONG_RUN_SLICES { job.slices } else { 0 };
    now + RESTS_PER_RUN * slices * SLICE.as_millis() as Millis
}
