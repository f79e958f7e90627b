//! The record of what the cluster did and why. It is stored beside the map, but no node caches it.

use std::collections::BTreeMap;

use tidewell_model::cluster::Answer;
use tidewell_model::cluster_history::{KEPT_RECORDS, MOST_RECORDS_ASKED, Page, Reason, Record, RecordKind};
use tidewell_model::routing::Route;
use tidewell_model::storage::{ReadError, Table, Txn};
use tidewell_model::version::SIXTH;
use tidewell_model::{ApiError, BootId, ErrorCode, HashMap, Millis, Name, NodeId, ShardId, UnixMs};

use super::Controller;
use crate::atlas;
use crate::planner::{Decision, without};
use crate::protocol::{Activity, Appetite, Order};

/// The row with the newest seq. The map's rows lie before it, and the records after it.
pub(super) const LAST: &[u8] = &[2];
/// A store's trouble is recorded again only after it has been well for this long.
const SAME_STALL: Millis = 60_000;

/// How many orders of each kind have been given for each reason.
pub type OrderCounts = BTreeMap<(RecordKind, Reason), u64>;

#[derive(Debug, Default)]
pub(super) struct History {
    /// What the wall clock of the controller's own node has shown, and when.
    clock: Option<(UnixMs, Millis)>,
    /// With when each happened.
    unstored: Vec<(Millis, Record)>,
    starts: HashMap<NodeId, BootId>,
    /// This is a cluster's first controller, whose map has had the founders from the start.
    pub is_founding: bool,
    stalled_at: BTreeMap<(NodeId, Reason), Millis>,
    pub orders: Vec<(RecordKind, Reason)>,
}

fn key(seq: u64) -> Vec<u8> {
    [LAST, &seq.to_be_bytes()].concat()
}

fn read<T: serde::de::DeserializeOwned>(txn: &dyn Txn, key: &[u8]) -> Result<Option<T>, ReadError> {
    let row = txn.get(Table::Control, key)?;
    row.map(|row| atlas::decode(&row).map_err(|error| ReadError(error.to_string()))).transpose()
}

impl History {
    pub fn set_clock(&mut self, now: Millis, wall: UnixMs) {
        self.clock = Some((wall, now));
    }
}

/// The records that follow `after`, or else the newest.
pub(super) fn answer(txn: &dyn Txn, after: Option<u64>, limit: u64) -> Result<Answer, ApiError> {
    let page = || {
        let (last, limit) = (read::<u64>(txn, LAST)?.unwrap_or(0), limit.min(MOST_RECORDS_ASKED));
        let after =
            after.unwrap_or(last.saturating_sub(limit)).clamp(last.saturating_sub(KEPT_RECORDS), last);
        let records =
            (after + 1..=last.min(after + limit)).filter_map(|seq| read(txn, &key(seq)).transpose());
        Ok(Page { records: records.collect::<Result<_, _>>()?, last })
    };
    let unreadable =
        |error: ReadError| ApiError::new(ErrorCode::Unavailable, format!("the history: {error}"));
    page().map(Answer::History).map_err(unreadable)
}

impl Controller {
    fn names_of(&self, nodes: &[NodeId]) -> Vec<Name> {
        nodes.iter().filter_map(|&node| Some(self.atlas.node(node)?.name.clone())).collect()
    }

    fn record(&self, kind: RecordKind, reason: Option<Reason>, node: Option<NodeId>) -> Record {
        let node = self.names_of(node.as_slice()).pop();
        Record { seq: 0, at: 0, kind, reason, shard: None, node, from: Vec::new(), to: Vec::new() }
    }

    pub(super) fn note(&mut self, now: Millis, kind: RecordKind, node: NodeId) {
        self.history.unstored.push((now, self.record(kind, None, Some(node))));
    }

    pub(super) fn note_order(&mut self, now: Millis, Decision { route, order, reason }: &Decision) {
        let (kind, from, to) = match order {
            Order::Lead(to) => (RecordKind::Handover, Vec::from_iter(route.leader), vec![*to]),
            Order::Place { members, .. } => {
                (RecordKind::Move, without(&route.replicas, members), without(members, &route.replicas))
            }
            Order::Split(_) => (RecordKind::Split, Vec::new(), Vec::new()),
        };
        let (from, to) = (self.names_of(&from), self.names_of(&to));
        tracing::info!(group = route.shard, ?reason, ?from, ?to, ?order, "ordering");
        self.history.orders.push((kind, *reason));
        let record =
            Record { shard: Some(route.shard), from, to, ..self.record(kind, Some(*reason), route.leader) };
        self.history.unstored.push((now, record));
    }

    /// The group has a leader that no order has named.
    pub(super) fn note_leader(&mut self, now: Millis, shard: ShardId, old: NodeId, new: &Route) {
        let stops = self.roll.stopping_for(now, old).is_some();
        let reason = if stops { Reason::Stop } else { Reason::Election };
        let (from, to) = (self.names_of(&[old]), self.names_of(new.leader.as_slice()));
        let record = Record {
            shard: Some(shard),
            from,
            to,
            ..self.record(RecordKind::Leader, Some(reason), new.leader)
        };
        self.history.unstored.push((now, record));
    }

    /// `first` is given with the first reports of a start: its id, and whether the node has just joined.
    pub(super) fn note_report(
        &mut self,
        now: Millis,
        node: NodeId,
        first: Option<(BootId, bool)>,
        activity: &Activity,
    ) {
        let is_founder = self.history.is_founding && !self.history.starts.contains_key(&node);
        match first {
            Some((boot, is_new)) if self.history.starts.insert(node, boot) != Some(boot) => {
                self.note(
                    now,
                    if is_new || is_founder { RecordKind::Joined } else { RecordKind::Restarted },
                    node,
                );
            }
            _ if self.roll.is_down(node) => self.note(now, RecordKind::Back, node),
            _ => {}
        }
        let troubles = [
            (Reason::Waiting, activity.appetite() == Appetite::Overloaded),
            (Reason::Disk, activity.remarks.stalls),
        ];
        for (reason, _) in troubles.into_iter().filter(|(_, has_it)| *has_it) {
            if self.history.stalled_at.insert((node, reason), now).is_none_or(|at| now >= at + SAME_STALL) {
                self.history.unstored.push((now, self.record(RecordKind::Stalled, Some(reason), Some(node))));
            }
        }
    }

    /// The release before would take these rows for a damaged map.
    pub(super) fn store_history(&mut self, txn: &mut dyn Txn) {
        if self.atlas.cluster_version() < SIXTH {
            return self.history.unstored.clear();
        }
        let Some((wall, read_at)) = self.history.clock.filter(|_| !self.history.unstored.is_empty()) else {
            return;
        };
        let records = std::mem::take(&mut self.history.unstored);
        let Ok(last) =
            read(txn, LAST).inspect_err(|error| tracing::error!("cannot add to the history: {error}"))
        else {
            return;
        };
        let mut seq: u64 = last.unwrap_or(0);
        for (at, record) in records {
            seq += 1;
            let record = Record { seq, at: (wall + at).saturating_sub(read_at), ..record };
            txn.put(Table::Control, &key(seq), &atlas::encode(&record));
            if seq > KEPT_RECORDS {
                txn.delete(Table::Control, &key(seq - KEPT_RECORDS));
            }
        }
        txn.put(Table::Control, LAST, &atlas::encode(&seq));
    }
}
