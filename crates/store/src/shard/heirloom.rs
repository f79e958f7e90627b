//! What a lane remembers of a shard's spaces, kept for the halves of a split.
//!
//! It is right only for as long as nobody else has written those spaces, and all of the lane's own writes have committed.
//! A half gets the same leadership only in that case. See `journal/splits.md`.

use tidewell_model::Leadership;

use super::Shard;
use super::outbound::Attempts;
use super::residents::Residents;
use crate::known_keys::KnownKeys;

#[derive(Debug)]
pub struct Heirloom {
    pub(super) leadership: Leadership,
    pub(super) residents: Residents,
    pub(super) known_keys: KnownKeys,
    pub(super) attempts: Attempts,
}

impl Heirloom {
    /// Frees the memory of so many spaces. True if none is left.
    pub fn forget(&mut self, spaces: usize) -> bool {
        self.residents.forget(spaces) & self.known_keys.forget(spaces)
    }
}

impl Shard {
    /// Must come before its first edit. Takes nothing from another leadership.
    pub fn inherit(&mut self, heirloom: &mut Heirloom) {
        if heirloom.leadership == self.leadership {
            self.residents.take_from(&mut heirloom.residents, self.range);
            self.known_keys.take_from(&mut heirloom.known_keys, self.range);
            let attempts =
                heirloom.attempts.extract_if(.., |space, _| self.range.contains(space.space_hash()));
            self.outbound.interrupted.extend(attempts);
            self.set_cache_bytes(self.config.cache_bytes);
        }
    }
}
