//! Turns the controller's orders into single steps for the groups that a store leads.
//!
//! Each step follows from the order and the group as it is now, so nothing is lost with a leader or a
//! controller. A voter goes only once every wanted member has caught up, or in exchange for one that has. So even an
//! outdated order cannot thin a group out.

use std::collections::BTreeMap;

use tidewell_model::cluster::{CONTROL_GROUP, MapChange};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{BootId, Message, Millis, NodeId, ShardId, SpaceHash};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::census::Census;
use crate::fence::Ground;
use crate::protocol::{Bequest, Holding, Order, ShardReport, ToForeman, ToMember, divides};
use crate::swaps::Swaps;

/// The controller repeats an order with each answer for as long as it stands.
const ORDER_LIFETIME: Millis = 10_000;
/// The member's inbox may have been full.
const TELL_AGAIN_AFTER: Millis = 1_000;

/// A store that was named as lost, and a group that is about to be taken over.
type Forfeit = (NodeId, ShardId, HashRange);

/// A step may be refused or lost. It then comes again.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Add(NodeId),
    Remove(NodeId),
    /// A learner takes the vote of a member that is then removed.
    Swap {
        old: NodeId,
        new: NodeId,
    },
    Split {
        at: SpaceHash,
        new_shard: ShardId,
    },
    /// Once the transfer has begun, the message passes the order on to the next leader.
    Transfer(NodeId, Box<Message>),
    /// Likewise for a leader that is to leave the group. Any of these will do, the earlier the better.
    Resign(Vec<NodeId>, Box<Message>),
}

/// What roll calls and the operator's remedies ask of a store.
#[derive(Debug)]
pub enum Directive {
    Reply(Box<Message>),
    /// For this store's own member.
    Tell(Box<Message>),
    TakeOver(Bequest),
    Fenced(Vec<Forfeit>),
    Absent(Vec<NodeId>),
    Census(Box<Census>),
    Resume {
        boot: BootId,
        without: Vec<NodeId>,
    },
    Superseded(ShardId),
    BeginAgain(Route),
}

#[derive(Debug, Default)]
pub struct Foreman {
    orders: BTreeMap<ShardId, (Order, Millis)>,
    /// What the member was last told of this store's copies of shards.
    held: Vec<Ground>,
    /// The fences that it has been asked to save, with their stamp.
    unsaved: Option<(u64, Vec<Forfeit>)>,
    tell_at: Millis,
    stamps_drawn: u64,
    swaps: Swaps,
}

impl Foreman {
    pub fn on_map(&mut self, change: &MapChange) {
        self.swaps.on_map(change);
    }

    /// `holdings` lists this store's copies.
    pub fn receive(
        &mut self,
        now: Millis,
        from: NodeId,
        bytes: &[u8],
        holdings: impl FnOnce() -> Vec<Holding>,
    ) -> Option<Directive> {
        match crate::protocol::decode(from, bytes)? {
            ToForeman::Order(group, order) => {
                self.orders.insert(group, (order, now + ORDER_LIFETIME));
                None
            }
            ToForeman::Survey => Some(Directive::Reply(Box::new(ToMember::Holdings(holdings()).into()))),
            ToForeman::SurveyProposals => {
                let all = holdings().into_iter().map(|mut copy| (copy.proposals.take(), copy));
                let answer = ToMember::HoldingsAndProposals(all.map(|(it, copy)| (copy, it)).collect());
                Some(Directive::Reply(Box::new(answer.into())))
            }
            ToForeman::Absent(stores) => Some(Directive::Absent(stores)),
            ToForeman::Census(census) => Some(Directive::Census(census)),
            ToForeman::TakeOver(bequest @ Bequest { group, generation, .. }) => {
                // Since the survey it may have gone on, by itself or through an earlier command's takeover.
                let has_gone_on =
                    |copy: &Holding| copy.route.shard == group && copy.route.generation > generation;
                (!holdings().iter().any(has_gone_on)).then_some(Directive::TakeOver(bequest))
            }
            ToForeman::Resume { boot, without } => {
                let mut lost = Vec::new();
                for Holding { route, awaited, .. } in holdings().into_iter().filter(|copy| copy.boot == boot)
                {
                    let named = awaited.into_iter().filter(|store| without.contains(store));
                    lost.extend(named.map(|store| (store, Ground::of(route.shard, route.range))));
                }
                let (stamp, once_saved) = (self.draw_stamp(boot), ToForeman::DoWithout { boot, without });
                Some(Directive::Tell(Box::new(ToMember::Fence { stamp, lost, once_saved }.into())))
            }
            ToForeman::DoWithout { boot, without } => Some(Directive::Resume { boot, without }),
            ToForeman::Fenced(stamp) => {
                self.unsaved.take_if(|it| it.0 == stamp).map(|it| Directive::Fenced(it.1))
            }
            ToForeman::Superseded(group) => Some(Directive::Superseded(group)),
            ToForeman::Inherit { route, lost } => {
                let lost =
                    lost.into_iter().map(|store| (store, Ground::of(route.shard, route.range))).collect();
                // An order that is repeated must not fence a store that has started empty since.
                let stamp = xxh3_64_with_seed(&route.shard.to_le_bytes(), route.generation);
                let once_saved = ToForeman::BeginAgain(route);
                Some(Directive::Tell(Box::new(ToMember::Fence { stamp, lost, once_saved }.into())))
            }
            ToForeman::BeginAgain(route) => Some(Directive::BeginAgain(route)),
        }
    }

