//! Starting programs' HTTP requests, and taking in what comes of them.
//!
//! A request that falls due waits for its [limit](limits), then in its host's [line](lines), and is then in flight.

mod limits;
mod lines;
mod parts;

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::{Millis, Name, Now, UnixMs};

use self::limits::Limits;
use self::lines::{Lines, Turn};
use self::parts::Stream;
use super::Shard;
use super::agenda::Agenda;
use super::chores::RETRY_AFTER;
use crate::format::rows::RequestKey;
use crate::http::is_worth_repeating;
use crate::rules::{DueRequests, SHORT_BACKOFF, Started};
use crate::{
    Action, AttemptId, Config, Context, Due, Host, HttpAnswer, HttpNews, HttpOrder, HttpResult, HttpSlot,
};

const TURNS_PER_TICK: usize = 64;
/// A request that is put off or given up is written anew, and takes no place.
const WRITTEN_PER_TICK: u64 = 1 << 20;
const FOUND_PER_TURN: usize = 64;

#[derive(Debug)]
pub struct Outbound {
    /// By the monotonic clock: the spaces in which a request may fall due.
    pub agenda: Agenda,
    spaces: BTreeMap<Name, SpaceRequests>,
    /// They go by [`Self::pace`].
    limits: Limits,
    has_fake_time: bool,
    lines: Lines,
    /// By the monotonic clock: when to offer each part that waits again.
    parts: BTreeSet<(Millis, Name, RequestKey)>,
    /// The requests that this leader has put off for long, each with when it may go early, by the monotonic clock.
    dozing: BTreeMap<Name, BTreeMap<Host, Dozing>>,
    /// No attempt starts before this, since the shard is about to get another leader.
    paused_until: Millis,
    /// The attempts that were under way when the shard split. They count as failed, as after a takeover.
    pub interrupted: Attempts,
}

pub type Attempts = BTreeMap<Name, BTreeSet<RequestKey>>;
type Dozing = BTreeMap<RequestKey, (Millis, Due)>;

#[derive(Debug, Default)]
struct SpaceRequests {
    /// Those that wait for a limit or in a line, or are in flight.
    known: BTreeSet<RequestKey>,
    /// All requests before it are known.
    cursor: RequestKey,
    flights: BTreeMap<RequestKey, Flight>,
}

#[derive(Debug)]
struct Flight {
    due: Due,
    number: u32,
    place: HttpSlot,
    stream: Option<Stream>,
}

impl Outbound {
    pub fn new(config: &Config, now: Now) -> Self {
        let (agenda, spaces, lines, parts, dozing, interrupted) = Default::default();
        let has_fake_time = config.has_fake_time;
        let limits = Limits::new((!has_fake_time).then_some(now.mono));
        Self { agenda, spaces, limits, has_fake_time, lines, parts, dozing, paused_until: 0, interrupted }
    }

    /// The clock that limits go by.
    fn pace(&self, now: Now) -> Millis {
        if self.has_fake_time { now.wall } else { now.mono }
    }

    /// A row that is not known may now lie at this key or after it.
    pub fn on_queued(&mut self, space: &Name, key: RequestKey) {
        if let Some(requests) = self.spaces.get_mut(space) {
            requests.cursor = requests.cursor.min(key);
        }
    }

    /// Takes a space's count of requests, before and after an edit.
    pub fn track(&mut self, space: &Name, old: u64, new: u64) {
        if new > old {
            self.agenda.set(space, Some(0));
        } else if new == 0 && old > 0 {
            self.agenda.set(space, None);
            self.dozing.remove(space);
            if self.has_any_of(space) {
                self.limits.withdraw_all(space).iter().for_each(|due| self.forget(space, due.key));
            }
        }
    }

    /// For a request that has been cancelled. Gives what breaks its attempt off.
    pub fn withdraw(&mut self, space: &Name, due: &Due) -> Option<Action> {
        // The same edit may have added a request, which the count would not show.
        self.agenda.set(space, Some(0));
        self.limits.withdraw(space, due).inspect(|waiting| self.forget(space, waiting.key));
        let number = self.spaces.get(space)?.flights.get(&due.key)?.number;
        Some(HttpOrder::Stop(AttemptId { space: space.clone(), key: due.key, number }).into())
    }

    fn forget(&mut self, space: &Name, key: RequestKey) {
        if self.spaces.get_mut(space).is_some_and(|it| it.known.remove(&key) && it.known.is_empty()) {
            self.spaces.remove(space);
        }
    }

    fn flight(&mut self, attempt: &AttemptId) -> Option<&mut Flight> {
        let flight = self.spaces.get_mut(&attempt.space)?.flights.get_mut(&attempt.key);
        flight.filter(|flight| flight.number == attempt.number)
    }

