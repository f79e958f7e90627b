//! Derived values cannot be evicted until a wave has stored them. So large ones are made no faster than waves go.

use tidewell_model::wave::DerivedValue;

use super::Deriver;
use crate::cache::JobId;
use crate::size::{KIB, MIB, Size};

/// Twice what one read may wait for.
const MOST_UNSENT_BYTES: usize = 64 * MIB;
/// These never wait, so that one program's large values hold up few of the others'.
const SMALL_VALUE_BYTES: usize = KIB;

impl Deriver<'_> {
    /// Drops the job's result if no wave can take it yet, and is then true.
    pub fn puts_value_off(&mut self, id: JobId, value: &DerivedValue) -> bool {
        self.scheduler[id].note_large_value(value.size() > SMALL_VALUE_BYTES);
        self.awaits_wave_for_value(id)
    }

    pub fn awaits_wave_for_value(&mut self, id: JobId) -> bool {
        let must_wait = self.graph.unsent_bytes >= MOST_UNSENT_BYTES && self.scheduler[id].has_large_value();
        if must_wait {
            self.scheduler.start_afresh(self.view, id, true);
            self.await_wave(id);
        }
        must_wait
    }
}
