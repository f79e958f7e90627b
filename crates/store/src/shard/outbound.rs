//! Starting programs' HTTP requests, a bounded number at a time.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::Name;

use super::Shard;
use super::agenda::Agenda;
use super::chores::RETRY_AFTER;
use crate::format::rows::RequestKey;
use crate::{Action, Context, HttpResult, HttpTicket};

const IN_FLIGHT_FOR_A_SPACE: usize = 16;
const IN_FLIGHT_FOR_A_SHARD: usize = 256;
const SPACES_PER_TICK: usize = 64;

#[derive(Debug, Default)]
pub struct Outbound {
    /// By the monotonic clock: the spaces that may have a request to start.
    pub agenda: Agenda,
    in_flight: BTreeMap<Name, BTreeSet<RequestKey>>,
    count: usize,
}

impl Outbound {
    /// The ends of those spaces' attempts will be told to their new shard.
    pub fn remove_where(&mut self, departs: impl Fn(&Name) -> bool) {
        self.agenda.remove_where(&departs);
        self.in_flight.retain(|space, _| !departs(space));
        self.count = self.in_flight.values().map(BTreeSet::len).sum();
    }
}

impl Shard {
    pub(super) fn start_http(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        for _ in 0..SPACES_PER_TICK {
            let has_room = self.outbound.count < IN_FLIGHT_FOR_A_SHARD;
            let Some(space) = self.outbound.agenda.first_due(now).filter(|_| has_room) else { return };
            let mut in_flight = self.outbound.in_flight.remove(&space).unwrap_or_default();
            let room = IN_FLIGHT_FOR_A_SPACE - in_flight.len();
            let mut next_due = Some(now + RETRY_AFTER);
            if let Some(attempts) = self.chore(context, &space, |edit| edit.start_requests(&in_flight, room))
            {
                self.outbound.count += attempts.jobs.len();
                in_flight.extend(attempts.jobs.iter().map(|job| job.ticket.key));
                context.out.held.extend(attempts.jobs.into_iter().map(|job| Action::Http(Box::new(job))));
                // A space at its bound is looked at again when an attempt ends.
                next_due = attempts
                    .next_in
                    .filter(|_| in_flight.len() < IN_FLIGHT_FOR_A_SPACE)
                    .map(|wait| now + wait);
            }
            self.outbound.agenda.set(&space, next_due);
            if !in_flight.is_empty() {
                self.outbound.in_flight.insert(space, in_flight);
            }
        }
    }

    /// Takes the end of an attempt that this shard, or an earlier leadership of it, has started.
    pub fn on_http(&mut self, context: &mut Context<'_>, ticket: HttpTicket, result: HttpResult) {
        let HttpTicket { space, key } = ticket;
        if let Some(in_flight) = self.outbound.in_flight.get_mut(&space) {
            self.outbound.count -= usize::from(in_flight.remove(&key));
            if in_flight.is_empty() {
                self.outbound.in_flight.remove(&space);
            }
        }
        if self.range.contains(space.space_hash()) {
            self.chore(context, &space, |edit| edit.finish_request(key, result));
            self.outbound.agenda.set(&space, Some(context.now.mono));
        }
    }
}
