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
    /// Takes the vote of the outgoing one. Meanwhile a quorum is a majority both without the one and without the other.
    Incoming,
    Outgoing,
}

impl Standing {
    pub fn votes(self) -> bool {
        matches!(self, Self::Voter | Self::Incoming | Self::Outgoing)
    }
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
        self.standing(node).is_some_and(Standing::votes)
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().map(|&(node, _)| node)
    }

    pub fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|(_, standing)| standing.votes()).map(|&(node, _)| node)
    }

    /// The members that may be, or become, the leader.
    pub fn contenders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(|(_, standing)| *standing != Standing::Learner).map(|&(node, _)| node)
    }

    pub fn is_contender(&self, node: NodeId) -> bool {
        self.contenders().any(|contender| contender == node)
    }

    /// Any voters of this number are a quorum. During a swap, some fewer are too.
    pub fn quorum(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The greatest value that a quorum has reached.
    pub fn reached_by_quorum(&self, value: impl Fn(NodeId) -> u64) -> u64 {
        let by_majority_without = |absent: Option<NodeId>| {
            let (mut values, mut count) = ([0; MAX_MEMBERS], 0);
            for voter in self.voters().filter(|&voter| Some(voter) != absent) {
                values[count] = value(voter);
                count += 1;
            }
            values[..count].sort_unstable();
            values[count.saturating_sub(1) / 2]
        };
        match self.swap() {
            Some(Swap { old, new }) => by_majority_without(Some(old)).min(by_majority_without(Some(new))),
            None => by_majority_without(None),
        }
    }

    pub fn is_quorum(&self, is_part: impl Fn(&NodeId) -> bool) -> bool {
        self.reached_by_quorum(|voter| is_part(&voter).into()) > 0
    }

    fn those(&self, standing: Standing) -> impl Iterator<Item = NodeId> {
        self.members.iter().filter(move |it| it.1 == standing).map(|&(node, _)| node)
    }

    pub fn swap(&self) -> Option<Swap> {
        Some(Swap {
            old: self.those(Standing::Outgoing).next()?,
            new: self.those(Standing::Incoming).next()?,
        })
    }

    /// The next generation, with the standings of both changed.
    pub fn with_both(&self, swap: Swap, old: Standing, new: Standing) -> Layout {
        Layout { generation: self.generation + 1, ..self.with(swap.old, Some(old)).with(swap.new, Some(new)) }
    }

    /// The next step of a change that has begun. No other layout may follow, except for a leap of the generation.
    pub fn sequel(&self) -> Option<Layout> {
        if let Some(swap) = self.swap() {
            return Some(self.with_both(swap, Standing::Leaving, Standing::Voter));
        }
        self.members.iter().find_map(|&(node, standing)| match standing {
            Standing::Demoted => Some(self.with(node, Some(Standing::Learner))),
            Standing::Leaving => Some(self.with(node, None)),
            _ => None,
        })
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
            && self.those(Standing::Voter).next().is_some()
            && matches!(
                [Standing::Incoming, Standing::Outgoing].map(|it| self.those(it).count()),
                [0, 0] | [1, 1]
            )
    }
}

/// A learner takes a voter's place, by Raft's joint consensus. If the two share a zone, the group outlives its loss at each step.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Swap {
    pub old: NodeId,
    pub new: NodeId,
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Sets of nodes, as bits.
    fn quorums(layout: &Layout) -> Vec<u64> {
        Vec::from_iter((0..1 << 6).filter(|set| layout.is_quorum(|node| set >> node.0 & 1 == 1)))
    }

    /// Recovery and the operator's remedies assume no more of a change of members.
    #[test]
    fn each_step_of_a_swap_overlaps_the_one_before_and_does_without_both_copies() {
        for voters in [3, 5] {
            let members = (0..voters).map(|node| (NodeId(node), Standing::Voter)).collect();
            let swap = Swap { old: NodeId(0), new: NodeId(voters) };
            let first = Layout { generation: 1, range: HashRange::ALL, members }
                .with(swap.new, Some(Standing::Learner));
            let joint = first.with_both(swap, Standing::Outgoing, Standing::Incoming);
            let steps =
                Vec::from_iter([first].into_iter().chain(std::iter::successors(Some(joint), Layout::sequel)));
            assert!(steps.len() == 4 && !steps[3].has(swap.old) && steps[3].is_voter(swap.new));
            for (before, step) in steps.iter().zip(&steps[1..]) {
                assert!(step.is_valid() && before.voters().all(|voter| step.is_contender(voter)));
                assert!(quorums(before).iter().all(|one| quorums(step).iter().all(|other| one & other != 0)));
                assert!(step.is_quorum(|node| ![swap.old, swap.new].contains(node)));
                let is_majority =
                    |set: &u64| step.voters().filter(|it| set >> it.0 & 1 == 1).count() >= step.quorum();
                assert!((0..1 << 6).filter(is_majority).all(|set| quorums(step).contains(&set)));
            }
        }
    }
}