    /// What this store's member must hear: which copies it `holds`, and the fences that its takeovers wait for.
    pub fn news_for_member(
        &mut self,
        now: Millis,
        boot: BootId,
        holds: impl Iterator<Item = (ShardId, HashRange)>,
        wanted: Vec<Forfeit>,
    ) -> Vec<Message> {
        let shards = holds.filter(|&(group, _)| group != CONTROL_GROUP);
        let held = Vec::from_iter(shards.map(|(group, range)| Ground::of(group, range)));
        if self.unsaved.is_none() && !wanted.is_empty() {
            self.unsaved = Some((self.draw_stamp(boot), wanted));
        } else if held == self.held && now < self.tell_at {
            return Vec::new();
        }
        (self.held, self.tell_at) = (held, now + TELL_AGAIN_AFTER);
        let fences = self.unsaved.iter().map(|(stamp, all)| ToMember::Fence {
            stamp: *stamp,
            lost: all.iter().map(|&(store, group, range)| (store, Ground::of(group, range))).collect(),
            once_saved: ToForeman::Fenced(*stamp),
        });
        fences.chain([ToMember::Held(self.held.clone())]).map(Message::from).collect()
    }

    fn draw_stamp(&mut self, boot: BootId) -> u64 {
        self.stamps_drawn += 1;
        boot.wrapping_add(self.stamps_drawn)
    }

    pub fn has_order(&self, group: ShardId) -> bool {
        self.orders.contains_key(&group)
    }

    /// `led` describes a group if this store leads it.
    pub fn steps(
        &mut self,
        now: Millis,
        led: impl Fn(ShardId) -> Option<ShardReport>,
    ) -> Vec<(ShardId, Step)> {
        let mut steps = Vec::new();
        self.orders.retain(|&group, (order, expires_at)| {
            let state = led(group);
            if now >= *expires_at || state.as_ref().is_some_and(|state| order.is_fulfilled(&state.route)) {
                return false;
            }
            steps.extend(
                state.and_then(|state| next_step(order, &state, &self.swaps)).map(|step| (group, step)),
            );
            true
        });
        steps
    }

    /// The next leader carries on with the order.
    pub fn passed_on(&mut self, group: ShardId) {
        self.orders.remove(&group);
    }
}

/// The controller's order to a store, for a simulation that splits more often than any planner would.
pub fn order_to_split(shard: ShardId, at: SpaceHash) -> Message {
    ToForeman::Order(shard, Order::Split(vec![at])).into()
}

fn next_step(order: &Order, state: &ShardReport, swaps: &Swaps) -> Option<Step> {
    let route = &state.route;
    let passed_on = || Box::new(ToForeman::Order(route.shard, order.clone()).into());
    let transfer = |to: NodeId| state.caught_up.contains(&to).then(|| Step::Transfer(to, passed_on()));
    match order {
        Order::Lead(leader) => transfer(*leader),
        // A split gives away the upper part, so the highest comes first.
        Order::Split(points) => {
            let at = points.iter().copied().filter(|&at| divides(route, at)).max()?;
            Some(Step::Split { at, new_shard: at })
        }
        Order::Place { members, leader } => {
            let unwanted = || route.replicas.iter().copied().filter(|node| !members.contains(node));
            let has_spare = route.replicas.len() > members.len();
            let leader_leaves = unwanted().any(|node| route.leader == Some(node));
            let resign = |among: &[NodeId]| {
                let mut heirs = among.to_vec();
                heirs.retain(|&node| state.caught_up.contains(&node) && Some(node) != route.leader);
                heirs.sort_by_key(|node| (node != leader, !members.contains(node)));
                (!heirs.is_empty()).then(|| Step::Resign(heirs, passed_on()))
            };
            let swap = swaps.next(state, members, *leader);
            // With five members, the control group would give votes to all.
            let may_add = route.shard != CONTROL_GROUP || swap.is_none();
            // A lost member stays until its replacement votes. If it returns first, the repair is called off.
            let may_return = route.shard != CONTROL_GROUP
                && route.replicas.len() == members.len() + 1
                && members.iter().any(|node| state.learners.contains(node))
                && route.replicas.len() - state.learners.len() < members.len();
            if let Some(learner) =
                unwanted().find(|node| has_spare && !may_return && state.learners.contains(node))
            {
                Some(Step::Remove(learner))
            } else if resigns_early(state, members) {
                resign(members)
            } else if let Some(&missing) =
                members.iter().find(|node| may_add && !route.replicas.contains(node))
            {
                Some(Step::Add(missing))
            } else if let Some((old, new)) = swap {
                let mut added = members.iter().filter(|node| route.replicas.contains(node));
                if !added.all(|node| state.caught_up.contains(node) || state.learners.contains(node)) {
                    None
                } else if route.leader == Some(old) {
                    resign(&state.caught_up)
                } else {
                    Some(Step::Swap { old, new })
                }
            } else if !members.iter().all(|node| state.caught_up.contains(node)) {
                None
            } else if leader_leaves {
                resign(members)
            } else if !has_spare {
                transfer(*leader)
            } else {
                unwanted().min_by_key(|node| state.caught_up.contains(node)).map(Step::Remove)
            }
        }
    }
}

/// Without swaps, a shard that replaces one member has four voters until the old one has gone, and the loss of one zone can stop four.
/// A handover takes seconds, so a leader that is the one to go hands over first.
fn resigns_early(state: &ShardReport, members: &[NodeId]) -> bool {
    let Route { shard, replicas, leader, .. } = &state.route;
    let is_whole = replicas.len() == members.len() && state.caught_up.len() == replicas.len();
    *shard != CONTROL_GROUP && is_whole && replicas.iter().filter(|it| !members.contains(it)).eq(leader)
}
