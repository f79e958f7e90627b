//! Keeping the layout in shape: enough shards, each in three zones and one team, and a share of them for each store.
//!
//! All of it goes by the widths of shards, and none by their loads. So a cluster whose stores stay the same is at rest.

use std::collections::BTreeMap;

use tidewell_model::NodeId;
use tidewell_model::cluster_history::Reason;

use super::fleet::{Fleet, Scale, Store};
use super::subject::{ALL_HASHES, Subject, Wish};
use super::{load, repair};
use crate::genesis::FEW_SHARDS_PER_STORE;
use crate::protocol::Order;

/// The most shards that one order makes of an unused one. Any other is halved.
const MOST_PIECES: u64 = 8;
/// Each shard costs its stores a little CPU time. So beyond this many, a cluster wants only as many as its cores bear well.
const MANY_SHARDS: u64 = 96;
const SHARDS_PER_TWO_CORES: u64 = 3;
/// So many of the stores that lack copies are offered each shard in a round.
const TAKERS_TRIED: usize = 8;
/// Stores that share their cores report about the same busy share.
const AS_BUSY: f64 = 0.05;

pub(super) struct Layout {
    /// The weight of the widest shard that need not be split.
    widest: u64,
    split_bytes: u64,
    /// The stores that are to get more copies, lightest first.
    filling: Vec<NodeId>,
}

/// Whether the store has so little that it is to be filled. A loss elsewhere does not leave a store so far behind.
pub(super) fn is_short(fleet: &Fleet, store: &Store) -> bool {
    10 * store.weight(Scale::Copies) < 7 * fleet.mean(Scale::Copies)
}

/// Whether moving the weight narrows the gap by a margin, so that no later round moves it back.
fn evens_out(weight: u64, from: u64, to: u64) -> bool {
    from > to + weight * 3 / 2
}

fn mean(stores: &[&Store], scale: Scale) -> u64 {
    stores.iter().map(|it| it.weight(scale)).sum::<u64>() / stores.len().max(1) as u64
}

impl Layout {
    pub fn new(fleet: &Fleet, shards_per_store: usize, split_bytes: u64) -> Self {
        let per_store = (3 * shards_per_store as u64).div_ceil(4);
        let mut machines = BTreeMap::<usize, (u64, u64)>::new();
        for store in fleet.open() {
            let (stores, cores) = machines.entry(store.machine).or_default();
            (*stores, *cores) = (*stores + 1, store.cores.max(*cores));
        }
        let few = per_store.min(FEW_SHARDS_PER_STORE as u64);
        let borne =
            |(stores, cores)| u64::clamp(cores * SHARDS_PER_TWO_CORES / 2, few * stores, per_store * stores);
        let least =
            (per_store * fleet.open_stores()).min(MANY_SHARDS).max(machines.into_values().map(borne).sum());
        let widest = ALL_HASHES / least;
        let is_filling = |it: &&Store| (it.condition.is_filling || is_short(fleet, it)) && !it.is_relieved;
        let mut filling = Vec::from_iter(fleet.open().filter(is_filling));
        filling.sort_by_key(|it| (it.weight(Scale::Copies), it.team));
        Self { widest: widest + widest / 16, split_bytes, filling: filling.iter().map(|it| it.id).collect() }
    }

    /// For a group whose members are all well.
    pub fn wish(&self, subject: &Subject, fleet: &Fleet) -> Option<Wish> {
        let zone = || Some((into_zone(subject, fleet)?, Reason::Zone));
        if subject.is_control() {
            return zone();
        }
        let pieces = subject.weight().div_ceil(self.widest).next_power_of_two();
        let most = if subject.is_unused() { MOST_PIECES } else { 2 };
        let growth = || Some((even_split(subject, pieces.min(most))?, Reason::Growth));
        let is_large = subject.report.bytes > self.split_bytes && subject.report.spaces > 1;
        // Unused shards spread before they multiply. Far too wide ones that are in use split first, to move in small parts.
        (even_split(subject, 2).filter(|_| is_large).map(|order| (order, Reason::Size)))
            .or_else(|| growth().filter(|_| pieces > 2 && !subject.is_unused()))
            .or_else(zone)
            .or_else(|| Some((into_team(subject, fleet)?, Reason::Team)))
            .or_else(|| Some((self.fill(subject, fleet)?, Reason::Join)))
            .or_else(growth)
    }

    /// A sliver is what is left around a hot space. Moving it evens nothing out.
    fn is_sliver(&self, subject: &Subject) -> bool {
        subject.weight() * 64 < self.widest
    }

    fn lacks(&self, subject: &Subject, fleet: &Fleet, store: &Store, scale: Scale) -> bool {
        store.weight(scale) + subject.weight().min(self.widest) / 2 <= fleet.mean(scale)
    }

    /// To a store that lacks its share of copies. One whose turn it is comes first.
    fn fill(&self, subject: &Subject, fleet: &Fleet) -> Option<Order> {
        if self.filling.is_empty() || self.is_sliver(subject) {
            return None;
        }
        let (old, cost) = (fleet.stores(&subject.route.replicas), subject.cost(Scale::Copies));
        let fits = |it: &&Store| {
            self.lacks(subject, fleet, it, Scale::Copies)
                && subject.fits_as_move(it)
                && !subject.route.replicas.contains(&it.id)
        };
        let takers = || self.filling.iter().map(|&node| fleet.store(node)).filter(fits);
        let free = takers().filter(|it| it.has_turn(Scale::Copies, cost)).take(TAKERS_TRIED);
        let mates = fleet.team(old.first()?.team).filter(fits).filter(|it| self.filling.contains(&it.id));
        let mut offers = free.chain(mates.take(TAKERS_TRIED)).chain(takers().take(TAKERS_TRIED));
        let members = offers.find_map(|to| {
            match old.iter().any(|it| it.team == to.team) || !fleet.is_whole(to.team) {
                true => with_a_follower_replaced(subject, fleet, &old, to),
                false => in_another_team(subject, fleet, &old, to),
            }
        })?;
        subject.place(fleet, &members)
    }

