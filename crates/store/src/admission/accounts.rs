//! What each space usually asks for, and what its events cost.
//!
//! Equal shares alone would refuse a large tenant that has done nothing new, as soon as many small ones surge. So each space
//! has a token bucket that fills at its usual rate, and that rate is learned only while the lane is calm. It counts weights
//! and not CPU time, since all runs take longer on a machine that others overload.

use tidewell_model::request::Request;
use tidewell_model::{Millis, Name, mark};

use super::queue::{Class, Entitlement};
use super::window::Held;
use super::{Finished, Micros};
use crate::by_space::BySpace;

/// The store's part of an event, of a row or kilobyte, and of turning to a space unasked.
const EVENT_COST: Micros = 40;
const WEIGHT_COST: Micros = 10;
pub const VISIT_COST: Micros = 80;
/// Of a move to another release. The busiest lane thus makes 160 a second.
pub const MOVE_COST: Micros = 500;
/// What it takes to open a space, mostly outside its runs.
const OPENING_COST: Micros = 2_000;
/// What one wave, which may have had to compile, can count for beyond the earlier ones.
const MOST_SURPRISE: Micros = 500;
/// The usual rate is a mean over about this much calm time.
const MEMORY: f32 = 5_000.0;
/// A surge begins in what still seems calm. So excess raises the usual rate only once this much calm time has followed it.
const PROBATION: Millis = 250;
/// How far above its usual rate a space still counts as usual.
const MARGIN: f32 = 1.5;
/// A bucket holds this much time, as for a pause, and this much weight more for chance.
const DEPTH: f32 = 1_000.0;
const LEAST_DEPTH: f32 = 64.0;
/// With a full bucket, its usual calls count as this much older.
pub const LEAD: f32 = 250.0;
/// A small space's rate is only roughly known, so a call in calm times adds up to this much, the more the rarer they are.
const CALM_CREDIT: f32 = 8.0;
/// After such a pause, in which this much was to be expected, nothing is usual any more.
const LONGEST_PAUSE: f32 = 3_000.0;
const STOPPED: f32 = 20.0;
/// Within about `MEMORY`, so many excess calls may be chance. Fewer have an advantage in proportion, up to this.
const BY_CHANCE: f32 = 12.0;
pub const MOST_ADVANTAGE: f32 = 6.0;
/// A space whose timers have not fired for this long may well be woken by one. What that has cost others fades over as long.
const ASLEEP_AFTER: Millis = 1_000;
const MINUTE: f32 = 60_000.0;
const FORGET_AFTER: Millis = 60_000;

#[derive(Debug, Default)]
pub struct Account {
    /// Weight for each millisecond.
    usual: f32,
    /// For each minute, by the word of its last leader. It counts from the next call.
    pub inherited: u32,
    credit: f32,
    /// The weight that is on probation, and since when by the calm clock.
    untried: Option<(f32, Millis)>,
    /// When it last made a call, by both clocks.
    called_at: (Millis, Millis),
    seen_at: Millis,
    /// With its effects and triggers.
    pub event_cost: Micros,
    /// Its clients' pending events.
    pub unfinished: u64,
    is_measured: bool,
    /// Of an event that no client waits for.
    pub timer_cost: Micros,
    fired_at: Option<Millis>,
    /// The timers that have woken it, and what they were charged, until a wave tells what they took.
    woken_by: Option<(u64, Micros)>,
    /// How many excess calls it has lately made, and when the last.
    exceeded: Option<(f32, Millis)>,
    pub held: Held,
    /// Its place by the queue's clock.
    pub used: Micros,
}

fn faded(passed: Millis) -> f32 {
    (-(passed as f32) / MEMORY).exp()
}

impl Account {
    /// The advantage of an excess call. A space that seldom makes one has probably done so by chance.
    pub fn exceed(&mut self, now: Millis) -> f32 {
        let count = 1.0 + self.exceeded.map_or(0.0, |(count, at)| count * faded(now.saturating_sub(at)));
        self.exceeded = Some((count, now));
        (BY_CHANCE / count).clamp(1.0, MOST_ADVANTAGE)
    }

