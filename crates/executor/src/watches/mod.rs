//! Watched queries.
//!
//! Gateways' `subscriptions` bring watches, which share `topics`. A topic's result is `standing` until something that it read changes.
//! The topic is then due, and gets its next result here or `away`. Here that is a query like a client's, in the scheduler's line of reruns.
//! It needs no run if the last result still stands. A value or an index that is only out of date puts a result in doubt,
//! and it does not leave before those have caught up.

mod away;
mod recent;
pub mod standing;
pub mod subscriptions;
pub mod topics;

use std::collections::BTreeSet;

use tidewell_model::budget::Grant;
use tidewell_model::request::{Docs, QueryCall, Selection};
use tidewell_model::subscription::QueryResult;
use tidewell_model::{ApiError, DocId, ErrorCode, EventErrorCode, Millis, Name, Seq, mark};

use crate::cache::{CellIx, JobId, Reader, Status};
use crate::context::Context;
use crate::gate::{Gate, Output};
use crate::ids::TopicId;
use crate::rare::has_a_blank;
use crate::scheduler::Scheduler;
use crate::scheduler::query::{Asker, Query, Watch};
use crate::usage::{Tally, usage_of_query};
use crate::view::View;
use away::Away;
use standing::{LastResult, StandingResults};
use subscriptions::{Subscriptions, out_of_memory};
use topics::{Line, Topics};

/// A topic waits to begin while so many are ready to run, or so many are under way.
const READY_AT_ONCE: usize = 8;
const BUSY_AT_ONCE: usize = 1_024;
/// How long it may then take.
const PATIENCE: Millis = 10_000;
/// A run that has met a limit may not meet it again.
const RETRY_LIMITED_AFTER: Millis = 3_000;
const CHECK_EVERY: Millis = 1_000;
/// How long a watched query may wait to begin, and may then take if it lacks only time on the thread.
pub const BUSY_PATIENCE: Millis = 30_000;

#[derive(Default)]
pub struct Watches {
    subscriptions: Subscriptions,
    topics: Topics,
    standing: StandingResults,
    away: Away,
    checks: Checks,
    /// When the space last took a step.
    now: Millis,
}

has_a_blank!(Watches);

/// The watches, with what a result passes on its way out.
pub struct Publisher<'a> {
    pub watches: &'a mut Watches,
    pub view: &'a mut View,
    pub gate: &'a mut Gate,
    pub tally: &'a mut Tally,
}

/// A value or an index that cannot catch up changes nothing, so its watchers would never hear of that by themselves.
#[derive(Default)]
pub struct Checks {
    next_at: Millis,
    /// Some topic has failed since the last.
    pub has_failure: bool,
}

impl Watches {
    pub fn watched_bytes(&self) -> usize {
        self.subscriptions.bytes()
            + self.topics.bytes
            + self.standing.bytes
            + self.standing.listing_bytes
            + self.away.recent.bytes
    }

    /// Without the space's kept listings, which give way to all else.
    fn memory_used(&self, cx: &Context) -> usize {
        let spare = self.standing.listing_bytes;
        cx.config.watch_memory.used(self.watched_bytes() - spare).saturating_sub(spare)
    }

    /// False if no more of them fit.
    fn fit_listings(&mut self, cx: &Context) -> bool {
        let (used, budget) =
            (cx.config.watch_memory.used(self.watched_bytes()), cx.config.watch_memory.bytes);
        if used > budget - budget / 8 {
            self.standing.forget_listings();
        }
        used < budget - budget / 4
    }

