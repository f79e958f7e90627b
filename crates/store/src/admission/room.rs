//! How much an overloaded lane may have under way: a window that is steered by delay, as in TCP Vegas.

use tidewell_model::Millis;

use super::Burden;
use super::settings::SETTINGS;

/// Fewer waves may all have been lucky.
const FAIR_SAMPLE: u32 = 16;

#[derive(Debug, Default)]
pub struct Room {
    pub size: f32,
    /// The part of the delay that no limit shortens, such as that of a slow disk or a distant executor.
    pub base_delay: Millis,
    /// When much more than the least was last under way.
    crowded_at: Millis,
    /// In this interval: how many calls were let in, and whether any was not.
    pub admitted: u64,
    pub was_short: bool,
}

impl Room {
    pub fn note_use(&mut self, now: Millis, Burden { under_way, pending_events }: Burden) {
        if under_way as f32 > 1.5 * SETTINGS.least_room || pending_events >= SETTINGS.crowd {
            self.crowded_at = now;
        }
        // Calls may have waited for another reason, and room that is not used must not grow.
        self.was_short &= 2.0 * under_way as f32 >= self.size;
    }

    /// The whole wait of events that had next to nothing under way beside them is the base.
    pub fn learn_base(&mut self, now: Millis, event_delay: Millis, waves: u32) {
        if self.was_short && now > self.crowded_at + event_delay {
            // A short one leaves enough of the target.
            self.base_delay = if 4 * event_delay < 3 * SETTINGS.target { 0 } else { event_delay };
        } else if event_delay < self.base_delay && waves >= FAIR_SAMPLE {
            self.base_delay = self.base_delay.midpoint(event_delay);
        }
    }

    /// Ends an interval, whose `delay` was this much above the base.
    pub fn resize(&mut self, delay: Millis, under_way: f32, is_in_force: bool) {
        // By Little's law, this much more would bring the delay to its target. That shows only some intervals later.
        let pace = (1 + self.admitted) as f32 / SETTINGS.interval as f32;
        let missing = pace * (SETTINGS.target as f32 - delay.min(3 * SETTINGS.target) as f32);
        let size = match (is_in_force, missing < 0.0) {
            (false, true) => 0.0,
            (false, false) => under_way,
            (true, true) => self.size + missing / 4.0,
            // Slow start: nothing queues.
            (true, false) if self.was_short && 4 * delay < SETTINGS.target => {
                self.size.max(under_way) + (missing / 4.0).max(self.size / 8.0)
            }
            (true, false) if self.was_short => self.size.max(under_way) + missing / 4.0,
            (true, false) => self.size,
        };
        (self.size, self.admitted, self.was_short) = (size.max(SETTINGS.least_room), 0, false);
    }
}
