//! Runs the outbox's errands through the space's loads and its gate.

use tidewell_model::Name;
use tidewell_model::request::{Request, Response};

use super::Errand;
use crate::context::{Context, Purpose};
use crate::loader::Priority;
use crate::space::Space;
use crate::space::committer::gate::Output;

impl Space {
    pub(in crate::space) fn drain_outbox(&mut self, cx: &mut Context) {
        while let Some(errand) = self.outbox.next_errand() {
            match errand {
                Errand::Deliver { target, after, rows } => {
                    self.pass_gate(cx, self.view.seq(), Output::Delivery { target, after, rows });
                }
                Errand::Load(want) => self.view.load(want, Priority::FIRST_BLOCKING, None),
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

    pub(in crate::space) fn on_outbox_timer(&mut self, cx: &mut Context) {
        self.outbox.on_timer(cx.now);
        if let Some(marks) = self.outbox.start_trim(cx.now) {
            self.call(cx, Request::Trim { marks }, Purpose::Trim);
        }
    }

    pub(in crate::space) fn on_trimmed(&mut self, succeeded: bool) {
        if let Some(want) = self.outbox.on_trimmed(succeeded) {
            self.view.load_for_space(want);
        }
    }
}
