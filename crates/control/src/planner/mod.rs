//! Decides which groups to repair, split and move.
//!
//! Each round starts from the map and the latest reports, counts every plan as done, and gives at most
//! one order to each group that has none. So a new controller needs no memory, and no two orders aim at
//! the same gap. Each store has a budget for the moves that it takes part in, which bounds the work that
//! any event can set off. A shard in use is slow for a moment after any change, so those also take turns across the fleet.

mod cpus;
mod decide;
mod filling;
mod fleet;
mod policy;
mod relief;
mod teams;

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{Millis, NodeId, ShardId, mark};

use self::cpus::Cpus;
use self::decide::Subject;
use self::filling::Filling;
use self::fleet::Fleet;
pub use self::policy::Policy;
use self::teams::{Census, Teams};
use crate::COPIES;
use crate::atlas::Atlas;
use crate::pace::{BEAT, SMALL_CLUSTER};
use crate::protocol::{Order, ShardReport};
use crate::roll::Roll;

/// Loads are averaged over about this long, so that a burst moves nothing.
const SMOOTHING: Millis = 15_000;
/// An order is given up after this long, plus the time to copy the group slowly.
const PATIENCE: Millis = 30_000;
const SLOW_BYTES_PER_MS: u64 = 2_000;
/// A new leader knows within this long which of its followers keep up.
const FIRST_BEATS: Millis = 1_000;
/// A shard keeps its turn for this long after a change, while its caches fill.
const WARMING: Millis = 3_000;

#[derive(Debug)]
struct Plan {
    order: Order,
    /// The members that the order adds.
    newcomers: Vec<NodeId>,
    deadline: Millis,
}

#[derive(Debug)]
struct Group {
    report: ShardReport,
    heard_at: Millis,
    load: f64,
    /// Over as short a time as machines' busy shares are.
    recent_load: f64,
    warms_until: Millis,
    /// For how much longer it has lately had a copy that was behind than none.
    short_for: Millis,
    plan: Option<Plan>,
    rests_until: Millis,
    /// Who was caught up under the previous leader, and when the present one was first heard.
    inherited: (Vec<NodeId>, Millis),
}

impl Group {
    fn new(now: Millis, report: ShardReport, [load, recent_load]: [f64; 2]) -> Self {
        Self {
            report,
            heard_at: now,
            load,
            recent_load,
            warms_until: 0,
            short_for: 0,
            plan: None,
            rests_until: 0,
            inherited: (Vec::new(), now),
        }
    }

    /// Whether its leader is too new to tell which copies keep up.
    fn is_unsure(&self) -> bool {
        self.heard_at < self.inherited.1 + FIRST_BEATS
            && self.report.caught_up.len() < self.report.route.replicas.len()
    }
}

#[derive(Debug)]
pub(crate) struct Planner {
    policy: Policy,
    groups: BTreeMap<ShardId, Group>,
    cpus: Cpus,
    filling: Filling,
    outage_since: Option<Millis>,
    /// One that comes back before this is the same outage, so stores that come and go cannot put off repairs for ever.
    outage_until: Millis,
    /// Stores that are back from an outage reach the controller before their leaders hear them.
    waits_for_lost_until: Millis,
    /// How many groups had an order after the last round, or were waiting for their turn.
    changing: usize,
}

/// Copies on one machine count as one. They come about when a store starts with another's `--machine`.
fn count_machines<'a>(atlas: &Atlas, nodes: impl Iterator<Item = &'a NodeId>) -> usize {
    BTreeSet::from_iter(nodes.map(|&node| atlas.node(node).map(|info| &info.machine).ok_or(node))).len()
}

impl Planner {
    pub fn new(policy: Policy) -> Self {
        Self {
            policy,
            groups: BTreeMap::new(),
            cpus: Cpus::default(),
            filling: Filling::default(),
            outage_since: None,
            outage_until: 0,
            waits_for_lost_until: 0,
            changing: 1,
        }
    }

