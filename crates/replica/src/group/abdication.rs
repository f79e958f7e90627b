//! Giving a group up over a link that is choked.
//!
//! A handover waits for round trips, and those take ever longer there. Nor would the followers time out, since old
//! heartbeats keep coming. So the leader steps down at once, and one message makes them treat it as a process that has ended.
//! If even that would take too long, they pay its old heartbeats no heed.

use tidewell_model::version::SEVENTH;
use tidewell_model::{NodeId, mark};

use super::Group;
use crate::context::Context;
use crate::wire::Message;

/// It has the longest log, and stands again only if the others have elected nobody in so many election timeouts.
const ELECTIONS_SAT_OUT: u64 = 6;

impl<T> Group<T> {
    /// Does nothing unless this copy leads, and the others can do without it.
    pub fn abdicate(&mut self, context: &mut Context<T>) {
        let (layout, term) = (&self.record.layout, self.raft.term);
        let Some(leadership) = &self.leadership else { return };
        let can_elect = |&node: &NodeId| {
            !context.peers.is_silent(node)
                && leadership.follower(node).is_some_and(|it| it.heard > it.excused_at && !it.damaged)
        };
        let others = Vec::from_iter(layout.voters().filter(can_elect));
        if others.len() < layout.quorum() {
            return;
        }
        if context.version < SEVENTH {
            return self.hand_over(context);
        }
        tracing::warn!(group = self.id, why = "its link is choked", "stepping down");
        others.into_iter().for_each(|node| self.send(context, node, Message::Abdication { term }));
        self.raft.become_follower(term, raft::INVALID_ID);
        self.collect(context);
        self.election.campaign_at = context.now + ELECTIONS_SAT_OUT * context.config.election_ms;
        self.mark_dirty(context);
    }

    /// A stale leader counts as silent, if the others answer each other promptly.
    pub(super) fn hear_leader_unless_stale(&mut self, context: &Context<T>, leader: NodeId) {
        let (layout, patience) = (&self.record.layout, context.config.election_ms / 2);
        let is_prompt =
            |&it: &NodeId| it == context.me() || context.peers.is_prompt(it, patience, context.now);
        // A busy node is late itself, and elections would add to its work.
        if !context.peers.is_stale(leader)
            || context.pace.delay >= context.config.heartbeat_ms
            || layout.voters().filter(is_prompt).count() < layout.quorum()
        {
            self.election.hear_leader(context.now);
        }
    }

    pub(super) fn on_abdication(&mut self, context: &mut Context<T>, from: NodeId, term: u64) {
        if term == self.raft.term && self.leader() == Some(from) {
            mark!("a leader has abdicated");
            self.wake(context);
            self.election.lose_leader(context);
        }
    }
}
