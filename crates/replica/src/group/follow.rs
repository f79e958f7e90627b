//! Raft's messages as they arrive, and when to campaign.

use raft::StateRole;
use raft::eraftpb::MessageType;
use rand::Rng;
use tidewell_model::{Millis, NodeId, mark};

use super::Group;
use super::spare::favour;
use crate::context::Context;
use crate::layout::{Contents, Position, raft_id};
use crate::peers::IN_COMPANY;
use crate::raft_codec;
use crate::wire::{Append, Beat, Message, RaftMessage};

/// The timers of a copy that does not lead.
pub(super) struct Election {
    heard_leader: Millis,
    /// How much silence this copy puts up with. Random until it has had a leader, and then by its turn.
    patience: Millis,
    pub campaign_at: Millis,
    /// The elections that it has stood in since it last had a leader, and the last one's term.
    attempts: u64,
    attempt_term: u64,
    probe_at: Millis,
    /// The one whose silence has made it stand.
    pub lost_leader: Option<NodeId>,
}

impl Election {
    pub fn new<T>(context: &mut Context<T>) -> Self {
        let patience = context.jittered(context.config.election_ms);
        let campaign_at = context.now + patience;
        Self {
            heard_leader: 0,
            patience,
            campaign_at,
            attempts: 0,
            attempt_term: 0,
            probe_at: campaign_at,
            lost_leader: None,
        }
    }

    pub fn hear_leader(&mut self, at: Millis) {
        self.heard_leader = self.heard_leader.max(at);
        self.campaign_at = self.heard_leader + self.patience;
        (self.attempts, self.lost_leader) = (0, None);
    }

    pub fn lose_leader<T>(&mut self, context: &mut Context<T>) {
        self.heard_leader = 0;
        self.hurry(context.now + context.rng.random_range(0..=3 * context.config.heartbeat_ms));
    }

    pub fn has_lost_leader(&self) -> bool {
        self.heard_leader == 0
    }

    pub fn hurry(&mut self, at: Millis) {
        self.campaign_at = self.campaign_at.min(at);
    }

    /// A split vote is retried soon. Later attempts wait longer, in case the voters' disks are slow.
    pub fn note_candidacy<T>(&mut self, context: &mut Context<T>, term: u64) {
        if std::mem::replace(&mut self.attempt_term, term) != term {
            self.attempts = (self.attempts + 1).min(8);
            let least = context.config.election_ms * self.attempts / 6;
            self.campaign_at = context.now + context.rng.random_range(least..=4 * least);
        }
    }
}

impl<T> Group<T> {
    pub(super) fn on_raft(
        &mut self,
        context: &mut Context<T>,
        from: NodeId,
        term: u64,
        message: RaftMessage,
    ) {
        let is_current = term >= self.raft.term;
        let mut heartbeat = None;
        match &message {
            RaftMessage::Append(append) if is_current && self.is_forked_by_append(append) => {
                return self.give_up_lost_history(context);
            }
            RaftMessage::Append(append) if is_current && self.contradicts_commit(append) => return,
            RaftMessage::Append(_) if self.is_swamped(context) => return,
            RaftMessage::Append(append) if is_current && self.must_put_off(context, append) => {
                if self.has_waited_in_vain(context) {
                    self.start_catching_up(context, from, term);
                }
                return;
            }
            RaftMessage::Oldest(oldest) if is_current && !self.has_reached(*oldest) => {
                mark!("a follower is behind the leader's oldest entry");
                return self.start_catching_up(context, from, term);
            }
            RaftMessage::Oldest(oldest) if is_current => self.retention.held_by_members = oldest.index,
            RaftMessage::Heartbeat { commit, .. } if is_current && *commit > self.log().last().index => {
                mark!("a follower has less than it acknowledged");
                self.start_recovery(context);
                self.note_forgetfulness(context);
                return self.ask_too(context, from);
            }
            RaftMessage::Heartbeat { commit, round, beat, .. } => {
                heartbeat = Some((*round, *beat));
                // If a member lags, `Oldest` follows, unless that would end the quiet.
                let is_one_away = || {
                    self.record
                        .layout
                        .nodes()
                        .any(|node| context.peers.is_silent(node) && node != context.me())
                };
                if is_current && (*beat == Beat::Periodic || *beat == Beat::Quiet && !is_one_away()) {
                    self.retention.held_by_members = *commit;
                }
            }
            RaftMessage::TakeOver if context.draining || !self.may_campaign(context) => return,
            RaftMessage::AskVote { last, .. } => self.prepare_to_vote(context, from, *last),
            RaftMessage::Appended { .. }
            | RaftMessage::Rejected { .. }
            | RaftMessage::HeartbeatReply { .. }
                if term == self.raft.term && !self.hear_follower(context, from, &message) =>
            {
                return;
            }
            _ => {}
        }
        if let RaftMessage::Appended { index } = message
            && term == self.raft.term
        {
            self.store_agreed(context, index);
        }
        let is_from_leader = message.is_from_leader();
        let before = (self.raft.term, self.raft.vote);
        if is_from_leader {
            self.wake(context);
        }
        self.written.is_spare = matches!(message, RaftMessage::Append(Append { is_spare: true, .. }));
        self.step(context, raft_codec::to_raft(raft_id(from), term, message));
        self.written.is_spare = false;
        if before != (self.raft.term, self.raft.vote) && self.raft.state == StateRole::Follower {
            self.quiet_until = None;
            self.election.campaign_at = context.now + self.election.patience;
        }
        if is_from_leader && is_current && self.leader() == Some(from) {
            let election_ms = context.config.election_ms;
            self.election.patience = election_ms + self.turn_after(from, context.me()) * election_ms / 6;
            self.hear_leader_unless_stale(context, from);
            if let Some((round, beat)) = heartbeat {
                self.answer_heartbeat(context, from, round, beat);
            }
        }
    }

