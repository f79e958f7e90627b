//! A space's one queue of pending events, in seq order.

use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_model::event::{Event, EventId, Failure, Source};
use tidewell_model::feed::FeedItem;
use tidewell_model::hops::Hops;
use tidewell_model::{Cause, Doubt, EventError, EventErrorCode, Json, Leadership, Millis, Name, Seq, Text};

use crate::format::rows::EVENTS;
use crate::format::{decode, encoded_size};
use crate::part;
use crate::problem::{Problem, Result};
use crate::rules::Edit;

/// Most visits to a space bring one.
pub type Events = SmallVec<[Arc<Event>; 2]>;

/// The program of an event or effect whose row cannot be read.
pub(in crate::rules) const STAND_IN: &str = "_malformed";

/// A program may have that name too, but its streams have names.
pub(in crate::rules) fn is_for_a_row(failure: &Failure) -> bool {
    failure.program.as_str() == STAND_IN
        && failure.stream.is_empty()
        && failure.error.code == EventErrorCode::LoadFailed
}

/// About how much memory an event takes.
pub fn event_weight(event: &Event) -> usize {
    let context = event.reply_to.as_ref().and_then(|reply_to| reply_to.context.as_ref());
    size_of::<Event>()
        + event.payload.byte_len()
        + event.source.bytes_of_claims()
        + context.map_or(0, Json::byte_len)
}

/// Decodes a queued event. A malformed one must not hold up those behind it, so it is replaced by a
/// stand-in that no handler takes, and that fails visibly.
pub fn decode_event(space: &Name, seq: Seq, bytes: &[u8]) -> Event {
    decode(bytes).filter(|event: &Event| event.seq == seq).unwrap_or_else(|| stand_in(space, seq))
}

pub(super) fn stand_in(space: &Name, seq: Seq) -> Event {
    Event {
        id: EventId::Local { space: space.clone(), seq, leadership: Leadership::NONE },
        seq,
        program: Name::new(STAND_IN).expect("a valid name"),
        stream: Text::default(),
        payload: Json::NULL,
        source: Source::Reply,
        key: None,
        accepted_at: 0,
        doubt: Doubt::NONE,
        moment: None,
        // A real event starts at 1.
        attempt: 0,
        hops: Hops::NONE,
        reply_to: None,
        cause: Cause::NONE,
    }
}

/// A post, or a trigger that is no further from a client than that of a direct write.
fn is_a_clients(event: &Event) -> bool {
    event.hops.sends == 0
        && !event.hops.is_far()
        && !matches!(event.source, Source::Timers | Source::Schedule)
}

pub(in crate::rules) fn is_stand_in(event: &Event) -> bool {
    event.attempt == 0
}

pub(super) fn malformed_row_error(kind: &'static str) -> Box<EventError> {
    Box::new(EventError::new(EventErrorCode::LoadFailed, Problem::Malformed(kind).into_error().message))
}

impl<P> Edit<'_, P> {
    /// A first attempt, at the next seq.
    pub(in crate::rules) fn new_event(
        &mut self,
        program: Name,
        stream: Text,
        payload: Json,
        source: Source,
    ) -> Event {
        let seq = self.next_seq();
        Event {
            id: EventId::Local { space: self.space().clone(), seq, leadership: self.setting.leadership },
            seq,
            program,
            stream,
            payload,
            source,
            key: None,
            accepted_at: self.setting.now.wall,
            doubt: self.setting.now.doubt_of_stamp(),
            moment: self.setting.now.unchecked_moment(),
            attempt: 1,
            hops: Hops::NONE,
            reply_to: None,
            cause: Cause::NONE,
        }
    }

    pub fn stored_event(&self, seq: Seq) -> Result<Option<Event>> {
        if !self.before.may_be_queued(seq) {
            return Ok(None);
        }
        match self.stored.get(&EVENTS, &seq) {
            Err(Problem::Malformed(_)) => Ok(Some(stand_in(self.space(), seq))),
            other => other,
        }
    }

    /// The same, without a read if it is at hand.
    pub(in crate::rules) fn pending_event(&self, seq: Seq) -> Result<Option<Arc<Event>>> {
        match self.unwritten.get(seq).or(self.cache.event(seq)) {
            Some(event) => Ok(Some(event.clone())),
            None => Ok(self.stored_event(seq)?.map(Arc::new)),
        }
    }
}

