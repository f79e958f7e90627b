//! What one lane takes in, and when. Work comes in three classes.
//!
//! - **Usual** posts and writes, as many as their space has made in calm times (`accounts`), go on at once.
//! - **Excess** ones wait in a `queue` that is fair by CPU time, until the `window` of unfinished work has room. So what the
//!   lane cannot do yet waits where it delays nobody else, and can still be refused. That happens once the queue has proved
//!   to be a `surge`, and no burst.
//! - **Background** work, which no client waits for, gets the time that is `spare`.
//!
//! Effects and triggers finish what was accepted, and are charged to the space that caused them. A space that cannot keep
//! up with itself, on a lane that can, is limited by `backlogs`.

mod accounts;
mod backlogs;
mod demand;
mod gauge;
mod queue;
mod spare;
mod surge;
mod trust;
mod weight;
mod window;

use std::collections::BTreeSet;
use std::time::Duration;

use tidewell_model::request::Request;
pub(crate) use tidewell_model::seniority::{Seniority, Ticket};
use tidewell_model::storage::HashRange;
use tidewell_model::wave::Effort;
use tidewell_model::{ApiError, Message, Millis, Name, NodeId, SpaceHash, mark};

use self::accounts::Accounts;
use self::backlogs::Backlogs;
use self::demand::Demand;
pub use self::queue::Arrival;
use self::queue::{BURST_WAIT, Proof, Queue, Waiting};
use self::spare::Spare;
use self::surge::Surge;
use self::trust::Trust;
use self::weight::weight_of;
use self::window::Window;

/// CPU time. That of runs is measured, and the store's own is estimated.
type Micros = u64;

/// How often the queues are searched for calls that have waited too long.
const SWEEP_EVERY: Millis = 50;
/// Lighter waves and deliveries need no turn.
const BULK_WEIGHT: usize = 128;
/// However full the window is, excess work gets this part of what usual work takes, and a call this often unless it surges.
const USUAL_PER_EXCESS: Micros = 32;
const TRICKLE: Millis = 20;
const MOST_PASSED_ON: usize = 4_096;
const LONG_BACKLOG: Micros = 1_000_000;

/// What one edit has done to its space's events.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Finished {
    pub events: u64,
    /// Since acceptance, of those near a client. Refusing posts would not shorten the others' wait.
    pub longest_wait: Option<Millis>,
    pub effort: Effort,
    /// The effects and further events that they have caused.
    pub consequences: u64,
    /// The timers that those near a client have set.
    pub timers: u64,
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
    trust: Trust,
    demand: Demand,
    window: Window,
    surge: Surge,
    spare: Spare,
    backlogs: Backlogs,
    new_work: Queue,
    /// Large waves and deliveries, which take turns between all else.
    bulk: Queue,
    /// What the excess that waits may take without room, and when some last went on.
    owed: Micros,
    excess_went_at: Millis,
    /// Excess work leaves the cores to other threads for now.
    gives_way: bool,
    pub(crate) seniority: Seniority,
}

