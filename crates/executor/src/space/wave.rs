//! Cuts a wave from the journal and the graph, sends it, and acts on its fate.

use std::sync::Arc;

use tidewell_model::request::Request;
use tidewell_model::wave::{Lack, Verdict, Wave, WaveFate};
use tidewell_model::{Millis, Seq, mark};

use super::{Ending, Space};
use crate::commit::waves::{Flight, MARKS_LINGER};
use crate::contention::Contention;
use crate::context::{Context, Purpose};
use crate::footprint::{Footprint, everything_read};
use crate::graph::large_values::too_many_triggers;
use crate::graph::ledger::{CutLimits, DerivedPart, cells_with_values};
use crate::lease::Lease;
use crate::reads::ANSWER_BYTES;
use crate::view::opening::Start;

fn purpose_of(wave: &Wave) -> Purpose {
    Purpose::Wave { number: wave.number, takes_turn: wave.takes_turn }
}

impl Space {
    pub(super) fn has_wave_work(&self, cx: &Context) -> bool {
        let marks_to_time = self.graph.has_unsent() && self.waves.is_quiet();
        let to_derive = self.graph.has_outdated() && self.scheduler.may_add_unasked(cx);
        self.must_send_wave(cx.now) || to_derive || marks_to_time
    }

    /// Whether there is something that should not wait for a later wave.
    fn must_send_wave(&self, now: Millis) -> bool {
        !self.journal.open().is_empty()
            || self.reads.has_parked()
            || self.contention.holds_turn()
            || self.graph.followers().has_a_value_to_catch
            || self.graph.needs_wave()
            || self.waves.is_due(now)
    }

    /// Whether others have work for a wave that need not end the turn.
    pub(super) fn wave_keeps_turn(&self) -> bool {
        (!self.journal.open().is_empty() || self.reads.has_parked())
            && self.contention.turn_outlasts_wave(&self.view, &self.scheduler)
    }

    pub(super) fn cut_wave(&mut self, cx: &mut Context) {
        if self.graph.commits_await_only_a_wave(&self.view) {
            self.graph.end_pacing();
            self.waves.send_no_later_than(cx.now);
        }
        if !self.must_send_wave(cx.now) {
            if self.graph.has_unsent() {
                self.waves.send_no_later_than(cx.now + MARKS_LINGER);
            }
            return;
        }
        let index_keeps_turn = self.contention.turn_has_time_for_an_index(cx.now)
            && self.graph.awaits_stalled_index(&self.scheduler);
        let limits = self.cut_limits(cx);
        let derived = self.graph.cut_derived(&mut self.view, &mut self.scheduler, &limits);
        self.graph.time_confined_followers(&self.view, cx.now);
        let keeps_turn = index_keeps_turn
            || self.wave_keeps_turn()
            || self.contention.turn_awaits_long_run(&self.view, &self.scheduler);
        if self.reads.has_parked() {
            for (job, lacks) in self.answerer().board_queries(cx) {
                self.on_blocked(cx, job, lacks);
            }
        }
        let is_awaited = derived.has_news
            | self.waves.take_deadline()
            | (!keeps_turn && self.contention.used_mut().is_some_and(|it| it.end_turn(&mut self.scheduler)))
            | self.reads.has_riding();
        if is_awaited
            || !(self.journal.open().is_empty() && derived.updates.is_empty() && derived.logs.is_empty())
        {
            self.launch_wave(cx, derived, keeps_turn);
            self.send_new_wave(cx);
        }
    }

    fn cut_limits(&self, cx: &Context) -> CutLimits {
        let (values, items) = self.waves.oversize.most_derived(!self.journal.open().is_empty());
        let (awaited, awaited_bytes) =
            (self.reads.awaited_values(&self.scheduler), ANSWER_BYTES.saturating_sub(self.journal.bytes()));
        CutLimits { bytes: cx.config.derived_bytes, values, items, awaited, awaited_bytes }
    }

