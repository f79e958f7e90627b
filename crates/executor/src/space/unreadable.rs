//! Records of the space's own that no copy can read.
//!
//! To go on without programs, edges or queued events would give wrong answers or drop accepted work, and
//! a repaired disk may bring them back. So the space keeps trying, and after each try that fails it tells
//! the store. That shows it to operators, fails the events that it can read, and releases the clients that wait.

use tidewell_model::request::{HeldUp, Request};
use tidewell_model::{ApiError, ErrorCode, Millis};

use super::Space;
use crate::context::{Context, Purpose};
use crate::loader::Want;

/// The next try brings the next report.
const REPORT_PATIENCE: Millis = 500;
/// Those who still wait are at the end of a line.
const EVENTS_NAMED: usize = 4096;

impl Space {
    pub(super) fn report_unreadable(&mut self, cx: &mut Context, want: &Want) {
        cx.stats.unreadable_loads += 1;
        let records = self.view.describe_load(want);
        if matches!(want, Want::Programs { .. } | Want::Graph { .. }) {
            let error = ApiError::new(ErrorCode::LoadFailed, format!("no copy can read {records}"));
            self.answerer().fail_early_queries(cx, &error);
        }
        if !std::mem::replace(&mut self.has_logged_unreadable, true) {
            tracing::error!(space = %self.view.lease().name, "no copy can read {records}; trying until one can");
        }
        let held_up = match want {
            Want::Programs { .. } | Want::Graph { .. } => HeldUp::All,
            Want::Backlog { after } if self.view.is_open() => HeldUp::After(*after),
            Want::Events { program, .. } => {
                HeldUp::These(self.scheduler.queue.last_seqs(program, EVENTS_NAMED))
            }
            _ => HeldUp::After(0),
        };
        let request =
            Request::Unreadable { epoch: self.view.lease().epoch, records: records.into(), held_up };
        cx.call(
            self.view.lease().name.clone(),
            request,
            cx.now + REPORT_PATIENCE,
            (self.view.lease().id, Purpose::Report),
        );
    }
}
