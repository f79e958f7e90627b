//! The runs that have finished and not committed, in the order in which they finished.
//!
//! Their writes lie over the cache. When a client changes what one of them read, it is withdrawn, with
//! the runs that read its writes and its program's later ones. The rest never saw any of those, so they
//! are still a serial order. Effects stay in here with their runs and go nowhere but into a wave.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewell_model::event::Event;
use tidewell_model::feed::Change;
use tidewell_model::hops::Hops;
use tidewell_model::run::RunOutput;
use tidewell_model::trail::Needed;
use tidewell_model::wave::Handled;
use tidewell_model::{DocId, EventError, HashSet, Json, Seq, mark};

use super::footprint::{Footprint, Touched};
use crate::cache::{CellIx, JobId};
use crate::context::Context;
use crate::size::{MIB, Size, room_for};
use crate::space::scheduler::job::{Losses, Task};
use crate::space::{Cause, Committer, Space, SpaceView};

/// No handler runs while this much waits for a wave. One run may add its own limit of output.
const OPEN_BYTES: usize = 4 * MIB;
/// The store's thread serves no other space while it commits a wave.
const OPEN_RUNS: usize = 512;
const CELLS_IN_A_TRAIL: usize = 6;

pub struct Run {
    pub event: Arc<Event>,
    pub footprint: Footprint,
    pub writes: Vec<(CellIx, Option<Json>)>,
    pub handled: Handled,
    pub hops: Hops,
    pub losses: Losses,
    pub cpu: std::time::Duration,
    has_new_seed: bool,
    size: usize,
}

#[derive(Default)]
pub struct Journal {
    /// In the wave in flight.
    pub sent: Vec<Run>,
    pub open: Vec<Run>,
    sent_bytes: usize,
    open_bytes: usize,
    pub effects: u64,
    /// Replaces `OPEN_RUNS` after a wave that was too large, and grows back with each that it limits.
    fewer_runs: Option<usize>,
}

impl Journal {
    pub fn bytes(&self) -> usize {
        self.sent_bytes + self.open_bytes
    }

    pub fn table_bytes(&self) -> usize {
        (self.sent.capacity() + self.open.capacity()) * size_of::<Run>()
    }

    pub fn shrink(&mut self) {
        self.sent.shrink_to(room_for(self.sent.len()));
        self.open.shrink_to(room_for(self.open.len()));
    }

    pub fn is_empty(&self) -> bool {
        self.sent.is_empty() && self.open.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.open_bytes >= OPEN_BYTES || self.open.len() >= self.fewer_runs.unwrap_or(OPEN_RUNS)
    }

    pub fn send(&mut self) {
        std::mem::swap(&mut self.sent, &mut self.open);
        [&self.sent, &self.open]
            .into_iter()
            .for_each(|runs| Needed::BySpace.note_parts(runs, size_of::<Run>()));
        self.sent_bytes = std::mem::take(&mut self.open_bytes);
    }

    /// Puts what is left of a wave that will not commit back before the open runs.
    pub fn unsend(&mut self) {
        self.open.splice(..0, self.sent.drain(..));
        self.open_bytes += std::mem::take(&mut self.sent_bytes);
    }

    /// In the order in which they were made.
    pub fn writes(&self) -> impl Iterator<Item = &(CellIx, Option<Json>)> {
        self.sent.iter().chain(&self.open).flat_map(|run| &run.writes)
    }
}

impl Committer {
    /// Moves the writes of the wave in flight into the cache, which leaves the view as it is.
    pub(super) fn commit_runs(&mut self, view: &mut SpaceView, cx: &mut Context, seq: Seq) {
        cx.stats.events_committed += self.journal.sent.len() as u64;
        self.journal.sent_bytes = 0;
        self.causes.on_commit(seq);
        if let Some(runs) = self.journal.fewer_runs.filter(|runs| self.journal.sent.len() >= *runs) {
            self.journal.fewer_runs = Some(runs + runs / 8 + 1).filter(|&runs| runs < OPEN_RUNS);
        }
        for run in self.journal.sent.drain(..) {
            run.footprint.release(&mut view.cache);
            self.journal.effects -= run.handled.effects.len() as u64;
            self.quota.effects_committed += run.handled.effects.len() as u64;
            for (ix, value) in run.writes {
                view.cache.set_stored(ix, value.map(Ok), seq);
                view.cache[ix].writers -= 1;
                if view.cache[ix].writers == 0 {
                    view.cache.set_pending(ix, None);
                    self.causes.on_write_committed(&view.cache[ix].id, seq);
                }
            }
        }
    }

