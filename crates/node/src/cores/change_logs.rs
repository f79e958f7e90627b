//! What a store's Raft thread does for change feeds: it writes the change log of each shard that it serves.
//!
//! Lanes have no order among them, so this is the first place at which a shard's commits can be numbered.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::change_feed::{Ask, Terms};
use tidewell_model::cluster::MapChange;
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, MemoryTables, ReadError, Txn, View};
use tidewell_model::version::{SEVENTH, Version};
use tidewell_model::{ApiError, ErrorCode, Leadership, Message, Millis, NodeId, ShardId};
use tidewell_replica::{Draft, Packer, Part, Pending};
use tidewell_store::{Allowance, Scribe, change_log_bytes};

const TENDED_EVERY: Millis = 500;
/// All the change logs on a store may take this part of its disk.
const SHARE_OF_DISK: u64 = 4;
/// Even beyond that, a consumer that keeps up has this long to read a row.
const LEAST_KEPT: Millis = 10_000;
/// A store is short of room with less than this part of its disk left beyond its reserve, and less than so many bytes.
const SHORT_BELOW: (u64, u64) = (20, 4 << 30);
/// What each log on it may then take, and for how long it keeps a row even beyond that.
const WHEN_SHORT: (u64, Millis) = (1 << 20, 1_000);
/// A store tells of its room several times a second, for as long as it lacks some.
const TOLD_FOR: Millis = 5_000;

struct Served {
    scribe: Scribe,
    range: HashRange,
}

#[derive(Default)]
pub(super) struct ChangeLogs {
    /// By the map.
    terms: Terms,
    version: Version,
    served: BTreeMap<ShardId, Served>,
    /// Until when each store counts as short of room.
    short: BTreeMap<NodeId, Millis>,
    /// Until when each store's logs have so many bytes each.
    room: BTreeMap<NodeId, (Millis, u64)>,
    tends_at: Millis,
    /// Both keep their memory.
    pending: Pending,
    packer: Packer,
}

impl ChangeLogs {
    pub fn on_map(&mut self, change: &MapChange) {
        self.version = change.cluster_version.unwrap_or(self.version);
        self.served.values_mut().for_each(|it| it.scribe.raise_version(self.version));
        if let Some(terms) = change.settings.as_deref().map(Terms::of) {
            (self.terms, self.tends_at) = (self.terms.or_later(terms), 0);
            self.served.values_mut().for_each(|it| it.scribe.hear(terms));
        }
    }

    /// A gateway that has yet to hear of the cluster's version may have missed the removal of a change feed too.
    pub fn admit(&self, ask: &Ask) -> Result<(), ApiError> {
        match ask.conditions.is_none() && self.version >= SEVENTH {
            true => Err(ApiError::new(
                ErrorCode::Unavailable,
                "the node has yet to hear of the cluster's upgrade",
            )),
            false => Ok(()),
        }
    }

    /// Whether a store with this much room should tell its shards' leaders, so that their logs are gone before it is full.
    pub fn is_short_of_room(&self, room: u64, disk_bytes: u64) -> bool {
        self.terms.keep.is_some() && room <= (disk_bytes / SHORT_BELOW.0).min(SHORT_BELOW.1)
    }

    pub fn on_short_of_room(&mut self, store: NodeId, now: Millis) {
        self.short.insert(store, now + TOLD_FOR);
    }

    pub fn on_room(&mut self, store: NodeId, bytes: u64, now: Millis) {
        self.room.insert(store, (now + TOLD_FOR, bytes));
    }

    /// What this store is to tell the leaders of its `copies`, so that their logs keep within their part of its disk.
    pub fn weigh<V: View>(
        &self,
        copies: impl Iterator<Item = Route>,
        snapshot: impl FnOnce() -> V,
        disk_bytes: u64,
    ) -> Vec<(NodeId, Message)> {
        if self.terms.keep.is_none() || self.version < SEVENTH || disk_bytes == 0 {
            return Vec::new();
        }
        let view = snapshot();
        let logs = Vec::from_iter(copies.map(|it| (change_log_bytes(&view, it.range.first), it.leader)));
        let most = most_for_each(logs.iter().map(|it| it.0).collect(), disk_bytes / SHARE_OF_DISK);
        let leaders = BTreeSet::from_iter(logs.iter().filter(|it| it.0 > most).filter_map(|it| it.1));
        leaders.into_iter().map(|leader| (leader, Message::ChangeLogRoom(most))).collect()
    }

    /// `heir` is what [`Self::end`] gave for the session that this one continues across a split, if any.
    pub fn begin(
        &mut self,
        view: &dyn View,
        route: &Route,
        (leadership, heir): (Leadership, Leadership),
        now: Millis,
    ) -> Option<ReadError> {
        let (mut scribe, error) = Scribe::open(view, route.range, leadership, now);
        scribe.hear(self.terms);
        scribe.raise_version(self.version);
        scribe.inherit(heir);
        self.served.insert(route.shard, Served { scribe, range: route.range });
        self.tends_at = 0;
        error
    }

