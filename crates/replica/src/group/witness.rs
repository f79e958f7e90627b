//! The cluster's map as the witness of former members.
//!
//! Recovery finds a group's present members by asking its former ones. But a former member that has lost its
//! disk has no copy to recover, and would tell an old disk that nothing has happened. So every answer also
//! carries the generation in its sender's map, and recovery waits to be shown that generation.
//!
//! The map lags behind the groups, by any amount. Two rules keep it from ever lagging too far:
//!
//! 1. A learner is promoted only once the map names it.
//! 2. No member is removed, and no split forgotten, while the map lacks a group that has split off.
//!
//! Take any layout in which a node has voted. A current map is then either past that layout, or names the node
//! in that group or in one that it split off from. In the first case the node's answers stop a revival. In the
//! second it knows that it has a copy to recover, and is not ready until it has. No clock is involved.

use tidewell_model::{NodeId, ShardId};

use super::Group;
use super::lead::Follower;
use crate::context::Context;
use crate::layout::Rumour;

impl<T> Group<T> {
    pub fn on_rumour(&mut self, context: &mut Context<T>, generation: u64) {
        if generation > self.record.layout.generation {
            self.wake(context);
        }
    }

    /// The map's layouts have committed, so no true leader lacks one. But copies from snapshots may have recovered
    /// before their stores got the map, and be a second group beside the members that it names.
    pub(super) fn is_behind_map(&self, context: &Context<T>) -> bool {
        let is_later = |rumour: &Rumour| {
            rumour.generation > self.record.layout.generation
                && self.proposed_layouts().all(|layout| rumour.generation > layout.generation)
        };
        context.rumours.get(&self.id).is_some_and(is_later)
    }

    pub(super) fn rumoured_members(&self, context: &Context<T>) -> Vec<NodeId> {
        let rumour = context.rumour(self.id);
        if rumour.generation > self.record.layout.generation { rumour.members } else { Vec::new() }
    }

    pub(super) fn is_in_map(&self, context: &Context<T>, follower: &Follower) -> bool {
        context.rumours.get(&self.id).is_some_and(|rumour| {
            // A map leaves out the members that have retired.
            let is_named = follower.mapped_from == 0 || rumour.members.contains(&follower.node);
            is_named && rumour.generation >= follower.mapped_from
        })
    }

    /// Whether the map has the oldest `count` of the children that this group remembers.
    pub(super) fn are_children_in_map(&self, context: &Context<T>, count: usize) -> bool {
        self.record.splits.iter().take(count).all(|split| context.rumours.contains_key(&split.child))
    }

    /// Recovered, and with no split, applied or not, that could hide another copy of this node's.
    pub fn is_settled(&self, is_mapped: impl Fn(ShardId) -> bool) -> bool {
        self.is_active()
            && self.proposed_layouts().all(|layout| layout.range == self.record.layout.range)
            && self.record.splits.iter().all(|split| is_mapped(split.child))
    }
}
