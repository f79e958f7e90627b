//! Starting programs' HTTP requests, and taking in what comes of them.
//!
//! A request that falls due enters its queue's [window](windows), waits for its [limit](limits), then in its host's
//! [line](lines), takes its [turn](turns), and is in flight until its [answer](answers) is stored.
//!
//! One map gives the [`State`] of each row that is in memory, and the queues hold only its keys. An edit that fails
//! loses nothing: the request keeps its rank and its answer, and the edit is tried again.

mod answers;
mod cancels;
mod invariants;
mod limits;
mod lines;
mod looks;
mod memory;
mod turns;
mod windows;

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::budget::{Account, Budget};
use tidewell_model::event::EventStatus;
use tidewell_model::{Millis, Name, Now, UnixMs};

use self::answers::Unstored;
use self::cancels::Cancelling;
use self::limits::Limits;
use self::lines::{Lines, Ticket};
use self::windows::Windows;
use super::agenda::Agenda;
use crate::format::rows::RequestKey;
use crate::rules::Sink;
use crate::{Action, AttemptId, Config, Due, Host, HttpOrder, HttpResult, HttpSlot};

/// For one space and host. The others sit out their backoff.
const MOST_DOZING: usize = 256;

#[derive(Debug)]
pub struct Outbound {
    /// By the monotonic clock: the spaces whose rows are to be read.
    pub agenda: Agenda,
    spaces: BTreeMap<Name, SpaceRequests>,
    /// How many requests those have, apart from the [`State::Passed`] ones.
    count: usize,
    passed: usize,
    /// They go by [`Self::pace`].
    limits: Limits,
    has_fake_time: bool,
    lines: Lines,
    budget: Budget,
    /// By the monotonic clock: when each edit that had to wait is tried again.
    retries: BTreeSet<(Millis, Name, RequestKey)>,
    /// No attempt starts before this, since the shard is about to get another leader.
    paused_until: Millis,
    /// The lane had no time to spare at the last try.
    waits_for_time: bool,
    /// The attempts that were under way when the shard split. They count as failed, as after a takeover.
    pub interrupted: Attempts,
    pub cancelling: Cancelling,
    /// By all edits so far.
    pub read_bytes: u64,
}

pub type Attempts = BTreeMap<Name, BTreeSet<RequestKey>>;

#[derive(Debug, Default)]
struct SpaceRequests {
    /// A row that moves is another entry. If its old one is left, that finds no row at its turn.
    all: BTreeMap<RequestKey, (Due, State)>,
    /// Each row before it is in `all`, or behind a window.
    cursor: RequestKey,
    windows: Windows,
    dozing: BTreeMap<Host, BTreeSet<RequestKey>>,
    flying: BTreeSet<RequestKey>,
    /// From its first large body on.
    account: Option<Account>,
}

#[derive(Debug)]
enum State {
    /// It has been put off for long, but may go early if its host answers another after this time.
    Dozing(Millis),
    Limited,
    /// It has passed any limit.
    Lined(Ticket),
    /// The same, and it has left its limit's window, so that requests to other hosts can come to that limit.
    Passed(Ticket),
    /// It could not start, and waits among the retries until this time.
    Resting(Millis),
    /// It counts against its space's places until its end is stored, which bounds the answers in memory.
    Flying(Box<Flight>),
}

#[derive(Debug)]
struct Flight {
    /// It is 0 during the edit that starts it.
    number: u32,
    place: HttpSlot,
    sink: Option<Box<Sink>>,
    unstored: Option<Unstored>,
}

impl Outbound {
    pub fn new(config: &Config, now: Now) -> Self {
        let (agenda, spaces, count, passed, lines, retries, paused_until, interrupted) = Default::default();
        let has_fake_time = config.has_fake_time;
        let limits = Limits::new((!has_fake_time).then_some(now.mono));
        Self {
            agenda,
            spaces,
            count,
            passed,
            limits,
            has_fake_time,
            lines,
            budget: Budget::new(256 << 20),
            retries,
            paused_until,
            waits_for_time: false,
            interrupted,
            cancelling: Cancelling::default(),
            read_bytes: 0,
        }
    }

    /// The clock that limits go by.
    fn pace(&self, now: Now) -> Millis {
        if self.has_fake_time { now.wall } else { now.mono }
    }

    fn of(&mut self, space: &Name) -> &mut SpaceRequests {
        self.spaces.entry(space.clone()).or_default()
    }

