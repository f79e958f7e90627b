//! Stops reading an answer that has proved large, until there is a place for it. The rest then waits at its server.

use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// With its head.
const SMALL_ANSWER_BYTES: usize = 32 << 10;
/// A connection's buffer grows only while reads fill it.
const STREAMED_AT_ONCE: usize = 16 << 10;
/// An answer has stalled while so many bytes take longer than this.
const HEADWAY: (usize, Duration) = (16 << 10, Duration::from_secs(5));
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    /// Since the attempt began.
    bytes: usize,
    is_limited: bool,
    is_held_up: bool,
    is_streamed: bool,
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

    /// It needs no place, since little of it is in memory at a time.
    pub fn stream(&self) {
        self.state.lock().is_streamed = true;
        self.lift_limit();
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

    /// Ends once the answer has stalled, and `must_end` agrees.
    pub async fn stalled(&self, mut must_end: impl FnMut() -> bool) {
        let look = || (self.state.lock().bytes, Instant::now());
        let mut last = look();
        loop {
            sleep(BETWEEN_LOOKS).await;
            let (bytes, now) = look();
            if bytes >= last.0 + HEADWAY.0 {
                last = (bytes, now);
            } else if now >= last.1 + HEADWAY.1 && must_end() {
                return;
            }
        }
    }

    /// Comes before each read, and gives the most that it may take, if there is a most. `resume` runs before a hold-up counts as over.
    pub fn poll_room(&self, context: &Context<'_>, resume: impl FnOnce()) -> Poll<Option<usize>> {
        let mut state = self.state.lock();
        if state.is_limited && state.bytes > SMALL_ANSWER_BYTES {
            (state.is_held_up, state.reader) = (true, Some(context.waker().clone()));
            self.hold_ups.notify_one();
            return Poll::Pending;
        }
        std::mem::take(&mut state.is_held_up).then(resume);
        Poll::Ready(state.is_streamed.then_some(STREAMED_AT_ONCE))
    }

    pub fn on_read(&self, bytes: usize) {
        self.state.lock().bytes += bytes;
    }
}
