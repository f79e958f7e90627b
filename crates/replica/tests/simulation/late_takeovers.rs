//! The operator's remedy reaches a group that can go on by itself after all.

use tidewell_model::era::FORCED_LEAP;
use tidewell_replica::Role;

use crate::cluster::{Cluster, Disk, id};
use crate::serving::usual;

fn write_for(cluster: &mut Cluster, steps: u64) {
    for _ in 0..steps {
        cluster.offer_write(0);
        cluster.step();
    }
}

#[test]
fn a_takeover_of_a_group_that_has_all_its_copies_loses_nothing_whenever_it_comes() {
    for (heir, steps) in (0..3).flat_map(|heir| (0..60).map(move |steps| (heir, steps))) {
        let mut cluster = Cluster::new(steps, 3, 1, usual);
        cluster.write(0);
        (0..3).for_each(|node| cluster.crash(node));
        (0..3).for_each(|node| cluster.start(node));
        write_for(&mut cluster, steps);
        // It is refused while the copy is being rewritten.
        while cluster.core(heir).force(1, &[0, 1, 2].map(id)).is_err() {
            write_for(&mut cluster, 1);
        }
        write_for(&mut cluster, 200);
        cluster.check();
    }
}

#[test]
fn a_takeover_loses_nothing_if_the_other_survivors_are_a_majority() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, 5, 1, usual);
        cluster.set_members(1, &[0, 1, 2, 3, 4]);
        cluster.write(0);
        let leader = cluster.leader(1).unwrap();
        let (heir, lost) = ((leader + 1) % 5, (leader + 2) % 5);
        cluster.crash(lost);
        let survivors = Vec::from_iter((0..5).filter(|&node| node != lost).map(id));
        cluster.core(heir).force(1, &survivors).unwrap();
        write_for(&mut cluster, 200);
        cluster.start(lost);
        cluster.check();
    }
}

#[test]
fn a_takeover_loses_nothing_if_a_voter_is_refilled_after_the_survivors_were_listed() {
    for (heir, steps) in (0..2).flat_map(|heir| (0..300).step_by(3).map(move |steps| (heir, steps))) {
        for survivors in [&[id(0), id(1)][..], &[]] {
            let mut cluster = Cluster::new(steps, 3, 1, usual);
            cluster.write(0);
            (0..3).for_each(|node| cluster.crash(node));
            (0..2).for_each(|node| cluster.start(node));
            cluster.restart_with(2, Disk::default());
            write_for(&mut cluster, steps);
            while cluster.core(heir).force_parts(1, survivors, &[], &[0, 1, 2].map(id), &[]).is_err() {
                write_for(&mut cluster, 1);
            }
            write_for(&mut cluster, 200);
            cluster.check();
        }
    }
}

/// The same run brings the control group back, and a slow heir would then replace a majority that serves.
#[test]
fn a_group_that_waits_only_for_a_current_map_is_not_taken_over() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write(0);
    cluster.map_lags = true;
    (0..3).for_each(|node| cluster.crash(node));
    (0..2).for_each(|node| cluster.start(node));
    cluster.restart_with(2, Disk::default());
    cluster.run(5_000);
    cluster.core(0).force_parts(1, &[id(1)], &[], &[0, 1, 2].map(id), &[]).unwrap();
    cluster.run(5_000);
    assert_eq!(cluster.leader(1), None);
    cluster.map_lags = false;
    cluster.check();
    assert!(cluster.learn_routes()[0].generation < FORCED_LEAP);
}

/// After a loss of power, node 2 stays away and the others wait for it.
fn stranded(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 1, usual);
    cluster.write(0);
    (0..3).for_each(|node| cluster.crash(node));
    (0..2).for_each(|node| cluster.start(node));
    cluster.run(2_000);
    cluster
}

#[test]
fn a_takeover_loses_nothing_to_a_refilled_store_that_the_heir_can_no_longer_hear() {
    for steps in (0..100).step_by(3) {
        let mut cluster = stranded(steps);
        cluster.restart_with(2, Disk::default());
        write_for(&mut cluster, steps);
        cluster.cuts.extend([(0, 2), (2, 0)]);
        cluster.nodes[0].least_disk_delay_ms = 500;
        while cluster.core(0).force_parts(1, &[id(1)], &[], &[0, 1].map(id), &[]).is_err() {
            write_for(&mut cluster, 1);
        }
        write_for(&mut cluster, 800);
        cluster.nodes[0].least_disk_delay_ms = 0;
        cluster.cuts.clear();
        cluster.check();
    }
}

