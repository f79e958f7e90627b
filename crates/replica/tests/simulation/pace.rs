//! New copies beside other work, and engines that cannot keep up.

use tidewell_model::Millis;
use tidewell_model::storage::HashRange;
use tidewell_replica::{Config, Engine, Others, Role};

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk, id};

fn applied(cluster: &Cluster, node: usize) -> u64 {
    cluster.status(node, 1).map_or(0, |status| status.applied_index)
}

fn slow_snapshots(config: &mut Config) {
    tiny(config);
    config.snapshot_bytes_per_s = 20_000;
}

fn fill(cluster: &mut Cluster) {
    (0..100).for_each(|_| cluster.write_everywhere());
}

fn add_fourth_copy(cluster: &mut Cluster, delay: Millis) {
    cluster.core(3).set_delay(delay);
    let leader = cluster.leader(1).unwrap();
    cluster.core(leader).add_copy(1, id(3)).unwrap();
}

#[test]
fn a_new_copy_gives_way_to_events_at_either_end_and_a_voter_does_not() {
    let time_a_copy = |is_new: bool, waiting: &[usize]| {
        let mut cluster = Cluster::new(1, 4, 1, |config| {
            slow_snapshots(config);
            (config.snapshot_bytes_per_s, config.demote_ms) = (10_000, 3_600_000);
        });
        fill(&mut cluster);
        let node = if is_new { 3 } else { 2 };
        if is_new {
            add_fourth_copy(&mut cluster, 0);
        } else {
            cluster.restart_with(node, Disk::default());
        }
        waiting.iter().for_each(|&node| cluster.core(node).set_delay(100));
        cluster.await_that("the copy", |cluster| cluster.status(node, 1).is_some_and(|it| it.has_state))
    };
    let calm = time_a_copy(true, &[]);
    for waiting in [&[3][..], &[0, 1, 2]] {
        let took = time_a_copy(true, waiting);
        assert!((11 * calm / 2..16 * calm).contains(&took), "{calm} and {took} ms");
    }
    assert!(time_a_copy(false, &[0, 1, 2]) < 3 * calm);
}

/// At the pace of a small store these rows would take eight minutes.
#[test]
fn a_large_store_gives_way_to_events_only_as_far_as_its_copies_still_end_in_time() {
    let time_a_copy = |is_repair: bool| {
        let mut cluster = Cluster::new(1, 4, 1, |config| {
            tiny(config);
            config.snapshot_bytes_per_s = 4_000;
        });
        fill(&mut cluster);
        if is_repair {
            cluster.crash(2);
            cluster.run(20_000);
        }
        let bytes = rows_on(&cluster, 0);
        for node in [0, 1, 3] {
            cluster.core(node).set_delay(100);
            cluster.core(node).set_stored_bytes(bytes);
        }
        add_fourth_copy(&mut cluster, 100);
        cluster.await_that("the copy", |cluster| cluster.status(3, 1).is_some_and(|it| it.has_state))
    };
    let [repair, long_move] = [true, false].map(time_a_copy);
    assert!((75_000..112_500).contains(&repair), "{repair} ms");
    assert!((160_000..240_000).contains(&long_move), "{long_move} ms");
}

#[test]
fn a_busy_groups_new_copy_may_come_from_a_follower() {
    let comes_from_the_leader = |seed: &u64| {
        let mut cluster = Cluster::new(*seed, 4, 1, slow_snapshots);
        fill(&mut cluster);
        let leader = cluster.leader(1).unwrap();
        cluster.core(leader).set_delay(100);
        add_fourth_copy(&mut cluster, 0);
        let mut is_copied = false;
        for _ in 0..2_000 {
            cluster.offer_write(0);
            cluster.step();
            is_copied |= cluster.status(3, 1).is_some_and(|it| it.has_state);
        }
        // The leader's least pace would take minutes.
        !is_copied
    };
    assert!((0..8).filter(comes_from_the_leader).count() < 7);
}

