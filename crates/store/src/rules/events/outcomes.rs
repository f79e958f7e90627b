//! What becomes of an event: its receipt, and the reply to its sender.

use tidewell_model::event::{Event, EventId, EventStatus, Outcome, Source};
use tidewell_model::outbox::Parcel;

use tidewell_model::storage::Period;
use tidewell_model::trace::Spent;
use tidewell_model::{Cause, EventError, Millis, Name, Seq, Text};

use super::queue::{is_stand_in, malformed_row_error, stand_in};
use super::set_aside::unreadable_event_error;
use crate::format::rows::{Conclusion, EVENTS, OLD_OUTCOMES, RECEIPTS, Receipt, outcomes};
use crate::format::{Header, Reader, ShortId, Span};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

pub fn no_such_event(id: &EventId) -> Problem {
    Problem::not_found(format!("the space has no event \"{id}\", or its outcome has expired"))
}

pub(super) fn is_foreign(id: &EventId, own: &Name) -> bool {
    matches!(id, EventId::Local { space, .. } if space != own)
}

/// Looks an event up by its id. That does not find an effect before its first outcome.
pub fn find_event(
    stored: Reader<'_>,
    header: &Header,
    id: &EventId,
    only_for: Option<&Text>,
) -> Result<Option<EventStatus>> {
    find_in(stored, header, &stored.periods()?, id, only_for)
}

fn is_a_stand_ins(receipt: &Receipt) -> bool {
    let errors = || [malformed_row_error(EVENTS.kind), unreadable_event_error()];
    matches!(&receipt.finished, Some((Err(error), _)) if receipt.user.is_none() && errors().contains(error))
}

fn find_in(
    stored: Reader<'_>,
    header: &Header,
    periods: &[Period],
    id: &EventId,
    only_for: Option<&Text>,
) -> Result<Option<EventStatus>> {
    if is_foreign(id, stored.space) {
        return Ok(None);
    }
    let receipt_of = |id: &EventId| -> Result<Option<Receipt>> {
        let found = stored.find(&outcomes(), periods, &ShortId::new(id, stored.space)).transpose();
        match found.or_else(|| stored.find(&OLD_OUTCOMES, periods, id).transpose()).transpose()? {
            Some(conclusion) => Ok(Some(conclusion.into_receipt(id))),
            None => stored.get(&RECEIPTS, id),
        }
    };
    let queued = |seq: &Seq| if header.may_be_queued(*seq) { stored.get(&EVENTS, seq) } else { Ok(None) };
    // A row that cannot be read has lost its id, and fails under its seq alone.
    let of_row = |seq: Seq| receipt_of(&stand_in(stored.space, seq).id);
    let found = match (receipt_of(id)?, id) {
        (Some(Receipt { seq, user, finished: None, cause, .. }), _) => {
            Some((seq, user, of_row(seq)?.filter(is_a_stand_ins).and_then(|it| it.finished), cause))
        }
        (Some(receipt), _) => Some((receipt.seq, receipt.user, receipt.finished, receipt.cause)),
        (None, EventId::Local { seq, .. }) => match queued(seq)?.filter(|event| event.id == *id) {
            Some(event) => Some((event.seq, event.poster(), None, event.cause)),
            None => of_row(*seq)?.map(|it| {
                // Anyone may have posted it, and its error tells nothing of that.
                let user = if is_a_stand_ins(&it) { only_for.cloned() } else { it.user };
                (it.seq, user, it.finished, it.cause)
            }),
        },
        (None, EventId::Effect { .. }) => None,
    };
    Ok(found.and_then(|found| status_of(id, found, only_for)))
}

/// An event's seq, poster, outcome and cause.
type Found = (Seq, Option<Text>, Option<(Outcome, Seq)>, Cause);

fn status_of(
    id: &EventId,
    (seq, user, finished, cause): Found,
    only_for: Option<&Text>,
) -> Option<EventStatus> {
    (only_for.is_none() || only_for == user.as_ref()).then(|| EventStatus {
        id: id.clone(),
        seq,
        finished,
        // A post without a trace has no cause, and is shown just as it was answered.
        cause: if cause == Cause::NONE { cause } else { cause.by(user) },
    })
}

