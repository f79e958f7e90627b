//! What one lane takes in, and what it refuses as overload.
//!
//! The one sign of overload is a delay that stands (`gauge`), so no burst, hiccup or shrinking backlog is refused. It is
//! taken for the lane as a whole, and for each space whose events wait. The answer to it is a limit on what is under
//! way, and not on a rate: as much is let in as finishes, and the lane never runs dry.
//!
//! - A space's posts are refused while it has more events pending than it finishes in a short time (Little's law).
//! - The lane's posts and writes wait in a fair `queue` for `room`, and are refused if they have not found any soon.
//! - Limits that leave the lane with time to spare are put to a `trial`.
//!
//! Large waves and deliveries finish what was accepted, so they need no room. They take turns between all else.

mod gauge;
mod queue;
mod room;
mod seniority;
mod settings;
mod trial;

use tidewell_model::request::Request;
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, ErrorCode, HashMap, Json, Message, Millis, Name, NodeId, SpaceHash};

use self::gauge::{Gauge, Mean};
pub use self::queue::Arrival;
use self::queue::{Queue, Waiting};
use self::room::Room;
pub(crate) use self::seniority::{Seniority, Ticket};
use self::settings::SETTINGS;
use self::trial::Trial;

/// What a lane has taken in and not finished.
#[derive(Clone, Copy, Debug, Default)]
pub struct Burden {
    /// Spaces with pending events, and posts and writes that have not committed.
    pub under_way: u64,
    pub pending_events: u64,
}

/// The events that a wave has finished.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Finished {
    pub events: u64,
    /// Since acceptance, of those near a client. Refusing posts would not shorten the others' wait.
    pub longest_wait: Option<Millis>,
}

/// A space whose events have lately waited.
#[derive(Debug)]
struct Laggard {
    gauge: Gauge,
    /// Finished lately: they fade over the span of its pace.
    events: f32,
    waves: f32,
    last_wave_at: Millis,
    has_events: bool,
    /// When it last ran out of events.
    emptied_at: Option<Millis>,
    was_refused: bool,
}

#[derive(Debug, Default)]
pub struct Admission {
    now: Millis,
    gauge: Gauge,
    /// The longest waits in this interval: in the queue, and for the Raft thread.
    queue_delay: Millis,
    log_delay: Millis,
    /// The part of events' waits that was for their space's turn, and its mean in the last interval.
    turn_delays: Mean,
    turn_delay: Millis,
    burden: Burden,
    room: Room,
    trial: Trial,
    laggards: HashMap<Name, Laggard>,
    busy_laggards: u64,
    new_work: Queue,
    bulk: Queue,
    pub(crate) seniority: Seniority,
}

impl Admission {
    /// To be called before each batch of calls, and whenever room may have come free.
    pub fn update(&mut self, now: Millis, burden: Burden) {
        (self.now, self.burden) = (now, burden);
        let Some(event_delay) = self.gauge.delay_if_due(now) else { return };
        let (waves, was_overloaded) = (self.turn_delays.samples, self.is_overloaded());
        let (turn_delay, log_delay) = (self.turn_delays.take(), std::mem::take(&mut self.log_delay));
        self.room.note_use(now, burden);
        if waves > 0 {
            self.room.learn_base(now, event_delay, waves);
        }
        let is_limited = was_overloaded || self.laggards.values().any(|it| it.gauge.stands(now));
        self.trial.update(now, event_delay, is_limited);
        let base_delay = self.base_delay();
        let above_base = |delay: Millis| delay.saturating_sub(base_delay);
        self.turn_delay = if waves > 0 { above_base(turn_delay) } else { self.turn_delay / 2 };
        let is_widespread = self.busy_laggards >= SETTINGS.many_laggards;
        let run_delay = self.turn_delay.max(if is_widespread { above_base(event_delay) } else { 0 });
        let whole = std::mem::take(&mut self.queue_delay) + run_delay + log_delay;
        let backlog = burden.pending_events + self.new_work.weight as u64;
        if backlog < SETTINGS.least_backlog {
            self.gauge.on_empty(now);
        }
        let needs_limit = was_overloaded && (whole >= SETTINGS.target || self.trial.is_in_doubt);
        self.gauge.close(now, whole, SETTINGS.long_delay(backlog), backlog, needs_limit);
        // The lane's room does not shorten what a space waits behind itself.
        self.room.resize(self.turn_delay + log_delay, self.under_way(), was_overloaded);
        if !was_overloaded && self.is_overloaded() {
            tracing::info!(delay_ms = whole, "a lane is overloaded, and refuses what it cannot finish");
        }
        self.new_work.refuse_overdue(now);
        self.bulk.refuse_overdue(now);
        self.seniority.tick(now);
        self.laggards.retain(|_, laggard| !laggard.gauge.is_calm(now));
        self.busy_laggards = self.laggards.values().filter(|it| it.has_events).count() as u64;
    }

