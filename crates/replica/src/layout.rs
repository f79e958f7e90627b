//! What a group is made of, and what each copy records about it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewell_model::storage::{HashRange, ReadError};
use tidewell_model::{NodeId, ShardId};

pub(crate) const MAX_MEMBERS: usize = 16;
/// No real term, index or generation comes near this, so sums of smaller ones cannot overflow.
pub(crate) const MAX_COUNT: u64 = 1 << 60;
const FORMAT: u8 = 1;

/// A place in a log. The greater of two last places belongs to the more up-to-date log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where every log starts. It stands for the state that the group was founded or split off with.
    pub const BIRTH: Position = Position { term: 1, index: 1 };

    pub fn is_valid(self) -> bool {
        self.term < MAX_COUNT && self.index < MAX_COUNT
    }
}

/// A voter stops being one in two steps. After the first it may not have heard, and may still win an
/// election, so a recovering copy must ask it. Once the second has committed it no longer can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Voter,
    /// Becomes a voter when it has caught up, and the map names it.
    Learner,
    /// Was a voter, and is a learner next.
    Demoted,
    /// Was a voter, and is removed next.
    Leaving,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// Rises by one with each change. 0 stands for a layout that is not known.
    pub generation: u64,
    pub range: HashRange,
    pub members: Vec<(NodeId, Standing)>,
}

impl Layout {
    pub const UNKNOWN: Layout = Layout { generation: 0, range: HashRange::ALL, members: Vec::new() };

    pub fn standing(&self, node: NodeId) -> Option<Standing> {
        self.members.iter().find(|(member, _)| *member == node).map(|&(_, standing)| standing)
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.standing(node).is_some()
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        self.standing(node) == Some(Standing::Voter)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|&(node, _)| node)
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|(_, standing)| *standing == Standing::Voter).map(|&(node, _)| node)
    }

    /// The members that may be, or become, the leader.
    pub fn contenders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|(_, standing)| *standing != Standing::Learner).map(|&(node, _)| node)
    }

    pub fn is_contender(&self, node: NodeId) -> bool {
        self.contenders().any(|contender| contender == node)
    }

    pub fn quorum(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The next generation, with one member added, changed or dropped.
    pub fn with(&self, node: NodeId, standing: Option<Standing>) -> Layout {
        let mut members = self.members.clone();
        match (members.iter().position(|(member, _)| *member == node), standing) {
            (Some(at), Some(standing)) => members[at].1 = standing,
            (Some(at), None) => drop(members.remove(at)),
            (None, standing) => members.extend(standing.map(|standing| (node, standing))),
        }
        Layout { generation: self.generation + 1, range: self.range, members }
    }

    pub fn is_valid(&self) -> bool {
        (1..MAX_COUNT).contains(&self.generation)
            && self.range.first <= self.range.last
            && self.members.len() <= MAX_MEMBERS
            && self.nodes().collect::<BTreeSet<_>>().len() == self.members.len()
            && self.nodes().all(|node| raft_id(node) != raft::INVALID_ID)
            && self.voters().next().is_some()
    }
}

/// What the cluster's map says of a group. It outlives the memory of every former member, but is only
/// trusted to say whom to ask.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rumour {
    pub generation: u64,
    pub members: Vec<NodeId>,
}

/// Raft reserves 0.
pub(crate) fn raft_id(node: NodeId) -> u64 {
    node.0.wrapping_add(1)
}

pub(crate) fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id.wrapping_sub(1))
}

/// What the engine holds of a group's range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    Whole,
    /// Whole, but a read has failed.
    Damaged,
    /// Part of a snapshot. No other group may use the range.
    Partial,
    /// Nothing, yet or any more.
    Absent,
}

/// A committed split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Split {
    pub at: Position,
    pub child: ShardId,
}

/// Written to the engine in every batch that changes a group's rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Always a committed one.
    pub layout: Layout,
    pub applied: Position,
    /// The latest few, for copies that skip them with a snapshot.
    pub splits: Vec<Split>,
    pub contents: Contents,
}

impl Record {
    pub const BLANK: Record = Record {
        layout: Layout::UNKNOWN,
        applied: Position { term: 0, index: 0 },
        splits: Vec::new(),
        contents: Contents::Absent,
    };

    pub fn has_state(&self) -> bool {
        matches!(self.contents, Contents::Whole | Contents::Damaged)
    }

    pub fn is_valid(&self) -> bool {
        let is_blank = self.layout == Layout::UNKNOWN && self.contents == Contents::Absent;
        (is_blank || self.layout.is_valid()) && self.applied.is_valid()
    }
}

pub(crate) fn encode_stored(value: &impl Serialize) -> Bytes {
    postcard::to_extend(&(FORMAT, value), Vec::with_capacity(96)).expect("encoding into memory").into()
}

pub(crate) fn decode_stored<T: DeserializeOwned>(group: ShardId, bytes: &[u8]) -> Result<T, ReadError> {
    let value = bytes.strip_prefix(&[FORMAT]).and_then(|rest| tidewell_model::wire::whole(rest).ok());
    value.ok_or_else(|| ReadError(format!("the metadata of group {group} is in an unknown format")))
}
