//! What a shard's leader pushes to the executor that holds a space's lease.
//!
//! The store keeps no subscription. It pushes each write once, ahead of its commit, and the executor repairs a gap with
//! loads. While a leased space has work and stays quiet, the leader repeats an empty feed, so that a
//! lost last message is noticed too.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::event::Event;
use crate::program::Program;
use crate::wave::WaveFate;
use crate::{BootId, DocId, Epoch, Json, Millis, Name, NodeId, Seq};

/// A space's lease, and a seq that the store has confirmed as current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub node: NodeId,
    pub boot: BootId,
    pub epoch: Epoch,
    pub seq: Seq,
}

/// Everything that was written in a space in `after + 1 ..= through`, in order. It commits unless the leadership ends
/// first, and then the lease ends too.
/// The first feed of an epoch is also its grant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    pub space: Name,
    /// The start of the executor that holds the lease. Any other start ignores this.
    pub holder: BootId,
    pub epoch: Epoch,
    pub after: Seq,
    pub through: Seq,
    /// The space has committed at least this far.
    pub committed: Seq,
    pub items: Vec<FeedItem>,
    /// Asks for a [`crate::Message::Alive`], if the space is making what progress it can.
    pub nudge: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedItem {
    Event(Arc<Event>),
    Change(Change),
    Wave(WaveFate),
}

/// A client's direct write or a deploy. It is stored as a change row, until a wave consumes it,
/// whenever the space has a lease holder or any derived value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub seq: Seq,
    /// `None` is a deletion.
    pub docs: Vec<(DocId, Option<Json>)>,
    pub programs: Vec<(Name, Option<Program>)>,
    pub skips_triggers: bool,
    /// The programs keep their configs, bounds and `accept_from`, which are left out here. Only the first has their manifest.
    pub is_upgrade: bool,
}

impl Change {
    /// Gives each program of an upgrade its manifest.
    pub fn spread_manifest(&mut self) {
        let mut moved = self.programs.iter_mut().filter(|_| self.is_upgrade).flat_map(|(_, new)| new);
        if let Some(first) = moved.next() {
            moved.for_each(|program| program.manifest = first.manifest.clone());
        }
    }
}

/// An executor's answer to a store's probe, given off the lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    pub boot: BootId,
    /// The share of its lanes' time that was used lately, in thousandths.
    pub busy_permille: u16,
    /// How long runnable events have lately waited for a thread.
    pub queue_wait: Millis,
    /// It wants its leases moved, and no new ones.
    pub draining: bool,
}
