//! Keeps work that loses again and again from starving.
//!
//! A job that has lost a few times gets a shield: a handler whose writes would spoil it is put off until
//! it has finished. If it lost to clients, the space also takes its turn, during which the store holds
//! their writes, and it sends no wave, which would end the turn, until the job is in it. A shield lasts
//! while its job, or what that waits for, runs, but only so long during a load, and twice as long after each further loss.
//! A handler's has that long for each of its loads, up to a total that doubles too. So slow loads hold others up for a
//! bounded time, and the job still gets through in the end. A turn waits as long as the shields that it began with.
//! A derived value that a handler waits for is treated like that handler, and they count their losses together.
//! While it runs long, or once it has waited a while for loads, other programs' runs commit in waves that do not end it.
//! An index's scan keeps its progress, so nothing is held for those who wait for one, and their losses start anew.
//! Reads may come faster than they finish, so of the jobs that only read, a turn waits just for the oldest loser.
//!
//! A space with a backlog cannot afford to lose runs at all, so one that loses them twice in a short
//! time takes its turn at once, and fills the wave for longer. The writes that waited come right after
//! that wave, so while it is in flight only one more run is risked, to see whether they still conflict.
//!
//! A busy space that goes on losing would pay three round trips for most commits: a lost wave, a turn, and the
//! wave again. So each of its waves asks for the next one's turn, which costs none, until the losses stop.

use std::collections::BTreeSet;

use tidewell_model::request::{Request, Response};
use tidewell_model::{Millis, Seq, backoff, mark};

use super::allowance::Allowance;
use super::slow_values::SlowValues;
use crate::cache::JobId;
use crate::context::{Context, Purpose};
use crate::space::graph::{Cause, downstream};
use crate::space::scheduler::LONG_RUN_SLICES;
use crate::space::scheduler::job::{Losses, Task, Wait, WantedBy};
use crate::space::{Committer, Space};

pub const LOSSES_ALLOWED: u32 = 3;
const CONTENDED_FOR: Millis = 100;
/// Less than the wait at which an overloaded space is held, or it would stay overloaded by its losses.
const FAR_BEHIND: Millis = 50;
/// A second loss within this time has waves take turns, for as long again.
const WARY_FOR: Millis = 2_000;
/// A space with fewer runs in its last few waves may have none for the next, which would go only to end the turn.
const BUSY_RUNS: usize = 3;
const FIRST_SHIELD: Millis = 50;
const MAX_SHIELD: Millis = 10_000;
/// How long any shield, and any turn, bears with a row of loads.
const LEAST_FOR_LOADS: Millis = 1_000;
/// After this, a turn that waits for loads lets waves pass.
const WAVES_PASS_AFTER: Millis = 100;
const ROUND_TRIPS_FOR_AN_INDEX: Millis = 4;
/// Well within the time after which the store lets a turn lapse.
const PROLONG_EVERY: Millis = 500;
/// With as many, a shield bears with loads for as long as a client's read may take.
pub const LOSSES_OF_A_WHOLE_CALL: u32 = LOSSES_ALLOWED + 7;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum TurnState {
    #[default]
    Unwanted,
    Wanted,
    Asked,
    /// No direct write comes after this seq.
    Held(Seq),
}

#[derive(Default)]
pub struct Contention {
    turn: TurnState,
    last_wave_had_turn: bool,
    refusals: u32,
    contended_until: Millis,
    wary_until: Millis,
    takes_turns_until: Millis,
    /// Halved with each wave.
    recent_runs: usize,
    asked_at: Millis,
    /// After this the turn waits only for jobs that can run.
    awaits_loads_until: Option<Millis>,
    prolong_at: Option<Millis>,
    /// The turn has been prolonged.
    is_long: bool,
    /// How long the last turn took to get.
    pub round_trip: Millis,
    shields: BTreeSet<(Millis, JobId)>,
    /// The job that only reads for which the turn waits.
    pub(super) favourite: Option<JobId>,
    pub(super) slow_reads: Allowance,
    pub(super) confined: Allowance,
    pub(super) slow_values: SlowValues,
}

impl Contention {
    pub fn wants_or_holds_turn(&self) -> bool {
        self.turn != TurnState::Unwanted
    }

