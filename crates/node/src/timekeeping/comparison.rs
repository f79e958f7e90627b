//! Whom a node asks for the time, and what it concludes. It does no I/O.
//!
//! While clocks agree it asks a few neighbours. Once any differ it asks all machines, and goes by the majority
//! of those with a store. Executors have no say, since the map keeps those that have stopped.
//! If it hears no majority, it goes by the time that it or others last trusted, which the monotonic clock carries
//! forward, while some clock still shows it. Failing that, it is in doubt between the times that may be right.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{MapChange, NodeInfo, TimeMessage};
use tidewell_model::{Millis, NodeId};

use crate::clock::{Origin, Reading, Verdict, agree};

const NEIGHBOURS: usize = 4;
const INTERVAL: Millis = 5_000;
/// For a node whose answer could end a doubt.
const URGENT_INTERVAL: Millis = 1_000;
/// For all but the neighbours, while a majority outvotes some clock.
const SLOW_INTERVAL: Millis = 60_000;
const ANSWERS_LAST: Millis = 150_000;
/// A slower answer says too little of when its clock was read.
const LONGEST_ROUND_TRIP: Millis = 1_000;
/// By then a node that can be reached has been asked and has answered.
const SILENCE: Millis = 3_000;
/// Keeps two nodes that object to each other from doing so without a pause.
const SHORTEST_INTERVAL: Millis = 100;

/// A node on another machine.
struct Peer {
    info: NodeInfo,
    asked_at: Option<Millis>,
    /// An objection has come since it was asked.
    is_due: bool,
    answer: Option<Answer>,
}

#[derive(Clone, Copy)]
struct Answer {
    at: Millis,
    lapses_at: Millis,
    own: Origin,
    trusted: Option<Origin>,
    has_jumped: bool,
    /// It has been held against a majority's time.
    is_checked: bool,
}

pub(super) struct Comparison {
    me: NodeInfo,
    peers: BTreeMap<NodeId, Peer>,
    /// The stores on this node's machine.
    local_stores: BTreeSet<NodeId>,
    /// How many other machines have a store.
    other_machines: usize,
    neighbours: Vec<NodeId>,
    verdict: Verdict,
    trusted: Option<Origin>,
    /// The time before the machine's clock jumped, until one is trusted again.
    before_jump: Option<Verdict>,
    /// Answers to earlier questions do not count.
    began_at: Millis,
    doubts_since: Option<Millis>,
    is_disputed: bool,
    outgoing: Vec<(NodeId, TimeMessage)>,
}

fn sure(own: Origin, time: Origin) -> Verdict {
    Verdict { own, likeliest: time, earliest: time, latest: time }
}

fn span(times: impl Iterator<Item = Origin>) -> Option<(Origin, Origin)> {
    times.map(|time| (time, time)).reduce(|(low, high), (time, _)| (low.min(time), high.max(time)))
}

impl Comparison {
    pub fn new(me: NodeInfo, Reading { mono, own }: Reading) -> Self {
        Self {
            local_stores: BTreeSet::from_iter(me.role.stores().then(|| me.id())),
            me,
            peers: BTreeMap::new(),
            other_machines: 0,
            neighbours: Vec::new(),
            verdict: sure(own, own),
            trusted: None,
            before_jump: None,
            began_at: mono,
            doubts_since: None,
            is_disputed: false,
            outgoing: Vec::new(),
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        (self.other_machines > 0).then_some(self.verdict)
    }

    pub fn doubts_since(&self) -> Option<Millis> {
        self.doubts_since
    }

    pub fn has_jumped(&self, reading: Reading) -> bool {
        !agree(self.verdict.own, reading.own)
    }

    pub fn lacks_answers(&self) -> bool {
        self.doubts_since.is_some() || self.neighbours.iter().any(|&node| self.misses(node))
    }

    /// Whether this node should be asked as soon as it shows itself.
    pub fn misses(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.answer.is_none())
            && (self.trusted.is_none() || self.doubts_since.is_some() || self.neighbours.contains(&node))
    }

    pub fn on_map(&mut self, change: &MapChange) {
        for info in &change.nodes {
            self.local_stores.remove(&info.id());
            if info.machine == self.me.machine {
                self.peers.remove(&info.id());
                self.local_stores.extend(info.role.stores().then(|| info.id()));
            } else if self.peers.get(&info.id()).is_none_or(|peer| peer.info != *info) {
                let peer = Peer { info: info.clone(), asked_at: None, is_due: false, answer: None };
                self.peers.insert(info.id(), peer);
            }
        }
        for node in &change.retired {
            self.peers.remove(node);
            self.local_stores.remove(node);
        }
        self.other_machines = BTreeSet::from_iter(self.stores().map(|peer| &peer.info.machine)).len();
        self.neighbours = self.choose_neighbours();
    }

