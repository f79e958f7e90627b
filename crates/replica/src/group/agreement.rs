//! No copy stores an entry until another machine's clock has agreed with the time in it.
//!
//! A leader cannot see that its clocks have missed a suspend, but a follower can. So an append says what time its
//! entries take it to be. A follower echoes what its own clock shows, and stores them unless that is later. The leader
//! stores them on the echo: if it did so at once, it could crash, be elected again, and commit them unchecked.
//!
//! A slow link looks like a slow clock to the follower, but not to the leader, which reads its clock after the echo was
//! sent. So the follower keeps the append, and the leader has the last word.

use std::collections::VecDeque;

use raft::StateRole;
use tidewell_model::time::Origin;
use tidewell_model::{Doubt, Millis, NodeId, UnixMs, mark};

use super::Group;
use super::lead::Follower;
use crate::LogWrite;
use crate::context::Context;
use crate::layout::Position;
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
    fn time(self) -> UnixMs {
        self.steady.saturating_add_signed(self.origin)
    }
}

/// What some rows assume about the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// It was no later than by this origin when they were written.
    pub latest: Origin,
    /// Every copy that keeps up must agree, and not just one.
    pub needs_all: bool,
}

impl Claim {
    pub fn and(self, other: Option<Self>) -> Self {
        let other = other.unwrap_or(self);
        Self { latest: self.latest.min(other.latest), needs_all: self.needs_all || other.needs_all }
    }

    fn time(self, clocks: Clocks) -> UnixMs {
        clocks.steady.saturating_add_signed(self.latest)
    }
}

fn agrees(clock: UnixMs, claimed: UnixMs) -> bool {
    clock <= claimed.saturating_add(Doubt::TOLERANCE)
}

/// What a leader has heard of a follower's clock, by the indexes of entries.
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
}

impl<T> Group<T> {
    /// For the entry that is proposed next.
    pub(super) fn await_agreement(&mut self, context: &Context<T>, claim: Claim) {
        if self.record.layout.quorum() > 1 {
            let index = self.log().last().index + 1;
            self.agreement.unagreed.push_back(Unagreed { index, claim, proposed_at: context.now });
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
        Some(Check { time: claim.time(context.clocks), awaits_word: claim.needs_all, wants_echo })
    }

    /// Returns whether this copy may store the entries now.
    pub(super) fn check(&self, context: &mut Context<T>, leader: NodeId, term: u64, append: &Append) -> bool {
        let Some(Check { time, awaits_word, wants_echo }) = append.check else { return true };
        let may_store = !awaits_word && agrees(context.clocks.time(), time);
        if wants_echo || !may_store {
            self.echo(context, leader, term, append, !may_store);
        }
        may_store
    }

    fn echo(&self, context: &mut Context<T>, leader: NodeId, term: u64, append: &Append, waits: bool) {
        let echo = Echo { term, index: append.last_index(), clock: context.clocks.time(), waits };
        context.peers.send(leader, self.id, &Message::Echo(echo));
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
                self.agreement.kept.back().into_iter().for_each(|it| self.echo(context, from, term, it, true))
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

    /// The follower read its clock when it had seen that entry, so after all up to there were written.
    pub(super) fn on_echo(&mut self, context: &mut Context<T>, from: NodeId, echo: Echo) {
        let is_own = echo.term == self.raft.term && echo.index <= self.log().last().index;
        let follower = self.leadership.as_mut().filter(|_| is_own).and_then(|it| it.follower_mut(from));
        let Some(Follower { echoes, .. }) = follower else { return };
        let mut seen = self.agreement.unagreed.iter().take_while(|it| it.index <= echo.index);
        echoes.disputed =
            seen.find(|it| !agrees(echo.clock, it.claim.time(context.clocks))).map(|it| it.index);
        echoes.agreed = echoes.agreed.max(echoes.disputed.map_or(echo.index, |index| index - 1));
        echoes.awaited = echoes.awaited.max(echo.waits.then_some(echo.index));
        if !self.store_agreed(context, 0) && echo.waits && echo.index <= self.agreed_index() {
            self.give_word(context);
        }
    }

    /// A follower has stored the entries up to `acknowledged`. Returns whether any more are agreed now.
    pub(super) fn store_agreed(&mut self, context: &mut Context<T>, acknowledged: u64) -> bool {
        let (stored, Some(leadership)) = (self.agreed_index(), &self.leadership) else { return false };
        let is_agreed = |&mut Unagreed { index, claim, .. }: &mut Unagreed| {
            let agrees = |it: &Follower| it.echoes.agreed >= index;
            let counts = |it: &&Follower| {
                self.record.layout.is_voter(it.node)
                    && !context.peers.is_silent(it.node)
                    && it.lag <= PATIENCE
                    || it.echoes.disputed.is_some_and(|disputed| (stored + 1..=index).contains(&disputed))
            };
            let mut followers = leadership.followers.iter();
            index <= acknowledged
                || (!claim.needs_all || followers.clone().filter(counts).all(agrees)) && followers.any(agrees)
        };
        while self.agreement.unagreed.pop_front_if(is_agreed).is_some() {}
        let count = (self.agreed_index() - stored) as usize;
        if count > 0 {
            let entries = self.log().cached_after(stored).take(count).cloned().collect();
            context.log.push(self.id, LogWrite::Append(entries));
            self.touch_log(context);
            self.give_word(context);
        }
        count > 0
    }

    fn give_word(&mut self, context: &mut Context<T>) {
        let (term, index) = (self.raft.term, self.agreed_index());
        for Follower { node, echoes, .. } in self.leadership.iter_mut().flat_map(|it| &mut it.followers) {
            if echoes.awaited.is_some() {
                echoes.awaited = echoes.awaited.filter(|&awaited| awaited > index);
                context.peers.send(*node, self.id, &Message::Agreed { term, index });
            }
        }
    }

    /// By then a follower whose own clock is wrong has found that out.
    pub(super) fn is_time_refuted(&self, context: &Context<T>) -> bool {
        self.agreement.unagreed.front().zip(self.leadership.as_ref()).is_some_and(|(first, leadership)| {
            context.now > first.proposed_at + context.config.election_ms
                && leadership.followers.iter().any(|it| it.echoes.disputed == Some(first.index))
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
