//! The tables that hold the applied state of all groups of a process.
//!
//! Writes are not synced: the log is. After a crash, a prefix of the batches must be there, each one
//! whole across all tables, and at least those written before the last finished flush began.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, Period, ReadError, Table, View};

use crate::command::{ROW_HEADER_BYTES, Row, Rows};
use crate::{Waiting, WriteError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineWrite<'a> {
    Put {
        table: Table,
        key: &'a [u8],
        value: &'a [u8],
    },
    Delete {
        table: Table,
        key: &'a [u8],
    },
    /// Deletes the keys from `start`, inclusive, up to `end`, exclusive, or to the end of the table.
    DeleteRange {
        table: Table,
        start: &'a [u8],
        end: Option<&'a [u8]>,
    },
    /// Deletes a range of a period's table. Earlier snapshots, and the prefix that a crash leaves, may lose those
    /// rows too, so that the engine can drop whole files.
    Expire {
        period: Period,
        start: &'a [u8],
        end: Option<&'a [u8]>,
    },
    /// Replaces the few bytes that the core keeps about a group, outside the tables.
    Record {
        group: ShardId,
        record: &'a [u8],
    },
}

impl<'a> From<Row<'a>> for EngineWrite<'a> {
    fn from(row @ Row { table, key, value }: Row<'a>) -> Self {
        match (row.expired_period(), value) {
            (Some(period), end) => Self::Expire { period, start: key, end },
            (None, Some(value)) => Self::Put { table, key, value },
            (None, None) => Self::Delete { table, key },
        }
    }
}

/// Some of a batch's writes.
#[derive(Clone, Copy, Debug)]
pub enum Piece<'a> {
    /// As a plain entry has them, so that an engine can keep them without a copy. An entry of another kind has none.
    Rows(&'a Bytes),
    One(EngineWrite<'a>),
}

impl<'a> Piece<'a> {
    pub fn writes(self) -> impl Iterator<Item = EngineWrite<'a>> {
        let (rows, one) = match self {
            Self::Rows(rows) => (Rows::of(rows), None),
            Self::One(write) => (None, Some(write)),
        };
        rows.unwrap_or_default().map(EngineWrite::from).chain(one)
    }

    pub(crate) fn most_writes(self) -> usize {
        if let Self::Rows(rows) = self { rows.len() / ROW_HEADER_BYTES } else { 1 }
    }
}

impl<'a> From<EngineWrite<'a>> for Piece<'a> {
    fn from(write: EngineWrite<'a>) -> Self {
        Self::One(write)
    }
}

/// A step in taking a snapshot's rows in as whole files, which costs far less than writing them.
///
/// A batch before the `Begin`, or before a `Cleared`, has deleted all rows in the range. Nobody reads it from then on, or writes a key of the import. The rows
/// become durable, and visible, at any moment after that batch and the `End`, which needs a flush to follow.
#[derive(Clone, Debug)]
pub enum Import {
    Begin(HashRange),
    /// A chunk, which goes on in the order of its table where the last one ended.
    Rows(Bytes),
    /// The range has kept its former rows until the last batch.
    Cleared,
    End,
    /// No row arrives after any later batch. This also follows an import that is done or has failed.
    Forget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImportState {
    TakesRows,
    Busy,
    /// All rows are durable, and visible after the next flush.
    Done,
    Failed,
}

pub trait Engine: View {
    type Snapshot: View + Send + Sync + 'static;

    /// A cheap view that later writes do not change.
    fn snapshot(&self) -> Self::Snapshot;

    /// Applies a batch in order and atomically.
    fn apply(&mut self, batch: &[Piece<'_>]) -> Result<(), WriteError>;

    fn write(&mut self, batch: &[EngineWrite<'_>]) -> Result<(), WriteError> {
        self.apply(&Vec::from_iter(batch.iter().copied().map(Piece::One)))
    }

    /// It never waits. Each import has a number of its own.
    fn import(&mut self, number: u64, step: Import);

    fn import_state(&self, number: u64) -> ImportState;

    /// Whether it takes writes faster than it can store them, so that they will soon have to wait.
    fn is_behind(&self) -> bool {
        false
    }

    /// Whether it is about to store its writes anyway, so that a flush now would cost nothing.
    fn is_ready_for_flush(&self) -> bool {
        false
    }

    /// Whether writes that can wait should do so. It keeps a little memory for the others.
    fn is_full(&self) -> bool;

    /// Whether that is used up too. `write` never waits, so only its caller bounds the memory.
    fn is_brimming(&self) -> bool {
        self.is_full()
    }

    /// How many bytes of rows its disk has room to take at once.
    fn fitting_bytes(&self) -> Option<usize> {
        None
    }

    /// Changes for as long as it works off what it has taken.
    fn progress(&self) -> u64 {
        0
    }

    /// Whether it knows of damage, whichever groups' rows that may be in.
    fn has_bad_file(&self) -> bool {
        false
    }

    /// The groups whose rows have all been read since that damage was found.
    fn readable_copies(&self) -> BTreeSet<ShardId> {
        BTreeSet::new()
    }

    /// Whether writes could go on without waiting if a flush began now.
    fn has_room_to_flush(&self) -> bool {
        !self.is_full()
    }

    /// The last record of every group.
    fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError>;

    /// What the last record of waiting rows says. All reads go through it, and it reads no disk.
    fn waiting(&self) -> Waiting;

    /// At least those that have a row. It reads no disk.
    fn periods(&self) -> BTreeSet<Period>;

    /// A cheap estimate of the bytes that the shards' tables hold in a range.
    fn size(&self, range: HashRange) -> u64;
}
