//! A store's part in placement: the controller, if it leads the control group, and the foreman that
//! carries out orders on the groups that it leads.

use tidewell_control::{
    Bequest, Census, Controller, Directive, Foreman, Holding, OrderCounts, Policy, ShardReport, Step,
};
use tidewell_model::cluster::{CONTROL_GROUP, MapChange};
use tidewell_model::routing::{Route, Router};
use tidewell_model::settings::Settings;
use tidewell_model::storage::{HashRange, Txn};
use tidewell_model::{Message, Millis, NodeId, ShardId, SpaceHash};
use tidewell_replica::{CopyStatus, Engine, GroupStatus, Refused, Replicas, Role};
use tidewell_store::{Action, Keyring};

use super::delegation::Held;
use super::succession::Succession;

type Groups<E> = Replicas<E, Held>;

const CALL_ROLL_EVERY: Millis = 50;

/// The control group's need to hear every store, after a start with no proof that its disks are current.
#[derive(Default)]
struct RollCall {
    /// This store leads the group, and cannot be the controller without a census.
    holds_up_controller: bool,
    call_at: Millis,
    absent: Vec<NodeId>,
    census: Option<Box<Census>>,
}

pub(super) struct Steering {
    me: NodeId,
    policy: Policy,
    keyring: Keyring,
    controller: Option<Controller>,
    foreman: Foreman,
    roll_call: RollCall,
    /// `None` until this process has a map. Empty unless that was a new cluster's first.
    genesis: Option<MapChange>,
    router: Router,
    /// The control group's members, by the map.
    control: Vec<NodeId>,
    named_as_lost: Vec<NodeId>,
    map_is_current_and_saved: bool,
    /// Whatever disk this process started with, the store has since made up for it.
    pub has_rejoined: bool,
    /// At some moment since, all its copies had caught up and voted.
    pub has_caught_up: bool,
    pub outgoing: Vec<(NodeId, Message)>,
    /// Those that this process has given as the controller.
    pub orders: OrderCounts,
    /// Those that have just begun.
    pub splits: Vec<(ShardId, SpaceHash)>,
}

impl Steering {
    pub fn new(me: NodeId, policy: Policy, keyring: Keyring) -> Self {
        let (controller, foreman, genesis, router, outgoing) = Default::default();
        let (map_is_current_and_saved, has_rejoined) = (false, false);
        Self {
            me,
            policy,
            keyring,
            controller,
            foreman,
            roll_call: RollCall::default(),
            genesis,
            router,
            control: Vec::new(),
            named_as_lost: Vec::new(),
            map_is_current_and_saved,
            has_rejoined,
            has_caught_up: false,
            outgoing,
            orders: OrderCounts::new(),
            splits: Vec::new(),
        }
    }

    pub fn has_map(&self) -> bool {
        self.genesis.is_some()
    }

    pub fn on_map<E: Engine>(&mut self, groups: &mut Groups<E>, change: &MapChange) {
        let has_others = change.nodes.iter().any(|node| node.role.stores() && node.id() != self.me);
        if has_others || !self.has_map() {
            groups.note_other_stores(Some(has_others));
        }
        self.genesis = Some(if change.is_genesis { change.clone() } else { MapChange::default() });
        change.cluster_version.into_iter().for_each(|version| groups.note_version(version));
        self.foreman.on_map(change);
        change.named_as_lost.iter().for_each(|stores| self.named_as_lost.clone_from(stores));
        if change.is_genesis {
            let shards = change.routes.iter().map(|route| (route.shard, route.range, &route.replicas));
            let control = change.control.iter().map(|members| (CONTROL_GROUP, HashRange::ALL, members));
            for (group, range, members) in shards.chain(control).filter(|it| it.2.contains(&self.me)) {
                groups.found(group, range, members);
            }
        }
        for route in &change.routes {
            groups.note_route(route);
            groups.note_orphan(route.shard, route.leader.is_none().then_some(route.range));
            self.router.learn(route);
        }
        if let Some(members) = &change.control {
            groups.note_mapped(CONTROL_GROUP, change.control_generation, members);
            self.control = members.to_vec();
        }
        if change.is_current_and_saved {
            groups.note_map_is_current();
        }
        self.map_is_current_and_saved = change.is_current_and_saved;
        self.check_rejoined(groups);
    }

    fn check_rejoined<E: Engine>(&mut self, groups: &Groups<E>) {
        self.has_rejoined = self.has_rejoined || self.map_is_current_and_saved && groups.agrees_with_map();
        self.has_caught_up = self.has_caught_up || self.has_rejoined && groups.has_caught_up();
    }