    pub(super) fn awaits_turn(&self) -> bool {
        matches!(self.turn, TurnState::Wanted | TurnState::Asked)
    }

    pub fn next_timer(&self) -> Option<Millis> {
        let shield = self.shields.first().map(|(at, _)| *at);
        [
            shield,
            self.awaits_loads_until,
            self.prolong_at,
            self.slow_reads.spent_at(),
            self.confined.spent_at(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Those whose shields last longest come first.
    pub(super) fn shielded(&self) -> impl Iterator<Item = JobId> {
        self.shields.iter().rev().map(|(_, id)| *id)
    }

    pub fn on_committed(&mut self) {
        self.refusals = 0;
    }

    pub fn on_refused(&mut self) {
        self.refusals += 1;
        if self.refusals >= LOSSES_ALLOWED {
            self.want_turn();
        }
    }

    pub fn on_withdrawal(&mut self, now: Millis, has_backlog: bool, arrears: Millis) {
        if has_backlog && (now < self.contended_until || arrears >= FAR_BEHIND) {
            self.want_turn();
        }
        if now < self.wary_until || arrears >= FAR_BEHIND {
            self.takes_turns_until = now + WARY_FOR;
        }
        (self.contended_until, self.wary_until) = (now + CONTENDED_FOR, now + WARY_FOR);
    }

    fn note_asked(&mut self, cx: &mut Context) {
        (self.turn, self.asked_at) = (TurnState::Asked, cx.now);
        cx.stats.turns_taken += 1;
    }

    fn want_turn(&mut self) {
        if self.turn == TurnState::Unwanted {
            self.turn = TurnState::Wanted;
        }
    }
}

impl Losses {
    pub fn are_too_many(self) -> bool {
        self.count >= LOSSES_ALLOWED
    }
}

impl Committer {
    pub fn holds_turn(&self) -> bool {
        matches!(self.contention.turn, TurnState::Held(_))
    }

    /// A turn ends with its leader, or after some seconds. What the change spoils asks for the next.
    pub fn notice_lapsed_turn(&mut self, change: Seq) {
        if matches!(self.contention.turn, TurnState::Held(seq) if seq < change) {
            mark!("a change comes during a turn");
            self.contention.turn = TurnState::Unwanted;
        }
    }

    /// True if there was one.
    pub(super) fn end_turn(&mut self) -> bool {
        (self.contention.favourite, self.contention.awaits_loads_until) = (None, None);
        self.contention.prolong_at = None;
        self.contention.last_wave_had_turn = std::mem::take(&mut self.contention.turn) != TurnState::Unwanted;
        self.contention.last_wave_had_turn
    }

    /// Whether more runs would most likely lose to the writes that the last turn held back.
    pub fn expects_held_writes(&self) -> bool {
        self.contention.last_wave_had_turn
            && !self.holds_turn()
            && self.waves.in_flight()
            && !self.journal.open.is_empty()
    }
}

impl Space {
    /// The job has waited for an index to catch up. The next wave lets the writes go that would put it behind again.
    pub(in crate::space) fn get_into_next_wave(&mut self, id: JobId, now: Millis) {
        let Some(job) = self.scheduler.get_mut(id) else { return };
        job.losses = Losses { count: job.losses.count.max(LOSSES_ALLOWED), to_clients: true };
        self.shield_if_starved(id, now);
        self.scheduler.put_off_closing();
    }

    /// Something that a job read has changed.
    pub(in crate::space) fn lose(&mut self, id: JobId, cause: Cause) {
        if self.scheduler.get(id).is_none_or(|job| job.spoiled) {
            return;
        }
        let earlier = self
            .scheduler
            .handler_behind(&self.view, id)
            .map_or(0, |handler| self.scheduler[handler].losses.count);
        let job = &mut self.scheduler[id];
        // A query that only waits for a wave is evaluated again before each, whatever handlers do.
        if cause == Cause::Client || job.wait != Wait::Wave {
            job.losses.count = job.losses.count.max(earlier) + 1;
            job.losses.to_clients |= cause == Cause::Client;
        }
        if job.losses.count >= LOSSES_ALLOWED && self.scheduler.waits_for_scan(id) {
            self.scheduler[id].losses = Losses::default();
            self.lift_shield(id);
        }
        self.scheduler.count_withdrawn(1);
        self.spoil(id);
        // It has lost as its turn began. A read has no time to wait for a load that it may not need.
        let job = &self.scheduler[id];
        if self.committer.contention.favourite == Some(id)
            && job.losses.count > LOSSES_OF_A_WHOLE_CALL
            && matches!(job.wait, Wait::Loads { .. })
        {
            self.wake(id, false);
        }
    }

    pub(in crate::space) fn shield_if_starved(&mut self, id: JobId, now: Millis) {
        let job = &self.scheduler[id];
        let losses = job.losses;
        if !losses.are_too_many()
            || job.wanted_by == WantedBy::Nobody
            || job.rerun_due().is_some()
            || self.owes_writers(id, now)
            || self.confined_work_must_yield(id, now)
        {
            return;
        }
        // The handler's shield outlasts this job, so the turn goes on for the next value that it needs.
        if let Some(handler) = self.scheduler.handler_behind(&self.view, id) {
            let shared = &mut self.scheduler[handler].losses;
            shared.count = shared.count.max(losses.count);
            shared.to_clients |= losses.to_clients;
            self.shield_if_starved(handler, now);
        }
        mark!("a job that keeps losing is shielded");
        self.shield(id, now + self.patience_of(id));
        self.scheduler[id].shielded_since = Some(now);
        self.scheduler[id].shield_limit = now.saturating_add(self.time_for_loads(id));
        if losses.to_clients {
            self.committer.contention.want_turn();
        }
        let is_older =
            |other| id < other || !(self.committer.holds_turn() || self.scheduler.get(other).is_some());
        if !self.scheduler[id].is_writer() && self.committer.contention.favourite.is_none_or(is_older) {
            self.committer.contention.favourite = Some(id);
        }
    }

    fn must_get_through(&self, id: JobId) -> bool {
        self.scheduler.works_for_a_handler(id) || self.starves_a_trigger(id)
    }

    /// How long the job's shield waits for one load. Only loads that have ended raise the bound, so one that never does
    /// holds nobody for long.
    fn patience_of(&self, id: JobId) -> Millis {
        let job = &self.scheduler[id];
        let most = if self.must_get_through(id) { MAX_SHIELD.max(2 * job.slowest_load) } else { MAX_SHIELD };
        backoff(FIRST_SHIELD, most, job.losses.count.saturating_sub(LOSSES_ALLOWED))
    }

    /// How long it waits for all of them.
    fn time_for_loads(&self, id: JobId) -> Millis {
        let job = &self.scheduler[id];
        let most = if self.must_get_through(id) { Millis::MAX } else { MAX_SHIELD };
        backoff(FIRST_SHIELD, most, job.losses.count.saturating_sub(LOSSES_ALLOWED)).max(LEAST_FOR_LOADS)
    }

    /// Whether the turn's favourite has yet to get as far as the wave.
    pub(in crate::space) fn is_favourite_busy(&self) -> bool {
        self.committer.contention.favourite.is_some_and(|id| self.is_worth_the_wait(id))
    }

    /// A turn must not keep its wave back for a job that waits for that wave, even through others.
    fn is_worth_the_wait(&self, id: JobId) -> bool {
        let can_go_on = self.scheduler.end_of_waits(id).is_some_and(|(_, wait)| match wait {
            Wait::Nothing => true,
            Wait::Wave => false,
            _ => self.committer.contention.awaits_loads_until.is_some(),
        });
        can_go_on && !self.scheduler.waits_for_scan(id)
    }

    /// Behind a crowd of reads, it would not finish before the turn lapses.
    pub(in crate::space) fn put_favourite_first(&mut self) {
        let favourite = self.committer.contention.favourite.filter(|_| self.committer.holds_turn());
        if let Some(next) = favourite.and_then(|id| self.scheduler.ready_for(id))
            && !self.scheduler.is_unshielded_scan(next)
        {
            self.scheduler.move_up(next, 0);
        }
    }

    pub(in crate::space) fn shield_until_cut(&mut self, id: JobId, now: Millis) {
        self.shield(id, now + MAX_SHIELD);
    }

    fn shield(&mut self, id: JobId, until: Millis) {
        self.unshield(id);
        self.scheduler[id].shield = Some(until);
        self.scheduler[id].progress = self.scheduler.progress_of(id);
        self.committer.contention.shields.insert((until, id));
    }

    pub(in crate::space) fn unshield(&mut self, id: JobId) {
        if let Some(until) = self.scheduler[id].shield.take() {
            self.committer.contention.shields.remove(&(until, id));
        }
    }

    pub(in crate::space) fn lift_shields(&mut self, now: Millis) {
        self.committer.contention.awaits_loads_until.take_if(|until| *until <= now);
        while let Some(&(_, id)) =
            self.committer.contention.shields.first().filter(|(until, _)| *until <= now)
        {
            let job = &self.scheduler[id];
            if self.scheduler.waits_for_scan(id) {
                self.lift_shield(id);
            } else if self.scheduler.ready_for(id).is_some() {
                self.shield(id, now + FIRST_SHIELD);
            } else if self.must_get_through(id)
                && now < job.shield_limit
                && self.scheduler.progress_of(id) != job.progress
            {
                self.shield(id, job.shield_limit.min(now + self.patience_of(id)));
            } else {
                self.lift_shield(id);
            }
        }
    }

    /// Also lets the handlers go on that were put off for the job.
    pub(in crate::space) fn lift_shield(&mut self, id: JobId) {
        self.unshield(id);
        let waiters = self.scheduler[id].waiters.clone();
        let was_put_off =
            |job: JobId| self.scheduler.get(job).is_some_and(|job| job.spoiled && job.is_writer());
        let put_off = waiters.into_iter().filter(|waiter| was_put_off(waiter.job)).collect();
        self.wake_all(put_off);
    }

    /// Puts a finished handler off if its writes would spoil a shielded job. Of two shielded handlers,
    /// the earlier event wins. It gives way to no reader that began after it, since there is no end of those.
    /// A job that is put off has read nothing, so none can wait for it in turn.
    pub(super) fn yields_to_starved(&mut self, id: JobId) -> bool {
        if self.committer.contention.shields.is_empty() {
            return false;
        }
        let rank = |id: JobId| {
            let job = &self.scheduler[id];
            let seq = if let Task::Handle(event) = &job.task { event.seq } else { 0 };
            (job.shield.is_none(), seq, id)
        };
        let mut first = id;
        downstream(&self.view.cache, self.scheduler[id].attempt.writes.keys(), |reader| {
            let Some(job) = self.scheduler.get(reader) else { return };
            let goes_first = job.shield.is_some() && (job.is_writer() || reader < id);
            if goes_first && rank(reader) < rank(first) && !self.scheduler.waits_for_scan(reader) {
                first = reader;
            }
        });
        if first != id {
            self.spoil(id);
            mark!("a handler is put off for a starved job");
            self.scheduler.wait_for_job(id, first);
        }
        first != id
    }

    /// Not while a wave is in flight, which might end the turn as it begins.
    pub(in crate::space) fn ask_for_turn_if_wanted(&mut self, cx: &mut Context) {
        self.limit_slow_reads(cx.now);
        self.limit_confined_work(cx.now);
        if self.committer.contention.turn == TurnState::Wanted && !self.committer.waves.in_flight() {
            mark!("a turn is asked for");
            self.committer.contention.note_asked(cx);
            self.call(cx, Request::TakeTurn { epoch: self.epoch }, Purpose::Turn);
        }
    }

    /// Whether the wave that is being cut asks for the next one's turn.
    pub(super) fn wave_takes_turn(&mut self, cx: &mut Context) -> bool {
        self.committer.contention.recent_runs =
            self.committer.contention.recent_runs / 2 + self.committer.journal.sent.len();
        // Without runs, waves that each ask for a turn would follow one another as fast as verdicts come.
        let least_runs = if self.scheduler.arrears() >= FAR_BEHIND { 1 } else { BUSY_RUNS };
        let takes_turn = self.committer.contention.recent_runs >= least_runs
            && cx.now < self.committer.contention.takes_turns_until;
        if takes_turn {
            mark!("a wave asks for the next one's turn");
            self.committer.contention.note_asked(cx);
        }
        takes_turn
    }

    pub(in crate::space) fn on_turn(&mut self, cx: &mut Context, answer: Option<Response>) {
        self.committer.contention.turn = TurnState::Unwanted;
        if let Some(Response::Turn(seq)) = answer {
            self.committer.contention.turn = TurnState::Held(seq);
            self.committer.contention.round_trip = cx.now - self.committer.contention.asked_at;
            let times = self.committer.contention.shields.iter().map(|(_, id)| self.time_for_loads(*id));
            self.committer.contention.awaits_loads_until =
                Some(cx.now.saturating_add(times.fold(LEAST_FOR_LOADS, Millis::max)));
            (self.committer.contention.prolong_at, self.committer.contention.is_long) =
                (Some(cx.now + WAVES_PASS_AFTER), false);
            self.expect(seq, cx.now);
        }
    }

    pub(in crate::space) fn prolong_turn_if_due(&mut self, cx: &mut Context) {
        if self.committer.contention.prolong_at.take_if(|at| *at <= cx.now).is_some()
            && let TurnState::Held(seq) = self.committer.contention.turn
            && self.committer.contention.awaits_loads_until.is_some()
        {
            self.committer.contention.prolong_at = Some(cx.now + PROLONG_EVERY);
            self.committer.contention.is_long = self.awaits_loads();
            if self.committer.contention.is_long {
                mark!("a turn is prolonged for loads");
                let request = Request::ProlongTurn { epoch: self.epoch, seq };
                cx.call(self.name.clone(), request, cx.now + PROLONG_EVERY, (self.id, Purpose::Report));
            }
        }
    }

    fn awaited_jobs(&self) -> impl Iterator<Item = JobId> + '_ {
        self.committer.contention.shields.iter().map(|(_, id)| *id).filter(|id| {
            (self.must_get_through(*id) || self.committer.contention.favourite == Some(*id))
                && self.is_worth_the_wait(*id)
        })
    }

    /// A wave without that handler would use the turn up, and the next would be a short one again.
    pub(in crate::space) fn turn_awaits_a_handler(&self) -> bool {
        self.committer.holds_turn() && self.awaited_jobs().any(|id| self.scheduler.works_for_a_handler(id))
    }

    fn awaits_loads(&self) -> bool {
        self.committer.contention.awaits_loads_until.is_some()
            && self.awaited_jobs().any(|id| self.scheduler[id].has_waited)
    }

    /// Whether others have work for a wave that need not end the turn.
    pub(super) fn wave_keeps_turn(&self) -> bool {
        self.committer.holds_turn()
            && (!self.committer.journal.open.is_empty() || self.queries.has_parked())
            && (self.committer.contention.is_long && self.awaits_loads() || self.turn_awaits_long_run())
    }

    pub(in crate::space) fn turn_awaits_long_run(&self) -> bool {
        let is_long =
            |id: JobId| self.scheduler.runs_long(id) || self.scheduler[id].slices >= LONG_RUN_SLICES;
        self.committer.holds_turn()
            && self.awaited_jobs().filter_map(|id| self.scheduler.ready_for(id)).any(is_long)
    }

    /// The last writes before a turn may have left an index with rows for another wave or two.
    pub(super) fn index_keeps_turn(&self, now: Millis) -> bool {
        let Contention { asked_at, round_trip, .. } = self.committer.contention;
        self.committer.holds_turn()
            && now < asked_at + ROUND_TRIPS_FOR_AN_INDEX * round_trip + WAVES_PASS_AFTER
            && self.awaits_stalled_index()
    }

    pub(in crate::space) fn turn_allows_wave(&self, is_closing: bool) -> bool {
        match self.committer.contention.turn {
            TurnState::Unwanted => true,
            TurnState::Wanted | TurnState::Asked => false,
            TurnState::Held(_) if is_closing => true,
            TurnState::Held(seq) => {
                let all_in = !self.scheduler.has_short_writer_ready() && self.awaited_jobs().next().is_none();
                seq <= self.view.seq() && (all_in || self.handlers_must_wait() || self.wave_keeps_turn())
            }
        }
    }
}
