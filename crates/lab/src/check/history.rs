//! The record of a run: one JSON line for each thing that a client sent and got.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidewell_model::{Seq, Text};

use super::clocks::{Stamp, WallClock};
use super::query::{Question, Report};
use super::script::{Cell, Range, Receipt, Script, Tag, Upgrade};

/// On the recorder's own monotonic clock. No node's clock orders anything.
pub type Micros = u64;

/// The code of a refusal or failure in a full space. Only a flood of triggers passes another limit.
pub const SPACE_FULL: &str = "limit_exceeded";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Empty if it is about the whole cluster.
    pub space: Text,
    /// Before the first attempt.
    pub sent: Micros,
    /// After the last attempt.
    pub answered: Micros,
    pub entry: Entry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// A repeat under the same key has the same script. Without an answer it may have been accepted.
    Post {
        program: Text,
        script: Script,
        answer: Option<Accepted>,
    },
    /// These posts were one request, in this order.
    Batch(Vec<Tag>),
    /// A client has asked to retry all failures whose handlers threw, without looking at them.
    ThrownRetried,
    Commit {
        commit: Commit,
        answer: CommitAnswer,
    },
    Read {
        selection: Selection,
        seq: Seq,
        docs: Vec<SeenDoc>,
    },
    /// What a watcher had after an update, absent documents left out. It was sent when the watch began.
    Update {
        watched: Watched,
        seq: Seq,
        docs: Vec<SeenDoc>,
    },
    /// A page of the change feed of all spaces.
    Changes {
        consumer: Tag,
        part: Text,
        told: Vec<Told>,
        is_current: bool,
    },
    /// What a client had as a query's answer at a seq.
    Query {
        question: Question,
        via: Via,
        seq: Seq,
        report: Report,
    },
    /// Without a seq it may take effect at any later time.
    Deploy {
        program: Text,
        release: u32,
        seq: Option<Seq>,
    },
    /// `Mismatch` says that no program had the old code.
    Upgrade {
        upgrade: Upgrade,
        answer: CommitAnswer,
    },
    /// A new value for the space's secret. Without a seq it may take effect at any later time.
    Secret {
        value: Text,
        seq: Option<Seq>,
    },
    /// The only attempt at this post or commit was refused, since the space was full.
    Refused(Tag),
    /// An attempt at a call has reached the outside server.
    Attempt(Attempt),
    /// All that a space's requests with a policy have met.
    Calls(Box<super::calls::Calls>),
    /// All that an operator has released under one prefix, and what its spaces' runs have seen.
    Rollouts(Box<super::rollouts::Rollouts>),
    /// What the error of a run that threw or rejected says that it saw.
    FailedRun(Receipt),
    /// An entry in the list of failures.
    Failure(Failure),
    /// An answer that none of the above can hold.
    Surprise {
        request: String,
        code: Text,
        answer: String,
    },

    /// Loads in this space were made to fail, at most for this span of time.
    LoadsFailed,
    /// Stores had a small limit on each space's size, at most for this span of time.
    SizesLimited,
    /// Throughout, one commit had no room for the triggers of a [flood](Script::floods).
    TriggersLimited,
    /// No program had a trigger on a derived value.
    NothingFollowed,
    /// Stores came back from snapshots. It was sent before the first was taken, and answered once they had stopped.
    Restored,
    /// The same for a backup, which must hold each effect with its sender, and nothing from after it was `finished`.
    RestoredFromBackup {
        finished: Micros,
    },
    /// If there is one of these, they describe every node's clock at all times. Otherwise all clocks were right.
    WallClock(WallClock),
    /// When a seq was given out.
    Stamp {
        space: Text,
        seq: Seq,
        stamp: Stamp,
    },
    /// Any fault, for people to read.
    Fault(String),
    /// The bytes of a node's `memory`, and of each of its folders.
    Sample {
        node: Text,
        bytes: BTreeMap<String, u64>,
    },

    /// From the read-out: a run's receipt, and its version, which is the seq of its wave.
    RunReceipt {
        committed: Seq,
        receipt: Receipt,
    },
    /// From the read-out: the receipt that each direct commit writes.
    CommitReceipt {
        committed: Seq,
        tag: Tag,
    },
    /// From the read-out: a failure that is still listed.
    FailureLeft(Failure),
    /// The cluster drained and was read out in full.
    Complete,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accepted {
    pub id: Text,
    pub seq: Seq,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Pending,
    Done { result: u32, committed: Seq },
    Failed { code: Text },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub tag: Tag,
    pub expect: BTreeMap<Text, Seq>,
    pub writes: BTreeMap<Text, Cell>,
    pub skips_triggers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CommitAnswer {
    Committed(Seq),
    /// A 412, which is final: not even a late copy of the request may commit under its key.
    Mismatch,
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    Ids(Vec<Text>),
    List(Range),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Watched {
    pub ids: Vec<Text>,
    pub prefixes: Vec<Text>,
}

/// Adjacent changes of one kind and seq. Receipts are left out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Told {
    /// Empty in a reset of all.
    pub space: Text,
    pub tenant: u64,
    pub seq: Seq,
    pub tidings: Tidings,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tidings {
    Reset,
    State { cells: Vec<(Text, Cell)>, through: Text },
    Commit(Vec<(Text, Cell)>),
}

/// How a client came by a query's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Via {
    Call,
    /// It was sent when the watch began. `after` is the seq of that watch's update before it.
    Update {
        after: Option<Seq>,
    },
    /// What a watch was left with when nothing changed any more. The seq is that of a call made then.
    LastUpdate,
}

/// A document's id, version and value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeenDoc(pub Text, pub Seq, pub Cell);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attempt {
    pub tag: Tag,
    pub stamp: u32,
    pub key: Text,
    pub secret: Option<Text>,
    /// What its URL has after the server's address.
    pub path: Text,
    /// The digest of its status and body, unless it was made to fail. No two answers are alike.
    pub answer: Option<u32>,
    /// Whether that answer is no success.
    pub is_refusal: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    pub id: Text,
    /// `None` if its payload is no script.
    pub tag: Option<Tag>,
    pub code: Text,
    pub message: String,
    pub gap: Option<Gap>,
    pub failed_at: u64,
}

/// A followed value's change that was listed as a failure of this program's trigger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    pub program: Text,
    pub before: Cell,
    pub after: Cell,
    /// A restore may have undone it.
    pub is_in_doubt: bool,
}

impl Failure {
    /// Whether a commit had no room for the `onChange` events of its run.
    pub fn is_for_triggers(&self) -> bool {
        self.code == "limit_exceeded" && self.message.contains("onChange events")
    }

    /// Whether it is a delayed send whose cancel no clock can judge.
    pub fn is_undecided(&self) -> bool {
        self.code == "undeliverable" && self.message.contains("cancelled in time")
    }

    /// The target that is said to have lost effects, and their numbers.
    pub fn lost_effects(&self) -> Option<(&str, RangeInclusive<u64>)> {
        let rest = self.message.strip_prefix("the space \"").filter(|_| self.code == "undeliverable")?;
        let (target, rest) = rest.split_once("\" was rolled back, and has lost the effects number ")?;
        let (first, last) = rest.strip_suffix(" from this one")?.split_once(" to ")?;
        Some((target, first.parse().ok()?..=last.parse().ok()?))
    }
}

pub fn read(path: &Path) -> Result<Vec<Record>> {
    let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
    let parse = |(index, line): (usize, std::io::Result<String>)| {
        serde_json::from_str(&line?).with_context(|| format!("{}, line {}", path.display(), index + 1))
    };
    BufReader::new(file).lines().enumerate().map(parse).collect()
}
