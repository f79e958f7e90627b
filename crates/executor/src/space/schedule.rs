//! What a space does next.
//!
//! It goes round in two phases. Handlers run for a short while, or for as long as a wave is in flight.
//! Then the space *closes*: it brings derived values and queries up to date, once for all those runs,
//! and cuts the wave. Handlers get at least as long as the last closing took, so neither starves.
//! A closing that others wait for has a budget. What it leaves is marked stale and follows in later waves, each
//! of which gives the first half of its budget to the values that its own runs have changed.
//! Between closings, jobs that only read go first, but for no longer than handlers then get.
//! Watched queries are outside all that (`reruns`). A few run as a closing ends, when no handler can spoil them before the wave.

use std::time::Duration;

use tidewell_model::Millis;
use tidewell_model::run::Runner;

use super::Space;
use super::run::Progress;
use crate::cache::JobId;
use crate::context::Context;
use crate::engine::Engine;
use crate::rota::{Appetite, Demand};
use crate::scheduler::reruns::OTHERS_PER_RERUN;
use crate::scheduler::slice::{LONG_RUNS, SHORT_RUN, SLICE};
use crate::view::triggers::WantedBy;

/// How long a finished run waits for more to share its wave, when more are ready to run.
const LEAST_BATCH: Millis = 2;
/// The same while direct writes are held, which is what each of them may have to wait.
const LEAST_BATCH_IN_TURN: Millis = 25;
/// Handlers mostly stand still between two turns. Where round trips are slow, a turn lasts as long as two, up to this.
const MOST_BATCH_IN_TURN: Millis = 100;
/// The time for runs that a closing has while others wait, and how much more for each handler's run in its wave.
const CLOSING_BUDGET: Duration = Duration::from_millis(6);
const BUDGET_PER_RUN: Duration = Duration::from_micros(100);
/// The end of any closing.
const MAX_CLOSING: Millis = 250;
/// One stint on the thread, where a run costs eight times what bookkeeping does.
const STINT_COST: u32 = 20;
const RUN_COST: u32 = 8;

/// What a space may have to do after a stint.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Left {
    Nothing,
    /// Its next step cuts one.
    Wave,
    Anything,
}

impl Space {
    /// Takes one stint on the thread.
    pub fn work<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Left {
        let mut cost = 0;
        let mut progress = Progress::Little;
        while cost < STINT_COST
            && !matches!(progress, Progress::None | Progress::AtWave)
            && self.view.is_open()
            && self.ending.is_none()
        {
            // A place that has been given up must be free before another run asks for it.
            self.end_dropped_runs(engine);
            let before = engine.runner.time_spent();
            progress = self.step(cx, engine);
            let (step_cost, least) = match progress {
                Progress::None | Progress::AtWave | Progress::Little => (1, Duration::ZERO),
                Progress::Ran => (RUN_COST, SHORT_RUN),
                Progress::Preempted => (STINT_COST, SLICE),
            };
            cost += step_cost;
            let took = least.max(engine.runner.time_spent() - before);
            self.scheduler.charge_for_step(took, cx.now);
        }
        self.scheduler.hand_in_counts(&mut cx.stats);
        match progress {
            _ if !self.view.is_open() => Left::Nothing,
            Progress::None => Left::Nothing,
            Progress::AtWave => Left::Wave,
            _ => Left::Anything,
        }
    }

    /// A backlog of its own making does not count.
    pub fn demand(&self, appetite: Appetite) -> Demand {
        let (origin, has_jobs) = (self.scheduler.queue.origin(), self.scheduler.job_count() > 0);
        let demand =
            Demand { appetite, backlog: 0, origin, has_jobs, is_midway: self.scheduler.has_preempted() };
        if self.scheduler.has_long_run() {
            return Demand { appetite: Appetite(appetite.0.max(SLICE)), ..demand };
        }
        let unfinished = self.scheduler.queue.len() + self.journal.open().len();
        Demand { backlog: if self.scheduler.is_yielding() { 0 } else { unfinished }, ..demand }
    }

    pub fn note_client(&mut self) {
        self.scheduler.queue.has_client = true;
    }

    pub(super) fn forget_client_if_served(&mut self) {
        let Self { scheduler, journal, graph, .. } = self;
        if scheduler.is_idle()
            && scheduler.client_reads == 0
            && journal.open().is_empty()
            && graph.is_at_rest()
        {
            scheduler.queue.has_client = false;
        }
    }

