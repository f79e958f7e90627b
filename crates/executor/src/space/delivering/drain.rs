//! Runs the outbox's errands, and keeps handlers from filling it beyond its limit.

use tidewell_model::outbox::{Effect, RowPlace};
use tidewell_model::request::{Request, Response};
use tidewell_model::run::RunOutput;
use tidewell_model::{EventError, EventErrorCode, Name, Seq, limits};

use crate::cache::JobId;
use crate::context::{Context, Purpose};
use crate::loader::{Priority, Want};
use crate::outbox::Errand;
use crate::space::Space;
use crate::space::committing::gate::Output;
use crate::space::running::job::Task;

/// An upper estimate of the outbox's rows: the store's last count, and all sent since it was asked for.
#[derive(Default)]
pub struct Quota {
    pub effects_committed: u64,
    counted_rows: u64,
    counted_at: u64,
    /// The store found the space full at this seq, so events up to it fail until it says otherwise.
    pub full_at: Seq,
}

impl Quota {
    pub fn on_count(&mut self, rows: u64, effects_committed: u64) {
        if effects_committed >= self.counted_at {
            (self.counted_rows, self.counted_at) = (rows, effects_committed);
        }
    }

    fn rows(&self) -> u64 {
        self.counted_rows + self.effects_committed - self.counted_at
    }
}

impl Space {
    pub(in crate::space) fn drain_outbox(&mut self, cx: &mut Context) {
        while let Some(errand) = self.outbox.next_errand() {
            match errand {
                Errand::Deliver { target, after, rows } => {
                    self.pass_gate(cx, self.seq, Output::Delivery { target, after, rows });
                }
                Errand::Load(want) => self.load(want, Priority::FIRST_BLOCKING, None),
            }
        }
    }

    pub(in crate::space) fn on_delivered(
        &mut self,
        cx: &mut Context,
        target: Name,
        answer: Option<Response>,
    ) {
        let mark = if let Some(Response::Delivered(mark)) = answer { Some(mark) } else { None };
        match self.outbox.on_delivered(&target, mark, cx.now, cx.config.trim_delay) {
            Ok(passed) => cx.stats.effects_delivered += passed,
            Err(mark) => {
                let purpose = Purpose::Resume { target: target.clone(), head: mark.head() };
                self.call(cx, Request::Resume { epoch: self.epoch, target, mark }, purpose);
            }
        }
    }

    pub(in crate::space) fn on_resumed(
        &mut self,
        cx: &mut Context,
        target: Name,
        head: RowPlace,
        answer: Option<Response>,
    ) {
        match answer {
            Some(Response::Resume(delivered)) => self.outbox.on_resumed(target, head, delivered),
            _ => self.outbox.back_off(target, cx.now),
        }
    }

    pub(in crate::space) fn trim_if_due(&mut self, cx: &mut Context) {
        if let Some(marks) = self.outbox.start_trim(cx.now) {
            self.call(cx, Request::Trim { marks }, Purpose::Trim);
        }
    }

    pub(in crate::space) fn on_trimmed(&mut self, succeeded: bool) {
        if let Some(want) = self.outbox.on_trimmed(succeeded) {
            self.load_for_space(want);
        }
    }

    /// Fails a run that does not fit the space or its outbox. The estimate knows nothing of deliveries, so
    /// before the latter it puts the run off until the store has counted, and is then false.
    pub(in crate::space) fn check_quota(&mut self, id: JobId, output: &mut RunOutput) -> bool {
        let full_at = self.quota.full_at;
        if matches!(&self.job(id).task, Task::Handle(event) if event.seq <= full_at) {
            fail(output, limits::SPACE_IS_FULL.into());
            return true;
        }
        let rows =
            output.effects.iter().filter(|effect| !matches!(effect, Effect::Cancel { .. })).count() as u64;
        if rows == 0 || self.quota.rows() + self.journal.effects + rows <= limits::OUTBOX_ROWS {
            return true;
        }
        if !std::mem::replace(&mut self.job(id).counted_outbox, true) {
            self.spoil(id);
            self.wait_for_loads(id, vec![Want::OutboxCount]);
            return false;
        }
        fail(output, format!("the space's outbox would exceed the limit of {} rows", limits::OUTBOX_ROWS));
        true
    }
}

fn fail(output: &mut RunOutput, message: String) {
    output.outcome = Err(Box::new(EventError::new(EventErrorCode::LimitExceeded, message)));
    output.effects.clear();
}
