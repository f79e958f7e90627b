//! Carries a lane's deliveries to their targets' leaders, in one call for each shard and lane there.
//!
//! What is under way is bounded for each target shard, so a silent one takes no other's room.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::caller::{Call, Caller};
use tidewell_model::cluster::MapChange;
use tidewell_model::message::CallId;
use tidewell_model::outbox::{Acknowledgement, Delivery};
use tidewell_model::request::{Refusal, Request, Response};
use tidewell_model::storage::HashRange;
use tidewell_model::wire::{FIRST_COURIER, LaneId};
use tidewell_model::{BootId, HashMap, Message, Millis, Name, NodeId, SpaceHash, mark};

use crate::Config;

const MOST_FOR_A_SHARD: usize = 8 << 20;

/// A target shard, by its first hash.
pub(crate) type Destination = SpaceHash;

/// Of some deliveries, and of the light ones among them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Weight {
    pub all: usize,
    light: usize,
}

impl Weight {
    pub fn of(delivery: &Delivery) -> Self {
        let all = delivery.weight();
        Self { all, light: if all <= Delivery::LIGHT_WEIGHT { all } else { 0 } }
    }

    pub fn is_light(self) -> bool {
        self.all == self.light
    }

    pub fn add(&mut self, other: Self) {
        (self.all, self.light) = (self.all + other.all, self.light + other.light);
    }
}

#[derive(Clone, Debug)]
struct Consignment {
    deliveries: Arc<Vec<Delivery>>,
    destination: Destination,
    weight: Weight,
}

#[derive(Debug)]
pub struct Courier {
    caller: Caller<Consignment>,
    /// How many lanes each node has said it has. Others are taken to be like this one.
    lanes: HashMap<NodeId, usize>,
    own_lanes: usize,
    weights: HashMap<Destination, Weight>,
    weight: usize,
    max_weight: usize,
    deadline: Millis,
}

impl Courier {
    pub fn new(boot: BootId, config: &Config) -> Self {
        Self {
            caller: Caller::new(boot, FIRST_COURIER + config.lane.index as u16),
            lanes: HashMap::default(),
            own_lanes: config.lane.count,
            weights: HashMap::default(),
            weight: 0,
            max_weight: config.cache_bytes / 4,
            deadline: config.delivery_deadline,
        }
    }

    pub fn on_map(&mut self, change: &MapChange) {
        if change.replaces_routes {
            self.caller.forget_routes();
        }
        change.routes.iter().for_each(|route| self.caller.learn(route));
    }

    pub fn on_reply(&mut self, now: Millis, id: CallId, result: Result<Response, Refusal>) {
        self.caller.on_reply(now, id, result);
    }

    pub fn on_unreachable(&mut self, now: Millis, node: NodeId) {
        self.caller.on_unreachable(now, node);
    }

    pub fn tick(&mut self, now: Millis) {
        self.caller.tick(now);
    }

    pub fn next_tick(&self) -> Option<Millis> {
        self.caller.next_tick()
    }

    /// Of the rows under way.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Each with a hash of its sources' shard. It must be [held](crate::Output::held) there, since its rows may have
    /// yet to commit.
    pub fn take_calls(&mut self) -> impl Iterator<Item = (SpaceHash, NodeId, Message)> {
        self.caller.outgoing.drain(..).map(|(to, message)| match &message {
            Message::Call { request: Request::Deliver(all), .. } => (all[0].source.space_hash(), to, message),
            _ => unreachable!("it makes no other call"),
        })
    }

    /// The deliveries that have ended, for [`crate::Shard::on_acknowledged`].
    pub fn take_acknowledged(&mut self, now: Millis) -> Vec<(Delivery, Acknowledgement)> {
        let mut ended = Vec::new();
        for (consignment, answer) in std::mem::take(&mut self.caller.finished) {
            self.unload(&consignment);
            let acknowledgements = match answer {
                Ok(Response::Delivered { acknowledgements, lanes: (node, count) }) => {
                    self.lanes.insert(node, count.max(1));
                    acknowledgements
                }
                _ => Vec::new(),
            };
            let acknowledgements =
                acknowledgements.into_iter().chain(std::iter::repeat(Acknowledgement::Failed));
            let mut astray = Vec::new();
            for pair in Arc::unwrap_or_clone(consignment.deliveries).into_iter().zip(acknowledgements) {
                if pair.1 == Acknowledgement::Elsewhere {
                    mark!("a delivery has gone along to another shard or lane");
                    astray.push(pair.0);
                } else {
                    ended.push(pair);
                }
            }
            // The first of a call never goes astray, so this ends.
            self.send(now, astray);
        }
        ended
    }

    /// Ends the calls of a leadership. Its rows may never commit, so they must not pass a successor's gate.
    /// Both kinds of output must have been taken.
    pub fn abandon(&mut self, sources: HashRange) {
        let mut ended = Vec::new();
        self.caller.retain(|it| {
            let is_ended = sources.contains(it.deliveries[0].source.space_hash());
            ended.extend(is_ended.then(|| it.clone()));
            !is_ended
        });
        ended.iter().for_each(|consignment| self.unload(consignment));
    }

    fn unload(&mut self, Consignment { destination, weight, .. }: &Consignment) {
        self.weight -= weight.all;
        let less = |sum: &mut Weight| (sum.all, sum.light) = (sum.all - weight.all, sum.light - weight.light);
        self.weights.entry(*destination).and_modify(less);
    }

    pub(crate) fn destination(&self, target: &Name) -> Destination {
        self.caller.router().route(target.space_hash()).map_or(0, |route| route.range.first)
    }

    /// With `more` on top of what is under way. Each shard has a little room, however many others are silent.
    /// A delivery that `is_light` has some that large ones cannot take.
    pub(crate) fn has_room(&self, destination: Destination, more: Weight, is_light: bool) -> bool {
        let parts = if self.weight + more.all < self.max_weight { 4 } else { 128 };
        let most = MOST_FOR_A_SHARD.min(self.max_weight / parts);
        let Weight { all, light } = self.weights.get(&destination).copied().unwrap_or_default();
        all + more.all <= most || is_light && light + more.light <= most / 2
    }

    /// They must all come from one shard.
    pub(crate) fn send(&mut self, now: Millis, deliveries: Vec<Delivery>) {
        let mut open = BTreeMap::<_, (Vec<Delivery>, Weight)>::new();
        for delivery in deliveries {
            let hash = delivery.target.space_hash();
            let lanes = self.caller.router().target(hash).and_then(|node| self.lanes.get(&node));
            let lane = LaneId::of(hash, lanes.copied().unwrap_or(self.own_lanes)).index;
            let destination = self.destination(&delivery.target);
            let call = open.entry((destination, lane)).or_default();
            call.1.add(Weight::of(&delivery));
            call.0.push(delivery);
            if call.1.all >= Delivery::FULL_WEIGHT {
                self.call(now, destination, std::mem::take(call));
            }
        }
        open.into_iter().for_each(|((destination, _), call)| self.call(now, destination, call));
    }

    fn call(&mut self, now: Millis, destination: Destination, (deliveries, weight): (Vec<Delivery>, Weight)) {
        let Some(first) = deliveries.first().map(|it| it.target.clone()) else { return };
        self.weight += weight.all;
        self.weights.entry(destination).or_default().add(weight);
        let deliveries = Arc::new(deliveries);
        let call = Call::Space(first, Request::Deliver(deliveries.clone()));
        self.caller.call(now, call, now + self.deadline, Consignment { deliveries, destination, weight });
    }
}
