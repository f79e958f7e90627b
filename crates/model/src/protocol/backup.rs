//! Backups: cutting one state across all shards, reading it, and writing it into another cluster.
//!
//! Spaces touch each other through deliveries, clients and the servers that programs call. While every lane of every
//! leader holds all of those back, snapshots taken in that time are of one state, however far apart they are.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bounds::Bounds;
use crate::era::Era;
use crate::following::{BackupNotice, FollowerId, LogCursor};
use crate::layers::Layers;
use crate::program::Code;
use crate::request::Selection;
use crate::storage::{HashRange, Table};
use crate::{
    ApiError, DocId, Doubt, ErrorCode, Json, Leadership, Millis, Name, NodeId, Seq, SpaceHash, Text, UnixMs,
};

pub const LONGEST_HOLD: Millis = 3_000;

/// A step of a cut, for one lane of a shard's leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutStep {
    /// `Part`.
    Survey,
    /// `Part`, once all that it has taken has committed. Deliveries and writes then wait, for a short time at most.
    Hold,
    /// `Pinned`. The node keeps a snapshot of the whole shard under this id.
    Pin(u64),
    /// `Part`, as it was before those went on.
    Release,
    /// For a restore. `Part`, once the shard has got so far, so that no new space repeats a seq or a tenant.
    ReachEra(Era),
    /// `Marked`. As `Pin`, once the id has gone through the log.
    PinAndMark(u64, FollowerId),
}

/// One lane's part of a shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub range: HashRange,
    pub leadership: Leadership,
    pub era: Era,
    /// A hash of the shard for each of its lanes.
    pub lanes: Vec<SpaceHash>,
    /// Not counting those that a whole restore has yet to open.
    pub spaces: u64,
    /// Of the spaces that are being restored, one that has come furthest.
    pub restoring: Option<(Restoring, Name)>,
    /// Which of its holds is under way.
    pub hold: Option<u64>,
}

/// Names the snapshots that a node keeps for one reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub node: NodeId,
    pub id: u64,
}

impl fmt::Display for Pin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}{:016x}", self.node.0, self.id)
    }
}

impl FromStr for Pin {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(|both| Self { node: NodeId((both >> 64) as u64), id: both as u64 })
    }
}

pub fn snapshot_has_ended() -> ApiError {
    let message = "the snapshot has ended: it lay unread for too long, or its store was restarted or is gone";
    ApiError::new(ErrorCode::NotFound, message)
}

/// What is asked of the snapshots and uploads that a node keeps. Those that make or take one go through a leader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PinnedRead {
    /// `Pinned`.
    KeepShard(Pin, HashRange),
    /// `PinnedDocs`. The snapshot is kept if more pages follow.
    FirstDocs(Selection),
    /// `PinnedDocs`. After the last page, it is kept only while there is room.
    Docs(Pin, Selection),
    /// `Rows`.
    Rows(Cursor),
    /// `Pinned`. It reads nothing, and keeps all of the pin's snapshots as a read does.
    Renew(Cursor),
    /// `Done`. The bytes from this offset on, of the upload whose name stands in place of a space's.
    AddPart(u64, Bytes),
    /// `Upload`: all that has come of it, which is then forgotten.
    TakeUpload,
    /// `Marked`.
    KeepMarked(Pin, HashRange, FollowerId),
    /// `Entries`.
    Entries(LogCursor),
    /// `Done`. It ends the pin's snapshot of the shard.
    Saved(Pin, BackupNotice),
}

impl PinnedRead {
    /// The first hash of the shard that it reads, unless it reads one space.
    pub fn shard(&self) -> Option<SpaceHash> {
        match self {
            Self::KeepShard(_, range)
            | Self::KeepMarked(_, range, _)
            | Self::Rows(Cursor { range, .. })
            | Self::Renew(Cursor { range, .. }) => Some(range.first),
            Self::Entries(LogCursor { shard, .. }) | Self::Saved(_, BackupNotice { shard, .. }) => {
                Some(*shard)
            }
            Self::FirstDocs(_) | Self::Docs(..) | Self::AddPart(..) | Self::TakeUpload => None,
        }
    }
}

/// The answer to `POST /v1/backup`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The first of each shard.
    pub cursors: Vec<Cursor>,
    /// The cluster's time, once all were pinned.
    pub ended_at: UnixMs,
    pub doubt: Doubt,
}

/// Where a shard's next page of rows begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub pin: Pin,
    pub range: HashRange,
    pub era: Era,
    /// The last row that has been read, without its value.
    pub after: Option<(Name, Table, Bytes)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowPage {
    pub pieces: Vec<Piece>,
    pub next: Option<Cursor>,
}

/// Some rows of one space. Its header comes first in its first piece.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub space: Name,
    pub rows: Vec<StoredRow>,
}

/// A row as it is stored, with its key from behind its space's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredRow {
    pub table: Table,
    pub key: Bytes,
    pub value: Bytes,
}

