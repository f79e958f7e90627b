//! Timers that no date would keep from being early: among five machines or more until half of all clocks have been read
//! after their events, and for an hour after most clocks have gone back. They are held: they go by their space's
//! stopwatch, which may lose time but gains none, and then get a date.

use tidewell_model::event::Event;
use tidewell_model::time::Moment;
use tidewell_model::{Doubt, Millis, Now, UnixMs, mark};

use crate::format::rows::{HELD, NamedTimer, OPEN, TIMER_KEYS, TIMERS, TimerKey};
use crate::format::{Batch, Stopwatch, TimeCheck};
use crate::part;
use crate::problem::Result;
use crate::rules::Edit;

/// Keeps timers in the order of their events' times and delays, and under the same ids, unless a clock has moved.
fn unless_moved(expected: UnixMs, measured: UnixMs) -> UnixMs {
    if expected.abs_diff(measured) <= Doubt::JITTER { expected } else { measured }
}

/// The least time that has passed since its acceptance, if the same monotonic clock is still at hand.
pub(super) fn age(event: &Event, now: Now) -> Millis {
    event.moment.and_then(|moment| now.moment.since(moment)).unwrap_or(0)
}

impl Edit<'_, part::Timers> {
    fn last_time_check(&self) -> Option<TimeCheck> {
        let now = self.setting.now;
        let moment = Moment { ms: now.checked_until()?, ..now.moment };
        Some(TimeCheck { moment, latest: (now.latest() + moment.ms).saturating_sub(now.moment.ms) })
    }

    /// Without it, a next leader could count the delays of the pending events only from their runs.
    pub(in crate::rules) fn record_time_check(&mut self) {
        let [newer, older] = self.header.checks;
        if self.header.pending_events == 0 {
            *self.header.checks_mut() = [None; 2];
        } else if let Some(check) = self.setting.now.unchecked_from.and(self.last_time_check()) {
            *self.header.checks_mut() =
                [Some(check), newer.filter(|it| it.moment.line != check.moment.line).or(older)];
        }
    }

    /// From when the delays of its timers count. `None` until enough clocks have been read after it.
    pub(super) fn latest_time_of(&self, event: &Event) -> Option<UnixMs> {
        let (&Event { accepted_at, doubt, moment, .. }, now) = (event, self.setting.now);
        if moment.is_none() && !doubt.is_wide() {
            return Some(doubt.latest(accepted_at));
        }
        let by = |check: Option<TimeCheck>, moment: Option<Moment>| {
            Some(unless_moved(accepted_at, check?.latest.saturating_sub(check?.moment.since(moment?)?)))
        };
        let own_moment = Moment { ms: now.moment.ms - age(event, now), ..now.moment };
        let recorded = self.header.checks.into_iter().find_map(|check| by(check, moment));
        recorded.or_else(|| by(self.last_time_check(), Some(own_moment)))
    }

    fn all_held_timers(&self) -> Batch {
        Batch { last_timer: self.header.cold.schedule.last_timer, held_by: self.setting.now.moment.ms }
    }

    /// It starts at the time of day. Another process goes on from the last reading that was written.
    fn read_stopwatch(&self) -> Stopwatch {
        let (now @ Now { moment, wall, .. }, batch) = (self.setting.now, self.all_held_timers());
        let new = Stopwatch { read_at: moment, wall, reading: wall, next: Millis::MAX, batch };
        let last = self.header.cold.schedule.stopwatch.unwrap_or(new);
        let passed = moment.since(last.read_at);
        // A batch that kept growing while the clocks are being read would never be checked.
        let is_closed = passed.is_some() && now.checked_until().is_some_and(|until| until < moment.ms);
        let batch = if is_closed { last.batch } else { batch };
        let counted = last.reading + passed.unwrap_or(0);
        // It waits for the time of day, which stamps the events that timers bring, and follows no one machine's pace.
        let has_gone_back = wall + Doubt::JITTER < last.wall;
        let reading =
            if has_gone_back { counted } else { counted.min(last.reading_at(wall).max(last.reading)) };
        Stopwatch {
            read_at: moment,
            wall: unless_moved(last.date_of(reading), wall),
            reading,
            next: last.next,
            batch,
        }
    }

    /// Returns what stands for the date in the key of the newest timer.
    pub(super) fn hold(&mut self, cause: &Event, delay: Millis) -> Result<u64> {
        self.check_time_is_known()?;
        let (now, stopwatch) = (self.setting.now, self.read_stopwatch());
        let began = unless_moved(cause.accepted_at, now.wall.saturating_sub(age(cause, now)));
        let due = stopwatch.reading_at(began).saturating_add(delay).min(HELD);
        *self.header.stopwatch_mut() = Some(Stopwatch { next: stopwatch.next.min(due), ..stopwatch });
        Ok(HELD + due)
    }

    /// Fires those that are due, and dates those that are checked, as far as `budget` goes.
    pub fn tend_held_timers(&mut self, budget: &mut usize) -> Result<()> {
        if self.header.cold.schedule.stopwatch.is_none() {
            return Ok(());
        }
        let (stopwatch @ Stopwatch { batch, .. }, now) = (self.read_stopwatch(), self.setting.now);
        let (reading, is_checked) = (HELD + stopwatch.reading, Some(batch.held_by) <= now.checked_until());
        let span = HELD + stopwatch.next..=if is_checked && now.set_back == 0 { u64::MAX } else { reading };
        let is_wanted = |(at, number): TimerKey| at <= reading || number <= batch.last_timer;
        let (found, next) = self.find_timers(span, is_wanted, budget)?;
        let mut due = self.take_timers(found)?;
        let batch = if is_checked && *budget > 0 { self.all_held_timers() } else { batch };
        *self.header.stopwatch_mut() = next.map(|next| Stopwatch { next: next - HELD, batch, ..stopwatch });
        for (held @ (at, number), timer) in due.split_off(due.partition_point(|&((at, _), _)| at <= reading))
        {
            let name = self.take_name(held, &timer)?;
            mark!("a held timer gets its date");
            let date = unless_moved(stopwatch.date_of(at - HELD), now.latest() + (at - reading));
            let timer_key = (self.date(if at >= OPEN { now.floor() } else { date }), number);
            self.put(&TIMERS, &timer_key, &timer);
            if let Some((name, deadline)) = name {
                self.put(&TIMER_KEYS, &name, &NamedTimer { timer_key, deadline });
            }
        }
        self.take_up(due, reading)
    }
}