    fn dozing_for(&mut self, space: &Name, host: Host) -> Option<&mut Dozing> {
        self.dozing.get_mut(space)?.get_mut(&host)
    }

    /// The host has answered one of the space's requests.
    fn wake(&mut self, space: &Name, host: Host, now: Millis) {
        let dozing = self.dozing_for(space, host).into_iter().flatten();
        let rested = dozing.take_while(|(_, (from, _))| *from <= now).map(|(_, (_, due))| due.clone());
        Vec::from_iter(rested).into_iter().for_each(|due| self.line_up(space, due));
    }

    /// One with a request that is in flight, or waits for nothing but a place.
    pub fn any_busy(&self) -> Option<&Name> {
        self.any_in_flight().or(self.lines.any_space())
    }

    fn any_in_flight(&self) -> Option<&Name> {
        self.spaces.iter().find(|(_, it)| !it.flights.is_empty()).map(|(space, _)| space)
    }

    /// No request of the space that is not known falls due before this. `None` if none is known.
    pub fn known_until(&self, space: &Name) -> Option<UnixMs> {
        Some(self.spaces.get(space)?.cursor.0)
    }

    /// With a fake time, this is a reading of it.
    pub fn next_look_at_limits(&self) -> Option<(Millis, &Name)> {
        self.limits.next_look()
    }

    pub fn has_deadline_within(&self, now: Now, span: Millis) -> bool {
        self.limits.next_look().is_some_and(|(at, _)| at <= self.pace(now) + span && !self.has_fake_time)
            || self.parts.first().is_some_and(|(at, ..)| *at <= now.mono + span)
            || self.agenda.iter().next().is_some_and(|(at, _)| *at <= now.mono + span)
    }

    pub fn attempts(&self) -> Attempts {
        self.spaces.iter().map(|(space, it)| (space.clone(), it.flights.keys().copied().collect())).collect()
    }

    pub fn has_any_of(&self, space: &Name) -> bool {
        self.spaces.contains_key(space)
    }

    fn line_up(&mut self, space: &Name, due: Due) {
        self.dozing_for(space, due.host).and_then(|dozing| dozing.remove(&due.key));
        if self.spaces.entry(space.clone()).or_default().known.insert(due.key)
            && let Some(due) = self.limits.hold(space, due)
        {
            self.lines.join(space, due);
        }
    }

    /// For a request that has had its turn.
    fn release(&mut self, space: &Name, due: &Due, place: HttpSlot, result: &HttpResult, now: Now) {
        self.lines.give_back(space, due, place, result, now.mono);
        self.limits.release(space, due, (*result != HttpResult::Unsent).then_some(self.pace(now)));
        self.forget(space, due.key);
    }
}

impl Shard {
    /// By the monotonic clock.
    pub fn pause_attempts_until(&mut self, until: Millis) {
        self.outbound.paused_until = until;
    }

    pub fn has_attempts_under_way(&self) -> bool {
        self.outbound.any_in_flight().is_some()
    }

    pub(super) fn start_http(&mut self, context: &mut Context<'_>) {
        self.offer_waiting_parts(context);
        if context.now.mono < self.outbound.paused_until {
            return;
        }
        for _ in 0..TURNS_PER_TICK {
            let Some(space) = self.outbound.agenda.first_due(context.now.mono) else { break };
            self.line_up_requests(context, &space);
        }
        self.start_turns(context, TURNS_PER_TICK);
    }

    fn start_turns(&mut self, context: &mut Context<'_>, most: usize) {
        while let Some((space, due)) = self.outbound.limits.next_through(self.outbound.pace(context.now)) {
            self.outbound.lines.join(&space, due);
        }
        let full_at = self.written_bytes + WRITTEN_PER_TICK;
        for _ in 0..most {
            if self.written_bytes >= full_at || context.ration().is_overdrawn() {
                break;
            }
            let Some((space, host, turn)) = self.outbound.lines.next_turn(context.now.mono) else { break };
            self.start_turn(context, &space, host, turn);
        }
    }

