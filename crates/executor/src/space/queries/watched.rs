//! Takes a topic from being due to its next result.
//!
//! That is a query like a client's, in the line of `reruns`. It needs no run if the last result still stands. A value or an
//! index that is only out of date puts a result in doubt, and it does not leave before those have caught up.

use std::collections::BTreeSet;

use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::run::Runner;
use tidewell_model::{ApiError, DocId, ErrorCode, EventErrorCode, Millis, Name, Seq, mark};

use super::line::BUSY_PATIENCE;
use super::standing::LastResult;
use super::subscriptions::no_room;
use super::topics::Line;
use super::{Asker, Query, TopicId};
use crate::cache::{CellIx, Edge, JobId, Reader, Status};
use crate::context::Context;
use crate::space::scheduler::job::{Job, Losses, Task};
use crate::space::{Cause, Queries, Space, SpaceView};

/// A topic waits to begin while so many are ready to run, or so many are under way.
const READY_AT_ONCE: usize = 8;
const BUSY_AT_ONCE: usize = 1_024;
/// How long it may then take.
const PATIENCE: Millis = 10_000;
/// A run that has met a limit may not meet it again.
const RETRY_LIMITED_AFTER: Millis = 3_000;
const CHECK_EVERY: Millis = 1_000;

pub struct Watch {
    pub topic: TopicId,
    pub began_at: Millis,
    pub steps: u32,
    pub is_favoured: bool,
    /// Otherwise it only confirms its topic's last result.
    pub has_run: bool,
}

/// A value or an index that cannot catch up changes nothing, so its watchers would never hear of that by themselves.
#[derive(Default)]
pub struct Checks {
    next_at: Millis,
    /// Some topic has failed since the last.
    pub has_failure: bool,
}

impl Job {
    /// Its place in the line of reruns, if that is its line.
    pub fn rerun_due(&self) -> Option<Millis> {
        let Task::Answer(query) = &self.task else { return None };
        query.watch().filter(|watch| !watch.is_favoured).map(|watch| watch.began_at)
    }

    pub fn watch_mut(&mut self) -> Option<&mut Watch> {
        let Task::Answer(query) = &mut self.task else { return None };
        if let Asker::Topic(watch) = &mut query.asker { Some(watch) } else { None }
    }
}

impl Queries {
    pub fn watched_bytes(&self) -> usize {
        self.subscriptions.bytes()
            + self.topics.bytes
            + self.standing.bytes
            + self.standing.listing_bytes
            + self.away.recent.bytes
    }

    /// Without the space's kept listings, which give way to all else.
    pub(super) fn room_used(&self, cx: &Context) -> usize {
        let spare = self.standing.listing_bytes;
        cx.config.watch_room.used(self.watched_bytes() - spare).saturating_sub(spare)
    }

    /// False if there is no room for more of them.
    pub(super) fn fit_listings(&mut self, cx: &Context) -> bool {
        let (used, room) = (cx.config.watch_room.used(self.watched_bytes()), cx.config.watch_room.bytes);
        if used > room - room / 8 {
            self.standing.forget_listings();
        }
        used < room - room / 4
    }

    /// One reader has it brought up to date for all.
    fn ask_about(&mut self, node: CellIx, readers: usize) {
        let watched = self.standing.readers_of_node(node).filter(|id| self.topics.is_watched(*id));
        Vec::from_iter(watched.take(readers)).into_iter().for_each(|id| self.topics.make_due(id, self.now));
    }

    fn end_overdue_watches(&mut self) {
        let Some(long_ago) = self.now.checked_sub(BUSY_PATIENCE) else { return };
        for topic in self.topics.due_by(long_ago) {
            let error = ApiError::new(ErrorCode::Overloaded, "too many watched queries are waiting to run");
            self.fail_watches_of(topic, self.now, error);
        }
    }

    fn drop_results(&mut self, view: &mut SpaceView, topics: impl IntoIterator<Item = TopicId>) {
        for topic in topics {
            if self.standing.take(&mut view.cache, topic).is_some() {
                self.topics.make_due(topic, self.now);
            }
        }
    }

