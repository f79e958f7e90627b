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

#[cfg(test)]
mod tests {
    use tidewell_model::storage::MemoryTables;

    use super::*;
    use crate::salvage::tests::store;

    #[test]
    fn a_shard_gets_another_generation_only_from_a_survey_that_began_after_its_last_change() {
        let (stores, tables) = (["a", "b", "c"].map(store), &mut MemoryTables::default());
        let cluster = tidewell_model::cluster::ClusterId::of_a_new_cluster(1);
        let genesis = crate::genesis::lay_out(&stores, Some(cluster)).change_since(0);
        let mut controller =
            Controller::open(0, tables, 2, &genesis, None, Default::default()).unwrap().unwrap();
        let (range, before) = (controller.atlas.route(1).unwrap().range, controller.atlas.version());
        let mut give_up = |surveyed_at, heir: usize| {
            controller.give_up(tables, (1, range), surveyed_at, stores[heir].id(), Vec::new());
            let orders = controller.outgoing.drain(..).count();
            (controller.atlas.route(1).unwrap().clone(), controller.atlas.version(), orders)
        };
        let (first, after, orders) = give_up(before, 0);
        assert_eq!((named_heir(&first), orders), (Some(stores[0].id()), 1));
        assert_eq!(give_up(before, 1), (first.clone(), after, 0));
        assert_eq!(give_up(after, 0), (first.clone(), after, 1));

        let (second, ..) = give_up(after, 1);
        assert_eq!(named_heir(&second), Some(stores[1].id()));
        assert!(Era::of(second.generation).first_tenant() > Era::of(first.generation).first_tenant());
    }
}