    fn base_delay(&self) -> Millis {
        self.room.base_delay.max(self.trial.excused)
    }

    fn is_overloaded(&self) -> bool {
        self.gauge.stands(self.now)
    }

    /// As spaces that keep up see it. Room goes to them first, so they do not count what the laggards hold.
    fn under_way(&self) -> f32 {
        self.burden.under_way.saturating_sub(self.busy_laggards) as f32
    }

    fn has_room_for(&self, space: &Name) -> bool {
        !self.is_overloaded()
            || (self.burden.under_way as f32) < self.room.size
            || self.under_way() < self.room.size && !self.laggards.contains_key(space)
    }

    /// Gives the call back if it may go on at once. Executors run ahead of the log, so only this holds them to its pace.
    pub fn offer(&mut self, call: Arrival, is_congested: bool) -> Option<Arrival> {
        let (weight, is_new) = (weight_of(&call.request), call.is_new_work());
        let passes = match call.request {
            _ if is_new => {
                !is_congested && self.has_room_for(&call.space) && self.new_work.pass(&call.space, weight)
            }
            Request::Wave(_) | Request::Deliver(_) => {
                !is_congested && (weight < SETTINGS.bulk_weight || self.bulk.pass(&call.space, weight))
            }
            _ => true,
        };
        if passes {
            self.burden.under_way += u64::from(is_new);
            self.room.admitted += u64::from(is_new);
            return Some(call);
        }
        self.room.was_short |= is_new && self.is_overloaded();
        let ticket = self.is_overloaded().then(|| call.ticket()).flatten();
        let patience = ticket.map_or(SETTINGS.burst_wait, |ticket| {
            // A laggard's call waits only by seniority.
            let handicap = f32::from(self.laggards.contains_key(&call.space));
            (SETTINGS.target as f32 * (self.seniority.advantage(ticket, self.now) - handicap)) as Millis
        });
        let waiting = Waiting { call, weight, since: self.now, deadline: self.now + patience };
        if is_new { &mut self.new_work } else { &mut self.bulk }.push(waiting);
        None
    }

    /// Whether a wave or a delivery needs no turn.
    pub fn is_light(request: &Request) -> bool {
        weight_of(request) < SETTINGS.bulk_weight
    }

    /// The next call that has waited and may now go on.
    pub fn next(&mut self, is_congested: impl Fn(SpaceHash) -> bool) -> Option<Arrival> {
        if let Some(waiting) = self.bulk.pop(self.now, &is_congested) {
            return Some(waiting.call);
        }
        let has_room = !self.is_overloaded() || self.under_way() < self.room.size;
        let Waiting { call, since, .. } = has_room.then(|| self.new_work.pop(self.now, is_congested))??;
        self.queue_delay = self.queue_delay.max(self.now - since);
        (self.burden.under_way, self.room.admitted) = (self.burden.under_way + 1, self.room.admitted + 1);
        // An overloaded space has yet to find room for it.
        if self.is_overloaded() && self.room_of(&call.space).is_none() {
            call.ticket().into_iter().for_each(|ticket| self.seniority.on_success(ticket));
        }
        Some(call)
    }

