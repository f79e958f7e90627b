//! Whom a node asks for the time, and what it concludes. It does no I/O.
//!
//! While clocks agree it asks a few neighbours. Once any differ it asks all machines, and goes by their majority.
//! If it hears none, it goes by the time that it or others last trusted, which the monotonic clock carries forward.
//! Failing that, it is in doubt between the times that may be right.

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

/// A node on another machine.
struct Peer {
    info: NodeInfo,
    asked_at: Option<Millis>,
    answer: Option<Answer>,
}

#[derive(Clone, Copy)]
struct Answer {
    at: Millis,
    own: Origin,
    trusted: Option<Origin>,
    /// It has been held against a majority's time.
    is_checked: bool,
}

pub(super) struct Comparison {
    me: NodeInfo,
    peers: BTreeMap<NodeId, Peer>,
    /// With this node's.
    machines: usize,
    neighbours: Vec<NodeId>,
    verdict: Verdict,
    trusted: Option<Origin>,
    /// The time before the machine's clock jumped, until one is trusted again.
    before_jump: Option<Verdict>,
    /// What another node says is the majority's time, until this one has heard a majority.
    objection: Option<Origin>,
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
            me,
            peers: BTreeMap::new(),
            machines: 1,
            neighbours: Vec::new(),
            verdict: sure(own, own),
            trusted: None,
            before_jump: None,
            objection: None,
            began_at: mono,
            doubts_since: None,
            is_disputed: false,
            outgoing: Vec::new(),
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        (self.machines > 1).then_some(self.verdict)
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
            if info.machine == self.me.machine {
                self.peers.remove(&info.id());
            } else if self.peers.get(&info.id()).is_none_or(|peer| peer.info != *info) {
                self.peers.insert(info.id(), Peer { info: info.clone(), asked_at: None, answer: None });
            }
        }
        change.retired.iter().for_each(|node| drop(self.peers.remove(node)));
        self.machines = 1 + BTreeSet::from_iter(self.peers.values().map(|peer| &peer.info.machine)).len();
        self.neighbours = self.choose_neighbours();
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
                let trusted = self.trusted.map(wall);
                self.outgoing.push((from, TimeMessage::Answer { asked_at, own: wall(own), trusted }));
            }
            TimeMessage::Answer { asked_at, own, trusted } => {
                let is_timely =
                    (self.began_at..=mono).contains(&asked_at) && mono - asked_at <= LONGEST_ROUND_TRIP;
                if let Some(peer) = self.peers.get_mut(&from).filter(|_| is_timely) {
                    let origin = |wall| wall as i64 - asked_at.midpoint(mono) as i64;
                    let (own, trusted) = (origin(own), trusted.map(origin));
                    peer.answer = Some(Answer { at: mono, own, trusted, is_checked: false });
                }
            }
            TimeMessage::Objection { ahead_ms } => {
                let time = own.saturating_sub(ahead_ms);
                if self.doubts_since.is_none() && !agree(time, self.verdict.likeliest) {
                    self.begin_again(mono);
                    self.objection = Some(time);
                }
            }
        }
    }

    /// The monotonic clock may have stood still, and then nothing that it carries forward holds.
    fn notice_jump(&mut self, reading: Reading) {
        if self.has_jumped(reading) {
            self.begin_again(reading.mono);
            self.before_jump = Some(self.verdict);
        }
        self.verdict.own = reading.own;
    }

    fn begin_again(&mut self, now: Millis) {
        (self.began_at, self.trusted, self.objection) = (now, None, None);
        self.peers.values_mut().for_each(|peer| (peer.asked_at, peer.answer) = (None, None));
    }

    /// Renews the verdict, and returns what is to be sent.
    pub fn advance(&mut self, reading: Reading) -> Vec<(NodeId, TimeMessage)> {
        self.notice_jump(reading);
        let now = reading.mono;
        for peer in self.peers.values_mut() {
            peer.answer.take_if(|answer| now > answer.at + ANSWERS_LAST);
        }
        let majority = self.judge(reading.own);
        let is_in_doubt = self.verdict.earliest < self.verdict.latest;
        self.doubts_since = is_in_doubt.then(|| self.doubts_since.unwrap_or(now));
        majority.into_iter().for_each(|time| self.object(now, time));
        for (&node, peer) in &mut self.peers {
            let interval = match self.neighbours.contains(&node) {
                _ if is_in_doubt && peer.answer.is_none() => URGENT_INTERVAL,
                true => INTERVAL,
                false if !self.is_disputed => continue,
                false if majority.is_some() => SLOW_INTERVAL,
                false => INTERVAL,
            };
            if peer.asked_at.is_none_or(|at| now >= at + interval) {
                peer.asked_at = Some(now);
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
                self.outgoing.push((node, TimeMessage::Objection { ahead_ms: answer.own - time }));
            }
        }
    }

    /// The newest of each machine.
    fn answers(&self) -> Vec<Answer> {
        let mut newest = BTreeMap::new();
        for peer in self.peers.values() {
            let Some(answer) = peer.answer else { continue };
            let kept = newest.entry(&peer.info.machine).or_insert(answer);
            *kept = if answer.at > kept.at { answer } else { *kept };
        }
        newest.into_values().collect()
    }

    /// Where the right time lies if most machines' clocks are right. Unknown until most have been heard.
    fn bounds(&self, sorted: &[Origin]) -> Option<(Origin, Origin)> {
        let wrong = (self.machines - 1) / 2;
        let heard = Some(sorted.len()).filter(|heard| 2 * heard > self.machines)?;
        span([sorted[wrong], sorted[heard - 1 - wrong]].into_iter())
    }

    /// Returns the majority's time, if one has been heard.
    fn judge(&mut self, own: Origin) -> Option<Origin> {
        // Before its first map a node knows no other machine, and must not take itself for a majority.
        if self.machines == 1 {
            (self.verdict, self.trusted, self.before_jump) = (sure(own, own), None, None);
            return None;
        }
        let answers = self.answers();
        let mut clocks = Vec::from_iter(answers.iter().map(|answer| answer.own).chain([own]));
        clocks.sort_unstable();
        let vouched =
            answers.iter().filter_map(|answer| answer.trusted).chain(self.trusted).chain(self.objection);
        let vouched = span(vouched);
        let before_jump = self.before_jump.map(|it| (it.earliest, it.latest));
        let others = vouched.into_iter().chain(before_jump).flat_map(<[Origin; 2]>::from);
        let all = span(clocks.iter().copied().chain(others)).unwrap_or((own, own));
        self.is_disputed = !agree(all.0, own) || !agree(all.1, own);

        let bounds = self.bounds(&clocks);
        let (earliest, latest) = bounds.unwrap_or(all);
        let majority = bounds.filter(|&(low, high)| agree(low, high)).map(|(low, high)| own.clamp(low, high));
        let remembered = vouched
            .filter(|&(low, high)| agree(low, high))
            .map(|(low, high)| self.trusted.unwrap_or(own.clamp(low, high)));
        let trusted = majority
            .or((!self.is_disputed && answers.len() >= NEIGHBOURS).then_some(own))
            .or(remembered.filter(|&time| agree(time, time.clamp(earliest, latest))));
        self.verdict = match trusted {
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
        self.objection.take_if(|_| majority.is_some());
        majority
    }
}