    fn launch_wave(&mut self, cx: &mut Context, derived: DerivedPart, keeps_turn: bool) {
        let handled = self.journal.send();
        let takes_turn = !keeps_turn
            && self
                .contention
                .used_mut()
                .is_some_and(|it| it.wave_takes_turn(&self.scheduler, cx, self.journal.sent().len()));
        self.graph.forget_confined_lags(&self.view);
        let index_lag = self.graph.index_lag(self.view.cache(), cx.now);
        let writes = self.journal.last_writes(&self.view, cx.cluster_version);
        let followed_are_current = derived.followed_are_current;
        let mut wave = Wave {
            epoch: self.view.lease().epoch,
            number: self.waves.next_number(),
            seen: self.view.seq(),
            reads: everything_read(),
            spares_followed: followed_are_current || !self.graph.bear_on_followed(&self.view, &writes),
            asks_to_write: !followed_are_current && self.waves.must_catch_up().is_some_and(|at| at <= cx.now),
            writes,
            deltas: Vec::new(),
            needs_notes: self.graph.newborn().needs_notes(),
            first_values: self.graph.newborn().for_the_store(&derived.updates),
            derived: derived.updates,
            stale_count: derived.stale_count,
            followed_are_current,
            handled,
            derived_logs: derived.logs,
            takes_turn,
            keeps_turn,
            index_lag,
            effort: std::mem::take(&mut self.scheduler.effort),
        };
        if self.view.lease().near.is_none() && self.waves.may_take_short_cuts() {
            let cache = self.view.cache();
            wave.make_deltas(|id| {
                let stored = cache[cache.find(id)?].stored()?.as_ref()?.as_ref().ok();
                stored.filter(|it| it.byte_len() >= cx.config.least_delta_bytes)
            });
        }
        self.waves.launch(Arc::new(wave), derived.undo);
    }

    /// A leader on this lane has nearly always fed all its changes, and then has none to check the wave's reads against.
    /// So those are only worked out for a wave that must travel, or that follows a refusal.
    fn send_new_wave(&mut self, cx: &mut Context) {
        if self.waves.may_take_short_cuts() {
            let wave = self.waves.flight_mut().wave.clone();
            if !self.has_judged_at_once(cx, wave) {
                let wave = self.name_reads();
                self.call_for_wave(cx, wave);
            }
        } else {
            let wave = self.name_reads();
            self.send_wave(cx, wave);
        }
    }

    /// For the wave that has just been cut.
    fn name_reads(&mut self) -> Arc<Wave> {
        let (Flight { wave, undo, .. }, cache) = (self.waves.flight_mut(), self.view.cache());
        // Values that follow from the writes would be of no state at all, if a change of their inputs came first.
        let values = (!wave.writes.is_empty())
            .then(|| Footprint::of_values(cells_with_values(&wave.derived, undo), cache));
        let footprints = self.journal.sent().iter().map(|run| &run.footprint).chain(&values);
        Arc::make_mut(wave).reads = Footprint::read_set(footprints, cache);
        wave.clone()
    }

    fn send_wave(&mut self, cx: &mut Context, wave: Arc<Wave>) {
        if !self.has_judged_at_once(cx, wave.clone()) {
            self.call_for_wave(cx, wave);
        }
    }

    fn call_for_wave(&self, cx: &mut Context, wave: Arc<Wave>) {
        let purpose = purpose_of(&wave);
        self.view.lease().call(cx, Request::Wave(wave), purpose);
    }

    /// True if a leader on this lane has taken it, which tells its fate before this returns.
    fn has_judged_at_once(&mut self, cx: &mut Context, wave: Arc<Wave>) -> bool {
        let Lease { near: Some(leader), name, .. } = self.view.lease() else { return false };
        let mut feeds = std::mem::take(&mut cx.feeds);
        let answer = leader.judge(cx.caller.next_id(), name, &wave, &mut feeds);
        let is_taken = answer.is_some() || !feeds.is_empty();
        feeds.drain(..).for_each(|feed| self.on_feed(cx, feed));
        cx.feeds = feeds;
        match answer {
            Some(answer) => {
                mark!("a wave is judged within its stint");
                self.on_answer(cx, purpose_of(&wave), Ok(answer));
            }
            // The feeds may have moved the space on, so it must go as it is.
            None if is_taken => self.call_for_wave(cx, wave),
            None => {}
        }
        is_taken
    }

    pub(super) fn on_wave_answer(&mut self, cx: &Context, number: u64, is_decided: bool) {
        if self.waves.on_answer(number, is_decided, cx.now) {
            self.view.set_fate_due(is_decided);
            self.view.expect(self.view.seq(), cx.now);
        }
    }

    pub(super) fn resend_wave_if_due(&mut self, cx: &mut Context) {
        if let Some(wave) = self.waves.take_due_resend(cx.now) {
            self.send_wave(cx, wave);
        }
    }

