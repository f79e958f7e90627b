//! Running a rule on a space, and all that follows from its edit.

use tidewell_model::Name;
use tidewell_model::era::Era;
use tidewell_model::storage::View;
use tidewell_model::trail;

use super::Spaces;
use super::residents::{Place, Resident};
use crate::format::{Header, Reader};
use crate::problem::Result;
use crate::rules::{Edit, Setting, Subject, Unwritten, Yield, most_wave_bytes};
use crate::shard::Shard;
use crate::{Action, Context};

impl Shard {
    /// Runs a rule on a space. If it succeeds, its writes, feed and replies to waiters all follow.
    pub(in crate::shard) fn edit<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Result<T> {
        self.edit_in_any_state(context, space, |edit| {
            edit.header.check_is_open(space)?;
            rule(edit)
        })
    }

    /// The same, also for a space that is being restored.
    pub(in crate::shard) fn edit_in_any_state<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Result<T> {
        self.close_edits(context);
        let result = self.run_rule(context, space, rule);
        self.close_edits(context);
        result
    }

    /// As [`Self::edit`], for a rule that brings or finishes events. It shares the space's open edit: see `open_edits`.
    pub(in crate::shard) fn edit_and_stay_open<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Result<T> {
        self.run_rule(context, space, |edit| edit.header.check_is_open(space).and_then(|()| rule(edit)))
    }

    /// Edits that succeed or fail alone, but commit together with the one before them. They must write little.
    pub(in crate::shard) fn in_one_entry<T>(&mut self, edits: impl FnOnce(&mut Self) -> T) -> T {
        self.spaces.open.are_tied = true;
        let value = edits(self);
        self.spaces.open.are_tied = false;
        value
    }

    fn run_rule<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Result<T> {
        let (mut rule, mut value) = (Some(rule), None);
        let mut erased =
            |edit: &mut Edit<'_>| rule.take().expect("it runs once")(edit).map(|it| value = Some(it));
        self.run_any_rule(context, space, &mut erased)?;
        Ok(value.expect("the rule has succeeded"))
    }