impl Edit<'_, part::Outcomes> {
    /// Like [`find_event`], but with no scan and mostly with no read, since every client of a backlog asks again and again.
    pub fn find_event(&mut self, id: &EventId, only_for: Option<&Text>) -> Result<Option<EventStatus>> {
        if let EventId::Local { seq, .. } = id
            && let Some(event) = self.cache.event(*seq).filter(|event| event.id == *id)
        {
            return Ok(status_of(id, (event.seq, event.poster(), None, event.cause.clone()), only_for));
        }
        let periods = self.expiry().periods()?;
        find_in(self.stored, self.before, &periods, id, only_for)
    }

    pub(in crate::rules) fn answer_sender(&mut self, event: &Event, outcome: &Outcome) -> Result<()> {
        if let (Some(reply_to), Some((space, _, program))) = (event.reply_to.clone(), event.source.sender()) {
            let answers = if let EventId::Effect { place, .. } = &event.id { place.number } else { 0 };
            let reply =
                Parcel::Reply { answers, program: program.clone(), reply_to, outcome: outcome.clone() };
            self.outbox().send(space, event.hops.through_send(), event.as_cause(), reply)?;
        }
        Ok(())
    }

    /// Gives an event that is not, or no longer, on the queue its outcome.
    pub(in crate::rules) fn conclude(
        &mut self,
        event: &Event,
        outcome: Outcome,
        commit_seq: Seq,
    ) -> Result<()> {
        self.conclude_run(event, outcome, commit_seq, None)
    }

    pub(in crate::rules) fn conclude_run(
        &mut self,
        event: &Event,
        outcome: Outcome,
        commit_seq: Seq,
        spent: Option<Spent>,
    ) -> Result<()> {
        self.note_outcome(event, &outcome, spent);
        self.answer_sender(event, &outcome)?;
        if is_stand_in(event) {
            self.end_retry_at(event.seq, (&outcome, commit_seq));
        }
        match &outcome {
            Err(error) if event.is_failed_by(error) => self.failures().list_failed_event(event, error),
            _ => {
                self.counters.events_done += 1;
                if event.attempt > 1 {
                    self.failures().forget_seed(&event.id);
                }
                if let Source::Gap(value) = &event.source {
                    self.followed().end_gap(&event.program, &event.stream, value, &event.id)?;
                }
            }
        }
        self.keep_outcome(event, outcome, commit_seq);
        Ok(())
    }

    /// The row that cannot be read may be a retry's, whose receipt would show it as pending for good. The receipt keeps the
    /// outcome until the row is taken back or given up. One that cannot be read either must not hold the queue up.
    fn end_retry_at(&mut self, seq: Seq, (outcome, commit_seq): (&Outcome, Seq)) {
        let mut found = None;
        _ = self.stored.scan(&RECEIPTS, &Span::all(), |key, row| {
            let receipt = RECEIPTS.decode(row).ok().filter(|it| it.seq == seq && it.finished.is_none());
            found = receipt.map(|it| (key.to_vec(), it));
            Ok(found.is_none())
        });
        if let Some((key, receipt)) = found {
            let finished = Some((outcome.clone(), commit_seq));
            self.write(&RECEIPTS, &&key[..], Some(&Receipt { finished, ..receipt }));
        }
    }

    pub(in crate::rules) fn keep_outcome(&mut self, event: &Event, outcome: Outcome, commit_seq: Seq) {
        if event.attempt > 1 {
            self.delete(&RECEIPTS, &event.id);
        }
        let poster = event.poster();
        self.write_receipt(event.id.clone(), event.seq, poster, &event.cause, (outcome, commit_seq));
    }

    /// Fails a new event in place of queueing it.
    pub(in crate::rules) fn fail_unqueued(&mut self, event: Event, error: EventError) -> Result<()> {
        let seq = event.seq;
        if event.attempt == 1 {
            self.failures().give_seed(&event.id);
        }
        self.conclude(&event, Err(Box::new(error)), seq)
    }

    /// Lists a failure for an effect that was lost to a malformed row of this kind.
    pub(in crate::rules) fn report_loss(&mut self, kind: &'static str) -> Result<()> {
        let seq = self.next_seq();
        self.fail_unqueued(stand_in(self.space(), seq), *malformed_row_error(kind))
    }

    pub(in crate::rules) fn write_receipt(
        &mut self,
        id: EventId,
        seq: Seq,
        user: Option<Text>,
        cause: &Cause,
        finished: (Outcome, Seq),
    ) {
        let commit_seq = finished.1;
        let (period, conclusion) =
            (self.expiry().enter_period(0), Conclusion::new(&id, seq, user, cause, finished));
        self.put(&outcomes().of(period), &ShortId::new(&id, self.space()), &conclusion);
        let finished = Some((conclusion.into_outcome(), commit_seq));
        self.gathered.finished_mut().push(EventStatus { id, seq, finished, cause: Cause::NONE });
    }

    /// For a retry, so that no id has more than one outcome.
    pub(in crate::rules) fn forget_outcome(&mut self, id: &EventId) -> Result<()> {
        for period in self.expiry().periods()? {
            self.delete(&outcomes().of(period), &ShortId::new(id, self.space()));
            self.delete(&OLD_OUTCOMES.of(period), id);
        }
        self.delete(&RECEIPTS, id);
        Ok(())
    }

    /// Its id no longer tells where it is in the queue, so a receipt does until it has an outcome.
    pub(in crate::rules) fn begin_retry(&mut self, id: &EventId, seq: Seq, user: Option<Text>, cause: Cause) {
        self.put(&RECEIPTS, id, &Receipt { stamp: Millis::MAX, seq, user, finished: None, cause });
    }

    pub(in crate::rules) fn end_retry(&mut self, id: &EventId) {
        self.delete(&RECEIPTS, id);
    }
}
