//! Timers that were set while the time was in doubt. No date would be both safe and timely for them, so they are held:
//! they go by their space's stopwatch, which may lose time but gains none, and get a date once the time is known.

use tidewell_model::{Millis, Now};

use crate::format::Stopwatch;
use crate::format::rows::{HELD, TIMER_KEYS, TIMERS};
use crate::problem::Result;
use crate::rules::Edit;

impl Edit<'_> {
    /// A new leader goes on from the last reading that was written.
    fn read_stopwatch(&self) -> Stopwatch {
        let (leadership, Now { mono, wall, .. }) = (self.setting.leadership, self.setting.now);
        let new = Stopwatch { leadership, mono, wall, reading: 0, next: Millis::MAX };
        let last = self.header.stopwatch.unwrap_or(new);
        let passed = if last.leadership == leadership { mono.saturating_sub(last.mono) } else { 0 };
        Stopwatch { reading: last.reading + passed, next: last.next, ..new }
    }

    /// Returns what stands for the date in the timer's key.
    pub(super) fn hold_for(&mut self, delay: Millis) -> u64 {
        let stopwatch = self.read_stopwatch();
        let due = stopwatch.reading.saturating_add(delay).min(HELD);
        self.header.stopwatch = Some(Stopwatch { next: stopwatch.next.min(due), ..stopwatch });
        HELD + due
    }

    /// Fires those that are due, and dates the others if the time is known, as far as `budget` goes.
    pub fn tend_held_timers(&mut self, budget: &mut usize) -> Result<()> {
        if self.header.stopwatch.is_none() {
            return Ok(());
        }
        let stopwatch = self.read_stopwatch();
        let (now, reading) = (self.setting.now, HELD + stopwatch.reading);
        let last = if now.doubt.is_wide() { reading } else { u64::MAX };
        let (mut due, next) = self.take_timers(HELD + stopwatch.next, last, budget)?;
        self.header.stopwatch = next.map(|next| Stopwatch { next: next - HELD, ..stopwatch });
        for (held @ (at, number), timer) in due.split_off(due.partition_point(|&((at, _), _)| at <= reading))
        {
            let dated = (self.date_after(now.latest(), at - reading), number);
            self.put(&TIMERS, &dated, &timer);
            if let Some(name) = self.take_name(held, &timer)? {
                self.put(&TIMER_KEYS, &name, &dated);
            }
        }
        self.take_up(due)
    }
}
