//! What a space does next.
//!
//! It goes round in two phases. Handlers run for a short while, or for as long as a wave is in flight.
//! Then the space *closes*: it brings derived values and queries up to date, once for all those runs,
//! and cuts the wave. Handlers get at least as long as the last closing took, so neither starves.
//! Between closings, jobs that only read go first, but for no longer than handlers then get.

use tidewell_model::run::Runner;
use tidewell_model::{Millis, Name};

use super::job::{Losses, Task};
use crate::cache::JobId;
use crate::context::Context;
use crate::engine::Engine;
use crate::line::{Appetite, Standing};
use crate::loader::Priority;
use crate::queue::Next;
use crate::space::{Space, arrival};

/// How long a finished run waits for more to share its wave, when more are ready to run.
const LEAST_BATCH: Millis = 2;
/// The same while direct writes are held, which is what each of them may have to wait.
const LEAST_BATCH_IN_TURN: Millis = 25;
/// Handlers mostly stand still between two turns. Where round trips are slow, a turn lasts as long as two, up to this.
const MOST_BATCH_IN_TURN: Millis = 100;
/// After this, what is still out of date is marked stale and follows in a later wave.
const MAX_CLOSING: Millis = 250;
/// One turn on the thread, where a run costs eight times what bookkeeping does.
const TURN_COST: u32 = 20;
const RUN_COST: u32 = 8;
/// Any run may lose a slice or two, to the kernel or to compiling its code.
const LONG_RUN_SLICES: u64 = 3;
/// How long jobs that only read may keep a handler waiting.
const READERS_FIRST_FOR: Millis = 2;
/// Handlers and the derived values that nobody waits for each have this many, so neither can be crowded out.
const JOBS_WHEN_SHORT_OF_MEMORY: usize = 16;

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
}

impl Space {
    /// Takes one turn on the thread. True if there may be more to do.
    pub fn work<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> bool {
        let mut cost = 0;
        let mut progress = Progress::Little;
        while cost < TURN_COST && progress != Progress::None && self.opening.is_none() {
            // Room that has been given up must be free before another run asks for it.
            self.dropped_runs.drain(..).for_each(|run| drop(engine.take(run)));
            progress = self.step(cx, engine);
            cost += match progress {
                Progress::None | Progress::Little => 1,
                Progress::Ran => RUN_COST,
                Progress::Preempted => TURN_COST,
            };
        }
        cx.stats.withdrawn_runs += std::mem::take(&mut self.withdrawn_runs);
        progress != Progress::None && self.opening.is_none()
    }

    pub fn standing(&self, appetite: Appetite) -> Standing {
        let backlog = self.queue.len() as u64;
        Standing { appetite, has_long_run: self.has_long_run(), arrears: self.arrears(), backlog }
    }

    /// How far behind it is, if it has events that have not begun, and no long run.
    pub(in crate::space) fn arrears(&self) -> Millis {
        if !self.queue.is_empty() && self.preempted.is_empty() { self.arrears } else { 0 }
    }

    /// Whether one of its runs has used up several time slices, or waits for room to.
    fn has_long_run(&self) -> bool {
        let is_long = |id| {
            self.jobs
                .get(id)
                .is_some_and(|job| job.slices >= if job.paused.is_some() { LONG_RUN_SLICES } else { 1 })
        };
        self.preempted.iter().chain(self.ready_readers.front()).chain(self.ready_writers.front()).any(is_long)
    }

