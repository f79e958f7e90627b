//! Advances the engine's epoch, which is what interrupts the guest, at least once in each `TICK` while anything runs.
//!
//! Waking a thread for that costs more than a small run does. So a runner that starts a step when a tick is nearly due
//! makes it itself, and puts the thread's alarm off. The thread wakes only when no step has started for a while.
//!
//! A runner raises its flag and then reads `due`; at an alarm the thread clears `due` and then reads the flags. So one
//! of the two sees the other and sets the alarm again, and no run goes without ticks.

use std::os::fd::OwnedFd;
use std::sync::atomic::{
    AtomicBool, AtomicU64,
    Ordering::{Release, SeqCst},
};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use wasmtime::Engine;

const TICK: Duration = Duration::from_millis(2);
/// A runner leaves so long between two ticks.
const EARLIEST: Duration = Duration::from_micros(1_250);

pub struct Ticker(Arc<State>);

struct State {
    engine: Engine,
    alarm: OwnedFd,
    flags: Mutex<Vec<Weak<Flag>>>,
    /// From when a runner is to tick, in nanoseconds since `start`. Unless it is 0, the alarm is set.
    due: AtomicU64,
    start: Instant,
    stopped: AtomicBool,
}

/// Whether one runner is in a step. Aligned so that runners share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub struct Flag(AtomicBool);

impl Ticker {
    pub fn start(engine: &Engine) -> std::io::Result<Self> {
        let state = Arc::new(State {
            engine: engine.clone(),
            alarm: rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?,
            flags: Mutex::default(),
            due: AtomicU64::new(0),
            start: Instant::now(),
            stopped: AtomicBool::new(false),
        });
        let shared = state.clone();
        thread::Builder::new().name("sandbox-ticker".into()).spawn(move || shared.answer_alarms())?;
        Ok(Self(state))
    }

    pub fn new_flag(&self) -> Arc<Flag> {
        let flag = Arc::default();
        let mut flags = self.0.flags.lock();
        flags.retain(|flag| flag.strong_count() > 0);
        flags.push(Arc::downgrade(&flag));
        flag
    }

    /// The epoch advances for as long as `work` takes.
    pub fn during<T>(&self, flag: &Flag, now: Instant, work: impl FnOnce() -> T) -> T {
        flag.0.store(true, SeqCst);
        if self.0.nanoseconds(now) >= self.0.due.load(SeqCst) {
            self.0.tick(now);
        }
        let result = work();
        flag.0.store(false, Release);
        result
    }
}

impl Drop for Ticker {
    fn drop(&mut self) {
        self.0.stopped.store(true, SeqCst);
        self.0.tick(Instant::now());
    }
}

impl State {
    fn nanoseconds(&self, at: Instant) -> u64 {
        (at - self.start).as_nanos() as u64
    }

    fn tick(&self, now: Instant) {
        self.engine.increment_epoch();
        let once =
            Itimerspec { it_interval: Timespec::default(), it_value: TICK.try_into().expect("it is short") };
        rustix::time::timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once)
            .expect("the time is valid");
        self.due.store(self.nanoseconds(now + EARLIEST), SeqCst);
    }

    fn answer_alarms(&self) {
        while !self.stopped.load(SeqCst) {
            // A signal may end the wait early, which only brings a tick forward.
            rustix::io::read(&self.alarm, &mut [0; 8]).ok();
            self.due.store(0, SeqCst);
            if self.flags.lock().iter().filter_map(Weak::upgrade).any(|flag| flag.0.load(SeqCst)) {
                self.tick(Instant::now());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_until(mut holds: impl FnMut() -> bool) {
        let start = Instant::now();
        while !holds() {
            assert!(start.elapsed() < Duration::from_secs(30));
            thread::yield_now();
        }
    }

    #[test]
    fn it_ticks_throughout_each_step_and_sleeps_after_it() {
        let ticker = Ticker::start(&Engine::default()).unwrap();
        let (flag, due, long_ago) = (ticker.new_flag(), || ticker.0.due.load(SeqCst), Instant::now());
        for round in 0..40 {
            // A runner's time may be stale, and its step may begin with the alarm set or not.
            ticker.during(&flag, if round % 2 == 0 { long_ago } else { Instant::now() }, || {
                for _ in 0..3 {
                    let last = due();
                    wait_until(|| due() > last);
                }
            });
            if round % 4 < 2 {
                wait_until(|| due() == 0);
            }
        }
    }

    #[test]
    fn a_runner_ticks_only_when_that_is_nearly_due() {
        let engine = Engine::default();
        let alarm = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC).unwrap();
        let (flags, due, stopped) = Default::default();
        let start = Instant::now();
        // Without its thread.
        let ticker = Ticker(Arc::new(State { engine, alarm, flags, due, start, stopped }));
        let due_in_step_at = |micros| {
            let now = start + Duration::from_micros(micros);
            ticker.during(&Flag::default(), now, || ticker.0.due.load(SeqCst) / 1000)
        };
        assert_eq!(
            [0, 10, 1_249, 1_250, 2_000, 9_000].map(due_in_step_at),
            [1_250, 1_250, 1_250, 2_500, 2_500, 10_250]
        );
    }
}
