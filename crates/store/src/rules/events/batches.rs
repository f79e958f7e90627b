//! Accepting many of a client's events in one edit.
//!
//! An event's key is the same row as a single post's. The request's own key stores only the first seq that it took, since
//! its new events have the following ones.

use std::collections::hash_map::Entry;

use tidewell_model::bulk::{Batch, Batched};
use tidewell_model::{ApiError, ErrorCode, HashMap, Leadership, Seq, mark};

use super::idempotency::{KeyClaim, key_reused};
use super::post::{Post, STREAM_CAME_LATER};
use super::refusals::kept_refusal;
use crate::format::rows::{FirstAnswer, STAMPED_KEYS};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// What an event's id is made of.
type Place = (Seq, Leadership);

/// What its key says of an event.
enum Novelty {
    New(Option<KeyClaim>),
    Accepted(Place),
    /// The one at this index has the same key.
    SameAs(usize),
}

fn naming_event(index: usize) -> impl FnOnce(Problem) -> Problem {
    move |problem| match problem {
        Problem::Refused(error) => Problem::Refused(error.about_event(index)),
        problem => problem,
    }
}

/// The answer to a request whose new events began at `next`.
fn places_from(mut next: Place, novelties: Vec<Novelty>) -> Result<Vec<Place>> {
    let mut places = Vec::with_capacity(novelties.len());
    for novelty in novelties {
        let place = match novelty {
            Novelty::New(None) => next,
            Novelty::Accepted(place) => place,
            Novelty::SameAs(index) => places[index],
            Novelty::New(Some(_)) => {
                let message = "these events have been accepted, and some of their keys have expired since";
                return Err(Problem::refused(ErrorCode::KeyExpired, message));
            }
        };
        next.0 += Seq::from(place == next);
        places.push(place);
    }
    Ok(places)
}

impl Edit<'_, part::Posts> {
    /// The inner error is kept under the request's key. No refusal uses up an event's key.
    pub fn post_all(
        &mut self,
        batch: &Batch,
        new_claim: &mut Option<KeyClaim>,
    ) -> Result<std::result::Result<Vec<Place>, ApiError>> {
        let claim = KeyClaim::of_batch(batch);
        match self.keys().first_answer(claim.as_ref())? {
            None => new_claim.clone_from(&claim),
            Some(FirstAnswer::Posted(seq, leadership)) => {
                mark!("a batch is repeated under its key");
                return places_from((seq, leadership), self.novelties(batch)?).map(Ok);
            }
            Some(FirstAnswer::Mismatch(text)) => return Ok(Err(kept_refusal(&text))),
            Some(_) => return Err(STAMPED_KEYS.malformed()),
        }
        let novelties = self.novelties(batch)?;
        self.check_new_events(batch, &novelties)?;
        let (mut places, mut first) = (Vec::with_capacity(novelties.len()), None);
        for (event, novelty) in batch.events.iter().zip(novelties) {
            places.push(match novelty {
                Novelty::Accepted(place) => place,
                Novelty::SameAs(index) => places[index],
                Novelty::New(claim) => {
                    let Batched { program, stream, payload, key } = event.clone();
                    let (user, cause) = (batch.user.clone(), batch.cause.clone());
                    let seq =
                        self.accept_post(Post { program, stream, payload, user, key, cause }, claim)?.seq;
                    first.get_or_insert(seq);
                    (seq, self.setting.leadership)
                }
            });
        }
        // Also if all its events were known, since their keys expire sooner. No event has the seq 0.
        let answer = FirstAnswer::Posted(first.unwrap_or(0), self.setting.leadership);
        self.keys().keep_first_answer(claim, answer);
        Ok(Ok(places))
    }

    fn novelties(&mut self, Batch { events, user, .. }: &Batch) -> Result<Vec<Novelty>> {
        let mut firsts = HashMap::default();
        let mut novelty_of = |index, event @ Batched { program, stream, payload, key }: &Batched| {
            let Some(key) = key else { return Ok(Novelty::New(None)) };
            let claim = KeyClaim::of_post(user, key, program, stream, payload);
            match firsts.entry(claim.digest) {
                Entry::Occupied(first) if events[*first.get()] == *event => {
                    return Ok(Novelty::SameAs(*first.get()));
                }
                Entry::Occupied(_) => return Err(key_reused()),
                Entry::Vacant(first) => first.insert(index),
            };
            match self.keys().first_answer(Some(&claim))? {
                None => Ok(Novelty::New(Some(claim))),
                Some(FirstAnswer::Posted(seq, leadership)) => Ok(Novelty::Accepted((seq, leadership))),
                Some(FirstAnswer::Seq(seq)) => Ok(Novelty::Accepted((seq, Leadership::NONE))),
                Some(FirstAnswer::NotFound) => Err(Problem::not_found(STREAM_CAME_LATER)),
                Some(_) => Err(STAMPED_KEYS.malformed()),
            }
        };
        events
            .iter()
            .enumerate()
            .map(|(index, it)| novelty_of(index, it).map_err(naming_event(index)))
            .collect()
    }

    /// A batch passes where its first event would, as a commit does with all its triggers.
    fn check_new_events(&mut self, batch: &Batch, novelties: &[Novelty]) -> Result<()> {
        let mut programs = Vec::new();
        for (index, (event, novelty)) in batch.events.iter().zip(novelties).enumerate() {
            if matches!(novelty, Novelty::New(_)) {
                self.check_stream(&event.program, &event.stream).map_err(naming_event(index))?;
                programs.push(event.program.clone());
            }
        }
        programs.sort_unstable();
        programs.dedup();
        if !programs.is_empty() {
            self.queue().check_backlog(&programs, &batch.user, batch.key.as_ref())?;
        }
        programs.iter().try_for_each(|program| self.quota().check_room_for_event(program))
    }
}
