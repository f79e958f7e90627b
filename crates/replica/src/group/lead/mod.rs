//! Leading a group: proposing writes, and releasing what was held for them.

mod beats;
mod in_flight;

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{Progress, StateRole};
use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, NodeId, mark};

use self::in_flight::InFlight;
use super::agreement::{Claim, Echoes};
use super::headway::Headway;
use super::slow_disk::DiskWatch;
use super::spare::Deadline;
use super::{Election, Group, MAX_APPENDS_IN_FLIGHT};
use crate::command::Reshape;
use crate::context::Context;
use crate::holds::Holds;
use crate::layout::{Layout, Position, raft_id};
use crate::pace::Brake;
use crate::peers::Peers;
use crate::pending::Pending;
use crate::wire::{Beat, RaftMessage};
use crate::{Engine, Event, FULL_ENTRY_BYTES, Part, Reluctance, packed, raft_codec};

/// With this many entries of writes in flight, further writes gather in one.
const MAX_ENTRIES_IN_FLIGHT: usize = 4;

/// Back-pressure sets in above this many held items.
const MAX_HELD: usize = 1 << 16;

pub(super) struct Follower {
    pub node: NodeId,
    /// When it last answered, or became this leader's follower.
    pub heard: Millis,
    /// When it last said that it is catching up. That counts for no quorum.
    pub excused_at: Millis,
    /// The last round that it answered.
    pub round: u64,
    pub damaged: bool,
    /// An entry that was proposed after its damage became known.
    pub roll_call: Option<u64>,
    /// It has been told to replace its damaged rows.
    pub is_in_repair: bool,
    pub reluctance: Reluctance,
    /// Whether it held, at the last beat, all that was committed at the beat before. A spare one has a beat more.
    pub keeps_up: bool,
    /// Messages to it, or its answers, have been left to wait for company since it was last called in.
    pub was_spared: Cell<bool>,
    /// How much it held then, and how far it was behind, up to two election timeouts.
    pub matched: u64,
    pub lag: Millis,
    /// The last beat at which it kept up, or advanced within that distance. A far or busy one never gets nearer.
    pub kept_up_at: Millis,
    pub headway: Headway,
    /// When it became this leader's follower.
    since: Millis,
    /// A map of this generation or a later one names it, unless it has retired.
    pub mapped_from: u64,
    in_flight: InFlight,
}

pub(super) struct Handover {
    pub to: NodeId,
    /// Counts from when the successor is asked. Until then the leader could not serve again either, and one that is
    /// too busy to finish its last writes in time would never be rid of the group.
    pub until: Option<Millis>,
}

pub(crate) struct Leadership<T> {
    pub term: u64,
    /// The range that is served, if any.
    pub serving: Option<HashRange>,
    pub pending: Pending,
    /// Other threads write the group, and may yet hand in rows.
    pub is_delegated: bool,
    /// What they have handed in since the last entry.
    handed_in: Vec<Part>,
    /// What its entries hold, by their indexes, until they are applied. So it unpacks none of its own.
    unapplied: VecDeque<(u64, Vec<Part>)>,
    claim: Option<Claim>,
    /// A split that waits for their last rows.
    pub(super) split: Option<Reshape>,
    pub holds: Holds<T>,
    pub brake: Brake,
    pub(super) followers: Vec<Follower>,
    pub(super) echoes: BTreeMap<NodeId, Echoes>,
    pub(super) deadlines: VecDeque<Deadline>,
    pub(super) handover: Option<Handover>,
    /// The index of the last change of layout that was proposed.
    pub(super) reshape_index: u64,
    /// Counts broadcasts of heartbeats.
    round: u64,
    /// A learner that has answered this round knows the members' latest starts.
    pub(super) briefing_round: u64,
    /// It may have been deposed, unless a quorum has answered this round.
    doubted_round: u64,
    /// The first round of the present attempt to go quiet.
    quiet_round: Option<u64>,
    /// The commit index at the last beat, and at the one before.
    commits_at_beats: [u64; 2],
    /// Where the log ended at the last beat.
    end_at_last_beat: u64,
    /// The time, commit index and round of each beat in the last two election timeouts, oldest first.
    beats: VecDeque<(Millis, u64, u64)>,
    pub(super) disk: DiskWatch,
}

impl<T> Leadership<T> {
    pub(super) fn follower(&self, node: NodeId) -> Option<&Follower> {
        self.followers.iter().find(|follower| follower.node == node)
    }

