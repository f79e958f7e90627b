//! Continuous backup: what `tidewell backup --follow` reads of the shards' logs between two [cuts](crate::backup).
//!
//! Each cut writes its random id into every shard's log. Whoever finds that id again reads the same history, on whichever
//! copy. An index and a term would not prove so much, since they recur in another cluster and after a restore of disks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::backup::Cursor;
use crate::time::Doubt;
use crate::{Millis, NodeId, SpaceHash, UnixMs};

/// Tells apart those who follow one cluster.
pub type FollowerId = u64;

/// The entries from the one with a cut's id through the last that is in its snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    pub first: u64,
    pub last: u64,
    pub hash: u64,
}

impl Bookmark {
    /// Where the log of a shard that has split off begins. It has no entries.
    pub const BIRTH: Self = Self { first: 2, last: 1, hash: 0 };

    /// Begins with 0.
    pub fn hash_on(hash: u64, entry: &[u8]) -> u64 {
        xxh3_64_with_seed(entry, hash)
    }
}

/// The answer to `POST /v1/backup/follow`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkedCut {
    pub shards: Vec<MarkedShard>,
    /// The cluster's time, once all were pinned.
    pub ended_at: UnixMs,
    pub doubt: Doubt,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkedShard {
    pub cursor: Cursor,
    pub bookmark: Bookmark,
    pub copies: Vec<NodeId>,
}

/// The entries that are still wanted of one copy of the shard which begins at `shard`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogCursor {
    pub node: NodeId,
    pub shard: SpaceHash,
    pub next: u64,
    pub last: u64,
}

/// The body of `POST /v1/backup/saved`: a cut is safe in its place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// Since the cut.
    pub age: Millis,
    pub shards: Vec<(Cursor, Option<LogClaim>)>,
}

/// A follower wants the entries after `after`, and has no use for a log that has been cut beyond `latest_cut`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogClaim {
    pub follower: FollowerId,
    /// `None` for those that it has wanted so far, or else for all.
    pub after: Option<u64>,
    pub latest_cut: u64,
}

/// What the store that a backup talks to passes on to the shard's other copies. If it is lost, that costs only time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupNotice {
    pub shard: SpaceHash,
    pub claim: Option<LogClaim>,
    /// The age of a cut that has been saved.
    pub saved: Option<Millis>,
}

/// The applied entries of one copy, for any thread to read.
pub trait ShardLog: Send + Sync {
    /// The index of the last.
    fn applied(&self) -> u64;

    fn copies(&self) -> Vec<NodeId>;

    /// Those from `first` through `last`, or as many as make about `max_bytes`. Empty if it lacks the first.
    fn entries(&self, first: u64, last: u64, max_bytes: usize) -> Vec<Bytes>;
}

/// What an entry does to a row. It is stored in backups.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowWrite<B = Bytes> {
    Put(B),
    Delete,
    /// The size of the new value, and a [`crate::delta`] from the one before.
    Delta(usize, B),
}

impl<B> RowWrite<B> {
    pub fn map<'a, C>(&'a self, convert: impl FnOnce(&'a B) -> C) -> RowWrite<C> {
        match self {
            Self::Put(value) => RowWrite::Put(convert(value)),
            Self::Delete => RowWrite::Delete,
            Self::Delta(size, delta) => RowWrite::Delta(*size, convert(delta)),
        }
    }
}
