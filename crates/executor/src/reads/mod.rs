//! Clients' reads that involve derived values, and their calls of programs' queries.
//!
//! An answer is the state at one seq, and leaves once that has committed. If the view holds nothing beyond the feed that matters, that
//! is the space's own seq. Otherwise the answer is taken as a wave is cut and rides with it: it is the
//! state at the wave's seq, unless the wave is refused or a change before it touches what was read.
//!
//! `line` admits them, and `equal_calls` share a run.

mod equal_calls;
mod line;

use tidewell_model::budget::{Grant, Kind};
use tidewell_model::load::Versioned;
use tidewell_model::request::{Docs, Refusal, Response, Selection};
use tidewell_model::run::{Blocked, Host};
use tidewell_model::watch::Target;
use tidewell_model::wave::{DerivedValue, IdRange, Lack};
use tidewell_model::{
    ApiError, DocId, ErrorCode, EventError, EventErrorCode, HashSet, Millis, Seq, limits, mark,
};

use crate::cache::span::Span;
use crate::cache::{CellIx, Edge, JobId, Value};
use crate::commit::journal::Journal;
use crate::context::Context;
use crate::footprint::{Footprint, Touched};
use crate::gate::{Gate, Output};
use crate::graph::Graph;
use crate::rare::has_a_blank;
use crate::scheduler::Scheduler;
use crate::scheduler::host::{Lacks, RunHost};
use crate::scheduler::job::{Losses, Task};
use crate::scheduler::query::docs_of;
use crate::scheduler::query::{Asker, Query, Watch};
use crate::size::{MIB, Size};
use crate::usage::{Tally, usage_of_query};
use crate::view::View;
use crate::watches::{Publisher, Watches};
use equal_calls::EqualCalls;
use line::QueryLine;

const PAGE_BYTES: usize = 4 * MIB;
/// How many values a page reads at a time.
const LEAST_PART: usize = 16;
const MOST_PART: usize = 128;
pub const ANSWER_BYTES: usize = 32 * MIB;
/// Stands for the seq of the wave that a query rides with.
const UNCOMMITTED: Seq = Seq::MAX;

pub struct Riding {
    query: Box<Query>,
    docs: Docs,
    footprint: Footprint,
    losses: Losses,
    has_read_user: bool,
    grant: Option<Grant>,
}

#[derive(Default)]
pub struct Reads {
    line: QueryLine,
    equal_calls: EqualCalls,
    /// Those for a seq that the feed has not reached.
    early: Vec<Query>,
    /// Jobs that wait for a wave to be cut.
    parked: Vec<JobId>,
    riding: Vec<Riding>,
}

has_a_blank!(Reads);

/// The reads, with what an answer is taken from and what it passes on its way out.
pub struct Answerer<'a> {
    pub reads: &'a mut Reads,
    pub view: &'a mut View,
    pub scheduler: &'a mut Scheduler,
    pub graph: &'a Graph,
    pub journal: &'a Journal,
    pub watches: &'a mut Watches,
    pub gate: &'a mut Gate,
    pub tally: &'a mut Tally,
}

impl Reads {
    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    pub fn has_riding(&self) -> bool {
        !self.riding.is_empty()
    }

    /// Of those that ride.
    pub fn footprints(&self) -> impl Iterator<Item = &Footprint> {
        self.riding.iter().map(|riding| &riding.footprint)
    }

    fn park_query(&mut self, scheduler: &mut Scheduler, id: JobId) {
        scheduler[id].wait_for_wave();
        self.parked.push(id);
        scheduler.lift_shield(id);
    }

    /// Has the parked queries look again: all, or those whose reads may have changed. True if there were any.
    /// A watched query that is fit for a wave which goes anyway stays, since it might not get a step before that.
    pub fn wake_parked_queries(
        &mut self,
        view: &View,
        scheduler: &mut Scheduler,
        journal: &Journal,
        only_unsure: bool,
    ) -> bool {
        let parked = std::mem::take(&mut self.parked);
        let stays = |id: &JobId| {
            let has_a_seat = scheduler[*id].rerun_due().is_some() && !journal.is_empty();
            (only_unsure || has_a_seat) && !scheduler.is_unsure(view, *id)
        };
        let (parked, due): (Vec<_>, _) = parked.into_iter().partition(stays);
        self.parked = parked;
        due.iter().for_each(|id| scheduler.wake(*id, false));
        !due.is_empty()
    }