    fn step<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        if self.is_contended() {
            self.contention.ask_for_turn_if_wanted(
                &self.view,
                &mut self.scheduler,
                cx,
                self.waves.in_flight(),
            );
        }
        self.await_portion_if_spent(cx);
        self.scheduler.notice_end_of_favour(cx.now);
        self.start_due_topics(cx, &engine.runner);
        let was_closing = self.scheduler.pace.closing_since().is_some();
        let closing_for = self.update_phase(cx);
        if self.is_contended() {
            self.contention.put_favourite_first(&mut self.scheduler);
        }
        if let Some(time) = closing_for {
            if (time >= MAX_CLOSING || self.keeps_others_waiting(cx) || self.keeps_commits_waiting())
                && !self.must_use_turn()
            {
                return self.end_closing(cx, engine);
            }
            if self.graph.next_outdated_is_awaited(&mut self.view)
                && self.scheduler.next_read().is_none()
                && self.graph.may_derive_now(&self.scheduler, cx)
            {
                self.derive_one(false);
            } else if self.scheduler.pace.spent() < self.budget() / 2
                && self.graph.has_outdated()
                && self.graph.may_derive_now(&self.scheduler, cx)
            {
                self.derive_ahead_of_readers(!was_closing);
            }
        }
        // A preempted run may be waiting for the memory of another, so none may be left standing.
        let preempted = || self.scheduler.others_preempted();
        let others_preempted = preempted().count();
        if others_preempted > 0
            && others_preempted > usize::from(self.handlers_may_run())
            && preempted().any(|id| self.scheduler[id].is_writer())
        {
            return self.resume_preempted(cx, engine);
        }
        if self.scheduler.is_long_run_due()
            && (closing_for.is_none() && self.handlers_may_run() || others_preempted > 0)
            && let Some(progress) = self.step_long_run(cx, engine)
        {
            return progress;
        }
        let writes_wait =
            || self.contention.holds_turn() || closing_for.is_some() && !self.journal.open().is_empty();
        if self.may_rerun(cx.now, false) && self.scheduler.reruns_owe_nothing() && !writes_wait() {
            return self.rerun_next(cx, engine);
        }
        let can_run_handler = closing_for.is_none() && self.can_run_handler(cx);
        if (closing_for.is_some() || self.scheduler.readers_go_first(cx, can_run_handler))
            && let Some(job) = self.scheduler.pop_reader()
        {
            return self.step_job(cx, engine, job);
        }
        if closing_for.is_some() {
            let derives = self.graph.has_outdated()
                && self.graph.may_derive_now(&self.scheduler, cx)
                && (self.derive_one(true) || self.derive_one(false));
            let more_to_do = derives || self.wake_parked_queries(true);
            return if more_to_do { Progress::Little } else { self.end_closing(cx, engine) };
        }
        if !can_run_handler {
            return match self.may_rerun(cx.now, false) {
                true => self.rerun_next(cx, engine),
                false => self.step_long_run(cx, engine).unwrap_or(Progress::None),
            };
        }
        if !self.scheduler.has_short_handler(cx) {
            return self.step_long_run(cx, engine).unwrap_or(Progress::Little);
        }
        match self.scheduler.pop_writer(&mut self.view, cx) {
            Some(job) if !self.scheduler.fails_for_its_code(&mut self.view, cx, &engine.runner, job) => {
                self.step_job(cx, engine, job)
            }
            _ => Progress::Little,
        }
    }

    fn step_long_run<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Option<Progress> {
        if !self.scheduler.has_ready_long_run() {
            return None;
        }
        let handlers_may_run = self.handlers_may_run();
        let job = self.scheduler.pick_long_run(handlers_may_run, cx.now)?;
        Some(self.step_job(cx, engine, job))
    }

    fn rerun_next<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        let must_go_on = self.rerun_that_must_go_on();
        let Some(job) = self.scheduler.pop_rerun(&mut self.view, cx.now, must_go_on) else {
            return Progress::None;
        };

        self.step_job(cx, engine, job)
    }

    fn derive_one(&mut self, deferred: bool) -> bool {
        let open_runs = self.journal.open().len();
        self.deriver().derive_next(deferred, open_runs)
    }

    /// Clients may never let the line of readers run empty. So values go ahead of long runs, and one in each closing of any.
    fn derive_ahead_of_readers(&mut self, closing_begins: bool) {
        let long_runs = self.scheduler.undemanded_long_runs();
        let is_long = |id| self.scheduler.get(id).is_some_and(|job| job.is_long());
        let is_free = self.scheduler.next_reader().is_none_or(is_long);
        let has_started = is_free && long_runs < LONG_RUNS && self.derive_one(false);
        if !has_started && long_runs == 0 && (is_free || closing_begins) {
            self.derive_one(true);
        }
    }

    fn wake_parked_queries(&mut self, only_unsure: bool) -> bool {
        let Self { reads, view, scheduler, journal, .. } = self;
        reads.used_mut().is_some_and(|reads| reads.wake_parked_queries(view, scheduler, journal, only_unsure))
    }

    fn budget(&self) -> Duration {
        CLOSING_BUDGET + BUDGET_PER_RUN * self.journal.open().len() as u32
    }

    /// A read that is ready for the wave is not left behind.
    fn keeps_others_waiting(&self, cx: &Context) -> bool {
        let is_awaited = !self.journal.open().is_empty()
            || self.reads.has_parked()
            || self.holds_writers_for_confined_work();
        let is_over = if is_awaited {
            self.scheduler.pace.spent() >= self.budget()
        } else {
            self.scheduler.pace.spent() >= SLICE && self.can_run_handler(cx)
        };
        is_over
            && self.scheduler.next_read().is_none_or(|id| {
                Some(id) > self.scheduler.pace.closes_after() || self.scheduler[id].slices() > 0
            })
    }

    fn holds_writers_for_confined_work(&self) -> bool {
        let next = self.scheduler.next_reader().and_then(|id| self.scheduler.get(id));
        (self.contention.holds_turn() || self.graph.followers().has_a_value_to_catch)
            && next.is_some_and(|job| job.wanted_by() == WantedBy::ConfinedOnly)
    }

    /// A look takes a step for each followed value, so there is only one for each budget.
    fn keeps_commits_waiting(&mut self) -> bool {
        self.scheduler.pace.is_look_due(CLOSING_BUDGET) && self.graph.commits_await_only_a_wave(&self.view)
    }

    /// A turn is for the work that lost to direct writes, and not for reads that have come since, scans or unwanted values.
    fn must_use_turn(&self) -> bool {
        let has_served = self.reads.has_parked() && !self.contention.is_favourite_busy(&self.scheduler);
        self.contention.holds_turn()
            && !self.contention.turn_awaits_long_run(&self.view, &self.scheduler)
            && !has_served
            && self.scheduler.next_read() <= self.scheduler.pace.closes_after()
            && !self.scheduler.has_only_background_work(self.contention.wanted_without_a_claim())
    }

    /// How long the space has been closing, if it is.
    fn update_phase(&mut self, cx: &Context) -> Option<Millis> {
        if self.waves.in_flight() || !self.turn_allows_wave(self.scheduler.pace.closing_since().is_some()) {
            self.scheduler.put_off_closing();
        } else if self.scheduler.pace.closing_since().is_none() && self.has_wave_work(cx) {
            let in_turn = (2 * self.contention.round_trip).clamp(LEAST_BATCH_IN_TURN, MOST_BATCH_IN_TURN);
            let least = if self.contention.holds_turn() { in_turn } else { LEAST_BATCH };

            let has_handler = self.scheduler.has_short_handler(cx) || self.scheduler.is_long_run_due();
            if !(has_handler && self.handlers_may_run()) || self.scheduler.pace.is_batch_over(least, cx.now) {
                self.scheduler.begin_closing(cx.now);
                self.wake_parked_queries(false);
            }
        }
        self.scheduler.pace.closing_since().map(|since| cx.now - since)
    }

    fn end_closing<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        if self.may_rerun(cx.now, true)
            && self.scheduler.pace.spent_on_reruns() < self.budget() / OTHERS_PER_RERUN
        {
            return self.rerun_next(cx, engine);
        }
        if cx.puts_waves_off {
            self.is_at_wave = true;
            return Progress::AtWave;
        }
        if self.close_with_wave(cx) == Left::Nothing { Progress::None } else { Progress::Little }
    }

    /// Takes the step that a stint has put off, if it `may`, and unless a feed has come since.
    pub fn cut_put_off_wave(&mut self, cx: &mut Context, may: bool) -> Option<Left> {
        (std::mem::take(&mut self.is_at_wave) && may).then(|| self.close_with_wave(cx))
    }

    fn close_with_wave(&mut self, cx: &mut Context) -> Left {
        self.graph.defer_outdated();
        self.scheduler.pace.end_closing(self.budget(), cx.now);
        self.cut_wave(cx);
        let has_other_parts = self.contention.is_used() || self.reads.is_used() || self.watches.is_used();
        let is_at_rest = self.scheduler.is_at_rest() && self.graph.is_at_rest() && self.journal.is_empty();
        if is_at_rest && self.waves.is_quiet() && !has_other_parts { Left::Nothing } else { Left::Anything }
    }

    /// Eviction may have freed the memory for a run, or woken one.
    pub fn can_work(&self, cx: &Context) -> bool {
        self.view.is_open()
            && (self.can_run_handler(cx)
                || self.scheduler.ready_readers() > 0
                || self.may_rerun(cx.now, false)
                || self.graph.has_outdated() && self.graph.may_derive_now(&self.scheduler, cx))
    }

    fn can_run_handler(&self, cx: &Context) -> bool {
        (self.scheduler.has_short_handler(cx) || self.scheduler.has_ready_long_run())
            && self.handlers_may_run()
    }

    fn handlers_may_run(&self) -> bool {
        let would_lose = self.contention.expects_held_writes() && !self.journal.open().is_empty();
        !(self.handlers_must_wait()
            || self.waves.in_flight() && (would_lose || self.watches.topics_await_wave()))
    }

    /// Whether no handler may run before a wave has gone.
    fn handlers_must_wait(&self) -> bool {
        self.journal.is_full()
            || self.waves.must_catch_up().is_some()
            || self.graph.followers().has_a_value_to_catch
                && !self.contention.turn_awaits_a_handler(&self.view, &self.scheduler)
    }

    fn may_rerun(&self, now: Millis, ends_closing: bool) -> bool {
        let has_writers = || self.scheduler.queue.busy > 0 || !self.journal.is_empty();
        self.scheduler.ready_reruns() > 0
            && (ends_closing || !self.reruns_await_closing() || self.rerun_that_must_go_on().is_some())
            && (!has_writers() || self.scheduler.reruns_have_time(now, ends_closing))
    }

    /// They would only wait for the indexes and values that the open wave's runs have put out of date.
    fn reruns_await_closing(&self) -> bool {
        !self.journal.open().is_empty() && self.graph.has_outdated()
    }

    /// An outage can put the closing off for long, while other spaces need the memory of its run.
    fn rerun_that_must_go_on(&self) -> Option<JobId> {
        let is_put_off = self.waves.in_flight() || !self.turn_allows_wave(true);
        (is_put_off && self.reruns_await_closing()).then(|| self.scheduler.preempted_rerun()).flatten()
    }

    /// The space waits for its portion to commit, once all of that has been handed in.
    fn await_portion_if_spent(&mut self, cx: &mut Context) {
        if self.scheduler.begins_to_await_portion(self.view.seq(), self.journal.is_empty(), cx.now) {
            self.check_lease(cx);
        }
    }

    fn start_due_topics(&mut self, cx: &mut Context, runner: &impl Runner) {
        if !self.watches.used_mut().is_some_and(|watches| watches.note_step(cx.now)) {
            return;
        }
        let has_sent_all = self.journal.open().is_empty() && self.graph.has_sent_current_indexes();
        let has_wave_in_flight = self.waves.in_flight();
        self.publisher().send_topics_away(cx, runner, has_sent_all, has_wave_in_flight);
        while let Some(query) = self.watches.next_query(&mut self.view, &self.scheduler, cx) {
            self.reads.start_when_current(&mut self.view, &mut self.scheduler, &mut self.watches, query);
        }
    }

    fn turn_allows_wave(&self, is_closing: bool) -> bool {
        let Some(seq) = self.contention.turn_held_from() else { return !self.contention.awaits_turn() };
        let all_in = || {
            !self.scheduler.has_short_writer_ready()
                && !self.contention.turn_awaits_a_job(&self.view, &self.scheduler)
        };
        is_closing
            || seq <= self.view.seq() && (all_in() || self.handlers_must_wait() || self.wave_keeps_turn())
    }
}
