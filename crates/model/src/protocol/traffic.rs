//! What nodes have lately served and suffered, for an operator. Nothing is sent unless one asks.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::event::EventId;
use crate::trace::{MOST_STEPS, Noted, Search};
use crate::{Millis, NodeId, UnixMs};

pub const STEP: Millis = 5_000;
pub const STEPS: usize = 180;
/// The first ends at [`FIRST_BUCKET_MICROS`], each further one twice as late, and the last never.
pub const BUCKETS: usize = 18;
pub const FIRST_BUCKET_MICROS: u64 = 250;
const MOST_TROUBLES_OF_A_KIND: usize = 40;

/// Counts that can be added over nodes and over time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Tally {
    pub requests: u64,
    /// Those that got 429 or a 5xx.
    pub errors: u64,
    pub events: u64,
    pub cpu_ms: u64,
    pub latencies: [u64; BUCKETS],
}

impl Tally {
    pub fn combine(self, other: Self, each: fn(u64, u64) -> u64) -> Self {
        Self {
            requests: each(self.requests, other.requests),
            errors: each(self.errors, other.errors),
            events: each(self.events, other.events),
            cpu_ms: each(self.cpu_ms, other.cpu_ms),
            latencies: std::array::from_fn(|bucket| each(self.latencies[bucket], other.latencies[bucket])),
        }
    }
}

/// The sum over some nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// The newest comes first. Nodes' steps are matched by their age, so no clock need be right.
    pub steps: VecDeque<Tally>,
    pub silent: Vec<NodeId>,
    /// No node was found to pass the question on to these.
    pub unasked: Vec<NodeId>,
}

impl Traffic {
    pub fn merge(&mut self, other: Self) {
        self.steps.resize(self.steps.len().max(other.steps.len()), Tally::default());
        for (sum, step) in self.steps.iter_mut().zip(other.steps) {
            *sum = sum.combine(step, u64::saturating_add);
        }
        self.silent.extend(other.silent);
        self.unasked.extend(other.unasked);
    }
}

/// `docs/monitoring.md` gives each one's unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SignKind {
    Requests,
    Errors,
    Event,
    Start,
    Pause,
    Disk,
    Compaction,
    Stolen,
    Cores,
    Queue,
    Overload,
    Leaderless,
    CutLink,
    Timers,
}

/// Something that shows a node to be slow, or explains it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sign {
    pub kind: SignKind,
    pub amount: u64,
    pub event: Option<EventId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trouble {
    pub node: NodeId,
    /// The steps that it has lasted for, by its node's time.
    pub during: Range<UnixMs>,
    pub worst: Sign,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Topic {
    /// All that version 5 can ask.
    Traffic,
    TrafficAndTroubles,
    Steps(Box<Search>),
    /// From version 7.
    Offspring(Box<crate::trace::Offspring>),
}

/// What some nodes have answered. Its size does not grow with their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    pub traffic: Traffic,
    /// How many nodes each of the traffic's steps is the sum of.
    pub counted: Vec<u32>,
    /// The worst of each kind.
    pub troubles: Vec<Trouble>,
    /// The earliest. With more than [`MOST_STEPS`], some may be left out.
    pub steps: Vec<Noted>,
}

impl Findings {
    pub fn of_nodes(count: usize, traffic: Traffic) -> Self {
        Self { counted: vec![count as u32; traffic.steps.len()], traffic, ..Self::default() }
    }

    pub fn merge(&mut self, other: Self) {
        self.traffic.merge(other.traffic);
        self.counted.resize(self.counted.len().max(other.counted.len()), 0);
        self.counted.iter_mut().zip(other.counted).for_each(|(sum, count)| *sum += count);

        self.troubles.extend(other.troubles);
        self.troubles.sort_by_key(|it| (it.worst.kind, std::cmp::Reverse(it.worst.amount), it.during.start));
        let kinds = self.troubles.chunk_by(|a, b| a.worst.kind == b.worst.kind);
        self.troubles = kinds.flat_map(|all| all.iter().take(MOST_TROUBLES_OF_A_KIND).cloned()).collect();

        self.steps.extend(other.steps);
        self.steps.sort_by_key(|noted| noted.at);
        self.steps.truncate(MOST_STEPS + 1);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrafficMessage {
    AskOwn(u64),
    /// The receiver is to ask each of these for its own, and answer with their sum.
    AskOthers(u64, Vec<NodeId>),
    Answer(u64, Traffic),
    /// From version 6, in place of those. Without nodes, the receiver answers for itself.
    Ask(u64, Topic, Vec<NodeId>),
    Tell(u64, Box<Findings>),
}
