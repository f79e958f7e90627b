//! What one group should do next.

use std::cmp::Reverse;

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::routing::Route;
use tidewell_model::{Millis, NodeId, ShardId, SpaceHash};

use super::cpus::Seats;
use super::fleet::{Fleet, Scale};
use super::policy::Policy;
use super::teams::{Census, Team, Teams};
use super::{Group, Plan};
use crate::protocol::{Order, ShardReport, divides};
use crate::{COPIES, SHARDS_PER_STORE};

/// Weights are in requests a second. A shard weighs this much besides its load, so idle shards spread by number.
const IDLE_WEIGHT: u64 = 100;
/// A lower load weighs as much as this one. It shifts faster than a move pays off, and where it matters, the
/// store lags and hands shards over by itself.
const LEAST_LOAD: u64 = 300;
const BYTES_PER_WEIGHT: u64 = 1 << 20;
/// Below these a group is light: it moves all its copies at once, and several move at a time.
const LIGHT_BYTES: u64 = 8 << 20;
const LIGHT_LOAD: u64 = 50;
/// A store sends or takes eight light copies at a time. Even an empty one adds a peer, with its heartbeats, for all members.
const LIGHT_COST: u64 = 4;
/// A store sends or takes two heavy groups at a time.
const HEAVY_COST: u64 = 16;
/// A new copy needs this many times its size on the disk, since compaction writes it again.
const ROOM_FOR_A_REPAIR: u64 = 2;
/// A move needs more, so that none goes back to a store that has just made room.
const ROOM_FOR_A_MOVE: u64 = 4;
/// By the time that a larger shard has been copied, other spaces may be the busy ones.
const MOST_BYTES_FOR_RELIEF: u64 = 1 << 30;
/// The most shards that one order makes of one.
const MAX_PIECES: u64 = 8;
/// Load splits no more shards once a store has this many on average.
const MAX_SHARDS_PER_STORE: u64 = 32;
const LARGE_CONTROL_GROUP: usize = 5;
/// The control group grows at this many machines, and shrinks again below half of it.
const LARGE_CLUSTER_MACHINES: usize = 20;

pub(super) fn without(nodes: &[NodeId], others: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|node| !others.contains(node)).collect()
}

pub(super) struct Subject<'a> {
    report: &'a ShardReport,
    route: &'a Route,
    load: u64,
    pub recent_load: f64,
    short_for: Millis,
    rests_until: Millis,
    /// How many shards it must become for every store to get its share. A power of two.
    pieces: u64,
}

impl<'a> Subject<'a> {
    pub fn new(group: &'a Group, load: u64, fleet: &Fleet) -> Self {
        let &Group { ref report, recent_load, short_for, rests_until, .. } = group;
        let route = &report.route;
        let widest = u64::MAX / (fleet.open_stores() * SHARDS_PER_STORE as u64);
        let pieces =
            (route.range.last - route.range.first).div_ceil(widest + widest / 16).next_power_of_two();
        Self {
            report,
            route,
            load,
            recent_load,
            short_for,
            rests_until,
            pieces: if route.shard == CONTROL_GROUP { 0 } else { pieces },
        }
    }

    pub fn id(&self) -> ShardId {
        self.route.shard
    }

    pub fn load(&self) -> u64 {
        self.load
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.route.leader
    }

    fn is_in_use(&self) -> bool {
        self.id() != CONTROL_GROUP && self.load.max(self.report.load) > 0
    }

    pub fn take_turn(&self, fleet: &mut Fleet) {
        fleet.turns_taken += u64::from(self.is_in_use());
    }

    /// A shard weighs what its pieces will, so splitting it upsets no balance.
    fn weight(&self, scale: Scale) -> u64 {
        let size = if matches!(scale, Scale::Copies) { self.report.bytes / BYTES_PER_WEIGHT } else { 0 };
        IDLE_WEIGHT * self.pieces + self.load.max(LEAST_LOAD * self.pieces) + size
    }

    fn is_light(&self) -> bool {
        self.report.bytes < LIGHT_BYTES && self.load.max(self.report.load) < LIGHT_LOAD
    }

    fn cost(&self) -> u64 {
        if self.is_light() { LIGHT_COST } else { HEAVY_COST }
    }

