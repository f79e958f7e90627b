//! Finds the readers of the ranges that hold an id, without looking at every range.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewell_model::wave::IdRange;
use tidewell_model::{HashMap, Text};

use crate::cache::Reader;

/// Each range is filed under the longest text that all its ids start with.
pub struct RangeReaders<R = Reader> {
    by_stem: HashMap<Text, BTreeSet<(R, Arc<IdRange>)>>,
    /// How many stems there are of each length.
    lengths: BTreeMap<usize, usize>,
}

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

    pub fn of<'a>(&'a self, id: &'a str) -> impl Iterator<Item = R> + 'a {
        let stems = self.lengths.range(..=id.len()).filter_map(|(&length, _)| id.get(..length));
        let filed = stems.filter_map(|stem| self.by_stem.get(stem)).flatten();
        filed.filter(|(_, range)| range.contains(id)).map(|(reader, _)| *reader)
    }
}
