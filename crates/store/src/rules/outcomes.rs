//! What becomes of an event: its receipt, the reply to its sender, and the list of failures.

use tidewell_model::event::{Event, EventId, EventStatus, Failure, Outcome, Source};
use tidewell_model::outbox::{Letter, Parcel};
use tidewell_model::{EventError, EventErrorCode, Millis, Name, Seq, Text};

use super::Edit;
use super::queue::{malformed_row_error, stand_in};
use crate::format::Reader;
use crate::format::rows::{EVENTS, FAILURE_NUMBERS, FAILURES, FailureRow, OUTBOX_ENDS, RECEIPTS, Receipt};
use crate::problem::{Problem, Result};

pub fn no_such_event(id: &EventId) -> Problem {
    Problem::not_found(format!("the space has no event \"{id}\", or its outcome has expired"))
}

fn user_of(source: &Source) -> Option<Text> {
    match source {
        Source::User { user } => Some(user.clone()),
        _ => None,
    }
}

fn is_foreign(id: &EventId, own: &Name) -> bool {
    matches!(id, EventId::Local { space, .. } if space != own)
}

/// Looks an event up by its id. That does not find an effect before its first outcome.
pub fn find_event(stored: Reader<'_>, id: &EventId, only_for: Option<&Text>) -> Result<Option<EventStatus>> {
    if is_foreign(id, stored.space) {
        return Ok(None);
    }
    let found = match (stored.get(&RECEIPTS, id)?, id) {
        (Some(receipt), _) => Some((receipt.seq, receipt.user, receipt.finished)),
        (None, EventId::Local { seq, .. }) => {
            let event = stored.get(&EVENTS, seq)?.filter(|event| event.id == *id);
            event.map(|event| (event.seq, user_of(&event.source), None))
        }
        (None, EventId::Effect { .. }) => None,
    };
    let visible = found.filter(|(_, user, _)| only_for.is_none() || only_for == user.as_ref());
    Ok(visible.map(|(seq, _, finished)| EventStatus { id: id.clone(), seq, finished }))
}

impl Edit<'_> {
    /// Gives an event that is not, or no longer, on the queue its outcome, at the current seq.
    pub(super) fn conclude(&mut self, event: Event, outcome: Outcome) -> Result<()> {
        let Event { id, seq, program, stream, payload, source, key, attempt, hops, reply_to, .. } = event;
        if let (Some(reply_to), Source::Effect { space, program }) = (reply_to, &source) {
            let reply = Parcel::Reply { program: program.clone(), reply_to, outcome: outcome.clone() };
            self.send(space, hops.saturating_add(1), reply)?;
        }
        let user = user_of(&source);
        match &outcome {
            Ok(_) => self.counters.events_done += 1,
            Err(error) if error.code == EventErrorCode::Rejected => self.counters.events_done += 1,
            Err(error) => {
                let (id, failed_at, error) = (id.clone(), self.setting.now.wall, (**error).clone());
                let failure =
                    Failure { id, target: None, program, stream, payload, attempt, failed_at, error };
                self.list_failure(&FailureRow { failure, source, key });
            }
        }
        self.write_receipt(id, seq, user, outcome);
        Ok(())
    }

    /// Lists the letter that was row `number` of the outbox for `target`, and came back.
    pub(super) fn list_undeliverable(
        &mut self,
        target: &Name,
        number: u64,
        sender: &Name,
        attempt: u32,
        Letter { program, stream, payload, .. }: Letter,
        error: EventError,
    ) -> Result<()> {
        let id = EventId::Effect { source: self.space().clone(), target: target.clone(), number };
        let seq = self.next_seq();
        self.write_receipt(id.clone(), seq, None, Err(Box::new(error.clone())));
        let (target, stream, failed_at) =
            (Some(target.clone()), stream.as_str().into(), self.setting.now.wall);
        let failure = Failure { id, target, program, stream, payload, attempt, failed_at, error };
        let source = Source::Effect { space: self.space().clone(), program: sender.clone() };
        self.list_failure(&FailureRow { failure, source, key: None });
        Ok(())
    }

    /// Lists a failure for an effect that was lost to a malformed row of this kind.
    pub(super) fn report_loss(&mut self, kind: &'static str) -> Result<()> {
        let seq = self.next_seq();
        self.conclude(stand_in(self.space(), seq), Err(malformed_row_error(kind)))
    }

    fn write_receipt(&mut self, id: EventId, seq: Seq, user: Option<Text>, outcome: Outcome) {
        let receipt = Receipt { stamp: self.stamp(), seq, user, finished: Some((outcome, self.header.seq)) };
        self.put(&RECEIPTS, &id, &receipt);
        self.finished.push(EventStatus { id, seq, finished: receipt.finished });
    }

    fn list_failure(&mut self, row: &FailureRow) {
        self.header.last_failure += 1;
        let number = self.header.last_failure;
        self.put(&FAILURES, &number, row);
        self.put(&FAILURE_NUMBERS, &row.failure.id, &number);
        self.counters.events_failed += 1;
    }

    /// Takes a failure off the list, and returns its number.
    fn unlist_failure(&mut self, id: &EventId) -> Result<u64> {
        let number = self.stored.get(&FAILURE_NUMBERS, id)?.filter(|_| !is_foreign(id, self.space()));
        let number =
            number.ok_or_else(|| Problem::not_found(format!("the space has no failure \"{id}\"")))?;
        self.delete(&FAILURE_NUMBERS, id);
        self.delete(&FAILURES, &number);
        Ok(number)
    }

    pub fn dismiss_failure(&mut self, id: &EventId) -> Result<Seq> {
        self.unlist_failure(id)?;
        Ok(self.next_seq())
    }

    /// The next attempt has no `reply_to`: the sender has had its one reply.
    pub fn retry_failure(&mut self, id: &EventId) -> Result<EventStatus> {
        let number = self.unlist_failure(id)?;
        let row = self.stored.get(&FAILURES, &number)?.ok_or_else(|| FAILURES.malformed())?;
        let FailureRow { failure: Failure { target, program, stream, payload, attempt, .. }, source, key } =
            row;
        let attempt = attempt.saturating_add(1);
        if let (Some(target), Source::Effect { program: sender, .. }) = (target, &source) {
            let stream = Name::new(&stream).map_err(|_| FAILURES.malformed())?;
            let letter = Letter { program, stream, payload, reply_to: None };
            let number = self.send(&target, 0, Parcel::Letter { sender: sender.clone(), attempt, letter })?;
            let number = number.ok_or_else(|| OUTBOX_ENDS.malformed())?;
            let id = EventId::Effect { source: self.space().clone(), target, number };
            return Ok(EventStatus { id, seq: self.next_seq(), finished: None });
        }
        let user = user_of(&source);
        let event =
            Event { id: id.clone(), key, attempt, ..self.new_event(program, stream, payload, source) };
        let seq = event.seq;
        self.put(&RECEIPTS, id, &Receipt { stamp: Millis::MAX, seq, user, finished: None });
        self.accept(event)?;
        Ok(EventStatus { id: id.clone(), seq, finished: None })
    }
}
