//! Where nodes listen, and where the others take them to be. In a world without addresses, a node's id is enough to reach it.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::NodeInfo;
use tidewell_model::{NodeId, Text};

/// Of a process that runs.
struct Listener {
    address: Text,
    /// Where its map, or another node, has said that the others are.
    book: BTreeMap<NodeId, Text>,
    /// A handshake tells each end where the other is, for as long as both processes run.
    met: BTreeSet<NodeId>,
}

#[derive(Default)]
pub struct Addresses(BTreeMap<NodeId, Listener>);

impl Addresses {
    pub fn listen(&mut self, node: &NodeInfo) {
        let listener = Listener { address: node.address.clone(), book: [].into(), met: [].into() };
        self.0.insert(node.id(), listener);
    }

    pub fn close(&mut self, node: NodeId) {
        self.0.remove(&node);
        self.0.values_mut().for_each(|other| _ = other.met.remove(&node));
    }

    pub fn tell(&mut self, node: NodeId, others: &[NodeInfo]) {
        if let Some(listener) = self.0.get_mut(&node) {
            listener.book.extend(others.iter().map(|it| (it.id(), it.address.clone())));
        }
    }

    pub fn meet(&mut self, one: NodeId, other: NodeId) {
        if self.0.contains_key(&one) && self.0.contains_key(&other) {
            for (node, peer) in [(one, other), (other, one)] {
                self.0.entry(node).and_modify(|it| _ = it.met.insert(peer));
            }
        }
    }

    /// Whether `from` has a link to `to`, or can make one.
    pub(super) fn connect(&mut self, from: NodeId, to: NodeId) -> bool {
        let Some((caller, called)) = self.0.get(&from).zip(self.0.get(&to)) else { return false };
        let is_found = caller.met.contains(&to) || caller.book.get(&to) == Some(&called.address);
        if is_found {
            self.meet(from, to);
        }
        is_found
    }
}
