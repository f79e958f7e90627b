//! What one lane takes in, and when.
//!
//! Clients' posts and writes go on while the `window` of unfinished work has room, and otherwise wait in one fair `queue`. So
//! what the lane cannot do yet waits where it delays nobody else, and can still be refused. That happens once the queue has
//! proved to be a `surge`, and no burst. **Usual** calls, as many as their space has made in calm times (`accounts`), go
//! before the **excess**, and are refused last. Repeats of refused calls are always excess, and in an overload's
//! `aftermath` they go last.
//!
//! Background work, which no client waits for, gets the time that is `spare`. Effects and triggers finish what was accepted,
//! and are charged to the space that caused them. A space that cannot keep up with itself, on a lane that can, is limited by
//! `backlogs`. All that is written to a store with little free disk is taken from its `rations`.

mod accounts;
mod aftermath;
mod allowance;
mod backlogs;
mod gauge;
mod queue;
mod rations;
mod spare;
mod surge;
mod weight;
mod window;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_model::request::Request;
pub(crate) use tidewell_model::seniority::RequestTag;
use tidewell_model::seniority::Seniority;
use tidewell_model::storage::HashRange;
use tidewell_model::wave::Effort;
use tidewell_model::{ApiError, Message, Millis, Name, NodeId, mark, trail};

use self::accounts::Accounts;
use self::aftermath::Aftermath;
use self::backlogs::Backlogs;
pub use self::queue::Arrival;
use self::queue::{Class, Entitlement, Proof, Queue, Waiting};
pub use self::rations::{Ration, Rations};
pub(crate) use self::spare::Chore;
use self::spare::Spare;
use self::surge::Surge;
use self::weight::weight_of;
use self::window::WorkLimit;
use crate::by_space::Hint;

/// CPU time. That of runs is measured, and the store's own is estimated.
type Micros = u64;

/// How often the queues are searched for calls that have waited too long.
const SWEEP_EVERY: Millis = 50;
/// Lighter waves and deliveries need no turn.
const BULK_WEIGHT: usize = 128;
/// However full the window is, excess work gets this part of what usual work takes, and a call this often unless it surges.
const USUAL_PER_EXCESS: Micros = 32;
const TRICKLE: Millis = 20;
/// Usual work that has waited this long may need other lanes to give way.
const HARMED_AFTER: Millis = 50;
/// A lane that takes in less weight in about a second is not why the Raft thread is late, and refusing would not help.
const LIGHT_LOAD: f32 = 256.0;
/// A lane that takes in this much weight for each call or event is being loaded with documents.
const WEIGHT_IN_AN_IMPORT: f32 = 64.0;
const MOST_PASSED_ON: usize = 4_096;
const LONG_BACKLOG: Micros = 1_000_000;

/// What one edit has done to its space's events.
#[derive(Clone, Copy, Debug, Default)]
pub struct Finished {
    pub events: u64,
    /// Since acceptance, of those near a client. Refusing posts would not shorten the others' wait.
    pub longest_wait: Option<Millis>,
    pub effort: Effort,
    /// The effects and further events that they have caused.
    pub consequences: u64,
    /// The timers that those near a client have set, and the requests that they have made.
    pub timers: u64,
    pub requests: u64,
    /// By how many the pending posts, and the triggers of clients' writes, have grown.
    pub of_clients: i64,
}

#[derive(Debug, Default)]
pub struct Admission {
    now: Millis,
    sweep_at: Millis,
    accounts: Accounts,
    /// Those of spaces' webhooks, and of forgeries.
    signed: Accounts,
    forged: Accounts,
    window: WorkLimit,
    surge: Surge,
    aftermath: Aftermath,
    spare: Spare,
    backlogs: Backlogs,
    new_work: Queue,
    /// Large waves and deliveries, which take turns between all else.
    bulk: Queue,
    /// What the excess that waits may take without room, and when some last went on.
    owed: Micros,
    excess_went_at: Millis,
    /// The weight of the calls that have gone on, which fades over a second.
    load: f32,
    /// Their number and that of finished events, which fades likewise.
    served: f32,
    /// Of usual calls, at the last sweep.
    usual_wait: Millis,
    /// A call has gone on in this round, or an event has finished.
    has_moved: bool,
    /// Another lane of the node [lacks a core](Self::lacks_a_core).
    pub is_asked_to_give_way: bool,
    seniority: Seniority,
    pub rations: Rations,
}

