//! Running a rule on a space, and all that follows from its edit.

use tidewell_model::Name;
use tidewell_model::era::Era;
use tidewell_model::storage::View;
use tidewell_model::trail;

use super::open_edits::OpenEdit;
use crate::format::{Header, Reader};
use crate::problem::Result;
use crate::rules::{Edit, Setting, Unwritten};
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
        let setting = Setting {
            now: context.now,
            age: self.age(context.now),
            version: self.version,
            leadership: self.leadership,
            era: Era::of(context.route.generation),
            restored_at: self.standing.beginnings().restored_at,
            given_up_at: self.standing.beginnings().given_up_at,
            retention: self.config.retention,
            cache_bytes: self.config.cache_bytes / 2,
            backlog_bound: context.admission.room_of(space),
            seniority: &context.admission.seniority,
            wave_bytes: self.config.wave_bytes,
            trigger_bytes: self.config.trigger_bytes,
            backlog_events: self.config.backlog_events,
            space_bytes: self.config.space_bytes,
            lacks_disk: self.quota.lacks_disk(context.now.mono),
            is_being_counted: self.quota.counts.is_checking(space),
            can_be_counted: !self.quota.counts.has_failed(space),
            keyring: &self.config.keyring,
            executors: context.executors,
            is_watched: self.channels.is_watched(space),
            skipping_is_next: self.life.restores().waiting_to_close(space, context.now.mono).is_some()
                || self.waiting.skipping_is_next(space),
            own_sends: self.config.own_sends,
            may_have_own_rows: self.drain.may_have_own_rows(space),
            overdraft: self.quota.overdrafts.of(space),
        };
        let resident = self.spaces.residents.load(context.txn, space)?;
        let cached_before = resident.cache.bytes();
        let none = Unwritten::default();
        let unwritten = resident.open.as_ref().map_or(&none, |open| &open.unwritten);
        let with_unwritten = unwritten.over(context.txn, &resident.prefix);
        let view: &dyn View = if unwritten.0.is_empty() { context.txn } else { &with_unwritten };
        let stored = Reader { view, space, prefix: &resident.prefix };
        let mut edit = Edit::new(
            setting,
            stored,
            &resident.header,
            unwritten,
            &mut resident.cache,
            &mut self.spaces.known_keys,
            self.counters,
        );

        let result = edit.apply(rule);
        if result.is_ok() && edit.gathered.overdraft != setting.overdraft {
            self.quota.overdrafts.set(space, edit.gathered.overdraft, context.now.mono);
        }
        if let Some(purpose) = edit.gathered.needs_count {
            self.quota.counts.ask_for(space, purpose, context.now.mono);
        }
        context.out.needs_referees |= edit.gathered.needs_referees;
        if let Some(key) = edit.gathered.first_request {
            self.outbound.on_queued(space, key);
        }
        let (runs, applicant, is_watched) = (edit.runs, edit.gathered.applicant, setting.is_watched);
        let edited = match result {
            Ok(()) => {
                if edit.header.outbox_rows > 0
                    && edit.has_changes()
                    && let Some(trims) = self.drain.trims.take(space)
                {
                    edit.outbox().trim(trims);
                }
                edit.finish()
            }
            Err(problem) => {
                edit.abort(&problem);
                let cached = resident.cache.bytes();
                self.spaces.residents.resize(cached_before, cached);
                if let Some(ticket) = applicant {
                    context.admission.on_verdict(space, ticket, false);
                }
                return Err(problem);
            }
        };
        if let Some(ticket) = applicant {
            context.admission.on_verdict(space, ticket, true);
        }
        context.admission.on_edit(space, runs, edited.header.pending_events);
        if (resident.header.lease, resident.header.epoch) != (edited.header.lease, edited.header.epoch) {
            context.admission.on_lease_change(space);
        }
        if self.spaces.open.spaces.is_empty() {
            context.txn.allow_cut();
        }
        edited.writes.apply(context.txn);
        self.written_bytes += edited.bytes as u64;
        let before = std::mem::replace(&mut resident.header, edited.header.clone());
        let committed = resident.horizon.advance(context.layers, edited.header.seq);
        if let (Some(items), Some(holder)) = (edited.feed, edited.header.holder()) {
            // The holder's waves follow this edit in the same log, so they commit only if it does.
            let out = &mut context.out.immediate;
            resident.feed.push(out, space, holder, before.seq, items, (committed, edited.nudge));
        }
        let is_first = resident.open.is_none();
        let open = resident.open.get_or_insert_with(|| {
            self.spaces.open.spaces.push(space.clone());
            Box::new(OpenEdit::new(before.clone()))
        });
        open.has_changed |= edited.has_changed;
        open.handled += runs.events;
        let held = &mut context.out.held;
        if is_watched {
            self.channels.push(space, &edited.header, edited.values, context.now.mono, held);
        }
        held.extend(edited.rollback.map(|evidence| Action::ReportRollback(space.clone(), evidence)));
        for status in edited.finished {
            self.waiters.finish(space, &status, held);
            held.extend(open.finish(status));
        }
        if !edited.taken.is_empty() {
            open.unwritten.0.retain(|event| edited.taken.binary_search(&event.seq).is_err());
        }
        open.unwritten.0.extend(edited.accepted.0);
        let cached = resident.cache.bytes();
        self.spaces.residents.resize(cached_before, cached);
        self.counters = edited.counters;
        if is_first {
            self.spaces.residents.leave_trail(space);
            self.leases.leave_trail(space);
            context.admission.leave_trail(space);
        }
        self.track(space, &before, &edited.header);
        if edited.has_changed {
            self.save_age_if_due(context);
        }
        for (target, rows) in edited.sent {
            self.drain.on_written((space.clone(), target), rows);
        }
        if !self.spaces.open.add(edited.bytes) {
            self.close_edits(context);
        }
        Ok(())
    }

    /// Keeps all that is known across spaces in step with one space's header, apart from its lease.
    pub(super) fn track(&mut self, space: &Name, old: &Header, new: &Header) {
        self.overview.track(space, old, new, &self.config);
        self.chores.track(space, old, new, &self.config);
        if !new.shares_cold_with(old) {
            self.life.track(space, old, new);
            self.outbound.track(space, old.cold.http.requests, new.cold.http.requests);
            if old.is_stand_in() && new.outbox_rows > 0 {
                self.drain.unlisted.add(space, 0);
            }
        }
    }
}