/// The leader's appends would bring all that was written during the snapshot in one burst.
#[test]
fn a_new_copy_is_close_behind_its_leader_before_it_takes_appends() {
    let mut cluster = Cluster::new(1, 4, 1, slow_snapshots);
    fill(&mut cluster);
    add_fourth_copy(&mut cluster, 1_000);
    let (leader, before) = (cluster.leader(1).unwrap(), applied(&cluster, 0));
    cluster.await_that("the copy", |cluster| {
        cluster.offer_write(0);
        cluster.role(3, 1).is_some_and(|role| role != Role::Recovering)
    });
    let (written, behind) =
        (applied(&cluster, leader) - before, applied(&cluster, leader) - applied(&cluster, 3));
    assert!(written > 300 && behind < 50, "{behind} of {written} entries behind");
    cluster.check();
}

#[test]
fn a_copy_that_spares_its_thread_hurries_before_any_writer_is_slowed() {
    let mut cluster = Cluster::new(1, 4, 1, |config| {
        tiny(config);
        (config.snapshot_bytes_per_s, config.flush_bytes) = (6_000, 100);
    });
    fill(&mut cluster);
    add_fourth_copy(&mut cluster, 1_000);
    let leader = cluster.leader(1).unwrap();
    let has_caught_up = (0..30_000).any(|_| {
        cluster.step();
        assert!(cluster.begin(leader, 0, true), "a writer was held back");
        cluster.role(3, 1) == Some(Role::Follower)
    });
    assert!(has_caught_up);
    cluster.check();
}

/// Its log would be cut during every snapshot, until the load fell.
#[test]
fn writers_are_slowed_for_a_copy_that_could_never_catch_up_and_only_while_it_asks() {
    let mut cluster = Cluster::new(1, 4, 1, |config| {
        tiny(config);
        (config.snapshot_bytes_per_s, config.flush_bytes) = (1_500, 100);
    });
    (0..10).for_each(|_| cluster.write_everywhere());
    let leader = cluster.leader(1).unwrap();
    let taken_in = |cluster: &mut Cluster, span_ms: Millis| {
        let offer = |_: &Millis| {
            cluster.step();
            cluster.begin(leader, 0, true)
        };
        (0..span_ms / 10).filter(offer).count()
    };
    add_fourth_copy(&mut cluster, 1_000);
    let mut seconds = Vec::new();
    while cluster.role(3, 1) != Some(Role::Follower) {
        assert!(seconds.len() < 300, "the copy never caught up: {seconds:?}");
        seconds.push(taken_in(&mut cluster, 1_000));
    }
    assert!(seconds.iter().any(|&taken| taken < 50), "{seconds:?}");
    assert_eq!(taken_in(&mut cluster, 1_000), 100);

    // Writers that leave the copy time to catch up are never slowed.
    cluster.restart_with(3, Disk::default());
    cluster.await_that("the copy to catch up with ever rarer writes", |cluster| {
        assert!(cluster.begin(leader, 0, true), "the writers were slowed");
        cluster.role(3, 1) == Some(Role::Follower)
    });

    cluster.restart_with(3, Disk::default());
    assert!((0..30_000).any(|_| taken_in(&mut cluster, 10) == 0), "the writers were never slowed");
    cluster.crash(3);
    cluster.run(1_100);
    assert_eq!(taken_in(&mut cluster, 1_000), 100);
}

#[test]
fn writers_stay_slowed_while_a_new_copy_takes_the_log_behind_its_snapshot() {
    let mut cluster = Cluster::new(1, 4, 1, |config| {
        tiny(config);
        (config.chunk_bytes, config.snapshot_bytes_per_s, config.flush_bytes) = (40, 1_500, 100);
    });
    (0..10).for_each(|_| cluster.write_everywhere());
    let leader = cluster.leader(1).unwrap();
    cluster.nodes[3].least_disk_delay_ms = 500;
    add_fourth_copy(&mut cluster, 0);
    let mut seconds = Vec::new();
    for _ in 0..120 {
        let mut has_state = true;
        let offer = |_: &i32| {
            cluster.step();
            has_state &= cluster.status(3, 1).is_some_and(|it| it.has_state);
            cluster.begin(leader, 0, true)
        };
        seconds.push(((0..100).filter(offer).count(), has_state));
    }
    let is_slowed = |&(taken, has_state): &(usize, bool)| has_state && taken < 50;
    assert!(seconds.windows(3).any(|it| it.iter().all(is_slowed)), "{seconds:?}");
}