    fn stores(&self) -> impl Iterator<Item = &Peer> {
        self.peers.values().filter(|peer| peer.info.role.stores())
    }

    /// How many machines' clocks have a say.
    fn machines(&self) -> usize {
        self.other_machines + usize::from(!self.local_stores.is_empty())
    }

    /// The stores that follow in the order of ids, so that all are asked about equally often. A zone's clocks may go
    /// wrong together, so one is of another zone.
    fn choose_neighbours(&self) -> Vec<NodeId> {
        let ring = self.peers.range(self.me.id()..).chain(self.peers.range(..self.me.id()));
        let stores = ring.filter(|(_, peer)| peer.info.role.stores());
        let stranger = stores.clone().find(|(_, peer)| peer.info.zone != self.me.zone);
        let mut machines = BTreeSet::new();
        let chosen =
            stranger.into_iter().chain(stores).filter(|(_, peer)| machines.insert(&peer.info.machine));
        chosen.map(|(&node, _)| node).take(NEIGHBOURS).collect()
    }

    pub fn receive(&mut self, reading: Reading, from: NodeId, message: TimeMessage) {
        self.notice_jump(reading);
        let Reading { mono, own } = reading;
        match message {
            TimeMessage::Question { asked_at } => {
                let wall = |origin| mono.saturating_add_signed(origin);
                let (trusted, has_jumped) = (self.trusted.map(wall), self.before_jump.is_some());
                self.outgoing
                    .push((from, TimeMessage::Answer { asked_at, own: wall(own), trusted, has_jumped }));
            }
            TimeMessage::Answer { asked_at, own, trusted, has_jumped } => {
                let is_timely =
                    (self.began_at..=mono).contains(&asked_at) && mono - asked_at <= LONGEST_ROUND_TRIP;
                if let Some(peer) = self.peers.get_mut(&from).filter(|_| is_timely) {
                    let origin = |wall| wall as i64 - asked_at.midpoint(mono) as i64;
                    let (own, trusted) = (origin(own), trusted.map(origin));
                    let lapses_at = mono + ANSWERS_LAST;
                    peer.answer =
                        Some(Answer { at: mono, lapses_at, own, trusted, has_jumped, is_checked: false });
                }
            }
            TimeMessage::Objection => {
                for peer in self.peers.values_mut().filter(|peer| peer.info.role.stores()) {
                    peer.is_due = true;
                    if let Some(answer) = &mut peer.answer {
                        answer.lapses_at = answer.lapses_at.min(mono + SILENCE);
                    }
                }
            }
        }
    }

    /// The monotonic clock may have stood still, and then nothing that it carries forward holds.
    fn notice_jump(&mut self, reading: Reading) {
        if self.has_jumped(reading) {
            (self.began_at, self.trusted, self.before_jump) = (reading.mono, None, Some(self.verdict));
            self.peers.values_mut().for_each(|peer| (peer.asked_at, peer.answer) = (None, None));
            // What the others have heard of this clock is void, and they may have stood still too.
            if self.me.role.stores() {
                self.outgoing.extend(self.peers.keys().map(|&node| (node, TimeMessage::Objection)));
            }
        }
        self.verdict.own = reading.own;
    }

    /// Renews the verdict, and returns what is to be sent.
    pub fn advance(&mut self, reading: Reading) -> Vec<(NodeId, TimeMessage)> {
        self.notice_jump(reading);
        let now = reading.mono;
        for peer in self.peers.values_mut() {
            peer.answer.take_if(|answer| now > answer.lapses_at);
        }
        let majority = self.judge(reading);
        let is_in_doubt = self.verdict.earliest < self.verdict.latest;
        self.doubts_since = is_in_doubt.then(|| self.doubts_since.unwrap_or(now));
        majority.into_iter().for_each(|time| self.object(now, time));
        for (&node, peer) in &mut self.peers {
            let interval = match self.neighbours.contains(&node) {
                _ if peer.is_due => SHORTEST_INTERVAL,
                _ if is_in_doubt && peer.answer.is_none() => URGENT_INTERVAL,
                true => INTERVAL,
                false if !self.is_disputed => continue,
                false if majority.is_some() => SLOW_INTERVAL,
                false => INTERVAL,
            };
            if peer.asked_at.is_none_or(|at| now >= at + interval) {
                (peer.asked_at, peer.is_due) = (Some(now), false);
                self.outgoing.push((node, TimeMessage::Question { asked_at: now }));
            }
        }
        std::mem::take(&mut self.outgoing)
    }

