//! Finding the leader of a space's shard, from the cached map and from redirects.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::storage::HashRange;
use crate::{NodeId, ShardId, SpaceHash};

/// Where a shard was when someone last looked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub shard: ShardId,
    pub range: HashRange,
    /// Rises with each split and each change of members. Both halves of a split exceed the whole's.
    pub generation: u64,
    pub replicas: Vec<NodeId>,
    /// The Raft term that `leader` was seen in.
    pub term: u64,
    pub leader: Option<NodeId>,
}

#[derive(Debug)]
struct Known {
    route: Route,
    /// Where requests go: the leader, or the next copy to ask for it.
    target: NodeId,
    /// The last term whose leader was heard of. Copies may disagree for long on whether it still leads.
    led_in: Option<u64>,
}

#[derive(Debug, Default)]
pub struct Router {
    by_first_hash: BTreeMap<SpaceHash, Known>,
}

impl Router {
    /// The node to ask about a hash. Where a split has left a gap, the shard before it knows more.
    pub fn target(&self, hash: SpaceHash) -> Option<NodeId> {
        self.by_first_hash.range(..=hash).next_back().map(|(_, known)| known.target)
    }

    /// The target, unless it is only a guess.
    pub fn leader(&self, hash: SpaceHash) -> Option<NodeId> {
        let (_, Known { route, target, .. }) = self.by_first_hash.range(..=hash).next_back()?;
        route.leader.filter(|leader| leader == target && route.range.contains(hash))
    }

    /// The shard that has the hash, or had it before a split.
    pub fn route(&self, hash: SpaceHash) -> Option<&Route> {
        self.by_first_hash.range(..=hash).next_back().map(|(_, known)| &known.route)
    }

    /// Where the known shards begin, in order.
    pub fn first_hashes(&self) -> impl Iterator<Item = SpaceHash> {
        self.by_first_hash.keys().copied()
    }

    /// Takes in a route, unless a newer one is known. True if it tells of a newly elected leader.
    pub fn learn(&mut self, route: &Route) -> bool {
        let Some(&first_copy) = route.replicas.first() else { return false };
        let (mut is_news, mut led_in) = (false, route.leader.map(|_| route.term));
        let mut target = route.leader.unwrap_or(first_copy);
        // A shard keeps its first hash for life: a split gives away the upper part.
        if let Some(known) = self.by_first_hash.get(&route.range.first) {
            if (route.generation, route.term) < (known.route.generation, known.route.term) {
                return false;
            }
            is_news = led_in > known.led_in;
            led_in = led_in.max(known.led_in);
            if route.leader.is_none() && route.replicas.contains(&known.target) {
                target = known.target;
            }
        }
        self.by_first_hash.insert(route.range.first, Known { route: route.clone(), target, led_in });
        is_news
    }

    /// Sends the requests for a hash to `node`, and counts it among the shard's copies until the next route comes.
    pub fn try_out(&mut self, hash: SpaceHash, node: NodeId) {
        if let Some((_, known)) = self.by_first_hash.range_mut(..=hash).next_back() {
            if !known.route.replicas.contains(&node) {
                known.route.replicas.push(node);
            }
            known.target = node;
        }
    }

    /// Moves on to the shard's next copy, if requests for the hash still go to `node`.
    pub fn avoid(&mut self, hash: SpaceHash, node: NodeId) {
        let Some((_, known)) = self.by_first_hash.range_mut(..=hash).next_back() else { return };
        if known.target == node {
            let copies = &known.route.replicas;
            let next = copies.iter().position(|&copy| copy == node).map_or(0, |at| at + 1);
            known.target = copies[next % copies.len()];
        }
    }
}
