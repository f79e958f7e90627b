//! No copy stores an entry until another machine's clock has agreed with the time in it.
//!
//! A leader cannot see that its clocks have missed a suspend, but a follower can. So an append says what time its
//! entries take it to be. A follower echoes what its own clock shows, and stores them unless that is later. The leader
//! stores them on the echo: if it did so at once, it could crash, be elected again, and commit them unchecked.
//!
//! A slow link looks like a slow clock to the follower, but not to the leader, which reads its clock after the echo was
//! sent. So the follower keeps the append, and the leader has the last word. An echo that has waited while the
//! leader stood still shows too early a time, so it asks for another.
//!
//! Where two copies' clocks prove too little, the leader also asks [`Referees`], and its followers wait for its word.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use raft::StateRole;
use tidewell_model::time::Origin;
use tidewell_model::{Doubt, Millis, NodeId, Text, UnixMs, mark};

use super::Group;
use super::lead::{Follower, Leadership};
use crate::LogWrite;
use crate::context::Context;
use crate::layout::Position;
use crate::peers::{AT_ONCE, IN_COMPANY};
use crate::wire::{Append, Check, Echo, Message, RaftMessage};

/// A follower that is further behind is not waited for.
const PATIENCE: Millis = 300;

/// This node's time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks {
    /// The monotonic clock that origins refer to.
    pub steady: Millis,
    /// That of the clock by which other nodes' entries are checked.
    pub origin: Origin,
}

impl Clocks {
    pub(crate) fn time(self) -> UnixMs {
        self.steady.saturating_add_signed(self.origin)
    }
}

/// The stores that can vouch for this node's time, with or without a copy.
#[derive(Clone, Debug, Default)]
pub struct Referees {
    /// Of every store on another machine.
    pub machines: Arc<BTreeMap<NodeId, Text>>,
    /// Those that are linked with this node, and have lately answered it.
    pub at_hand: Arc<[NodeId]>,
    /// How many machines must agree, if so many answer.
    pub needed: usize,
}

/// What some rows assume about the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// It was no later than by this origin when they were written.
    pub latest: Origin,
    /// One follower's clock is not enough.
    pub needs_referees: bool,
}

impl Claim {
    pub fn and(self, other: Option<Self>) -> Self {
        let other = other.unwrap_or(self);
        Self {
            latest: self.latest.min(other.latest),
            needs_referees: self.needs_referees || other.needs_referees,
        }
    }

    fn time(self, clocks: Clocks) -> UnixMs {
        clocks.steady.saturating_add_signed(self.latest)
    }
}

/// A claim may fall short of a clock that its leader has heard by [`Doubt::SLACK`], which this must exceed.
fn agrees(clock: UnixMs, claimed: UnixMs) -> bool {
    clock <= claimed.saturating_add(Doubt::TOLERANCE - Doubt::LEEWAY)
}

fn echo(clocks: Clocks, term: u64, append: &Append, waits: bool) -> Message {
    Message::Echo(Echo { term, index: append.last_index(), clock: clocks.time(), waits })
}

/// What a leader has heard of another store's clock, by the indexes of entries.
#[derive(Default)]
pub(super) struct Echoes {
    agreed: u64,
    disputed: Option<u64>,
    /// It keeps the entries up to here, and has not been told that it may store them all.
    awaited: Option<u64>,
}

struct Unagreed {
    index: u64,
    claim: Claim,
    proposed_at: Millis,
}

#[derive(Default)]
pub(super) struct Agreement {
    /// A leader's entries with a claim. From the first on, its log is only in memory.
    unagreed: VecDeque<Unagreed>,
    /// The appends that a follower keeps until their leader's word, and their term.
    kept: VecDeque<Append>,
    kept_term: u64,
    asked_all_at: Millis,
}

impl<T> Group<T> {
    /// For the entry that is proposed next.
    pub(super) fn await_agreement(&mut self, context: &mut Context<T>, mut claim: Claim) {
        if self.record.layout.quorum() > 1 {
            // While a copy moves within the leader's machine, one follower has the leader's own clock.
            let is_elsewhere = |node| node == context.me() || context.referees.machines.contains_key(&node);
            claim.needs_referees |= !self.record.layout.nodes().all(is_elsewhere);
            let index = self.log().last().index + 1;
            self.agreement.unagreed.push_back(Unagreed { index, claim, proposed_at: context.now });
            if claim.needs_referees {
                self.ask_enough_referees(context, index);
            }
        }
    }

