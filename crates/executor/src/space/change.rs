//! Takes in a client's write or a deploy, which may put finished runs and derived values out of date.

use std::collections::BTreeSet;

use tidewell_model::feed::Change;
use tidewell_model::program::Program;
use tidewell_model::{Name, Seq, Text};

use super::Space;
use crate::context::Context;
use crate::scheduler::shields::Cause;

impl Space {
    pub(super) fn apply_change(&mut self, cx: &mut Context, change: Change) {
        self.note_client();
        let is_paced = change.programs.is_empty() && !change.skips_triggers;
        if is_paced {
            self.graph.begin_pacing(&self.view);
        }
        self.graph.put_off_giving_way();
        self.take_in_change(cx, change);
        // No new value will bring a wave about.
        if is_paced && self.graph.commits_await_only_a_wave(&self.view) {
            self.waves.send_no_later_than(cx.now);
        }
    }

    fn take_in_change(&mut self, cx: &mut Context, mut change: Change) {
        change.spread_manifest();
        let followed = self.view.newly_followed(&change.programs);
        let freed = self.view.newly_weighed(&change.programs);
        self.waves.note_change(&change, !(self.view.triggers().is_empty() && followed.is_empty()), cx.now);
        self.contention.if_used(|it| it.notice_lapsed_turn(change.seq));
        self.withdraw_readers_of(cx, &change);
        self.journal.causes.if_used(|causes| causes.on_change(&change));
        if change.skips_triggers || !followed.is_empty() {
            // What opens the barrier is an evaluation on this side of it.
            self.graph.retry_stuck_nodes(&mut self.view);
        }
        let (mut changed, mut hidden, has_docs) = (Vec::new(), Vec::new(), !change.docs.is_empty());
        for (id, value) in change.docs {
            self.graph.witness_write(&id, value.is_none(), change.seq);
            let value = value.map(Ok);
            if let Some(ix) = self.view.cache_mut().cell_for_change(&id) {
                let cell = &self.view.cache()[ix];
                let view_stays = cell.pending().is_some() || cell.stored() == Some(&value);
                self.view.cache_mut().set_stored(ix, value, change.seq);
                if view_stays {
                    hidden.push(id);
                    continue;
                }
            }
            changed.push(id);
        }
        self.deriver().note_for_builds(hidden);
        self.deriver().disturb_all(changed, Cause::Client);
        for (name, new) in change.programs.iter_mut().filter(|_| change.is_upgrade) {
            *new = new.take().zip(self.view.program(name)).map(|(new, old)| new.with_settings_of(old));
        }
        for (name, _) in &change.programs {
            self.scheduler.pardon(name);
            self.contention.if_used(|it| it.pardon_values_of(name));
        }
        self.note_deploys(&change.programs, change.seq);
        self.deriver().deploy(change.programs);
        match change.skips_triggers || !followed.is_empty() {
            true => self.graph.begin_patience(&self.view, cx.now),
            false if has_docs => self.graph.set_patience(None),
            false => {}
        }
        self.judge_again(cx, &followed | &freed, change.seq);
    }

    fn note_deploys(&mut self, programs: &[(Name, Option<Program>)], seq: Seq) {
        for (name, new) in programs {
            self.graph.watch_newborn(name, new.as_ref(), seq, false);
        }
        if !programs.is_empty() {
            // They commit after the deploy.
            let writes = self.journal.writes();
            writes.for_each(|(ix, value)| {
                self.graph.witness_write(&self.view.cache()[*ix].id, value.is_none(), seq + 1)
            });
        }
    }

    /// The deploy at `seq` has added triggers on these prefixes.
    fn judge_again(&mut self, cx: &mut Context, prefixes: BTreeSet<Text>, seq: Seq) {
        if !self.deriver().doubt_values_under(cx, prefixes) {
            return;
        }
        // Any run may have read it, or made it for itself. Those in flight follow when their wave is refused.
        for job in self.scheduler.jobs_where(|job| job.attempt().overlay.is_some()) {
            self.scheduler.lose(&mut self.view, job, Cause::Client);
        }
        self.reads.withdraw_queries(&mut self.view, &mut self.scheduler, &mut self.watches, None);
        self.keep_first_runs(cx, 0);
        self.waves.oversize.note_outgrown(seq);
    }
}
