//! Teams: three to five stores that hold shards among themselves. The map says which team each store is in.
//!
//! A store then talks to few others, so its shards share packets, syncs and heartbeats. Two failures also meet in one
//! shard far more rarely. Teams change only when a store joins, and never for a loss.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tidewell_model::NodeId;

use super::fleet::{Fleet, Scale, Store};
use crate::COPIES;
use crate::atlas::Atlas;

pub(crate) type TeamId = u64;

/// A smaller cluster is one team.
pub(crate) const LEAST_STORES: usize = 2 * COPIES;

type Teams<'a> = BTreeMap<TeamId, Vec<&'a Store>>;

/// Finds a team for each open store that has none. Gives the stores whose team is new to them.
pub(super) fn seat(fleet: &Fleet, atlas: &Atlas) -> Vec<(NodeId, TeamId)> {
    let (mut teams, mut free) = (Teams::new(), Vec::new());
    for store in fleet.open() {
        store.team.map_or(&mut free, |team| teams.entry(team).or_default()).push(store);
    }
    if free.is_empty() {
        return Vec::new();
    }
    let mut ids = fleet.all().filter_map(|it| it.team).max().map_or(0, |last| last + 1)..;
    let sets = member_sets(atlas);
    // Stores that hold shards together stay together.
    for set in &sets {
        let members = fleet.stores(set);
        if set.iter().all(|&node| free.iter().any(|it| it.id == node)) && fleet.is_spread(&members) {
            free.retain(|it| !set.contains(&it.id));
            teams.extend(ids.next().map(|id| (id, members)));
        }
    }
    teams.values_mut().for_each(|team| complete(fleet, team, &mut free));
    teams.extend(draft(fleet, &mut free).into_iter().zip(&mut ids).map(|(team, id)| (id, team)));
    // The last few may make a team with those that other teams can spare.
    if !free.is_empty() {
        let mut pool = [free.clone(), teams.values().flat_map(|team| spares(fleet, team)).collect()].concat();
        let is_among = |store: &Store, others: &[&Store]| others.iter().any(|it| it.id == store.id);
        for team in draft(fleet, &mut pool) {
            teams.values_mut().chain([&mut free]).for_each(|other| other.retain(|it| !is_among(it, &team)));
            teams.extend(ids.next().map(|id| (id, team)));
        }
    }
    for store in free {
        let together = |team: &[&Store]| {
            let own = sets.iter().filter(|set| set.contains(&store.id));
            own.flatten().filter(|&&node| team.iter().any(|it| it.id == node)).count()
        };
        let rank = |team: &&mut Vec<&Store>| {
            let weight = team.iter().map(|it| it.weight(Scale::Copies)).sum::<u64>();
            (Reverse(together(team)), team.len(), store.shares_machine(team), Reverse(weight))
        };
        match teams.values_mut().min_by_key(rank) {
            Some(team) => team.push(store),
            None => teams.extend(ids.next().map(|id| (id, vec![store]))),
        }
    }
    let seats = teams.iter().flat_map(|(&id, team)| team.iter().map(move |store| (store, id)));
    seats.filter(|(store, id)| store.team != Some(*id)).map(|(store, id)| (store.id, id)).collect()
}

/// Those with the most shards first.
fn member_sets(atlas: &Atlas) -> Vec<Vec<NodeId>> {
    let mut counts = BTreeMap::<_, u64>::new();
    for route in atlas.routes().filter(|it| it.replicas.len() == COPIES) {
        *counts.entry(Vec::from_iter(BTreeSet::from_iter(route.replicas.iter().copied()))).or_default() += 1;
    }
    let mut sets = Vec::from_iter(counts);
    sets.sort_by_key(|(_, count)| Reverse(*count));
    sets.into_iter().map(|(set, _)| set).collect()
}

/// Fills the places that a loss or a retirement has left open.
fn complete<'a>(fleet: &Fleet, team: &mut Vec<&'a Store>, free: &mut Vec<&'a Store>) {
    while fleet.trio(team, [].into_iter()).is_none() {
        let helps = |it: &Store| it.crowding(team) == 0 || team.len() < COPIES && fleet.zones() < COPIES;
        let fit = free.iter().enumerate().filter(|(_, it)| !it.shares_machine(team) && helps(it));
        let Some((at, _)) = fit.min_by_key(|(_, it)| it.crowding(team)) else { return };
        team.push(free.remove(at));
    }
}

/// The members without which the team is still whole. They have the fewest copies to give up.
fn spares<'a>(fleet: &Fleet, team: &[&'a Store]) -> Vec<&'a Store> {
    let mut members = team.to_vec();
    members.sort_by_key(|it| Reverse(it.weight(Scale::Copies)));
    let Some(core) = fleet.trio(&members, [].into_iter()) else { return Vec::new() };
    members.retain(|store| core.iter().all(|it| it.id != store.id));
    members
}

/// Makes as many teams as it can of the free stores: on different machines, and from the fullest zones that each lacks.
fn draft<'a>(fleet: &Fleet, free: &mut Vec<&'a Store>) -> Vec<Vec<&'a Store>> {
    let (mut zones, mut teams) = (BTreeMap::<usize, VecDeque<&Store>>::new(), Vec::new());
    free.drain(..).for_each(|store| zones.entry(store.zone).or_default().push_back(store));
    loop {
        let mut team = Vec::new();
        while team.len() < COPIES {
            let offer = |(&zone, stores): (&usize, &VecDeque<&Store>)| {
                let at = stores.iter().position(|it| !it.shares_machine(&team))?;
                Some((stores[at].crowding(&team), Reverse(stores.len()), zone, at))
            };
            let Some((.., zone, at)) = zones.iter().filter_map(offer).min() else { break };
            team.extend(zones.get_mut(&zone).and_then(|stores| stores.remove(at)));
        }
        if team.len() < COPIES || !fleet.is_spread(&team) {
            free.extend(team.into_iter().chain(zones.into_values().flatten()));
            return teams;
        }
        teams.push(team);
    }
}
