//! When each space's held timers next have to fire, or can be given dates.

use tidewell_model::{Millis, Name, Now};

use super::RETRY_AFTER;
use crate::Context;
use crate::format::Stopwatch;
use crate::shard::Shard;
use crate::shard::agenda::Agenda;

/// Both agendas go by the milliseconds of moments.
#[derive(Debug)]
pub(in crate::shard) struct HeldTimers {
    line: u32,
    pub due: Agenda,
    undated: Agenda,
}

impl HeldTimers {
    pub fn new(now: Now) -> Self {
        Self { line: now.moment.line, due: Agenda::default(), undated: Agenda::default() }
    }

    /// A stopwatch that was last read by another clock stands still until it is read by this one.
    pub fn track(&mut self, space: &Name, stopwatch: Option<Stopwatch>) {
        let running = stopwatch.filter(|it| it.read_at.line == self.line);
        let due = running.map(|it| it.read_at.ms.saturating_add(it.next.saturating_sub(it.reading)));
        self.due.set(space, due.or(stopwatch.map(|_| 0)));
        self.undated.set(space, running.map(|it| it.batch.held_by));
    }

    pub fn first_due(&self, now: Now, within: Millis) -> Option<Name> {
        now.stamp()?;
        // None gets a date then, so a look only writes the stopwatch down.
        let pause = if now.set_back > 0 { RETRY_AFTER } else { 0 };
        self.due
            .first_due(now.moment.ms + within)
            .or_else(|| self.undated.first_due(now.checked_until()?.checked_sub(pause)?))
    }
}

impl Shard {
    pub(in crate::shard) fn tend_held_timers(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.chores.held_timers.line = now.moment.line;
        while let Some(space) = self.chores.held_timers.first_due(now, 0) {
            let tended = self.in_spare_time(context, &space, |edit, budget| {
                edit.timers().tend_held_timers(budget).map(|()| edit.header.cold.schedule.stopwatch)
            });
            let Some(tended) = tended else { break };
            let held = &mut self.chores.held_timers;
            match tended {
                Some(stopwatch) => held.track(&space, stopwatch),
                None => [&mut held.due, &mut held.undated]
                    .into_iter()
                    .for_each(|agenda| agenda.set(&space, Some(now.moment.ms + RETRY_AFTER))),
            }
        }
    }
}
