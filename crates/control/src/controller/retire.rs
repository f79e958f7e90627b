//! Taking a node out of the cluster: it drains first, whether it is up or not.

use std::collections::BTreeSet;

use tidewell_model::cluster::{Answer, NodeInfo, Role};
use tidewell_model::cluster_history::RecordKind;
use tidewell_model::storage::Txn;
use tidewell_model::{ApiError, ErrorCode, Millis, Name, NodeId};

use super::Controller;
use crate::COPIES;
use crate::atlas::Entry;
use crate::member::FAREWELLS;

/// Stores take a draining executor's leases well within this, but do not tell it of those that were idle.
const LEASE_HANDOVER: Millis = 2_000;

impl Controller {
    pub(super) fn drain(&mut self, now: Millis, txn: &mut dyn Txn, name: &Name) -> Result<Answer, ApiError> {
        let node = NodeId::of(name);
        if self.atlas.is_retired(node) {
            return Ok(if self.is_retirement_saved(node) { Answer::Retired } else { Answer::Draining });
        }
        let unknown = || ApiError::new(ErrorCode::NotFound, format!("the cluster has no node {name}"));
        let info = self.atlas.node(node).ok_or_else(unknown)?.clone();
        if !self.atlas.is_draining(node) {
            self.check_spare(now, &info)?;
            self.store(txn, Entry::Node { info, draining: true });
        }
        Ok(Answer::Draining)
    }

    /// After a loss of power, the stores wait for every store that their saved maps still list.
    fn is_retirement_saved(&self, node: NodeId) -> bool {
        let version = self.atlas.version_of_node(node);
        let stores = Vec::from_iter(self.atlas.stores().filter(|&store| !self.roll.is_down(store)));
        // A store saves a map with a retirement before it reports that map's version.
        let has_saved = |store: &&NodeId| self.reported_versions.get(*store).copied() >= version;
        stores.iter().filter(has_saved).count() >= FAREWELLS.min(stores.len())
    }

    /// The stores that are down, and that copies wait for.
    pub(super) fn awaited(&self, now: Millis) -> BTreeSet<NodeId> {
        let activities = self.atlas.nodes().filter_map(|(info, _)| self.roll.activity(now, info.id()));
        activities.flat_map(|it| &it.awaited).copied().filter(|&store| !self.roll.is_up(now, store)).collect()
    }

    fn check_spare(&self, now: Millis, info: &NodeInfo) -> Result<(), ApiError> {
        if self.why_needed(info, |other| self.roll.is_up(now, other)).is_none() {
            return Ok(());
        }
        // A node whose report is only late may well be running.
        Err(match self.why_needed(info, |other| !self.roll.is_down(other)) {
            Some(reason) if self.roll.is_complete(now) => ApiError::new(ErrorCode::NodeNeeded, reason),
            _ => ApiError::new(ErrorCode::Unavailable, "the control group is still finding out who is up"),
        })
    }

    fn why_needed(&self, info: &NodeInfo, runs: impl Fn(NodeId) -> bool) -> Option<String> {
        let (name, node) = (&info.name, info.id());
        let stays = |other| other != node && !self.atlas.is_draining(other) && runs(other);
        let is_successor = |(other, _): (&NodeInfo, _)| other.role.executes() && stays(other.id());
        match info.role {
            Role::Store | Role::Both if self.store_machines(stays) < COPIES => Some(format!(
                "without {name}, fewer than {COPIES} machines would have a running store, \
                 and every shard needs {COPIES} copies: add a store first"
            )),
            Role::Executor | Role::Both if !self.atlas.nodes().any(is_successor) => {
                Some(format!("without {name}, no executor would be running: add one first"))
            }
            _ => None,
        }
    }

    pub(super) fn retire_drained(&mut self, now: Millis, txn: &mut dyn Txn) {
        let draining = self.atlas.nodes().filter(|(_, draining)| *draining).map(|(info, _)| info);
        let draining: Vec<_> = draining.collect();
        // An unreported half of a split may have a copy on any of them.
        if draining.is_empty() || self.atlas.seams() > 0 {
            return;
        }
        let members = self.atlas.routes().flat_map(|route| &route.replicas).chain(self.atlas.control());
        let members: tidewell_model::HashSet<_> = members.collect();
        let is_at_rest = self.planner.is_at_rest(now, &self.roll, self.atlas.routes().count() + 1);
        let is_empty = |info: &&NodeInfo| match (info.role, self.roll.activity(now, info.id())) {
            // An order from before the drain could still make a running store a voter.
            (Role::Store | Role::Both, activity) => {
                !members.contains(&info.id())
                    && (is_at_rest || activity.is_none() && self.roll.is_complete(now))
            }
            (Role::Executor, Some(activity)) => self
                .roll
                .stopping_for(now, info.id())
                .is_some_and(|time| activity.spaces == 0 || time >= LEASE_HANDOVER),
            (Role::Executor, None) => self.roll.is_complete(now),
        };
        for node in draining.into_iter().filter(is_empty).map(NodeInfo::id).collect::<Vec<_>>() {
            self.note(now, RecordKind::Retired, node);
            self.roll.forget(node);
            self.builds.forget(node);
            self.reported_versions.remove(&node);
            self.store(txn, Entry::Retired(node));
        }
    }
}
