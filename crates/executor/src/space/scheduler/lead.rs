//! Programs take turns at the head of the line of jobs that only read.
//!
//! One program may have thousands of long derived values in that line, or keep putting new ones first. So whenever the line
//! has stood for a slice, the next program's jobs move ahead of the rest, in their order.

use std::collections::VecDeque;
use std::time::Duration;

use super::schedule::{LONG_RUNS, SLICE};
use crate::cache::JobId;
use crate::party::Party;
use crate::space::Scheduler;

/// A turn lasts this much longer for each job in line, so that sorting them stays a small part of it.
const TIME_PER_JOB: Duration = Duration::from_micros(2);

#[derive(Default)]
pub struct Lead {
    party: Party,
    lasted: Duration,
}

impl Scheduler {
    pub(super) fn pass_lead_when_due(&mut self, step_took: Duration) {
        let Self { lead, ready_readers: line, jobs, .. } = self;
        lead.lasted = if line.is_empty() { Duration::ZERO } else { lead.lasted + step_took };
        if lead.lasted < SLICE + TIME_PER_JOB * line.len() as u32 {
            return;
        }
        let party_of = |id: &JobId| jobs.get(id).map(|job| job.party);
        let next = line.iter().filter_map(party_of).min_by_key(|party| (*party <= lead.party, *party));
        *lead = Lead { party: next.unwrap_or_default(), lasted: Duration::ZERO };
        let mut others: VecDeque<JobId>;
        (*line, others) = line.iter().partition(|id| party_of(id) == next);
        line.append(&mut others);
    }

    /// Values that nobody waits for leave the room for long runs to others, once their program has a few under way.
    /// This is the one of those that gets the job's step instead.
    pub(super) fn stands_in_for(&self, id: JobId) -> Option<JobId> {
        let job = Some(&self[id]).filter(|job| !job.demanded)?;
        let is_alike = |other: &JobId| self[*other].party == job.party && !self[*other].demanded;
        let mut alike = self.preempted.iter().copied().filter(is_alike);
        alike.next().filter(|_| 1 + alike.count() >= LONG_RUNS)
    }
}