    /// Adds the group to the fleet's tally, as it will be once its plan is done.
    pub fn weigh_in(&self, fleet: &mut Fleet, census: &mut Census, plan: Option<&Plan>) {
        let order = plan.map(|plan| &plan.order);
        self.weigh(fleet, order, 1);
        census.count(self.after(order).0, self.pieces);
        if let Some(plan) = plan {
            self.spend(fleet, &plan.newcomers);
        }
        let planned = plan.map_or(&[][..], |plan| &plan.newcomers);
        without(&self.report.learners, planned).into_iter().for_each(|node| fleet.spend(node, self.cost()));
        fleet.shards += 1;
        fleet.load += self.load;
    }

    /// The leader sends each newcomer its copy.
    fn spend(&self, fleet: &mut Fleet, newcomers: &[NodeId]) {
        newcomers.iter().for_each(|&node| fleet.spend(node, self.cost()));
        let copies = newcomers.len().max(1) as u64;
        self.route.leader.into_iter().for_each(|leader| fleet.spend(leader, copies * self.cost()));
    }

    /// The members and the leader, once the order is carried out.
    fn after<'o>(&'o self, order: Option<&'o Order>) -> Seats<'o> {
        match order {
            Some(Order::Place { members, leader }) => (members, Some(*leader)),
            Some(Order::Lead(leader)) => (&self.route.replicas, Some(*leader)),
            Some(Order::Split(_)) | None => (&self.route.replicas, self.route.leader),
        }
    }

    fn weigh(&self, fleet: &mut Fleet, order: Option<&Order>, sign: i64) {
        let (members, leader) = self.after(order);
        fleet.cpus.add((members, leader), sign as f64 * self.recent_load);
        let mut add = |scale, node| fleet.add(scale, node, sign * self.weight(scale) as i64);
        members.iter().for_each(|&member| add(Scale::Copies, member));
        leader.into_iter().for_each(|leader| add(Scale::Leads, leader));
        leader.into_iter().filter(|_| self.id() != CONTROL_GROUP).for_each(|it| fleet.count_lead(it, sign));
    }

    /// The members that the order takes away.
    pub fn leavers(&self, order: &Order) -> Vec<NodeId> {
        without(&self.route.replicas, self.after(Some(order)).0)
    }

    /// Counts a new order in the fleet's tally.
    pub fn book(&self, fleet: &mut Fleet, teams: &mut Teams, order: &Order) {
        self.weigh(fleet, None, -1);
        self.weigh(fleet, Some(order), 1);
        let newcomers = without(self.after(Some(order)).0, &self.route.replicas);
        self.spend(fleet, &newcomers);
        self.take_turn(fleet);
        for &node in newcomers.iter().chain(&self.route.replicas) {
            fleet.rerank(node);
            teams.rerank(fleet, node);
        }
    }

    fn leader_has_budget(&self, fleet: &Fleet) -> bool {
        self.route.leader.is_some_and(|leader| fleet.has_budget(leader))
    }

    pub fn may_start(&self, now: Millis, fleet: &Fleet) -> bool {
        let is_unused = self.is_light() && self.load.max(self.report.load) == 0;
        self.leader_has_budget(fleet)
            && (is_unused || now >= self.rests_until)
            && (!self.is_in_use() || fleet.has_turn())
    }

    fn wanted_copies(&self, fleet: &Fleet) -> usize {
        let is_large = self.route.replicas.len() >= LARGE_CONTROL_GROUP;
        let needed = if is_large { LARGE_CLUSTER_MACHINES / 2 } else { LARGE_CLUSTER_MACHINES };
        if self.id() == CONTROL_GROUP && fleet.machines() >= needed { LARGE_CONTROL_GROUP } else { COPIES }
    }

    fn fits_on(&self, fleet: &Fleet, node: NodeId, times: u64) -> bool {
        fleet.has_room(node, times * self.report.bytes)
    }

