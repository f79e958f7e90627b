//! Accepting a client's event.

use tidewell_model::event::{EventId, EventStatus, Source};
use tidewell_model::program::check_open_to_clients;
use tidewell_model::{ErrorCode, Json, Leadership, Name, Text, limits, mark};

use super::idempotency::Claim;
use crate::admission::Ticket;
use crate::format::rows::{FirstAnswer, STAMPED_KEYS};
use crate::problem::{Problem, Result};
use crate::rules::Edit;

pub struct Post {
    pub program: Name,
    pub stream: Name,
    pub payload: Json,
    pub user: Text,
    pub key: Option<Text>,
}

impl Edit<'_> {
    pub fn post(&mut self, Post { program, stream, payload, user, key }: Post) -> Result<EventStatus> {
        let claim = key.as_ref().map(|key| Claim::new(&user, key, &("post", &program, &stream, &payload)));
        if let Some(first) = self.first_answer(claim.as_ref())? {
            mark!("a post is repeated under its key");
            let (seq, leadership) = match first {
                FirstAnswer::Posted(seq, leadership) => (seq, leadership),
                FirstAnswer::Seq(seq) => (seq, Leadership::NONE),
                _ => return Err(STAMPED_KEYS.malformed()),
            };
            let id = EventId::Local { space: self.space().clone(), seq, leadership };
            // The key of a client whose clock is ahead outlives the outcome.
            let expired = || {
                let message = format!("this key's event \"{id}\" has finished, and its outcome has expired");
                Problem::refused(ErrorCode::KeyExpired, message)
            };
            return self.find_event(&id, None)?.ok_or_else(expired);
        }
        self.check_stream(&program, &stream)?;
        self.check_backlog(&user, key.as_ref())?;
        self.check_room()?;
        let mut event = self.new_event(program, stream.as_str().into(), payload, Source::User { user });
        event.key = key;
        let status = EventStatus { id: event.id.clone(), seq: event.seq, finished: None };
        self.keep_first_answer(claim, FirstAnswer::Posted(event.seq, self.setting.leadership));
        self.accept(event)?;
        self.counters.events_posted += 1;
        Ok(status)
    }

    fn check_stream(&mut self, program: &Name, stream: &Name) -> Result<()> {
        let installed = self.existing_program(program)?;
        if !installed.program.manifest.streams.contains(stream) {
            return Err(Problem::not_found(format!("the program {program:?} has no stream {stream:?}")));
        }
        check_open_to_clients(stream).map_err(Problem::Refused)
    }

    /// Refuses a client's request that would add to a backlog which is already too long.
    pub(in crate::rules) fn check_backlog(&mut self, user: &Text, key: Option<&Text>) -> Result<()> {
        let room = self.setting.room.map(|room| {
            let ticket = Ticket::new(self.space().space_hash(), user, key);
            self.applicant = Some(ticket);
            room * self.setting.seniority.advantage(ticket, self.setting.now.mono)
        });
        let header = &self.header;
        let message = if header.pending_events >= limits::PENDING_EVENTS_FOR_POSTS {
            format!("the space has reached the limit of {} pending events", limits::PENDING_EVENTS_FOR_POSTS)
        } else if header.pending_effects() >= limits::OUTBOX_ROWS_FOR_POSTS {
            format!(
                "the space has reached the limit of {} undelivered effects",
                limits::OUTBOX_ROWS_FOR_POSTS
            )
        } else if room.is_some_and(|room| header.pending_events as f32 >= room) {
            "the space gets more events than it can handle, and their wait has been growing".to_owned()
        } else {
            return Ok(());
        };
        Err(Problem::refused(ErrorCode::Overloaded, message))
    }
}
