//! Teams: three stores that hold the same shards.
//!
//! A store whose shards all have the same members talks to two others, so its shards share packets, syncs
//! and heartbeats. Two failures also meet in one shard far more rarely.
//!
//! Teams are not stored. Each round reads them off the placement: the member sets with the most shards win,
//! and the stores that are left form new ones. A move into a team strengthens it, so the next round, or the next
//! controller, finds the same. Stores that fit no team are loners, and take single copies from all.
//!
//! The two survivors of a loss wait for a third that is short of copies, so nothing is copied a second time
//! until a new store has to be filled anyway.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::{HashMap, NodeId};

use super::fleet::{Fleet, Scale};
use crate::COPIES;

/// In a smaller cluster a store has few peers anyway, and repairs are faster with all of them.
const LEAST_STORES: u64 = 9;

/// So many loners can take copies from the teams in one round.
const LONERS_SERVED: usize = 8;

pub(super) type Team = [NodeId; COPIES];

/// How many shards each set of members has, and each store, or will have once they have split.
#[derive(Debug, Default)]
pub(super) struct Census {
    sets: BTreeMap<Team, u64>,
    held: HashMap<NodeId, u64>,
}

impl Census {
    pub fn count(&mut self, members: &[NodeId], shards: u64) {
        if let Ok(mut team) = Team::try_from(members) {
            team.sort_unstable();
            *self.sets.entry(team).or_default() += shards;
            team.into_iter().for_each(|node| *self.held.entry(node).or_default() += shards);
        }
    }

    /// The pairs of free stores that have nearly all their shards in common, those with the most first.
    fn survivors(&self, is_free: impl Fn(NodeId) -> bool) -> Vec<[NodeId; 2]> {
        let mut pairs = BTreeMap::new();
        for (&[a, b, c], &shards) in &self.sets {
            for pair in [[a, b], [a, c], [b, c]].into_iter().filter(|&[x, y]| is_free(x) && is_free(y)) {
                *pairs.entry(pair).or_default() += shards;
            }
        }
        pairs.retain(|pair, shards| pair.iter().all(|node| 3 * *shards >= 2 * self.held[node]));
        largest_first(&pairs)
    }
}

fn largest_first<T: Copy>(counts: &BTreeMap<T, u64>) -> Vec<T> {
    let mut all = Vec::from_iter(counts.iter().filter(|(_, count)| **count > 0));
    all.sort_by_key(|(_, count)| Reverse(**count));
    all.into_iter().map(|(&item, _)| item).collect()
}

#[derive(Debug, Default)]
pub(super) struct Teams {
    /// With the key of each in `takers`.
    all: Vec<(Team, u64)>,
    of: HashMap<NodeId, usize>,
    /// The teams whose members can all take a shard now, lightest first.
    takers: BTreeSet<(u64, usize)>,
    lightest_loners: Vec<NodeId>,
}

impl Teams {
    pub fn new(fleet: &Fleet, census: Census) -> Self {
        let mut teams = Self::default();
        if fleet.open_stores() < LEAST_STORES {
            return teams;
        }
        // A team outlasts a member's restart, until the repairs have taken that member's shards.
        for set in largest_first(&census.sets) {
            // A repair may put one shard on three loners by chance.
            let is_free = |&node: &NodeId| teams.is_loner(node) && !fleet.is_leaving(node);
            let is_no_chance = census.sets[&set] > 1 || set.iter().any(|&node| fleet.is_short(node));
            if is_no_chance && set.iter().all(is_free) {
                teams.add_if_spread(fleet, &set);
            }
        }
        let survivors = census.survivors(|node| teams.is_loner(node) && fleet.is_open(node));
        teams.complete(fleet, &survivors);
        teams.form_of_the_rest(fleet, &BTreeSet::from_iter(survivors.concat()));
        let mut loners = Vec::from_iter(fleet.open_by_zone().flatten().filter(|&node| teams.is_loner(node)));
        loners.sort_by_key(|&node| fleet.burden(Scale::Copies, node));
        teams.lightest_loners = loners.into_iter().take(LONERS_SERVED).collect();
        teams
    }

    fn complete(&mut self, fleet: &Fleet, survivors: &[[NodeId; 2]]) {
        let is_fit = |&node: &NodeId| self.is_loner(node) && fleet.is_short(node);
        let mut short = Vec::from_iter(fleet.open_by_zone().flatten().filter(is_fit));
        for &[a, b] in survivors {
            if self.is_loner(a)
                && self.is_loner(b)
                && let Some(at) =
                    short.iter().position(|&c| self.is_loner(c) && self.add_if_spread(fleet, &[a, b, c]))
            {
                short.swap_remove(at);
            }
        }
    }

    fn form_of_the_rest(&mut self, fleet: &Fleet, survivors: &BTreeSet<NodeId>) {
        let is_free = |node: &NodeId| self.is_loner(*node) && !survivors.contains(node);
        let mut free = Vec::from_iter(fleet.open_by_zone().map(|zone| zone.filter(is_free).collect()));
        while self.add_if_spread(fleet, &draft(fleet, &mut free)) {}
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

    pub fn lightest_loners(&self) -> &[NodeId] {
        &self.lightest_loners
    }

    fn is_loner(&self, node: NodeId) -> bool {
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