    /// What the oldest parked query has read. Were these values left to take their chances, a query that needs
    /// more of them than a wave carries would wait for as long as they keep changing.
    pub fn awaited_values(&self, scheduler: &Scheduler) -> HashSet<CellIx> {
        let oldest = self.parked.iter().filter(|&&id| !scheduler[id].spoiled()).min();
        let reads = oldest.into_iter().flat_map(|id| &scheduler[*id].attempt().reads);
        reads.filter_map(Edge::cell).collect()
    }

    /// Starts again the riding queries that a change has touched, or with `None` all of them.
    pub fn withdraw_queries(
        &mut self,
        view: &mut View,
        scheduler: &mut Scheduler,
        watches: &mut Watches,
        touched: Option<&Touched>,
    ) {
        let is_void =
            |riding: &mut Riding| touched.is_none_or(|touched| riding.footprint.is_touched(touched));
        for riding in self.riding.extract_if(.., is_void).collect::<Vec<_>>() {
            riding.footprint.release(view.cache_mut());
            mark!("a riding read is withdrawn");
            self.start_query(
                view,
                scheduler,
                watches,
                riding.query,
                Losses { count: riding.losses.count + 1, to_clients: true },
            );
        }
    }

    fn take_query(&mut self, view: &mut View, scheduler: &mut Scheduler, id: JobId) -> (Box<Query>, Losses) {
        scheduler.leave_reruns(id);
        let job = scheduler.remove_job(view, id);
        let losses = job.losses();
        let (Task::Answer(query), waiters) = job.into_remains() else { unreachable!("the job is a query's") };
        self.line.forget(id, &query);
        self.equal_calls.forget(id, &query);
        scheduler.wake_all(waiters);
        (query, losses)
    }
}

