//! The tree in which reports gather upwards, and the map and orders pass downwards.
//!
//! It is a prefix tree over the nodes' ids, which are hashes, so each node works out its relay from its own map. A relay
//! always has a lower id than the nodes below it, so there is no cycle however much the maps differ.

use std::collections::BTreeMap;

use tidewell_model::cluster::{NodeInfo, Role};
use tidewell_model::{Message, NodeId};

use crate::atlas::Atlas;
use crate::pace::SMALL_CLUSTER;
use crate::protocol::{Letter, ToMember};

/// Each level divides the ids into eight parts.
const BITS_PER_LEVEL: u32 = 3;
/// So many of the first nodes with a prefix are tried before a shorter prefix is.
const CANDIDATES: usize = 3;

/// Whether a node may give its map to another, and pass on its groups' reports.
///
/// An executor may have outlived a restore of the stores. A store would take its map of the lost history for the
/// newest, as the controller would a report that it had held, and groups would wait for generations that no copy has.
pub(crate) fn may_serve(server: Role, served: Role) -> bool {
    server.stores() || !served.stores()
}

/// The first usable node that shares the longest prefix with `node`. `None` if it reports to the controller.
///
/// The control group's members are outside the tree: they depend on no relay, and serve as none.
pub(crate) fn relay_for(
    atlas: &Atlas,
    info: &NodeInfo,
    is_usable: impl Fn(NodeId) -> bool,
) -> Option<NodeId> {
    let node = info.id();
    if atlas.node_count() <= SMALL_CLUSTER || atlas.control().contains(&node) {
        return None;
    }
    (1..=atlas.node_count().ilog2() / BITS_PER_LEVEL).rev().find_map(|level| {
        let prefix = NodeId(node.0 & !(u64::MAX >> (level * BITS_PER_LEVEL)));
        let before = atlas.nodes_from(prefix).map(|(other, _)| (other.id(), other.role));
        before
            .take_while(|&(other, _)| other < node)
            .filter_map(|(other, role)| may_serve(role, info.role).then_some(other))
            .filter(|other| !atlas.control().contains(other))
            .take(CANDIDATES)
            .find(|&other| is_usable(other))
    })
}

/// Takes each letter one hop further, in one message for each relay (source routing).
pub(crate) fn forward(letters: Vec<Letter>) -> Vec<(NodeId, Message)> {
    let (mut messages, mut bags) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for mut letter in letters {
        match letter.path.pop() {
            Some(addressee) if letter.path.is_empty() => messages.push((addressee, letter.message)),
            Some(relay) => bags.entry(relay).or_default().push(letter),
            None => {}
        }
    }
    messages.extend(bags.into_iter().map(|(relay, letters)| (relay, ToMember::Letters(letters).into())));
    messages
}
