//! Clients' reads that involve derived values, and their calls of programs' queries.
//!
//! An answer is the state at one seq, and leaves once that has committed. If the view holds nothing beyond the feed that matters, that
//! is the space's own seq. Otherwise the answer is taken as a wave is cut and rides with it: it is the
//! state at the wave's seq, unless the wave is refused or a change before it touches what was read.
//!
//! `line` admits them, and `equal_calls` share a run.
//! Gateways' `subscriptions` bring watches, which share `topics`. A topic's result is `standing`
//! until something that it read changes, and `watched` then gets it the next, here or `away`.

mod away;
mod equal_calls;
pub mod errand;
mod line;
mod listings;
mod recent;
mod standing;
mod subscriptions;
mod topics;
mod watched;

use tidewell_model::load::Versioned;
use tidewell_model::message::CallId;
use tidewell_model::request::{Docs, QueryCall, Refusal, Selection};
use tidewell_model::run::{Blocked, Host};
use tidewell_model::subscription::QueryResult;
use tidewell_model::watch::Target;
use tidewell_model::wave::{DerivedValue, IdRange, Lack};
use tidewell_model::{
    ApiError, DocId, ErrorCode, EventError, EventErrorCode, HashSet, Millis, NodeId, Seq, limits, mark,
};

use crate::cache::span::Span;
use crate::cache::{CellIx, Edge, JobId, Value};
use crate::context::Context;
use crate::size::{MIB, Size};
use crate::space::committer::footprint::{Footprint, Touched};
use crate::space::committer::gate::Output;
use crate::space::scheduler::host::RunHost;
use crate::space::scheduler::job::{Losses, Task, Wait};
use crate::space::{Space, usage};
use line::QueryLine;
pub use topics::TopicId;
use watched::{Checks, Watch};

const PAGE_BYTES: usize = 4 * MIB;
/// How many values a page reads at a time.
const LEAST_PART: usize = 16;
const MOST_PART: usize = 128;
pub const ANSWER_BYTES: usize = 32 * MIB;
/// Stands for the seq of the wave that a query rides with.
const UNCOMMITTED: Seq = Seq::MAX;

pub enum Asker {
    Client(NodeId, CallId),
    Topic(Watch),
}

pub struct Query {
    pub asker: Asker,
    pub min_seq: Seq,
    pub selection: Selection,
    /// When the asker gives up.
    pub deadline: Millis,
}

impl Query {
    fn turn_away(&self, cx: &mut Context, refusal: Refusal) {
        if let Asker::Client(node, call) = self.asker {
            cx.reply(node, call, Err(refusal));
        }
    }

    pub fn program(&self) -> Option<&tidewell_model::Name> {
        if let Selection::Query(call) = &self.selection { Some(&call.program) } else { None }
    }

    fn watch(&self) -> Option<&Watch> {
        if let Asker::Topic(watch) = &self.asker { Some(watch) } else { None }
    }
}

pub struct Riding {
    query: Box<Query>,
    docs: Docs,
    footprint: Footprint,
    losses: Losses,
    has_read_user: bool,
}

#[derive(Default)]
pub struct Queries {
    /// Of clients' reads.
    count: usize,
    line: QueryLine,
    equal_calls: equal_calls::EqualCalls,
    subscriptions: subscriptions::Subscriptions,
    topics: topics::Topics,
    standing: standing::Standing,
    away: away::Away,
    checks: Checks,
    /// When the space last took a step.
    now: Millis,
    /// Those for a seq that the feed has not reached.
    early: Vec<Query>,
    /// Jobs that wait for a wave to be cut.
    parked: Vec<JobId>,
    riding: Vec<Riding>,
}

impl Queries {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn has_riding(&self) -> bool {
        !self.riding.is_empty()
    }

    pub fn on_answered(&mut self) {
        self.count -= 1;
    }
}

impl Space {
    pub(super) fn finish_query(&mut self, cx: &mut Context, id: JobId, outcome: DerivedValue) {
        self.scheduler[id].watch_mut().into_iter().for_each(|watch| watch.has_run = true);
        let is_call = matches!(&self.scheduler[id].task, Task::Answer(query) if matches!(query.selection, Selection::Query(_)));
        match outcome {
            // What sent it to that load may no longer be so.
            Err(error) if error.code == EventErrorCode::LoadFailed && self.doubts(id).next().is_some() => {
                self.spoil(id);
                self.wake(id, false);
                self.scheduler.line_up_first(id);
            }
            Err(error)
                if !is_call
                    || self.graph.lack_behind(&error) == Some(Lack::Disk)
                    || matches!(error.code, EventErrorCode::LoadFailed | EventErrorCode::NoHandler) =>
            {
                self.fail_query(cx, id, &error);
            }
            outcome => {
                self.scheduler[id].attempt.outcome = Some(outcome);
                self.share_run(id);
                self.step_query(cx, id);
            }
        }
    }

