//! Whom a node asks for the time, and what it concludes. It does no I/O.
//!
//! It asks in rounds, and its bounds on the time come from one [`Round`] alone. They stand until the next round has its
//! own, or until a clock is seen to jump, which may mean that the monotonic clock stood still.
//! Only machines with a store have a say, since the map keeps executors that have stopped.
//! A node that cannot ask enough of them, or would have to ask too many, has another node do it.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{MapChange, NodeInfo, QuestionStamp, TimeMessage};
use tidewell_model::{Millis, NodeId, Proven, UnixMs};

use super::confirmation::Confirmation;
use super::holders::Holders;
use super::round::{Round, is_tight, narrowest};
use crate::clock::{Bounds, Origin, Reading, Verdict, agree};

/// A node asks up to this many stores itself. Among more, it has the first `HELPERS` that answer ask for it.
const FEW: usize = 8;
const HELPERS: usize = 3;
const INTERVAL: Millis = 1_000;
const INTERVAL_AMONG_MANY: Millis = 5_000;
const INTERVAL_FOR_OTHERS: Millis = 500;
/// Many clocks may jump at once.
const INTERVAL_AFTER_A_JUMP: Millis = 100;
/// A round that has not settled by then asks all stores, and some for their findings too.
const HELP_AFTER: Millis = 1_500;
/// By then a node that can be reached has answered, and a round makes do with what it has.
pub(super) const SILENCE: Millis = 3_000;

/// Only a node that stands still takes longer from the start of a round to the end of the next.
const LIFE_OF_BOUNDS: Millis = INTERVAL_AMONG_MANY + SILENCE + 1_000;

/// A node on another machine.
struct Peer {
    info: NodeInfo,
    /// What its clock showed last. It serves only to notice a jump.
    clock: Option<Bounds>,
    unanswered_since: Option<Millis>,
    /// When a poll last had to go on without its agreement, unless it has agreed in time since.
    missed_poll_at: Option<Millis>,
}

impl Peer {
    fn is_silent(&self, now: Millis) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + HELP_AFTER)
    }
}

/// A question that awaits a finding.
#[derive(Clone, Copy)]
struct Request {
    stamp: QuestionStamp,
    came_at: Millis,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Due,
    Asked,
    AskedForHelp,
    Over,
}

pub(super) struct Comparison {
    me: NodeInfo,
    peers: BTreeMap<NodeId, Peer>,
    /// The stores on this node's machine.
    local_stores: BTreeSet<NodeId>,
    /// How many stores are on other machines, and on how many.
    other_stores: usize,
    other_machines: usize,
    pub holders: Holders,
    pub confirmation: Confirmation,
    /// The number in the last questions of a poll, and who got them.
    polled: (u64, Vec<NodeId>),
    round: Round,
    stage: Stage,
    /// Those that came before the round began, and those that must wait for the next.
    requests: BTreeMap<NodeId, Request>,
    next_requests: BTreeMap<NodeId, Request>,
    verdict: Verdict,
    /// The time on which clocks last agreed. In a doubt it is the best guess, and proves nothing.
    agreed: Option<Origin>,
    jumped_at: Option<Millis>,
    outgoing: Vec<(NodeId, TimeMessage)>,
}

fn unproven(own: Origin) -> Verdict {
    Verdict { own, likeliest: own, bounds: Bounds::at(own), proven: Proven::Neither, lapses_at: 0 }
}

impl Comparison {
    /// `first_round` is random, so that no reply to an earlier start of this node counts.
    pub fn new(me: NodeInfo, Reading { own, .. }: Reading, first_round: u64) -> Self {
        Self {
            local_stores: BTreeSet::from_iter(me.role.stores().then(|| me.id())),
            me,
            peers: BTreeMap::new(),
            other_stores: 0,
            other_machines: 0,
            holders: Holders::default(),
            confirmation: Confirmation::new(first_round),
            polled: (0, Vec::new()),
            round: Round { number: first_round, ..Round::default() },
            stage: Stage::Due,
            requests: BTreeMap::new(),
            next_requests: BTreeMap::new(),
            verdict: unproven(own),
            agreed: None,
            jumped_at: None,
            outgoing: Vec::new(),
        }
    }

    pub fn verdict(&self) -> Option<Verdict> {
        (self.other_machines > 0).then_some(self.verdict)
    }

    pub fn jumped_at(&self) -> Option<Millis> {
        self.jumped_at
    }

    pub fn has_jumped(&self, reading: Reading) -> bool {
        !agree(self.verdict.own, reading.own)
    }

