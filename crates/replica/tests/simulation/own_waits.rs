//! A store that waits for its own disk, or is away for a while, keeps what it has.

use tidewell_model::Millis;
use tidewell_model::storage::HashRange;
use tidewell_replica::{Config, CopyStatus, Engine, Role};

use crate::chaos::tiny;
use crate::cluster::{Cluster, STEP_MS, id};
use crate::history::SPACES;

fn slow_snapshots(config: &mut Config) {
    tiny(config);
    config.snapshot_bytes_per_s = 20_000;
}

fn rows_on(cluster: &Cluster, node: usize) -> u64 {
    cluster.nodes[node].disk.engine.size(HashRange::ALL)
}

fn copy_on(cluster: &mut Cluster, node: usize) -> CopyStatus {
    let leader = cluster.leader(1).unwrap();
    cluster.core(leader).copies(1).into_iter().find(|copy| copy.node == id(node)).unwrap()
}

/// Writes go on meanwhile.
fn compact(cluster: &mut Cluster, node: usize, span: Millis, write_every: Millis) {
    cluster.nodes[node].disk.engine.clog(true);
    for _ in 0..span / STEP_MS {
        cluster.nodes[node].disk.engine.work();
        cluster.step();
        if cluster.now.is_multiple_of(write_every) {
            cluster.offer_write(0);
        }
    }
    cluster.nodes[node].disk.engine.clog(false);
}

fn with_half_a_new_copy() -> Cluster {
    let mut cluster = Cluster::new(1, 4, 1, slow_snapshots);
    (0..100).for_each(|_| cluster.write_everywhere());
    cluster.core(0).add_copy(1, id(3)).unwrap();
    cluster.await_that("half the rows", |cluster| rows_on(cluster, 3) > rows_on(cluster, 0) / 2);
    cluster
}

/// Panics if the copy drops rows first.
fn await_without_a_snapshot(cluster: &mut Cluster, node: usize) {
    let least = rows_on(cluster, node) * 9 / 10;
    cluster.await_that("the copy", |cluster| {
        assert!(rows_on(cluster, node) >= least, "it has dropped its rows");
        copy_on(cluster, node).caught_up
    });
    cluster.check();
}

#[test]
fn a_snapshot_goes_on_where_it_was_after_a_long_compaction() {
    let mut cluster = with_half_a_new_copy();
    compact(&mut cluster, 3, 60_000, 100);
    assert!(copy_on(&mut cluster, 3).stuck_ms < 1_000);
    await_without_a_snapshot(&mut cluster, 3);
}

#[test]
fn a_snapshot_goes_on_where_it_was_after_a_moment_without_room() {
    let mut cluster = with_half_a_new_copy();
    cluster.core(3).set_room_to_fetch(0);
    cluster.run(8_000);
    cluster.core(3).set_room_to_fetch(u64::MAX);
    await_without_a_snapshot(&mut cluster, 3);
}

#[test]
fn a_full_engine_can_be_forgotten_only_once_it_has_room_again() {
    let mut cluster = with_half_a_new_copy();
    cluster.nodes[3].disk.engine.clog(true);
    cluster.run(10_000);
    assert!(!cluster.core(3).forget_strain() && cluster.core(3).stalls());
    cluster.nodes[3].disk.engine.clog(false);
    cluster.run(10_000);
    assert!(cluster.core(3).stalls());
    assert!(cluster.core(3).forget_strain() && !cluster.core(3).stalls());
}

#[test]
fn a_copy_whose_engine_stands_still_is_reported_as_stuck() {
    let mut cluster = with_half_a_new_copy();
    cluster.nodes[3].disk.engine.clog(true);
    cluster.run(80_000);
    let copy = copy_on(&mut cluster, 3);
    assert!(copy.stuck_ms > 60_000 && copy.silent_ms == 0, "{copy:?}");
    assert!(cluster.core(3).stalls() && !cluster.core(0).stalls());
    assert_eq!(copy_on(&mut cluster, 1).stuck_ms, 0);
    cluster.nodes[3].disk.engine.clog(false);
    cluster.check();
}

#[test]
fn a_copy_that_comes_back_after_minutes_is_not_reported_as_stuck() {
    let mut cluster = Cluster::new(1, 3, 1, crate::serving::usual);
    cluster.crash(2);
    cluster.write(0);
    cluster.run(120_000);
    cluster.nodes[2].disk.engine.clog(true);
    cluster.start(2);
    cluster.await_that("it to be heard", |cluster| copy_on(cluster, 2).silent_ms == 0);
    assert!(copy_on(&mut cluster, 2).stuck_ms < 1_000);
}