    pub(super) fn on_fate(&mut self, cx: &mut Context, fate: WaveFate) {
        let Some(flight) = self.waves.land(fate) else { return };
        self.view.set_fate_due(false);
        let lack = match fate.verdict {
            Verdict::Committed if !flight.doomed => return self.on_committed(cx, &flight, fate.seq),
            Verdict::Conflict
            | Verdict::Full
            | Verdict::HasRoom
            | Verdict::LacksDisk { for_derived: false }
            | Verdict::OverShare { for_derived: false }
            | Verdict::TooLarge
            | Verdict::TooMuchDerived
            | Verdict::FollowedFirst
            | Verdict::TooManyValues { .. } => return self.on_refused(cx, flight, fate),
            Verdict::ValueTooLarge { .. } => Some(Lack::Size),
            Verdict::LacksDisk { for_derived: true } => Some(Lack::Disk),
            Verdict::OverShare { for_derived: true } => Some(Lack::Share),
            Verdict::Committed | Verdict::Invalid => {
                tracing::error!(space = %self.view.lease().name, ?fate, "the store and the executor disagree; reopening the space");
                None
            }
        };
        self.ending = Some(Ending::Reopen(Start { min_seq: fate.seq, lack, ..Start::default() }));
    }

    pub fn on_committed(&mut self, cx: &mut Context, Flight { wave, undo, .. }: &Flight, seq: Seq) {
        cx.stats.waves_committed += 1;
        cx.stats.events_committed += self.journal.sent().len() as u64;
        for (run, handled) in self.journal.sent().iter().zip(&wave.handled) {
            if let Some(counts) = run.usage(handled, self.view.cache()) {
                self.tally.count(&self.view, cx, run.event.program.clone(), counts, seq);
            }
        }
        self.tally.report_with_wave_if_due(&self.view, cx);
        // The next write may go as a delta from it.
        let kept_bytes =
            if self.view.lease().near.is_none() { cx.config.least_delta_bytes } else { usize::MAX };
        self.journal.commit_runs(&mut self.view, wave, seq, kept_bytes);
        self.view.cache().leave_trail_of_space();
        self.graph.commit_derived(&mut self.view, &wave.derived, undo, seq);
        self.graph.give_back_grants();
        self.deriver().wake_builds();
        if !wave.writes.is_empty() {
            self.graph.set_patience(None);
        }
        if wave.needs_notes && !self.graph.on_notes_taken() {
            self.waves.send_no_later_than(cx.now);
        }
        if self.reads.has_riding() {
            self.answerer().answer_riding_queries(cx, seq);
        }
        self.contention.if_used(Contention::on_committed);
        self.waves.on_committed(wave);
    }

    /// The wave's runs and values go back among the unsent, and those that the verdict rules out run again.
    pub fn on_refused(&mut self, cx: &mut Context, Flight { wave, undo, .. }: Flight, fate: WaveFate) {
        mark!("a wave is refused");
        cx.stats.conflicts += 1;
        self.journal.unsend(&wave);
        self.graph.unsend_derived(&mut self.view, undo, &wave);
        self.reads.withdraw_queries(&mut self.view, &mut self.scheduler, &mut self.watches, None);
        self.waves.on_refused(&wave, fate.verdict, cx.now);
        if !wave.asks_to_write {
            self.contention.on_refused();
        }
        if let Some(most) = self.waves.most_runs() {
            mark!("a wave is too large");
            self.keep_first_runs(cx, most);
            if let [only] = &wave.handled[..] {
                mark!("a run fires too many triggers");
                self.fail_only_run(cx, only.seq, too_many_triggers("run"));
            }
        }
        if self.waves.oversize.is_outgrown(&wave) {
            self.keep_first_runs(cx, 0);
        }
        match fate.verdict {
            Verdict::FollowedFirst => {}
            Verdict::Full => self.quota.set_full_at(fate.seq),
            Verdict::HasRoom => {
                self.quota.set_full_at(0);
                self.graph.grow_again();
            }
            Verdict::LacksDisk { .. } => self.quota.wait_for_disk(cx),
            Verdict::OverShare { .. } => self.quota.stop_confined_runs(&self.journal, cx, &wave, fate.seq),
            _ => return,
        }
        self.keep_first_runs(cx, 0);
    }
}