    /// Takes in a report, unless a newer one is known. `is_newborn` says that the map lacks the shard.
    pub fn hear(&mut self, now: Millis, report: ShardReport, is_newborn: bool) -> bool {
        let id = report.route.shard;
        let Some(group) = self.groups.get_mut(&id) else {
            // Until it has measured its own load, it is taken to have that of the other half.
            let sibling = self.groups.values().filter(|_| is_newborn && report.spaces > 0);
            let first = |it: &&Group| it.report.route.range.first;
            let sibling = sibling.filter(|it| first(it) < report.route.range.first).max_by_key(first);
            let loads = sibling.map_or([0.0; 2], |it| [it.load, it.recent_load]);
            let loads = loads.map(|load| load.max(report.load as f64));
            self.groups.insert(id, Group::new(now, report, loads));
            return true;
        };
        let (old, new) = (&group.report.route, &report.route);
        if (old.generation, old.term) > (new.generation, new.term) {
            return false;
        }
        if old.term != new.term {
            group.inherited = (group.report.caught_up.clone(), now);
        }
        group.short_for = match report.caught_up.len() < new.replicas.len() {
            true => (group.short_for + now - group.heard_at).min(2 * self.policy.replace_after),
            false => group.short_for.saturating_sub(now - group.heard_at),
        };
        if old.range != new.range {
            group.load /= 2.0;
            group.recent_load /= 2.0;
        }
        for (load, time) in [(&mut group.load, SMOOTHING), (&mut group.recent_load, cpus::SMOOTHING)] {
            *load = smoothed(*load, report.load as f64, now - group.heard_at, time);
        }
        if group.plan.take_if(|plan| plan.order.is_fulfilled(new)).is_some() || old.term != new.term {
            (group.rests_until, group.warms_until) =
                (now + self.policy.rest, now + WARMING.min(self.policy.rest));
        }
        (group.report, group.heard_at) = (report, now);
        true
    }

    pub fn order_for(&self, group: ShardId) -> Option<&Order> {
        Some(&self.groups.get(&group)?.plan.as_ref()?.order)
    }

    /// How many running members are caught up. Until a new leader can tell, its predecessor's word counts.
    pub fn sound_copies(&self, now: Millis, atlas: &Atlas, roll: &Roll, group: ShardId) -> usize {
        let Some(group) = self.groups.get(&group).filter(|it| roll.is_recent(now, it.heard_at)) else {
            return 0;
        };
        let (report, (inherited, _)) = (&group.report, &group.inherited);
        let was_sound =
            |node: &NodeId| group.is_unsure() && inherited.contains(node) && !report.learners.contains(node);
        let is_sound = |node: &&NodeId| report.caught_up.contains(node) || was_sound(node);
        count_machines(
            atlas,
            report.route.replicas.iter().filter(is_sound).filter(|&&it| roll.is_up(now, it)),
        )
    }

    /// Whether the group's leader has lately said that it lacks a copy.
    pub fn is_reported_short(&self, now: Millis, atlas: &Atlas, roll: &Roll, group: ShardId) -> bool {
        let group = self.groups.get(&group).filter(|it| roll.is_recent(now, it.heard_at));
        group.is_some_and(|group| count_machines(atlas, group.report.caught_up.iter()) < COPIES)
    }

    /// Whether all of so many groups are known to have no order, so that none is about to add a member.
    pub fn is_at_rest(&self, now: Millis, roll: &Roll, groups: usize) -> bool {
        let rests =
            |it: &Group| it.plan.is_none() && !it.report.has_order && roll.is_recent(now, it.heard_at);
        self.groups.len() >= groups && self.groups.values().all(rests)
    }

    /// As the group's leader last said.
    pub fn learners(&self, group: ShardId) -> &[NodeId] {
        self.groups.get(&group).map_or(&[], |group| &group.report.learners)
    }

    pub fn changing(&self) -> usize {
        self.changing
    }

    /// One round. Gives the new orders, each with the leader to send it to.
    pub fn plan(&mut self, now: Millis, atlas: &Atlas, roll: &Roll) -> Vec<(NodeId, ShardId, Order)> {
        let mut fleet = Fleet::new(now, atlas, roll);
        if !fleet.is_all_up() && !roll.is_complete(now) {
            return Vec::new();
        }
        self.drop_hopeless_plans(now, &fleet);
        // In a rolling restart, the next store stops as soon as one is back, and hands its shards to that one.
        for Group { report, rests_until, .. } in self.groups.values_mut() {
            if report.route.replicas.iter().any(|&node| fleet.is_stopping(node)) {
                *rests_until = now + self.policy.rest;
            }
        }
        let has_outage = fleet.has_outage();
        if has_outage {
            self.outage_until = now + self.policy.replace_after;
        }
        self.outage_since = (now < self.outage_until).then(|| self.outage_since.unwrap_or(now));
        let sits_out =
            has_outage && self.outage_since.is_some_and(|since| now < since + self.policy.outage_grace);
        if sits_out {
            mark!("the planner sits out an outage");
            self.waits_for_lost_until = now + self.policy.replace_after;
        }
        let waits_for_lost = sits_out || !has_outage && now < self.waits_for_lost_until;
        let loads = self.groups.values().map(|it| (&it.report.route, it.report.load));
        self.cpus.read(now, fleet.busy_shares(), loads);
        fleet.cpus = self.cpus.clone();
        let (subjects, census) = tally(&self.groups, now, atlas, roll, &mut fleet);
        fleet.close_tally();
        let mut teams = Teams::new(&fleet, census);

        let (mut orders, mut waiting) = (BTreeMap::new(), 0);
        for subject in &subjects {
            if let Some(order) = subject.repair(&fleet, waits_for_lost) {
                mark!("a group is repaired");
                subject.book(&mut fleet, &mut teams, &order);
                orders.insert(subject.id(), order);
            }
        }
        // A store whose groups have not reported yet seems to have no load. After an outage they must first elect leaders.
        let is_tally_whole = roll.is_complete(now) && !waits_for_lost
            || atlas.routes().all(|it| self.groups.contains_key(&it.shard));
        if is_tally_whole && !sits_out {
            self.filling.update(&fleet);
            fleet.filling.clone_from(&self.filling);
            let free =
                subjects.iter().filter(|it| !orders.contains_key(&it.id()) && it.may_start(now, &fleet));
            let reliefs = relief::relieve(free.collect(), &mut fleet, &mut teams, &self.policy);
            orders.extend(reliefs);
            self.filling.clone_from(&fleet.filling);
        }
        for subject in subjects.iter().filter(|_| !sits_out) {
            if orders.contains_key(&subject.id()) {
                continue;
            }
            match subject.improvement(&fleet, &teams, &self.policy) {
                Some(order) if is_tally_whole && subject.may_start(now, &fleet) => {
                    subject.book(&mut fleet, &mut teams, &order);
                    orders.insert(subject.id(), order);
                }
                wish => waiting += usize::from(wish.is_some() || self.groups[&subject.id()].is_unsure()),
            }
        }
        let orders = orders.into_iter().filter_map(|(id, order)| self.adopt(now, id, order)).collect();
        self.changing = waiting + self.groups.values().filter(|group| group.plan.is_some()).count();
        orders
    }

