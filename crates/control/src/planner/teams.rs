//! Teams: three stores that hold the same shards.
//!
//! A store whose shards all have the same members talks to two others, so its shards share packets, syncs
//! and heartbeats. Two failures also meet in one shard far more rarely.
//!
//! Teams are not stored. Each round reads them off the placement: the member sets with the most shards win,
//! and the stores that are left form new ones. A move into a team strengthens it, so the next round, or the next
//! controller, finds the same. Stores that fit no team are loners, and take single copies from all.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::{HashMap, NodeId};

use super::fleet::{Fleet, Scale};
use crate::COPIES;

/// In a smaller cluster a store has few peers anyway, and repairs are faster with all of them.
const LEAST_STORES: u64 = 9;

pub(super) type Team = [NodeId; COPIES];

/// How many shards each set of members has, or will have once they have split.
#[derive(Debug, Default)]
pub(super) struct Census(BTreeMap<Team, u64>);

impl Census {
    pub fn count(&mut self, members: &[NodeId], shards: u64) {
        if let Ok(mut team) = Team::try_from(members) {
            team.sort_unstable();
            *self.0.entry(team).or_default() += shards;
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Teams {
    /// With the key of each in `takers`.
    all: Vec<(Team, u64)>,
    of: HashMap<NodeId, usize>,
    /// The teams whose members can all take a shard now, lightest first.
    takers: BTreeSet<(u64, usize)>,
}

impl Teams {
    pub fn new(fleet: &Fleet, census: Census) -> Self {
        let mut teams = Self::default();
        if fleet.open_stores() < LEAST_STORES {
            return teams;
        }
        let mut sets = Vec::from_iter(census.0.into_iter().filter(|(_, shards)| *shards > 0));
        sets.sort_by_key(|&(_, shards)| Reverse(shards));
        // A team outlasts a member's restart, until the repairs have taken that member's shards.
        for (set, _) in sets {
            if set.iter().all(|&node| teams.is_loner(node) && !fleet.is_leaving(node)) {
                teams.add_if_spread(fleet, &set);
            }
        }
        let mut free: Vec<VecDeque<_>> =
            fleet.open_by_zone().map(|zone| zone.filter(|&node| teams.is_loner(node)).collect()).collect();
        while teams.add_if_spread(fleet, &draft(fleet, &mut free)) {}
        teams
    }

    fn add_if_spread(&mut self, fleet: &Fleet, members: &[NodeId]) -> bool {
        let Some(team) = Team::try_from(members).ok().filter(|team| fleet.is_spread(team)) else {
            return false;
        };
        self.of.extend(team.map(|node| (node, self.all.len())));
        self.all.push((team, 0));
        self.rerank(fleet, team[0]);
        true
    }

    pub fn is_loner(&self, node: NodeId) -> bool {
        !self.of.contains_key(&node)
    }

    pub fn of(&self, node: NodeId) -> Option<Team> {
        self.of.get(&node).map(|&at| self.all[at].0)
    }

    pub fn lightest(&self) -> Option<Team> {
        self.takers.first().map(|&(_, at)| self.all[at].0)
    }

    /// Brings the order of takers up to date after a change to the node.
    pub fn rerank(&mut self, fleet: &Fleet, node: NodeId) {
        let Some(&at) = self.of.get(&node) else { return };
        let (team, key) = &mut self.all[at];
        self.takers.remove(&(*key, at));
        *key = fleet.mean_weight(Scale::Copies, team, 0);
        if team.iter().all(|&node| fleet.is_open(node) && fleet.has_budget(node)) {
            self.takers.insert((*key, at));
        }
    }
}

/// Takes up to a team's worth of free stores: on different machines, and from the fullest zones that it lacks.
fn draft(fleet: &Fleet, free: &mut [VecDeque<NodeId>]) -> Vec<NodeId> {
    let mut members = Vec::new();
    while members.len() < COPIES {
        let offer = |(zone, stores): (usize, &VecDeque<NodeId>)| {
            let at = stores.iter().position(|&node| !fleet.shares_machine(node, &members))?;
            Some((fleet.crowding(stores[at], &members), Reverse(stores.len()), zone, at))
        };
        let Some((.., zone, at)) = free.iter().enumerate().filter_map(offer).min() else { break };
        members.extend(free[zone].remove(at));
    }
    members
}
