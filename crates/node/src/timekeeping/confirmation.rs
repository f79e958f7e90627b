//! Nothing on a machine shows a suspend that its clocks have missed, so its verdict may be out of date at any moment.
//! It was not when a call came, if enough clocks that were read afterwards agree with it.

use std::collections::BTreeSet;

use tidewell_model::cluster::QuestionStamp;
use tidewell_model::{Millis, Text};

/// Half of nine or ten machines. Asking half of a large cluster for each call would swamp it.
const MOST_CLOCKS: usize = 5;
/// A question may have been lost, and other machines may answer sooner.
const REPEAT_AFTER: Millis = 200;

/// Polls are numbered, and one is open at a time.
pub(super) struct Confirmation {
    /// Added to the numbers in stamps, so that no answer to a round or to an earlier start counts.
    offset: u64,
    opened: u64,
    closed: u64,
    is_wanted: bool,
    opened_at: Millis,
    asked_at: Millis,
    agreeing: BTreeSet<Text>,
    /// How many clocks agreed in the last round, if that asked all. No more can be expected.
    pub available: Option<usize>,
}

impl Confirmation {
    pub fn new(first_round: u64) -> Self {
        Self {
            offset: first_round.wrapping_add(1 << 63),
            opened: 0,
            closed: 0,
            is_wanted: false,
            opened_at: 0,
            asked_at: 0,
            agreeing: BTreeSet::new(),
            available: None,
        }
    }

    /// Returns the number of a poll that has yet to open.
    pub fn want(&mut self) -> u64 {
        self.is_wanted = true;
        self.opened + 1
    }

    pub fn closed(&self) -> u64 {
        self.closed
    }

    pub fn is_of_poll(&self, stamp: QuestionStamp) -> bool {
        stamp.round.wrapping_sub(self.offset) <= self.opened
    }

    /// Returns whether it is for the latest poll.
    pub fn hear_agreement(&mut self, stamp: QuestionStamp, machine: &Text) -> bool {
        let counts = stamp.round.wrapping_sub(self.offset) == self.opened;
        self.agreeing.extend(counts.then(|| machine.clone()));
        counts
    }

    pub fn has_agreed(&self, machine: &Text) -> bool {
        self.agreeing.contains(machine)
    }

    pub fn open_since(&self) -> Option<Millis> {
        (self.closed < self.opened).then_some(self.opened_at)
    }

    /// Whether polls make do with fewer clocks than a large cluster owes them.
    pub fn is_short_of_clocks(&self) -> bool {
        self.available.is_some_and(|count| count < MOST_CLOCKS)
    }

    /// A verdict from a round that began later needs no poll.
    pub fn on_round_over(&mut self, began_at: Millis) {
        if began_at > self.opened_at {
            self.closed = self.opened;
        }
    }

    /// Nor does one that claims no latest time.
    pub fn close_all(&mut self) {
        self.opened += u64::from(std::mem::take(&mut self.is_wanted));
        self.closed = self.opened;
    }

    /// Returns the stamp of the questions that are to be sent now, if any.
    pub fn advance(&mut self, now: Millis, machines: usize, own_agrees: bool) -> Option<QuestionStamp> {
        let needed = machines.div_ceil(2).min(MOST_CLOCKS).min(self.available.unwrap_or(usize::MAX));
        if needed <= usize::from(own_agrees) {
            self.close_all();
        } else if needed <= usize::from(own_agrees) + self.agreeing.len() {
            self.closed = self.opened;
        }
        if self.closed == self.opened {
            std::mem::take(&mut self.is_wanted).then_some(())?;
            (self.opened, self.opened_at, self.agreeing) = (self.opened + 1, now, BTreeSet::new());
        } else if now < self.asked_at + REPEAT_AFTER {
            return None;
        }
        self.asked_at = now;
        Some(QuestionStamp { round: self.offset.wrapping_add(self.opened), asked_at: now })
    }
}
