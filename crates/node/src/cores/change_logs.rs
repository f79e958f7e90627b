//! What a store's Raft thread does for change feeds: it writes the change log of each shard that it serves.
//!
//! Lanes have no order among them, so this is the first place at which a shard's commits can be numbered.

use std::collections::BTreeMap;

use tidewell_model::change_feed::Terms;
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, MemoryTables, ReadError, Txn, View};
use tidewell_model::{Leadership, Millis, NodeId, ShardId};
use tidewell_replica::{Draft, Packer, Part, Pending};
use tidewell_store::Scribe;

const TENDED_EVERY: Millis = 500;
/// All the change logs on a store may take this part of the cluster's smallest disk.
const SHARE_OF_DISK: u64 = 4;
/// A store is short of room with less than this part of its disk left beyond its reserve, and less than so many bytes.
const SHORT_BELOW: (u64, u64) = (20, 4 << 30);
/// It says so several times a second.
const SHORT_FOR: Millis = 5_000;
/// What each log on it may then take.
const BYTES_WHEN_SHORT: u64 = 1 << 20;

struct Served {
    scribe: Scribe,
    range: HashRange,
}

#[derive(Default)]
pub(super) struct ChangeLogs {
    /// By the map.
    terms: Terms,
    served: BTreeMap<ShardId, Served>,
    /// Until when each store counts as short of room.
    short: BTreeMap<NodeId, Millis>,
    tends_at: Millis,
    /// Both keep their memory.
    pending: Pending,
    packer: Packer,
}

impl ChangeLogs {
    pub fn on_map(&mut self, terms: Terms) {
        (self.terms, self.tends_at) = (self.terms.or_later(terms), 0);
        self.served.values_mut().for_each(|it| it.scribe.hear(terms));
    }

    /// Whether a store with this much room should tell its shards' leaders, so that their logs are gone before it is full.
    pub fn is_short_of_room(&self, room: u64, disk_bytes: u64) -> bool {
        self.terms.keep.is_some() && room <= (disk_bytes / SHORT_BELOW.0).min(SHORT_BELOW.1)
    }

    pub fn on_short_of_room(&mut self, store: NodeId, now: Millis) {
        self.short.insert(store, now + SHORT_FOR);
    }

    pub fn begin(
        &mut self,
        view: &dyn View,
        route: &Route,
        leadership: Leadership,
        now: Millis,
    ) -> Option<ReadError> {
        let (mut scribe, error) = Scribe::open(view, route.range, leadership, now);
        scribe.hear(self.terms);
        self.served.insert(route.shard, Served { scribe, range: route.range });
        self.tends_at = 0;
        error
    }

    pub fn end(&mut self, shard: ShardId) {
        self.served.remove(&shard);
    }

    pub fn bytes(&self, shard: ShardId) -> u64 {
        self.served.get(&shard).map_or(0, |it| it.scribe.bytes())
    }

    /// Makes a row of each annex of a lane's proposal, and ties it to its part.
    pub fn enter(&mut self, shard: ShardId, terms: Terms, parts: Vec<Part>, now: Millis) -> Vec<Part> {
        self.served.get_mut(&shard).into_iter().for_each(|it| it.scribe.hear(terms));
        if parts.iter().all(|part| part.annex.is_empty()) {
            return parts;
        }
        let mut all = Vec::with_capacity(2 * parts.len());
        for mut part in parts {
            let annex = std::mem::take(&mut part.annex);
            all.push(part);
            if !annex.is_empty() {
                all.extend(
                    self.write(shard, |scribe, txn| scribe.append(txn, &annex, now))
                        .into_iter()
                        .map(Part::tied),
                );
            }
        }
        all
    }

    /// The shards whose logs are to be tended now.
    pub fn due(&mut self, now: Millis) -> Vec<ShardId> {
        if now < self.tends_at {
            return Vec::new();
        }
        self.tends_at = now + TENDED_EVERY;
        self.short.retain(|_, until| now < *until);
        self.served.iter().filter(|(_, it)| it.scribe.is_needed()).map(|(&shard, _)| shard).collect()
    }

    /// The parts must be handed in. `disk_bytes` is what the smallest disk has for each copy on this store, or 0 if unknown.
    pub fn tend(&mut self, route: &Route, disk_bytes: u64, now: Millis) -> Vec<Part> {
        let most_bytes = match disk_bytes {
            _ if route.replicas.iter().any(|store| self.short.contains_key(store)) => BYTES_WHEN_SHORT,
            0 => u64::MAX,
            bytes => bytes / SHARE_OF_DISK,
        };
        self.write(route.shard, |scribe, txn| scribe.tend(txn, most_bytes, now))
    }

    fn write(&mut self, group: ShardId, step: impl FnOnce(&mut Scribe, &mut dyn Txn)) -> Vec<Part> {
        let Served { scribe, range } = self.served.get_mut(&group).expect("each session has a scribe");
        // A scribe reads nothing once it is open.
        let applied = &MemoryTables::default();
        step(scribe, &mut Draft { group, range: *range, applied, pending: &mut self.pending });
        let parts = self.pending.seal_and_pack(0, &mut self.packer);
        self.pending.drop_applied(0);
        parts
    }
}