    pub(super) fn step_query(&mut self, cx: &mut Context, id: JobId) {
        if self.settles_doubts(cx, id) {
            return;
        }
        let Some(docs) = self.evaluate_query(cx, id) else { return };
        if self.committer.journal().is_empty()
            && !has_uncommitted(&docs)
            && self.removals_seen(id).next().is_none()
        {
            let (kept, has_read_user) = (self.keep_result(cx, id), self.scheduler[id].attempt.has_read_user);
            let (query, _) = self.take_query(id);
            self.answer(cx, &query, kept.map(|()| docs), has_read_user);
        } else {
            self.park_query(id);
            // Were it spoiled, it would miss the next wave too.
            if self.scheduler[id].is_long && self.scheduler[id].rerun_due().is_none() {
                self.shield_until_cut(id, cx.now);
            }
        }
    }

    /// The values that a read has found absent, though the store still has them. Were one to come back before its
    /// removal has committed, nothing would tell a watcher.
    fn removals_seen(&self, id: JobId) -> impl Iterator<Item = &DocId> {
        let (job, removed) = (&self.scheduler[id], &self.graph.removed());
        let is_read =
            matches!(&job.task, Task::Answer(query) if !matches!(query.selection, Selection::Query(_)));
        let reads = if is_read && !removed.is_empty() { &job.attempt.reads[..] } else { &[] };
        reads.iter().flat_map(|edge| {
            let (cell, range) = match edge {
                Edge::Cell(ix) => (removed.get(&self.view.cache[*ix].id), None),
                Edge::Range(range) => (
                    None,
                    range.prefix.starts_with('@').then(|| removed.range::<str, _>(Span::of(range).bounds())),
                ),
            };
            cell.into_iter().chain(range.into_iter().flatten())
        })
    }

    fn park_query(&mut self, id: JobId) {
        self.scheduler[id].wait = Wait::Wave;
        self.queries.parked.push(id);
        self.lift_shield(id);
    }

    /// `None` if the job must wait, or has failed.
    fn evaluate_query(&mut self, cx: &mut Context, id: JobId) -> Option<Docs> {
        let Task::Answer(query) = &self.scheduler[id].task else { unreachable!("the job is a query's") };
        let selection = query.selection.clone();
        let (seq, outcome) = (self.view.seq(), self.scheduler[id].attempt.outcome.clone());
        let mut host = self.host(id);
        let found = match selection {
            Selection::Ids(ids) => {
                host.get_many(&ids).map(|values| (ids.into_iter().zip(values).collect(), false))
            }
            Selection::List { range, limit } => page(&mut host, range, limit as usize),
            Selection::Targets(targets) => gather(&mut host, &targets),
            Selection::Query(call) => return Some(docs_of(&call, seq, outcome)),
        };
        let lacks = host.lacks;
        let Ok::<(Vec<(DocId, Value)>, bool), _>((values, more)) = found else {
            self.on_blocked(cx, id, lacks);
            return None;
        };
        if values.size() > ANSWER_BYTES {
            let message = format!("the answer would be larger than the limit of {ANSWER_BYTES} bytes");
            self.fail_query(cx, id, &EventError::new(EventErrorCode::LimitExceeded, message));
            return None;
        }
        let docs = values.into_iter().map(|(id, value)| {
            let version = self.version_of(&id);
            (id, value.map(|value| Versioned { version, value }))
        });
        Some(Docs { seq: self.view.seq(), docs: docs.collect(), more })
    }

    /// For one that is in an answer. Only a listing has any that is not current, with an error that no wave stores.
    fn is_refused_value(&self, ix: CellIx) -> bool {
        self.view.status_of(ix) != crate::cache::Status::Clean
    }

    fn version_of(&self, id: &DocId) -> Seq {
        let ix = self.view.cache.find(id);
        if ix.is_some_and(|ix| self.is_refused_value(ix)) {
            return self.view.seq();
        }
        let cell = ix.map(|ix| &self.view.cache[ix]);
        cell.filter(|cell| cell.pending().is_none()).map_or(UNCOMMITTED, |cell| cell.version())
    }

    /// Whether the job's result is not known to be that of the present view.
    fn is_unsure(&self, id: JobId) -> bool {
        self.scheduler[id].spoiled || self.doubts(id).next().is_some()
    }

