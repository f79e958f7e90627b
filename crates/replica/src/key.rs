//! A row's key, laid out for searching a tree in memory.

use std::cmp::Ordering;
use std::ops::Deref;

use smallvec::SmallVec;

/// Ordered as its bytes are. Short ones need no allocation.
#[derive(Clone, PartialEq, Eq)]
pub struct Key {
    /// The first eight bytes, which are a space's hash and settle most comparisons.
    head: u64,
    bytes: SmallVec<[u8; 48]>,
}

/// A key's first eight bytes, which order keys as far as they differ.
pub fn head_of(key: &[u8]) -> u64 {
    let padded = || std::array::from_fn(|at| key.get(at).copied().unwrap_or(0));
    u64::from_be_bytes(key.first_chunk().copied().unwrap_or_else(padded))
}

/// In a scan's order.
pub fn directed<T>(mut items: impl DoubleEndedIterator<Item = T>, reverse: bool) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || if reverse { items.next_back() } else { items.next() })
}

impl Key {
    #[inline]
    pub fn new(bytes: &[u8]) -> Key {
        Key { head: head_of(bytes), bytes: SmallVec::from_slice(bytes) }
    }

    pub fn heap_bytes(&self) -> usize {
        if self.bytes.spilled() { self.bytes.len() } else { 0 }
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Ord for Key {
    /// A word at a time: a call of `memcmp` costs more than comparing keys this short.
    #[inline]
    fn cmp(&self, other: &Key) -> Ordering {
        self.head.cmp(&other.head).then_with(|| {
            let (mut ours, mut theirs) = (&self[..], &other[..]);
            while let (Some(our), Some(their)) = (ours.split_first_chunk(), theirs.split_first_chunk()) {
                if our.0 != their.0 {
                    return u64::from_be_bytes(*our.0).cmp(&u64::from_be_bytes(*their.0));
                }
                (ours, theirs) = (our.1, their.1);
            }
            ours.iter().cmp(theirs)
        })
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Key) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