impl Admission {
    /// Begins a round.
    pub fn update(&mut self, now: Millis) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        let kept = 1e3 / (1e3 + passed as f32);
        (self.load, self.served) = (kept * self.load, kept * self.served);
        let is_calm = self.surge.is_calm(now);
        self.spare.update(passed, self.window.is_quick() && is_calm);
        let wants_room = self.new_work.has_turns() && !self.gives_way() && !self.spare.is_saturated();
        self.window.update(now, wants_room, self.surge.is_on(now));
        for accounts in [&mut self.accounts, &mut self.signed, &mut self.forged] {
            accounts.update(now, passed, is_calm);
        }
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_EVERY;
        let waits = self.new_work.longest_waits(now);
        self.usual_wait = waits[Class::Usual as usize];
        let refused = std::mem::take(&mut self.new_work.has_refused);
        self.surge.look(now, &self.new_work, waits, self.accounts.unfinished, refused);
        self.new_work.surges = self.surge.refuses(now);
        self.new_work.sweep(now);
        self.bulk.sweep(now);
        self.seniority.tick(now);
        self.backlogs.forget_calm(now);
    }

    /// How long the oldest event that could run has waited for the lane's own executor.
    pub fn on_oldest_event(&mut self, age: Millis) {
        self.window.set_age(age);
    }

    /// Of the clients' calls that wait for the lane.
    pub fn longest_wait(&self) -> Millis {
        self.new_work.longest_wait_for_the_lane(self.now)
    }

    /// Whether it has lately had events or small calls. An import sends as much as it can, so it waits wherever it goes.
    pub fn serves(&self) -> bool {
        self.served * WEIGHT_IN_AN_IMPORT > self.load + 1.0
    }

    pub fn refuses(&self) -> bool {
        self.surge.is_on(self.now)
    }

    /// The kernel gives each thread that wants a core the same, though this lane's usual work needs more.
    pub fn lacks_a_core(&self) -> bool {
        (self.usual_wait >= HARMED_AFTER || self.window.is_behind()) && self.spare.waits_for_a_core()
    }

    fn gives_way(&self) -> bool {
        self.is_asked_to_give_way && self.surge.is_on(self.now) && self.spare.is_over_its_level()
    }

    /// Gives the call back if it may go on at once. Executors run ahead of the log, so only this holds them to its pace.
    pub fn offer(&mut self, call: Arrival, is_congested: bool) -> Option<Arrival> {
        let (now, weight) = (self.now, weight_of(&call.request));
        if !call.is_new_work() {
            if !matches!(call.request, Request::Wave(_) | Request::Deliver(_))
                || !is_congested
                    && (weight < BULK_WEIGHT || self.bulk.pass(&call, weight, Entitlement::default()))
            {
                return Some(call);
            }
            let waiting = Waiting { call, weight, cost: weight as Micros, since: now, advantage: 1.0 };
            self.bulk.push(waiting, Entitlement::default(), 1.0);
            return None;
        }
        trail::follow(&call.space);
        let is_free = self.is_empty() && self.surge.is_calm(now) && !self.window.is_full();
        let is_trusted = call.proof() == Proof::Token && self.surge.trusts(now, &call.space);
        let is_repeat = self.seniority.has_any()
            && call.ticket().is_some_and(|ticket| self.seniority.age_of_repeat(ticket, now).is_some());
        if !is_repeat && self.seniority.has_any() {
            self.aftermath.on_new_request();
        }
        let (claim, account) = self.accounts_for(&call).on_call(&call.space, weight, is_free || is_repeat);
        let claim = if is_repeat {
            Entitlement { class: Class::Excess, is_repeat, ..claim }
        } else if is_trusted {
            Entitlement { class: Class::Usual, lead: accounts::LEAD as Millis, ..claim }
        } else {
            claim
        };
        let (class, cost) = (claim.class, account.cost_of(&call.request, weight));
        let by_chance = if class == Class::Usual || is_free { 1.0 } else { account.exceed(now) };
        let may_go = is_free || self.has_room(class, &call, cost);
        if may_go && !is_congested && self.new_work.pass(&call, weight, claim) {
            self.on_admitted(&call, weight, cost, class);
            return Some(call);
        }
        let by_age = call.ticket().map_or(1.0, |ticket| self.seniority.advantage(ticket, now));
        // Equal turns alone would never even out the spaces' backlogs.
        let is_ahead = class == Class::Excess
            && self.surge.is_on(now)
            && self.window.is_above_the_mean(self.accounts.of(&call.space).held);
        let cost = if is_ahead { 2 * cost } else { cost };
        let advantage = self.aftermath.advantage(is_repeat, by_age.max(by_chance), accounts::MOST_ADVANTAGE);
        let waiting = Waiting { call, weight, cost, since: now, advantage };
        self.new_work.push(waiting, claim, by_age);
        None
    }

    /// For a [`Request::Repeat`], before it is offered.
    pub fn unwrap_repeat(&mut self, space: &Name, request: &mut Request) {
        *request = match std::mem::replace(request, Request::Status) {
            Request::Repeat(age, post) => {
                ticket_of(space, &post).into_iter().for_each(|it| self.seniority.note(it, self.now, age));
                *post
            }
            other => other,
        };
    }

    fn has_room(&mut self, class: Class, call: &Arrival, cost: Micros) -> bool {
        let (may_go, account) = (class == Class::Usual || !self.gives_way(), self.accounts.of(&call.space));
        may_go && self.window.has_room(class, account.held, cost + account.opening_cost(&call.request))
    }

    /// The next calls will be about this space.
    pub(crate) fn turn_to(&mut self, space: &Name, account: &mut Hint) {
        self.accounts.by_space.turn_to(space, account);
    }

    /// For that space.
    pub(crate) fn leave_trail(&self) {
        self.accounts.by_space.leave_trail();
    }

    fn accounts_for(&mut self, call: &Arrival) -> &mut Accounts {
        match call.proof() {
            Proof::Token => &mut self.accounts,
            Proof::Signature => &mut self.signed,
            Proof::None => &mut self.forged,
        }
    }

    fn on_admitted(&mut self, call: &Arrival, weight: usize, cost: Micros, class: Class) {
        self.accounts_for(call).on_admitted(&call.space, weight, class);
        match class {
            Class::Usual => self.window.on_usual_call(cost),
            Class::Excess => self.excess_went_at = self.now,
        }
        (self.load, self.served) = (self.load + weight as f32, self.served + 1.0);
        self.surge.on_admitted(class, self.new_work.waiting);
        if self.seniority.has_any() {
            self.aftermath.on_admitted(self.now);
        }
        self.has_moved = true;
        self.owed = match (self.new_work.waiting[Class::Excess as usize], class) {
            (0, _) => 0,
            (_, Class::Usual) => self.owed + cost / USUAL_PER_EXCESS,
            (_, Class::Excess) => self.owed.saturating_sub(cost),
        };
    }

    /// Whether a wave or a delivery needs no turn.
    pub fn is_light(request: &Request) -> bool {
        weight_of(request) < BULK_WEIGHT
    }

    /// The next client's call that has waited, and now has room. The last must have been handled.
    pub fn next(&mut self, is_congested: impl Fn(&Arrival) -> bool) -> Option<Arrival> {
        let now = self.now;
        let usual_waits = self.new_work.waiting[Class::Usual as usize] > 0;
        let trickles = !self.surge.is_on(now) && !usual_waits && now >= self.excess_went_at + TRICKLE;
        let gives_way = self.gives_way();
        let Self { new_work, window, accounts, owed, .. } = self;
        let mut pop = |class, needs_room: bool| {
            new_work.pop(now, class, &is_congested, |Waiting { call, cost, .. }| {
                let account = accounts.of(&call.space);
                let cost = cost + account.opening_cost(&call.request);
                if needs_room {
                    window.has_room(class, account.held, cost)
                } else {
                    trickles || *owed >= cost
                }
            })
        };
        let next = pop(Class::Excess, false)
            .or_else(|| pop(Class::Usual, true))
            .or_else(|| if gives_way { None } else { pop(Class::Excess, true) })?;
        Some(self.after_a_wait(next))
    }

    /// The next call that goes on without room: a large wave or delivery, or a client's that may wait no longer.
    pub fn next_due(&mut self, is_congested: impl Fn(&Arrival) -> bool) -> Option<Arrival> {
        if let Some((waiting, _)) = self.bulk.pop(self.now, Class::Excess, &is_congested, |_| true) {
            return Some(waiting.call);
        }
        let next = self.new_work.pop_overdue(self.now, is_congested)?;
        mark!("a call is accepted without room, since it has waited as long as any may");
        Some(self.after_a_wait(next))
    }

    fn after_a_wait(
        &mut self,
        (Waiting { call, weight, cost, .. }, used): (Waiting, Option<Micros>),
    ) -> Arrival {
        if let Some(used) = used {
            mark!("an excess call goes on after a wait");
            self.accounts_for(&call).of(&call.space).used = used;
        }
        let cost = cost + self.accounts.of(&call.space).opening_cost(&call.request);
        self.on_admitted(&call, weight, cost, if used.is_some() { Class::Excess } else { Class::Usual });
        // A space with a backlog has yet to find room for it.
        if self.backlog_bound_of(&call.space).is_none() {
            call.ticket().into_iter().for_each(|ticket| self.seniority.on_success(ticket));
        }
        call
    }

    /// The answer to the next call that has found no room.
    pub fn next_refusal(&mut self) -> Option<(NodeId, Message)> {
        let call = self.new_work.refused.pop().or_else(|| self.bulk.refused.pop())?;
        if let Some(ticket) = call.ticket() {
            self.seniority.on_refusal(ticket, self.now);
        }
        let error = ApiError::over_its_share();
        Some((call.from, Message::Reply { id: call.id, result: Err(error.into()) }))
    }

    /// The weight that the space usually brings in a minute.
    pub fn usual_of(&self, space: &Name) -> u32 {
        self.accounts.usual_of(space).max(self.signed.usual_of(space))
    }

    /// What the space's present leader has said of that.
    pub fn inherit(&mut self, space: &Name, usual: u32) {
        self.accounts.of(space).inherited = usual;
        self.signed.of(space).inherited = usual;
        self.surge.expect_shard(self.now);
    }

    /// During a surge, the largest such weights in the range. A new leader could not learn them until it is over.
    pub fn usual_in_a_surge(&self, range: HashRange) -> Option<Vec<(Name, u32)>> {
        self.surge.is_on(self.now).then(|| {
            let spaces = self.accounts.spaces().chain(self.signed.spaces());
            let within = spaces.filter(|space| range.contains(space.space_hash()));
            let all =
                BTreeSet::from_iter(within.map(|space| (self.usual_of(space), space)).filter(|it| it.0 > 0));
            all.into_iter().rev().take(MOST_PASSED_ON).map(|(usual, space)| (space.clone(), usual)).collect()
        })
    }

    pub fn on_new_shard(&mut self, range: HashRange) {
        self.surge.on_new_shard(self.now, range);
    }

    /// A shard that was congested may no longer be.
    pub fn unpark(&mut self) {
        self.new_work.unpark();
        self.bulk.unpark();
    }

    /// The round has lasted long, so its further calls join the queue.
    pub fn close_round(&mut self) {
        self.new_work.is_closed = true;
    }

    /// A call has taken far more than its weight said, so no further client's call goes on in this round.
    pub(crate) fn use_up_round(&mut self) {
        self.new_work.use_up_round();
    }

    /// A round takes in only so much, so that runs and small calls are never kept waiting. True if the next may find more.
    pub fn end_round(&mut self) -> bool {
        let may_have_room = std::mem::take(&mut self.has_moved) && self.new_work.has_turns();
        self.new_work.end_round() | self.bulk.end_round() | may_have_room
    }

    pub fn time_round(&mut self, took: Duration, on_a_core: Duration) {
        self.spare.on_round(took.as_micros() as Micros, on_a_core.as_micros() as Micros);
    }

    pub fn is_empty(&self) -> bool {
        self.new_work.weight + self.bulk.weight == 0
    }

    /// A proposal has waited this long for the Raft thread, beyond its tick.
    pub fn on_log_delay(&mut self, delay: Millis) {
        self.window.on_log_delay(if self.load >= LIGHT_LOAD { delay } else { 0 });
    }

    /// `pending` events are left in the space.
    pub(crate) fn on_edit(&mut self, space: &Name, edit: Finished, pending: u64) {
        if edit.events == 0 && edit.of_clients == 0 {
            return;
        }
        let account = self.accounts.on_edit(space, edit, pending);
        let work = account.work();
        self.window.hold(&mut account.held, work);
        if edit.events > 0 {
            self.served += edit.events as f32;
            self.spare.on_wave(edit, account.timer_cost);
            if pending * account.event_cost >= LONG_BACKLOG {
                self.spare.on_wave_of_a_backlog(edit.events * account.event_cost);
            }
            self.window.on_wave(edit, account.event_cost);
            self.has_moved = true;
            self.backlogs.on_wave(
                self.now,
                space,
                edit,
                pending,
                account.unfinished,
                self.surge.is_on(self.now) && account.is_exceeding(self.now),
            );
        }
    }

    pub(crate) fn is_over_its_level(&self) -> bool {
        self.spare.is_over_its_level()
    }

    pub(crate) fn has_spare_time(&self) -> bool {
        self.spare.left() > 0
    }

    pub(crate) fn is_nearly_full(&self) -> bool {
        self.spare.is_nearly_full()
    }

    /// How many of its timers the space may fire now.
    pub(crate) fn timers_allowed(&mut self, space: &Name) -> usize {
        (self.spare.left() / self.accounts.of(space).timer_cost).max(1) as usize
    }

    pub(crate) fn on_timers(&mut self, space: &Name, count: usize) {
        self.spare.spend(self.accounts.on_timers(space, count as u64));
    }

    /// A space has been looked at, and perhaps moved to another release.
    pub(crate) fn on_rollout(&mut self, has_moved: bool) {
        self.spare.spend(if has_moved { accounts::MOVE_COST } else { accounts::VISIT_COST });
    }

    /// Whether the errands of index builds may go to their threads now.
    pub fn admit_errands(&mut self) -> bool {
        self.spare.admit_errands(self.now)
    }

    /// How many events may be pending if a new one is to be accepted, where the space cannot keep up.
    pub(crate) fn backlog_bound_of(&self, space: &Name) -> Option<f32> {
        self.backlogs.backlog_bound_of(self.now, space)
    }

    /// What to multiply that bound by for this request.
    pub(crate) fn advantage_in(&self, space: &Name, ticket: RequestTag) -> f32 {
        let is_repeat = self.seniority.age_of_repeat(ticket, self.now).is_some();
        self.backlogs.advantage(space, is_repeat, self.seniority.advantage(ticket, self.now))
    }

    /// A request has asked for room in such a space.
    pub(crate) fn on_verdict(&mut self, space: &Name, ticket: RequestTag, is_admitted: bool) {
        self.backlogs.on_verdict(
            self.now,
            space,
            self.seniority.age_of_repeat(ticket, self.now).is_some(),
            is_admitted,
        );
        if is_admitted {
            self.seniority.on_success(ticket)
        } else {
            self.seniority.on_refusal(ticket, self.now)
        }
    }

    pub(crate) fn on_lease_change(&mut self, space: &Name) {
        self.backlogs.on_lease_change(self.now, space);
    }

    pub fn overloaded_spaces(&self, range: HashRange) -> u64 {
        let surging = self.new_work.surging_spaces().filter(|space| self.backlog_bound_of(space).is_none());
        self.backlogs.limited(self.now).chain(surging).filter(|it| range.contains(it.space_hash())).count()
            as u64
    }
}

impl Arrival {
    /// All else finishes work that was already accepted, or is rare.
    pub(crate) fn is_new_work(&self) -> bool {
        matches!(
            self.request,
            Request::Post { .. } | Request::PostAll(_) | Request::Hook(_) | Request::Commit(_)
        )
    }

    fn ticket(&self) -> Option<RequestTag> {
        ticket_of(&self.space, &self.request)
    }
}

fn ticket_of(space: &Name, request: &Request) -> Option<RequestTag> {
    let (user, key) = match request {
        Request::Post { user, key, .. } => (user.name(), key),
        Request::PostAll(batch) => (batch.user.name(), &batch.key),
        Request::Commit(commit) => (&commit.user, &commit.key),
        _ => return None,
    };
    Some(RequestTag::new(space.space_hash(), user, key.as_deref()))
}

#[cfg(test)]
mod tests;
