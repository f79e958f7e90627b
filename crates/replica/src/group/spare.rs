//! Followers that a commit does not need.
//!
//! A quorum needs only the followers that are furthest ahead. What is sent to the others waits a moment for
//! company, so several entries share one packet, one sync and one answer. To Raft that is a slow network. If
//! a needed disk stalls, a spare follower gets the same entries a moment later, passes it and takes its place.

use tidewell_model::{Millis, NodeId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::lead::Follower;
use super::{Group, MAX_APPENDS_IN_FLIGHT};
use crate::context::Context;
use crate::wire::{Message, RaftMessage};

/// A spare follower that is behind, as on a saturated machine, gets fewer and fuller packets.
const WRITES_PER_LAG: Millis = 3;

impl<T> Group<T> {
    /// Sends a leader's append or heartbeat.
    pub(super) fn send_to_follower(
        &self,
        context: &mut Context<T>,
        to: NodeId,
        term: u64,
        mut message: RaftMessage,
    ) {
        let mut is_spare = self.is_vote_synced(context) && self.is_spare(to);
        if let RaftMessage::Append(append) = &mut message {
            append.check = self.check_of(context, append, !is_spare);
            is_spare &= !append.check.is_some_and(|check| check.awaits_word);
        }
        let message = Message::Raft { term, message };
        if is_spare {
            let follower = self.leadership.as_ref().and_then(|it| it.follower(to)).filter(|it| !it.reluctant);
            let (least, most) = (context.config.spare_delay_ms(), context.config.heartbeat_ms);
            let due = context.now + follower.map_or(0, |it| it.lag / WRITES_PER_LAG).clamp(least, most);
            context.peers.send_by(due, to, self.id, &message);
        } else {
            self.send(context, to, message);
        }
    }

    fn is_spare(&self, node: NodeId) -> bool {
        let Some(leadership) = self.leadership.as_ref().filter(|it| it.serving.is_some()) else {
            return false;
        };
        // A leader's groups break ties alike, so that they share packets and syncs. Leaders break them
        // differently, so that no node is everybody's choice.
        let rank = |it: &Follower| {
            (self.matched(it.node), it.round, xxh3_64_with_seed(&it.node.0.to_le_bytes(), self.raft.id))
        };
        let Some(own @ (matched, ..)) = leadership.follower(node).map(rank) else { return false };
        let (layout, log) = (&self.record.layout, &self.raft.raft_log);
        let ahead = leadership.followers.iter().filter(|it| layout.is_voter(it.node) && rank(it) > own);
        let has_room = log.last_index() < matched + MAX_APPENDS_IN_FLIGHT as u64 / 2;
        has_room && ahead.count() + usize::from(log.persisted >= matched) >= layout.quorum()
    }
}
