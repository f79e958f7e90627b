//! Clients that wait for an event's outcome.

use std::collections::BTreeMap;

use tidewell_model::event::{EventId, EventStatus};
use tidewell_model::request::{HeldUp, Response};
use tidewell_model::{ApiError, ErrorCode, HashMap, Millis, Name};

use crate::Action;
use crate::context::Asker;

/// Beyond this, a client is told at once that its event is pending.
const MAX_WAITERS: usize = 100_000;

/// A deadline, and a number to tell equal ones apart.
type Ticket = (Millis, u64);

#[derive(Debug)]
struct Waiter {
    space: Name,
    asker: Asker,
    pending: EventStatus,
}

#[derive(Debug, Default)]
pub struct Waiters {
    by_deadline: BTreeMap<Ticket, Box<Waiter>>,
    by_event: HashMap<(Name, EventId), Vec<Ticket>>,
    issued: u64,
}

impl Waiters {
    pub fn is_full(&self) -> bool {
        self.by_deadline.len() >= MAX_WAITERS
    }

    pub fn add(&mut self, space: &Name, asker: Asker, pending: EventStatus, deadline: Millis) {
        self.issued += 1;
        let ticket = (deadline, self.issued);
        self.by_event.entry((space.clone(), pending.id.clone())).or_default().push(ticket);
        self.by_deadline.insert(ticket, Box::new(Waiter { space: space.clone(), asker, pending }));
    }

    pub fn finish(&mut self, space: &Name, status: EventStatus, out: &mut Vec<Action>) {
        for ticket in self.by_event.remove(&(space.clone(), status.id.clone())).unwrap_or_default() {
            let waiter = self.by_deadline.remove(&ticket).expect("every ticket has its waiter");
            out.push(waiter.asker.reply(Ok(Response::Event(status.clone()))));
        }
    }

    pub fn any_lapses_by(&self, time: Millis) -> bool {
        self.by_deadline.first_key_value().is_some_and(|(ticket, _)| ticket.0 <= time)
    }

    pub fn time_out(&mut self, now: Millis, out: &mut Vec<Action>) {
        while let Some((&ticket, _)) =
            self.by_deadline.first_key_value().filter(|(ticket, _)| ticket.0 <= now)
        {
            let waiter = self.remove(ticket);
            out.push(waiter.asker.reply(Ok(Response::Event(waiter.pending))));
        }
    }

    /// Tells those who wait for the events that no outcome is to be expected for now.
    pub fn turn_away(&mut self, space: &Name, events: &HeldUp, cause: &str, out: &mut Vec<Action>) {
        let is_held_up = |waiter: &Waiter| waiter.space == *space && events.contains(waiter.pending.seq);
        let held_up = self.by_deadline.iter().filter(|(_, waiter)| is_held_up(waiter));
        for ticket in held_up.map(|(&ticket, _)| ticket).collect::<Vec<_>>() {
            let Waiter { asker, pending, .. } = *self.remove(ticket);
            let message = format!("{cause}; the event {} is accepted, and stays queued", pending.id);
            out.push(asker.reply(Err(ApiError::new(ErrorCode::Unavailable, message).into())));
        }
    }

    pub fn remove_where(&mut self, departs: impl Fn(&Name) -> bool) -> Vec<Asker> {
        let departing = self.by_deadline.iter().filter(|(_, waiter)| departs(&waiter.space));
        let tickets: Vec<Ticket> = departing.map(|(&ticket, _)| ticket).collect();
        tickets.into_iter().map(|ticket| self.remove(ticket).asker).collect()
    }

    fn remove(&mut self, ticket: Ticket) -> Box<Waiter> {
        let waiter = self.by_deadline.remove(&ticket).expect("every ticket has its waiter");
        let event = (waiter.space.clone(), waiter.pending.id.clone());
        let tickets = self.by_event.get_mut(&event).expect("every waiter has its ticket");
        tickets.retain(|&other| other != ticket);
        if tickets.is_empty() {
            self.by_event.remove(&event);
        }
        waiter
    }
}