    fn get(&self, space: &Name, key: RequestKey) -> Option<&(Due, State)> {
        self.spaces.get(space)?.all.get(&key)
    }

    fn flight(&mut self, space: &Name, key: RequestKey) -> Option<&mut Flight> {
        match self.spaces.get_mut(space)?.all.get_mut(&key)? {
            (_, State::Flying(flight)) => Some(flight),
            _ => None,
        }
    }

    /// With [`Self::take_out`], this is all that changes a request's state.
    fn put(&mut self, space: &Name, due: Due, state: State) {
        match state {
            State::Dozing(_) => _ = self.of(space).dozing.entry(due.host).or_default().insert(due.key),
            State::Limited => self.limits.hold(space, &due),
            State::Lined(ticket) | State::Passed(ticket) => self.lines.join(space, &due, ticket),
            State::Resting(until) => _ = self.retries.insert((until, space.clone(), due.key)),
            State::Flying(_) => _ = self.of(space).flying.insert(due.key),
        }
        *self.count_of(&state) += 1;
        let requests = self.of(space);
        if state.is_in_window() {
            requests.windows.enter(&due);
        }
        let former = requests.all.insert(due.key, (due, state));
        debug_assert!(former.is_none(), "a request has one state");
    }

    /// What it has taken of a limit or of the places is still to be given back.
    fn take_out(&mut self, space: &Name, key: RequestKey) -> Option<(Due, State)> {
        let requests = self.spaces.get_mut(space)?;
        let room = requests.room(self.count);
        let (due, state) = requests.all.remove(&key)?;
        if state.is_in_window() && requests.windows.leave(&due, room) {
            self.agenda.set(space, Some(0));
        }
        match &state {
            State::Dozing(_) => {
                if requests.dozing.get_mut(&due.host).is_some_and(|it| it.remove(&key) && it.is_empty()) {
                    requests.dozing.remove(&due.host);
                }
            }
            State::Limited => self.limits.withdraw(space, &due),
            State::Lined(ticket) | State::Passed(ticket) => self.lines.leave(space, &due, *ticket),
            State::Resting(until) => _ = self.retries.remove(&(*until, space.clone(), key)),
            State::Flying(flight) => {
                requests.flying.remove(&key);
                flight.unstored.as_ref().map(|it| self.retries.remove(&(it.retry_at, space.clone(), key)));
            }
        }
        *self.count_of(&state) -= 1;
        Some((due, state))
    }

    fn count_of(&mut self, state: &State) -> &mut usize {
        if matches!(state, State::Passed(_)) { &mut self.passed } else { &mut self.count }
    }

    /// Puts a request that is due into its first queue.
    fn line_up(&mut self, space: &Name, due: Due) {
        let state = if due.limit.is_some() { State::Limited } else { State::Lined(self.lines.ticket()) };
        self.put(space, due, state);
    }

    /// Takes a request out, unless it is in flight, and gives back what it has taken of its limit.
    fn recall(&mut self, space: &Name, key: RequestKey) -> Option<Due> {
        self.get(space, key).filter(|(_, state)| !matches!(state, State::Flying(_)))?;
        let (due, state) = self.take_out(space, key)?;
        if let State::Lined(_) | State::Passed(_) = state {
            self.limits.release(space, &due, None);
        }
        Some(due)
    }

    /// Takes a request in flight out, and gives back its place and what it has taken of its limit.
    fn land(&mut self, space: &Name, key: RequestKey, result: &HttpResult, now: Now) -> Due {
        let Some((due, State::Flying(flight))) = self.take_out(space, key) else {
            unreachable!("only its own edit ends a flight")
        };
        self.lines.give_back(space, &due, flight.place, result, now.mono);
        self.limits.release(space, &due, (*result != HttpResult::Unsent).then_some(self.pace(now)));
        // The look also forgets a space that has nothing left in memory.
        self.agenda.set(space, Some(now.mono));
        due
    }

    /// A row that is not in memory may now lie at this key or after it.
    pub fn on_queued(&mut self, space: &Name, key: RequestKey) {
        if let Some(requests) = self.spaces.get_mut(space) {
            requests.cursor = requests.cursor.min(key);
        }
    }

    /// Takes a space's count of requests, before and after an edit.
    pub fn track(&mut self, space: &Name, old: u64, new: u64) {
        if new > old || new == 0 && old > 0 {
            self.agenda.set(space, Some(0));
        }
    }

