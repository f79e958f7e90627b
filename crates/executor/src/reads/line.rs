//! Which of clients' reads a space takes on, and for how long.
//!
//! A read is dropped when its asker gives up, so no time goes to answers that nobody awaits. Long queries that shared the
//! thread evenly would all end together and too late, so one of them at a time gets every other slice.
//! A query that writes have sent from load to load until it was dropped gets its turn at once when it is called again.

use std::collections::BTreeSet;

use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::{ApiError, ErrorCode, Millis, limits, mark};

use super::{Answerer, Reads};
use crate::cache::JobId;
use crate::context::Context;
use crate::scheduler::Scheduler;
use crate::scheduler::job::{Job, LOSSES_OF_A_WHOLE_CALL, Losses, Task, Wait};
use crate::scheduler::query::Query;
use crate::view::View;
use crate::watches::{BUSY_PATIENCE, Watches};

const QUERIES_AT_ONCE: usize = 4096;
/// New queries are refused while more jobs than this have been in line for this long without a break. A longer line would
/// soon hold only queries that cannot end in time.
const SHORT_LINE: usize = 16;
const STANDING_LINE: Millis = 200;
/// How many of the oldest reads a full space looks through for one to turn away.
const OLDEST: usize = 256;
/// How long a query that has starved is waited for.
const REPEAT_WITHIN: Millis = 10_000;

/// The last query that starved.
struct Starved {
    call: QueryCall,
    to_clients: bool,
    until: Millis,
}

impl Starved {
    fn is_repeated_by(&self, query: &Query) -> bool {
        query.watch().is_none() && matches!(&query.selection, Selection::Query(call) if **call == self.call)
    }
}

#[derive(Default)]
pub struct QueryLine {
    /// Since when every new query has found a long line.
    crowded_since: Option<Millis>,
    /// All the reads that have a job.
    deadlines: BTreeSet<(Millis, JobId)>,
    leader: Option<JobId>,
    starved: Option<Box<Starved>>,
    /// Its repeat. There is one at a time, or their turns would follow one another.
    favoured: Option<JobId>,
}

impl QueryLine {
    pub fn forget(&mut self, id: JobId, query: &Query) {
        self.deadlines.remove(&(query.deadline, id));
    }
}

impl Reads {
    pub fn next_deadline(&self) -> Option<Millis> {
        let deadline = self.line.deadlines.first().map(|(deadline, _)| *deadline);
        deadline.into_iter().chain(self.line.starved.as_ref().map(|it| it.until)).min()
    }

    pub fn admit_queries(&mut self, view: &mut View, scheduler: &mut Scheduler, watches: &mut Watches) {
        let due: Vec<_> = self.early.extract_if(.., |query| query.min_seq <= view.seq()).collect();
        for query in due {
            let favoured = self.line.favoured.and_then(|id| scheduler.get(id));
            let is_free = favoured.is_none_or(|job| job.losses().count < LOSSES_OF_A_WHOLE_CALL);
            let starved = self.line.starved.take_if(|it| is_free && it.is_repeated_by(&query));
            let losses = starved
                .as_ref()
                .map(|it| Losses { count: LOSSES_OF_A_WHOLE_CALL, to_clients: it.to_clients });
            self.start_query(view, scheduler, watches, Box::new(query), losses.unwrap_or_default());
            if starved.is_some() {
                mark!("a query that has starved is called again");
                self.line.favoured = Some(scheduler.last_job());
            }
        }
    }

    /// With a single loss it has only waited for one load, which no turn would make quicker.
    fn remember_if_starved(&mut self, scheduler: &Scheduler, id: JobId, now: Millis) {
        let (job, line) = (&scheduler[id], &mut self.line);
        if let Task::Answer(query) = job.task()
            && let Selection::Query(call) = &query.selection
            && job.has_waited()
            && job.losses().count > 1
            && line.starved.is_none()
            && line.favoured != Some(id)
        {
            let (call, to_clients) = ((**call).clone(), job.losses().to_clients);
            line.starved = Some(Box::new(Starved { call, to_clients, until: now + REPEAT_WITHIN }));
        }
    }

    pub fn start_when_current(
        &mut self,
        view: &mut View,
        scheduler: &mut Scheduler,
        watches: &mut Watches,
        query: Query,
    ) {
        if query.min_seq > view.seq() {
            self.early.push(query);
        } else {
            self.start_query(view, scheduler, watches, Box::new(query), Losses::default());
        }
    }

