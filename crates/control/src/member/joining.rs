//! Finding the cluster, and letting others find it.
//!
//! Thousands of newcomers may start at once, and all know the same few seeds. So each greets one seed at a time, with
//! exponential backoff and full jitter. A seed that sees a crowd says how long to stay away, or refers to a node that
//! has joined, and the newcomer hangs up.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::cluster::{NodeInfo, Role};
use tidewell_model::{BootId, Millis, NodeId, mark};

use super::{Member, MemberAction};
use crate::pace::{BEAT, SMALL_CLUSTER};
use crate::protocol::{ToMember, Unmapped};
use crate::tree::may_serve;

/// How long a seed has to answer. One that does not may be overloaded, so the backoff is then at least twice this.
const ANSWER_TIME: Millis = 2_000;
const MIN_BACKOFF: Millis = 50;
const MAX_BACKOFF: Millis = 30_000;
/// With full jitter, a crowd of any size then comes back at 100 a second.
const PAUSE_PER_NEWCOMER: Millis = 20;
const PAUSE_BETWEEN_LARGE_MAPS: Millis = 250;

/// The nodes behind one seed address, whose name may stand for several.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seed {
    /// Each with its start. This node may be among them.
    pub nodes: Vec<(NodeId, BootId)>,
    /// The name has no address at which a further node may be. Founding needs that.
    pub is_whole: bool,
}

#[derive(Debug, Default)]
pub(super) struct Greetings {
    next_at: Millis,
    backoff: Millis,
    /// The last has had no answer.
    is_open: bool,
    /// The seed address that was last tried.
    turn: Option<usize>,
    /// The seed addresses that are being dialled.
    finding: BTreeSet<usize>,
    /// The seeds that have sent nothing since they were last greeted. Another node may have their address by now.
    pub unanswered: BTreeSet<NodeId>,
    /// Those that this node has put off, while it had no map or a small one.
    crowd: BTreeSet<NodeId>,
    /// A version of the map, and how many newcomers have been given it.
    welcomed: (u64, usize),
    /// From then on it gives a large map itself again.
    serves_at: Millis,
}

impl Member {
    /// For a seed address that stands for one node.
    pub fn seed_found(&mut self, address_index: usize, node: NodeId, boot: BootId) {
        self.seeds_found(address_index, Seed { nodes: vec![(node, boot)], is_whole: true });
    }

    /// Tells which nodes listen at one of the seed addresses.
    pub fn seeds_found(&mut self, address_index: usize, seed: Seed) {
        self.greetings.finding.remove(&address_index);
        if !self.has_map() {
            seed.nodes.iter().for_each(|&(node, _)| self.send(node, ToMember::Hello(self.info.role)));
        }
        self.seeds.insert(address_index, seed);
    }

    pub(super) fn seed_nodes(&self) -> impl Iterator<Item = &(NodeId, BootId)> {
        self.seeds.values().flat_map(|seed| &seed.nodes)
    }

    /// `is_absent` says that nothing listens there, so that the attempt has kept no process busy.
    pub fn seed_missed(&mut self, now: Millis, address_index: usize, is_absent: bool) {
        self.greetings.finding.remove(&address_index);
        if !self.has_map() {
            self.seeds.remove(&address_index);
        }
        if is_absent {
            self.put_off(now, 2 * self.greetings.backoff);
        }
    }

    /// A node has sent something other than a greeting. It knows the cluster, even if the seeds are down.
    pub fn contacted_by(&mut self, now: Millis, node: NodeId) {
        if !self.has_map() && now >= self.fetch_at {
            self.fetch(now, node);
        }
    }

    /// The seeds themselves and the nodes of a small cluster are no crowd, so they greet all seeds, and often.
    fn is_one_of_few(&self) -> bool {
        self.is_seed() || self.has_map() && self.is_small()
    }

    pub(super) fn is_seed(&self) -> bool {
        self.seed_nodes().any(|&(seed, _)| seed == self.info.id())
    }

    /// Whether different processes have answered under its name.
    pub(super) fn is_doubled(&self, &(seed, boot): &(NodeId, BootId)) -> bool {
        self.seed_nodes().any(|other| other.0 == seed && other.1 != boot)
    }

    pub(super) fn is_finding_seeds(&self) -> bool {
        !self.greetings.finding.is_empty()
    }

    pub(super) fn greet_if_due(&mut self, now: Millis) {
        let is_lost = !self.has_map() || self.has_lost_the_controller();
        // The seeds may have moved since the map was saved.
        let is_starting = self.is_one_of_few() && self.current_version.is_none();
        if now < self.greetings.next_at || !(is_lost || is_starting) || self.seed_addresses == 0 {
            return;
        }
        if self.is_one_of_few() {
            self.greetings.next_at = now + ANSWER_TIME;
            return if is_lost { self.greet_seeds() } else { self.find_seeds() };
        }
        let Greetings { backoff, turn, is_open, next_at, .. } = &mut self.greetings;
        if std::mem::replace(is_open, true) {
            mark!("a seed does not answer a newcomer");
            *backoff = MAX_BACKOFF.min(2 * ANSWER_TIME.max(*backoff));
        }
        *next_at = now + ANSWER_TIME + self.rng.random_range(0..=(2 * ANSWER_TIME).max(*backoff));
        let next = turn.map_or_else(|| self.rng.random_range(0..self.seed_addresses), |last| last + 1);
        let index = *turn.insert(next % self.seed_addresses);
        let nodes = self.seeds.get(&index).map_or(&[][..], |seed| &seed.nodes);
        match if nodes.len() > 1 { nodes.choose(&mut self.rng) } else { nodes.first() } {
            Some(&(seed, _)) => self.greet(seed),
            None => self.find_seed(index),
        }
    }

