//! Who is up, as this controller has heard.
//!
//! Its own not hearing proves nothing, since it may be the one that is behind. So a node is down only on the word of a
//! witness that has pinged it in vain: its relay, or a node that the controller has asked to.

use std::collections::VecDeque;

use tidewell_model::cluster::Liveness;
use tidewell_model::{HashMap, Millis, NodeId, mark};

use crate::atlas::Atlas;
use crate::pace::report_interval;
use crate::protocol::{Activity, Stamp};

/// A report is out of date after this many intervals, and a witness is asked after half as many.
const SILENT_INTERVALS: u64 = 4;

#[derive(Debug)]
struct Heard {
    at: Millis,
    stamp: Stamp,
    /// The node, and then the relays that its report came through.
    path: Vec<NodeId>,
    activity: Activity,
    stopping_since: Option<Millis>,
}

#[derive(Debug, Default)]
struct Absence {
    is_witnessed: bool,
    check_at: Millis,
}

#[derive(Debug)]
pub(crate) struct Roll {
    opened_at: Millis,
    pub interval: Millis,
    heard: HashMap<NodeId, Heard>,
    absences: HashMap<NodeId, Absence>,
}

impl Roll {
    pub fn new(now: Millis, nodes: usize) -> Self {
        let (heard, absences) = Default::default();
        Self { opened_at: now, interval: report_interval(nodes), heard, absences }
    }

    /// Of the node's latest report.
    pub fn stamp(&self, node: NodeId) -> Option<Stamp> {
        self.heard.get(&node).map(|heard| heard.stamp)
    }

    /// Whether the node is up in another start, with a higher number.
    pub fn has_later_start(&self, now: Millis, node: NodeId, stamp: Stamp, activity: &Activity) -> bool {
        self.stamp(node).is_some_and(|last| last.boot != stamp.boot)
            && self.activity(now, node).is_some_and(|last| last.start_number > activity.start_number)
    }

    pub fn hear(&mut self, now: Millis, node: NodeId, stamp: Stamp, path: Vec<NodeId>, activity: Activity) {
        let earlier = self.heard.get(&node).and_then(|heard| heard.stopping_since);
        let stopping_since = activity.stopping.then(|| earlier.unwrap_or(now));
        self.heard.insert(node, Heard { at: now, stamp, path, activity, stopping_since });
        self.absences.remove(&node);
    }

    /// A witness has heard nothing from the node after `since`. Says whether that makes it down.
    pub fn hear_of_silence(&mut self, now: Millis, node: NodeId, since: Option<Stamp>) -> bool {
        if self.stamp(node).is_some_and(|last| !since.is_some_and(|since| since.covers(last))) {
            mark!("a node has reported since its witness last heard it");
            return false;
        }
        // A node that has come back, and whose own reports are lost on the way, is found by the next witness.
        let absence = Absence { is_witnessed: true, check_at: now + SILENT_INTERVALS * self.interval };
        self.absences.insert(node, absence).is_none_or(|earlier| !earlier.is_witnessed)
    }

    /// Pairs witnesses with nodes that are overdue. Each gets one at most, so a few are never asked about many.
    pub fn assign_witnesses(&mut self, now: Millis, atlas: &Atlas) -> Vec<(NodeId, NodeId)> {
        let patience = SILENT_INTERVALS / 2 * self.interval;
        let (mut witnesses, mut overdue) = (VecDeque::new(), Vec::new());
        for node in atlas.node_ids() {
            let (heard_at, absence) = (self.heard.get(&node).map(|heard| heard.at), self.absences.get(&node));
            if now < heard_at.unwrap_or(self.opened_at) + patience && absence.is_none() {
                witnesses.extend(heard_at.map(|_| node));
            } else if absence.is_none_or(|absence| now >= absence.check_at) {
                overdue.push(node);
            }
        }
        // Another each time, since one may be cut off from the node.
        witnesses.rotate_left((now / patience) as usize % witnesses.len().max(1));
        let pairs = Vec::from_iter(witnesses.into_iter().zip(overdue));
        pairs
            .iter()
            .for_each(|(_, node)| self.absences.entry(*node).or_default().check_at = now + 2 * patience);
        pairs
    }

    /// The way to a node, as in a [`crate::protocol::Letter`].
    pub fn path_to(&self, node: NodeId) -> Vec<NodeId> {
        self.heard.get(&node).map_or_else(|| vec![node], |heard| heard.path.clone())
    }

    /// How long the node has been handing its work over.
    pub fn stopping_for(&self, now: Millis, node: NodeId) -> Option<Millis> {
        Some(now - self.heard.get(&node)?.stopping_since?)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.heard.remove(&node);
        self.absences.remove(&node);
    }

    pub fn is_recent(&self, now: Millis, heard_at: Millis) -> bool {
        now <= heard_at + SILENT_INTERVALS * self.interval
    }

    /// Whether every node that is up has had time to find this controller.
    pub fn is_complete(&self, now: Millis) -> bool {
        !self.is_recent(now, self.opened_at)
    }

    /// `None` unless the node is up.
    pub fn activity(&self, now: Millis, node: NodeId) -> Option<&Activity> {
        let heard =
            self.heard.get(&node).filter(|heard| self.is_recent(now, heard.at) && !self.is_down(node));
        heard.map(|heard| &heard.activity)
    }

    pub fn is_up(&self, now: Millis, node: NodeId) -> bool {
        self.activity(now, node).is_some()
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.absences.get(&node).is_some_and(|absence| absence.is_witnessed)
    }

    pub fn liveness(&self, now: Millis, node: NodeId) -> Liveness {
        match self.is_up(now, node) {
            true => Liveness::Up,
            false if self.is_down(node) => Liveness::Down,
            false => Liveness::Unknown,
        }
    }
}
