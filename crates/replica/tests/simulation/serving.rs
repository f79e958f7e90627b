//! Holds, elections, batching and idleness, at the default settings.

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::{HashRange, Table, Txn, View};

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk, id};
use crate::history::{SPACES, hash, key};

pub fn usual(_: &mut tidewell_replica::Config) {}

fn term(cluster: &mut Cluster, group: u64) -> u64 {
    let leader = cluster.leader(group).unwrap();
    cluster.core(leader).leader(group).unwrap().term()
}

#[test]
fn founding_makes_each_first_member_the_leader() {
    let mut cluster = Cluster::new(1, 3, 6, usual);
    assert_eq!(Vec::from_iter((1..=6).map(|group| cluster.leader(group).unwrap())), [0, 1, 2, 0, 1, 2]);
}

#[test]
fn a_group_survives_a_crash_of_all_founders_just_after_founding() {
    let mut cluster = Cluster::new(1, 3, 2, usual);
    cluster.write_everywhere();
    (0..3).for_each(|node| cluster.restart(node));
    cluster.check();
}

#[test]
fn another_node_serves_soon_after_the_leader_dies() {
    let failover = |seed| {
        let mut cluster = Cluster::new(seed, 3, 1, usual);
        cluster.write(0);
        cluster.run(seed % 2 * 5_000);
        cluster.crash(0);
        cluster.await_that("a new leader", |cluster| cluster.leader(1).is_some())
    };
    let mut times = Vec::from_iter((0..200).map(failover));
    times.sort_unstable();
    println!("simulated failover: p50 {} ms, p90 {} ms, max {} ms", times[100], times[180], times[199]);
    assert!(times[180] <= 1_500 && times[199] <= 2_500);
}

/// Under load one follower always lags. It must not matter that it is the first to notice.
#[test]
fn a_follower_that_lags_does_not_delay_the_election() {
    let mean_failover = |is_lagging: bool| {
        let failover = |seed| {
            let mut cluster = Cluster::new(seed, 3, 1, usual);
            // At every moment between two heartbeats.
            cluster.run(100 + seed % 10 * 10);
            cluster.cuts.extend(is_lagging.then_some((0, 2)));
            cluster.write(0);
            cluster.run(if is_lagging { 0 } else { 30 });
            cluster.crash(0);
            cluster.await_that("a new leader", |cluster| cluster.leader(1).is_some())
        };
        (0..200).map(failover).sum::<u64>() / 200
    };
    let (level, lagging) = (mean_failover(false), mean_failover(true));
    println!("simulated failover: a mean of {level} ms, and of {lagging} ms with a lagging follower");
    assert!(lagging <= level + 20);
}

#[test]
fn a_leader_found_absent_is_replaced_without_a_timeout_but_not_on_one_followers_word() {
    let failover = |seed| {
        let mut cluster = Cluster::new(seed, 3, 1, usual);
        cluster.run(5_000);
        let before = term(&mut cluster, 1);
        cluster.core(1).on_absent(id(0));
        cluster.run(2_000);
        assert_eq!(term(&mut cluster, 1), before, "seed {seed}");
        cluster.write(0);
        cluster.run(seed % 2 * 5_000);
        cluster.crash(0);
        cluster.run(50);
        [1, 2].into_iter().for_each(|node| cluster.core(node).on_absent(id(0)));
        cluster.await_that("a new leader", |cluster| cluster.leader(1).is_some())
    };
    let mut times = Vec::from_iter((0..200).map(failover));
    times.sort_unstable();
    println!("simulated failover: p50 {} ms, p90 {} ms, max {} ms", times[100], times[180], times[199]);
    assert!(times[180] <= 400);
}

#[test]
fn a_paused_or_cut_off_follower_causes_no_election() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    let before = term(&mut cluster, 1);
    cluster.nodes[1].paused_until = cluster.now + 5_000;
    cluster.run(10_000);
    cluster.isolate(2);
    cluster.run(5_000);
    cluster.cuts.clear();
    cluster.check();
    assert_eq!(term(&mut cluster, 1), before);
}