    pub fn on_change(&mut self, view: &mut SpaceView, id: &DocId) {
        self.away.recent.note(id);
        for topic in self.standing.readers_of(id) {
            if self.standing.on_change(&mut view.cache, topic, id) {
                self.topics.make_due(topic, self.now);
            }
        }
    }

    /// A build tells of its rows only if its index has readers, which runs that are away are not.
    pub fn on_unknown_changes(&mut self) {
        self.away.recent.note_everything();
    }

    pub fn drop_results_of(&mut self, view: &mut SpaceView, programs: &BTreeSet<&Name>) {
        self.away.recent.note_everything();
        self.drop_results(view, self.standing.of_programs(programs));
    }
}

impl Space {
    /// Tells a reader that is no node that what it read has changed, or as `Suspect`, that it is out of date.
    pub(in crate::space) fn tell_reader(&mut self, reader: Reader, status: Status, cause: Cause) {
        let (queries, view) = (&mut self.queries, &mut self.view);
        match (reader, status) {
            (Reader::Job(id), Status::Suspect)
                if self.scheduler.get(id).and_then(Job::rerun_due).is_some() => {}
            (Reader::Job(id), _) => self.lose(id, cause),
            // It catches up unasked.
            (Reader::TopicsOf(node), Status::Suspect) if view.cache[node].is_index() => {}
            (Reader::TopicsOf(node), Status::Suspect) => queries.ask_about(node, 1),
            (Reader::TopicsOf(node), _) => {
                queries.drop_results(view, Vec::from_iter(queries.standing.readers_of_node(node)))
            }
            (Reader::Node(_), _) => unreachable!("the graph marks its own"),
        }
    }

    fn has_room_for_a_topic(&self, cx: &Context) -> bool {
        let busy = self.queries.topics.busy;
        self.view.is_open()
            && self.scheduler.ready_reruns() < READY_AT_ONCE
            && busy < BUSY_AT_ONCE
            && cx.may_add_a_job(busy)
    }

    pub(in crate::space) fn next_timer_of_watches(&self, cx: &Context) -> Option<Millis> {
        let Queries { subscriptions, checks, .. } = &self.queries;
        let check = subscriptions.next_lapse().map(|at| at.min(checks.next_at));
        check.into_iter().chain(self.next_at_home(cx).map(|it| it.0)).chain(self.next_departure(cx)).min()
    }

    pub(in crate::space) fn on_timer_of_watches(&mut self, cx: &mut Context) {
        let queries = &mut self.queries;
        queries.end_subscriptions_lapsed_by(cx, cx.now);
        if cx.now >= queries.checks.next_at {
            let readers = if queries.checks.has_failure { usize::MAX } else { 1 };
            (queries.now, queries.checks) =
                (cx.now, Checks { next_at: cx.now + CHECK_EVERY, has_failure: false });
            let outdated = queries.standing.nodes().filter(|ix| self.view.status_of(*ix) != Status::Clean);
            Vec::from_iter(outdated).into_iter().for_each(|node| queries.ask_about(node, readers));
            queries.end_overdue_watches();
            queries.fit_listings(cx);
        }
    }

    /// When the next topic is to begin on this thread, and from which line.
    fn next_at_home(&self, cx: &Context) -> Option<(Millis, Line)> {
        let [anywhere, at_home] =
            [Line::Anywhere, Line::AtHome].map(|it| self.queries.topics.next_due_at(it));
        let anywhere = anywhere.and_then(|at| Some((at.max(self.all_run_at_home_from(cx)?), Line::Anywhere)));
        let first = anywhere.into_iter().chain(at_home.map(|at| (at, Line::AtHome))).min_by_key(|it| it.0);
        first.filter(|_| self.has_room_for_a_topic(cx))
    }

