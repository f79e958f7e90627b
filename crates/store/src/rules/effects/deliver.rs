//! The target's side of effects.
//!
//! The target takes only the row after its mark for that source, and moves the mark in the same
//! write. So each row is applied once and in order, however many executors deliver it, however often.
//! The mark skips only numbers that the source has no row for, which takes a loss of data on one side.

use serde::Serialize;
use tidewell_model::event::{EventId, Outcome, ReplyTo, Source};
use tidewell_model::hops::Hops;
use tidewell_model::outbox::{Letter, OutboxRow, Parcel};
use tidewell_model::{EventError, EventErrorCode, Json, Name, limits, mark};

use crate::format::rows::MARKS;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

impl Edit<'_> {
    /// Returns the mark.
    pub fn deliver(&mut self, source: &Name, follows: u64, rows: Vec<OutboxRow>) -> Result<u64> {
        let old_mark = match self.cache.marks.get(source) {
            Some(mark) => mark,
            None => self.stored.get(&MARKS, source)?.unwrap_or(0),
        };
        if rows.first().is_some_and(|row| row.number <= old_mark) {
            mark!("an effect is delivered again");
        }
        let mut mark = old_mark;
        if let Some(first) = rows.first().filter(|row| follows <= mark && mark + 1 < row.number) {
            tracing::warn!(space = %self.space(), %source, "effects go on after a loss of data");
            mark = first.number - 1;
        }
        for row in rows.into_iter().skip_while(|row| row.number <= old_mark) {
            let must_wait = matches!(row.parcel, Parcel::Letter { .. })
                && (self.header.pending_events >= limits::PENDING_EVENTS_FOR_EFFECTS || self.is_full()?);
            if row.number != mark + 1 || must_wait {
                mark!("an effect comes ahead of its turn");
                break;
            }
            mark += 1;
            self.counters.effects_accepted += 1;
            self.receive(source, row)?;
        }
        if mark > old_mark {
            self.put(&MARKS, source, &mark);
            self.cache.marks.set(source, mark);
        }
        Ok(mark)
    }

    fn receive(&mut self, source: &Name, OutboxRow { number, hops, parcel }: OutboxRow) -> Result<()> {
        let id = EventId::Effect { source: source.clone(), target: self.space().clone(), number };
        match parcel {
            Parcel::Letter { sender, attempt, letter } => {
                if let Some(reason) = self.reason_to_refuse(source, &sender, &letter)? {
                    mark!("an effect bounces");
                    let bounce = Parcel::Bounce { number, sender, attempt, letter, reason };
                    return self.send(source, hops.through_send(), bounce).map(drop);
                }
                let from = Source::Effect { space: source.clone(), program: sender };
                let mut event =
                    self.new_event(letter.program, letter.stream.as_str().into(), letter.payload, from);
                (event.id, event.attempt, event.hops, event.reply_to) = (id, attempt, hops, letter.reply_to);
                self.accept(event)
            }
            Parcel::Reply { program, reply_to, outcome } => {
                self.accept_reply(Some(id), hops, program, reply_to, &outcome)
            }
            Parcel::Bounce { number, sender, attempt, letter, reason } => {
                let error = EventError::new(EventErrorCode::Undeliverable, reason);
                let reply_to = letter.reply_to.clone();
                self.list_undeliverable(source, number, &sender, attempt, letter, error.clone());
                let Some(reply_to) = reply_to else { return Ok(()) };
                self.accept_reply(Some(id), hops, sender, reply_to, &Err(Box::new(error)))
            }
        }
    }

    fn reason_to_refuse(&mut self, source: &Name, sender: &Name, letter: &Letter) -> Result<Option<String>> {
        let (space, Letter { program, stream, .. }) = (self.space(), letter);
        let installed = match self.program(program) {
            Err(problem @ Problem::Malformed(_)) => return Ok(Some(problem.into_error().message)),
            installed => installed?,
        };
        let open =
            installed.filter(|row| source == space || row.program.accepts_effects_from(source, sender));
        Ok(match open {
            // One reason for both, so that a stranger cannot find out which programs a space has.
            None => Some(format!(
                "the space {space:?} has no program {program:?} whose acceptFrom admits \"{source}/{sender}\""
            )),
            Some(row) if row.program.manifest.streams.contains(stream) => None,
            Some(_) => Some(format!("the program \"{space}/{program}\" has no stream {stream:?}")),
        })
    }

    /// One that did not come through an outbox gets a local id.
    pub(super) fn accept_reply(
        &mut self,
        id: Option<EventId>,
        hops: Hops,
        program: Name,
        reply_to: ReplyTo,
        outcome: &Outcome,
    ) -> Result<()> {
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
        let mut event = self.new_event(program, reply_to.stream.as_str().into(), payload, Source::Reply);
        (event.id, event.hops) = (id.unwrap_or(event.id), hops);
        self.accept(event)
    }
}
