//! The CPU time of a run's steps. Reading the thread's CPU clock is a system call, so short steps go by the wall.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Also the most that a step is charged for time in which its thread was off its core.
const SHORT_STEP: Duration = Duration::from_micros(500);
/// After a long step, others are expected for this long.
const WATCH: Duration = Duration::from_millis(100);

pub struct CpuMeter {
    /// When the clock was last read, and what it showed.
    reading: (Instant, Duration),
    watches_until: Instant,
}

impl CpuMeter {
    pub fn new(now: Instant) -> Self {
        Self { reading: (now, Duration::MAX), watches_until: now }
    }

    /// `used` is what the step's run has been charged so far.
    pub fn begin(&mut self, now: Instant, used: Duration, clock: impl FnOnce() -> Duration) {
        if (used >= SHORT_STEP || now < self.watches_until) && now - self.reading.0 > SHORT_STEP {
            self.reading = (now, clock());
        }
    }

    /// Whatever time the thread has been off its core since the last reading may have been in this step.
    /// So a long step that was not expected may count as little as a short one.
    pub fn end(&mut self, now: Instant, took: Duration, clock: impl FnOnce() -> Duration) -> Duration {
        if took <= SHORT_STEP {
            return took;
        }
        let (then, cpu_then) = std::mem::replace(&mut self.reading, (now, clock()));
        self.watches_until = now + WATCH;
        let off_core = (now - then).saturating_sub(self.reading.1.saturating_sub(cpu_then));
        took.saturating_sub(off_core).max(SHORT_STEP)
    }
}

pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each step is `[asleep before, on its core, off it]`. Gives their charges and the number of readings.
    fn charged_micros(steps: &[[u64; 3]]) -> (Vec<u128>, u32) {
        let (mut now, mut cpu, readings) = (Instant::now(), Duration::from_secs(9), Cell::new(0));
        let mut meter = CpuMeter::new(now);
        let read = |cpu| {
            readings.update(|count| count + 1);
            cpu
        };
        let charges = Vec::from_iter(steps.iter().map(|step| {
            let [asleep, on, off] = step.map(Duration::from_micros);
            now += asleep;
            meter.begin(now, Duration::ZERO, || read(cpu));
            (now, cpu) = (now + on + off, cpu + on);
            meter.end(now, on + off, || read(cpu)).as_micros()
        }));
        (charges, readings.get())
    }

    #[test]
    fn short_steps_never_read_the_clock() {
        assert_eq!(charged_micros(&[[0, 20, 0], [5_000, 400, 0], [900_000, 30, 0]]), (vec![20, 400, 30], 0));
    }

    #[test]
    fn long_steps_after_the_first_are_charged_in_full_but_not_for_time_off_the_core() {
        let steps = [[7_000, 20, 50_000], [7_000, 1_900, 0], [0, 2_000, 80_000], [7_000, 20, 50_000]];
        assert_eq!(charged_micros(&steps).0, [500, 1_900, 2_000, 500]);
    }
}
