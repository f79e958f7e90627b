//! Rows that another thread packs and hands in: their size, and the bases of 0.4.0's deltas under faults.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_model::storage::{Period, Scan, Table, Txn, View};
use tidewell_replica::{Draft, Engine, EngineWrite, Packer, Pending, delta_entry};

use crate::chaos::tiny;
use crate::cluster::{Cluster, Disk, id};
use crate::history::{Op, hash};

fn key(space: u64, id: &str) -> Vec<u8> {
    [&hash(space).to_be_bytes(), format!("space-{space}\0{id}").as_bytes()].concat()
}

fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    ChaCha8Rng::seed_from_u64(seed).random_iter().take(bytes).collect()
}

/// Each differs from any other in three small places.
fn edition(number: u64) -> Vec<u8> {
    let (mut text, at) = (noise(0, 50_000), 1_000 + 100 * number as usize);
    text.splice(at..at, noise(number + 1, 40));
    [&number.to_le_bytes(), &text[..]].concat()
}

/// A writer on the first node.
#[derive(Default)]
struct Lane {
    pending: Pending,
    layer: u64,
    logs_deltas: bool,
}

impl Lane {
    /// It logs each edit of the document as a delta.
    fn of_the_last_release() -> Self {
        Self { logs_deltas: true, ..Self::default() }
    }

    fn hand_in(&mut self, cluster: &mut Cluster, write: impl FnOnce(&mut dyn Txn)) {
        let (Self { pending, layer, logs_deltas }, core) = (self, cluster.core(0));
        let (applied, range) = (&core.snapshot(), core.leader(1).unwrap().range());
        core.leader(1).unwrap().delegate();
        let (draft, key) = (&mut Draft { group: 1, range, applied, pending }, key(6, "doc"));
        let base = draft.get(Table::Data, &key).unwrap().filter(|_| *logs_deltas);
        write(draft);
        let edit = base.zip(draft.get(Table::Data, &key).unwrap()).filter(|(base, value)| base != value);
        *layer += 1;
        let mut parts = pending.seal_and_pack(*layer, &mut Packer::default());
        if let Some((base, value)) = edit {
            parts[0].packed = Some(delta_entry(&key, &base, &value));
        }
        core.hand_in(1, parts, None, Op::default()).unwrap();
        core.end_delegation(1);
    }

    /// Returns the bytes that were sent until all copies had it, heartbeats included.
    fn commit(&mut self, cluster: &mut Cluster, write: impl FnOnce(&mut dyn Txn)) -> usize {
        let (before, released) = (cluster.bytes_sent, cluster.history.released);
        self.hand_in(cluster, write);
        cluster.run(300);
        assert!(cluster.history.released > released);
        self.pending.drop_applied(self.layer);
        cluster.bytes_sent - before
    }

    fn edit(&mut self, cluster: &mut Cluster, number: u64) -> usize {
        self.commit(cluster, put(number))
    }
}

fn put(number: u64) -> impl FnOnce(&mut dyn Txn) {
    move |txn| txn.put(Table::Data, &key(6, "doc"), &edition(number))
}

fn holds(cluster: &Cluster, node: usize, number: u64) -> bool {
    cluster.nodes[node].disk.engine.get(Table::Data, &key(6, "doc")) == Ok(Some(edition(number).into()))
}

fn assert_all_hold(cluster: &mut Cluster, number: u64) {
    cluster.await_that("all copies", |cluster| cluster.is_whole());
    for node in 0..cluster.nodes.len() {
        assert!(holds(cluster, node, number) && !cluster.core(node).snapshot().has_met_wrong_base, "{node}");
    }
}

#[test]
fn a_value_that_repeats_itself_takes_few_bytes() {
    let (cluster, mut lane) = (&mut Cluster::new(1, 3, 1, |_| ()), Lane::default());
    assert!(lane.edit(cluster, 0) > 100_000);
    assert!(lane.commit(cluster, |txn| txn.put(Table::Queues, &key(6, "event"), &[7; 50_000])) < 2_000);
    assert_all_hold(cluster, 0);
}

#[test]
fn followers_unpack_what_the_leader_wrote_however_layers_share_entries() {
    let (cluster, mut lane) = (&mut Cluster::new(1, 3, 1, |_| ()), Lane::default());
    let (mut rng, tables) =
        (ChaCha8Rng::seed_from_u64(1), [Table::Data, Table::Queues, Table::Period(Period::from(8))]);
    for _ in 0..300 {
        lane.hand_in(cluster, |txn| {
            for _ in 0..4 {
                let (table, key) = (tables[rng.random_range(0..3)], key(rng.random_range(0..3), "a"));
                match [0, 1, 300, 3_000, 3_001][rng.random_range(0..5)] {
                    1 => txn.delete(table, &key),
                    bytes => txn.put(table, &key, &edition(rng.random_range(0..20))[..bytes].repeat(2)),
                }
            }
        });
        cluster.run(rng.random_range(0..20));
    }
    lane.edit(cluster, 0);
    assert_all_hold(cluster, 0);
    let states = [0, 1, 2].map(|node| cluster.core(node).snapshot());
    assert!(states.iter().all(|state| state.tables() == states[0].tables()));
}