    /// The followers echo the entry anyway. Of the others, those that answered last are asked first.
    fn ask_enough_referees(&self, context: &mut Context<T>, index: u64) {
        let Some(Leadership { echoes, followers, .. }) = &self.leadership else { return };
        let Referees { machines, at_hand, needed } = &context.referees;
        let mut asked = BTreeSet::from_iter(
            followers.iter().filter(|it| it.keeps_up).filter_map(|it| machines.get(&it.node)),
        );
        let mut referees = at_hand.to_vec();
        referees.sort_by_key(|node| Reverse(echoes.get(node).map(|it| it.agreed)));
        for node in referees {
            if asked.len() < *needed && machines.get(&node).is_some_and(|machine| asked.insert(machine)) {
                context.peers.send(node, self.id, &Message::AskClock { term: self.raft.term, index });
            }
        }
    }

    /// At a beat, once an entry has waited for one. The pauses double, since a saturated machine hears all answers late.
    pub(super) fn ask_all_referees(&mut self, context: &mut Context<T>) {
        let Some(Leadership { echoes, .. }) = &self.leadership else { return };
        let mut waiting = self.agreement.unagreed.iter().filter(|it| it.claim.needs_referees);
        let Some(first) = waiting.next() else { return };
        let waited = self.agreement.asked_all_at.saturating_sub(first.proposed_at);
        if context.now
            < first.proposed_at
                + (2 * waited).max(context.config.heartbeat_ms).min(waited + context.config.election_ms)
        {
            return;
        }
        self.agreement.asked_all_at = context.now;
        let index = waiting.next_back().unwrap_or(first).index;
        for node in
            context.referees.at_hand.iter().filter(|node| echoes.get(node).is_none_or(|it| it.agreed < index))
        {
            context.peers.send(*node, self.id, &Message::AskClock { term: self.raft.term, index });
        }
    }

    /// The last entry that may be stored.
    pub(super) fn agreed_index(&self) -> u64 {
        self.agreement.unagreed.front().map_or(self.log().last().index, |first| first.index - 1)
    }

    /// Where the stored log ends.
    pub(super) fn agreed_end(&self) -> Position {
        self.log().position(self.agreed_index()).expect("only applied entries leave memory")
    }

    /// What the receiver must check before it stores these entries, which speaks for all earlier ones too.
    pub(super) fn check_of(&self, context: &Context<T>, append: &Append, wants_echo: bool) -> Option<Check> {
        let unagreed = self.agreement.unagreed.iter().take_while(|it| it.index <= append.last_index());
        let claim = unagreed.fold(None, |all, it| Some(it.claim.and(all)))?;
        Some(Check { time: claim.time(context.clocks), awaits_word: claim.needs_referees, wants_echo })
    }

    /// Returns whether this copy may store the entries now.
    pub(super) fn check(&self, context: &mut Context<T>, leader: NodeId, term: u64, append: &Append) -> bool {
        let Some(Check { time, awaits_word, wants_echo }) = append.check else { return true };
        let may_store = !awaits_word && agrees(context.clocks.time(), time);
        if wants_echo || !may_store {
            context.peers.send(leader, self.id, &echo(context.clocks, term, append, !may_store));
        }
        may_store
    }

    /// Returns the message, unless it is an append that must wait.
    pub(super) fn screen(
        &mut self,
        context: &mut Context<T>,
        from: NodeId,
        term: u64,
        message: RaftMessage,
    ) -> Option<RaftMessage> {
        if term < self.raft.term || !message.is_from_leader() {
            return Some(message);
        }
        if term > self.raft.term && !self.agreement.unagreed.is_empty() {
            // They must be gone before the new leader's log is compared with this one.
            self.raft.become_follower(self.raft.term, raft::INVALID_ID);
            self.collect(context);
        }
        if std::mem::replace(&mut self.agreement.kept_term, term) != term {
            self.agreement.kept.clear();
        }
        match message {
            RaftMessage::Append(append) if !self.check(context, from, term, &append) => {
                mark!("a follower keeps an append until the time in it is agreed");
                let span = |it: &Append| (it.prev.index, it.last_index());
                if !self.agreement.kept.iter().any(|it| span(it) == span(&append)) {
                    self.agreement.kept.push_back(append);
                }
                return None;
            }
            RaftMessage::Append(ref append) => self.on_agreed(context, from, term, append.last_index()),
            // The echo or its answer may have been lost, or this node's clock may have been set.
            _ => {
                if let Some(append) = self.agreement.kept.back() {
                    // An echo that waits lets a longer suspend pass, unless referees judge the entry too.
                    let due =
                        if append.check.is_some_and(|it| it.awaits_word) { IN_COMPANY } else { AT_ONCE };
                    context.peers.send_by(due, from, self.id, &echo(context.clocks, term, append, true));
                }
            }
        }
        self.is_active().then_some(message)
    }

    pub(super) fn on_agreed(&mut self, context: &mut Context<T>, leader: NodeId, term: u64, index: u64) {
        if term != self.agreement.kept_term || self.agreement.kept.is_empty() {
            return;
        }
        let (agreed, kept): (VecDeque<_>, _) =
            std::mem::take(&mut self.agreement.kept).into_iter().partition(|it| it.last_index() <= index);
        self.agreement.kept = kept;
        for append in agreed {
            if self.is_active() {
                self.on_raft(context, leader, term, RaftMessage::Append(append));
            }
        }
    }

