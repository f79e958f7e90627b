//! Lets a flood gather. Woken for each of its requests, a thread that serves connections would take a core from the
//! admitted work each time, which costs more than the refusal.

use std::cell::Cell;
use std::time::Duration;

use tidewell_model::ApiError;

const REST: Duration = Duration::from_millis(4);

thread_local!(static HAS_REFUSED: Cell<bool> = const { Cell::new(false) });

pub fn note_error(error: &ApiError) {
    if error.code.http_status() == 429 {
        note_refusal();
    }
}

pub fn note_refusal() {
    HAS_REFUSED.set(true);
}

/// For such a thread to call when it runs out of work.
pub fn rest_after_refusals() {
    if HAS_REFUSED.take() {
        std::thread::sleep(REST);
    }
}
