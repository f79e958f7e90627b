//! What raft-engine needs to know of an entry.

use raft::eraftpb;

pub struct Entries;

impl raft_engine::MessageExt for Entries {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}

/// At most what a file holds for an entry beside its data.
pub const ENTRY_BYTES: u64 = 32;
