//! The list of failures. One stays until it is retried or dismissed.
//!
//! A sender gets one reply, and acts on it. So whatever failed with a `reply_to` can only be dismissed.

use serde::Serialize;
use tidewell_model::bounds::Access;
use tidewell_model::event::{Event, EventId, EventStatus, Failure, Outcome, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{Letter, Parcel, RowPlace};
use tidewell_model::run::Seed;
use tidewell_model::version::SEVENTH;
use tidewell_model::{Cause, ErrorCode, EventError, EventErrorCode, Json, Name, Seq, Text};

use super::outcomes::is_foreign;
use super::queue::{STAND_IN, is_for_a_row};
use crate::format::rows::{
    Again, FAILURE_NUMBERS, FAILURES, FailureRow, KeptSeed, OUTBOX_ENDS, PendingRequest, RECEIPTS, SEEDS,
    Timer,
};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::Edit;

/// Stands for the program of effects that are lost.
const LOST: &str = "_lost";

fn refuse_if(outlived: Option<EventError>) -> Result<()> {
    outlived.map_or(Ok(()), |it| {
        Err(Problem::refused(ErrorCode::WrongTenant, format!("{}: dismiss it", it.message)))
    })
}

impl Edit<'_, part::Failures> {
    pub(in crate::rules) fn list_failed_event(&mut self, event: &Event, error: &EventError) {
        let again = Again::Event { source: event.source.clone(), key: event.key.clone() };
        let again = if event.reply_to.is_some() { Again::Never } else { again };
        let (Event { id, program, stream, payload, attempt, .. }, failed_at) =
            (event.clone(), self.setting.now.wall);
        let failure =
            Failure { id, target: None, program, stream, payload, attempt, failed_at, error: error.clone() };
        self.list(&FailureRow { failure, again, cause: event.cause.clone().by(event.poster()) });
    }

    /// Lists the letter that was at `place` in the outbox for `target`, and came back.
    pub(in crate::rules) fn list_undeliverable(
        &mut self,
        target: &Name,
        place: RowPlace,
        (sender, attempt): (&Name, u32),
        cause: Cause,
        Letter { tenant, program, stream, payload, reply_to }: Letter,
        error: EventError,
    ) {
        let id = EventId::Effect { source: self.space().clone(), target: target.clone(), place };
        let again = match (reply_to, tenant, sender.clone(), target.clone(), stream.clone()) {
            (Some(_), _, sender, ..) => self.replied_to(sender),
            (None, None, sender, target, stream) => Again::Letter { sender, target, stream },
            (None, Some(tenant), sender, target, stream) => {
                Again::LetterFor { sender, target, tenant, stream }
            }
        };
        let (target, stream, failed_at) =
            (Some(target.clone()), stream.as_str().into(), self.setting.now.wall);
        self.list_effect(
            Failure { id, target, program, stream, payload, attempt, failed_at, error },
            again,
            cause,
        );
    }

    fn replied_to(&self, sender: Name) -> Again {
        if self.setting.version >= SEVENTH { Again::Replied { sender } } else { Again::Never }
    }

    /// Lists a delayed send that its program no longer has the right to make.
    pub(in crate::rules) fn fail_timer(&mut self, timer: Timer, error: EventError) -> Result<()> {
        self.list_timer(timer.clone(), error.clone(), timer.letter.reply_to.is_none())?;
        self.timers().reply_for_timer(timer, error)
    }

    /// Leaves it to an operator whether a delayed send was cancelled. Its sender gets no reply before it is sent.
    pub(in crate::rules) fn list_undecided(&mut self, timer: Timer) -> Result<()> {
        let message = "no clock can tell whether this delayed send was cancelled in time: retry it to send it, or dismiss it";
        self.list_timer(timer, EventError::new(EventErrorCode::Undeliverable, message), true)
    }

    fn list_timer(&mut self, timer: Timer, error: EventError, can_be_retried: bool) -> Result<()> {
        let Timer { target, letter: Letter { program, stream, payload, .. }, cause, .. } = timer.clone();
        let again =
            if can_be_retried { Again::Timer(Box::new(timer)) } else { self.replied_to(timer.sender) };
        let id = if can_be_retried {
            self.effect_id(&target, None)?.0
        } else {
            let (seq, leadership) = (self.next_seq(), self.setting.leadership);
            EventId::Local { space: self.space().clone(), seq, leadership }
        };
        let (target, stream, failed_at) = (Some(target), stream.as_str().into(), self.setting.now.wall);
        self.list_effect(
            Failure { id, target, program, stream, payload, attempt: 1, failed_at, error },
            again,
            cause,
        );
        Ok(())
    }

    /// An effect is named by its first place in the outbox. For one that has had none, an empty row takes a place.
    fn effect_id(&mut self, target: &Name, first: Option<RowPlace>) -> Result<(EventId, RowPlace)> {
        let place =
            match first {
                Some(place) => place,
                // Without its counter the outbox takes no retry either, so the id need only be unique.
                None => self.outbox().send(target, Hops::NONE, Cause::NONE, Parcel::Inquiry)?.unwrap_or(
                    RowPlace { number: u64::MAX - self.header.seq, leadership: self.setting.leadership },
                ),
            };
        Ok((EventId::Effect { source: self.space().clone(), target: target.clone(), place }, place))
    }

    /// Lists the effects that `target` has lost. Only their numbers are left, so they cannot be retried.
    pub(in crate::rules) fn list_missed(&mut self, target: &Name, first: u64, last: u64) {
        let message = format!(
            "the space {target:?} was rolled back, and has lost the effects number {first} to {last} from this one"
        );
        self.list_lost_effects(target, first, last, message);
    }

    pub(in crate::rules) fn list_given_up(&mut self, source: &Name, first: u64, last: u64) {
        let message = format!(
            "the space {source:?} was deleted while its effects number {first} to {last} for this one, or the record \
             of their arrival, could not be read"
        );
        self.list_lost_effects(source, first, last, message);
    }

    fn list_lost_effects(&mut self, target: &Name, first: u64, last: u64, message: String) {
        #[derive(Serialize)]
        struct Shown {
            first: u64,
            last: u64,
        }
        let error = EventError::new(EventErrorCode::Undeliverable, message);
        self.list_loss(
            target,
            Name::new(LOST).expect("a valid name"),
            Json::of(&Shown { first, last }),
            error,
        );
    }

    /// Lists a failure that reaches through the present edit, in place of the one with this number and start, if that is left.
    /// It has a new id, so that no dismissal takes away more than was shown.
    pub(in crate::rules) fn list_missed_changes(
        &mut self,
        program: &Name,
        listed: Option<(u64, Seq)>,
        mut after: Seq,
    ) -> Result<(u64, Seq)> {
        #[derive(Serialize)]
        struct Shown {
            after: Seq,
            through: Seq,
        }
        let (through, counted) = (self.header.seq, self.counters.events_failed);
        let earlier =
            listed.and_then(|(number, start)| Some((number, start, self.get(&FAILURES, &number).ok()??)));
        if let Some((number, start, row)) = &earlier {
            self.unlist_number(&row.failure.id, *number);
            self.outcomes().forget_outcome(&row.failure.id)?;
            after = after.min(*start);
        }
        let message = format!(
            "the confined program {program:?} has missed changes after seq {after}, since its events fill the space: \
             it is told of new ones again once there is room"
        );
        let error = EventError::new(EventErrorCode::LimitExceeded, message);
        self.list_loss(self.space(), program.clone(), Json::of(&Shown { after, through }), error);
        self.counters.events_failed = counted + u64::from(earlier.is_none());
        Ok((self.header.cold.trouble.last_failure, after))
    }

    fn list_loss(&mut self, target: &Name, program: Name, payload: Json, error: EventError) {
        let (seq, leadership) = (self.next_seq(), self.setting.leadership);
        let failure = Failure {
            id: EventId::Local { space: self.space().clone(), seq, leadership },
            target: Some(target.clone()),
            program,
            stream: Text::default(),
            payload,
            attempt: 1,
            failed_at: self.setting.now.wall,
            error,
        };
        self.list_effect(failure, Again::Never, Cause::NONE);
    }

    pub(in crate::rules) fn list_set_aside(&mut self, target: &Name, number: u64) {
        let message = "this effect, or its target's record of those that it has taken, could not be read; \
                       only in the latter case may it have arrived";
        let place = RowPlace { number, leadership: self.setting.leadership };
        let failure = Failure {
            id: EventId::Effect { source: self.space().clone(), target: target.clone(), place },
            target: Some(target.clone()),
            program: Name::new(STAND_IN).expect("a valid name"),
            stream: Text::default(),
            payload: Json::NULL,
            attempt: 1,
            failed_at: self.setting.now.wall,
            error: EventError::new(EventErrorCode::LoadFailed, message),
        };
        self.list_effect(failure, Again::Never, Cause::NONE);
    }

    pub(in crate::rules) fn list_failed_request(
        &mut self,
        seq: Seq,
        pending: PendingRequest,
        error: EventError,
    ) {
        #[derive(Serialize)]
        struct Shown<'a> {
            method: &'a str,
            url: &'a str,
        }
        let PendingRequest { leadership, program, request, attempt, cause, .. } = pending;
        let payload = Json::of(&Shown { method: &request.method, url: request.url.shown() });
        let id = EventId::Local { space: self.space().clone(), seq, leadership };
        if attempt > 1 {
            self.outcomes().end_retry(&id);
        }
        let (stream, failed_at) = (Text::default(), self.setting.now.wall);
        let failure = Failure { id, target: None, program, stream, payload, attempt, failed_at, error };
        let again = match request.reply_to {
            Some(_) => Again::Never,
            None => Again::Request { seq, request: Box::new(request) },
        };
        self.list_effect(failure, again, cause);
    }

    fn list_effect(&mut self, failure: Failure, again: Again, cause: Cause) {
        let seq = self.next_seq();
        self.outcomes().write_receipt(
            failure.id.clone(),
            seq,
            None,
            &cause,
            (Err(Box::new(failure.error.clone())), seq),
        );
        self.list(&FailureRow { failure, again, cause });
    }

    fn list(&mut self, row: &FailureRow) {
        *self.header.last_failure_mut() += 1;
        *self.header.listed_failures_mut() += 1;
        let number = self.header.cold.trouble.last_failure;
        self.put(&FAILURES, &number, row);
        self.put(&FAILURE_NUMBERS, &row.failure.id, &number);
        self.counters.events_failed += 1;
    }

    /// Takes a failure off the list, and returns its number.
    fn unlist(&mut self, id: &EventId) -> Result<u64> {
        let number = self.stored.get(&FAILURE_NUMBERS, id)?.filter(|_| !is_foreign(id, self.space()));
        let number =
            number.ok_or_else(|| Problem::not_found(format!("the space has no failure \"{id}\"")))?;
        self.unlist_number(id, number);
        Ok(number)
    }

    fn unlist_number(&mut self, id: &EventId, number: u64) {
        self.delete(&FAILURE_NUMBERS, id);
        self.delete(&FAILURES, &number);
        self.programs().uncount_failure(number);
        *self.header.listed_failures_mut() = self.header.cold.trouble.listed_failures.saturating_sub(1);
    }

    /// For an event whose first run will be a retry.
    pub(in crate::rules) fn give_seed(&mut self, id: &EventId) {
        self.keep_seed(id, self.setting.keyring.seed_for(id));
    }

    pub(in crate::rules) fn keep_seed(&mut self, id: &EventId, seed: Seed) {
        self.put(&SEEDS, id, &KeptSeed(seed));
    }

    pub(in crate::rules) fn forget_seed(&mut self, id: &EventId) {
        self.delete(&SEEDS, id);
    }

    pub fn dismiss_failure(&mut self, id: &EventId, is_forced: bool) -> Result<Seq> {
        let number = self.unlist(id)?;
        self.forget_seed(id);
        // One that cannot be read can still be dismissed.
        if let Ok(Some(FailureRow { failure, again, .. })) = self.stored.get(&FAILURES, &number) {
            match (id, is_for_a_row(&failure), again) {
                (EventId::Local { seq, .. }, true, _) => self.queue().give_up_event(*seq, is_forced)?,
                (EventId::Effect { target, place, .. }, true, _) => {
                    self.outbox().give_up_effect(target, place.number, is_forced)?
                }
                (_, _, Again::Event { source: Source::Gap(value), .. }) => {
                    self.followed().end_gap(&failure.program, &failure.stream, &value, id)?
                }
                _ => {}
            }
        }
        Ok(self.next_seq())
    }

    pub fn retry_failure(&mut self, id: &EventId, is_forced: bool) -> Result<EventStatus> {
        let number = self.unlist(id)?;
        let FailureRow { failure, again, cause } =
            self.stored.get(&FAILURES, &number)?.ok_or_else(|| FAILURES.malformed())?;
        if let Some(event) = self.queue().take_back_event(&failure)? {
            self.outcomes().forget_outcome(id)?;
            let (id, attempt) = (event.id, event.attempt.saturating_add(1));
            let Event { program, stream, payload, source, key, reply_to, cause, .. } = event;
            let new = self.new_event(program, stream, payload, source);
            let seq = self.requeue(Event { id: id.clone(), key, attempt, reply_to, cause, ..new })?;
            return Ok(EventStatus { id, seq, finished: None, cause: Cause::NONE });
        } else if self.outbox().take_back_effect(&failure)? {
            self.outcomes().forget_outcome(id)?;
            return Ok(EventStatus {
                id: failure.id,
                seq: self.next_seq(),
                finished: None,
                cause: Cause::NONE,
            });
        }
        let Failure { mut id, program, stream, payload, attempt, .. } = failure;
        let attempt = attempt.saturating_add(1);
        let again = match again {
            Again::IfForced(again) if is_forced => *again,
            again => again,
        };
        let seq = match again {
            Again::Never if stream.is_empty() && failure.target.is_some() => {
                let message =
                    format!("nothing is left of the events or effects that \"{id}\" tells of: dismiss it");
                return Err(Problem::refused(ErrorCode::BadRequest, message));
            }
            Again::Never | Again::Replied { .. }
                if failure.error.code == EventErrorCode::Forbidden && failure.target.is_some() =>
            {
                let message = format!(
                    "the failure \"{id}\" is final, since its sender had lost the right to send it: dismiss it"
                );
                return Err(Problem::refused(ErrorCode::AlreadyReplied, message));
            }
            Again::IfForced(_) => {
                let message = format!(
                    "the failure \"{id}\" is from version 0.1.0, which did not record whether its sender had the error \
                     as its reply: if it was sent without `replyTo`, retry it with `force`"
                );
                return Err(Problem::refused(ErrorCode::AlreadyReplied, message));
            }
            Again::Never | Again::Replied { .. } => {
                let message = format!(
                    "the failure \"{id}\" is final, since its sender has had the error as its reply: \
                     dismiss it, and have the sender send again"
                );
                return Err(Problem::refused(ErrorCode::AlreadyReplied, message));
            }
            Again::Event { source, key } => {
                if let Source::Gap(value) = &source {
                    self.followed().retry_gap(&program, &stream, value, &id)?;
                }
                let event = self.new_event(program, stream, payload, source);
                self.requeue(Event { id: id.clone(), key, attempt, cause, ..event })?
            }
            ref again @ (Again::Letter { ref sender, ref target, ref stream }
            | Again::LetterFor { ref sender, ref target, ref stream, .. }) => {
                let tenant = if let Again::LetterFor { tenant, .. } = *again { Some(tenant) } else { None };
                let (sender, target) = (sender.clone(), target.clone());
                let letter = Letter { tenant, program, stream: stream.clone(), payload, reply_to: None };
                self.check_may_send_again(&sender, Access::Send(&target, &letter))?;
                let EventId::Effect { place: first, .. } = id else { return Err(FAILURES.malformed()) };
                refuse_if(self.outbox().outlived(&target, |it| first.number <= it.last_row)?)?;
                let sent = self.outbox().send(
                    &target,
                    Hops::NONE,
                    cause,
                    Parcel::Retry { first, sender, attempt, letter },
                )?;
                sent.ok_or_else(|| OUTBOX_ENDS.malformed())?;
                self.outcomes().forget_outcome(&id)?;
                self.next_seq()
            }
            Again::Timer(timer) => {
                if self.timers().is_orphaned(&timer)? {
                    let message = format!(
                        "the program that set \"{id}\" was removed, and its delayed sends with it: dismiss it"
                    );
                    return Err(Problem::refused(ErrorCode::Forbidden, message));
                }
                refuse_if(self.outbox().outlived(&timer.target, |it| timer.set_at <= it.seq)?)?;
                self.check_may_send_again(&timer.sender, Access::Send(&timer.target, &timer.letter))?;
                self.outcomes().forget_outcome(&id)?;
                let Timer { sender, target, letter, .. } = *timer;
                // One from before version 5 has a local id, which its target cannot give it. The answer names its new one.
                let first;
                (id, first) = match id {
                    EventId::Effect { place, .. } => self.effect_id(&target, Some(place))?,
                    EventId::Local { .. } => self.effect_id(&target, None)?,
                };
                let retry = Parcel::Retry { first, sender, attempt, letter };
                self.outbox()
                    .send(&target, Hops::NONE, cause, retry)?
                    .ok_or_else(|| OUTBOX_ENDS.malformed())?;
                self.next_seq()
            }
            Again::Request { seq, request } => {
                self.outcomes().forget_outcome(&id)?;
                let EventId::Local { leadership, .. } = id else { return Err(FAILURES.malformed()) };
                self.requests().add_request(
                    (seq, leadership),
                    program,
                    *request,
                    Hops::NONE,
                    cause.clone(),
                    attempt,
                )?;
                let seq = self.next_seq();
                self.outcomes().begin_retry(&id, seq, None, cause);
                seq
            }
        };
        Ok(EventStatus { id, seq, finished: None, cause: Cause::NONE })
    }

    pub(in crate::rules) fn check_may_send_again(&mut self, sender: &Name, send: Access<'_>) -> Result<()> {
        let row = absent_if_malformed(self.program(sender))?;
        if row.is_none() && self.programs().was_removed_confined(sender)? {
            let message = format!("the program {sender:?} was removed, and its rights with it");
            return Err(Problem::refused(ErrorCode::Forbidden, message));
        }
        let can = row.and_then(|row| row.program.bounds.can.clone());
        can.map_or(Ok(()), |can| can.check(self.space(), sender, send))
            .map_err(|lack| Problem::refused(ErrorCode::Forbidden, EventError::from(lack).message))
    }

    /// Gives a request an outcome that is no failure, if it is a retry. No other's id has been given out as an event's.
    pub(in crate::rules) fn conclude_retry(
        &mut self,
        seq: Seq,
        request: &PendingRequest,
        outcome: Outcome,
    ) -> Result<()> {
        if request.attempt > 1 {
            let id = EventId::Local { space: self.space().clone(), seq, leadership: request.leadership };
            let now = self.next_seq();
            let retried_at = self.stored.get(&RECEIPTS, &id)?.map_or(now, |receipt| receipt.seq);
            self.outcomes().end_retry(&id);
            self.outcomes().write_receipt(id, retried_at, None, &request.cause, (outcome, now));
        }
        Ok(())
    }

    fn requeue(&mut self, event: Event) -> Result<Seq> {
        let (seq, user, cause) = (event.seq, event.poster(), event.cause.clone());
        self.outcomes().forget_outcome(&event.id)?;
        self.outcomes().begin_retry(&event.id, seq, user, cause);
        self.queue().accept(event).map(|()| seq)
    }
}
