//! Cutting a wave, and acting on its fate.
//!
//! One wave is in flight at a time, and holds the whole view as it was at the cut. Only the feed, or a
//! repair in its place, tells its fate, so it takes effect in order with the changes around it. Until
//! then it is sent again as it is. If the lease ends first, the space just forgets it: the next holder
//! finds its events either handled or pending.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::feed::Change;
use tidewell_model::request::Request;
use tidewell_model::wave::{ALL_STALE, Verdict, Wave, WaveFate, Write};
use tidewell_model::{Millis, mark};

use super::footprint::Footprint;
use crate::cache::{CellIx, Ledger};
use crate::context::{Context, Purpose};
use crate::size::{KIB, Size};
use crate::space::{Ending, Space, Start};

/// Change rows that dirtied nothing wait this long, or until there are this many bytes of them, for a
/// wave that has another reason to go.
const CHANGES_LINGER: Millis = 1_000;
const CHANGES_BYTES: usize = 256 * KIB;
/// Stale marks alone wait this long for the loads that would make them needless.
pub const MARKS_LINGER: Millis = 20;
const ASK_TO_WRITE_AFTER: Millis = 1_000;
const RESEND_AFTER_ERROR: Millis = 100;

struct Flight {
    wave: Arc<Wave>,
    undo: Vec<(CellIx, Ledger)>,
    /// Some of its runs have been withdrawn, and the others are back in the open wave.
    doomed: bool,
    /// The store has said that it has a fate.
    decided: bool,
    resend_at: Option<Millis>,
}

#[derive(Default)]
pub struct Waves {
    last_number: u64,
    flight: Option<Flight>,
    /// When a wave must go, even with nothing in it.
    send_by: Option<Millis>,
    change_bytes: usize,
    /// What the last wave said.
    pub said_all_stale: bool,
    pub said_followed_are_current: bool,
}

impl Waves {
    pub fn in_flight(&self) -> bool {
        self.flight.is_some()
    }

    pub fn is_quiet(&self) -> bool {
        self.flight.is_none() && self.send_by.is_none()
    }

    pub fn fate_is_overdue(&self) -> bool {
        self.flight.as_ref().is_some_and(|flight| flight.decided)
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.flight.as_ref().map_or(self.send_by, |flight| flight.resend_at)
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

    pub fn doom(&mut self) {
        self.flight.iter_mut().for_each(|flight| flight.doomed = true);
    }

    /// Whether no wave can commit after a snapshot in which `last` was the last.
    pub fn ended_with(&self, last: Option<WaveFate>) -> bool {
        self.flight.is_none() || last.is_some_and(|fate| fate.number == self.last_number)
    }

    pub fn send_no_later_than(&mut self, at: Millis) {
        self.send_by = Some(self.send_by.map_or(at, |set| set.min(at)));
    }
}

impl Space {
    /// Whether there is something that should not wait for a later wave.
    pub(in crate::space) fn must_send_wave(&self, now: Millis) -> bool {
        let graph = &self.graph;
        !self.journal.open.is_empty()
            || !self.queries.parked.is_empty()
            || self.contention.holds_turn()
            || self.followers.has_a_value_to_catch
            || (!graph.unsent.is_empty() && (graph.unsent_bytes > 0 || graph.dirty_count == 0))
            || self.waves.send_by.is_some_and(|at| at <= now)
    }

    pub(in crate::space) fn cut_wave(&mut self, cx: &mut Context) {
        if !self.must_send_wave(cx.now) {
            if !self.graph.unsent.is_empty() {
                self.waves.send_no_later_than(cx.now + MARKS_LINGER);
            }
            return;
        }
        self.followers.has_a_value_to_catch = false;
        let index_keeps_turn = self.index_keeps_turn(cx.now);
        let derived = self.cut_derived(cx.config.derived_bytes);
        let followed_are_current = derived.stale_count == 0 || self.followed_are_current();
        let has_news = (std::mem::replace(&mut self.waves.said_all_stale, derived.stale_count == ALL_STALE))
            | (!std::mem::replace(&mut self.waves.said_followed_are_current, followed_are_current)
                && followed_are_current
                && !self.followers.is_empty());
        let keeps_turn = index_keeps_turn || self.wave_keeps_turn();
        self.board_queries(cx);
        let awaited = has_news
            | self.waves.send_by.take().is_some()
            | (!keeps_turn && self.end_turn())
            | !self.queries.riding.is_empty();
        if !awaited && self.journal.open.is_empty() && derived.updates.is_empty() && derived.logs.is_empty() {
            return;
        }
        self.journal.send();
        self.waves.change_bytes = 0;
        self.waves.last_number += 1;
        let takes_turn = !keeps_turn && self.wave_takes_turn(cx);
        let index_lag = self.graph.lagging.report(&self.cache, cx.now);
        let (runs, writes) = (&self.journal.sent, self.last_writes());
        // Values that follow from the writes would be of no state at all, if a change of their inputs came first.
        let values = (!writes.is_empty()).then(|| Footprint::of_values(derived.values(), &self.cache));
        let wave = Wave {
            epoch: self.epoch,
            number: self.waves.last_number,
            seen: self.seq,
            reads: Footprint::read_set(runs.iter().map(|run| &run.footprint).chain(&values), &self.cache),
            spares_followed: followed_are_current || !self.bear_on_followed(&writes),
            asks_to_write: !followed_are_current
                && self.followers.must_catch_up.is_some_and(|at| at <= cx.now),
            writes,
            needs_notes: self.newborn.needs_notes(),
            first_values: self.newborn.for_the_store(&derived.updates),
            derived: derived.updates,
            stale_count: derived.stale_count,
            followed_are_current,
            handled: runs.iter().map(|run| run.handled.clone()).collect(),
            derived_logs: derived.logs,
            takes_turn,
            keeps_turn,
            index_lag,
        };
        let wave = Arc::new(wave);
        self.send_wave(cx, wave.clone());
        self.waves.flight =
            Some(Flight { wave, undo: derived.undo, doomed: false, decided: false, resend_at: None });
    }

