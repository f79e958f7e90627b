//! Raft groups, their log, state engine, snapshots and recovery.