#[test]
fn a_deposed_leader_releases_no_read() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.isolate(0);
    cluster.nodes[0].paused_until = cluster.now + 5_000;
    cluster.await_that("a new leader", |cluster| cluster.leader(1).is_some_and(|node| node != 0));
    let successor = cluster.leader(1).unwrap();
    assert!(cluster.begin(successor, 0, true));
    cluster.await_that("the write", |cluster| cluster.history.released == 1);
    assert!(cluster.begin(0, 0, false));
    cluster.await_that("the read to be dropped", |cluster| {
        cluster.history.dropped > 0 && cluster.core(0).leader(1).is_none()
    });
}

#[test]
fn nothing_is_released_until_a_quorum_has_synced() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    (1..3).for_each(|node| cluster.nodes[node].disk_is_stuck = true);
    assert!(cluster.begin(0, 0, true) && cluster.begin(0, 0, false));
    cluster.run(3_000);
    assert_eq!(cluster.history.released, 0);
    cluster.nodes[1].disk_is_stuck = false;
    cluster.await_that("both items", |cluster| cluster.history.released == 2);
}

#[test]
fn a_leader_that_cannot_commit_signals_back_pressure() {
    let mut cluster = Cluster::new(1, 3, 1, |config| config.pending_bytes = 10_000);
    (1..3).for_each(|node| cluster.nodes[node].disk_is_stuck = true);
    let accepted = (0..1_000).filter(|_| {
        cluster.step();
        cluster.begin(0, 0, true)
    });
    assert!((50..200).contains(&accepted.count()));
    (1..3).for_each(|node| cluster.nodes[node].disk_is_stuck = false);
    cluster.check();
}

#[test]
fn writes_to_many_groups_share_messages_and_syncs() {
    let mut cluster = Cluster::new(1, 3, 48, usual);
    cluster.run(2_000);
    (cluster.messages_sent, cluster.log_batches) = (0, 0);
    let begun = (0..SPACES).filter(|&space| cluster.begin(0, space, true)).count() as u64;
    assert!(begun >= 4);
    cluster.await_that("the writes", |cluster| cluster.history.released == begun);
    assert_eq!(cluster.log_batches, 3);
    // Two appends, two replies, and perhaps the heartbeats between each pair of nodes.
    assert!(cluster.messages_sent <= 4 + 6, "{}", cluster.messages_sent);
}

#[test]
fn many_large_writes_between_two_flushes_still_fit_in_messages() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.tamper = Some(Box::new(|envelope| assert!(envelope.len() < 64 << 20)));
    let value = Bytes::from(vec![7; 1 << 20]);
    for (request, mebibytes) in [1, 55, 1, 20].into_iter().enumerate() {
        let mut leader = cluster.core(0).leader(1).unwrap();
        (0..mebibytes).for_each(|n| leader.put(Table::Data, &key(request as u64, n), &value));
    }
    cluster.check();
    assert_eq!(cluster.nodes[2].disk.engine.get(Table::Data, &key(1, 54)), Ok(Some(value)));
}

#[test]
fn large_entries_of_many_groups_go_into_the_engine_a_few_at_a_time() {
    let mut cluster = Cluster::new(1, 3, 32, |config| config.pending_bytes = 100_000);
    cluster.run(2_000);
    let row = |group: u64, n: u64| [((group - 1) * (u64::MAX / 32)).to_be_bytes(), n.to_be_bytes()].concat();
    for group in 1..=32 {
        let leader = cluster.leader(group).unwrap();
        let mut leader = cluster.core(leader).leader(group).unwrap();
        (0..100).for_each(|n| leader.put(Table::Data, &row(group, u64::MAX - n), &[7; 900]));
    }
    cluster.run(1_000);
    for node in &cluster.nodes {
        let engine = &node.disk.engine;
        assert!((1..=32).all(|group| engine.get(Table::Data, &row(group, u64::MAX)).unwrap().is_some()));
        assert!(engine.most_writes() < 300, "{}", engine.most_writes());
    }
}

/// Idle replicas must not burn the processor or the network.
#[test]
fn idle_groups_send_and_sync_next_to_nothing() {
    let mut cluster = Cluster::new(1, 3, 300, usual);
    cluster.run(2_000);
    (cluster.bytes_sent, cluster.messages_sent, cluster.log_batches) = (0, 0, 0);
    cluster.run(20_000);
    assert_eq!((cluster.log_batches, cluster.messages_sent, cluster.bytes_sent), (0, 6 * 200, 6 * 200 * 42));
    cluster.crash(0);
    cluster.write_everywhere();
}

