//! Links that take seconds for one entry.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewell_model::Millis;
use tidewell_model::storage::{Table, Txn, View};

use crate::cluster::{Cluster, Disk, STEP_MS, id};
use crate::serving::usual;

const BYTES_PER_MS: usize = 1_000;
/// A link's queue drops what comes beyond this, as a real one does.
const QUEUE_BYTES: usize = 32 << 20;
const KEY: &[u8] = &[0; 9];

#[derive(Default)]
struct Links {
    /// By sender and receiver: the envelopes under way, and when each arrives.
    queues: BTreeMap<(usize, usize), VecDeque<(Millis, Bytes)>>,
    /// If set, the links to all other nodes are fast.
    only_to: Option<usize>,
}

impl Links {
    /// Returns the bytes that slow links took on.
    fn run(&mut self, cluster: &mut Cluster, span: Millis) -> usize {
        let mut sent = 0;
        cluster.parked.get_or_insert_default();
        for _ in 0..span / STEP_MS {
            cluster.step();
            let now = cluster.now;
            for (from, to, bytes) in cluster.parked.replace(Vec::new()).unwrap() {
                let queue = self.queues.entry((from, to)).or_default();
                if queue.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() >= QUEUE_BYTES {
                    continue;
                }
                let slow_bytes = if self.only_to.is_none_or(|it| it == to) { bytes.len() } else { 0 };
                sent += slow_bytes;
                let starts = queue.back().map_or(now, |last| last.0);
                queue.push_back((starts + (slow_bytes / BYTES_PER_MS) as Millis, bytes));
            }
            for (&(from, to), queue) in &mut self.queues {
                while let Some((_, bytes)) = queue.pop_front_if(|(due, _)| *due <= now) {
                    cluster.core(to).receive(id(from), bytes);
                }
                if !queue.is_empty() && now.is_multiple_of(300) {
                    cluster.core(from).on_clogged(id(to));
                    cluster.core(to).on_clogged(id(from));
                }
            }
        }
        sent
    }
}

/// Returns the value, which takes six seconds on a link.
fn write_large(cluster: &mut Cluster) -> Option<Bytes> {
    let mut value = vec![0; 6_000 * BYTES_PER_MS];
    rand::RngCore::fill_bytes(&mut cluster.rng, &mut value);
    cluster.core(0).leader(1).unwrap().put(Table::Data, KEY, &value);
    Some(value.into())
}

fn stored(cluster: &Cluster, node: usize) -> Option<Bytes> {
    cluster.nodes[node].disk.engine.get(Table::Data, KEY).unwrap()
}

#[test]
fn an_entry_that_takes_seconds_to_send_commits_and_ends_no_leadership() {
    let mut cluster = Cluster::new(1, 3, 6, usual);
    let leaders = |cluster: &mut Cluster| Vec::from_iter((1..=6).map(|group| cluster.leader(group)));
    let (before, value) = (leaders(&mut cluster), write_large(&mut cluster));
    Links::default().run(&mut cluster, 8_000);
    assert!((0..3).all(|node| stored(&cluster, node) == value));
    assert_eq!(leaders(&mut cluster), before);
}

#[test]
fn a_recovering_copy_asks_once_for_an_entry_that_takes_seconds_to_send() {
    let mut cluster = Cluster::new(1, 3, 1, usual);
    cluster.crash(2);
    let value = write_large(&mut cluster);
    cluster.run(1_000);
    cluster.start(2);
    let sent = Links::default().run(&mut cluster, 20_000);
    assert!(stored(&cluster, 2) == value);
    assert!(sent < 13_000 * BYTES_PER_MS, "{sent}");
}

#[test]
fn a_repair_beside_large_writes_that_outrun_its_link_ends_and_sends_each_entry_once() {
    repair_beside_large_writes(1 << 20, 0, 400_000, |config| config.flush_bytes = 4 << 20);
}

#[test]
fn so_does_one_of_larger_rows_after_an_absence() {
    // A learner fetches the log behind its snapshot, and a voter is sent it.
    repair_beside_large_writes(1_500_000, 10_000, 600_000, |config| config.flush_bytes = 6 << 20);
    repair_beside_large_writes(1_500_000, 10_000, 600_000, |config| {
        (config.flush_bytes, config.demote_ms) = (6 << 20, 1 << 20)
    });
}

fn repair_beside_large_writes(
    row_bytes: usize,
    absence: Millis,
    within: Millis,
    tune: fn(&mut tidewell_replica::Config),
) {
    const ROWS: u8 = 30;
    let mut cluster = Cluster::new(1, 3, 1, tune);
    let mut value = vec![0; row_bytes];
    rand::RngCore::fill_bytes(&mut cluster.rng, &mut value);
    for row in 0..ROWS {
        cluster.core(0).leader(1).unwrap().put(Table::Data, &[KEY, &[row]].concat(), &value);
        cluster.run(100);
    }
    cluster.run(400_000);
    if absence > 0 {
        cluster.crash(2);
        cluster.run(absence);
    }
    cluster.restart_with(2, Disk::default());
    let mut links = Links { only_to: Some(2), ..Links::default() };
    let (mut sent, mut written, began) = (0, usize::from(ROWS), cluster.now);
    let mut written_at = began;
    let applied = |cluster: &Cluster, node| cluster.status(node, 1).map_or(0, |it| it.applied_index);
    while applied(&cluster, 2) + 1 < applied(&cluster, 0) {
        assert!(cluster.now < began + within, "the repair does not end");
        if let Some(mut leader) = cluster.core(0).leader(1).filter(|it| !it.is_congested()) {
            leader.put(Table::Data, KEY, &value);
            (written, written_at) = (written + 1, cluster.now);
        }
        assert!(cluster.now < written_at + 30_000, "writers get nothing");
        sent += links.run(&mut cluster, 300);
    }
    assert!(written > 100 && sent < written * value.len() * 11 / 10, "{sent} bytes for {written} rows");
}
