//! The cluster's map with the version at which each entry last changed, so that any holder can
//! bring an older copy up to date by sending only the difference.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{ClusterMap, NodeInfo};
use tidewell_model::routing::Route;
use tidewell_model::{NodeId, ShardId};

/// Leads every stored entry and the saved map.
const FORMAT: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Node(NodeId),
    Shard(ShardId),
    Control,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Node(NodeInfo),
    Shard(Route),
    Control(Vec<NodeId>),
}

impl Entry {
    pub(crate) fn key(&self) -> Key {
        match self {
            Self::Node(info) => Key::Node(info.id()),
            Self::Shard(route) => Key::Shard(route.shard),
            Self::Control(_) => Key::Control,
        }
    }
}

/// Every entry that changed after version `since`, with the version of that change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delta {
    pub since: u64,
    pub entries: Vec<(u64, Entry)>,
}

#[derive(Debug, thiserror::Error)]
pub enum AtlasError {
    #[error("the cluster map has format {0}, which this version of tidewell does not know")]
    UnknownFormat(u8),
    #[error("the cluster map is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

#[derive(Clone, Debug, Default)]
pub struct Atlas {
    map: Arc<ClusterMap>,
    changed_at: BTreeMap<Key, u64>,
    by_version: BTreeMap<(u64, Key), Entry>,
}

impl Atlas {
    pub fn map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&self.since(0))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, AtlasError> {
        let mut atlas = Self::default();
        atlas.apply(decode(bytes)?);
        Ok(atlas)
    }

    pub(crate) fn version(&self) -> u64 {
        self.map.version
    }

    pub(crate) fn since(&self, since: u64) -> Delta {
        let newer = self.by_version.range((since.saturating_add(1), Key::Node(NodeId(0)))..);
        Delta { since, entries: newer.map(|(&(version, _), entry)| (version, entry.clone())).collect() }
    }

    /// Takes in a delta, unless it would leave a gap. Says whether the map changed.
    pub(crate) fn apply(&mut self, delta: Delta) -> bool {
        let known = self.version();
        if delta.since <= known {
            for (version, entry) in delta.entries.into_iter().filter(|(version, _)| *version > known) {
                self.insert(version, entry);
            }
        }
        self.version() > known
    }

    pub(crate) fn insert(&mut self, version: u64, entry: Entry) {
        let key = entry.key();
        if let Some(earlier) = self.changed_at.insert(key, version) {
            self.by_version.remove(&(earlier, key));
        }
        self.by_version.insert((version, key), entry.clone());
        let map = Arc::make_mut(&mut self.map);
        map.version = map.version.max(version);
        match entry {
            Entry::Node(info) => drop(map.nodes.insert(info.id(), info)),
            Entry::Shard(route) => drop(map.shards.insert(route.shard, route)),
            Entry::Control(members) => map.control = members,
        }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![FORMAT]).expect("the map encodes into memory")
}

pub(crate) fn decode<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Result<T, AtlasError> {
    match postcard::take_from_bytes(bytes)? {
        (FORMAT, rest) => Ok(postcard::from_bytes(rest)?),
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
        assert_eq!(copy.map(), newest.map());
    }

    #[test]
    fn a_delta_that_would_leave_a_gap_is_ignored() {
        let mut copy = Atlas::default();
        assert!(!copy.apply(Delta { since: 4, entries: vec![(5, control(&[1]))] }));
        assert_eq!(copy.version(), 0);
    }
}
