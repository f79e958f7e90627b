//! The stores as one round of planning sees them: what each carries, and who should get more.

use std::collections::BTreeSet;

use tidewell_model::{HashMap, Millis, NodeId, Text};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::cpus::Cpus;
use super::filling::Filling;
use crate::COPIES;
use crate::atlas::Atlas;
use crate::roll::Roll;

/// What one store may have under way, as a source or a target, in the units of `Subject::cost`.
const BUDGET: u64 = 32;
/// One shard in use may be changing for so many stores, or this many in a smaller fleet. Repairs do not wait for a turn.
const STORES_PER_TURN: u64 = 16;
const LEAST_TURNS: u64 = 8;
/// An outage is this many machines, and a fifth of all, without a running store.
const OUTAGE_MACHINES: usize = 3;

/// From here on the control group's machines hold no shards. They are then a fortieth of all at most.
const DEDICATED_FROM_MACHINES: usize = 200;

/// The two things that are spread evenly.
#[derive(Clone, Copy, Debug)]
pub(super) enum Scale {
    Copies,
    Leads,
}

/// Lightest first. The middle part breaks ties at random, so that repairs go to varied stores.
type Rank = (u64, u64, usize);

#[derive(Debug)]
struct Store {
    id: NodeId,
    machine: usize,
    zone: usize,
    up: bool,
    draining: bool,
    /// It is up, and is neither draining nor stopping.
    staying: bool,
    /// Its machine is kept for the control group.
    dedicated: bool,
    /// It may be given more.
    open: bool,
    room: u64,
    busy: u16,
    most_leads: u64,
    weights: [u64; 2],
    /// The shards that it leads.
    leads: u64,
    spent: u64,
    rank: Option<Rank>,
}

impl Store {
    /// With so much more on it.
    fn weight(&self, scale: Scale, more: u64) -> u64 {
        self.weights[scale as usize] + more
    }
}

#[derive(Debug, Default)]
pub(super) struct Fleet {
    stores: Vec<Store>,
    index: HashMap<NodeId, usize>,
    machines: Vec<Vec<usize>>,
    /// For each zone, its open stores that have budget left.
    takers: Vec<BTreeSet<Rank>>,
    open: u64,
    open_zones: usize,
    means: [u64; 2],
    pub shards: u64,
    pub load: u64,
    pub turns_taken: u64,
    pub cpus: Cpus,
    pub filling: Filling,
}

fn number<'a>(numbers: &mut HashMap<Option<&'a Text>, usize>, name: Option<&'a Text>) -> usize {
    let next = numbers.len();
    *numbers.entry(name).or_insert(next)
}

impl Fleet {
    pub fn new(now: Millis, atlas: &Atlas, roll: &Roll) -> Self {
        let (mut fleet, mut machines, mut zones) = (Self::default(), HashMap::default(), HashMap::default());
        for (info, draining) in atlas.nodes().filter(|(info, _)| info.role.stores()) {
            let (id, at) = (info.id(), fleet.stores.len());
            let machine = number(&mut machines, Some(&info.machine));
            let zone = number(&mut zones, info.zone.as_ref());
            let activity = roll.activity(now, id);
            let (up, open) = (activity.is_some(), !draining && activity.is_some_and(|it| !it.stopping));
            fleet.stores.push(Store {
                id,
                machine,
                zone,
                up,
                draining,
                staying: open,
                dedicated: false,
                open,
                room: activity.and_then(|it| it.room).unwrap_or(u64::MAX),
                most_leads: activity.and_then(|it| it.most_leads).unwrap_or(u64::MAX),
                busy: activity.map_or(0, |it| it.busy),
                weights: [0; 2],
                leads: 0,
                spent: 0,
                rank: None,
            });
            fleet.index.insert(id, at);
            fleet.machines.resize(machines.len(), Vec::new());
            fleet.machines[machine].push(at);
        }
        if machines.len() >= DEDICATED_FROM_MACHINES {
            let members = atlas.control().iter().filter_map(|node| fleet.index.get(node));
            let hosts = Vec::from_iter(members.map(|&at| fleet.stores[at].machine));
            for store in fleet.stores.iter_mut().filter(|store| hosts.contains(&store.machine)) {
                (store.dedicated, store.open) = (true, false);
            }
        }
        fleet.open = fleet.open().count() as u64;
        fleet.takers.resize(zones.len(), BTreeSet::new());
        fleet.open_zones = BTreeSet::from_iter(fleet.open().map(|store| store.zone)).len();
        fleet
    }

    fn store(&self, node: NodeId) -> Option<&Store> {
        self.index.get(&node).map(|&at| &self.stores[at])
    }

    fn open(&self) -> impl Iterator<Item = &Store> {
        self.stores.iter().filter(|store| store.open)
    }