    fn start_turn(&mut self, context: &mut Context<'_>, space: &Name, host: Host, turn: Turn) {
        let (now, keys) = (context.now, Vec::from_iter(turn.iter().map(|(due, _)| due.key)));
        let led_for = now.mono.saturating_sub(self.standing.opened_at());
        let interrupted = self.outbound.interrupted.get(space).cloned().unwrap_or_default();
        let started = self
            .chore(context, space, |edit| edit.requests().start_requests(host, &keys, led_for, &interrupted));
        let (outbound, has_failed) = (&mut self.outbound, started.is_none());
        let mut started = started.unwrap_or_default().into_iter();
        for (due, place) in turn {
            match started.next().unwrap_or(Started::Not) {
                Started::Attempt(job, sink) => {
                    // Its end may write the body again, and cannot be refused.
                    let bytes = job.body.as_ref().map_or(0, |body| body.len());
                    context.admission.rations.charge(&context.route.replicas, bytes);
                    let stream = sink.map(|sink| Stream { sink: *sink, waiting: None });
                    let flight = Flight { number: job.ticket.attempt, due, place, stream };
                    outbound.spaces.entry(space.clone()).or_default().flights.insert(job.ticket.key, flight);
                    context.out.held.push(HttpOrder::Start(job).into());
                }
                Started::Moved(host) => {
                    outbound.release(space, &due, place, &HttpResult::Unsent, now);
                    outbound.line_up(space, Due { host, ..due });
                }
                // It may have been put off.
                Started::Not => {
                    outbound.release(space, &due, place, &HttpResult::Unsent, now);
                    outbound.agenda.set(space, Some(now.mono));
                }
            }
        }
        if has_failed {
            outbound.on_queued(space, RequestKey::default());
            outbound.agenda.set(space, Some(now.mono + RETRY_AFTER));
        }
    }

    fn line_up_requests(&mut self, context: &mut Context<'_>, space: &Name) {
        let mut requests = self.outbound.spaces.remove(space).unwrap_or_default();
        let due = self.chore(context, space, |edit| {
            edit.requests().find_due_requests(&requests.known, requests.cursor, FOUND_PER_TURN)
        });
        let due = due.unwrap_or(DueRequests {
            requests: Vec::new(),
            cursor: requests.cursor,
            next_in: Some(RETRY_AFTER),
        });
        self.outbound.agenda.set(space, due.next_in.map(|wait| context.now.mono + wait));
        requests.cursor = due.cursor;
        if !requests.known.is_empty() || !due.requests.is_empty() {
            self.outbound.spaces.insert(space.clone(), requests);
        }
        due.requests.into_iter().for_each(|due| self.outbound.line_up(space, due));
    }

    /// Takes news of an attempt that this shard, or an earlier leadership of it, has started.
    pub fn on_http(&mut self, context: &mut Context<'_>, news: impl Into<HttpNews>) {
        match self.waiting.unless_cut(news.into()) {
            Some(HttpNews::Left(attempt)) => {
                if let Some(due) = self.outbound.flight(&attempt).map(|flight| flight.due.clone()) {
                    self.outbound.limits.on_left(&attempt.space, &due, self.outbound.pace(context.now));
                }
            }
            Some(HttpNews::Part(attempt, text)) => self.on_part(context, attempt, text),
            Some(HttpNews::Ended(answer)) => self.on_answer(context, answer),
            None => {}
        }
    }

    fn on_answer(&mut self, context: &mut Context<'_>, answer: HttpAnswer) {
        let (attempt, host, now) = (answer.ticket.id(), answer.ticket.host, context.now);
        let (outbound, space) = (&mut self.outbound, &attempt.space);
        let is_own = outbound.flight(&attempt).is_some();
        let flight =
            outbound.spaces.get_mut(space).filter(|_| is_own).and_then(|it| it.flights.remove(&attempt.key));
        let due = flight.map(|Flight { due, place, .. }| {
            outbound.release(space, &due, place, answer.result(), now);
            due
        });
        // Only the leader that has started a stream knows that it has had all its parts.
        if !self.range.contains(space.space_hash()) || answer.ticket.is_streamed && !is_own {
            return;
        }
        if matches!(answer.result, HttpResult::Response { status, .. } if !is_worth_repeating(status)) {
            outbound.wake(space, host, now.mono);
        }
        let finished = self.chore(context, space, |edit| {
            Ok((edit.requests().finish_request(answer)?, edit.gathered.requests.dozing))
        });
        let frees_a_limit = due.as_ref().is_some_and(|due| due.limit.is_some());
        match (finished, due) {
            (Some((false, _)), Some(due)) => self.outbound.line_up(space, due),
            (Some((false, _)) | None, _) => self.outbound.on_queued(space, attempt.key),
            (Some((true, Some(key))), Some(due)) => {
                let dozing = self.outbound.dozing.entry(space.clone()).or_default().entry(host).or_default();
                dozing.insert(key, (now.mono + SHORT_BACKOFF, Due { key, ..due }));
            }
            (Some((true, _)), _) => {}
        }
        self.outbound.agenda.set(space, Some(now.mono));
        // The next attempt then shares this answer's commit, where a tick would come 10 ms later.
        if frees_a_limit && now.mono >= self.outbound.paused_until {
            self.start_turns(context, 1);
        }
    }
}