/// A store that waited for its engine fell silent, and all its shards held elections.
#[test]
fn followers_whose_engines_are_full_apply_nothing_and_keep_their_leader() {
    let mut cluster = Cluster::new(1, 3, 1, |config| {
        tiny(config);
        config.pending_bytes = 4_000;
    });
    let (route, before) = (cluster.core(0).route(1), applied(&cluster, 1));
    (1..3).for_each(|node| cluster.nodes[node].disk.engine.clog(true));
    for _ in 0..2_000 {
        cluster.step();
        cluster.offer_write(0);
    }
    assert_eq!((cluster.core(0).route(1), applied(&cluster, 1)), (route, before));
    assert!((1..500).contains(&cluster.history.released), "entries in memory are not bounded");

    (1..3).for_each(|node| cluster.nodes[node].disk.engine.clog(false));
    cluster.check();
    assert_eq!(cluster.history.dropped, 0);
}

#[test]
fn engines_that_are_full_in_turn_do_not_pass_the_leadership_around() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    let route = cluster.core(0).route(1);
    for second in 0..30 {
        cluster.nodes[0].disk.engine.clog(second % 10 < 7);
        (1..3).for_each(|node| cluster.nodes[node].disk.engine.clog(second % 3 == node));
        cluster.offer_write(0);
        cluster.run(1_000);
    }
    assert_eq!(cluster.core(0).route(1), route);
}

#[test]
fn a_leader_whose_engine_stays_full_hands_over() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    cluster.nodes[0].disk.engine.clog(true);
    for _ in 0..520 {
        cluster.step();
        cluster.offer_write(0);
    }
    assert!(cluster.leader(1).is_some_and(|leader| leader != 0));
    cluster.write_everywhere();
    assert_eq!(cluster.history.dropped, 0);
}

#[test]
fn a_far_source_sends_several_chunks_for_each_round_trip() {
    let mut cluster = Cluster::new(1, 4, 1, |config| config.chunk_bytes = 200);
    fill(&mut cluster);
    cluster.weather.max_delay_ms = 80;
    add_fourth_copy(&mut cluster, 0);
    let took = cluster.await_that("the copy", |cluster| cluster.status(3, 1).is_some_and(|it| it.has_state));
    assert!(took < 25_000, "{took} simulated ms");
    cluster.check();
}

#[test]
fn a_nearly_full_store_takes_in_a_new_copy_only_once_it_has_room() {
    let mut cluster = Cluster::new(1, 4, 1, tiny);
    (0..10).for_each(|_| cluster.write_everywhere());
    cluster.core(3).set_nearly_full(true);
    cluster.core(0).add_copy(1, id(3)).unwrap();
    cluster.run(30_000);
    assert!(!cluster.status(3, 1).unwrap().has_state);
    cluster.core(3).set_nearly_full(false);
    cluster.check();
}

/// Node 2 comes back nearly full, after it has been demoted and has missed some writes. Says whether it applies them.
fn catches_up_while_nearly_full(tune: fn(&mut Config)) -> bool {
    let mut cluster = Cluster::new(1, 3, 1, tune);
    fill(&mut cluster);
    cluster.crash(2);
    cluster.run(30_000);
    fill(&mut cluster);
    let missed = applied(&cluster, 0);
    cluster.start(2);
    cluster.core(2).set_nearly_full(true);
    cluster.run(60_000);
    applied(&cluster, 2) >= missed
}

#[test]
fn a_nearly_full_store_that_was_demoted_applies_the_entries_that_it_has_missed() {
    assert!(catches_up_while_nearly_full(|config| config.demote_ms = 3_000));
}

#[test]
fn a_nearly_full_store_that_is_behind_the_logs_catches_up() {
    assert!(catches_up_while_nearly_full(tiny));
}

fn rows_on(cluster: &Cluster, node: usize) -> u64 {
    cluster.nodes[node].disk.engine.size(HashRange::ALL)
}

