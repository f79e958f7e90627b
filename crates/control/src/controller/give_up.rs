//! Giving a shard up. The map names the one store that begins it again before that hears of it, so commands that
//! overlap or are repeated cannot make two.

use tidewell_model::era::Era;
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, Txn};
use tidewell_model::{NodeId, ShardId};

use super::Controller;
use crate::atlas::{Entry, Key};
use crate::protocol::ToForeman;
use crate::salvage::named_heir;

impl Controller {
    /// Does nothing if the shard has changed since the survey began, which may then have missed a copy.
    pub(super) fn give_up(
        &mut self,
        txn: &mut dyn Txn,
        (shard, range): (ShardId, HashRange),
        surveyed_at: u64,
        heir: NodeId,
        lost: Vec<NodeId>,
    ) {
        let has_changed =
            self.atlas.since(surveyed_at).entries.iter().any(|(_, it)| it.key() == Key::Shard(shard));
        if has_changed || self.atlas.node(heir).is_none() {
            return;
        }
        if self.atlas.route(shard).and_then(named_heir) != Some(heir) {
            // The map may lack a shard that has just split off. It then has the one that it came from.
            let lower = self.atlas.routes().filter(|it| it.range.first <= range.first);
            let generation = lower.max_by_key(|it| it.range.first).map_or(0, |it| it.generation);
            let Some(era) = Era::of(generation).after_giving_up() else {
                return tracing::error!(
                    shard,
                    "this shard has used up its seqs, and cannot be given up again"
                );
            };
            tracing::warn!(shard, "giving a shard up, on the operator's word");
            let route =
                Route { shard, range, generation: era.start(), replicas: vec![heir], term: 0, leader: None };
            self.store(txn, Entry::Shard(route));
        }
        if let Some(route) = self.atlas.route(shard).cloned() {
            self.post(vec![heir], ToForeman::Inherit { route, lost });
        }
    }
}
