//! How much CPU time the accepted events of clients may still need, if more are to join them.
//!
//! As much is let in as finishes, so the least window keeps a lane's own executor busy at any speed, and nothing has to be
//! learned first. More is needed where events travel or wait for loads. So the window grows while executors report that events
//! find their thread free. That wait is a pure queue: no distance and no slow disk is part of it.
//!
//! Usual calls have some room beyond it. But costs are only estimates, so the age of the oldest event that could run has the
//! last word. While that is too old, or their room is full, usual calls replace most of what finishes, and no others go on.

use tidewell_model::Millis;

use super::queue::Class;
use super::{Finished, Micros};

const LEAST: Micros = 10_000;
/// Few enough spaces then take turns with a large steady one for that to keep up.
const LEAST_IN_A_SURGE: Micros = 2_000;
const MORE_FOR_USUAL: Micros = 40_000;
/// The age at which the lane is late.
const LATE: Millis = 50;
/// The part of what finishes that a full window takes in again, and how much of that it keeps unused.
const REPLACED: f32 = 0.875;
const MOST_FREED: f32 = 20_000.0;
/// Spaces take turns, so one backlog delays the others only so much, however long it is. Events on their way count too.
const MOST_OF_A_SPACE: Micros = 6_000;
/// A space whose events have not moved for one or two of these holds no room.
const EPOCH: Millis = 1_000;
const INTERVAL: Millis = 10;
/// The wait for an executor's thread that it is steered to, or an eighth of the way there and back if that is more.
const TARGET: f32 = 6.0;
/// No event counts for more.
const LONGEST_WAIT: Millis = 400;
/// With a longer wait for the Raft thread there is no room for excess.
const LONG_LOG_DELAY: f32 = 40.0;
/// What is left of a wait after an interval without news.
const FADING: f32 = 0.9;

/// One space's part.
#[derive(Clone, Copy, Debug, Default)]
pub struct Held {
    cost: Micros,
    epoch: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sum {
    cost: Micros,
    spaces: u64,
}

#[derive(Debug, Default)]
pub struct WorkLimit {
    size: Micros,
    is_surging: bool,
    epoch: u64,
    /// Of the spaces that last moved in this epoch, and in the one before.
    sums: [Sum; 2],
    resize_at: Millis,
    /// In this interval: the events that have finished, and the sum of their waits.
    finished: u64,
    waits: Millis,
    run_delay: f32,
    /// What events take apart from that.
    round_trip: f32,
    log_delay: f32,
    /// How long the oldest event has waited for the lane's own executor.
    age: Millis,
    /// In microseconds.
    freed: f32,
    /// Of the event that finished last.
    last_cost: Micros,
}

impl WorkLimit {
    pub fn update(&mut self, now: Millis, is_wanted: bool, is_surging: bool) {
        self.is_surging = is_surging;
        let epochs = (now / EPOCH).saturating_sub(self.epoch);
        (0..epochs.min(2)).for_each(|_| self.sums = [Sum::default(), self.sums[0]]);
        self.epoch += epochs;
        if now < self.resize_at {
            return;
        }
        let kept = FADING.powf(1.0 + (now - self.resize_at) as f32 / INTERVAL as f32);
        self.resize_at = now + INTERVAL;
        self.log_delay *= kept;
        self.run_delay = match std::mem::take(&mut self.finished) {
            0 => kept * self.run_delay,
            events => std::mem::take(&mut self.waits) as f32 / events as f32,
        };
        let (size, delay, target) = (self.size as f32, self.delay(), self.target());
        // By Little's law, this much more would bring the delay to its target. That shows only a round trip later.
        let missing = size * (target - delay) / (self.round_trip + delay).max(target);
        let step = missing * INTERVAL as f32 / (2.0 * self.round_trip).max(4.0 * INTERVAL as f32);
        let has_idle_executors = !is_surging && 4.0 * delay < target;
        let size = match is_wanted {
            true if has_idle_executors => size + step.max(size / 8.0),
            true => size + step,
            false => size + step.min(0.0),
        };
        // Room that is not used would let a surge in all at once. During one, calls would be refused until it had grown back.
        let most = (self.in_use().cost + LEAST).max(self.size - if is_surging { 0 } else { self.size / 8 });
        self.size = (size as Micros).min(most).max(if is_surging { LEAST_IN_A_SURGE } else { LEAST });
    }

