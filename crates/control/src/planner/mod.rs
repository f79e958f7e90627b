//! Decides which groups to repair, split and move. Work moves only for harm or a lasting cause: see `docs/placement.md`.
//!
//! Each `round` starts from the map and the latest reports, counts every plan as done, and gives at most
//! one order to each group that has none. So a new controller needs no memory, and no two orders aim at
//! the same gap. Stores take turns, which bounds the work that any event can set off.

mod condition;
mod fleet;
mod layout;
mod load;
mod patience;
mod policy;
mod repair;
mod round;
mod subject;
mod teams;

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster_history::Reason;
use tidewell_model::routing::Route;
use tidewell_model::version::SIXTH;
use tidewell_model::{HashMap, Millis, NodeId, ShardId, mark};

use self::condition::Condition;
use self::fleet::Fleet;
use self::layout::Layout;
use self::patience::Patience;
pub use self::policy::Policy;
use self::round::Round;
pub(crate) use self::subject::without;
use self::subject::{Subject, Wish};
pub(crate) use self::teams::{LEAST_STORES, TeamId};
use crate::atlas::Atlas;
use crate::protocol::{Order, ShardReport};
use crate::roll::Roll;
use crate::{COPIES, genesis};

/// Loads and busy shares are averaged over about this long.
const SMOOTHING: Millis = 2_000;
/// An order is given up after this long, plus the time to copy the group slowly.
const PATIENCE: Millis = 30_000;
const SLOW_BYTES_PER_MS: u64 = 500;
/// How long the repair of a group with one copy has its stores to itself.
const HEAD_START: Millis = 30_000;
/// A store gets the room of a deleted copy back at about this pace.
const FREED_BYTES_PER_MS: u64 = 50_000;
/// A new leader knows within this long which of its followers keep up.
const FIRST_BEATS: Millis = 1_000;
/// A new leader keeps its turn for this long, while its caches fill and until its reports show what that costs.
const SETTLING: Millis = 1_000;
/// A store that wants no more for longer than this is not just settling.
const SETTLING_AT_WORST: Millis = 10_000;
/// Stores that are started together are heard of within this long of each other.
const GATHERING: Millis = 1_000;

#[derive(Debug)]
struct Plan {
    order: Order,
    reason: Reason,
    /// The group when the order was given.
    before: Route,
    deadline: Millis,
}

#[derive(Debug)]
struct Group {
    report: ShardReport,
    heard_at: Millis,
    load: f64,
    plan: Option<Plan>,
    settles_at: Millis,
    rests_until: Millis,
    /// It has been moved to relieve a store, and may be the cause. Each such move in a row doubles how long it then stays.
    stays_until: Millis,
    reliefs: u32,
    /// Who was caught up under the previous leader, and when the present one was first heard.
    inherited: (Vec<NodeId>, Millis),
    /// When it was first heard of, or last had more than one sound copy.
    alone_since: Millis,
}

impl Group {
    fn new(now: Millis, report: ShardReport) -> Self {
        Self {
            load: report.load as f64,
            report,
            heard_at: now,
            plan: None,
            settles_at: 0,
            rests_until: 0,
            stays_until: 0,
            reliefs: 0,
            inherited: (Vec::new(), now),
            alone_since: now,
        }
    }

    /// The repair of an only copy waits for no turn, and may never end, as when a row cannot be read. So it keeps others
    /// from theirs only at first.
    fn takes_turns(&self) -> bool {
        self.heard_at < self.alone_since + HEAD_START
    }

    /// Whether its leader is too new to tell which copies keep up.
    fn is_unsure(&self) -> bool {
        self.heard_at < self.inherited.1 + FIRST_BEATS
            && self.report.caught_up.len() < self.report.route.replicas.len()
    }

    fn note_change(&mut self, now: Millis, policy: &Policy) {
        (self.rests_until, self.settles_at) = (now + policy.rest, now + SETTLING.min(policy.rest));
    }
}

/// A new order, with its group as it is.
#[derive(Debug)]
pub(crate) struct Decision {
    pub route: Route,
    pub order: Order,
    pub reason: Reason,
}

