//! Founding a cluster, on the operator's word alone: empty folders may be volumes that were not mounted.
//!
//! The node that is asked greets all seeds. If each answers that it is empty, it lays out the first map and proposes
//! an id. Two nodes that are asked at once lay out the same map, and the control group settles the id.

use std::collections::BTreeSet;

use rand::Rng;
use tidewell_model::cluster::{Answer, ClusterId, NodeInfo};
use tidewell_model::{ApiError, ErrorCode, Millis, NodeId};

use super::{Member, MemberAction};
use crate::atlas::{Entry, GENESIS_VERSION};
use crate::protocol::{ToMember, Unmapped};
use crate::{COPIES, genesis};

/// How long the seeds have to answer.
const CANVASS_TIME: Millis = 1_500;

/// A request to found the cluster that waits for the seeds' answers.
#[derive(Debug)]
pub(super) struct Canvass {
    /// The number of the latest question, which is the one to answer.
    number: u64,
    deadline: Millis,
}

impl Member {
    pub(super) fn canvass(&mut self, now: Millis, number: u64) {
        if self.canvass.is_none() {
            self.seeds_without_map.clear();
        }
        self.canvass.get_or_insert(Canvass { number, deadline: now + CANVASS_TIME }).number = number;
        self.greet_seeds();
        self.conclude_canvass(now);
    }

