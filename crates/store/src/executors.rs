//! A store process's opinion of the executors: who is alive, and who should get the next lease.
//!
//! The opinion may be wrong at no cost but time, because only epochs keep a space safe. A store
//! probes a bounded set, so its traffic does not grow with the fleet: its own machine's executors, those
//! that hold its leases, and a few more in an order of its own. A store of a large cluster leaves those few alone
//! until its own machine's are saturated, and have a standing queue.
//!
//! A node that is an executor too keeps its leases, since they then need no message, unless it is saturated
//! and a separate executor has room. Another store relieves it by leading a shard instead.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use tidewell_model::cluster::MapChange;
use tidewell_model::feed::Beat;
use tidewell_model::{BootId, Millis, NodeId, Text};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const PROBE_EVERY: Millis = 200;
/// An executor that has been silent this long loses its leases.
pub(crate) const SILENCE: Millis = 1_000;
/// One that has been silent this long gets new leases only if no other can.
const DOUBTFUL_SILENCE: Millis = 500;
/// A longer gap between ticks means that this process was paused, and has not been listening.
const OWN_PAUSE: Millis = 400;
/// How many answering executors on other machines are kept as candidates.
const REMOTE_CANDIDATES: usize = 4;
/// How many are probed to find those, when many are silent.
const MAX_REMOTE_PROBES: usize = 32;
/// How many of the silent ones are probed in a round.
const SILENT_PROBES: usize = 2;
/// How many of all the others are probed in a round while too few answer, and while none does. The map keeps
/// executors that have stopped, so there may be any number of those.
const SCOUTING_PROBES: [usize; 2] = [1, 16];

// The cost of a candidate, in thousandths of its capacity.
const MAX_WAIT_COST: Millis = 2_000;
const REMOTE_COST: u32 = 100;
const GRANT_COST: u32 = 5;
/// More than any pressure. Stores that lend each other leases all get busier: see `journal/health.md`.
const OTHER_STORE_COST: u32 = 10_000;
const DOUBT_COST: u32 = 100_000;
/// A holder this busy hands leases to an executor that costs at most two thirds as much. Below it, a
/// warm cache is worth more than an even spread.
const SHEDDING_BUSY: u16 = 300;
const SATURATED: u32 = 850;
const STANDING_WAIT: Millis = 100;
/// Leases come home to an executor on this machine that costs less. It is far from shedding them again.
const WELCOMING: u32 = 150;