    pub fn is_exceeding(&self, now: Millis) -> bool {
        self.exceeded.is_some_and(|(_, at)| now < at + DEPTH as Millis)
    }

    /// The rate and the credit that have passed their probation. A space with a backlog gets no credit for chance.
    fn proven(&self, calm_clock: Millis) -> Option<(f32, f32)> {
        let (weight, age) = self.untried.map(|(weight, since)| (weight, calm_clock - since))?;
        let credit = if self.unfinished == 0 { CALM_CREDIT * (age as f32 / DEPTH).min(1.0) } else { 0.0 };
        (age >= PROBATION).then(|| (weight * faded(age) / MEMORY, credit))
    }

    /// What its clients' pending events still need.
    pub fn work(&self) -> Micros {
        self.unfinished * self.event_cost
            + if self.unfinished > 0 && !self.is_measured { OPENING_COST } else { 0 }
    }

    /// What the request would add to its cost by opening the space.
    pub fn opening_cost(&self, request: &Request) -> Micros {
        let opens = self.unfinished == 0 && !self.is_measured && !matches!(request, Request::Commit(_));
        if opens { OPENING_COST } else { 0 }
    }

    pub fn cost_of(&self, request: &Request, weight: usize) -> Micros {
        let own = match request {
            Request::Post { .. } => self.event_cost,
            Request::PostAll(batch) => batch.events.len() as Micros * self.event_cost,
            _ => EVENT_COST,
        };
        own + WEIGHT_COST * weight as Micros
    }
}

#[derive(Debug, Default)]
pub struct Accounts {
    pub by_space: BySpace<Account>,
    now: Millis,
    /// It stands still while calls pile up.
    calm_clock: Millis,
    is_calm: bool,
    /// Of all spaces' runs. A new space starts with it.
    run_cost: Micros,
    /// What such timers have lately taken beyond their spaces' estimates, and when that was last measured.
    waking_cost: (Micros, Millis),
    pub unfinished: u64,
    sweep_at: Millis,
}

impl Accounts {
    pub fn update(&mut self, now: Millis, passed: Millis, is_calm: bool) {
        (self.now, self.is_calm) = (now, is_calm);
        self.calm_clock += if is_calm { passed } else { 0 };
        if now >= self.sweep_at {
            self.sweep_at = now + FORGET_AFTER / 4;
            self.by_space.retain(|account| now < account.seen_at + FORGET_AFTER);
            self.unfinished = self.by_space.values().map(|account| account.unfinished).sum();
        }
    }

    pub fn of(&mut self, space: &Name) -> &mut Account {
        let (called_at, event_cost) = ((self.now, self.calm_clock), EVENT_COST + self.run_cost);
        let new = || Account { called_at, event_cost, timer_cost: EVENT_COST, ..Account::default() };
        let account = self.by_space.get_or_add(space, new);
        account.seen_at = self.now;
        account
    }

    /// In any order.
    pub fn spaces(&self) -> impl Iterator<Item = &Name> {
        self.by_space.iter().map(|(space, _)| space)
    }

    pub fn usual_of(&self, space: &Name) -> u32 {
        let usual = |it: &Account| {
            it.usual * faded(self.calm_clock - it.called_at.1)
                + it.proven(self.calm_clock).map_or(0.0, |it| it.0)
        };
        self.by_space.get(space).map_or(0, |it| it.inherited.max((MINUTE * usual(it)) as u32))
    }