    fn take_dependents(&mut self, view: &mut SpaceView, mut touched: Touched) -> Vec<Run> {
        let mut programs = HashSet::default();
        let depends = |run: &mut Run| {
            let depends = programs.contains(&run.event.program) || run.footprint.is_touched(&touched);
            if depends {
                programs.insert(run.event.program.clone());
                run.writes.iter().for_each(|(ix, _)| touched.add(&view.cache, &view.cache[*ix].id));
            }
            depends
        };
        self.journal.open.extract_if(.., depends).collect()
    }
}

impl Space {
    pub(in crate::space) fn finish_handler(&mut self, cx: &mut Context, id: JobId, mut output: RunOutput) {
        let lack = output.outcome.as_ref().err().and_then(|error| self.graph.lack_behind(error));
        let lacked_room = self.fail_if_full(id, &mut output) || lack.is_some();
        self.fail_if_over_share(cx.now, id, &mut output);
        if self.rests_for_disk(cx.now, id, &output, lack) {
            return self.scheduler.count_withdrawn(1);
        }
        if output.outcome.is_ok() && (self.yields_to_starved(id) || !self.check_quota(cx, id, &mut output)) {
            self.scheduler.count_withdrawn(1);
            return;
        }
        self.scheduler.repay_writers(id, &output.outcome, cx.now);
        let has_run_long = self.scheduler.runs_long(id);
        let cpu = self.scheduler[id].cpu();
        let mut job = self.remove_job(id);
        let has_new_seed = job.has_new_seed();
        let Task::Handle(event) = job.task else { unreachable!("the job is a handler's") };
        output
            .effects
            .extend((has_new_seed && output.outcome.is_err()).then(|| Self::seed_to_keep(cx, &event)));
        let footprint = Footprint::of(&mut job.attempt, &mut self.view.cache);
        let has_output =
            output.outcome.is_ok() && !(job.attempt.writes.is_empty() && output.effects.is_empty());
        let nearer_cause = has_output
            .then(|| {
                self.committer.causes.nearer(
                    &event,
                    &footprint,
                    job.attempt.writes.keys().next(),
                    &self.view.cache,
                )
            })
            .flatten();
        let hops = nearer_cause.unwrap_or(event.hops);
        let handled = Handled {
            seq: event.seq,
            outcome: output.outcome,
            effects: output.effects,
            logs: output.logs,
            nearer_cause,
            was_parked: self.scheduler.queue.was_parked(&event.program, cx.now),
            lacked_room,
        };
        let mut size = handled.size() + footprint.size();
        if handled.outcome.is_err() || event.reply_to.is_some() {
            // The store copies the payload into a failure, and the context into a reply.
            size += event.size();
        }
        let (mut writes, mut changed) = (Vec::new(), Vec::new());
        for write in job.attempt.writes.into_iter().filter(|_| handled.outcome.is_ok()) {
            size += write.size();
            let ix = self.view.cache.intern(&write.0);
            self.view.cache[ix].writers += 1;
            // An equal value disturbs no one, but is kept: the run that it equals may be withdrawn.
            changed.extend(self.show(ix, Some(write.1.clone())));
            self.committer.causes.on_run_write(&write.0, hops);
            self.graph.witness_write(&write.0, write.1.is_none(), self.view.seq() + 1);
            writes.push((ix, write.1));
        }
        self.disturb_all(changed, Cause::Run { hops });
        footprint.cells().iter().take(CELLS_IN_A_TRAIL).for_each(|&ix| self.view.cache.leave_trail(ix));
        self.scheduler.charge_to_portion(&mut self.view, cx, &event, handled.effects.len() + writes.len());
        self.scheduler.note_own_sends(&self.name, &event, &handled.effects);
        self.scheduler.queue.on_finished(
            &event.program,
            (job.has_waited || has_run_long).then_some(cx.now),
            cpu,
        );
        self.committer.journal.open_bytes += size;
        self.committer.journal.effects += handled.effects.len() as u64;
        if job.has_waited {
            self.follow_up(cx, &event.program);
        }
        self.committer.journal.open.push(Run {
            has_new_seed,
            event,
            footprint,
            writes,
            handled,
            hops,
            losses: job.losses,
            cpu: job.run_cpu,
            size,
        });
        self.wake_all(job.waiters);
    }

