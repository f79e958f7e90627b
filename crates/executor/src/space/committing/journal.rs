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
use tidewell_model::wave::Handled;
use tidewell_model::{EventError, HashSet, Json, Seq, mark};

use super::footprint::{Footprint, Touched};
use crate::cache::{CellIx, JobId};
use crate::context::Context;
use crate::size::{MIB, Size, room_for};
use crate::space::deriving::graph::Cause;
use crate::space::running::job::{Losses, Task};
use crate::space::{Space, arrival};

/// No handler runs while this much waits for a wave. One run may add its own limit of output.
const OPEN_BYTES: usize = 4 * MIB;
/// The store's thread serves no other space while it commits a wave.
const OPEN_RUNS: usize = 512;

pub struct Run {
    pub event: Arc<Event>,
    pub footprint: Footprint,
    pub writes: Vec<(CellIx, Option<Json>)>,
    pub handled: Handled,
    pub hops: Hops,
    losses: Losses,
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
        self.sent_bytes = std::mem::take(&mut self.open_bytes);
    }

    /// Puts what is left of a wave that will not commit back before the open runs.
    pub fn unsend(&mut self) {
        self.open.splice(..0, self.sent.drain(..));
        self.open_bytes += std::mem::take(&mut self.sent_bytes);
    }
}

impl Space {
    pub(in crate::space) fn finish_handler(&mut self, cx: &mut Context, id: JobId, mut output: RunOutput) {
        if output.outcome.is_ok() && (self.yields_to_starved(id) || !self.check_quota(id, &mut output)) {
            self.withdrawn_runs += 1;
            return;
        }
        let mut job = self.remove_job(id);
        let Task::Handle(event) = job.task else { unreachable!("the job is a handler's") };
        let footprint = Footprint::of(&mut job.attempt, &mut self.cache);
        let has_output =
            output.outcome.is_ok() && !(job.attempt.writes.is_empty() && output.effects.is_empty());
        let nearer_cause = has_output.then(|| self.causes.nearer(&event, &footprint, &self.cache)).flatten();
        let hops = nearer_cause.unwrap_or(event.hops);
        let handled = Handled {
            seq: event.seq,
            outcome: output.outcome,
            effects: output.effects,
            logs: output.logs,
            nearer_cause,
            was_parked: self.queue.was_parked(&event.program, cx.now),
        };
        let mut size = handled.size() + footprint.size();
        if handled.outcome.is_err() || event.reply_to.is_some() {
            // The store copies the payload into a failure, and the context into a reply.
            size += event.size();
        }
        let mut writes = Vec::new();
        for write in job.attempt.writes.into_iter().filter(|_| handled.outcome.is_ok()) {
            size += write.size();
            let ix = self.cache.intern(&write.0);
            self.cache[ix].writers += 1;
            // An equal value disturbs no one, but is kept: the run that it equals may be withdrawn.
            self.show(ix, Some(write.1.clone()), Cause::Run { hops });
            self.causes.on_run_write(&write.0, hops);
            self.newborn.on_write(&write.0, write.1.is_none(), self.seq + 1);
            writes.push((ix, write.1));
        }
        self.charge_to_portion(cx, &event, handled.effects.len() + writes.len());
        self.queue.on_finished(&event.program, job.has_waited.then_some(cx.now));
        self.journal.open_bytes += size;
        self.journal.effects += handled.effects.len() as u64;
        if job.has_waited {
            self.follow_up(cx, &event.program);
        }
        self.journal.open.push(Run { event, footprint, writes, handled, hops, losses: job.losses, size });
        self.wake_all(job.waiters);
    }

    /// Lays a write over a document, or with `None` uncovers the stored value.
    fn show(&mut self, ix: CellIx, write: Option<Option<Json>>, cause: Cause) {
        let pending = write.map(|value| value.map(Ok));
        let cell = &self.cache[ix];
        let stays = cell.visible() == pending.as_ref().or(cell.stored());
        let id = cell.id.clone();
        self.cache.set_pending(ix, pending);
        if !stays {
            self.disturb(&id, cause);
        }
    }

    /// Moves the writes of the wave in flight into the cache, which leaves the view as it is.
    pub(super) fn commit_runs(&mut self, cx: &mut Context, seq: Seq) {
        cx.stats.events_committed += self.journal.sent.len() as u64;
        self.journal.sent_bytes = 0;
        self.causes.on_commit(seq);
        if let Some(runs) = self.journal.fewer_runs.filter(|runs| self.journal.sent.len() >= *runs) {
            self.journal.fewer_runs = Some(runs + runs / 8 + 1).filter(|&runs| runs < OPEN_RUNS);
        }
        for run in self.journal.sent.drain(..) {
            run.footprint.release(&mut self.cache);
            self.journal.effects -= run.handled.effects.len() as u64;
            self.quota.effects_committed += run.handled.effects.len() as u64;
            for (ix, value) in run.writes {
                self.cache.set_stored(ix, value.map(Ok), seq);
                self.cache[ix].writers -= 1;
                if self.cache[ix].writers == 0 {
                    self.cache.set_pending(ix, None);
                    self.causes.on_write_committed(&self.cache[ix].id, seq);
                }
            }
        }
    }

