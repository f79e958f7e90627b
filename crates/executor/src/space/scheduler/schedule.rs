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

use tidewell_model::run::Runner;
use tidewell_model::{Millis, Name, mark};

use super::job::{Losses, Task, WantedBy};
use super::queue::Next;
use super::reruns::OTHERS_PER_RERUN;
use crate::cache::JobId;
use crate::context::Context;
use crate::engine::Engine;
use crate::loader::{Priority, Want};
use crate::party::Party;
use crate::rota::{Appetite, Standing};
use crate::space::committer::journal::Run;
use crate::space::{Scheduler, Space, SpaceView, arrival};

/// How long a finished run waits for more to share its wave, when more are ready to run.
const LEAST_BATCH: Millis = 2;
/// The same while direct writes are held, which is what each of them may have to wait.
const LEAST_BATCH_IN_TURN: Millis = 25;
/// Handlers mostly stand still between two turns. Where round trips are slow, a turn lasts as long as two, up to this.
const MOST_BATCH_IN_TURN: Millis = 100;
/// The time for runs that a closing has while others wait, and how much more for each handler's run in its wave.
const CLOSING_BUDGET: Duration = Duration::from_millis(6);
const BUDGET_PER_RUN: Duration = Duration::from_micros(100);
/// The least that a run counts for, and one that is preempted, where the runner cannot tell the time.
const SHORT_RUN: Duration = Duration::from_micros(20);
pub const SLICE: Duration = Duration::from_millis(2);
/// With as many preempted runs that nobody waits for, a closing starts no other.
pub const LONG_RUNS: usize = 4;
/// The end of any closing.
const MAX_CLOSING: Millis = 250;
/// One stint on the thread, where a run costs eight times what bookkeeping does.
const STINT_COST: u32 = 20;
const RUN_COST: u32 = 8;
/// Any run may lose a slice or two, to the kernel or to compiling its code.
pub const LONG_RUN_SLICES: u64 = 3;
/// How long jobs that only read may keep a handler waiting.
const READERS_FIRST_FOR: Millis = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    None,
    Little,
    Ran,
    /// It has had a full time slice, or cannot go on before another space has.
    Preempted,
}

#[derive(Default)]
pub struct Pace {
    batch_since: Option<Millis>,
    closing_since: Option<Millis>,
    last_closing: Millis,
    /// The newest job when the closing began.
    closes_after: Option<JobId>,
    readers_since: Option<Millis>,
    handlers_until: Millis,
    /// What this closing's runs have taken, apart from those of watched queries.
    spent: Duration,
    spent_on_reruns: Duration,
    /// What had been spent at the last look for commits that wait.
    spent_at_look: Duration,
    /// The present step is of one of those.
    is_rerunning: bool,
    /// It is of a long handler.
    is_long_run: bool,
}

impl Pace {
    pub fn let_readers_go_first(&mut self) {
        (self.readers_since, self.handlers_until) = (None, 0);
    }
}

impl Scheduler {
    pub fn put_off_closing(&mut self) {
        self.pace.closing_since = None;
    }

    fn charge_for_step(&mut self, took: Duration, now: Millis) {
        match std::mem::take(&mut self.pace.is_long_run) {
            true => self.long.charge(took),
            false => self.long.credit(took),
        }
        let (spent, took) = if std::mem::take(&mut self.pace.is_rerunning) {
            let took = took.max(SHORT_RUN);
            self.reruns.charge(took, now);
            (&mut self.pace.spent_on_reruns, took)
        } else {
            self.reruns.credit(took);
            self.effort.micros = self.effort.micros.saturating_add(took.as_micros() as u32);
            (&mut self.pace.spent, took)
        };
        if self.pace.closing_since.is_some() {
            *spent += took;
        }
    }

    /// How far behind it is, if it has events that have not begun, and no long run.
    pub fn arrears(&self) -> Millis {
        if !self.queue.is_empty() && self.preempted.is_empty() { self.arrears } else { 0 }
    }