    fn target(&self) -> f32 {
        TARGET.max(self.round_trip / 8.0)
    }

    pub fn is_full(&self) -> bool {
        self.in_use().cost >= self.size || self.is_late()
    }

    fn is_late(&self) -> bool {
        self.is_behind() || self.log_delay >= LONG_LOG_DELAY
    }

    fn in_use(&self) -> Sum {
        let [new, old] = self.sums;
        Sum { cost: new.cost + old.cost, spaces: new.spaces + old.spaces }
    }

    /// A space may always have an equal part, so that quick events do not wait for slow ones.
    pub fn has_room(&self, class: Class, held: Held, cost: Micros) -> bool {
        let more = match class {
            Class::Usual if self.is_surging => LEAST,
            Class::Usual => MORE_FOR_USUAL,
            Class::Excess => 0,
        };
        let (size, in_use) = (self.size.max(LEAST_IN_A_SURGE) + more, self.in_use());
        // The log's delay includes the lane's own rounds, so one long round would stop all work for the next.
        let is_late = if class == Class::Usual { self.is_behind() } else { self.is_late() };
        !is_late && in_use.cost.min(2 * in_use.spaces * (held.cost + cost)) < size
            || class == Class::Usual && self.freed > 0.0
    }

    pub fn is_above_the_mean(&self, held: Held) -> bool {
        let in_use = self.in_use();
        held.cost * in_use.spaces > in_use.cost
    }

    pub fn set_age(&mut self, age: Millis) {
        if age >= LATE && self.age < LATE {
            self.freed = 0.0;
        }
        self.age = age;
    }

    pub fn is_behind(&self) -> bool {
        self.age >= LATE
    }

    pub fn on_usual_call(&mut self, cost: Micros) {
        // If all events have become dearer, the estimates of most spaces do not show it yet.
        let cost = if self.is_behind() { cost.max(self.last_cost) } else { cost };
        self.freed -= if self.freed > 0.0 { cost as f32 } else { 0.0 };
    }

    pub fn hold(&mut self, held: &mut Held, work: Micros) {
        if let Some(sum) = self.sums.get_mut((self.epoch - held.epoch) as usize) {
            sum.cost -= held.cost;
            sum.spaces -= u64::from(held.cost > 0);
        }
        let most = MOST_OF_A_SPACE + (1e3 * self.round_trip) as Micros;
        *held = Held { cost: work.min(most), epoch: self.epoch };
        let sum = &mut self.sums[0];
        sum.cost += held.cost;
        sum.spaces += u64::from(work > 0);
    }

    pub fn on_wave(&mut self, wave: Finished, each: Micros) {
        self.freed = MOST_FREED.min(self.freed + REPLACED * (wave.events * each) as f32);
        self.last_cost = each;
        self.finished += wave.events;
        self.waits += wave.events * wave.effort.waited.min(LONGEST_WAIT);
        if let Some(whole) = wave.longest_wait {
            let round_trip = whole
                .saturating_sub(wave.effort.waited + Millis::from(wave.effort.micros / 1_000))
                .min(LONGEST_WAIT);
            // On a busy thread, the wave too has waited.
            let may_rise = self.is_quick() && (wave.effort.waited as f32) < self.target();
            let step = (round_trip as f32 - self.round_trip) / 32.0;
            self.round_trip += if may_rise { step } else { step.min(0.0) };
        }
    }

    pub fn on_log_delay(&mut self, delay: Millis) {
        // A long pause is over by the time that it is reported.
        self.log_delay = (delay as f32).min(2.0 * LONG_LOG_DELAY);
    }

    /// How long accepted work waits for threads.
    pub fn delay(&self) -> f32 {
        self.run_delay.max(self.age as f32) + self.log_delay
    }

    pub fn is_quick(&self) -> bool {
        self.delay() < self.target()
    }
}
