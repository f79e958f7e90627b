//! Tells a surge, whose excess is refused, from a burst, whose excess only waits.

use tidewell_model::{Millis, mark};

use super::gauge::Gauge;
use super::queue::{BURST_WAIT, Queue};

/// A queue that has lasted this long is no longer a round's own.
const CALM: Millis = 50;
/// No fewer calls are a surge.
const FEWEST: usize = 16;
/// A queue piles up unless it has shrunk, since it was longest, by this part of what has gone on. Clients have only so many
/// requests under way, so a flood's queue need not grow.
const LEAST_SHRINKING: u64 = 20;
const CALM_AGAIN: Millis = 250;
/// Beside usual work, one that piles up for this long, with such waits, is more than a burst.
const LONGEST_BURST: Millis = 1_100;
const LONG_WAIT: Millis = 300;
/// Otherwise it harms nobody else, and may be a cold start. It must then hold this much of the lane's work, and have lasted
/// as long, unless it is full or its calls have waited as long as any may.
const MOST_WORK: Millis = 2 * BURST_WAIT;
const TRIAL: Millis = 200;
const TRIAL_EVERY: Millis = 1_500;
/// After a failure, a new leader that was told nothing usual has cold caches, and gets what has waited for it.
const SETTLING: Millis = 5_000;
const LONGEST_MOVE: Millis = 10_000;

#[derive(Debug, Default)]
pub struct Surge {
    gauge: Gauge,
    /// When no excess last waited, and how many calls have gone on since.
    emptied_at: Millis,
    admitted: u64,
    /// At the last look.
    waited: usize,
    /// Since it was empty, with the accepted events that had not finished.
    peak_backlog: u64,
    admitted_at_peak: u64,
    piles_until: Millis,
    settled_at: Millis,
    expects_shard_until: Millis,
    pub has_refused: bool,
    /// What waits is more than can be taken in whole, as a burst is.
    pub is_too_much: bool,
}

impl Surge {
    /// This many excess calls are still `waiting`.
    pub fn on_admitted(&mut self, now: Millis, waiting: usize) {
        self.admitted += 1;
        if waiting == 0 {
            (self.emptied_at, self.admitted, self.waited, self.piles_until) = (now, 0, 0, 0);
            self.gauge.on_empty(now);
        }
    }

    pub fn expect_shard(&mut self, now: Millis) {
        self.expects_shard_until = now + LONGEST_MOVE;
    }

    pub fn on_new_shard(&mut self, now: Millis) {
        if now >= self.expects_shard_until {
            self.settled_at = now + SETTLING;
        }
    }

    pub fn look(&mut self, now: Millis, queue: &Queue, unfinished: u64, guards_usual_work: bool) {
        let (waiting, longest_wait) = (queue.excess, queue.longest_wait(now));
        let backlog = waiting as u64 + unfinished;
        let (was_on, waited) = (self.is_on(now), std::mem::replace(&mut self.waited, waiting));
        if waited == 0 {
            // The lane may have been idle, or paused.
            self.emptied_at = self.emptied_at.max(now - longest_wait);
            self.peak_backlog = 0;
        }
        let lasted = now - self.emptied_at;
        let overflows = self.has_refused && !was_on;
        if backlog >= self.peak_backlog || overflows {
            (self.peak_backlog, self.admitted_at_peak) = (backlog, self.admitted);
        }
        let shrinks = LEAST_SHRINKING * (self.peak_backlog - backlog) > self.admitted - self.admitted_at_peak;
        let piles_up = !shrinks && waited > 0 && lasted >= CALM;
        if piles_up {
            self.piles_until = now + CALM_AGAIN;
        }
        // Whatever is accepted from a long queue is late, so one that can only get longer is not given time to stand.
        let is_long = lasted >= LONGEST_BURST && longest_wait >= LONG_WAIT && waited >= FEWEST;
        self.is_too_much = piles_up && is_long && waiting as u64 * lasted > MOST_WORK * self.admitted;
        self.is_too_much &= now >= self.settled_at;
        let does_harm = guards_usual_work || overflows || self.is_too_much && lasted >= MOST_WORK;
        if piles_up && is_long && does_harm && now >= self.settled_at {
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

    /// Holding excess back makes a queue by itself, so now and then the lane tries whether all would fit.
    pub fn may_hold_back(&self, now: Millis) -> bool {
        !self.is_calm(now) && (now - self.emptied_at) % TRIAL_EVERY >= TRIAL
    }

    pub fn is_calm(&self, now: Millis) -> bool {
        !self.is_on(now) && now >= self.piles_until
    }
}
