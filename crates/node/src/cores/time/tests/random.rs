//! Random faults, under which most stores' clocks are right at all times.

use std::ops::Range;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidewell_model::time::Origin;
use tidewell_model::{Doubt, Millis, Proven};

use super::fleet::{Fleet, HOUR};
use crate::cores::time::{Reading, agree};

/// Nothing on a machine that missed a suspend shows it, so it believes its time until its sightings are too old.
const UNNOTICED_FOR: Millis = 9_000;
/// A clock that has been set right may count as wrong for a round.
const ROUND: Millis = 3_500;
const ERRORS: [i64; 10] = [HOUR, HOUR, -HOUR, -HOUR, 25 * HOUR, 2_500, -2_500, 900, -900, 0];
const FAULTS: Range<i32> = 0..16;
const FAULTS_WITHOUT_CLOCKS: Range<i32> = 0..10;

struct Run {
    seed: u64,
    random: StdRng,
    fleet: Fleet,
    stores: usize,
    /// For each machine, by `elapsed`, which leaves suspends out.
    wrong_until: Vec<Millis>,
    /// For each machine, what its clock must show to hide a recent suspend, and until when that is excused.
    excuses: Vec<Vec<(Origin, Millis)>>,
    elapsed: Millis,
    /// What each machine's monotonic clock showed at the last suspend.
    suspended_at: Vec<Reading>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let stores = *[3, 3, 3, 4, 4, 5, 5, 6, 7, 9, 11, 16].choose(&mut random).unwrap();
        let fleet = Fleet::new(stores, random.random_range(0..3));
        let (wrong_until, excuses) = (vec![0; fleet.machines.len()], vec![Vec::new(); fleet.machines.len()]);
        Self { seed, random, fleet, stores, wrong_until, excuses, elapsed: 0, suspended_at: Vec::new() }
    }

    fn claim_wrong_clock(&mut self, node: usize) -> bool {
        let others = (0..self.stores).filter(|&it| it != node && self.wrong_until[it] > self.elapsed);
        let is_allowed = node >= self.stores || others.count() < (self.stores - 1) / 2;
        if is_allowed {
            self.wrong_until[node] = Millis::MAX;
        }
        is_allowed
    }

    fn set_clock(&mut self, node: usize, error: i64) {
        if self.claim_wrong_clock(node) {
            self.fleet.machines[node].error = error;
            self.wrong_until[node] = if error == 0 { self.elapsed + ROUND } else { Millis::MAX };
        }
    }

    fn fault_among(&mut self, kinds: Range<i32>) {
        let size = self.fleet.machines.len();
        let [node, other] = [(); 2].map(|()| self.random.random_range(0..size));
        match self.random.random_range(kinds) {
            0 | 1 => self.fleet.kill(node..node + 1),
            2..=4 => self.fleet.start(node..node + 1),
            5 => {
                self.fleet.machines[node].delay =
                    *[0, 0, 50, 300, 900, 2_000].choose(&mut self.random).unwrap()
            }
            6 => {
                self.fleet.machines[node].paused_until = self.fleet.time + self.random.random_range(0..6_000)
            }
            7 => self.fleet.cut.extend([(node, other), (other, node)]),
            8 => self.fleet.cut.extend((0..node).flat_map(|from| (node..size).map(move |to| (from, to)))),
            9 => self.fleet.cut.clear(),
            10 | 11 => {
                let missed_by =
                    Vec::from_iter([node, other].into_iter().filter(|&it| self.claim_wrong_clock(it)));
                for (node, excuses) in self.excuses.iter_mut().enumerate() {
                    excuses.push((self.fleet.machines[node].last_read, self.elapsed + UNNOTICED_FOR));
                }
                self.suspended_at = (0..size).map(|node| self.fleet.reading(node)).collect();
                self.fleet.suspend(HOUR, &missed_by);
            }
            12 => self.set_clock(node, 0),
            _ => {
                let error = *ERRORS.choose(&mut self.random).unwrap();
                self.set_clock(node, error);
            }
        }
    }

    fn pass(&mut self, span: Millis) {
        for _ in 0..span / 250 {
            self.fleet.pass_checking(250, |fleet, node| {
                let now = fleet.now(node).unwrap();
                let hides = |&(own, until): &_| self.elapsed < until && agree(own, fleet.reading(node).own);
                // Where commits do not check enough clocks, nothing excuses a node that says it has.
                let is_checked = |at: &Reading| now.unchecked_from.and(now.checked_until()) >= Some(at.mono);
                let is_aware = !self.excuses[node].iter().any(hides)
                    || self.suspended_at.get(node).is_some_and(is_checked);
                let is_early = fleet.fires_early(now) || (is_aware && fleet.dates_early(now));
                assert!(!is_early, "seed {}: early on {node} at {}: {now:?}", self.seed, fleet.time);
                // A cancel and the record of early tokens go by the earliest time, and a deletion by the reading.
                let misses_cancel =
                    now.doubt.proven != Proven::Neither && now.earliest() > fleet.time + Doubt::SLACK;
                let parts_tokens_wrongly =
                    !now.doubt.is_wide() && now.wall.abs_diff(fleet.time) > 2 * Doubt::SLACK;
                let is_falsely_sure = now.doubt.proven == Proven::Both && fleet.rules_out_the_time(now);
                let is_wrong = misses_cancel || (is_aware && (parts_tokens_wrongly || is_falsely_sure));
                assert!(!is_wrong, "seed {}: wrong on {node} at {}: {now:?}", self.seed, fleet.time);
            });
            self.elapsed += 250;
        }
    }

    /// The wrong clocks stay wrong, and one link stays cut.
    fn recover(&mut self) {
        self.fleet.cut = [(0, 2), (2, 0)].into();
        for node in 0..self.fleet.machines.len() {
            self.fleet.machines[node].delay = self.random.random_range(0..3) * 50;
            if self.fleet.now(node).is_none() {
                self.fleet.start(node..node + 1);
            }
        }
        self.pass(20_000);
        for _ in 0..40 {
            self.pass(250);
            for now in self.fleet.nows() {
                let is_timely =
                    !now.is_unknown && !now.doubt.is_wide() && now.wall.abs_diff(self.fleet.time) <= 1_500;
                assert!(is_timely, "seed {}: late at {}: {now:?}", self.seed, self.fleet.time);
            }
        }
    }
}

