//! What each end of a link shows the other, and whether the two belong together.
//!
//! Node names and the secret do not tell two clusters apart, nor a store from the one that was given up for lost
//! under its name. Both ends apply the same rule to the same two badges.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::ClusterId;
use tidewell_model::version::{Version, Versions};
use tidewell_model::{Name, NodeId};

use crate::fence::{Fence, Ground, Packed};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Badge {
    /// `None` if the node has no map, or a first one that names no cluster.
    pub(crate) cluster: Option<ClusterId>,
    /// The stores in its map, while that is the first. The id is only a proposal until then.
    pub(crate) founders: Vec<NodeId>,
    pub(crate) is_store: bool,
    /// It has neither a map nor a copy of a group.
    pub(crate) is_empty: bool,
    /// Those that its build supports.
    pub(crate) versions: Versions,
    /// By its map.
    pub(crate) cluster_version: Version,
    /// The fences that it knows. One around its own name is here only if it held nothing on that ground when it
    /// heard of it, or has since been cut down to shards that nobody took over.
    #[serde(skip)]
    pub(crate) fences: BTreeSet<Fence>,
    /// The ground of its copies. It is not shown, so that no link need be renewed when a copy moves.
    #[serde(skip)]
    pub(crate) held: Vec<Ground>,
}

/// What a store keeps with its data as well as in its map, which it may lose.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allegiance {
    /// `None` until the control group has published a map.
    pub(crate) cluster: Option<ClusterId>,
    #[serde(with = "crate::fence::in_label")]
    pub(crate) fences: BTreeSet<Fence>,
    pub(crate) is_fenced: bool,
}

impl Allegiance {
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    /// That of a fenced store which has dropped all that the cluster has gone on without. `None` if it is not fenced.
    pub fn unfenced(self) -> Option<Self> {
        self.is_fenced.then_some(Self { is_fenced: false, ..self })
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("that node is of the cluster {theirs}, and this one of {ours}; check --seed and --data")]
    OtherCluster { ours: ClusterId, theirs: ClusterId },
    #[error("{0} was named as lost, and has yet to show that it has no copy from before that")]
    Fenced(Name),
    #[error(
        "that node supports version {theirs}, and this one {ours}, in a cluster that has version {cluster}"
    )]
    Versions { ours: Versions, theirs: Versions, cluster: Version },
}