#[derive(Debug)]
pub(crate) struct Planner {
    policy: Policy,
    groups: BTreeMap<ShardId, Group>,
    conditions: HashMap<NodeId, Condition>,
    patience: Patience,
    observed_at: Millis,
    /// Until then further new stores may follow the last.
    gathers_until: Millis,
    /// When each store that has given up a shard for room will know whether that was enough.
    sheds_until: BTreeMap<NodeId, Millis>,
    outage_since: Option<Millis>,
    /// One that comes back before this is the same outage, so stores that come and go cannot put off repairs for ever.
    outage_until: Millis,
    /// Stores that are back from an outage reach the controller before their leaders hear them.
    waits_for_lost_until: Millis,
    /// Some may have started empty since.
    named_as_lost: BTreeSet<NodeId>,
    /// How many groups had an order after the last round, or were waiting for their turn.
    changing: usize,
}

/// Copies on one machine count as one. They come about when a store starts with another's `--machine`.
fn count_machines<'a>(atlas: &Atlas, nodes: impl Iterator<Item = &'a NodeId>) -> usize {
    BTreeSet::from_iter(nodes.map(|&node| atlas.node(node).map(|info| &info.machine).ok_or(node))).len()
}

impl Planner {
    pub fn new(now: Millis, policy: Policy) -> Self {
        Self {
            policy,
            groups: BTreeMap::new(),
            conditions: HashMap::default(),
            patience: Patience::default(),
            observed_at: now,
            gathers_until: 0,
            sheds_until: BTreeMap::new(),
            outage_since: None,
            outage_until: 0,
            waits_for_lost_until: 0,
            named_as_lost: BTreeSet::new(),
            changing: 1,
        }
    }

    /// Takes in a report, unless a newer one is known. `is_newborn` says that the map lacks the shard.
    pub fn hear(&mut self, now: Millis, report: ShardReport, is_newborn: bool) -> bool {
        let id = report.route.shard;
        let Some(group) = self.groups.get_mut(&id) else {
            let mut group = Group::new(now, report);
            if is_newborn && group.report.spaces > 0 {
                // Until it has measured its own load, it is taken to have that of the other half.
                let first = |it: &&Group| it.report.route.range.first;
                let sibling = self.groups.values().filter(|it| first(it) < first(&&group)).max_by_key(first);
                group.load = group.load.max(sibling.map_or(0.0, |it| it.load));
                group.note_change(now, &self.policy);
            }
            self.groups.insert(id, group);
            return true;
        };
        let (old, new) = (&group.report.route, &report.route);
        if (old.generation, old.term) > (new.generation, new.term) {
            return false;
        }
        let has_new_leader = old.term != new.term;
        if has_new_leader {
            group.inherited = (group.report.caught_up.clone(), now);
        }
        if old.range != new.range {
            group.load /= 2.0;
        }
        group.load = smoothed(group.load, report.load as f64, now - group.heard_at);
        let done = group.plan.take_if(|plan| plan.order.is_fulfilled(new));
        if has_new_leader || done.as_ref().is_some_and(|plan| !matches!(plan.order, Order::Place { .. })) {
            group.note_change(now, &self.policy);
        }
        if let Some(Plan { before, .. }) = done.filter(|plan| plan.reason == Reason::Disk) {
            let until = now + SETTLING + report.bytes / FREED_BYTES_PER_MS;
            self.sheds_until
                .extend(without(&before.replicas, &new.replicas).into_iter().map(|it| (it, until)));
        }
        if report.caught_up.len() > 1 {
            group.alone_since = now;
        }
        (group.report, group.heard_at) = (report, now);
        true
    }

