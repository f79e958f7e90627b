//! Starting the attempts whose turn has come.

use tidewell_model::budget::Grant;
use tidewell_model::charged::with_charge;
use tidewell_model::{Millis, Name, Now};

use super::limits::ClosedTo;
use super::lines::Turn;
use super::memory::ASKS_EVERY;
use super::{Flight, Outbound, State};
use crate::admission::Chore;
use crate::format::rows::RequestKey;
use crate::rules::{Edit, Started};
use crate::shard::Shard;
use crate::shard::chores::RETRY_AFTER;
use crate::{Context, Due, Host, HttpOrder, HttpResult};

const TURNS_PER_TICK: usize = 64;
/// A request that is put off or given up is written anew, and takes no place.
pub(super) const WRITTEN_PER_TICK: u64 = 1 << 20;
/// To find requests, and as much again to start them.
const READ_PER_TICK: u64 = 2 << 20;

impl Outbound {
    fn next_through_limit(&mut self, now: Now) -> Option<(Name, RequestKey)> {
        self.limits.next_through(self.pace(now), |(space, name), has_reply, key| {
            self.spaces[space].windows.may_bring_one_before(name, has_reply, key)
        })
    }

    fn let_through_limits(&mut self, now: Now) {
        while let Some((space, key)) = self.next_through_limit(now) {
            let (due, _) = self.take_out(&space, key).expect("a limit holds only known requests");
            let ticket = self.lines.ticket();
            let state =
                if self.has_room_to_pass(&space) { State::Passed(ticket) } else { State::Lined(ticket) };
            self.put(&space, due, state);
        }
    }

    /// For one that cannot start yet. No later request that its limit is closed to may have its first attempt meanwhile.
    fn rest(&mut self, space: &Name, due: Due, closed_to: ClosedTo, (now, span): (Now, Millis)) {
        if due.limit.is_none() || due.is_retry {
            return self.put(space, due, State::Resting(now.mono + span));
        }
        for key in self.limits.close_until(space, &due, closed_to, self.pace(now) + span) {
            if closed_to == ClosedTo::All || self.get(space, key).is_some_and(|(it, _)| it.has_reply) {
                self.recall(space, key).into_iter().for_each(|passed| self.line_up(space, passed));
            }
        }
        self.line_up(space, due);
    }
}

impl Shard {
    /// By the monotonic clock.
    pub fn pause_attempts_until(&mut self, until: Millis) {
        self.outbound.paused_until = until;
    }

    /// With those whose ends have yet to be stored.
    pub fn has_attempts_under_way(&self) -> bool {
        self.outbound.any_in_flight().is_some()
    }

    pub(in crate::shard) fn start_http(&mut self, context: &mut Context<'_>) {
        self.finish_cancels(context);
        self.retry_edits(context);
        if context.now.mono < self.outbound.paused_until {
            return;
        }
        let read_until = self.outbound.read_bytes + READ_PER_TICK;
        for _ in 0..TURNS_PER_TICK {
            let due = self.outbound.agenda.first_due(context.now.mono);
            let Some(space) = due.filter(|_| self.outbound.read_bytes < read_until) else { break };
            self.look_for_requests(context, &space);
        }
        self.start_turns(context, TURNS_PER_TICK);
    }

    pub(super) fn start_turns(&mut self, context: &mut Context<'_>, most: usize) {
        self.outbound.let_through_limits(context.now);
        let (full_at, read_until) =
            (self.written_bytes + WRITTEN_PER_TICK, self.outbound.read_bytes + READ_PER_TICK);
        self.outbound.waits_for_time = false;
        for _ in 0..most {
            if !context.admission.has_time_for(Chore::Requests) {
                self.outbound.waits_for_time = true;
                break;
            }
            if self.written_bytes >= full_at
                || self.outbound.read_bytes >= read_until
                || context.ration().is_overdrawn()
            {
                break;
            }
            let Some((space, host, turn)) = self.outbound.lines.next_turn(context.now.mono) else { break };
            context.admission.on_attempts(turn.len());
            self.start_turn(context, &space, host, turn);
        }
    }

    fn start_turn(&mut self, context: &mut Context<'_>, space: &Name, host: Host, turn: Turn) {
        let (now, mut keys, mut grants, mut without_room) = (context.now, Vec::new(), Vec::new(), Vec::new());
        for (key, place) in turn {
            let (due, _) = self.outbound.take_out(space, key).expect("a line holds only known requests");
            // Under one limit, no later request may leave first.
            let may_ask = due.limit.is_none() || without_room.is_empty();
            if may_ask && let Ok(grant) = self.outbound.grant_for(space, &due, now.mono) {
                keys.push(key);
                grants.push(grant);
            } else {
                without_room.push(key);
            }
            let flight = Flight { number: 0, place, sink: None, unstored: None };
            self.outbound.put(space, due, State::Flying(flight.into()));
        }
        let led_for = now.mono.saturating_sub(self.standing.opened_at());
        let interrupted = self.outbound.interrupted.get(space).cloned().unwrap_or_default();
        let start = |edit: &mut Edit<'_>| edit.requests().start_requests(host, &keys, led_for, &interrupted);
        let started = if keys.is_empty() { None } else { self.chore(context, space, start) };
        let mut started = started.unwrap_or_default().into_iter();
        for (key, grant) in keys.into_iter().zip(grants) {
            self.follow_start(context, space, key, started.next().unwrap_or(Started::Waits), grant);
        }
        for key in without_room {
            let due = self.outbound.land(space, key, &HttpResult::Unsent, now);
            self.outbound.rest(space, due, ClosedTo::All, (now, ASKS_EVERY));
        }
    }

    fn follow_start(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        key: RequestKey,
        started: Started,
        grant: Option<Grant>,
    ) {
        let (outbound, now) = (&mut self.outbound, context.now);
        if let Started::Attempt(mut job, sink) = started {
            // Its end may write the body again, and cannot be refused.
            let bytes = job.body.as_ref().map_or(0, |body| body.len());
            context.admission.rations.charge(&context.route.replicas, bytes);
            if let Some(mut grant) = grant {
                grant.shrink_to(bytes);
                job.body = job.body.map(|body| with_charge(body, grant));
            }
            // A test's time stands still meanwhile.
            job.deadline.take_if(|_| outbound.has_fake_time);
            let flight = outbound.flight(space, key).expect("only its own edit ends a flight");
            (flight.number, flight.sink) = (job.ticket.attempt, sink);
            return context.out.held.push(HttpOrder::Start(job).into());
        }
        let due = outbound.land(space, key, &HttpResult::Unsent, now);
        match started {
            Started::Moved(host) => outbound.line_up(space, Due { host, ..due }),
            Started::Waits => outbound.rest(space, due, ClosedTo::All, (now, RETRY_AFTER)),
            Started::WaitsForRoom => outbound.rest(space, due, ClosedTo::ThoseWithReply, (now, RETRY_AFTER)),
            Started::Early => outbound.on_queued(space, key),
            Started::Attempt(..) | Started::Not => {}
        }
    }
}
