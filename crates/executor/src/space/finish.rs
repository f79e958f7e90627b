//! The end of a run: a handler's goes into the journal, a derived value's into the graph, and a query's to its asker.

use smallvec::SmallVec;
use tidewell_model::budget::{Grant, Kind};
use tidewell_model::event::Event;
use tidewell_model::hops::Hops;
use tidewell_model::run::RunOutput;
use tidewell_model::wave::{Handled, Lack};
use tidewell_model::{EventError, EventErrorCode};

use super::Space;
use crate::cache::{CellIx, JobId};
use crate::commit::causes::Causes;
use crate::commit::journal::Run;
use crate::context::Context;
use crate::footprint::Footprint;
use crate::memory_line::SMALL_READS;
use crate::scheduler::attempt::{Attempt, Writes};
use crate::scheduler::grants::NoGrant;
use crate::scheduler::job::Task;
use crate::scheduler::resting::rest_after;
use crate::scheduler::seeds::seed_to_keep;
use crate::scheduler::shields::Cause;
use crate::size::Size;

const CELLS_IN_A_TRAIL: usize = 6;

pub(super) fn failed(error: EventError) -> RunOutput {
    RunOutput { outcome: Err(Box::new(error)), effects: Vec::new(), logs: Vec::new() }
}

impl Space {
    pub fn finish(&mut self, cx: &mut Context, id: JobId, output: RunOutput) {
        cx.has_freed_much |= self.scheduler[id].holding().loaded_bytes > SMALL_READS;
        if let Some(index) = self.scheduler.index_of(&self.view, id) {
            return self.deriver().on_entries(id, index, output.outcome);
        }
        match *self.scheduler[id].task() {
            Task::Handle(_) => self.finish_handler(cx, id, output),
            Task::Derive(cell) => self.finish_derived(cx, id, cell, output),
            Task::Private { owner, cell } => {
                let mut job = self.scheduler.remove_job(&mut self.view, id);
                let mut inputs = SmallVec::new();
                let value = self.view.judge(cx, cell, output.outcome, &mut inputs);
                inputs.iter().for_each(|edge| _ = self.host(owner).try_record(edge));
                self.scheduler[owner].attempt_mut().remember(cell, value);
                self.scheduler.wake_all(job.take_waiters());
            }
            Task::Answer(_) => {
                if let Err(lacks) = self.answerer().finish_query(cx, id, output.outcome) {
                    self.on_blocked(cx, id, lacks);
                }
            }
        }
    }

    fn finish_derived(&mut self, cx: &mut Context, id: JobId, cell: CellIx, output: RunOutput) {
        if self.graph.outgrows_room(&self.view, &self.scheduler, cx, id, &output.outcome) {
            return self.fail_for_room(cx, id);
        }
        let bytes = output.size() + self.scheduler[id].attempt().id_bytes;
        if self.deriver().puts_off(cx, id, bytes) {
            return;
        }
        self.contention
            .if_used(|it| it.note_slow_value(&self.view, &self.scheduler, id, cell, &output.outcome, cx.now));
        let mut job = self.scheduler.remove_job(&mut self.view, id);
        let value = self.view.judge(cx, cell, output.outcome, &mut job.attempt_mut().reads);
        self.deriver().set_derived(cell, value, &job.attempt().reads, output.logs);
        self.view.cache().leave_trail(cell);
        self.view.node(cell).rests_until = rest_after(&job, cx.now);
        self.deriver().mark_clean(cell);
        self.scheduler.hand_over(&mut job);
    }

    fn finish_handler(&mut self, cx: &mut Context, id: JobId, mut output: RunOutput) {
        self.settle_effects(cx, &mut output);
        let lack = output.outcome.as_ref().err().and_then(|error| self.graph.lack_behind(error));
        let lacked_room = self.quota.fail_if_full(&self.scheduler, id, &mut output) || lack.is_some();
        self.quota.fail_if_over_share(&self.view, &self.scheduler, cx.now, id, &mut output);
        if !self.puts_handler_off(cx, id, &mut output, lack)
            && let Ok(grant) = self.grant_for_run(cx, id, &output)
        {
            self.enter_in_journal(cx, id, output, lacked_room, grant);
        } else {
            self.scheduler.count_withdrawn(1);
        }
        self.withdraw_latecomer(cx);
    }

    /// Fails the run if it has an effect that the cluster's version lacks.
    fn settle_effects(&self, cx: &Context, output: &mut RunOutput) {
        output
            .effects
            .iter_mut()
            .for_each(|it| it.settle_tenant(&self.view.lease().name, cx.cluster_version));
        if let Some(message) = output.effects.iter().find_map(|it| it.too_new_for(cx.cluster_version)) {
            let error = EventError::new(EventErrorCode::HandlerThrew, message);
            *output = RunOutput { logs: std::mem::take(&mut output.logs), ..failed(error) };
        }
    }

    /// True if it is to run again: once a disk has room, a starved job is through, or the outbox has been counted.
    fn puts_handler_off(
        &mut self,
        cx: &mut Context,
        id: JobId,
        output: &mut RunOutput,
        lack: Option<Lack>,
    ) -> bool {
        let Self { view, scheduler, quota, journal, .. } = self;
        quota.rests_for_disk(view, scheduler, cx.now, id, output, lack)
            || output.outcome.is_ok()
                && (scheduler.yields_to_starved(view, id)
                    || !quota.check_quota(view, scheduler, journal, cx, id, output))
    }