    pub(super) fn reset_greetings(&mut self) {
        (self.greetings.backoff, self.greetings.is_open) = (0, false);
        self.end_detours();
    }

    /// The next greeting goes at a random time within `backoff`.
    fn put_off(&mut self, now: Millis, backoff: Millis) {
        let is_one_of_few = self.is_one_of_few();
        let Greetings { backoff: kept, is_open, next_at, .. } = &mut self.greetings;
        (*kept, *is_open) =
            (backoff.clamp(MIN_BACKOFF, if is_one_of_few { BEAT } else { MAX_BACKOFF }), false);
        let at = now + self.rng.random_range(0..=*kept);
        *next_at = if is_one_of_few { at.min(*next_at) } else { at };
    }

    pub(super) fn greet_seeds(&mut self) {
        self.find_seeds();
        for (seed, _) in self.seed_nodes().copied().collect::<Vec<_>>() {
            self.greetings.unanswered.extend((seed != self.info.id()).then_some(seed));
            self.greet(seed);
        }
    }

    fn greet(&mut self, seed: NodeId) {
        self.send(seed, ToMember::Hello(self.info.role));
        self.ask_whereabouts(seed);
    }

    pub(super) fn find_seeds(&mut self) {
        (0..self.seed_addresses).for_each(|index| self.find_seed(index));
    }

    fn find_seed(&mut self, index: usize) {
        let is_in_doubt = |seed: &(NodeId, BootId)| {
            self.greetings.unanswered.contains(&seed.0) || !self.has_map() && self.is_doubled(seed)
        };
        let is_unsure = |seed: &Seed| !seed.is_whole && !self.has_map() || seed.nodes.iter().any(is_in_doubt);
        if self.seeds.get(&index).is_none_or(is_unsure) && self.greetings.finding.insert(index) {
            self.actions.push(MemberAction::FindSeed(index));
        }
    }

    /// A seed has no map to give yet, and so many nodes wait for one.
    pub(super) fn told_to_wait(&mut self, now: Millis, seed: NodeId, crowd: usize) {
        if self.has_map() {
            return;
        }
        self.put_off(now, BEAT.max(PAUSE_PER_NEWCOMER.saturating_mul(crowd as Millis)));
        if crowd > SMALL_CLUSTER {
            self.leave_seed(seed);
        }
    }

    pub(super) fn referred(&mut self, now: Millis, seed: NodeId, other: NodeInfo) {
        self.seeds_without_map.remove(&seed);
        self.leave_seed(seed);
        if now >= self.fetch_at {
            let node = other.id();
            self.actions.push(MemberAction::Meet(other));
            self.fetch(now, node);
        }
    }

    fn leave_seed(&mut self, seed: NodeId) {
        if !self.has_map() && !self.is_one_of_few() {
            self.actions.push(MemberAction::HangUp(seed));
        }
    }

    pub(super) fn welcome(&mut self, now: Millis, newcomer: NodeId, role: Role) {
        let answer = if !self.has_map() {
            let (info, seeds) = (self.info.clone(), self.all_seeds());
            ToMember::NoCluster(
                Unmapped { info, seeds, holds_copies: self.holds_copies, versions: crate::VERSIONS },
                self.crowd(newcomer),
            )
        } else if let Some(other) = self.stand_in(newcomer, role).filter(|_| !self.serves_itself(now, role)) {
            mark!("a seed refers a newcomer onward");
            self.greetings.crowd.clear();
            ToMember::Referral(other)
        } else if !may_serve(self.info.role, role) {
            return;
        } else if self.atlas.node(newcomer).is_some() || self.has_room_for_a_newcomer() {
            ToMember::News(self.atlas.news_for(0))
        } else {
            mark!("a seed puts a newcomer off until the map has grown");
            ToMember::Later(self.crowd(newcomer))
        };
        self.send(newcomer, answer);
    }

    /// The other nodes of a large map may all have stopped, so a seed refers only those that come in a crowd.
    fn serves_itself(&mut self, now: Millis, role: Role) -> bool {
        let serves = may_serve(self.info.role, role) && now >= self.greetings.serves_at;
        if serves {
            self.greetings.serves_at = now + PAUSE_BETWEEN_LARGE_MAPS;
        }
        serves
    }

    fn crowd(&mut self, newcomer: NodeId) -> usize {
        self.greetings.crowd.insert(newcomer);
        self.greetings.crowd.len()
    }

    /// With a small map a newcomer goes straight to the controller, which must keep up with those that have.
    fn has_room_for_a_newcomer(&mut self) -> bool {
        let (version, count) = self.greetings.welcomed;
        let count = if version == self.atlas.version() { count + 1 } else { 1 };
        self.greetings.welcomed = (self.atlas.version(), count);
        count <= SMALL_CLUSTER
    }

    /// A random node to give the map in this one's place, if it is large or this one may not.
    pub(super) fn stand_in(&mut self, asker: NodeId, role: Role) -> Option<NodeInfo> {
        let first = NodeId(self.rng.random());
        let others = self.atlas.nodes_from(first).chain(self.atlas.nodes()).map(|(info, _)| info);
        let mut others = others.filter(|info| info.id() != asker && may_serve(info.role, role));
        if may_serve(self.info.role, role) {
            others.find(|info| !self.atlas.control().contains(&info.id())).filter(|_| !self.is_small())
        } else {
            others.next()
        }
        .cloned()
    }
}
