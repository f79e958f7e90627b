//! The parts of a streamed answer. Each is an event, so the program's one queue keeps them in order, and before the reply.

use serde::Serialize;
use tidewell_model::hops::Hops;
use tidewell_model::{Cause, Json, Name, Seq, mark};

use super::responses::Told;
use crate::format::rows::{ATTEMPTS, PendingRequest};
use crate::part;
use crate::problem::Result;
use crate::rules::{Edit, Growth};

/// Where an attempt's parts go. It spares each part a read of the request's row, which holds its body.
#[derive(Debug)]
pub struct Sink {
    seq: Seq,
    attempt: u32,
    program: Name,
    stream: Name,
    context: Option<Json>,
    hops: Hops,
    cause: Cause,
    made_at: Seq,
    /// That of the last part.
    pub last_event: Option<Seq>,
}

impl Sink {
    pub(super) fn of(seq: Seq, pending: &PendingRequest, attempt: u32) -> Option<Self> {
        Some(Self {
            seq,
            attempt,
            program: pending.program.clone(),
            stream: pending.request.policy().stream_to.clone()?,
            context: pending.request.reply_to.as_ref()?.context.clone(),
            hops: pending.hops,
            cause: pending.cause.clone(),
            made_at: pending.queued_at.max(seq),
            last_event: None,
        })
    }
}

pub enum PartFate {
    /// As the event with this seq, unless its program has been removed.
    Taken(Option<Seq>),
    /// For its program to handle the last part, or for room.
    Waits,
    /// Its request has ended.
    Unwanted,
}

impl Edit<'_, part::Requests> {
    pub fn take_part(&mut self, sink: &Sink, text: &str) -> Result<PartFate> {
        #[derive(Serialize)]
        struct Part<'a> {
            #[serde(skip_serializing_if = "Option::is_none")]
            context: Option<&'a Json>,
            attempt: u32,
            text: &'a str,
        }
        let attempts = crate::problem::absent_if_malformed(self.stored.get(&ATTEMPTS, &sink.seq))?;
        if self.header.is_being_deleted() || attempts.is_none_or(|it| it.begun != sink.attempt) {
            return Ok(PartFate::Unwanted);
        }
        if self.has_been_removed(&sink.program, sink.made_at)? {
            return Ok(PartFate::Taken(None));
        }
        if sink.last_event.map_or(Ok(None), |seq| self.stored_event(seq))?.is_some()
            || !self.quota().has_room_for(Growth::Arrival)?
            || self.quota().answer_must_wait(&sink.program)?
        {
            mark!("a part of an answer waits");
            return Ok(PartFate::Waits);
        }
        let payload = Json::of(&Part { context: sink.context.as_ref(), attempt: sink.attempt, text });
        let (program, stream) = (sink.program.clone(), sink.stream.clone());
        let event =
            self.event_of(Told { program, stream, payload, hops: sink.hops, cause: sink.cause.clone() });
        let seq = event.seq;
        self.queue().accept(event).map(|()| PartFate::Taken(Some(seq)))
    }
}
