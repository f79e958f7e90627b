//! Which runs to merge after a batch, so that every batch brings about as much work as the next.
//!
//! A batch adds a run to each stack, so left alone they would all be full at once. This plays each stack through the coming
//! batches, and has some merge before they must. The same forecast tells what pace the merges need.
//! See `journal/even-merges.md`.

use std::cmp::Reverse;

use smallvec::SmallVec;

use super::plan::LANDING;
use crate::disk::tuning::LAST_LEVEL;

const BATCHES_AHEAD: usize = 24;
/// Later ones would overstate the pace, since the forecast takes no row to hide another.
const BATCHES_IN_PACE: usize = 2;
/// Each batch counts so much less than the one before, since it is less certain.
const DISCOUNT: f64 = 0.88;
/// What a batch costs beside its merges, as a multiple of its new runs.
const COST_OF_A_BATCH: f64 = 2.0;
/// Fewer tell too little of what is to come, as after a single load.
const LEAST_RUNS_TO_MERGE_EARLY: usize = 3;
/// In a hurry, a merge takes no more runs than it must beyond this many times the newest.
const HURRIED_GROWTH: f64 = 16.0;

/// The work of the merges after each batch, from the present one on.
type Works = [f64; BATCHES_AHEAD];

/// A stack's runs, each with its level and the work of merging it. The first has just landed.
#[derive(Clone)]
pub struct Shape(pub SmallVec<[(i32, f64); LAST_LEVEL as usize]>);

impl Shape {
    fn is_full(&self) -> bool {
        self.0.get(1).is_some_and(|&(level, _)| level == LANDING + 1)
    }

    fn work_of(&self, count: usize) -> f64 {
        self.0[..count].iter().map(|(_, work)| work).sum()
    }

    /// Where the newest runs go.
    pub fn level_for(&self, count: usize) -> i32 {
        self.0.get(count).map_or(LAST_LEVEL, |(level, _)| level - 1)
    }

    /// Two, and further ones while the next is not much larger than those so far, where "much" grows with the stack.
    fn runs_to_merge(&self, is_hurried: bool) -> usize {
        let (runs, newest) = (self.0.len(), self.work_of(1));
        let batches = self.work_of(runs) / newest;
        let ratio = 1.1 * (batches.powf(1.0 / f64::from(LAST_LEVEL - LANDING)) / 2.0).max(1.0);
        let goes_on = |&count: &usize| {
            let (merged, next) = (self.work_of(count), self.0[count].1);
            next <= ratio * merged && !(is_hurried && merged + next > HURRIED_GROWTH * newest)
        };
        runs.min(2) + (2..runs).take_while(goes_on).count()
    }

    /// One run only moves.
    fn least_count(&self, is_hurried: bool) -> usize {
        if self.is_full() { self.runs_to_merge(is_hurried) } else { 1 }
    }

    /// If so many runs go down now, and each batch brings as much as this one.
    fn works(&self, mut count: usize) -> Works {
        let (mut shape, landed) = (self.clone(), self.0[0]);
        std::array::from_fn(|_| {
            let work = shape.work_of(count);
            let (run, is_merge) = ((shape.level_for(count), work), count > 1);
            shape.0.drain(..count);
            shape.0.insert_from_slice(0, &[landed, run]);
            count = shape.least_count(false);
            if is_merge { work } else { 0.0 }
        })
    }
}

pub struct Forecast {
    /// How many of each stack's newest runs go down as one.
    pub counts: Vec<usize>,
    /// Of the merges after this batch and the next few.
    pub work_per_batch: f64,
}

impl Forecast {
    pub fn of(shapes: &[Shape], is_hurried: bool, may_merge_early: bool) -> Self {
        let mut counts = Vec::from_iter(shapes.iter().map(|it| it.least_count(is_hurried)));
        let works = Vec::from_iter(shapes.iter().zip(&counts).map(|(it, &count)| it.works(count)));
        let mut totals: Works = std::array::from_fn(|at| works.iter().map(|it| it[at]).sum());
        let of_a_batch = COST_OF_A_BATCH * shapes.iter().map(|it| it.work_of(1)).sum::<f64>();
        // Squares count both the work and how uneven it is.
        let harm =
            |totals: &Works| totals.iter().rfold(0.0, |sum, it| DISCOUNT * sum + (of_a_batch + it).powi(2));

        let mut free = Vec::from_iter((0..shapes.len()).filter(|&at| {
            may_merge_early && counts[at] == 1 && shapes[at].0.len() >= LEAST_RUNS_TO_MERGE_EARLY
        }));
        free.sort_by_key(|&at| Reverse(shapes[at].work_of(1) as u64));
        for at in free {
            let count = shapes[at].runs_to_merge(false);
            let early = shapes[at].works(count);
            let with_it = std::array::from_fn(|batch| totals[batch] - works[at][batch] + early[batch]);
            if harm(&with_it) < harm(&totals) {
                (counts[at], totals) = (count, with_it);
            }
        }
        Self {
            counts,
            work_per_batch: totals[..BATCHES_IN_PACE].iter().sum::<f64>() / BATCHES_IN_PACE as f64,
        }
    }
}