    /// Replaces lost, draining and nearly full members, and brings their number right.
    pub fn repair(&self, fleet: &Fleet, waits_for_lost: bool) -> Option<Order> {
        let (members, wanted) = (&self.route.replicas, self.wanted_copies(fleet));
        let mut ranked = members.clone();
        let leaves = if self.id() == CONTROL_GROUP { Fleet::is_draining } else { Fleet::is_leaving };
        ranked.retain(|&node| !leaves(fleet, node) && (waits_for_lost || !self.report.lost.contains(&node)));
        ranked
            .sort_by_key(|node| (!self.report.caught_up.contains(node), fleet.burden(Scale::Copies, *node)));
        let mut kept = Vec::new();
        for node in ranked {
            if kept.len() < wanted && !fleet.shares_machine(node, &kept) {
                kept.push(node);
            }
        }
        let fits = |node| !members.contains(&node) && self.fits_on(fleet, node, ROOM_FOR_A_REPAIR);
        while kept.len() < wanted
            && let Some(taker) = fleet.taker(&kept, fits)
        {
            // Only a missing copy is too urgent to wait for the budget of a store in the right zone.
            if self.report.caught_up.len() >= COPIES && fleet.has_better_zone(taker, &kept, fits) {
                return None;
            }
            kept.push(taker);
        }
        let can_finish = kept.iter().all(|&node| fleet.is_staying(node));
        // Members stay, whatever their state, until others can take their places. The lost are replaced first.
        for &node in members.iter().filter(|node| self.report.caught_up.contains(node)) {
            if kept.len() < COPIES && fleet.is_up(node) && !fleet.shares_machine(node, &kept) {
                kept.push(node);
            }
        }
        // A drain that has no other store to go to would otherwise leave the group with two copies for good.
        let is_spare = |&node: &NodeId| {
            !members.contains(&node)
                && !fleet.shares_machine(node, &kept)
                && self.fits_on(fleet, node, ROOM_FOR_A_REPAIR)
        };
        let lacks_one =
            kept.len() + 1 == COPIES && members.iter().any(|node| self.report.lost.contains(node));
        if lacks_one && !fleet.open_nodes().any(|node| is_spare(&node)) {
            let spare = fleet.draining_with_budget().find(is_spare);
            kept.extend(spare);
        }
        let gains = kept.iter().any(|node| !members.contains(node));
        let is_enough = kept.len() >= COPIES.min(members.len()) && (gains || kept.len() < members.len());
        if !is_enough || !can_finish || !self.leader_has_budget(fleet) {
            return None;
        }
        self.placement(fleet, kept)
    }

    /// What would spread a healthy shard better.
    pub fn improvement(&self, fleet: &Fleet, teams: &Teams, policy: &Policy) -> Option<Order> {
        let lead = || self.better_leader(fleet, &self.report.caught_up).map(Order::Lead);
        if !self.is_sound(fleet) {
            return lead().filter(|_| self.id() != CONTROL_GROUP);
        }
        if self.id() == CONTROL_GROUP {
            return self.better_members(fleet);
        }
        // Light shards spread before they multiply. Heavy ones split first, to move in smaller parts.
        let for_growth = || self.even_split(self.pieces.min(MAX_PIECES));
        (self.relieving_split(fleet, policy))
            .or_else(|| for_growth().filter(|_| !self.is_light()))
            .or_else(|| self.better_home(fleet, teams).filter(|order| self.has_room_for(fleet, order)))
            .or_else(|| self.wider_spread(fleet))
            .or_else(for_growth)
            .or_else(lead)
    }

    /// Into a zone that it lacks, however busy the stores there are.
    fn wider_spread(&self, fleet: &Fleet) -> Option<Order> {
        let old = &self.route.replicas;
        if fleet.is_spread(old) {
            return None;
        }
        let crowded = old.iter().copied().filter(|&node| fleet.crowding(node, old) > 1);
        let kept = without(old, &[crowded.max_by_key(|&node| fleet.burden(Scale::Copies, node))?]);
        let fits = |to| fleet.crowding(to, old) == 0 && self.fits_on(fleet, to, ROOM_FOR_A_MOVE);
        let to = fleet.taker(&kept, fits)?;
        self.placement(fleet, [kept, vec![to]].concat())
    }

    fn is_sound(&self, fleet: &Fleet) -> bool {
        self.route
            .replicas
            .iter()
            .all(|&node| self.report.caught_up.contains(&node) && fleet.is_staying(node))
    }

    /// How busy the order would leave the busiest of the machines that it gives more work.
    pub fn worst_taker(&self, fleet: &Fleet, order: &Order) -> f64 {
        fleet.cpus.worst_taker(self.recent_load, self.after(None), self.after(Some(order)))
    }

    /// To each other copy that could lead.
    pub fn handovers(&self, fleet: &Fleet) -> impl Iterator<Item = Order> {
        let may_lead = |&to: &NodeId| Some(to) != self.leader() && fleet.is_open(to) && !fleet.is_wary(to);
        self.report.caught_up.iter().copied().filter(may_lead).map(Order::Lead)
    }

    /// To be led by a store that has no copy: with its team, or else with the present followers.
    pub fn move_to(&self, fleet: &Fleet, teams: &Teams, leader: NodeId) -> Option<Order> {
        let (old, followers) = (&self.route.replicas, without(&self.route.replicas, &[self.leader()?]));
        let members = teams.of(leader).map_or_else(|| [followers, vec![leader]].concat(), Vec::from);
        let is_fit = self.is_sound(fleet) && !old.contains(&leader) && !fleet.is_wary(leader);
        self.quick_placement(fleet, members, leader).filter(|_| is_fit)
    }