#[test]
fn an_heir_takes_over_only_once_its_fence_is_saved() {
    let mut cluster = stranded(1);
    cluster.core(0).force_parts(1, &[id(1)], &[], &[0, 1].map(id), &[id(2)]).unwrap();
    cluster.run(5_000);
    let (wanted, route) = (cluster.core(0).wanted_fences(), cluster.core(0).route(1).unwrap());
    assert_eq!(wanted, [(id(2), 1, route.range)]);
    assert!(cluster.leader(1).is_none() && route.generation < FORCED_LEAP);
    cluster.core(0).note_fences(&wanted);
    cluster.await_that("the takeover", |cluster| cluster.leader(1) == Some(0));
}

#[test]
fn a_takeover_that_is_called_off_asks_for_no_fence() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write(0);
    cluster.core(0).force_parts(1, &[id(1)], &[], &[0, 1].map(id), &[id(2)]).unwrap();
    for _ in 0..300 {
        write_for(&mut cluster, 1);
        assert_eq!(cluster.core(0).wanted_fences(), []);
    }
    cluster.check();
    assert!(cluster.learn_routes()[0].generation < FORCED_LEAP);
}

/// The removed member's proof lets them recover, and the map keeps each from standing for election.
#[test]
fn a_majority_that_is_older_than_the_map_is_taken_over_although_it_has_recovered() {
    let mut cluster = Cluster::new(1, 4, 1, usual);
    cluster.set_members(1, &[0, 1, 2, 3]);
    cluster.write(0);
    cluster.run(1_000);
    let snapshots = [0, 1, 2].map(|node| cluster.nodes[node].disk.duplicate());
    cluster.set_members(1, &[0, 1, 2]);
    cluster.await_that("the removal", |cluster| cluster.is_whole());
    cluster.run(1_000);
    (0..4).for_each(|node| cluster.crash(node));
    cluster.start(3);
    snapshots.into_iter().enumerate().for_each(|(node, disk)| cluster.restart_with(node, disk));
    cluster.run(10_000);
    assert_eq!((cluster.leader(1), cluster.role(1, 1)), (None, Some(Role::Follower)));
    cluster.core(0).force_parts(1, &[id(1), id(2)], &[], &[0, 1, 2, 3].map(id), &[]).unwrap();
    cluster.check();
}

/// The command is repeated until it finds nothing, and an heir that is fetching a snapshot has no copy to show it.
#[test]
fn a_second_heir_loses_nothing_whenever_its_order_comes_and_whichever_is_faster() {
    let running = [0, 1].map(id);
    for (steps, first) in (0..40).flat_map(|steps| [(steps, 0), (steps, 1)]) {
        for (survivors, faster) in [(&running[..], 0), (&running, 1), (&[], 0), (&[], 1)] {
            let mut cluster = stranded(steps);
            cluster.core(first).force_parts(1, &running, &[], &running, &[id(2)]).unwrap();
            write_for(&mut cluster, steps);
            cluster.core(1 - first).force_parts(1, survivors, &[], &running, &[id(2)]).unwrap();
            for heir in [faster, 1 - faster] {
                write_for(&mut cluster, 150);
                let wanted = cluster.core(heir).wanted_fences();
                cluster.core(heir).note_fences(&wanted);
            }
            cluster.await_that("one takeover", |cluster| cluster.leader(1).is_some());
            write_for(&mut cluster, 200);
            cluster.nodes[2].disk = Disk::default();
            cluster.check();
        }
    }
}

/// Nobody who recovers asks a learner, so only the voters' own disks can tell them of its halt.
#[test]
fn a_takeover_loses_nothing_whoever_restarts_and_whenever() {
    let survivors = [0, 1, 3].map(id);
    for (steps, heir) in (0..60).step_by(4).flat_map(|steps| [(steps, 0), (steps, 3)]) {
        for restarted in [&[heir][..], &[1], &[0, 1], &[0, 1, 3]] {
            let mut cluster = Cluster::new(steps, 4, 1, usual);
            cluster.set_members(1, &[0, 1, 2]);
            cluster.write(0);
            cluster.await_that("a learner", |cluster| {
                cluster.steer(1, &[0, 1, 2, 3]);
                cluster.role(3, 1) == Some(Role::Learner)
            });
            cluster.has_power = false;
            (0..4).for_each(|node| cluster.crash(node));
            [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
            cluster.run(2_000);
            cluster.core(heir).force_parts(1, &survivors, &[], &survivors, &[id(2)]).unwrap();
            write_for(&mut cluster, steps);
            restarted.iter().for_each(|&node| cluster.crash(node));
            cluster.isolate(heir);
            restarted.iter().for_each(|&node| cluster.start(node));
            cluster.restart_with(2, Disk::default());
            write_for(&mut cluster, 600);
            let wanted = cluster.core(heir).wanted_fences();
            cluster.core(heir).note_fences(&wanted);
            write_for(&mut cluster, 200);
            cluster.cuts.clear();
            cluster.run(5_000);
            if cluster.leader(1).is_none() {
                cluster.core(heir).force_parts(1, &survivors, &[], &[0, 1, 2, 3].map(id), &[]).unwrap();
            }
            cluster.check();
        }
    }
}