#[test]
fn a_leader_that_waits_for_a_long_compaction_keeps_its_group_and_fills_no_memory() {
    let mut cluster = Cluster::new(1, 3, 1, crate::serving::usual);
    let (route, rows) = (cluster.core(0).route(1), rows_on(&cluster, 0));
    assert!(cluster.begin(0, 0, true));
    compact(&mut cluster, 0, 28_000, 100);
    assert_eq!((cluster.core(0).route(1), rows_on(&cluster, 0)), (route, rows));
    cluster.check();
    assert_eq!(cluster.history.dropped, 0);
}

/// It misses about twenty flushes.
#[test]
fn a_demoted_store_gets_only_what_it_has_missed_even_from_a_new_leader() {
    let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
    (0..100).for_each(|_| cluster.write_everywhere());
    cluster.isolate(2);
    cluster.run(5_000);
    assert!(!copy_on(&mut cluster, 2).voter);
    let before = cluster.flushes;
    while cluster.flushes < before + 2 * 20 {
        cluster.write(0);
    }
    cluster.await_that("the handover", |cluster| cluster.core(0).transfer(1, id(1)).is_ok());
    cluster.await_that("the new leader", |cluster| cluster.leader(1) == Some(1));
    cluster.cuts.clear();
    await_without_a_snapshot(&mut cluster, 2);
}

#[test]
fn a_demoted_copy_votes_again_before_it_has_caught_up_so_that_another_may_fail() {
    let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
    cluster.isolate(2);
    cluster.run(60_000);
    (0..100).for_each(|_| cluster.write_everywhere());
    cluster.cuts.clear();
    cluster.run(1_000);
    assert_eq!(cluster.role(2, 1), Some(Role::Recovering));
    cluster.crash(1);
    cluster.write_everywhere();
    cluster.start(1);
    cluster.check();
}

#[test]
fn a_snapshot_that_cannot_be_imported_is_written_row_by_row() {
    let mut cluster = with_half_a_new_copy();
    cluster.nodes[3].disk.engine.fail_imports(true);
    cluster.await_that("the copy", |cluster| copy_on(cluster, 3).caught_up);
    cluster.check();
}

#[test]
fn an_import_outlasts_a_crash_of_either_end_or_a_split_at_any_step() {
    for (moment, trouble) in itertools::iproduct!(0..40, ["crash", "dead source", "split", "removal"]) {
        let mut cluster = Cluster::new(moment, 4, 1, tiny);
        cluster.weather.max_sync_ms = 10;
        (0..10).for_each(|_| cluster.write_everywhere());
        cluster.core(0).add_copy(1, id(3)).unwrap();
        cluster.await_that("the first rows", |cluster| rows_on(cluster, 3) > 0);
        cluster.run(moment * STEP_MS);
        match trouble {
            "crash" => cluster.restart(3),
            "dead source" => (0..3).for_each(|node| cluster.restart(node)),
            "split" => {
                cluster.await_that("the split", |it| it.core(0).split(1, u64::MAX / 2, 2).is_ok());
            }
            _ => _ = cluster.await_that("the removal", |it| it.core(0).remove_copy(1, id(3)).is_ok()),
        }
        cluster.run(30_000);
        cluster.check();
        assert_eq!(rows_on(&cluster, 3) == 0, trouble == "removal", "{trouble} at {moment}");
    }
}

#[test]
fn a_leader_that_has_taken_no_work_for_half_a_minute_hands_over_even_if_its_disk_is_busy() {
    let mut cluster = Cluster::new(1, 3, 1, crate::serving::usual);
    compact(&mut cluster, 0, 32_000, 100);
    assert!(cluster.leader(1).is_some_and(|leader| leader != 0));
}

#[test]
fn a_leader_that_stops_while_its_engine_is_full_hands_over_with_writes_under_way() {
    let mut cluster = Cluster::new(1, 3, 1, crate::serving::usual);
    assert!(cluster.begin(0, 0, true));
    cluster.nodes[0].disk.engine.clog(true);
    cluster.run(500);
    cluster.core(0).hand_over_all();
    cluster.run(500);
    assert!(cluster.leader(1).is_some_and(|leader| leader != 0));
    assert_eq!(cluster.history.dropped, 0);
}

#[test]
fn the_log_that_was_kept_for_a_dead_store_slows_no_writer_for_its_replacement() {
    let mut cluster = Cluster::new(1, 4, 1, |config| {
        slow_snapshots(config);
        (config.quiet_ms, config.snapshot_bytes_per_s) = (3_600_000, 2_000);
    });
    cluster.crash(2);
    let before = cluster.flushes;
    while cluster.flushes < before + 2 * 30 {
        cluster.write(0);
    }
    cluster.await_that("the learner", |cluster| cluster.core(0).add_copy(1, id(3)).is_ok());
    cluster.await_that("the first rows", |cluster| rows_on(cluster, 3) > 0);
    cluster.core(0).want_engine_flush();
    for _ in 0..150 {
        cluster.step();
        assert!(cluster.begin(0, 0, true), "a writer was held back");
    }
}