    pub fn lacks_answers(&self) -> bool {
        self.verdict().is_some_and(|it| it.proven != Proven::Both || !is_tight(it.bounds))
    }

    /// For a node that can be reached, if its clock is missed. An answer that waited for the link says too little.
    pub fn question_for(&self, node: NodeId, now: Millis) -> Option<TimeMessage> {
        let info = &self.peers.get(&node)?.info;
        let stamp = QuestionStamp { round: self.round.number, asked_at: now };
        (info.role.stores() && !self.round.clocks.get(&info.machine).copied().is_some_and(is_tight))
            .then_some(TimeMessage::Question { stamp, wants_finding: false })
    }

    pub fn on_map(&mut self, change: &MapChange) {
        self.holders.on_map(change);
        if change.nodes.is_empty() && change.retired.is_empty() {
            return;
        }
        for info in &change.nodes {
            self.local_stores.remove(&info.id());
            if info.machine == self.me.machine {
                self.peers.remove(&info.id());
                self.local_stores.extend(info.role.stores().then(|| info.id()));
            } else if self.peers.get(&info.id()).is_none_or(|peer| peer.info != *info) {
                let peer =
                    Peer { info: info.clone(), clock: None, unanswered_since: None, missed_poll_at: None };
                self.peers.insert(info.id(), peer);
            }
        }
        for node in &change.retired {
            self.peers.remove(node);
            self.local_stores.remove(node);
        }
        let stores = Vec::from_iter(self.peers.values().filter(|peer| peer.info.role.stores()));
        let machines = BTreeSet::from_iter(stores.iter().map(|peer| &peer.info.machine));
        if machines.len() != self.other_machines && self.stage == Stage::Over {
            self.stage = Stage::Due;
        }
        (self.other_stores, self.other_machines) = (stores.len(), machines.len());
        self.round.clocks.retain(|machine, _| machines.contains(machine));
    }

    pub fn receive(&mut self, reading: Reading, from: NodeId, message: TimeMessage) {
        self.notice_jump(reading);
        let Reading { mono, own } = reading;
        // A reply was sent between these two moments.
        let between = |sent_after: Millis, earliest: UnixMs, latest: UnixMs| {
            let (earliest, latest) = (earliest as i64 - mono as i64, latest as i64 - sent_after as i64);
            Bounds::at(earliest).join(Bounds::at(latest))
        };
        match message {
            TimeMessage::Question { stamp, wants_finding } => {
                let wall = |origin| mono.saturating_add_signed(origin);
                let answer = TimeMessage::Answer { stamp, own: wall(own), agreed: self.agreed.map(wall) };
                self.outgoing.push((from, answer));
                if wants_finding && self.other_machines > 0 {
                    self.next_requests.insert(from, Request { stamp, came_at: mono });
                }
            }
            TimeMessage::Answer { stamp, own, agreed } if self.is_of_round(stamp) => {
                self.agreed = self.agreed.or(agreed.map(|wall| wall as i64 - mono as i64));
                let clock = between(stamp.asked_at, own, own);
                self.hear(from, clock);
                if !is_tight(clock) && self.stage != Stage::Over {
                    self.outgoing.extend(self.question_for(from, mono).map(|question| (from, question)));
                }
            }
            TimeMessage::Answer { stamp, own, .. } if self.confirmation.is_of_poll(stamp) => {
                let Some(peer) = self.peers.get_mut(&from) else { return };
                peer.unanswered_since = None;
                if between(stamp.asked_at, own, own).may_agree_with(self.verdict.bounds)
                    && self.confirmation.hear_agreement(stamp, &peer.info.machine)
                {
                    peer.missed_poll_at = None;
                }
            }
            TimeMessage::Finding { stamp, held, earliest, latest } if self.is_of_round(stamp) => {
                self.round.take_finding(between(
                    stamp.asked_at.saturating_add(held).min(mono),
                    earliest,
                    latest,
                ));
            }
            TimeMessage::Answer { .. } | TimeMessage::Finding { .. } => {}
            TimeMessage::Jump => self.start_over(own),
        }
    }

    fn is_of_round(&self, stamp: QuestionStamp) -> bool {
        self.stage != Stage::Due && stamp.round == self.round.number
    }

    fn hear(&mut self, from: NodeId, clock: Bounds) {
        let Some(peer) = self.peers.get_mut(&from).filter(|peer| peer.info.role.stores()) else { return };
        peer.unanswered_since = None;
        if peer.clock.replace(clock).is_some_and(|last| !last.may_agree_with(clock)) {
            self.start_over(clock.earliest);
        } else {
            let kept = self.round.clocks.entry(peer.info.machine.clone()).or_insert(clock);
            *kept = if clock.width() < kept.width() { clock } else { *kept };
        }
    }