    /// A node whose neighbours are as wrong as itself would see no reason to ask others.
    fn object(&mut self, now: Millis, time: Origin) {
        for (&node, peer) in &mut self.peers {
            let Some(answer) = peer.answer.as_mut().filter(|answer| !answer.is_checked) else { continue };
            answer.is_checked = true;
            if now <= answer.at + INTERVAL && !agree(answer.trusted.unwrap_or(answer.own), time) {
                self.outgoing.push((node, TimeMessage::Objection));
            }
        }
    }

    /// The newest of each machine with a store.
    fn answers(&self) -> Vec<Answer> {
        let mut newest = BTreeMap::new();
        for peer in self.stores() {
            let Some(answer) = peer.answer else { continue };
            let kept = newest.entry(&peer.info.machine).or_insert(answer);
            *kept = if answer.at > kept.at { answer } else { *kept };
        }
        newest.into_values().collect()
    }

    /// Where the right time lies if most machines' clocks are right. Unknown until most have been heard.
    fn bounds(&self, sorted: &[Origin]) -> Option<(Origin, Origin)> {
        let wrong = (self.machines() - 1) / 2;
        let heard = Some(sorted.len()).filter(|heard| 2 * heard > self.machines())?;
        span([sorted[wrong], sorted[heard - 1 - wrong]].into_iter())
    }

    /// Returns the majority's time, if one has been heard.
    fn judge(&mut self, Reading { mono, own }: Reading) -> Option<Origin> {
        // Before its first map a node knows no other machine, and must not take itself for a majority.
        if self.other_machines == 0 {
            self.is_disputed = false;
            (self.verdict, self.trusted, self.before_jump) = (sure(own, own), None, None);
            return None;
        }
        let answers = self.answers();
        let own_vote = (!self.local_stores.is_empty()).then_some(own);
        let mut clocks = Vec::from_iter(answers.iter().map(|answer| answer.own).chain(own_vote));
        clocks.sort_unstable();
        let vouched = span(answers.iter().filter_map(|answer| answer.trusted).chain(self.trusted));
        let before_jump = self.before_jump.map(|it| (it.earliest, it.latest));
        let others = vouched.into_iter().chain(before_jump).flat_map(<[Origin; 2]>::from);
        let all = span(clocks.iter().copied().chain([own]).chain(others)).unwrap_or((own, own));
        self.is_disputed = !agree(all.0, own) || !agree(all.1, own);

        let bounds = self.bounds(&clocks);
        let (earliest, latest) = bounds.unwrap_or(all);
        let agreed = |(low, high): (Origin, Origin)| agree(low, high).then(|| own.clamp(low, high));
        let majority = bounds.and_then(agreed);
        // Another's jump counts once most have been heard, so that the wait for their answers raises no doubt.
        let jumped = answers.iter().filter(|answer| answer.has_jumped && bounds.is_some());
        let jumped_to = jumped.map(|answer| answer.own).chain(self.before_jump.map(|_| own)).max();
        let remembered = vouched
            .and_then(agreed)
            .map(|time| self.trusted.unwrap_or(time))
            .filter(|&time| clocks.iter().chain([&own]).any(|&clock| agree(clock, time)))
            // A clock that has jumped past it may be the only one that noticed a suspend.
            .filter(|&time| jumped_to.is_none_or(|clock| clock < time || agree(clock, time)));
        // Half of the clocks include a right one, if most are right. That is too little to vouch for.
        let unopposed = span(clocks.iter().copied())
            .filter(|_| 2 * clocks.len() >= self.machines() && mono >= self.began_at + SILENCE)
            .and_then(agreed);
        let trusted = majority
            .or((!self.is_disputed && answers.len() >= NEIGHBOURS).then_some(own))
            .or(remembered.filter(|&time| agree(time, time.clamp(earliest, latest))));
        self.verdict = match trusted.or(unopposed) {
            Some(time) => sure(own, time),
            None if !self.is_disputed => sure(own, own),
            None => {
                let likeliest = self.before_jump.map_or(own, |it| it.likeliest).clamp(earliest, latest);
                Verdict { own, likeliest, earliest, latest }
            }
        };
        if trusted.is_some() {
            (self.trusted, self.before_jump) = (trusted, None);
        }
        majority
    }
}
