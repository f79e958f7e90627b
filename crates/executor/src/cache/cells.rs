//! Where a cache's cells lie, and how they are found by id.
//!
//! A space may have hundreds of thousands, and shares its thread with others. So they are never all moved,
//! hashed or dropped in one step: they lie in chunks, and the index keeps each one's hash.
//!
//! Its share of the cache may later fall to almost nothing, while a few cells anywhere among its places stay
//! in use. So a place is only a pointer, and a removed cell's memory is free for any other space.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidewell_model::DocId;
use tidewell_model::prefetch::{prefetch, prefetch_at};
use tidewell_model::trail::Needed;

use crate::cache::{Cell, CellIx};

const CHUNK: usize = 1024;
/// The index has a byte for each, which a search reads first.
const BUCKETS_IN_A_TRAIL: usize = 256;
const FREE_PLACE_BYTES: usize = size_of::<Option<Box<Cell>>>() + size_of::<CellIx>();

pub type Chunk = Vec<Option<Box<Cell>>>;

#[derive(Default)]
pub struct Cells {
    /// Apart from the others, so that a small space reaches its cells in one step.
    first: Chunk,
    later: Vec<Chunk>,
    free: Vec<CellIx>,
    by_id: HashTable<Entry>,
    hasher: RandomState,
}

#[derive(Debug)]
struct Entry {
    hash: u32,
    ix: CellIx,
    /// The cell's, so that it can be fetched together with its place. It is never read.
    address: usize,
}

impl Entry {
    fn prefetch(&self) {
        prefetch_at(self.address, size_of::<Cell>());
    }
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

    pub fn spare_bytes(&self) -> usize {
        self.free.len() * FREE_PLACE_BYTES
    }

    pub fn get(&self, ix: CellIx) -> Option<&Cell> {
        self.place_of(ix)?.as_deref()
    }

    fn place_of(&self, ix: CellIx) -> Option<&Option<Box<Cell>>> {
        let at = ix.0 as usize;
        let chunk = if at < CHUNK { &self.first } else { self.later.get(at / CHUNK - 1)? };
        chunk.get(at % CHUNK)
    }

    pub fn get_mut(&mut self, ix: CellIx) -> Option<&mut Cell> {
        self.place(ix)?.as_deref_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = (CellIx, &Cell)> {
        (0..self.places() as u32).map(CellIx).filter_map(|ix| Some((ix, self.get(ix)?)))
    }

    pub fn find(&self, id: &str) -> Option<CellIx> {
        let hash = self.hash(id);
        let is_it = |entry: &Entry| {
            entry.hash == hash && {
                entry.prefetch();
                self.get(entry.ix).is_some_and(|cell| cell.id.as_str() == id)
            }
        };
        self.by_id.find(widened(hash), is_it).map(|entry| entry.ix)
    }

    /// Starts to fetch the cell that the id probably has, without waiting for it.
    pub fn prefetch(&self, id: &str) {
        let hash = self.hash(id);
        if let Some(entry) = self.by_id.find(widened(hash), |entry| entry.hash == hash) {
            entry.prefetch();
            self.place_of(entry.ix).into_iter().for_each(prefetch);
        }
    }

    /// Of all that finding the cell reads.
    pub fn leave_trail(&self, ix: CellIx) {
        let Some(place @ Some(cell)) = self.place_of(ix) else { return };
        let entry = self.by_id.find(widened(cell.hash), |entry| entry.ix == ix);
        entry.inspect(|&entry| Needed::ByProgram.note_entry(&self.by_id, entry, size_of_val(entry)));
        Needed::ByProgram.note(place);
        Needed::ByProgram.note(&**cell);
    }

    /// Of where any search of a small space begins, and of the place that the next new cell takes.
    pub fn leave_trail_of_space(&self) {
        if self.by_id.num_buckets() <= BUCKETS_IN_A_TRAIL {
            Needed::BySpace.note_parts(&self.by_id, self.by_id.num_buckets());
        }
        if let Some(ix) = self.free.last() {
            Needed::BySpace.note(ix);
            self.place_of(*ix).into_iter().for_each(|place| Needed::BySpace.note(place));
        }
    }

    /// For an id that has no cell.
    pub fn add(&mut self, id: &DocId) -> CellIx {
        let ix = self.free.pop().unwrap_or_else(|| self.new_place());
        let hash = self.hash(id);
        let cell = Box::new(Cell::new(id.clone(), hash));
        let address = std::ptr::from_ref(&*cell).addr();
        *self.place(ix).expect("a free place exists") = Some(cell);
        self.by_id.insert_unique(widened(hash), Entry { hash, ix, address }, |entry| widened(entry.hash));
        ix
    }

    pub fn remove(&mut self, ix: CellIx) {
        let cell = self.place(ix).and_then(Option::take).expect("a cell is removed once");
        let entry = self.by_id.find_entry(widened(cell.hash), |entry| entry.ix == ix);
        entry.expect("every cell is in the index").remove();
        self.free.push(ix);
    }

    /// If most places are free, gives up those at the end, and has the lowest of the rest used first.
    pub fn shrink(&mut self) {
        if self.free.len() <= self.by_id.len() {
            return;
        }
        while self.later.pop_if(|chunk| chunk.iter().all(Option::is_none)).is_some() {}
        if self.later.is_empty() {
            while self.first.pop_if(|place| place.is_none()).is_some() {}
            self.first.shrink_to_fit();
        }
        let places = (0..self.places() as u32).rev().map(CellIx);
        self.free = places.filter(|ix| self.get(*ix).is_none()).collect();
        self.by_id.shrink_to_fit(|entry| widened(entry.hash));
    }

    /// Drops the first chunk, and gives the others. Each is quicker to drop than it was to fill.
    pub fn into_litter(self) -> Vec<Chunk> {
        self.later
    }

    fn hash(&self, id: &str) -> u32 {
        self.hasher.hash_one(id) as u32
    }

    fn place(&mut self, ix: CellIx) -> Option<&mut Option<Box<Cell>>> {
        let at = ix.0 as usize;
        let chunk = if at < CHUNK { &mut self.first } else { self.later.get_mut(at / CHUNK - 1)? };
        chunk.get_mut(at % CHUNK)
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

    fn id(number: usize) -> DocId {
        DocId::new(&format!("docs/{number}")).unwrap()
    }

    #[test]
    fn shrinking_keeps_the_cells_in_use_and_gives_up_the_places_after_them() {
        for last_kept in [0, 5, CHUNK - 1, CHUNK, 2 * CHUNK + 5, 3 * CHUNK] {
            let mut cells = Cells::default();
            let places: Vec<_> = (0..=3 * CHUNK).map(|number| cells.add(&id(number))).collect();
            places.iter().filter(|ix| **ix != places[last_kept]).for_each(|ix| cells.remove(*ix));
            cells.shrink();
            assert!(cells.places() <= last_kept + CHUNK);
            assert_eq!(cells.find(&id(last_kept)), Some(places[last_kept]));
            assert_eq!(places.iter().filter(|ix| cells.get_mut(**ix).is_some()).count(), 1);
            let again: Vec<_> = (0..3 * CHUNK).map(|number| cells.add(&id(10 * CHUNK + number))).collect();
            assert!(again.is_sorted());
            assert_eq!((cells.places(), cells.iter().count()), (places.len(), places.len()));
            assert!(cells.iter().all(|(ix, cell)| cells.find(&cell.id) == Some(ix)));
        }
    }

    #[test]
    fn cells_are_found_across_chunks_and_their_places_are_used_again() {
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
