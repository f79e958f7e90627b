//! The runner, and the paused runs of all the thread's spaces.
//!
//! Paused runs have few places, so a blocked one may be dropped to let another start; its job finds
//! out when it wants to resume, and starts again. The run that has done least goes first. A run that
//! was only preempted is never dropped, since long runs could then keep each other from ever ending.
//! While those take all the places, spaces wait for one in a line.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use tidewell_model::Millis;
use tidewell_model::run::Runner;

use crate::ids::SpaceId;

const PREEMPTED: u64 = u64::MAX;
/// Each paused run has a memory of its own, which falls out of the processor's caches when there are many.
/// So beyond a few, a run that has read little is not kept.
const FEW_RUNS: usize = 48;
const SHORT_RUN: u64 = 64;
/// How long a free place is kept for a space that may no longer want it.
const OFFER_LASTS: Millis = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RunKey {
    work_done: u64,
    number: Reverse<u64>,
}

pub struct Engine<R: Runner> {
    // Declared first, so that paused runs end before their runner does.
    paused: BTreeMap<RunKey, R::Paused>,
    pub runner: R,
    next_number: u64,
    /// The spaces that wait for a place, and when each last asked.
    line: VecDeque<(SpaceId, Millis)>,
    /// Since when one has been free for the first of them.
    offered_at: Option<Millis>,
}

impl<R: Runner> Engine<R> {
    pub fn new(runner: R) -> Self {
        Self { paused: BTreeMap::new(), runner, next_number: 0, line: VecDeque::new(), offered_at: None }
    }

    /// The run may have grown since it started, so others may have to go for it.
    /// `None` if it is cheaper to start it again.
    pub fn keep_blocked(&mut self, run: R::Paused, work_done: u64) -> Option<RunKey> {
        if work_done < SHORT_RUN && (self.paused.len() >= FEW_RUNS || self.runner.is_cheap_to_repeat(&run)) {
            return None;
        }
        self.free_a_place();
        Some(self.keep(run, work_done))
    }

    pub fn keep_preempted(&mut self, run: R::Paused) -> RunKey {
        self.keep(run, PREEMPTED)
    }

    fn keep(&mut self, run: R::Paused, work_done: u64) -> RunKey {
        self.next_number += 1;
        let key = RunKey { work_done, number: Reverse(self.next_number) };
        self.paused.insert(key, run);
        key
    }

    pub fn take(&mut self, key: RunKey) -> Option<R::Paused> {
        self.paused.remove(&key)
    }

    /// Whether the space may start a run that can be paused. If not, one that `waits` keeps its place in the line.
    pub fn take_place(&mut self, space: SpaceId, waits: bool, now: Millis) -> bool {
        let is_free = self.free_a_place();
        self.offered_at = (is_free && !self.line.is_empty()).then(|| self.offered_at.unwrap_or(now));
        if let Some(since) = self.offered_at.take_if(|since| now >= *since + OFFER_LASTS) {
            self.line.retain(|(waiter, asked_at)| waits && *waiter == space || *asked_at > since);
        }
        // A new run must not take what an older one of its space has waited for.
        let gets_it = is_free && self.line.front().is_none_or(|(first, _)| waits && *first == space);
        if waits && gets_it {
            self.line.pop_front();
            self.offered_at = None;
        } else if waits {
            match self.line.iter_mut().find(|(waiter, _)| *waiter == space) {
                Some((_, asked_at)) => *asked_at = now,
                None => self.line.push_back((space, now)),
            }
        }
        gets_it
    }

    /// False if preempted runs take up all the places.
    fn free_a_place(&mut self) -> bool {
        while !self.runner.has_room() {
            match self.paused.first_entry() {
                Some(cheapest) if cheapest.key().work_done != PREEMPTED => drop(cheapest.remove()),
                _ => return false,
            }
        }
        true
    }
}
