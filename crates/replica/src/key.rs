//! Ordering rows' keys.

use smallvec::SmallVec;

/// Short ones need no allocation.
pub type Key = SmallVec<[u8; 64]>;

/// A key's first eight bytes, which order keys as far as they differ.
pub fn head_of(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

/// In a scan's order.
pub fn directed<T>(mut items: impl DoubleEndedIterator<Item = T>, reverse: bool) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
}

/// Whether a scan meets `key` before `other`.
pub fn is_ahead(key: &[u8], other: &[u8], reverse: bool) -> bool {
    if reverse { key > other } else { key < other }
}

/// Sorts the places `0..count` by their keys, and keeps the first place of each key.
///
/// It compares a copy of the first bytes after those that all keys share, which mostly settles it.
pub fn first_of_each_in_order<'a>(count: usize, key: impl Fn(usize) -> &'a [u8]) -> Vec<usize> {
    let shared = (0..count).map(&key).reduce(shared_start).map_or(0, <[u8]>::len);
    let rest = |at: usize| &key(at)[shared..];
    let mut places: Vec<_> = (0..count).map(|at| (Abridged::of(rest(at)), at)).collect();
    places.sort_unstable();
    for alike in places.chunk_by_mut(|a, b| a.0 == b.0).filter(|alike| !alike[0].0.is_whole()) {
        alike.sort_by_key(|&(_, at)| rest(at));
    }
    places.dedup_by(|a, b| a.0 == b.0 && (a.0.is_whole() || rest(a.1) == rest(b.1)));
    places.into_iter().map(|(_, at)| at).collect()
}

/// A key's first bytes, padded with zeros, and then its length as far as that shows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Abridged([u64; 3]);

impl Abridged {
    const BYTES: usize = size_of::<Self>() - 1;

    fn of(key: &[u8]) -> Self {
        let mut words = [0, 8, 16].map(|start| head_of(key.get(start..).unwrap_or_default()));
        words[2] = words[2] & !0xff | key.len().min(Self::BYTES + 1) as u64;
        Self(words)
    }

    fn is_whole(self) -> bool {
        usize::from(self.0[2] as u8) <= Self::BYTES
    }
}

fn shared_start<'a>(one: &'a [u8], other: &[u8]) -> &'a [u8] {
    if other.starts_with(one) {
        one
    } else {
        &one[..one.iter().zip(other).take_while(|(a, b)| a == b).count()]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Zeros look like padding, and keys may differ only after the bytes that are compared first.
        #[test]
        fn keys_that_are_much_alike_are_sorted_and_kept_once(
            start in vec(any::<u8>(), 0..20),
            ends in vec((0..30usize, vec(0..2u8, 0..3)), 0..60),
        ) {
            let keys: Vec<_> = ends.iter().map(|(zeros, end)| [&start[..], &vec![0; *zeros], end].concat()).collect();
            let mut first_places = BTreeMap::new();
            first_places.extend(keys.iter().enumerate().rev().map(|(at, key)| (key, at)));
            let found = first_of_each_in_order(keys.len(), |at| &keys[at]);
            prop_assert_eq!(found, first_places.into_values().collect::<Vec<_>>());
        }
    }
}