/// A write in each step is then a bulk load.
fn low_bulk_rate(config: &mut Config) {
    config.pending_bytes = 2_000;
}

fn load(cluster: &mut Cluster, span: Millis) {
    for _ in 0..span / STEP_MS {
        cluster.offer_write(0);
        cluster.step();
    }
}

fn in_a_bulk_load() -> Cluster {
    let mut cluster = Cluster::new(1, 3, 1, low_bulk_rate);
    load(&mut cluster, 3_000);
    cluster
}

#[test]
fn large_writes_are_to_wait_for_a_voter_that_lags_in_a_bulk_load_but_not_for_ever_or_for_a_dead_one() {
    for trouble in ["a full engine", "a slow log", "death"] {
        let mut cluster = in_a_bulk_load();
        assert!(!cluster.core(0).outruns_a_copy(1));
        match trouble {
            "a full engine" => cluster.nodes[2].disk.engine.clog(true),
            "a slow log" => cluster.nodes[2].least_disk_delay_ms = 3_000,
            _ => cluster.crash(2),
        }
        load(&mut cluster, 2_500);
        assert_eq!(cluster.core(0).outruns_a_copy(1), trouble != "death", "{trouble}");
        load(&mut cluster, 65_000);
        assert!(!cluster.core(0).outruns_a_copy(1), "{trouble}");
    }
}

#[test]
fn a_stores_own_large_writes_leave_its_engines_room_to_the_copies_that_it_follows_with() {
    let mut cluster = Cluster::new(1, 3, 3, crate::serving::usual);
    let leader = cluster.leader(1).unwrap();
    assert!((2..=3).any(|group| cluster.leader(group) != Some(leader)));
    cluster.nodes[leader].disk.engine.clog(true);
    cluster.run(200);
    assert!(!cluster.core(leader).outruns_a_copy(1));
    (0..SPACES).for_each(|space| cluster.offer_write(space));
    cluster.run(500);
    assert!(cluster.core(leader).outruns_a_copy(1));
    cluster.nodes[leader].disk.engine.clog(false);
    cluster.run(500);
    assert!(!cluster.core(leader).outruns_a_copy(1));
}

#[test]
fn a_leader_whose_syncs_are_slow_for_seconds_of_a_bulk_load_keeps_its_group() {
    for (sync_ms, span) in [(300, 60_000), (800, 10_000), (2_000, 2_000)] {
        let mut cluster = in_a_bulk_load();
        let route = cluster.core(0).route(1);
        for _ in 0..3 {
            cluster.nodes[0].least_disk_delay_ms = sync_ms;
            load(&mut cluster, span);
            cluster.nodes[0].least_disk_delay_ms = 0;
            load(&mut cluster, 15_000);
        }
        assert_eq!(cluster.core(0).route(1), route, "with syncs of {sync_ms} ms");
        cluster.check();
    }
}

#[test]
fn a_disk_that_gets_stuck_in_a_bulk_load_has_its_group_handed_over_before_any_election() {
    let mut cluster = in_a_bulk_load();
    cluster.nodes[0].disk_is_stuck = true;
    load(&mut cluster, 1_000);
    // Both followers are then reluctant.
    (1..3).for_each(|node| cluster.nodes[node].disk.engine.clog(true));
    load(&mut cluster, 100);
    (1..3).for_each(|node| cluster.nodes[node].disk.engine.clog(false));
    load(&mut cluster, 2_100);
    assert!(cluster.leader(1).is_some_and(|leader| leader != 0));
}

#[test]
fn a_quiet_group_keeps_its_leader_while_the_log_works_off_another_groups_backlog() {
    let mut cluster = Cluster::new(1, 3, 6, low_bulk_rate);
    load(&mut cluster, 3_000);
    let routes = |cluster: &mut Cluster| Vec::from_iter(cluster.core(0).routes());
    let before = routes(&mut cluster);
    for seconds in 1..=6 {
        cluster.nodes[0].least_disk_delay_ms = 1_000 * seconds;
        cluster.offer_write(0);
        cluster.run(1_000);
    }
    (1..SPACES).for_each(|space| cluster.offer_write(space));
    cluster.run(7_000);
    assert_eq!(routes(&mut cluster), before);
}

#[test]
fn half_a_minute_after_a_bulk_load_a_slow_disk_is_noticed_at_once_again() {
    let mut cluster = in_a_bulk_load();
    cluster.run(30_000);
    cluster.nodes[0].least_disk_delay_ms = 300;
    for _ in 0..20 {
        cluster.offer_write(0);
        cluster.run(100);
    }
    assert!(cluster.leader(1).is_some_and(|leader| leader != 0));
}
