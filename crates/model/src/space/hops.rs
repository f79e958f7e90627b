//! An event's `hops`: how many events have led to it, and whether a delayed send began their line.

use crate::limits::HOP_RESET_DELAY_MS;
use crate::outbox::Effect;

/// Those of the event that a long delay ends in. A client's event has 0, and each event adds one.
pub const AFTER_A_DELAY: u8 = 128;

/// Since the client's event or the last long delay.
pub fn count(hops: u8) -> u8 {
    hops % AFTER_A_DELAY
}

pub fn follow_a_delay(hops: u8) -> bool {
    hops >= AFTER_A_DELAY
}

/// Whether the effect starts a new count.
pub fn start_anew(effect: &Effect) -> bool {
    matches!(effect, Effect::Send { delay_ms, .. } if *delay_ms >= HOP_RESET_DELAY_MS)
}