    fn start_over(&mut self, heard: Origin) {
        (self.verdict, self.stage) = (self.verdict.outdated(Bounds::at(heard)), Stage::Due);
        self.peers.values_mut().for_each(|peer| peer.clock = None);
    }

    fn notice_jump(&mut self, reading: Reading) {
        if self.has_jumped(reading) {
            self.jumped_at = Some(reading.mono);
            self.start_over(reading.own);
            if self.me.role.stores() {
                self.outgoing.extend(self.peers.keys().map(|&node| (node, TimeMessage::Jump)));
            }
        }
        self.verdict.own = reading.own;
    }

    /// Renews the verdict, and returns what is to be sent.
    pub fn advance(&mut self, reading: Reading) -> Vec<(NodeId, TimeMessage)> {
        self.notice_jump(reading);
        let (now, age) = (reading.mono, reading.mono - self.round.began_at);
        if self.other_machines == 0 {
            (self.verdict, self.agreed, self.stage) = (unproven(reading.own), None, Stage::Due);
            self.confirmation.close_all();
            return std::mem::take(&mut self.outgoing);
        }
        if now > self.verdict.lapses_at {
            self.verdict = self.verdict.outdated(self.verdict.bounds);
        }
        if matches!(self.stage, Stage::Asked | Stage::AskedForHelp) {
            self.judge(reading);
        }
        let interval = match self.other_stores {
            _ if !self.next_requests.is_empty() => INTERVAL_FOR_OTHERS,
            count if count > FEW && !self.lacks_answers() => INTERVAL_AMONG_MANY,
            _ => INTERVAL,
        };
        match self.stage {
            Stage::Due if age >= INTERVAL_AFTER_A_JUMP || self.round.began_at == 0 => self.begin_round(now),
            Stage::Over if age >= interval || self.poll_is_stuck(now) => self.begin_round(now),
            // Its helpers may be waiting for it.
            Stage::Asked if !self.next_requests.is_empty() && !self.asks_all() => self.begin_round(now),
            Stage::Asked if age >= HELP_AFTER => {
                self.stage = Stage::AskedForHelp;
                self.ask(now, usize::MAX, FEW);
            }
            _ => {}
        }
        self.poll(reading);
        std::mem::take(&mut self.outgoing)
    }

    /// Asks the next `FEW` machines in the order of ids, which spreads the load.
    /// Those that have been silent come last, and before them those that were slow or disagreed, in turns.
    fn poll(&mut self, Reading { mono, own }: Reading) {
        if self.verdict.proven != Proven::Both {
            return self.confirmation.close_all();
        }
        let has_say = !self.local_stores.is_empty();
        let own_agrees = has_say && Bounds::at(own).may_agree_with(self.verdict.bounds);
        let machines = self.other_machines + usize::from(has_say);
        let Some(stamp) = self.confirmation.advance(mono, machines, own_agrees) else { return };
        let is_missed =
            |peer: &Peer| peer.info.role.stores() && !self.confirmation.has_agreed(&peer.info.machine);
        if self.polled.0 == stamp.round {
            for node in &self.polled.1 {
                if let Some(peer) = self.peers.get_mut(node).filter(|peer| is_missed(peer)) {
                    peer.missed_poll_at = Some(mono);
                }
            }
        }
        let me = self.me.id();
        let ring = self.peers.range(me..).chain(self.peers.range(..me));
        let mut stores = Vec::from_iter(ring.filter(|(_, peer)| is_missed(peer)));
        stores.sort_by_key(|(_, peer)| (peer.is_silent(mono), peer.missed_poll_at));
        let mut asked = BTreeSet::new();
        let stores = stores.into_iter().filter(|(_, peer)| asked.insert(&peer.info.machine)).take(FEW);
        self.polled = (stamp.round, stores.map(|(&node, _)| node).collect());
        for &node in &self.polled.1 {
            self.peers.entry(node).and_modify(|peer| _ = peer.unanswered_since.get_or_insert(mono));
            self.outgoing.push((node, TimeMessage::Question { stamp, wants_finding: false }));
        }
    }

    fn begin_round(&mut self, now: Millis) {
        let number = self.round.number.wrapping_add(1);
        (self.round, self.stage) = (Round { number, began_at: now, ..Round::default() }, Stage::Asked);
        self.requests.append(&mut self.next_requests);
        if self.asks_all() || self.poll_is_stuck(now) {
            self.ask(now, usize::MAX, 0);
        } else {
            self.ask(now, HELPERS, HELPERS);
        }
    }

