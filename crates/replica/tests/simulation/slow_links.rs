//! Links that take seconds for one entry.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use tidewell_model::Millis;
use tidewell_model::storage::{Table, Txn, View};

use crate::cluster::{Cluster, STEP_MS, id};
use crate::serving::usual;

const BYTES_PER_MS: usize = 1_000;
const KEY: &[u8] = &[0; 9];

/// By sender and receiver: the envelopes under way, and when each arrives.
#[derive(Default)]
struct Links(BTreeMap<(usize, usize), VecDeque<(Millis, Bytes)>>);

impl Links {
    /// Returns the bytes that were sent.
    fn run(&mut self, cluster: &mut Cluster, span: Millis) -> usize {
        let mut sent = 0;
        cluster.parked.get_or_insert_default();
        for _ in 0..span / STEP_MS {
            cluster.step();
            let now = cluster.now;
            for (from, to, bytes) in cluster.parked.replace(Vec::new()).unwrap() {
                sent += bytes.len();
                let queue = self.0.entry((from, to)).or_default();
                let starts = queue.back().map_or(now, |last| last.0);
                queue.push_back((starts + (bytes.len() / BYTES_PER_MS) as Millis, bytes));
            }
            for (&(from, to), queue) in &mut self.0 {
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
