//! A shard's change log: the [records](tidewell_model::change_feed::records) of all spaces that a change feed covers.
//!
//! A lane puts each commit's record into an annex of its writes. The `scribe` makes each annex the next row of the log, in
//! the same entry. So rows are numbered without gaps, in the order in which they commit. They lie at the shard's first
//! hash: the lower half of a split goes on with the log, and the upper begins its own.

mod scribe;
mod state;
mod stride;

use serde::{Deserialize, Serialize};
use tidewell_model::change_feed::{Position, Terms};
use tidewell_model::storage::{Period, Table, View};
use tidewell_model::{Leadership, Millis, SpaceHash};

pub use self::scribe::{Allowance, Scribe};
pub(crate) use self::stride::take_stride;
use crate::format::{Row, check_format, decode};
use crate::problem::Result;

/// It is written with each row.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    terms: Terms,
    last_row: u64,
    author: Leadership,
    /// For how long the log has had a leader.
    age: Millis,
    /// How many segments it has begun.
    begun: u32,
    /// Oldest first.
    segments: Vec<Segment>,
}

impl Row for Head {}

/// Who has written a log before its present author, oldest first, each with its last row. They vouch for a position whose
/// row has been dropped. From version 7.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authors(Vec<(Leadership, u64)>);

impl Row for Authors {}

/// Consecutive rows in a table of their own, which is dropped whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Segment {
    table: Period,
    first_row: u64,
    bytes: u64,
    /// The log's age at its first row, and at its last.
    ages: (Millis, Millis),
}

/// What a row has before its records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preamble {
    /// Of the row before. From version 7, the first row of an upper half may have the [heir](Position::heir) of the last
    /// row before its split.
    previous_author: Leadership,
    author: Leadership,
    /// The shard's last hash. All beyond it had gone to other logs.
    last_hash: SpaceHash,
}

/// Under the empty name, behind the rows that each lane has.
fn head_key(log: SpaceHash) -> Vec<u8> {
    [&log.to_be_bytes()[..], &[0], &[u8::MAX; 6], b"changes"].concat()
}

fn authors_key(log: SpaceHash) -> Vec<u8> {
    [&head_key(log)[..], b" by"].concat()
}

fn row_key(log: SpaceHash, row: u64) -> Vec<u8> {
    [&log.to_be_bytes()[..], b"\0L", &row.to_be_bytes()].concat()
}

impl Authors {
    /// If they cannot be read, they vouch for nothing.
    fn read(view: &dyn View, log: SpaceHash) -> Self {
        view.get(Table::Data, &authors_key(log))
            .ok()
            .flatten()
            .and_then(|row| decode(&row))
            .unwrap_or_default()
    }

    /// Whether the log with this head has ever been at the position.
    fn vouch_for(self, head: &Head, position: Position) -> bool {
        let mut all = self.0.into_iter().chain([(head.author, head.last_row)]);
        all.any(|(author, last)| {
            author == position.author && author != Leadership::NONE && position.row <= last
        })
    }
}

impl Head {
    /// A malformed one counts as none, which every position but the very first then shows to be another history.
    fn read(view: &dyn View, log: SpaceHash) -> Result<Option<Self>> {
        let Some(row) = view.get(Table::Data, &head_key(log))? else { return Ok(None) };
        check_format(&row).map(|()| decode(&row))
    }

    fn end(&self, log: SpaceHash) -> Position {
        Position { log, row: self.last_row, author: self.author }
    }

    fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.bytes).sum()
    }
}

/// What the change log of the shard that begins at `log` takes on this copy, or 0 if that cannot be read.
pub fn change_log_bytes(view: &dyn View, log: SpaceHash) -> u64 {
    Head::read(view, log).ok().flatten().map_or(0, |head| head.bytes())
}