#[test]
fn deltas_meet_their_bases_after_a_crash_and_after_a_snapshot() {
    for tune in [tiny, |_: &mut _| ()] {
        let (cluster, mut lane) = (&mut Cluster::new(1, 3, 1, tune), Lane::of_the_last_release());
        for number in 0..60 {
            assert!(lane.edit(cluster, number) < 100_000 || number == 0 || number > 30);
            match number {
                4 | 15 => cluster.nodes[1].disk.engine.flush(),
                9 | 16 => cluster.restart(1),
                30 => cluster.restart_with(2, Disk::default()),
                _ => {}
            }
        }
        assert_all_hold(cluster, 59);
        (0..3).for_each(|node| cluster.restart(node));
        assert_all_hold(cluster, 59);
    }
}

#[test]
fn a_copy_with_an_unreadable_or_wrong_base_shows_no_value_goes_on_and_is_replaced() {
    for is_readable in [false, true] {
        let (cluster, mut lane) = (&mut Cluster::new(1, 3, 2, |_| ()), Lane::of_the_last_release());
        lane.edit(cluster, 0);
        let (table, key, mut engine) = (Table::Data, key(6, "doc"), cluster.nodes[1].disk.engine.clone());
        match is_readable {
            true => engine.write(&[EngineWrite::Put { table, key: &key, value: &edition(50) }]).unwrap(),
            false => engine.fail_reads(table, key.clone().into()),
        }
        lane.hand_in(cluster, put(1));
        lane.hand_in(cluster, |txn| txn.put(Table::History, &key, b"later"));
        cluster.await_that("the damage", |cluster| cluster.status(1, 1).unwrap().damaged);
        assert!(engine.get(table, &key).is_err());
        assert!(
            engine.scan(Scan { table, start: &[], end: None, reverse: false }, &mut |_, _| true).is_err()
        );
        assert_eq!(engine.get(Table::History, &key), Ok(Some("later".into())));
        assert!(cluster.leader(2) == Some(1) && !cluster.status(1, 2).unwrap().damaged);
        cluster.await_that("the repair", |cluster| cluster.is_whole() && holds(cluster, 1, 1));
    }
}

#[test]
fn a_waiting_row_that_a_split_takes_along_is_repaired_though_nobody_reads_it() {
    let (cluster, mut lane) = (&mut Cluster::new(1, 3, 1, |_| ()), Lane::of_the_last_release());
    lane.edit(cluster, 0);
    cluster.nodes[1].disk.engine.fail_reads(Table::Data, key(6, "doc").into());
    // The leader does not hear of the damage in time.
    cluster.cuts.insert((1, 0));
    lane.edit(cluster, 1);
    cluster.core(0).split(1, hash(3), 2).unwrap();
    cluster.await_that("the split", |cluster| cluster.status(1, 2).is_some_and(|it| it.has_state));
    assert!(!holds(cluster, 1, 1));
    cluster.cuts.clear();
    cluster.await_that("the repair", |cluster| cluster.is_whole() && holds(cluster, 1, 1));
}

#[test]
fn a_document_that_no_copy_can_read_takes_no_later_edit_with_it() {
    for copies in [1, 3] {
        let (cluster, mut lane) = (&mut Cluster::new(1, copies, 1, |_| ()), Lane::default());
        lane.edit(cluster, 0);
        cluster.nodes.iter().for_each(|node| node.disk.engine.flush());
        (1..=3).for_each(|number| _ = lane.edit(cluster, number));
        let disks = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.duplicate()));
        for (node, disk) in disks.into_iter().enumerate() {
            disk.engine.fail_reads(Table::Data, key(6, "doc").into());
            cluster.restart_with(node, disk);
        }
        assert_all_hold(cluster, 3);
    }
}

/// Otherwise the other survivors would drop their rows for its snapshot without a rehearsal.
#[test]
fn an_heir_whose_takeover_spoils_a_row_knows_that_it_is_damaged() {
    let (cluster, mut lane) = (&mut Cluster::new(1, 3, 1, tiny), Lane::of_the_last_release());
    lane.edit(cluster, 0);
    cluster.nodes[1].disk.engine.fail_reads(Table::Data, key(6, "doc").into());
    // Both followers log the delta, and neither hears of a commit.
    cluster.cuts.extend([(1, 0), (2, 0)]);
    lane.hand_in(cluster, put(1));
    cluster.run(100);
    cluster.crash(0);
    cluster.isolate(2);
    cluster.core(1).force(1, &[id(1)]).unwrap();
    cluster.await_that("the takeover", |cluster| cluster.leader(1) == Some(1));
    assert!(cluster.core(1).snapshot().is_waiting(&(Table::Data, key(6, "doc").into())));
    assert!(cluster.status(1, 1).unwrap().damaged);
    cluster.restart(1);
    assert!(cluster.status(1, 1).unwrap().damaged);
}

