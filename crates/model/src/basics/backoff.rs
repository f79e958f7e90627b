//! Waits that double.

use crate::Millis;

/// The wait before the next try, after `failures` in a row.
pub fn backoff(first: Millis, max: Millis, failures: u32) -> Millis {
    max.min(first << failures.min(16))
}
