//! Waiting for a link that is busy.
//!
//! An entry is one message, on the link that carries all groups' heartbeats. One that takes longer than an election's
//! timeout would end every leadership on that link, and each successor would make the same entry again.

use tidewell_model::NodeId;

use super::Group;
use super::recover::Step;
use crate::context::Context;

impl<T> Group<T> {
    pub fn on_clogged(&mut self, context: &Context<T>, node: NodeId) {
        if self.leader() == Some(node) && !self.election.has_lost_leader() {
            self.hear_leader_unless_stale(context, node);
        }
        let followers = self.leadership.iter_mut().flat_map(|leadership| &mut leadership.followers);
        followers.filter(|follower| follower.node == node).for_each(|follower| follower.heard = context.now);
        self.bear_with_copy(context, node);
        let Some(recovery) = self.recovery() else { return };
        let source = match &recovery.step {
            Step::Installing(_, install) => install.source,
            Step::Fetching { goal, .. } => goal.source,
            _ => return,
        };
        // Each repeat of a request that is under way would put its answer on the link again.
        if source == node && recovery.resend_at > context.now {
            recovery.resend_at = context.now + context.config.election_ms / 2;
            recovery.stalls_at = context.now + context.config.stall_ms();
        }
    }
}
