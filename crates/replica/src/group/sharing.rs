//! Sharing a lost leader's groups among the survivors.
//!
//! All its groups have the same spare follower, whose logs are then too short to win. So one survivor wins them all, and
//! would have twice its load, a backlog and cold caches, while the other had none of that. It hands every second group on
//! instead, before it has served it. See `journal/sharing-a-failover.md`.

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::{NodeId, mark};

use super::Group;
use super::lead::Follower;
use crate::context::Context;
use crate::wire::Beat;

impl<T> Group<T> {
    /// Just after an election. The answers tell who is willing, and come ahead of those that commit the term's first entry.
    pub(super) fn sound_out_survivors(&mut self, context: &mut Context<T>) {
        if self.election.lost_leader.is_some() {
            self.send_heartbeats(context, Beat::Confirm);
        }
    }

    /// For a new leader that is about to serve: the voter that is to lead in its place.
    pub(super) fn survivor_in_turn(&mut self, context: &mut Context<T>) -> Option<NodeId> {
        let lost = self.election.lost_leader.take().filter(|_| self.id != CONTROL_GROUP)?;
        let is_fit = |it: &&Follower| {
            let is_willing = it.round > 0 && it.reluctance.is_willing() && !it.damaged;
            let is_level = self.matched(it.node) == self.log().last().index;
            it.node != lost && self.record.layout.is_voter(it.node) && is_willing && is_level
        };
        let other = self.leadership.as_ref()?.followers.iter().find(is_fit)?.node;
        if context.owed_a_group.insert(other) {
            return None;
        }
        mark!("a lost leader's group is handed to the other survivor");
        context.owed_a_group.take(&other)
    }
}