    /// The sender read its clock when it had heard of that entry, so after all up to there were written.
    pub(super) fn on_echo(&mut self, context: &mut Context<T>, from: NodeId, echo: Echo) {
        let is_own = echo.term == self.raft.term && echo.index <= self.log().last().index;
        let stored = self.agreed_index();
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_own) else { return };
        let echoes = leadership.echoes.entry(from).or_default();
        let may_have_waited =
            self.agreement.unagreed.front().is_some_and(|it| it.proposed_at <= context.woke_at);
        echoes.awaited = echoes.awaited.max(echo.waits.then_some(echo.index));
        if echo.waits && may_have_waited && echo.index > stored {
            mark!("a leader that has stood still asks for a clock again");
            return context.peers.send(
                from,
                self.id,
                &Message::AskClock { term: echo.term, index: echo.index },
            );
        }
        let mut seen = self.agreement.unagreed.iter().take_while(|it| it.index <= echo.index);
        echoes.disputed =
            seen.find(|it| !agrees(echo.clock, it.claim.time(context.clocks))).map(|it| it.index);
        echoes.agreed = echoes.agreed.max(echoes.disputed.map_or(echo.index, |index| index - 1));
        if !self.store_agreed(context, 0) && echo.waits && echo.index <= self.agreed_index() {
            self.give_word(context);
        }
    }

    /// A follower has stored the entries up to `acknowledged`. Returns whether any more are agreed now.
    pub(super) fn store_agreed(&mut self, context: &mut Context<T>, acknowledged: u64) -> bool {
        let stored = self.agreed_index();
        while self
            .agreement
            .unagreed
            .front()
            .is_some_and(|it| it.index <= acknowledged || self.is_agreed(context, it))
        {
            self.agreement.unagreed.pop_front();
        }
        let count = (self.agreed_index() - stored) as usize;
        if count > 0 {
            let entries = self.log().cached_after(stored).take(count).cloned().collect();
            context.log.push(self.id, LogWrite::Append(entries));
            self.touch_log(context);
            self.give_word(context);
        }
        count > 0
    }

    /// For the first entry that waits.
    fn is_agreed(&self, context: &Context<T>, &Unagreed { index, claim, proposed_at }: &Unagreed) -> bool {
        let Some(Leadership { echoes, followers, .. }) = &self.leadership else { return false };
        let agreeing = || echoes.iter().filter(|(_, it)| it.agreed >= index).map(|(node, _)| node);
        let has_any = agreeing().next().is_some();
        if !has_any || !claim.needs_referees {
            return has_any;
        }
        let Referees { machines, at_hand, needed } = &context.referees;
        if BTreeSet::from_iter(agreeing().filter_map(|node| machines.get(node))).len() >= *needed {
            return true;
        }
        let keeps_up = |it: &&Follower| {
            self.record.layout.is_voter(it.node) && !context.peers.is_silent(it.node) && it.lag <= PATIENCE
        };
        let mut expected = followers.iter().filter(keeps_up).map(|it| &it.node).chain(at_hand.iter());
        let is_overdue = context.now > proposed_at + 3 * context.config.election_ms;
        !self.is_disputed(index) && (is_overdue || expected.all(|node| agreeing().any(|it| it == node)))
    }

    fn is_disputed(&self, index: u64) -> bool {
        self.leadership.iter().flat_map(|it| it.echoes.values()).any(|it| it.disputed == Some(index))
    }

    fn give_word(&mut self, context: &mut Context<T>) {
        let (term, index) = (self.raft.term, self.agreed_index());
        let mut waiting = Vec::new();
        for (node, echoes) in self.leadership.iter_mut().flat_map(|it| &mut it.echoes) {
            if echoes.awaited.is_some() {
                echoes.awaited = echoes.awaited.filter(|&awaited| awaited > index);
                waiting.push(*node);
            }
        }
        for node in waiting {
            context.peers.send_by(
                self.due_at(context, node),
                node,
                self.id,
                &Message::Agreed { term, index },
            );
        }
    }

    /// By then a store whose own clock is wrong has found that out.
    pub(super) fn is_time_refuted(&self, context: &Context<T>) -> bool {
        self.agreement.unagreed.front().is_some_and(|first| {
            context.now > first.proposed_at + context.config.election_ms && self.is_disputed(first.index)
        })
    }

    /// To Raft that is a leader which crashed before it had written them.
    pub(super) fn drop_unagreed_unless_leading(&mut self) {
        if self.raft.state != StateRole::Leader
            && let Some(Unagreed { index, .. }) = self.agreement.unagreed.drain(..).next()
        {
            mark!("a former leader drops the entries that no clock has agreed with");
            self.raft.mut_store().drop_from(index);
            self.raft.raft_log.unstable.offset = index;
        }
    }
}
