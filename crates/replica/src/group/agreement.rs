//! No copy stores an entry until another machine's clock has agreed with the time in it.
//!
//! A leader cannot see that its clocks have missed a suspend, but a witness can. So an append says what time its
//! entries take it to be as it leaves. A follower echoes what its own clock shows, and stores them if that agrees. The
//! leader stores them on the echo: if it did so at once, it could crash, be elected again, and commit them unchecked.
//!
//! A late append looks like a slow clock, so a time may be further behind its witness's than ahead: see [`Margins`]. The
//! follower keeps an append that it cannot agree with. The leader then asks at each beat, and gives its word once an answer
//! agrees with the time at which its question left. Only an answer that no delay explains counts against it.
//!
//! Where two copies' clocks prove too little, the leader also asks [`Referees`], and its followers wait for its word.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use raft::StateRole;
use tidewell_model::time::{Bounds, Origin};
use tidewell_model::version::{SIXTH, Version};
use tidewell_model::{Doubt, Millis, NodeId, Text, UnixMs, mark};

use super::Group;
use super::lead::Leadership;
use crate::LogWrite;
use crate::context::Context;
use crate::layout::Position;
use crate::peers::IN_COMPANY;
use crate::wire::{Append, Check, Echo, Message, RaftMessage};

/// A store echoes any index. With this bit, the rest says when a repeated question left, by [`Clocks::steady`].
const REPEATED: u64 = 1 << 63;

/// How far the time in an entry may be from its witness's.
#[derive(Clone, Copy)]
struct Margins {
    /// A slow way out looks like a suspend that the leader has missed, so a stamp may be early by this much. No leader keeps
    /// its first quorum over twice that round trip. No entry is stored sooner before its time than the rest of
    /// [`Doubt::TOLERANCE`], since a timer is set by one reading and fired by another.
    most_behind: Millis,
    /// A follower checks one time for all waiting entries: so much after the earliest, give or take the slack. That leaves
    /// room for theirs to differ by [`Doubt::JITTER`].
    middle: Millis,
    slack: Millis,
}

impl Margins {
    fn of(version: Version) -> Self {
        let slack = (Doubt::TOLERANCE - Doubt::JITTER) / 2;
        match version >= SIXTH {
            true => Self { most_behind: 900, middle: 900 - slack, slack },
            // The last release's followers allow 600 ms beyond the time that they are sent, and its leaders may be 400 ahead.
            false => Self { most_behind: 600, middle: 0, slack: 400 },
        }
    }
}

/// For how many election timeouts a leader waits for a slower way out to clear, or for referees.
const LONG_PATIENCE: Millis = 5;

/// This node's time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clocks {
    /// The monotonic clock that origins refer to.
    pub steady: Millis,
    /// That of the clock by which other nodes' entries are checked.
    pub origin: Origin,
    /// Half of the machines' clocks have been read since, and back that time.
    pub unchecked_from: Millis,
    /// The latest that those readings allow.
    pub latest: Origin,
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
    /// How many machines must agree.
    pub needed: usize,
    /// Over half of the machines have been silent for a while.
    pub are_too_few: bool,
}

/// What some rows assume about the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// Of the clock which stamped them. It may have moved meanwhile.
    origins: Bounds,
    /// One follower's clock is not enough.
    needs_referees: bool,
}

impl Claim {
    pub fn new(origin: Origin, needs_referees: bool) -> Self {
        Self { origins: Bounds::at(origin), needs_referees }
    }

    pub fn and(self, other: Option<Self>) -> Self {
        let other = other.unwrap_or(self);
        Self {
            origins: self.origins.join(other.origins),
            needs_referees: self.needs_referees || other.needs_referees,
        }
    }

    pub fn earliest(self, steady: Millis) -> UnixMs {
        steady.saturating_add_signed(self.origins.earliest)
    }

    fn latest(self, steady: Millis) -> UnixMs {
        steady.saturating_add_signed(self.origins.latest)
    }

    /// Whether no delay explains a clock that was read between these two moments.
    fn is_refuted_by(self, clock: UnixMs, from: Millis, to: Millis, margins: Margins) -> bool {
        clock + Doubt::SLACK < self.latest(from)
            || clock > (self.earliest(from) + margins.most_behind).max(self.earliest(to) + Doubt::SLACK)
    }
}

fn echo(clocks: Clocks, term: u64, append: &Append, waits: bool) -> Message {
    Message::Echo(Echo { term, index: append.last_index(), clock: clocks.time(), waits })
}

