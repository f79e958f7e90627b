//! What a shard's leader and its other copies tell each other before a planned move. It decides only where and when
//! the leadership goes, so any of it may be lost, late or wrong.

use serde::{Deserialize, Serialize};

use crate::{CodeHash, DocId, Leadership, Millis, Name, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SuccessionMessage {
    AskForRoom,
    Room(LeadCapacity),
    /// The receiver is about to lead the shard. It answers once it has loaded what these spaces use.
    Prepare {
        shard: ShardId,
        leadership: Leadership,
        load: u64,
        /// The sender lags, perhaps because of this very shard. Only 0.4.0 reads it.
        is_suspect: bool,
        spaces: Vec<WorkingSet>,
    },
    Prepared {
        shard: ShardId,
        leadership: Leadership,
    },
    /// From version 5. During a surge, the [`WorkingSet::usual`] of at most 4,096 spaces, in case the sender fails.
    Usual(Vec<(Name, u32)>),
}

/// How much more a store could lead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Room")]
pub struct LeadCapacity {
    /// The thousandths of the time in which its lanes work, or wait for a core to go on.
    pub busy: u64,
    /// The requests a second that keep them so busy.
    pub load: u64,
    /// Those of the shards that it is about to lead, or has only just begun to.
    pub coming_load: u64,
    /// The shards of both kinds.
    pub leads: u64,
    /// How long work waits in its queues.
    pub delay: Millis,
    /// Its queues have been short for seconds.
    pub is_calm: bool,
    /// It is overloaded, or its link may be.
    pub is_wary: bool,
}

/// The names of what a space has lately used. It holds no value, so it cannot be out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkingSet {
    pub space: Name,
    /// About its commits in the last few seconds.
    pub activity: u64,
    /// The rows and kilobytes that its clients bring in a calm minute.
    pub usual: u32,
    pub codes: Vec<CodeHash>,
    pub docs: Vec<DocId>,
}
