//! Which start of each store is its latest. Only that one is listened to.
//!
//! A stalled store may be started again elsewhere, and then wake. So each start has a number, which is in every envelope.
//! A node syncs the highest that it has heard of a store before it answers that store, and drops the envelopes of any
//! other start. A copy becomes active only on answers to its start's present number: from all other voters, or from a
//! quorum if the marker shows that the start before has ended. So no quorum is left to an earlier start.
//!
//! Nodes that were not asked are told by those that were: a recovering copy in the answers, and a learner in the
//! heartbeats, before it is promoted.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_model::{BootId, NodeId, ShardId};

use crate::layout::encode_stored;
use crate::marker::Verdict;
use crate::tickets::TICKETS;

/// The log keeps the starts as the state of this group.
pub(crate) const STARTS: ShardId = TICKETS - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Start {
    pub number: u64,
    pub boot: BootId,
}

/// What a node knows of another's starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Latest {
    pub start: Start,
    /// The one that was the latest before.
    pub replaced: Option<BootId>,
}

impl Latest {
    /// Of two starts with one number, the first to be heard keeps it.
    fn outranks(&self, other: Start) -> bool {
        other.number < self.start.number || other.number == self.start.number && other.boot != self.start.boot
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Starts {
    /// 0 in a log that has seen no start.
    own_number: u64,
    others: BTreeMap<NodeId, Latest>,
    #[serde(skip)]
    has_changed: bool,
}

impl Starts {
    /// A log that is known to be old has no claim to a number, and must not outrank a start that is running.
    pub fn begin(&mut self, verdict: Verdict, first_number: u64) {
        self.set_own_number(match verdict {
            _ if self.own_number == 0 => first_number.max(1),
            Verdict::Outdated => 1,
            Verdict::Current | Verdict::Unknown => self.own_number.saturating_add(1),
        });
    }

    pub fn own_number(&self) -> u64 {
        self.own_number
    }

    pub fn set_own_number(&mut self, number: u64) {
        (self.own_number, self.has_changed) = (number, true);
    }

    /// The start of `node` that is listened to instead of this one, if any.
    pub fn rival_of(&self, node: NodeId, start: Start) -> Option<Latest> {
        self.others.get(&node).filter(|latest| latest.outranks(start)).copied()
    }

    pub fn of(&self, nodes: impl Iterator<Item = NodeId>) -> Vec<(NodeId, Latest)> {
        nodes.filter_map(|node| Some((node, *self.others.get(&node)?))).collect()
    }

    /// What an envelope of this very start shows. Another node's word shows less: after a restore, the start that it
    /// names may have ended before the one known here began.
    pub fn heard_directly(&self, node: NodeId, start: Start) -> Latest {
        let replaced = self.others.get(&node).map(|known| known.start.boot);
        Latest { start, replaced: replaced.filter(|&boot| boot != start.boot) }
    }

    /// True if it is news.
    pub fn note(&mut self, node: NodeId, heard: Latest) -> bool {
        let known = self.others.get(&node);
        if known.is_some_and(|known| known.start.number >= heard.start.number) {
            return false;
        }
        let replaced = known.filter(|known| known.start.boot == heard.start.boot).and_then(|it| it.replaced);
        self.others.insert(node, Latest { replaced: heard.replaced.or(replaced), ..heard });
        self.has_changed = true;
        true
    }

    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    pub fn take_change(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.has_changed).then(|| encode_stored(self))
    }
}