    /// The answer to the next call that has found no room.
    pub fn next_refusal(&mut self) -> Option<(NodeId, Message)> {
        let Waiting { call, since, .. } = self.new_work.refused.pop().or_else(|| self.bulk.refused.pop())?;
        if let Some(ticket) = call.ticket() {
            self.queue_delay = self.queue_delay.max(self.now - since);
            self.seniority.on_refusal(ticket, self.now);
            self.trial.period.refused += 1;
        }
        let error = ApiError::new(ErrorCode::Overloaded, "the cluster gets more requests than it can handle");
        Some((call.from, Message::Reply { id: call.id, result: Err(error.into()) }))
    }

    /// A shard that was congested may no longer be.
    pub fn unpark(&mut self) {
        self.new_work.unpark();
        self.bulk.unpark();
    }

    /// A round takes in only so much, so that runs and small calls are never kept waiting. True if that has left some.
    pub fn end_round(&mut self) -> bool {
        self.new_work.end_round() | self.bulk.end_round()
    }

    pub fn is_empty(&self) -> bool {
        self.new_work.weight + self.bulk.weight == 0
    }

    /// A proposal has waited this long for the Raft thread.
    pub fn on_log_delay(&mut self, delay: Millis) {
        self.log_delay = self.log_delay.max(delay);
    }

    /// `pending` events are left in the space. Those that are parked on a load, or have no executor, give no sign.
    pub(crate) fn on_wave(&mut self, space: &Name, wave: Finished, pending: u64) {
        let (now, is_lane_overloaded) = (self.now, self.is_overloaded());
        if let Some(wait) = wave.longest_wait {
            self.gauge.delays.add(wait);
            self.turn_delays.add(self.laggards.get(space).map_or(wait, |it| wait.min(now - it.last_wave_at)));
        }
        self.trial.period.finished += wave.events;
        let long_delay = self.base_delay()
            + match is_lane_overloaded {
                true => SETTINGS.space_target,
                false => SETTINGS.long_delay(self.burden.pending_events),
            };
        let is_full = self.room_of(space).is_some_and(|room| pending as f32 >= room);
        let laggard = match self.laggards.get_mut(space) {
            Some(laggard) => laggard,
            None if wave.longest_wait < Some(long_delay) => return,
            None => {
                let gauge = Gauge::new(now.saturating_sub(SETTINGS.interval));
                let laggard = Laggard {
                    gauge,
                    events: 0.0,
                    waves: 0.0,
                    last_wave_at: now,
                    has_events: true,
                    emptied_at: None,
                    was_refused: false,
                };
                self.laggards.entry(space.clone()).or_insert(laggard)
            }
        };
        let gap = now - std::mem::replace(&mut laggard.last_wave_at, now);
        let kept = (-(gap as f32) / SETTINGS.pace_span as f32).exp();
        (laggard.events, laggard.waves) =
            (kept * laggard.events + wave.events as f32, kept * laggard.waves + 1.0);
        laggard.has_events = pending > 0;
        let Some(wait) = wave.longest_wait else { return };
        if laggard.emptied_at == Some(now - gap) {
            laggard.gauge.leave_out(gap.saturating_sub(wait));
        }
        if pending == 0 {
            laggard.emptied_at = Some(now);
            laggard.gauge.on_empty(now);
        }
        laggard.gauge.delays.add(wait);
        if let Some(delay) = laggard.gauge.delay_if_due(now) {
            // Where a crowd of spaces lags, the lane is judged in their place.
            let backlog = if self.busy_laggards >= SETTINGS.crowd { 0 } else { pending };
            let stays_full = is_full && laggard.emptied_at.is_none_or(|at| now > at + SETTINGS.release);
            let needs_limit = std::mem::take(&mut laggard.was_refused) || stays_full;
            laggard.gauge.close(now, delay, long_delay, backlog, needs_limit);
        }
    }