    /// Whether the copy is being moved here. Nothing relies on it yet.
    pub fn is_arriving(&self, copy: &GroupStatus) -> bool {
        self.has_caught_up && copy.role == Role::Recovering && !copy.voters.contains(&self.me)
    }

    /// Where the map puts a hash.
    pub fn route_of(&self, hash: SpaceHash) -> Option<Route> {
        self.router.route(hash).cloned()
    }

    /// For a shard, which repeats it until it hears of later settings.
    pub fn propose(&mut self, settings: Settings) {
        let message = tidewell_control::propose(settings);
        self.outgoing.extend(self.control.iter().map(|&member| (member, message.clone())));
    }

    /// Leadership of the control group has begun or ended.
    pub fn close_controller(&mut self) {
        self.controller = None;
        self.roll_call.holds_up_controller = false;
    }

    pub fn pass_to_controller<E: Engine>(
        &mut self,
        groups: &mut Groups<E>,
        now: Millis,
        from: NodeId,
        bytes: &[u8],
    ) {
        let mut answer = None;
        if !self.with_controller(groups, now, |controller, txn| {
            answer = controller.receive(now, txn, from, bytes)
        }) {
            let leader = groups.route(CONTROL_GROUP).and_then(|route| route.leader);
            let mut awaited = [groups.awaited(CONTROL_GROUP), self.roll_call.absent.clone()].concat();
            awaited.sort_unstable();
            awaited.dedup();
            let awaited = tidewell_control::name_the_awaited(bytes, awaited);
            answer = awaited.or(Some(tidewell_control::redirect(leader)));
        }
        self.outgoing.extend(answer.map(|answer| (from, answer)));
    }

    pub fn pass_to_foreman<E: Engine>(
        &mut self,
        groups: &mut Groups<E>,
        now: Millis,
        from: NodeId,
        bytes: &[u8],
    ) {
        let holding = |GroupStatus { group, route, role, voters, seems_sound, mut awaited, .. }| {
            awaited.retain(|_| voters.contains(&self.me));
            let (leads, is_recovering) = (role == Role::Leader, role == Role::Recovering);
            let (rumour, boot) = (groups.rumour(group), groups.boot());
            let absent = if group == CONTROL_GROUP { self.roll_call.absent.clone() } else { Vec::new() };
            Some(Holding {
                route: route?,
                voters,
                rumour,
                leads,
                is_recovering,
                absent,
                awaited,
                seems_sound,
                boot,
                proposals: Some(groups.proposed_voters(group)),
            })
        };
        let holdings =
            || groups.status().into_iter().filter(|copy| copy.has_state).filter_map(holding).collect();
        match self.foreman.receive(now, from, bytes, holdings) {
            Some(Directive::Reply(message)) => {
                self.outgoing.push((from, *message));
                // Only the attempt to open it begins a roll call, and beats may still go to former members.
                self.with_controller(groups, now, |_, _| {});
            }
            Some(Directive::Tell(message)) => self.outgoing.push((self.me, *message)),
            Some(Directive::Fenced(saved)) => groups.note_fences(&saved),
            Some(Directive::Absent(stores)) => self.roll_call.absent = stores,
            Some(Directive::Census(census)) => {
                groups.note_roll_call(Some((census.control.0, &census.control.1)));
                self.roll_call = RollCall { census: Some(census), ..RollCall::default() };
                self.with_controller(groups, now, |_, _| {});
            }
            Some(Directive::TakeOver(Bequest { group, survivors, parts, running, lost, .. })) => {
                if let Err(refusal) = groups.force_parts(group, &survivors, &parts, &running, &lost) {
                    tracing::error!(group, "cannot take the group over: {refusal}");
                }
            }
            Some(Directive::Resume { boot, without }) => groups.do_without(boot, &without),
            Some(Directive::Superseded(group)) => groups.end_salvage(group),
            Some(Directive::BeginAgain(route)) => groups.begin_again(&route),
            None => {}
        }
    }

