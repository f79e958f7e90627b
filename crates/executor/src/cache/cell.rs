//! What a space knows about one id.

use std::sync::Arc;

use smallvec::SmallVec;
use tidewell_model::event::LogLine;
use tidewell_model::hops::Hops;
use tidewell_model::wave::{DerivedValue, IdRange};
use tidewell_model::{DocId, Millis, Name, Seq};

use crate::cache::readers::Readers;
use crate::size::Size;

/// A cell's place in its cache. Whoever keeps one pins the cell, or reads it as a [`Reader`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CellIx(pub(super) u32);

/// Rises with each job of a space, so a lower one is older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// A document, a derived value, or `None` for absence.
pub type Value = Option<DerivedValue>;

/// Something that must hear when what it read changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    Node(CellIx),
    Job(JobId),
    /// All the results of watched queries that have read this derived value or index.
    TopicsOf(CellIx),
}

/// Something read. A range of derived values stands only for which of them exist; their values are
/// edges of their own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edge {
    Cell(CellIx),
    Range(Arc<IdRange>),
}

/// What a run has read, in order.
pub type Edges = SmallVec<[Edge; 6]>;

impl Edge {
    pub fn cell(&self) -> Option<CellIx> {
        if let Self::Cell(ix) = self { Some(*ix) } else { None }
    }
}

pub struct Cell {
    pub id: DocId,
    pub(super) hash: u32,
    /// The store's value at the feed's seq. `None` is not knowing, and is never shown to a run.
    pub(super) stored: Option<Value>,
    pub(super) version: Seq,
    /// The newest value that has not committed, which hides `stored`.
    pub(super) pending: Option<Value>,
    /// The runs in the journal that wrote it.
    pub writers: u32,
    pub(super) pins: u32,
    /// Used since eviction last came by.
    pub recent: bool,
    pub(super) readers: Readers,
    /// Present if a program defines a derived value with this id.
    pub node: Option<Box<Node>>,
    pub ledger: Ledger,
}

impl Cell {
    pub(super) fn new(id: DocId, hash: u32) -> Self {
        Self {
            id,
            hash,
            stored: None,
            version: 0,
            pending: None,
            writers: 0,
            pins: 0,
            recent: true,
            readers: Readers::default(),
            node: None,
            ledger: Ledger::default(),
        }
    }

    /// What a run sees, if that is known.
    pub fn visible(&self) -> Option<&Value> {
        self.pending.as_ref().or(self.stored.as_ref())
    }

    pub fn pending(&self) -> Option<&Value> {
        self.pending.as_ref()
    }

    pub fn stored(&self) -> Option<&Value> {
        self.stored.as_ref()
    }

    pub fn version(&self) -> Seq {
        self.version
    }

    pub fn pins(&self) -> u32 {
        self.pins
    }

    pub fn readers(&self) -> impl Iterator<Item = Reader> + '_ {
        self.readers.iter()
    }

    pub fn has_readers(&self) -> bool {
        !self.readers.is_empty()
    }

    /// Whether neither a reader nor the graph knows its place.
    pub(super) fn is_unlinked(&self) -> bool {
        !self.has_readers() && self.node.is_none() && !self.ledger.listed
    }

    pub fn is_read_by_a_node(&self) -> bool {
        matches!(self.readers().next(), Some(Reader::Node(_)))
    }

    pub(super) fn is_listed(&self) -> bool {
        matches!(self.visible(), Some(Some(_))) && (!self.id.is_derived() || self.id.is_index_row())
    }

    /// The program and the name of a derived value or an index, though it may have been removed.
    pub fn names(&self) -> (Name, Name) {
        self.node
            .as_ref()
            .map_or_else(|| names_in(&self.id), |node| (node.program.clone(), node.name.clone()))
    }

    pub fn is_index(&self) -> bool {
        self.node.as_ref().is_some_and(|node| node.batch > 0)
    }

    /// `None` unless it is an index that a program still has.
    pub fn indexed_range(&self) -> Option<&Arc<IdRange>> {
        let Edge::Range(range) = self.node.as_ref().filter(|_| self.is_index())?.inputs.first()? else {
            return None;
        };
        Some(range)
    }

    pub(super) fn value_bytes(&self) -> usize {
        self.stored.size() + self.pending.size()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Status {
    /// Right for the view. All the derived values that it read are clean too.
    #[default]
    Clean,
    /// Something that it read through other derived values has changed.
    Suspect,
    /// Something that it read has changed.
    Dirty,
}

/// A derived value or an index in the graph.
pub struct Node {
    pub program: Name,
    pub name: Name,
    pub status: Status,
    /// What its last evaluation read, in order.
    pub inputs: SmallVec<[Edge; 1]>,
    /// The job that is bringing it up to date.
    pub job: Option<JobId>,
    /// It is in line to be brought up to date.
    pub queued: bool,
    /// A load that it needs failed for good. Only a reader, a change or a slow timer tries again.
    pub stuck: bool,
    /// It is stuck, and its next try is not yet due.
    pub awaits_retry: bool,
    /// The fewest hops of the writers that made it dirty.
    pub hops: Option<Hops>,
    pub logs: Vec<LogLine>,
    /// Until then it runs only for a reader.
    pub rests_until: Millis,
    /// How many documents an index takes at a time. 0 for a derived value.
    pub batch: u16,
    /// How many writes an index has fallen behind since it was last current, or was found to be lagging.
    pub backlog: u16,
    /// How many waves in a row have found its new value out of date, if a trigger follows it.
    pub missed_waves: u8,
    /// No value of it that is stored, or that a run may have seen, is longer. 0 once all those have been doubted.
    pub longest: u32,
}

impl Node {
    pub fn new(id: &DocId, batch: u16) -> Box<Self> {
        let (program, name) = names_in(id);
        Box::new(Self {
            program,
            name,
            status: Status::Clean,
            inputs: SmallVec::new(),
            job: None,
            queued: false,
            stuck: false,
            awaits_retry: false,
            hops: None,
            logs: Vec::new(),
            rests_until: 0,
            batch,
            backlog: 0,
            missed_waves: 0,
            longest: 0,
        })
    }
}

fn names_in(id: &DocId) -> (Name, Name) {
    let names = id.derived_parts().and_then(|(program, name)| {
        Some((program.parse().ok()?, name.trim_start_matches('#').parse().ok()?))
    });
    names.expect("a node's id is made of two names")
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum StoredNode {
    #[default]
    Missing,
    Fresh,
    Stale,
    /// Stale, and this holder has said that it cannot be computed.
    Stuck,
}

/// For each of a wave's updates, its cell and what the ledger said before.
pub type Undo = SmallVec<[(CellIx, Ledger); 1]>;

/// How a derived value differs from what the store will hold once the waves sent so far commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ledger {
    pub stored: StoredNode,
    /// The size of the stored node's inputs, which the store writes again with each mark.
    pub stored_bytes: u32,
    /// The next wave will look at it.
    pub listed: bool,
    pub value_changed: bool,
    pub inputs_changed: bool,
    pub hops: Option<Hops>,
}
