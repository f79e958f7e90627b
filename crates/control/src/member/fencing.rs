//! Fencing: keeping the copies that the cluster has gone on without from ever serving again.
//!
//! The store that goes on makes the fence, and saves it first. Fences spread by handshakes alone, which come before
//! any data. So whoever has got a copy from the heir has heard of its fence before, and a named store that holds one
//! when it first hears has it from another history. It saves that and stops. Any other takes the fence in and goes on.
//!
//! Two kinds of node are not believed. An executor may have outlived a restore, so it only refuses links. A store that
//! is itself kept out may have made fences in the history that was given up. But of two heirs that have fenced each
//! other, one must stop, and the later fence is the operator's last word.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewell_model::cluster::ClusterId;
use tidewell_model::{Millis, NodeId, UnixMs};

use super::{Member, MemberAction};
use crate::atlas::GENESIS_VERSION;
use crate::badge::{Allegiance, Badge};
use crate::fence::{Fence, Ground, Origin};
use crate::protocol::ToMember;

const SEEK_EVERY: Millis = 250;
/// Its operator has had time to see to it.
const SEEK_RETIRED_EVERY: Millis = 2_000;

#[derive(Debug, Default)]
pub(super) struct Fencing {
    /// It had a map or a copy at its start.
    pub has_past: bool,
    /// The ground of this store's copies of shards, once its foreman has told.
    held: Option<Vec<Ground>>,
    /// The fences, by store and stamp, that their stores have since taken in.
    harmless: BTreeSet<(NodeId, u64)>,
    /// Likewise, those that this start has made for the control group.
    made_for_control: BTreeSet<(NodeId, u64)>,
    /// The stores that were kept out at their last handshake.
    kept_out: BTreeSet<NodeId>,
    /// For an executor, the stamps that each store has shown it. Only a store that has had a fence can have lost it
    /// to a restore. Any other may just have been cut off with the named ones.
    witnesses: BTreeMap<NodeId, BTreeSet<u64>>,
    /// A store has lacked one of this executor's fences since it last heard which of them stand.
    has_doubt: bool,
    seek_at: Millis,
    pub wall: UnixMs,
}

impl Member {
    /// What this node shows in a handshake.
    pub fn badge(&self) -> Badge {
        let settled = self.settled_cluster();
        let is_first = self.atlas.version() == GENESIS_VERSION && settled.is_none();
        let is_shown = |fence: &&Fence| !self.atlas.is_fenced || fence.store.id() != self.info.id();
        // Until a controller admits a store that has started empty, it has only what any newcomer is given.
        let own_map = (!self.atlas.is_newcomer || self.has_current_map()).then_some(Ground::Control);
        Badge {
            cluster: settled.or(self.atlas.cluster()),
            founders: self.atlas.nodes().take_while(|_| is_first).map(|(info, _)| info.id()).collect(),
            versions: crate::VERSIONS,
            cluster_version: self.atlas.cluster_version(),
            is_store: self.info.role.stores(),
            is_empty: !self.has_map() && !self.holds_copies,
            // A fenced store keeps its own fence for a salvage, and must not show it before.
            fences: self.atlas.fences.iter().filter(is_shown).cloned().collect(),
            held: self.fencing.held.iter().flatten().copied().chain(own_map).collect(),
        }
    }

    pub(super) fn settled_cluster(&self) -> Option<ClusterId> {
        let mapped = self.atlas.cluster().unwrap_or_default();
        (self.atlas.version() > GENESIS_VERSION).then_some(mapped).or(self.cluster_of_copies)
    }

    /// To be saved with the data, whenever the map is saved and before it.
    pub fn allegiance(&self) -> Allegiance {
        let (fences, is_fenced) = (self.atlas.fences.clone(), self.atlas.is_fenced);
        Allegiance { cluster: self.settled_cluster(), fences, is_fenced }
    }

    /// Takes back what was saved with the data, right after the start. It binds only a store that holds copies.
    pub fn recall(&mut self, Allegiance { cluster, fences, is_fenced }: Allegiance) {
        if !self.holds_copies {
            return;
        }
        if self.settled_cluster().zip(cluster).is_some_and(|(mapped, held)| !mapped.agrees_with(held)) {
            tracing::warn!("ignoring the saved map, which is of another cluster than the data");
            (self.atlas, self.saved_version, self.actions) = Default::default();
        }
        self.cluster_of_copies = cluster;
        self.atlas.is_fenced |= is_fenced;
        self.atlas.fences.extend(fences);
        self.shown_badge = self.badge();
    }

