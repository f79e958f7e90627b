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
use tidewell_model::version::{SIXTH, Version};
use tidewell_model::wave::{ALL_STALE, Lack, Verdict, Wave, WaveFate, Write};
use tidewell_model::{Millis, mark};

use super::footprint::Footprint;
use crate::cache::{CellIx, Ledger};
use crate::context::{Context, Purpose};
use crate::size::{KIB, Size};
use crate::space::{Committer, Ending, Space, SpaceView, Start};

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
    pub(super) last_number: u64,
    flight: Option<Flight>,
    /// When a wave must go, even with nothing in it.
    send_by: Option<Millis>,
    change_bytes: usize,
    /// Its deltas may have been the cause, so the next wave has none.
    was_last_refused: bool,
    /// What the last wave said.
    pub said_all_stale: bool,
    pub said_followed_are_current: bool,
    /// The store takes no writes until it hears that the followed values are current. But the commit that it waits to
    /// let in may be refused, so a wave asks again at this time.
    pub must_catch_up: Option<Millis>,
    /// Until then, no wave has runs that add to the space.
    pub lacks_disk_until: Millis,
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

    pub fn doom(&mut self) {
        self.flight.iter_mut().for_each(|flight| flight.doomed = true);
    }

    /// Whether no wave can commit after a snapshot in which `last` was the last.
    pub fn ended_with(&self, last: Option<WaveFate>) -> bool {
        self.flight.is_none() || last.is_some_and(|fate| fate.number == self.last_number)
    }
}

impl Committer {
    pub fn continue_after(&mut self, last: Option<WaveFate>) {
        self.waves.last_number = last.map_or(0, |fate| fate.number);
    }

    /// Where triggers follow derived values, other writes may be waiting to hear that those are current.
    pub fn note_change(&mut self, change: &Change, has_followers: bool, now: Millis) {
        self.waves.change_bytes += change.size();
        let linger = if has_followers { MARKS_LINGER } else { CHANGES_LINGER };
        self.send_no_later_than(if self.waves.change_bytes < CHANGES_BYTES { now + linger } else { now });
    }

    pub fn send_no_later_than(&mut self, at: Millis) {
        self.waves.send_by = Some(self.waves.send_by.map_or(at, |set| set.min(at)));
    }

    /// In the order in which the documents were first written, which the triggers that they fire keep.
    fn last_writes(&self, view: &SpaceView, version: Version) -> Vec<Write> {
        let flags = if version >= SIXTH { Write::ONE_RUN | Write::ONE_USER } else { 0 };
        let mut writes: Vec<Write> = Vec::new();
        let mut places = BTreeMap::new();
        for (place, run) in (0..).zip(&self.journal.sent) {
            for (ix, value) in &run.writes {
                let cell = &view.cache[*ix];
                let at =
                    if cell.writers == 1 { writes.len() } else { *places.entry(*ix).or_insert(writes.len()) };
                let write =
                    Write { id: cell.id.clone(), value: value.clone(), hops: run.hops, run: place | flags };
                match writes.get_mut(at) {
                    Some(earlier) => {
                        let has_one_user = earlier.is_known_to_have_one_user()
                            && self.journal.sent[earlier.last_run()].event.user() == run.event.user();
                        let run = place | if has_one_user { Write::ONE_USER } else { 0 };
                        *earlier = Write { hops: write.hops.min(earlier.hops), run, ..write };
                    }
                    None => writes.push(write),
                }
            }
        }
        writes
    }
}

impl Space {
    /// Whether there is something that should not wait for a later wave.
    pub(in crate::space) fn must_send_wave(&self, now: Millis) -> bool {
        !self.committer.journal.open.is_empty()
            || self.queries.has_parked()
            || self.committer.holds_turn()
            || self.graph.followers().has_a_value_to_catch
            || self.graph.needs_wave()
            || self.committer.waves.send_by.is_some_and(|at| at <= now)
    }

