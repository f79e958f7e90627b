//! What all simulated processes share: the seed's randomness, the time and the network.

pub mod addresses;
mod audit;
pub mod clock;
pub mod fault_kinds;
mod handshakes;
pub mod hosts;
pub mod knobs;
pub mod provider;
mod sizes;
pub mod stamps;
pub mod trap;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewell_control::Badge;
use tidewell_model::mark::Mark;
use tidewell_model::{Message, Millis, NodeId, wire};
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedSender;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::addresses::Addresses;
use self::audit::Audit;
use self::clock::Alarm;
use self::hosts::Hosts;
use self::knobs::Knobs;
use self::trap::Trap;
use crate::chaos::{Api, Outside};

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum Input {
    Message(NodeId, Message),
    LinkDown(NodeId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dialled {
    Linked,
    Absent,
    Silent,
}

/// How badly the network behaves, in thousandths of the messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub lost: u32,
    pub doubled: u32,
    /// Held back for up to `max_lateness`, while later ones pass.
    pub late: u32,
    pub max_lateness: Millis,
    /// Every call that may be repeated comes again, up to `max_lateness` later.
    pub echoes: bool,
}

struct Packet {
    from: NodeId,
    /// The sender's, when it sent this.
    badge: Arc<Badge>,
    to: NodeId,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct Network {
    /// Of the processes that run.
    pub inboxes: BTreeMap<NodeId, UnboundedSender<Input>>,
    /// Each from one node to another.
    pub cuts: BTreeSet<(NodeId, NodeId)>,
    badges: BTreeMap<NodeId, Arc<Badge>>,
    /// The badges with fences that each node has been shown, and has yet to look at.
    pub shown: BTreeMap<NodeId, BTreeMap<NodeId, Arc<Badge>>>,
    pub weather: Weather,
    /// Only in a fleet does work take time.
    pub hosts: Option<Hosts>,
    pub addresses: Option<Addresses>,
    /// By time of arrival, then in the order sent.
    under_way: BTreeMap<(Millis, u64), Packet>,
    last_arrival: BTreeMap<(NodeId, NodeId), Millis>,
    sent: u64,
    /// When the task that carries packets next wakes by itself, and how to wake it sooner.
    carrier: Option<(Millis, Waker)>,
    frame: Vec<u8>,
    /// A hash of all that was sent, and when. Equal seeds must give equal ones.
    pub fingerprint: u64,
    pub audit: Audit,
    /// What each node has sent of reports, orders and the map.
    pub membership_bytes: BTreeMap<NodeId, u64>,
    pub marks: BTreeSet<&'static Mark>,
    pub trap: Option<Trap>,
    /// Nodes that stand still in a trap, until the injector strikes.
    pub trapped: Vec<NodeId>,
}

pub struct World {
    pub knobs: Knobs,
    state: Mutex<(ChaCha8Rng, Network)>,
    pub trap_sprung: Notify,
    /// Set when the clients start.
    pub outside: OnceLock<Outside>,
    /// It gets all requests in its place.
    pub api: OnceLock<Arc<Api>>,
    /// Only if it is set before they start do gateways follow their identity providers.
    pub provider: OnceLock<provider::Provider>,
}

impl World {
    pub fn new(seed: u64, knobs: impl FnOnce(&mut ChaCha8Rng) -> Knobs) -> Arc<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let knobs = knobs(&mut rng);
        Arc::new(Self {
            knobs,
            state: Mutex::new((rng, Network::default())),
            trap_sprung: Notify::new(),
            outside: OnceLock::new(),
            api: OnceLock::new(),
            provider: OnceLock::new(),
        })
    }

    pub fn rng(&self) -> MappedMutexGuard<'_, ChaCha8Rng> {
        MutexGuard::map(self.state.lock(), |(rng, _)| rng)
    }

    pub fn network(&self) -> MappedMutexGuard<'_, Network> {
        MutexGuard::map(self.state.lock(), |(_, network)| network)
    }

    pub fn elapsed(&self) -> Millis {
        clock::elapsed()
    }

    pub fn instant(&self, elapsed: Millis) -> Instant {
        clock::instant(elapsed)
    }

    /// A time between now and `max` later.
    pub fn within(&self, max: Millis) -> Millis {
        self.elapsed() + self.rng().random_range(0..=max)
    }

    pub fn springs_trap(&self, node: NodeId, springs: impl FnOnce(&mut Trap) -> bool) -> bool {
        let mut network = self.network();
        let Some(trap) = network.trap.take_if(springs) else { return false };
        tracing::info!(?trap, ?node, "sprung");
        network.trapped.push(node);
        self.trap_sprung.notify_one();
        true
    }

    /// When and how an attempt to connect ends.
    pub fn dial(&self, from: NodeId, to: NodeId) -> (Millis, Dialled) {
        let (now, mut network) = (self.elapsed(), self.network());
        if network.cuts.contains(&(from, to)) || network.cuts.contains(&(to, from)) {
            (now + hosts::HANDSHAKE_TIMEOUT, Dialled::Silent)
        } else if !network.inboxes.contains_key(&to) {
            (now + 1, Dialled::Absent)
        } else {
            let linked = network.hosts.as_mut().map_or(Ok(now + 1), |hosts| hosts.connect(now, from, to));
            linked.map_or_else(|at| (at, Dialled::Silent), |at| (at, Dialled::Linked))
        }
    }

    pub fn send(&self, from: NodeId, to: NodeId, message: Message) {
        let now = self.elapsed();
        tracing::trace!(now, ?from, ?to, ?message);
        let (rng, network) = &mut *self.state.lock();
        network.audit.read(from, to, &message);
        if from == to {
            return network.deliver(to, Input::Message(from, message));
        }
        network.frame.clear();
        wire::encode(&message, &mut network.frame);
        let bytes = network.frame.clone();
        audit::check_for_secrets(&message, &bytes);
        network.fingerprint = xxh3_64_with_seed(&bytes, network.fingerprint ^ now);
        if matches!(message, Message::Cluster(_)) {
            *network.membership_bytes.entry(from).or_default() += bytes.len() as u64;
        }
        let hosts = network.hosts.as_mut().filter(|_| network.inboxes.contains_key(&to));
        let carry = |hosts: &mut Hosts| hosts.carry(now, [from, to], &message, bytes.len() as u64);
        let Some(ready_at) = hosts.map_or(Some(now), carry) else {
            return network.deliver(from, Input::LinkDown(to));
        };
        let weather = network.weather;
        // The real transport doubles nothing, and a request without a key relies on that.
        let may_double = !matches!(&message, Message::Call { request, .. } if !request.is_repeatable());
        let is_echoed = weather.echoes && may_double && matches!(message, Message::Call { .. });
        let copies = if rng.random_ratio(weather.lost, 1_000) {
            0
        } else {
            1 + usize::from(is_echoed || may_double && rng.random_ratio(weather.doubled, 1_000))
        };
        // A real message is lost with its connection, which the sender may or may not notice soon.
        if (copies == 0 || network.cuts.contains(&(from, to))) && rng.random_ratio(1, 20) {
            network.deliver(from, Input::LinkDown(to));
        }
        for (copy, bytes) in std::iter::repeat_n(bytes, copies).enumerate() {
            let last = network.last_arrival.entry((from, to)).or_default();
            *last = (*last).max(ready_at + rng.random_range(1..=self.knobs.max_link_delay));
            let is_late = is_echoed && copy > 0 || rng.random_ratio(weather.late, 1_000);
            let arrival = *last + if is_late { rng.random_range(0..=weather.max_lateness) } else { 0 };
            network.sent += 1;
            let badge = network.badges[&from].clone();
            network.under_way.insert((arrival, network.sent), Packet { from, badge, to, bytes });
            if let Some((_, carrier)) = network.carrier.take_if(|(wakes_at, _)| arrival < *wakes_at) {
                carrier.wake();
            }
        }
    }

    /// Delivers packets as they fall due. Never ends.
    pub async fn carry_packets(self: Arc<Self>) {
        let mut alarm = Alarm::new();
        loop {
            let next = self.network().deliver_due(self.elapsed()).unwrap_or(self.elapsed() + 60_000);
            let sooner_packet = |context: &mut Context<'_>| {
                let mut network = self.network();
                network.carrier = Some((next, context.waker().clone()));
                let is_sooner = network.under_way.first_key_value().is_some_and(|(&(at, _), _)| at < next);
                if is_sooner { Poll::Ready(()) } else { Poll::Pending }
            };
            alarm.wait(next, sooner_packet).await;
        }
    }
}

