//! A watcher's call of a query, which names the result that it has, and is held until there is another.
//!
//! Its result stands until a document, a row or a value that it has read changes. A value or an index that is only out of
//! date puts it in doubt, and no answer leaves before those have caught up. While it is held it does not even hear of that
//! from an index, which catches up unasked, so a write costs nothing for the watchers of other rows.

use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::{Millis, mark};

use super::line::QUERIES_AT_ONCE;
use crate::cache::{Cache, Edge, JobId, Reader, Status};
use crate::context::Context;
use crate::space::scheduler::job::{HeldSpans, Job, Losses, Task, Wait};
use crate::space::{Cause, Space};

/// How long a held query lets changes gather before it runs again.
const CHANGES_GATHER: Millis = 50;

pub struct Watch {
    /// From then on it is answered even with the result that the watcher has.
    held_until: Millis,
    /// When it came, or when it was last held until.
    pub due: Millis,
    /// How many it has had since.
    pub steps: u32,
    pub is_favoured: bool,
}

impl Watch {
    pub fn of(selection: &Selection, now: Millis) -> Option<Self> {
        let wait = selection.wait();
        (wait > 0).then_some(Self { held_until: now + wait, due: now, steps: 0, is_favoured: false })
    }
}

impl Job {
    /// Its place in the line of reruns, if that is its line.
    pub fn rerun_due(&self) -> Option<Millis> {
        let Task::Answer(query) = &self.task else { return None };
        query.watch.as_ref().filter(|watch| !watch.is_favoured).map(|watch| watch.due)
    }

    pub fn watch_mut(&mut self) -> Option<&mut Watch> {
        if let Task::Answer(query) = &mut self.task { query.watch.as_mut() } else { None }
    }
}

pub(super) fn is_to_an_index(edge: &Edge, cache: &Cache) -> bool {
    matches!(edge, Edge::Cell(ix) if cache[*ix].is_index())
}

impl Space {
    /// For a job that has a result. True if that is in doubt, or is no news.
    pub(super) fn keeps_watcher_waiting(&mut self, cx: &mut Context, id: JobId) -> bool {
        let until = self.may_hold(cx, id);
        if self.doubts(id).any(|edge| until.is_none() || !is_to_an_index(edge, &self.view.cache)) {
            self.settle_doubts(cx, id);
            return true;
        }
        until.map(|until| self.hold_query(id, until)).is_some()
    }

    /// Until when. Held calls leave room for other reads.
    fn may_hold(&self, cx: &Context, id: JobId) -> Option<Millis> {
        let job = &self.scheduler[id];
        let Task::Answer(query) = &job.task else { unreachable!("the job is a query's") };
        let (Selection::Query(call), Some(watch)) = (&query.selection, &query.watch) else { return None };
        let holds = self.queries.count <= QUERIES_AT_ONCE / 2
            && !cx.is_out_of_memory()
            && cx.now < watch.held_until
            && call.unless == job.attempt.outcome.as_ref().map(QueryCall::digest);
        holds.then_some(watch.held_until)
    }

    /// The values and indexes that the job has read, and that are out of date. Any other job is spoiled by that.
    pub(super) fn doubts(&self, id: JobId) -> impl Iterator<Item = &Edge> {
        let job = &self.scheduler[id];
        let reads = if job.rerun_due().is_some() { &job.attempt.reads[..] } else { &[] };
        reads
            .iter()
            .filter(|edge| matches!(edge, Edge::Cell(ix) if self.view.status_of(*ix) != Status::Clean))
    }

    fn settle_doubts(&mut self, cx: &mut Context, id: JobId) {
        mark!("a watched query waits to learn whether its result stands");
        let needs = Vec::from_iter(self.doubts(id).cloned());
        // Or to meet them would count as new reads.
        needs.iter().for_each(|edge| _ = self.view.cache.link(edge, Reader::Job(id)));
        self.scheduler[id].needs = needs.into();
        self.wait_for_first_need(cx, id);
    }

    fn hold_query(&mut self, id: JobId, until: Millis) {
        let job = &mut self.scheduler[id];
        job.losses = Losses::default();
        // It needs only to hear of changes.
        job.held_spans = HeldSpans::default();
        job.holding.let_go();
        for edge in &job.attempt.reads {
            if is_to_an_index(edge, &self.view.cache) {
                self.view.cache.unlink(edge, Reader::Job(id));
            }
        }
        self.scheduler.rest_until_due(id, until);
        self.lift_shield(id);
    }

    pub(in crate::space) fn shorten_hold(&mut self, id: JobId) {
        if let Wait::Rest(until) = self.scheduler[id].wait {
            self.scheduler.rest_until_due(id, until.min(self.last_active + CHANGES_GATHER));
        }
    }

    /// A value or an index that a job, or a kept result, has read is out of date.
    pub(in crate::space) fn doubt(&mut self, id: JobId, cause: Cause) {
        match self.scheduler.get(id) {
            Some(job) if job.rerun_due().is_some() && job.attempt.outcome.is_some() => self.shorten_hold(id),
            Some(_) => self.lose(id, cause),
            None => {}
        }
    }
}
