//! What a copy does when it hears of a later start of some store. See `starts.rs`.

use std::collections::BTreeSet;

use tidewell_model::NodeId;

use super::Group;
use super::recover::Step;
use crate::context::Context;
use crate::starts::Latest;

impl<T> Group<T> {
    /// Of all that this copy knows to be members, or about to be.
    pub(super) fn latest_starts(&self, context: &Context<T>) -> Vec<(NodeId, Latest)> {
        let layouts = self.proposed_layouts().chain([self.record.layout.clone()]);
        let nodes = layouts.flat_map(|layout| layout.members).map(|(node, _)| node);
        context.starts.of(nodes.collect::<BTreeSet<_>>().into_iter())
    }

    /// The earlier start's answer may lack what the later has acknowledged.
    pub fn on_later_start(&mut self, context: &mut Context<T>, node: NodeId) {
        if let Some(recovery) = self.recovery().filter(|recovery| matches!(recovery.step, Step::Probing)) {
            recovery.answers.remove(&node);
        }
        if self.leadership.is_some() && self.record.layout.has(node) {
            self.wake(context);
            self.leadership.iter_mut().for_each(|leadership| leadership.brief_learners());
        }
    }

    /// Another start of this store has run since the disk was written, so only answers to the new number count.
    pub fn on_renumbered(&mut self, context: &mut Context<T>) {
        self.ticket = context.new_ticket;
        if self.is_dormant() {
            return;
        }
        // A rewrite cannot be called off. The end of its recovery looks at the number.
        if !self.is_rewriting() {
            self.start_recovery(context);
        }
        self.recovery().into_iter().for_each(|recovery| recovery.lagged_in = None);
        self.note_forgetfulness(context);
    }
}
