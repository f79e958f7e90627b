//! Ranges in which nearly all rows are deleted, each with the few keys that may have a row.
//!
//! A scan that has waded through such a range notes it here, and later ones fetch only those keys. It covers all layers,
//! wherever the tombstones lie. Rows appear only through the newest buffer, which adds each one's key.

use std::collections::VecDeque;

use tidewell_model::storage::{Scan, Table};

use super::Moment;
use crate::key::{Key, head_of};

/// For one lane's spaces. The oldest goes first.
const MOST_SHORTCUTS: usize = 128;
/// Beyond this, one is halved if it spares a scan enough. Otherwise it is cut short at its far end.
const MOST_KEY_BYTES: usize = if cfg!(test) { 1 << 10 } else { 32 << 10 };

#[derive(Clone, Debug)]
pub struct Shortcut {
    pub table: Table,
    /// Both have the same head.
    pub start: Key,
    pub end: Key,
    /// Of the scan that found it.
    pub reverse: bool,
    /// It says nothing to an older snapshot.
    pub since: Moment,
    /// About how many keys can be fetched in the time that it takes to wade through it.
    pub worth: usize,
    /// In order.
    pub keys: Vec<Key>,
}

/// The least key above it.
pub fn just_above(key: &[u8]) -> Key {
    key.iter().copied().chain([0]).collect()
}

impl Shortcut {
    /// `None` if nothing of it is within those bounds.
    fn within(&self, start: &[u8], end: &[u8]) -> Option<Self> {
        let (start, end) = (start.max(&self.start), end.min(&self.end));
        let keys = || self.keys.iter().filter(|key| (start..end).contains(&&key[..])).cloned().collect();
        (start < end).then(|| Self { start: start.into(), end: end.into(), keys: keys(), ..*self })
    }

    fn overlaps(&self, table: Table, start: &[u8], end: &[u8]) -> bool {
        self.table == table && start.max(&self.start) < end.min(&self.end)
    }

    pub fn note_row(&mut self, table: Table, key: &[u8]) {
        self.add_key(table, key);
        self.cut_short();
    }

    fn add_key(&mut self, table: Table, key: &[u8]) -> bool {
        let is_within = self.table == table && (&self.start[..]..&self.end[..]).contains(&key);
        let place = is_within.then(|| self.keys.binary_search_by(|other| other[..].cmp(key)).err());
        place.flatten().inspect(|&at| self.keys.insert(at, key.into())).is_some()
    }

    fn is_overfull(&self) -> bool {
        self.keys.iter().map(|key| size_of::<Key>() + key.len()).sum::<usize>() > MOST_KEY_BYTES
    }

    /// Gives its upper half.
    fn halve(&mut self) -> Self {
        let keys = self.keys.split_off(self.keys.len() / 2);
        self.worth /= 2;
        Self { start: keys[0].clone(), end: std::mem::replace(&mut self.end, keys[0].clone()), keys, ..*self }
    }

    fn cut_short(&mut self) {
        while self.is_overfull() {
            match self.reverse {
                true => self.start = just_above(&self.keys.remove(0)),
                false => self.end = self.keys.remove(self.keys.len() - 1),
            }
        }
    }
}

/// No two overlap.
#[derive(Clone, Default)]
pub struct Shortcuts {
    all: VecDeque<Shortcut>,
    /// Their heads, in order, so that other spaces' writes pass quickly.
    heads: Vec<u64>,
}

impl Shortcuts {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn add(&mut self, mut new: Shortcut) {
        for old in std::mem::take(&mut self.all) {
            if old.overlaps(new.table, &new.start, &new.end) {
                new.worth = new.worth.max(old.worth);
                self.all.extend(old.within(&old.start, &new.start));
                self.all.extend(old.within(&new.end, &old.end));
            } else {
                self.all.push_back(old);
            }
        }
        self.all.push_back(new);
        self.all.drain(..self.all.len().saturating_sub(MOST_SHORTCUTS));
        self.heads = self.all.iter().map(|it| head_of(&it.start)).collect();
        self.heads.sort_unstable();
    }

    pub fn note_row(&mut self, table: Table, key: &[u8]) {
        if !self.has_head_of(key) {
            return;
        }
        match self.all.iter_mut().find_map(|it| it.add_key(table, key).then_some(it)) {
            Some(grown) if grown.worth > grown.keys.len() && grown.is_overfull() => {
                let half = grown.halve();
                self.add(half);
            }
            Some(grown) => grown.cut_short(),
            None => {}
        }
    }

    /// The first that the scan meets, as far as it is within its bounds.
    pub fn first(&self, scan: Scan<'_>, as_of: Moment) -> Option<Shortcut> {
        let end = scan.end.filter(|_| self.has_head_of(scan.start))?;
        let usable =
            self.all.iter().filter(|it| it.since <= as_of && it.overlaps(scan.table, scan.start, end));
        let first =
            if scan.reverse { usable.max_by_key(|it| &it.start) } else { usable.min_by_key(|it| &it.start) };
        first?.within(scan.start, end)
    }

    /// They hold from its first moment.
    pub fn for_next_buffer(&self) -> Self {
        let mut next = self.clone();
        next.all.iter_mut().for_each(|it| it.since = 0);
        next
    }

    fn has_head_of(&self, key: &[u8]) -> bool {
        self.heads.binary_search(&head_of(key)).is_ok()
    }
}
