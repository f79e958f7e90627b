//! What work costs in a fleet. Each host is one core that does it in the order of arrival, and a link needs a
//! handshake, so a host that is asked too much answers late, loses messages and is asked even more.
//!
//! The costs are those of one-core virtual machines whose network is a tunnel on the same core.

use std::time::Duration;

use tidewell_model::{HashMap, HashSet, Message, Millis, NodeId};
use tidewell_net::{LEEWAY_WHILE_ALL_ARRIVES, Turnstile};

type Micros = u64;

/// For each end. Messages that are sent to one peer in the same millisecond share a packet.
const PACKET: Micros = 225;
const HANDSHAKE: Micros = 9 * PACKET + 1_000;
const REFUSAL: Micros = 4 * PACKET;
const SYNC: Micros = 250;
const BYTES_PER_MICRO: u64 = 50;
/// Reports and maps are taken apart, entry by entry.
const MEMBERSHIP_BYTES_PER_MICRO: u64 = 10;

// As in the real transport.
const SILENCE_LIMIT: Millis = 1_000;
pub const HANDSHAKE_TIMEOUT: Millis = 3_000;
const IDLE_LIMIT: Millis = 120_000;
const ACCEPT_QUEUE: u64 = 4_096;

#[derive(Clone, Copy, Debug, Default)]
pub struct Core {
    free_at: Micros,
    /// All that it has been charged.
    spent: Micros,
    pub handshakes: u64,
    /// The host's link, outwards and inwards.
    pub wires: [Wire; 2],
}

/// One way of a host's link. What it cannot carry at once waits in one queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct Wire {
    pub carried: u64,
    most_bytes_per_s: Option<u64>,
    free_at: Micros,
}

impl Wire {
    /// Says when the bytes have passed.
    fn carry(&mut self, now: Millis, bytes: u64) -> Millis {
        self.carried += bytes;
        let Some(pace) = self.most_bytes_per_s else { return now };
        self.free_at = self.free_at.max(now * 1_000) + bytes * 1_000_000 / pace;
        self.free_at / 1_000
    }
}

impl Core {
    /// The time that it has worked by `now`.
    pub fn worked(&self, now: Millis) -> Millis {
        (self.spent - self.free_at.saturating_sub(now * 1_000)) / 1_000
    }

    pub fn backlog(&self, now: Millis) -> Millis {
        (self.free_at / 1_000).saturating_sub(now)
    }
}

#[derive(Clone, Copy)]
struct Link {
    /// When its handshake ends, or is given up.
    settles_at: Millis,
    is_up: bool,
    /// Until one end has caught up, all that is sent is lost.
    silent_until: Millis,
    used_at: Millis,
    last_sender: Option<NodeId>,
}

pub struct Hosts {
    pub cores: Vec<Core>,
    /// Multiplies all costs.
    slowdown: u64,
    host_of: HashMap<NodeId, usize>,
    links: HashMap<[NodeId; 2], Link>,
    turnstiles: HashMap<NodeId, Turnstile>,
    /// Each node, with the hosts that it has dialled.
    dialled: HashSet<(NodeId, usize)>,
}

fn pair(a: NodeId, b: NodeId) -> [NodeId; 2] {
    [a.min(b), a.max(b)]
}

impl Hosts {
    /// `nodes` gives each node's host.
    pub fn new(nodes: impl Iterator<Item = (NodeId, usize)>, slowdown: u64) -> Self {
        let host_of: HashMap<_, _> = nodes.collect();
        let cores = vec![Core::default(); host_of.values().max().map_or(0, |last| last + 1)];
        let (links, turnstiles, dialled) = Default::default();
        Self { cores, slowdown, host_of, links, turnstiles, dialled }
    }

    pub fn core(&self, node: NodeId) -> Core {
        self.cores[self.host_of[&node]]
    }

    /// Says when the work is done.
    fn charge(&mut self, now: Millis, node: NodeId, cost: Micros) -> Millis {
        let (core, cost) = (&mut self.cores[self.host_of[&node]], cost * self.slowdown);
        (core.free_at, core.spent) = (core.free_at.max(now * 1_000) + cost, core.spent + cost);
        core.free_at / 1_000
    }

    pub fn sync(&mut self, now: Millis, node: NodeId) -> Millis {
        self.charge(now, node, SYNC)
    }