    pub(super) fn follower_mut(&mut self, node: NodeId) -> Option<&mut Follower> {
        self.followers.iter_mut().find(|follower| follower.node == node)
    }

    fn set_followers(&mut self, layout: &Layout, context: &Context<T>) {
        self.brief_learners();
        self.followers.retain(|follower| layout.has(follower.node));
        for node in layout.nodes() {
            if node != context.me() && self.follower(node).is_none() {
                self.followers.push(Follower {
                    node,
                    heard: context.now,
                    excused_at: 0,
                    round: 0,
                    damaged: false,
                    roll_call: None,
                    is_in_repair: false,
                    reluctance: Reluctance::Willing,
                    keeps_up: false,
                    was_spared: Cell::new(false),
                    matched: 0,
                    lag: 0,
                    kept_up_at: 0,
                    headway: Headway::new(context.now),
                    since: context.now,
                    mapped_from: if layout.contenders().any(|it| it == node) { 0 } else { layout.generation },
                    in_flight: InFlight::default(),
                });
            }
        }
    }

    pub(super) fn take_parts_of(&mut self, index: u64) -> Option<Vec<Part>> {
        self.unapplied.pop_front_if(|(first, _)| *first == index).map(|(_, parts)| parts)
    }

    pub fn assume(&mut self, claim: Claim) {
        self.claim = Some(claim.and(self.claim));
    }

    pub(super) fn brief_learners(&mut self) {
        self.briefing_round = self.round + 1;
    }

    pub(super) fn doubt(&mut self) {
        self.doubted_round = self.round + 1;
        self.forget_quiet_round();
    }

    pub(super) fn is_in_doubt(&self, layout: &Layout) -> bool {
        self.confirmed(layout) < self.doubted_round
    }

    pub(super) fn wake(&mut self, peers: &Peers) {
        let quiet_round = self.quiet_round.take().unwrap_or(u64::MAX);
        for follower in self.followers.iter_mut().filter(|follower| follower.round >= quiet_round) {
            follower.heard = follower.heard.max(peers.last_heard(follower.node));
        }
    }

    pub fn is_congested(&self, engine: &impl Engine, max_pending_bytes: usize) -> bool {
        self.pending.bytes() >= max_pending_bytes
            || self.holds.len() >= MAX_HELD
            || self.brake.holds_back()
            || engine.is_behind()
    }

    /// Whether it serves, and nothing waits for a commit.
    pub(super) fn is_done(&self) -> bool {
        self.serving.is_some() && self.holds.len() == 0 && self.pending.bytes() == 0
    }

    /// A follower's consent to go quiet outlives neither the start that gave it, nor the next entry.
    pub(super) fn forget_quiet_round(&mut self) {
        self.quiet_round = None;
    }

    /// The last round of heartbeats that a quorum has answered.
    pub(super) fn confirmed(&self, layout: &Layout) -> u64 {
        self.reached_by_quorum(layout, |follower| follower.round)
    }

    /// The greatest value that a quorum of voters has reached. The leader has reached any.
    fn reached_by_quorum(&self, layout: &Layout, value: impl Fn(&Follower) -> u64) -> u64 {
        layout.reached_by_quorum(|voter| self.follower(voter).map_or(u64::MAX, &value))
    }
}

impl<T> Group<T> {
    pub fn serving(&mut self) -> Option<&mut Leadership<T>> {
        self.leadership.as_mut().filter(|leadership| leadership.serving.is_some())
    }

