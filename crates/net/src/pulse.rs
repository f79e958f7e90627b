//! Tells a live connection from an idle one and from a dead one.
//!
//! Whoever receives messages writes something back within a tick or two, an empty frame if it has nothing
//! to say. So a side that has written and then hears nothing for a second may give the connection up,
//! where TCP would back off for minutes. Empty frames need no answer, so without messages there is neither
//! traffic nor ticking. Silence is counted in ticks, so a node that was itself paused blames nobody.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const TICK: Duration = Duration::from_millis(100);
pub const SILENCE_LIMIT: Duration = Duration::from_secs(1);
const IDLE_LIMIT: Duration = Duration::from_secs(120);

/// The flags belong to the connection's one task, and to a thread that writes in its place.
#[derive(Default)]
pub struct Pulse {
    /// There are messages to write, an answer is due, or the connection is closing.
    pub wake_writer: Notify,
    wake_watchdog: Notify,
    heard_this_tick: AtomicBool,
    owes_answer: AtomicBool,
    awaits_answer: AtomicBool,
    writing: AtomicBool,
}

pub enum Verdict {
    Idle,
    Silent,
}

impl Pulse {
    pub fn heard_anything(&self) {
        self.heard_this_tick.store(true, Relaxed);
        self.awaits_answer.store(false, Relaxed);
    }

    pub fn heard_messages(&self) {
        self.heard_anything();
        self.owes_answer.store(true, Relaxed);
        self.wake_watchdog.notify_one();
    }

    pub fn began_writing(&self) {
        self.writing.store(true, Relaxed);
        self.wake_watchdog.notify_one();
    }

    pub fn wrote_messages(&self) {
        self.writing.store(false, Relaxed);
        self.owes_answer.store(false, Relaxed);
        self.awaits_answer.store(true, Relaxed);
    }

    /// Whether to write an empty frame now.
    pub fn take_debt(&self) -> bool {
        self.owes_answer.swap(false, Relaxed)
    }

    /// Runs until the connection should end. `round_trip` makes allowance for a distant peer.
    pub async fn watch(&self, round_trip: Duration) -> Verdict {
        while timeout(IDLE_LIMIT, self.wake_watchdog.notified()).await.is_ok() {
            let mut silence = Duration::ZERO;
            loop {
                sleep(TICK).await;
                if self.owes_answer.load(Relaxed) {
                    self.wake_writer.notify_one();
                }
                let heard = self.heard_this_tick.swap(false, Relaxed);
                if !self.awaits_answer.load(Relaxed) && !self.writing.load(Relaxed) {
                    break;
                }
                silence = if heard { Duration::ZERO } else { silence + TICK };
                if silence >= SILENCE_LIMIT + round_trip {
                    return Verdict::Silent;
                }
            }
        }
        Verdict::Idle
    }
}
