//! The line of batches whose first document was too large for their part of a thread's budget for replies.
//!
//! Only a batch that its store has just answered gets here, so a shard that is down holds no place for long.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tidewell_model::Millis;

use crate::ids::SpaceId;
use crate::loader::Batch;

const PLACES: usize = 16;
/// A store may fail between the two calls.
const PLACE_LASTS: Millis = 1_000;

#[derive(Default)]
pub struct LargeLoads {
    pub line: VecDeque<(SpaceId, Batch)>,
    /// Each is held until its batch has been answered, or until that time.
    places: Vec<(Weak<()>, Millis)>,
}

impl LargeLoads {
    pub fn next(&mut self, now: Millis) -> Option<(SpaceId, Batch)> {
        self.places.retain(|(holder, until)| holder.strong_count() > 0 && now < *until);
        let (space, mut batch) = (self.places.len() < PLACES).then(|| self.line.pop_front())??;
        self.places.push((Arc::downgrade(batch.large_place.insert(Arc::default())), now + PLACE_LASTS));
        Some((space, batch))
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.line.front().map(|_| self.places.first().map_or(0, |(_, until)| *until))
    }
}