fn fill_the_reserve(cluster: &mut Cluster, node: usize, is_full: bool) {
    cluster.core(node).set_nearly_full(is_full);
    cluster.core(node).set_room_to_fetch(if is_full { 0 } else { u64::MAX });
}

/// The rows that it has may be all that fills its disk.
#[test]
fn a_copy_with_no_room_for_a_snapshot_drops_its_old_rows_and_waits() {
    for case in ["behind the logs", "damaged", "half installed", "an emptied voter"] {
        let mut cluster = Cluster::new(1, 4, 1, slow_snapshots);
        fill(&mut cluster);
        let (size, node) = (rows_on(&cluster, 0), if case == "half installed" { 3 } else { 2 });
        match case {
            "behind the logs" => {
                cluster.crash(node);
                cluster.run(30_000);
                fill(&mut cluster);
                cluster.start(node);
            }
            "damaged" => cluster.core(node).report_corrupt(1),
            "half installed" => {
                add_fourth_copy(&mut cluster, 0);
                cluster.await_that("half the rows", |cluster| rows_on(cluster, node) > size / 2);
            }
            _ => cluster.restart_with(node, Disk::default()),
        }
        fill_the_reserve(&mut cluster, node, true);
        cluster.run(60_000);
        assert!(rows_on(&cluster, node) < size / 10, "{case}: {} of {size} bytes", rows_on(&cluster, node));
        cluster.write_everywhere();
        fill_the_reserve(&mut cluster, node, false);
        cluster.check();
    }
}

#[test]
fn a_fetch_stops_at_its_room_between_two_measurements_and_then_writes_nothing() {
    let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
    fill(&mut cluster);
    let size = rows_on(&cluster, 0);
    cluster.restart_without_rows(2);
    cluster.core(2).set_room_to_fetch(size / 4);
    for _ in 0..900 {
        cluster.run(100);
        assert!(rows_on(&cluster, 2) < size / 2, "{} of {size} bytes", rows_on(&cluster, 2));
    }
    let writes = cluster.core(2).engine_writes();
    cluster.run(120_000);
    assert_eq!((rows_on(&cluster, 2), cluster.core(2).engine_writes()), (0, writes));
    fill_the_reserve(&mut cluster, 2, false);
    cluster.check();
}

#[test]
fn a_copy_without_rows_counts_only_the_sound_ones_among_the_others() {
    for (is_damaged, has_bad_file, sound) in [(false, false, 2), (true, false, 1), (false, true, 1)] {
        let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
        fill(&mut cluster);
        if is_damaged {
            cluster.core(1).report_corrupt(1);
        }
        if has_bad_file {
            cluster.core(1).engine_mut().list_bad_file();
            cluster.run(500);
        }
        cluster.restart_with(2, Disk::default());
        let mut most = 0;
        cluster.await_that("the rows", |cluster| {
            let Some(status) = cluster.status(2, 1) else { return false };
            most = most.max(status.sound_sources);
            status.has_state
        });
        assert_eq!(most, sound);
    }
}

#[test]
fn a_copy_without_rows_does_not_count_the_answer_of_one_that_has_died_since() {
    let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
    fill(&mut cluster);
    cluster.restart_without_rows(2);
    fill_the_reserve(&mut cluster, 2, true);
    let sound = |cluster: &Cluster| cluster.status(2, 1).map_or(0, |it| it.sound_sources);
    cluster.await_that("both answers", |cluster| sound(cluster) == 2);
    cluster.crash(1);
    cluster.run(1_500);
    assert_eq!(sound(&cluster), 1);
}

#[test]
fn a_vouch_ends_with_new_damage_or_a_restart() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
        fill(&mut cluster);
        cluster.core(1).engine_mut().list_bad_file();
        cluster.core(1).engine_mut().prove_readable(1);
        cluster.run(500);
        cluster.restart_without_rows(2);
        fill_the_reserve(&mut cluster, 2, true);
        let sound = |cluster: &Cluster| cluster.status(2, 1).map_or(0, |it| it.sound_sources);
        cluster.await_that("both answers", |cluster| sound(cluster) == 2);
        cluster.run(500);
        cluster.core(1).engine_mut().list_bad_file();
        if is_restarted {
            cluster.crash(1);
            cluster.start(1);
        }
        cluster.run(500);
        assert!(sound(&cluster) < 2, "restarted: {is_restarted}");
        cluster.core(1).engine_mut().prove_readable(1);
        cluster.await_that("a new vouch", |cluster| sound(cluster) == 2);
    }
}

