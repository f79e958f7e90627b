//! Bounds what unfinished jobs keep from eviction.
//!
//! While the thread is short of memory, a job that gets nowhere is *set aside*: it lets go of all that it has read, is not
//! counted among the few that a space may then have, and starts again when its wait ends. Each time it is given twice as long
//! first, so it ends however slow its loads are. Once memory has run out, jobs read by turns (`readers`), and are set aside
//! until theirs has come. A job shares its turn with those that it waits for, which may be behind it in line.

use std::collections::BTreeSet;

use tidewell_model::{Millis, mark};

use super::Scheduler;
use super::job::{Job, Task, Wait};
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::{Waiter, Want};
use crate::memory_line::SMALL_READS;
use crate::size::KIB;
use crate::view::View;

/// A job that has read no more keeps it, as it takes about as much itself.
const NOT_WORTH_A_RERUN: usize = KIB;
const LOOKS_EVERY: Millis = 100;
/// A job that waits for its turn to read looks again after this long for each that is ahead of it, up to a bound.
const WAIT_PER_PLACE: Millis = 10;
const LONGEST_WAIT: Millis = 1_000;

#[derive(Default)]
pub struct SetAside {
    pub handlers: BTreeSet<JobId>,
    next_look: Millis,
}

impl Scheduler {
    /// A job also has the turns of those that wait for it, if they are large enough.
    fn readers_ahead_of(&mut self, cx: &mut Context, id: JobId) -> u64 {
        let Job { holding, waiters, .. } = &self[id];
        let Some(place) = holding.place.as_ref().filter(|_| cx.is_out_of_memory()) else { return 0 };
        let own = cx.memory_line.ahead_of(place);
        if own == 0 {
            return 0;
        }
        let behind = self.jobs_behind(waiters.to_vec());
        let place_of = |id: &JobId| self[*id].holding.place.as_ref();
        let covering =
            behind.iter().filter_map(place_of).filter(|it| place_of(&id).is_some_and(|own| it.covers(own)));
        covering.map(|it| cx.memory_line.ahead_of(it)).fold(own, u64::min)
    }

    /// Gives the job that the load counts for and what that has read, if it needs a grant to go on.
    pub(super) fn charge_for_load(
        &mut self,
        view: &mut View,
        cx: &mut Context,
        waiter: Waiter,
        bytes: usize,
    ) -> Option<(JobId, usize)> {
        let owner = self.claim(waiter)?.owner(waiter.job);
        let job = &mut self[owner];
        job.holding.loaded_bytes += bytes;
        job.holding.waited += cx.now.saturating_sub(job.holding.moved_at);
        let read = job.holding.loaded_bytes.max(job.attempt.value_bytes);
        if read <= NOT_WORTH_A_RERUN || !cx.is_out_of_memory() {
            return None;
        }
        let is_value = matches!(job.task, Task::Derive(_));
        job.holding.place =
            Some(cx.memory_line.place(job.holding.place.take(), read, job.holding.waited, is_value));
        if self.readers_ahead_of(cx, owner) > 0 {
            mark!("a run that reads much waits for its turn");
            self.set_aside(view, owner);
            self.wake(owner, false);
            return None;
        }
        (read > SMALL_READS).then_some((owner, read))
    }

    /// True if the job is not to begin again yet.
    pub fn rests_for_memory(&mut self, view: &mut View, cx: &mut Context, id: JobId) -> bool {
        let ahead = self.readers_ahead_of(cx, id);
        if ahead > 0 {
            self.set_aside(view, id);
            self.rest(id, cx.now + LONGEST_WAIT.min(ahead * WAIT_PER_PLACE));
        }
        ahead > 0
    }

    pub fn set_aside_stalled_jobs(&mut self, view: &mut View, cx: &Context) {
        if !cx.is_short_of_memory() || cx.now < self.set_aside.next_look {
            return;
        }
        self.set_aside.next_look = cx.now + LOOKS_EVERY;
        let stalled = self.jobs_where(|job| {
            let may_stall = match job.wait {
                Wait::Loads { .. } | Wait::Job(_) => !matches!(job.task, Task::Private { .. }),
                // It must not keep the line of readers waiting for as long as its space stands still.
                Wait::Nothing | Wait::Wave => job.holding.place.is_some(),
                Wait::Rest(_) => false,
            };
            may_stall && !job.holding.is_stalled && job.holding.is_overdue(cx.now)
        });
        for id in stalled {
            self.set_aside_as_stalled(view, id, None);
        }
    }

    /// Those who wait through an outage need not be given time first.
    pub fn set_aside_waiters(&mut self, view: &mut View, cx: &Context, failed: &Want) {
        if !cx.is_short_of_memory() {
            return;
        }
        let waiters = view.loader().waiters(failed).to_vec();
        for id in self.jobs_behind(waiters) {
            if self.get(id).is_some_and(|job| job.owner(id) == id && job.holding.times_stalled == 0) {
                self.set_aside_as_stalled(view, id, Some(failed));
            }
        }
    }

    fn set_aside_as_stalled(&mut self, view: &mut View, id: JobId, failed: Option<&Want>) {
        let Job { attempt, holding, held_cells, held_spans, config, .. } = &mut self[id];
        let read = attempt.value_bytes + attempt.id_bytes + holding.loaded_bytes;
        let holds_more = !held_cells.is_empty()
            || held_spans.iter().next().is_some()
            || holding.place.is_some()
            || config.is_some();
        if read <= NOT_WORTH_A_RERUN && !holds_more {
            holding.is_stalled = true;
            return self.stop_counting(id);
        }
        mark!("a job that gets nowhere lets go of its reads");
        self.let_go_as_stalled(view, id, failed);
    }

    pub(super) fn let_go_as_stalled(&mut self, view: &mut View, id: JobId, failed: Option<&Want>) {
        self.grants.if_used(|grants| grants.drop_all_of(id));
        self[id].scouted_run = None;
        let wants = if let Wait::Loads { wants, .. } = &self[id].wait { &wants[..] } else { &[] };
        // A load that nobody holds is called off, and with the last of them its wait would end.
        let awaited = failed.filter(|want| wants.contains(want));
        let awaited = awaited.or_else(|| wants.iter().find(|want| view.loader().is_pending(want))).cloned();
        self.set_aside(view, id);
        let holding = &mut self[id].holding;
        (holding.place, holding.is_stalled) = (None, true);
        holding.times_stalled += 1;
        if let Some(Want::Doc(ix)) = awaited {
            self.hold(view, id, ix);
        }
    }

    /// It keeps its place among the readers.
    pub fn set_aside(&mut self, view: &mut View, id: JobId) {
        let place = self[id].holding.place.take();
        self.let_go_of_reads(view, id);
        self.lift_shield(id);
        let job = &mut self[id];
        (job.code, job.config, job.holding.place) = (None, None, place);
        self.stop_counting(id);
    }

    fn stop_counting(&mut self, id: JobId) {
        self.unasked -= usize::from(std::mem::take(&mut self[id].is_unasked));
        if matches!(self[id].task, Task::Handle(_)) {
            self.set_aside.handlers.insert(id);
        }
    }
}
