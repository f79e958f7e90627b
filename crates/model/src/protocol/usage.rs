//! What programs have used: as a holder reports it, and as it is read.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Millis, Name, Seq, Tenant, Text};

/// Since 1970.
pub type Hour = u64;
pub const HOUR: Millis = 3_600_000;
/// How long a holder tries to hand a report in.
pub const REPORT_PATIENCE: Millis = 60_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub runs: u64,
    pub failed: u64,
    pub queries: u64,
    pub failed_queries: u64,
    pub cpu_micros: u64,
    pub requests: u64,
    pub bytes_written: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.runs += more.runs;
        self.failed += more.failed;
        self.queries += more.queries;
        self.failed_queries += more.failed_queries;
        self.cpu_micros += more.cpu_micros;
        self.requests += more.requests;
        self.bytes_written += more.bytes_written;
    }
}

/// What a holder has counted since its last one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub epoch: Epoch,
    /// It rises within an epoch, though not by one.
    pub number: u64,
    pub hour: Hour,
    pub items: Vec<Item>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub program: Name,
    pub counts: Counts,
    /// It counts only if the lease got as far as this seq. Otherwise the next holder does its work again.
    pub rests_on: Seq,
    /// The seq of the state that the last of its failed queries saw.
    pub query_failed_at: Seq,
}

/// What each line of an answer stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum By {
    Hour,
    Program,
    Space,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub hours: std::ops::Range<Hour>,
    /// A prefix of their names.
    pub programs: Text,
    pub by: By,
    pub with_former_tenants: bool,
    pub after: Option<Line>,
    pub limit: u32,
}

/// Names a line of an answer. What has been summed over is `None`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Line {
    pub hour: Option<Hour>,
    pub tenant: Tenant,
    pub program: Option<Name>,
}
