//! Hosts that take CPU time from one machine after another.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_control::Appetite;
use tidewell_model::cluster_history::Reason;

use crate::model::{Cluster, Space};
use crate::placement::{fill, grown_to, led_by, store};

fn nine() -> Cluster {
    let mut cluster = grown_to(9);
    fill(&mut cluster, 900, Space { load: 2, bytes: 0 });
    cluster.slack = 250;
    cluster.run(20_000);
    cluster
}

/// Work waits so many milliseconds in the store's queues, and it says what a real one would. Returns the handovers.
fn spell(cluster: &mut Cluster, number: usize, wait: u16, length: u64) -> u64 {
    let (node, before) = (store(number).id(), cluster.transfers);
    for (appetite, wait, length) in [
        (Appetite::Sated, wait, length.min(1_500)),
        (Appetite::Overloaded, wait, length.saturating_sub(1_500)),
        (Appetite::Sated, 0, 2_000),
    ] {
        cluster.appetites.insert(node, appetite);
        cluster.strains.insert(node, wait);
        cluster.run(length);
    }
    cluster.appetites.clear();
    cluster.transfers - before
}

#[test]
fn spells_that_pass_from_machine_to_machine_soon_move_nothing() {
    for seed in 0..5 {
        let (mut cluster, mut rng) = (nine(), ChaCha8Rng::seed_from_u64(seed));
        let [first, later] = [180_000, 600_000].map(|length| {
            let (ends_at, before) = (cluster.now + length, cluster.transfers);
            while cluster.now < ends_at {
                let wait = [10, 10, 10, 30, 30, 60, 120][rng.random_range(0..7)];
                spell(&mut cluster, rng.random_range(0..9), wait, rng.random_range(1_000..9_000));
            }
            cluster.transfers - before
        });
        println!("seed {seed}: {first} handovers in three minutes, and {later} in the next ten");
        // Learning may cost one store's shards, and their way back.
        assert!(first <= 16 && later == 0, "seed {seed}: {first}, then {later}");
    }
}

#[test]
fn a_theft_that_has_passed_teaches_patience_and_one_that_lasts_does_not() {
    let moves = |afterwards| {
        let mut cluster = nine();
        for stolen in [400, afterwards] {
            cluster.stolen.insert(store(2).id(), stolen);
            cluster.run(5_000);
        }
        spell(&mut cluster, 4, 120, 9_000)
    };
    assert!(moves(100) == 0 && moves(300) > 0);
}

/// Its host has stolen before. A lane that refuses keeps its waits about this short.
#[test]
fn a_machine_that_loses_half_of_its_cpu_time_is_relieved_at_once_however_patient_the_cluster_is() {
    let moves = |theft| {
        let mut cluster = nine();
        for (stolen, length) in [(400, 5_000), (100, 5_000), (theft, 0)] {
            cluster.stolen.insert(store(4).id(), stolen);
            cluster.run(length);
        }
        spell(&mut cluster, 4, 120, 5_000)
    };
    assert!(moves(550) > 0 && moves(200) == 0);
}

#[test]
fn the_longer_work_waits_the_sooner_its_store_is_relieved() {
    let moves = |wait, length| spell(&mut nine(), 4, wait, length);
    assert_eq!([moves(10, 12_000), moves(30, 4_000), moves(500, 1_400)], [0; 3]);
    assert!([moves(10, 18_000), moves(30, 7_000), moves(500, 3_000)].iter().all(|&it| it > 0));
}

#[test]
fn harm_that_lasts_is_relieved_whatever_spells_came_before_and_the_cluster_forgets_those() {
    let mut cluster = nine();
    for number in 0..5 {
        spell(&mut cluster, number, 500, 9_000);
    }
    cluster.run(60_000);
    cluster.take_orders();
    let led = led_by(&cluster, store(5).id());
    spell(&mut cluster, 5, 100, 15_000);
    assert!(led_by(&cluster, store(5).id()) >= led);
    // The first five may still be getting their shares back.
    assert!(cluster.take_orders().keys().all(|&(_, reason)| reason == Reason::Share));
    spell(&mut cluster, 6, 500, 20_000);
    assert_eq!(led_by(&cluster, store(6).id()), 0);
    cluster.run(3_000_000);
    assert!(spell(&mut cluster, 7, 100, 4_000) > 0);
}

#[test]
fn once_harm_has_outlasted_the_longest_patience_the_handovers_follow_each_other_quickly() {
    let mut cluster = nine();
    for stolen in [400, 0] {
        cluster.stolen.insert(store(2).id(), stolen);
        cluster.run(1_000);
    }
    spell(&mut cluster, 4, 50, 65_000);
    assert_eq!(led_by(&cluster, store(4).id()), 0);
}

#[test]
fn an_overload_of_all_stores_teaches_no_patience() {
    let mut cluster = nine();
    cluster.appetites.extend((0..9).map(|number| (store(number).id(), Appetite::Overloaded)));
    cluster.run(30_000);
    cluster.appetites.clear();
    cluster.run(15_000);
    assert!(spell(&mut cluster, 4, 100, 4_000) > 0);
}

#[test]
fn a_store_whose_waits_harm_no_events_is_relieved_only_after_minutes() {
    assert_eq!(spell(&mut nine(), 4, 0, 110_000), 0);
    assert!(spell(&mut nine(), 4, 0, 130_000) > 0);
}
