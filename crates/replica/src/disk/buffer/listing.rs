//! The keys of one table in one part of a buffer. Most are never scanned there, so they are sorted late.
//!
//! They lie in runs that are sorted by space, which takes no look at a key. One space's keys in a run are a group,
//! which is sorted when a scan first comes to it.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{RangeBounds, RangeInclusive};

use itertools::Itertools;

use super::arena::Block;
use super::part::Keys;
use crate::key::{directed, head_of, is_ahead};

/// The most that a write has to sort.
const LONGEST_RUN: usize = if cfg!(test) { 128 } else { 8_192 };
/// Larger groups are sorted with their run, or the first scan of a busy space would hold up its lane.
const LARGEST_UNSORTED_GROUP: usize = LONGEST_RUN / 16;

pub type Bounds<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

#[derive(Clone, Copy)]
pub struct Listed {
    /// The key's first eight bytes.
    pub head: u64,
    pub entry: Block,
    starts_sorted_group: bool,
}

/// Has each key once.
#[derive(Default)]
pub struct Listing {
    runs: Vec<Vec<Listed>>,
    rest: Vec<Listed>,
}

/// Those of the keys within the bounds.
pub fn heads_of((start, end): Bounds<'_>) -> RangeInclusive<u64> {
    let head = |bound, utmost| match bound {
        Included(key) | Excluded(key) => head_of(key),
        Unbounded => utmost,
    };
    head(start, 0)..=head(end, u64::MAX)
}

impl Listing {
    pub fn add(&mut self, entry: Block, keys: Keys<'_>) {
        self.rest.push(Listed { head: head_of(keys.of(entry)), entry, starts_sorted_group: false });
        if self.rest.len() == LONGEST_RUN {
            self.end_run(keys);
        }
    }

    /// In no order.
    pub fn all(&self) -> impl Iterator<Item = &Listed> {
        self.runs.iter().flatten().chain(&self.rest)
    }

    /// The first few within the bounds, in a scan's order.
    pub fn first(&mut self, limit: usize, bounds: Bounds<'_>, reverse: bool, keys: Keys<'_>) -> Vec<Block> {
        if !self.rest.is_empty() {
            self.end_run(keys);
        }
        let is_in =
            |bounds: Bounds<'_>, it: &Listed| RangeBounds::<[u8]>::contains(&bounds, keys.of(it.entry));
        let runs = self.runs.iter_mut().map(|run| {
            groups(run, heads_of(bounds), reverse).flat_map(|group| {
                sort_group(group, keys);
                let group = &group[..group.partition_point(|it| is_in((Unbounded, bounds.1), it))];
                let group = &group[group.partition_point(|it| !is_in((bounds.0, Unbounded), it))..];
                directed(group.iter().map(|it| it.entry), reverse)
            })
        });
        runs.kmerge_by(|&a, &b| is_ahead(keys.of(a), keys.of(b), reverse)).take(limit).collect()
    }

    /// It takes in the runs before it that are not much longer, so that they stay few.
    fn end_run(&mut self, keys: Keys<'_>) {
        let mut run = std::mem::take(&mut self.rest);
        while let Some(last) =
            self.runs.pop_if(|last| last.len() <= (2 * run.len()).min(LONGEST_RUN - run.len()))
        {
            run.extend(last.into_iter().map(|it| Listed { starts_sorted_group: false, ..it }));
        }
        run.shrink_to_fit();
        run.sort_by_key(|it| it.head);
        let large = run.chunk_by_mut(|a, b| a.head == b.head).filter(|it| it.len() > LARGEST_UNSORTED_GROUP);
        large.for_each(|group| sort_group(group, keys));
        self.runs.push(run);
    }
}

fn groups(
    run: &mut [Listed],
    heads: RangeInclusive<u64>,
    reverse: bool,
) -> impl Iterator<Item = &mut [Listed]> {
    let start = run.partition_point(|it| it.head < *heads.start());
    let end = run.partition_point(|it| it.head <= *heads.end());
    let mut left = &mut run[start..end.max(start)];
    std::iter::from_fn(move || {
        let (first, last) = (left.first()?.head, left.last()?.head);
        if reverse {
            left.split_off_mut(left.partition_point(|it| it.head < last)..)
        } else {
            left.split_off_mut(..left.partition_point(|it| it.head == first))
        }
    })
}

fn sort_group(group: &mut [Listed], keys: Keys<'_>) {
    if !std::mem::replace(&mut group[0].starts_sorted_group, true) {
        let entries = keys.in_order(group);
        group.iter_mut().zip(entries).for_each(|(it, entry)| it.entry = entry);
    }
}
