//! Which of clients' reads a space takes on, and for how long.
//!
//! A read is dropped when its asker gives up, so no time goes to answers that nobody awaits. Long queries that shared the
//! thread evenly would all end together and too late, so one of them at a time gets every other slice.
//! A query that writes have sent from load to load until it was dropped gets its turn at once when it is called again.

use std::collections::BTreeSet;

use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::{ApiError, ErrorCode, Millis, limits, mark};

use super::Query;
use crate::cache::JobId;
use crate::context::Context;
use crate::space::committer::turn::LOSSES_OF_A_WHOLE_CALL;
use crate::space::scheduler::job::{Job, Losses, Task, Wait};
use crate::space::{Queries, Space};

const QUERIES_AT_ONCE: usize = 4096;
/// New queries are refused while more jobs than this have been in line for this long without a break. A longer line would
/// soon hold only queries that cannot end in time.
const SHORT_LINE: usize = 16;
const STANDING_LINE: Millis = 200;
/// How many of the oldest reads a full space looks through for one to turn away.
const OLDEST: usize = 256;
/// How long a query that has starved is waited for.
const REPEAT_WITHIN: Millis = 10_000;
/// How long a watched query may wait to begin, and may then take if it lacks only time on the thread.
pub const BUSY_PATIENCE: Millis = 30_000;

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
    pub(super) fn forget(&mut self, id: JobId, query: &Query) {
        self.deadlines.remove(&(query.deadline, id));
    }
}

impl Queries {
    pub fn next_deadline(&self) -> Option<Millis> {
        let deadline = self.line.deadlines.first().map(|(deadline, _)| *deadline);
        deadline.into_iter().chain(self.line.starved.as_ref().map(|it| it.until)).min()
    }
}

impl Space {
    pub fn on_query(&mut self, cx: &mut Context, query: Query) {
        let is_crowded = self.queries.count > SHORT_LINE && self.scheduler.ready_readers() > SHORT_LINE;
        let since = is_crowded.then(|| self.queries.line.crowded_since.unwrap_or(cx.now));
        self.queries.line.crowded_since = since;
        let is_standing = since.is_some_and(|since| cx.now >= since + STANDING_LINE);
        if is_standing || !self.make_room_for_a_query(cx) {
            mark!("a read is refused, as too many wait");
            return query.turn_away(cx, too_many().into());
        }
        self.last_active = cx.now;
        self.queries.count += 1;
        self.expect(query.min_seq, cx.now);
        self.queries.early.push(query);
        self.catch_up(cx);
    }

    /// Reads that wait for one slow load or index must not keep out those that need neither.
    fn make_room_for_a_query(&mut self, cx: &mut Context) -> bool {
        if self.queries.count < QUERIES_AT_ONCE {
            return true;
        }
        let mut oldest = self.queries.line.deadlines.iter().take(OLDEST).map(|(_, id)| *id);
        let blocked = oldest.find(|id| matches!(self.scheduler[*id].wait, Wait::Job(_) | Wait::Loads { .. }));
        blocked.map(|id| self.drop_query(cx, id, too_many())).is_some()
    }

    pub(in crate::space) fn admit_queries(&mut self) {
        let due: Vec<_> =
            self.queries.early.extract_if(.., |query| query.min_seq <= self.view.seq()).collect();
        for query in due {
            let favoured = self.queries.line.favoured.and_then(|id| self.scheduler.get(id));
            let is_free = favoured.is_none_or(|job| job.losses.count < LOSSES_OF_A_WHOLE_CALL);
            let starved = self.queries.line.starved.take_if(|it| is_free && it.is_repeated_by(&query));
            let losses = starved
                .as_ref()
                .map(|it| Losses { count: LOSSES_OF_A_WHOLE_CALL, to_clients: it.to_clients });
            self.start_query(Box::new(query), losses.unwrap_or_default());
            if starved.is_some() {
                mark!("a query that has starved is called again");
                self.queries.line.favoured = Some(self.scheduler.last_job());
            }
        }
    }

    /// With a single loss it has only waited for one load, which no turn would make quicker.
    fn remember_if_starved(&mut self, id: JobId, now: Millis) {
        let (job, line) = (&self.scheduler[id], &mut self.queries.line);
        if let Task::Answer(query) = &job.task
            && let Selection::Query(call) = &query.selection
            && job.has_waited
            && job.losses.count > 1
            && line.starved.is_none()
            && line.favoured != Some(id)
        {
            let (call, to_clients) = ((**call).clone(), job.losses.to_clients);
            line.starved = Some(Box::new(Starved { call, to_clients, until: now + REPEAT_WITHIN }));
        }
    }

    pub(super) fn start_query(&mut self, query: Box<Query>, losses: Losses) {
        let deadline = query.deadline;
        let id = self.scheduler.spawn(Task::Answer(query), losses, false);
        self.queries.line.deadlines.insert((deadline, id));
        self.queries.equal_calls.add(id, &self.scheduler[id].task);
        self.take_over_result(id);
    }

    pub(in crate::space) fn drop_abandoned_queries(&mut self, cx: &mut Context) {
        self.queries.line.starved.take_if(|it| it.until <= cx.now);
        while let Some(&(_, id)) = self.queries.line.deadlines.first().filter(|(at, _)| *at <= cx.now) {
            let Job { task: Task::Answer(query), wait, .. } = &mut self.scheduler[id] else {
                unreachable!("only a query has a deadline")
            };
            let code = match query.watch().map(|watch| watch.began_at + BUSY_PATIENCE) {
                Some(latest) if *wait == Wait::Nothing && cx.now < latest => {
                    self.queries.line.deadlines.remove(&(std::mem::replace(&mut query.deadline, latest), id));
                    self.queries.line.deadlines.insert((latest, id));
                    continue;
                }
                Some(_) if *wait == Wait::Nothing => ErrorCode::Overloaded,
                Some(_) => ErrorCode::Unavailable,
                None => {
                    self.remember_if_starved(id, cx.now);
                    ErrorCode::Unavailable
                }
            };
            self.drop_query(cx, id, ApiError::new(code, "the read did not end in time"));
        }
    }

    /// The refusal tells nothing of the state, so it need not pass the gate.
    fn drop_query(&mut self, cx: &mut Context, id: JobId, error: ApiError) {
        self.queries.parked.retain(|parked| *parked != id);
        let (query, _) = self.take_query(id);
        if query.watch().is_some() {
            return self.refuse(cx, &query, error);
        }
        self.queries.count -= 1;
        query.turn_away(cx, error.into());
    }

    /// For a job that has been preempted, and is last in line. The lead goes to the oldest that has time enough to end.
    pub(in crate::space) fn let_a_query_lead(&mut self, id: JobId, now: Millis) {
        let line = &mut self.queries.line;
        if line.leader.is_none_or(|leader| !self.scheduler.is_preempted(leader)) {
            let earliest = (now + 2 * Millis::from(limits::RUN_CPU_MS), JobId(0));
            let mut in_time = line.deadlines.range(earliest..).map(|(_, id)| *id);
            let may_lead = |job: &Job| job.slices > 0 && job.rerun_due().is_none();
            line.leader =
                in_time.find(|id| may_lead(&self.scheduler[*id]) && self.scheduler.is_preempted(*id));
        }
        if line.leader == Some(id) {
            self.scheduler.move_up(id, 1);
        }
    }
}

fn too_many() -> ApiError {
    ApiError::new(ErrorCode::Overloaded, "too many reads are waiting for derived values")
}
