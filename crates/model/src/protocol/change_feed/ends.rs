//! Where the shards' logs end. That places a cursor at `now`, and tells which tracks lack something.

use std::collections::{BTreeMap, BTreeSet};

use super::{Position, Stride, Track};
use crate::SpaceHash;
use crate::era::Era;
use crate::storage::HashRange;

/// As a leader has told it, after confirming that it leads.
#[derive(Clone, Copy, Debug)]
pub(super) struct End {
    pub position: Position,
    pub era: Era,
    /// The shard's last hash.
    pub last: SpaceHash,
}

impl End {
    /// A shard places a track that has no position at the end of its log, and cuts it to its own range.
    pub fn question(first: SpaceHash) -> Track {
        let range = HashRange { first, last: SpaceHash::MAX };
        Track { range, position: None, era: None, stretches: Vec::new() }
    }

    pub fn in_answer(stride: &Stride) -> Option<Self> {
        let Stride::Taken { tracks, .. } = stride else { return None };
        let (track, _) = tracks.first()?;
        Some(Self { position: track.position?, era: track.era?, last: track.range.last })
    }

    /// `is_fresh` says that the track has been fetched along with this, and so may be further.
    pub fn is_reached_by(&self, track: &Track, is_fresh: bool) -> bool {
        let (end, is_same_era) = (self.position, track.era == Some(self.era));
        let is_there = |it: Position| it == end && (it.row > 0 || is_same_era);
        let is_beyond = |it: Position| is_fresh && is_same_era && it.log == end.log && it.row > end.row;
        track.stretches.is_empty()
            && track.range.last <= self.last
            && track.position.is_some_and(|it| is_there(it) || is_beyond(it))
    }
}

/// The ends of the logs of one range of hashes, as they come in.
#[derive(Default)]
pub(super) struct Ends {
    /// By their logs.
    known: BTreeMap<SpaceHash, End>,
    /// Each is asked about at its first hash. Its shard says how much of it is left to ask about.
    due: Vec<HashRange>,
    /// Those and the ones that have been asked about.
    missing: usize,
    /// The logs that are to be asked about once more.
    due_again: BTreeSet<SpaceHash>,
    /// Those that have answered all that they were asked.
    resting: BTreeSet<SpaceHash>,
}

impl Ends {
    /// Shards are thought to begin at `firsts`.
    pub fn new(whole: HashRange, firsts: impl Iterator<Item = SpaceHash>) -> Self {
        let firsts = BTreeSet::from_iter(firsts.filter(|&it| whole.contains(it)).chain([whole.first]));
        let lasts = firsts.iter().skip(1).map(|first| first - 1).chain([whole.last]);
        let due = Vec::from_iter(firsts.iter().zip(lasts).map(|(&first, last)| HashRange { first, last }));
        Self { missing: due.len(), due, ..Self::default() }
    }

    pub fn next_due(&mut self) -> Option<HashRange> {
        self.due.pop()
    }

    pub fn next_due_again(&mut self) -> Option<SpaceHash> {
        self.due_again.pop_first()
    }

    /// For one that was due. `None` if its shard has failed.
    pub fn on_answer(&mut self, asked: HashRange, end: Option<End>) {
        match end.filter(|it| it.last < asked.last) {
            Some(end) => self.due.push(HashRange { first: end.last + 1, ..asked }),
            None => self.missing -= 1,
        }
    }

    pub fn learn(&mut self, end: End) {
        self.known.insert(end.position.log, end);
        self.resting.insert(end.position.log);
    }

    pub fn ask_again(&mut self) {
        self.due_again.append(&mut self.resting);
    }

    /// How many shards, at least, have neither answered nor failed.
    pub fn missing(&self) -> usize {
        self.missing
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    pub fn at(&self, hash: SpaceHash) -> Option<End> {
        self.known.range(..=hash).next_back().map(|(_, &end)| end).filter(|end| hash <= end.last)
    }

    /// Tracks that cover `whole` and lack nothing, if all those ends are known.
    pub fn tracks(&self, whole: HashRange) -> Option<Vec<Track>> {
        let (mut tracks, mut next) = (Vec::new(), Some(whole.first));
        while let Some(first) = next {
            let End { position, era, last } = self.at(first)?;
            let range = HashRange { first, last: last.min(whole.last) };
            tracks.push(Track { range, position: Some(position), era: Some(era), stretches: Vec::new() });
            next = (last < whole.last).then(|| last + 1);
        }
        Some(tracks)
    }
}