    fn drop_hopeless_plans(&mut self, now: Millis, fleet: &Fleet) {
        for Group { plan, report, .. } in self.groups.values_mut() {
            let hopeless = plan.take_if(|plan| {
                let needed = match &plan.order {
                    Order::Split(_) => &[][..],
                    Order::Lead(leader) if fleet.is_wary(*leader) || fleet.is_stopping(*leader) => {
                        return true;
                    }
                    Order::Lead(leader) => std::slice::from_ref(leader),
                    Order::Place { members, .. } => members,
                };
                now >= plan.deadline || needed.iter().any(|it| report.lost.contains(it) || !fleet.is_up(*it))
            });
            hopeless.inspect(|_| mark!("a plan is given up"));
        }
    }

    fn adopt(&mut self, now: Millis, id: ShardId, order: Order) -> Option<(NodeId, ShardId, Order)> {
        let Group { report, plan, .. } = self.groups.get_mut(&id)?;
        report.has_order = true;
        tracing::debug!(group = id, ?order, "ordering");
        let (newcomers, bytes) = match &order {
            Order::Place { members, .. } => (decide::without(members, &report.route.replicas), report.bytes),
            Order::Split(_) | Order::Lead(_) => (Vec::new(), 0),
        };
        *plan = Some(Plan {
            order: order.clone(),
            newcomers,
            deadline: now + PATIENCE + bytes / SLOW_BYTES_PER_MS,
        });
        Some((report.route.leader?, id, order))
    }
}

/// An average over about `time`, given a new value after `elapsed`.
fn smoothed(old: f64, new: f64, elapsed: Millis, time: Millis) -> f64 {
    old + (new - old) * (elapsed as f64 / time as f64).min(1.0)
}

/// Puts every group on the fleet's scales, and returns those that are free for an order.
fn tally<'a>(
    groups: &'a BTreeMap<ShardId, Group>,
    now: Millis,
    atlas: &Atlas,
    roll: &Roll,
    fleet: &mut Fleet,
) -> (Vec<Subject<'a>>, Census) {
    let (mut free, mut census) = (Vec::new(), Census::default());
    for group in groups.values() {
        let is_control = group.report.route.shard == CONTROL_GROUP;
        let beats = atlas.node_count().min(SMALL_CLUSTER) as u64 * 1_000 / BEAT;
        // Beats come one by one, and cost more than requests that share a batch.
        let load = if is_control { 4 * beats } else { group.load as u64 };
        let subject = Subject::new(group, load, fleet);
        if group.plan.is_some() || now < group.warms_until {
            subject.take_turn(fleet);
        }
        subject.weigh_in(fleet, &mut census, group.plan.as_ref());
        if group.plan.is_none() && roll.is_recent(now, group.heard_at) {
            free.push(subject);
        }
    }
    // A store whose groups have no leader, or one that is not heard, must not look empty.
    for route in atlas.routes().filter(|it| !groups.contains_key(&it.shard)) {
        let group = Group::new(now, ShardReport::new(route.clone()), [0.0; 2]);
        Subject::new(&group, 0, fleet).weigh_in(fleet, &mut census, None);
    }
    // Quiet shards are the cheapest to move.
    free.sort_by_key(Subject::load);
    (free, census)
}
