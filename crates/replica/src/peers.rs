//! The other nodes: whether they are alive, and the messages that wait to go to them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use tidewell_model::{BootId, Millis, NodeId, ShardId};

use crate::lateness::Lateness;
use crate::marker::BatchId;
use crate::starts::Start;
use crate::turns::{Condition, MAX_RETRACTIONS, Others};
use crate::wire::{self, Header, Message, Vouch};

/// An envelope of this size takes no more messages.
const FULL_ENVELOPE_BYTES: usize = 2 << 20;
/// One of this size has had company enough.
const WORTHWHILE_BYTES: usize = 32 << 10;
pub(crate) const AT_ONCE: Millis = 0;
/// With the next message to that node, or else with this node's next heartbeat.
pub(crate) const IN_COMPANY: Millis = Millis::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PeerChange {
    /// Or it has become stale: see `lateness.rs`.
    FellSilent,
    Returned,
    /// Its process has ended, whether or not another has taken its place.
    Ended,
}

struct Peer {
    /// Its start, and the last batch that it has said to be synced.
    reached: Option<BatchId>,
    heard: Millis,
    silent: bool,
    condition: Condition,
    sent_since_beat: bool,
    lateness: Lateness,
}

struct Envelope {
    bytes: Vec<u8>,
    due: Millis,
    /// As its header says.
    synced: u64,
}

impl Envelope {
    fn new(own: Header, to: Option<&Peer>) -> Self {
        let (mut bytes, heard) = (Vec::with_capacity(256), to.and_then(|peer| peer.reached));
        wire::start_envelope(Header { heard: heard.unwrap_or_default(), ..own }, &mut bytes);
        Self { bytes, due: IN_COMPANY, synced: own.synced }
    }

    fn is_due(&self, now: Millis) -> bool {
        self.due <= now || self.bytes.len() >= WORTHWHILE_BYTES
    }
}

/// Tracks the nodes that share a group with this one, and no others.
pub(crate) struct Peers {
    own: Header,
    peers: BTreeMap<NodeId, Peer>,
    /// Also those that are not tracked, since a store without records tracks none.
    with_bad_files: BTreeMap<NodeId, Option<Vouch>>,
    open: BTreeMap<NodeId, Envelope>,
    full: Vec<(NodeId, Bytes)>,
    /// In the order of the log batches that they wait for. Each may then wait until the time that it has.
    deferred: VecDeque<(u64, Millis, NodeId, ShardId, Message)>,
}

impl Peers {
    pub fn new(start: Start) -> Self {
        let (synced, heard, condition, peers, with_bad_files, open, full, deferred) = Default::default();
        Self { own: Header { start, synced, heard, condition }, peers, with_bad_files, open, full, deferred }
    }

    /// What was said under the earlier number must not leave under this one.
    pub fn renumber(&mut self, start: Start) {
        self.own.start = start;
        self.open.clear();
        self.deferred.clear();
    }

    pub fn track(&mut self, nodes: &BTreeSet<NodeId>, now: Millis) {
        self.peers.retain(|node, _| nodes.contains(node));
        for &node in nodes {
            self.peers.entry(node).or_insert(Peer {
                reached: None,
                heard: now,
                silent: false,
                condition: Condition::default(),
                sent_since_beat: false,
                lateness: Lateness::default(),
            });
        }
    }

    pub fn hear(&mut self, node: NodeId, header: Header, bytes: usize, now: Millis) -> Option<PeerChange> {
        if header.condition.has_bad_file {
            self.with_bad_files.insert(node, header.vouch());
        } else {
            self.with_bad_files.remove(&node);
        }
        let peer = self.peers.get_mut(&node)?;
        (peer.heard, peer.condition) = (now, header.condition);
        let was_stale = peer.lateness.is_stale();
        let repeated = (header.heard.boot == self.own.start.boot).then_some(header.heard.token);
        peer.lateness.on_heard(repeated, bytes, now);
        let was_silent = std::mem::take(&mut peer.silent);
        let boot = header.start.boot;
        let before = peer.reached.filter(|known| known.boot == boot).map_or(0, |known| known.token);
        match peer.reached.replace(BatchId { boot, token: before.max(header.synced) }) {
            Some(known) if known.boot != boot => Some(PeerChange::Ended),
            _ if peer.lateness.is_stale() && !was_stale => Some(PeerChange::FellSilent),
            known => (known.is_none() || was_silent).then_some(PeerChange::Returned),
        }
    }

    /// Shows `node` that this start has run after it sent `header`. The envelopes to a tracked node do so anyway.
    pub fn echo(&mut self, node: NodeId, header: Header) {
        if !self.peers.contains_key(&node) {
            let (mut bytes, heard) = (Vec::new(), BatchId { boot: header.start.boot, token: header.synced });
            wire::start_envelope(Header { heard, ..self.own }, &mut bytes);
            self.full.push((node, bytes.into()));
        }
    }

    pub fn excuse_silence(&mut self, node: NodeId, now: Millis) {
        self.peers.entry(node).and_modify(|peer| peer.heard = now);
    }

    pub fn note_absent(&mut self, node: NodeId) -> Option<PeerChange> {
        let peer = self.peers.get_mut(&node)?;
        (!std::mem::replace(&mut peer.silent, true)).then_some(PeerChange::Ended)
    }

    pub fn last_heard(&self, node: NodeId) -> Millis {
        self.peers.get(&node).map_or(0, |peer| peer.heard)
    }