impl Edit<'_, part::Queue> {
    /// Queues an event, or fails it if too many events have led to it.
    pub(in crate::rules) fn accept(&mut self, event: Event) -> Result<()> {
        if let Some(message) = event.hops.excess(event.source == Source::Reply) {
            let error = EventError::new(EventErrorCode::LimitExceeded, message);
            return self.outcomes().fail_unqueued(event, error);
        }
        if event.source != Source::Timers {
            self.timers().witness_stamp()?;
        }
        if self.header.pending_events == 0 {
            *self.header.first_event_mut() = event.seq;
        }
        *self.header.pending_events_mut() += 1;
        self.runs.of_clients += i64::from(is_a_clients(&event));
        self.runs.consequences += u64::from(event.hops.changes > 0);
        *self.gathered.accepted_bytes_mut() +=
            self.stored.prefix.bytes().len() + 1 + size_of::<Seq>() + 1 + encoded_size(&event);
        self.tally_accepted(&event);
        self.note_acceptance(&event);
        let event = Arc::new(event);
        self.gathered.accepted_mut().0.push(event.clone());
        self.gathered.items_mut().push(FeedItem::Event(event));
        Ok(())
    }

    /// Takes events off the queue. Changes nothing and returns `None` unless each is pending, and
    /// named once. An edit does this at most once.
    pub(in crate::rules) fn take_events(&mut self, seqs: &[Seq]) -> Result<Option<Events>> {
        let mut sorted = SmallVec::from_slice(seqs);
        sorted.sort_unstable();
        if sorted.windows(2).any(|pair| pair[0] == pair[1]) {
            return Ok(None);
        }
        let mut events = Events::with_capacity(seqs.len());
        for &seq in seqs {
            match self.unwritten.get(seq).cloned().or_else(|| self.cache.take_event(seq)) {
                Some(event) => events.push(event),
                None => match self.stored_event(seq)? {
                    Some(event) => events.push(Arc::new(event)),
                    None => return Ok(None),
                },
            }
        }
        for seq in seqs.iter().filter(|&&seq| self.unwritten.get(seq).is_none()) {
            self.delete(&EVENTS, seq);
        }
        *self.header.pending_events_mut() = self.header.pending_events.saturating_sub(seqs.len() as u64);
        if sorted.first() == Some(&self.header.first_event) {
            *self.header.first_event_mut() = self.first_event_without(&sorted)?;
        }
        *self.gathered.taken_mut() = sorted;
        self.tally_taken(&events);
        self.runs.of_clients -= events.iter().filter(|it| is_a_clients(it)).count() as i64;
        Ok(Some(events))
    }

    fn first_event_without(&self, taken: &[Seq]) -> Result<Seq> {
        if self.header.pending_events == 0 {
            return Ok(0);
        }
        let mut unwritten =
            self.unwritten.0.iter().map(|it| it.seq).filter(|seq| taken.binary_search(seq).is_err());
        let mut first = match self.header.pending_events.saturating_sub(unwritten.clone().count() as u64) {
            0 => unwritten.next(),
            with_rows => self.cache.first_event(with_rows),
        };
        if first.is_none() {
            // The queue must begin with a real event, if any is sure to be one.
            let mut doubtful = None;
            self.stored.walk_queue(self.before, 0, |seq, row| {
                let seq = Some(seq).filter(|seq| taken.binary_search(seq).is_err());
                (first, doubtful) =
                    (seq.filter(|_| row.is_some()), doubtful.or(seq.filter(|_| row.is_none())));
                first.is_none()
            })?;
            if doubtful.is_some() && self.readable_events_without(taken)? < self.header.pending_events {
                first = doubtful;
            }
        }
        Ok(first.unwrap_or(self.header.first_event))
    }

    fn readable_events_without(&self, taken: &[Seq]) -> Result<u64> {
        let mut count = 0;
        self.stored.walk_queue(self.before, 0, |seq, row| {
            count += u64::from(row.is_some() && taken.binary_search(&seq).is_err());
            true
        })?;
        Ok(count)
    }

    pub fn oldest_pending_ms(&self) -> Result<Millis> {
        if self.header.pending_events == 0 {
            return Ok(0);
        }
        let oldest = self.pending_event(self.header.first_event)?.filter(|event| !is_stand_in(event));
        Ok(oldest.map_or(0, |event| self.setting.now.wall.saturating_sub(event.accepted_at)))
    }
}
