//! The record that the cluster has gone on without a store's copies.

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{CONTROL_GROUP, ClusterId, NodeInfo};
use tidewell_model::storage::HashRange;
use tidewell_model::{ShardId, SpaceHash};

/// What a group governs. Shards split, so their ids would not do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Ground {
    /// The map, of which every store that has been a member holds a copy.
    Control,
    /// The first and the last.
    Hashes(SpaceHash, SpaceHash),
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