/// A log that grows without end makes restarts take ever longer. A dead member must not hold it up.
#[test]
fn a_store_with_little_disk_keeps_no_longer_log_for_a_member_that_may_come_back() {
    let mut cluster = Cluster::new(1, 3, 2, tiny);
    (0..2).for_each(|node| cluster.core(node).set_room_to_fetch(16_000));
    cluster.crash(2);
    let mut longest = 0;
    for n in 0..5_000 {
        cluster.offer_write(n % SPACES);
        cluster.step();
        longest = longest.max(cluster.nodes[0].disk.log.entry_count());
    }
    assert!(cluster.history.released > 4_500 && longest < 150, "{longest} entries");
    cluster.start(2);
    cluster.check();
}

#[test]
fn the_log_stays_bounded_even_with_a_member_down() {
    let mut cluster = Cluster::new(1, 3, 2, tiny);
    cluster.crash(2);
    // More is kept in the first 40 s, since it may yet come back.
    let longest = [4_200, 5_000].map(|steps| {
        let entries_after = |n| {
            cluster.offer_write(n % SPACES);
            cluster.step();
            cluster.nodes[0].disk.log.entry_count()
        };
        (0..steps).map(entries_after).max().unwrap()
    });
    assert!(cluster.history.released > 8_500 && longest[0] < 400 && longest[1] < 150, "{longest:?} entries");
    cluster.start(2);
    cluster.check();
}

#[test]
fn the_control_group_owns_its_table_beside_shards_of_any_range() {
    let mut cluster = Cluster::new(1, 3, 1, tiny);
    (0..3).for_each(|node| cluster.core(node).found(CONTROL_GROUP, HashRange::ALL, &[id(0), id(1), id(2)]));
    for n in 0..100 {
        cluster.await_that("a leader", |cluster| cluster.leader(CONTROL_GROUP) == Some(0));
        cluster.core(0).leader(CONTROL_GROUP).unwrap().put(Table::Control, &[n], &key(0, 0));
        cluster.write(0);
    }
    cluster.restart_with(1, Disk::default());
    cluster.await_that("the copies", |cluster| cluster.is_whole());
    assert!((0..100).all(|n| cluster.nodes[1].disk.engine.get(Table::Control, &[n]) == Ok(Some(key(0, 0)))));
    assert_eq!(cluster.rows(1, 0), cluster.rows(0, 0));
}

/// Envelopes of every kind are cut short or have a byte changed.
#[test]
fn malformed_messages_never_panic() {
    for seed in 0..100 {
        let mut cluster = Cluster::new(seed, 3, 2, tiny);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        cluster.tamper = Some(Box::new(move |bytes| {
            let (mut changed, at) = (bytes.to_vec(), rng.random_range(0..bytes.len()));
            match rng.random_range(0..10) {
                0 => changed.truncate(at),
                1 => changed[at] = rng.random(),
                2 => changed[at] ^= 1 << rng.random_range(0..8),
                _ => {}
            }
            *bytes = Bytes::from(changed);
        }));
        for n in 0..2_000 {
            for (node, group) in [0, 1, 2].map(|node| (node, 1 + n % 2)) {
                let space = (group - 1) * (SPACES - 1);
                // A changed byte may have given the group another range.
                if let Some(mut leader) =
                    cluster.core(node).leader(group).filter(|it| it.range().contains(hash(space)))
                {
                    leader.put(Table::Data, &key(space, n % 100), &key(space, n));
                }
            }
            match n % 500 {
                200 => cluster.restart_with(n as usize % 3, Disk::default()),
                400 => cluster.restart(n as usize % 3),
                _ => cluster.step(),
            }
        }
        assert!(cluster.messages_sent > 500);
    }
}

#[test]
fn the_size_of_messages_does_not_tell_whether_one_space_has_guessed_anothers_data() {
    let bytes_sent = |guess: u8| {
        let mut cluster = Cluster::new(1, 3, 1, usual);
        let text = |seed: u8| Vec::from_iter((0..4_000u32).map(|n| (n.pow(2) >> 3) as u8 ^ seed));
        let mut leader = cluster.core(0).leader(1).unwrap();
        leader.put(Table::Data, &key(0, 1), &text(0));
        leader.put(Table::Data, &key(1, 1), &text(guess));
        cluster.run(1_000);
        cluster.bytes_sent
    };
    assert_eq!(bytes_sent(0), bytes_sent(77));
}
