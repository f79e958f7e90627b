//! Where a cache's cells lie, and how they are found by id.
//!
//! A space may have hundreds of thousands, and shares its thread with others. So they are never all moved,
//! hashed or dropped in one step: they lie in chunks, and the index keeps each one's hash.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidewell_model::DocId;

use super::{Cell, CellIx};

const CHUNK: usize = 1024;

pub type Chunk = Vec<Option<Cell>>;

#[derive(Default)]
pub struct Cells {
    /// Apart from the others, so that a small space reaches its cells in one step.
    first: Chunk,
    later: Vec<Chunk>,
    free: Vec<CellIx>,
    by_id: HashTable<(u32, CellIx)>,
    hasher: RandomState,
}

/// The table uses both ends of a hash.
fn widened(hash: u32) -> u64 {
    u64::from(hash).wrapping_mul(0x9E37_79B9_7F4A_7C15)
}

impl Cells {
    /// How many there are, used or free.
    pub fn places(&self) -> usize {
        self.later.len() * CHUNK + self.later.last().unwrap_or(&self.first).len()
    }

    pub fn get(&self, ix: CellIx) -> Option<&Cell> {
        let at = ix.0 as usize;
        if at < CHUNK { &self.first[at] } else { &self.later[at / CHUNK - 1][at % CHUNK] }.as_ref()
    }

    pub fn get_mut(&mut self, ix: CellIx) -> Option<&mut Cell> {
        self.place(ix).as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (CellIx, &Cell)> {
        (0..self.places() as u32).map(CellIx).filter_map(|ix| Some((ix, self.get(ix)?)))
    }

    pub fn find(&self, id: &str) -> Option<CellIx> {
        let hash = self.hash(id);
        let is_it = |&(other, ix): &(u32, CellIx)| {
            other == hash && self.get(ix).is_some_and(|cell| cell.id.as_str() == id)
        };
        self.by_id.find(widened(hash), is_it).map(|&(_, ix)| ix)
    }

    /// For an id that has no cell.
    pub fn add(&mut self, id: &DocId) -> CellIx {
        let ix = self.free.pop().unwrap_or_else(|| self.new_place());
        *self.place(ix) = Some(Cell::new(id.clone()));
        let hash = self.hash(id);
        self.by_id.insert_unique(widened(hash), (hash, ix), |&(hash, _)| widened(hash));
        ix
    }

    pub fn remove(&mut self, ix: CellIx) {
        let cell = self.place(ix).take().expect("a cell is removed once");
        let entry = self.by_id.find_entry(widened(self.hash(&cell.id)), |&(_, other)| other == ix);
        entry.expect("every cell is in the index").remove();
        self.free.push(ix);
    }

    /// Drops the first chunk, and gives the others. Each is quicker to drop than it was to fill.
    pub fn into_litter(self) -> Vec<Chunk> {
        self.later
    }

    fn hash(&self, id: &str) -> u32 {
        self.hasher.hash_one(id) as u32
    }

    fn place(&mut self, ix: CellIx) -> &mut Option<Cell> {
        let at = ix.0 as usize;
        if at < CHUNK { &mut self.first[at] } else { &mut self.later[at / CHUNK - 1][at % CHUNK] }
    }

    fn new_place(&mut self) -> CellIx {
        let at = self.places();
        if at > 0 && at.is_multiple_of(CHUNK) {
            self.later.push(Vec::with_capacity(CHUNK));
        }
        self.later.last_mut().unwrap_or(&mut self.first).push(None);
        CellIx(at as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cells_are_found_across_chunks_and_their_places_are_used_again() {
        let id = |number: usize| DocId::new(&format!("docs/{number}")).unwrap();
        let (mut cells, count) = (Cells::default(), 3 * CHUNK + 1);
        let places: Vec<_> = (0..count).map(|number| cells.add(&id(number))).collect();
        places.iter().step_by(2).for_each(|ix| cells.remove(*ix));
        for (number, ix) in places.into_iter().enumerate() {
            assert_eq!(cells.find(&id(number)), (number % 2 == 1).then_some(ix));
        }
        (count..count + count / 2).for_each(|number| _ = cells.add(&id(number)));
        assert_eq!((cells.places(), cells.iter().count()), (count, count - 1));
        assert!(cells.iter().all(|(ix, cell)| cells.find(&cell.id) == Some(ix)));
    }
}
