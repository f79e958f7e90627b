//! A derived value that is waited for works for its *patron*: the oldest event among those that wait, or else the oldest read.
//!
//! Its loads have the patron's place in line (priority inheritance). And a patron that has lost keeps what they brought, or
//! in a full cache each of its attempts would wait for the same loads again, and be as likely to lose.

use tidewell_model::{limits, mark};

use super::Scheduler;
use super::job::{Patron, Task, Wait};
use crate::cache::{Edge, JobId};
use crate::view::View;

impl Scheduler {
    /// Whether the job is a handler's, or a derived value that a handler waits for.
    pub fn works_for_a_handler(&self, id: JobId) -> bool {
        let job = &self[id];
        job.is_writer() || self.get(job.patron.job).is_some_and(|patron| patron.is_writer())
    }

    /// The handler whose work is lost with that of a derived value. An index keeps what its earlier batches did.
    pub fn handler_behind(&self, view: &View, id: JobId) -> Option<JobId> {
        let job = &self[id];
        let is_value = matches!(job.task, Task::Derive(cell) if !view.cache()[cell].is_index());
        (is_value && self.works_for_a_handler(id)).then_some(job.patron.job)
    }

    /// For a job that is about to let go of its documents. The patron keeps no more than it could have read itself.
    pub(super) fn bequeath(&mut self, view: &mut View, id: JobId) {
        let job = &self[id];
        if !job.has_waited || job.patron.job == id {
            return;
        }
        let Some(patron) = self.get(job.patron.job).filter(|patron| patron.losses.count > 0) else {
            return;
        };
        let loaded_bytes = patron.holding.loaded_bytes + job.attempt.value_bytes + job.attempt.id_bytes;
        if loaded_bytes > limits::RUN_READ_BYTES || patron.holding.is_stalled {
            return;
        }
        mark!("a job that has lost keeps what was loaded for it");
        let mut cells = Vec::from_iter(job.attempt.reads.iter().filter_map(Edge::cell));
        cells.extend(&*job.held_cells);
        cells.extend(if let Task::Derive(own) = job.task { Some(own) } else { None });
        let (patron, spans) = (job.patron.job, job.held_spans.listed.clone());
        cells.into_iter().for_each(|ix| self.hold(view, patron, ix));
        let patron = &mut self[patron];
        patron.held_spans.listed.extend(spans);
        patron.holding.loaded_bytes = loaded_bytes;
    }

    /// Makes a job, and all that it waits for, work for the patron, unless they do for an earlier one.
    pub fn demand(&mut self, view: &mut View, mut id: JobId, patron: Patron) {
        while let Some(job) = self.get(id) {
            let is_earlier = job.patron < patron && self.get(job.patron.job).is_some();
            if job.demanded && (job.patron == patron || is_earlier) {
                return;
            }
            let job = self.jobs.get_mut(id.0).expect("the job has not ended");
            (job.demanded, job.patron) = (true, patron);
            match &job.wait {
                Wait::Job(next) => id = *next,
                Wait::Loads { wants, .. } => view.promote(wants, job.priority(id)),
                Wait::Rest(_) => self.wake(id, true),
                Wait::Nothing | Wait::Wave => {}
            }
        }
    }
}