fn scanned(cluster: &Cluster, node: usize, reverse: bool) -> Option<Vec<Vec<u8>>> {
    let (scan, mut values) = (Scan { table: Table::Data, start: &[], end: None, reverse }, Vec::new());
    let result = cluster.nodes[node].disk.engine.scan(scan, &mut |_, value| {
        values.push(value.to_vec());
        true
    });
    result.ok().map(|()| values)
}

/// Editions 1 to 3 are acknowledged deltas, whose base no copy can read as it replays them.
fn cluster_without_a_base() -> Cluster {
    let (mut cluster, mut lane) = (Cluster::new(1, 3, 1, |_| ()), Lane::of_the_last_release());
    lane.edit(&mut cluster, 0);
    cluster.nodes.iter().for_each(|node| node.disk.engine.flush());
    (1..=3).for_each(|number| assert!(lane.edit(&mut cluster, number) < 2_000));
    for node in 0..3 {
        cluster.crash(node);
        cluster.nodes[node].disk.engine.fail_reads(Table::Data, key(6, "doc").into());
    }
    (0..3).for_each(|node| cluster.start(node));
    cluster.await_that("the replays", |cluster| (0..3).all(|node| cluster.status(node, 1).unwrap().damaged));
    cluster.run(10_000);
    for node in 0..3 {
        assert!(cluster.nodes[node].disk.engine.get(Table::Data, &key(6, "doc")).is_err());
        assert!(scanned(&cluster, node, false).is_none());
    }
    cluster
}

#[test]
fn a_base_that_no_copy_can_read_during_a_replay_is_whole_once_the_disks_are_mended() {
    let cluster = &mut cluster_without_a_base();
    // The log no longer replays the deltas.
    cluster.nodes.iter().for_each(|node| node.disk.engine.flush());
    (0..3).for_each(|node| cluster.restart(node));
    cluster.nodes.iter().for_each(|node| node.disk.engine.mend());
    for node in 0..3 {
        assert!(holds(cluster, node, 3));
        assert!(
            [false, true].iter().all(|&reverse| scanned(cluster, node, reverse) == Some(vec![edition(3)]))
        );
    }
    cluster.run(10_000);
    cluster.restart_with(2, Disk::default());
    cluster.await_that("a snapshot", |cluster| holds(cluster, 2, 3));
    assert_eq!(cluster.core(2).snapshot().tables().0.keys().filter(|row| row.0 == Table::Data).count(), 1);
    assert_all_hold(cluster, 3);
}

#[test]
fn a_write_or_a_deletion_drops_the_deltas_that_wait_for_the_row() {
    for value in [Some(edition(0)), None] {
        let cluster = &mut cluster_without_a_base();
        let node = cluster.leader(1).unwrap();
        match &value {
            Some(value) => cluster.core(node).leader(1).unwrap().put(Table::Data, &key(6, "doc"), value),
            None => cluster.core(node).leader(1).unwrap().delete(Table::Data, &key(6, "doc")),
        }
        cluster.run(10_000);
        for node in 0..3 {
            assert!(scanned(cluster, node, false) == Some(Vec::from_iter(value.clone())));
            let rows =
                cluster.core(node).snapshot().tables().0.keys().filter(|row| row.0 == Table::Data).count();
            assert_eq!(rows, usize::from(value.is_some()));
        }
    }
}

#[test]
fn a_later_delta_builds_on_those_that_wait() {
    let (cluster, mut lane) = (&mut Cluster::new(1, 3, 1, |_| ()), Lane::of_the_last_release());
    let row = (Table::Data, key(6, "doc").into());
    lane.edit(cluster, 0);
    cluster.nodes[1].disk.engine.fail_reads(Table::Data, key(6, "doc").into());
    // It cannot be repaired, and hears of each commit only with the next entry.
    cluster.cuts.extend([(1, 0), (1, 2)]);
    lane.edit(cluster, 1);
    lane.edit(cluster, 2);
    lane.edit(cluster, 3);
    assert!(cluster.core(1).snapshot().is_waiting(&row));
    cluster.nodes[1].disk.engine.mend();
    assert!(holds(cluster, 1, 2));
    lane.edit(cluster, 4);
    assert!(holds(cluster, 1, 3) && !cluster.core(1).snapshot().is_waiting(&row));
}

#[test]
fn the_size_of_an_entry_does_not_tell_whether_one_row_repeats_another() {
    let bytes_sent = |guess| {
        let text = |seed| noise(seed, 600);
        Lane::default().commit(&mut Cluster::new(1, 3, 1, |_| ()), |txn| {
            txn.put(Table::Data, &[key(0, ""), text(0)].concat(), &text(0));
            for (table, space) in [(Table::Data, 1), (Table::Queues, 0)] {
                txn.put(table, &[key(space, ""), text(guess)].concat(), &text(guess));
            }
        })
    };
    assert_eq!(bytes_sent(0), bytes_sent(1));
}
