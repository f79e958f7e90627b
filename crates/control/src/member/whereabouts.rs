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
const CUT_OFF_AFTER: Millis = 8_000;

#[derive(Debug, Default)]
pub(super) struct Whereabouts {
    /// The stores that have sought this seed, and when each last did.
    seen: BTreeMap<NodeId, (Millis, NodeInfo)>,
    /// Those that this node dials where a seed has seen them.
    detours: BTreeSet<NodeId>,
    call_at: Millis,
    heard_store_at: Millis,
}

impl Whereabouts {
    /// The stores that have sought this node, and that its map lacked or had elsewhere.
    pub fn callers(&self) -> impl Iterator<Item = &NodeInfo> {
        self.seen.values().map(|(_, info)| info)
    }
}

impl Member {
    pub(super) fn call_on_stores(&mut self, now: Millis) {
        if now < self.whereabouts.call_at || !self.misses_the_controller() {
            return;
        }
        self.whereabouts.call_at = now + BEAT;
        // Among many stores, a survey meets some with a new map anyway. Newcomers may be a crowd, and nobody seeks them.
        let is_newcomer = self.atlas.node(self.info.id()).is_none() && !self.holds_copies;
        let are_few = !is_newcomer && self.atlas.stores().nth(SMALL_CLUSTER).is_none();
        let others = self.atlas.stores().filter(|&store| store != self.info.id());
        for store in others.choose_multiple(&mut self.rng, if are_few { CALLS_PER_BEAT } else { 1 }) {
            if are_few && self.info.role.stores() {
                self.ask_whereabouts(store);
            }
            // Any store answers this, and its map may name a control group that has begun again elsewhere.
            if are_few || now >= self.whereabouts.heard_store_at + CUT_OFF_AFTER / 2 {
                self.send(store, ToMember::Fetch { since: self.atlas.version(), role: self.info.role });
            }
        }
    }

    /// Whether no store has answered it for seconds.
    pub fn is_cut_off(&self, now: Millis) -> bool {
        self.has_lost_the_controller() && now >= self.whereabouts.heard_store_at + CUT_OFF_AFTER
    }

    pub(super) fn note_sender(&mut self, now: Millis, node: NodeId) {
        if self.atlas.node(node).is_some_and(|info| info.role.stores()) {
            self.whereabouts.heard_store_at = now;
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
        // The detour may lead to a replaced process that woke for a moment, and no controller may come to end it.
        if self.whereabouts.detours.contains(&asker.id()) {
            self.actions.push(MemberAction::Meet(asker.clone()));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::Activity;
    use crate::salvage::tests::store;

    #[test]
    fn a_detour_to_a_replaced_process_ends_when_its_successor_calls() {
        let map = crate::genesis::lay_out(&["a", "b", "c"].map(store), None);
        let mut member = Member::new(store("a"), 0, map, true, 1);
        (0..100).for_each(|tick| member.tick(100 * tick, Activity::default));
        let mut dialled_after = |caller| {
            member.tell_whereabouts(10_000, caller);
            member.take_actions().into_iter().rev().find_map(|action| match action {
                MemberAction::Meet(info) => Some(info),
                _ => None,
            })
        };
        let replaced = NodeInfo { address: "former".into(), ..store("b") };
        assert_eq!(dialled_after(replaced.clone()), Some(replaced));
        assert_eq!(dialled_after(store("b")), Some(store("b")));
    }
}
