//! The cluster's map with the version at which each entry last changed, so that any holder can
//! bring an older copy up to date by sending only the difference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{CONTROL_GROUP, ClusterId, MapChange, NodeInfo};
use tidewell_model::era::Era;
use tidewell_model::routing::Route;
use tidewell_model::settings::Settings;
use tidewell_model::version::{FIRST, Version};
use tidewell_model::wire::whole;
use tidewell_model::{NodeId, ShardId, Tenant};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::fence::{Fence, Packed, whole_store};
use crate::planner::TeamId;

/// The control group has yet to publish anything.
pub(crate) const GENESIS_VERSION: u64 = 1;
/// Leads every stored entry, and the saved maps of releases up to 0.3.0.
const FORMAT: u8 = 1;
/// Leads the saved map.
const FILE_FORMAT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Node(NodeId),
    Shard(ShardId),
    Control,
    ControlGeneration,
    Cluster,
    Era,
    Absence(NodeId),
    Fence(NodeId),
    ClusterVersion,
    Team(NodeId),
    Disk(NodeId),
    Settings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Node {
        info: NodeInfo,
        draining: bool,
    },
    Shard(Route),
    Control(Vec<NodeId>),
    /// Stays for good, so that the node cannot come back with copies that the cluster has forgotten.
    Retired(NodeId),
    /// Always stored together with `Control`.
    ControlGeneration(u64),
    Cluster(ClusterId),
    /// The control group's, when it last took in what every store knew.
    Era(Era),
    /// A store's latest.
    Absence(NodeId, Absence),
    /// The latest around a store that a roll call did without.
    Fence(Fence),
    /// Absent while it is the first.
    ClusterVersion(Version),
    /// From version 6. A store's.
    Team(NodeId, TeamId),
    /// From version 6. The size of a store's.
    Disk(NodeId, u64),
    /// From version 6.
    Settings(Arc<Settings>),
}

/// A time in which a store was down and had no vote, so that no roll call need wait for it. The later is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Absence {
    /// The map's version when it began.
    pub since: u64,
    pub is_over: bool,
}

impl Entry {
    pub(crate) fn key(&self) -> Key {
        match self {
            Self::Node { info, .. } => Key::Node(info.id()),
            Self::Retired(node) => Key::Node(*node),
            Self::Shard(route) => Key::Shard(route.shard),
            Self::Control(_) => Key::Control,
            Self::ControlGeneration(_) => Key::ControlGeneration,
            Self::Cluster(_) => Key::Cluster,
            Self::Era(_) => Key::Era,
            Self::Absence(node, _) => Key::Absence(*node),
            Self::Fence(fence) => Key::Fence(fence.store.id()),
            Self::ClusterVersion(_) => Key::ClusterVersion,
            Self::Team(store, _) => Key::Team(*store),
            Self::Disk(store, _) => Key::Disk(*store),
            Self::Settings(_) => Key::Settings,
        }
    }

    /// What a first map says of the cluster's version.
    pub(crate) fn founded_at(version: Option<Version>) -> Option<Self> {
        version.filter(|&version| version != FIRST).map(Self::ClusterVersion)
    }

    fn as_node(&self) -> Option<(&NodeInfo, bool)> {
        if let Self::Node { info, draining } = self { Some((info, *draining)) } else { None }
    }

    fn as_route(&self) -> Option<&Route> {
        if let Self::Shard(route) = self { Some(route) } else { None }
    }
}

/// Every entry that changed after version `since`, with the version of that change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delta {
    pub since: u64,
    pub entries: Vec<(u64, Entry)>,
}

impl Delta {
    pub fn fences(&self) -> BTreeSet<Fence> {
        let fence =
            |(_, entry): &(u64, Entry)| if let Entry::Fence(it) = entry { Some(it.clone()) } else { None };
        self.entries.iter().filter_map(fence).collect()
    }

    pub fn stores(&self) -> impl Iterator<Item = &NodeInfo> {
        self.entries
            .iter()
            .filter_map(|(_, entry)| Some(entry.as_node()?.0))
            .filter(|info| info.role.stores())
    }