    fn grant_for_run(
        &mut self,
        cx: &Context,
        id: JobId,
        output: &RunOutput,
    ) -> Result<Option<Grant>, NoGrant> {
        let job = &self.scheduler[id];
        let Task::Handle(event) = job.task() else { unreachable!("the job is a handler's") };
        let Attempt { write_bytes, reads, .. } = job.attempt();
        let bytes = size_of::<Run>() + event.size() + output.size() + write_bytes + size_of_val(&reads[..]);
        let is_petty = self.journal.bytes() + bytes <= cx.config.budget.petty_bytes();
        self.scheduler.grant_for_output(&mut self.view, cx, id, (Kind::Runs, bytes), is_petty)
    }

    /// Ends a handler's job. Its run then waits for a wave.
    fn enter_in_journal(
        &mut self,
        cx: &mut Context,
        id: JobId,
        mut output: RunOutput,
        lacked_room: bool,
        grant: Option<Grant>,
    ) {
        self.scheduler.repay_writers(id, &output.outcome, cx.now);
        let has_run_long = self.scheduler.runs_long(id);
        let cpu = self.scheduler[id].cpu();
        let mut job = self.scheduler.remove_job(&mut self.view, id);
        let (has_new_seed, has_waited, losses) = (job.has_new_seed(), job.has_waited(), job.losses());
        let (run_cpu, spent) = (job.run_cpu(), Some(job.holding().spent(cpu)));
        let footprint = job.attempt_mut().take_footprint(self.view.cache_mut());
        let written = std::mem::take(&mut job.attempt_mut().writes);
        let (Task::Handle(event), waiters) = job.into_remains() else {
            unreachable!("the job is a handler's")
        };
        output.effects.extend((has_new_seed && output.outcome.is_err()).then(|| seed_to_keep(cx, &event)));
        let nearer_cause = self.nearer_cause(&event, &footprint, &written, &output);
        let hops = nearer_cause.unwrap_or(event.hops);
        let waited_until = (has_waited || has_run_long).then_some(cx.now);
        let was_parked = self.scheduler.queue.on_finished(&event.program, waited_until, cpu, cx.now);
        let RunOutput { outcome, effects, logs } = output;
        let handled =
            Handled { seq: event.seq, outcome, effects, logs, nearer_cause, was_parked, lacked_room, spent };
        let mut size = handled.size() + footprint.size();
        if handled.outcome.is_err() || event.reply_to.is_some() {
            // The store copies the payload into a failure, and the context into a reply.
            size += event.size();
        }
        let mut run = Run {
            has_new_seed,
            event,
            footprint,
            writes: SmallVec::new(),
            handled,
            hops,
            losses,
            cpu: run_cpu,
            size,
            _grant: grant,
        };
        self.show_writes(&mut run, written);
        let Run { event, footprint, handled, writes, .. } = &run;
        footprint.cells().iter().take(CELLS_IN_A_TRAIL).for_each(|&ix| self.view.cache().leave_trail(ix));
        self.scheduler.charge_to_portion(&self.view, cx, event, handled.effects.len() + writes.len());
        self.scheduler.note_own_sends(&self.view.lease().name, event, &handled.effects);

        // Direct writes are held until no run is ready.
        if has_waited && !self.contention.wants_or_holds_turn() {
            self.scheduler.follow_up(&mut self.view, cx, &event.program);
        }
        self.journal.add(run);
        self.scheduler.wake_all(waiters);
    }

    fn nearer_cause(
        &mut self,
        event: &Event,
        footprint: &Footprint,
        writes: &Writes,
        output: &RunOutput,
    ) -> Option<Hops> {
        let has_output = output.outcome.is_ok() && !(writes.is_empty() && output.effects.is_empty());
        if !has_output || !Causes::may_be_nearer(event) {
            return None;
        }
        self.journal.causes.nearer(event, footprint, writes.keys().next(), self.view.cache())
    }

    /// If the run has succeeded, lays its writes over the cache, and tells what has read them.
    fn show_writes(&mut self, run: &mut Run, writes: Writes) {
        let mut changed = SmallVec::<[_; 4]>::new();
        if run.handled.outcome.is_err() {
            return;
        }
        for write in writes {
            run.size += write.size();
            let ix = self.view.cache_mut().intern(&write.0);
            if self.journal.lay_over(&mut self.view, ix, write.1.clone(), run.hops) {
                changed.push(ix);
            }
            self.graph.witness_write(&write.0, write.1.is_none(), self.view.seq() + 1);
            run.writes.push((ix, write.1));
        }
        self.deriver().disturb_cells(&changed, Cause::Run { hops: run.hops });
    }

    /// For a run that has ended. A handler's time counts only once it commits, so not at all if it must run again.
    pub(super) fn count_cpu_of(&mut self, cx: &Context, id: JobId) {
        let program = match self.scheduler[id].task() {
            Task::Handle(_) => return,
            Task::Derive(cell) | Task::Private { cell, .. } => Some(self.view.names_of(*cell).0),
            Task::Answer(query) => query.program().cloned(),
        };
        program
            .into_iter()
            .for_each(|program| self.tally.count_cpu(&self.view, cx, program, self.scheduler[id].run_cpu()));
    }
}