/// Node 2 gets room only by deleting its old state, and node 1 is rid of its bad file only by giving up its own.
fn can_one_of_two_stores_with_bad_files_go_on(is_readable: bool) -> bool {
    let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
    fill(&mut cluster);
    cluster.core(1).engine_mut().list_bad_file();
    cluster.run(500);
    cluster.restart_without_rows(2);
    fill_the_reserve(&mut cluster, 2, true);
    cluster.run(20_000);
    if is_readable {
        cluster.core(1).engine_mut().prove_readable(1);
    }
    let mut can_go_on = false;
    for _ in 0..600 {
        cluster.run(100);
        can_go_on |= cluster.status(2, 1).unwrap().sound_sources >= 2;
    }
    assert!(!cluster.status(2, 1).unwrap().has_state);
    let other = cluster.status(1, 1).unwrap();
    can_go_on || other.others == Others::Whole && other.voters.len() == 3
}

#[test]
fn a_store_with_a_bad_file_vouches_for_a_copy_that_it_has_read_since() {
    assert!(can_one_of_two_stores_with_bad_files_go_on(true));
}

/// Its old state may go as soon as it has that one, so it needs no room for the others.
#[test]
fn a_store_first_fetches_the_shard_that_another_with_a_bad_file_cannot_vouch_for() {
    for scarce in 1..=4 {
        let mut cluster = Cluster::new(scarce, 3, 4, slow_snapshots);
        fill(&mut cluster);
        let others = || (1..=4).filter(|&shard| shard != scarce);
        cluster.core(1).engine_mut().list_bad_file();
        others().for_each(|shard| cluster.core(1).engine_mut().prove_readable(shard));
        cluster.run(5_000);
        cluster.restart_without_rows(2);
        cluster.await_that("the copy", |cluster| cluster.status(2, scarce).unwrap().has_state);
        let bytes = |shard| cluster.status(2, shard).unwrap().size_bytes;
        assert!(others().map(bytes).sum::<u64>() < bytes(scarce), "{:?}", [1, 2, 3, 4].map(bytes));
        cluster.check();
    }
}

#[test]
fn a_store_without_room_goes_on_beside_one_sound_copy_just_if_that_reads_throughout() {
    assert!(can_one_of_two_stores_with_bad_files_go_on(false));
    for trouble in ["none", "hidden damage", "the damaged store is dead"] {
        let mut cluster = Cluster::new(1, 3, 1, slow_snapshots);
        fill(&mut cluster);
        cluster.core(1).engine_mut().list_bad_file();
        cluster.run(500);
        if trouble == "hidden damage" {
            let engine = cluster.core(0).engine_mut();
            let (table, key) = engine.snapshot().tables().0.keys().next_back().unwrap().clone();
            engine.fail_reads(table, key);
        }
        cluster.restart_without_rows(2);
        fill_the_reserve(&mut cluster, 2, true);
        if trouble == "the damaged store is dead" {
            cluster.crash(1);
        }
        let may_delete_its_old_state = (0..800).any(|_| {
            cluster.run(100);
            cluster.status(2, 1).unwrap().sound_sources >= 2
        });
        assert_eq!(may_delete_its_old_state, trouble == "none", "{trouble}");
        if may_delete_its_old_state {
            fill_the_reserve(&mut cluster, 2, false);
            cluster.await_that("the copy", |cluster| cluster.status(2, 1).unwrap().has_state);
            cluster.check();
        }
    }
}

#[test]
fn a_flush_calls_for_new_snapshots_even_if_nothing_is_written() {
    let mut cluster = Cluster::new(1, 3, 1, |_| {});
    cluster.write_everywhere();
    cluster.run(5_000);
    let core = cluster.core(0);
    core.want_engine_flush();
    assert!(core.flush().unwrap().flush_engine);
    let before = core.engine_writes();
    core.engine_flushed();
    assert_ne!(core.engine_writes(), before);
}