    pub fn write_off(&mut self, stores: &[NodeId]) {
        for &store in stores.iter().filter(|&&it| self.named_as_lost.insert(it)) {
            self.conditions.entry(store).or_default().is_written_off = true;
        }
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

    /// Begins a round. Gives the stores that are to be put into teams, which the map must have before [`Self::plan`].
    pub fn observe(&mut self, now: Millis, atlas: &Atlas, roll: &Roll) -> Vec<(NodeId, TeamId)> {
        let elapsed = now - std::mem::replace(&mut self.observed_at, now);
        self.conditions.retain(|&node, _| atlas.node(node).is_some());
        self.sheds_until.retain(|_, until| now < *until);
        self.patience.fade(elapsed);
        let (mut has_no_team, laggards) = (false, self.laggards(now, roll));
        for store in atlas.stores() {
            let Some((activity, stamp)) = roll.activity(now, store).zip(roll.stamp(store)) else {
                self.conditions.entry(store).and_modify(|it| it.up_for = 0);
                continue;
            };
            if !self.conditions.contains_key(&store) && activity.copies == 0 {
                self.gathers_until = now + GATHERING;
            }
            let condition = self.conditions.entry(store).or_default();
            condition.observe(elapsed, stamp.boot, activity, &self.policy, &mut self.patience);
            if laggards.contains(&store) {
                condition.note_lag(elapsed, &self.policy);
            }
            has_no_team |= atlas.team(store).is_none() && atlas.node_count() >= LEAST_STORES;
        }
        let may_seat = has_no_team && now >= self.gathers_until && now >= self.waits_for_lost_until;
        let fleet = may_seat.then(|| self.tally(now, atlas, roll)).flatten();
        let has_waited = self.outage_since.is_some_and(|since| now >= since + self.policy.outage_grace);
        fleet
            .filter(|it| has_waited || !it.has_outage())
            .map(|fleet| teams::seat(&fleet, atlas))
            .unwrap_or_default()
    }

    /// The stores that are behind in most of the groups in which they vote and follow.
    fn laggards(&self, now: Millis, roll: &Roll) -> BTreeSet<NodeId> {
        let mut balances = HashMap::<NodeId, i64>::default();
        let known = self.groups.values().filter(|it| roll.is_recent(now, it.heard_at) && !it.is_unsure());
        for ShardReport { route, caught_up, learners, .. } in known.map(|it| &it.report) {
            for node in
                route.replicas.iter().filter(|&&it| Some(it) != route.leader && !learners.contains(&it))
            {
                *balances.entry(*node).or_default() += if caught_up.contains(node) { 1 } else { -1 };
            }
        }
        balances.into_iter().filter(|it| it.1 < 0).map(|it| it.0).collect()
    }

    /// Puts every group on the fleet's scales. `None` until it is known which stores are up.
    fn tally(&self, now: Millis, atlas: &Atlas, roll: &Roll) -> Option<Fleet> {
        let mut fleet = Fleet::new(now, atlas, roll, &self.conditions);
        self.groups.values().for_each(|group| Subject::new(group).weigh_in(now, &mut fleet));
        // A store whose groups have no leader, or one that is not heard, must not look empty.
        for route in atlas.routes().filter(|it| !self.groups.contains_key(&it.shard)) {
            Subject::new(&Group::new(now, ShardReport::new(route.clone()))).weigh_in(now, &mut fleet);
        }
        fleet.close_tally();
        (roll.is_complete(now) || fleet.all().all(|it| it.is_up)).then_some(fleet)
    }

    /// The rest of the round.
    pub fn plan(&mut self, now: Millis, atlas: &Atlas, roll: &Roll) -> Vec<Decision> {
        let Some(fleet) = self.tally(now, atlas, roll) else { return Vec::new() };
        let called_off = self.review_plans(now, &fleet);
        let (sits_out, waits_for_lost) = self.weigh_outage(now, &fleet);
        // A store whose groups have not reported yet seems to lead none. After an outage they must first elect leaders.
        let is_tally_whole = roll.is_complete(now) && !waits_for_lost
            || atlas.routes().all(|it| self.groups.contains_key(&it.shard));
        let is_seated = now >= self.gathers_until && fleet.open().all(|it| it.team.is_some());
        for store in fleet.open().filter(|it| is_tally_whole && layout::is_short(&fleet, it)) {
            self.conditions.entry(store.id).or_default().is_filling = true;
        }
        let shards_per_store = genesis::shards_per_store(
            self.policy.shards_per_store,
            atlas.cluster_version(),
            fleet.machines(),
        );
        let layout = Layout::new(&fleet, shards_per_store, self.policy.split_bytes);

        let plans = || self.groups.values().filter_map(|it| it.plan.as_ref());
        let giving = plans().filter(|it| it.reason == Reason::Waiting).filter_map(|it| it.before.leader);
        let leavers = |plan: &Plan| without(&plan.before.replicas, plan.order.members().unwrap_or_default());
        let shedding = plans().filter(|it| it.reason == Reason::Disk).flat_map(leavers);
        let free = self.groups.values().filter(|it| it.plan.is_none() && roll.is_recent(now, it.heard_at));
        let subjects = free.map(Subject::new).collect();
        let mut round = Round {
            now,
            policy: &self.policy,
            fleet,
            subjects,
            orders: called_off,
            waiting: BTreeSet::new(),
        };
        round.repair(waits_for_lost);
        if !sits_out {
            round.make_room(&shedding.chain(self.sheds_until.keys().copied()).collect());
            // Until then stores report no strain.
            let patience = (atlas.cluster_version() >= SIXTH).then_some(self.patience);
            for store in round.relieve(&giving.collect(), self.groups.len() as u64, patience) {
                self.conditions.entry(store).or_default().spell.note_chance();
            }
            round.shape(&layout, is_tally_whole && is_seated);
        }
        let Round { orders, waiting, .. } = round;
        let waiting = waiting.iter().filter(|it| !orders.contains_key(it)).count();
        let decisions = orders.into_iter().filter_map(|(id, wish)| self.adopt(now, id, wish)).collect();
        let planned = self.groups.values().filter(|group| group.plan.is_some()).count();
        self.changing = (waiting + planned).max(usize::from(!is_seated && !sits_out));
        if self.changing == 0 && self.groups.values().all(|it| now >= it.rests_until) {
            self.conditions.values_mut().for_each(|it| it.is_filling &= it.is_relieved(now));
        }
        decisions
    }

    /// Whether the planner sits out an outage, and whether it still waits for the copies that are said to be lost.
    fn weigh_outage(&mut self, now: Millis, fleet: &Fleet) -> (bool, bool) {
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
        (sits_out, sits_out || !has_outage && now < self.waits_for_lost_until)
    }

    /// Drops the plans that are hopeless. Gives the orders that call off those that have become needless.
    fn review_plans(&mut self, now: Millis, fleet: &Fleet) -> BTreeMap<ShardId, Wish> {
        let is_stopping = |&node: &NodeId| {
            let store = fleet.store(node);
            store.is_up && !store.is_draining && !store.is_staying
        };
        let mut called_off = BTreeMap::new();
        for (&id, Group { plan, report, rests_until, .. }) in &mut self.groups {
            // In a rolling restart, the next store stops as soon as one is back, and hands its shards to that one.
            if report.route.replicas.iter().any(is_stopping) {
                *rests_until = now + self.policy.rest;
            }
            let Some(Plan { order, reason, before, deadline }) = plan else { continue };
            let is_back = |node: &NodeId| report.caught_up.contains(node) && fleet.store(*node).is_open;
            let is_repair = matches!(reason, Reason::Loss | Reason::Stuck) && before.replicas.len() == COPIES;
            if is_repair
                && before.replicas.iter().all(is_back)
                && let Some(leader) = report.route.leader.filter(|it| before.replicas.contains(it))
            {
                mark!("a repair is called off");
                called_off
                    .insert(id, (Order::Place { members: before.replicas.clone(), leader }, Reason::Return));
                continue;
            }
            let is_gone = |node: &NodeId| report.lost.contains(node) || fleet.store(*node).is_down;
            let is_hopeless = match order {
                Order::Split(_) => false,
                Order::Lead(to) => is_gone(to) || is_stopping(to),
                Order::Place { members, .. } => members.iter().any(is_gone),
            };
            if is_hopeless || now >= *deadline {
                mark!("a plan is given up");
                *plan = None;
            }
        }
        called_off
    }

    fn adopt(&mut self, now: Millis, id: ShardId, (order, reason): Wish) -> Option<Decision> {
        let group = self.groups.get_mut(&id)?;
        let route = group.report.route.clone();
        let givers = match reason {
            Reason::Stuck => group.report.lost.clone(),
            _ => Vec::from_iter(route.leader),
        };
        givers
            .into_iter()
            .for_each(|it| self.conditions.entry(it).or_default().give_up(now, reason, &self.policy));
        if reason == Reason::Waiting {
            let is_relapse = now < group.stays_until + self.policy.respite();
            group.reliefs = if is_relapse { (group.reliefs + 1).min(6) } else { 1 };
            group.stays_until = now + (self.policy.rest << group.reliefs);
        }
        let bytes = order.members().map_or(0, |_| group.report.bytes);
        let deadline = now + PATIENCE + bytes / SLOW_BYTES_PER_MS;
        group.plan = Some(Plan { order: order.clone(), reason, before: route.clone(), deadline });
        group.report.has_order = true;
        Some(Decision { route, order, reason })
    }
}

/// An average over about [`SMOOTHING`], given a new value after `elapsed`.
fn smoothed(old: f64, new: f64, elapsed: Millis) -> f64 {
    old + (new - old) * (elapsed as f64 / SMOOTHING as f64).min(1.0)
}
