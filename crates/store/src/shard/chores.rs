//! What a leader does unasked. Each chore looks only at what is due, and does a bounded amount of it.

use tidewell_model::{Millis, Name, Now, mark};

use super::leases::Due;
use super::{Shard, report};
use crate::Context;
use crate::executors::Health;
use crate::format::tables_of;
use crate::problem::Result;
use crate::rules::{Edit, Sweep, due, next_expiry};

const GRANTS_PER_TICK: usize = 512;
const TIMERS_AT_ONCE: usize = 1_000;
const DEFERRED_BYTES_PER_TICK: usize = 256 << 10;
const SWEPT_ROWS_PER_TICK: usize = 2_000;
/// What starting on a space costs, counted in rows.
const COST_OF_A_SPACE: usize = 8;
pub(super) const RETRY_AFTER: Millis = 1_000;
/// While rows wait to expire, the age clock is written down this many times in each retention.
const AGE_RECORDS: Millis = 16;

impl Shard {
    pub fn tick(&mut self, context: &mut Context<'_>) {
        self.close_edits(context);
        self.screening.forget_if_due(context.now.mono);
        let now = context.now.mono;
        self.read_more_headers(context, self.config.headers_per_tick);
        self.meter.tick(now);
        self.unreadable.tick(now);
        self.waiters.time_out(now, &mut context.out.held);
        self.channels.close_lapsed(now);
        for space in self.turns.lapse(now) {
            mark!("a turn lapses");
            self.end_turn(context, &space);
        }
        self.end_lapsed_pacing(context);
        self.move_lapsed_lines(context);
        self.end_lapsed_hold(context);
        self.check_holders(context);
        self.nudge_quiet_spaces(context);
        self.tend_held_timers(context);
        self.start_http(context);
        self.make_deferred_events(context);
        self.reencrypt_secrets(context);
        self.inquire(context);
        self.trim_overdue(context);
        self.sweep(context);
        self.expire_usage(context);
        self.tend_known_keys(context);
        self.count_rows(context);
        self.look_at_overdrafts(context);
        self.go_on_deleting(context);
        // Last, since any other chore closes the edits that it opens.
        self.fire_timers(context);
    }

    /// Whether a tick that comes only after `span` would be late for a timer, a waiting client or a space with work.
    pub fn has_deadline_within(&self, now: Now, span: Millis) -> bool {
        self.leases.has_work_to_watch()
            || self.intake.unread.is_some()
            || !self.inquiries.is_empty()
            || self.drain.has_deadline_by(now.mono + span)
            || self.alternation.any_waits()
            || self.pacing.any_may_lapse()
            || self.turns.any_may_lapse()
            || self.deletions.any_is_under_way()
            || self.counts.any_is_due_by(now.mono + span)
            || self.deferrals.first_due(now.mono + span).is_some()
            || !now.is_unknown && self.timers.first_due(now.floor() + span).is_some()
            || self.held_timers.first_due(now, span).is_some()
            || self.waiters.any_lapses_by(now.mono + span)
    }

    /// Runs a rule that nobody waits for.
    pub(super) fn chore<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Option<T> {
        self.edit(context, space, rule).map_err(|problem| report(context, space, problem)).ok()
    }

    /// The same for one whose events may yet finish within its edit.
    pub(super) fn bring_events<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Option<T> {
        self.edit_and_stay_open(context, space, rule).map_err(|problem| report(context, space, problem)).ok()
    }

    /// For a new leader, so that no lease outlasts its leadership for want of a request.
    pub fn end_inherited_leases(&mut self, context: &mut Context<'_>) {
        for space in self.leases.granted_before(self.leadership) {
            self.chore(context, &space, |_| Ok(()));
        }
    }

    fn move_lease(&mut self, context: &mut Context<'_>, space: &Name) {
        self.leases.count_move(space);
        if let Err(problem) = self.revoke(context, space) {
            report(context, space, problem);
        }
    }

    fn check_holders(&mut self, context: &mut Context<'_>) {
        let (now, executors) = (context.now.mono, context.executors);
        let Some(holders) = self.leases.holders_to_check(now) else { return };
        let (mut moving, mut away) = (Vec::new(), Vec::new());
        for holder in holders {
            match executors.health(holder, now, self.opened_at) {
                Health::Well => {}
                Health::Crowded(crowding) => {
                    moving
                        .push(("their holder is crowded", self.leases.choose_to_shed(holder, now, crowding)));
                }
                Health::Away => away.push(holder),
                Health::Gone => {
                    moving.push(("their holder is gone", self.leases.displace(holder, now, GRANTS_PER_TICK)));
                }
            }
        }
        moving.push(("their leader's machine has room", self.leases.choose_to_recall(&away, now)));
        // With nobody to take them, leases stay where they are: their holder may yet come back.
        if !executors.can_grant(now) {
            return;
        }
        for (reason, spaces) in moving.into_iter().filter(|(_, spaces)| !spaces.is_empty()) {
            mark!("a lease is taken from a holder that is gone");
            tracing::info!(count = spaces.len(), reason, "moving leases");
            spaces.iter().for_each(|space| self.move_lease(context, space));
        }
        for space in [self.leases.homeless(GRANTS_PER_TICK), self.channels.homeless(GRANTS_PER_TICK)].concat()
        {
            mark!("a space that found no executor gets one");
            // Every edit grants a lease if there is work or a watcher.
            self.chore(context, &space, |_| Ok(()));
        }
    }