impl Badge {
    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, Packed::of(&self.fences))).expect("a badge encodes into memory")
    }

    /// Badges cross before any version is known, so a later release may only append to one.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, postcard::Error> {
        let (badge, fences): (Self, Packed) = postcard::from_bytes(bytes)?;
        Ok(Self { fences: fences.unpack(), ..badge })
    }

    /// Why the node `me` with this badge and `peer` must not be linked.
    pub fn objection_to(&self, me: NodeId, peer: NodeId, theirs: &Self) -> Option<Objection> {
        if let Some((ours, other)) = self.cluster.zip(theirs.cluster)
            && !ours.agrees_with(other)
            && !self.founders.contains(&peer)
            && !theirs.founders.contains(&me)
        {
            return Some(Objection::OtherCluster { ours, theirs: other });
        }
        let (ours, other) = (self.versions, theirs.versions);
        let cluster = self.cluster_version.max(theirs.cluster_version);
        if cluster.max(ours.oldest).max(other.oldest) > ours.newest.min(other.newest)
            || self.is_too_new_for(theirs)
        {
            return Some(Objection::Versions { ours, theirs: other, cluster });
        }
        let fence = self.fence_around(peer, theirs).or_else(|| theirs.fence_around(me, self));
        fence.map(|fence| Objection::Fenced(fence.store.name.clone()))
    }

    /// The cluster's version, if `peer` shows one that this node lacks. An executor's may have outlived a restore.
    pub fn is_outdated_by(&self, me: NodeId, peer: NodeId, theirs: &Self) -> Option<Version> {
        let is_ours = !matches!(self.objection_to(me, peer, theirs), Some(Objection::OtherCluster { .. }));
        Some(theirs.cluster_version).filter(|&version| {
            is_ours && theirs.is_store && (version > self.versions.newest || self.is_too_new_for(theirs))
        })
    }

    /// Whether an earlier release still runs the cluster at a version that this build opens, but cannot write.
    fn is_too_new_for(&self, theirs: &Self) -> bool {
        // A map that was redrawn from the seeds names no cluster, and knows nothing of its version.
        theirs.cluster.is_some()
            && theirs.versions.newest < self.versions.newest
            && self.cluster_version.max(theirs.cluster_version) < self.versions.oldest
    }

    /// Whether `me` must stop for good, on the word of `peer`. One that is itself kept out is believed only if
    /// the heirs that have fenced it were named as lost afterwards.
    pub fn is_fenced_by(&self, me: NodeId, peer: NodeId, theirs: &Self) -> bool {
        let is_overruled = |fence: &Fence| {
            let heir = fence.origin.map_or(me, |origin| origin.heir);
            theirs.fences.range(fence..).any(|later| later.store.id() == heir && !self.fences.contains(later))
        };
        theirs.is_store
            && theirs.fences.iter().any(|fence| self.is_stopped_by(me, fence))
            && self.fences.iter().filter(|fence| theirs.is_kept_out_by(peer, fence)).all(is_overruled)
    }

    /// Whether a fence in this badge names `peer`, which does not show it.
    pub fn keeps_out(&self, peer: NodeId, theirs: &Self) -> bool {
        self.fence_around(peer, theirs).is_some()
    }

    /// Whether a link may stay after this badge has changed, without both ends showing theirs again.
    pub fn matches(&self, theirs: &Self) -> bool {
        theirs.cluster.is_some() && self.cluster == theirs.cluster && self.fences.is_subset(&theirs.fences)
    }

    pub fn has_fences(&self) -> bool {
        !self.fences.is_empty()
    }

    fn fence_around(&self, node: NodeId, badge: &Self) -> Option<&Fence> {
        self.fences.iter().find(|fence| badge.is_kept_out_by(node, fence))
    }

    pub(crate) fn is_kept_out_by(&self, me: NodeId, fence: &Fence) -> bool {
        fence.store.id() == me && !self.is_empty && self.is_within(fence) && !self.fences.contains(fence)
    }

    pub(crate) fn is_stopped_by(&self, me: NodeId, fence: &Fence) -> bool {
        self.is_kept_out_by(me, fence) && fence.covers_any(&self.held)
    }

    /// Whether the fence may be of this node's cluster.
    pub(crate) fn is_within(&self, fence: &Fence) -> bool {
        self.cluster.is_none_or(|cluster| cluster.agrees_with(fence.cluster))
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::cluster::{NodeInfo, Role};

    use super::*;
    use crate::fence::whole_store;

    fn store() -> NodeInfo {
        let name = "store-1".parse().unwrap();
        NodeInfo {
            name,
            role: Role::Store,
            machine: "m".into(),
            zone: None,
            address: "".into(),
            url: "".into(),
        }
    }

    fn of(cluster: ClusterId) -> Badge {
        Badge { cluster: Some(cluster), is_store: true, held: whole_store(), ..Badge::default() }
    }

    /// Whether the store, with the first badge, is linked to another node.
    fn links(own: &Badge, other: &Badge) -> bool {
        let objection = own.objection_to(store().id(), NodeId(2), other);
        assert_eq!(objection.is_some(), other.objection_to(NodeId(2), store().id(), own).is_some());
        objection.is_none()
    }

    #[test]
    fn a_node_from_before_ids_is_linked_to_an_old_cluster_and_to_no_new_one() {
        let [unnamed, old, other_old, new] = [
            ClusterId::default(),
            ClusterId::of_an_old_cluster(0),
            ClusterId::of_an_old_cluster(5),
            ClusterId::of_a_new_cluster(0),
        ]
        .map(of);
        assert!(links(&unnamed, &unnamed) && links(&unnamed, &old) && links(&new, &new));
        assert!(!links(&unnamed, &new) && !links(&old, &new) && !links(&old, &other_old));
    }

    #[test]
    fn a_release_is_linked_to_the_one_before_until_the_cluster_is_finalized_and_to_no_older() {
        let build = |oldest, newest, cluster_version| Badge {
            versions: Versions { oldest, newest },
            cluster_version,
            ..of(ClusterId::of_a_new_cluster(1))
        };
        let (old, new, finalized, too_new) = (build(4, 4, 4), build(4, 5, 4), build(4, 5, 5), build(5, 6, 4));
        assert!(links(&old, &new) && links(&new, &finalized) && links(&finalized, &too_new));
        assert!(!links(&old, &finalized) && !links(&old, &too_new));

        let stops_too_new = |other: &Badge| too_new.is_outdated_by(store().id(), NodeId(2), other);
        assert_eq!([&old, &new, &finalized, &too_new].map(stops_too_new), [Some(4), Some(4), None, None]);
        assert!(too_new.objection_to(store().id(), NodeId(2), &new).is_some());

        let stops_old = |other: &Badge| old.is_outdated_by(store().id(), NodeId(2), other);
        assert_eq!(stops_old(&finalized), Some(5));
        let executor = Badge { is_store: false, ..finalized.clone() };
        let stranger = Badge { cluster: Some(ClusterId::of_a_new_cluster(3)), ..finalized };
        assert_eq!([new, too_new, executor, stranger].each_ref().map(stops_old), [None; 4]);
    }

    #[test]
    fn a_proposed_id_gives_way_among_the_founders_alone() {
        let proposing = |founder| Badge { founders: vec![founder], ..of(ClusterId::of_a_new_cluster(1)) };
        let other = of(ClusterId::of_a_new_cluster(3));
        assert!(links(&proposing(NodeId(2)), &other) && !links(&proposing(NodeId(3)), &other));
    }

    #[test]
    fn a_fence_holds_against_all_but_a_store_that_was_empty_when_it_met_it() {
        let cluster = ClusterId::of_a_new_cluster(1);
        let knowing = |stamps: &[u64]| Badge {
            fences: stamps
                .iter()
                .map(|&stamp| Fence { cluster, store: store(), stamp, ground: whole_store(), origin: None })
                .collect(),
            ..of(cluster)
        };
        let (empty, without_map) = (Badge { is_empty: true, ..Badge::default() }, Badge::default());
        assert!(links(&empty, &knowing(&[1])) && links(&knowing(&[1]), &knowing(&[1])));
        assert!(!links(&of(cluster), &knowing(&[1])) && !links(&without_map, &knowing(&[1])));
        assert!(!links(&knowing(&[1]), &knowing(&[1, 2])));
        assert!(!of(ClusterId::of_a_new_cluster(3)).is_fenced_by(store().id(), NodeId(2), &knowing(&[1])));
        assert!(of(cluster).is_fenced_by(store().id(), NodeId(2), &knowing(&[1])));
    }
}
