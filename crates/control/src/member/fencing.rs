//! Fencing: keeping the stores that were given up for lost from ever serving again.
//!
//! The fences are a grow-only set, which needs no control group. The node that runs the recovery sends them to all
//! others, an heir saves them before it takes over, and every handshake passes them on. A fenced store learns of
//! its fence from the first handshake with any node that knows it, saves that and stops. Stalled stores could
//! serve each other without such a handshake, so the recovered cluster keeps dialling them.

use rand::Rng;
use tidewell_model::cluster::ClusterId;
use tidewell_model::{Millis, Name, NodeId};

use super::{Member, MemberAction};
use crate::atlas::GENESIS_VERSION;
use crate::badge::{Allegiance, Badge, Fence};
use crate::protocol::{ToForeman, ToMember};

const SEEK_EVERY: Millis = 250;
/// Its operator has had time to see to it.
const SEEK_RETIRED_EVERY: Millis = 2_000;

impl Member {
    /// What this node shows in a handshake.
    pub fn badge(&self) -> Badge {
        let settled = self.settled_cluster();
        let is_first = self.atlas.version() == GENESIS_VERSION && settled.is_none();
        let is_shown = |fence: &&Fence| !self.atlas.is_fenced || fence.store.id() != self.info.id();
        Badge {
            cluster: settled.or(self.atlas.cluster()),
            founders: self.atlas.nodes().take_while(|_| is_first).map(|(info, _)| info.id()).collect(),
            is_empty: !self.has_map() && !self.holds_copies,
            // A fenced store keeps its own fence for a salvage, and must not show it before.
            fences: self.atlas.fences.iter().filter(is_shown).cloned().collect(),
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
        self.atlas.fences.retain(|known| !fences.contains(known));
        self.atlas.fences.splice(..0, fences);
        self.shown_badge = self.badge();
    }

    /// Then it must not be started.
    pub fn is_fenced(&self) -> bool {
        self.atlas.is_fenced
    }

    /// A node has shown its badge, whether or not the link was then refused.
    pub fn shown(&mut self, peer: NodeId, badge: &Badge) {
        self.hear_of_fences(&badge.fences);
        let own = badge.fences.iter().filter(|fence| fence.store.id() == peer);
        self.harmless.extend(own.map(|fence| (peer, fence.stamp)));
    }

    pub(super) fn hear_of_fences(&mut self, fences: &[Fence]) {
        let (me, badge) = (self.info.id(), self.badge());
        if fences.iter().any(|fence| badge.is_barred_by(me, fence)) {
            self.atlas.is_fenced = true;
            let is_new = |fence: &&Fence| badge.is_barred_by(me, fence) && !self.atlas.fences.contains(fence);
            let new = Vec::from_iter(fences.iter().filter(is_new).cloned());
            self.atlas.fences.extend(new);
            self.actions.extend([MemberAction::Save, MemberAction::Fenced]);
            return;
        }
        let known = self.atlas.fences.len();
        for fence in fences.iter().filter(|fence| badge.is_within(fence)) {
            if !self.atlas.fences.contains(fence) {
                tracing::info!(store = %fence.store.name, "a store that was named as lost is fenced");
                self.atlas.fences.push(fence.clone());
            }
        }
        if self.atlas.fences.len() > known {
            self.actions.extend(self.has_map().then_some(MemberAction::Save));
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

    /// Returns the names of the stores among them.
    pub(super) fn fence(&mut self, lost: impl Iterator<Item = NodeId>) -> Vec<Name> {
        let (cluster, stamp) = (self.atlas.cluster().unwrap_or_default(), self.rng.random());
        let stores = lost.filter_map(|node| self.atlas.node(node)).filter(|it| it.role.stores());
        let fences = Vec::from_iter(stores.map(|it| Fence { cluster, store: it.clone(), stamp }));
        self.hear_of_fences(&fences);
        for node in Vec::from_iter(self.atlas.nodes().map(|(info, _)| info.id())) {
            self.send(node, ToMember::Fences(self.atlas.fences.clone()));
        }
        fences.into_iter().map(|fence| fence.store.name).collect()
    }

    /// Those whose stores this node has not seen come back since it started.
    pub(super) fn open_fences(&self) -> impl Iterator<Item = &Fence> {
        self.atlas.fences.iter().filter(|fence| {
            let store = fence.store.id();
            store != self.info.id() && !self.harmless.contains(&(store, fence.stamp))
        })
    }

    /// The driver saves the fences before it sends the errand.
    pub(super) fn once_fenced(&mut self, fences: &[Fence], errand: ToForeman) {
        self.hear_of_fences(fences);
        self.send(self.info.id(), errand);
    }

    /// The message only causes the handshake. In a large cluster, few nodes do this.
    pub(super) fn seek_the_fenced(&mut self, now: Millis) {
        let me = self.info.id();
        if now < self.seek_at || !(self.is_small() || self.atlas.control().contains(&me)) {
            return;
        }
        let mut pause = SEEK_RETIRED_EVERY;
        for Fence { store, .. } in Vec::from_iter(self.open_fences().cloned()) {
            let node = store.id();
            match self.atlas.node(node) {
                Some(_) => pause = SEEK_EVERY,
                None => self.actions.push(MemberAction::Meet(store)),
            }
            self.send(node, ToMember::Fences(self.atlas.fences.clone()));
            self.seek_at = now + pause;
        }
    }
}
