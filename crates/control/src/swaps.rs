//! Which voter each new copy of a moving group replaces. One in its own zone keeps the votes spread at every step.

use tidewell_model::cluster::MapChange;
use tidewell_model::{HashMap, NodeId, Text};

use crate::protocol::ShardReport;

#[derive(Debug, Default)]
pub(crate) struct Swaps {
    /// Each store's zone and machine.
    sites: HashMap<NodeId, (Option<Text>, Text)>,
}

impl Swaps {
    pub fn on_map(&mut self, change: &MapChange) {
        let stores = change.nodes.iter().filter(|node| node.role.stores());
        self.sites.extend(stores.map(|it| (it.id(), (it.zone.clone(), it.machine.clone()))));
        change.retired.iter().for_each(|node| _ = self.sites.remove(node));
    }

    /// A voter that is not among the `wanted`, and a learner that is. The leader's turn comes last, after its successor's.
    pub fn next(
        &self,
        state: &ShardReport,
        wanted: &[NodeId],
        successor: NodeId,
    ) -> Option<(NodeId, NodeId)> {
        let mut old =
            Vec::from_iter(state.route.replicas.iter().copied().filter(|it| !state.learners.contains(it)));
        // Other groups promote their learners by themselves.
        if !matches!(old.len(), 3 | 5) {
            return None;
        }
        old.retain(|voter| !wanted.contains(voter));
        let new = || state.learners.iter().copied().filter(|learner| wanted.contains(learner));
        let mut pairs = Vec::from_iter(old.into_iter().flat_map(|old| new().map(move |new| (old, new))));
        let follows = |node| Some(node) != state.route.leader;
        pairs.sort_by_key(|&(old, new)| (self.nearness(old, new), follows(old), new == successor));
        let best = pairs.pop()?;
        let second = pairs.into_iter().rfind(|&(old, new)| old != best.0 && new != best.1);
        Some(second.filter(|_| !follows(best.0)).unwrap_or(best))
    }

    fn nearness(&self, one: NodeId, other: NodeId) -> Option<(bool, bool)> {
        let (one, other) = (self.sites.get(&one)?, self.sites.get(&other)?);
        Some((one.0 == other.0, one.1 == other.1))
    }
}