    pub(in crate::space) fn withdraw_readers_of(&mut self, cx: &mut Context, change: &Change) {
        if self.journal.is_empty() && self.queries.riding.is_empty() {
            return;
        }
        let mut touched = Touched::default();
        change.docs.iter().for_each(|(id, _)| touched.add(&self.cache, id));
        touched.programs.extend(change.programs.iter().map(|(name, _)| name.clone()));
        self.withdraw_queries(Some(&touched));
        let is_touched = |run: &Run| run.footprint.is_touched(&touched);
        if self.journal.sent.iter().any(is_touched) {
            self.journal.unsend();
            mark!("a change dooms the wave in flight");
            self.waves.doom();
        }
        let withdrawn = self.take_dependents(touched);
        if !withdrawn.is_empty() {
            self.contention.on_withdrawal(cx.now, self.queue.has_turns(), self.arrears());
        }
        self.undo_writes(&withdrawn, Cause::Client);
        self.rerun(cx, withdrawn, true);
    }

    /// Withdraws all runs but the first `count`, which saw nothing of the others.
    pub(super) fn keep_first_runs(&mut self, cx: &mut Context, count: usize) {
        self.journal.fewer_runs = Some(count.max(1));
        let later = self.journal.open.split_off(count.min(self.journal.open.len()));
        let hops = later.iter().map(|run| run.hops).max().unwrap_or_default();
        self.undo_writes(&later, Cause::Run { hops });
        self.rerun(cx, later, false);
    }

    /// Takes back its writes and effects. What it read still counts, so a conflict runs it again.
    pub(super) fn fail_only_run(&mut self, seq: Seq, error: Box<EventError>) {
        let mut run = self.journal.open.pop().expect("a wave that has lost a run is refused for a conflict");
        assert!(run.handled.seq == seq && self.journal.is_empty(), "no other run has seen its writes");
        let footprint = std::mem::take(&mut run.footprint);
        self.undo_writes(std::slice::from_ref(&run), Cause::Run { hops: run.hops });
        let handled = Handled { outcome: Err(error), effects: Vec::new(), ..run.handled };
        let size = handled.size() + footprint.size() + run.event.size();
        self.journal.open_bytes += size;
        self.journal.open.push(Run { footprint, writes: Vec::new(), handled, size, ..run });
    }

    fn take_dependents(&mut self, mut touched: Touched) -> Vec<Run> {
        let mut programs = HashSet::default();
        let depends = |run: &mut Run| {
            let depends = programs.contains(&run.event.program) || run.footprint.is_touched(&touched);
            if depends {
                programs.insert(run.event.program.clone());
                run.writes.iter().for_each(|(ix, _)| touched.add(&self.cache, &self.cache[*ix].id));
            }
            depends
        };
        self.journal.open.extract_if(.., depends).collect()
    }

    fn undo_writes(&mut self, withdrawn: &[Run], cause: Cause) {
        let mut uncovered = BTreeMap::new();
        for run in withdrawn {
            run.footprint.release(&mut self.cache);
            self.journal.open_bytes -= run.size;
            self.journal.effects -= run.handled.effects.len() as u64;
            for (ix, _) in &run.writes {
                self.cache[*ix].writers -= 1;
                self.causes.on_write_withdrawn(&self.cache[*ix].id);
                uncovered.insert(*ix, None);
            }
        }
        if uncovered.keys().any(|ix| self.cache[*ix].writers > 0) {
            mark!("a withdrawal uncovers another run's write");
            for (ix, value) in self.journal.sent.iter().chain(&self.journal.open).flat_map(|run| &run.writes)
            {
                uncovered.entry(*ix).and_modify(|write| *write = Some(value.clone()));
            }
        }
        uncovered.into_iter().for_each(|(ix, write)| self.show(ix, write, cause));
    }

    /// Returns the runs' events to their lines, and starts each program's first again at once.
    fn rerun(&mut self, cx: &mut Context, withdrawn: Vec<Run>, lost_to_client: bool) {
        self.withdrawn_runs += withdrawn.len() as u64;
        for run in withdrawn.iter().rev() {
            if let Some(later) = self.queue.job_of(&run.event.program) {
                mark!("a withdrawal stops its program's later run");
                let job = self.remove_job(later);
                let Task::Handle(event) = job.task else { unreachable!("a line's job is a handler's") };
                self.queue.put_back(event, cx.now);
                self.queue.on_finished(&run.event.program, None);
                self.wake_all(job.waiters);
            }
            self.queue.put_back(run.event.clone(), cx.now);
        }
        for run in withdrawn {
            let next = self.queue.next_of(&run.event.program, arrival(cx));
            let to_clients = run.losses.to_clients || lost_to_client;
            let is_first = next.is_some();
            self.start_handler(cx, next, Losses { count: run.losses.count + 1, to_clients });
            let Some(job) = self.queue.job_of(&run.event.program).filter(|_| is_first) else { continue };
            // What it read has not been evicted yet, and now will not be.
            run.footprint.cells().iter().for_each(|ix| self.hold(job, *ix));
            // Or those that are withdrawn with it would get ahead of it again.
            self.shield_if_starved(job, cx.now);
        }
    }
}