    pub fn end(&mut self, shard: ShardId) -> Leadership {
        self.served.remove(&shard).map_or(Leadership::NONE, |it| it.scribe.heir())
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

    /// The shards whose logs are to be tended, if it is time for that.
    pub fn due(&mut self, now: Millis) -> Option<Vec<ShardId>> {
        if now < self.tends_at {
            return None;
        }
        self.tends_at = now + TENDED_EVERY;
        self.short.retain(|_, until| now < *until);
        self.room.retain(|_, (until, _)| now < *until);
        Some(self.served.iter().filter(|(_, it)| it.scribe.is_needed()).map(|(&shard, _)| shard).collect())
    }

    /// The parts must be handed in. `disk_bytes` is what the smallest disk has for each copy on this store, or 0 if unknown.
    pub fn tend(&mut self, route: &Route, disk_bytes: u64, now: Millis) -> Vec<Part> {
        let even_share = if disk_bytes == 0 { u64::MAX } else { disk_bytes / SHARE_OF_DISK };
        let told = route.replicas.iter().filter_map(|store| self.room.get(store)).map(|it| it.1).min();
        let (most_bytes, least_kept) = match told {
            _ if route.replicas.iter().any(|store| self.short.contains_key(store)) => WHEN_SHORT,
            _ if self.version < SEVENTH => (even_share, LEAST_KEPT),
            told => (told.unwrap_or(u64::MAX), LEAST_KEPT),
        };
        self.write(route.shard, |scribe, txn| {
            scribe.tend(txn, Allowance { most_bytes, least_kept, even_share }, now)
        })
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

/// To what the largest of these sizes must be cut, so that all fit into `room`.
fn most_for_each(mut sizes: Vec<u64>, mut room: u64) -> u64 {
    sizes.sort_unstable();
    for (size, left) in sizes.iter().zip((1..=sizes.len() as u64).rev()) {
        if *size > room / left {
            return room / left;
        }
        room -= size;
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewell_model::change_feed::{ChangeFeed, Track};
    use tidewell_model::settings::Settings;

    use super::*;

    const DISK_BYTES: u64 = 400 << 20;
    const STORE: NodeId = NodeId(1);

    fn route(shard: ShardId) -> Route {
        let range = HashRange { first: shard << 8, last: shard << 8 | 255 };
        Route { shard, range, generation: 1, replicas: vec![STORE], term: 1, leader: Some(STORE) }
    }

    fn logs() -> ChangeLogs {
        let (mut logs, mut settings) = (ChangeLogs::default(), Settings::default());
        settings.set("all", Some(&ChangeFeed { id: 1, prefix: "".into(), keep: 86_400_000 }));
        let settings = Some(Arc::new(settings.at_revision(1)));
        logs.on_map(&MapChange { settings, cluster_version: Some(SEVENTH), ..MapChange::default() });
        logs.begin(&MemoryTables::default(), &route(1), (Leadership::FILLER, Leadership::NONE), 0);
        logs
    }

    /// One log of a store's 25 gets 1 MiB in each of these seconds. Gives how many it has then.
    fn write_during(logs: &mut ChangeLogs, disk: &mut MemoryTables, seconds: std::ops::Range<Millis>) -> u64 {
        for now in seconds.map(|it| it * 1_000) {
            logs.due(now);
            for (leader, message) in logs.weigh((1..=25).map(route), || disk.clone(), DISK_BYTES) {
                let (STORE, Message::ChangeLogRoom(bytes)) = (leader, message) else { unreachable!() };
                logs.on_room(STORE, bytes, now);
            }
            logs.tend(&route(1), DISK_BYTES / 25, now);
            logs.served.get_mut(&1).unwrap().scribe.append(disk, &[0; 1 << 20], now);
        }
        logs.bytes(1) >> 20
    }

    #[test]
    fn one_busy_log_may_take_a_quarter_of_the_disk_and_gives_way_at_once_when_that_is_nearly_full() {
        let (logs, disk) = (&mut logs(), &mut MemoryTables::default());
        assert_eq!(write_during(logs, disk, 0..95), 95);
        assert!((80..=101).contains(&write_during(logs, disk, 95..150)));
        logs.on_short_of_room(STORE, 150_000);
        assert!(write_during(logs, disk, 150..151) <= 3);
    }

    #[test]
    fn the_largest_logs_are_cut_first() {
        assert_eq!(
            [200, 160, 100, 30].map(|room| most_for_each(vec![90, 10, 60], room)),
            [u64::MAX, u64::MAX, 45, 10]
        );
    }

    #[test]
    fn a_gateway_that_has_slept_through_the_upgrade_is_refused() {
        let track = Track::unread(HashRange::ALL, None, false);
        let ask = Ask { prefix: "".into(), track, weight: 1, is_hasty: false, conditions: None };
        assert!(logs().admit(&ask).is_err() && ChangeLogs::default().admit(&ask).is_ok());
    }
}
