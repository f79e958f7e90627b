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

mod confined;
mod forbearance;
mod slow_reads;
mod slow_values;

use tidewell_model::request::{Request, Response};
use tidewell_model::{Millis, Seq, backoff, mark};

use crate::cache::JobId;
use crate::context::{Context, Purpose};
use crate::rare::has_a_blank;
use crate::scheduler::Scheduler;
use crate::scheduler::job::{LOSSES_ALLOWED, Wait};
use crate::scheduler::shields::MAX_SHIELD;
use crate::scheduler::slice::LONG_RUN_SLICES;
use crate::view::View;
use crate::view::triggers::WantedBy;
use forbearance::Forbearance;
use slow_values::SlowValues;

const CONTENDED_FOR: Millis = 100;
/// Less than the wait at which an overloaded space is held, or it would stay overloaded by its losses.
const FAR_BEHIND: Millis = 50;
/// A second loss within this time has waves take turns, for as long again.
const WARY_FOR: Millis = 2_000;
/// A space with fewer runs in its last few waves may have none for the next, which would go only to end the turn.
const BUSY_RUNS: usize = 3;
const FIRST_SHIELD: Millis = 50;
/// How long any shield, and any turn, bears with a row of loads.
const LEAST_FOR_LOADS: Millis = 1_000;
/// After this, a turn that waits for loads lets waves pass.
const WAVES_PASS_AFTER: Millis = 100;
const ROUND_TRIPS_FOR_AN_INDEX: Millis = 4;
/// Well within the time after which the store lets a turn lapse.
const PROLONG_EVERY: Millis = 500;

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

    slow_reads: Forbearance,
    confined: Forbearance,
    slow_values: SlowValues,
}

has_a_blank!(Contention);

impl Contention {
    pub fn wants_or_holds_turn(&self) -> bool {
        self.turn != TurnState::Unwanted
    }

    pub fn awaits_turn(&self) -> bool {
        matches!(self.turn, TurnState::Wanted | TurnState::Asked)
    }

