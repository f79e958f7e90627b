//! Timers whose event's time has yet to be checked. No date would be both safe and timely for them, so they are held:
//! they go by their space's stopwatch, which may lose time but gains none. They get a date once the time is known from
//! clocks that were read after they were set, and have not lately gone back.

use tidewell_model::{Doubt, Millis, Now, UnixMs, mark};

use crate::format::rows::{Deadline, HELD, NamedTimer, OPEN, Stamp, TIMER_KEYS, TIMERS, TimerKey};
use crate::format::{Batch, Stopwatch};
use crate::problem::Result;
use crate::rules::Edit;

/// Keeps timers in the order of their events' times and delays, and under the same ids, unless a clock has moved.
pub(super) fn unless_moved(expected: UnixMs, measured: UnixMs) -> UnixMs {
    if expected.abs_diff(measured) <= Doubt::JITTER { expected } else { measured }
}

impl Edit<'_> {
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
        // It waits for a wall clock that is only just behind, since that stamps the events which timers bring.
        let reading = counted.min(unless_moved(last.reading_at(wall), counted));
        Stopwatch {
            read_at: moment,
            wall: unless_moved(last.date_of(reading), wall),
            reading,
            next: last.next,
            batch,
        }
    }

    /// Returns what stands for the date in the key of the newest timer.
    pub(super) fn hold(&mut self, start: Stamp, delay: Millis) -> u64 {
        let now = self.setting.now;
        let began = unless_moved(start.at, now.wall.saturating_sub(start.age(now).unwrap_or(0)));
        self.hold_until(self.read_stopwatch().reading_at(began).saturating_add(delay).min(HELD))
    }

    pub(super) fn hold_until(&mut self, due: Millis) -> u64 {
        let stopwatch = self.read_stopwatch();
        self.header.cold.schedule.stopwatch = Some(Stopwatch { next: stopwatch.next.min(due), ..stopwatch });
        HELD + due
    }

    /// Fires those that are due, and dates or settles those that are checked, as far as `budget` goes.
    pub fn tend_held_timers(&mut self, budget: &mut usize) -> Result<()> {
        if self.header.cold.schedule.stopwatch.is_none() {
            return Ok(());
        }
        let (stopwatch @ Stopwatch { batch, .. }, now) = (self.read_stopwatch(), self.setting.now);
        let (reading, is_checked) = (HELD + stopwatch.reading, Some(batch.held_by) <= now.checked_until());
        let span = HELD + stopwatch.next..=if is_checked && now.set_back == 0 { u64::MAX } else { reading };
        let is_wanted = |(at, number): TimerKey| at <= reading || number <= batch.last_timer;
        let (mut due, next) = self.take_timers(span, is_wanted, budget)?;
        if is_checked && now.set_back > 0 {
            due.append(&mut self.take_timers(OPEN..=u64::MAX, is_wanted, budget)?.0);
        }
        let batch = if is_checked && *budget > 0 { self.all_held_timers() } else { batch };
        self.header.cold.schedule.stopwatch =
            next.map(|next| Stopwatch { next: next - HELD, batch, ..stopwatch });
        for (held @ (at, number), timer) in due.split_off(due.partition_point(|&((at, _), _)| at <= reading))
        {
            let name = self.take_name(held, &timer)?;
            if at >= OPEN {
                self.settle_cancel(timer, name.and_then(|(_, deadline)| deadline))?;
                continue;
            }
            mark!("a held timer gets its date");
            let date = unless_moved(stopwatch.date_of(at - HELD), now.latest() + (at - reading));
            let timer_key = (self.date(date), number);
            self.put(&TIMERS, &timer_key, &timer);
            if let Some((name, deadline)) = name {
                let deadline = deadline
                    .map(|it| self.reviewed(it))
                    .map(|it| Deadline { start: it.start.settled(date.saturating_sub(it.delay), now), ..it });
                self.put(&TIMER_KEYS, &name, &NamedTimer { timer_key, deadline });
            }
        }
        self.take_up(due, reading)
    }
}