    /// Has the parked queries look again: all, or those whose reads may have changed. True if there were any.
    /// A watched query that is fit for a wave which goes anyway stays, since it might not get a step before that.
    pub(super) fn wake_parked_queries(&mut self, only_unsure: bool) -> bool {
        let parked = std::mem::take(&mut self.queries.parked);
        let stays = |id: &JobId| {
            let has_a_seat =
                self.scheduler[*id].rerun_due().is_some() && !self.committer.journal().is_empty();
            (only_unsure || has_a_seat) && !self.is_unsure(*id)
        };
        let (parked, due): (Vec<_>, _) = parked.into_iter().partition(stays);
        self.queries.parked = parked;
        due.iter().for_each(|id| self.wake(*id, false));
        !due.is_empty()
    }

    /// What the oldest parked query has read. Were these values left to take their chances, a query that needs
    /// more of them than a wave carries would wait for as long as they keep changing.
    pub(super) fn awaited_values(&self) -> HashSet<CellIx> {
        let oldest = self.queries.parked.iter().filter(|&&id| !self.scheduler[id].spoiled).min();
        let reads = oldest.into_iter().flat_map(|id| &self.scheduler[*id].attempt.reads);
        reads.filter_map(Edge::cell).collect()
    }

    /// Takes the parked queries' answers from the view as the wave that is being cut will commit it.
    pub(super) fn board_queries(&mut self, cx: &mut Context) {
        for id in std::mem::take(&mut self.queries.parked) {
            if self.is_unsure(id) {
                self.lift_shield(id);
                self.wake(id, false);
                continue;
            }
            let Some(docs) = self.evaluate_query(cx, id) else { continue };
            let is_postponed = |id: &DocId| {
                self.view
                    .cache
                    .find(id)
                    .is_some_and(|ix| self.view.cache[ix].ledger.value_changed && !self.is_refused_value(ix))
            };
            if docs.docs.iter().map(|(id, _)| id).chain(self.removals_seen(id)).any(is_postponed) {
                mark!("a read waits for a value that did not fit in the wave");
                self.park_query(id);
                continue;
            }
            if let Err(error) = self.keep_result(cx, id) {
                let (query, _) = self.take_query(id);
                self.refuse(cx, &query, error);
                continue;
            }
            let attempt = &mut self.scheduler[id].attempt;
            let (footprint, has_read_user) =
                (Footprint::of(attempt, &mut self.view.cache), attempt.has_read_user);
            let (query, losses) = self.take_query(id);
            mark!("a read rides with a wave");
            self.queries.riding.push(Riding { query, docs, footprint, losses, has_read_user });
        }
    }

    pub(super) fn answer_riding_queries(&mut self, cx: &mut Context, seq: Seq) {
        for Riding { query, mut docs, footprint, has_read_user, .. } in
            std::mem::take(&mut self.queries.riding)
        {
            footprint.release(&mut self.view.cache);
            docs.seq = seq;
            docs.docs
                .iter_mut()
                .flat_map(|(_, found)| found)
                .for_each(|found| found.version = found.version.min(seq));
            self.answer(cx, &query, Ok(docs), has_read_user);
        }
    }

    /// Starts again the riding queries that a change has touched, or with `None` all of them.
    pub(super) fn withdraw_queries(&mut self, touched: Option<&Touched>) {
        let is_void =
            |riding: &mut Riding| touched.is_none_or(|touched| riding.footprint.is_touched(touched));
        for riding in self.queries.riding.extract_if(.., is_void).collect::<Vec<_>>() {
            riding.footprint.release(&mut self.view.cache);
            mark!("a riding read is withdrawn");
            self.start_query(riding.query, Losses { count: riding.losses.count + 1, to_clients: true });
        }
    }

    fn fail_query(&mut self, cx: &mut Context, id: JobId, error: &EventError) {
        let code = match error.code {
            EventErrorCode::LoadFailed => ErrorCode::LoadFailed,
            EventErrorCode::NoHandler => ErrorCode::NotFound,
            _ if self.graph.lack_behind(error) == Some(Lack::Disk) => ErrorCode::Overloaded,
            _ => ErrorCode::LimitExceeded,
        };
        let (query, _) = self.take_query(id);
        self.refuse(cx, &query, ApiError::new(code, error.message.clone()));
    }

    pub(super) fn fail_early_queries(&mut self, cx: &mut Context, error: &ApiError) {
        self.queries.fail_watches(cx.now, error);
        for query in std::mem::take(&mut self.queries.early) {
            self.refuse(cx, &query, error.clone());
        }
    }

    /// Sends the askers back to the store, which knows the next holder.
    pub(super) fn refuse_queries(&mut self, cx: &mut Context) {
        self.queries.end_subscriptions_lapsed_by(cx, Millis::MAX);
        let started = self.scheduler.jobs().filter_map(|job| match &job.task {
            Task::Answer(query) => Some(&**query),
            _ => None,
        });
        let riding = self.queries.riding.iter().map(|riding| &*riding.query);
        for query in self.queries.early.iter().chain(started).chain(riding) {
            mark!("a lease ends under a read");
            query.turn_away(cx, Refusal::Elsewhere(None));
        }
    }