    pub fn version(&self) -> u64 {
        self.entries.iter().map(|(version, _)| *version).max().unwrap_or(0)
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.entries
            .iter()
            .find_map(|(_, entry)| if let Entry::Cluster(id) = entry { Some(*id) } else { None })
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AtlasError {
    #[error("the cluster map has format {0}, which this version of tidewell does not know")]
    UnknownFormat(u8),
    #[error("the cluster map is damaged: {0}")]
    Damaged(#[from] postcard::Error),
    #[error("the cluster map fails its checksum")]
    WrongChecksum,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Atlas {
    version: u64,
    entries: BTreeMap<Key, (u64, Entry)>,
    by_version: BTreeSet<(u64, Key)>,
    node_count: usize,
    /// Of all entries. A restore gives versions out again, so two maps of one version may differ.
    digest: u64,
    /// Saved with the map but under no version, since they spread without the control group.
    pub(crate) fences: BTreeSet<Fence>,
    /// Its holder has met the fence around itself.
    pub(crate) is_fenced: bool,
    /// Its holder started empty, and no controller has admitted it since.
    pub(crate) is_newcomer: bool,
}

pub(crate) fn first_tenant(route: &Route) -> Tenant {
    Era::of(route.generation).first_tenant()
}

impl Atlas {
    /// With a checksum: a wrong version or generation would outrank every true one, and spread to other nodes.
    pub fn to_bytes(&self) -> Vec<u8> {
        let saved = (FILE_FORMAT, self.since(0), Packed::of(&self.fences), self.is_fenced, self.is_newcomer);
        let mut bytes = postcard::to_stdvec(&saved).expect("the map encodes into memory");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, AtlasError> {
        let checked = bytes.split_last_chunk().filter(|(map, sum)| xxh3_64(map).to_le_bytes() == **sum);
        let (bytes, _) = checked.ok_or(AtlasError::WrongChecksum)?;
        let (delta, fences, is_fenced, is_newcomer): (_, Packed, _, _) = match bytes {
            [FILE_FORMAT, rest @ ..] => whole(rest)?,
            _ => decode_earlier_file(bytes)?,
        };
        let mut atlas = Self { fences: fences.unpack(), is_fenced, is_newcomer, ..Self::default() };
        atlas.apply(delta);
        Ok(atlas)
    }

    /// 0 for a node that has no map yet.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// `None` for a cluster that has yet to get an id.
    pub fn cluster(&self) -> Option<ClusterId> {
        if let Some(Entry::Cluster(id)) = self.get(Key::Cluster) { Some(*id) } else { None }
    }

    /// That of messages and rows, and not of the map.
    pub fn cluster_version(&self) -> Version {
        if let Some(Entry::ClusterVersion(version)) = self.get(Key::ClusterVersion) {
            *version
        } else {
            FIRST
        }
    }

    pub(crate) fn settings(&self) -> Arc<Settings> {
        if let Some(Entry::Settings(settings)) = self.get(Key::Settings) {
            settings.clone()
        } else {
            Arc::default()
        }
    }

    pub(crate) fn era(&self) -> Option<Era> {
        if let Some(Entry::Era(era)) = self.get(Key::Era) { Some(*era) } else { None }
    }

    pub(crate) fn team(&self, store: NodeId) -> Option<TeamId> {
        if let Some(Entry::Team(_, team)) = self.get(Key::Team(store)) { Some(*team) } else { None }
    }

    pub(crate) fn disk_bytes(&self, store: NodeId) -> Option<u64> {
        if let Some(Entry::Disk(_, bytes)) = self.get(Key::Disk(store)) { Some(*bytes) } else { None }
    }

    fn absence(&self, store: NodeId) -> Option<Absence> {
        if let Some(Entry::Absence(_, absence)) = self.get(Key::Absence(store)) {
            Some(*absence)
        } else {
            None
        }
    }

    /// One that has not ended.
    pub(crate) fn open_absence(&self, store: NodeId) -> Option<Absence> {
        self.absence(store).filter(|absence| !absence.is_over)
    }

    /// Whether the news is of a history in which the store did not return when this map says that it did.
    pub(crate) fn is_contradicted(&self, store: NodeId, news: &Delta) -> bool {
        let mut unknown = news.entries.iter().filter(|(version, _)| *version > self.version);
        unknown.any(|(_, it)| matches!(it, Entry::Absence(node, new) if *node == store && Some(*new) <= self.absence(store)))
    }

    /// Those that were ever named as lost.
    pub fn fenced_stores(&self) -> impl Iterator<Item = NodeId> {
        self.fences.iter().map(|fence| fence.store.id())
    }

    pub(crate) fn stores(&self) -> impl Iterator<Item = NodeId> {
        self.nodes().filter(|(info, _)| info.role.stores()).map(|(info, _)| info.id())
    }

    pub fn node(&self, node: NodeId) -> Option<&NodeInfo> {
        self.get(Key::Node(node))?.as_node().map(|(info, _)| info)
    }

    /// Each with whether it is draining.
    pub fn nodes(&self) -> impl Iterator<Item = (&NodeInfo, bool)> + Clone {
        self.nodes_from(NodeId(0))
    }

    pub(crate) fn nodes_from(&self, first: NodeId) -> impl Iterator<Item = (&NodeInfo, bool)> + Clone {
        self.entries.range(Key::Node(first)..Key::Shard(0)).filter_map(|(_, (_, entry))| entry.as_node())
    }

    pub(crate) fn node_ids(&self) -> impl Iterator<Item = NodeId> {
        self.entries
            .iter()
            .map_while(|(key, (_, entry))| match key {
                Key::Node(node) => Some(entry.as_node().map(|_| *node)),
                _ => None,
            })
            .flatten()
    }

    pub(crate) fn node_count(&self) -> usize {
        self.node_count
    }

    pub(crate) fn is_draining(&self, node: NodeId) -> bool {
        matches!(self.get(Key::Node(node)), Some(Entry::Node { draining: true, .. }))
    }

    /// The version at which the node's entry was last changed.
    pub(crate) fn version_of_node(&self, node: NodeId) -> Option<u64> {
        self.entries.get(&Key::Node(node)).map(|&(version, _)| version)
    }

    pub(crate) fn is_retired(&self, node: NodeId) -> bool {
        matches!(self.get(Key::Node(node)), Some(Entry::Retired(_)))
    }

    pub(crate) fn route(&self, shard: ShardId) -> Option<&Route> {
        self.get(Key::Shard(shard))?.as_route()
    }

    pub fn routes(&self) -> impl Iterator<Item = &Route> {
        self.entries.range(Key::Shard(0)..).filter_map(|(_, (_, entry))| entry.as_route())
    }

    /// Tells whether a copy is from before its shard was given up. Its rows are then of former tenants.
    pub(crate) fn forsakes(&self) -> impl Fn(&Route) -> bool {
        let given_up = Vec::from_iter(self.routes().filter(|route| first_tenant(route) > 0));
        // The map may never have heard of a split, and so lack the copy's id.
        move |copy| {
            let replaces =
                |it: &&Route| it.range.contains(copy.range.first) && first_tenant(it) > first_tenant(copy);
            copy.shard != CONTROL_GROUP && given_up.iter().any(replaces)
        }
    }

    /// The control group's members.
    pub fn control(&self) -> &[NodeId] {
        match self.get(Key::Control) {
            Some(Entry::Control(members)) => members,
            _ => &[],
        }
    }

    pub(crate) fn control_generation(&self) -> u64 {
        match self.get(Key::ControlGeneration) {
            Some(Entry::ControlGeneration(generation)) => *generation,
            _ => 0,
        }
    }

    pub(crate) fn generation(&self, group: ShardId) -> u64 {
        match group {
            CONTROL_GROUP => self.control_generation(),
            _ => self.route(group).map_or(0, |route| route.generation),
        }
    }

    /// The members of any group, the control group included.
    pub(crate) fn members(&self, group: ShardId) -> &[NodeId] {
        match group {
            CONTROL_GROUP => self.control(),
            _ => self.route(group).map_or(&[], |route| &route.replicas),
        }
    }

    /// The places where the routes do not meet: a split has been heard of from one side only.
    pub(crate) fn seams(&self) -> usize {
        let mut ranges: Vec<_> = self.routes().map(|route| (route.range.first, route.range.last)).collect();
        ranges.sort_unstable();
        let next_firsts = ranges.iter().skip(1).map(|&(first, _)| first).chain([0]);
        ranges.iter().zip(next_firsts).filter(|((_, last), next)| last.wrapping_add(1) != *next).count()
    }

    fn get(&self, key: Key) -> Option<&Entry> {
        self.entries.get(&key).map(|(_, entry)| entry)
    }

    fn newer_than(&self, version: u64) -> impl Iterator<Item = &(u64, Entry)> {
        let newer = self.by_version.range((version.saturating_add(1), Key::Node(NodeId(0)))..);
        newer.map(|(_, key)| &self.entries[key])
    }

    pub(crate) fn since(&self, since: u64) -> Delta {
        Delta { since, entries: self.newer_than(since).cloned().collect() }
    }

    pub(crate) fn news_for(&self, version: u64) -> Option<Delta> {
        (version < self.version).then(|| self.since(version))
    }

    pub(crate) fn digest(&self) -> u64 {
        self.digest
    }

    /// The whole map, if the sender's is from another history.
    pub(crate) fn answer_to(&self, version: u64, digest: Option<u64>) -> Option<Delta> {
        let differs = version == self.version && digest.is_some_and(|digest| digest != self.digest);
        self.news_for(if differs { 0 } else { version })
    }

    pub(crate) fn change_since(&self, version: u64) -> MapChange {
        let is_genesis = self.version == GENESIS_VERSION && self.cluster().is_some();
        let named_as_lost = Some(BTreeSet::from_iter(self.fenced_stores()).into_iter().collect());
        let mut change = MapChange { is_genesis, named_as_lost, ..MapChange::default() };
        change.replaces_routes = version == 0;
        change.cluster_version = (version == 0).then_some(FIRST);
        change.settings = (version == 0).then(Arc::default);
        if self.newer_than(version).any(|(_, it)| matches!(it, Entry::Disk(..) | Entry::Retired(_))) {
            change.smallest_disk = self.stores().filter_map(|store| self.disk_bytes(store)).min();
        }
        for (_, entry) in self.newer_than(version) {
            match entry.clone() {
                Entry::Node { info, .. } => change.nodes.push(info),
                Entry::Retired(node) => change.retired.push(node),
                Entry::Shard(route) => change.routes.push(route),
                Entry::Control(members) => change.control = Some(members),
                Entry::ControlGeneration(generation) => change.control_generation = generation,
                Entry::ClusterVersion(version) => change.cluster_version = Some(version),
                Entry::Settings(settings) => change.settings = Some(settings),
                Entry::Cluster(_)
                | Entry::Era(_)
                | Entry::Absence(..)
                | Entry::Fence(_)
                | Entry::Team(..)
                | Entry::Disk(..) => {}
            }
        }
        change
    }

    /// Takes in a delta, unless it would leave a gap. Says whether the map changed.
    pub(crate) fn apply(&mut self, delta: Delta) -> bool {
        let known = self.version;
        if delta.since <= known {
            for (version, entry) in delta.entries.into_iter().filter(|(version, _)| *version > known) {
                self.insert(version, entry);
            }
        }
        self.version > known
    }

    /// Takes a whole map in place of this one. Says whether that changed anything.
    pub(crate) fn replace(&mut self, whole: Delta) -> bool {
        let mut new = Self { fences: self.fences.clone(), is_fenced: self.is_fenced, ..Self::default() };
        new.apply(whole);
        std::mem::replace(self, new).digest != self.digest
    }

    pub(crate) fn insert(&mut self, version: u64, entry: Entry) {
        let hash = |version, entry: &Entry| xxh3_64_with_seed(&encode(entry), version);
        let key = entry.key();
        self.digest ^= hash(version, &entry);
        self.node_count += usize::from(entry.as_node().is_some());
        if let Some((earlier, replaced)) = self.entries.insert(key, (version, entry)) {
            self.digest ^= hash(earlier, &replaced);
            self.by_version.remove(&(earlier, key));
            self.node_count -= usize::from(replaced.as_node().is_some());
        }
        self.by_version.insert((version, key));
        self.version = self.version.max(version);
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("the map encodes into memory")
}

pub(crate) fn decode<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Result<T, AtlasError> {
    let (value, rest) = decode_first(bytes)?;
    Ok(whole::<()>(rest).map(|()| value)?)
}

fn decode_earlier_file(bytes: &[u8]) -> Result<(Delta, Packed, bool, bool), AtlasError> {
    let (delta, rest) = decode_first(bytes)?;
    // A map that was saved before there were fences ends here.
    let (fences, is_fenced): (Vec<_>, _) =
        if rest.is_empty() { Default::default() } else { postcard::from_bytes(rest)? };
    let upgrade =
        |(cluster, store, stamp)| Fence { cluster, store, stamp, ground: whole_store(), origin: None };
    Ok((delta, Packed::of(&fences.into_iter().map(upgrade).collect()), is_fenced, false))
}

fn decode_first<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Result<(T, &[u8]), AtlasError> {
    match postcard::take_from_bytes(bytes)? {
        (FORMAT, rest) => Ok(postcard::take_from_bytes(rest)?),
        (format, _) => Err(AtlasError::UnknownFormat(format)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn control(members: &[u64]) -> Entry {
        Entry::Control(members.iter().copied().map(NodeId).collect())
    }

    #[test]
    fn a_delta_brings_an_older_copy_up_to_date_and_never_takes_it_back() {
        let mut newest = Atlas::default();
        newest.insert(1, control(&[1]));
        let mut copy = Atlas::from_bytes(&newest.to_bytes()).unwrap();
        let late = newest.since(0);
        newest.insert(2, control(&[1, 2]));

        assert!(copy.apply(newest.since(1)));
        assert!(!copy.apply(late));
        assert_eq!(copy, newest);
    }

    #[test]
    fn a_change_tells_of_the_smallest_disk_among_the_stores_that_have_not_retired() {
        let mut atlas = Atlas::default();
        let mut add = |entry| {
            let before = atlas.version();
            atlas.insert(before + 1, entry);
            atlas.change_since(before).smallest_disk
        };
        let [one, other] = ["one", "other"].map(|name| {
            let (name, role) =
                (tidewell_model::Name::new(name).unwrap(), tidewell_model::cluster::Role::Store);
            let (machine, zone, address, url) = Default::default();
            let info = NodeInfo { name, role, machine, zone, address, url };
            assert_eq!(add(Entry::Node { info: info.clone(), draining: false }), None);
            info.id()
        });
        let entries =
            [Entry::Disk(one, 50), Entry::Disk(other, 20), Entry::Disk(other, 70), Entry::Retired(one)];
        assert_eq!(entries.map(add), [50, 20, 50, 70].map(Some));
    }

    #[test]
    fn a_saved_map_with_a_flipped_bit_or_a_missing_end_is_refused() {
        let mut atlas = Atlas::default();
        atlas.insert(1, control(&[1, 2, 3]));
        let saved = atlas.to_bytes();
        for bit in 0..8 * saved.len() {
            let mut damaged = saved.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(Atlas::from_bytes(&damaged).is_err(), "bit {bit}");
            assert!(Atlas::from_bytes(&saved[..bit / 8]).is_err());
        }
    }

    #[test]
    fn a_delta_that_would_leave_a_gap_is_ignored() {
        let mut copy = Atlas::default();
        assert!(!copy.apply(Delta { since: 4, entries: vec![(5, control(&[1]))] }));
        assert_eq!(copy.version(), 0);
    }
}
