//! What a build knows of its index's totals without loading them. Nothing else writes them meanwhile.

use tidewell_model::prefetch::prefetch;
use tidewell_model::{DocId, HashMap, Json, mark};

use super::rows::{Delta, Totals};

/// With its place in the table.
const TOTALS_BYTES: usize = 2 * size_of::<(u128, Totals)>();

/// A change to one. Its id was made on another core and is slow to read, so a hash that no two ids share stands for it.
pub struct Total {
    pub hash: u128,
    pub id: DocId,
    pub delta: Delta,
}

impl Total {
    pub fn new(id: DocId, delta: Delta) -> Self {
        Self { hash: u128::from_le_bytes(blake3::hash(id.as_bytes()).as_bytes().as_chunks().0[0]), id, delta }
    }
}

#[derive(Default)]
pub struct KnownTotals {
    /// A blocked Bloom filter of all that exist. It has no words unless the index began empty.
    filter: Vec<u64>,
    /// Those that were first found to be shared by several rounds.
    shared: HashMap<u128, Totals>,
    /// For the filter. The others get twice as much.
    budget: usize,
}

impl KnownTotals {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.filter[..]) + self.shared.len() * TOTALS_BYTES
    }

    /// With less than before, it forgets all.
    pub fn set_budget(&mut self, budget: usize) {
        if budget < self.budget {
            *self = Self::default();
        }
        self.budget = budget;
    }

    /// A small index is done before a filter could fill.
    pub fn begin_empty(&mut self, is_small: bool) {
        self.filter =
            vec![0; if is_small { self.budget.min(1 << 12) } else { self.budget } / size_of::<u64>()];
    }

    /// Rising hashes have rising places.
    pub fn place_of(&self, hash: u128) -> usize {
        (((hash >> 64) * self.filter.len() as u128) >> 64) as usize
    }

    pub fn prefetch(&self, total: &Total) {
        self.filter.get(self.place_of(total.hash)).into_iter().for_each(prefetch);
    }

    /// What the row becomes. `None` if it must be loaded.
    pub fn change(&mut self, &Total { hash, ref delta, .. }: &Total) -> Option<Option<Json>> {
        let at = self.place_of(hash);
        let bits = (0..4).fold(0, |bits, at| bits | 1 << (hash >> (6 * at) & 63));
        if self.filter.get(at).is_some_and(|word| word & bits != bits) {
            mark!("a build knows that a total is new");
            self.filter[at] |= bits;
            return Some(Totals::default().change(delta));
        }
        Some(self.shared.get_mut(&hash)?.change(delta))
    }

    /// The same for one that was loaded. `None` if it is damaged.
    pub fn change_loaded(&mut self, total: &Total, old: Option<&Json>) -> Option<Option<Json>> {
        let mut totals = Totals::parse(old)?;
        let row = totals.change(&total.delta);
        if old.is_some() && self.shared.len() * TOTALS_BYTES < 2 * self.budget {
            self.shared.insert(total.hash, totals);
        }
        Some(row)
    }
}
