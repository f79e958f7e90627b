//! One step of a job: from its start or its last pause to its next pause or its end.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewell_model::budget::Kind;
use tidewell_model::event::{Event, Source};
use tidewell_model::prefetch::prefetch;
use tidewell_model::program::Program;
use tidewell_model::request::{QueryCall, Selection};
use tidewell_model::run::{Entry, RunSpec, Runner, Step};
use tidewell_model::trail::Needed;
use tidewell_model::{DocId, EventError, EventErrorCode, Name, mark, trail};

use super::Space;
use super::finish::failed;
use crate::cache::{CellIx, Edge, JobId, Status};
use crate::context::Context;
use crate::engine::Engine;
use crate::graph::index::upkeep::Halt;
use crate::scheduler::host::Lacks;
use crate::scheduler::job::Task;

/// A time slice counts as this many reads when paused runs compete for places.
const SLICE_WORTH: u64 = 100;
/// The least that an evaluation over a handler's own writes counts for, since its job is work too.
const LEAST_PRIVATE_CPU: Duration = Duration::from_micros(10);

enum Callee {
    Handler(Arc<Event>),
    Derived(Name),
    Index(Name, Vec<DocId>),
    Query(Box<QueryCall>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    None,
    Little,
    Ran,
    /// It has put a wave off.
    AtWave,
    /// It has had a full time slice, or cannot go on before another space has.
    Preempted,
}

/// A read that takes several slices keeps its run's place, as the run's own code would.
fn preempted_if_short_of_time<P>(step: Step<P>, lacks: &Lacks) -> Step<P> {
    match step {
        Step::Blocked(paused) if lacks.time => Step::Preempted(paused),
        step => step,
    }
}

impl Space {
    pub(super) fn step_job<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
        id: JobId,
    ) -> Progress {
        if self.scheduler.get(id).is_none() {
            return Progress::Little;
        }
        if self.scheduler.begin_step(cx, id) {
            if self.scheduler.rests_if_costly(&mut self.view, id, cx.now)
                || self.scheduler.rests_before_shield(id, cx.now)
                || self.scheduler.rests_for_memory(&mut self.view, cx, id)
            {
                return Progress::Little;
            }
            self.scheduler[id].begin_attempt();
            self.begin_attempt(cx, id);
        }
        if self.scheduler.doubts_stale_values(&mut self.view, id)
            || self.ends_as_needless(id)
            || !self.meet_needs(cx, id)
        {
            return Progress::Little;
        }
        let owner = self.scheduler[id].owner(id);
        if let Some(error) = self.scheduler[owner].exceeded() {
            self.on_exceeded(cx, id, error);
            return Progress::Little;
        }
        if let Some(paused) = self.scheduler[id].take_paused().and_then(|key| engine.take(key)) {
            let mut host = self.host(owner);
            let step = engine.runner.resume(paused, &mut host);
            let lacks = host.lacks;
            return self.after_run(cx, engine, id, step, lacks);
        }
        let (program, target) = match self.scheduler[id].task() {
            Task::Handle(event) => (event.program.clone(), Callee::Handler(event.clone())),
            &(Task::Derive(cell) | Task::Private { cell, .. }) if self.view.cache()[cell].is_index() => {
                let Some(ids) = self.step_index_job(cx, &engine.runner, id, cell) else {
                    return Progress::Ran;
                };
                let (program, name) = self.view.names_of(cell);
                (program, Callee::Index(name, ids))
            }
            Task::Derive(cell) | Task::Private { cell, .. } => {
                let (program, name) = self.view.names_of(*cell);
                (program, Callee::Derived(name))
            }
            Task::Answer(query) => match &query.selection {
                Selection::Query(call) if self.scheduler[id].attempt().outcome.is_none() => {
                    (call.program.clone(), Callee::Query(call.clone()))
                }
                _ => {
                    if let Err(lacks) = self.answerer().step_query(cx, id) {
                        self.on_blocked(cx, id, lacks);
                    }
                    return Progress::Ran;
                }
            },
        };
        self.start_run(cx, engine, id, program, target)
    }

