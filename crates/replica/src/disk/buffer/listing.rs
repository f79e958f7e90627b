//! The keys that one space has in one table of a buffer. Most are never scanned there, so they are sorted late.

use std::ops::Bound;
use std::ops::Bound::Unbounded;
use std::ops::RangeBounds;

use itertools::Itertools;

use super::arena::Block;
use super::part::Keys;
use crate::key::{directed, is_ahead};

/// The most that a write or a scan has to sort.
const LONGEST_RUN: usize = if cfg!(test) { 128 } else { 8_192 };

pub type Bounds<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

#[derive(Default)]
pub struct Listing {
    /// Each key once: sorted runs, and then the rest as they came.
    pub entries: Vec<Block>,
    run_ends: Vec<usize>,
}

impl Listing {
    pub fn add(&mut self, entry: Block, keys: Keys<'_>) {
        self.entries.push(entry);
        if self.entries.len() - self.sorted() == LONGEST_RUN {
            self.sort_the_rest(keys);
        }
    }

    /// The first few within the bounds, in a scan's order.
    pub fn first(
        &mut self,
        limit: usize,
        (start, end): Bounds<'_>,
        reverse: bool,
        keys: Keys<'_>,
    ) -> Vec<Block> {
        if self.sorted() < self.entries.len() {
            self.sort_the_rest(keys);
        }
        let is_in = |bounds: Bounds<'_>, entry| RangeBounds::<[u8]>::contains(&bounds, keys.of(entry));
        let runs = [0].iter().chain(&self.run_ends).tuple_windows().map(|(&from, &to)| {
            let run = &self.entries[from..to];
            let run = &run[..run.partition_point(|&entry| is_in((Unbounded, end), entry))];
            let run = &run[run.partition_point(|&entry| !is_in((start, Unbounded), entry))..];
            directed(run.iter().copied(), reverse)
        });
        runs.kmerge_by(|&a, &b| is_ahead(keys.of(a), keys.of(b), reverse)).take(limit).collect()
    }

    fn sorted(&self) -> usize {
        self.run_ends.last().copied().unwrap_or(0)
    }

    /// Together with the runs before it that are not much longer, so that they stay few.
    fn sort_the_rest(&mut self, keys: Keys<'_>) {
        let len = self.entries.len();
        while let Some(end) = self.run_ends.pop() {
            if end - self.sorted() > 2 * (len - end) || len - self.sorted() > LONGEST_RUN {
                self.run_ends.push(end);
                break;
            }
        }
        let start = self.sorted();
        let run = keys.in_order(&self.entries[start..]);
        self.entries[start..].copy_from_slice(&run);
        self.run_ends.push(len);
    }
}
