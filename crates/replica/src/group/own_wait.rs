//! A recovering copy that waits for its own disk.
//!
//! It asks for nothing meanwhile, so it cannot blame its source. It keeps what it has fetched, and tells the others to keep
//! their view and their log. They pay for that, so it gives up once its disk has stood still, or had no room, for long.

use std::collections::BTreeSet;

use tidewell_model::{NodeId, mark};

use super::recover::{Recovery, Step};
use super::{Group, Phase};
use crate::context::Context;
use crate::wire::Message;

impl<T> Group<T> {
    /// Whether it is such a copy.
    pub(super) fn wait_for_own_disk(&mut self, context: &mut Context<T>) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        let (now, patience) = (context.now, context.config.quiet_ms);
        let is_worth_waiting = match recovery.step {
            _ if context.strain.is_stuck_for(patience, now) => false,
            Step::Importing(..) | Step::Rewriting(_) => true,
            _ if self.awaits_room(context) => now < recovery.asked_at + patience && self.has_begun_install(),
            _ => self.awaits_engine(context),
        };
        let keepers = recovery.keepers(context.me());
        let Some(recovery) = self.recovery().filter(|_| is_worth_waiting && !keepers.is_empty()) else {
            return false;
        };
        recovery.stalls_at = now + context.config.stall_ms();
        if now >= recovery.asked_at.max(recovery.kept_at) + context.config.election_ms / 2 {
            mark!("a copy that waits for its own disk has its source wait too");
            recovery.kept_at = now;
            let window = recovery.window;
            keepers.into_iter().for_each(|node| self.send(context, node, Message::KeepLog(window)));
        }
        true
    }
}

impl Recovery {
    /// The copies whose rows or entries it is going to need. The leader also judges its progress.
    pub(super) fn keepers(&self, me: NodeId) -> BTreeSet<NodeId> {
        let (rows, goal) = match &self.step {
            Step::Installing(goal, install) => (Some(install.source), Some(goal)),
            Step::Importing(goal, _) | Step::Fetching { goal, .. } => (None, Some(goal)),
            Step::Rewriting(rewrite) => (None, rewrite.goal()),
            Step::Probing | Step::Finishing => (None, None),
        };
        let nodes = goal.into_iter().flat_map(|goal| [Some(goal.source), rows, self.leader]);
        nodes.flatten().filter(|&node| node != me).collect()
    }
}
