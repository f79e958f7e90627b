//! The keys of one table in one part of a buffer. Most are never scanned there, so they are sorted late.
//!
//! They lie in runs that are sorted by space, which takes no look at a key. One space's keys in a run are a group,
//! which is sorted when a scan first comes to it.

use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::{RangeBounds, RangeInclusive};

use itertools::Itertools;
use tidewell_model::prefetch::prefetch;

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
        let (mut firsts, mut later) = (Vec::new(), Vec::new());
        for run in &mut self.runs {
            let mut groups = groups(run, heads_of(bounds), reverse).map(|group| {
                sort_group(group, keys);
                &*group
            });
            firsts.push(groups.next().unwrap_or_default());
            later.push(groups);
        }
        let starts = partition_points(&firsts, keys, |it| match reverse {
            true => is_in((Unbounded, bounds.1), it),
            false => !is_in((bounds.0, Unbounded), it),
        });
        let runs = firsts.into_iter().zip(starts).zip(later).map(|((first, start), later)| {
            let groups =
                std::iter::once(if reverse { &first[..start] } else { &first[start..] }).chain(later);
            let onward = groups.flat_map(|group| directed(group.iter(), reverse));
            onward.take_while(|it| is_in(bounds, it)).map(|it| it.entry)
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

/// A binary search of each group. A busy space has hundreds, so they go in step, and their misses of the processor's cache overlap.
fn partition_points(groups: &[&[Listed]], keys: Keys<'_>, is_before: impl Fn(&Listed) -> bool) -> Vec<usize> {
    let mut points = vec![0; groups.len()];
    let mut open = Vec::from_iter(groups.iter().copied().enumerate().filter(|(_, left)| !left.is_empty()));
    while !open.is_empty() {
        open.iter().for_each(|(_, left)| keys.prefetch(left[left.len() / 2].entry));
        open.retain_mut(|(at, left)| {
            let middle = left.len() / 2;
            *left = if is_before(&left[middle]) {
                points[*at] += middle + 1;
                &left[middle + 1..]
            } else {
                &left[..middle]
            };
            left.get(left.len() / 2).map(prefetch).is_some()
        });
    }
    points
}

/// [`slice::partition_point`], which is mostly at an end where one space fills a run.
fn end_of(run: &[Listed], is_before: impl Fn(&Listed) -> bool) -> usize {
    match run {
        [.., last] if is_before(last) => run.len(),
        [first, ..] if is_before(first) => run.partition_point(is_before),
        _ => 0,
    }
}

fn groups(
    run: &mut [Listed],
    heads: RangeInclusive<u64>,
    reverse: bool,
) -> impl Iterator<Item = &mut [Listed]> {
    let start = end_of(run, |it| it.head < *heads.start());
    let end = end_of(run, |it| it.head <= *heads.end());
    let mut left = &mut run[start..end.max(start)];
    std::iter::from_fn(move || {
        let (first, last) = (left.first()?.head, left.last()?.head);
        if reverse {
            left.split_off_mut(end_of(left, |it| it.head < last)..)
        } else {
            left.split_off_mut(..end_of(left, |it| it.head == first))
        }
    })
}

fn sort_group(group: &mut [Listed], keys: Keys<'_>) {
    if !std::mem::replace(&mut group[0].starts_sorted_group, true) {
        let entries = keys.in_order(group);
        group.iter_mut().zip(entries).for_each(|(it, entry)| it.entry = entry);
    }
}