    fn take_query(&mut self, id: JobId) -> (Box<Query>, Losses) {
        self.scheduler.leave_reruns(id);
        let job = self.remove_job(id);
        let Task::Answer(query) = job.task else { unreachable!("the job is a query's") };
        self.queries.line.forget(id, &query);
        self.queries.equal_calls.forget(id, &query);
        self.wake_all(job.waiters);
        (query, job.losses)
    }

    fn answer(&mut self, cx: &mut Context, query: &Query, docs: Result<Docs, ApiError>, has_read_user: bool) {
        let (asker, call) = match query.asker {
            Asker::Client(asker, call) => (asker, call),
            Asker::Topic(Watch { topic, has_run, .. }) => {
                return self.answer_topic(cx, topic, docs, has_read_user, has_run);
            }
        };
        let seq = docs.as_ref().map_or(self.view.seq(), |docs| docs.seq);
        // A former holder may have counted it, with an answer that came too late.
        let usage = query
            .program()
            .filter(|_| !call.is_repeat())
            .and_then(|program| usage::of_query(program, &docs, seq));
        self.pass_gate(cx, seq, Output::Answer { asker, call, docs, usage });
    }

    fn answer_topic(
        &mut self,
        cx: &mut Context,
        topic: TopicId,
        docs: Result<Docs, ApiError>,
        has_read_user: bool,
        has_run: bool,
    ) {
        let seq = docs.as_ref().map_or(self.view.seq(), |docs| docs.seq);
        let usage = usage::of_query(&self.queries.topics.call_of(topic).program, &docs, seq)
            .filter(|_| has_run || docs.is_err());
        self.queries.topics.on_answered(topic);
        self.queries.checks.has_failure |= docs.is_err();
        // A refusal may rest on attempts that have been thrown away.
        let is_personal = has_read_user || docs.is_err();
        let outcome = docs.map(|mut it| it.docs.remove(0).1.expect("a call has an outcome").value);
        self.pass_gate(
            cx,
            seq,
            Output::Result { topic, result: QueryResult { seq, outcome }, is_personal, usage },
        );
    }

    fn refuse(&mut self, cx: &mut Context, query: &Query, error: ApiError) {
        self.answer(cx, query, Err(error), true);
    }
}

fn docs_of(call: &QueryCall, seq: Seq, outcome: Option<DerivedValue>) -> Docs {
    let id = DocId::new(&[&call.program, "/", &call.name].concat()).expect("two names make an id");
    Docs { seq, docs: vec![(id, outcome.map(|value| Versioned { version: seq, value }))], more: false }
}

/// A page of a listing, and whether more may follow. It is read in growing parts, since a value's size is known only once
/// it is current, and all `limit` of them may be more than a run can read.
fn page(
    host: &mut RunHost<'_>,
    mut rest: IdRange,
    limit: usize,
) -> Result<(Vec<(DocId, Value)>, bool), Blocked> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    while page.len() < limit {
        let wanted = page.len().clamp(LEAST_PART, MOST_PART).min(limit - page.len());
        let part = host.list_range(rest.clone(), wanted, false)?;
        let is_last = part.len() < wanted;
        rest.above = part.last().map(|(id, _)| id.as_str().into());
        for item in part {
            if bytes >= PAGE_BYTES {
                return Ok((page, true));
            }
            bytes += item.size();
            page.push((item.0, Some(item.1)));
        }
        if is_last {
            return Ok((page, false));
        }
    }
    Ok((page, true))
}

/// The state of a watch, and whether it has too many documents. All that it lacks is asked for at once.
fn gather(host: &mut RunHost<'_>, targets: &[Target]) -> Result<(Vec<(DocId, Value)>, bool), Blocked> {
    let (mut found, mut is_whole) = (Vec::new(), true);
    for target in targets {
        let room = limits::WATCH_DOCS + limits::WATCH_TARGETS - found.len();
        let part = match target {
            Target::Id(id) => host.get(id).map(|value| found.push((id.clone(), value))),
            Target::Prefix(prefix) => host
                .list_range(IdRange::under(prefix.clone()), room + 1, false)
                .map(|listing| found.extend(listing.into_iter().map(|(id, value)| (id, Some(value))))),
        };
        is_whole &= part.is_ok();
        if host.lacks.exceeded.is_some() || found.len() > limits::WATCH_DOCS + limits::WATCH_TARGETS {
            return if is_whole { Ok((found, true)) } else { Err(Blocked) };
        }
    }
    if is_whole { Ok((found, false)) } else { Err(Blocked) }
}

fn has_uncommitted(docs: &Docs) -> bool {
    docs.docs.iter().flat_map(|(_, found)| found).any(|found| found.version == UNCOMMITTED)
}
