//! Handlers that run long, which must not keep their space's other programs waiting.
//!
//! A handler has the thread to itself for a few slices, so most end before another can spoil them. Then it moves to a line of
//! its own, with the evaluations that it needs. Those in that line take turns, and all else in the space gets as much time as they do together.
//! One that others' writes keep spoiling gets a shield like any job (`committer/turn`), but those writers then get as long without one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tidewell_model::{Millis, mark};

use super::job::{Job, Task};
use super::schedule::{LONG_RUN_SLICES, SLICE};
use crate::cache::JobId;
use crate::space::{Scheduler, Space};

/// Each keeps a sandbox's memory. Any further one starts again when its turn comes.
const AT_ONCE: usize = 16;

#[derive(Default)]
pub struct LongRuns {
    /// The handlers that have proved long, ready or not.
    handlers: BTreeSet<JobId>,
    pub ready: VecDeque<JobId>,
    /// What the first of those has had of its slice.
    used: Duration,
    /// What other jobs get before the next step.
    owed: Duration,
    next_shield_at: Millis,
}

impl LongRuns {
    pub fn is_due(&self) -> bool {
        !self.ready.is_empty() && self.owed.is_zero()
    }

    pub fn charge(&mut self, took: Duration) {
        // A long time in which they were alone is not held against them.
        self.owed = (self.owed + took).min(took.max(SLICE));
        self.used += took;
        if self.used >= SLICE && !self.ready.is_empty() {
            self.used = Duration::ZERO;
            self.ready.rotate_left(1);
        }
    }

    pub fn credit(&mut self, others_took: Duration) {
        self.owed = self.owed.saturating_sub(others_took);
    }

    pub fn forget(&mut self, handler: JobId) {
        self.handlers.remove(&handler);
    }
}

impl Scheduler {
    /// Whether the job is such a handler, or an evaluation over its writes.
    pub fn runs_long(&self, id: JobId) -> bool {
        !self.long.handlers.is_empty() && self.long.handlers.contains(&self[id].owner(id))
    }

    /// The line of a job that is not a watched query's.
    pub(super) fn line_of(&mut self, id: JobId, is_writer: bool) -> &mut VecDeque<JobId> {
        match is_writer {
            true if self.runs_long(id) => &mut self.long.ready,
            true => &mut self.ready_writers,
            false => &mut self.ready_readers,
        }
    }

    /// Those that have lost may have done so to each other, so they start again one at a time, the oldest first.
    pub(super) fn pop_long_run(&mut self) -> Option<JobId> {
        self.long.ready.retain(|id| self.jobs.contains_key(id));
        let must_start =
            |id: JobId| matches!(&self[id], Job { task: Task::Handle(_), spoiled: true, shield: None, .. });
        let has_lost = |id: JobId| self[self[id].owner(id)].losses.count > 0;
        let ready = self.long.ready.iter().copied();
        let mut running = ready.clone().filter(|id| !must_start(*id));
        let (has_room, has_loser) = (running.clone().count() < AT_ONCE, running.any(has_lost));
        let starter =
            ready.clone().filter(|id| has_room && must_start(*id) && !(has_loser && has_lost(*id))).min();
        let at = ready.clone().position(|id| !must_start(id) || Some(id) == starter)?;
        self.long.ready.rotate_left(at);
        self.long.ready.pop_front()
    }

    /// True if the handler would now get a shield, and it is the other writers' time.
    pub(super) fn rests_before_shield(&mut self, id: JobId, now: Millis) -> bool {
        let rests = now < self.long.next_shield_at
            && self.long.handlers.contains(&id)
            && self[id].losses.are_too_many()
            && self[id].shielded_since.is_none();
        if rests {
            mark!("a long handler waits for its shield");
            self.rest(id, self.long.next_shield_at);
        }
        rests
    }

    /// For a handler that is about to end.
    pub fn repay_writers(&mut self, id: JobId, now: Millis) {
        if self.runs_long(id) && self[id].shield.is_some() {
            // It has had about half of the thread, and its waits for loads have bounds of their own.
            let ran_for = 2 * self[id].cpu().as_millis() as Millis;
            self.long.next_shield_at = now + ran_for.min(now - self[id].shielded_since.unwrap_or(now));
        }
    }
}

impl Space {
    /// For a job that is taking its step, and whose handler, if it has one, needs more time.
    pub(super) fn notice_long_run(&mut self, id: JobId) {
        let job = &self.scheduler[id];
        let owner = job.owner(id);
        let evaluations = self.scheduler[owner].attempt.overlay.as_ref().map_or(Duration::ZERO, |it| it.cpu);
        let is_long = job.slices >= LONG_RUN_SLICES || evaluations >= SLICE * LONG_RUN_SLICES as u32;
        if is_long && job.is_writer() && self.scheduler.long.handlers.insert(owner) {
            mark!("a long handler lets others pass");
            let Scheduler { jobs, ready_writers, long, .. } = &mut self.scheduler;
            let is_its = |other: &JobId| jobs.get(other).is_some_and(|job| job.owner(*other) == owner);
            long.ready.extend(ready_writers.iter().copied().filter(is_its));
            ready_writers.retain(|other| !is_its(other));
            if owner == id && self.scheduler.long.ready.len() >= AT_ONCE {
                self.spoil(id);
            }
        }
    }
}
