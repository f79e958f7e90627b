//! Derived values cannot be evicted until a wave has stored them. So large ones are made no faster than waves go.

use tidewell_model::wave::DerivedValue;

use crate::cache::JobId;
use crate::size::{KIB, MIB, Size};
use crate::space::Space;

/// Twice what one read may wait for.
const MOST_UNSENT_BYTES: usize = 64 * MIB;
/// These never wait, so that one program's large values hold up few of the others'.
const SMALL_VALUE_BYTES: usize = KIB;

impl Space {
    /// Drops the job's result if there is no room for it yet, and is then true.
    pub(in crate::space) fn puts_value_off(&mut self, id: JobId, value: &DerivedValue) -> bool {
        self.scheduler[id].has_large_value = value.size() > SMALL_VALUE_BYTES;
        self.awaits_room_for_value(id)
    }

    pub(in crate::space) fn awaits_room_for_value(&mut self, id: JobId) -> bool {
        let must_wait = self.graph.unsent_bytes >= MOST_UNSENT_BYTES && self.scheduler[id].has_large_value;
        if must_wait {
            self.start_afresh(id, true);
            self.await_wave(id);
        }
        must_wait
    }
}