    /// A member that has long been behind, on a saturated machine.
    pub fn straggler(&self, fleet: &Fleet, policy: &Policy) -> Option<NodeId> {
        let members = self.route.replicas.iter().copied().filter(|_| self.short_for >= policy.replace_after);
        members.filter(|node| !self.report.caught_up.contains(node)).find(|&node| fleet.cpus.is_swamped(node))
    }

    pub fn replacement(&self, fleet: &Fleet, from: NodeId, to: NodeId) -> Option<Order> {
        let members = [without(&self.route.replicas, &[from]), vec![to]].concat();
        self.quick_placement(fleet, members, self.leader()?).filter(|_| !fleet.shares_machine(to, &[from]))
    }

    fn quick_placement(&self, fleet: &Fleet, members: Vec<NodeId>, leader: NodeId) -> Option<Order> {
        let can_take = |&to: &NodeId| {
            fleet.is_open(to) && fleet.has_budget(to) && self.fits_on(fleet, to, ROOM_FOR_A_MOVE)
        };
        let is_possible = self.report.bytes <= MOST_BYTES_FOR_RELIEF
            && fleet.is_spread(&members)
            && members.iter().all(|&node| fleet.is_staying(node))
            && without(&members, &self.route.replicas).iter().all(can_take);
        is_possible.then_some(Order::Place { members, leader })
    }

    pub fn split_by_load(&self, fleet: &Fleet) -> Option<Order> {
        let may_split = self.is_sound(fleet) && fleet.shards < MAX_SHARDS_PER_STORE * fleet.open_stores();
        self.split(vec![self.report.split_at.filter(|_| may_split)?])
    }

    fn has_room_for(&self, fleet: &Fleet, order: &Order) -> bool {
        let newcomers = without(self.after(Some(order)).0, &self.route.replicas);
        newcomers.iter().all(|&node| self.fits_on(fleet, node, ROOM_FOR_A_MOVE))
            && (fleet.cpus.has_room_for(self.worst_taker(fleet, order))
                || fleet.filling.calls_for(fleet, &newcomers))
    }

    fn relieving_split(&self, fleet: &Fleet, policy: &Policy) -> Option<Order> {
        let is_hot =
            self.load.min(self.report.load) > policy.split_load.max(fleet.load / fleet.open_stores());
        let is_large = self.report.bytes > policy.split_bytes && self.report.spaces > 1;
        let by_load = self.split_by_load(fleet).filter(|_| is_hot);
        by_load.or_else(|| self.even_split(2).filter(|_| is_large))
    }

    fn even_split(&self, pieces: u64) -> Option<Order> {
        let (first, width) =
            (self.route.range.first, u128::from(self.route.range.last - self.route.range.first) + 1);
        self.split((1..pieces).map(|n| first + (width * u128::from(n) / u128::from(pieces)) as u64).collect())
    }

    fn split(&self, mut points: Vec<SpaceHash>) -> Option<Order> {
        points.retain(|&at| divides(self.route, at));
        (!points.is_empty()).then_some(Order::Split(points))
    }

    /// A shard with a loner among its members moves copy by copy. Any other belongs in a team, and leaves it
    /// only whole, or to fill a loner.
    fn better_home(&self, fleet: &Fleet, teams: &Teams) -> Option<Order> {
        let old = &self.route.replicas;
        let Some(near) = old.iter().map(|&node| teams.of(node)).collect::<Option<Vec<_>>>() else {
            return self.better_members(fleet);
        };
        let weight = self.weight(Scale::Copies);
        let newcomers = |team: &Team| without(team, old);
        let can_take = |team: &Team| {
            team.iter().all(|&node| fleet.is_open(node))
                && newcomers(team).iter().all(|&it| fleet.has_budget(it))
        };
        let home = near
            .into_iter()
            .min_by_key(|it| (newcomers(it).len(), fleet.mean_weight(Scale::Copies, it, 0)))?;
        let evens_out = |to: &[NodeId]| fleet.would_even_out(Scale::Copies, weight, &home, to);
        // A team with one empty member is light only until its own strays are back.
        let has_room = |to: &Team| {
            if newcomers(&home).is_empty() { to.iter().all(|&it| evens_out(&[it])) } else { evens_out(to) }
        };
        // Such a member would give the copy away again.
        let overloads = |team: &Team| {
            newcomers(team).iter().any(|&to| fleet.would_overload(weight, &without(old, team), to))
        };
        let is_able =
            |&team: &Team| self.placement(fleet, team.into()).is_none_or(|it| self.has_room_for(fleet, &it));
        match teams.lightest().filter(has_room).filter(is_able).unwrap_or(home) {
            team if newcomers(&team).is_empty() => self.loan(fleet, teams),
            team => self.placement(fleet, team.into()).filter(|_| can_take(&team) && !overloads(&team)),
        }
    }