    pub fn has_heard_since(&self, node: NodeId, boot: BootId, since: Millis) -> bool {
        let peer = self.peers.get(&node).filter(|peer| !peer.silent && peer.heard > since);
        peer.and_then(|peer| peer.reached).is_some_and(|reached| reached.boot == boot)
    }

    pub fn is_silent(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.silent)
    }

    pub fn is_stale(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.lateness.is_stale())
    }

    pub fn is_prompt(&self, node: NodeId, delay: Millis, now: Millis) -> bool {
        self.peers.get(&node).is_some_and(|it| !it.silent && it.lateness.at(now) < delay)
    }

    /// Those that are heard, but only with this much delay.
    pub fn late_by(&self, delay: Millis, now: Millis) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(move |(_, it)| !it.silent && it.lateness.at(now) >= delay).map(|it| *it.0)
    }

    /// Whether `node` has no bad file, or still stands by what it said of a copy.
    pub fn is_readable(&self, node: NodeId, vouch: Option<Vouch>) -> bool {
        self.with_bad_files.get(&node).is_none_or(|&current| current.is_some() && current == vouch)
    }

    pub fn own_vouch(&self) -> Option<Vouch> {
        self.own.vouch()
    }

    pub fn retract_vouches(&mut self) {
        self.own.condition.retractions = MAX_RETRACTIONS.min(self.own.condition.retractions + 1);
    }

    pub fn has_own_bad_file(&self) -> bool {
        self.own.condition.has_bad_file
    }

    pub fn own_condition(&mut self) -> &mut Condition {
        &mut self.own.condition
    }

    /// How the worst of `nodes` stands, `me` aside.
    pub fn others(&self, me: NodeId, nodes: impl Iterator<Item = NodeId>) -> Others {
        let standing = |node| match self.peers.get(&node) {
            Some(peer) if !peer.silent => peer.condition.as_seen(node < me),
            _ => Others::Away,
        };
        nodes.filter(|&node| node != me).map(standing).max().unwrap_or(Others::Whole)
    }

    /// Marks the nodes that have not been heard since `since`, and returns those that are new.
    pub fn newly_silent(&mut self, since: Millis) -> Vec<NodeId> {
        let falling = self.peers.iter_mut().filter(|(_, peer)| !peer.silent && peer.heard < since);
        let mark = |(&node, peer): (&NodeId, &mut Peer)| {
            peer.silent = true;
            node
        };
        falling.map(mark).collect()
    }

    /// Sends all that waits, and an empty envelope to each node that got nothing since the last beat.
    pub fn beat(&mut self) {
        self.open.values_mut().for_each(|envelope| envelope.due = AT_ONCE);
        for (&node, peer) in &mut self.peers {
            if !std::mem::take(&mut peer.sent_since_beat) {
                self.open.entry(node).or_insert_with(|| Envelope::new(self.own, Some(peer))).due = AT_ONCE;
            }
        }
    }

    pub fn send(&mut self, to: NodeId, group: ShardId, message: &Message) {
        self.send_by(AT_ONCE, to, group, message);
    }

    /// The message waits until `due`, or leaves with an earlier one for that node. Their order is kept.
    pub fn send_by(&mut self, due: Millis, to: NodeId, group: ShardId, message: &Message) {
        if let Some(peer) = self.peers.get_mut(&to) {
            peer.sent_since_beat = true;
        }
        let envelope = self.open.entry(to).or_insert_with(|| Envelope::new(self.own, self.peers.get(&to)));
        envelope.due = envelope.due.min(due);
        wire::encode(group, message, &mut envelope.bytes);
        if envelope.bytes.len() >= FULL_ENVELOPE_BYTES {
            self.full.extend(self.open.remove(&to).map(|envelope| (to, envelope.bytes.into())));
        }
    }

    pub fn send_what_waits(&mut self, to: NodeId) {
        self.open.entry(to).and_modify(|envelope| envelope.due = AT_ONCE);
        self.deferred
            .iter_mut()
            .filter(|(_, _, node, ..)| *node == to)
            .for_each(|(_, due, ..)| *due = AT_ONCE);
    }

    pub fn defer(&mut self, token: u64, due: Millis, to: NodeId, group: ShardId, message: Message) {
        let at = self.deferred.partition_point(|(earlier, ..)| *earlier <= token);
        self.deferred.insert(at, (token, due, to, group, message));
    }

    pub fn send_deferred(&mut self, synced: u64) {
        self.own.synced = self.own.synced.max(synced);
        while let Some((_, due, to, group, message)) =
            self.deferred.pop_front_if(|(token, ..)| *token <= synced)
        {
            self.send_by(due, to, group, &message);
        }
    }

    pub fn has_envelopes(&self, now: Millis) -> bool {
        self.may_send() && (!self.full.is_empty() || self.open.values().any(|envelope| envelope.is_due(now)))
    }

    /// The first batch holds the start's number. A next start that took it again would have to give up its proof.
    fn may_send(&self) -> bool {
        self.own.synced > 0
    }

    pub fn take_envelopes(&mut self, now: Millis) -> Vec<(NodeId, Bytes)> {
        if !self.may_send() {
            return Vec::new();
        }
        let mut envelopes = std::mem::take(&mut self.full);
        for (to, envelope) in self.open.extract_if(.., |_, envelope| envelope.is_due(now)) {
            self.peers.entry(to).and_modify(|peer| peer.lateness.on_sent(envelope.synced, now));
            envelopes.push((to, envelope.bytes.into()));
        }
        envelopes
    }
}
