//! The leader of the control group: it hears every node's reports and keeps the map.
//!
//! The map is replicated. Who is up is not, and a new leader learns it from the next reports.
//! The driver holds each answer until the writes before it have committed, so no node ever sees a
//! version of the map that could be taken back.

use std::collections::BTreeMap;

use tidewell_model::cluster::{CONTROL_GROUP, ClusterMap, ClusterStatus, NodeInfo, NodeStatus, Role};
use tidewell_model::storage::{ReadError, Scan, Table, Txn};
use tidewell_model::{Message, Millis, NodeId, ShardId};

use crate::atlas::{self, Atlas, Entry};
use crate::genesis::{COPIES, GENESIS_VERSION};
use crate::protocol::{Activity, ShardReport, ToController, ToMember};

const MIN_REPORT_INTERVAL: Millis = 500;
/// Large clusters report less often, to keep the controller's work bounded.
const REPORTS_PER_SECOND: u64 = 1_000;
/// A node or shard counts as down after this many intervals without a report.
const SILENT_INTERVALS: u64 = 4;

/// What a store that does not lead the control group answers to a message for the controller.
pub fn redirect(leader: Option<NodeId>) -> Message {
    ToMember::AskInstead(leader).into()
}

#[derive(Debug)]
struct Heard<T> {
    at: Millis,
    report: T,
}

#[derive(Debug)]
pub struct Controller {
    atlas: Atlas,
    nodes: BTreeMap<NodeId, Heard<Activity>>,
    shards: BTreeMap<ShardId, Heard<ShardReport>>,
}

impl Controller {
    /// Reads the map. The first leader of a cluster stores `genesis`, its own copy of the first map.
    pub fn open(txn: &mut dyn Txn, genesis: &ClusterMap) -> Result<Self, ReadError> {
        let mut rows = Vec::new();
        txn.scan(Scan { table: Table::Control, start: &[], end: None, reverse: false }, &mut |_, row| {
            rows.push(atlas::decode::<(u64, Entry)>(row));
            true
        })?;
        let mut controller =
            Self { atlas: Atlas::default(), nodes: BTreeMap::new(), shards: BTreeMap::new() };
        if rows.is_empty() {
            let nodes = genesis.nodes.values().cloned().map(Entry::Node);
            let shards = genesis.shards.values().cloned().map(Entry::Shard);
            for entry in nodes.chain(shards).chain([Entry::Control(genesis.control.clone())]) {
                controller.store(txn, GENESIS_VERSION + 1, entry);
            }
        }
        for row in rows {
            let (version, entry) = row.map_err(|error| ReadError(error.to_string()))?;
            controller.atlas.insert(version, entry);
        }
        Ok(controller)
    }

    /// Handles a message, and gives the answer to its sender.
    pub fn receive(&mut self, now: Millis, txn: &mut dyn Txn, bytes: &[u8]) -> Option<Message> {
        let answer = match postcard::from_bytes(bytes).ok()? {
            ToController::AskStatus { question } => ToMember::Status { question, status: self.status(now) },
            ToController::Report { info, map_version, activity } => match self.objection_to(&info) {
                Some(reason) => ToMember::Denied(reason),
                None => {
                    self.hear(now, txn, info, activity);
                    let news = (map_version < self.atlas.version()).then(|| self.atlas.since(map_version));
                    ToMember::Heard { news, report_after: self.report_interval() }
                }
            },
        };
        Some(answer.into())
    }

    fn objection_to(&self, info: &NodeInfo) -> Option<String> {
        let map = self.atlas.map();
        match map.nodes.get(&info.id()) {
            Some(known) if known.role != info.role => {
                Some(format!("the cluster knows {} in another role; give this node a new name", info.name))
            }
            // Its lone founder, if it lost its disk, could not tell that the cluster lives on.
            None if info.role == Role::Store && map.control.len() == 1 => Some(
                "this cluster has one copy of its data and takes no more stores; \
                 found a cluster with three stores on three machines as its seeds"
                    .into(),
            ),
            _ => None,
        }
    }

    fn hear(&mut self, now: Millis, txn: &mut dyn Txn, info: NodeInfo, mut activity: Activity) {
        let (node, version) = (info.id(), self.atlas.version() + 1);
        if self.atlas.map().nodes.get(&node) != Some(&info) {
            self.store(txn, version, Entry::Node(info));
        }
        for report in std::mem::take(&mut activity.led) {
            let route = &report.route;
            let age = |report: &ShardReport| (report.route.generation, report.route.term);
            if self.shards.get(&route.shard).is_some_and(|heard| age(&heard.report) > age(&report)) {
                continue;
            }
            // Changes of leader stay out of the map: redirects spread them to those who care.
            let map = self.atlas.map();
            if route.shard == CONTROL_GROUP {
                if map.control != route.replicas {
                    self.store(txn, version, Entry::Control(route.replicas.clone()));
                }
            } else if map.shards.get(&route.shard).is_none_or(|known| known.generation < route.generation) {
                self.store(txn, version, Entry::Shard(route.clone()));
            }
            self.shards.insert(route.shard, Heard { at: now, report });
        }
        self.nodes.insert(node, Heard { at: now, report: activity });
    }

    fn store(&mut self, txn: &mut dyn Txn, version: u64, entry: Entry) {
        txn.put(Table::Control, atlas::encode(&entry.key()).into(), atlas::encode(&(version, &entry)).into());
        self.atlas.insert(version, entry);
    }

    fn report_interval(&self) -> Millis {
        MIN_REPORT_INTERVAL.max(self.atlas.map().nodes.len() as u64 * 1_000 / REPORTS_PER_SECOND)
    }

    fn recent<'a, T>(&self, now: Millis, heard: Option<&'a Heard<T>>) -> Option<&'a T> {
        heard
            .filter(|heard| now <= heard.at + SILENT_INTERVALS * self.report_interval())
            .map(|heard| &heard.report)
    }

    fn status(&self, now: Millis) -> ClusterStatus {
        let map = self.atlas.map();
        let activity = |node: &NodeId| self.recent(now, self.nodes.get(node));
        let is_whole = |shard: &ShardId| {
            let report = self.recent(now, self.shards.get(shard));
            report.is_some_and(|report| report.caught_up.iter().filter_map(activity).count() >= COPIES)
        };
        let mut nodes: Vec<_> = (map.nodes.iter())
            .map(|(node, info)| NodeStatus {
                info: info.clone(),
                up: activity(node).is_some(),
                shards: activity(node).map_or(0, |activity| activity.copies),
                spaces: activity(node).map_or(0, |activity| activity.spaces),
            })
            .collect();
        nodes.sort_by(|a, b| a.info.name.cmp(&b.info.name));
        let under_replicated =
            map.shards.keys().chain(&[CONTROL_GROUP]).filter(|shard| !is_whole(shard)).count() as u64;
        ClusterStatus { nodes, shards: map.shards.len() as u64, under_replicated }
    }
}
