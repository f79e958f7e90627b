//! What the replica core costs for each held item, with no disk and no network.
//!
//! `cargo run --release -p tidewell-replica --example core_cost`

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, Txn, View};
use tidewell_model::{NodeId, ShardId};
use tidewell_replica::memory::MemoryLog;
use tidewell_replica::{Config, Engine, Event, Piece, Replicas, WriteError};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// Keeps nothing.
struct Sink;

impl View for Sink {
    fn get(&self, _: Table, _: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(None)
    }

    fn scan(&self, _: Scan<'_>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        Ok(())
    }
}

impl Engine for Sink {
    type Snapshot = Sink;

    fn snapshot(&self) -> Sink {
        Sink
    }

    fn apply(&mut self, batch: &[Piece<'_>]) -> Result<(), WriteError> {
        std::hint::black_box(batch);
        Ok(())
    }

    fn waiting(&self) -> tidewell_replica::Waiting {
        tidewell_replica::Waiting::default()
    }

    fn import(&mut self, _: u64, _: tidewell_replica::Import) {}

    fn import_state(&self, _: u64) -> tidewell_replica::ImportState {
        tidewell_replica::ImportState::Failed
    }

    fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        Ok(Vec::new())
    }

    fn periods(&self) -> BTreeSet<Period> {
        BTreeSet::new()
    }

    fn size(&self, _: HashRange) -> u64 {
        0
    }

    fn is_full(&self) -> bool {
        false
    }
}

struct Cluster {
    nodes: [Replicas<Sink, ()>; 3],
    now: u64,
    released: u64,
}

impl Cluster {
    /// Node 0 leads every group.
    fn new(groups: u64) -> Self {
        let open = |node: NodeId| {
            let mut core =
                Replicas::open(Config::new(node, 0, node.0), Arc::new(MemoryLog::default()), Sink, 0)
                    .unwrap();
            (1..=groups).for_each(|n| core.found(n, HashRange { first: n, last: n }, &NODES));
            core
        };
        let mut cluster = Self { nodes: NODES.map(open), now: 0, released: 0 };
        (0..300).for_each(|_| cluster.tick());
        cluster
    }

    fn tick(&mut self) {
        self.now += 10;
        self.nodes.iter_mut().for_each(|node| node.tick(self.now));
        self.settle();
    }

    fn settle(&mut self) {
        while let Some(at) = self.nodes.iter().position(Replicas::needs_flush) {
            let output = self.nodes[at].flush().unwrap();
            self.released +=
                output.events.iter().filter(|event| matches!(event, Event::Released { .. })).count() as u64;
            output.log.into_iter().for_each(|batch| self.nodes[at].log_synced(batch.token));
            if output.flush_engine {
                self.nodes[at].engine_flushed();
            }
            for (to, bytes) in output.messages {
                self.nodes[to.0 as usize].receive(NODES[at], bytes);
            }
        }
    }
}

fn cpu_time(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = now();
    work();
    now() - start
}

/// Each item reads one row and writes three, of 200 bytes each.
fn load(groups: u64, items_per_flush: u64) -> Duration {
    const ITEMS: u64 = 256_000;
    let (mut cluster, value) = (Cluster::new(groups), Bytes::from(vec![7; 200]));
    let spent = cpu_time(|| {
        for n in 1..=ITEMS {
            let hash = 1 + n % groups;
            let key =
                Bytes::from([hash, n.wrapping_mul(0x9e37_79b9_7f4a_7c15)].map(u64::to_be_bytes).concat());
            let mut leader = cluster.nodes[0].leader_of(hash).unwrap();
            leader.get(Table::Spaces, &key).unwrap();
            for table in [Table::Spaces, Table::Queues, Table::History] {
                leader.put(table, &key, &value);
            }
            leader.hold(());
            if n % items_per_flush == 0 {
                cluster.settle();
            }
        }
    });
    assert_eq!(cluster.released, ITEMS);
    spent / ITEMS as u32
}

fn main() {
    for (groups, items) in [(1, 1), (2, 16), (2, 128), (16, 128)] {
        println!("{groups} groups, {items} items a flush: {:?} an item on three copies", load(groups, items));
    }
    let mut cluster = Cluster::new(1_000);
    let spent = cpu_time(|| (0..12_000).for_each(|_| cluster.tick()));
    println!("1000 idle groups, ticked every 10 ms: {:.3}% of a core a node", spent.as_secs_f64() / 3.6);
}