impl Answerer<'_> {
    pub fn host(&mut self, owner: JobId) -> RunHost<'_> {
        self.scheduler.host(self.view, self.graph.members(), self.graph.version(), owner)
    }

    pub fn publisher(&mut self) -> Publisher<'_> {
        Publisher { watches: self.watches, view: self.view, gate: self.gate, tally: self.tally }
    }

    pub fn finish_query(&mut self, cx: &mut Context, id: JobId, outcome: DerivedValue) -> Result<(), Lacks> {
        self.scheduler[id].watch_mut().into_iter().for_each(|watch| watch.has_run = true);
        let is_call = matches!(self.scheduler[id].task(), Task::Answer(query) if matches!(query.selection, Selection::Query(_)));
        match outcome {
            // What sent it to that load may no longer be so.
            Err(error)
                if error.code == EventErrorCode::LoadFailed
                    && self.scheduler.doubts(self.view, id).next().is_some() =>
            {
                self.scheduler.spoil(self.view, id);
                self.scheduler.wake(id, false);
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
                self.scheduler[id].attempt_mut().outcome = Some(outcome);
                self.reads.share_run(self.view, self.scheduler, id);
                return self.step_query(cx, id);
            }
        }
        Ok(())
    }

    /// Gives what the job lacks, if it must wait.
    pub fn step_query(&mut self, cx: &mut Context, id: JobId) -> Result<(), Lacks> {
        let needs = Vec::from_iter(self.scheduler.doubts(self.view, id).cloned());
        if !needs.is_empty() {
            mark!("a watched query waits to learn whether its result stands");
            return Err(Lacks { needs, ..Lacks::default() });
        }
        let Some(docs) = self.evaluate_query(cx, id)? else { return Ok(()) };
        let needs_no_wave =
            self.journal.is_empty() && !has_uncommitted(&docs) && self.removals_seen(id).next().is_none();
        let bytes = docs.size();
        let is_petty = needs_no_wave && docs.seq <= self.view.committed() || self.gate.is_petty(cx, bytes);
        let Ok(grant) = self.scheduler.grant_for_output(self.view, cx, id, (Kind::Answers, bytes), is_petty)
        else {
            return Ok(());
        };
        if needs_no_wave {
            let (kept, has_read_user) = (
                self.watches.keep_result(self.view, self.scheduler, cx, id),
                self.scheduler[id].attempt().has_read_user,
            );
            let (query, _) = self.reads.take_query(self.view, self.scheduler, id);
            self.answer(cx, &query, kept.map(|()| docs), has_read_user, grant);
        } else {
            self.scheduler.keep_grant(id, grant);
            self.reads.park_query(self.scheduler, id);
            // Were it spoiled, it would miss the next wave too.
            if self.scheduler[id].is_long() && self.scheduler[id].rerun_due().is_none() {
                self.scheduler.shield_until_cut(id, cx.now);
            }
        }
        Ok(())
    }

    /// The values that a read has found absent, though the store still has them. Were one to come back before its
    /// removal has committed, nothing would tell a watcher.
    fn removals_seen(&self, id: JobId) -> impl Iterator<Item = &DocId> {
        let (job, removed) = (&self.scheduler[id], &self.graph.removed());
        let is_read =
            matches!(job.task(), Task::Answer(query) if !matches!(query.selection, Selection::Query(_)));
        let reads = if is_read && !removed.is_empty() { &job.attempt().reads[..] } else { &[] };
        reads.iter().flat_map(|edge| {
            let (cell, range) = match edge {
                Edge::Cell(ix) => (removed.get(&self.view.cache()[*ix].id), None),
                Edge::Range(range) => (
                    None,
                    range.prefix.starts_with('@').then(|| removed.range::<str, _>(Span::of(range).bounds())),
                ),
            };
            cell.into_iter().chain(range.into_iter().flatten())
        })
    }

    /// `None` if the job has failed.
    fn evaluate_query(&mut self, cx: &mut Context, id: JobId) -> Result<Option<Docs>, Lacks> {
        let Task::Answer(query) = self.scheduler[id].task() else { unreachable!("the job is a query's") };
        let selection = query.selection.clone();
        let (seq, outcome) = (self.view.seq(), self.scheduler[id].attempt().outcome.clone());
        let mut host = self.host(id);
        let found = match selection {
            Selection::Ids(ids) => {
                host.get_many(&ids).map(|values| (ids.into_iter().zip(values).collect(), false))
            }
            Selection::List { range, limit } => page(&mut host, range, limit as usize),
            Selection::Targets(targets) => gather(&mut host, &targets),
            Selection::Query(call) => return Ok(Some(docs_of(&call, seq, outcome))),
        };
        let lacks = host.lacks;
        let Ok::<(Vec<(DocId, Value)>, bool), _>((values, more)) = found else {
            return Err(lacks);
        };
        if values.size() > ANSWER_BYTES {
            let message = format!("the answer would be larger than the limit of {ANSWER_BYTES} bytes");
            self.fail_query(cx, id, &EventError::new(EventErrorCode::LimitExceeded, message));
            return Ok(None);
        }
        let docs = values.into_iter().map(|(id, value)| {
            let version = self.version_of(&id);
            (id, value.map(|value| Versioned { version, value }))
        });
        Ok(Some(Docs { seq: self.view.seq(), docs: docs.collect(), more }))
    }

    fn version_of(&self, id: &DocId) -> Seq {
        let cell = self.view.cache().find(id).map(|ix| &self.view.cache()[ix]);
        cell.filter(|cell| cell.pending().is_none()).map_or(UNCOMMITTED, |cell| cell.version())
    }

    /// Takes the parked queries' answers from the view as the wave that is being cut will commit it.
    /// Gives those that lack something after all.
    pub fn board_queries(&mut self, cx: &mut Context) -> Vec<(JobId, Lacks)> {
        let mut blocked = Vec::new();
        for id in std::mem::take(&mut self.reads.parked) {
            if self.scheduler.is_unsure(self.view, id) {
                self.scheduler.lift_shield(id);
                self.scheduler.wake(id, false);
                continue;
            }
            let docs = self.evaluate_query(cx, id).map_err(|lacks| blocked.push((id, lacks)));
            let Ok(Some(docs)) = docs else { continue };
            let is_postponed = |id: &DocId| {
                self.view.cache().find(id).is_some_and(|ix| self.view.cache()[ix].ledger.value_changed)
            };
            if docs.docs.iter().map(|(id, _)| id).chain(self.removals_seen(id)).any(is_postponed) {
                mark!("a read waits for a value that did not fit in the wave");
                self.reads.park_query(self.scheduler, id);
                continue;
            }
            if let Err(error) = self.watches.keep_result(self.view, self.scheduler, cx, id) {
                let (query, _) = self.reads.take_query(self.view, self.scheduler, id);
                self.refuse(cx, &query, error);
                continue;
            }
            let attempt = self.scheduler[id].attempt_mut();
            let (footprint, has_read_user) =
                (attempt.take_footprint(self.view.cache_mut()), attempt.has_read_user);
            let grant = self.scheduler.take_grant_of(id, Kind::Answers);
            let (query, losses) = self.reads.take_query(self.view, self.scheduler, id);
            mark!("a read rides with a wave");
            self.reads.riding.push(Riding { query, docs, footprint, losses, has_read_user, grant });
        }
        blocked
    }

    pub fn answer_riding_queries(&mut self, cx: &mut Context, seq: Seq) {
        for Riding { query, mut docs, footprint, has_read_user, grant, .. } in
            std::mem::take(&mut self.reads.riding)
        {
            footprint.release(self.view.cache_mut());
            docs.seq = seq;
            docs.docs
                .iter_mut()
                .flat_map(|(_, found)| found)
                .for_each(|found| found.version = found.version.min(seq));
            self.answer(cx, &query, Ok(docs), has_read_user, grant);
        }
    }

    fn fail_query(&mut self, cx: &mut Context, id: JobId, error: &EventError) {
        let code = match error.code {
            EventErrorCode::LoadFailed => ErrorCode::LoadFailed,
            EventErrorCode::NoHandler => ErrorCode::NotFound,
            _ if self.graph.lack_behind(error) == Some(Lack::Disk) => ErrorCode::Overloaded,
            _ => ErrorCode::LimitExceeded,
        };
        let (query, _) = self.reads.take_query(self.view, self.scheduler, id);
        self.refuse(cx, &query, ApiError::new(code, error.message.clone()));
    }

    pub fn fail_early_queries(&mut self, cx: &mut Context, error: &ApiError) {
        self.watches.fail_watches(cx.now, error);
        for query in std::mem::take(&mut self.reads.early) {
            self.refuse(cx, &query, error.clone());
        }
    }

    /// Sends the askers back to the store, which knows the next holder.
    pub fn refuse_queries(&mut self, cx: &mut Context) {
        self.watches.end_subscriptions_lapsed_by(cx, Millis::MAX);
        let started = self.scheduler.jobs().filter_map(|job| match job.task() {
            Task::Answer(query) => Some(&**query),
            _ => None,
        });
        let riding = self.reads.riding.iter().map(|riding| &*riding.query);
        for query in self.reads.early.iter().chain(started).chain(riding) {
            mark!("a lease ends under a read");
            query.turn_away(cx, Refusal::Elsewhere(None));
        }
    }

    fn answer(
        &mut self,
        cx: &mut Context,
        query: &Query,
        docs: Result<Docs, ApiError>,
        has_read_user: bool,
        grant: Option<Grant>,
    ) {
        let (asker, call) = match query.asker {
            Asker::Client(asker, call) => (asker, call),
            Asker::Topic(Watch { topic, has_run, .. }) => {
                return self.publisher().answer_topic(cx, topic, docs, has_read_user, has_run, grant);
            }
        };
        let seq = docs.as_ref().map_or(self.view.seq(), |docs| docs.seq);
        // A former holder may have counted it, with an answer that came too late.
        let usage =
            query.call().filter(|_| !call.is_repeat()).and_then(|call| usage_of_query(call, &docs, seq));
        if let Some(output) =
            self.gate.pass(self.view, cx, seq, Output::Answer { asker, call, docs, usage }, grant)
        {
            self.let_out(cx, output);
        }
    }

    fn refuse(&mut self, cx: &mut Context, query: &Query, error: ApiError) {
        self.answer(cx, query, Err(error), true, None);
    }

    pub fn let_out(&mut self, cx: &mut Context, output: Output) {
        let Output::Answer { asker, call, docs, usage } = output else {
            return self.publisher().let_result_out(cx, output);
        };
        usage.into_iter().for_each(|usage| self.tally.count_query(self.view, cx, usage));
        self.scheduler.client_reads -= 1;
        cx.reply(asker, call, docs.map(Response::Docs).map_err(Refusal::from));
    }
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
        let left = limits::WATCH_DOCS + limits::WATCH_TARGETS - found.len();
        let part = match target {
            Target::Id(id) => host.get(id).map(|value| found.push((id.clone(), value))),
            Target::Prefix(prefix) => host
                .list_range(IdRange::under(prefix.clone()), left + 1, false)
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
