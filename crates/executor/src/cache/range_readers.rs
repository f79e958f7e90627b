//! Finds the readers of the ranges that hold an id, without looking at every range.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::wave::IdRange;
use tidewell_model::{DocId, HashMap, Text};

use crate::cache::Reader;
use crate::rare::has_a_blank;

/// Each range is filed under the longest text that all its ids start with.
pub struct RangeReaders<R = Reader> {
    by_stem: HashMap<Text, BTreeSet<(R, Arc<IdRange>)>>,
    /// How many stems there are of each length.
    lengths: BTreeMap<usize, usize>,
}

has_a_blank!(RangeReaders);

fn stem(range: &IdRange) -> &str {
    let (Some(above), Some(below)) = (&range.above, &range.below) else { return &range.prefix };
    let shared = above.bytes().zip(below.bytes()).take_while(|(a, b)| a == b).count();
    let shared = &above[..above.floor_char_boundary(shared)];
    if shared.len() > range.prefix.len() { shared } else { &range.prefix }
}

impl<R> Default for RangeReaders<R> {
    fn default() -> Self {
        Self { by_stem: HashMap::default(), lengths: BTreeMap::new() }
    }
}

impl<R: Copy + Ord> RangeReaders<R> {
    /// False if it was there already.
    pub fn insert(&mut self, range: &Arc<IdRange>, reader: R) -> bool {
        let stem = stem(range);
        let readers = self.by_stem.entry(stem.into()).or_insert_with(|| {
            *self.lengths.entry(stem.len()).or_default() += 1;
            BTreeSet::new()
        });
        readers.insert((reader, range.clone()))
    }

    pub fn remove(&mut self, range: &Arc<IdRange>, reader: R) -> bool {
        let stem = stem(range);
        let Some(readers) = self.by_stem.get_mut(stem) else { return false };
        let removed = readers.remove(&(reader, range.clone()));
        if readers.is_empty() {
            self.by_stem.remove(stem);
            let count = self.lengths.get_mut(&stem.len()).expect("every stem is counted");
            *count -= 1;
            if *count == 0 {
                self.lengths.remove(&stem.len());
            }
        }
        removed
    }

    /// For sorted ids. It looks at each range once, however many of them that holds.
    pub fn of_all<'a>(&'a self, ids: &'a [DocId]) -> impl Iterator<Item = R> + 'a {
        let filed = ids.iter().enumerate().flat_map(move |(at, id)| {
            let stems = self.stems_of(id).filter(move |stem| at == 0 || !ids[at - 1].starts_with(stem));
            stems.filter_map(|stem| self.by_stem.get(stem)).flatten()
        });
        filed.filter(|(_, range)| range.among(ids).next().is_some()).map(|(reader, _)| *reader)
    }

    fn stems_of<'a>(&'a self, id: &'a str) -> impl Iterator<Item = &'a str> {
        self.lengths.range(..=id.len()).filter_map(|(&length, _)| id.get(..length))
    }

    pub fn of<'a>(&'a self, id: &'a str) -> impl Iterator<Item = R> + 'a {
        let filed = self.stems_of(id).filter_map(|stem| self.by_stem.get(stem)).flatten();
        filed.filter(|(_, range)| range.contains(id)).map(|(reader, _)| *reader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_ids_find_the_same_readers_as_each_alone_but_only_once() {
        let bounds = [None, Some("a/1"), Some("a/12"), Some("a/3"), Some("b")].map(|it| it.map(Text::from));
        let (mut readers, mut count) = (RangeReaders::default(), 0);
        for prefix in ["", "@", "a", "a/", "a/1", "b", "c"] {
            for (above, below) in
                bounds.iter().flat_map(|above| bounds.clone().map(|below| (above.clone(), below)))
            {
                count += 1;
                readers.insert(&Arc::new(IdRange { above, below, ..IdRange::under(prefix) }), count);
            }
        }
        let all = ["0", "@p/v", "a", "a/1", "a/11", "a/2", "a/3", "b/1"].map(|id| DocId::new(id).unwrap());
        for choice in 0..1 << all.len() {
            let ids =
                Vec::from_iter((0..all.len()).filter(|at| choice >> at & 1 == 1).map(|at| all[at].clone()));
            let mut found = Vec::from_iter(readers.of_all(&ids));
            found.sort_unstable();
            assert_eq!(found, Vec::from_iter(BTreeSet::from_iter(ids.iter().flat_map(|id| readers.of(id)))));
        }
    }
}
