//! Tells a surge, whose excess is refused, from a burst, whose excess only waits.

use tidewell_model::{Millis, mark};

use super::gauge::Gauge;
use super::queue::{BURST_WAIT, Queue};
use super::window::Window;

/// A queue that has lasted this long is no longer a round's own.
const CALM: Millis = 100;
/// No fewer calls are a surge.
const FEWEST: usize = 16;
/// One of several spaces is known early: once it has lasted this long, and left as much as the lane does in that time.
const SEVERAL_SPACES: usize = 4;
const SHORTEST: Millis = 250;
const MOST_WORK: Millis = 300;
/// A new leader knows nothing usual, has cold caches, and gets what has waited for it.
const SETTLING: Millis = 5_000;

#[derive(Debug, Default)]
pub struct Surge {
    gauge: Gauge,
    /// When no excess last waited, and how many calls have gone on since.
    emptied_at: Millis,
    admitted: u64,
    /// At the last look.
    waited: usize,
    /// With the accepted events that had not finished.
    backlog: u64,
    settled_at: Millis,
    pub has_refused: bool,
}

impl Surge {
    /// This many excess calls are still `waiting`.
    pub fn on_admitted(&mut self, now: Millis, waiting: usize) {
        self.admitted += 1;
        if waiting == 0 {
            (self.emptied_at, self.admitted, self.waited) = (now, 0, 0);
            self.gauge.on_empty(now);
        }
    }

    pub fn on_new_shard(&mut self, now: Millis) {
        self.settled_at = now + SETTLING;
    }

    pub fn look(&mut self, now: Millis, queue: &Queue, window: &Window, unfinished: u64) {
        let (waiting, longest_wait) = (queue.excess, queue.longest_wait(now));
        let backlog = waiting as u64 + unfinished;
        let has_grown = backlog > std::mem::replace(&mut self.backlog, backlog);
        let (was_on, waited) = (self.is_on(now), std::mem::replace(&mut self.waited, waiting));
        if waited == 0 {
            // The lane may have been idle, or paused.
            self.emptied_at = self.emptied_at.max(now - longest_wait);
        }
        // Whatever is accepted from a long queue is late, so one that can only get longer is not given time to stand.
        let lasted = now - self.emptied_at;
        let is_hopeless = longest_wait >= BURST_WAIT
            || queue.spaces() >= SEVERAL_SPACES
                && now >= self.settled_at
                && !window.is_opening
                && lasted >= SHORTEST
                && waiting as u64 * lasted > MOST_WORK * self.admitted;
        if is_hopeless && has_grown && waiting > waited && waited >= FEWEST {
            self.gauge.trip(now);
        }
        self.gauge.close(now, longest_wait, backlog, std::mem::take(&mut self.has_refused));
        if !was_on && self.is_on(now) {
            mark!("a lane begins to refuse a surge");
            tracing::info!(waiting, "a lane is overloaded, and refuses what spaces ask for beyond the usual");
        }
    }

    pub fn is_on(&self, now: Millis) -> bool {
        self.gauge.stands(now)
    }

    pub fn is_calm(&self, now: Millis) -> bool {
        !self.is_on(now) && (self.waited == 0 || now < self.emptied_at + CALM)
    }
}
