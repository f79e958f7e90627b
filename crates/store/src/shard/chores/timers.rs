//! Fires the timers and ticks that are due, in the lane's spare time.

use tidewell_model::{Millis, Name, Now, UnixMs, mark};

use super::{Chores, RETRY_AFTER};
use crate::Context;
use crate::problem::Result;
use crate::rules::{BYTES_PER_TIMER_STEP, Edit};
use crate::shard::Shard;

const TIMERS_AT_ONCE: usize = 1_000;

impl Shard {
    /// For how long the first of the spaces with due timers has waited for its turn.
    pub fn timer_wait(&self, now: Now) -> Millis {
        self.chores.timers.iter().next().map_or(0, |(due, _)| now.wall.saturating_sub(*due))
    }

    pub(super) fn fire_timers(&mut self, context: &mut Context<'_>) {
        let Some(now) = context.now.stamp().map(|_| context.now.floor()) else { return };
        // Each has one turn, since a second batch would have to wait behind a marker.
        let mut unfinished = Vec::new();
        while let Some(space) = self.next_with_due_timers(now) {
            let fired =
                self.in_spare_time(context, &space, |edit, budget| edit.schedules().fire_due(now, budget));
            let Some(fired) = fired else { break };
            self.chores.newest_timer_is_next ^= true;
            let next = fired.unwrap_or(Some(now + RETRY_AFTER));
            self.chores.timers.set(&space, next.filter(|&next| next > now));
            unfinished.extend(next.is_some_and(|next| next <= now).then_some(space));
        }
        // They go behind the others that are due.
        unfinished.iter().for_each(|space| self.chores.timers.set(space, Some(now)));
    }

    /// The newest takes turns with the oldest, so that none waits for all of a tick that thousands of others share.
    fn next_with_due_timers(&self, now: UnixMs) -> Option<Name> {
        let Chores { timers, newest_timer_is_next, .. } = &self.chores;
        if *newest_timer_is_next { timers.last_due(now) } else { timers.first_due(now) }
    }

    /// Runs a rule that fires as many timers as its budget allows, unless admission has no time or room for any.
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
        let fitting = context.ration().for_chores()?.div_ceil(BYTES_PER_TIMER_STEP).max(1);
        let allowed = context.admission.timers_allowed(space).min(TIMERS_AT_ONCE).min(fitting);
        let mut budget = allowed;
        let result = self.bring_events(context, space, |edit| {
            edit.quota().waive();
            rule(edit, &mut budget)
        });
        context.admission.on_timers(space, allowed - budget);
        Some(result)
    }
}
