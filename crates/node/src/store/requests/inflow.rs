//! Stops reading an answer that has proved large, until there is a place for it. The rest then waits at its server.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// With its head.
const SMALL_ANSWER_BYTES: usize = 32 << 10;

#[derive(Default)]
struct State {
    /// Since the attempt began.
    bytes: usize,
    is_limited: bool,
    is_held_up: bool,
    reader: Option<Waker>,
}

#[derive(Clone, Default)]
pub struct Inflow {
    state: Arc<Mutex<State>>,
    hold_ups: Arc<Notify>,
}

impl Inflow {
    pub fn begin_answer(&self) {
        *self.state.lock() = State { is_limited: true, ..State::default() };
    }

    pub fn lift_limit(&self) {
        let mut state = self.state.lock();
        state.is_limited = false;
        state.reader.take().into_iter().for_each(Waker::wake);
    }

    pub fn is_large(&self) -> bool {
        self.state.lock().bytes > SMALL_ANSWER_BYTES
    }

    pub fn is_held_up(&self) -> bool {
        self.state.lock().is_held_up
    }

    pub async fn held_up(&self) {
        while !self.is_held_up() {
            self.hold_ups.notified().await;
        }
    }

    /// Comes before each read. `resume` runs before a hold-up counts as over.
    pub fn poll_room(&self, context: &Context<'_>, resume: impl FnOnce()) -> Poll<()> {
        let mut state = self.state.lock();
        if state.is_limited && state.bytes > SMALL_ANSWER_BYTES {
            (state.is_held_up, state.reader) = (true, Some(context.waker().clone()));
            self.hold_ups.notify_one();
            return Poll::Pending;
        }
        std::mem::take(&mut state.is_held_up).then(resume);
        Poll::Ready(())
    }

    pub fn on_read(&self, bytes: usize) {
        self.state.lock().bytes += bytes;
    }
}