    /// Begins and ends leadership when raft-rs does.
    pub(super) fn track_role(&mut self, context: &mut Context<T>) {
        let (term, leads) = (self.raft.term, self.raft.state == StateRole::Leader);
        if self.leadership.as_ref().is_some_and(|leadership| !leads || leadership.term != term) {
            self.stop_serving(context);
            let items = self.leadership.take().into_iter().flat_map(|ended| ended.holds.into_items());
            context.events.extend(items.map(|item| Event::Dropped { group: self.id, item }));
            (self.election, self.quiet_until) = (Election::new(context), None);
            self.election.hear_leader(context.now);
        }
        if self.raft.state == StateRole::Candidate {
            self.election.note_candidacy(context, term);
        }
        if leads && self.leadership.is_none() {
            match self.election.lost_leader {
                Some(lost) => {
                    tracing::info!(group = self.id, term, ?lost, "elected in a lost leader's place")
                }
                None => tracing::debug!(group = self.id, term, "elected"),
            }
            mark!("a leader is elected");
            context.events.push(Event::Elected { group: self.id, range: self.record.layout.range });
            let leadership = self.leadership.insert(Leadership {
                term,
                serving: None,
                pending: Pending::default(),
                is_delegated: false,
                handed_in: Vec::new(),
                unapplied: VecDeque::new(),
                claim: None,
                split: None,
                holds: Holds::new(),
                brake: Brake::default(),
                followers: Vec::new(),
                echoes: BTreeMap::new(),
                deadlines: VecDeque::new(),
                handover: None,
                reshape_index: 0,
                round: 0,
                briefing_round: 0,
                doubted_round: 0,
                quiet_round: None,
                commits_at_beats: [self.raft.raft_log.committed; 2],
                end_at_last_beat: u64::MAX,
                beats: VecDeque::new(),
                disk: DiskWatch::new(context.now),
            });
            leadership.set_followers(&self.record.layout, context);
            self.quiet_until = None;
            self.sound_out_survivors(context);
        }
    }

    pub(super) fn stop_serving(&mut self, context: &mut Context<T>) {
        if let Some(leadership) = self.serving() {
            leadership.serving = None;
            context.events.push(Event::SteppedDown { group: self.id });
        }
    }

    pub fn propose_if_full(&mut self, context: &mut Context<T>) {
        if self
            .leadership
            .as_ref()
            .is_some_and(|leadership| leadership.pending.open_bytes() >= FULL_ENTRY_BYTES)
        {
            self.propose_writes(context, true);
        }
    }

    /// Gives the item back unless the group is delegated.
    pub fn hand_in(
        &mut self,
        context: &mut Context<T>,
        parts: Vec<Part>,
        claim: Option<Claim>,
        item: T,
    ) -> Result<(), T> {
        if !self.leadership.as_ref().is_some_and(|it| it.is_delegated) {
            return Err(item);
        }
        for part in parts {
            let gathered: usize = self.led().handed_in.iter().map(|part| part.rows.len()).sum();
            if !part.is_tied && gathered > 0 && gathered + part.rows.len() > FULL_ENTRY_BYTES {
                self.propose_writes(context, true);
            }
            let led = self.led();
            led.handed_in.push(part);
            claim.into_iter().for_each(|claim| led.assume(claim));
        }
        self.led().holds.push(item);
        self.mark_dirty(context);
        Ok(())
    }

    fn led(&mut self) -> &mut Leadership<T> {
        self.leadership.as_mut().expect("proposing ends no leadership")
    }

    pub fn end_delegation(&mut self, context: &mut Context<T>) {
        self.leadership.iter_mut().for_each(|leadership| leadership.is_delegated = false);
        self.mark_dirty(context);
    }

    /// Makes one entry of what was written since the last, and gates what was held.
    pub(super) fn propose_writes(&mut self, context: &mut Context<T>, must: bool) {
        let last = self.log().last().index;
        let Some(Leadership { pending, handed_in, unapplied, claim, holds, brake, round, .. }) =
            &mut self.leadership
        else {
            return;
        };
        if pending.open_bytes() > 0 && !must && pending.sealed_count() >= MAX_ENTRIES_IN_FLIGHT {
            return;
        }
        handed_in.extend(pending.seal(last + 1));
        if !handed_in.is_empty() {
            holds.gate(last, None);
            // An only voter's log must hold all of a write, which a bad block of its state could otherwise take away.
            let data = packed::entry_of(handed_in, self.record.layout.quorum() > 1);
            unapplied.push_back((last + 1, std::mem::take(handed_in)));
            // As the log that is kept for a copy is counted.
            brake.spend(packed::unpacked_bytes(&data));
            if let Some(claim) = claim.take() {
                self.await_agreement(context, claim);
            }
            self.propose(context, data);
        } else if holds.has_ungated() {
            let round = *round + 1;
            holds.gate(last, Some(round));
            self.wake(context);
            self.send_heartbeats(context, Beat::Confirm);
            self.set_deadline(context, round);
        }
    }

    pub(super) fn propose(&mut self, context: &mut Context<T>, data: Bytes) {
        self.wake(context);
        self.led().forget_quiet_round();
        let is_appended = self.raft.append_entry(&mut [eraftpb::Entry { data, ..Default::default() }]);
        assert!(is_appended, "raft-rs has no limit on uncommitted entries here");
        self.raft.bcast_append();
        self.collect(context);
        self.set_deadline(context, 0);
    }

