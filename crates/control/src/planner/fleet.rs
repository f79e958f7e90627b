//! The stores as one round of planning sees them: what each carries, and what it could take.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::version::SIXTH;
use tidewell_model::{HashMap, Millis, NodeId, Text};

use super::condition::Condition;
use super::teams::{LEAST_STORES, TeamId};
use crate::COPIES;
use crate::atlas::Atlas;
use crate::protocol::Appetite;
use crate::roll::Roll;

/// What a store may have under way of each kind of change. A shard of any size or load takes all of it.
pub(super) const TURN: u64 = 8;
/// Across the fleet, one shard in use may be in each kind of change for so many stores, or this many in a smaller fleet.
const STORES_PER_CHANGE: u64 = 16;
const LEAST_CHANGES: u64 = 8;
/// An outage is this many machines, and a fifth of all, whose stores are down and may return.
const OUTAGE_MACHINES: usize = 3;
/// From here on the control group's machines hold no shards. They are then a fortieth of all at most.
const DEDICATED_FROM_MACHINES: usize = 200;

/// The two things that a store has a share of, and takes turns to gain or lose.
#[derive(Clone, Copy, Debug)]
pub(super) enum Scale {
    Copies,
    Leads,
}

#[derive(Debug, Default)]
pub(super) struct Store {
    pub id: NodeId,
    pub machine: usize,
    pub zone: usize,
    /// All have the same until the cluster has teams.
    pub team: Option<TeamId>,
    pub is_up: bool,
    /// On the word of a witness. One that is not up may only be late with its report.
    pub is_down: bool,
    pub is_draining: bool,
    /// It is up, and is neither draining nor stopping.
    pub is_staying: bool,
    /// Its machine is kept for the control group.
    pub is_dedicated: bool,
    /// It is staying, and not dedicated.
    pub is_open: bool,
    /// Its disk does not keep up with the copies that it has.
    pub stalls: bool,
    pub is_relieved: bool,
    pub is_spared: bool,
    /// Its free disk beyond the reserve.
    pub room: u64,
    pub cores: u64,
    pub appetite: Appetite,
    pub condition: Condition,
    /// The part of all hashes that it holds and leads, once all plans are done.
    weights: [u64; 2],
    spent: [u64; 2],
}

impl Store {
    pub fn weight(&self, scale: Scale) -> u64 {
        self.weights[scale as usize]
    }

    pub fn has_turn(&self, scale: Scale, cost: u64) -> bool {
        self.spent[scale as usize] + cost <= TURN
    }

    /// How many of the others are in its zone.
    pub fn crowding(&self, others: &[&Self]) -> usize {
        others.iter().filter(|other| other.zone == self.zone).count()
    }

    pub fn shares_machine(&self, others: &[&Self]) -> bool {
        others.iter().any(|other| other.machine == self.machine)
    }
}

#[derive(Debug, Default)]
pub(super) struct Fleet {
    stores: Vec<Store>,
    index: HashMap<NodeId, usize>,
    /// Stands for any node that the map lacks.
    stranger: Store,
    /// The requests a second that each machine leads, and a part of those that it follows.
    work: Vec<f64>,
    mean_work: f64,
    /// The open stores of each.
    teams: BTreeMap<TeamId, Vec<usize>>,
    pub has_teams: bool,
    open: u64,
    open_zones: usize,
    means: [u64; 2],
    changes: [u64; 2],
}

fn number<'a>(numbers: &mut HashMap<Option<&'a Text>, usize>, name: Option<&'a Text>) -> usize {
    let next = numbers.len();
    *numbers.entry(name).or_insert(next)
}

impl Fleet {
    pub fn new(now: Millis, atlas: &Atlas, roll: &Roll, conditions: &HashMap<NodeId, Condition>) -> Self {
        let stranger = Store {
            machine: usize::MAX,
            zone: usize::MAX,
            is_down: true,
            is_draining: true,
            ..Store::default()
        };
        let (mut fleet, mut machines, mut zones) =
            (Self { stranger, ..Self::default() }, HashMap::default(), HashMap::default());
        for (info, is_draining) in atlas.nodes().filter(|(info, _)| info.role.stores()) {
            let (id, activity) = (info.id(), roll.activity(now, info.id()));
            let is_staying = !is_draining && activity.is_some_and(|it| !it.stopping);
            let condition = conditions.get(&id).copied().unwrap_or_default();
            fleet.index.insert(id, fleet.stores.len());
            fleet.stores.push(Store {
                id,
                machine: number(&mut machines, Some(&info.machine)),
                zone: number(&mut zones, info.zone.as_ref()),
                team: atlas.team(id),
                is_up: activity.is_some(),
                is_down: roll.is_down(id),
                is_draining,
                is_staying,
                is_open: is_staying,
                stalls: activity.is_some_and(|it| it.remarks.stalls) || now < condition.shunned_until,
                is_relieved: condition.is_relieved(now),
                is_spared: now < condition.spared_until,
                room: activity.and_then(|it| it.room).unwrap_or(u64::MAX),
                cores: activity.map_or(0, |it| it.remarks.cores.into()),
                appetite: activity.map_or(Appetite::Sated, |it| it.appetite()),
                condition,
                ..Store::default()
            });
        }
        fleet.work = vec![0.0; machines.len()];
        if machines.len() >= DEDICATED_FROM_MACHINES {
            let hosts = Vec::from_iter(atlas.control().iter().map(|&node| fleet.store(node).machine));
            for store in fleet.stores.iter_mut().filter(|store| hosts.contains(&store.machine)) {
                (store.is_dedicated, store.is_open) = (true, false);
            }
        }
        fleet.has_teams = atlas.cluster_version() >= SIXTH
            && fleet.stores.iter().filter(|it| !it.is_draining).count() >= LEAST_STORES;
        for (at, store) in fleet.stores.iter_mut().enumerate() {
            store.team = if fleet.has_teams { store.team } else { Some(0) };
            if let Some(team) = store.team.filter(|_| store.is_open) {
                fleet.teams.entry(team).or_default().push(at);
            }
        }
        fleet.open = fleet.open().count() as u64;
        fleet.open_zones = BTreeSet::from_iter(fleet.open().map(|store| store.zone)).len();
        fleet
    }

