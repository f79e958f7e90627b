//! All that is known of a consumer.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::Track;
use crate::SpaceHash;
use crate::storage::HashRange;

const MOST_PORTIONS: u32 = 1_024;

/// One of so many equal ranges of hashes, counted from 1. Users call it a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    number: u32,
    count: u32,
}

impl Portion {
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    pub(super) fn is_valid(self) -> bool {
        (1..=self.count).contains(&self.number) && self.count <= MOST_PORTIONS
    }

    pub fn range(self) -> HashRange {
        let end = |number: u32| (u128::from(number) << SpaceHash::BITS) / u128::from(self.count);
        HashRange { first: end(self.number - 1) as SpaceHash, last: (end(self.number) - 1) as SpaceHash }
    }
}

impl FromStr for Portion {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers = text.split_once('/').and_then(|(one, all)| one.parse().ok().zip(all.parse().ok()));
        let portion = numbers.map(|(number, count)| Self { number, count }).filter(|it| it.is_valid());
        portion
            .ok_or_else(|| format!("give it as in 2/4, from 1/N to N/N, with at most {MOST_PORTIONS} parts"))
    }
}

impl fmt::Display for Portion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.count)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// Stands for the cluster and the change feed's id.
    pub origin: u64,
    pub portion: Portion,
    pub(super) pace: Pace,
    /// They cover its portion, in order.
    pub(super) tracks: Vec<Track>,
    /// The track that the next page begins with.
    pub(super) turn: usize,
}

/// How a cursor's last page has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Pace {
    /// It brought the consumer up to date.
    Current,
    /// It was neither full nor the last, or there was none.
    Unknown,
    /// It was full. The track whose turn it is may have said what its next stride weighs.
    Behind { needs: usize },
}

impl Cursor {
    /// It gives the present state first, and with `resets` a reset of each space before that.
    pub fn new(origin: u64, portion: Portion, resets: bool) -> Self {
        let tracks = vec![Track::unread(portion.range(), None, resets)];
        Self { origin, portion, pace: Pace::Unknown, tracks, turn: 0 }
    }

    /// Whether its last page has brought it up to date.
    pub fn is_current(&self) -> bool {
        self.pace == Pace::Current
    }

    /// How many shards a page asks.
    pub fn tracks(&self) -> usize {
        self.tracks.len()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::super::Position;
    use super::*;
    use crate::Leadership;
    use crate::era::Era;

    pub fn with_tracks(count: u32) -> Cursor {
        let track = |number| {
            let range = Portion { number, count }.range();
            let position = Position { log: range.first, row: 100_000_000, author: Leadership::FILLER };
            Track { range, position: Some(position), era: Some(Era::SECOND), stretches: Vec::new() }
        };
        Cursor { tracks: (1..=count).map(track).collect(), ..Cursor::new(7, Portion::WHOLE, false) }
    }

    #[test]
    fn portions_cover_all_hashes_once() {
        for count in [1, 3, MOST_PORTIONS] {
            let ranges = Vec::from_iter((1..=count).map(|number| Portion { number, count }.range()));
            assert!(HashRange::ALL.is_covered_by(ranges.clone()));
            assert!(ranges.is_sorted_by(|low, high| low.last + 1 == high.first));
        }
        assert!(["0/4", "5/4", "1/0", "2", "1/2000", ""].iter().all(|text| text.parse::<Portion>().is_err()));
    }
}
