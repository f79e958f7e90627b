//! How busy each machine is, and would be after a move.
//!
//! Machines differ in speed, so requests say little of what they cost. Each machine's busy time is shared out among its
//! shards by their loads, which gives the price of a request on that machine, at any rate.

use tidewell_model::routing::Route;
use tidewell_model::{HashMap, Millis, NodeId};

use super::smoothed;

/// A machine that is less busy has room, whatever the others do.
const ROOMY: f64 = 0.55;
/// One that is this much busier than that, and than the mean, stands out.
const MARGIN: f64 = 0.08;
/// A fleet that is busier on average cannot spare what copying a shard costs.
const FULL: f64 = 0.75;
const SATURATED: f64 = 0.93;
/// What a request costs a follower, against its leader.
const FOLLOWERS_PART: f64 = 0.25;
/// Some work does not go with any shard. It is taken to be this part of the mean.
const FIXED_PART: f64 = 0.5;
/// Popular spaces change within a minute, so a machine must be relieved within seconds.
pub(super) const SMOOTHING: Millis = 3_000;

/// The members of a group, and its leader.
pub(super) type Seats<'a> = (&'a [NodeId], Option<NodeId>);

#[derive(Clone, Copy, Debug, Default)]
struct Machine {
    /// The share of the time that its cores have lately been busy, and the work that it had meanwhile.
    busy: f64,
    work: f64,
    /// Its work once all plans are done.
    planned: f64,
    /// Since this planner began, the machine came back, or the fleet was last full.
    measured_for: Millis,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Cpus {
    machines: Vec<Machine>,
    /// Only of the stores that may be given more.
    index: HashMap<NodeId, usize>,
    read_at: Millis,
    fixed_work: f64,
    /// The mean, or [`ROOMY`].
    level: f64,
    /// Some machine has stood out since all last had room. "Machines" that share one host's cores never do.
    is_uneven: bool,
}

fn parts((members, leader): Seats<'_>) -> impl Iterator<Item = (NodeId, f64)> {
    members.iter().map(move |&node| (node, if Some(node) == leader { 1.0 } else { FOLLOWERS_PART }))
}

impl Cpus {
    /// Begins a round, with each machine's stores and busy share, and each group's load, as they were last reported.
    pub fn read<'a>(
        &mut self,
        now: Millis,
        machines: impl Iterator<Item = (Vec<NodeId>, f64)>,
        groups: impl Iterator<Item = (&'a Route, u64)>,
    ) {
        let last = std::mem::replace(self, Self { read_at: now, ..Self::default() });
        let mut earlier = Vec::new();
        for (stores, busy) in machines {
            earlier.push(stores.iter().find_map(|&node| last.machine(node)));
            self.index.extend(stores.into_iter().map(|node| (node, self.machines.len())));
            self.machines.push(Machine { busy, ..Machine::default() });
        }
        groups.for_each(|(route, load)| self.add((&route.replicas, route.leader), load as f64));
        for (machine, earlier) in self.machines.iter_mut().zip(earlier) {
            machine.work = std::mem::take(&mut machine.planned);
            machine.measured_for =
                earlier.filter(|_| !last.is_full()).map_or(0, |it| it.measured_for + now - last.read_at);
            let Machine { busy, work, .. } = earlier.copied().unwrap_or(*machine);
            machine.busy = smoothed(busy, machine.busy, now - last.read_at, SMOOTHING);
            machine.work = smoothed(work, machine.work, now - last.read_at, SMOOTHING);
        }
        let mean = |of: fn(&Machine) -> f64| {
            self.machines.iter().map(of).sum::<f64>() / self.machines.len().max(1) as f64
        };
        (self.fixed_work, self.level) =
            (FIXED_PART * mean(|it| it.work).max(1.0), mean(|it| it.busy).max(ROOMY));
        let most = self.machines.iter().map(|it| it.busy).fold(0.0, f64::max);
        self.is_uneven = most > if last.is_uneven { ROOMY - MARGIN } else { self.level + MARGIN };
    }

    pub fn add(&mut self, seats: Seats<'_>, load: f64) {
        for (node, part) in parts(seats) {
            self.index.get(&node).into_iter().for_each(|&at| self.machines[at].planned += part * load);
        }
    }

    fn machine(&self, node: NodeId) -> Option<&Machine> {
        self.index.get(&node).map(|&at| &self.machines[at])
    }

    /// The share of the node's machine that leading so much load takes.
    pub fn share(&self, node: NodeId, load: f64) -> f64 {
        self.machine(node).map_or(0.0, |it| it.busy * load / (it.work + self.fixed_work))
    }

    /// Of the node's machine, once all plans are done, and with so much more work.
    pub fn busy(&self, node: NodeId, more: f64) -> f64 {
        self.share(node, self.machine(node).map_or(0.0, |it| it.planned) + self.fixed_work + more)
    }

    /// Whether the node's machine is much busier than the others, and would stay so.
    pub fn stands_out(&self, node: NodeId) -> bool {
        self.machine(node).is_some_and(|it| it.busy.min(self.busy(node, 0.0)) > self.level + MARGIN)
    }

    pub fn is_full(&self) -> bool {
        self.level > FULL
    }

    pub fn measured_for(&self, node: NodeId) -> Millis {
        self.machine(node).map_or(0, |it| it.measured_for)
    }

    /// Whether the node's machine is hardly ever idle.
    pub fn is_swamped(&self, node: NodeId) -> bool {
        self.machine(node).is_some_and(|it| it.busy.min(self.busy(node, 0.0)) > SATURATED)
    }

    /// Whether a copy would keep up on the node's machine.
    pub fn could_follow(&self, node: NodeId, load: f64) -> bool {
        self.machine(node)
            .is_some_and(|it| it.busy.max(self.busy(node, FOLLOWERS_PART * load)) < SATURATED - MARGIN)
    }

    /// How busy a move would leave the busiest of the machines that it gives more work.
    pub fn worst_taker(&self, load: f64, from: Seats<'_>, to: Seats<'_>) -> f64 {
        let after = |(node, part): (NodeId, f64)| {
            let before = parts(from).find(|(old, _)| self.index.get(old) == self.index.get(&node));
            let more = load * (part - before.map_or(0.0, |(_, part)| part));
            (more > 0.0).then(|| self.busy(node, more))
        };
        parts(to).filter_map(after).fold(0.0, f64::max)
    }

    /// Whether a taker may become so busy, in order to relieve `giver` of leading so much load.
    pub fn is_worth(&self, taker: f64, giver: NodeId, load: f64) -> bool {
        taker < self.busy(giver, (FOLLOWERS_PART - 1.0) * load).max(self.level + MARGIN / 2.0)
    }

    /// Whether a taker may become so busy only to even out the counts. That would otherwise undo each relief.
    pub fn has_room_for(&self, taker: f64) -> bool {
        !self.is_uneven || taker < self.level
    }
}