impl StoredRow {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

/// Why a space is closed. It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Restoring {
    /// The run with this id is making it what it was.
    PutBack(u64),
    /// Its rows are being written from the backup with this id.
    Begun(u64),
    /// All of that backup's rows have been written, those of other spaces too.
    Sealed(u64),
}

/// Why a space cannot be closed yet. The command waits for longer on this answer.
pub const VALUES_ARE_CATCHING_UP: &str =
    "triggers cannot be skipped while derived values catch up with other writes";

/// What an error calls it. No user knows the library's name.
pub fn in_words(space: &Name) -> String {
    match space.is_library() {
        true => "the record of releases, feeds and issuers".into(),
        false => format!("the space {space:?}"),
    }
}

pub fn being_restored(space: &Name) -> ApiError {
    let message = format!("{} is being restored; if that was interrupted, run it again", in_words(space));
    ApiError::new(ErrorCode::Unavailable, message)
}

/// Each step is taken for all spaces before the next, since an open space sends effects to the others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Writes nothing. It is refused if a header among these could not be restored, or a secret not be opened.
    Check(Vec<StoredRow>),
    /// From then on the space answers nothing else.
    Begin,
    Write(Vec<StoredRow>),
    /// Tells a later run of the command that only opening is left to do.
    Seal,
    /// Gives the space its header.
    Open(Bytes),
    /// For a space that is in use, and no step of a whole restore.
    PutBack(PutBack),
    /// Writes nothing, and comes alone. The answer is one of [`found`], or none if the restore has not begun here.
    Probe,
    /// As `PutBack`, but refused once the space has left the state that it was planned from. From version 7.
    Planned(Plan, Box<PutBack>),
}

/// What a step in restoring one space was planned from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// `Close` is refused with `VersionMismatch` if a restore has closed the space after this seq.
    pub seen: Seq,
    /// The backup has a later tenant, so `Close` is refused if the space is in use.
    pub needs_vacancy: bool,
    /// It rises from step to step of a run. Steps that do not depend on each other may share one.
    pub number: u64,
}

/// Why a space that has to be empty cannot be restored.
pub const HAS_EARLIER_TENANT: &str = "the backup has a later tenant, who would get the logs and pending work of the present one; delete the space first";

/// What a probe finds.
pub mod found {
    /// A restore has opened the space, or a client has written to it first.
    pub const OPEN: &str = "open";
    pub const BEGUN: &str = "begun";
    /// It is closed, and has documents or programs.
    pub const WRITTEN: &str = "written";
}

pub const STILL_PENDING: char = '+';

/// A step in making a space that is in use what it was. They come under the id of a run, not of a backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PutBack {
    /// From then on it runs nothing, and refuses clients and effects.
    Close,
    /// Removes all others but the release's, and the keys of the webhooks that have been handled.
    KeepOnly {
        programs: BTreeSet<Name>,
        secrets: BTreeSet<Name>,
    },
    /// Secrets, webhooks' keys, the header, and what keeps the name's former tenants out. Pending work is only looked
    /// for: the answer has a character for each row, which is [`STILL_PENDING`] if the space has that work.
    Rows(Vec<StoredRow>),
    /// In order of id. They replace all from `after` through the last of them, or to the end.
    Documents {
        after: Option<DocId>,
        documents: Vec<(DocId, Json)>,
        is_last: bool,
    },
    /// The answer says in words what has not been put back.
    Program(SavedProgram),
    Open,
    /// Comes before `Close`, and only reads: a row that cannot be read cannot be replaced. `after` is the last answer.
    Inspect {
        after: Option<DocId>,
    },
    /// As `Program`, whose marks it need not go by. From version 7.
    Layered(SavedProgram, Box<Layers>),
}

impl PutBack {
    pub fn under(self, plan: Option<Plan>) -> RestoreStep {
        match plan {
            Some(plan) => RestoreStep::Planned(plan, Box::new(self)),
            None => RestoreStep::PutBack(self),
        }
    }
}

impl RestoreStep {
    pub fn put_back(&self) -> Option<&PutBack> {
        match self {
            Self::PutBack(step) => Some(step),
            Self::Planned(_, step) => Some(step),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedProgram {
    pub name: Name,
    pub code: Arc<Code>,
    pub config: Json,
    pub accept_from: Vec<Text>,
    pub bounds: Bounds,
    pub annotation: Text,
}

/// The answer to `GET /v1/restore` and `POST /v1/restore/begin`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Occupancy {
    /// The cluster's id, if new spaces will take only tokens that are signed with its own key.
    pub keyed: Option<String>,
    pub spaces: u64,
    pub restoring: Option<Restoring>,
}

/// Hashes whose names may have had tenants that no row tells of. `POST /v1/restore/begin` takes a list of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GivenUp {
    pub first: SpaceHash,
    pub last: SpaceHash,
    pub era: Era,
}

/// The body of `POST /v1/restore`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreBatch {
    pub backup: u64,
    pub steps: Vec<(Name, RestoreStep)>,
}
