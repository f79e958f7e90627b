//! The last remedy, for shards of which no store has a copy: they begin again empty.

use std::collections::BTreeSet;

use tidewell_model::cluster::{CONTROL_GROUP, Stranded};
use tidewell_model::era::{Era, FORCED_LEAP};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{ApiError, ErrorCode, Message, NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Salvage, label};
use crate::atlas::Atlas;
use crate::protocol::{Holding, ToController, ToForeman, ToMember};

/// The store that is to begin the shard again, until that has reported.
pub(crate) fn named_heir(route: &Route) -> Option<NodeId> {
    let era = Era::of(route.generation);
    let is_waiting = era.first_tenant() > 0 && route.generation == era.start() && route.leader.is_none();
    route.replicas.first().copied().filter(|_| is_waiting)
}

impl Salvage {
    /// Lists those of the `shards` that have no copy. `orders` gets what the controller, or its heir, is to be sent.
    pub fn plan_giving_up(
        &self,
        atlas: &Atlas,
        shards: &BTreeSet<ShardId>,
        orders: &mut Vec<(NodeId, Message)>,
    ) -> Result<Vec<Stranded>, ApiError> {
        let mut stranded = self.plan_take_over(atlas, &mut Vec::new())?;
        stranded.retain(|it| shards.contains(&it.group));
        // A control group that has begun again is listed until its roll call is over.
        for control in stranded.iter_mut().filter(|it| it.group == CONTROL_GROUP) {
            control.survivors.retain(|_| !self.has_control_begun_again(atlas));
        }
        let atlas = &self.with_later_routes(atlas);
        if let Some(shard) =
            shards.iter().find(|&&shard| shard != CONTROL_GROUP && atlas.route(shard).is_none())
        {
            return Err(ApiError::new(ErrorCode::NotFound, format!("the cluster has no shard {shard}")));
        }
        if stranded.is_empty() {
            return Ok(stranded);
        }
        let refuse = |reason: String| Err(ApiError::new(ErrorCode::NodeNeeded, reason));
        if let Some(Stranded { group, survivors, .. }) = stranded.iter().find(|it| !it.survivors.is_empty()) {
            return refuse(format!(
                "{} has a copy of {}: run `tidewell cluster recover`",
                survivors[0],
                label(*group)
            ));
        }
        let silent = self.silent(atlas);
        if !silent.is_empty() {
            let silent = Vec::from_iter(silent.iter().map(|it| it.as_str())).join(", ");
            return refuse(format!(
                "{silent} did not answer, and may have a copy: start them, or name them as lost"
            ));
        }
        if stranded.iter().any(|it| it.group == CONTROL_GROUP) {
            orders.extend(
                self.orders_for_a_new_control_group(atlas).into_iter().flatten().filter(|_| self.acts),
            );
            return Ok(stranded);
        }
        let is_controller = |copy: &Holding| copy.route.shard == CONTROL_GROUP && copy.leads;
        let Some((&controller, _)) = self.holdings.iter().find(|(_, all)| all.iter().any(is_controller))
        else {
            if self.control_copies().is_empty() {
                return refuse(
                    "no running store has a copy of the control group: bring one back with its disk, or add \
                     `control` to --shards"
                        .into(),
                );
            }
            // It has just begun again, and the command is repeated.
            if shards.contains(&CONTROL_GROUP) {
                return Ok(stranded);
            }
            return refuse(
                "the control group has no leader: if that lasts, run `tidewell cluster recover`".into(),
            );
        };
        for route in stranded.iter().filter(|_| self.acts).filter_map(|it| atlas.route(it.group)) {
            // A store that an earlier command has named may have begun since it answered.
            let rank = |&store: &NodeId| {
                let lot = xxh3_64_with_seed(&store.0.to_le_bytes(), route.shard);
                (named_heir(route) != Some(store), atlas.is_draining(store), lot)
            };
            let heir = self
                .holdings
                .keys()
                .copied()
                .filter(|&store| atlas.node(store).is_some())
                .min_by_key(rank)
                .unwrap_or(controller);
            let (&Route { shard, range, .. }, lost) = (route, self.lost.iter().copied().collect());
            orders.push((
                controller,
                ToController::GiveUp { shard, range, surveyed_at: self.first_version, heir, lost }.into(),
            ));
        }
        Ok(stranded)
    }

    fn has_control_begun_again(&self, atlas: &Atlas) -> bool {
        let new = (CONTROL_GROUP, generation_of_a_new_control_group(atlas));
        self.holdings.values().flatten().any(|copy| (copy.route.shard, copy.route.generation) == new)
    }

    /// It begins empty, and its roll call gives it the newest map. No controller can name its heir, so every survey
    /// must choose the same.
    fn orders_for_a_new_control_group(&self, atlas: &Atlas) -> Option<[(NodeId, Message); 2]> {
        let heir = atlas.stores().filter(|store| !self.lost.contains(store)).min()?;
        let (generation, lost) =
            (generation_of_a_new_control_group(atlas), self.lost.iter().copied().collect());
        let route = Route {
            shard: CONTROL_GROUP,
            range: HashRange::ALL,
            generation,
            replicas: vec![heir],
            term: 0,
            leader: None,
        };
        Some(
            [ToMember::Excuse(self.lost.clone()).into(), ToForeman::Inherit { route, lost }.into()]
                .map(|it| (heir, it)),
        )
    }
}

/// Beyond a takeover of which no map has heard.
fn generation_of_a_new_control_group(atlas: &Atlas) -> u64 {
    (atlas.control_generation() / FORCED_LEAP + 2) * FORCED_LEAP
}
