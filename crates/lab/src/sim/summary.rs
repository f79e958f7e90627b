//! What many seeds did together. Summaries from several machines add up.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tidewell_model::{Millis, mark};

use super::trial::Passed;

/// More would mostly repeat the first.
const FAILURES_SHOWN: usize = 10;
const FAILURE_CHARS: usize = 8_000;

#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub passed: u64,
    pub failed: BTreeMap<u64, String>,
    /// Those that passed only because a backlog got more than two minutes.
    pub needed_more_time: BTreeSet<u64>,
    pub simulated_ms: Millis,
    /// How many faults of each kind were done, and how many of each thing checked.
    pub counts: BTreeMap<String, u64>,
    /// How many of the seeds that passed reached each mark.
    pub marks: BTreeMap<String, u64>,
}

impl Summary {
    pub(super) fn of_this_program() -> Self {
        Self { marks: mark::ALL.iter().map(|mark| (mark.to_string(), 0)).collect(), ..Self::default() }
    }

    pub(super) fn add(&mut self, seed: u64, outcome: Result<Passed>) {
        match outcome {
            Ok(Passed { simulated, counts, marks, needed_more_time, .. }) => {
                self.needed_more_time.extend(needed_more_time.then_some(seed));
                let marks = marks.iter().map(|mark| (mark.to_string(), 1)).collect();
                self.merge(Self { passed: 1, simulated_ms: simulated, counts, marks, ..Self::default() });
            }
            Err(error) => {
                drop(self.failed.insert(seed, format!("{error:#}").chars().take(FAILURE_CHARS).collect()))
            }
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.passed += other.passed;
        self.failed.extend(other.failed);
        self.needed_more_time.extend(other.needed_more_time);
        self.simulated_ms += other.simulated_ms;
        for (sums, parts) in [(&mut self.counts, other.counts), (&mut self.marks, other.marks)] {
            parts.into_iter().for_each(|(what, count)| *sums.entry(what).or_default() += count);
        }
    }

    pub fn unreached(&self) -> impl Iterator<Item = &str> {
        self.marks.iter().filter(|(_, seeds)| **seeds == 0).map(|(mark, _)| mark.as_str())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>12} {what}"))?;
        writeln!(
            f,
            "{} of {} marks were reached",
            self.marks.len() - self.unreached().count(),
            self.marks.len()
        )?;
        self.unreached().try_for_each(|mark| writeln!(f, "   unreached {mark}"))?;
        if !self.needed_more_time.is_empty() {
            writeln!(f, "a backlog needed more than two minutes in seeds {:?}", self.needed_more_time)?;
        }
        for (seed, error) in self.failed.iter().take(FAILURES_SHOWN) {
            writeln!(f, "seed {seed} FAILED: {error}")?;
        }
        let (passed, failed, hours) = (self.passed, self.failed.len(), self.simulated_ms as f64 / 3.6e6);
        write!(f, "{passed} seeds passed, in {hours:.1} simulated hours, and {failed} failed")
    }
}