impl Network {
    /// For nodes that were all down at once, so that no connection between them can have lasted.
    pub fn drop_packets_among(&mut self, nodes: &[NodeId]) {
        self.under_way.retain(|_, packet| !(nodes.contains(&packet.from) && nodes.contains(&packet.to)));
    }

    /// What has queued on the node's link passes at once.
    pub fn free_link(&mut self, node: NodeId, now: Millis) {
        self.hosts.iter_mut().for_each(|hosts| hosts.limit_link(node, [None; 2]));
        self.last_arrival.retain(|&(from, to), _| from != node && to != node);
        let queued = Vec::from_iter(self.under_way.extract_if(.., |_, it| it.from == node || it.to == node));
        self.under_way.extend(queued.into_iter().map(|((_, number), packet)| ((now, number), packet)));
    }

    /// Returns when the next packet is due.
    fn deliver_due(&mut self, now: Millis) -> Option<Millis> {
        loop {
            let first = self.under_way.first_entry()?;
            if first.key().0 > now {
                return Some(first.key().0);
            }
            let Packet { from, badge, to, bytes } = first.remove();
            if self.cuts.contains(&(from, to)) {
                continue;
            }
            if self.addresses.as_mut().is_some_and(|addresses| !addresses.connect(from, to)) {
                self.deliver(from, Input::LinkDown(to));
                continue;
            }
            if self.inboxes.get(&to).is_none_or(UnboundedSender::is_closed) {
                self.deliver(from, Input::LinkDown(to));
            } else if !self.shake_hands(from, &badge, to) {
                continue;
            }
            for message in wire::decode(bytes.into()) {
                self.deliver(to, Input::Message(from, message.expect("what was encoded decodes")));
            }
        }
    }

    fn deliver(&self, to: NodeId, input: Input) {
        if let Some(inbox) = self.inboxes.get(&to) {
            let _ = inbox.send(input);
        }
    }
}
