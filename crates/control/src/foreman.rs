//! Turns the controller's orders into single steps for the groups that a store leads.
//!
//! Each step follows from the order and the group as it is now, so nothing is lost with a leader or a
//! controller. A voter is removed only once every wanted member has caught up, so even an outdated order
//! cannot thin a group out.

use std::collections::BTreeMap;

use tidewell_model::{BootId, Message, Millis, NodeId, ShardId, SpaceHash};

use crate::census::Census;
use crate::protocol::{Bequest, Holding, Order, ShardReport, ToForeman, ToMember, divides};

/// The controller repeats an order with each answer for as long as it stands.
const ORDER_LIFETIME: Millis = 10_000;

/// A step may be refused or lost. It then comes again.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    Add(NodeId),
    Remove(NodeId),
    Split {
        at: SpaceHash,
        new_shard: ShardId,
    },
    /// Once the transfer has begun, the message passes the order on to the next leader.
    Transfer(NodeId, Box<Message>),
}

/// What roll calls and the operator's remedies ask of a store.
#[derive(Debug)]
pub enum Errand {
    Reply(Box<Message>),
    TakeOver(Bequest),
    Absent(Vec<NodeId>),
    Census(Box<Census>),
    Resume { boot: BootId, without: Vec<NodeId> },
    Superseded(ShardId),
}

#[derive(Debug, Default)]
pub struct Foreman {
    orders: BTreeMap<ShardId, (Order, Millis)>,
}

impl Foreman {
    /// `holdings` lists this store's copies.
    pub fn receive(
        &mut self,
        now: Millis,
        bytes: &[u8],
        holdings: impl FnOnce() -> Vec<Holding>,
    ) -> Option<Errand> {
        match postcard::from_bytes(bytes).ok()? {
            ToForeman::Order(group, order) => {
                self.orders.insert(group, (order, now + ORDER_LIFETIME));
                None
            }
            ToForeman::Survey => Some(Errand::Reply(Box::new(ToMember::Holdings(holdings()).into()))),
            ToForeman::Absent(stores) => Some(Errand::Absent(stores)),
            ToForeman::Census(census) => Some(Errand::Census(census)),
            ToForeman::TakeOver(bequest @ Bequest { group, generation, .. }) => {
                // Since the survey it may have gone on, by itself or through an earlier command's takeover.
                let has_gone_on =
                    |copy: &Holding| copy.route.shard == group && copy.route.generation > generation;
                (!holdings().iter().any(has_gone_on)).then_some(Errand::TakeOver(bequest))
            }
            ToForeman::Resume { boot, without } => Some(Errand::Resume { boot, without }),
            ToForeman::Superseded(group) => Some(Errand::Superseded(group)),
        }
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
            steps.extend(state.and_then(|state| next_step(order, &state)).map(|step| (group, step)));
            true
        });
        steps
    }

    /// The next leader carries on with the order.
    pub fn passed_on(&mut self, group: ShardId) {
        self.orders.remove(&group);
    }
}

fn next_step(order: &Order, state: &ShardReport) -> Option<Step> {
    let route = &state.route;
    let transfer = |to: NodeId| {
        let order = ToForeman::Order(route.shard, order.clone());
        state.caught_up.contains(&to).then(|| Step::Transfer(to, Box::new(order.into())))
    };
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
            if let Some(learner) = unwanted().find(|node| has_spare && state.learners.contains(node)) {
                Some(Step::Remove(learner))
            } else if let Some(&missing) = members.iter().find(|node| !route.replicas.contains(node)) {
                Some(Step::Add(missing))
            } else if !members.iter().all(|node| state.caught_up.contains(node)) {
                None
            } else if route.leader != Some(*leader) {
                transfer(*leader)
            } else {
                unwanted().min_by_key(|node| state.caught_up.contains(node)).map(Step::Remove)
            }
        }
    }
}
