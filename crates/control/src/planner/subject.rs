//! A group as one round of planning sees it: what it weighs, and whose turn an order for it takes.

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::cluster_history::Reason;
use tidewell_model::routing::Route;
use tidewell_model::{Millis, NodeId, SpaceHash};

use super::Group;
use super::fleet::{Fleet, Scale, Store, TURN};
use crate::protocol::{Appetite, Order, ShardReport, divides};

/// All hashes together weigh this much. Spaces are spread evenly over them, and so in the long run are bytes and requests.
pub(super) const ALL_HASHES: u64 = 1 << 40;
/// What a request costs a follower, against its leader.
pub(super) const FOLLOWERS_PART: f64 = 0.25;
/// A change of an empty, idle shard takes one unit of a [`TURN`]. Each of these adds another.
const BYTES_PER_COST: u64 = 2 << 20;
const LOAD_PER_COST: u64 = 8;
/// How many copies a store may send or take at once, if they are lost ones or the taker's queues do not wait. They share one
/// pace, and each also spends seconds waiting for its disk. In a team, two stores have all that was lost.
const COPIES_AT_ONCE: u64 = 4;
/// A new copy needs this many times its size on the disk, since compaction writes it again.
const ROOM_FOR_A_REPAIR: u64 = 2;
/// A move needs more, so that none goes back to a store that has just made room.
const ROOM_FOR_A_MOVE: u64 = 4;

/// An order, and why it is given.
pub(super) type Wish = (Order, Reason);

pub(crate) fn without(nodes: &[NodeId], others: &[NodeId]) -> Vec<NodeId> {
    nodes.iter().copied().filter(|node| !others.contains(node)).collect()
}

#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    pub group: &'a Group,
    pub report: &'a ShardReport,
    pub route: &'a Route,
}

impl<'a> Subject<'a> {
    pub fn new(group: &'a Group) -> Self {
        Self { group, report: &group.report, route: &group.report.route }
    }

    pub fn is_control(&self) -> bool {
        self.route.shard == CONTROL_GROUP
    }

    /// Requests a second.
    pub fn load(&self) -> u64 {
        self.report.load.max(self.group.load as u64)
    }

    pub fn weight(&self) -> u64 {
        let width = self.route.range.last - self.route.range.first;
        if self.is_control() { 0 } else { width / (u64::MAX / ALL_HASHES) }
    }

    pub fn cost(&self, scale: Scale) -> u64 {
        let bytes = if matches!(scale, Scale::Copies) { self.report.bytes } else { 0 };
        (1 + self.load().div_ceil(LOAD_PER_COST) + bytes / BYTES_PER_COST).min(TURN)
    }

    /// No one would notice a change.
    pub fn is_unused(&self) -> bool {
        self.cost(Scale::Copies) == 1
    }

    pub fn is_rested(&self, now: Millis) -> bool {
        self.is_unused() || now >= self.group.rests_until
    }

    pub fn is_sound(&self, fleet: &Fleet) -> bool {
        let is_sound = |node: &NodeId| self.report.caught_up.contains(node) && fleet.store(*node).is_staying;
        self.route.replicas.iter().all(is_sound)
    }

    pub fn is_in_one_team(&self, fleet: &Fleet) -> bool {
        self.route.replicas.windows(2).all(|it| fleet.store(it[0]).team == fleet.store(it[1]).team)
    }

    pub fn fits_as_repair(&self, store: &Store) -> bool {
        store.room > ROOM_FOR_A_REPAIR * self.report.bytes
    }

    /// Whether the store has a copy, or may get one that is no repair.
    pub fn fits_as_move(&self, store: &Store) -> bool {
        self.route.replicas.contains(&store.id)
            || store.is_open && !store.stalls && store.room > ROOM_FOR_A_MOVE * self.report.bytes
    }