    /// For the fences that it makes, and the cluster's history.
    pub fn note_wall_time(&mut self, wall: UnixMs) {
        self.fencing.wall = wall;
    }

    /// Then it must not be started.
    pub fn is_fenced(&self) -> bool {
        self.atlas.is_fenced
    }

    /// A node has shown its badge, whether or not the link was then refused.
    pub fn shown(&mut self, peer: NodeId, theirs: &Badge) {
        let (me, ours) = (self.info.id(), self.badge());
        self.fencing.has_doubt |= theirs.is_store && !ours.fences.is_subset(&theirs.fences);
        if self.atlas.is_fenced || ours.is_fenced_by(me, peer, theirs) {
            self.stay_fenced(&theirs.fences);
        } else if ours.keeps_out(peer, theirs) {
            self.fencing.kept_out.insert(peer);
            // Or two stores that were named on different ground would keep each other out for good.
            let is_harmless =
                |it: &&Fence| theirs.is_store && it.store.id() == me && !it.covers_any(&ours.held);
            self.hear_of_fences(&theirs.fences.iter().filter(is_harmless).cloned().collect());
        } else if theirs.is_store {
            self.fencing.kept_out.remove(&peer);
            // It is back, so a later roll call must ask it, and not fence it.
            self.excused.remove(&peer);
            let own = theirs.fences.iter().filter(|fence| fence.store.id() == peer);
            self.fencing.harmless.extend(own.map(|fence| (peer, fence.stamp)));
            if !self.info.role.stores() && theirs.has_fences() {
                self.fencing
                    .witnesses
                    .entry(peer)
                    .or_default()
                    .extend(theirs.fences.iter().map(|it| it.stamp));
            }
            self.hear_of_fences(&theirs.fences);
        }
    }

    pub(super) fn hear_of_fences(&mut self, fences: &BTreeSet<Fence>) {
        if fences.iter().all(|fence| self.atlas.fences.contains(fence)) {
            return;
        }
        let (me, badge) = (self.info.id(), self.badge());
        if fences.iter().any(|fence| badge.is_stopped_by(me, fence)) {
            return self.stay_fenced(fences);
        }
        // Until then its links are refused, so it will hear again.
        let knows_its_copies = self.fencing.held.is_some() || !self.fencing.has_past;
        let known = self.atlas.fences.len();
        for fence in
            fences.iter().filter(|it| badge.is_within(it) && (knows_its_copies || it.store.id() != me))
        {
            if !self.atlas.fences.contains(fence) {
                tracing::info!(store = %fence.store.name, "a store that was named as lost is fenced");
                self.atlas.fences.insert(fence.clone());
            }
        }
        if self.atlas.fences.len() > known {
            self.actions.extend(self.has_map().then_some(MemberAction::Save));
            self.show_badge();
        }
    }

    /// It keeps all fences that name it, since a salvage lifts only those.
    fn stay_fenced(&mut self, fences: &BTreeSet<Fence>) {
        let (me, badge) = (self.info.id(), self.badge());
        let is_new = |fence: &&Fence| badge.is_kept_out_by(me, fence) && !self.atlas.fences.contains(fence);
        let new = Vec::from_iter(fences.iter().filter(is_new).cloned());
        self.atlas.fences.extend(new);
        self.atlas.is_fenced = true;
        self.actions.extend([MemberAction::Save, MemberAction::Fenced]);
    }

    pub(super) fn note_held(&mut self, held: Vec<Ground>) {
        if self.fencing.held.as_ref() != Some(&held) {
            self.fencing.held = Some(held);
            self.show_badge();
        }
    }

    /// Tells the driver if the badge has changed.
    pub(super) fn show_badge(&mut self) {
        let badge = self.badge();
        if badge != self.shown_badge {
            self.shown_badge = badge.clone();
            self.actions.push(MemberAction::Badge(badge));
        }
    }