    /// Whether its next step may be of a run that has used up several time slices, or waits for room to.
    fn has_long_run(&self) -> bool {
        let has_short_work =
            self.queue.has_turns() || !self.ready_writers.is_empty() || self.pace.closing_since.is_some();
        if self.long.is_due() || !(self.long.ready.is_empty() || has_short_work) {
            return true;
        }
        let is_long = |&id| {
            self.get(id).is_some_and(|job| {
                job.slices >= if job.paused.is_some() { LONG_RUN_SLICES } else { 1 } && !self.runs_long(id)
            })
        };
        self.preempted.iter().chain(self.ready_readers.front()).chain(self.ready_writers.front()).any(is_long)
    }

    /// That is all whose `wanted_by` is at `most` this.
    fn has_only_background_work(&self, most: WantedBy) -> bool {
        !self.ready_readers.is_empty()
            && self.ready_readers.iter().all(|id| {
                self.is_unshielded_scan(*id) || self.get(*id).is_some_and(|job| job.wanted_by <= most)
            })
    }

    /// The first of the ready readers, if it is a client's.
    fn next_read(&self) -> Option<JobId> {
        let is_read = |id: &JobId| self.get(*id).is_some_and(|job| matches!(job.task, Task::Answer(_)));
        self.ready_readers.front().copied().filter(is_read)
    }

    fn start_handler(&mut self, view: &mut SpaceView, cx: &mut Context, next: Option<Next>, losses: Losses) {
        match next {
            Some(Next::Run(event, waited)) => {
                if !self.portion.is_in_use {
                    cx.waits.record(waited);
                    self.effort.waited = self.effort.waited.max(waited);
                }
                // Programs take turns, and only some of them may be behind.
                let arrears = cx.time.wall.saturating_sub(event.accepted_at).max(self.arrears * 15 / 16);
                self.arrears = if self.queue.is_empty() { 0 } else { arrears };
                let program = event.program.clone();
                let job = self.spawn(Task::Handle(event), losses, false);
                self.queue.on_started(&program, job);
            }
            Some(Next::Fetch(want)) => {
                let party = if let Want::Events { program, .. } = &want {
                    Party::of(program)
                } else {
                    Party::default()
                };
                view.load(want, Priority::FIRST_BLOCKING, party, None);
            }
            None => {}
        }
    }
}

impl Space {
    /// Takes one stint on the thread. True if there may be more to do.
    pub fn work<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> bool {
        let mut cost = 0;
        let mut progress = Progress::Little;
        while cost < STINT_COST && progress != Progress::None && self.view.is_open() && self.ending.is_none()
        {
            // Room that has been given up must be free before another run asks for it.
            self.scheduler.dropped_runs.drain(..).for_each(|run| drop(engine.take(run)));
            let before = engine.runner.time_spent();
            progress = self.step(cx, engine);
            let (step_cost, least) = match progress {
                Progress::None | Progress::Little => (1, Duration::ZERO),
                Progress::Ran => (RUN_COST, SHORT_RUN),
                Progress::Preempted => (STINT_COST, SLICE),
            };
            cost += step_cost;
            let took = least.max(engine.runner.time_spent() - before);
            self.scheduler.charge_for_step(took, cx.now);
            self.scheduler.pass_lead_when_due(took);
        }
        cx.stats.withdrawn_runs += std::mem::take(&mut self.scheduler.withdrawn_runs);
        cx.stats.loads += std::mem::take(&mut self.scheduler.uncounted_loads);
        progress != Progress::None && self.view.is_open()
    }

    /// A backlog of its own making does not count.
    pub fn standing(&self, appetite: Appetite) -> Standing {
        if self.scheduler.has_long_run() {
            return Standing { appetite: Appetite(appetite.0.max(SLICE)), backlog: 0 };
        }
        let unfinished = self.scheduler.queue.len() + self.committer.journal().open.len();
        Standing { appetite, backlog: if self.scheduler.is_yielding() { 0 } else { unfinished } }
    }