    pub fn work(&mut self, now: Millis, node: NodeId, cost: Duration) {
        self.charge(now, node, cost.as_micros() as Micros);
    }

    /// In bytes a second, outwards and inwards.
    pub fn limit_link(&mut self, node: NodeId, limits: [Option<u64>; 2]) {
        for (wire, limit) in self.cores[self.host_of[&node]].wires.iter_mut().zip(limits) {
            wire.most_bytes_per_s = limit;
        }
    }

    pub fn break_links(&mut self, node: NodeId) {
        self.links.retain(|ends, _| !ends.contains(&node));
        self.dialled.retain(|&(dialler, _)| dialler != node);
    }

    pub fn hang_up(&mut self, from: NodeId, to: NodeId) {
        self.links.remove(&pair(from, to));
    }

    /// When the link is up, or when the attempt fails.
    pub fn connect(&mut self, now: Millis, from: NodeId, to: NodeId) -> Result<Millis, Millis> {
        let lasts = |link: &Link| now < if link.is_up { link.used_at + IDLE_LIMIT } else { link.settles_at };
        let link = self.links.get(&pair(from, to)).copied().filter(lasts);
        let link = link.unwrap_or_else(|| self.shake_hands(now, from, to));
        if link.is_up { Ok(link.settles_at) } else { Err(link.settles_at) }
    }

    /// A handshake that is given up has cost as much as any.
    fn shake_hands(&mut self, now: Millis, from: NodeId, to: NodeId) -> Link {
        let deadline = now + HANDSHAKE_TIMEOUT;
        let is_queued = self.core(to).backlog(now) * 1_000 < ACCEPT_QUEUE * HANDSHAKE;
        self.dialled.insert((from, self.host_of[&to]));
        let turn = match self.dialled.contains(&(to, self.host_of[&from])) {
            true => Some(Duration::ZERO),
            false => self.turnstiles.entry(to).or_default().admit(Duration::from_millis(now)),
        };
        let mut ends_at =
            turn.filter(|_| is_queued).map_or(deadline, |wait| now + wait.as_millis() as Millis);
        for node in [from, to].into_iter().filter(|_| is_queued) {
            ends_at = ends_at.max(self.charge(now, node, if turn.is_some() { HANDSHAKE } else { REFUSAL }));
            self.cores[self.host_of[&node]].handshakes += 1;
        }
        let link = Link {
            settles_at: ends_at.min(deadline),
            is_up: ends_at < deadline,
            silent_until: 0,
            used_at: now,
            last_sender: None,
        };
        self.links.insert(pair(from, to), link);
        link
    }

    /// When both ends have done their work on the message, unless it is lost with its link.
    pub fn carry(
        &mut self,
        now: Millis,
        [from, to]: [NodeId; 2],
        message: &Message,
        bytes: u64,
    ) -> Option<Millis> {
        let up_at = self.connect(now, from, to).ok()?;
        let link = self.links.get_mut(&pair(from, to)).filter(|link| now >= link.silent_until)?;
        let shares_packet = (link.used_at, link.last_sender) == (now, Some(from)) || now < up_at;
        (link.used_at, link.last_sender) = (now, Some(from));
        // Within a host there is no tunnel.
        let packet = if self.host_of[&from] == self.host_of[&to] { PACKET / 5 } else { PACKET };
        let pace =
            if matches!(message, Message::Cluster(_)) { MEMBERSHIP_BYTES_PER_MICRO } else { BYTES_PER_MICRO };
        let cost = if shares_packet { 0 } else { packet } + bytes / pace;
        let done_at = self.charge(now, from, cost).max(self.charge(now, to, cost)).max(up_at);
        let silent_at = now.max(up_at) + SILENCE_LIMIT;
        if done_at > silent_at + LEEWAY_WHILE_ALL_ARRIVES.as_millis() as Millis {
            self.hang_up(from, to);
        } else if done_at > silent_at {
            self.links.get_mut(&pair(from, to))?.silent_until = done_at;
        }
        let mut pass = |node, way: usize| self.cores[self.host_of[&node]].wires[way].carry(now, bytes);
        (done_at <= silent_at).then(|| done_at.max(pass(from, 0)).max(pass(to, 1)))
    }
}
