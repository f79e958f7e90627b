//! The target's side of effects.
//!
//! The target takes only the row after its mark for that source, and moves the mark in the same
//! write. So each row is applied once and in order, however many leaders deliver it, however often.
//! After a rollback of either side no row may follow the mark. The source then says which comes next, and that
//! holds only while the mark stands still: a compare-and-swap on a value that never recurs.

use std::sync::Arc;

use serde::Serialize;
use tidewell_model::era::Era;
use tidewell_model::event::{Event, EventId, Outcome, ReplyTo, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{Letter, Mark, OutboxRow, Parcel, RowPlace};
use tidewell_model::program::sender_name;
use tidewell_model::{Cause, EventError, EventErrorCode, Json, Name, Tenant, UnixMs, limits, mark};

use super::outbox::GAP;
use crate::format::rows::{Installed, MARKS, OLD_MARKS};
use crate::part;
use crate::problem::{Problem, Result, absent_if_malformed};
use crate::rules::room::Standing;
use crate::rules::{Edit, Growth};

const UNTOLD: &str =
    "the event failed; a confined or removed program is not told why, but the list of failures is";

impl Edit<'_, part::Inbox> {
    pub fn deliver(&mut self, source: &Name, mut after: RowPlace, rows: Vec<OutboxRow>) -> Result<Mark> {
        // A bounce only brings back what the space had stored, and must not fill the space that refused it.
        self.quota().waive();
        let mut mark = self.mark_of(source)?;
        let (old_head, mut earlier) = (mark.head(), Vec::new());
        for row in rows {
            let is_in_turn = row.follows() == mark.head();
            if mark.covers(row.place) || !is_in_turn && self.took_long_ago(source, row.place, &mut earlier)? {
                mark!("an effect is delivered again");
                self.counters.effects_repeated += 1;
                if after != mark.head() {
                    after = row.place;
                }
                continue;
            }
            let must_wait = match &row.parcel {
                Parcel::Letter { letter, .. }
                | Parcel::Retry { letter, .. }
                | Parcel::LetterOfTenant { letter, .. } => self.must_wait(source, Some(&letter.program))?,
                Parcel::Reply { .. } => self.must_wait(source, None)?,
                Parcel::Knock(_) => true,
                Parcel::Farewell(next) if after == mark.head() => {
                    !self.outbox().take_farewell(source, *next)?
                }
                _ => false,
            };
            if after != mark.head() || must_wait || mark.is_lost() && !row.place.is_filler() {
                mark!("an effect comes ahead of its turn");
                break;
            }
            let last_taken = after.number.max(Era::origin_of_effect(row.place.number));
            if row.follows().number > last_taken && !mark.is_lost() {
                self.report_gap(source, last_taken + 1, row.follows().number)?;
            }
            after = row.place;
            if let Some(RowPlace { number, leadership }) = mark.advance_to(row.place) {
                self.put(&OLD_MARKS, &(source.clone(), leadership.bits()), &number);
            }
            self.counters.effects_accepted += 1;
            self.receive(source, row)?;
        }
        // A deletion that bids farewell must know of a source whose very first letter has to wait.
        if mark.head() != old_head
            || self.exchanges_farewells_with(source)
                && self.row_of_partner(&MARKS, |cache| cache.marks_mut(), source)?.is_none()
        {
            self.set_mark(source, &mark);
        }
        Ok(mark.with(earlier))
    }

    /// Gives the mark if the row that follows `after` is next, and would have to wait.
    pub fn hear_knock(
        &mut self,
        source: &Name,
        after: RowPlace,
        program: Option<&Name>,
    ) -> Result<Option<Mark>> {
        let mark = self.deliver(source, after, Vec::new())?;
        Ok((mark.head() == after && self.must_wait(source, program)?).then_some(mark))
    }

    /// For a letter to this program, or else a reply.
    fn must_wait(&mut self, source: &Name, program: Option<&Name>) -> Result<bool> {
        // All the space's sends to itself would wait behind one, so its holder fails their runs instead.
        if source == self.space() {
            return Ok(!self.quota().has_room_for(Growth::OwnEffect)?);
        }
        if let Some(program) = program.filter(|_| !self.header.is_being_deleted())
            && (self.queue().is_behind(program, limits::PENDING_EVENTS_FOR_EFFECTS)
                || self.quota().standing(program)? == Standing::Full)
        {
            return Ok(true);
        }
        Ok(!self.quota().has_room_for(Growth::Arrival)?)
    }

    pub(in crate::rules) fn set_mark(&mut self, source: &Name, mark: &Mark) {
        self.put(&MARKS, source, mark);
        self.cache.marks_mut().set(source, mark);
    }

    pub fn mark_of(&mut self, source: &Name) -> Result<Mark> {
        Ok(self.row_of_partner(&MARKS, |cache| cache.marks_mut(), source)?.unwrap_or_default())
    }

    /// A restore may bring a row back whose leadership has left the mark. `earlier` gathers the places that show it.
    fn took_long_ago(&mut self, source: &Name, row: RowPlace, earlier: &mut Vec<RowPlace>) -> Result<bool> {
        let last = self.get(&OLD_MARKS, &(source.clone(), row.leadership.bits()))?;
        let Some(number) = last.filter(|&last| last >= row.number) else { return Ok(false) };
        mark!("an effect of a leadership long past is delivered again");
        earlier.push(RowPlace { number, ..row });
        earlier.dedup();
        Ok(true)
    }

    /// The source has deleted the rows `first ..= last`, which this space had taken before it was rolled back.
    fn report_gap(&mut self, source: &Name, first: u64, last: u64) -> Result<()> {
        self.life().notice_rollback(0, format!("it lacks the effects {first} to {last} from {source:?}"));
        if last - first < GAP / 2 {
            self.outbox().send(source, Hops::NONE, Cause::NONE, Parcel::Missed { first, last })?;
        }
        Ok(())
    }

    fn receive(
        &mut self,
        source: &Name,
        OutboxRow { place, hops, parcel, cause, .. }: OutboxRow,
    ) -> Result<()> {
        if self.deletion().is_for_former_tenant(source, &parcel)? {
            return Ok(());
        }
        let cause = cause.whole(Some((source, place.leadership)));
        let (place, tenant, date) = match parcel {
            Parcel::Retry { first, .. } => (first, 0, None),
            Parcel::LetterOfTenant { first, tenant, date, .. } => (first.unwrap_or(place), tenant, date),
            _ => (place, 0, None),
        };
        let id = EventId::Effect { source: source.clone(), target: self.space().clone(), place };
        match parcel {
            Parcel::Letter { sender, attempt, letter }
            | Parcel::Retry { sender, attempt, letter, .. }
            | Parcel::LetterOfTenant { sender, attempt, letter, .. } => {
                if let Some(reason) = self.reason_to_refuse(source, tenant, &sender, &letter, date)? {
                    mark!("an effect bounces");
                    let bounce = Parcel::Bounce { place, sender, attempt, letter, reason };
                    return self.outbox().send(source, hops.through_send(), cause, bounce).map(drop);
                }
                if attempt > 1 {
                    self.failures().give_seed(&id);
                }
                let from = Source::effect(source.clone(), tenant, sender);
                let mut event = self.new_event(letter.program, letter.stream.into(), letter.payload, from);
                (event.id, event.attempt, event.hops, event.reply_to) = (id, attempt, hops, letter.reply_to);
                event.cause = cause;
                self.queue().accept(event)
            }
            Parcel::Reply { program, reply_to, outcome, answers } => {
                let outcome = self.as_shown_to(&program, outcome)?;
                let reply = self.reply(hops, cause, program, reply_to, &outcome);
                self.accept_reply_from(source, answers, Event { id, ..reply })
            }
            Parcel::Bounce { place, sender, attempt, letter, reason } => {
                let error = EventError::new(EventErrorCode::Undeliverable, reason);
                let reply_to = letter.reply_to.clone();
                self.failures().list_undeliverable(
                    source,
                    place,
                    (&sender, attempt),
                    cause.clone(),
                    letter,
                    error.clone(),
                );
                let Some(reply_to) = reply_to else { return Ok(()) };
                let reply = self.reply(hops, cause, sender, reply_to, &Err(Box::new(error)));
                self.accept_reply_from(source, place.number, Event { id, ..reply })
            }
            Parcel::Inquiry | Parcel::Farewell(_) | Parcel::Knock(_) => Ok(()),
            Parcel::GivenUp { first, last } => {
                if self.header.cold.life.is_in_use {
                    self.failures().list_given_up(source, first, last);
                }
                Ok(())
            }
            Parcel::Missed { first, last } => {
                self.failures().list_missed(source, first, last);
                Ok(())
            }
        }
    }

    /// A result and a rejection are what a handler chose to answer. Any other error may quote whatever it read.
    /// A program that is gone may have been confined, and a retry gives its reply to the next of that name.
    fn as_shown_to(&mut self, program: &Name, outcome: Outcome) -> Result<Outcome> {
        let code = match &outcome {
            Err(error) if error.code != EventErrorCode::Rejected => error.code,
            _ => return Ok(outcome),
        };
        let is_free =
            absent_if_malformed(self.program(program))?.is_some_and(|row| row.program.bounds.can.is_none());
        Ok(if is_free { outcome } else { Err(Box::new(EventError::new(code, UNTOLD))) })
    }

    fn reason_to_refuse(
        &mut self,
        source: &Name,
        tenant: Tenant,
        sender: &Name,
        letter: &Letter,
        date: Option<UnixMs>,
    ) -> Result<Option<String>> {
        let (space, Letter { program, stream, .. }) = (self.space(), letter);
        let (named, present) = (|| sender_name(source, tenant), self.tenant());
        // Whether it has the stream, if the program admits the sender.
        let has_stream = if !self.header.is_being_deleted() && self.cache.knows_open_stream(program, stream) {
            Some(true)
        } else {
            let installed = match self.program_unless_deleted(program) {
                Err(problem @ Problem::Malformed(_)) => return Ok(Some(problem.into_error().message)),
                installed => installed?,
            };
            let open =
                installed.filter(|row| source == space || row.program.accepts_effects_from(&named(), sender));
            let has_stream = open.map(|row| row.program.manifest.streams.contains(stream));
            if has_stream == Some(true) {
                self.cache.keep_stream(program, stream);
            }
            has_stream
        };
        Ok(match has_stream {
            // One reason for both, so that a stranger cannot find out which programs a space has.
            None => Some(format!(
                "the space {space:?} has no program {program:?} whose acceptFrom admits \"{}/{sender}\"",
                named()
            )),
            Some(_) if let Some(meant) = letter.tenant.filter(|&meant| meant != present) => Some(format!(
                "the space {space:?} has the tenant {present}, but the send is for the tenant {meant}; if the present \
                 one is meant, send to \"{}/{program}/{stream}\"",
                sender_name(space, present)
            )),
            Some(_) if letter.tenant.is_none() && source != space && self.predates_tenant(date)? => {
                Some(format!("the space {space:?} has been deleted or given up since this was sent"))
            }
            // Within the space, a bounce would take as much room.
            Some(_) if source != space && self.quota().standing(program)? == Standing::CutOff => {
                Some(format!(
                    "the confined program \"{space}/{program}\" takes no sends, since its events fill its space"
                ))
            }
            Some(true) => None,
            Some(false) => Some(format!("the program \"{space}/{program}\" has no stream {stream:?}")),
        })
    }

    fn program_unless_deleted(&mut self, name: &Name) -> Result<Option<Arc<Installed>>> {
        if self.header.is_being_deleted() { Ok(None) } else { self.program(name) }
    }

    /// It answers the letter with this number.
    fn accept_reply_from(&mut self, source: &Name, number: u64, reply: Event) -> Result<()> {
        if !self.programs().is_for_predecessor(&reply.program, source, number)? {
            return self.queue().accept(reply);
        }
        let message = format!("the program {:?} was removed before its send was answered", reply.program);
        self.outcomes().fail_unqueued(reply, EventError::new(EventErrorCode::Undeliverable, message))
    }

    /// For the letter with this number, which will never reach `target`.
    pub(in crate::rules) fn reply_in_place_of(
        &mut self,
        (target, number): (&Name, u64),
        (hops, cause): (Hops, Cause),
        sender: Name,
        reply_to: ReplyTo,
        error: EventError,
    ) -> Result<()> {
        let reply = self.reply(hops, cause, sender, reply_to, &Err(Box::new(error)));
        self.accept_reply_from(target, number, reply)
    }

    /// For one that did not come through an outbox.
    pub(in crate::rules) fn accept_reply(
        &mut self,
        hops: Hops,
        cause: Cause,
        program: Name,
        reply_to: ReplyTo,
        outcome: &Outcome,
    ) -> Result<()> {
        let reply = self.reply(hops, cause, program, reply_to, outcome);
        self.queue().accept(reply)
    }

    fn reply(
        &mut self,
        hops: Hops,
        cause: Cause,
        program: Name,
        reply_to: ReplyTo,
        outcome: &Outcome,
    ) -> Event {
        #[derive(Serialize)]
        struct Payload<'a> {
            #[serde(skip_serializing_if = "Option::is_none")]
            context: Option<Json>,
            #[serde(skip_serializing_if = "Option::is_none")]
            result: Option<&'a Json>,
            #[serde(skip_serializing_if = "Option::is_none")]
            error: Option<Json>,
        }
        let error = outcome.as_ref().err().map(|error| error.to_json());
        let payload = Json::of(&Payload { context: reply_to.context, result: outcome.as_ref().ok(), error });
        let mut event = self.new_event(program, reply_to.stream.into(), payload, Source::Reply);
        (event.hops, event.cause) = (hops, cause);
        event
    }

    /// Nothing else tells which of the source's rows have arrived, so it is to set all of them aside.
    pub fn give_up_mark(&mut self, source: &Name) {
        if self.mark_of(source).is_err_and(|it| it.is_damage()) {
            self.set_mark(source, &Mark::lost(self.setting.leadership));
        }
    }
}
