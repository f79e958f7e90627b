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
        // A silent store may lead what the others' copies seem to have lost.
        let silent = self.silent(atlas);
        if !silent.is_empty() {
            let silent = Vec::from_iter(silent.iter().map(|it| it.as_str())).join(", ");
            return refuse(format!(
                "{silent} did not answer, and may have a copy: start them, or name them as lost"
            ));
        }
        if let Some(Stranded { group, survivors, .. }) = stranded.iter().find(|it| !it.survivors.is_empty()) {
            return refuse(format!(
                "{} has a copy of {}: run `tidewell cluster recover`",
                survivors[0],
                label(*group)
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
        let mut planned = Vec::new();
        for route in stranded.iter().filter_map(|it| atlas.route(it.group)) {
            // A store that an earlier command has named may have begun since it answered.
            let rank = |&store: &NodeId| {
                let lot = xxh3_64_with_seed(&store.0.to_le_bytes(), route.shard);
                (named_heir(route) != Some(store), atlas.is_draining(store), lot)
            };
            // No order drops a whole copy, not even one from before the shard was last given up.
            let is_in_the_way =
                |copy: &Holding| copy.route.shard != CONTROL_GROUP && copy.route.range.overlaps(route.range);
            let free = self.holdings.iter().filter(|(_, all)| !all.iter().any(is_in_the_way));
            let free = free.map(|(&store, _)| store).filter(|&store| atlas.node(store).is_some());
            let Some(heir) = free.min_by_key(rank) else {
                return refuse(format!(
                    "every running store has a copy of {} from before it was given up: add a store",
                    label(route.shard)
                ));
            };
            let (&Route { shard, range, .. }, lost) = (route, self.lost.iter().copied().collect());
            planned.push((
                controller,
                ToController::GiveUp { shard, range, surveyed_at: self.first_version, heir, lost }.into(),
            ));
        }
        orders.extend(planned.into_iter().filter(|_| self.acts));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::atlas::Entry;
    use crate::census::Copies;
    use crate::salvage::Remedy;
    use crate::salvage::tests::{copy_of, store};

    /// A map in which the second shard was given up and left to `c`, and the first two shards as they were.
    fn map() -> (Atlas, Route, Route) {
        let mut atlas = crate::genesis::lay_out(&["a", "b", "c"].map(store), None);
        let mut routes = Vec::from_iter(atlas.routes().cloned());
        routes.sort_by_key(|it| it.range.first);
        let generation = Era::default().after_giving_up().unwrap().start();
        let begun = Route { generation, replicas: vec![store("c").id()], ..routes[1].clone() };
        atlas.insert(atlas.version() + 1, Entry::Shard(begun));
        (atlas, routes[0].clone(), routes[1].clone())
    }

    /// `c` is lost, `a` leads the control group, and the `holders` have this copy.
    fn survey(atlas: &Atlas, copy: &Route, holders: &[&str]) -> Salvage {
        let mut salvage = Salvage::new(0, 1, &[store("c").name], Remedy::TakeOver, true);
        let control = Holding { leads: true, ..copy_of(&Route { shard: CONTROL_GROUP, ..copy.clone() }) };
        for name in ["a", "b"] {
            let held =
                [(name == "a").then(|| control.clone()), holders.contains(&name).then(|| copy_of(copy))];
            salvage.hear(store(name).id(), held.into_iter().flatten().collect());
        }
        salvage.shown.extend(atlas.stores());
        salvage
    }

    fn upper_half(whole: &Route) -> Route {
        let range = HashRange { first: whole.range.first.midpoint(whole.range.last), ..whole.range };
        Route { shard: range.first, range, ..whole.clone() }
    }

    #[test]
    fn no_copy_from_before_a_shard_was_given_up_is_taken_over_for_it() {
        let (atlas, lower, old) = map();
        let going_on = |copy: &Route| {
            let mut heirs = Vec::new();
            let stranded = survey(&atlas, copy, &["b"]).plan_take_over(&atlas, &mut heirs).unwrap();
            let with_copies = stranded.iter().filter(|it| !it.survivors.is_empty()).map(|it| it.group);
            let parts = heirs.iter().map(|(_, it)| it.parts.iter().map(|part| part.0).collect::<Vec<_>>());
            (Vec::from_iter(with_copies), Vec::from_iter(parts))
        };
        assert_eq!(going_on(&old), (vec![], vec![]));
        assert_eq!(going_on(&upper_half(&old)), (vec![], vec![]));
        let unsplit = Route { range: HashRange { last: old.range.last, ..lower.range }, ..lower.clone() };
        assert_eq!(going_on(&unsplit), (vec![lower.shard], vec![vec![lower.shard]]));
        let later = Route { generation: atlas.generation(old.shard), ..old.clone() };
        assert_eq!(going_on(&later), (vec![old.shard], vec![vec![]]));
    }

    #[test]
    fn a_new_shard_whose_leader_is_silent_is_not_said_to_need_a_recovery() {
        let (atlas, _, old) = map();
        let replicas = vec![store("b").id(), store("c").id()];
        let grown = Route { generation: atlas.generation(old.shard) + 2, replicas, ..old.clone() };
        let mut salvage = survey(&atlas, &grown, &["b"]);
        salvage.lost.clear();
        let mut orders = Vec::new();
        let refusal = salvage.plan_giving_up(&atlas, &[old.shard].into(), &mut orders).unwrap_err();
        assert!(refusal.message.starts_with("c did not answer") && orders.is_empty(), "{refusal:?}");
    }

    #[test]
    fn a_roll_call_takes_in_no_split_from_before_a_shard_was_given_up() {
        let ((atlas, _, old), mut copies) = (map(), Copies::default());
        copies.hear(store("b").id(), &[copy_of(&upper_half(&old))]);
        assert!(
            copies
                .news_for(&atlas)
                .iter()
                .all(|route| route.range == atlas.route(route.shard).unwrap().range)
        );
    }

    #[test]
    fn a_shard_is_given_up_again_on_a_store_without_an_old_copy() {
        let (atlas, _, old) = map();
        let heir = |holders: &[&str]| {
            let mut orders = Vec::new();
            survey(&atlas, &old, holders).plan_giving_up(&atlas, &[old.shard].into(), &mut orders).ok()?;
            ["a", "b"].into_iter().find(|name| {
                let (Route { shard, range, .. }, heir) = (old.clone(), store(name).id());
                let order =
                    ToController::GiveUp { shard, range, surveyed_at: 0, heir, lost: vec![store("c").id()] };
                orders == [(store("a").id(), order.into())]
            })
        };
        assert_eq!([heir(&["a"]), heir(&["b"]), heir(&["a", "b"])], [Some("b"), Some("a"), None]);
    }
}