    pub fn store(&self, node: NodeId) -> &Store {
        self.index.get(&node).map_or(&self.stranger, |&at| &self.stores[at])
    }

    pub fn stores(&self, nodes: &[NodeId]) -> Vec<&Store> {
        nodes.iter().map(|&node| self.store(node)).collect()
    }

    pub fn all(&self) -> impl Iterator<Item = &Store> {
        self.stores.iter()
    }

    pub fn open(&self) -> impl Iterator<Item = &Store> {
        self.all().filter(|store| store.is_open)
    }

    pub fn open_stores(&self) -> u64 {
        self.open.max(1)
    }

    /// Its open stores.
    pub fn team(&self, team: Option<TeamId>) -> impl Iterator<Item = &Store> + Clone {
        team.and_then(|team| self.teams.get(&team)).into_iter().flatten().map(|&at| &self.stores[at])
    }

    /// Those with an open store.
    pub fn zones(&self) -> usize {
        self.open_zones
    }

    pub fn machines(&self) -> usize {
        self.work.len()
    }

    pub fn has_outage(&self) -> bool {
        let running = self
            .all()
            .filter(|it| it.is_up || it.is_draining || it.condition.is_written_off)
            .map(|it| it.machine);
        let down = self.machines() - BTreeSet::from_iter(running).len();
        down >= OUTAGE_MACHINES && down * 5 >= self.machines()
    }

    /// Whether they are all on different machines, and in as many zones as can be.
    pub fn is_spread(&self, members: &[&Store]) -> bool {
        let places = || (0..members.len()).map(|at| (members[at], &members[..at]));
        let zones = places().filter(|(store, before)| store.crowding(before) == 0).count();
        zones >= self.open_zones.min(COPIES) && !places().any(|(store, before)| store.shares_machine(before))
    }

    /// Three stores that are spread: as many as can be of `first`, in their order, and then the lightest of `others`.
    pub fn trio<'a>(
        &self,
        first: &[&'a Store],
        others: impl Iterator<Item = &'a Store> + Clone,
    ) -> Option<Vec<&'a Store>> {
        let mut trio = Vec::new();
        while trio.len() < COPIES {
            let ranks = first.iter().copied().zip(0..);
            let ranks =
                ranks.chain(others.clone().map(|it| (it, first.len() as u64 + it.weight(Scale::Copies))));
            let lacks_zone = trio.len() < self.open_zones;
            let free = ranks.filter(|(store, _)| !store.shares_machine(&trio));
            let (next, _) = free.min_by_key(|(it, rank)| (lacks_zone && it.crowding(&trio) > 0, *rank))?;
            trio.push(next);
        }
        self.is_spread(&trio).then_some(trio)
    }

    /// Whether the team could hold a shard by itself.
    pub fn is_whole(&self, team: Option<TeamId>) -> bool {
        self.trio(&[], self.team(team)).is_some()
    }

    pub fn mean(&self, scale: Scale) -> u64 {
        self.means[scale as usize]
    }

    /// The requests a second on the store's machine, and on the mean one.
    pub fn work(&self, store: &Store) -> (f64, f64) {
        (self.work.get(store.machine).copied().unwrap_or(0.0), self.mean_work)
    }

    pub fn has_turn(&self, scale: Scale) -> bool {
        self.changes[scale as usize] < LEAST_CHANGES.max(self.open / STORES_PER_CHANGE)
    }

    pub fn count_change(&mut self, scale: Scale) {
        self.changes[scale as usize] += 1;
    }

    fn edit(&mut self, node: NodeId, edit: impl FnOnce(&mut Store)) {
        self.index.get(&node).map(|&at| &mut self.stores[at]).map(edit);
    }

    pub fn add(&mut self, scale: Scale, node: NodeId, weight: i64) {
        self.edit(node, |it| it.weights[scale as usize] = it.weight(scale).saturating_add_signed(weight));
    }

    pub fn add_work(&mut self, node: NodeId, work: f64) {
        let machine = self.store(node).machine;
        self.work.get_mut(machine).into_iter().for_each(|sum| *sum += work);
    }

    pub fn spend(&mut self, scale: Scale, node: NodeId, cost: u64) {
        self.edit(node, |it| it.spent[scale as usize] += cost);
    }

    /// Ends the adding up of what is, before any choice is made.
    pub fn close_tally(&mut self) {
        // A store that restarts keeps its copies, and must not shift the mean.
        let counts = |it: &&Store| it.is_open || !it.is_draining && it.weight(Scale::Copies) > 0;
        let count = self.all().filter(counts).count().max(1) as u64;
        self.means = [Scale::Copies, Scale::Leads]
            .map(|scale| self.all().map(|it| it.weight(scale)).sum::<u64>() / count);
        self.mean_work = self.work.iter().sum::<f64>() / self.machines().max(1) as f64;
    }
}