    /// How many events may be pending if a new one is to be accepted, where the space or its lane is overloaded.
    pub(crate) fn room_of(&self, space: &Name) -> Option<f32> {
        let laggard =
            self.laggards.get(space).filter(|it| it.gauge.stands(self.now) || self.is_overloaded())?;
        let time = self.base_delay() + SETTINGS.space_target;
        let by_time = laggard.events * time as f32 / SETTINGS.pace_span as f32;
        if self.is_overloaded() && self.busy_laggards >= SETTINGS.many_laggards {
            return Some(by_time.max(1.0));
        }
        let by_waves = SETTINGS.waves_of_room * laggard.events / laggard.waves;
        let of_least = laggard.events.min(SETTINGS.least_room / self.busy_laggards.max(1) as f32);
        Some(by_time.max(by_waves).max(of_least))
    }

    /// A request has asked for room in an overloaded space.
    pub(crate) fn on_verdict(&mut self, space: &Name, ticket: Ticket, is_admitted: bool) {
        self.trial.period.refused += u64::from(!is_admitted);
        match is_admitted {
            true => self.seniority.on_success(ticket),
            false => self.seniority.on_refusal(ticket, self.now),
        }
        if let Some(laggard) = self.laggards.get_mut(space) {
            (laggard.has_events, laggard.was_refused) = (true, laggard.was_refused || !is_admitted);
        }
    }

    /// The backlog that a move leaves is no sign, but a move cures no overload either.
    pub(crate) fn on_lease_change(&mut self, space: &Name) {
        if self.room_of(space).is_none() {
            self.laggards.remove(space);
        }
    }

    pub fn overloaded_spaces(&self, range: HashRange) -> u64 {
        let is_counted = |space: &&Name| range.contains(space.space_hash()) && self.room_of(space).is_some();
        self.laggards.keys().filter(is_counted).count() as u64
    }
}

impl Arrival {
    /// All else finishes work that was already accepted, or is rare.
    pub fn is_new_work(&self) -> bool {
        matches!(self.request, Request::Post { .. } | Request::Commit(_))
    }

    fn ticket(&self) -> Option<Ticket> {
        let (user, key) = match &self.request {
            Request::Post { user, key, .. } => (user, key),
            Request::Commit(commit) => (&commit.user, &commit.key),
            _ => return None,
        };
        Some(Ticket::new(self.space.space_hash(), user, key.as_ref()))
    }
}

/// What a request costs the store, in rows and kilobytes.
fn weight_of(request: &Request) -> usize {
    let size = |value: &Option<Json>| value.as_ref().map_or(0, Json::byte_len);
    let (rows, bytes) = match request {
        Request::Post { payload, .. } => (0, payload.byte_len()),
        Request::Commit(commit) => (
            commit.expect.len() + commit.writes.len(),
            commit.writes.iter().map(|(_, value)| size(value)).sum(),
        ),
        Request::Wave(wave) => {
            let runs: usize = wave.handled.iter().map(|run| 1 + run.effects.len()).sum();
            (
                runs + wave.writes.len() + wave.derived.len(),
                wave.writes
                    .iter()
                    .map(|write| size(&write.value))
                    .chain(wave.deltas.iter().map(|it| it.value_bytes))
                    .sum(),
            )
        }
        // A row's weight has the other half.
        Request::Deliver(all) => {
            (all.iter().map(|it| it.rows.len()).sum::<usize>() / 2, all.iter().map(|it| it.weight()).sum())
        }
        _ => (0, 0),
    };
    1 + rows + bytes / 1024
}

#[cfg(test)]
mod tests;