    /// One reader has it brought up to date for all.
    pub fn ask_about(&mut self, node: CellIx, readers: usize) {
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

    fn drop_results(&mut self, view: &mut View, topics: impl IntoIterator<Item = TopicId>) {
        for topic in topics {
            if self.standing.take(view.cache_mut(), topic).is_some() {
                self.topics.make_due(topic, self.now);
            }
        }
    }

    pub fn on_change(&mut self, view: &mut View, id: &DocId) {
        self.away.recent.note(id);
        for topic in self.standing.readers_of(id) {
            if self.standing.on_change(view.cache_mut(), topic, id) {
                self.topics.make_due(topic, self.now);
            }
        }
    }

    /// A build tells of its rows only if its index has readers, which runs that are away are not.
    pub fn on_unknown_changes(&mut self) {
        self.away.recent.note_everything();
    }

    pub fn drop_results_of(&mut self, view: &mut View, programs: &BTreeSet<&Name>) {
        self.away.recent.note_everything();
        self.drop_results(view, self.standing.of_programs(programs));
    }

    pub fn drop_readers_of(&mut self, view: &mut View, node: CellIx) {
        self.drop_results(view, Vec::from_iter(self.standing.readers_of_node(node)));
    }

    /// Comes with each of the space's steps. False if there is no topic.
    pub fn note_step(&mut self, now: Millis) -> bool {
        self.now = now;
        self.topics.len() > 0
    }

    /// That of the next topic which is to run on this thread.
    pub fn next_query(&mut self, view: &mut View, scheduler: &Scheduler, cx: &Context) -> Option<Query> {
        while let Some((_, line)) = self.next_at_home(view, scheduler, cx).filter(|(at, _)| *at <= cx.now) {
            let Some((topic, call, min_seq)) = self.take_due_topic(view, line, cx.now) else { continue };
            let asker =
                Asker::Topic(Watch { topic, began_at: cx.now, steps: 0, is_favoured: false, has_run: false });
            let selection = Selection::Query(Box::new(call));
            return Some(Query { asker, min_seq, selection, deadline: cx.now + PATIENCE });
        }
        None
    }

    fn may_start_a_topic(&self, view: &View, scheduler: &Scheduler, cx: &Context) -> bool {
        let busy = self.topics.busy;
        view.is_open()
            && scheduler.ready_reruns() < READY_AT_ONCE
            && busy < BUSY_AT_ONCE
            && cx.may_add_a_job(busy)
    }

    pub fn next_timer_of_watches(&self, view: &View, scheduler: &Scheduler, cx: &Context) -> Option<Millis> {
        let Watches { subscriptions, checks, .. } = self;
        let check = subscriptions.next_lapse().map(|at| at.min(checks.next_at));
        check
            .into_iter()
            .chain(self.next_at_home(view, scheduler, cx).map(|it| it.0))
            .chain(self.next_departure(view, cx))
            .min()
    }

    pub fn on_timer_of_watches(&mut self, view: &View, cx: &mut Context) {
        self.end_subscriptions_lapsed_by(cx, cx.now);
        if cx.now >= self.checks.next_at {
            let readers = if self.checks.has_failure { usize::MAX } else { 1 };
            (self.now, self.checks) = (cx.now, Checks { next_at: cx.now + CHECK_EVERY, has_failure: false });
            let outdated = self.standing.nodes().filter(|ix| view.status_of(*ix) != Status::Clean);
            Vec::from_iter(outdated).into_iter().for_each(|node| self.ask_about(node, readers));
            self.end_overdue_watches();
            self.fit_listings(cx);
        }
    }

    /// When the next topic is to begin on this thread, and from which line.
    fn next_at_home(&self, view: &View, scheduler: &Scheduler, cx: &Context) -> Option<(Millis, Line)> {
        let [anywhere, at_home] = [Line::Anywhere, Line::AtHome].map(|it| self.topics.next_due_at(it));
        let anywhere =
            anywhere.and_then(|at| Some((at.max(self.all_run_at_home_from(view, cx)?), Line::Anywhere)));
        let first = anywhere.into_iter().chain(at_home.map(|at| (at, Line::AtHome))).min_by_key(|it| it.0);
        first.filter(|_| self.may_start_a_topic(view, scheduler, cx))
    }

    /// With its call and least seq. It is now busy.
    fn take_due_topic(
        &mut self,
        view: &mut View,
        line: Line,
        now: Millis,
    ) -> Option<(TopicId, QueryCall, Seq)> {
        loop {
            match self.topics.take_due(line, now)? {
                (topic, Some((call, min_seq))) => return Some((topic, call, min_seq)),
                (topic, None) => drop(self.standing.take(view.cache_mut(), topic)),
            }
        }
    }

    /// For a new job. A result may be in doubt, which one that is favoured would not notice.
    pub fn take_over_result(&mut self, view: &mut View, scheduler: &mut Scheduler, id: JobId) {
        let (job, cache) = (&mut scheduler[id], view.cache_mut());
        let last = job.watch_mut().and_then(|watch| self.standing.take(cache, watch.topic));
        if let Some(last) = last.filter(|last| last.outcome.is_some() && job.rerun_due().is_some()) {
            mark!("a topic's last result still stands");
            job.adopt_attempt(last.lend(cache, Reader::Job(id)));
        }
    }

    /// For a job that is about to end with an answer.
    pub fn keep_result(
        &mut self,
        view: &mut View,
        scheduler: &mut Scheduler,
        cx: &Context,
        id: JobId,
    ) -> Result<(), ApiError> {
        let Some(&mut Watch { topic, .. }) = scheduler[id].watch_mut() else { return Ok(()) };
        self.keep(view, cx, topic, LastResult::of(scheduler[id].attempt(), view.cache()))
    }

    pub fn keep(
        &mut self,
        view: &mut View,
        cx: &Context,
        topic: TopicId,
        mut result: LastResult,
    ) -> Result<(), ApiError> {
        let (used, budget) = (self.memory_used(cx), cx.config.watch_memory.bytes);
        if matches!(&result.outcome, Some(Err(error)) if error.code == EventErrorCode::LimitExceeded) {
            self.topics.make_due(topic, cx.now + RETRY_LIMITED_AFTER);
            result.outcome = None;
        } else if used + result.bytes() > budget / 2 {
            result.outcome = None;
        }
        // New watches are refused from the bound on, so that those which are there can still grow.
        if used + result.bytes() > budget + budget / 4 {
            return Err(out_of_memory());
        }
        self.standing.insert(view.cache_mut(), topic, result);
        Ok(())
    }
}

impl Publisher<'_> {
    pub fn answer_topic(
        &mut self,
        cx: &mut Context,
        topic: TopicId,
        docs: Result<Docs, ApiError>,
        has_read_user: bool,
        has_run: bool,
        grant: Option<Grant>,
    ) {
        let seq = docs.as_ref().map_or(self.view.seq(), |docs| docs.seq);
        let usage = usage_of_query(self.watches.topics.call_of(topic), &docs, seq)
            .filter(|_| has_run || docs.is_err());
        self.watches.topics.on_answered(topic);
        self.watches.checks.has_failure |= docs.is_err();
        // A refusal may rest on attempts that have been thrown away.
        let is_personal = has_read_user || docs.is_err();
        let outcome = docs.map(|mut it| it.docs.remove(0).1.expect("a call has an outcome").value);
        let output = Output::Result { topic, result: QueryResult { seq, outcome }, is_personal, usage };
        if let Some(output) = self.gate.pass(self.view, cx, seq, output, grant) {
            self.let_result_out(cx, output);
        }
    }

    pub fn let_result_out(&mut self, cx: &mut Context, output: Output) {
        let Output::Result { topic, result, is_personal, usage } = output else {
            unreachable!("a topic has results")
        };
        usage.into_iter().for_each(|usage| self.tally.count_query(self.view, cx, usage));
        self.watches.publish(cx.now, topic, result, is_personal);
    }
}
