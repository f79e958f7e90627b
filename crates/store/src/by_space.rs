//! A table with an entry for each space, which finds one again without hashing its name.
//!
//! An event asks the same tables for the same space several times. So a table first tries the entry that it gave last,
//! and a space's resident keeps a [`Hint`] to turn it there. Neither is trusted: the entry's own name decides.

use std::hash::Hash;

use slab::Slab;
use tidewell_model::trail::Needed;
use tidewell_model::{HashMap, Name};

/// Where a space's entry was in one table.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hint(usize);

/// A key may have more than the name.
#[derive(Debug)]
pub struct BySpace<T, K = Name> {
    entries: Slab<(K, T)>,
    places: HashMap<K, usize>,
    last: usize,
}

impl<T, K> Default for BySpace<T, K> {
    fn default() -> Self {
        Self { entries: Slab::new(), places: HashMap::default(), last: 0 }
    }
}

impl<T, K: Clone + Eq + Hash> BySpace<T, K> {
    fn is_at(&self, place: usize, space: &K) -> bool {
        self.entries.get(place).is_some_and(|(own, _)| own == space)
    }

    fn place_of(&self, space: &K) -> Option<usize> {
        if self.is_at(self.last, space) { Some(self.last) } else { self.places.get(space).copied() }
    }

    /// Makes the space's entry the first to be tried, if it has one.
    pub fn turn_to(&mut self, space: &K, hint: &mut Hint) {
        if !self.is_at(hint.0, space) {
            hint.0 = self.place_of(space).unwrap_or(usize::MAX);
        }
        self.last = hint.0;
    }

    /// The same without a hint. The space's trail gets what that has read.
    pub fn look_up(&mut self, space: &K) {
        self.last = Needed::BySpace.get(&self.places, space).copied().unwrap_or(self.last);
    }

    /// The entry that it has just turned to, if there was one.
    pub fn turned_to(&self) -> Option<&T> {
        self.entries.get(self.last).map(|(_, value)| value)
    }

    /// Of that entry.
    pub fn leave_trail(&self) {
        self.entries.get(self.last).into_iter().for_each(|entry| Needed::BySpace.note(entry));
    }

    pub fn get(&self, space: &K) -> Option<&T> {
        Some(&self.entries[self.place_of(space)?].1)
    }

    pub fn get_mut(&mut self, space: &K) -> Option<&mut T> {
        self.last = self.place_of(space)?;
        Some(&mut self.entries[self.last].1)
    }

    pub fn get_or_add(&mut self, space: &K, new: impl FnOnce() -> T) -> &mut T {
        self.last = self.place_of(space).unwrap_or_else(|| self.add(space, new()));
        &mut self.entries[self.last].1
    }

    fn add(&mut self, space: &K, value: T) -> usize {
        let place = self.entries.insert((space.clone(), value));
        self.places.insert(space.clone(), place);
        place
    }

    pub fn remove(&mut self, space: &K) -> Option<T> {
        let (_, value) = self.entries.remove(self.places.remove(space)?);
        self.shrink();
        Some(value)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        self.entries.retain(|_, (space, value)| keep(value) || self.places.remove(space).is_none());
        self.shrink();
    }

    /// Gives back the room that a burst has left.
    fn shrink(&mut self) {
        if self.entries.capacity() > 4 * self.entries.len() + 64 {
            self.entries.compact(|(space, _), _, place| self.places.insert(space.clone(), place).is_some());
            self.places.shrink_to(2 * self.entries.len());
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// In any order.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    /// In any order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.entries.iter().map(|(_, (space, value))| (space, value))
    }
}

impl<T, K: Clone + Eq + Hash> std::ops::Index<&K> for BySpace<T, K> {
    type Output = T;

    fn index(&self, space: &K) -> &T {
        self.get(space).expect("the space has an entry")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn no_hint_however_old_leads_to_another_spaces_entry() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut table, mut expected) = (BySpace::default(), BTreeMap::new());
        let (mut hints, mut most, mut has_shrunk) = ([Hint::default(); 500], 0, false);
        for step in 0..50_000 {
            let number = random.random_range(..hints.len());
            let space = Name::new(&format!("s{number}")).unwrap();
            match random.random_range(..4_000u32) {
                0 => {
                    table.retain(|value| value % 16 == 0);
                    expected.retain(|_, value| *value % 16 == 0);
                }
                1..400 => assert_eq!(table.remove(&space), expected.remove(&space)),
                400..1_600 => {
                    table.turn_to(&space, &mut hints[number]);
                    assert_eq!(table.turned_to(), expected.get(&space));
                }
                1_600..2_000 => table.look_up(&space),
                2_000..2_400 => assert_eq!(table.get_mut(&space), expected.get_mut(&space)),
                _ => assert_eq!(
                    table.get_or_add(&space, || step),
                    expected.entry(space.clone()).or_insert(step)
                ),
            }
            assert_eq!((table.get(&space), table.len()), (expected.get(&space), expected.len()));
            most = table.entries.capacity().max(most);
            has_shrunk |= table.entries.capacity() < most;
        }
        assert!(has_shrunk && BTreeMap::from_iter(table.iter()).into_iter().eq(&expected));
    }
}
