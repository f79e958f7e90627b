//! The memory that a node's watches of queries take, and whose result goes when it is short.
//!
//! A result that waits for a slow client can be asked for again, so it never costs a watch its place.

use std::collections::BTreeMap;

use tidewell_model::subscription::WatchId;
use tidewell_model::{HashMap, Name};

use crate::bounds::Bounds;

/// What one watch takes.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub bytes: usize,
    pub result: Option<HeldResult>,
}

/// It is counted once, from its first holder to its last.
#[derive(Clone, Copy)]
pub struct HeldResult {
    pub number: u64,
    pub bytes: usize,
    /// The hub's number when the watch began to hold a result.
    pub since: u64,
}

/// In quarters of the bounds. Results always find room, since watches alone never take more than four.
#[derive(Clone, Copy)]
pub enum Need {
    Watch = 4,
    Result = 5,
}

#[derive(Default)]
struct Share {
    bytes: usize,
    unsent: BTreeMap<u64, WatchId>,
    /// How many watches hold each result.
    holders: HashMap<u64, usize>,
}

#[derive(Default)]
pub struct QueryMemory {
    pub bytes: usize,
    shares: HashMap<Name, Share>,
    bounds: Bounds,
}

impl QueryMemory {
    pub fn within(bounds: Bounds) -> Self {
        Self { bounds, ..Self::default() }
    }

    pub fn replace(&mut self, space: &Name, watch: WatchId, before: Usage, after: Usage) {
        let share = self.shares.entry(space.clone()).or_default();
        let (mut freed, mut taken) = (before.bytes, after.bytes);
        if let Some(result) = before.result {
            share.unsent.remove(&result.since);
            match share.holders.remove(&result.number).expect("a held result is counted") {
                1 => freed += result.bytes,
                holders => _ = share.holders.insert(result.number, holders - 1),
            }
        }
        if let Some(result) = after.result {
            share.unsent.insert(result.since, watch);
            let holders = share.holders.entry(result.number).or_default();
            taken += if *holders == 0 { result.bytes } else { 0 };
            *holders += 1;
        }
        self.bytes = self.bytes + taken - freed;
        self.bounds.note(self.bytes);
        share.bytes = share.bytes + taken - freed;
        if share.bytes == 0 {
            self.shares.remove(space);
        }
    }

    fn full_share(&self, space: &Name, need: Need) -> Option<&Share> {
        self.shares.get(space).filter(|share| share.bytes >= self.bounds.of_space() / 4 * need as usize)
    }

    pub fn has_room(&self, space: &Name, need: Need) -> bool {
        self.bytes < self.bounds.of_all() / 4 * need as usize && self.full_share(space, need).is_none()
    }

    /// The watch that has held a result the longest: in the space if that is full, and otherwise in the largest.
    pub fn slowest(&self, space: &Name, need: Need) -> Option<WatchId> {
        let largest = || self.shares.values().filter(|it| !it.unsent.is_empty()).max_by_key(|it| it.bytes);
        self.full_share(space, need).or_else(largest)?.unsent.values().next().copied()
    }
}
