//! Followers that a commit does not need.
//!
//! A quorum needs only the followers that are furthest ahead. What is sent to the others waits for company,
//! at most until the next heartbeat, so several entries share one packet, one sync and one answer. To Raft that is a slow
//! network. If the quorum is a moment late, a spare follower gets them at once, passes the needed one and takes its place.

use tidewell_model::{Millis, NodeId, mark};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lead::Follower;
use super::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::context::Context;
use crate::peers::{AT_ONCE, IN_COMPANY};
use crate::wire::{Beat, Message, RaftMessage};

/// A spare follower that is behind, as on a saturated machine, gets fewer and fuller packets.
const WRITES_PER_LAG: Millis = 3;

/// How far the quorum must be by some time, or the spare followers are called in.
pub(super) struct Deadline {
    at: Millis,
    index: u64,
    /// The round of heartbeats that something waits for, or 0.
    round: u64,
}

/// A leader's groups break ties alike, so that they share packets and syncs. Leaders break them
/// differently, so that no node is everybody's choice.
pub(super) fn favour(leader: u64, follower: NodeId) -> u64 {
    xxh3_64_with_seed(&follower.0.to_le_bytes(), leader)
}

impl<T> Group<T> {
    /// Follows a proposal, or a round of heartbeats that something waits for.
    pub(super) fn set_deadline(&mut self, context: &Context<T>, round: u64) {
        let (at, index) = (context.now + context.config.spare_delay_ms(), self.log().last().index);
        self.leadership.iter_mut().for_each(|it| it.deadlines.push_back(Deadline { at, index, round }));
    }

    /// With `is_late`, its host has found some commit late before the deadline.
    pub fn call_in_spares_if_late(&mut self, context: &mut Context<T>, is_late: bool) {
        let Some(leadership) = self.leadership.as_mut().filter(|it| !it.deadlines.is_empty()) else { return };
        let (committed, confirmed) =
            (self.raft.raft_log.committed, leadership.confirmed(&self.record.layout));
        leadership.deadlines.retain(|it| committed < it.index || confirmed < it.round);
        if leadership.deadlines.front().is_some_and(|it| is_late || it.at <= context.now) {
            mark!("a quorum is late, and the spare followers are called in");
            leadership
                .deadlines
                .iter_mut()
                .for_each(|it| it.at = context.now + context.config.spare_delay_ms());
            // A spare that is a heartbeat behind is late itself, or this machine is. A further packet would add to that.
            let spares = leadership
                .followers
                .iter()
                .filter(|it| it.lag <= context.config.heartbeat_ms && it.was_spared.take());
            spares.for_each(|it| context.peers.send(it.node, self.id, &Message::CallIn));
        }
    }

    /// Sends a leader's append or heartbeat.
    pub(super) fn send_to_follower(
        &self,
        context: &mut Context<T>,
        to: NodeId,
        term: u64,
        mut message: RaftMessage,
    ) {
        let is_periodic = matches!(message, RaftMessage::Heartbeat { beat, .. } if beat != Beat::Confirm);
        let mut due = if is_periodic { AT_ONCE } else { self.due_at(context, to) };
        if let RaftMessage::Append(append) = &mut message {
            (append.check, append.is_spare) =
                (self.check_of(context, append, due == AT_ONCE && context.wants_echoes), due == IN_COMPANY);
            if append.check.is_some_and(|check| check.awaits_word) {
                due = AT_ONCE;
            }
        }
        self.send_by(context, due, to, Message::Raft { term, message });
    }

    /// When a message that is now sent to the follower must leave.
    pub(super) fn due_at(&self, context: &Context<T>, to: NodeId) -> Millis {
        let follower =
            self.leadership.as_ref().and_then(|it| it.follower(to)).filter(|it| it.reluctance.is_willing());
        if !self.is_spare(to) {
            AT_ONCE
        } else if let Some(follower) = follower.filter(|it| it.keeps_up) {
            follower.was_spared.set(true);
            IN_COMPANY
        } else {
            let (least, most) = (context.config.spare_delay_ms(), context.config.heartbeat_ms);
            context.now + follower.map_or(0, |it| it.lag / WRITES_PER_LAG).clamp(least, most)
        }
    }

    fn is_spare(&self, node: NodeId) -> bool {
        let Some(leadership) = self.leadership.as_ref().filter(|it| it.serving.is_some()) else {
            return false;
        };
        let rank = |it: &Follower| (self.matched(it.node), it.round, favour(self.raft.id, it.node));
        let Some(own @ (matched, ..)) = leadership.follower(node).map(rank) else { return false };
        let (layout, log) = (&self.record.layout, &self.raft.raft_log);
        let ahead = leadership
            .followers
            .iter()
            .filter(|it| layout.is_voter(it.node) && it.reluctance.is_willing() && rank(it) > own);
        let has_room = log.last_index() < matched + MAX_APPENDS_IN_FLIGHT as u64 / 2;
        has_room && ahead.count() + usize::from(log.persisted >= matched) >= layout.quorum()
    }
}
