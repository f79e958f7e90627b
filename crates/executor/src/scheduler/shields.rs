//! Jobs that lose their work to others' writes, and the shields that they get for it. `contention` says who gets one, and for how long.

use tidewell_model::hops::Hops;
use tidewell_model::{Millis, mark};

use super::Scheduler;
use super::job::{LOSSES_ALLOWED, LOSSES_OF_A_WHOLE_CALL, Losses, Task, Wait};
use crate::cache::JobId;
use crate::cache::downstream::downstream;
use crate::view::View;

pub const MAX_SHIELD: Millis = 10_000;

/// Who changed the view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Client,
    Run { hops: Hops },
}

impl Scheduler {
    /// Those whose shields last longest come first.
    pub fn shielded(&self) -> impl Iterator<Item = JobId> {
        self.shields.iter().rev().map(|(_, id)| *id)
    }

    /// The shield that ends first, and when.
    pub fn first_shield(&self) -> Option<(Millis, JobId)> {
        self.shields.first().copied()
    }

    /// Something that a job read has changed.
    pub fn lose(&mut self, view: &mut View, id: JobId, cause: Cause) {
        if self.get(id).is_none_or(|job| job.spoiled) {
            return;
        }
        let earlier = self.handler_behind(view, id).map_or(0, |handler| self[handler].losses.count);
        let job = &mut self[id];
        // A query that only waits for a wave is evaluated again before each, whatever handlers do.
        if cause == Cause::Client || job.wait != Wait::Wave {
            job.losses.count = job.losses.count.max(earlier) + 1;
            job.losses.to_clients |= cause == Cause::Client;
        }
        if job.losses.count >= LOSSES_ALLOWED && self.waits_for_scan(id) {
            self[id].losses = Losses::default();
            self.lift_shield(id);
        }
        self.count_withdrawn(1);
        self.spoil(view, id);
        // It has lost as its turn began. A read has no time to wait for a load that it may not need.
        let job = &self[id];
        if self.favourite == Some(id)
            && job.losses.count > LOSSES_OF_A_WHOLE_CALL
            && matches!(job.wait, Wait::Loads { .. })
        {
            self.wake(id, false);
        }
    }

    pub fn shield(&mut self, id: JobId, until: Millis) {
        self.unshield(id);
        self[id].shield = Some(until);
        self[id].progress = self.progress_of(id);
        self.shields.insert((until, id));
    }

    pub(super) fn unshield(&mut self, id: JobId) {
        if let Some(until) = self[id].shield.take() {
            self.shields.remove(&(until, id));
        }
    }

    /// Also lets the handlers go on that were put off for the job.
    pub fn lift_shield(&mut self, id: JobId) {
        self.unshield(id);
        let waiters = self[id].waiters.clone();
        let was_put_off = |job: JobId| self.get(job).is_some_and(|job| job.spoiled && job.is_writer());
        let put_off = waiters.into_iter().filter(|waiter| was_put_off(waiter.job)).collect();
        self.wake_all(put_off);
    }

    /// Puts a finished handler off if its writes would spoil a shielded job. Of two shielded handlers,
    /// the earlier event wins. It gives way to no reader that began after it, since there is no end of those.
    /// A job that is put off has read nothing, so none can wait for it in turn.
    pub fn yields_to_starved(&mut self, view: &mut View, id: JobId) -> bool {
        if self.shields.is_empty() {
            return false;
        }
        let rank = |id: JobId| {
            let job = &self[id];
            let seq = if let Task::Handle(event) = &job.task { event.seq } else { 0 };
            (job.shield.is_none(), seq, id)
        };
        let mut first = id;
        downstream(view.cache(), self[id].attempt.writes.keys(), |reader| {
            let Some(job) = self.get(reader) else { return };
            let goes_first = job.shield.is_some() && (job.is_writer() || reader < id);
            if goes_first && rank(reader) < rank(first) && !self.waits_for_scan(reader) {
                first = reader;
            }
        });
        if first != id {
            self.spoil(view, id);
            mark!("a handler is put off for a starved job");
            self.wait_for_job(id, first);
        }
        first != id
    }

    pub fn shield_until_cut(&mut self, id: JobId, now: Millis) {
        self.shield(id, now + MAX_SHIELD);
    }
}
