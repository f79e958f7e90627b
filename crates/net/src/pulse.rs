//! Tells a live connection from an idle one and from a dead one.
//!
//! Whoever receives messages writes something back within three ticks, an empty frame if it has nothing
//! to say. So a side that has written and then hears nothing for a second reports the link, and after its
//! leeway gives the connection up, where TCP would back off for minutes.
//! That answer needs none in return, since the other side is watching for it.
//! So a call and its reply are two writes, and without messages there is neither traffic nor ticking. Silence is
//! counted in ticks, so a node that was itself paused blames nobody.

use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

pub const TICK: Duration = Duration::from_millis(100);
/// Longer than an idle cluster's pauses between messages, so that those serve as the answers.
const TICKS_TO_ANSWER: u8 = 3;
/// A handshake that a partition or a pause held up says nothing of the distance, so answers correct it after this many.
const TICKS_TO_LEARN: u8 = 10;
/// A link that is in the middle of a frame or a write at so many ticks in a row is clogged.
const TICKS_TO_CLOG: u8 = 3;
pub const SILENCE_LIMIT: Duration = Duration::from_secs(1);
pub const IDLE_LIMIT: Duration = Duration::from_secs(120);

/// The flags belong to the connection's one task, and to a thread that writes in its place.
#[derive(Default)]
pub struct Pulse {
    /// There are messages to write, an answer is due, or the connection is closing.
    pub wake_writer: Notify,
    wake_watchdog: Notify,
    heard_this_tick: AtomicBool,
    owes_answer: AtomicBool,
    ticks_in_debt: AtomicU8,
    awaits_answer: AtomicBool,
    writing: AtomicBool,
    reading: AtomicBool,
    silent: AtomicBool,
}

pub enum Verdict {
    Idle,
    Silent,
}

impl Pulse {
    pub fn heard_frame(&self) {
        self.heard_anything();
        self.reading.store(false, Relaxed);
    }

    fn heard_anything(&self) {
        self.heard_this_tick.store(true, Relaxed);
        self.awaits_answer.store(false, Relaxed);
        self.end_silence();
    }

    fn end_silence(&self) {
        if self.silent.swap(false, Relaxed) {
            self.wake_writer.notify_one();
        }
    }

    pub fn is_silent(&self) -> bool {
        self.silent.load(Relaxed)
    }

    pub fn heard_messages(&self) {
        self.heard_anything();
        self.reading.store(true, Relaxed);
        self.owes_answer.store(true, Relaxed);
        self.wake_watchdog.notify_one();
    }

    pub fn began_writing(&self) {
        self.writing.store(true, Relaxed);
        self.wake_watchdog.notify_one();
    }

    pub fn wrote_messages(&self, as_answer: bool) {
        self.writing.store(false, Relaxed);
        self.awaits_answer.fetch_or(!as_answer, Relaxed);
    }

    pub fn show_life(&self) {
        self.owes_answer.store(true, Relaxed);
        self.wake_writer.notify_one();
    }

    /// Whether the other side waits for the next write.
    pub fn take_debt(&self) -> bool {
        self.ticks_in_debt.store(0, Relaxed);
        self.owes_answer.swap(false, Relaxed)
    }