    /// Not generic, so that the processor keeps one copy of it for all rules.
    fn run_any_rule(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: &mut dyn FnMut(&mut Edit<'_>) -> Result<()>,
    ) -> Result<()> {
        trail::follow(space);
        self.get_to_know(context, space)?;
        let place = self.spaces.residents.place_for_rule(context.txn, space)?;
        let Resident { header, cache, .. } = &self.spaces.residents[place];
        let (before, cached) = (header.clone(), cache.bytes());
        let result = self.try_rule(context, (space, place), &before, rule);
        self.take_requests(context, space, result.is_ok());
        let result = result.map(|has_changed| self.pass_on(context, (space, place), &before, has_changed));
        self.spaces.yields.clear();
        self.spaces.residents.resize(cached, self.spaces.residents[place].cache.bytes());
        if self.spaces.open.are_too_large() {
            self.close_edits(context);
        }
        result
    }

    /// Changes only the resident, and leaves the rest in `yields`. True if the space has changed.
    fn try_rule(
        &mut self,
        context: &Context<'_>,
        (space, place): (&Name, Place),
        before: &Header,
        rule: &mut dyn FnMut(&mut Edit<'_>) -> Result<()>,
    ) -> Result<bool> {
        let (now, beginnings, ration) = (context.now, self.standing.beginnings(), context.ration());
        let (age, led_since) = (self.age(now), self.led_since(now));
        let is_watched = self.channels.turn_to(space, &mut self.spaces.residents[place].watchers)
            || self.waiting.lookups.follow(space);
        let (may_have_own_rows, trims) = self.drain.for_an_edit_of(space);
        let setting = Setting {
            now,
            age,
            version: self.version,
            leadership: self.leadership,
            led_since,
            early_stamps: self.standing.early_stamps(),
            era: Era::of(context.route.generation),
            restored_at: beginnings.restored_at,
            given_up_at: beginnings.given_up_at,
            retention: self.config.retention,
            cache_bytes: self.config.cache_bytes / 2,
            backlog_bound: context.admission.backlog_bound_of(space),
            admission: context.admission,
            wave_bytes: self.config.wave_bytes.min(most_wave_bytes(ration)),
            trigger_bytes: self.config.trigger_bytes,
            backlog_events: self.config.backlog_events,
            space_bytes: self.config.space_bytes,
            lacks_disk: self.quota.lacks_disk(now.mono),
            ration,
            is_being_counted: self.quota.counts.is_checking(space),
            can_be_counted: !self.quota.counts.has_failed(space),
            keyring: &self.config.keyring,
            rollouts: &self.rollout.rollouts,
            executors: context.executors,
            is_watched,
            is_logged: self.recorder.covers(space),
            skipping_is_next: self.life.restores().waiting_to_close(space, now.mono).is_some()
                || self.waiting.skipping_is_next(space),
            own_sends: self.config.own_sends,
            may_have_own_rows: &|| before.outbox_rows > 0 && may_have_own_rows(),
            overdraft: self.quota.overdrafts.of(space),
            search: self.waiting.lookups.search_in(space),
            detail: self.config.trace_detail,
        };
        let Spaces { residents, known_keys, open, yields, .. } = &mut self.spaces;
        let Resident { prefix, header, cache, open: open_at, .. } = &mut residents[place];
        let none = Unwritten::default();
        let unwritten = open_at.map_or(&none, |at| &open.edits[at].unwritten);
        let with_unwritten = unwritten.over(context.txn, prefix);
        let view: &dyn View = if unwritten.0.is_empty() { context.txn } else { &with_unwritten };
        let stored = Reader { view, space, prefix };
        let edit = &mut Edit::new(
            &setting,
            Subject { stored, before, header, unwritten, cache, known_keys },
            yields,
        );
        edit.apply(rule).inspect_err(|problem| edit.abort(problem))?;
        if edit.gathered.quota.overdraft != setting.overdraft {
            self.quota.overdrafts.set(space, edit.gathered.quota.overdraft, now.mono);
        }
        if edit.header.outbox_rows > 0
            && edit.has_changes()
            && let Some(trims) = trims.take(space)
        {
            edit.outbox().trim(trims);
        }
        Ok(edit.finish())
    }

    /// What a rule asks of its shard even if it fails.
    fn take_requests(&mut self, context: &mut Context<'_>, space: &Name, has_succeeded: bool) {
        let gathered = &self.spaces.yields.gathered;
        if let Some(purpose) = gathered.quota.needs_count {
            self.quota.counts.ask_for(space, purpose, context.now.mono);
        }
        if gathered.quota.overdraft.has_drawn {
            self.quota.overdrafts.set(space, self.quota.overdrafts.of(space), context.now.mono);
        }
        context.out.needs_referees |= gathered.needs_referees;
        if let Some(key) = gathered.requests.first {
            self.outbound.on_queued(space, key);
        }
        self.outbound.read_bytes += gathered.read_bytes as u64;
        self.read_program_bytes += gathered.read_program_bytes as u64;
        if gathered.requests.has_late_cancels {
            self.outbound.cancelling.add(space);
        }
        if let Some(ticket) = gathered.queue.applicant {
            context.admission.on_verdict(space, ticket, has_succeeded);
        }
    }

    /// Hands what a rule has yielded to the log, the holder, watchers, waiting clients and the drain, in that order.
    fn pass_on(
        &mut self,
        context: &mut Context<'_>,
        (space, place): (&Name, Place),
        before: &Header,
        has_changed: bool,
    ) {
        let Spaces { residents, open, yields, .. } = &mut self.spaces;
        let (bytes, Yield { writes, gathered, counters, runs, notes }) = (yields.bytes(), &mut **yields);
        let resident = &mut residents[place];
        let (header, held) = (&resident.header, &mut context.out.held);
        self.counters += counters;
        context.out.notes.append(notes);
        self.written_bytes += bytes as u64;
        context.admission.turn_to(space, &mut resident.account);
        context.admission.on_edit(space, *runs, header.pending_events);
        if (before.lease, before.epoch) != (header.lease, header.epoch) {
            context.admission.on_lease_change(space);
        }

        if open.edits.is_empty() && !open.are_tied {
            context.txn.allow_cut();
        }
        writes.apply(context.txn);
        let bytes =
            bytes + self.recorder.record(context.txn, space, (before, header), &gathered.written.logged);
        context.admission.rations.charge(&context.route.replicas, bytes);

        let committed = resident.horizon.advance(context.layers, header.seq);
        let has_news = header.seq > before.seq || header.epoch != before.epoch || gathered.holder.repeat_feed;
        if let Some(holder) = header.holder().filter(|_| has_news) {
            // The holder's waves follow this edit in the same log, so they commit only if it does.
            let (out, items) = (&mut context.out.immediate, gathered.holder.items.drain(..));
            resident.feed.push(out, space, holder, before.seq, items, (committed, gathered.holder.nudge));
        }
        self.waiting.lookups.on_edit(
            space,
            [before, header],
            &gathered.written.values,
            gathered.requests.sought,
        );
        self.channels.push(space, header, &gathered.written.values, context.now.mono, held);
        held.extend(gathered.rollback.take().map(|evidence| Action::ReportRollback(space.clone(), evidence)));

        held.extend(gathered.requests.withdrawn.iter().filter_map(|key| self.outbound.withdraw(space, *key)));

        let is_first = resident.open.is_none();
        let edit = open.note(&mut resident.open, (space, place), before, bytes);
        edit.has_changed |= has_changed;
        edit.since.add(before, header, runs.events);
        for status in gathered.finished.drain(..) {
            self.outbound.on_outcome(space, &status);
            self.waiters.finish(space, &status, held);
            held.extend(edit.finish(status));
        }
        if !gathered.queue.taken.is_empty() {
            edit.unwritten.0.retain(|event| gathered.queue.taken.binary_search(&event.seq).is_err());
        }
        if !gathered.queue.accepted.0.is_empty() {
            edit.unwritten.0.append(&mut gathered.queue.accepted.0);
        }
        if is_first {
            self.leases.turn_to(space, &mut resident.watch);
            self.leases.leave_trail();
            self.channels.leave_trail();
            context.admission.leave_trail();
        }

        self.overview.track(space, before, header, &self.config);
        self.chores.track(space, before, header, &self.config);
        if !header.shares_cold_with(before) {
            let header = header.clone();
            self.track_cold_parts(space, before, &header);
        }
        for (target, rows) in self.spaces.yields.gathered.outbox.sent.drain(..) {
            self.drain.on_written((space.clone(), target), rows);
        }
        if has_changed {
            self.save_age_if_due(context);
        }
    }

    /// With the overview and the chores, this keeps all that is known across spaces in step with a header, apart from its lease.
    pub(super) fn track_cold_parts(&mut self, space: &Name, old: &Header, new: &Header) {
        self.life.track(space, old, new);
        self.rollout.track(space, old, new);
        self.outbound.track(space, old.cold.http.requests, new.cold.http.requests);
        if old.is_stand_in() && new.outbox_rows > 0 {
            self.drain.unlisted.add(space, 0);
        }
    }
}
