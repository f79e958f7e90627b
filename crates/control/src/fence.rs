//! The record that the cluster has gone on without a store's copies.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{CONTROL_GROUP, ClusterId, NodeInfo};
use tidewell_model::storage::HashRange;
use tidewell_model::{NodeId, ShardId, SpaceHash, UnixMs};

/// What a group governs. Shards split, so their ids would not do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ground {
    /// The map, of which every store that has been a member holds a copy.
    Control,
    /// The first and the last.
    Hashes(SpaceHash, SpaceHash),
    /// No copy is here. Such a fence stops nobody, and only records that its store was named as lost.
    Nowhere,
}

impl Ground {
    pub fn of(group: ShardId, range: HashRange) -> Self {
        if group == CONTROL_GROUP { Self::Control } else { Self::Hashes(range.first, range.last) }
    }

    fn overlaps(self, other: Self) -> bool {
        match (self, other) {
            (Self::Hashes(first, last), Self::Hashes(from, to)) => first <= to && from <= last,
            _ => self == other,
        }
    }
}

/// A store that holds a copy on this ground when it first hears of the fence has it from another history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    pub cluster: ClusterId,
    pub store: NodeInfo,
    /// Random, since a store may be lost, start empty, and be lost again.
    pub stamp: u64,
    #[serde(default = "whole_store")]
    pub ground: Vec<Ground>,
    /// `None` in one of 0.2.0 or 0.3.0.
    #[serde(default)]
    pub origin: Option<Origin>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Origin {
    /// By the heir's clock. It only decides which of two heirs that have fenced each other stops.
    pub at: UnixMs,
    pub heir: NodeId,
}

/// The later is the greater.
impl Ord for Fence {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.origin, self.stamp, &self.store.name).cmp(&(other.origin, other.stamp, &other.store.name))
    }
}

impl PartialOrd for Fence {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Fence {
    pub fn covers_any(&self, held: &[Ground]) -> bool {
        self.ground.iter().any(|taken| held.iter().any(|&held| taken.overlaps(held)))
    }
}

/// The ground of a fence of 0.2.0 or 0.3.0, which named none.
pub(crate) fn whole_store() -> Vec<Ground> {
    vec![Ground::Control, Ground::Hashes(0, SpaceHash::MAX)]
}

/// Each heir fences each named store, and all those pairs would outgrow a handshake. So for each set of stores that
/// were named together, this has the fences around the first, and the stores.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed(Vec<(Vec<Fence>, Vec<NodeInfo>)>);

impl Packed {
    pub fn of(fences: &BTreeSet<Fence>) -> Self {
        let (fences, mut sets) = (Vec::from_iter(fences), BTreeMap::new());
        let are_alike = |one: &&Fence, other: &&Fence| {
            let Fence { cluster, store: _, stamp, ground, origin } = one;
            (cluster, stamp, ground, origin) == (&other.cluster, &other.stamp, &other.ground, &other.origin)
        };
        for alike in fences.chunk_by(are_alike) {
            let names = Vec::from_iter(alike.iter().map(|it| (&it.store.name, &it.store.address)));
            let new = || (Vec::new(), alike.iter().map(|it| it.store.clone()).collect());
            sets.entry(names).or_insert_with(new).0.push(alike[0].clone());
        }
        Self(sets.into_values().collect())
    }

    pub fn unpack(&self) -> BTreeSet<Fence> {
        let pairs = self.0.iter().flat_map(|(fences, stores)| fences.iter().map(move |it| (it, stores)));
        let around = |fence: &Fence, store: &NodeInfo| Fence { store: store.clone(), ..fence.clone() };
        pairs.flat_map(|(fence, stores)| stores.iter().map(move |store| around(fence, store))).collect()
    }
}

/// The fences in a label's JSON. Releases up to 0.3.0 listed each pair.
pub(crate) mod in_label {
    use serde::{Deserializer, Serializer};

    use super::{BTreeSet, Deserialize, Fence, Packed, Serialize};

    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Packed(Packed),
        Pairs(BTreeSet<Fence>),
    }

    pub fn serialize<S: Serializer>(fences: &BTreeSet<Fence>, label: S) -> Result<S::Ok, S::Error> {
        Packed::of(fences).serialize(label)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(label: D) -> Result<BTreeSet<Fence>, D::Error> {
        Ok(match Stored::deserialize(label)? {
            Stored::Packed(fences) => fences.unpack(),
            Stored::Pairs(fences) => fences,
        })
    }
}
