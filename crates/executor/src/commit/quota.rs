//! Keeps handlers from filling the space, its queue or its outbox beyond the limit.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::outbox::Effect;
use tidewell_model::run::RunOutput;
use tidewell_model::wave::{Wave, needs_room, needs_share};
use tidewell_model::{EventError, EventErrorCode, Millis, Name, Seq, limits, mark};

use super::journal::Journal;
use crate::cache::JobId;
use crate::context::Context;
use crate::loader::Want;
use crate::scheduler::Scheduler;
use crate::scheduler::job::Task;
use crate::view::View;

/// Room beyond the outbox's limit, for the programs that have asked for at most this share of what another has.
const RESERVE_ONE_IN: u64 = 10;
/// Such a count may read a million keys.
const SENDERS_LAST: Millis = 5_000;
const OVER_SHARE_LASTS: Millis = 1_000;

/// An upper estimate of the outbox's rows: the store's last count, and all sent since it was asked for.
#[derive(Default)]
pub struct Quota {
    counted_rows: u64,
    counted_at: u64,
    /// While the outbox is half full: each program's rows at the store's last count, and all that it has asked for since.
    asked: BTreeMap<Name, u64>,
    recount_senders_at: Millis,
    /// The store found the space full at this seq, so events up to it that add to it fail until it says otherwise.
    full_at: Seq,
    /// Until then, no wave has runs that add to the space.
    pub(super) lacks_disk_until: Millis,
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
    fn is_modest(&self, program: &Name) -> bool {
        let own = self.asked.get(program).copied().unwrap_or(0);
        self.asked.values().any(|other| *other > RESERVE_ONE_IN * own)
    }

    pub fn on_outbox_count(&mut self, rows: u64, effects_committed: u64) {
        if effects_committed >= self.counted_at {
            (self.counted_rows, self.counted_at) = (rows, effects_committed);
            if rows < limits::OUTBOX_ROWS_FOR_POSTS {
                (self.asked, self.recount_senders_at) = Default::default();
            }
        }
    }

    pub fn on_senders(&mut self, senders: Vec<(Name, u64)>, now: Millis) {
        if self.counted_rows >= limits::OUTBOX_ROWS_FOR_POSTS {
            (self.asked, self.recount_senders_at) = (senders.into_iter().collect(), now + SENDERS_LAST);
        }
    }

    /// With 0, the space has room again.
    pub fn set_full_at(&mut self, seq: Seq) {
        self.full_at = seq;
    }

    /// Fails a run that does not fit the space's queue or outbox. The estimate knows nothing of deliveries, so
    /// before the latter it puts the run off until the store has counted, and is then false.
    pub fn check_quota(
        &mut self,
        view: &mut View,
        scheduler: &mut Scheduler,
        journal: &Journal,
        cx: &Context,
        id: JobId,
        output: &mut RunOutput,
    ) -> bool {
        let limit = cx.config.backlog_events;
        if scheduler.queue.len() as u64 >= limit
            && self.multiplies_backlog(view, scheduler, id, &output.effects, limit)
        {
            mark!("a run fails that would multiply a full backlog");
            fail(
                output,
                format!("the run sends to a program that has reached the limit of {limit} pending events"),
            );
            return true;
        }
        let rows =
            output.effects.iter().filter(|effect| !matches!(effect, Effect::Cancel { .. })).count() as u64;
        if rows == 0 || self.fits_outbox(scheduler, journal, id, rows) {
            return true;
        }
        if scheduler[id].may_count_outbox() {
            scheduler.spoil(view, id);
            let asks_whose = cx.now >= self.recount_senders_at;
            scheduler.wait_for_loads(
                view,
                id,
                vec![if asks_whose { Want::Senders } else { Want::OutboxCount }],
            );
            return false;
        }
        fail(output, format!("the space's outbox would exceed the limit of {} rows", limits::OUTBOX_ROWS));
        true
    }

    /// True if it has failed the run.
    pub fn fail_if_full(&self, scheduler: &Scheduler, id: JobId, output: &mut RunOutput) -> bool {
        let (job, quota) = (&scheduler[id], self);
        let lacks_room = matches!(job.task(), Task::Handle(event) if event.seq <= quota.full_at)
            && match output.outcome {
                Ok(_) if job.attempt().writes.values().any(Option::is_some) => true,
                _ => needs_room(&output.outcome, &output.effects),
            };
        if lacks_room {
            fail(output, limits::SPACE_IS_FULL.into());
        }
        lacks_room
    }

    pub fn stop_confined_runs(&mut self, journal: &Journal, cx: &Context, wave: &Wave, seq: Seq) {
        let refused = BTreeSet::from_iter(wave.handled.iter().map(|run| run.seq));
        let runs = journal.open().iter().filter(|run| refused.contains(&run.event.seq));
        let (programs, through) =
            (runs.map(|run| run.event.program.clone()).collect(), (seq, cx.now + OVER_SHARE_LASTS));
        self.over_share = Some(Box::new(OverShare { refused, programs, through }));
    }

    pub fn fail_if_over_share(
        &self,
        view: &View,
        scheduler: &Scheduler,
        now: Millis,
        id: JobId,
        output: &mut RunOutput,
    ) {
        let job = &scheduler[id];
        if let Some(OverShare { refused, programs, through: (seq, until) }) = self.over_share.as_deref()
            && let Task::Handle(event) = job.task()
            && (event.seq <= *seq && now < *until && programs.contains(&event.program)
                || refused.contains(&event.seq))
            && view.is_confined(&event.program)
            && (output.outcome.is_ok() && job.attempt().writes.values().any(Option::is_some)
                || needs_share(&output.outcome, &output.effects))
        {
            fail(output, format!("the run would take the space past the limit {}", limits::CONFINED_SHARE));
        }
    }

    fn fits_outbox(&mut self, scheduler: &Scheduler, journal: &Journal, id: JobId, rows: u64) -> bool {
        let quota = self;
        let all =
            quota.counted_rows + journal.effects_committed() - quota.counted_at + journal.effects() + rows;
        if quota.counted_rows >= limits::OUTBOX_ROWS_FOR_POSTS
            && let Task::Handle(event) = scheduler[id].task()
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
    fn multiplies_backlog(
        &self,
        view: &View,
        scheduler: &Scheduler,
        id: JobId,
        effects: &[Effect],
        limit: u64,
    ) -> bool {
        let Task::Handle(event) = scheduler[id].task() else { return false };
        let targets = Vec::from_iter(effects.iter().filter_map(|effect| match effect {
            Effect::Send { target, letter, .. } if *target == view.lease().name => Some(&letter.program),
            _ => None,
        }));
        let queue = &scheduler.queue;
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