    /// With its call and least seq. It is now busy.
    pub(super) fn take_due_topic(&mut self, line: Line, now: Millis) -> Option<(TopicId, QueryCall, Seq)> {
        loop {
            match self.queries.topics.take_due(line, now)? {
                (topic, Some((call, min_seq))) => return Some((topic, call, min_seq)),
                (topic, None) => drop(self.queries.standing.take(&mut self.view.cache, topic)),
            }
        }
    }

    pub(in crate::space) fn start_due_topics(&mut self, cx: &mut Context, runner: &impl Runner) {
        self.queries.now = cx.now;
        if self.queries.topics.len() == 0 {
            return;
        }
        self.send_topics_away(cx, runner);
        while let Some((_, line)) = self.next_at_home(cx).filter(|(at, _)| *at <= cx.now) {
            let Some((topic, call, min_seq)) = self.take_due_topic(line, cx.now) else { continue };
            let asker =
                Asker::Topic(Watch { topic, began_at: cx.now, steps: 0, is_favoured: false, has_run: false });
            let selection = Selection::Query(Box::new(call));
            let query = Query { asker, min_seq, selection, deadline: cx.now + PATIENCE };
            if min_seq > self.view.seq() {
                self.queries.early.push(query);
            } else {
                self.start_query(Box::new(query), Losses::default());
            }
        }
    }

    /// For a new job. A result may be in doubt, which one that is favoured would not notice.
    pub(super) fn take_over_result(&mut self, id: JobId) {
        let (job, cache) = (&mut self.scheduler[id], &mut self.view.cache);
        let last = job.watch_mut().and_then(|watch| self.queries.standing.take(cache, watch.topic));
        if let Some(last) = last.filter(|last| last.outcome.is_some() && job.rerun_due().is_some()) {
            mark!("a topic's last result still stands");
            (job.attempt, job.spoiled) = (last.lend(cache, Reader::Job(id)), false);
        }
    }

    /// For a job that is about to end with an answer.
    pub(super) fn keep_result(&mut self, cx: &Context, id: JobId) -> Result<(), ApiError> {
        let Some(&mut Watch { topic, .. }) = self.scheduler[id].watch_mut() else { return Ok(()) };
        self.keep(cx, topic, LastResult::of(&self.scheduler[id].attempt, &self.view.cache))
    }

    pub(super) fn keep(
        &mut self,
        cx: &Context,
        topic: TopicId,
        mut result: LastResult,
    ) -> Result<(), ApiError> {
        let (used, room) = (self.queries.room_used(cx), cx.config.watch_room.bytes);
        if matches!(&result.outcome, Some(Err(error)) if error.code == EventErrorCode::LimitExceeded) {
            self.queries.topics.make_due(topic, cx.now + RETRY_LIMITED_AFTER);
            result.outcome = None;
        } else if used + result.bytes() > room / 2 {
            result.outcome = None;
        }
        // New watches are refused from the bound on, so that those which are there can still grow.
        if used + result.bytes() > room + room / 4 {
            return Err(no_room());
        }
        self.queries.standing.insert(&mut self.view.cache, topic, result);
        Ok(())
    }

    /// The values and indexes that the job has read, and that are out of date. Any other job is spoiled by that.
    pub(in crate::space) fn doubts(&self, id: JobId) -> impl Iterator<Item = &Edge> {
        let job = &self.scheduler[id];
        let reads = if job.rerun_due().is_some() { &job.attempt.reads[..] } else { &[] };
        reads
            .iter()
            .filter(|edge| matches!(edge, Edge::Cell(ix) if self.view.status_of(*ix) != Status::Clean))
    }

    /// True if the job has any, and now waits.
    pub(super) fn settles_doubts(&mut self, cx: &mut Context, id: JobId) -> bool {
        let needs = Vec::from_iter(self.doubts(id).cloned());
        if needs.is_empty() {
            return false;
        }
        mark!("a watched query waits to learn whether its result stands");
        self.scheduler[id].needs = needs.into();
        self.wait_for_first_need(cx, id);
        true
    }
}