    /// Followers stand in turns, so the first loses no time and splits no vote. It is the one that was spare,
    /// whose last news is the oldest. If its log is too short, it hurries the next.
    fn turn_after(&self, leader: NodeId, me: NodeId) -> u64 {
        let is_earlier = |voter| favour(raft_id(leader), voter) < favour(raft_id(leader), me);
        self.record.layout.voters().filter(|&voter| voter != leader && is_earlier(voter)).count() as u64
    }

    /// Only the leader of another history sends this, and raft-rs would panic on it.
    pub(super) fn contradicts_commit(&self, append: &Append) -> bool {
        let committed = self.raft.raft_log.committed;
        append.prev.index >= committed
            && self.log().position(committed).is_none_or(|at| append.prev.term < at.term)
    }

    /// Bounds the entries that wait in memory for a stuck disk, or for the engine.
    pub(super) fn is_swamped(&self, context: &Context<T>) -> bool {
        let (cached, most) = (self.log().cache_bytes(), context.config.pending_bytes);
        (cached > 8 * most && !self.is_synced(context)) || (cached > most && context.strain.is_full)
    }

    fn has_reached(&self, committed: Position) -> bool {
        committed.index < self.raft.raft_log.committed || self.log().holds(committed)
    }

    fn answer_heartbeat(&mut self, context: &mut Context<T>, leader: NodeId, round: u64, beat: Beat) {
        let damaged = self.record.contents == Contents::Damaged;
        let reluctance = context.reluctance();
        let message = RaftMessage::HeartbeatReply { round, beat, damaged, reluctance };
        let reply = Message::Raft { term: self.raft.term, message };
        if !self.record.layout.is_voter(context.me()) {
            self.send_with_tickets(context, leader, reply);
        } else if beat == Beat::Confirm || damaged || !reluctance.is_willing() {
            self.send(context, leader, reply);
        } else {
            self.send_by(context, IN_COMPANY, leader, reply);
        }
        if beat != Beat::Confirm && self.is_vote_in_doubt() {
            self.ask_for_end_of_log(context, leader);
        }
        if beat == Beat::Quiet {
            self.quiet_until = Some(self.end_of_followers_quiet(context));
        }
        if !self.record.layout.is_voter(context.me()) {
            self.begin_repair(context, leader);
        }
    }

    /// A question that was lost is repeated only at the next heartbeat.
    pub(super) fn end_of_followers_quiet(&self, context: &Context<T>) -> Millis {
        context.now
            + if self.is_vote_in_doubt() { context.config.election_ms } else { 2 * context.config.quiet_ms }
    }

    pub(super) fn begin_repair(&mut self, context: &mut Context<T>, leader: NodeId) {
        if self.record.contents == Contents::Damaged && context.now >= self.repair_at {
            self.start_catching_up(context, leader, self.raft.term);
            self.is_spared = true;
        }
    }

    /// raft-rs ignores a request for votes while its own count of ticks says that the leader is alive.
    fn prepare_to_vote(&mut self, context: &mut Context<T>, candidate: NodeId, its_last: Position) {
        let leader = self.leader();
        if leader == Some(candidate) || self.leadership.is_some() {
            self.wake(context);
        }
        let heard = match leader {
            _ if self.leadership.is_some() => context.now,
            Some(leader) if leader == candidate => 0,
            Some(leader) if self.quiet_until.is_some() => context.peers.last_heard(leader),
            _ => self.election.heard_leader,
        };
        let is_alive = context.now - heard < context.config.election_ms * 3 / 4;
        self.raft.election_elapsed = if is_alive { 0 } else { self.raft.election_timeout() };
        // That candidate cannot have this vote, so waiting out this copy's own patience would only lose time.
        if !is_alive
            && self.raft.state == StateRole::Follower
            && self.leader().is_some()
            && its_last < self.log().last()
        {
            mark!("a candidate's short log hurries a better one");
            self.election.hurry(context.now);
        }
    }

    pub(super) fn misses_a_leader(&self, context: &Context<T>) -> bool {
        let is_waiting = self.is_active() && self.leadership.is_none() && self.quiet_until.is_none();
        is_waiting && context.now - self.election.heard_leader >= context.config.election_ms
    }

    /// A candidate must count votes among the newest members that it knows to be committed.
    fn may_campaign(&self, context: &Context<T>) -> bool {
        let log = &self.raft.raft_log;
        self.record.layout.is_voter(context.me())
            && log.persisted == log.last_index()
            && !self.is_behind_map(context)
            && self.log().layouts_after(self.record.applied.index).all(|(index, _)| index > log.committed)
    }

    pub(super) fn tick_election(&mut self, context: &mut Context<T>) {
        if context.now < self.election.campaign_at || !self.is_synced(context) {
            return;
        }
        // All of a node's groups try again at the same moments, and so in the same packets.
        let (period, soon) =
            (context.config.heartbeat_ms, context.now + context.jittered(context.config.heartbeat_ms));
        self.election.campaign_at = soon - (soon + context.config.seed % period) % period;
        self.doubt_vote();
        // A draining node stands only when nobody else has for a while: its log may be the best.
        let defers =
            context.draining && context.now - self.election.heard_leader < 4 * context.config.election_ms;
        if self.may_campaign(context) && !defers {
            self.election.lost_leader = self.leader().or(self.election.lost_leader);
            self.step(context, raft_codec::local(MessageType::MsgHup, self.raft.id));
        }
        if context.now >= self.election.probe_at {
            self.election.probe_at = context.now + context.config.election_ms;
            for node in self.record.layout.nodes().chain(self.rumoured_members(context)) {
                self.send_probe(context, node, None);
            }
        }
    }
}
