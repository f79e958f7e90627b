//! After a restore, two voters may both need the rows of the third, and a snapshot's first chunk drops their own.
//!
//! The newer of the two goes second. Should the source be lost meanwhile, the group then still has its best other state.
//! If the older stalls, the newer goes ahead, and keeps its rows beside the snapshot's for as long as its disk has room for both.

use tidewell_model::NodeId;

use super::recover::Recovery;
use super::{Group, Phase};
use crate::context::Context;
use crate::wire::Answer;

impl<T> Group<T> {
    /// The voters besides this copy and the source of its snapshot, while it may be old.
    pub(super) fn bystanders<'a>(
        &self,
        recovery: &'a Recovery,
        source: NodeId,
    ) -> impl Iterator<Item = (NodeId, &'a Answer)> + use<'a, T> {
        let theirs =
            recovery.answers.get(&source).filter(|_| self.may_be_old() && recovery.takeover.is_none());
        let votes = move |node| node != source && theirs.is_some_and(|it| it.record.layout.is_voter(node));
        recovery.answers.iter().map(|(&node, answer)| (node, answer)).filter(move |it| votes(it.0))
    }

    /// Whether it has the newest state but for the source's.
    pub(super) fn is_runner_up(&self, context: &Context<T>, recovery: &Recovery, source: NodeId) -> bool {
        let own = (self.log().last(), context.me());
        let ranks = self
            .bystanders(recovery, source)
            .map(|(node, it)| it.record.has_state().then_some((it.last, node)));
        ranks.max().is_some_and(|best| best < Some(own)) && self.record.has_state()
    }

    /// It waits only while the other keeps asking for chunks, which one with a full disk does not.
    pub(super) fn lets_another_go_first(&mut self, context: &Context<T>, source: NodeId) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        let is_runner_up = self.is_runner_up(context, recovery, source);
        let patience = context.now + context.config.stall_ms();
        let is_fetching = self.retention.is_in_use(context.now);
        is_runner_up
            && self
                .recovery()
                .is_some_and(|it| context.now < *it.yields_until.get_or_insert(patience) || is_fetching)
    }
}
