//! The time for work that no client waits for.
//!
//! It fills the lane up to a level that leaves clients' events short waits. A round's time includes the lane's waits for a
//! core, so work on other threads counts too. However busy the lane is, background work gets a small share, and as many timers
//! fire as clients' events set. A long backlog takes whatever others leave, so background work may have as much as that gets.

use tidewell_model::{Millis, mark};

use super::{Admission, Micros};

/// How busy the lane may be made while it has had clients within this time.
const LEVEL: f32 = 0.6;
/// A build runs mostly on other threads, and somebody may be waiting for it.
const MORE_FOR_BUILDS: f32 = 0.2;
const CLIENTS_STAY: Millis = 1_000;
const SATURATED: f32 = 0.95;
/// The share of its time that a lane which lacks a core waits for one.
const WITHOUT_A_CORE: f32 = 0.1;
const LEAST_SHARE: f32 = 0.08;
const MOST_BESIDE_BACKLOGS: f32 = 0.5;
/// Estimates may be too high, and executors elsewhere.
const MOST_SHARE: f32 = 4.0;
/// Shares are means over about this time.
const SPAN: f32 = 60.0;
/// Time that is not used is kept this long.
const KEPT_FOR: Millis = 15;
/// What a space may overdraw, so that its timers go in batches.
const LEAST_PORTION: Micros = 1_500;
const ERRANDS_AT_LEAST_EVERY: Millis = 100;
/// For a chore that may take hours: its share of the lane's time, and what it gets while the lane is over its level.
const TRICKLE: [f32; 2] = [0.05, 0.005];

#[derive(Debug, Default)]
pub struct Spare {
    /// Of the lane's time: what its rounds take, how much of that is waiting, what background work is charged, and what
    /// long backlogs get.
    busy: f32,
    without_a_core: f32,
    charged: f32,
    of_backlogs: f32,
    is_idle_enough: bool,
    clients_stay_for: Millis,
    /// In microseconds.
    balance: f32,
    earned: Micros,
    errands_at: Millis,
    trickles_at: Micros,
}

impl Spare {
    pub fn update(&mut self, passed: Millis, keeps_up: bool) {
        if passed == 0 {
            return;
        }
        // Each is weighed as if it had been spread over the time that has passed.
        let kept = SPAN / (SPAN + passed as f32);
        (self.busy, self.charged) = (kept * self.busy, kept * self.charged);
        self.without_a_core *= kept;
        self.of_backlogs *= kept;
        self.clients_stay_for = self.clients_stay_for.saturating_sub(passed);
        let unused = if self.clients_stay_for > 0 { LEVEL } else { 1.1 } - self.busy;
        self.is_idle_enough = keeps_up && unused > -MORE_FOR_BUILDS;
        let share = if keeps_up { self.charged + unused } else { 0.0 };
        let per_ms =
            1e3 * share.max(self.of_backlogs.min(MOST_BESIDE_BACKLOGS)).clamp(LEAST_SHARE, MOST_SHARE);
        self.balance =
            (self.balance + per_ms * passed as f32).min(per_ms * KEPT_FOR.max(passed.min(50)) as f32);
    }

    pub fn is_nearly_full(&self) -> bool {
        self.busy > LEVEL + MORE_FOR_BUILDS
    }

    pub fn is_saturated(&self) -> bool {
        self.busy > SATURATED
    }

    pub fn is_over_its_level(&self) -> bool {
        self.busy > LEVEL
    }

    pub fn waits_for_a_core(&self) -> bool {
        self.without_a_core > WITHOUT_A_CORE
    }

    pub fn on_round(&mut self, took: Micros, on_a_core: Micros) {
        self.without_a_core += took.saturating_sub(on_a_core) as f32 / (1e3 * SPAN);
        self.busy += took as f32 / (1e3 * SPAN);
    }

    /// `earned` is what the timers will cost that the wave has set. A held one is taken up twice.
    pub fn on_wave(&mut self, has_clients: bool, earned: Micros) {
        if has_clients {
            self.clients_stay_for = CLIENTS_STAY;
        }
        self.earned = (self.earned + 2 * earned).min(1_000 * KEPT_FOR);
    }

    pub fn on_wave_of_a_backlog(&mut self, cost: Micros) {
        self.of_backlogs += cost as f32 / (1e3 * SPAN);
    }

    pub fn left(&self) -> Micros {
        self.earned + if self.balance > 0.0 { LEAST_PORTION.max(self.balance as Micros) } else { 0 }
    }

    pub fn spend(&mut self, cost: Micros) {
        let unearned = cost.saturating_sub(self.earned) as f32;
        self.earned = self.earned.saturating_sub(cost);
        // One slow handler must not hold up all timers. Its runs take turns with others anyway.
        self.balance = (self.balance - unearned).max(-1e3 * KEPT_FOR as f32);
        self.charged += unearned / (1e3 * SPAN);
    }

    pub fn admit_errands(&mut self, now: Millis) -> bool {
        if !self.is_idle_enough && now < self.errands_at {
            mark!("an index's errands wait for spare time");
            return false;
        }
        self.errands_at = now + ERRANDS_AT_LEAST_EVERY;
        true
    }
}

impl Admission {
    /// For a step that was made in spare time.
    pub(crate) fn on_chore(&mut self, cost: Micros) {
        self.spare.spend(cost);
    }

    /// Whether a chore that may take hours can make a step. All of the lane's shards share one pace.
    pub(crate) fn may_trickle(&self, now: Millis) -> bool {
        self.spare.trickles_at <= 1_000 * now
    }

    /// `cost` includes what the step brings upon other lanes, which do the same to this one.
    pub(crate) fn on_trickle(&mut self, now: Millis, cost: Micros) {
        let (spare, earliest) = (&mut self.spare, 1_000 * now.saturating_sub(KEPT_FOR));
        let share = TRICKLE[usize::from(spare.is_over_its_level())];
        spare.trickles_at = spare.trickles_at.max(earliest) + (cost as f32 / share) as Micros;
    }
}