    pub(super) fn start_query(
        &mut self,
        view: &mut View,
        scheduler: &mut Scheduler,
        watches: &mut Watches,
        query: Box<Query>,
        losses: Losses,
    ) {
        let deadline = query.deadline;
        let id = scheduler.spawn(Task::Answer(query), losses, false);
        self.line.deadlines.insert((deadline, id));
        self.equal_calls.add(id, scheduler[id].task());
        watches.take_over_result(view, scheduler, id);
    }

    /// For a job that has been preempted, and is last in line. The lead goes to the oldest that has time enough to end.
    pub fn let_a_query_lead(&mut self, scheduler: &mut Scheduler, id: JobId, now: Millis) {
        let line = &mut self.line;
        if line.leader.is_none_or(|leader| !scheduler.is_preempted(leader)) {
            let earliest = (now + 2 * Millis::from(limits::RUN_CPU_MS), JobId(0));
            let mut in_time = line.deadlines.range(earliest..).map(|(_, id)| *id);
            let may_lead = |job: &Job| job.slices() > 0 && job.rerun_due().is_none();
            line.leader = in_time.find(|id| may_lead(&scheduler[*id]) && scheduler.is_preempted(*id));
        }
        if line.leader == Some(id) {
            scheduler.move_up(id, 1);
        }
    }
}

fn too_many() -> ApiError {
    ApiError::new(ErrorCode::Overloaded, "too many reads are waiting for derived values")
}

impl Answerer<'_> {
    /// False if it is refused.
    pub fn take_on(&mut self, cx: &mut Context, query: Query) -> bool {
        let is_crowded =
            self.scheduler.client_reads > SHORT_LINE && self.scheduler.ready_readers() > SHORT_LINE;
        let since = is_crowded.then(|| self.reads.line.crowded_since.unwrap_or(cx.now));
        self.reads.line.crowded_since = since;
        let is_standing = since.is_some_and(|since| cx.now >= since + STANDING_LINE);
        if is_standing || !self.finds_place_for_a_query(cx) {
            mark!("a read is refused, as too many wait");
            query.turn_away(cx, too_many().into());
            return false;
        }

        self.scheduler.client_reads += 1;
        self.view.expect(query.min_seq, cx.now);
        self.reads.early.push(query);
        true
    }

    /// Reads that wait for one slow load or index must not keep out those that need neither.
    fn finds_place_for_a_query(&mut self, cx: &mut Context) -> bool {
        if self.scheduler.client_reads < QUERIES_AT_ONCE {
            return true;
        }
        let mut oldest = self.reads.line.deadlines.iter().take(OLDEST).map(|(_, id)| *id);
        let blocked =
            oldest.find(|id| matches!(*self.scheduler[*id].wait(), Wait::Job(_) | Wait::Loads { .. }));
        blocked.map(|id| self.drop_query(cx, id, too_many())).is_some()
    }

    pub fn drop_abandoned_queries(&mut self, cx: &mut Context) {
        self.reads.line.starved.take_if(|it| it.until <= cx.now);
        while let Some(&(_, id)) = self.reads.line.deadlines.first().filter(|(at, _)| *at <= cx.now) {
            let wait = self.scheduler[id].wait();
            let is_ready = *wait == Wait::Nothing || wait.is_for_a_grant();
            let query = self.scheduler[id].query_mut().expect("only a query has a deadline");
            let code = match query.watch().map(|watch| watch.began_at + BUSY_PATIENCE) {
                Some(latest) if is_ready && cx.now < latest => {
                    self.reads.line.deadlines.remove(&(std::mem::replace(&mut query.deadline, latest), id));
                    self.reads.line.deadlines.insert((latest, id));
                    continue;
                }
                Some(_) if is_ready => ErrorCode::Overloaded,
                Some(_) => ErrorCode::Unavailable,
                None => {
                    self.reads.remember_if_starved(self.scheduler, id, cx.now);
                    ErrorCode::Unavailable
                }
            };
            self.drop_query(cx, id, ApiError::new(code, "the read did not end in time"));
        }
    }

    /// The refusal tells nothing of the state, so it need not pass the gate.
    fn drop_query(&mut self, cx: &mut Context, id: JobId, error: ApiError) {
        self.reads.parked.retain(|parked| *parked != id);
        let (query, _) = self.reads.take_query(self.view, self.scheduler, id);
        if query.watch().is_some() {
            return self.refuse(cx, &query, error);
        }
        self.scheduler.client_reads -= 1;
        query.turn_away(cx, error.into());
    }
}
