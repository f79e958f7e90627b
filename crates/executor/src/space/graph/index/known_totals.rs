//! What a build knows of its index's totals without loading them. Nothing else writes them meanwhile.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use tidewell_model::{DocId, HashMap, Json, mark};

use super::rows::{Delta, Totals};
use crate::size::Size;

/// With its place in the table.
const TOTALS_BYTES: usize = 2 * size_of::<(DocId, Totals)>();

#[derive(Default)]
pub struct KnownTotals {
    /// A blocked Bloom filter of all that exist. It has no words unless the index began empty.
    filter: Vec<u64>,
    /// Those that were first found to be shared by several rounds.
    shared: HashMap<DocId, Totals>,
    shared_bytes: usize,
    /// For each of the two.
    room: usize,
}

impl KnownTotals {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.filter[..]) + self.shared_bytes
    }

    /// With less than before, it forgets all.
    pub fn set_room(&mut self, room: usize) {
        if room < self.room {
            *self = Self::default();
        }
        self.room = room;
    }

    /// A small index is done before a filter could fill.
    pub fn begin_empty(&mut self, is_small: bool) {
        self.filter = vec![0; if is_small { self.room.min(1 << 12) } else { self.room } / size_of::<u64>()];
    }

    /// What the row becomes. `None` if it must be loaded.
    pub fn change(&mut self, id: &DocId, delta: &Delta) -> Option<Option<Json>> {
        let hash = FixedState::default().hash_one(id);
        let bits = (0..4).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
        if let Some(at) = ((hash >> 32) as usize).checked_rem(self.filter.len())
            && self.filter[at] & bits != bits
        {
            mark!("a build knows that a total is new");
            self.filter[at] |= bits;
            return Some(Totals::default().change(delta));
        }
        Some(self.shared.get_mut(id)?.change(delta))
    }

    /// The same for one that was loaded. `None` if it is damaged.
    pub fn change_loaded(&mut self, id: &DocId, old: Option<&Json>, delta: &Delta) -> Option<Option<Json>> {
        let mut totals = Totals::parse(old)?;
        let row = totals.change(delta);
        if old.is_some() && self.shared_bytes < self.room {
            self.shared_bytes += id.size() + TOTALS_BYTES;
            self.shared.insert(id.clone(), totals);
        }
        Some(row)
    }
}