    /// The members and the leader, once the order is carried out.
    pub fn after<'o>(&'o self, order: Option<&'o Order>) -> (&'o [NodeId], Option<NodeId>) {
        match order {
            Some(Order::Place { members, leader }) => (members, Some(*leader)),
            Some(Order::Lead(leader)) => (&self.route.replicas, Some(*leader)),
            Some(Order::Split(_)) | None => (&self.route.replicas, self.route.leader),
        }
    }

    fn weigh(&self, fleet: &mut Fleet, order: Option<&Order>, sign: i64) {
        let ((members, leader), weight) = (self.after(order), sign * self.weight() as i64);
        members.iter().for_each(|&member| fleet.add(Scale::Copies, member, weight));
        leader.into_iter().for_each(|leader| fleet.add(Scale::Leads, leader, weight));
    }

    /// How much of whose turn the order takes. The leader sends each newcomer its copy, and gains it as a peer.
    fn costs(&self, fleet: &Fleet, order: &Order) -> (Scale, Vec<(NodeId, u64)>) {
        let (scale, others) = match order {
            Order::Place { members, .. } => {
                let before = self.group.plan.as_ref().map_or(self.route, |plan| &plan.before);
                (Scale::Copies, without(members, &before.replicas))
            }
            Order::Lead(to) => (Scale::Leads, vec![*to]),
            Order::Split(_) => (Scale::Leads, Vec::new()),
        };
        let cost = self.cost(scale);
        let is_repair = matches!(scale, Scale::Copies) && !self.report.lost.is_empty();
        let are_willing = others.iter().all(|&node| fleet.store(node).appetite == Appetite::Willing);
        let at_once = match scale {
            Scale::Copies if is_repair || are_willing => COPIES_AT_ONCE,
            Scale::Copies | Scale::Leads => 1,
        };
        let charge = |node, copies: usize| (node, TURN.min(cost.min(TURN / at_once) * copies.max(1) as u64));
        let leader = self.route.leader.map(|node| charge(node, others.len()));
        (scale, others.into_iter().map(|node| charge(node, 1)).chain(leader).collect())
    }

    pub fn stores_have_turn(&self, fleet: &Fleet, order: &Order) -> bool {
        let (scale, costs) = self.costs(fleet, order);
        costs.into_iter().all(|(node, cost)| fleet.store(node).has_turn(scale, cost))
    }

    pub fn has_turn(&self, fleet: &Fleet, order: &Order) -> bool {
        self.stores_have_turn(fleet, order)
            && (self.load() == 0 || fleet.has_turn(self.costs(fleet, order).0))
    }

    fn take_turn(&self, fleet: &mut Fleet, (scale, costs): (Scale, Vec<(NodeId, u64)>)) {
        if matches!(scale, Scale::Copies) && !self.group.takes_turns() {
            return;
        }
        costs.into_iter().for_each(|(node, cost)| fleet.spend(scale, node, cost));
        if self.load() > 0 {
            fleet.count_change(scale);
        }
    }

    /// Adds the group to the fleet's tally, as it will be once its plan is done.
    pub fn weigh_in(&self, now: Millis, fleet: &mut Fleet) {
        let order = self.group.plan.as_ref().map(|plan| &plan.order);
        self.weigh(fleet, order, 1);
        if let Some(order) = order {
            self.take_turn(fleet, self.costs(fleet, order));
        } else if now < self.group.settles_at && self.load() > 0 {
            let costs = self.route.leader.map(|node| (node, self.cost(Scale::Leads)));
            self.take_turn(fleet, (Scale::Leads, costs.into_iter().collect()));
        }
        let planned = self
            .after(order)
            .0
            .iter()
            .filter(|it| self.group.plan.as_ref().is_some_and(|plan| !plan.before.replicas.contains(it)));
        let learners = without(&self.report.learners, &Vec::from_iter(planned.copied()));
        for node in learners.into_iter().filter(|_| self.group.takes_turns()) {
            fleet.spend(Scale::Copies, node, self.cost(Scale::Copies));
        }
        for &node in &self.route.replicas {
            let part = if Some(node) == self.route.leader { 1.0 } else { FOLLOWERS_PART };
            fleet.add_work(node, part * self.group.load);
        }
    }

    pub fn count_as_done(&self, fleet: &mut Fleet, order: &Order) {
        self.weigh(fleet, None, -1);
        self.weigh(fleet, Some(order), 1);
    }

    /// Counts a new order in the fleet's tally.
    pub fn book(&self, fleet: &mut Fleet, order: &Order) {
        self.count_as_done(fleet, order);
        self.take_turn(fleet, self.costs(fleet, order));
    }

    /// The leader stays if its copy does. Otherwise its successor is one that it can hand over to directly: one that votes
    /// already, or gets a follower's vote. A newcomer in the leader's own zone gets the leader's.
    pub fn place(&self, fleet: &Fleet, members: &[&Store]) -> Option<Order> {
        let leader = fleet.store(self.route.leader?);
        let is_old = |it: &Store| self.route.replicas.contains(&it.id);
        let replaces_one = members.iter().filter(|it| !is_old(it)).count() == 1;
        let rank = |it: &&&Store| {
            let votes_late = !is_old(it)
                && (replaces_one || it.zone == leader.zone && it.crowding(members) < members.len());
            let is_behind = is_old(it) && !self.report.caught_up.contains(&it.id);
            let is_unwilling = it.is_relieved || it.appetite != Appetite::Willing;
            (it.id != leader.id, is_behind || votes_late, is_unwilling, it.weight(Scale::Leads))
        };
        let leader = members.iter().filter(|it| it.is_staying).min_by_key(rank)?.id;
        Some(Order::Place { members: members.iter().map(|it| it.id).collect(), leader })
    }

    pub fn split(&self, mut points: Vec<SpaceHash>) -> Option<Order> {
        points.retain(|&at| divides(self.route, at));
        (!points.is_empty()).then_some(Order::Split(points))
    }
}
