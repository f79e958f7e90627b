//! A wall clock that moves only when a test says so, and only while nothing is left to do at its present reading.
//!
//! The engine's one lane goes by it, and so do all spaces. Tokens, Raft and timeouts keep the machine's clocks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use tidewell_model::{Millis, Name, Now, UnixMs};
use tidewell_store::Outlook;

use crate::lanes::inbox::Lanes;

/// How far an advance has got.
#[derive(Clone, Default, Serialize)]
pub struct Progress {
    now: UnixMs,
    /// How often it has stopped for something that was due.
    stops: u64,
    settled: bool,
    /// The last that had something to do.
    space: Option<Name>,
    failing: Vec<Name>,
}

struct State {
    progress: Progress,
    goal: Option<UnixMs>,
    is_interrupted: bool,
}

pub struct FakeTime {
    state: Mutex<State>,
    arrived: Condvar,
    pub(crate) lanes: OnceLock<Arc<Lanes>>,
}

impl FakeTime {
    pub(super) fn new(now: UnixMs) -> Self {
        let state =
            State { progress: Progress { now, ..Progress::default() }, goal: None, is_interrupted: false };
        Self { state: state.into(), arrived: Condvar::new(), lanes: OnceLock::new() }
    }

    /// If that takes over `patience`, the clock stays where it has got to. One call at a time.
    pub fn advance(&self, span: Millis, patience: Duration) -> Progress {
        let mut state = self.state.lock();
        let now = state.progress.now;
        state.progress = Progress { now, ..Progress::default() };
        state.goal = (!state.is_interrupted).then(|| now.saturating_add(span));
        self.wake_lane();
        self.arrived.wait_while_for(&mut state, |state| state.goal.is_some(), patience);
        state.goal = None;
        state.progress.clone()
    }

    /// Ends this and every later advance as if its patience had run out.
    pub fn interrupt(&self) {
        let mut state = self.state.lock();
        (state.goal, state.is_interrupted) = (None, true);
        self.arrived.notify_all();
    }

    pub fn wall(&self) -> UnixMs {
        self.state.lock().progress.now
    }

    pub(crate) fn replace(&self, Now { mono, moment, .. }: Now) -> Now {
        Now { mono, moment, wall: self.wall(), ..Now::default() }
    }

    /// Between the lane's rounds, when it sees all spaces at one moment.
    pub(crate) fn step(&self, look_ahead: impl FnOnce() -> Outlook) {
        let State { progress, goal, .. } = &mut *self.state.lock();
        let Some(end) = *goal else { return };
        let Outlook { busy, next, failing } = look_ahead();
        match (busy, next) {
            (_, Some((due, space))) if due <= progress.now => {
                progress.space = Some(space);
                self.wake_lane();
            }
            (Some(space), _) => progress.space = Some(space),
            (None, Some((due, space))) if due <= end => {
                (progress.now, progress.space) = (due, Some(space));
                progress.stops += 1;
                self.wake_lane();
            }
            (None, _) => {
                (progress.now, progress.settled, progress.failing, *goal) = (end, true, failing, None);
                self.arrived.notify_all();
            }
        }
    }

    fn wake_lane(&self) {
        self.lanes.wait().wake();
    }
}
