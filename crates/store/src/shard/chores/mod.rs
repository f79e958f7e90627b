//! What a leader does unasked. Each chore looks only at what is due, and does a bounded amount of it.

mod deferred;
mod held_timers;
mod inquiries;
mod reencryption;
mod sweeps;
mod timers;
mod usage;

use std::collections::BTreeSet;

use tidewell_model::era::Era;
use tidewell_model::storage::Period;
use tidewell_model::{Millis, Name, Now, UnixMs};

use self::held_timers::HeldTimers;
use self::inquiries::Inquiry;
use super::agenda::Agenda;
use super::{Shard, report};
use crate::format::{Header, Notes};
use crate::problem::Result;
use crate::rules::{Edit, Sweep, next_expiry};
use crate::{Config, Context};

pub(super) const RETRY_AFTER: Millis = 1_000;

/// When each space needs each chore.
#[derive(Debug)]
pub(super) struct Chores {
    /// These two go by the wall clock.
    timers: Agenda,
    usage_expiries: Agenda,
    newest_timer_is_next: bool,
    held_timers: HeldTimers,
    /// By the age clock.
    sweeps: Agenda,
    sweeping: Option<(Name, Sweep)>,
    /// The periods that this leadership has lately dropped.
    expired: BTreeSet<Period>,
    /// The last age that was written down.
    age_recorded: Millis,
    /// By the monotonic clock.
    reencryptions: Agenda,
    /// By the monotonic clock: the spaces whose programs are owed events.
    deferrals: Agenda,
    /// The last in which such events were made.
    deferred_in_layer: u64,
    inquiries: Vec<Inquiry>,
}

impl Chores {
    pub fn new(age: Millis, now: Now) -> Self {
        Self {
            timers: Agenda::default(),
            usage_expiries: Agenda::default(),
            newest_timer_is_next: false,
            held_timers: HeldTimers::new(now),
            sweeps: Agenda::default(),
            sweeping: None,
            expired: BTreeSet::new(),
            age_recorded: age,
            reencryptions: Agenda::default(),
            deferrals: Agenda::default(),
            deferred_in_layer: 0,
            inquiries: Vec::new(),
        }
    }

    pub fn track(&mut self, space: &Name, old: &Header, new: &Header, config: &Config) {
        self.age_recorded = self.age_recorded.max(new.age);
        if new.cold.expiry.notes == Notes::Spent {
            self.sweeps.set(space, next_expiry(new, config.retention));
        }
        if new.shares_cold_with(old) {
            return;
        }
        let oldest =
            [old, new].map(|it| it.cold.expiry).map(|it| (it.periods, it.oldest_stamp, it.oldest_hook_key));
        if oldest[0] != oldest[1] {
            self.sweeps.set(space, next_expiry(new, config.retention));
        }
        let (old, new) = (&old.cold, &new.cold);
        if old.schedule.next_due() != new.schedule.next_due() {
            self.timers.set(space, new.schedule.next_due());
        }
        if old.usage.next_expiry() != new.usage.next_expiry() {
            self.usage_expiries.set(space, new.usage.next_expiry());
        }
        if old.schedule.stopwatch != new.schedule.stopwatch {
            self.held_timers.track(space, new.schedule.stopwatch);
        }
        if old.setup.deferral.is_some() != new.setup.deferral.is_some() {
            self.deferrals.set(space, new.setup.deferral.map(|_| 0));
        }
        if old.setup.secrets != new.setup.secrets {
            let is_due = new.setup.secrets.need_reencryption(config.keyring.current());
            self.reencryptions.set(space, is_due.then_some(0));
        }
    }

    /// For a new leader. `last` is the last era in which the space has asked its targets, if it has any.
    pub fn inquire_of(&mut self, space: &Name, last: Option<Era>) {
        self.inquiries.extend(last.map(|era| Inquiry { space: space.clone(), era, after: None }));
    }

    pub fn next_timer(&self) -> Option<&(UnixMs, Name)> {
        self.timers.iter().next()
    }

    /// One whose programs are owed events.
    pub fn any_owing_space(&self) -> Option<Name> {
        self.deferrals.first_due(u64::MAX)
    }
}

impl Shard {
    pub fn tick(&mut self, context: &mut Context<'_>) {
        self.close_edits(context);
        self.screening.forget_if_due(context.now.mono);
        let now = context.now.mono;
        self.read_more_headers(context, self.config.headers_per_tick);
        self.overview.meter.tick(now);
        self.unreadable.tick(now);
        self.waiters.time_out(now, &mut context.out.held);
        self.channels.close_lapsed(now);
        self.end_lapsed_waits(context);
        self.check_holders(context);
        self.nudge_quiet_spaces(context);
        self.log_early_stamps(context);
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
        // Late, since any other chore closes the edits that it opens. A rollout takes only the spare time that it leaves.
        self.fire_timers(context);
        self.roll_out(context);
    }

    /// Whether a tick that comes only after `span` would be late for a timer, a waiting client or a space with work.
    pub fn has_deadline_within(&self, now: Now, span: Millis) -> bool {
        self.leases.has_work_to_watch()
            || self.spaces.intake().unread.is_some()
            || self.spaces.has_filters_to_fill()
            || !self.chores.inquiries.is_empty()
            || self.drain.has_deadline_by(now.mono + span)
            || self.outbound.has_deadline_within(now, span)
            || self.waiting.any_may_lapse()
            || self.life.has_deletion_under_way()
            || self.rollout.any_is_due_by(now.mono + span)
            || self.quota.counts.any_is_due_by(now.mono + span)
            || self.chores.deferrals.first_due(now.mono + span).is_some()
            || !now.is_unknown && self.chores.timers.first_due(now.floor() + span).is_some()
            || self.chores.held_timers.first_due(now, span).is_some()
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
}
