//! The line of watched queries. Thousands may be due after one write, so they stand apart from all other jobs.
//!
//! They get a quarter of the time while other jobs are ready, and also while writes are under way, whose loads and waves
//! would each wait for a busy thread. That quarter goes first to the ends of closings (`schedule`). The one that has been due
//! the longest goes first, and keeps that place until it has a result to show. No writer gives way to them.
//! So that each gets through in the end, one at a time that has tried in vain is *favoured*: it counts as any client's call.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_model::{Millis, mark};

use super::Scheduler;
use super::job::LOSSES_ALLOWED;
use super::slice::SLICE;
use crate::cache::{Edge, JobId, Status};
use crate::rare::has_a_blank;
use crate::view::View;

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

has_a_blank!(Reruns);

impl Reruns {
    /// A long time in which they were alone is not held against them.
    pub fn charge(&mut self, took: Duration, now: Millis) {
        let (now, worth) = (Duration::from_millis(now), (1 + OTHERS_PER_RERUN) * took);
        self.used_until = (self.used_until.max(now) + worth).min(now + worth.max(2 * ADVANCE));
        self.owed = (self.owed + OTHERS_PER_RERUN * took).min(OTHERS_PER_RERUN * took.max(SLICE));
    }

    pub(super) fn credit(&mut self, others_took: Duration) {
        self.owed = self.owed.saturating_sub(others_took);
    }
}

impl Scheduler {
    pub fn next_rerun_at(&self) -> Option<Millis> {
        (self.ready_reruns() > 0)
            .then(|| self.reruns.used_until.saturating_sub(ADVANCE).as_millis() as Millis + 1)
    }

    pub fn ready_reruns(&self) -> usize {
        self.reruns.used().map_or(0, |reruns| reruns.line.len())
    }

    /// False if the job is not in their line.
    pub fn leave_reruns(&mut self, id: JobId) -> bool {
        self[id].rerun_due().is_some_and(|due| self.reruns.line.remove(&(due, id)))
    }

    pub fn notice_end_of_favour(&mut self, now: Millis) {
        let has_ended = |id: &JobId| self.jobs.get(id.0).is_none_or(|job| job.rerun_due().is_some());
        if let Some((_, since)) =
            self.reruns.used_mut().and_then(|it| it.favoured.take_if(|(id, _)| has_ended(id)))
        {
            self.reruns.next_favour_at = now + LONGEST_PAUSE.min(PAUSES_PER_FAVOUR * (now - since));
        }
    }

    pub fn reruns_owe_nothing(&self) -> bool {
        self.reruns.owed.is_zero()
    }

    /// While writes are under way.
    pub fn reruns_have_time(&self, now: Millis, ends_closing: bool) -> bool {
        self.reruns.used_until < Duration::from_millis(now) + if ends_closing { 2 * ADVANCE } else { ADVANCE }
    }

    pub fn preempted_rerun(&self) -> Option<JobId> {
        self.preempted.iter().copied().find(|id| self[*id].rerun_due().is_some())
    }

    /// Long runs must keep neither short ones waiting, nor one another, whose memory they may need.
    pub fn pop_rerun(&mut self, view: &mut View, now: Millis, must_go_on: Option<JobId>) -> Option<JobId> {
        let (_, oldest) = *self.reruns.line.first()?;
        self.reruns.picks += 1;
        let other = match self.reruns.picks % 4 {
            0 => self.preempted_rerun(),
            2 => self.reruns.line.iter().map(|(_, id)| *id).find(|id| self[*id].slices == 0),
            _ => None,
        };
        let id = must_go_on.or(other).unwrap_or(oldest);
        self.leave_reruns(id);
        self.pace.is_rerunning = true;
        self.favour_if_overdue(view, id, now);
        Some(id)
    }

    fn favour_if_overdue(&mut self, view: &mut View, id: JobId, now: Millis) {
        let is_free = self.reruns.favoured.is_none() && now >= self.reruns.next_favour_at;
        let has_doubts = self.doubts(view, id).next().is_some();
        let job = &mut self[id];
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
            self.spoil(view, id);
        }
        self.reruns.favoured = Some((id, now));
    }

    /// The values and indexes that the job has read, and that are out of date. Any other job is spoiled by that.
    pub fn doubts(&self, view: &View, id: JobId) -> impl Iterator<Item = &Edge> {
        let job = &self[id];
        let reads = if job.rerun_due().is_some() { &job.attempt.reads[..] } else { &[] };
        reads.iter().filter(|edge| matches!(edge, Edge::Cell(ix) if view.status_of(*ix) != Status::Clean))
    }

    /// Whether the job's result is not known to be that of the present view.
    pub fn is_unsure(&self, view: &View, id: JobId) -> bool {
        self[id].spoiled || self.doubts(view, id).next().is_some()
    }
}
