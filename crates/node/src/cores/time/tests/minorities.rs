//! A minority whose clocks are wrong together, and which often hears nobody else.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidewell_model::{Doubt, Proven};

use super::fleet::{Fleet, HOUR};

/// No stamp is off, and no node takes a token or key that has expired.
fn check(fleet: &Fleet, node: usize, seed: u64) {
    let now = fleet.now(node).unwrap();
    let is_stamp_right = now.stamp().is_none_or(|it| it.abs_diff(fleet.time) <= Doubt::TOLERANCE);
    let for_tokens = if now.doubt.proven == Proven::Earliest { now.wall } else { now.latest() };
    let is_late_enough = now.is_unwitnessed || for_tokens + Doubt::TOLERANCE >= fleet.time;
    assert!(is_stamp_right && is_late_enough, "seed {seed}, node {node} at {}: {now:?}", fleet.time);
}

#[test]
fn a_minority_never_brings_a_time_of_its_own() {
    for seed in 0..240 {
        let mut random = StdRng::seed_from_u64(seed);
        let size = [5, 11, 21][seed as usize % 3];
        let (mut fleet, wrong) = (Fleet::running(size, 1), size / 2);
        for _ in 0..12 {
            // The wrong ones, now and then with one that is right.
            let rack = wrong + usize::from(random.random_ratio(1, 4));
            let some = random.random_range(0..rack)..rack;
            match random.random_range(0..9) {
                0 | 1 => {
                    let error = *[-HOUR, HOUR, -25 * HOUR, -5_000, 5_000].choose(&mut random).unwrap();
                    fleet.machines[..wrong].iter_mut().for_each(|it| it.error = error);
                }
                2 => {
                    let step = *[-300, 300].choose(&mut random).unwrap();
                    for _ in 0..10 {
                        fleet.machines[..wrong].iter_mut().for_each(|it| it.error += step);
                        fleet.pass_checking(2_000, |fleet, node| check(fleet, node, seed));
                    }
                }
                3 | 4 => (0..rack).for_each(|node| fleet.cut_off(node, rack..size)),
                5 => fleet.kill(rack..size),
                6 => fleet.start(if random.random() { 0..rack } else { some }),
                7 => {
                    fleet.cut_power(some.clone());
                    fleet.pass_checking(10_000, |fleet, node| check(fleet, node, seed));
                    fleet.start(some);
                }
                _ => {
                    fleet.cut.clear();
                    fleet.start(rack..size);
                }
            }
            let span = *[250, 4_000, 12_000].choose(&mut random).unwrap();
            fleet.pass_checking(span, |fleet, node| check(fleet, node, seed));
        }
    }
}