    fn step<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>) -> Progress {
        self.ask_for_turn_if_wanted(cx);
        let closing_for = self.update_phase(cx);
        self.put_favourite_first();
        if closing_for.is_some_and(|time| time >= MAX_CLOSING) && !self.must_use_turn() {
            return self.end_closing(cx);
        }
        // A preempted run may be waiting for the memory of another, so none may be left standing.
        if self.preempted.len() > usize::from(self.has_room_for_a_run()) {
            return self.resume_preempted(cx, engine);
        }
        if (closing_for.is_some() || self.readers_go_first(cx))
            && let Some(job) = self.ready_readers.pop_front()
        {
            return self.step_job(cx, engine, job);
        }
        if closing_for.is_some() {
            let may_derive = self.graph.unsent_bytes < cx.config.derived_bytes && self.may_derive_more(cx);
            let more_to_do = (may_derive && self.derive_next()) || self.wake_parked_queries(true);
            return if more_to_do { Progress::Little } else { self.end_closing(cx) };
        }
        if !self.can_run_handler(cx) {
            return Progress::None;
        }
        self.pace.batch_since.get_or_insert(cx.now);
        if self.ready_writers.is_empty() {
            let next = self.queue.next(arrival(cx));
            self.start_handler(cx, next, Losses::default());
        }
        self.ready_writers.pop_front().map_or(Progress::Little, |job| self.step_job(cx, engine, job))
    }

    fn readers_go_first(&mut self, cx: &Context) -> bool {
        if self.ready_readers.is_empty() || !self.can_run_handler(cx) {
            self.pace.readers_since = None;
            return true;
        }
        if cx.now >= self.pace.handlers_until {
            let took = cx.now - *self.pace.readers_since.get_or_insert(cx.now);
            if took >= READERS_FIRST_FOR {
                (self.pace.readers_since, self.pace.handlers_until) = (None, cx.now + took);
            }
        }
        cx.now >= self.pace.handlers_until
    }

    /// A turn is for the work that lost to direct writes, and not for reads that have come since.
    fn must_use_turn(&self) -> bool {
        let is_new_read = |id: &JobId| {
            Some(*id) > self.pace.closes_after
                && self.jobs.get(id).is_some_and(|job| matches!(job.task, Task::Answer(_)))
        };
        let has_served = !self.queries.parked.is_empty() && !self.is_favourite_busy();
        self.contention.holds_turn() && !has_served && !self.ready_readers.front().is_some_and(is_new_read)
    }

    /// How long the space has been closing, if it is.
    fn update_phase(&mut self, cx: &Context) -> Option<Millis> {
        if self.waves.in_flight() || !self.turn_allows_wave(self.pace.closing_since.is_some()) {
            self.pace.closing_since = None;
        } else if self.pace.closing_since.is_none() && self.has_wave_work(cx) {
            let in_turn = (2 * self.contention.round_trip).clamp(LEAST_BATCH_IN_TURN, MOST_BATCH_IN_TURN);
            let least = if self.contention.holds_turn() { in_turn } else { LEAST_BATCH };
            let least = least.max(self.pace.last_closing);
            if !self.can_run_handler(cx) || self.pace.batch_since.is_some_and(|since| cx.now >= since + least)
            {
                (self.pace.closing_since, self.pace.closes_after) = (Some(cx.now), Some(self.last_job));
                self.wake_parked_queries(false);
            }
        }
        self.pace.closing_since.map(|since| cx.now - since)
    }

    fn end_closing(&mut self, cx: &mut Context) -> Progress {
        let last_closing = self.pace.closing_since.map_or(0, |since| cx.now - since);
        self.pace = Pace { last_closing, ..Pace::default() };
        self.cut_wave(cx);
        Progress::Little
    }

    pub(in crate::space) fn has_wave_work(&self, cx: &Context) -> bool {
        let marks_to_time = !self.graph.unsent.is_empty() && self.waves.is_quiet();
        let to_derive = !self.graph.outdated.is_empty() && self.may_derive_more(cx);
        self.must_send_wave(cx.now) || to_derive || marks_to_time
    }

    fn can_run_handler(&self, cx: &Context) -> bool {
        let may_start = may_add_to(self.queue.busy, cx);
        let has_work = !self.ready_writers.is_empty() || (self.queue.has_turns() && may_start);
        has_work && self.has_room_for_a_run()
    }

    fn has_room_for_a_run(&self) -> bool {
        !self.journal.is_full() && !self.expects_held_writes()
    }

    fn may_derive_more(&self, cx: &Context) -> bool {
        may_add_to(self.graph.unasked.len(), cx)
    }

    /// A program that has waited for loads gets its next turn at once, while what it loaded is still cached.
    pub(in crate::space) fn follow_up(&mut self, cx: &mut Context, program: &Name) {
        // Direct writes are held until no run is ready.
        if !self.contention.wants_or_holds_turn() {
            let (next, waiting) = (self.queue.next_of(program, arrival(cx)), self.ready_writers.len());
            self.start_handler(cx, next, Losses::default());
            self.ready_writers.rotate_right(self.ready_writers.len() - waiting);
        }
    }

    pub(in crate::space) fn start_handler(&mut self, cx: &mut Context, next: Option<Next>, losses: Losses) {
        match next {
            Some(Next::Run(event, waited)) => {
                cx.waits.record(waited);
                // Programs take turns, and only some of them may be behind.
                let arrears = cx.wall.saturating_sub(event.accepted_at).max(self.arrears * 15 / 16);
                self.arrears = if self.queue.is_empty() { 0 } else { arrears };
                let program = event.program.clone();
                let job = self.spawn(Task::Handle(event), losses, false);
                self.queue.on_started(&program, job);
            }
            Some(Next::Fetch(want)) => self.load(want, Priority::FIRST_BLOCKING, None),
            None => {}
        }
    }
}

fn may_add_to(jobs: usize, cx: &Context) -> bool {
    jobs < JOBS_WHEN_SHORT_OF_MEMORY || !cx.is_short_of_memory()
}