    pub(super) fn conclude_canvass(&mut self, now: Millis) {
        let Some(Canvass { number, deadline }) = self.canvass else { return };
        let doubles = self.seed_nodes().filter(|seed| self.is_doubled(seed)).count();
        let answer = match self.unmapped_seeds() {
            _ if self.has_map() => Err(self.already_founded()),
            Some(seeds) => self.found(&seeds),
            None if now < deadline && (self.all_seeds().is_some() || self.is_finding_seeds()) => return,
            None if doubles > 0 && now < deadline => return,
            None if doubles > 0 => {
                let message =
                    format!("{doubles} of the seeds share a name: give each node a --name of its own");
                Err(ApiError::new(ErrorCode::BadRequest, message))
            }
            None if self.seeds.values().any(|seed| !seed.is_whole) => {
                let message = "a seed's name has several addresses, and founding needs a node to answer at each: \
                    start them all, or give --seed the founders' own addresses";
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
            None => {
                let (reached, all) = match self.all_seeds() {
                    Some(seeds) => (self.seeds_without_map.len(), seeds.len()),
                    None => (self.seeds.len(), self.seed_addresses),
                };
                let message =
                    format!("only {reached} of the {all} seeds answer, and founding needs them all");
                Err(ApiError::new(ErrorCode::Unavailable, message))
            }
        };
        self.canvass = None;
        self.actions.push(MemberAction::Answer { number, answer });
    }

    fn already_founded(&self) -> ApiError {
        let id = self.atlas.cluster().map(|id| format!(", with the id {id}")).unwrap_or_default();
        ApiError::new(ErrorCode::AlreadyFounded, format!("the cluster has been founded already{id}"))
    }

    fn found(&mut self, seeds: &[Unmapped]) -> Result<Answer, ApiError> {
        let refusal = |code, message| Err(ApiError::new(code, message));
        for seed in seeds {
            let name = &seed.info.name;
            if seed.holds_copies {
                let message = format!("{name} is not empty: it holds data of a cluster");
                return refusal(ErrorCode::AlreadyFounded, message);
            } else if seed.seeds.is_none() {
                return refusal(ErrorCode::Unavailable, format!("{name} has yet to reach all its seeds"));
            } else if seed.seeds != self.all_seeds() {
                let message = format!(
                    "{name} has other seeds than {}: give all founders the same --seed, and ask one of them",
                    self.info.name
                );
                return refusal(ErrorCode::BadRequest, message);
            }
        }
        if seeds.iter().all(|seed| !seed.info.role.stores()) {
            return refusal(ErrorCode::BadRequest, "none of the seeds is a store".into());
        }
        check_machines(&stores_among(seeds))?;
        let id = ClusterId::of_a_new_cluster(self.rng.random());
        tracing::info!(%id, "founding a cluster");
        let (stores, version) = (stores_among(seeds), seeds.iter().map(|seed| seed.versions.newest).min());
        let machines = BTreeSet::from_iter(stores.iter().map(|it| &it.machine)).len();
        let shards = genesis::shards_per_store(self.shards_per_store, version.unwrap_or_default(), machines);
        let mut map = genesis::lay_out_with(&stores, Some(id), shards);
        if let Some(entry) = Entry::founded_at(version) {
            map.insert(GENESIS_VERSION, entry);
        }
        self.learn(map.news_for(0));
        for seed in seeds {
            self.send(seed.info.id(), ToMember::News(self.atlas.news_for(0)));
        }
        Ok(Answer::Founded)
    }

    /// Seeds that have all lost their maps and kept their copies found nothing new. A map of the seeds alone lets
    /// them start their groups, and the control group has the rest. It may also be on other nodes.
    pub(super) fn redraw_lost_map(&mut self) {
        let is_whole = |seed: &Unmapped| seed.holds_copies || !seed.info.role.stores();
        if let Some(seeds) = self.unmapped_seeds().filter(|seeds| seeds.iter().all(is_whole))
            && self.is_seed()
            && self.holds_copies
            && !self.has_map()
        {
            self.learn(genesis::redraw(&stores_among(&seeds)).news_for(0));
        }
    }

    /// Why a node without a map cannot answer for the cluster.
    pub(super) fn lack_of_a_cluster(&self) -> ApiError {
        let message = match self.unmapped_seeds() {
            Some(_) => {
                "no seed knows of a cluster: if there was one, mount its stores' data folders; \
                 if this is a new one, run `tidewell cluster init`"
            }
            None => "this node has not joined a cluster yet",
        };
        ApiError::new(ErrorCode::Unavailable, message)
    }

    pub(super) fn all_seeds(&self) -> Option<BTreeSet<NodeId>> {
        let are_known = self.seeds.values().filter(|seed| seed.is_whole).count() == self.seed_addresses
            && !self.seed_nodes().any(|it| self.is_doubled(it));
        are_known.then(|| self.seed_nodes().map(|&(seed, _)| seed).collect())
    }

    /// `None` unless every seed has said that it has no map.
    fn unmapped_seeds(&self) -> Option<Vec<Unmapped>> {
        self.all_seeds()?.iter().map(|seed| self.seeds_without_map.get(seed).cloned()).collect()
    }
}

fn stores_among(seeds: &[Unmapped]) -> Vec<NodeInfo> {
    seeds.iter().map(|seed| seed.info.clone()).filter(|info| info.role.stores()).collect()
}

/// A cluster with one copy never gets more, so a `--machine` that was copied from host to host must not found one.
fn check_machines(stores: &[NodeInfo]) -> Result<(), ApiError> {
    let hosts =
        BTreeSet::from_iter(stores.iter().map(|it| it.address.rsplit_once(':').map(|(host, _)| host))).len();
    let machines = BTreeSet::from_iter(stores.iter().map(|it| &it.machine)).len();
    if machines < hosts.min(COPIES) {
        let message = format!(
            "the seeds' stores are on {hosts} hosts, but share a --machine, so the cluster would keep only {machines} \
             of {COPIES} copies: give each machine a name of its own, or list one store of each as a seed"
        );
        return Err(ApiError::new(ErrorCode::BadRequest, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::salvage::tests::store;

    #[test]
    fn seeds_on_different_hosts_must_not_share_a_machine() {
        let may_found = |seeds: [(&str, &str); 3]| {
            let info =
                |(address, machine): (&str, &str)| NodeInfo { address: address.into(), ..store(machine) };
            check_machines(&seeds.map(info)).is_ok()
        };
        assert!(may_found([("x:1", "a"), ("y:1", "b"), ("z:1", "c")]));
        assert!(may_found([("x:1", "a"), ("x:2", "a"), ("x:3", "a")]));
        assert!(!may_found([("x:1", "a"), ("y:1", "a"), ("z:1", "c")]));
    }
}
