//! Who is up, as this controller has heard, and through whom each node gets the map.

use tidewell_model::cluster::Role;
use tidewell_model::{HashMap, Millis, NodeId};

use crate::pace::{MIN_REPORT_INTERVAL, SMALL_CLUSTER, report_interval};
use crate::protocol::Activity;

/// A node or shard counts as down after this many intervals without a report.
const SILENT_INTERVALS: u64 = 4;
/// How many nodes fetch the map from one.
const FAN_OUT: usize = 8;

#[derive(Debug)]
struct Heard {
    at: Millis,
    place: usize,
    activity: Activity,
    stopping_since: Option<Millis>,
}

#[derive(Debug)]
pub(crate) struct Roll {
    opened_at: Millis,
    pub interval: Millis,
    heard: HashMap<NodeId, Heard>,
    /// In the order first heard, which makes a tree: the relay of a node is an earlier one.
    places: Vec<NodeId>,
}

impl Roll {
    pub fn new(now: Millis, nodes: usize) -> Self {
        Self {
            opened_at: now,
            interval: report_interval(nodes),
            heard: HashMap::default(),
            places: Vec::new(),
        }
    }

    pub fn hear(&mut self, now: Millis, node: NodeId, activity: Activity) {
        let place = self.heard.get(&node).map(|heard| heard.place).unwrap_or_else(|| {
            self.places.push(node);
            self.places.len() - 1
        });
        let earlier = self.heard.get(&node).and_then(|heard| heard.stopping_since);
        let stopping_since = activity.stopping.then(|| earlier.unwrap_or(now));
        self.heard.insert(node, Heard { at: now, place, activity, stopping_since });
    }

    /// How long the node has been handing its work over.
    pub fn stopping_for(&self, now: Millis, node: NodeId) -> Option<Millis> {
        Some(now - self.heard.get(&node)?.stopping_since?)
    }

    pub fn forget(&mut self, node: NodeId) {
        self.heard.remove(&node);
    }

    pub fn is_recent(&self, now: Millis, heard_at: Millis) -> bool {
        now <= heard_at + SILENT_INTERVALS * self.interval
    }

    /// Whether every node that is up has had time to find this controller.
    pub fn is_complete(&self, now: Millis) -> bool {
        !self.is_recent(now, self.opened_at)
    }

    /// `None` for a node that is down.
    pub fn activity(&self, now: Millis, node: NodeId) -> Option<&Activity> {
        self.heard.get(&node).filter(|heard| self.is_recent(now, heard.at)).map(|heard| &heard.activity)
    }

    pub fn is_up(&self, now: Millis, node: NodeId) -> bool {
        self.activity(now, node).is_some()
    }

    /// The nearest node above this one in the tree that is up. Without one, the controller serves it.
    pub fn relay_for(&self, now: Millis, node: NodeId) -> Option<NodeId> {
        let place = self.heard.get(&node).filter(|_| self.places.len() > SMALL_CLUSTER)?.place;
        let above = std::iter::successors(Some(place), |place| (place / FAN_OUT).checked_sub(1));
        above.skip(1).map(|place| self.places[place]).find(|&relay| self.is_up(now, relay))
    }

    /// The roots of the tree report often, because all others wait for what they learn. No plan waits for
    /// an executor's report.
    pub fn report_after(&self, node: NodeId, role: Role) -> Millis {
        match self.heard.get(&node) {
            Some(heard) if heard.place < FAN_OUT => MIN_REPORT_INTERVAL,
            _ if role == Role::Executor && self.places.len() > SMALL_CLUSTER => 2 * self.interval,
            _ => self.interval,
        }
    }
}
