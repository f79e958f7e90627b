//! How much a recovering copy asks for at once. With one chunk for each round trip, a far source or a slow disk would
//! set the pace, and a busy group could outrun the copy. So the window grows towards the bandwidth-delay product.

use serde::{Deserialize, Serialize};
use tidewell_model::Millis;

use crate::Config;

/// Other groups' messages wait behind a reply of up to two to this power of chunks.
const MAX_DOUBLINGS: u8 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Window {
    doublings: u8,
}

impl Window {
    pub fn bytes(self, config: &Config) -> usize {
        config.chunk_bytes << self.doublings.min(MAX_DOUBLINGS)
    }

    /// It grows until one copy by itself gets at least half of the source's budget.
    pub fn adapt(&mut self, config: &Config, round_trip: Millis) {
        let affordable = config.snapshot_bytes_per_s as u64 * round_trip / 1000;
        let bytes = self.bytes(config) as u64;
        if affordable >= 2 * bytes {
            self.doublings = (self.doublings + 1).min(MAX_DOUBLINGS);
        } else if affordable < bytes {
            self.doublings = self.doublings.saturating_sub(1);
        }
    }
}