    pub fn tick<E: Engine>(&mut self, groups: &mut Groups<E>, succession: &mut Succession, now: Millis) {
        self.check_rejoined(groups);
        self.tick_roll_call(groups, now);
        let news = self.foreman.news_for_member(now, groups.boot(), groups.held(), groups.wanted_fences());
        self.outgoing.extend(news.into_iter().map(|message| (self.me, message)));
        if self.controller.as_ref().is_some_and(|controller| controller.is_due(now)) {
            let keyring = self.keyring;
            self.with_controller(groups, now, |controller, txn| {
                controller.amend_settings(txn, |settings| keyring.reencrypt(settings));
                controller.plan(now, txn);
            });
        } else if self.controller.as_ref().is_some_and(|controller| controller.has_outgoing(now)) {
            self.with_controller(groups, now, |_, _| {});
        }
        let led = |group| describe(groups.route(group)?, &groups.copies(group), &self.policy);
        for (group, step) in self.foreman.steps(now, led) {
            let begun = match step {
                Step::Add(node) => groups.add_copy(group, node),
                Step::Remove(node) => groups.remove_copy(group, node),
                Step::Swap { old, new } => groups.swap(group, old, new),
                Step::Split { .. } if !succession.is_ready_to_split(now, group, self.me) => {
                    Err(Refused::Busy)
                }
                Step::Transfer(to, _) if !succession.is_ready(now, group, to) => Err(Refused::Busy),
                Step::Split { at, new_shard } => {
                    groups.split(group, at, new_shard).inspect(|()| self.splits.push((group, at)))
                }
                Step::Transfer(to, order) => {
                    groups.transfer(group, to).inspect(|()| self.pass_on(group, to, *order))
                }
                Step::Resign(heirs, order) => match groups.heir(group, &heirs) {
                    None => Err(Refused::TooFewVoters),
                    Some(to) if !succession.is_ready(now, group, to) => Err(Refused::Busy),
                    Some(to) => groups.resign(group, to).inspect(|()| self.pass_on(group, to, *order)),
                },
            };
            if let Err(refusal) = begun {
                tracing::trace!(group, %refusal, "an order has to wait");
            }
        }
    }

    fn pass_on(&mut self, group: ShardId, to: NodeId, order: Message) {
        self.foreman.passed_on(group);
        self.outgoing.push((to, order));
    }

    fn tick_roll_call<E: Engine>(&mut self, groups: &mut Groups<E>, now: Millis) {
        if now < self.roll_call.call_at {
            return;
        }
        self.roll_call.call_at = now + CALL_ROLL_EVERY;
        if self.roll_call.holds_up_controller || groups.awaits_roll_call() {
            return self.outgoing.push((self.me, tidewell_control::call_roll()));
        }
        self.roll_call.absent.clear();
        // A later era needs a census of its own.
        let leader = || groups.route(CONTROL_GROUP)?.leader;
        if self.roll_call.census.is_some()
            && (self.controller.is_some() || leader().is_some_and(|it| it != self.me))
        {
            self.roll_call.census = None;
            groups.note_roll_call(None);
        }
    }

    /// What the controller is to know of a group's members, if this node leads it.
    pub fn report(&self, route: Route, copies: &[CopyStatus]) -> Option<ShardReport> {
        let has_order = self.foreman.has_order(route.shard);
        describe(route, copies, &self.policy).map(|report| ShardReport { has_order, ..report })
    }

    /// Says whether this node is the controller.
    fn with_controller<E: Engine>(
        &mut self,
        groups: &mut Groups<E>,
        now: Millis,
        work: impl FnOnce(&mut Controller, &mut dyn Txn),
    ) -> bool {
        let (Some(mut leader), Some(genesis)) = (groups.leader(CONTROL_GROUP), &self.genesis) else {
            return false;
        };
        let term = leader.term();
        let controller = match &mut self.controller {
            Some(controller) => controller,
            None if self.roll_call.holds_up_controller => return false,
            None => match Controller::open(
                now,
                &mut leader,
                term,
                genesis,
                self.roll_call.census.as_deref(),
                self.policy,
            ) {
                Ok(Some(controller)) => self.controller.insert(controller),
                Ok(None) => {
                    self.roll_call.holds_up_controller = true;
                    return false;
                }
                Err(error) => {
                    tracing::error!("cannot read the cluster's map: {error}");
                    groups.report_corrupt(CONTROL_GROUP);
                    return false;
                }
            },
        };
        controller.write_off(&self.named_as_lost);
        work(controller, &mut leader);
        controller.count_orders(&mut self.orders);
        // Each batch costs a round of heartbeats. With one under way at a time, a late controller begins fewer.
        if !leader.is_holding() {
            for (to, message) in controller.take_outgoing(now) {
                leader.hold(Action::Send(to, message).into());
            }
        }
        true
    }
}

/// Only a leader knows its group's copies.
fn describe(route: Route, copies: &[CopyStatus], policy: &Policy) -> Option<ShardReport> {
    let those =
        |test: &dyn Fn(&CopyStatus) -> bool| copies.iter().filter(|it| test(it)).map(|it| it.node).collect();
    (!copies.is_empty()).then(|| ShardReport {
        caught_up: those(&|copy| copy.voter && copy.caught_up),
        learners: those(&|copy| !copy.voter),
        lost: those(&|copy| copy.silent_ms >= policy.replace_after || copy.stuck_ms >= policy.stuck_after()),
        ..ShardReport::new(route)
    })
}
