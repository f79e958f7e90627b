//! Clients that wait for an event's outcome.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::outbox::RowPlace;
use tidewell_model::request::{HeldUp, Response};
use tidewell_model::{ApiError, ErrorCode, HashMap, Millis, Name, SpaceHash};

use crate::Action;
use crate::context::Asker;

/// Beyond this, a client is told at once that its event is pending.
const MAX_WAITERS: usize = 100_000;

/// A deadline, and a number to tell equal ones apart.
type Lapse = (Millis, u64);

/// Nearly always tells events apart, and is cheaper to keep than their names.
type Bucket = (SpaceHash, u64);

fn bucket_of(space: &Name, id: &EventId) -> Bucket {
    let (EventId::Local { seq: number, .. } | EventId::Effect { place: RowPlace { number, .. }, .. }) = id;
    (space.space_hash(), *number)
}

#[derive(Debug)]
struct Waiter {
    space: Name,
    asker: Asker,
    pending: EventStatus,
}

#[derive(Debug, Default)]
pub struct Waiters {
    by_deadline: BTreeMap<Lapse, Box<Waiter>>,
    by_event: HashMap<Bucket, SmallVec<[Lapse; 1]>>,
    issued: u64,
}

impl Waiters {
    pub fn is_full(&self) -> bool {
        self.by_deadline.len() >= MAX_WAITERS
    }

    pub fn add(&mut self, space: &Name, asker: Asker, pending: EventStatus, deadline: Millis) {
        self.issued += 1;
        let lapse = (deadline, self.issued);
        self.by_event.entry(bucket_of(space, &pending.id)).or_default().push(lapse);
        self.by_deadline.insert(lapse, Box::new(Waiter { space: space.clone(), asker, pending }));
    }

    pub fn finish(&mut self, space: &Name, status: &EventStatus, out: &mut Vec<Action>) {
        if self.by_event.is_empty() {
            return;
        }
        let bucket = bucket_of(space, &status.id);
        for lapse in self.by_event.remove(&bucket).unwrap_or_default() {
            let waiter = self.by_deadline.remove(&lapse).expect("every lapse has its waiter");
            if waiter.space == *space && waiter.pending.id == status.id {
                out.push(waiter.asker.reply(Ok(Response::Event(status.clone()))));
            } else {
                self.by_deadline.insert(lapse, waiter);
                self.by_event.entry(bucket).or_default().push(lapse);
            }
        }
    }

    pub fn any_lapses_by(&self, time: Millis) -> bool {
        self.by_deadline.first_key_value().is_some_and(|(lapse, _)| lapse.0 <= time)
    }

    pub fn time_out(&mut self, now: Millis, out: &mut Vec<Action>) {
        while let Some((&lapse, _)) = self.by_deadline.first_key_value().filter(|(lapse, _)| lapse.0 <= now) {
            let waiter = self.remove(lapse);
            out.push(waiter.asker.reply(Ok(Response::Event(waiter.pending))));
        }
    }

    /// Tells those who wait for the events that no outcome is to be expected for now.
    pub fn turn_away(&mut self, space: &Name, events: &HeldUp, cause: &str, out: &mut Vec<Action>) {
        let is_held_up = |waiter: &Waiter| waiter.space == *space && events.contains(waiter.pending.seq);
        let held_up = self.by_deadline.iter().filter(|(_, waiter)| is_held_up(waiter));
        for lapse in held_up.map(|(&lapse, _)| lapse).collect::<Vec<_>>() {
            let Waiter { asker, pending, .. } = *self.remove(lapse);
            let message = format!("{cause}; the event {} is accepted, and stays queued", pending.id);
            out.push(asker.reply(Err(ApiError::new(ErrorCode::Unavailable, message).into())));
        }
    }

    pub fn refuse_all_of(&mut self, space: &Name, error: &ApiError, out: &mut Vec<Action>) {
        let own = self.by_deadline.iter().filter(|(_, waiter)| waiter.space == *space);
        for lapse in own.map(|(&lapse, _)| lapse).collect::<Vec<_>>() {
            out.push(self.remove(lapse).asker.reply(Err(error.clone().into())));
        }
    }

    pub fn into_askers(self) -> impl Iterator<Item = Asker> {
        self.by_deadline.into_values().map(|waiter| waiter.asker)
    }

    fn remove(&mut self, lapse: Lapse) -> Box<Waiter> {
        let waiter = self.by_deadline.remove(&lapse).expect("every lapse has its waiter");
        let event = bucket_of(&waiter.space, &waiter.pending.id);
        let lapses = self.by_event.get_mut(&event).expect("every waiter has its lapse");
        lapses.retain(|other| *other != lapse);
        if lapses.is_empty() {
            self.by_event.remove(&event);
        }
        waiter
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::message::CallId;
    use tidewell_model::{Message, NodeId};

    use super::*;

    #[test]
    fn events_with_the_same_number_do_not_get_each_others_outcomes() {
        let (space, other) = (Name::new("a").unwrap(), Name::new("b").unwrap());
        let ids = [
            EventId::Local { space: space.clone(), seq: 7, leadership: Default::default() },
            EventId::Effect {
                source: other,
                target: space.clone(),
                place: RowPlace { number: 7, ..RowPlace::default() },
            },
        ];
        let status =
            |id: &EventId| EventStatus { id: id.clone(), seq: 7, finished: None, cause: Default::default() };
        let mut waiters = Waiters::default();
        for (node, id) in (0..).zip(&ids) {
            let asker = Asker { node: NodeId(node), id: CallId { boot: 0, lane: 0, number: 0 } };
            waiters.add(&space, asker, status(id), 100);
        }
        for (node, id) in (0..).zip(&ids) {
            let mut out = Vec::new();
            waiters.finish(&space, &status(id), &mut out);
            assert!(matches!(out[..], [Action::Send(to, Message::Reply { .. })] if to == NodeId(node)));
        }
        assert!(!waiters.any_lapses_by(100));
    }
}
