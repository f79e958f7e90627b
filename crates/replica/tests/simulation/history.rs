//! The workload, and the checks of what it sees.
//!
//! Each space is a list that writes append to. A list's length and last element name its state, so a
//! history is linearizable if those names never disagree and no operation sees less than had been
//! released when it began.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewell_model::SpaceHash;
use tidewell_model::storage::{Scan, Table, Txn, View};
use tidewell_replica::{Engine, Event};

use crate::cluster::{Cluster, id};

pub const SPACES: u64 = 16;
/// Each write also queues a row, and deletes the one this far back.
const QUEUE_LENGTH: u64 = 3;
/// The element of a write with whose time no clock agrees.
const STALE: u64 = u64::MAX;

pub fn hash(space: u64) -> SpaceHash {
    space * (u64::MAX / (SPACES - 1))
}

pub fn key(space: u64, number: u64) -> Bytes {
    [hash(space).to_be_bytes(), number.to_be_bytes()].concat().into()
}

fn number(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.last_chunk().unwrap())
}

#[derive(Debug, Default)]
pub struct Op {
    space: u64,
    /// The longest list that had been released when it began.
    least: u64,
    length: u64,
    last: u64,
}

#[derive(Default)]
pub struct History {
    /// By space and place.
    elements: BTreeMap<(u64, u64), u64>,
    lengths: [u64; SPACES as usize],
    written: u64,
    pub released: u64,
    pub dropped: u64,
}

impl History {
    pub fn observe(&mut self, event: Event<Op>) {
        match event {
            Event::Released { item: op, .. } => {
                assert!(op.length >= op.least, "stale or lost: {op:?}");
                assert_eq!(
                    *self.elements.entry((op.space, op.length)).or_insert(op.last),
                    op.last,
                    "forked: {op:?}"
                );
                self.lengths[op.space as usize] = self.lengths[op.space as usize].max(op.length);
                self.released += 1;
            }
            Event::Dropped { .. } => self.dropped += 1,
            _ => {}
        }
    }

    pub fn length(&self, space: u64) -> u64 {
        self.lengths[space as usize]
    }
}

/// Reads a list's length and last element, and checks its queue against them.
fn read(view: &impl View, space: u64) -> Option<(u64, u64)> {
    let length = view.get(Table::Spaces, &key(space, 0)).ok()?.map_or(0, |value| number(&value));
    let last = view.get(Table::History, &key(space, length)).ok()?.map_or(0, |value| number(&value));
    let (start, end, reverse) = (key(space, 0), key(space, u64::MAX), length % 2 == 0);
    let mut queue = Vec::new();
    let scan = Scan { table: Table::Queues, start: &start, end: Some(&end), reverse };
    let mut visit = |key: &[u8], _: &[u8]| {
        queue.push(number(key));
        true
    };
    view.scan(scan, &mut visit).ok()?;
    if reverse {
        queue.reverse();
    }
    assert_eq!(queue, Vec::from_iter(length.saturating_sub(QUEUE_LENGTH) + 1..=length));
    Some((length, last))
}

impl Cluster {
    /// Begins an operation on a node, if it serves the space.
    pub fn begin(&mut self, node: usize, space: u64, writes: bool) -> bool {
        let Some(core) = &mut self.nodes[node].core else { return false };
        let Some(mut leader) = core.leader_of(hash(space)).filter(|it| !it.is_congested()) else {
            return false;
        };
        let Some((mut length, mut last)) = read(&leader, space) else {
            let group = leader.group();
            core.report_corrupt(group);
            return false;
        };
        if writes {
            self.history.written += 1;
            let is_stale = self.claim.is_some_and(|claim| claim.earliest(1) == 0);
            (length, last) = (length + 1, if is_stale { STALE } else { self.history.written });
            self.claim.into_iter().for_each(|claim| leader.assume(claim));
            leader.put(Table::Spaces, &key(space, 0), &key(space, length));
            leader.put(Table::History, &key(space, length), &key(space, last));
            leader.put(Table::Queues, &key(space, length), &[]);
            leader.delete(Table::Queues, &key(space, length.saturating_sub(QUEUE_LENGTH)));
        }
        leader.hold(Op { space, least: self.history.length(space), length, last });
        true
    }

    /// Tries a write on every node, deposed leaders included.
    pub fn offer_write(&mut self, space: u64) {
        (0..self.nodes.len()).for_each(|node| _ = self.begin(node, space, true));
    }

    /// Writes to a space until a write is released.
    pub fn write(&mut self, space: u64) {
        let before = self.history.length(space);
        self.await_that("a write", |cluster| {
            let is_released = cluster.history.length(space) > before;
            if !is_released {
                cluster.offer_write(space);
            }
            is_released
        });
    }

    /// Reads all of a node's lists, as its clients would in time, and reports failures. True if there was one.
    pub fn scrub(&mut self, node: usize) -> bool {
        let engine = self.nodes[node].disk.engine.clone();
        let is_unreadable = |&space: &u64| {
            let (start, end) = (key(space, 0), key(space, u64::MAX));
            engine
                .scan(
                    Scan { table: Table::History, start: &start, end: Some(&end), reverse: false },
                    &mut |_, _| true,
                )
                .is_err()
        };
        let unreadable: Vec<_> = (0..SPACES).filter(is_unreadable).collect();
        for &space in &unreadable {
            if let Some(core) = &mut self.nodes[node].core
                && let Some(group) = core.group_of(hash(space))
            {
                core.report_corrupt(group);
            }
        }
        !unreadable.is_empty()
    }

    pub fn write_everywhere(&mut self) {
        (0..SPACES).for_each(|space| self.write(space));
    }

    /// Waits for the cluster to settle. Then all members must hold all that was released, and nobody else a row.
    pub fn check(&mut self) {
        self.write_everywhere();
        self.await_that("all copies", |cluster| {
            cluster.run(500);
            cluster.is_whole()
        });
        let routes = self.learn_routes();
        for space in 0..SPACES {
            let owners: Vec<_> = routes.iter().filter(|route| route.range.contains(hash(space))).collect();
            assert_eq!(owners.len(), 1, "the shards of space {space}");
            let (members, others): (Vec<_>, Vec<_>) =
                (0..self.nodes.len()).partition(|&node| owners[0].replicas.contains(&id(node)));
            let rows = self.rows(members[0], space);
            assert!(
                members.iter().all(|&node| self.rows(node, space) == rows),
                "copies of space {space} differ"
            );
            assert!(
                others.iter().all(|&node| self.rows(node, space).is_empty()),
                "space {space} is left behind"
            );
            assert!(!rows.values().any(|it| *it == key(space, STALE)), "space {space} has a stale write");
            for (&(_, place), &element) in self.history.elements.range((space, 1)..(space + 1, 0)) {
                let stored = rows.get(&(Table::History, key(space, place)));
                assert_eq!(stored, Some(&key(space, element)), "lost: element {place} of space {space}");
            }
        }
    }

    pub fn rows(&self, node: usize, space: u64) -> BTreeMap<(Table, Bytes), Bytes> {
        let snapshot = self.nodes[node].disk.engine.snapshot();
        let spans = Table::OF_SHARDS.map(|table| (table, key(space, 0))..(table, key(space, u64::MAX)));
        let rows = spans.into_iter().flat_map(|span| snapshot.tables().0.range(span));
        rows.map(|(row, value)| (row.clone(), value.clone())).collect()
    }
}
