//! How far a consumer has got with one range of hashes.
//!
//! It has been **given** each document outside the track's stretches, as that was at the track's position. State is read
//! only from a snapshot in which the log ends at that position, so no snapshot has to outlast a call.

use serde::{Deserialize, Serialize};

use crate::era::Era;
use crate::storage::HashRange;
use crate::{DocId, Leadership, Name, SpaceHash};

/// More are joined, and the spaces between them are then given again.
pub const MOST_STRETCHES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Track {
    pub range: HashRange,
    /// With `None`, it begins at the log's end when it is next asked for. So in a cursor it is then [`Track::unread`].
    pub position: Option<Position>,
    /// That of the shard which last answered. Where no row can show that a history is the same, only this does.
    pub era: Option<Era>,
    /// In order, and apart.
    pub stretches: Vec<Stretch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// The first hash of the log's shard.
    pub log: SpaceHash,
    /// The last row that has been read, or 0.
    pub row: u64,
    /// Who wrote that row. A shard that has lost rows numbers others alike, but under another leadership.
    pub author: Leadership,
}

/// Spaces whose state is yet to be given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub range: HashRange,
    /// A space with its first hash.
    pub begun: Option<Begun>,
    /// The consumer may have an earlier state of them.
    pub resets: bool,
}

/// A space that has been given through this document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Begun {
    pub space: Name,
    pub through: DocId,
}

/// How much of a space a consumer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Given<'a> {
    All,
    Through(&'a DocId),
    Nothing,
}

impl Position {
    /// Stands for the row before the first, in the log of a shard that splits off here.
    pub fn heir(self) -> Leadership {
        if self.row == 0 { self.author } else { Leadership::draw(&[self.author.bits(), self.row]) }
    }
}

impl Track {
    pub fn unread(range: HashRange, era: Option<Era>, resets: bool) -> Self {
        Self { range, position: None, era, stretches: vec![Stretch { range, begun: None, resets }] }
    }

    /// `Some` if all of its state is to be given, with whether that begins with resets.
    pub(super) fn lacks_all(&self) -> Option<bool> {
        match self.stretches[..] {
            [Stretch { range, begun: None, resets }] if range == self.range => Some(resets),
            _ => None,
        }
    }

    /// One of the shard that is to be asked.
    pub fn hash(&self) -> SpaceHash {
        self.position.map_or(self.range.first, |it| it.log)
    }

    /// Whether the reading of its state has stopped halfway, which takes room in a cursor.
    pub(super) fn is_amid_its_state(&self) -> bool {
        let is_a_rest = |it: &Stretch| it.range.first > self.range.first && it.range.last == self.range.last;
        self.stretches.iter().any(|it| it.begun.is_some() || is_a_rest(it))
    }

    pub fn given(&self, hash: SpaceHash, space: &str) -> Given<'_> {
        let Some(stretch) = self.stretches.iter().find(|it| it.range.contains(hash)) else {
            return if self.range.contains(hash) { Given::All } else { Given::Nothing };
        };
        match stretch.begun.as_ref().filter(|_| hash == stretch.range.first) {
            Some(begun) if space < begun.space.as_str() => Given::All,
            Some(begun) if space == begun.space.as_str() => Given::Through(&begun.through),
            _ => Given::Nothing,
        }
    }

    /// Takes off the part from `hash` on, which must be one of its own but not the first.
    pub fn split_off(&mut self, hash: SpaceHash) -> Self {
        let upper = self.within(HashRange { first: hash, ..self.range });
        *self = self.within(HashRange { last: hash - 1, ..self.range });
        upper
    }

    fn within(&self, range: HashRange) -> Self {
        let stretches = self.stretches.iter().filter_map(|it| it.within(range)).collect();
        Self { range, stretches, ..*self }
    }

    /// The spaces with this hash are to be given anew.
    pub fn take_back(&mut self, hash: SpaceHash) {
        let [below, above] = [
            hash.checked_sub(1).map(|last| HashRange { first: 0, last }),
            hash.checked_add(1).map(|first| HashRange { first, last: SpaceHash::MAX }),
        ]
        .map(|side| self.stretches.iter().filter_map(move |it| it.within(side?)));
        let own = Stretch { range: HashRange { first: hash, last: hash }, begun: None, resets: true };
        let mut all = Vec::from_iter(below.chain([own]).chain(above));
        while all.len() > MOST_STRETCHES {
            let gap = |&at: &usize| all[at].range.first - all[at - 1].range.last;
            let at = (1..all.len()).min_by_key(gap).expect("there are several");
            let last = all.remove(at).range.last;
            (all[at - 1].range.last, all[at - 1].resets) = (last, true);
        }
        self.stretches = all;
    }

    /// For one that a client has sent.
    pub(super) fn is_valid(&self) -> bool {
        let ranges = || self.stretches.iter().map(|it| it.range);
        self.stretches.len() <= MOST_STRETCHES
            && ranges().all(|it| self.range.contains(it.first) && self.range.contains(it.last))
            && ranges().is_sorted_by(|low, high| low.last < high.first)
            && self.position.is_none_or(|it| it.log <= self.range.first)
    }
}

impl Stretch {
    fn within(&self, range: HashRange) -> Option<Self> {
        let range =
            HashRange::try_from((range.first.max(self.range.first), range.last.min(self.range.last))).ok()?;
        let begun = self.begun.clone().filter(|_| range.first == self.range.first);
        Some(Self { range, begun, resets: self.resets })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whatever_is_taken_back_is_reset_and_a_track_stays_small() {
        let position = Some(Position { log: 0, row: 0, author: Leadership::NONE });
        let mut track = Track { position, ..Track::unread(HashRange::ALL, None, false) };
        track.stretches[0].range.first = 1_000_000;
        let hashes =
            Vec::from_iter((0..50).map(|it| it * it * 397 % 1_000_003).chain([1_000_000, SpaceHash::MAX]));
        for &hash in &hashes {
            track.take_back(hash);
            assert!(track.is_valid(), "{track:?}");
        }
        let upper = track.split_off(500_000);
        for hash in hashes {
            let half = if hash < 500_000 { &track } else { &upper };
            assert_eq!(half.given(hash, "a"), Given::Nothing);
            assert!(half.is_valid() && half.stretches.iter().any(|it| it.range.contains(hash) && it.resets));
        }
        assert_eq!(upper.given(SpaceHash::MAX / 2, "a"), Given::Nothing);
    }
}