    /// Runs until the connection should end. `round_trip` makes allowance for a distant peer. Ticks are
    /// counted from `origin`, so that all connections of a node wake its threads together. `bears_with` is asked at each
    /// tick of a silence, with how long ago that passed the limit.
    pub async fn watch(
        &self,
        round_trip: Duration,
        origin: Instant,
        on_clogged: impl Fn(),
        mut bears_with: impl FnMut(Duration) -> bool,
    ) -> Verdict {
        let (mut ticks_heard, mut slowest_answer) = (0, Duration::ZERO);
        while timeout(IDLE_LIMIT, self.wake_watchdog.notified()).await.is_ok() {
            let (mut silence, mut overdue, mut ticks_busy) = (Duration::ZERO, Duration::ZERO, 0);
            loop {
                let ticks_past = origin.elapsed().as_millis() / TICK.as_millis();
                sleep_until(origin + Duration::from_millis(((ticks_past + 1) * TICK.as_millis()) as u64))
                    .await;
                let owes_answer = self.owes_answer.load(Relaxed);
                if owes_answer && self.ticks_in_debt.fetch_add(1, Relaxed) >= TICKS_TO_ANSWER - 1 {
                    self.wake_writer.notify_one();
                }
                let heard = self.heard_this_tick.swap(false, Relaxed);
                if heard {
                    ticks_heard = TICKS_TO_LEARN.min(ticks_heard + 1);
                    slowest_answer = slowest_answer.max(silence);
                }
                let is_busy = self.reading.load(Relaxed) || self.writing.load(Relaxed);
                ticks_busy = if is_busy { TICKS_TO_CLOG.min(ticks_busy + 1) } else { 0 };
                if heard && ticks_busy == TICKS_TO_CLOG {
                    on_clogged();
                }
                let is_waiting = self.awaits_answer.load(Relaxed) || self.writing.load(Relaxed);
                if !is_waiting {
                    self.end_silence();
                }
                if !(is_waiting || owes_answer || (heard && is_busy)) {
                    break;
                }
                silence = if heard || !is_waiting { Duration::ZERO } else { silence + TICK };
                let distance = match ticks_heard {
                    TICKS_TO_LEARN => slowest_answer.saturating_sub(TICK * TICKS_TO_ANSWER.into()),
                    _ => round_trip,
                };
                if silence >= SILENCE_LIMIT + distance.min(round_trip) {
                    overdue = if self.silent.swap(true, Relaxed) { overdue + TICK } else { Duration::ZERO };
                    if !bears_with(overdue) {
                        return Verdict::Silent;
                    }
                }
            }
        }
        Verdict::Idle
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// How long a silence ends a connection whose first 20 messages were answered after `delay`.
    async fn fatal_silence(handshake: Duration, delay: Duration) -> Duration {
        let (pulse, origin) = (Pulse::default(), Instant::now());
        let write = || {
            pulse.began_writing();
            pulse.wrote_messages(false);
        };
        let converse = async {
            for _ in 0..20 {
                write();
                sleep(delay).await;
                pulse.heard_anything();
                sleep(TICK).await;
            }
            write();
            Instant::now()
        };
        tokio::join!(converse, pulse.watch(handshake, origin, || (), |_| false)).0.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_is_clogged_only_while_a_frame_or_a_write_lasts_and_bytes_come() {
        let (pulse, reports) = (Pulse::default(), std::cell::Cell::new(0));
        let reports_during = async |step: &dyn Fn()| {
            for _ in 0..20 {
                step();
                pulse.take_debt();
                sleep(TICK / 2).await;
            }
            reports.take()
        };
        let converse = async {
            let whole_frame = || {
                pulse.heard_messages();
                pulse.heard_frame();
            };
            assert_eq!(reports_during(&whole_frame).await, 0);
            assert!(reports_during(&|| pulse.heard_messages()).await >= 7, "a frame that goes on");
            assert!(reports_during(&|| ()).await <= 1, "a frame that has stopped");
            pulse.began_writing();
            assert!(reports_during(&|| pulse.heard_frame()).await >= 7, "a write that goes on");
        };
        let watch = pulse.watch(TICK, Instant::now(), || reports.set(reports.get() + 1), |_| false);
        tokio::select! {
            () = converse => {}
            _ = watch => panic!("the link was given up"),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_handshake_earns_lasting_patience_only_if_answers_are_slow_too() {
        let handshake = Duration::from_millis(2_500);
        let near = fatal_silence(handshake, Duration::from_millis(10)).await;
        assert!((SILENCE_LIMIT - TICK..=SILENCE_LIMIT + TICK).contains(&near), "{near:?}");
        let distant = fatal_silence(handshake, Duration::from_millis(1_210)).await;
        assert!(distant > Duration::from_millis(1_600), "{distant:?}");
    }
}