impl Admission {
    /// Begins a round.
    pub fn update(&mut self, now: Millis) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        self.spare.update(passed, self.window.is_quick() && self.surge.is_calm(now));
        let guards_usual_work = self.trust.has_usual_work() && self.demand.has_risen(self.new_work.mean_cost);
        self.gives_way = self.spare.crowds_others() && self.surge.may_hold_back(now) && guards_usual_work;
        let wants_room = self.new_work.excess > 0 && !self.gives_way && !self.spare.is_saturated();
        self.window.update(now, wants_room, self.new_work.is_surging);
        self.accounts.update(now, passed, self.surge.is_calm(now));
        self.signed.update(now, passed, self.surge.is_calm(now));
        self.forged.update(now, passed, self.surge.is_calm(now));
        if now < self.sweep_at {
            return;
        }
        self.sweep_at = now + SWEEP_EVERY;
        self.surge.look(now, &self.new_work, self.accounts.unfinished, guards_usual_work);
        self.demand.review(now, self.surge.is_calm(now));
        self.trust.review(self.window.delay(), self.accounts.unfinished);
        self.new_work.is_surging = self.surge.is_on(now);
        self.new_work.end_long_waits(now, !self.new_work.is_surging && !self.surge.is_too_much);
        self.bulk.end_long_waits(now, true);
        self.seniority.tick(now);
        self.backlogs.forget_calm(now);
    }

    /// Gives the call back if it may go on at once. Executors run ahead of the log, so only this holds them to its pace.
    pub fn offer(&mut self, call: Arrival, is_congested: bool) -> Option<Arrival> {
        let (now, weight) = (self.now, weight_of(&call.request));
        if !call.is_new_work() {
            if !matches!(call.request, Request::Wave(_) | Request::Deliver(_))
                || !is_congested && (weight < BULK_WEIGHT || self.bulk.pass(&call, weight, true))
            {
                return Some(call);
            }
            self.bulk.push(Waiting { call, weight, cost: 0, since: now, advantage: 1.0 }, true, 0, 1.0);
            return None;
        }
        let is_free = self.is_empty() && self.surge.is_calm(now) && !self.window.is_full();
        let (trust, strain) = (self.trust.factor(), (!is_free).then(|| self.window.strain()));
        let is_surging = self.new_work.is_surging;
        let held_by_space = (call.proof() != Proof::Token).then(|| self.accounts.of(&call.space).held);
        let (is_usual, account) = self.accounts_for(&call).on_call(&call.space, weight, trust, strain);
        let (cost, used) = (account.cost_of(&call.request, weight), account.used);
        let held = held_by_space.unwrap_or(account.held);
        let by_chance = if is_usual { 1.0 } else { account.exceed(now, is_surging) };
        self.demand.on_call(weight, cost);
        let may_go = is_usual || !self.gives_way && self.window.has_room(held, cost);
        if may_go && !is_congested && self.new_work.pass(&call, weight, is_usual) {
            self.on_admitted(&call, weight, cost, is_usual);
            return Some(call);
        }
        let by_age = call.ticket().map_or(1.0, |ticket| self.seniority.advantage(ticket, now));
        let waiting = Waiting { call, weight, cost, since: now, advantage: by_age.max(by_chance) };
        self.new_work.push(waiting, is_usual, used, by_age);
        None
    }

    pub(crate) fn leave_trail(&self, space: &Name) {
        self.accounts.leave_trail(space);
    }

    fn accounts_for(&mut self, call: &Arrival) -> &mut Accounts {
        match call.proof() {
            Proof::Token => &mut self.accounts,
            Proof::Signature => &mut self.signed,
            Proof::None => &mut self.forged,
        }
    }

    fn on_admitted(&mut self, call: &Arrival, weight: usize, cost: Micros, is_usual: bool) {
        self.accounts_for(call).on_admitted(&call.space, weight);
        self.trust.on_admitted(cost, is_usual);
        self.surge.on_admitted(self.now, self.new_work.excess);
        self.owed = match (self.new_work.excess, is_usual) {
            (0, _) => 0,
            (_, true) => self.owed + cost / USUAL_PER_EXCESS,
            (_, false) => self.owed.saturating_sub(cost),
        };
        if !is_usual {
            self.excess_went_at = self.now;
        }
    }

    /// Whether a wave or a delivery needs no turn.
    pub fn is_light(request: &Request) -> bool {
        weight_of(request) < BULK_WEIGHT
    }

    /// The next call that has waited and may now go on. The last must have been handled.
    pub fn next(&mut self, is_congested: impl Fn(SpaceHash) -> bool) -> Option<Arrival> {
        if let Some((waiting, _)) = self.bulk.pop(self.now, &is_congested, |_| true) {
            return Some(waiting.call);
        }
        let trickles = !self.new_work.is_surging && self.now >= self.excess_went_at + TRICKLE;
        let has_room = |Waiting { call, cost, .. }: &Waiting| {
            trickles
                || self.owed >= *cost
                || !self.gives_way && self.window.has_room(self.accounts.of(&call.space).held, *cost)
        };
        let (Waiting { call, weight, cost, since, .. }, used) =
            self.new_work.pop(self.now, is_congested, has_room)?;
        if let Some(used) = used {
            mark!("an excess call goes on after a wait");
            self.accounts_for(&call).of(&call.space).used = used;
        }
        self.on_admitted(&call, weight, cost, used.is_none() && self.now < since + BURST_WAIT);
        // A space with a backlog has yet to find room for it.
        if self.room_of(&call.space).is_none() {
            call.ticket().into_iter().for_each(|ticket| self.seniority.on_success(ticket));
        }
        Some(call)
    }

    /// The answer to the next call that has found no room.
    pub fn next_refusal(&mut self) -> Option<(NodeId, Message)> {
        let call = self.new_work.refused.pop().or_else(|| self.bulk.refused.pop())?;
        if let Some(ticket) = call.ticket() {
            self.seniority.on_refusal(ticket, self.now);
            self.surge.has_refused = true;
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
        self.new_work.is_surging.then(|| {
            let spaces = self.accounts.spaces().chain(self.signed.spaces());
            let within = spaces.filter(|space| range.contains(space.space_hash()));
            let all =
                BTreeSet::from_iter(within.map(|space| (self.usual_of(space), space)).filter(|it| it.0 > 0));
            all.into_iter().rev().take(MOST_PASSED_ON).map(|(usual, space)| (space.clone(), usual)).collect()
        })
    }

    pub fn on_new_shard(&mut self) {
        self.surge.on_new_shard(self.now);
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

    pub fn time_round(&mut self, took: Duration, on_a_core: Duration) {
        self.spare.on_round(took.as_micros() as Micros, on_a_core.as_micros() as Micros);
    }

    pub fn is_empty(&self) -> bool {
        self.new_work.weight + self.bulk.weight == 0
    }

    /// A proposal has waited this long for the Raft thread, beyond its tick.
    pub fn on_log_delay(&mut self, delay: Millis) {
        self.window.on_log_delay(delay);
    }

    /// `pending` events are left in the space.
    pub(crate) fn on_edit(&mut self, space: &Name, edit: Finished, pending: u64) {
        if edit.events == 0 && edit.of_clients == 0 {
            return;
        }
        let account = self.accounts.on_edit(space, edit, pending);
        self.window.hold(&mut account.held, account.unfinished, account.event_cost);
        if edit.events > 0 {
            self.spare.on_wave(edit.longest_wait.is_some(), edit.timers * account.timer_cost);
            if pending * account.event_cost >= LONG_BACKLOG {
                self.spare.on_wave_of_a_backlog(edit.events * account.event_cost);
            }
            self.window.on_wave(edit);
            self.backlogs.on_wave(
                self.now,
                space,
                edit,
                pending,
                account.unfinished * account.event_cost,
                self.new_work.is_surging && !account.is_nearly_usual,
            );
        }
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
        self.spare.spend(accounts::VISIT_COST + count as Micros * self.accounts.of(space).timer_cost);
    }

    /// Whether the errands of index builds may go to their threads now.
    pub fn admit_errands(&mut self) -> bool {
        self.spare.admit_errands(self.now)
    }

    /// How many events may be pending if a new one is to be accepted, where the space cannot keep up.
    pub(crate) fn room_of(&self, space: &Name) -> Option<f32> {
        self.backlogs.room_of(self.now, space)
    }

    /// A request has asked for room in such a space.
    pub(crate) fn on_verdict(&mut self, space: &Name, ticket: Ticket, is_admitted: bool) {
        if is_admitted {
            return self.seniority.on_success(ticket);
        }
        self.seniority.on_refusal(ticket, self.now);
        self.backlogs.on_refusal(space);
    }

    pub(crate) fn on_lease_change(&mut self, space: &Name) {
        self.backlogs.on_lease_change(self.now, space);
    }

    pub fn overloaded_spaces(&self, range: HashRange) -> u64 {
        let surging = self.new_work.surging_spaces().filter(|space| self.room_of(space).is_none());
        self.backlogs.limited(self.now).chain(surging).filter(|it| range.contains(it.space_hash())).count()
            as u64
    }
}

impl Arrival {
    /// All else finishes work that was already accepted, or is rare.
    fn is_new_work(&self) -> bool {
        matches!(self.request, Request::Post { .. } | Request::Hook(_) | Request::Commit(_))
    }

    fn ticket(&self) -> Option<Ticket> {
        let (user, key) = match &self.request {
            Request::Post { user, key, .. } => (user, key),
            Request::Commit(commit) => (&commit.user, &commit.key),
            _ => return None,
        };
        Some(Ticket::new(self.space.space_hash(), user, key.as_deref()))
    }
}

#[cfg(test)]
mod tests;
