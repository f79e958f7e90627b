//! The shards that a lane leads, found by a space's hash. Each event asks several times.

use tidewell_model::{Millis, SpaceHash};
use tidewell_store::Arrival;

use super::delegation::Session;
use super::led_shard::LedShard;

/// While a shard outruns one of its copies, a lane takes a row or a kilobyte of large writes in each millisecond, and one
/// such write at least this often.
const LONGEST_PAUSE_OF_IMPORTS: Millis = 1_000;

#[derive(Default)]
pub(super) struct LedShards {
    /// In rising order. They lie apart from the shards, so that a search reads one or two lines of memory.
    first_hashes: Vec<SpaceHash>,
    shards: Vec<LedShard>,
    first_in_turn: usize,
    imports_at: Millis,
}

impl LedShards {
    fn place_of(&self, hash: SpaceHash) -> Option<usize> {
        let place = self.first_hashes.partition_point(|&first| first <= hash).checked_sub(1)?;
        self.shards[place].route.range.contains(hash).then_some(place)
    }

    pub fn serving(&mut self, hash: SpaceHash) -> Option<&mut LedShard> {
        self.place_of(hash).map(|place| &mut self.shards[place])
    }

    /// Whether the call must wait for its shard's copies. Events do not wait for one that the quorum can do without.
    pub fn holds_back(&self, call: &Arrival, pending_bytes: usize, now: Millis) -> bool {
        self.place_of(call.space.space_hash()).map(|place| &self.shards[place]).is_some_and(|shard| {
            shard.is_congested(pending_bytes)
                || shard.outruns_a_copy && now < self.imports_at && call.weight_as_import().is_some()
        })
    }

    /// The shard that is to take the call.
    pub fn taking(&mut self, call: &Arrival, now: Millis) -> Option<&mut LedShard> {
        let place = self.place_of(call.space.space_hash())?;
        let shard = &mut self.shards[place];
        if let Some(weight) = shard.outruns_a_copy.then(|| call.weight_as_import()).flatten() {
            self.imports_at = now + LONGEST_PAUSE_OF_IMPORTS.min(weight as Millis);
        }
        Some(shard)
    }

    /// All of them, for work in which the first may use up what they share.
    pub fn in_turn(&mut self) -> impl Iterator<Item = &mut LedShard> {
        let first = self.first_in_turn.min(self.shards.len());
        let (last, first) = self.shards.split_at_mut(first);
        first.iter_mut().chain(last)
    }

    pub fn pass_turn(&mut self) {
        self.first_in_turn = (self.first_in_turn + 1) % self.shards.len().max(1);
    }

    pub fn add(&mut self, shard: LedShard) {
        let first = shard.route.range.first;
        let place = self.first_hashes.binary_search(&first);
        let place = place.expect_err("a shard's session begins before its last has ended");
        self.first_hashes.insert(place, first);
        self.shards.insert(place, shard);
    }

    pub fn remove(&mut self, session: Session) -> Option<LedShard> {
        let place = self.shards.iter().position(|shard| shard.session == session)?;
        self.first_hashes.remove(place);
        Some(self.shards.remove(place))
    }
}

/// By their first hashes, which do not change.
impl std::ops::Deref for LedShards {
    type Target = [LedShard];

    fn deref(&self) -> &[LedShard] {
        &self.shards
    }
}

impl std::ops::DerefMut for LedShards {
    fn deref_mut(&mut self) -> &mut [LedShard] {
        &mut self.shards
    }
}
