//! What the cluster did and why, as `tidewell cluster history` tells it. From version 6.

use serde::{Deserialize, Serialize};

use crate::{Name, ShardId, UnixMs};

/// The control group keeps so many, and drops the oldest.
pub const KEPT_RECORDS: u64 = 10_000;
pub const MOST_RECORDS_ASKED: u64 = 1_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// Counts from 1.
    pub seq: u64,
    /// By the clock of the control group's leader.
    pub at: UnixMs,
    pub kind: RecordKind,
    pub reason: Option<Reason>,
    pub shard: Option<ShardId>,
    /// Whom it happened to, or the shard's leader.
    pub node: Option<Name>,
    /// The stores that lose the leadership or a copy, and those that gain one.
    pub from: Vec<Name>,
    pub to: Vec<Name>,
}

/// The first three are orders. The others are what the controller has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordKind {
    Handover,
    Move,
    Split,
    /// A shard has a new leader that no order named.
    Leader,
    Joined,
    Restarted,
    Down,
    Back,
    Stalled,
    Retired,
}

/// Of several that apply, the first is given. `docs/placement.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Loss,
    Stuck,
    Retirement,
    Control,
    Return,
    Surplus,
    Disk,
    Waiting,
    Overload,
    Size,
    Growth,
    Zone,
    Team,
    Join,
    Share,
    Election,
    Stop,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Oldest first.
    pub records: Vec<Record>,
    /// The seq of the newest record that there is, or 0.
    pub last: u64,
}