    pub(in crate::space) fn cut_wave(&mut self, cx: &mut Context) {
        if self.graph.commits_await_only_a_wave(&self.view) {
            self.graph.end_pacing();
            self.committer.send_no_later_than(cx.now);
        }
        if !self.must_send_wave(cx.now) {
            if self.graph.has_unsent() {
                self.committer.send_no_later_than(cx.now + MARKS_LINGER);
            }
            return;
        }
        let index_keeps_turn = self.index_keeps_turn(cx.now);
        let derived = self.cut_derived(cx.config.derived_bytes);
        let followed_are_current = derived.stale_count == 0 || self.graph.followed_are_current(&self.view);
        let has_news =
            (std::mem::replace(&mut self.committer.waves.said_all_stale, derived.stale_count == ALL_STALE))
                | (!std::mem::replace(
                    &mut self.committer.waves.said_followed_are_current,
                    followed_are_current,
                ) && followed_are_current
                    && !self.graph.followers().is_empty());
        let keeps_turn = index_keeps_turn || self.wave_keeps_turn() || self.turn_awaits_long_run();
        self.board_queries(cx);
        let awaited = has_news
            | self.committer.waves.send_by.take().is_some()
            | (!keeps_turn && self.committer.end_turn())
            | self.queries.has_riding();
        if !awaited
            && self.committer.journal.open.is_empty()
            && derived.updates.is_empty()
            && derived.logs.is_empty()
        {
            return;
        }
        self.committer.journal.send();
        self.scheduler.leave_trail();
        self.graph.leave_trail();
        self.committer.waves.change_bytes = 0;
        self.committer.waves.last_number += 1;
        let takes_turn = !keeps_turn && self.wave_takes_turn(cx);
        self.forget_confined_lags();
        let index_lag = self.graph.index_lag(&self.view.cache, cx.now);
        let (runs, writes) =
            (&self.committer.journal.sent, self.committer.last_writes(&self.view, cx.cluster_version));
        // Values that follow from the writes would be of no state at all, if a change of their inputs came first.
        let values = (!writes.is_empty()).then(|| Footprint::of_values(derived.values(), &self.view.cache));
        let mut wave = Wave {
            epoch: self.epoch,
            number: self.committer.waves.last_number,
            seen: self.view.seq(),
            reads: Footprint::read_set(
                runs.iter().map(|run| &run.footprint).chain(&values),
                &self.view.cache,
            ),
            spares_followed: followed_are_current || !self.graph.bear_on_followed(&self.view, &writes),
            asks_to_write: !followed_are_current
                && self.committer.waves.must_catch_up.is_some_and(|at| at <= cx.now),
            writes,
            deltas: Vec::new(),
            needs_notes: self.graph.newborn().needs_notes(),
            first_values: self.graph.newborn().for_the_store(&derived.updates),
            derived: derived.updates,
            stale_count: derived.stale_count,
            followed_are_current,
            handled: runs.iter().map(|run| run.handled.clone()).collect(),
            derived_logs: derived.logs,
            takes_turn,
            keeps_turn,
            index_lag,
            effort: std::mem::take(&mut self.scheduler.effort),
        };
        if self.near.is_none() && !self.committer.waves.was_last_refused {
            let cache = &self.view.cache;
            wave.make_deltas(|id| {
                let stored = cache[cache.find(id)?].stored()?.as_ref()?.as_ref().ok();
                stored.filter(|it| it.byte_len() >= cx.config.least_delta_bytes)
            });
        }
        let wave = Arc::new(wave);
        self.committer.waves.flight = Some(Flight {
            wave: wave.clone(),
            undo: derived.undo,
            doomed: false,
            decided: false,
            resend_at: None,
        });
        self.send_wave(cx, wave);
    }

    /// A leader on this lane tells its fate before this returns.
    fn send_wave(&mut self, cx: &mut Context, wave: Arc<Wave>) {
        let purpose = Purpose::Wave { number: wave.number, takes_turn: wave.takes_turn };
        let mut feeds = std::mem::take(&mut cx.feeds);
        let answer =
            self.near.as_ref().and_then(|it| it.judge(cx.caller.next_id(), &self.name, &wave, &mut feeds));
        feeds.drain(..).for_each(|feed| self.on_feed(cx, feed));
        cx.feeds = feeds;
        let Some(answer) = answer else { return self.call(cx, Request::Wave(wave), purpose) };
        mark!("a wave is judged within its stint");
        self.on_answer(cx, purpose, Ok(answer));
    }