    /// A copy that lacks its share of leaderships, or any lighter one if the leader has far more than its own.
    pub fn lighter_leader(&self, subject: &Subject, fleet: &Fleet) -> Option<NodeId> {
        let (from, members) = (fleet.store(subject.route.leader?), fleet.stores(&subject.route.replicas));
        let (weight, led) = (subject.weight(), from.weight(Scale::Leads));
        if self.is_sliver(subject) || led <= mean(&members, Scale::Leads) + weight / 4 {
            return None;
        }
        let is_heavy = led > fleet.mean(Scale::Leads) * 5 / 4 + weight / 2;
        let may_take = |to: &&&Store| {
            evens_out(weight, led, to.weight(Scale::Leads))
                && (is_heavy || self.lacks(subject, fleet, to, Scale::Leads))
                && to.is_open
                && !to.is_relieved
                && to.condition.sated_for < super::SETTLING_AT_WORST
                && (load::has_room(subject, fleet, to) || to.condition.busy <= from.condition.busy + AS_BUSY)
        };
        members.iter().filter(may_take).min_by_key(|to| to.weight(Scale::Leads)).map(|to| to.id)
    }
}

/// The leader stays, so that the shard is handed over once at most, when the newcomer has its copy.
fn with_a_follower_replaced<'a>(
    subject: &Subject,
    fleet: &Fleet,
    old: &[&'a Store],
    to: &'a Store,
) -> Option<Vec<&'a Store>> {
    let replacing =
        |from: &Store| Vec::from_iter(old.iter().map(|&it| if it.id == from.id { to } else { it }));
    let givers = || old.iter().filter(|from| fleet.is_spread(&replacing(from)));
    let most = givers().map(|it| it.weight(Scale::Copies)).max()?;
    let from = givers()
        .filter(|it| Some(it.id) != subject.route.leader)
        .max_by_key(|it| it.weight(Scale::Copies))?;
    let held = from.weight(Scale::Copies);
    let has_spare = held + subject.weight() / 2 > most.min(fleet.mean(Scale::Copies) + subject.weight());
    (has_spare && evens_out(subject.weight(), held, to.weight(Scale::Copies))).then(|| replacing(from))
}

fn in_another_team<'a>(
    subject: &Subject,
    fleet: &'a Fleet,
    old: &[&Store],
    to: &'a Store,
) -> Option<Vec<&'a Store>> {
    let given = mean(old, Scale::Copies);
    let may_take = |it: &&Store| {
        subject.fits_as_move(it)
            && !it.is_relieved
            && evens_out(subject.weight(), given, it.weight(Scale::Copies))
    };
    let has_spare = given > fleet.mean(Scale::Copies) && may_take(&to);
    fleet.trio(&[to], fleet.team(to.team).filter(may_take)).filter(|_| has_spare)
}

/// Into a zone that the group lacks.
fn into_zone(subject: &Subject, fleet: &Fleet) -> Option<Order> {
    let old = fleet.stores(&subject.route.replicas);
    let crowded = old.iter().filter(|it| it.crowding(&old) > 1 && Some(it.id) != subject.route.leader);
    let from = crowded.max_by_key(|it| (it.crowding(&old), it.weight(Scale::Copies)))?;
    let mut kept = Vec::from_iter(old.iter().copied().filter(|it| it.id != from.id));
    if fleet.is_spread(&old) && !subject.is_control() {
        return None;
    }
    let is_better = |it: &&Store| it.crowding(&kept) < from.crowding(&kept) && !it.shares_machine(&old);
    kept.push(repair::taker(
        subject,
        fleet.open().filter(is_better).filter(|it| subject.fits_as_move(it)),
        &kept,
    )?);
    subject.place(fleet, &kept)
}

/// A shard that straddles teams goes to the one that has most of it. It stays while one of them lacks a member, so a loss
/// copies only what was lost.
fn into_team(subject: &Subject, fleet: &Fleet) -> Option<Order> {
    let old = fleet.stores(&subject.route.replicas);
    if subject.is_in_one_team(fleet) || !old.iter().all(|it| fleet.is_whole(it.team)) {
        return None;
    }
    let mates = |store: &Store| Vec::from_iter(old.iter().copied().filter(|it| it.team == store.team));
    let rank = |it: &&&Store| {
        let team = Vec::from_iter(fleet.team(it.team));
        (std::cmp::Reverse(mates(it).len()), mean(&team, Scale::Copies))
    };
    let home = old.iter().min_by_key(rank)?;
    let may_take = |it: &&Store| subject.fits_as_move(it) && !it.is_relieved;
    subject.place(fleet, &fleet.trio(&mates(home), fleet.team(home.team).filter(may_take))?)
}

fn even_split(subject: &Subject, pieces: u64) -> Option<Order> {
    let range = subject.route.range;
    let width = u128::from(range.last - range.first) + 1;
    subject.split(
        (1..pieces).map(|n| range.first + (width * u128::from(n) / u128::from(pieces)) as u64).collect(),
    )
}
