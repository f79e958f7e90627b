//! What nodes have lately served, for an operator. Nothing is sent unless one asks.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{Millis, NodeId};

pub const STEP: Millis = 5_000;
pub const STEPS: usize = 180;
/// The first ends at [`FIRST_BUCKET_MICROS`], each further one twice as late, and the last never.
pub const BUCKETS: usize = 18;
pub const FIRST_BUCKET_MICROS: u64 = 250;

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TrafficMessage {
    AskOwn(u64),
    /// The receiver is to ask each of these for its own, and answer with their sum.
    AskOthers(u64, Vec<NodeId>),
    Answer(u64, Traffic),
}