    pub(super) fn make_fences(&mut self, stamp: u64, lost: &[(NodeId, Ground)]) {
        let me = self.info.id();
        if self.atlas.fences.iter().any(|it| it.stamp == stamp && it.origin.is_some_and(|it| it.heir == me)) {
            return;
        }
        let from_control = lost.iter().filter(|(_, ground)| *ground == Ground::Control);
        self.fencing.made_for_control.extend(from_control.map(|&(store, _)| (store, stamp)));
        self.hear_of_fences(&self.draw_fences(stamp, lost.iter().copied()));
    }

    /// For a census that lacks these stores. A second fence for one loss would come later, and might undo a salvage.
    pub(super) fn fences_for_census(&mut self, mut missing: BTreeSet<NodeId>) -> BTreeSet<Fence> {
        for (store, _) in self.fencing.made_for_control.difference(&self.fencing.harmless) {
            missing.remove(store);
        }
        let stamp = self.rng.random();
        self.draw_fences(stamp, missing.into_iter().map(|store| (store, Ground::Control)))
    }

    /// One for each store among the nodes.
    fn draw_fences(&self, stamp: u64, lost: impl Iterator<Item = (NodeId, Ground)>) -> BTreeSet<Fence> {
        let (cluster, mut grounds) = (self.atlas.cluster().unwrap_or_default(), BTreeMap::<_, Vec<_>>::new());
        lost.for_each(|(node, ground)| grounds.entry(node).or_default().push(ground));
        let origin = Some(Origin { at: self.fencing.wall, heir: self.info.id() });
        let draw = |(node, ground)| {
            let store = self.atlas.node(node).filter(|info| info.role.stores())?.clone();
            Some(Fence { cluster, store, stamp, ground, origin })
        };
        grounds.into_iter().filter_map(draw).collect()
    }

    pub(super) fn tend_fences(&mut self, now: Millis) {
        if now < self.fencing.seek_at {
            return;
        }
        if !self.info.role.stores() {
            self.doubt_fences(now);
        } else if self.is_small() || self.atlas.control().contains(&self.info.id()) {
            self.seek_the_fenced(now);
        }
    }

    /// Stalled stores could wake and serve each other without any handshake with those that know.
    fn seek_the_fenced(&mut self, now: Millis) {
        let is_open = |it: &&Fence| {
            it.store.id() != self.info.id() && !self.fencing.harmless.contains(&(it.store.id(), it.stamp))
        };
        let open = self.atlas.fences.iter().filter(is_open).map(|it| (it.store.id(), it.store.clone()));
        let mut pause = SEEK_RETIRED_EVERY;
        for (node, store) in BTreeMap::from_iter(open) {
            match self.atlas.node(node) {
                Some(_) => pause = SEEK_EVERY,
                None => self.actions.push(MemberAction::Meet(store)),
            }
            self.send(node, ToMember::Knock);
            self.fencing.seek_at = now + pause;
        }
    }

    /// A restore may have undone an executor's fence, so it asks the witnesses that it does not keep out.
    fn doubt_fences(&mut self, now: Millis) {
        if self.fencing.has_doubt && self.has_map() {
            self.fencing.seek_at = now + SEEK_EVERY;
            let Fencing { kept_out, witnesses, .. } = &self.fencing;
            let others = || self.atlas.stores().filter(|store| !kept_out.contains(store));
            if others().next().is_none() {
                self.drop_fences(|_| true);
            } else if let Some(store) = others().filter(|it| witnesses.contains_key(it)).choose(&mut self.rng)
            {
                self.send(store, ToMember::ShowFences);
            }
        }
    }

    /// Only a store that a controller has admitted has met all that a running cluster knows.
    pub(super) fn show_fences(&mut self, executor: NodeId) {
        if self.has_current_map() {
            self.send(executor, ToMember::Fences(self.atlas.fences.iter().map(|it| it.stamp).collect()));
        }
    }

    pub(super) fn keep_fences(&mut self, store: NodeId, standing: &BTreeSet<u64>) {
        let undone = self.fencing.witnesses.get(&store).map(|shown| shown - standing).unwrap_or_default();
        self.drop_fences(|fence| undone.contains(&fence.stamp));
    }

    fn drop_fences(&mut self, is_undone: impl Fn(&Fence) -> bool) {
        self.fencing.has_doubt = false;
        for fence in self.atlas.fences.extract_if(.., is_undone) {
            tracing::info!(store = %fence.store.name, "dropping a fence that the stores do not know");
        }
        self.show_badge();
    }
}

#[cfg(test)]
mod tests;