#[test]
fn no_timer_is_early_and_no_doubt_outlasts_the_faults() {
    for seed in 0..1_000 {
        let mut run = Run::new(seed);
        let size = run.fleet.machines.len();
        for node in 0..run.random.random_range(0..size) {
            run.set_clock(node, HOUR);
        }
        run.fleet.start(0..if seed % 2 == 0 { size } else { run.random.random_range(0..size) });
        for _ in 0..40 {
            run.fault_among(FAULTS);
            let span = *[0, 250, 250, 1_000, 4_000, 12_000].choose(&mut run.random).unwrap();
            run.pass(span);
        }
        run.recover();
    }
}

/// A dispute refuses events, so only clocks that differ may raise one.
#[test]
fn no_other_fault_looks_like_a_clock_that_differs() {
    for seed in 0..300 {
        let mut run = Run::new(seed);
        let size = run.fleet.machines.len();
        run.fleet.machines.iter_mut().for_each(|it| it.error = run.random.random_range(-200..=200));
        run.fleet.start(0..run.random.random_range(0..=size));
        for _ in 0..40 {
            run.fault_among(FAULTS_WITHOUT_CLOCKS);
            let span = *[0, 250, 250, 1_000, 4_000, 12_000].choose(&mut run.random).unwrap();
            run.fleet.pass_checking(span, |fleet, node| {
                let now = fleet.now(node).unwrap();
                let is_refused = now.is_unknown && now.doubt.proven != Proven::Neither;
                assert!(!is_refused && !now.doubt.is_disputed(), "seed {seed}, {node}: {now:?}");
            });
        }
    }
}
