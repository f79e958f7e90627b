//! Taking in the parts of streamed answers, no faster than their programs handle them.
//!
//! The node sends an attempt's next part, or its end, only once the last part has committed. So a part that must wait
//! holds up its server, and one stream has at most a part in the queue, one here, and what the node has read meanwhile.

use tidewell_model::{Millis, Name};

use super::WRITTEN_PER_TICK;
use crate::format::rows::RequestKey;
use crate::rules::{PartFate, Sink};
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;
use crate::{AttemptId, Context, HttpOrder};

const LOOKS_PER_TICK: usize = 512;
/// A part is looked at again after this share of the time that it has waited.
const LOOKS_AFTER_ONE_IN: Millis = 8;

#[derive(Debug)]
pub(super) struct Stream {
    pub sink: Sink,
    /// With when it came.
    pub waiting: Option<(String, Millis)>,
}

impl Shard {
    pub(super) fn on_part(&mut self, context: &mut Context<'_>, attempt: AttemptId, text: String) {
        match self.outbound.flight(&attempt).and_then(|flight| flight.stream.as_mut()) {
            Some(stream) => stream.waiting = Some((text, context.now.mono)),
            None => return context.out.held.push(HttpOrder::Stop(attempt).into()),
        }
        self.offer_part(context, attempt.space, attempt.key);
    }

    pub(super) fn offer_waiting_parts(&mut self, context: &mut Context<'_>) {
        let (now, full_at) = (context.now.mono, self.written_bytes + WRITTEN_PER_TICK);
        for _ in 0..LOOKS_PER_TICK {
            if self.written_bytes >= full_at || self.outbound.parts.first().is_none_or(|it| it.0 > now) {
                break;
            }
            let (_, space, key) = self.outbound.parts.pop_first().expect("it has been looked at");
            self.offer_part(context, space, key);
        }
    }

    fn offer_part(&mut self, context: &mut Context<'_>, space: Name, key: RequestKey) {
        let Some(mut flight) = self.outbound.spaces.get_mut(&space).and_then(|it| it.flights.remove(&key))
        else {
            return;
        };
        let attempt = AttemptId { space: space.clone(), key, number: flight.number };
        if let Some(Stream { sink, waiting }) = &mut flight.stream
            && let Some((text, since)) = waiting.take()
        {
            match self.bring_events(context, &space, |edit| edit.requests().take_part(sink, &text)) {
                Some(PartFate::Taken(event)) => {
                    sink.last_event = Some(event);
                    context.out.held.push(HttpOrder::GoOn(attempt).into());
                }
                Some(PartFate::Unwanted) => context.out.held.push(HttpOrder::Stop(attempt).into()),
                Some(PartFate::Waits) | None => {
                    let now = context.now.mono;
                    let pause = ((now - since) / LOOKS_AFTER_ONE_IN).clamp(1, RETRY_AFTER);
                    self.outbound.parts.insert((now + pause, space.clone(), key));
                    *waiting = Some((text, since));
                }
            }
        }
        self.outbound.spaces.entry(space).or_default().flights.insert(key, flight);
    }
}