    pub fn open_by_zone(&self) -> impl Iterator<Item = impl Iterator<Item = NodeId>> {
        let mut zones = vec![Vec::new(); self.takers.len()];
        self.open().for_each(|store| zones[store.zone].push(store.id));
        zones.into_iter().map(Vec::into_iter)
    }

    /// Whether it has lagged, and is not yet willing to lead one more shard.
    pub fn is_wary(&self, node: NodeId) -> bool {
        self.store(node).is_some_and(|store| store.leads >= store.most_leads)
    }

    /// Of each machine that has any, the open stores and the share of the time that its cores are busy.
    pub fn busy_shares(&self) -> impl Iterator<Item = (Vec<NodeId>, f64)> {
        self.machines.iter().filter_map(|stores| {
            let open = stores.iter().map(|&at| &self.stores[at]).filter(|store| store.open);
            let busy = open.clone().map(|store| store.busy).max()?;
            Some((open.map(|store| store.id).collect(), f64::from(busy) / 1e3))
        })
    }

    pub fn has_turn(&self) -> bool {
        self.turns_taken < LEAST_TURNS.max(self.open / STORES_PER_TURN)
    }

    pub fn open_stores(&self) -> u64 {
        self.open.max(1)
    }

    /// With or without budget.
    pub fn open_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.open().map(|store| store.id)
    }

    pub fn machines(&self) -> usize {
        self.machines.len()
    }

    pub fn is_all_up(&self) -> bool {
        self.stores.iter().all(|store| store.up)
    }

    pub fn has_outage(&self) -> bool {
        let is_down = |&at: &usize| !self.stores[at].up && !self.stores[at].draining;
        let down = self.machines.iter().filter(|stores| stores.iter().all(is_down)).count();
        down >= OUTAGE_MACHINES && down * 5 >= self.machines.len()
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.store(node).is_some_and(|store| store.up)
    }

    pub fn is_open(&self, node: NodeId) -> bool {
        self.store(node).is_some_and(|store| store.open)
    }

    pub fn is_staying(&self, node: NodeId) -> bool {
        self.store(node).is_some_and(|store| store.staying)
    }

    /// It is handing its shards over by itself, as before a restart.
    pub fn is_stopping(&self, node: NodeId) -> bool {
        self.store(node).is_some_and(|store| store.up && !store.draining && !store.staying)
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.store(node).is_none_or(|store| store.draining)
    }

    /// Those that are up.
    pub fn draining_with_budget(&self) -> impl Iterator<Item = NodeId> {
        self.stores.iter().filter(|it| it.up && it.draining && it.spent < BUDGET).map(|it| it.id)
    }

    /// Whether it is to give up its shards.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.store(node).is_none_or(|store| store.draining || store.dedicated || store.room == 0)
    }

    /// Whether more than this is free on its disk, beyond the reserve.
    pub fn has_room(&self, node: NodeId, bytes: u64) -> bool {
        self.store(node).is_some_and(|store| store.room > bytes)
    }

    /// Whether it has less than half its share of copies.
    pub fn is_short(&self, node: NodeId) -> bool {
        2 * self.mean_weight(Scale::Copies, &[node], 0) < self.means[Scale::Copies as usize]
    }

    /// Or nearly.
    pub fn has_its_share(&self, node: NodeId) -> bool {
        self.mean_weight(Scale::Copies, &[node], 0) * 100 >= self.means[Scale::Copies as usize] * 85
    }

    pub fn has_budget(&self, node: NodeId) -> bool {
        self.store(node).is_none_or(|store| store.spent < BUDGET)
    }

    pub fn shares_machine(&self, node: NodeId, others: &[NodeId]) -> bool {
        let machine = |node| self.store(node).map(|store| store.machine);
        others.iter().any(|&other| machine(other) == machine(node))
    }

    /// How many of the others are in the node's zone.
    pub fn crowding(&self, node: NodeId, others: &[NodeId]) -> usize {
        let zone = |node| self.store(node).map(|store| store.zone);
        others.iter().filter(|&&other| zone(other) == zone(node)).count()
    }

    /// Whether they are all on different machines, and in as many zones as can be.
    pub fn is_spread(&self, members: &[NodeId]) -> bool {
        let places = || (0..members.len()).map(|at| (members[at], &members[..at]));
        let zones = places().filter(|&(node, before)| self.crowding(node, before) == 0).count();
        zones >= self.open_zones.min(COPIES)
            && !places().any(|(node, before)| self.shares_machine(node, before))
    }

    /// With so much more on each.
    pub fn mean_weight(&self, scale: Scale, nodes: &[NodeId], more: u64) -> u64 {
        let stores = nodes.iter().filter_map(|&node| self.store(node));
        stores.map(|store| store.weight(scale, more)).sum::<u64>() / nodes.len().max(1) as u64
    }

    /// Its own weight, and a little of its machine's, for stores on one machine share its cores.
    pub fn burden(&self, scale: Scale, node: NodeId) -> u64 {
        let Some(store) = self.store(node) else { return u64::MAX };
        let machine = &self.machines[store.machine];
        let sum: u64 = machine.iter().map(|&at| self.stores[at].weight(scale, 0)).sum();
        4 * store.weight(scale, 0) + sum / machine.len() as u64
    }

    /// Whether moving the weight is worth it. It must narrow the gap by a margin, so no later round moves
    /// it back, and one of the two must be well off the mean, so noise moves nothing.
    pub fn would_even_out(&self, scale: Scale, weight: u64, from: &[NodeId], to: &[NodeId]) -> bool {
        let (heavy, light) = (self.mean_weight(scale, from, 0), self.mean_weight(scale, to, 0));
        let mean = self.means[scale as usize];
        heavy > self.mean_weight(scale, to, weight * 3 / 2)
            && (heavy * 100 > mean * 115 || light * 100 < mean * 85)
    }

    /// Whether a copy would leave the store well above the mean, and above those that hold it now.
    pub fn would_overload(&self, weight: u64, from: &[NodeId], to: NodeId) -> bool {
        let after = self.mean_weight(Scale::Copies, &[to], weight);
        after > self.mean_weight(Scale::Copies, from, 0) + weight * 3 / 2
            && after * 100 > self.means[Scale::Copies as usize] * 115
    }

    /// The best new member beside `kept`: on another machine, in the emptiest zone, and then the lightest.
    pub fn taker(&self, kept: &[NodeId], fits: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let best_of = |zone: &BTreeSet<Rank>| {
            let mut stores = zone.iter().map(|&rank| (rank, self.stores[rank.2].id));
            let (rank, node) = stores.find(|&(_, node)| !self.shares_machine(node, kept) && fits(node))?;
            Some((self.crowding(node, kept), rank, node))
        };
        self.takers.iter().filter_map(best_of).min().map(|(.., node)| node)
    }

    /// Whether a store that would crowd `kept` less could take the copy, once it has budget.
    pub fn has_better_zone(&self, taker: NodeId, kept: &[NodeId], fits: impl Fn(NodeId) -> bool) -> bool {
        let crowding = self.crowding(taker, kept);
        let is_better =
            |node| self.crowding(node, kept) < crowding && !self.shares_machine(node, kept) && fits(node);
        crowding > 0 && self.open_zones > 1 && self.open_nodes().any(is_better)
    }

    pub fn add(&mut self, scale: Scale, node: NodeId, weight: i64) {
        if let Some(&at) = self.index.get(&node) {
            let total = &mut self.stores[at].weights[scale as usize];
            *total = total.saturating_add_signed(weight);
        }
    }

    pub fn count_lead(&mut self, node: NodeId, change: i64) {
        if let Some(&at) = self.index.get(&node) {
            self.stores[at].leads = self.stores[at].leads.saturating_add_signed(change);
        }
    }

    pub fn spend(&mut self, node: NodeId, cost: u64) {
        if let Some(&at) = self.index.get(&node) {
            self.stores[at].spent += cost;
        }
    }

    /// Ends the adding up of what is, before any choice is made.
    pub fn close_tally(&mut self) {
        // A store that restarts keeps its copies, and must not shift the mean.
        let mean = |scale| {
            let counted = self
                .stores
                .iter()
                .filter(|it| it.open || !it.draining && !it.dedicated && it.weight(scale, 0) > 0);
            let (sum, count) =
                counted.fold((0, 0), |(sum, count), it| (sum + it.weight(scale, 0), count + 1));
            sum / count.max(1)
        };
        self.means = [Scale::Copies, Scale::Leads].map(mean);
        (0..self.stores.len()).for_each(|at| self.rank(at));
    }

    /// Brings the order of takers up to date after a change to the node.
    pub fn rerank(&mut self, node: NodeId) {
        let siblings = self.store(node).map(|store| self.machines[store.machine].clone());
        siblings.into_iter().flatten().for_each(|at| self.rank(at));
    }

    fn rank(&mut self, at: usize) {
        let burden = self.burden(Scale::Copies, self.stores[at].id);
        let store = &mut self.stores[at];
        let takers = &mut self.takers[store.zone];
        if let Some(rank) = store.rank.take() {
            takers.remove(&rank);
        }
        if store.open && store.spent < BUDGET {
            let luck = xxh3_64_with_seed(&store.id.0.to_le_bytes(), burden);
            takers.insert(*store.rank.insert((burden, luck, at)));
        }
    }
}