    fn begin_attempt(&mut self, cx: &Context, id: JobId) {
        if self.scheduler[id].losses().are_too_many() {
            self.contention.shield_if_starved(&self.view, &mut self.scheduler, id, cx.now);
        }
        let job = &mut self.scheduler[id];
        let Task::Derive(cell) = *job.task() else { return };
        let node = self.view.cache()[cell].node.as_ref().expect("a node's job ends with it");
        job.verify((node.status == Status::Suspect).then(|| node.inputs.iter().cloned().collect()));
        job.attempt_mut().programs.push(node.program.clone());
    }

    /// Ends a private evaluation whose value has since been found for everyone. To go on would be wrong
    /// in a cycle, where it would read the other members' errors as if it were not one of them.
    fn ends_as_needless(&mut self, id: JobId) -> bool {
        let Task::Private { owner, cell } = *self.scheduler[id].task() else { return false };
        let is_shared = self.host(owner).try_record(&Edge::Cell(cell));
        if is_shared {
            mark!("a private evaluation becomes needless");
            self.scheduler.end_job(&mut self.view, id);
        }
        is_shared
    }

    /// Goes through what the job needs up to date. True if it is to run now.
    fn meet_needs(&mut self, cx: &mut Context, id: JobId) -> bool {
        let job = &self.scheduler[id];
        let owner = job.owner(id);
        let verified =
            if let Task::Derive(cell) = *job.task() { job.verifying().then_some(cell) } else { None };
        if verified.is_some_and(|cell| self.view.status_of(cell) == Status::Dirty) {
            self.scheduler.spoil(&mut self.view, id);
            self.scheduler.line_up_first(id);
            return false;
        }
        if !job.needs().is_empty() {
            let mut needs = self.scheduler[id].take_needs();
            let mut host = self.host(owner);
            while needs.pop_front_if(|edge| host.try_record(edge)).is_some() {}
            if !needs.is_empty() {
                self.scheduler[id].set_needs(needs);
                self.wait_for_first_need(cx, id);
                return false;
            }
        }
        if let Some(cell) = verified {
            self.deriver().end_deriving(id, cell);
        }
        verified.is_none()
    }

