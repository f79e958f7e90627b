//! Dealing a batch's rows out to the parts of a buffer.
//!
//! An entry is made of what each of the leader's lanes wrote. So where copies have as many lanes as their leader, rows come
//! in stretches that are all for one part, and those are passed on without being copied.

use bytes::Bytes;
use smallvec::SmallVec;
use tidewell_model::prefetch::prefetch;
use tidewell_model::wire::LaneId;

use super::Times;
use super::part::{Part, ROWS_FETCHED_TOGETHER};
use crate::command::{Row, RowWriter, Rows};
use crate::key::head_of;

/// A shorter stretch may keep many times its length allocated.
const LEAST_SHARED_BYTES: usize = 1 << 10;

/// One part's rows of a batch.
pub struct Parcel {
    times: Times,
    /// Each has [`Rows`], none of which stands for an expiry.
    stretches: Vec<Bytes>,
    pub bytes: usize,
}

impl Parcel {
    pub fn write_to(&self, part: &mut Part) {
        part.forget_before(self.times.oldest_read);
        let mut fetched = self.stretches.iter().map(|it| prefetch(&it[..]));
        fetched.next();
        let stretches = self.stretches.iter().inspect(|_| _ = fetched.next());
        let mut rows = SmallVec::<[_; ROWS_FETCHED_TOGETHER]>::new();
        for row in stretches.flat_map(|it| Rows::of(it).unwrap_or_default()) {
            rows.push(row);
            if rows.len() == ROWS_FETCHED_TOGETHER {
                part.write(&rows, self.times.now);
                rows.clear();
            }
        }
        part.write(&rows, self.times.now);
    }
}

#[derive(Default)]
struct Pile {
    stretches: Vec<Bytes>,
    /// They follow those.
    copied: Option<RowWriter>,
}

impl Pile {
    fn end_stretch(&mut self) {
        self.stretches.extend(self.copied.take().map(RowWriter::finish));
    }
}

pub struct Dealer(Vec<Pile>);

impl Dealer {
    pub fn new(lanes: usize) -> Self {
        Self(std::iter::repeat_with(Pile::default).take(lanes).collect())
    }

    /// False if it has taken none, and they must come one by one.
    pub fn take_whole(&mut self, stretch: &Bytes) -> bool {
        let Some(mut rows) = Rows::of(stretch).filter(|_| stretch.len() >= LEAST_SHARED_BYTES) else {
            return false;
        };
        let Some(lane) = rows.clone().next().map(|first| self.lane_of(first)) else { return false };
        let is_of_one_lane = rows.all(|row| row.expired_period().is_none() && self.lane_of(row) == lane);
        if is_of_one_lane {
            self.0[lane].end_stretch();
            self.0[lane].stretches.push(stretch.clone());
        }
        is_of_one_lane
    }

    pub fn copy(&mut self, row: Row<'_>) {
        let lane = self.lane_of(row);
        self.0[lane].copied.get_or_insert_with(|| RowWriter::with_capacity(LEAST_SHARED_BYTES)).push(row);
    }

    /// All that it has taken since the last call, by lane.
    pub fn parcels(&mut self, times: Times) -> impl Iterator<Item = (usize, Parcel)> {
        self.0.iter_mut().enumerate().filter_map(move |(lane, pile)| {
            pile.end_stretch();
            let stretches = std::mem::take(&mut pile.stretches);
            let bytes = stretches.iter().map(Bytes::len).sum();
            (bytes > 0).then_some((lane, Parcel { times, stretches, bytes }))
        })
    }

    fn lane_of(&self, row: Row<'_>) -> usize {
        LaneId::of(head_of(row.key), self.0.len()).index
    }
}
