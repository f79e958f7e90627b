//! The proof that a log is as its last process left it.
//!
//! Every batch ends with a stamp. Once the batch is synced, and before anything that rests on it leaves, the stamp's
//! place goes into a marker in the machine's memory. Restoring a disk does not roll that back, and a loss of power
//! erases it. So a log that has reached the marker's place holds every vote and entry that was ever vouched for here.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use serde::{Deserialize, Serialize};
use tidewell_model::storage::ReadError;
use tidewell_model::{BootId, ShardId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::StoredGroup;
use crate::group_log::LogState;
use crate::layout::decode_stored;
use crate::refetch::RECORDS;
use crate::starts::STARTS;
use crate::tickets::TICKETS;

/// The log keeps the stamp as the state of this group. No shard has an id just below 2^20.
pub(crate) const STAMP: ShardId = (1 << 20) - 1;

/// Whether the log has one of the store's own records under this id, and no Raft group.
pub(crate) fn is_bookkeeping(group: ShardId) -> bool {
    [STAMP, TICKETS, STARTS, RECORDS].contains(&group)
}

pub type MarkerWords = [AtomicU64; 2];

/// Memory that outlives the process, but not the kernel. It starts as zeros, and one process uses it at a time.
/// Clones are handles to the same memory.
#[derive(Clone)]
pub struct Marker(Arc<dyn AsRef<[AtomicU64]> + Send + Sync>);

impl Marker {
    pub fn new(memory: impl AsRef<[AtomicU64]> + Send + Sync + 'static) -> Self {
        assert_eq!(size_of_val(memory.as_ref()), size_of::<MarkerWords>());
        Self(Arc::new(memory))
    }

    fn get(&self) -> Option<BatchId> {
        let words = (*self.0).as_ref();
        Some(BatchId { boot: words[0].load(Acquire), token: words[1].load(Acquire) })
            .filter(|it| it.boot != 0)
    }

    /// Whether the process that wrote this stamp synced a later batch too.
    pub(crate) fn is_beyond(&self, stamp: Stamp) -> bool {
        self.get().is_some_and(|it| {
            it.boot == stamp.place.boot && (stamp.place.token + 1..u64::MAX).contains(&it.token)
        })
    }

    /// The boot id goes first. Beside the last start's, this start's low token would prove an old disk current.
    fn set(&self, place: BatchId) {
        let words = (*self.0).as_ref();
        words[0].store(place.boot, Release);
        words[1].store(place.token, Release);
    }
}

/// An erased one, which no other process sees.
impl Default for Marker {
    fn default() -> Self {
        Self::new(MarkerWords::default())
    }
}

impl fmt::Debug for Marker {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(f)
    }
}

/// One batch of one start. A counter across starts would not do, since two starts may go on from the same disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchId {
    pub boot: BootId,
    pub token: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    place: BatchId,
    /// The marker that proved the log at this start. It stays until the first batch is synced.
    origin: Option<BatchId>,
    /// Of every group's state and last index, since a log has many files and any one may be old.
    digest: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Current,
    /// There is no marker, as after a loss of power.
    Unknown,
    /// The log is not the one that was last written here.
    Outdated,
}

pub(crate) struct Stamper {
    marker: Marker,
    boot: BootId,
    origin: Option<BatchId>,
    fingerprints: BTreeMap<ShardId, u64>,
    digest: u64,
    is_revoked: bool,
}

impl Stamper {
    pub fn new(marker: Marker, boot: BootId) -> Self {
        Self { marker, boot, origin: None, fingerprints: BTreeMap::new(), digest: 0, is_revoked: false }
    }

    pub fn note_state(&mut self, group: ShardId, state: &[u8], last_index: u64) {
        let fingerprint = xxh3_64_with_seed(state, xxh3_64(&group.to_le_bytes()) ^ last_index);
        self.digest ^= fingerprint ^ self.fingerprints.insert(group, fingerprint).unwrap_or(0);
    }

    pub fn note_cleared(&mut self, group: ShardId) {
        self.digest ^= self.fingerprints.remove(&group).unwrap_or(0);
    }

    /// Takes in a whole log, and returns its last stamp.
    pub fn note_stored(&mut self, groups: &[StoredGroup]) -> Result<Option<Stamp>, ReadError> {
        let mut stamp = None;
        for &StoredGroup { group, ref state, last_index } in groups {
            match group {
                STAMP => stamp = Some(decode_stored(group, state)?),
                TICKETS | STARTS | RECORDS => self.note_state(group, state, 0),
                _ => {
                    let base = decode_stored::<LogState>(group, state)?.base;
                    self.note_state(group, state, last_index.unwrap_or(0).max(base.index));
                }
            }
        }
        Ok(stamp)
    }

    pub fn adds_up_to(&self, stamp: Stamp) -> bool {
        stamp.digest == self.digest
    }

    /// At the start, once all stored states have been noted.
    pub fn judge(&mut self, stored: Option<Stamp>) -> Verdict {
        let marked = self.marker.get();
        let has_reached = |stamp: Stamp, marked: BatchId| {
            stamp.origin == Some(marked)
                || stamp.place.boot == marked.boot && stamp.place.token >= marked.token
        };
        match (stored, marked) {
            (Some(stamp), _) if !self.adds_up_to(stamp) => Verdict::Outdated,
            (_, None) => Verdict::Unknown,
            (Some(stamp), Some(place)) if has_reached(stamp, place) => {
                self.origin = marked;
                Verdict::Current
            }
            _ => Verdict::Outdated,
        }
    }

    pub fn stamp(&self, token: u64) -> Stamp {
        Stamp { place: BatchId { boot: self.boot, token }, origin: self.origin, digest: self.digest }
    }

    pub fn mark_synced(&self, token: u64) {
        self.marker.set(BatchId { boot: self.boot, token: if self.is_revoked { u64::MAX } else { token } });
    }

    /// Makes the next start on this machine find its log outdated.
    pub fn revoke_proof(&mut self) {
        self.is_revoked = true;
        self.mark_synced(0);
    }

    pub fn boot(&self) -> BootId {
        self.boot
    }
}
