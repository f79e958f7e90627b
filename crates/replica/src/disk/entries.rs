//! What raft-engine needs to know of an entry.

use raft::eraftpb;

pub struct Entries;

impl raft_engine::MessageExt for Entries {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}
