//! The readers of one cell, in order.

use std::collections::BTreeSet;

use crate::cache::Reader;

/// Nearly every cell has at most a node and a job, which then take no memory of their own.
pub enum Readers {
    /// Those that are there come first.
    Few([Option<Reader>; 2]),
    Many(BTreeSet<Reader>),
}

impl Default for Readers {
    fn default() -> Self {
        Self::Few([None; 2])
    }
}

impl Readers {
    /// False if it was there already.
    pub fn insert(&mut self, reader: Reader) -> bool {
        *self = match *self {
            Self::Many(ref mut many) => return many.insert(reader),
            Self::Few(few) if few.contains(&Some(reader)) => return false,
            Self::Few([None, _]) => Self::Few([Some(reader), None]),
            Self::Few([Some(only), None]) => Self::Few([Some(only.min(reader)), Some(only.max(reader))]),
            Self::Few([Some(first), Some(second)]) => Self::Many([first, second, reader].into()),
        };
        true
    }

    /// False if it was not there.
    pub fn remove(&mut self, reader: Reader) -> bool {
        *self = match *self {
            Self::Many(ref mut many) => match many.remove(&reader) {
                true if many.len() == 1 => Self::Few([many.pop_first(), None]),
                existed => return existed,
            },
            Self::Few([gone, other] | [other, gone]) if gone == Some(reader) => Self::Few([other, None]),
            Self::Few(_) => return false,
        };
        true
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Self::Few([None, _]))
    }

    pub fn iter(&self) -> impl Iterator<Item = Reader> + '_ {
        let (few, many) = match self {
            Self::Few(few) => (*few, None),
            Self::Many(many) => ([None; 2], Some(many)),
        };
        few.into_iter().flatten().chain(many.into_iter().flatten().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::{CellIx, JobId};

    #[test]
    fn it_acts_as_an_ordered_set_through_any_six_steps() {
        let all =
            [Reader::Job(JobId(2)), Reader::Node(CellIx(7)), Reader::Job(JobId(1)), Reader::Node(CellIx(0))];
        for steps in 0..1usize << 18 {
            let (mut readers, mut set) = (Readers::default(), BTreeSet::new());
            for step in (0..6).map(|index| steps >> (3 * index)) {
                let reader = all[step & 3];
                if step & 4 == 0 {
                    assert_eq!(readers.insert(reader), set.insert(reader));
                } else {
                    assert_eq!(readers.remove(reader), set.remove(&reader));
                }
            }
            assert!(readers.iter().eq(set));
        }
    }
}