    fn step<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        self.ask_for_turn_if_wanted(cx);
        self.await_portion_if_spent(cx);
        self.scheduler.notice_end_of_favour(cx.now);
        self.start_due_topics(cx, &engine.runner);
        let was_closing = self.scheduler.pace.closing_since.is_some();
        let closing_for = self.update_phase(cx);
        self.put_favourite_first();
        if let Some(time) = closing_for {
            if (time >= MAX_CLOSING || self.keeps_others_waiting(cx) || self.keeps_commits_waiting())
                && !self.must_use_turn()
            {
                return self.end_closing(cx, engine);
            }
            if self.graph.next_outdated_is_awaited(&mut self.view)
                && self.scheduler.next_read().is_none()
                && self.graph.may_derive_now(cx)
            {
                self.derive_next(false);
            } else if self.scheduler.pace.spent < self.budget() / 2 && self.graph.may_derive_now(cx) {
                self.derive_ahead_of_readers(!was_closing);
            }
        }
        // A preempted run may be waiting for the memory of another, so none may be left standing.
        let mut preempted = self.scheduler.preempted.iter().filter(|id| !self.scheduler.runs_long(**id));
        let others_preempted = preempted.clone().count();
        if others_preempted > usize::from(self.has_room_for_a_run())
            && preempted.any(|id| self.scheduler[*id].is_writer())
        {
            return self.resume_preempted(cx, engine);
        }
        if self.scheduler.long.is_due()
            && (closing_for.is_none() && self.has_room_for_a_run() || others_preempted > 0)
            && let Some(progress) = self.step_long_run(cx, engine)
        {
            return progress;
        }
        let writes_wait =
            self.committer.holds_turn() || closing_for.is_some() && !self.committer.journal().open.is_empty();
        if self.may_rerun(cx.now, false) && self.scheduler.reruns.owe_nothing() && !writes_wait {
            return self.rerun_next(cx, engine);
        }
        if (closing_for.is_some() || self.readers_go_first(cx))
            && let Some(job) = self.scheduler.ready_readers.pop_front()
        {
            return self.step_job(cx, engine, job);
        }
        if closing_for.is_some() {
            let derives =
                self.graph.may_derive_now(cx) && (self.derive_next(true) || self.derive_next(false));
            let more_to_do = derives || self.wake_parked_queries(true);
            return if more_to_do { Progress::Little } else { self.end_closing(cx, engine) };
        }
        if !self.can_run_handler(cx) {
            return match self.may_rerun(cx.now, false) {
                true => self.rerun_next(cx, engine),
                false => self.step_long_run(cx, engine).unwrap_or(Progress::None),
            };
        }
        if !self.has_short_handler(cx) {
            return self.step_long_run(cx, engine).unwrap_or(Progress::Little);
        }
        self.scheduler.pace.batch_since.get_or_insert(cx.now);
        if self.scheduler.ready_writers.is_empty() {
            let next = self.scheduler.queue.next(arrival(cx));
            self.scheduler.start_handler(&mut self.view, cx, next, Losses::default());
        }
        self.scheduler
            .ready_writers
            .pop_front()
            .map_or(Progress::Little, |job| self.step_job(cx, engine, job))
    }

    /// Without room for a run, only those go on that hold a sandbox.
    fn step_long_run<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Option<Progress> {
        let job = if self.scheduler.long.ready.is_empty() {
            None
        } else if self.has_room_for_a_run() {
            self.scheduler.pop_long_run()
        } else {
            let at = self.scheduler.long.ready.iter().position(|id| self.scheduler.is_preempted(*id))?;
            self.scheduler.long.ready.remove(at)
        }?;
        self.scheduler.pace.batch_since.get_or_insert(cx.now);
        self.scheduler.pace.is_long_run = true;
        Some(self.step_job(cx, engine, job))
    }

    fn rerun_next<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        let Some(job) = self.pop_rerun(cx.now) else { return Progress::None };
        self.scheduler.pace.is_rerunning = true;
        self.step_job(cx, engine, job)
    }

    /// Clients may never let the line of readers run empty. So values go ahead of long runs, and one in each closing of any.
    fn derive_ahead_of_readers(&mut self, closing_begins: bool) {
        let long_runs = self.scheduler.preempted.iter().filter(|&&id| !self.scheduler[id].demanded).count();
        let is_long = |&id| self.scheduler.get(id).is_some_and(|job| job.is_long);
        let is_free = self.scheduler.ready_readers.front().is_none_or(is_long);
        let has_started = is_free && long_runs < LONG_RUNS && self.derive_next(false);
        if !has_started && long_runs == 0 && (is_free || closing_begins) {
            self.derive_next(true);
        }
    }

    fn readers_go_first(&mut self, cx: &Context) -> bool {
        if self.scheduler.ready_readers.is_empty() || !self.can_run_handler(cx) {
            self.scheduler.pace.readers_since = None;
            return true;
        }
        if cx.now >= self.scheduler.pace.handlers_until {
            let took = cx.now - *self.scheduler.pace.readers_since.get_or_insert(cx.now);
            if took >= READERS_FIRST_FOR {
                (self.scheduler.pace.readers_since, self.scheduler.pace.handlers_until) =
                    (None, cx.now + took);
            }
        }
        cx.now >= self.scheduler.pace.handlers_until
    }

    fn budget(&self) -> Duration {
        CLOSING_BUDGET + BUDGET_PER_RUN * self.committer.journal().open.len() as u32
    }

    /// A read that is ready for the wave is not left behind.
    fn keeps_others_waiting(&self, cx: &Context) -> bool {
        let is_awaited = !self.committer.journal().open.is_empty()
            || self.queries.has_parked()
            || self.holds_writers_for_confined_work();
        let is_over = if is_awaited {
            self.scheduler.pace.spent >= self.budget()
        } else {
            self.scheduler.pace.spent >= SLICE && self.can_run_handler(cx)
        };
        is_over
            && self
                .scheduler
                .next_read()
                .is_none_or(|id| Some(id) > self.scheduler.pace.closes_after || self.scheduler[id].slices > 0)
    }

    fn holds_writers_for_confined_work(&self) -> bool {
        let next = self.scheduler.ready_readers.front().and_then(|id| self.scheduler.get(*id));
        (self.committer.holds_turn() || self.graph.followers().has_a_value_to_catch)
            && next.is_some_and(|job| job.wanted_by == WantedBy::ConfinedOnly)
    }

    /// A look takes a step for each followed value, so there is only one for each budget.
    fn keeps_commits_waiting(&mut self) -> bool {
        let pace = &mut self.scheduler.pace;
        if pace.spent < pace.spent_at_look + CLOSING_BUDGET {
            return false;
        }
        pace.spent_at_look = pace.spent;
        self.graph.commits_await_only_a_wave(&self.view)
    }

    /// A turn is for the work that lost to direct writes, and not for reads that have come since, scans or unwanted values.
    fn must_use_turn(&self) -> bool {
        let has_served = self.queries.has_parked() && !self.is_favourite_busy();
        self.committer.holds_turn()
            && !self.turn_awaits_long_run()
            && !has_served
            && self.scheduler.next_read() <= self.scheduler.pace.closes_after
            && !self.scheduler.has_only_background_work(self.wanted_without_a_claim())
    }

    /// How long the space has been closing, if it is.
    fn update_phase(&mut self, cx: &Context) -> Option<Millis> {
        if self.committer.waves().in_flight()
            || !self.turn_allows_wave(self.scheduler.pace.closing_since.is_some())
        {
            self.scheduler.pace.closing_since = None;
        } else if self.scheduler.pace.closing_since.is_none() && self.has_wave_work(cx) {
            let in_turn =
                (2 * self.committer.contention().round_trip).clamp(LEAST_BATCH_IN_TURN, MOST_BATCH_IN_TURN);
            let least = if self.committer.holds_turn() { in_turn } else { LEAST_BATCH };
            let least = least.max(self.scheduler.pace.last_closing);
            let has_handler = self.has_short_handler(cx) || self.scheduler.long.is_due();
            if !(has_handler && self.has_room_for_a_run())
                || self.scheduler.pace.batch_since.is_some_and(|since| cx.now >= since + least)
            {
                (self.scheduler.pace.closing_since, self.scheduler.pace.closes_after) =
                    (Some(cx.now), Some(self.scheduler.last_job));
                self.scheduler.pace.spent = Duration::ZERO;
                self.wake_parked_queries(false);
            }
        }
        self.scheduler.pace.closing_since.map(|since| cx.now - since)
    }

    fn end_closing<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        if self.may_rerun(cx.now, true)
            && self.scheduler.pace.spent_on_reruns < self.budget() / OTHERS_PER_RERUN
        {
            return self.rerun_next(cx, engine);
        }
        let mut last_closing = self.scheduler.pace.closing_since.map_or(0, |since| cx.now - since);
        if self.scheduler.pace.spent >= self.budget() {
            // For the rest of that time nothing waited.
            last_closing = last_closing.min(self.budget().as_millis() as Millis);
        }
        self.graph.defer_outdated();
        self.scheduler.pace = Pace { last_closing, ..Pace::default() };
        self.cut_wave(cx);
        Progress::Little
    }

    pub(in crate::space) fn has_wave_work(&self, cx: &Context) -> bool {
        let marks_to_time = self.graph.has_unsent() && self.committer.waves().is_quiet();
        let to_derive = self.graph.has_outdated() && self.graph.may_derive_more(cx);
        self.must_send_wave(cx.now) || to_derive || marks_to_time
    }

    /// Eviction may have made room for a run, or woken one.
    pub fn can_work(&self, cx: &Context) -> bool {
        self.view.is_open()
            && (self.can_run_handler(cx)
                || !self.scheduler.ready_readers.is_empty()
                || self.may_rerun(cx.now, false)
                || self.graph.has_outdated() && self.graph.may_derive_now(cx))
    }

    fn can_run_handler(&self, cx: &Context) -> bool {
        (self.has_short_handler(cx) || !self.scheduler.long.ready.is_empty()) && self.has_room_for_a_run()
    }

    fn has_short_handler(&self, cx: &Context) -> bool {
        let may_start = cx.may_add_a_job(self.scheduler.queue.busy - self.scheduler.set_aside.handlers.len());
        !self.scheduler.ready_writers.is_empty() || (self.scheduler.queue.has_turns() && may_start)
    }

    fn has_room_for_a_run(&self) -> bool {
        !self.handlers_must_wait() && !self.committer.expects_held_writes() && !self.topics_await_wave()
    }

    /// Whether no handler may run before a wave has gone.
    pub(in crate::space) fn handlers_must_wait(&self) -> bool {
        self.committer.journal().is_full()
            || self.committer.waves().must_catch_up.is_some()
            || self.graph.followers().has_a_value_to_catch && !self.turn_awaits_a_handler()
    }

    /// A program that has waited for loads starts its next few events at once, while what it loaded is still cached.
    pub(in crate::space) fn follow_up(&mut self, cx: &mut Context, program: &Name) {
        // Direct writes are held until no run is ready.
        if !self.committer.contention().wants_or_holds_turn() {
            let (next, waiting) =
                (self.scheduler.queue.follow_up(program, arrival(cx)), self.scheduler.ready_writers.len());
            self.scheduler.start_handler(&mut self.view, cx, next, Losses::default());
            self.scheduler.ready_writers.rotate_right(self.scheduler.ready_writers.len() - waiting);
        }
    }

    /// Returns the runs' events to their lines, and starts each program's first again at once.
    pub(in crate::space) fn rerun(&mut self, cx: &mut Context, withdrawn: Vec<Run>, lost_to_client: bool) {
        self.scheduler.withdrawn_runs += withdrawn.len() as u64;
        for run in withdrawn.iter().rev() {
            if let Some(later) = self.scheduler.queue.job_of(&run.event.program) {
                mark!("a withdrawal stops its program's later run");
                let job = self.remove_job(later);
                let Task::Handle(event) = job.task else { unreachable!("a line's job is a handler's") };
                self.scheduler.queue.put_back(event, cx.now);
                self.scheduler.queue.on_finished(&run.event.program, None, Duration::ZERO);
                self.wake_all(job.waiters);
            }
            self.scheduler.queue.put_back(run.event.clone(), cx.now);
        }
        for run in withdrawn {
            let next = self.scheduler.queue.next_of(&run.event.program, arrival(cx));
            let to_clients = run.losses.to_clients || lost_to_client;
            let is_first = next.is_some();
            self.scheduler.start_handler(
                &mut self.view,
                cx,
                next,
                Losses { count: run.losses.count + 1, to_clients },
            );
            let Some(job) = self.scheduler.queue.job_of(&run.event.program).filter(|_| is_first) else {
                continue;
            };
            // What it read has not been evicted yet, and now will not be.
            run.footprint.cells().iter().for_each(|ix| self.scheduler.hold(&mut self.view, job, *ix));
            // Or those that are withdrawn with it would get ahead of it again.
            self.shield_if_starved(job, cx.now);
        }
    }
}