    fn nudge_quiet_spaces(&mut self, context: &mut Context<'_>) {
        let now = context.now.mono;
        while let Some((space, due)) = self.leases.next_due(now, context.executors) {
            if due == Due::Move && context.executors.can_grant(now) {
                mark!("a lease is taken from a holder that does not answer for it");
                tracing::info!(%space, reason = "its holder does not answer for it", "moving a lease");
                self.move_lease(context, &space);
            } else {
                self.chore(context, &space, |edit| {
                    edit.lease().nudge();
                    Ok(())
                });
            }
        }
    }

    /// For how long the first of the spaces with due timers has waited for its turn.
    pub fn timer_wait(&self, now: Now) -> Millis {
        self.timers.iter().next().map_or(0, |(due, _)| now.wall.saturating_sub(*due))
    }

    fn fire_timers(&mut self, context: &mut Context<'_>) {
        let Some(now) = context.now.stamp().map(|_| context.now.floor()) else { return };
        // Each has one turn, since a second batch would have to wait behind a marker.
        let mut unfinished = Vec::new();
        while let Some(space) = self.timers.first_due(now) {
            let fired = self.in_spare_time(context, &space, |edit, budget| {
                edit.schedules().fire_due(now, budget).map(|()| edit.header.cold.schedule.next_due())
            });
            let Some(fired) = fired else { break };
            let next = fired.unwrap_or(Some(now + RETRY_AFTER));
            self.timers.set(&space, next.filter(|&next| next > now));
            unfinished.extend(next.is_some_and(|next| next <= now).then_some(space));
        }
        // They go behind the others that are due.
        unfinished.iter().for_each(|space| self.timers.set(space, Some(now)));
    }

    /// Runs a rule that fires as many timers as its budget allows, unless admission has no time for any.
    pub(super) fn in_spare_time<T>(
        &mut self,
        context: &mut Context<'_>,
        space: &Name,
        rule: impl FnOnce(&mut Edit<'_>, &mut usize) -> Result<T>,
    ) -> Option<Option<T>> {
        if !context.admission.has_spare_time() {
            mark!("timers that are due wait for spare time");
            return None;
        }
        let allowed = context.admission.timers_allowed(space).min(TIMERS_AT_ONCE);
        let mut budget = allowed;
        let result = self.bring_events(context, space, |edit| rule(edit.needing_no_room(), &mut budget));
        context.admission.on_timers(space, allowed - budget);
        Some(result)
    }

    fn make_deferred_events(&mut self, context: &mut Context<'_>) {
        // Nothing else would hold them to the log's pace.
        if context.layers.committed < self.deferred_in_layer {
            return;
        }
        let (now, mut budget) = (context.now.mono, DEFERRED_BYTES_PER_TICK);
        while let Some(space) = self.deferrals.first_due(now).filter(|_| budget > 0) {
            let written = self.written_bytes;
            let wait =
                match self.chore(context, &space, |edit| edit.triggers().make_deferred_events(&mut budget)) {
                    Some(false) => None,
                    Some(true) if self.written_bytes > written => Some(1),
                    _ => Some(RETRY_AFTER),
                };
            self.deferrals.set(&space, wait.map(|wait| now + wait));
            if self.written_bytes > written {
                self.deferred_in_layer = context.layers.open;
            }
        }
    }

    fn tend_known_keys(&mut self, context: &mut Context<'_>) {
        let (age, retention) = (self.age(context.now), self.config.retention);
        let result = self.known_keys.tick(context.txn, context.now, |period| due(period, retention) <= age);
        context.out.read_errors.extend(result.err());
    }

    fn sweep(&mut self, context: &mut Context<'_>) {
        let age = self.age(context.now);
        let mut budget = SWEPT_ROWS_PER_TICK;
        while budget > 0 {
            let next = self.sweeping.take().or_else(|| Some((self.sweeps.first_due(age)?, Sweep::default())));
            let Some((space, sweep)) = next else { break };
            let forget = |edit: &mut Edit<'_>| {
                Ok((
                    edit.expiry().leave_periods()?,
                    edit.expiry().sweep(sweep, &mut budget)?,
                    edit.header.clone(),
                ))
            };
            match self.chore(context, &space, forget) {
                Some((periods, unfinished, header)) => {
                    // The first space to leave a period drops it for all.
                    for period in periods.into_iter().filter(|&period| self.expired.insert(period)) {
                        tables_of(period).into_iter().for_each(|table| context.txn.expire(table, self.range));
                    }
                    self.sweeps.set(&space, next_expiry(&header, self.config.retention));
                    self.sweeping = unfinished.map(|sweep| (space, sweep));
                }
                None => self.sweeps.set(&space, Some(age + RETRY_AFTER)),
            }
            budget = budget.saturating_sub(COST_OF_A_SPACE);
        }
        self.expired
            .retain(|period| period.end().saturating_add(self.config.retention.saturating_mul(2)) > age);
        if age > self.age_recorded + self.config.retention / AGE_RECORDS
            && let Some(space) = self.sweeps.first_due(Millis::MAX - 1)
        {
            self.age_recorded = age;
            self.chore(context, &space, |edit| {
                edit.expiry().record_age();
                Ok(())
            });
        }
    }
}
