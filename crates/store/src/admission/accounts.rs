//! What each space usually asks for, and what its events cost.
//!
//! Equal shares alone would refuse a large tenant that has done nothing new, as soon as many small ones surge. So each space
//! has a token bucket that fills at its usual rate, and that rate is learned only while the lane is calm. It counts weights
//! and not CPU time, since all runs take longer on a machine that others overload.

use tidewell_model::request::Request;
use tidewell_model::trail::Needed;
use tidewell_model::{HashMap, Millis, Name, mark};

use super::window::Held;
use super::{Finished, Micros};

/// The store's part of an event, of a row or kilobyte, and of turning to a space unasked.
const EVENT_COST: Micros = 40;
const WEIGHT_COST: Micros = 10;
pub const VISIT_COST: Micros = 80;
/// What one wave, which may have had to compile, can count for beyond the earlier ones.
const MOST_SURPRISE: Micros = 500;
/// The usual rate is a mean over about this much calm time.
const MEMORY: f32 = 5_000.0;
/// A bucket holds this much time, and this much weight more for chance. Thousands of spaces could spend
/// that at once, so a lane that is behind withholds up to this part of it.
const DEPTH: f32 = 250.0;
const LEAST_DEPTH: f32 = 8.0;
const WITHHELD: f32 = 0.75;
/// Calls that fail to come, as during a pause, may still come this much later. Only most do, or chance would fill the bucket.
const LONGEST_PAUSE: f32 = 3_000.0;
const KEPT_IN_A_PAUSE: f32 = 0.6;
/// After a longer one, in which this much was to be expected, nothing is usual any more.
const STOPPED: f32 = 20.0;
const OVERDRAFT: f32 = 5.0;
const NEARLY_USUAL: f32 = 6.0;
const SELDOM: f32 = 1_000.0;
const MINUTE: f32 = 60_000.0;
const FORGET_AFTER: Millis = 60_000;

#[derive(Debug, Default)]
pub struct Account {
    /// Weight for each millisecond.
    usual: f32,
    /// For each minute, by the word of its last leader. It counts from the next call.
    pub inherited: u32,
    credit: f32,
    /// A second bucket, for its excess. A small space's rate is only roughly known.
    overdraft: f32,
    pub is_nearly_usual: bool,
    /// When it last made a call, by both clocks.
    called_at: (Millis, Millis),
    seen_at: Millis,
    /// By the calm clock.
    known_for: f32,
    /// With its effects and triggers.
    pub event_cost: Micros,
    /// Its clients' pending events.
    pub unfinished: u64,
    is_measured: bool,
    /// Of an event that no client waits for.
    pub timer_cost: Micros,
    exceeded_at: Millis,
    pub held: Held,
    /// Its place by the queue's clock.
    pub used: Micros,
}

impl Account {
    /// The advantage of an excess call. A space that seldom makes one has probably done so by chance.
    pub fn exceed(&mut self, now: Millis, is_surging: bool) -> f32 {
        let is_newcomer = is_surging && self.exceeded_at == 0;
        let since = now.saturating_sub(std::mem::replace(&mut self.exceeded_at, now));
        if self.is_nearly_usual || is_newcomer {
            NEARLY_USUAL
        } else {
            1.0 + (since as f32 / SELDOM).min(1.5)
        }
    }

    pub fn cost_of(&self, request: &Request, weight: usize) -> Micros {
        let own = if matches!(request, Request::Post { .. }) { self.event_cost } else { EVENT_COST };
        own + WEIGHT_COST * weight as Micros
    }
}

#[derive(Debug, Default)]
pub struct Accounts {
    by_space: HashMap<Name, Account>,
    now: Millis,
    /// It stands still while excess work waits.
    calm_clock: Millis,
    is_calm: bool,
    /// Of all spaces' runs. A new space starts with it.
    run_cost: Micros,
    pub unfinished: u64,
    sweep_at: Millis,
}

