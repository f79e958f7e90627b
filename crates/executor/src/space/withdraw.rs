//! Takes finished runs back out of the journal, and has their events run again.

use tidewell_model::feed::Change;
use tidewell_model::wave::Handled;
use tidewell_model::{EventError, Seq, mark};

use super::Space;
use crate::commit::journal::Run;
use crate::context::Context;
use crate::footprint::Touched;
use crate::scheduler::job::Losses;
use crate::scheduler::seeds::seed_to_keep;
use crate::scheduler::shields::Cause;
use crate::size::Size;

impl Space {
    pub(super) fn withdraw_readers_of(&mut self, cx: &mut Context, change: &Change) {
        if self.journal.is_empty() && !self.reads.has_riding() {
            return;
        }
        let mut touched = Touched::default();
        change.docs.iter().for_each(|(id, _)| touched.add(self.view.cache(), id));
        touched.programs.extend(change.programs.iter().map(|(name, _)| name.clone()));
        self.reads.if_used(|it| {
            it.withdraw_queries(&mut self.view, &mut self.scheduler, &mut self.watches, Some(&touched))
        });
        let is_touched = |run: &Run| run.footprint.is_touched(&touched);
        if self.journal.sent().iter().any(is_touched) {
            mark!("a change dooms the wave in flight");
            self.journal.unsend(self.waves.doom());
        }
        let withdrawn = self.journal.take_dependents(&self.view, touched);
        if !withdrawn.is_empty() {
            self.contention.on_withdrawal(
                cx.now,
                self.scheduler.queue.has_startable(),
                self.scheduler.arrears(),
            );
        }
        self.take_back(&withdrawn, Cause::Client);
        self.rerun(cx, withdrawn, true);
    }

    /// Withdraws all runs but the first `count`, which saw nothing of the others.
    pub(super) fn keep_first_runs(&mut self, cx: &mut Context, count: usize) {
        let later = self.journal.take_all_but(count);
        let hops = later.iter().map(|run| run.hops).max().unwrap_or_default();
        self.take_back(&later, Cause::Run { hops });
        self.rerun(cx, later, false);
    }

    /// Takes back its writes and effects. What it read still counts, so a conflict runs it again.
    pub(super) fn fail_only_run(&mut self, cx: &Context, seq: Seq, error: Box<EventError>) {
        let mut run = self.journal.take_only_run(seq);
        let footprint = std::mem::take(&mut run.footprint);
        self.take_back(std::slice::from_ref(&run), Cause::Run { hops: run.hops });
        let effects = Vec::from_iter(run.has_new_seed.then(|| seed_to_keep(cx, &run.event)));

        let handled = Handled { outcome: Err(error), effects, ..run.handled };
        let size = handled.size() + footprint.size() + run.event.size();

        self.journal.add(Run { footprint, writes: Default::default(), handled, size, ..run });
    }

    /// A run that was under way at a refusal must not make the next wave as large again.
    pub(super) fn withdraw_latecomer(&mut self, cx: &mut Context) {
        if let Some(most) = self.waves.most_runs().filter(|most| self.journal.open().len() > *most) {
            mark!("a run ends between a wave that was too large and the next");
            self.keep_first_runs(cx, most);
        }
    }

    pub fn take_back(&mut self, withdrawn: &[Run], cause: Cause) {
        let changed = self.journal.undo_writes(&mut self.view, withdrawn);
        self.deriver().disturb_all(changed, cause);
    }

    /// Returns the runs' events to their lines, and starts each program's first again at once.
    fn rerun(&mut self, cx: &mut Context, withdrawn: Vec<Run>, lost_to_client: bool) {
        for run in withdrawn.iter().rev() {
            self.scheduler.put_back(&mut self.view, run.event.clone(), cx.now);
        }
        for run in withdrawn {
            let losses =
                Losses { count: run.losses.count + 1, to_clients: run.losses.to_clients || lost_to_client };
            let Some(job) = self.scheduler.restart(&mut self.view, cx, &run.event.program, losses) else {
                continue;
            };
            // What it read has not been evicted yet, and now will not be.
            run.footprint.cells().iter().for_each(|ix| self.scheduler.hold(&mut self.view, job, *ix));
            // Or those that are withdrawn with it would get ahead of it again.
            self.contention.shield_if_starved(&self.view, &mut self.scheduler, job, cx.now);
        }
    }
}
