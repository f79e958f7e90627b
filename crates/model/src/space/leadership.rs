//! What tells two histories of a shard apart.
//!
//! Stores that come back from snapshots count their terms, seqs, epochs and outbox numbers a second time, and
//! nothing on their disks can know. So whatever must never be given out twice also holds a random value.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const BYTES: usize = 5;

/// Drawn at random each time a node begins to lead a shard. It has only to differ from the few that a
/// rollback has lost. Its order means nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Leadership([u8; BYTES]);

impl Leadership {
    /// Stands for all that format 1 stored, and for what nothing has written yet.
    pub const NONE: Self = Self([0; BYTES]);

    /// That of an outbox's fillers.
    pub const FILLER: Self = Self([u8::MAX; BYTES]);

    /// `entropy` must hold something that no disk does, such as a [`crate::BootId`].
    pub fn draw(entropy: &[u64]) -> Self {
        let bytes: Vec<u8> = entropy.iter().flat_map(|word| word.to_le_bytes()).collect();
        Self::from_low_bits(xxh3_64(&bytes)).max(Self::from_low_bits(1))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn bits(self) -> u64 {
        self.0.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
    }

    fn from_low_bits(bits: u64) -> Self {
        Self(*bits.to_be_bytes().last_chunk().expect("it is shorter than a word"))
    }
}

impl fmt::Display for Leadership {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:0width$x}", self.bits(), width = 2 * BYTES)
    }
}

impl fmt::Debug for Leadership {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Leadership {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        u64::from_str_radix(text, 16).map(Self::from_low_bits)
    }
}

/// Names one grant of a space's lease. A lease ends with the leadership that granted it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// Counts the space's grants. Only those of one leadership can be compared by it.
    pub number: u64,
    pub leadership: Leadership,
}
