//! A copy that has missed a split may have the last rows of the shard that split off.
//!
//! Its own group knows nothing of that shard any more, and the map names members that may be dead or empty. So before it
//! drops those rows it must hear, for each of their hashes, from a store that has a later copy. Any copy will do, with
//! or without a leader, so no group waits for this one in turn.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::storage::HashRange;
use tidewell_model::{Millis, NodeId};

use super::{Group, Phase};
use crate::context::Context;
use crate::wire::{LaterCopies, Message};

/// What one attempt at recovery has heard of the shards that begin within its copy's range.
#[derive(Default)]
pub(super) struct Search {
    /// Those that other stores' maps name, since this store's may be as old as the copy.
    referred: BTreeSet<NodeId>,
    /// Each store's copies, and when it told of them.
    found: BTreeMap<NodeId, (Millis, Vec<HashRange>)>,
}

impl Search {
    fn since(&self, time: Millis) -> impl Iterator<Item = (NodeId, &[HashRange])> {
        self.found.iter().filter(move |(_, (at, _))| *at >= time).map(|(&node, (_, held))| (node, &held[..]))
    }
}

impl<T> Group<T> {
    pub(super) fn seek_later_copies(&self, context: &mut Context<T>) {
        let Phase::Recovering(recovery) = &self.phase else { return };
        let (nonce, search, range) = (recovery.nonce, &recovery.search, self.record.layout.range);
        let layouts = recovery.answers.values().map(|answer| &answer.record.layout);
        let narrower =
            Vec::from_iter(layouts.filter(|it| it.generation > 0 && !range.is_covered_by([it.range])));
        if narrower.is_empty() || !self.record.has_state() {
            return;
        }
        let mut nodes = context.members_of_later_shards(range);
        nodes.extend(narrower.iter().flat_map(|layout| layout.nodes()));
        nodes.extend(recovery.answers.keys().chain(&search.referred));
        nodes.remove(&context.me());
        search.since(context.now - context.config.election_ms).for_each(|(node, _)| _ = nodes.remove(&node));
        nodes
            .into_iter()
            .for_each(|node| self.send(context, node, Message::SeekLaterCopies { nonce, range }));
    }

    pub(super) fn on_later_copies(&mut self, context: &Context<T>, from: NodeId, copies: LaterCopies) {
        if let Some(recovery) = self.recovery().filter(|recovery| recovery.nonce == copies.nonce) {
            recovery.search.referred.extend(copies.mapped);
            recovery.search.found.insert(from, (context.now, copies.held));
        }
    }

    /// Whether each of this copy's hashes outside of `kept` has lately had a later copy.
    pub(super) fn has_later_copies(&self, context: &Context<T>, kept: HashRange) -> bool {
        let Phase::Recovering(recovery) = &self.phase else { return false };
        let found = recovery.search.since(context.now - context.config.stall_ms());
        self.record.layout.range.is_covered_by(found.flat_map(|(_, held)| held).copied().chain([kept]))
    }
}