    fn poll_is_stuck(&self, now: Millis) -> bool {
        self.confirmation.open_since().is_some_and(|since| now >= since + HELP_AFTER)
    }

    /// Helpers' findings do not tell how many clocks this node's own polls can reach.
    fn asks_all(&self) -> bool {
        self.other_stores <= FEW || !self.requests.is_empty() || self.confirmation.is_short_of_clocks()
    }

    /// Asks `count` stores, and the first `helpers` of them for a finding. Those that have been silent come last.
    fn ask(&mut self, now: Millis, count: usize, helpers: usize) {
        let stamp = QuestionStamp { round: self.round.number, asked_at: now };
        let mut stores = Vec::from_iter(self.peers.iter_mut().filter(|(_, peer)| peer.info.role.stores()));
        stores.sort_by_key(|(_, peer)| peer.is_silent(now));
        for (place, (&node, peer)) in stores.into_iter().take(count).enumerate() {
            peer.unanswered_since.get_or_insert(now);
            self.outgoing.push((node, TimeMessage::Question { stamp, wants_finding: place < helpers }));
        }
    }

    fn judge(&mut self, Reading { mono, own }: Reading) {
        let own_vote = (!self.local_stores.is_empty()).then_some(Bounds::at(own));
        let machines = self.other_machines + usize::from(own_vote.is_some());
        let is_late = mono >= self.round.began_at + SILENCE;
        // Half of the clocks are enough, but the other half is waited for, in case that it differs.
        let found = self.round.bounds(own_vote, if is_late { (machines - 1) / 2 } else { machines / 2 });
        let bounds = narrowest(found, self.round.finding)
            .or_else(|| is_late.then(|| self.bounds_without_the_gone(own_vote)).flatten());
        let is_over = is_late || bounds.is_some_and(is_tight);
        if is_over || self.verdict.proven != Proven::Both {
            self.conclude(own, bounds, is_late);
        }
        if is_over {
            let clocks = self.round.clocks.values().copied().chain(own_vote);
            let agreeing = clocks.filter(|clock| clock.may_agree_with(self.verdict.bounds)).count();
            self.confirmation.available =
                (self.other_stores <= FEW || self.stage == Stage::AskedForHelp).then_some(agreeing);
            self.confirmation.on_round_over(self.round.began_at);
            self.stage = Stage::Over;
            let requests = std::mem::take(&mut self.requests);
            let Some(Bounds { earliest, latest }) = found else { return };
            let [earliest, latest] = [earliest, latest].map(|origin| mono.saturating_add_signed(origin));
            self.outgoing.extend(requests.into_iter().map(|(node, Request { stamp, came_at })| {
                (node, TimeMessage::Finding { stamp, held: mono - came_at, earliest, latest })
            }));
        }
    }

    /// Silent machines that hold no copy have no say. If half of the rest were heard, one of those is right.
    fn bounds_without_the_gone(&self, own_vote: Option<Bounds>) -> Option<Bounds> {
        let holders = self.holders.all()?;
        let machines = holders.iter().filter_map(|node| self.peers.get(node)).map(|peer| &peer.info.machine);
        let silent = BTreeSet::from_iter(machines.filter(|&it| !self.round.clocks.contains_key(it)));
        let heard = Vec::from_iter(self.round.clocks.values().copied().chain(own_vote));
        (heard.len() >= silent.len()).then_some(heard)?.into_iter().reduce(Bounds::join)
    }

    fn conclude(&mut self, own: Origin, bounds: Option<Bounds>, is_late: bool) {
        let guess = self.agreed.unwrap_or(own);
        let Some(bounds) = bounds else {
            let heard = self.round.clocks.values().copied().fold(Bounds::at(own), Bounds::join);
            let outvotes_guess = is_late && !self.round.clocks.is_empty();
            let likeliest = if outvotes_guess { heard.nearest_to(guess) } else { guess };
            self.agreed = self.agreed.map(|_| likeliest);
            self.verdict = Verdict { likeliest, ..self.verdict.outdated(heard) };
            // Before the others could answer, one clock that stepped back would be all that is left.
            if is_late {
                self.verdict.bounds.latest = heard.latest;
            }
            return;
        };
        let likeliest = bounds.nearest_to(if is_tight(bounds) { own } else { guess });
        self.agreed = if is_tight(bounds) { Some(likeliest) } else { self.agreed };
        let lapses_at = self.round.began_at + LIFE_OF_BOUNDS;
        self.verdict = Verdict { own, likeliest, bounds, proven: Proven::Both, lapses_at };
    }
}
