//! Keeps handlers from filling the space, its queue or its outbox beyond the limit.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::outbox::Effect;
use tidewell_model::run::RunOutput;
use tidewell_model::wave::{Wave, needs_room, needs_share};
use tidewell_model::{EventError, EventErrorCode, Millis, Name, Seq, limits, mark};

use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Want;
use crate::space::scheduler::job::Task;
use crate::space::{Committer, Space};

/// Room beyond the outbox's limit, for the programs that have asked for at most this share of what another has.
const RESERVE_ONE_IN: u64 = 10;
/// Such a count may read a million keys.
const SENDERS_LAST: Millis = 5_000;
const OVER_SHARE_LASTS: Millis = 1_000;

/// An upper estimate of the outbox's rows: the store's last count, and all sent since it was asked for.
#[derive(Default)]
pub struct Quota {
    pub effects_committed: u64,
    counted_rows: u64,
    counted_at: u64,
    /// While the outbox is half full: each program's rows at the store's last count, and all that it has asked for since.
    asked: BTreeMap<Name, u64>,
    recount_senders_at: Millis,
    /// The store found the space full at this seq, so events up to it that add to it fail until it says otherwise.
    pub full_at: Seq,
    over_share: Option<Box<OverShare>>,
}

/// Which events of confined programs fail if they add to the space. For any other, the store is asked again.
struct OverShare {
    refused: BTreeSet<Seq>,
    /// So do all of the same programs up to this seq, until that time.
    programs: BTreeSet<Name>,
    through: (Seq, Millis),
}

impl Quota {
    fn rows(&self) -> u64 {
        self.counted_rows + self.effects_committed - self.counted_at
    }

    fn is_modest(&self, program: &Name) -> bool {
        let own = self.asked.get(program).copied().unwrap_or(0);
        self.asked.values().any(|other| *other > RESERVE_ONE_IN * own)
    }
}

impl Committer {
    pub fn on_outbox_count(&mut self, rows: u64, effects_committed: u64) {
        if effects_committed >= self.quota.counted_at {
            (self.quota.counted_rows, self.quota.counted_at) = (rows, effects_committed);
            if rows < limits::OUTBOX_ROWS_FOR_POSTS {
                (self.quota.asked, self.quota.recount_senders_at) = Default::default();
            }
        }
    }

    pub fn on_senders(&mut self, senders: Vec<(Name, u64)>, now: Millis) {
        if self.quota.counted_rows >= limits::OUTBOX_ROWS_FOR_POSTS {
            (self.quota.asked, self.quota.recount_senders_at) =
                (senders.into_iter().collect(), now + SENDERS_LAST);
        }
    }

    pub fn effects_committed(&self) -> u64 {
        self.quota.effects_committed
    }
}

impl Space {
    /// Fails a run that does not fit the space's queue or outbox. The estimate knows nothing of deliveries, so
    /// before the latter it puts the run off until the store has counted, and is then false.
    pub(super) fn check_quota(&mut self, cx: &Context, id: JobId, output: &mut RunOutput) -> bool {
        let limit = cx.config.backlog_events;
        if self.scheduler.queue.len() as u64 >= limit && self.multiplies_backlog(id, &output.effects, limit) {
            mark!("a run fails that would multiply a full backlog");
            fail(
                output,
                format!("the run sends to a program that has reached the limit of {limit} pending events"),
            );
            return true;
        }
        let rows =
            output.effects.iter().filter(|effect| !matches!(effect, Effect::Cancel { .. })).count() as u64;
        if rows == 0 || self.fits_outbox(id, rows) {
            return true;
        }
        if !std::mem::replace(&mut self.scheduler[id].counted_outbox, true) {
            self.spoil(id);
            let asks_whose = cx.now >= self.committer.quota.recount_senders_at;
            self.wait_for_loads(id, vec![if asks_whose { Want::Senders } else { Want::OutboxCount }]);
            return false;
        }
        fail(output, format!("the space's outbox would exceed the limit of {} rows", limits::OUTBOX_ROWS));
        true
    }

    /// True if it has failed the run.
    pub(super) fn fail_if_full(&self, id: JobId, output: &mut RunOutput) -> bool {
        let (job, quota) = (&self.scheduler[id], &self.committer.quota);
        let lacks_room = matches!(&job.task, Task::Handle(event) if event.seq <= quota.full_at)
            && match output.outcome {
                Ok(_) if job.attempt.writes.values().any(Option::is_some) => true,
                _ => needs_room(&output.outcome, &output.effects),
            };
        if lacks_room {
            fail(output, limits::SPACE_IS_FULL.into());
        }
        lacks_room
    }

    pub(super) fn stop_confined_runs(&mut self, cx: &mut Context, wave: &Wave, seq: Seq) {
        let refused = BTreeSet::from_iter(wave.handled.iter().map(|run| run.seq));
        let runs = self.committer.journal.open.iter().filter(|run| refused.contains(&run.event.seq));
        let (programs, through) =
            (runs.map(|run| run.event.program.clone()).collect(), (seq, cx.now + OVER_SHARE_LASTS));
        self.committer.quota.over_share = Some(Box::new(OverShare { refused, programs, through }));
        self.keep_first_runs(cx, 0);
    }

    pub(super) fn fail_if_over_share(&self, now: Millis, id: JobId, output: &mut RunOutput) {
        let job = &self.scheduler[id];
        if let Some(OverShare { refused, programs, through: (seq, until) }) =
            self.committer.quota.over_share.as_deref()
            && let Task::Handle(event) = &job.task
            && (event.seq <= *seq && now < *until && programs.contains(&event.program)
                || refused.contains(&event.seq))
            && self.view.is_confined(&event.program)
            && (output.outcome.is_ok() && job.attempt.writes.values().any(Option::is_some)
                || needs_share(&output.outcome, &output.effects))
        {
            fail(output, format!("the run would take the space past the limit {}", limits::CONFINED_SHARE));
        }
    }

    fn fits_outbox(&mut self, id: JobId, rows: u64) -> bool {
        let quota = &mut self.committer.quota;
        let all = quota.rows() + self.committer.journal.effects + rows;
        if quota.counted_rows >= limits::OUTBOX_ROWS_FOR_POSTS
            && let Task::Handle(event) = &self.scheduler[id].task
        {
            *quota.asked.entry(event.program.clone()).or_default() += rows;
            if all > limits::OUTBOX_ROWS && quota.is_modest(&event.program) {
                return all <= limits::OUTBOX_ROWS + limits::OUTBOX_ROWS / RESERVE_ONE_IN;
            }
        }
        all <= limits::OUTBOX_ROWS
    }

    /// A run that sends a single event only hands its own place on. If that goes to another program, there is room for as
    /// many again. The store could only hold such sends back together with all others within the space.
    fn multiplies_backlog(&self, id: JobId, effects: &[Effect], limit: u64) -> bool {
        let Task::Handle(event) = &self.scheduler[id].task else { return false };
        let targets = Vec::from_iter(effects.iter().filter_map(|effect| match effect {
            Effect::Send { target, letter, .. } if *target == self.name => Some(&letter.program),
            _ => None,
        }));
        let queue = &self.scheduler.queue;
        match targets[..] {
            [only] => *only != event.program && queue.is_behind(only, 2 * limit),
            _ => BTreeSet::from_iter(targets).iter().any(|program| queue.is_behind(program, limit)),
        }
    }
}

fn fail(output: &mut RunOutput, message: String) {
    output.outcome = Err(Box::new(EventError::new(EventErrorCode::LimitExceeded, message)));
    output.effects.clear();
}
