//! Handlers that run long, which must not keep their space's other programs waiting.
//!
//! A handler has the thread to itself for a few slices, so most end before another can spoil them. Then it moves to a line of
//! its own, with the evaluations that it needs. Those in that line take turns, and all else in the space gets as much time as they do together.
//! One that others' writes keep spoiling gets a shield like any job (`contention`), but those writers then get as long without one.
//! If it ends at a limit, they have waited in vain, and its program goes without shields for much longer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tidewell_model::event::Outcome;
use tidewell_model::{EventErrorCode, Millis, Name, mark};

use super::Scheduler;
use super::job::{Job, Task};
use super::slice::{LONG_RUN_SLICES, SLICE};
use crate::cache::JobId;
use crate::rare::has_a_blank;
use crate::view::View;

/// Each keeps a sandbox's memory. Any further one starts again when its turn comes.
const AT_ONCE: usize = 16;
/// One that may not have a shield yet tries again without, since the writes may have ended.
const LONGEST_REST: Millis = 1_000;
/// How many times as long as it has held writers in vain a program has no shield: the first time, and from then on.
const FIRST_PENALTY: Millis = 16;
pub const MOST_PENALTY: Millis = 128;

pub fn has_met_a_limit(outcome: &Outcome) -> bool {
    outcome.as_ref().is_err_and(|error| error.code == EventErrorCode::LimitExceeded)
}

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
    /// Until when each has no shield, of the programs whose last shielded run has met a limit.
    penalties: BTreeMap<Name, Millis>,
}

has_a_blank!(LongRuns);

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

    pub(super) fn credit(&mut self, others_took: Duration) {
        self.owed = self.owed.saturating_sub(others_took);
    }

    pub fn forget(&mut self, handler: JobId) {
        self.handlers.remove(&handler);
    }
}

impl Scheduler {
    /// Whether the job is such a handler, or an evaluation over its writes.
    pub fn runs_long(&self, id: JobId) -> bool {
        self.long.used().is_some_and(|long| long.handlers.contains(&self[id].owner(id)))
    }

    /// The line of a job that is not a watched query's.
    pub(super) fn line_of(&mut self, id: JobId, is_writer: bool) -> &mut VecDeque<JobId> {
        match is_writer {
            true if self.runs_long(id) => &mut self.long.ready,
            true => &mut self.ready_writers,
            false => &mut self.ready_readers,
        }
    }

    fn awaits_place(&self, id: JobId) -> bool {
        self.get(id).is_some_and(|job| job.slices > 0 && job.paused.is_none())
    }

    /// Of the long runs that need a place to start, only the oldest handler's may take one.
    pub fn next_for_place(&self) -> Option<JobId> {
        self.long
            .used()?
            .ready
            .iter()
            .copied()
            .filter(|&id| self.awaits_place(id))
            .min_by_key(|&id| self[id].owner(id))
    }

    /// Those that have lost may have done so to each other, so they start again one at a time, the oldest first.
    pub(super) fn pop_long_run(&mut self) -> Option<JobId> {
        self.long.ready.retain(|id| self.jobs.get(id.0).is_some());
        let must_start =
            |id: JobId| matches!(&self[id], Job { task: Task::Handle(_), spoiled: true, shield: None, .. });
        let has_lost = |id: JobId| self[self[id].owner(id)].losses.count > 0;
        let ready = self.long.ready.iter().copied();
        let mut running = ready.clone().filter(|id| !must_start(*id));
        let (is_below_cap, has_loser) = (running.clone().count() < AT_ONCE, running.any(has_lost));
        let starter =
            ready.clone().filter(|id| is_below_cap && must_start(*id) && !(has_loser && has_lost(*id))).min();
        let firsts = [starter, self.next_for_place()];
        let at = ready
            .clone()
            .position(|id| !must_start(id) && !self.awaits_place(id) || firsts.contains(&Some(id)))?;
        self.long.ready.rotate_left(at);
        self.long.ready.pop_front()
    }

    /// True if the handler would now get a shield, and it is the other writers' time.
    pub fn rests_before_shield(&mut self, id: JobId, now: Millis) -> bool {
        let job = &self[id];
        let Task::Handle(event) = &job.task else { return false };
        if !job.losses.are_too_many() || job.shielded_since.is_some() || !(job.is_long || self.runs_long(id))
        {
            return false;
        }
        let penalty = self.long.penalties.get(&event.program).copied().unwrap_or(0);
        if now < penalty {
            mark!("a program that has held writers in vain gets no shield");
            self[id].losses = Default::default();
            self.rest(id, penalty.min(now + LONGEST_REST));
        } else if now < self.long.next_shield_at && self.runs_long(id) {
            mark!("a long handler waits for its shield");
            self.rest(id, self.long.next_shield_at);
        } else {
            return false;
        }
        true
    }

    /// For a handler that is about to end.
    pub fn repay_writers(&mut self, id: JobId, outcome: &Outcome, now: Millis) {
        if !self.runs_long(id) {
            return;
        }
        let job = self.jobs.get(id.0).expect("the job has not ended");
        let (Task::Handle(event), Some(since)) = (&job.task, job.shield.and(job.shielded_since)) else {
            return;
        };
        // It has had about half of the thread, and its waits for loads have bounds of their own.
        let held_for = (now - since).min(2 * job.cpu().as_millis() as Millis);
        self.long.next_shield_at = now + held_for;
        let last = self.long.penalties.remove(&event.program);
        if has_met_a_limit(outcome) {
            let factor = if last.is_some() { MOST_PENALTY } else { FIRST_PENALTY };
            self.long.penalties.insert(event.program.clone(), now + factor * held_for);
        }
    }

    /// For a program that has been deployed or removed.
    pub fn pardon(&mut self, program: &Name) {
        self.long.if_used(|long| _ = long.penalties.remove(program));
    }

    /// For a job that is taking its step, and whose handler, if it has one, needs more time.
    pub fn notice_long_run(&mut self, view: &mut View, id: JobId) {
        let job = &self[id];
        let owner = job.owner(id);
        let evaluations = self[owner].attempt.overlay.as_ref().map_or(Duration::ZERO, |it| it.cpu);
        let is_long = job.slices >= LONG_RUN_SLICES || evaluations >= SLICE * LONG_RUN_SLICES as u32;
        if is_long && job.is_writer() && self.long.handlers.insert(owner) {
            mark!("a long handler lets others pass");
            let Scheduler { jobs, ready_writers, long, .. } = self;
            let is_its = |other: &JobId| jobs.get(other.0).is_some_and(|job| job.owner(*other) == owner);
            long.ready.extend(ready_writers.iter().copied().filter(is_its));
            ready_writers.retain(|other| !is_its(other));
            if owner == id && self.long.ready.len() >= AT_ONCE {
                self.spoil(view, id);
            }
        }
    }
}
