//! What an executor loads from the store. One batch is answered from one snapshot, with all that has been fed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::event::Event;
use crate::feed::Change;
use crate::program::{Code, Program};
use crate::wave::{DerivedValue, GraphNode, IdRange, WaveFate};
use crate::{CodeHash, DocId, Epoch, Json, Name, Seq};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadBatch {
    /// Answered only from a snapshot in which this is the lease's epoch.
    pub epoch: Epoch,
    /// Answered only from a snapshot at this seq or later.
    pub min_seq: Seq,
    pub loads: Vec<Load>,
    /// The reply ends with the item that takes it past this size, or the store's own.
    pub max_bytes: u32,
}

/// Those that give a [`Page`] stop at a size that the store chooses, after at least one item.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Load {
    /// A document, a stored derived value or a row of an index.
    Doc(DocId),
    /// Documents, or the rows of an index.
    Range {
        range: IdRange,
        reverse: bool,
        limit: u32,
    },
    Code(CodeHash),
    Programs {
        after: Option<Name>,
    },
    Graph {
        after: Option<DocId>,
    },
    /// Change rows that no wave has consumed.
    Changes {
        after: Seq,
    },
    /// Pending events, in seq order.
    Events {
        after: Seq,
        limit: u32,
    },
    /// A few documents that the first pending event is likely to need. None will do.
    LikelyReads,
    /// That which a failed run of the event has left. From version 5.
    Seed(crate::event::EventId),
    /// About how many undelivered effects each program has. From version 5 on.
    Senders,
    /// It comes last, and has no answer. With it, no document takes the reply past twice `max_bytes`, even if that
    /// leaves it empty. From version 5 on.
    NothingLarge,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReply {
    /// The space's seq in the snapshot.
    pub seq: Seq,
    /// The fate of this epoch's last wave in the snapshot.
    pub last_wave: Option<WaveFate>,
    /// Outbox rows and delayed sends in the snapshot.
    pub outbox_rows: u64,
    /// The last wave's count of stale marks was [`crate::wave::ALL_STALE`].
    pub all_stale: bool,
    /// Answers to the first loads, in order: fewer than all if the reply grew large, and none only by [`Load::NothingLarge`].
    pub loaded: Vec<Loaded>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The page stopped at its limit or size, so more may follow its last item.
    pub more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loaded {
    Doc(Option<Versioned>),
    Range(Page<(DocId, Seq, Json)>),
    /// `None` if no program uses it any more.
    Code(Option<Arc<Code>>),
    Programs(Page<(Name, Program)>),
    Graph(Page<(DocId, GraphNode)>),
    Changes(Page<Change>),
    Events(Page<Event>),
    LikelyReads(Vec<(DocId, Option<Versioned>)>),
    /// No copy can read it.
    Unreadable,
    /// An outage: ask again later.
    Unavailable,
    Seed(Option<crate::run::Seed>),
    Senders(Vec<(Name, u64)>),
}

/// A document, or a derived value, which alone may hold an error.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versioned {
    pub version: Seq,
    pub value: DerivedValue,
}
