//! Programs take turns at the head of the line of jobs that only read.
//!
//! One program may have thousands of long derived values in that line, or keep putting new ones first. So whenever the line
//! has stood for a slice, the next program's jobs move ahead of the rest, in their order.

use std::collections::VecDeque;
use std::time::Duration;

use super::slice::SLICE;
use crate::cache::JobId;
use crate::party::Party;

/// A turn lasts this much longer for each job in line, so that sorting them stays a small part of it.
const TIME_PER_JOB: Duration = Duration::from_micros(2);

#[derive(Default)]
pub struct Lead {
    party: Party,
    lasted: Duration,
}

impl Lead {
    pub(super) fn pass_when_due(
        &mut self,
        line: &mut VecDeque<JobId>,
        party_of: impl Fn(&JobId) -> Option<Party>,
        step_took: Duration,
    ) {
        if line.is_empty() {
            return self.lasted = Duration::ZERO;
        }
        self.lasted += step_took;
        if self.lasted < SLICE + TIME_PER_JOB * line.len() as u32 {
            return;
        }
        let next = line.iter().filter_map(&party_of).min_by_key(|party| (*party <= self.party, *party));
        *self = Self { party: next.unwrap_or_default(), lasted: Duration::ZERO };
        let mut others: VecDeque<JobId>;
        (*line, others) = line.iter().partition(|id| party_of(id) == next);
        line.append(&mut others);
    }
}
