//! Things by ids that name their places, so that finding one takes a single step.

use crate::buffers::Trade;

const PLACE_BITS: u32 = 24;

/// Ids rise from one thing to the next, from above 0, and are never used again.
pub struct Table<T> {
    places: Vec<Option<(u64, Box<T>)>>,
    free: Vec<u32>,
    last_id: u64,
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self { places: Vec::new(), free: Vec::new(), last_id: 0 }
    }
}

fn place_of(id: u64) -> usize {
    (id % (1 << PLACE_BITS)) as usize
}

impl<T> Table<T> {
    pub fn len(&self) -> usize {
        self.places.len() - self.free.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn last_id(&self) -> u64 {
        self.last_id
    }

    pub fn add(&mut self, make: impl FnOnce(u64) -> Box<T>) -> u64 {
        let place = self.free.pop().unwrap_or_else(|| {
            assert!(self.places.len() < 1 << PLACE_BITS, "memory runs out before a table does");
            self.places.push(None);
            self.places.len() as u32 - 1
        });
        self.last_id = ((self.last_id >> PLACE_BITS) + 1) << PLACE_BITS | u64::from(place);
        self.places[place as usize] = Some((self.last_id, make(self.last_id)));
        self.last_id
    }

    #[inline]
    pub fn get(&self, id: u64) -> Option<&T> {
        self.places.get(place_of(id))?.as_ref().filter(|(own, _)| *own == id).map(|(_, it)| &**it)
    }

    #[inline]
    pub fn get_mut(&mut self, id: u64) -> Option<&mut T> {
        self.places.get_mut(place_of(id))?.as_mut().filter(|(own, _)| *own == id).map(|(_, it)| &mut **it)
    }

    pub fn remove(&mut self, id: u64) -> Option<Box<T>> {
        let (_, removed) = self.places.get_mut(place_of(id))?.take_if(|(own, _)| *own == id)?;
        if self.len() == 1 {
            self.places.clear();
            self.free.clear();
        } else {
            self.free.push(place_of(id) as u32);
        }
        Some(removed)
    }

    /// By their places, which is not the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &T)> {
        self.places.iter().flatten().map(|(id, it)| (*id, &**it))
    }

    /// The first at this place or a later one, with its place.
    pub fn first_from(&self, place: usize) -> Option<(usize, u64)> {
        self.places.get(place..)?.iter().flatten().map(|(id, _)| (place_of(*id), *id)).next()
    }

    pub fn trade(&mut self, spare: &mut Self, trade: Trade) {
        trade.make(&mut self.places, &mut spare.places);
        trade.make(&mut self.free, &mut spare.free);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_finds_nothing_once_its_place_has_gone_to_another() {
        let mut table = Table::default();
        let [first, second] = ["a", "b"].map(|it| table.add(|_| Box::new(it)));
        assert_eq!(table.remove(first).as_deref(), Some(&"a"));
        let third = table.add(|_| Box::new("c"));
        assert!(first < second && second < third && place_of(first) == place_of(third));
        assert_eq!([first, second, third].map(|id| table.get(id).copied()), [None, Some("b"), Some("c")]);
        assert!(table.remove(first).is_none() && table.len() == 2);
        [second, third].into_iter().for_each(|id| drop(table.remove(id)));
        assert!(table.is_empty() && table.add(|_| Box::new("d")) > third && table.get(third).is_none());
    }
}