    /// A call that `is_free` would get in whatever its class, and costs no credit.
    pub fn on_call(&mut self, space: &Name, weight: usize, is_free: bool) -> (Entitlement, &mut Account) {
        let clocks = (self.now, self.calm_clock);
        self.by_space.look_up(space);
        let account = self.of(space);
        let last = std::mem::replace(&mut account.called_at, clocks);
        let passed = clocks.0.saturating_sub(last.0) as f32;
        let expected = passed * (account.usual + account.untried.map_or(0.0, |it| it.0 / MEMORY));
        if passed > LONGEST_PAUSE && expected > STOPPED {
            (account.usual, account.credit, account.untried) = (0.0, 0.0, None);
        }
        account.usual *= faded(clocks.1 - last.1);
        if let Some((rate, credit)) = account.proven(clocks.1) {
            (account.usual, account.credit, account.untried) =
                (account.usual + rate, account.credit + credit, None);
        }
        if account.inherited > 0 {
            mark!("a space has brought its usual rate to a new leader");
            account.usual = std::mem::take(&mut account.inherited) as f32 / MINUTE;
            // Calls have waited for the move.
            account.credit = f32::MAX;
        }
        let rate = MARGIN * account.usual;
        let depth = rate * DEPTH + LEAST_DEPTH;
        account.credit = (account.credit + rate * passed).min(depth);
        let class = if account.credit >= 1.0 { Class::Usual } else { Class::Excess };
        if !is_free && class == Class::Usual {
            account.credit = (account.credit - weight as f32).max(-depth);
        }
        (
            Entitlement {
                class,
                lead: (LEAD * account.credit / depth) as Millis,
                used: account.used,
                is_repeat: false,
            },
            account,
        )
    }

    pub fn on_admitted(&mut self, space: &Name, weight: usize, class: Class) {
        if self.is_calm {
            let (calm_clock, account) = (self.calm_clock, self.of(space));
            // One call shows no rate.
            let weight = if account.usual > 0.0 || account.untried.is_some() { weight as f32 } else { 1.0 };
            let (untried, _) = account.untried.get_or_insert((0.0, calm_clock));
            match class {
                Class::Usual => account.usual += weight / MEMORY,
                Class::Excess => *untried += weight,
            }
        }
    }

    fn waking_cost(&self) -> Micros {
        let (cost, measured_at) = self.waking_cost;
        cost >> (self.now.saturating_sub(measured_at) / ASLEEP_AFTER).min(63)
    }

    /// What to charge for timers that fire. A space's own past says little of a rare one, but many often have the same.
    pub fn on_timers(&mut self, space: &Name, count: u64) -> Micros {
        let (now, waking_cost) = (self.now, self.waking_cost());
        let account = self.of(space);
        let cost = count * account.timer_cost;
        if count == 0 || account.fired_at.replace(now).is_some_and(|at| now < at + ASLEEP_AFTER) {
            return VISIT_COST + cost;
        }
        account.woken_by = Some((count, cost));
        VISIT_COST + cost + waking_cost
    }

    pub fn on_edit(&mut self, space: &Name, edit: Finished, pending: u64) -> &mut Account {
        let spent = Micros::from(edit.effort.micros) + EVENT_COST * edit.consequences;
        let run_cost = spent.checked_div(edit.events);
        let toward = |old: Micros, new: Micros, inertia: Micros| {
            ((inertia - 1) * old + new.min(4 * old + MOST_SURPRISE)) / inertia
        };
        self.run_cost = run_cost.map_or(self.run_cost, |cost| toward(self.run_cost, cost, 8));
        let of_all = EVENT_COST + self.run_cost;
        let before = self.of(space).unfinished;
        let unfinished = before.saturating_add_signed(edit.of_clients).min(pending);
        self.unfinished = self.unfinished + unfinished - before;
        let account = self.of(space);
        if let Some(cost) = run_cost {
            let (old, inertia) = if std::mem::replace(&mut account.is_measured, true) {
                (account.event_cost, 4)
            } else {
                (of_all, 1)
            };
            account.event_cost = toward(old, EVENT_COST + cost, inertia);
        }
        account.unfinished = unfinished;
        if let Some(cost) = run_cost.filter(|_| edit.longest_wait.is_none() && edit.of_clients == 0) {
            account.timer_cost = toward(account.timer_cost, EVENT_COST + cost, 2);
            if let Some((count, charged)) = account.woken_by.take() {
                let more = (count * (EVENT_COST + cost)).saturating_sub(charged);
                self.waking_cost = (toward(self.waking_cost(), more, 4), self.now);
            }
        }
        self.of(space)
    }
}
