//! The parts of a streamed answer. Each is an event, so the program's one queue keeps them in order, and before the reply.
//!
//! Nothing follows a part before it has been handled. If it has failed, the request ends, since its text has a hole.

use serde::Serialize;
use tidewell_model::hops::Hops;
use tidewell_model::{Cause, EventError, EventErrorCode, Json, Name, Seq, mark};

use super::responses::Told;
use crate::format::rows::{ATTEMPTS, PendingRequest, REQUESTS, RequestKey};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::{Edit, Growth};

/// Where an attempt's parts go. It spares each part a read of the request's row, which holds its body.
#[derive(Debug)]
pub struct Sink {
    key: RequestKey,
    attempt: u32,
    program: Name,
    stream: Name,
    context: Option<Json>,
    hops: Hops,
    cause: Cause,
    /// The version of its program that was last found to take the parts.
    judged: Option<Seq>,
    /// That of the last part.
    pub last_event: Option<Seq>,
    /// Why that has failed.
    failed: Option<EventError>,
}

impl Sink {
    pub(super) fn of(key: RequestKey, pending: &PendingRequest, attempt: u32) -> Option<Self> {
        Some(Self {
            key,
            attempt,
            program: pending.program.clone(),
            stream: pending.request.policy().stream_to.clone()?,
            context: pending.request.reply_to.as_ref()?.context.clone(),
            hops: pending.hops,
            cause: pending.cause.clone(),
            judged: None,
            last_event: None,
            failed: None,
        })
    }

    /// Takes the failure of any event of its space.
    pub fn on_failure(&mut self, event: Seq, error: &EventError) {
        if self.last_event == Some(event) {
            let message = format!("a part of the answer has failed: {}", error.message);
            self.failed = Some(EventError::new(error.code, message));
        }
    }

    pub(super) fn failure(&self) -> Option<EventError> {
        self.failed.clone()
    }
}

pub enum PartFate {
    /// As the event with this seq.
    Taken(Seq),
    /// For its program to handle the last part, or for room.
    Waits,
    /// Its request has ended.
    Unwanted,
}

impl Edit<'_, part::Requests> {
    pub fn take_part(&mut self, sink: &mut Sink, text: &str) -> Result<PartFate> {
        #[derive(Serialize)]
        struct Part<'a> {
            #[serde(skip_serializing_if = "Option::is_none")]
            context: Option<&'a Json>,
            attempt: u32,
            text: &'a str,
        }
        let attempts = absent_if_malformed(self.stored.get(&ATTEMPTS, &sink.key.1))?;
        if self.header.is_being_deleted()
            || attempts.is_none_or(|it| it.begun != sink.attempt)
            || self.ends_for_its_program(sink)?
        {
            return Ok(PartFate::Unwanted);
        }
        if self.has_queued_part(sink)?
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
        self.queue().accept(event).map(|()| PartFate::Taken(seq))
    }

    pub(super) fn has_queued_part(&self, sink: &Sink) -> Result<bool> {
        Ok(sink.last_event.map_or(Ok(None), |seq| self.stored_event(seq))?.is_some())
    }

    /// Fails the request, and gives true, if its program has missed a part, can take no more, or has lost the right to them.
    fn ends_for_its_program(&mut self, sink: &mut Sink) -> Result<bool> {
        let row = self.program(&sink.program)?;
        let version = row.as_ref().map(|row| row.version);
        if version.is_some() && version == sink.judged && sink.failed.is_none() {
            return Ok(false);
        }
        let Some(pending) = self.stored.get(&REQUESTS, &sink.key)? else { return Ok(true) };
        let is_orphan = self.is_orphan(sink.key, &pending)?;
        let (code, what) = match row.filter(|_| !is_orphan) {
            None => (EventErrorCode::Undeliverable, "was removed".into()),
            Some(row) if row.program.bounds.is_paused => (EventErrorCode::Paused, "was paused".into()),
            Some(row) if !row.program.manifest.streams.contains(&sink.stream) => {
                (EventErrorCode::NoHandler, format!("had no stream {:?}", sink.stream))
            }
            Some(_) => {
                match sink.failure().map_or_else(|| self.is_granted(sink.key, &pending), |it| Ok(Err(it))) {
                    Ok(Ok(_)) => {
                        sink.judged = version;
                        return Ok(false);
                    }
                    Ok(Err(error)) => return self.fail_request(sink.key, pending, error).map(|()| true),
                    Err(problem) => {
                        return self.give_up_unless_disk_failed(sink.key, pending, problem).map(|()| true);
                    }
                }
            }
        };
        let message =
            format!("the program {:?} {what} while its request's answer was streamed", sink.program);
        self.fail_request(sink.key, pending, EventError::new(code, message)).map(|()| true)
    }
}
