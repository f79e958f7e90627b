//! Accepting a client's event.

use tidewell_model::event::{EventId, EventStatus, Source};
use tidewell_model::program::check_open_to_clients;
use tidewell_model::{ApiError, Cause, ErrorCode, Json, Leadership, Name, Seq, Text, User, mark};

use super::idempotency::KeyClaim;
use crate::format::rows::{FirstAnswer, STAMPED_KEYS};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::{Edit, Growth};

pub(super) const STREAM_CAME_LATER: &str =
    "the stream did not exist when this idempotency key was first used, so post under a new key";

pub struct Post {
    pub program: Name,
    pub stream: Name,
    pub payload: Json,
    pub user: User,
    pub key: Option<Text>,
    pub cause: Cause,
}

impl Edit<'_, part::Posts> {
    /// The inner error is one that the key keeps, so that an earlier attempt cannot run after it.
    pub fn post(
        &mut self,
        Post { program, stream, payload, user, key, cause }: Post,
    ) -> Result<std::result::Result<EventStatus, ApiError>> {
        let claim = key.as_ref().map(|key| KeyClaim::of_post(&user, key, &program, &stream, &payload));
        if let Some(first) = self.keys().first_answer(claim.as_ref())? {
            mark!("a post is repeated under its key");
            let (seq, leadership) = match first {
                FirstAnswer::Posted(seq, leadership) => (seq, leadership),
                FirstAnswer::Seq(seq) => (seq, Leadership::NONE),
                FirstAnswer::NotFound => {
                    return match self.check_stream(&program, &stream) {
                        Ok(()) => Ok(Err(ApiError::new(ErrorCode::NotFound, STREAM_CAME_LATER).kept())),
                        Err(Problem::Refused(error)) => Ok(Err(error.kept())),
                        Err(problem) => Err(problem),
                    };
                }
                _ => return Err(STAMPED_KEYS.malformed()),
            };
            return self.status_of_posted(seq, leadership).map(Ok);
        }
        match self.check_stream(&program, &stream) {
            Err(Problem::Refused(error)) if error.code == ErrorCode::NotFound && claim.is_some() => {
                self.quota().check_room_for(Growth::New)?;
                self.keys().keep_first_answer(claim, FirstAnswer::NotFound);
                return Ok(Err(error.kept()));
            }
            checked => checked?,
        }
        self.queue().check_backlog(std::slice::from_ref(&program), &user, key.as_ref())?;
        self.quota().check_room_for_event(&program)?;
        self.accept_post(Post { program, stream, payload, user, key, cause }, claim).map(Ok)
    }

    pub fn find_post(&mut self, user: &Text, key: &Text) -> Result<Option<EventStatus>> {
        let claim = KeyClaim::with_fingerprint(user, key, 0);
        match self.keys().earlier_use(&claim)?.map(|it| it.answer) {
            Some(FirstAnswer::Posted(seq, leadership)) => self.status_of_posted(seq, leadership).map(Some),
            // As early formats keep a post, and all keep a commit.
            Some(FirstAnswer::Seq(seq)) => {
                let id = EventId::Local { space: self.space().clone(), seq, leadership: Leadership::NONE };
                self.outcomes().find_event(&id, Some(user))
            }
            Some(_) => Ok(None),
            None => self.check_is_young(&claim).map(|()| None),
        }
    }

    fn status_of_posted(&mut self, seq: Seq, leadership: Leadership) -> Result<EventStatus> {
        let id = EventId::Local { space: self.space().clone(), seq, leadership };
        // The key of a client whose clock is ahead outlives the outcome.
        let expired = || {
            let message = format!("this key's event \"{id}\" has finished, and its outcome has expired");
            Problem::refused(ErrorCode::KeyExpired, message)
        };
        self.outcomes().find_event(&id, None)?.ok_or_else(expired)
    }

    pub(super) fn accept_post(
        &mut self,
        Post { program, stream, payload, user, key, cause }: Post,
        claim: Option<KeyClaim>,
    ) -> Result<EventStatus> {
        let mut event = self.new_event(program, stream.into(), payload, Source::User { user });
        (event.key, event.cause) = (key, cause);
        let status = EventStatus { id: event.id.clone(), seq: event.seq, finished: None, cause: Cause::NONE };
        let answer = FirstAnswer::Posted(event.seq, self.setting.leadership);
        self.keys().keep_first_answer(claim, answer);
        self.queue().accept(event)?;
        self.counters.events_posted += 1;
        Ok(status)
    }

    pub(super) fn check_stream(&mut self, program: &Name, stream: &Name) -> Result<()> {
        if !self.cache.knows_stream(program, stream) {
            if !self.existing_program(program)?.program.manifest.streams.contains(stream) {
                return Err(Problem::not_found(format!("the program {program:?} has no stream {stream:?}")));
            }
            self.cache.keep_stream(program, stream);
        }
        check_open_to_clients(stream).map_err(Problem::Refused)
    }
}
