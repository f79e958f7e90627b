//! What a lane remembers of a shard's spaces, kept for the halves of a split.
//!
//! It is right only for as long as nobody else has written those spaces, and all of the lane's own writes have committed.
//! A half gets the same leadership only in that case. See `journal/splits.md`.

use tidewell_model::Leadership;

use super::Spaces;
use super::residents::Residents;
use crate::known_keys::KnownKeys;
use crate::shard::Shard;
use crate::shard::outbound::Attempts;

#[derive(Debug)]
pub struct Heirloom {
    leadership: Leadership,
    residents: Residents,
    known_keys: KnownKeys,
    attempts: Attempts,
}

impl Heirloom {
    /// Frees the memory of so many spaces. True if none is left.
    pub fn forget(&mut self, spaces: usize) -> bool {
        self.residents.forget(spaces) & self.known_keys.forget(spaces)
    }
}

impl Spaces {
    pub fn into_heirloom(self, leadership: Leadership, attempts: Attempts) -> Heirloom {
        Heirloom { leadership, residents: self.residents, known_keys: self.known_keys, attempts }
    }
}

impl Shard {
    /// Must come before its first edit. Takes nothing from another leadership.
    pub fn inherit(&mut self, heirloom: &mut Heirloom) {
        if heirloom.leadership == self.leadership {
            self.spaces.residents.take_from(&mut heirloom.residents, self.range);
            self.spaces.known_keys.take_from(&mut heirloom.known_keys, self.range);
            let attempts =
                heirloom.attempts.extract_if(.., |space, _| self.range.contains(space.space_hash()));
            self.outbound.interrupted.extend(attempts);
            self.set_cache_bytes(self.config.cache_bytes);
        }
    }
}
