//! What the core takes from its driver and hands back.

use bytes::Bytes;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{BootId, Millis, NodeId, ShardId};

use crate::{LogBatch, Marker, SnapshotJob};

const MIB: usize = 1 << 20;
/// An entry of this size takes no further request's writes, so that it always fits in a message.
pub const FULL_ENTRY_BYTES: usize = 2 * MIB;

#[derive(Clone, Debug)]
pub struct Config {
    pub node: NodeId,
    pub boot: BootId,
    /// The source of all randomness. It must differ between starts.
    pub seed: u64,
    /// Without the one that the last start had, every copy waits for all other voters.
    pub marker: Marker,
    /// The disk's files are copies, so they may be old, and their originals may still have a marker.
    pub is_copied: bool,
    /// The number of a start on an empty disk. If it is not above the store's earlier ones, all copies recover twice.
    pub first_start_number: u64,
    pub heartbeat_ms: Millis,
    /// A follower campaigns after this much silence from its leader, and each further one a sixth later.
    pub election_ms: Millis,
    /// How long a leader lets an idle group go without heartbeats of its own.
    pub quiet_ms: Millis,
    /// A voter that is silent for this long stops being one.
    pub demote_ms: Millis,
    /// The engine is flushed, and the log cut, after this much has been applied, or half as much if that suits it...
    pub flush_bytes: usize,
    /// ...or this long after anything was.
    pub flush_ms: Millis,
    /// A leader signals back-pressure above this much that is written but not applied.
    pub pending_bytes: usize,
    /// The size that appends to a lagging copy and chunks of snapshots aim for.
    pub chunk_bytes: usize,
    /// The node sends and takes in copies at up to twice this in all, and at an eighth of it while its events wait.
    /// It always sends this much to those that their groups need.
    pub snapshot_bytes_per_s: usize,
}

impl Config {
    pub fn new(node: NodeId, boot: BootId, seed: u64) -> Self {
        Self {
            node,
            boot,
            seed,
            marker: Marker::default(),
            is_copied: false,
            first_start_number: 1,
            heartbeat_ms: 100,
            election_ms: 900,
            quiet_ms: 30_000,
            demote_ms: 8_000,
            flush_bytes: 256 * MIB,
            flush_ms: 300_000,
            pending_bytes: 8 * MIB,
            chunk_bytes: MIB / 4,
            snapshot_bytes_per_s: 64 * MIB,
        }
    }

    /// A start reads all entries since the last flush into memory, while its caches are empty. So a small node flushes sooner.
    pub fn within(self, memory_bytes: usize) -> Self {
        let most = self.flush_bytes.min((memory_bytes / 2).max(32 * MIB));
        // The copies of a shard apply the same bytes, and would otherwise all flush at the same moments.
        Self { flush_bytes: most - (self.seed as usize) % (most / 8 + 1), ..self }
    }

    /// How long messages may wait for a follower that the quorum does not need.
    pub(crate) fn spare_delay_ms(&self) -> Millis {
        self.heartbeat_ms / 5
    }

    /// A snapshot's table is written like other rows up to this size. A file of its own would be tiny.
    pub(crate) fn import_after_bytes(&self) -> usize {
        self.flush_bytes / 128
    }

    /// A transfer between two copies that makes no progress for this long is given up.
    pub(crate) fn stall_ms(&self) -> Millis {
        5 * self.election_ms
    }
}

/// The driver's work after a flush.
#[derive(Debug)]
pub struct Output<T> {
    /// To be sent as `Message::Replica`, without waiting for the log.
    pub messages: Vec<(NodeId, Bytes)>,
    /// To be written, synced and reported with `log_synced`.
    pub log: Option<LogBatch>,
    /// Asks for the engine to be flushed, and for `engine_flushed` then. One flush runs at a time.
    pub flush_engine: bool,
    /// To be run in any order, and their results given to `chunk_read`.
    pub snapshot_jobs: Vec<SnapshotJob>,
    pub events: Vec<Event<T>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<T> {
    /// This node has won an election, and serves the group once its first entry has committed.
    Elected { range: HashRange, group: ShardId },
    /// This node now serves the group. Everything it held for the group earlier has come back.
    /// It `is_first` if the group's log holds only the entry that opened this term, so that nobody has served it before.
    Leading { group: ShardId, range: HashRange, term: u64, is_first: bool },
    /// It no longer does, as after an election, and before a handover or a split. What it still holds comes back
    /// later, either way.
    SteppedDown { group: ShardId },
    /// All that was written before the hold is committed and applied, and no other node had begun to
    /// lead the group at the time of the hold.
    Released { group: ShardId, item: T },
    /// Leadership ended first. What was written before the hold may or may not commit.
    Dropped { group: ShardId, item: T },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Takes no part in its group until it is proved current, or has caught up with all the other voters.
    Recovering,
    Learner,
    Follower,
    Leader,
}

/// One of this node's copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    pub group: ShardId,
    pub role: Role,
    /// Unknown to a copy that has no state yet.
    pub route: Option<Route>,
    pub applied_index: u64,
    /// It has all of the group's rows as of that index.
    pub has_state: bool,
    /// A read has failed, and the copy waits to be replaced.
    pub damaged: bool,
    /// It has not started empty, and is not known to have forgotten anything.
    pub seems_sound: bool,
    /// While it recovers: how many other copies have answered that they have all rows, and know of no damage.
    /// Damaged ones count too once it has had one of those read throughout, as it does if it has no room for them.
    pub sound_sources: usize,
    pub voters: Vec<NodeId>,
    pub others: crate::Others,
    /// The silent voters that keep it out of a group without a leader.
    pub awaited: Vec<NodeId>,
    pub size_bytes: u64,
    /// Only a leader knows these.
    pub copies: Vec<CopyStatus>,
}

/// A member of a group, as its leader sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyStatus {
    pub node: NodeId,
    pub voter: bool,
    /// Recovered, undamaged, answering, and close behind the leader now or a moment ago.
    pub caught_up: bool,
    /// How long its node has not been heard from. A copy that stays silent wants replacing.
    pub silent_ms: Millis,
    /// How long it has been behind without getting on. A wait for its own disk counts only if that stands still.
    pub stuck_ms: Millis,
}

/// Why a process must no longer speak for its store. Its next start recovers as from an old disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ousted {
    #[error("this store has been started again elsewhere, and that start has taken its place")]
    Replaced,
    #[error("a node of this name is already running; give this one another --name")]
    AlreadyRunning,
    #[error("this machine has been rolled back together with its memory; start the store again")]
    RolledBack,
}

/// Why a change of members, leader or range was not begun. All but `Invalid` pass with time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    #[error("this node does not lead the group")]
    NotLeader,
    #[error("another change of the group is under way")]
    Busy,
    #[error("the group has too few caught-up voters for this change")]
    TooFewVoters,
    #[error("{0}")]
    Invalid(&'static str),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_replays_at_most_half_of_the_memory() {
        let flush_mib = |mib| Config::new(NodeId(1), 1, 0).within(mib * MIB).flush_bytes / MIB;
        assert_eq!([16, 256, 1024, 8192].map(flush_mib), [32, 128, 256, 256]);
        let of_another = Config::new(NodeId(2), 1, u64::MAX / 3).within(1024 * MIB).flush_bytes;
        assert!((224 * MIB..256 * MIB).contains(&of_another));
    }
}
