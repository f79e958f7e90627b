//! Storing what comes of attempts: the parts of streamed answers, and their ends. What cannot be stored yet waits here.
//!
//! The node sends an attempt's next part, or its end, only once the last part has committed. So a part that must wait
//! holds up its server, and one stream has at most a part in the queue, one here, and what the node has read meanwhile.

use tidewell_model::{Millis, Name};

use super::turns::WRITTEN_PER_TICK;
use super::{Flight, Outbound, State};
use crate::format::rows::RequestKey;
use crate::http::is_worth_repeating;
use crate::rules::{Ending, PartFate, SHORT_BACKOFF, Sink};
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;
use crate::{AttemptId, Context, Due, HttpAnswer, HttpNews, HttpOrder, HttpResult};

const RETRIES_PER_TICK: usize = 512;
/// An edit is tried again after this share of the time that it has waited.
const RETRY_AFTER_ONE_IN: Millis = 8;

#[derive(Debug)]
pub(super) struct Unstored {
    news: Arrived,
    since: Millis,
    pub retry_at: Millis,
}

#[derive(Debug)]
enum Arrived {
    Part(String),
    End(Box<HttpAnswer>),
}

impl Outbound {
    /// `None` if an earlier leadership has started the attempt.
    fn own_flight(&mut self, attempt: &AttemptId) -> Option<&mut Flight> {
        self.flight(&attempt.space, attempt.key).filter(|flight| flight.number == attempt.number)
    }

    /// For an attempt whose end must wait, perhaps for as long as its space is closed.
    fn leave_host(&mut self, space: &Name, key: RequestKey, result: &HttpResult, now: Millis) {
        let request = self.spaces.get_mut(space).and_then(|it| it.all.get_mut(&key));
        if let Some((due, State::Flying(flight))) = request {
            self.lines.leave_host(due.host, &mut flight.place, result, now);
        }
    }

    fn take_unstored(&mut self, space: &Name, key: RequestKey) -> Option<Unstored> {
        let unstored = self.flight(space, key)?.unstored.take()?;
        self.retries.remove(&(unstored.retry_at, space.clone(), key));
        Some(unstored)
    }
}

impl Shard {
    /// Takes news of an attempt that this shard, or an earlier leadership of it, has started.
    pub fn on_http(&mut self, context: &mut Context<'_>, news: impl Into<HttpNews>) {
        let (outbound, now) = (&mut self.outbound, context.now);
        let (attempt, news) = match self.waiting.unless_cut(news.into()) {
            Some(HttpNews::Left(attempt)) => (attempt, None),
            Some(HttpNews::Part(attempt, text)) => (attempt, Some(Arrived::Part(text))),
            Some(HttpNews::Ended(answer)) => (answer.ticket.id(), Some(Arrived::End(answer.into()))),
            None => return,
        };
        let (space, key) = (&attempt.space, attempt.key);
        if let Some(Arrived::End(answer)) = &news
            && matches!(answer.result, HttpResult::Response { status, .. } if !is_worth_repeating(status))
        {
            outbound.wake(space, answer.ticket.host, now.mono);
        }
        match (outbound.own_flight(&attempt).is_some(), news) {
            (true, None) => {
                let due = outbound.get(space, key).map(|(due, _)| due.clone());
                due.inspect(|due| outbound.limits.on_left(space, due, outbound.pace(now)));
            }
            (true, Some(news)) => {
                // Only a failure overtakes a part.
                outbound.take_unstored(space, key);
                self.store(context, space, key, news, now.mono);
            }
            (false, Some(Arrived::Part(_))) => context.out.held.push(HttpOrder::Stop(attempt).into()),
            (false, Some(Arrived::End(answer))) => self.store_predecessors_answer(context, &answer),
            (false, None) => {}
        }
    }

