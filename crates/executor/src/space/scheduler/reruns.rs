//! The line of watched queries. Thousands may be due after one write, so they stand apart from all other jobs.
//!
//! They get a quarter of the time while other jobs are ready, and also while writes are under way, whose loads and waves
//! would each wait for a busy thread. That quarter goes first to the ends of closings (`schedule`). The one that has been due
//! the longest goes first, and keeps that place until it has a result to show. No writer gives way to them.
//! So that each gets through in the end, one at a time that has tried in vain is *favoured*: it counts as any client's call.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_model::{Millis, mark};

use super::schedule::SLICE;
use crate::cache::JobId;
use crate::space::committer::turn::LOSSES_ALLOWED;
use crate::space::{Scheduler, Space};

/// Other jobs get so many times as long.
pub const OTHERS_PER_RERUN: u32 = 3;
/// While writes are under way, they may use their share of so much time in advance, or twice that as a closing ends.
const ADVANCE: Duration = Duration::from_millis(8);
/// A call is favoured once it has been due for this long, and has had more steps than this.
const OVERDUE: Millis = 250;
const STEPS_IN_VAIN: u32 = 3;
/// After a favour there is none for so many times as long as it lasted, up to a bound.
const PAUSES_PER_FAVOUR: Millis = 4;
const LONGEST_PAUSE: Millis = 4_000;

#[derive(Default)]
pub struct Reruns {
    /// Those that are ready, by when they became due.
    pub line: BTreeSet<(Millis, JobId)>,
    /// What other jobs get before the next.
    owed: Duration,
    /// The time until which they have used their share.
    used_until: Duration,
    picks: u64,
    /// And since when.
    favoured: Option<(JobId, Millis)>,
    next_favour_at: Millis,
}

impl Reruns {
    pub fn owe_nothing(&self) -> bool {
        self.owed.is_zero()
    }

    /// A long time in which they were alone is not held against them.
    pub fn charge(&mut self, took: Duration, now: Millis) {
        let (now, worth) = (Duration::from_millis(now), (1 + OTHERS_PER_RERUN) * took);
        self.used_until = (self.used_until.max(now) + worth).min(now + worth.max(2 * ADVANCE));
        self.owed = (self.owed + OTHERS_PER_RERUN * took).min(OTHERS_PER_RERUN * took.max(SLICE));
    }

    pub fn credit(&mut self, others_took: Duration) {
        self.owed = self.owed.saturating_sub(others_took);
    }
}

impl Scheduler {
    pub fn next_rerun_at(&self) -> Option<Millis> {
        (!self.reruns.line.is_empty())
            .then(|| self.reruns.used_until.saturating_sub(ADVANCE).as_millis() as Millis + 1)
    }

    pub fn ready_reruns(&self) -> usize {
        self.reruns.line.len()
    }

    /// False if the job is not in their line.
    pub fn leave_reruns(&mut self, id: JobId) -> bool {
        self[id].rerun_due().is_some_and(|due| self.reruns.line.remove(&(due, id)))
    }

    pub(super) fn notice_end_of_favour(&mut self, now: Millis) {
        let has_ended = |id: &JobId| self.jobs.get(id).is_none_or(|job| job.rerun_due().is_some());
        if let Some((_, since)) = self.reruns.favoured.take_if(|(id, _)| has_ended(id)) {
            self.reruns.next_favour_at = now + LONGEST_PAUSE.min(PAUSES_PER_FAVOUR * (now - since));
        }
    }
}

impl Space {
    pub(super) fn may_rerun(&self, now: Millis, ends_closing: bool) -> bool {
        let has_writers = self.scheduler.queue.busy > 0 || !self.committer.journal().is_empty();
        let advance = if ends_closing { 2 * ADVANCE } else { ADVANCE };
        !self.scheduler.reruns.line.is_empty()
            && (ends_closing || !self.reruns_await_closing() || self.rerun_that_must_go_on().is_some())
            && (!has_writers || self.scheduler.reruns.used_until < Duration::from_millis(now) + advance)
    }

    /// They would only wait for the indexes and values that the open wave's runs have put out of date.
    fn reruns_await_closing(&self) -> bool {
        !self.committer.journal().open.is_empty() && self.graph.has_outdated()
    }

    fn preempted_rerun(&self) -> Option<JobId> {
        self.scheduler.preempted.iter().copied().find(|id| self.scheduler[*id].rerun_due().is_some())
    }

    /// An outage can put the closing off for long, while other spaces need the memory of its run.
    fn rerun_that_must_go_on(&self) -> Option<JobId> {
        let is_put_off = self.committer.waves().in_flight() || !self.turn_allows_wave(true);
        (is_put_off && self.reruns_await_closing()).then(|| self.preempted_rerun()).flatten()
    }

    /// Long runs must keep neither short ones waiting, nor one another, whose memory they may need.
    pub(super) fn pop_rerun(&mut self, now: Millis) -> Option<JobId> {
        let (_, oldest) = *self.scheduler.reruns.line.first()?;
        self.scheduler.reruns.picks += 1;
        let other = match self.scheduler.reruns.picks % 4 {
            0 => self.preempted_rerun(),
            2 => self
                .scheduler
                .reruns
                .line
                .iter()
                .map(|(_, id)| *id)
                .find(|id| self.scheduler[*id].slices == 0),
            _ => None,
        };
        let id = self.rerun_that_must_go_on().or(other).unwrap_or(oldest);
        self.scheduler.leave_reruns(id);
        self.favour_if_overdue(id, now);
        Some(id)
    }

    fn favour_if_overdue(&mut self, id: JobId, now: Millis) {
        let is_free = self.scheduler.reruns.favoured.is_none() && now >= self.scheduler.reruns.next_favour_at;
        let has_doubts = self.doubts(id).next().is_some();
        let job = &mut self.scheduler[id];
        let watch = job.watch_mut().expect("only watched queries are in this line");
        watch.steps += 1;
        if !is_free || watch.steps <= STEPS_IN_VAIN || now < watch.began_at + OVERDUE {
            return;
        }
        mark!("a watched query that does not get through is favoured");
        watch.is_favoured = true;
        job.losses.count = job.losses.count.min(LOSSES_ALLOWED);
        // A client's call would have been spoiled by them.
        if has_doubts {
            self.spoil(id);
        }
        self.scheduler.reruns.favoured = Some((id, now));
    }
}