    pub(super) fn advance_leadership(&mut self, context: &mut Context<T>) {
        let (group, applied, last) = (self.id, self.record.applied, self.log().last());
        let new_era = self.first_layout_of_era();
        let Some(leadership) = &mut self.leadership else { return };
        leadership.pending.drop_applied(applied.index);
        if leadership.holds.len() > 0 {
            let confirmed = leadership.confirmed(&self.record.layout);
            let released = leadership.holds.release(applied.index, confirmed);
            context.events.extend(released.map(|item| Event::Released { group, item }));
        }
        if leadership.serving.is_some() {
            self.propose_writes(context, false);
            self.settle_members(context);
        } else if leadership.is_delegated {
            // Its last rows are still to come.
        } else if let Some(Reshape { layout, child }) = leadership.split.take() {
            self.propose_layout(context, layout, child);
        } else if let Some(layout) = new_era.filter(|_| applied == last) {
            mark!("a group enters a new era");
            self.propose_layout(context, layout, None);
        } else if applied == last && leadership.holds.len() == 0 {
            match &mut leadership.handover {
                Some(Handover { to, until }) if self.raft.lead_transferee.is_none() => {
                    until.get_or_insert(context.now + context.config.election_ms);
                    let transfer = raft_codec::local(MessageType::MsgTransferLeader, raft_id(*to));
                    mark!("a leader asks its successor to take over");
                    self.step(context, transfer);
                }
                Some(_) => {}
                None if self.election.lost_leader.is_some() => {
                    self.led().handover =
                        self.survivor_in_turn(context).map(|to| Handover { to, until: None });
                    self.advance_leadership(context);
                }
                None => {
                    let range = *leadership.serving.insert(self.record.layout.range);
                    let is_first = last.index == Position::BIRTH.index + 1;
                    context.events.push(Event::Leading { group, range, term: leadership.term, is_first });
                    self.settle_members(context);
                }
            }
        }
    }

    /// Everyone should apply a change of layout at once, and a removed copy should hear of it.
    pub(super) fn lead_new_layout(&mut self, context: &mut Context<T>, old: &Layout) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.set_followers(&self.record.layout, context);
        self.send_heartbeats(context, Beat::Periodic);
        for removed in old.nodes().filter(|&node| !self.record.layout.has(node)) {
            self.send_answer(context, removed, None);
        }
    }

    /// Notes a reply of the current term. True if raft-rs should see it too.
    pub(super) fn hear_follower(&mut self, context: &Context<T>, from: NodeId, reply: &RaftMessage) -> bool {
        let (last, matched) = (self.log().last().index, self.matched(from));
        let Some(leadership) = &mut self.leadership else { return false };
        let (last_round, is_overdue) = (leadership.round, matched < leadership.end_at_last_beat);
        let Some(follower) = leadership.follower_mut(from) else { return false };
        follower.heard = context.now;
        match *reply {
            RaftMessage::HeartbeatReply { round, beat, damaged, reluctance } if round <= last_round => {
                if round > follower.round {
                    (follower.round, follower.damaged, follower.reluctance) = (round, damaged, reluctance);
                }
                // raft-rs would ask after every entry that is merely under way.
                beat != Beat::Confirm
                    && (is_overdue || !follower.keeps_up)
                    && !follower.in_flight.is_behind(round)
            }
            RaftMessage::Appended { index } | RaftMessage::Rejected { index, .. } => index <= last,
            _ => false,
        }
    }

    /// A recovering copy may have less than it once acknowledged.
    pub(super) fn forget_progress(&mut self, node: NodeId) {
        let next = self.log().last().index + 1;
        if let Some(follower) = self.leadership.as_mut().and_then(|leadership| leadership.follower_mut(node))
            && let Some(progress) = self.raft.mut_prs().get_mut(raft_id(node))
        {
            (follower.keeps_up, follower.kept_up_at) = (false, 0);
            follower.headway.on_new_attempt();
            *progress = Progress::new(next, MAX_APPENDS_IN_FLIGHT);
            // Or each of its probes would put another large entry on the link, ahead of the answer.
            progress.paused = follower.in_flight.is_narrow();
        }
    }

    pub(super) fn matched(&self, node: NodeId) -> u64 {
        self.raft.prs().get(raft_id(node)).map_or(0, |progress| progress.matched)
    }
}