    /// A team's heaviest member gives its copy to a loner that lacks its share, unless it lacks its own.
    fn loan(&self, fleet: &Fleet, teams: &Teams) -> Option<Order> {
        let (old, weight) = (&self.route.replicas, self.weight(Scale::Copies));
        let offer = |&from: &NodeId| {
            let kept = without(old, &[from]);
            let fits = |&&to: &&NodeId| {
                !fleet.has_its_share(to)
                    && fleet.would_even_out(Scale::Copies, weight, &[from], &[to])
                    && fleet.has_budget(to)
                    && !fleet.shares_machine(to, &kept)
                    && fleet.crowding(to, &kept) <= fleet.crowding(from, &kept)
            };
            let to = *teams.lightest_loners().iter().find(fits)?;
            Some((fleet.burden(Scale::Copies, from), [kept, vec![to]].concat()))
        };
        let (_, members) = old.iter().filter(|&&it| fleet.has_its_share(it)).filter_map(offer).max()?;
        self.placement(fleet, members)
    }

    fn better_members(&self, fleet: &Fleet) -> Option<Order> {
        let old = &self.route.replicas;
        let mut heaviest_first = old.clone();
        heaviest_first.sort_by_key(|&node| Reverse(fleet.burden(Scale::Copies, node)));
        let mut members = old.clone();
        for from in heaviest_first {
            let kept = without(&members, &[from]);
            let is_better = |&to: &NodeId| {
                let (before, after) = (fleet.crowding(from, &kept), fleet.crowding(to, &kept));
                let evens_out = self.id() != CONTROL_GROUP
                    && fleet.would_even_out(Scale::Copies, self.weight(Scale::Copies), &[from], &[to]);
                after < before || after == before && evens_out
            };
            // A move within a machine has two copies there for a moment, so it is the last choice.
            let fits = |to| self.fits_on(fleet, to, ROOM_FOR_A_MOVE);
            let elsewhere =
                fleet.taker(&kept, |to| fits(to) && !fleet.shares_machine(to, old)).filter(is_better);
            let next_door = || {
                fleet.taker(&without(old, &[from]), |to| {
                    fits(to) && !old.contains(&to) && !fleet.shares_machine(to, &kept)
                })
            };
            if let Some(to) = elsewhere.or_else(|| next_door().filter(is_better)) {
                members = [kept, vec![to]].concat();
                if !self.is_light() {
                    break;
                }
            }
        }
        if members == *old { None } else { self.placement(fleet, members) }
    }

    fn placement(&self, fleet: &Fleet, members: Vec<NodeId>) -> Option<Order> {
        let leader = match self.route.leader.filter(|leader| members.contains(leader)) {
            Some(leader) if self.id() == CONTROL_GROUP => leader,
            Some(leader) => self.better_leader(fleet, &members).unwrap_or(leader),
            None => lightest_leader(fleet, &members)?,
        };
        Some(Order::Place { members, leader })
    }

    fn better_leader(&self, fleet: &Fleet, among: &[NodeId]) -> Option<NodeId> {
        let from = self.route.leader?;
        let is_better = |&to: &NodeId| {
            fleet.is_open(to)
                && fleet.would_even_out(Scale::Leads, self.weight(Scale::Leads), &[from], &[to])
                && fleet.cpus.has_room_for(fleet.cpus.worst_taker(
                    self.recent_load,
                    (among, Some(from)),
                    (among, Some(to)),
                ))
                && !fleet.is_wary(to)
        };
        among.iter().copied().filter(is_better).min_by_key(|&to| fleet.burden(Scale::Leads, to))
    }
}

fn lightest_leader(fleet: &Fleet, among: &[NodeId]) -> Option<NodeId> {
    among
        .iter()
        .copied()
        .filter(|&node| fleet.is_staying(node))
        .min_by_key(|&node| (fleet.is_wary(node), fleet.burden(Scale::Leads, node)))
}
