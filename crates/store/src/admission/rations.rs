//! How much a lane may write to the stores that have little free disk. See `journal/every-byte-takes-room.md`.
//!
//! A row that only moves is written anew, and the old one keeps its disk until a compaction. So all that is written is
//! taken from a ration, which each such store renews from the disk that is free by then.

use std::collections::BTreeMap;

use tidewell_model::message::Room;
use tidewell_model::wire::LaneId;
use tidewell_model::{Millis, NodeId};
use xxhash_rust::xxh3::xxh3_64;

/// A byte takes disk in the log, in its new file, and while that is compacted.
const DISK_PER_BYTE: u64 = 3;
/// A store has yet to see the last ration's writes when it gives the next.
const RATIONS_IN_SPARE: u64 = 2;
/// A store that is silent for this long has room again, or is away.
const LASTS: Millis = 3_000;
/// By how much edits that store next to nothing may overdraw. They are what frees room.
const LEEWAY: i64 = 256 << 10;

/// What is left for the shards with copies on some stores.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    /// What it was at first.
    pub whole: u64,
    pub left: i64,
    /// One edit may be this large, if that is more than is left. Lanes take turns at that.
    largest: u64,
    pub may_grow: bool,
    pub takes_arrivals: bool,
}

impl Ration {
    /// Without a store's figures, nothing says that a nearly full one could take arrivals.
    const AMPLE: Self =
        Self { whole: u64::MAX, left: i64::MAX, largest: 0, may_grow: true, takes_arrivals: false };

    pub fn is_overdrawn(self) -> bool {
        self.left <= -LEEWAY
    }

    /// For an edit of so many bytes. With `stores_little`, they are mostly the keys of deletions.
    pub fn covers(self, bytes: usize, stores_little: bool) -> bool {
        bytes as i64 <= self.left || !self.is_overdrawn() && (stores_little || bytes as u64 <= self.largest)
    }

    /// What background work may write now. It leaves half for the work that it leads to.
    pub fn for_chores(self) -> Option<usize> {
        (self.left > 0 && self.left as u64 >= self.whole / 2).then_some(self.left as usize / 4)
    }
}

#[derive(Debug)]
struct Grant {
    room: Room,
    at: Millis,
    whole: u64,
    /// By how much the last was overdrawn. The store may not have seen that yet.
    debt: u64,
    spent: u64,
}

#[derive(Debug, Default)]
pub struct Rations {
    grants: BTreeMap<NodeId, Grant>,
    /// Which lane of which node this is, and how many its node has.
    lane: (u64, u64),
}

impl Rations {
    pub fn renew(&mut self, store: NodeId, room: Room, (node, lane): (NodeId, LaneId), now: Millis) {
        self.lane = (node.0.wrapping_add(lane.index as u64), lane.count as u64);
        let whole = room.spare / (DISK_PER_BYTE * RATIONS_IN_SPARE * self.writers(room));
        self.grants.retain(|_, grant| now < grant.at + LASTS);
        let debt = self.grants.get(&store).map_or(0, |last| last.spent.saturating_sub(last.whole));
        self.grants.insert(store, Grant { room, at: now, whole, debt, spent: 0 });
    }

    /// Its process has ended.
    pub fn forget(&mut self, store: NodeId) {
        self.grants.remove(&store);
    }

    fn writers(&self, room: Room) -> u64 {
        u64::from(room.leaders.max(1)) * self.lane.1
    }

    pub fn of(&self, stores: &[NodeId], now: Millis) -> Ration {
        if self.grants.is_empty() {
            return Ration::AMPLE;
        }
        let grants =
            stores.iter().filter_map(|store| self.grants.get(store)).filter(|it| now < it.at + LASTS);
        let rations = grants.map(|&Grant { room, whole, debt, spent, .. }| {
            // The same lot for all stores, or an edit would have to wait until their turns coincide.
            let lot = xxh3_64([self.lane.0, now / Room::EVERY].map(u64::to_le_bytes).as_flattened());
            let most = if lot <= u64::MAX / self.writers(room) { room.spare / DISK_PER_BYTE } else { 0 };
            let (left, largest) = (whole as i64 - (debt + spent) as i64, most.saturating_sub(debt + spent));
            Ration { whole, left, largest, may_grow: room.may_grow, takes_arrivals: room.takes_arrivals }
        });
        let least = |a: Ration, b: Ration| Ration {
            whole: a.whole.min(b.whole),
            left: a.left.min(b.left),
            largest: a.largest.min(b.largest),
            may_grow: a.may_grow && b.may_grow,
            takes_arrivals: a.takes_arrivals && b.takes_arrivals,
        };
        rations.reduce(least).unwrap_or(Ration::AMPLE)
    }

    pub fn charge(&mut self, stores: &[NodeId], bytes: usize) {
        for store in stores {
            self.grants.get_mut(store).into_iter().for_each(|grant| grant.spent += bytes as u64);
        }
    }
}
