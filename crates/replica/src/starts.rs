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
use crate::marker::{BatchId, Verdict};
use crate::tickets::TICKETS;
use crate::wire::Header;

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
    /// The one that was the latest before, once this one is known to have run after it.
    pub replaced: Option<BootId>,
}

impl Latest {
    /// Of two starts with one number, the first to be heard keeps it.
    fn outranks(&self, other: Start) -> bool {
        other.number < self.start.number || other.number == self.start.number && other.boot != self.start.boot
    }
}

/// How a store's latest start became known to this process.
#[derive(Clone, Copy)]
struct Arrival {
    /// The batch of this node's log that has noted it.
    token: u64,
    /// The start that it has outranked, and that one's token. Its envelopes may be late ones, from before that one began.
    outranked: Option<(BootId, u64)>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Starts {
    /// 0 in a log that has seen no start.
    own_number: u64,
    others: BTreeMap<NodeId, Latest>,
    #[serde(skip)]
    arrivals: BTreeMap<NodeId, Arrival>,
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

    /// Notes what an envelope of this very start shows. Another node's word shows less: after a restore, the start that
    /// it names may have ended before the one known here began.
    pub fn hear_directly(&mut self, node: NodeId, header: Header, next: BatchId) -> bool {
        let Header { start, heard, .. } = header;
        let earlier = self.others.get(&node).map(|known| known.start.boot).filter(|&boot| boot != start.boot);
        let earlier = earlier.map(|boot| (boot, self.arrivals.get(&node).map_or(0, |it| it.token)));
        let is_news = self.note(node, Latest { start, replaced: None }, next.token);
        if let Some(Arrival { outranked, .. }) = self.arrivals.get_mut(&node) {
            *outranked = earlier.or(*outranked);
            let is_later = |token| heard.boot == next.boot && heard.token >= token;
            if let Some((boot, _)) = outranked.take_if(|it| is_later(it.1)) {
                self.others.insert(node, Latest { start, replaced: Some(boot) });
                self.has_changed = true;
            }
        }
        is_news
    }

    /// True if it is news. `token` is that of the log's next batch.
    pub fn note(&mut self, node: NodeId, heard: Latest, token: u64) -> bool {
        let known = self.others.get(&node);
        if known.is_some_and(|known| known.start.number >= heard.start.number) {
            return false;
        }
        let same = known.filter(|known| known.start.boot == heard.start.boot).copied();
        if same.is_none() {
            self.arrivals.insert(node, Arrival { token, outranked: None });
        }
        self.others
            .insert(node, Latest { replaced: heard.replaced.or(same.and_then(|it| it.replaced)), ..heard });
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