    /// For a row that has been deleted or moved. Gives what breaks its attempt off.
    pub fn withdraw(&mut self, space: &Name, key: RequestKey) -> Option<Action> {
        // The same edit may have added a request, which the count would not show.
        self.agenda.set(space, Some(0));
        self.recall(space, key);
        let number = self.flight(space, key)?.number;
        Some(HttpOrder::Stop(AttemptId { space: space.clone(), key, number }).into())
    }

    /// For a space that is being deleted.
    pub fn withdraw_all(&mut self, space: &Name) -> Vec<Action> {
        let keys = Vec::from_iter(self.spaces.get(space).into_iter().flat_map(|it| it.all.keys()).copied());
        keys.into_iter().filter_map(|key| self.withdraw(space, key)).collect()
    }

    /// Takes the outcome of any of the space's events, which may be a part of a streamed answer.
    pub fn on_outcome(&mut self, space: &Name, status: &EventStatus) {
        let Some((Err(error), _)) = &status.finished else { return };
        let Some(SpaceRequests { all, flying, .. }) = self.spaces.get_mut(space) else { return };
        for key in flying.iter() {
            if let Some((_, State::Flying(flight))) = all.get_mut(key) {
                flight.sink.iter_mut().for_each(|sink| sink.on_failure(status.seq, error));
            }
        }
    }

    fn doze(&mut self, space: &Name, due: Due, may_wake_at: Millis) {
        let (is_crowded, requests) = (self.count >= looks::CROWD, self.of(space));
        let has_room = !is_crowded && requests.dozing.get(&due.host).is_none_or(|it| it.len() < MOST_DOZING);
        if has_room && !requests.all.contains_key(&due.key) {
            self.put(space, due, State::Dozing(may_wake_at));
        }
    }

    /// The host has answered one of the space's requests.
    fn wake(&mut self, space: &Name, host: Host, now: Millis) {
        let dozing = self.spaces.get(space).and_then(|it| it.dozing.get(&host)).into_iter().flatten();
        let is_rested = |key: &_| matches!(self.get(space, *key), Some((_, State::Dozing(at))) if *at <= now);
        for key in Vec::from_iter(dozing.copied().take_while(is_rested)) {
            self.recall(space, key).into_iter().for_each(|due| self.line_up(space, due));
        }
    }

    /// One with a request that is in flight, or waits for nothing but a place or an edit.
    pub fn any_busy(&self) -> Option<&Name> {
        let to_edit = self.retries.first().map(|(_, space, _)| space).or(self.cancelling.any());
        self.lines.any_space().or(to_edit).or(self.any_in_flight())
    }

    fn any_in_flight(&self) -> Option<&Name> {
        self.spaces.iter().find(|(_, it)| !it.flying.is_empty()).map(|(space, _)| space)
    }

    /// No row of the space is to be read before this. `None` if none is in memory.
    pub fn known_until(&self, space: &Name) -> Option<UnixMs> {
        let requests = self.spaces.get(space)?;
        let cursor = (!requests.is_full()).then_some(requests.cursor);
        Some(requests.windows.next_refill().or(cursor).map_or(UnixMs::MAX, |(due, _)| due))
    }

    /// With a fake time, this is a reading of it.
    pub fn next_look_at_limits(&self) -> Option<(Millis, &Name)> {
        self.limits.next_look()
    }

    pub fn has_deadline_within(&self, now: Now, span: Millis) -> bool {
        self.limits.next_look().is_some_and(|(at, _)| at <= self.pace(now) + span && !self.has_fake_time)
            || self.cancelling.any().is_some()
            || self.waits_for_time
            || self.retries.first().is_some_and(|(at, ..)| *at <= now.mono + span)
            || self.agenda.iter().next().is_some_and(|(at, _)| *at <= now.mono + span)
    }

    pub fn attempts(&self) -> Attempts {
        self.spaces.iter().map(|(space, it)| (space.clone(), it.flying.clone())).collect()
    }

    pub fn has_any_in_flight_of(&self, space: &Name) -> bool {
        self.spaces.get(space).is_some_and(|it| !it.flying.is_empty())
    }
}

impl State {
    fn is_in_window(&self) -> bool {
        matches!(self, Self::Limited | Self::Lined(_) | Self::Resting(_))
    }
}