/// The start of an executor that holds a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Lessee {
    pub node: NodeId,
    #[serde(with = "postcard::fixint::le")]
    pub boot: BootId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HolderState {
    Well,
    /// Alive, but much busier than another that could take some of its leases.
    Crowded(Crowding),
    /// Alive, but on another machine, while an executor on this one has room.
    Away,
    /// Silent, absent, restarted or draining.
    Gone,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Crowding {
    /// The thousandths of its load that would have to move for the two to be even.
    pub excess: u64,
    pub is_saturated: bool,
}

#[derive(Debug, Default)]
struct Peer {
    local: bool,
    /// It is this very process.
    is_own: bool,
    stores: bool,
    beat: Option<Beat>,
    heard_at: Millis,
    /// Until then, its link explains its silence.
    clogged_until: Millis,
    /// Since its last beat, its address has been found without a process.
    is_absent: bool,
    previous_boot: Option<BootId>,
    /// It counts as draining until then, whatever its other beats say.
    draining_until: Millis,
    /// Since when it has been probed without a break.
    probed_since: Option<Millis>,
    /// A shard has asked about it since the last round of probes.
    holds_leases: AtomicBool,
    /// Recent grants, which its beats do not reflect yet.
    grants: AtomicU32,
}

impl Peer {
    /// Its last beat, if it may be given leases.
    fn offer(&self, now: Millis) -> Option<Beat> {
        self.beat
            .filter(|beat| !beat.draining && !self.is_absent && now.saturating_sub(self.heard_at) < SILENCE)
    }

    fn cost(&self, beat: Beat, now: Millis) -> u32 {
        if self.is_own {
            return if is_overloaded(beat) { 2 * SATURATED / 3 } else { 0 };
        }
        let doubtful = now.saturating_sub(self.heard_at) >= DOUBTFUL_SILENCE || now < self.clogged_until;
        pressure(beat)
            + self.grants.load(Relaxed) * GRANT_COST
            + if self.local { 0 } else { REMOTE_COST }
            + if doubtful { DOUBT_COST } else { 0 }
    }
}

/// A lease elsewhere saves its leader only the runs, and costs it their messages. So a burst is sat out.
fn is_overloaded(own: Beat) -> bool {
    u32::from(own.busy_permille) >= SATURATED && own.queue_wait >= STANDING_WAIT
}

/// A saturated executor can get no busier, but its queue grows.
fn pressure(beat: Beat) -> u32 {
    u32::from(beat.busy_permille) + beat.queue_wait.min(MAX_WAIT_COST) as u32
}

/// One for each lane of a store, shared by the shards that it serves.
#[derive(Debug)]
pub struct Executors {
    node: NodeId,
    machine: Text,
    peers: BTreeMap<NodeId, Peer>,
    /// Own machine first, then by rendezvous hash.
    preference: BTreeSet<(bool, u64, NodeId)>,
    candidates: Vec<NodeId>,
    /// All peers in the order in which they are scouted. Newcomers go first.
    unscouted: VecDeque<NodeId>,
    /// The last beat of any executor, and since when they have come without a silence. A new leader
    /// counts a holder's silence from before its election, unless it may have been cut off itself.
    heard_at: Millis,
    in_touch_since: Millis,
    ticked_at: Millis,
    next_round: Millis,
    /// This store is on the map.
    pub is_mapped: bool,
}

impl Executors {
    pub fn new(node: NodeId, machine: Text) -> Self {
        let (peers, preference, candidates, unscouted) = Default::default();
        Self {
            node,
            machine,
            peers,
            preference,
            candidates,
            unscouted,
            heard_at: 0,
            in_touch_since: 0,
            ticked_at: 0,
            next_round: 0,
            is_mapped: false,
        }
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.is_mapped |= change.nodes.iter().any(|info| info.id() == self.node);
        for info in change.nodes.iter().filter(|info| info.role.executes()) {
            let id = info.id();
            if !self.preference.remove(&self.rank(id)) {
                self.unscouted.push_front(id);
            }
            let peer = self.peers.entry(id).or_default();
            (peer.local, peer.is_own) = (info.machine == self.machine, id == self.node);
            peer.stores = info.role.stores();
            self.preference.insert(self.rank(id));
            self.next_round = 0;
        }
        let stores = change.nodes.iter().filter(|info| !info.role.executes()).map(|info| info.id());
        for id in stores.chain(change.retired.iter().copied()) {
            self.preference.remove(&self.rank(id));
            if self.peers.remove(&id).is_some() {
                self.unscouted.retain(|&other| other != id);
            }
            self.candidates.retain(|&candidate| candidate != id);
        }
    }

    fn rank(&self, id: NodeId) -> (bool, u64, NodeId) {
        let is_local = self.peers.get(&id).is_some_and(|peer| peer.local);
        (!is_local, xxh3_64_with_seed(&id.0.to_le_bytes(), self.node.0), id)
    }

    /// Returns the nodes to send a [`tidewell_model::Message::Probe`]. Call it before the shards' ticks.
    pub fn tick(&mut self, now: Millis) -> Vec<NodeId> {
        let was_paused = now.saturating_sub(self.ticked_at) > OWN_PAUSE;
        self.ticked_at = now;
        if now < self.next_round && !was_paused {
            return Vec::new();
        }
        self.next_round = now + PROBE_EVERY;
        let scouted = self.choose_candidates(now).min(self.unscouted.len());
        let others = self.unscouted.iter().take(scouted).filter(|id| !self.candidates.contains(id));
        let (mut probes, mut silent) = (Vec::from_iter(others.copied()), Vec::new());
        self.unscouted.rotate_left(scouted);
        for (&id, peer) in &mut self.peers {
            *peer.grants.get_mut() /= 2;
            let holds_leases = std::mem::take(peer.holds_leases.get_mut());
            let wanted = holds_leases || self.candidates.contains(&id);
            peer.probed_since = wanted.then(|| peer.probed_since.filter(|_| !was_paused).unwrap_or(now));
            let is_silent = peer.probed_since.is_some_and(|since| now >= since.max(peer.heard_at) + SILENCE);
            if is_silent && !holds_leases && !peer.local { &mut silent } else { &mut probes }
                .extend(wanted.then_some(id));
        }
        // They take turns, since overload silences many, and probing them all would keep it up.
        let first = (now / PROBE_EVERY) as usize * SILENT_PROBES;
        probes.extend((0..SILENT_PROBES.min(silent.len())).map(|nth| silent[(first + nth) % silent.len()]));
        probes
    }

    /// How long its next tick can wait.
    pub fn rest(&self, now: Millis) -> Duration {
        Duration::from_millis(self.next_round.saturating_sub(now))
    }

    /// Returns how many others are to be scouted.
    fn choose_candidates(&mut self, now: Millis) -> usize {
        self.candidates.clear();
        let (mut probed, mut hopeful, mut has_room) = (0, 0, false);
        for (.., id) in &self.preference {
            let peer = &self.peers[id];
            if peer.local {
                // Probes and leases far away cost packets, which a busy machine can least afford.
                has_room |= peer.offer(now).is_some_and(|beat| !is_overloaded(beat));
            } else {
                let is_large = self.peers.len() - (self.candidates.len() - probed) > REMOTE_CANDIDATES;
                if has_room && (is_large || self.peers.contains_key(&self.node))
                    || hopeful == REMOTE_CANDIDATES
                {
                    return 0;
                }
                if probed >= MAX_REMOTE_PROBES && peer.offer(now).is_none() {
                    continue;
                }
                let untried = peer.probed_since.is_none_or(|since| now < since + SILENCE);
                probed += 1;
                hopeful += usize::from(untried || peer.offer(now).is_some());
            }
            self.candidates.push(*id);
        }
        let has_left_out = self.candidates.len() < self.peers.len();
        if has_left_out { SCOUTING_PROBES[usize::from(!self.can_grant(now))] } else { 0 }
    }

    pub fn on_beat(&mut self, now: Millis, from: NodeId, mut beat: Beat) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        // Beats may arrive out of order: a late one must undo neither a restart nor a drain.
        if peer.previous_boot == Some(beat.boot) && now < peer.heard_at + SILENCE {
            return;
        }
        if let Some(last) = peer.beat.filter(|last| last.boot != beat.boot) {
            (peer.previous_boot, peer.draining_until) = (Some(last.boot), 0);
        }
        // A drain for a thread that stood still ends when the thread goes on.
        if beat.draining {
            peer.draining_until = now + SILENCE;
        }
        beat.draining = now < peer.draining_until;
        peer.beat = Some(beat);
        (peer.heard_at, peer.is_absent) = (now, false);
        if now >= std::mem::replace(&mut self.heard_at, now) + SILENCE {
            self.in_touch_since = now;
        }
    }

    /// The node is alive, but messages to or from it wait behind others.
    pub fn on_clogged(&mut self, now: Millis, node: NodeId) {
        self.peers.entry(node).and_modify(|peer| peer.clogged_until = now + SILENCE);
    }

    pub(crate) fn is_clogged(&self, node: NodeId, now: Millis) -> bool {
        self.peers.get(&node).is_some_and(|peer| now < peer.clogged_until)
    }

    pub fn on_absent(&mut self, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node)
            && !std::mem::replace(&mut peer.is_absent, true)
            && !self.can_grant(self.ticked_at)
        {
            self.next_round = 0;
        }
    }

    /// Judges a holder for a shard that has been led since `led_since`, and keeps it probed.
    pub(crate) fn health(&self, holder: Lessee, now: Millis, led_since: Millis) -> HolderState {
        let Some(peer) = self.peers.get(&holder.node) else {
            return if now < led_since + SILENCE { HolderState::Well } else { HolderState::Gone };
        };
        peer.holds_leases.store(true, Relaxed);
        let listening_since = peer.probed_since.unwrap_or(now).max(led_since.min(self.in_touch_since));
        let is_silent = now >= peer.heard_at.max(listening_since) + SILENCE;
        if is_silent && now >= peer.clogged_until || peer.is_absent {
            return HolderState::Gone;
        }
        // An earlier leader may have known a newer start than an earlier beat shows.
        match peer.beat.filter(|_| peer.heard_at >= led_since) {
            Some(beat) if beat.draining || beat.boot != holder.boot => HolderState::Gone,
            Some(beat) => match self.crowding(holder.node, beat, now) {
                Some(crowding) => HolderState::Crowded(crowding),
                None if !self.is_home(peer) && self.is_home_welcoming(holder.node, now) => HolderState::Away,
                None => HolderState::Well,
            },
            None => HolderState::Well,
        }
    }

    fn is_home(&self, peer: &Peer) -> bool {
        if self.peers.contains_key(&self.node) { peer.is_own } else { peer.local }
    }

    fn is_home_welcoming(&self, holder: NodeId, now: Millis) -> bool {
        let next = self.cheapest(now, Some(holder));
        next.is_some_and(|(next, cost)| match &self.peers[&next.node] {
            Peer { is_own: true, beat: Some(beat), .. } => u32::from(beat.busy_permille) < 2 * SATURATED / 3,
            peer => peer.local && cost < WELCOMING,
        })
    }

    fn crowding(&self, node: NodeId, beat: Beat, now: Millis) -> Option<Crowding> {
        let busy = if node == self.node {
            is_overloaded(beat).then_some(beat.busy_permille.into())?
        } else {
            (beat.busy_permille >= SHEDDING_BUSY).then(|| pressure(beat))?
        };
        let (_, cost) = self.cheapest(now, Some(node)).filter(|(_, cost)| 3 * cost <= 2 * busy)?;
        Some(Crowding { excess: (500 * (busy - cost) / busy).into(), is_saturated: busy >= SATURATED })
    }

    pub(crate) fn can_grant(&self, now: Millis) -> bool {
        self.cheapest(now, None).is_some()
    }

    /// Picks the holder of a new lease: another node than `avoid`, if there is one.
    pub(crate) fn choose(&self, now: Millis, avoid: Option<NodeId>) -> Option<Lessee> {
        let (chosen, _) = self.cheapest(now, avoid).or_else(|| self.cheapest(now, None))?;
        self.peers[&chosen.node].grants.fetch_add(1, Relaxed);
        Some(chosen)
    }

    fn cheapest(&self, now: Millis, except: Option<NodeId>) -> Option<(Lessee, u32)> {
        let executes = self.peers.get(&self.node).is_some_and(|own| own.offer(now).is_some());
        let offers = self.candidates.iter().filter(|&&node| Some(node) != except).filter_map(|&node| {
            let peer = &self.peers[&node];
            let extra = if executes && peer.stores && !peer.is_own { OTHER_STORE_COST } else { 0 };
            peer.offer(now).map(|beat| (Lessee { node, boot: beat.boot }, peer.cost(beat, now) + extra))
        });
        offers.min_by_key(|&(_, cost)| cost)
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::cluster::{NodeInfo, Role};

    use super::*;

    #[test]
    fn the_only_executor_that_runs_is_found_among_any_number_that_have_stopped() {
        for (count, joins_last) in [(33, false), (40, false), (1_000, false), (1_000, true)] {
            let nodes = Vec::from_iter((0..count).map(|number| {
                let (name, (address, url)) = (format!("e{number}"), Default::default());
                let (name, machine) = (name.parse().unwrap(), name.into());
                NodeInfo { name, role: Role::Executor, machine, zone: None, address, url }
            }));
            for running in (0..count).step_by(count / 33) {
                let (mut executors, mut nodes) = (Executors::new(NodeId(7), "own".into()), nodes.clone());
                let (id, late) =
                    (nodes[running].id(), Vec::from_iter(joins_last.then(|| nodes.remove(running))));
                executors.on_map(&MapChange { nodes, ..MapChange::default() });
                let end = if joins_last { 11_000 } else { 22_000 };
                for now in (0..end).step_by(100) {
                    if now == 10_000 {
                        executors.on_map(&MapChange { nodes: late.clone(), ..MapChange::default() });
                    }
                    let probes = executors.tick(now);
                    assert!(probes.len() <= MAX_REMOTE_PROBES + SCOUTING_PROBES[1]);
                    if probes.contains(&id) {
                        executors.on_beat(
                            now,
                            id,
                            Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false },
                        );
                    }
                }
                assert_eq!(executors.choose(end, None).map(|it| it.node), Some(id), "{running} of {count}");
            }
        }
    }

    #[test]
    fn a_saturated_node_lends_its_leases_to_a_separate_executor_but_to_no_other_store() {
        let judge = |role, draining| {
            let nodes = [("own", Role::Both), ("other", role)].map(|(name, role)| {
                let (address, url) = Default::default();
                NodeInfo { name: name.parse().unwrap(), role, machine: name.into(), zone: None, address, url }
            });
            let [own, other] = nodes.each_ref().map(NodeInfo::id);
            let mut executors = Executors::new(own, "own".into());
            executors.on_map(&MapChange { nodes: nodes.into(), ..MapChange::default() });
            let idle = Beat { boot: 1, busy_permille: 0, queue_wait: 0, draining: false };
            executors.on_beat(10, own, Beat { busy_permille: 1_000, queue_wait: 500, draining, ..idle });
            executors.on_beat(10, other, idle);
            executors.tick(10);
            let health = executors.health(Lessee { node: own, boot: 1 }, 10, 0);
            (health == HolderState::Well, executors.choose(10, None).unwrap().node == own)
        };
        assert_eq!(judge(Role::Executor, false), (false, false));
        assert_eq!(judge(Role::Both, false), (true, true));
        assert_eq!(judge(Role::Both, true), (false, false));
    }
}
