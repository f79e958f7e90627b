//! Finding stores that have moved, while there is no controller to put their addresses in the map.
//!
//! The control group's own members may be among them. All of them reach the seeds, which pass the addresses on.
//! Stores also call on each other, since one that was down may be asked to recover a cluster whose stores it does not know.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IteratorRandom;
use tidewell_model::cluster::NodeInfo;
use tidewell_model::{Millis, NodeId};

use super::{Member, MemberAction};
use crate::pace::{BEAT, SMALL_CLUSTER};
use crate::protocol::ToMember;

/// A node of a large cluster may take this long to come to the same seed again.
const KEPT_FOR: Millis = 120_000;
const CALLS_PER_BEAT: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Whereabouts {
    /// The stores that have sought this seed, and when each last did.
    seen: BTreeMap<NodeId, (Millis, NodeInfo)>,
    /// Those that this node dials where a seed has seen them.
    detours: BTreeSet<NodeId>,
    call_at: Millis,
}

impl Whereabouts {
    /// The stores that have sought this node, and that its map lacked or had elsewhere.
    pub fn callers(&self) -> impl Iterator<Item = &NodeInfo> {
        self.seen.values().map(|(_, info)| info)
    }
}

impl Member {
    pub(super) fn call_on_stores(&mut self, now: Millis) {
        if now < self.whereabouts.call_at || !self.info.role.stores() || !self.misses_the_controller() {
            return;
        }
        self.whereabouts.call_at = now + BEAT;
        // Among many stores, a survey meets some with a new map anyway.
        if self.atlas.stores().nth(SMALL_CLUSTER).is_none() {
            let others = self.atlas.stores().filter(|&store| store != self.info.id());
            for store in others.choose_multiple(&mut self.rng, CALLS_PER_BEAT) {
                self.ask_whereabouts(store);
            }
        }
    }

    pub(super) fn ask_whereabouts(&mut self, seed: NodeId) {
        if self.has_map() {
            self.send(seed, ToMember::Seeking(self.info.clone()));
        }
    }

    pub(super) fn tell_whereabouts(&mut self, now: Millis, asker: NodeInfo) {
        if asker.role.stores() {
            self.survey_too(vec![asker.clone()]);
        }
        let (to, seen) = (asker.id(), &mut self.whereabouts.seen);
        seen.extend(asker.role.stores().then_some((to, (now, asker))));
        seen.retain(|&store, (at, info)| now < *at + KEPT_FOR && self.atlas.node(store) != Some(info));
        let moved = Vec::from_iter(seen.values().map(|(_, info)| info.clone()));
        if !moved.is_empty() {
            self.send(to, ToMember::Moved(moved.clone()));
            self.hear_of_moves(moved);
        }
    }

    pub(super) fn hear_of_moves(&mut self, stores: Vec<NodeInfo>) {
        if self.has_lost_the_controller() || self.is_retired() {
            self.whereabouts.detours.extend(stores.iter().map(NodeInfo::id));
            self.actions.extend(stores.into_iter().map(MemberAction::Meet));
        }
    }

    /// Once the controller keeps the map again, what a seed has seen may be out of date.
    pub(super) fn end_detours(&mut self) {
        let mapped =
            std::mem::take(&mut self.whereabouts.detours).into_iter().filter_map(|it| self.atlas.node(it));
        self.actions.extend(mapped.cloned().map(MemberAction::Meet));
    }
}