    pub(super) fn retry_edits(&mut self, context: &mut Context<'_>) {
        let (now, full_at) = (context.now.mono, self.written_bytes + WRITTEN_PER_TICK);
        for _ in 0..RETRIES_PER_TICK {
            let due = self.outbound.retries.first().filter(|it| it.0 <= now && self.written_bytes < full_at);
            let Some((_, space, key)) = due.cloned() else { break };
            if let Some(Unstored { news, since, .. }) = self.outbound.take_unstored(&space, key) {
                self.store(context, &space, key, news, since);
            } else {
                let due = self.outbound.recall(&space, key).expect("it has been resting");
                self.outbound.line_up(&space, due);
            }
        }
    }

    /// Or keeps it for another try. It has come at `since`.
    fn store(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        key: RequestKey,
        news: Arrived,
        since: Millis,
    ) {
        let flight = self.outbound.flight(space, key).expect("the news is its flight's");
        let (attempt, mut sink) =
            (AttemptId { space: space.clone(), key, number: flight.number }, flight.sink.take());
        let is_stored = match &news {
            Arrived::Part(text) => self.store_part(context, attempt, sink.as_deref_mut(), text),
            Arrived::End(answer) if self.store_end(context, sink.as_deref(), answer) => return,
            Arrived::End(_) => false,
        };
        let now = context.now.mono;
        let retry_at = now + ((now - since) / RETRY_AFTER_ONE_IN).clamp(1, RETRY_AFTER);
        if let Arrived::End(answer) = &news {
            self.outbound.leave_host(space, key, answer.result(), now);
        }
        let flight = self.outbound.flight(space, key).expect("only its end ends a flight");
        flight.sink = sink;
        if !is_stored {
            flight.unstored = Some(Unstored { news, since, retry_at });
            self.outbound.retries.insert((retry_at, space.clone(), key));
        }
    }

    /// False if it must wait.
    fn store_part(
        &mut self,
        context: &mut Context<'_>,
        attempt: AttemptId,
        sink: Option<&mut Sink>,
        text: &str,
    ) -> bool {
        let order = match sink {
            None => HttpOrder::Stop(attempt),
            Some(sink) => match self
                .bring_events(context, &attempt.space, |edit| edit.requests().take_part(sink, text))
            {
                Some(PartFate::Taken(event)) => {
                    sink.last_event = Some(event);
                    HttpOrder::GoOn(attempt)
                }
                Some(PartFate::Unwanted) => HttpOrder::Stop(attempt),
                Some(PartFate::Waits) | None => return false,
            },
        };
        context.out.held.push(order.into());
        true
    }

    /// False if it must wait.
    fn store_end(&mut self, context: &mut Context<'_>, sink: Option<&Sink>, answer: &HttpAnswer) -> bool {
        let (space, now) = (&answer.ticket.space, context.now);
        let ending = self.chore(context, space, |edit| {
            Ok((edit.requests().finish_request(answer, sink)?, edit.gathered.requests.dozing))
        });
        let Some((ending @ (Ending::Settled | Ending::StillDue), dozing)) = ending else { return false };
        let due = self.outbound.land(space, answer.ticket.key, answer.result(), now);
        let frees_a_limit = due.limit.is_some();
        if ending == Ending::StillDue {
            self.outbound.line_up(space, due);
        } else if let Some(key) = dozing {
            self.outbound.doze(space, Due { key, is_retry: true, ..due }, now.mono + SHORT_BACKOFF);
        }
        // The next attempt then shares this answer's commit, where a tick would come 10 ms later.
        if frees_a_limit && now.mono >= self.outbound.paused_until {
            self.start_turns(context, 1);
        }
        true
    }

    /// If that fails, the attempt is one that the change of leader has left open.
    fn store_predecessors_answer(&mut self, context: &mut Context<'_>, answer: &HttpAnswer) {
        let space = &answer.ticket.space;
        // Only the leader that has started a stream knows that it has had all its parts.
        if self.range.contains(space.space_hash())
            && !answer.ticket.is_streamed
            && self.chore(context, space, |edit| edit.requests().finish_request(answer, None))
                == Some(Ending::Settled)
        {
            self.outbound.recall(space, answer.ticket.key);
            self.outbound.agenda.set(space, Some(context.now.mono));
        }
    }
}