    /// In the order in which the documents were first written, which the triggers that they fire keep.
    fn last_writes(&self) -> Vec<Write> {
        let mut writes: Vec<Write> = Vec::new();
        let mut places = BTreeMap::new();
        for run in &self.journal.sent {
            for (ix, value) in &run.writes {
                let cell = &self.cache[*ix];
                let at =
                    if cell.writers == 1 { writes.len() } else { *places.entry(*ix).or_insert(writes.len()) };
                let write = Write { id: cell.id.clone(), value: value.clone(), hops: run.hops };
                match writes.get_mut(at) {
                    Some(earlier) => *earlier = Write { hops: write.hops.min(earlier.hops), ..write },
                    None => writes.push(write),
                }
            }
        }
        writes
    }

    fn send_wave(&self, cx: &mut Context, wave: Arc<Wave>) {
        let purpose = Purpose::Wave { number: wave.number, takes_turn: wave.takes_turn };
        self.call(cx, Request::Wave(wave), purpose);
    }

    pub(in crate::space) fn on_wave_answer(&mut self, cx: &mut Context, number: u64, decided: bool) {
        let Some(flight) = self.waves.flight.as_mut().filter(|flight| flight.wave.number == number) else {
            return;
        };
        flight.decided = decided;
        flight.resend_at = (!decided).then_some(cx.now + RESEND_AFTER_ERROR);
        self.expect(self.seq, cx.now);
    }

    pub(in crate::space) fn resend_wave_if_due(&mut self, cx: &mut Context) {
        if let Some(flight) = &mut self.waves.flight
            && flight.resend_at.take_if(|at| *at <= cx.now).is_some()
        {
            let wave = flight.wave.clone();
            self.send_wave(cx, wave);
        }
    }

    pub(in crate::space) fn on_fate(&mut self, cx: &mut Context, fate: WaveFate) {
        let Some(flight) = self.waves.flight.take_if(|flight| flight.wave.number == fate.number) else {
            return;
        };
        match fate.verdict {
            Verdict::Committed if !flight.doomed => {
                cx.stats.waves_committed += 1;
                self.commit_runs(cx, fate.seq);
                self.commit_derived(&flight.wave.derived, &flight.undo, fate.seq);
                if flight.wave.needs_notes {
                    self.on_notes_taken(cx.now);
                }
                self.answer_riding_queries(cx, fate.seq);
                self.contention.on_committed();
                self.oversize.on_committed();
                self.followers
                    .must_catch_up
                    .take_if(|_| flight.wave.followed_are_current || flight.wave.asks_to_write);
                self.followers.must_catch_up.inspect(|&at| self.waves.send_no_later_than(at));
            }
            Verdict::Conflict
            | Verdict::Full
            | Verdict::HasRoom
            | Verdict::TooLarge
            | Verdict::TooMuchDerived
            | Verdict::FollowedFirst
            | Verdict::TooManyValues { .. }
            | Verdict::ValueTooLarge { .. } => {
                mark!("a wave is refused");
                cx.stats.conflicts += 1;
                self.journal.unsend();
                self.unsend_derived(flight.undo, &flight.wave.derived_logs);
                self.withdraw_queries(None);
                self.waves.send_no_later_than(cx.now + MARKS_LINGER);
                if !flight.wave.asks_to_write {
                    self.contention.on_refused();
                }
                self.send_less(cx, &flight.wave, fate.verdict);
                if fate.verdict == Verdict::FollowedFirst {
                    self.followers.must_catch_up = Some(cx.now + ASK_TO_WRITE_AFTER);
                    self.keep_first_runs(cx, 0);
                }
                if matches!(fate.verdict, Verdict::Full | Verdict::HasRoom) {
                    self.quota.full_at = if fate.verdict == Verdict::Full { fate.seq } else { 0 };
                    self.keep_first_runs(cx, 0);
                }
            }
            Verdict::Committed | Verdict::Invalid => {
                tracing::error!(space = %self.name, ?fate, "the store and the executor disagree; reopening the space");
                self.ending = Some(Ending::Reopen(Start { min_seq: fate.seq, changes_lost: false }));
            }
        }
    }
}