    fn start_run<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
        id: JobId,
        name: Name,
        target: Callee,
    ) -> Progress {
        let owner = self.scheduler[id].owner(id);
        let attempt = self.scheduler[owner].attempt_mut();
        if attempt.programs.last() != Some(&name) {
            attempt.programs.push(name.clone());
        }
        if owner == id {
            attempt.forget_writes();
        }
        let program = match self.program_for(&name, &target) {
            Ok(program) => program.clone(),
            Err(error) => {
                self.finish(cx, id, failed(error));
                return Progress::Little;
            }
        };
        let Program { config, bounds, .. } = &*program;
        if let Some(cpu_ms) = bounds.cpu_ms.filter(|_| owner == id) {
            self.scheduler[id].attempt_mut().cpu_ms = cpu_ms;
        }
        let Some(code) = self.scheduler.prepare(&mut self.view, cx, &engine.runner, id, (&name, &program))
        else {
            return Progress::Little;
        };
        let large_config = self.scheduler[id].large_config();
        let config = large_config.as_ref().unwrap_or(config);
        let entry = match &target {
            Callee::Handler(event) => Entry::Handler(event),
            Callee::Derived(name) => Entry::Derived(name),
            Callee::Index(name, ids) => Entry::Index(name, ids),
            Callee::Query(call) => Entry::Query(call),
        };
        let space = self.view.lease().name.clone();
        let spec = RunSpec { space: &space, program: &name, config, bounds, code: &code, entry };
        if let Some(scouted) = self.scheduler[id].take_scouted_run() {
            if let Some((output, cpu)) = scouted.replay(spec, &mut self.host(id)) {
                mark!("a scout's run stands");
                cx.stats.runs += 1;
                self.scheduler[id].on_run_ended(cpu);
                self.finish(cx, id, output);
                return Progress::Ran;
            }
            mark!("a scout's run is out of date");
        }
        let stand_in = self.scheduler.stands_in_for(id);
        if let Some(other) = stand_in.filter(|_| self.scheduler[id].slices() > 0) {
            self.scheduler.line_up_as_long(id);
            return self.resume(cx, engine, other);
        }
        // Most runs end within one slice and need no place, so long ones must not keep them from trying.
        let is_behind = stand_in.is_some()
            || self.scheduler[id].is_writer()
                && self
                    .scheduler
                    .next_for_place()
                    .is_some_and(|next| self.scheduler[next].owner(next) < owner);
        let has_place =
            !is_behind && engine.take_place(self.view.lease().id, self.scheduler[id].slices() > 0, cx.now);
        if !has_place && self.scheduler[id].slices() > 0 {
            mark!("there is no room to start a run");
            if self.scheduler[id].is_writer() && !self.scheduler.runs_long(id) {
                self.scheduler[id].count_slice();
            }
            self.scheduler.notice_long_run(&mut self.view, id);
            self.scheduler.line_up_first(id);
            // Only the end of a preempted run frees a place now, and it may be one of this space's.
            return self.resume_preempted(cx, engine);
        }
        let mut host = self.host(owner);
        let step = engine.runner.start(spec, &mut host);
        let lacks = host.lacks;
        if has_place {
            self.after_run(cx, engine, id, step, lacks)
        } else {
            self.after_trial(cx, engine, id, step, lacks)
        }
    }

    /// For a run that was started without a place. Unless it has ended, it is dropped and will start again.
    fn after_trial<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
        id: JobId,
        step: Step<R::Paused>,
        lacks: Lacks,
    ) -> Progress {
        match preempted_if_short_of_time(step, &lacks) {
            step @ Step::Finished(_) => return self.after_run(cx, engine, id, step, lacks),
            Step::Blocked(_) => self.on_run_blocked(cx, id, lacks),
            Step::Preempted(_) => {
                self.scheduler.drop_run(id);
                self.scheduler[id].count_slice();
                self.scheduler.line_up_first(id);
            }
        }
        Progress::Preempted
    }

    fn program_for(&self, name: &Name, target: &Callee) -> Result<&Rc<Program>, EventError> {
        trail::follow_program(name);
        let missing = |message| EventError::new(EventErrorCode::NoHandler, message);
        let program = Needed::ByProgram
            .get(self.view.programs(), name)
            .ok_or_else(|| missing(format!("there is no program {name:?}")))?;
        Needed::ByProgram.note_shared(&**program);
        Needed::ByProgram.note(program.config.as_bytes());
        Needed::ByProgram.note(&*program.manifest.streams);
        if let Callee::Query(call) = target
            && !program.manifest.queries.contains(&call.name)
        {
            return Err(missing(format!("the program {name:?} has no query {:?}", call.name)));
        }
        let Callee::Handler(event) = target else { return Ok(program) };
        prefetch(event.payload.as_bytes());
        let exists = match event.source {
            Source::Change | Source::Gap(_) => program.manifest.triggers.contains(&event.stream),
            // It need only be finished in its turn: the store ignores its outcome.
            Source::Timers => false,
            _ => program.manifest.streams.iter().any(|stream| stream.as_str() == event.stream),
        };
        if exists && program.bounds.is_paused {
            return Err(EventError::new(EventErrorCode::Paused, format!("the program {name:?} is paused")));
        }
        let no_stream = || missing(format!("the program {name:?} has no handler for {:?}", event.stream));
        exists.then_some(program).ok_or_else(no_stream)
    }

    /// Gives a slice to the preempted run that has waited longest, wherever it is in line.
    pub(super) fn resume_preempted<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
    ) -> Progress {
        let Some(id) = self.scheduler.first_preempted() else { return Progress::Preempted };
        self.resume(cx, engine, id)
    }

    pub fn resume<R: Runner>(&mut self, cx: &mut Context, engine: &mut Engine<R>, id: JobId) -> Progress {
        self.scheduler.leave_line(id);
        self.step_job(cx, engine, id)
    }

    fn after_run<R: Runner>(
        &mut self,
        cx: &mut Context,
        engine: &mut Engine<R>,
        id: JobId,
        step: Step<R::Paused>,
        lacks: Lacks,
    ) -> Progress {
        let step = preempted_if_short_of_time(step, &lacks);
        if !matches!(step, Step::Finished(_)) {
            self.scheduler[id].on_run_stopped(engine.runner.last_run_cpu());
        }
        match step {
            Step::Finished(output) => {
                let is_handler = matches!(*self.scheduler[id].task(), Task::Handle(_));
                *(if is_handler { &mut cx.stats.runs } else { &mut cx.stats.recomputes }) += 1;
                if let Task::Private { owner, .. } = *self.scheduler[id].task() {
                    let overlay = self.scheduler[owner].attempt_mut().overlay.get_or_insert_default();
                    overlay.runs += 1;
                    overlay.cpu += engine.runner.last_run_cpu().max(LEAST_PRIVATE_CPU);
                    self.scheduler.notice_long_run(&mut self.view, id);
                }
                self.scheduler[id].on_run_ended(engine.runner.last_run_cpu());
                self.count_cpu_of(cx, id);
                let owner = self.scheduler[id].owner(id);
                self.finish(cx, id, output);
                if owner != id && self.scheduler.get(owner).is_some() && !self.may_keep_attempt(cx, owner) {
                    let bytes = 2 * self.scheduler[owner].attempt().own_bytes();
                    self.scheduler.interrupt_for_grant(&mut self.view, cx, owner, Kind::Runs, bytes);
                }
            }
            Step::Preempted(_) if !self.may_keep_attempt(cx, id) => self.await_grant_for_attempt(cx, id),
            Step::Preempted(paused) => {
                self.scheduler.on_preempted(&mut self.view, id, engine.keep_preempted(paused));
                self.reads.if_used(|reads| reads.let_a_query_lead(&mut self.scheduler, id, cx.now));
                return Progress::Preempted;
            }
            // It starts anew, with its event's right time.
            Step::Blocked(paused) => {
                let attempt = self.scheduler[self.scheduler[id].owner(id)].attempt();
                let reads = attempt.reads.len() as u64 + attempt.overlay.as_ref().map_or(0, |it| it.runs);
                let job = &mut self.scheduler[id];
                let work_done = reads + job.slices() * SLICE_WORTH;
                job.keep_paused(engine.keep_blocked(paused, work_done));
                self.on_run_blocked(cx, id, lacks);
            }
        }
        Progress::Ran
    }

    /// Whether a handler has a grant for what it has made so far. Other jobs make nothing before their ends.
    fn may_keep_attempt(&mut self, cx: &Context, id: JobId) -> bool {
        let job = &self.scheduler[id];
        let (is_handler, bytes) = (matches!(job.task(), Task::Handle(_)), job.attempt().own_bytes());
        !is_handler || self.scheduler.may_keep(&self.view, cx, id, Kind::Runs, bytes)
    }

    /// It asks for twice as much, so that a run which keeps growing starts again only a few times.
    fn await_grant_for_attempt(&mut self, cx: &Context, id: JobId) {
        let bytes = 2 * self.scheduler[id].attempt().own_bytes();
        self.scheduler.await_grant(&mut self.view, cx, id, Kind::Runs, bytes);
    }

    /// A handler that only waits for loads can do without its writes, if it starts again afterwards.
    fn on_run_blocked(&mut self, cx: &mut Context, id: JobId, lacks: Lacks) {
        if lacks.exceeded.is_none()
            && lacks.needs.is_empty()
            && (self.scheduler[id].paused().is_none() || !self.may_keep_attempt(cx, id))
        {
            self.scheduler.drop_run(id);
        }
        if lacks.exceeded.is_some() || self.may_keep_attempt(cx, id) {
            self.on_blocked(cx, id, lacks);
        } else {
            self.await_grant_for_attempt(cx, id);
        }
    }

    /// Takes the step of an index's job up to its run, and gives that run's documents if there is one.
    fn step_index_job(
        &mut self,
        cx: &mut Context,
        runner: &impl Runner,
        id: JobId,
        index: CellIx,
    ) -> Option<Vec<DocId>> {
        let mut halt = match self.deriver().step_index(cx, id, index) {
            Ok(ids) => return Some(ids),
            Err(halt) => halt,
        };
        if let Halt::Builds = halt {
            halt = self.deriver().step_build(cx, runner, id, index);
            if self.graph.build_needs_wave(index) {
                self.waves.send_no_later_than(cx.now);
            }
        }
        match halt {
            Halt::Settled | Halt::Builds => {}
            Halt::Blocked(lacks) => self.on_blocked(cx, id, *lacks),
            Halt::NoRoom { is_last, notes } => {
                if is_last {
                    self.fail_for_room(cx, id);
                }
                self.deriver().drop_notes(index, &notes);
            }
            Halt::CaughtUpFor(patron) => {
                self.contention.get_into_next_wave(&self.view, &mut self.scheduler, patron, cx.now)
            }
        }
        None
    }
}
