//! What a lane remembers of a shard's spaces, kept for the halves of a split.
//!
//! It is right only for as long as nobody else has written those spaces, and all of the lane's own writes have committed.
//! A half gets the same leadership only in that case. See `journal/splits.md`.

use tidewell_model::Leadership;
use tidewell_model::version::SIXTH;

use super::Spaces;
use super::residents::Residents;
use crate::Action;
use crate::known_keys::KnownKeys;
use crate::shard::Shard;
use crate::shard::channels::Channels;
use crate::shard::outbound::Attempts;

#[derive(Debug)]
pub struct Heirloom {
    leadership: Leadership,
    residents: Residents,
    known_keys: KnownKeys,
    attempts: Attempts,
    channels: Channels,
}

impl Heirloom {
    /// Frees the memory of so many spaces. True if none is left.
    pub fn forget(&mut self, spaces: usize) -> bool {
        self.residents.forget(spaces) & self.known_keys.forget(spaces)
    }
}

impl Spaces {
    pub fn into_heirloom(self, leadership: Leadership, attempts: Attempts, channels: Channels) -> Heirloom {
        Heirloom { leadership, residents: self.residents, known_keys: self.known_keys, attempts, channels }
    }
}

impl Shard {
    /// Its watches are to outlast the session. If a half does not inherit them, their nodes notice at the next renewal.
    pub fn expect_split(&mut self) {
        self.channels.may_go_on = self.version >= SIXTH;
    }

    /// Must come before its first edit. Takes nothing from another leadership. Gives what is to be [held](crate::Output::held).
    pub fn inherit(&mut self, heirloom: &mut Heirloom) -> Vec<Action> {
        if heirloom.leadership != self.leadership {
            return Vec::new();
        }
        self.spaces.residents.take_from(&mut heirloom.residents, self.range);
        self.spaces.known_keys.take_from(&mut heirloom.known_keys, self.range);
        let attempts = heirloom.attempts.extract_if(.., |space, _| self.range.contains(space.space_hash()));
        self.outbound.interrupted.extend(attempts);
        self.set_cache_bytes(self.config.cache_bytes);
        self.channels.take_from(&mut heirloom.channels, self.range)
    }
}