    pub fn next_timer(&self, scheduler: &Scheduler) -> Option<Millis> {
        let shield = scheduler.first_shield().map(|(at, _)| at);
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

    pub fn holds_turn(&self) -> bool {
        matches!(self.turn, TurnState::Held(_))
    }

    /// A turn ends with its leader, or after some seconds. What the change spoils asks for the next.
    pub fn notice_lapsed_turn(&mut self, change: Seq) {
        if matches!(self.turn, TurnState::Held(seq) if seq < change) {
            mark!("a change comes during a turn");
            self.turn = TurnState::Unwanted;
        }
    }

    /// True if there was one.
    pub fn end_turn(&mut self, scheduler: &mut Scheduler) -> bool {
        (scheduler.favourite, self.awaits_loads_until) = (None, None);
        self.prolong_at = None;
        self.last_wave_had_turn = std::mem::take(&mut self.turn) != TurnState::Unwanted;
        self.last_wave_had_turn
    }

    /// Whether the writes that the last turn held back come right after the last wave.
    pub fn expects_held_writes(&self) -> bool {
        self.last_wave_had_turn && !self.holds_turn()
    }

    /// The seq after which no direct write comes, if it holds a turn.
    pub fn turn_held_from(&self) -> Option<Seq> {
        if let TurnState::Held(seq) = self.turn { Some(seq) } else { None }
    }

    /// The job has waited for an index to catch up. The next wave lets the writes go that would put it behind again.
    pub fn get_into_next_wave(&mut self, view: &View, scheduler: &mut Scheduler, id: JobId, now: Millis) {
        let Some(job) = scheduler.get_mut(id) else { return };
        job.count_as_starved_by_clients();
        self.shield_if_starved(view, scheduler, id, now);
        scheduler.put_off_closing();
    }

    pub fn shield_if_starved(&mut self, view: &View, scheduler: &mut Scheduler, id: JobId, now: Millis) {
        let job = &scheduler[id];
        let losses = job.losses();
        if !losses.are_too_many()
            || job.wanted_by() == WantedBy::Nobody
            || job.rerun_due().is_some()
            || self.owes_writers(view, scheduler, id, now)
            || self.confined_work_must_yield(scheduler, id, now)
        {
            return;
        }
        // The handler's shield outlasts this job, so the turn goes on for the next value that it needs.
        if let Some(handler) = scheduler.handler_behind(view, id) {
            scheduler[handler].raise_losses(losses);
            self.shield_if_starved(view, scheduler, handler, now);
        }
        mark!("a job that keeps losing is shielded");
        scheduler.shield(id, now + self.patience_of(view, scheduler, id));
        let limit = now.saturating_add(self.time_for_loads(view, scheduler, id));
        scheduler[id].on_shielded(now, limit);
        if losses.to_clients {
            self.want_turn();
        }
        let is_older = |other| id < other || !(self.holds_turn() || scheduler.get(other).is_some());
        if !scheduler[id].is_writer() && scheduler.favourite.is_none_or(is_older) {
            scheduler.favourite = Some(id);
        }
    }

    fn must_get_through(&self, view: &View, scheduler: &Scheduler, id: JobId) -> bool {
        scheduler.works_for_a_handler(id) || self.starves_a_trigger(view, scheduler, id)
    }

    /// How long the job's shield waits for one load. Only loads that have ended raise the bound, so one that never does
    /// holds nobody for long.
    fn patience_of(&self, view: &View, scheduler: &Scheduler, id: JobId) -> Millis {
        let job = &scheduler[id];
        let most = if self.must_get_through(view, scheduler, id) {
            MAX_SHIELD.max(2 * job.slowest_load())
        } else {
            MAX_SHIELD
        };
        backoff(FIRST_SHIELD, most, job.losses().count.saturating_sub(LOSSES_ALLOWED))
    }

    /// How long it waits for all of them.
    fn time_for_loads(&self, view: &View, scheduler: &Scheduler, id: JobId) -> Millis {
        let job = &scheduler[id];
        let most = if self.must_get_through(view, scheduler, id) { Millis::MAX } else { MAX_SHIELD };
        backoff(FIRST_SHIELD, most, job.losses().count.saturating_sub(LOSSES_ALLOWED)).max(LEAST_FOR_LOADS)
    }

    /// Whether the turn's favourite has yet to get as far as the wave.
    pub fn is_favourite_busy(&self, scheduler: &Scheduler) -> bool {
        scheduler.favourite.is_some_and(|id| self.is_worth_the_wait(scheduler, id))
    }

    /// A turn must not keep its wave back for a job that waits for that wave, even through others.
    fn is_worth_the_wait(&self, scheduler: &Scheduler, id: JobId) -> bool {
        let can_go_on = scheduler.end_of_waits(id).is_some_and(|(_, wait)| match wait {
            Wait::Nothing => true,
            Wait::Wave => false,
            _ => self.awaits_loads_until.is_some(),
        });
        can_go_on && !scheduler.waits_for_scan(id)
    }

    /// Behind a crowd of reads, it would not finish before the turn lapses.
    pub fn put_favourite_first(&self, scheduler: &mut Scheduler) {
        let favourite = scheduler.favourite.filter(|_| self.holds_turn());
        if let Some(next) = favourite.and_then(|id| scheduler.ready_for(id))
            && !scheduler.is_unshielded_scan(next)
        {
            scheduler.move_up(next, 0);
        }
    }

    pub fn lift_shields(&mut self, view: &View, scheduler: &mut Scheduler, now: Millis) {
        self.awaits_loads_until.take_if(|until| *until <= now);
        while let Some((_, id)) = scheduler.first_shield().filter(|(until, _)| *until <= now) {
            let job = &scheduler[id];
            if scheduler.waits_for_scan(id) {
                scheduler.lift_shield(id);
            } else if scheduler.ready_for(id).is_some() {
                scheduler.shield(id, now + FIRST_SHIELD);
            } else if self.must_get_through(view, scheduler, id)
                && now < job.shield_limit()
                && scheduler.progress_of(id) != job.progress()
            {
                scheduler.shield(id, job.shield_limit().min(now + self.patience_of(view, scheduler, id)));
            } else {
                scheduler.lift_shield(id);
            }
        }
    }

    /// Not while a wave is in flight, which might end the turn as it begins.
    pub fn ask_for_turn_if_wanted(
        &mut self,
        view: &View,
        scheduler: &mut Scheduler,
        cx: &mut Context,
        has_wave_in_flight: bool,
    ) {
        self.limit_slow_reads(view, scheduler, cx.now);
        self.limit_confined_work(scheduler, cx.now);
        if self.turn == TurnState::Wanted && !has_wave_in_flight {
            mark!("a turn is asked for");
            self.note_asked(cx);
            view.lease().call(cx, Request::TakeTurn { epoch: view.lease().epoch }, Purpose::Turn);
        }
    }

    /// Whether the wave that is being cut asks for the next one's turn.
    pub fn wave_takes_turn(&mut self, scheduler: &Scheduler, cx: &mut Context, runs: usize) -> bool {
        self.recent_runs = self.recent_runs / 2 + runs;
        // Without runs, waves that each ask for a turn would follow one another as fast as verdicts come.
        let least_runs = if scheduler.arrears() >= FAR_BEHIND { 1 } else { BUSY_RUNS };
        let takes_turn = self.recent_runs >= least_runs && cx.now < self.takes_turns_until;
        if takes_turn {
            mark!("a wave asks for the next one's turn");
            self.note_asked(cx);
        }
        takes_turn
    }

    pub fn on_turn(
        &mut self,
        view: &mut View,
        scheduler: &Scheduler,
        cx: &mut Context,
        answer: Option<Response>,
    ) {
        self.turn = TurnState::Unwanted;
        if let Some(Response::Turn(seq)) = answer {
            self.turn = TurnState::Held(seq);
            self.round_trip = cx.now - self.asked_at;
            let times = scheduler.shielded().map(|id| self.time_for_loads(view, scheduler, id));
            self.awaits_loads_until = Some(cx.now.saturating_add(times.fold(LEAST_FOR_LOADS, Millis::max)));
            (self.prolong_at, self.is_long) = (Some(cx.now + WAVES_PASS_AFTER), false);
            view.expect(seq, cx.now);
        }
    }

    pub fn prolong_turn_if_due(&mut self, view: &View, scheduler: &Scheduler, cx: &mut Context) {
        if self.prolong_at.take_if(|at| *at <= cx.now).is_some()
            && let TurnState::Held(seq) = self.turn
            && self.awaits_loads_until.is_some()
        {
            self.prolong_at = Some(cx.now + PROLONG_EVERY);
            self.is_long = self.awaits_loads(view, scheduler);
            if self.is_long {
                mark!("a turn is prolonged for loads");
                let request = Request::ProlongTurn { epoch: view.lease().epoch, seq };
                cx.call(
                    view.lease().name.clone(),
                    request,
                    cx.now + PROLONG_EVERY,
                    (view.lease().id, Purpose::Report),
                );
            }
        }
    }

    fn awaited_jobs(&self, view: &View, scheduler: &Scheduler) -> impl Iterator<Item = JobId> {
        scheduler.shielded().filter(move |id| {
            (self.must_get_through(view, scheduler, *id) || scheduler.favourite == Some(*id))
                && self.is_worth_the_wait(scheduler, *id)
        })
    }

    pub fn turn_awaits_a_job(&self, view: &View, scheduler: &Scheduler) -> bool {
        self.awaited_jobs(view, scheduler).next().is_some()
    }

    /// A wave without that handler would use the turn up, and the next would be a short one again.
    pub fn turn_awaits_a_handler(&self, view: &View, scheduler: &Scheduler) -> bool {
        self.holds_turn() && self.awaited_jobs(view, scheduler).any(|id| scheduler.works_for_a_handler(id))
    }

    fn awaits_loads(&self, view: &View, scheduler: &Scheduler) -> bool {
        self.awaits_loads_until.is_some()
            && self.awaited_jobs(view, scheduler).any(|id| scheduler[id].has_waited())
    }

    /// Whether a wave with others' work need not end the turn.
    pub fn turn_outlasts_wave(&self, view: &View, scheduler: &Scheduler) -> bool {
        self.holds_turn() && self.is_long && self.awaits_loads(view, scheduler)
            || self.turn_awaits_long_run(view, scheduler)
    }

    pub fn turn_awaits_long_run(&self, view: &View, scheduler: &Scheduler) -> bool {
        let is_long = |id: JobId| scheduler.runs_long(id) || scheduler[id].slices() >= LONG_RUN_SLICES;
        self.holds_turn()
            && self.awaited_jobs(view, scheduler).filter_map(|id| scheduler.ready_for(id)).any(is_long)
    }

    /// The last writes before a turn may have left an index with rows for another wave or two.
    pub fn turn_has_time_for_an_index(&self, now: Millis) -> bool {
        self.holds_turn()
            && now < self.asked_at + ROUND_TRIPS_FOR_AN_INDEX * self.round_trip + WAVES_PASS_AFTER
    }
}
