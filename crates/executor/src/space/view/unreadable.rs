//! Records of the space's own that no copy can read.
//!
//! To go on without programs, edges or queued events would give wrong answers or drop accepted work, and
//! a repaired disk may bring them back. So the space keeps trying, and after each try that fails it tells
//! the store. That shows it to operators, fails the events that it can read, and releases the clients that wait.

use tidewell_model::request::{HeldUp, Request};
use tidewell_model::{ApiError, ErrorCode, Millis};

use crate::context::{Context, Purpose};
use crate::loader::Want;
use crate::space::{Space, SpaceView};

/// The next try brings the next report.
const REPORT_PATIENCE: Millis = 500;
/// Those who still wait are at the end of a line.
const EVENTS_NAMED: usize = 4096;

impl SpaceView {
    pub fn describe_load(&self, want: &Want) -> String {
        match want {
            Want::Doc(ix) if self.cache[*ix].id.is_index_row() => "a row of an index".to_owned(),
            Want::Range { range, .. } if range.prefix.starts_with('@') => "the rows of an index".to_owned(),
            Want::Doc(ix) => format!("the document {:?}", self.cache[*ix].id),
            Want::Range { range, .. } => format!("the documents under {:?}", range.prefix),
            Want::LikelyReads => "the first event's likely documents".to_owned(),
            Want::Seed(_) => "the event's seed".to_owned(),
            Want::Code(_) => "the program's code".to_owned(),
            Want::Programs { .. } => "the space's programs".to_owned(),
            Want::Graph { .. } => "the inputs of the space's derived values".to_owned(),
            Want::Changes { .. } => "the space's latest changes".to_owned(),
            Want::Backlog { .. } | Want::OutboxCount => "the space's queued events".to_owned(),
            Want::Senders => "the space's undelivered effects".to_owned(),
            Want::Events { program, .. } => format!("the queued events of {program:?}"),
        }
    }
}

impl Space {
    pub(super) fn report_unreadable(&mut self, cx: &mut Context, want: &Want) {
        cx.stats.unreadable_loads += 1;
        let records = self.view.describe_load(want);
        if matches!(want, Want::Programs { .. } | Want::Graph { .. }) {
            let error = ApiError::new(ErrorCode::LoadFailed, format!("no copy can read {records}"));
            self.fail_early_queries(cx, &error);
        }
        if !std::mem::replace(&mut self.has_logged_unreadable, true) {
            tracing::error!(space = %self.name, "no copy can read {records}; trying until one can");
        }
        let held_up = match want {
            Want::Programs { .. } | Want::Graph { .. } => HeldUp::All,
            Want::Backlog { after } if self.view.opening.is_none() => HeldUp::After(*after),
            Want::Events { program, .. } => {
                HeldUp::These(self.scheduler.queue.last_seqs(program, EVENTS_NAMED))
            }
            _ => HeldUp::After(0),
        };
        let request = Request::Unreadable { epoch: self.epoch, records: records.into(), held_up };
        cx.call(self.name.clone(), request, cx.now + REPORT_PATIENCE, (self.id, Purpose::Report));
    }
}