    /// Lays a write over a document, or with `None` uncovers the stored value. Gives its id if readers must be told.
    fn show(&mut self, ix: CellIx, write: Option<Option<Json>>) -> Option<DocId> {
        let pending = write.map(|value| value.map(Ok));
        let cell = &self.view.cache[ix];
        let stays = cell.visible() == pending.as_ref().or(cell.stored());
        let id = cell.id.clone();
        self.view.cache.set_pending(ix, pending);
        (!stays).then_some(id)
    }

    pub(in crate::space) fn withdraw_readers_of(&mut self, cx: &mut Context, change: &Change) {
        if self.committer.journal.is_empty() && !self.queries.has_riding() {
            return;
        }
        let mut touched = Touched::default();
        change.docs.iter().for_each(|(id, _)| touched.add(&self.view.cache, id));
        touched.programs.extend(change.programs.iter().map(|(name, _)| name.clone()));
        self.withdraw_queries(Some(&touched));
        let is_touched = |run: &Run| run.footprint.is_touched(&touched);
        if self.committer.journal.sent.iter().any(is_touched) {
            self.committer.journal.unsend();
            mark!("a change dooms the wave in flight");
            self.committer.waves.doom();
        }
        let withdrawn = self.committer.take_dependents(&mut self.view, touched);
        if !withdrawn.is_empty() {
            self.committer.contention.on_withdrawal(
                cx.now,
                self.scheduler.queue.has_turns(),
                self.scheduler.arrears(),
            );
        }
        self.undo_writes(&withdrawn, Cause::Client);
        self.rerun(cx, withdrawn, true);
    }

    /// Withdraws all runs but the first `count`, which saw nothing of the others.
    pub(super) fn keep_first_runs(&mut self, cx: &mut Context, count: usize) {
        self.committer.journal.fewer_runs = Some(count.max(1));
        let later = self.committer.journal.open.split_off(count.min(self.committer.journal.open.len()));
        let hops = later.iter().map(|run| run.hops).max().unwrap_or_default();
        self.undo_writes(&later, Cause::Run { hops });
        self.rerun(cx, later, false);
    }

    /// Takes back its writes and effects. What it read still counts, so a conflict runs it again.
    pub(super) fn fail_only_run(&mut self, cx: &Context, seq: Seq, error: Box<EventError>) {
        let mut run =
            self.committer.journal.open.pop().expect("a wave that has lost a run is refused for a conflict");
        assert!(
            run.handled.seq == seq && self.committer.journal.is_empty(),
            "no other run has seen its writes"
        );
        let footprint = std::mem::take(&mut run.footprint);
        self.undo_writes(std::slice::from_ref(&run), Cause::Run { hops: run.hops });
        let effects = Vec::from_iter(run.has_new_seed.then(|| Self::seed_to_keep(cx, &run.event)));
        self.committer.journal.effects += effects.len() as u64;
        let handled = Handled { outcome: Err(error), effects, ..run.handled };
        let size = handled.size() + footprint.size() + run.event.size();
        self.committer.journal.open_bytes += size;
        self.committer.journal.open.push(Run { footprint, writes: Vec::new(), handled, size, ..run });
    }

    fn undo_writes(&mut self, withdrawn: &[Run], cause: Cause) {
        let mut uncovered = BTreeMap::new();
        for run in withdrawn {
            run.footprint.release(&mut self.view.cache);
            self.committer.journal.open_bytes -= run.size;
            self.committer.journal.effects -= run.handled.effects.len() as u64;
            for (ix, _) in &run.writes {
                self.view.cache[*ix].writers -= 1;
                self.committer.causes.on_write_withdrawn(&self.view.cache[*ix].id);
                uncovered.insert(*ix, None);
            }
        }
        if uncovered.keys().any(|ix| self.view.cache[*ix].writers > 0) {
            mark!("a withdrawal uncovers another run's write");
            for (ix, value) in self.committer.journal.writes() {
                uncovered.entry(*ix).and_modify(|write| *write = Some(value.clone()));
            }
        }
        let changed = uncovered.into_iter().filter_map(|(ix, write)| self.show(ix, write)).collect();
        self.disturb_all(changed, cause);
    }
}
