//! The one wave that is in flight, and when the next must go.
//!
//! It holds the whole view as it was at the cut. Only the feed, or a repair in its place, tells its fate, so it takes effect in order
//! with the changes around it. Until then it is sent again as it is. If the lease ends first, the space just forgets it: the next holder
//! finds its events either handled or pending.

use std::sync::Arc;

use tidewell_model::Millis;
use tidewell_model::feed::Change;
use tidewell_model::wave::{Verdict, Wave, WaveFate};

use super::oversize::Oversize;
use crate::cache::Undo;
use crate::rare::Rare;
use crate::size::{KIB, Size};

/// Change rows that dirtied nothing wait this long, or until there are this many bytes of them, for a
/// wave that has another reason to go.
const CHANGES_LINGER: Millis = 1_000;
const CHANGES_BYTES: usize = 256 * KIB;
/// Stale marks alone wait this long for the loads that would make them needless.
pub const MARKS_LINGER: Millis = 20;
const ASK_TO_WRITE_AFTER: Millis = 1_000;
const RESEND_AFTER_ERROR: Millis = 100;

pub struct Flight {
    pub wave: Arc<Wave>,
    pub undo: Undo,
    /// Some of its runs have been withdrawn, and the others are back in the open wave.
    pub doomed: bool,
    resend_at: Option<Millis>,
}

#[derive(Default)]
pub struct Waves {
    last_number: u64,
    flight: Option<Flight>,
    /// When a wave must go, even with nothing in it.
    send_by: Option<Millis>,
    change_bytes: usize,
    /// Its deltas may have been the cause, or that it claimed to have read everything. So the next wave does without either.
    was_last_refused: bool,

    /// The store takes no writes until it hears that the followed values are current. But the commit that it waits to
    /// let in may be refused, so a wave asks again at this time.
    must_catch_up: Option<Millis>,
    /// It guards its own state.
    pub oversize: Rare<Oversize>,
}

impl Waves {
    pub fn in_flight(&self) -> bool {
        self.flight.is_some()
    }

    pub fn is_quiet(&self) -> bool {
        self.flight.is_none() && self.send_by.is_none()
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.flight.as_ref().map_or(self.send_by, |flight| flight.resend_at)
    }

    pub fn doom(&mut self) -> &Wave {
        let flight = self.flight.as_mut().expect("sent runs are in a wave");
        flight.doomed = true;
        &flight.wave
    }

    /// For one that no leader has judged yet.
    pub fn flight_mut(&mut self) -> &mut Flight {
        self.flight.as_mut().expect("it has been launched")
    }

    /// Whether no wave can commit after a snapshot in which `last` was the last.
    pub fn ended_with(&self, last: Option<WaveFate>) -> bool {
        self.flight.is_none() || last.is_some_and(|fate| fate.number == self.last_number)
    }

    pub fn continue_after(&mut self, last: Option<WaveFate>) {
        self.last_number = last.map_or(0, |fate| fate.number);
    }

    /// Where triggers follow derived values, other writes may be waiting to hear that those are current.
    pub fn note_change(&mut self, change: &Change, has_followers: bool, now: Millis) {
        self.change_bytes += change.size();
        let linger = if has_followers { MARKS_LINGER } else { CHANGES_LINGER };
        self.send_no_later_than(if self.change_bytes < CHANGES_BYTES { now + linger } else { now });
    }

    pub fn send_no_later_than(&mut self, at: Millis) {
        self.send_by = Some(self.send_by.map_or(at, |set| set.min(at)));
    }

    pub fn is_due(&self, now: Millis) -> bool {
        self.send_by.is_some_and(|at| at <= now)
    }

    /// At a cut. True if a wave had to go by some time.
    pub fn take_deadline(&mut self) -> bool {
        self.send_by.take().is_some()
    }

    /// When a wave asks again, while the store takes no writes before the followed values.
    pub fn must_catch_up(&self) -> Option<Millis> {
        self.must_catch_up
    }

    pub fn may_take_short_cuts(&self) -> bool {
        !self.was_last_refused
    }

    /// If the last wave had too many, how many runs the next may have.
    pub fn most_runs(&self) -> Option<usize> {
        self.oversize.used()?.most_runs_after(self.last_number)
    }

    pub fn next_number(&self) -> u64 {
        self.last_number + 1
    }

    pub fn launch(&mut self, wave: Arc<Wave>, undo: Undo) {
        (self.last_number, self.change_bytes) = (wave.number, 0);
        self.flight = Some(Flight { wave, undo, doomed: false, resend_at: None });
    }

    /// False if that wave's fate is known already.
    pub fn on_answer(&mut self, number: u64, is_decided: bool, now: Millis) -> bool {
        let flight = self.flight.as_mut().filter(|flight| flight.wave.number == number);
        flight.map(|flight| flight.resend_at = (!is_decided).then_some(now + RESEND_AFTER_ERROR)).is_some()
    }

    pub fn take_due_resend(&mut self, now: Millis) -> Option<Arc<Wave>> {
        let flight = self.flight.as_mut()?;
        flight.resend_at.take_if(|at| *at <= now).map(|_| flight.wave.clone())
    }

    /// `None` if the fate is of an earlier wave.
    pub fn land(&mut self, fate: WaveFate) -> Option<Flight> {
        let flight = self.flight.take_if(|flight| flight.wave.number == fate.number)?;
        self.was_last_refused = fate.verdict != Verdict::Committed;
        Some(flight)
    }

    pub fn on_committed(&mut self, wave: &Wave) {
        self.oversize.if_used(Oversize::on_committed);
        self.must_catch_up.take_if(|_| wave.followed_are_current || wave.asks_to_write);
        self.must_catch_up.inspect(|&at| self.send_no_later_than(at));
    }

    pub fn on_refused(&mut self, wave: &Wave, verdict: Verdict, now: Millis) {
        self.send_no_later_than(now + MARKS_LINGER);
        self.oversize.on_refused(wave, verdict);
        if verdict == Verdict::FollowedFirst {
            self.must_catch_up = Some(now + ASK_TO_WRITE_AFTER);
        }
    }
}