/// What a leader has heard of another store's clock, by the indexes of entries.
#[derive(Default)]
pub(super) struct Echoes {
    agreed: u64,
    /// The first that it has contradicted. Only a prompt answer to a repeated question clears that.
    disputed: Option<u64>,
    /// Its last answer showed a way out that is too slow for a witness, and a way back that is not.
    would_lead_better: bool,
    /// It keeps the entries up to here, and has not been told that it may store them all.
    awaited: Option<u64>,
}

#[derive(Clone, Copy)]
struct Unagreed {
    index: u64,
    claim: Claim,
    /// By [`Clocks::steady`].
    proposed_at: Millis,
}

impl Unagreed {
    /// For a clock that was read after that moment. A time that is a little ahead is waited for.
    fn agrees_with(self, clock: UnixMs, asked_at: Millis, margins: Margins) -> bool {
        let Self { claim, proposed_at, .. } = self;
        clock <= claim.earliest(asked_at) + margins.most_behind
            && clock + (Doubt::TOLERANCE - margins.most_behind) >= claim.latest(proposed_at)
            && clock + Doubt::SLACK >= claim.latest(asked_at)
    }
}

#[derive(Default)]
pub(super) struct Agreement {
    /// A leader's entries with a claim. From the first on, its log is only in memory.
    unagreed: VecDeque<Unagreed>,
    /// The appends that a follower keeps until their leader's word, and their term.
    kept: VecDeque<Append>,
    kept_term: u64,
    asked_all_at: Millis,
    /// How long entries have lately waited for their witnesses.
    usual_wait: Millis,
}

impl<T> Group<T> {
    /// For the entry that is proposed next.
    pub(super) fn await_agreement(&mut self, context: &mut Context<T>, mut claim: Claim) {
        if self.record.layout.quorum() > 1 {
            // While a copy moves within the leader's machine, one follower has the leader's own clock.
            let is_elsewhere = |node| node == context.me() || context.referees.machines.contains_key(&node);
            claim.needs_referees |=
                !context.referees.are_too_few && !self.record.layout.nodes().all(is_elsewhere);
            let index = self.log().last().index + 1;
            self.agreement.unagreed.push_back(Unagreed { index, claim, proposed_at: context.clocks.steady });
            if claim.needs_referees {
                self.ask_enough_referees(context, index);
            }
        }
    }

    /// The followers echo the entry anyway. Of the others, those that answered last are asked first.
    fn ask_enough_referees(&self, context: &mut Context<T>, index: u64) {
        let Some(Leadership { echoes, followers, .. }) = &self.leadership else { return };
        let Referees { machines, at_hand, needed, .. } = &context.referees;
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

    /// At a beat. Says why this copy must stop leading, if its entries will get no witness.
    pub(super) fn seek_witnesses(&mut self, context: &mut Context<T>) -> Option<&'static str> {
        self.store_agreed(context, 0);
        let (Leadership { echoes, followers, .. }, now) = (self.leadership.as_ref()?, context.clocks.steady);
        let Unagreed { index, claim, proposed_at } = *self.agreement.unagreed.front()?;
        let (beat, patience) = (context.config.heartbeat_ms, context.config.election_ms);
        // A saturated machine hears all answers late, and each question would make it later. For referees the pauses also double.
        let is_refuted = echoes.values().any(|it| it.disputed == Some(index));
        let pause =
            if is_refuted { beat } else { (2 * self.agreement.usual_wait).min(2 * patience / 3).max(beat) };
        let mut asked =
            BTreeSet::from_iter(followers.iter().map(|it| it.node).filter(|_| now >= proposed_at + pause));
        let waited = self.agreement.asked_all_at.saturating_sub(proposed_at);
        if claim.needs_referees && now >= proposed_at + (2 * waited).max(pause).min(waited + patience) {
            self.agreement.asked_all_at = now;
            asked.extend(context.referees.at_hand.iter());
        }
        for node in asked {
            context.peers.send(
                node,
                self.id,
                &Message::AskClock { term: self.raft.term, index: REPEATED | now },
            );
        }
        if now <= proposed_at + patience {
            return None;
        }
        let is_overdue = now > proposed_at + LONG_PATIENCE * patience;
        if is_overdue
            && followers.iter().any(|it| echoes.get(&it.node).is_some_and(|it| it.would_lead_better))
        {
            return Some("its messages take too long to be witnessed");
        }
        // The referees at hand may all have agreed, and be too few. None is then left to dispute it, whatever the clocks do.
        let is_witnessed = echoes.values().any(|it| it.agreed >= index);
        if claim.needs_referees && (context.referees.are_too_few || is_overdue && is_witnessed) {
            return Some("too few machines tell their time");
        }
        let clocks = context.clocks;
        if claim.needs_referees
            && clocks.unchecked_from > proposed_at
            && claim.is_refuted_by(clocks.time(), now, now, Margins::of(context.version))
        {
            return Some("the cluster's time disagrees");
        }
        // By now a store whose own clock is wrong has found that out.
        is_refuted.then_some("another store's clock disagrees")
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
        // The middle of what the receiver's clock may show.
        let time = claim.earliest(context.clocks.steady) + Margins::of(context.version).middle;
        let awaits_word = claim.needs_referees || claim.origins.width() > Doubt::JITTER;
        Some(Check { time, awaits_word, wants_echo })
    }

