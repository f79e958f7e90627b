//! Advances the engine's epoch, which is what interrupts the guest, and sleeps while nothing runs.
//!
//! A runner raises its flag and then reads `asleep`; the thread raises `asleep` and then reads the
//! flags. So one of the two sees the other, and no run goes without ticks. Waking it costs a runner more
//! than a small run does, so it stays up for as long as runs keep starting.

use std::sync::atomic::{
    AtomicBool,
    Ordering::{Relaxed, Release, SeqCst},
};
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use wasmtime::Engine;

const TICK: Duration = Duration::from_millis(2);

pub struct Ticker {
    state: Arc<State>,
    thread: Thread,
}

#[derive(Default)]
struct State {
    flags: Mutex<Vec<Weak<Flag>>>,
    asleep: AtomicBool,
    stopped: AtomicBool,
}

/// What one runner does. Aligned so that runners share no cache line.
#[derive(Default)]
#[repr(align(128))]
pub struct Flag {
    is_running: AtomicBool,
    /// Since the last tick.
    has_run: AtomicBool,
}

impl Ticker {
    pub fn start(engine: &Engine) -> std::io::Result<Self> {
        let state = Arc::new(State::default());
        let (engine, shared) = (engine.clone(), state.clone());
        let handle =
            thread::Builder::new().name("sandbox-ticker".into()).spawn(move || shared.tick(&engine))?;
        Ok(Self { state, thread: handle.thread().clone() })
    }

    pub fn new_flag(&self) -> Arc<Flag> {
        let flag = Arc::default();
        let mut flags = self.state.flags.lock();
        flags.retain(|flag| flag.strong_count() > 0);
        flags.push(Arc::downgrade(&flag));
        flag
    }

    /// The epoch advances for as long as `work` takes.
    pub fn during<T>(&self, flag: &Flag, work: impl FnOnce() -> T) -> T {
        flag.has_run.store(true, Relaxed);
        flag.is_running.store(true, SeqCst);
        if self.state.asleep.load(SeqCst) {
            self.thread.unpark();
        }
        let result = work();
        flag.is_running.store(false, Release);
        result
    }
}

impl Drop for Ticker {
    fn drop(&mut self) {
        self.state.stopped.store(true, SeqCst);
        self.thread.unpark();
    }
}

impl State {
    fn tick(&self, engine: &Engine) {
        while !self.stopped.load(SeqCst) {
            self.asleep.store(true, SeqCst);
            let is_active =
                |flag: Arc<Flag>| flag.has_run.swap(false, Relaxed) | flag.is_running.load(SeqCst);
            if !self.flags.lock().iter().filter_map(Weak::upgrade).any(is_active) {
                thread::park();
            }
            self.asleep.store(false, SeqCst);
            thread::sleep(TICK);
            engine.increment_epoch();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn it_wakes_for_each_run_and_sleeps_after_it() {
        let ticker = Ticker::start(&Engine::default()).unwrap();
        let wait_until_asleep_is = |expected| {
            let start = Instant::now();
            while ticker.state.asleep.load(SeqCst) != expected {
                assert!(start.elapsed() < Duration::from_secs(30));
                thread::yield_now();
            }
        };
        let flag = ticker.new_flag();
        for _ in 0..20 {
            wait_until_asleep_is(true);
            ticker.during(&flag, || wait_until_asleep_is(false));
        }
    }
}