impl Accounts {
    pub fn update(&mut self, now: Millis, passed: Millis, is_calm: bool) {
        (self.now, self.is_calm) = (now, is_calm);
        self.calm_clock += if is_calm { passed } else { 0 };
        if now >= self.sweep_at {
            self.sweep_at = now + FORGET_AFTER / 4;
            self.by_space.retain(|_, account| now < account.seen_at + FORGET_AFTER);
            self.unfinished = self.by_space.values().map(|account| account.unfinished).sum();
            self.by_space.shrink_to(2 * self.by_space.len());
        }
    }

    pub fn leave_trail(&self, space: &Name) {
        Needed::BySpace.get(&self.by_space, space);
    }

    pub fn of(&mut self, space: &Name) -> &mut Account {
        let (called_at, event_cost) = ((self.now, self.calm_clock), EVENT_COST + self.run_cost);
        let new = || Account { called_at, event_cost, timer_cost: EVENT_COST, ..Account::default() };
        let account = self.by_space.entry(space.clone()).or_insert_with(new);
        account.seen_at = self.now;
        account
    }

    /// In any order.
    pub fn spaces(&self) -> impl Iterator<Item = &Name> {
        self.by_space.keys()
    }

    pub fn usual_of(&self, space: &Name) -> u32 {
        let usual = |it: &Account| it.usual * (-((self.calm_clock - it.called_at.1) as f32) / MEMORY).exp();
        self.by_space.get(space).map_or(0, |it| it.inherited.max((MINUTE * usual(it)) as u32))
    }

    /// Also says whether the call is within `trust` times what is usual. `strain` is `None` if any call would get in.
    pub fn on_call(
        &mut self,
        space: &Name,
        weight: usize,
        trust: f32,
        strain: Option<f32>,
    ) -> (bool, &mut Account) {
        let clocks = (self.now, self.calm_clock);
        let account = self.of(space);
        let last = std::mem::replace(&mut account.called_at, clocks);
        let (passed, calm) = (clocks.0.saturating_sub(last.0) as f32, (clocks.1 - last.1) as f32);
        if passed > LONGEST_PAUSE && passed * account.usual > STOPPED {
            (account.usual, account.credit) = (0.0, 0.0);
        }
        account.usual *= (-calm / MEMORY).exp();
        if account.inherited > 0 {
            mark!("a space has brought its usual rate to a new leader");
            account.usual = std::mem::take(&mut account.inherited) as f32 / MINUTE;
            // Calls have waited for the move.
            account.credit = account.usual * 2.0 * DEPTH + LEAST_DEPTH;
            account.known_for = MEMORY;
        }
        account.known_for += calm;
        let (rate, credit) = (trust * account.usual, account.credit);
        let depth = rate * DEPTH + trust * LEAST_DEPTH;
        let after_a_pause = (credit + KEPT_IN_A_PAUSE * rate * passed).min(rate * LONGEST_PAUSE);
        account.credit = (credit + rate * passed).min(depth.max(after_a_pause));
        let is_usual = account.credit >= 1.0 + strain.unwrap_or(0.0) * WITHHELD * trust * LEAST_DEPTH;
        if is_usual {
            let least = if strain.is_some() { -depth } else { account.credit.min(depth) };
            account.credit = (account.credit - weight as f32).max(least);
        }
        let overdrawn = if is_usual || strain.is_none() { 0.0 } else { weight as f32 };
        let most = (OVERDRAFT * (account.usual * DEPTH + LEAST_DEPTH)).min(account.usual * account.known_for);
        account.overdraft =
            ((account.overdraft - account.usual * passed).max(0.0) + overdrawn).min(2.0 * most);
        account.is_nearly_usual = account.overdraft < most;
        (is_usual, account)
    }

    pub fn on_admitted(&mut self, space: &Name, weight: usize) {
        if self.is_calm {
            // One call shows no rate.
            let usual = &mut self.of(space).usual;
            *usual += if *usual > 0.0 { weight as f32 / MEMORY } else { f32::EPSILON };
        }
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
        if let Some(cost) = run_cost.filter(|_| edit.longest_wait.is_none() && edit.of_clients == 0) {
            account.timer_cost = toward(account.timer_cost, EVENT_COST + cost, 2);
        }
        account.unfinished = unfinished;
        account
    }
}