    /// Returns whether this copy may store the entries now.
    pub(super) fn check(&self, context: &mut Context<T>, leader: NodeId, term: u64, append: &Append) -> bool {
        let Some(Check { time, awaits_word, wants_echo }) = append.check else { return true };
        let may_store =
            !awaits_word && context.clocks.time().abs_diff(time) <= Margins::of(context.version).slack;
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
            // The echo or the leader's word may have been lost.
            _ => {
                if let Some(append) = self.agreement.kept.back() {
                    context.peers.send_by(
                        IN_COMPANY,
                        from,
                        self.id,
                        &echo(context.clocks, term, append, true),
                    );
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

    /// The last waiting entry that was written before the echo was asked for, and the earliest that it can have been asked for.
    fn question_of(&self, echo: Echo) -> Option<(u64, Millis)> {
        let mut waiting = self.agreement.unagreed.iter().rev();
        match echo.index.checked_sub(REPEATED) {
            Some(asked_at) => Some((waiting.find(|it| it.proposed_at < asked_at)?.index, asked_at)),
            None => waiting.find(|it| it.index <= echo.index).map(|it| (it.index, it.proposed_at)),
        }
    }

    pub(super) fn on_echo(&mut self, context: &mut Context<T>, from: NodeId, echo: Echo) {
        let (question, now, stored) = (self.question_of(echo), context.clocks.steady, self.agreed_index());
        let is_own = echo.term == self.raft.term
            && echo.index.checked_sub(REPEATED).map_or(echo.index <= self.log().last().index, |at| at <= now);
        let Some(leadership) = self.leadership.as_mut().filter(|_| is_own) else { return };
        let echoes = leadership.echoes.entry(from).or_default();
        echoes.awaited = echoes.awaited.max(echo.waits.then_some(echo.index));
        if let Some((last, asked_at)) = question {
            // Or a time that is ahead would pass once it had come, on a follower's later echo of the same entry.
            let mut is_in_time = echo.index >= REPEATED || echoes.disputed.is_none_or(|it| it <= stored);
            let (first, margins) = (echoes.agreed + 1, Margins::of(context.version));
            for entry in self.agreement.unagreed.iter().filter(|it| (first..=last).contains(&it.index)) {
                is_in_time &= entry.agrees_with(echo.clock, asked_at, margins);
                let way_out = echo.clock.saturating_sub(entry.claim.earliest(asked_at));
                echoes.would_lead_better =
                    way_out > margins.most_behind && now - asked_at <= way_out + margins.most_behind;
                if is_in_time {
                    (echoes.agreed, echoes.disputed) =
                        (entry.index, echoes.disputed.filter(|&it| it > entry.index));
                } else if entry.claim.is_refuted_by(echo.clock, asked_at, now, margins) {
                    echoes.disputed = Some(entry.index);
                    break;
                }
            }
        }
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
            let Agreement { unagreed, usual_wait, .. } = &mut self.agreement;
            let waited = unagreed.pop_front().map_or(0, |it| context.clocks.steady - it.proposed_at);
            *usual_wait = (3 * *usual_wait + waited) / 4;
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
    fn is_agreed(&self, context: &Context<T>, entry: &Unagreed) -> bool {
        let Unagreed { index, claim, proposed_at } = *entry;
        let Some(Leadership { echoes, .. }) = &self.leadership else { return false };
        let mut witnesses =
            echoes.iter().filter(|(_, it)| it.agreed >= index).map(|(node, _)| node).peekable();
        let (Referees { machines, needed, .. }, clocks) = (&context.referees, context.clocks);
        let allows = |origin| {
            entry.agrees_with(
                clocks.steady.saturating_add_signed(origin),
                clocks.steady,
                Margins::of(context.version),
            )
        };
        // The node's own comparison stands in for referees that it does not reach.
        witnesses.peek().is_some()
            && (!claim.needs_referees
                || BTreeSet::from_iter(witnesses.filter_map(|node| machines.get(node))).len() >= *needed
                || clocks.unchecked_from > proposed_at
                    && allows(clocks.origin)
                    && allows(clocks.latest.max(clocks.origin)))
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
