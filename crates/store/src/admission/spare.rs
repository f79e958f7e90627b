//! The time for work that no client waits for.
//!
//! It fills the lane up to a level that leaves clients' events short waits. A round's time includes the lane's waits for a
//! core, so work on other threads counts too. However busy the lane is, background work gets a small share, and as many timers
//! fire as clients' events set. A long backlog takes whatever others leave, so background work may have as much as that gets.
//!
//! Timers, requests and upkeep each have an `allowance`, so that none starves another. All of the lane's shards share those.

use tidewell_model::{Millis, mark};

use super::allowance::{Allowance, KEPT_FOR, SPAN};
use super::{Admission, Finished, Micros};

/// How busy the lane may be made while it has had clients within this time.
const LEVEL: f32 = 0.6;
/// Somebody may be waiting for a build or a chore, and neither brings runs of unknown length upon the lane at once.
const MORE_FOR_BUILDS: f32 = 0.2;
const CLIENTS_STAY: Millis = 1_000;
const SATURATED: f32 = 0.95;
/// The share of its time that a lane which lacks a core waits for one.
const WITHOUT_A_CORE: f32 = 0.1;
const MOST_BESIDE_BACKLOGS: f32 = 0.5;
/// The leader's part of an HTTP request, from its start to its reply.
const ATTEMPT_COST: Micros = 100;
/// Of a step of upkeep, at least and at most. In between it goes by what it writes, which is mostly the keys that it deletes.
const STEP_COST: [Micros; 2] = [50, 4_000];
const BYTES_PER_MICRO: u64 = 16;
const ERRANDS_AT_LEAST_EVERY: Millis = 100;
/// For a chore that may take hours: its share of the lane's time, and what it gets while the lane is over its level.
const TRICKLE: [f32; 2] = [0.05, 0.005];

#[derive(Clone, Copy, Debug)]
pub(crate) enum Chore {
    /// Starting programs' HTTP requests.
    Requests,
    /// Deleting spaces, sweeping expired rows, and encrypting secrets anew.
    Upkeep,
}

#[derive(Debug, Default)]
pub struct Spare {
    /// Of the lane's time: what its rounds take, how much of that is waiting, and what long backlogs get.
    busy: f32,
    without_a_core: f32,
    of_backlogs: f32,
    is_idle_enough: bool,
    clients_stay_for: Millis,
    for_timers: Allowance,
    for_chores: [Allowance; 2],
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
        self.busy *= kept;
        self.without_a_core *= kept;
        self.of_backlogs *= kept;
        self.clients_stay_for = self.clients_stay_for.saturating_sub(passed);
        let unused = if self.clients_stay_for > 0 { LEVEL } else { 1.1 } - self.busy;
        self.is_idle_enough = keeps_up && unused > -MORE_FOR_BUILDS;
        let least = self.of_backlogs.min(MOST_BESIDE_BACKLOGS);
        self.for_timers.renew(passed, keeps_up.then_some(unused), least);
        self.for_chores.iter_mut().for_each(|it| it.renew(passed, Some(unused + MORE_FOR_BUILDS), least));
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

    /// `timer_cost` is what each of the timers will cost that the wave has set. A held one is taken up twice.
    pub fn on_wave(&mut self, wave: Finished, timer_cost: Micros) {
        if wave.longest_wait.is_some() {
            self.clients_stay_for = CLIENTS_STAY;
        }
        self.for_timers.earn(2 * wave.timers * timer_cost);
        self.for_chores[Chore::Requests as usize].earn(wave.requests * ATTEMPT_COST);
    }

    pub fn on_wave_of_a_backlog(&mut self, cost: Micros) {
        self.of_backlogs += cost as f32 / (1e3 * SPAN);
    }

    pub fn left(&self) -> Micros {
        self.for_timers.left()
    }

    pub fn spend(&mut self, cost: Micros) {
        self.for_timers.spend(cost);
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
    /// Whether it may make a step. A lane without clients, or one that is mostly idle, holds nothing back.
    pub(crate) fn has_time_for(&self, chore: Chore) -> bool {
        let spare = &self.spare;
        spare.clients_stay_for == 0 || spare.busy < LEVEL / 2.0 || spare.for_chores[chore as usize].left() > 0
    }

    pub(crate) fn on_attempts(&mut self, count: usize) {
        self.spare.for_chores[Chore::Requests as usize].spend(count as Micros * ATTEMPT_COST);
    }

    pub(crate) fn on_upkeep(&mut self, bytes: u64) {
        let cost = (bytes / BYTES_PER_MICRO).clamp(STEP_COST[0], STEP_COST[1]);
        self.spare.for_chores[Chore::Upkeep as usize].spend(cost);
    }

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
