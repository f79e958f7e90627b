//! Bounds what unfinished jobs keep from eviction.
//!
//! While the thread is short of memory, a job that gets nowhere is *set aside*: it lets go of all that it has read, is not
//! counted among the few that a space may then have, and starts again when its wait ends. Each time it is given twice as long
//! first, so it ends however slow its loads are. Once memory has run out, jobs read by turns (`readers`), and are set aside
//! until theirs has come. A job shares its turn with those that it waits for, which may be behind it in line.

use std::collections::BTreeSet;

use tidewell_model::{Millis, mark};

use super::job::{Job, Task, Wait};
use super::readers::ReaderPlace;
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::{Waiter, Want};
use crate::size::KIB;
use crate::space::{Scheduler, Space};

/// A job that has read no more keeps it, as it takes about as much itself.
const NOT_WORTH_A_RERUN: usize = KIB;
const FIRST_PATIENCE: Millis = 1_000;
const LOOKS_EVERY: Millis = 100;
/// A job that waits for its turn to read looks again after this long for each that is ahead of it, up to a bound.
const WAIT_PER_PLACE: Millis = 10;
const LONGEST_WAIT: Millis = 1_000;

#[derive(Default)]
pub struct Holding {
    /// When the job last took a step, or had a load answered.
    pub moved_at: Millis,
    /// It has been set aside since.
    pub is_stalled: bool,
    times_stalled: u32,
    /// What has been loaded for it, or for the derived values whose inputs it has kept.
    pub loaded_bytes: usize,
    /// How long its loads have taken, in all of its attempts.
    waited: Millis,
    /// Among the thread's readers.
    place: Option<ReaderPlace>,
}

impl Holding {
    pub fn note_move(&mut self, now: Millis) {
        (self.moved_at, self.is_stalled) = (now, false);
    }

    pub fn let_go(&mut self) {
        (self.loaded_bytes, self.place) = (0, None);
    }
}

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
        let own = cx.readers.ahead_of(place);
        if own == 0 {
            return 0;
        }
        let behind = self.jobs_behind(waiters.to_vec());
        let place_of = |id: &JobId| self[*id].holding.place.as_ref();
        let covering =
            behind.iter().filter_map(place_of).filter(|it| place_of(&id).is_some_and(|own| it.covers(own)));
        covering.map(|it| cx.readers.ahead_of(it)).fold(own, u64::min)
    }
}

impl Space {
    pub(in crate::space) fn charge_for_load(&mut self, cx: &mut Context, waiter: Waiter, bytes: usize) {
        let Some(owner) = self.scheduler.claim(waiter).map(|job| job.owner(waiter.job)) else { return };
        let job = &mut self.scheduler[owner];
        job.holding.loaded_bytes += bytes;
        job.holding.waited += cx.now.saturating_sub(job.holding.moved_at);
        let read = job.holding.loaded_bytes.max(job.attempt.value_bytes);
        if read <= NOT_WORTH_A_RERUN || !cx.is_out_of_memory() {
            return;
        }
        let is_value = matches!(job.task, Task::Derive(_));
        job.holding.place =
            Some(cx.readers.place(job.holding.place.take(), read, job.holding.waited, is_value));
        if self.scheduler.readers_ahead_of(cx, owner) > 0 {
            mark!("a run that reads much waits for its turn");
            self.set_aside(owner);
            self.wake(owner, false);
        }
    }

    /// True if the job is not to begin again yet.
    pub(super) fn rests_for_memory(&mut self, cx: &mut Context, id: JobId) -> bool {
        let ahead = self.scheduler.readers_ahead_of(cx, id);
        if ahead > 0 {
            self.set_aside(id);
            self.scheduler.rest(id, cx.now + LONGEST_WAIT.min(ahead * WAIT_PER_PLACE));
        }
        ahead > 0
    }

    pub(in crate::space) fn set_aside_stalled_jobs(&mut self, cx: &Context) {
        if !cx.is_short_of_memory() || cx.now < self.scheduler.set_aside.next_look {
            return;
        }
        self.scheduler.set_aside.next_look = cx.now + LOOKS_EVERY;
        let stalled = self.scheduler.jobs.iter().filter(|(id, job)| {
            let may_stall = match job.wait {
                Wait::Loads { .. } | Wait::Job(_) => job.owner(**id) == **id,
                // It must not keep the line of readers waiting for as long as its space stands still.
                Wait::Nothing | Wait::Wave => job.holding.place.is_some(),
                Wait::Rest(_) => false,
            };
            let patience = FIRST_PATIENCE << job.holding.times_stalled.min(16);
            may_stall && !job.holding.is_stalled && cx.now >= job.holding.moved_at + patience
        });
        for id in Vec::from_iter(stalled.map(|(id, _)| *id)) {
            self.set_aside_as_stalled(id, None);
        }
    }

    /// Those who wait through an outage need not be given time first.
    pub(in crate::space) fn set_aside_waiters(&mut self, cx: &Context, failed: &Want) {
        if !cx.is_short_of_memory() {
            return;
        }
        let waiters = self.view.loader().waiters(failed).to_vec();
        for id in self.scheduler.jobs_behind(waiters) {
            if self.scheduler.get(id).is_some_and(|job| job.owner(id) == id && job.holding.times_stalled == 0)
            {
                self.set_aside_as_stalled(id, Some(failed));
            }
        }
    }

    fn set_aside_as_stalled(&mut self, id: JobId, failed: Option<&Want>) {
        let Job { attempt, holding, held_cells, held_spans, .. } = &mut self.scheduler[id];
        let read = attempt.value_bytes + attempt.id_bytes + holding.loaded_bytes;
        let holds_more =
            !held_cells.is_empty() || held_spans.iter().next().is_some() || holding.place.is_some();
        if read <= NOT_WORTH_A_RERUN && !holds_more {
            holding.is_stalled = true;
            return self.stop_counting(id);
        }
        mark!("a job that gets nowhere lets go of its reads");
        let wants = if let Wait::Loads { wants, .. } = &self.scheduler[id].wait { &wants[..] } else { &[] };
        // A load that nobody holds is called off, and with the last of them its wait would end.
        let awaited = failed.filter(|want| wants.contains(want));
        let awaited =
            awaited.or_else(|| wants.iter().find(|want| self.view.loader().is_pending(want))).cloned();
        self.set_aside(id);
        let holding = &mut self.scheduler[id].holding;
        (holding.place, holding.is_stalled) = (None, true);
        holding.times_stalled += 1;
        if let Some(Want::Doc(ix)) = awaited {
            self.scheduler.hold(&mut self.view, id, ix);
        }
    }

    /// It keeps its place among the readers.
    pub(in crate::space) fn set_aside(&mut self, id: JobId) {
        let place = self.scheduler[id].holding.place.take();
        self.let_go_of_reads(id);
        self.lift_shield(id);
        self.scheduler[id].holding.place = place;
        self.stop_counting(id);
    }

    fn stop_counting(&mut self, id: JobId) {
        self.graph.stop_counting(id);
        if matches!(self.scheduler[id].task, Task::Handle(_)) {
            self.scheduler.set_aside.handlers.insert(id);
        }
    }
}