    pub(in crate::space) fn on_wave_answer(&mut self, cx: &mut Context, number: u64, decided: bool) {
        let Some(flight) = self.committer.waves.flight.as_mut().filter(|flight| flight.wave.number == number)
        else {
            return;
        };
        flight.decided = decided;
        flight.resend_at = (!decided).then_some(cx.now + RESEND_AFTER_ERROR);
        self.expect(self.view.seq(), cx.now);
    }

    pub(in crate::space) fn resend_wave_if_due(&mut self, cx: &mut Context) {
        if let Some(flight) = &mut self.committer.waves.flight
            && flight.resend_at.take_if(|at| *at <= cx.now).is_some()
        {
            let wave = flight.wave.clone();
            self.send_wave(cx, wave);
        }
    }

    pub(in crate::space) fn on_fate(&mut self, cx: &mut Context, fate: WaveFate) {
        let Some(flight) = self.committer.waves.flight.take_if(|flight| flight.wave.number == fate.number)
        else {
            return;
        };
        self.committer.waves.was_last_refused = fate.verdict != Verdict::Committed;
        match fate.verdict {
            Verdict::Committed if !flight.doomed => {
                cx.stats.waves_committed += 1;
                self.count_wave(cx, fate.seq);
                self.committer.commit_runs(&mut self.view, cx, fate.seq);
                self.graph.commit_derived(&mut self.view, &flight.wave.derived, &flight.undo, fate.seq);
                self.wake_builds();
                if !flight.wave.writes.is_empty() {
                    self.graph.set_patience(None);
                }
                if flight.wave.needs_notes {
                    self.on_notes_taken(cx.now);
                }
                self.answer_riding_queries(cx, fate.seq);
                self.committer.contention.on_committed();
                self.committer.oversize.on_committed();
                self.committer
                    .waves
                    .must_catch_up
                    .take_if(|_| flight.wave.followed_are_current || flight.wave.asks_to_write);
                self.committer.waves.must_catch_up.inspect(|&at| self.committer.send_no_later_than(at));
            }
            Verdict::Conflict
            | Verdict::Full
            | Verdict::HasRoom
            | Verdict::LacksDisk { for_derived: false }
            | Verdict::OverShare { for_derived: false }
            | Verdict::TooLarge
            | Verdict::TooMuchDerived
            | Verdict::FollowedFirst
            | Verdict::TooManyValues { .. } => {
                mark!("a wave is refused");
                cx.stats.conflicts += 1;
                self.committer.journal.unsend();
                self.graph.unsend_derived(&mut self.view, flight.undo, &flight.wave);
                self.withdraw_queries(None);
                self.committer.send_no_later_than(cx.now + MARKS_LINGER);
                if !flight.wave.asks_to_write {
                    self.committer.contention.on_refused();
                }
                self.send_less(cx, &flight.wave, fate.verdict);
                if fate.verdict == Verdict::FollowedFirst {
                    self.committer.waves.must_catch_up = Some(cx.now + ASK_TO_WRITE_AFTER);
                    self.keep_first_runs(cx, 0);
                }
                if matches!(fate.verdict, Verdict::Full | Verdict::HasRoom) {
                    self.committer.quota.full_at = if fate.verdict == Verdict::Full { fate.seq } else { 0 };
                    self.keep_first_runs(cx, 0);
                }
                match fate.verdict {
                    Verdict::HasRoom => self.graph.grow_again(),
                    Verdict::LacksDisk { .. } => self.wait_for_disk(cx),
                    Verdict::OverShare { .. } => self.stop_confined_runs(cx, &flight.wave, fate.seq),
                    _ => {}
                }
            }
            Verdict::ValueTooLarge { .. }
            | Verdict::LacksDisk { for_derived: true }
            | Verdict::OverShare { for_derived: true } => {
                let lack = match fate.verdict {
                    Verdict::LacksDisk { .. } => Lack::Disk,
                    Verdict::OverShare { .. } => Lack::Share,
                    _ => Lack::Size,
                };
                let start = Start { min_seq: fate.seq, lack: Some(lack), ..Start::default() };
                self.ending = Some(Ending::Reopen(start));
            }
            Verdict::Committed | Verdict::Invalid => {
                tracing::error!(space = %self.name, ?fate, "the store and the executor disagree; reopening the space");
                self.ending = Some(Ending::Reopen(Start { min_seq: fate.seq, ..Start::default() }));
            }
        }
    }
}
