//! Copies that lag, and disks that are slow.

use tidewell_model::Millis;
use tidewell_replica::{Refused, Role};

use crate::chaos::tiny;
use crate::cluster::{Cluster, id};
use crate::serving::usual;
use crate::spare::time_a_write;

/// Node 2 runs, but is behind the oldest entry of the others.
fn with_a_follower_left_behind(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3, 1, |config| {
        tiny(config);
        (config.demote_ms, config.snapshot_bytes_per_s) = (3_600_000, 5_000);
    });
    cluster.isolate(2);
    (0..20).for_each(|_| cluster.write_everywhere());
    cluster
}

#[test]
fn a_follower_that_only_lags_does_not_wait_for_a_dead_voter() {
    for seed in 0..5 {
        let mut cluster = with_a_follower_left_behind(seed);
        cluster.crash(0);
        cluster.cuts.clear();
        cluster.write_everywhere();
        cluster.start(0);
        cluster.check();
    }
}

/// Its leader has no quorum meanwhile and steps down, and cannot be elected again without it.
#[test]
fn a_follower_that_only_lags_catches_up_although_its_snapshot_is_interrupted() {
    let mut cluster = with_a_follower_left_behind(1);
    cluster.crash(0);
    cluster.cuts.clear();
    cluster.await_that("the snapshot", |cluster| !cluster.status(2, 1).unwrap().has_state);
    cluster.isolate(2);
    cluster.run(10_000);
    assert_eq!(cluster.leader(1), None);
    cluster.cuts.clear();
    cluster.write_everywhere();
}

#[test]
fn a_follower_that_restarts_while_it_catches_up_waits_for_all_voters() {
    let mut cluster = with_a_follower_left_behind(1);
    cluster.crash(0);
    cluster.cuts.clear();
    cluster.await_that("the catching up", |cluster| cluster.role(2, 1) == Some(Role::Recovering));
    cluster.restart(2);
    cluster.run(60_000);
    assert_eq!(cluster.role(2, 1), Some(Role::Recovering));
    cluster.start(0);
    cluster.check();
}

#[test]
fn a_leader_with_a_stuck_disk_commits_on_its_followers_syncs_and_then_gives_way() {
    for moment in 0..10 {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        let usual_time = time_a_write(&mut cluster);
        cluster.run(10 * moment);
        cluster.nodes[0].disk_is_stuck = true;
        assert!(time_a_write(&mut cluster) <= (usual_time + 20).min(60), "{moment}");
        cluster.run(1_500);
        assert!(cluster.leader(1).is_some_and(|leader| leader != 0), "{moment}");
    }
}

#[test]
#[should_panic(expected = "known issue: the write waits for the spare follower")]
fn known_issue_a_write_beside_a_stuck_disk_takes_longer_than_the_limit() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.nodes[0].disk_is_stuck = true;
    assert!(cluster.begin(0, 0, true));
    cluster.run(50);
    assert_eq!(cluster.history.released, 1, "known issue: the write waits for the spare follower");
}

#[test]
fn the_time_for_which_a_group_was_quiet_does_not_count_against_its_leaders_disk() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    for moment in 0..10 {
        cluster.run(5_000 + 10 * moment);
        cluster.nodes[0].disk_is_stuck = true;
        assert!(cluster.begin(0, 0, true));
        cluster.run(110);
        cluster.nodes[0].disk_is_stuck = false;
        assert_eq!(cluster.leader(1), Some(0));
        (0..20).for_each(|_| cluster.write(0));
    }
}

/// The write wakes the followers that had just agreed to do without heartbeats.
#[test]
fn a_write_just_as_its_group_goes_quiet_causes_no_election() {
    for gap in (0..500).step_by(20) {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        cluster.write(0);
        let term = |cluster: &Cluster| cluster.status(1, 1).unwrap().route.unwrap().term;
        let before = term(&cluster);
        cluster.run(gap);
        cluster.write(0);
        cluster.run(5_000);
        assert_eq!(term(&cluster), before, "after {gap} ms");
    }
}

#[test]
fn a_leaders_unsynced_entry_does_not_count_towards_the_quorum() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    (0..2).for_each(|node| cluster.nodes[node].disk_is_stuck = true);
    assert!(cluster.begin(0, 0, true));
    cluster.run(5_000);
    assert_eq!(cluster.history.released, 0);
}

#[test]
fn a_leader_whose_engine_is_ahead_of_its_log_survives_a_crash() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, 3, 1, tiny);
        cluster.nodes[0].disk_is_stuck = true;
        (0..seed).for_each(|_| cluster.write(0));
        cluster.nodes[0].disk.engine.flush();
        (0..3).for_each(|node| cluster.restart(node));
        cluster.check();
    }
}

/// Offers a write every `gap_ms`, and returns how many elections there were.
fn elections_under_load(cluster: &mut Cluster, gap_ms: Millis, span_ms: Millis) -> u64 {
    let term = |cluster: &mut Cluster| cluster.core(0).route(1).unwrap().term;
    let before = term(cluster);
    for _ in 0..span_ms / gap_ms {
        cluster.offer_write(0);
        cluster.run(gap_ms);
    }
    term(cluster) - before
}

#[test]
fn a_leader_with_a_slow_disk_hands_over_and_is_not_handed_the_leadership_back() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.nodes[0].max_disk_delay_ms = 500;
    assert_eq!(elections_under_load(&mut cluster, 20, 2_000), 1);
    assert_eq!(elections_under_load(&mut cluster, 20, 10_000), 0);
    assert_eq!(cluster.history.dropped, 0);

    cluster.nodes[0].max_disk_delay_ms = 0;
    cluster.run(1_000);
    let leader = cluster.leader(1).unwrap();
    assert_eq!(cluster.core(leader).transfer(1, id(0)), Err(Refused::TooFewVoters));
    cluster.await_that("the disk to be trusted", |cluster| cluster.core(leader).transfer(1, id(0)).is_ok());
    cluster.check();
}

#[test]
fn disks_that_are_all_slow_do_not_pass_the_leadership_around() {
    for (seed, max_sync_ms) in (0..).zip([150, 400, 800, 1_500]) {
        for gap_ms in [20, 300, 2_000] {
            let mut cluster = Cluster::new(seed, 3, 1, usual);
            cluster.weather.max_sync_ms = max_sync_ms;
            let elections = elections_under_load(&mut cluster, gap_ms, 120_000);
            assert!(elections <= 1, "{elections} with syncs of up to {max_sync_ms} ms, {gap_ms} ms apart");
        }
    }
}

#[test]
fn a_copy_whose_demotion_is_under_way_is_not_reported_as_sound() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.write(0);
    cluster.run(50);
    cluster.isolate(2);
    cluster.run(7_500);
    (1..3).for_each(|node| cluster.nodes[node].disk_is_stuck = true);
    cluster.run(1_000);
    cluster.cuts.clear();
    cluster.run(500);
    let copies = cluster.core(0).copies(1);
    let sound: Vec<_> = copies.iter().map(|copy| (copy.voter, copy.caught_up)).collect();
    assert_eq!(sound, [(true, true), (true, true), (true, false)]);
}

#[test]
fn a_follower_whose_syncs_hang_is_demoted_so_that_another_can_reboot() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.nodes[2].disk_is_stuck = true;
    cluster.write(0);
    cluster.run(20_000);
    assert!(cluster.core(0).copies(1).iter().any(|copy| !copy.voter && copy.silent_ms > 12_000));
    cluster.restart(1);
    cluster.write(0);
    cluster.nodes[2].disk_is_stuck = false;
    cluster.check();
}
