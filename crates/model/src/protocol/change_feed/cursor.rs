//! All that is known of a consumer, and the text in which it carries that.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Position, Stretch, Track};
use crate::era::Era;
use crate::storage::HashRange;
use crate::{ApiError, ErrorCode, Leadership, SpaceHash, wire};

const MOST_PORTIONS: u32 = 1_024;

/// One of so many equal ranges of hashes, counted from 1. Users call it a part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    number: u32,
    count: u32,
}

impl Portion {
    pub const WHOLE: Self = Self { number: 1, count: 1 };

    fn is_valid(self) -> bool {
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
    /// Its last page brought it up to date.
    pub is_current: bool,
    /// They cover its portion, in order.
    pub(super) tracks: Vec<Track>,
    /// The track that the next page begins with.
    pub(super) turn: usize,
}

/// What a new cursor gives before the changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    State,
    /// A reset of each space, and its state.
    Again,
    /// Nothing.
    Now,
}

/// Consumers store cursors, so later layouts are further variants.
#[derive(Serialize, Deserialize)]
enum Written {
    First { origin: [u8; 8], portion: Portion, is_current: bool, turn: usize, tracks: Vec<WrittenTrack> },
}

#[derive(Serialize, Deserialize)]
struct WrittenTrack {
    last: [u8; 8],
    /// The log is given by how far it begins below the track, which is mostly 0.
    position: Option<(u64, u64, Leadership)>,
    era: Option<Era>,
    stretches: Vec<Stretch>,
}

/// It shows a cursor that was cut short, or is another change feed's.
fn seal(name: &str, bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(&[name.as_bytes(), &[0], bytes].concat()) as u32).to_le_bytes()
}

impl Cursor {
    pub fn new(origin: u64, portion: Portion, start: Start) -> Self {
        let mut track = Track::unread(portion.range(), None, start == Start::Again);
        track.stretches.retain(|_| start != Start::Now);
        Self { origin, portion, is_current: false, tracks: vec![track], turn: 0 }
    }

    /// For the change feed of this name.
    pub fn to_text(&self, name: &str) -> String {
        let written = |Track { range, position, era, stretches }: &Track| WrittenTrack {
            last: range.last.to_be_bytes(),
            position: position.map(|it| (range.first - it.log, it.row, it.author)),
            era: *era,
            stretches: stretches.clone(),
        };
        let Self { origin, portion, is_current, turn, .. } = *self;
        let (origin, tracks) = (origin.to_le_bytes(), self.tracks.iter().map(written).collect());
        let mut bytes = postcard::to_stdvec(&Written::First { origin, portion, is_current, turn, tracks })
            .expect("encoding into memory");
        bytes.extend(seal(name, &bytes));
        URL_SAFE_NO_PAD.encode(bytes)
    }

    pub fn from_text(name: &str, text: &str) -> Result<Self, ApiError> {
        Self::decode(name, text.trim_ascii()).ok_or_else(|| {
            let message = format!(
                "`after` is no cursor of the feed {name:?}: give the whole `next` of one of its pages"
            );
            ApiError::new(ErrorCode::BadRequest, message)
        })
    }

    fn decode(name: &str, text: &str) -> Option<Self> {
        let bytes = URL_SAFE_NO_PAD.decode(text).ok()?;
        let (bytes, _) = bytes.split_last_chunk().filter(|(bytes, it)| **it == seal(name, bytes))?;
        let Written::First { origin, portion, is_current, turn, tracks } = wire::whole(bytes).ok()?;
        let whole = portion.is_valid().then(|| portion.range())?;
        let mut next = Some(whole.first);
        let read = |WrittenTrack { last, position, era, stretches }| {
            let range = HashRange::try_from((next?, SpaceHash::from_be_bytes(last))).ok()?;
            next = range.last.checked_add(1);
            let position = match position {
                Some((below, row, author)) => {
                    Some(Position { log: range.first.checked_sub(below)?, row, author })
                }
                None => None,
            };
            Some(Track { range, position, era, stretches }).filter(Track::is_valid)
        };
        let tracks: Vec<Track> = tracks.into_iter().map(read).collect::<Option<_>>()?;
        (tracks.last()?.range.last == whole.last && turn < tracks.len()).then(|| Self {
            origin: u64::from_le_bytes(origin),
            portion,
            is_current,
            tracks,
            turn,
        })
    }

    /// How many shards a page asks.
    pub fn tracks(&self) -> usize {
        self.tracks.len()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn with_tracks(count: u32) -> Cursor {
        let track = |number| {
            let range = Portion { number, count }.range();
            let position = Position { log: range.first, row: 100_000_000, author: Leadership::FILLER };
            Track { range, position: Some(position), era: Some(Era::SECOND), stretches: Vec::new() }
        };
        Cursor { tracks: (1..=count).map(track).collect(), ..Cursor::new(7, Portion::WHOLE, Start::State) }
    }

    #[test]
    fn a_cursor_takes_thirty_characters_for_each_shard_and_only_its_whole_text_is_taken() {
        let cursor = with_tracks(72);
        let text = cursor.to_text("a");
        assert!(text.len() <= 30 * 73, "{}", text.len());
        assert_eq!(Cursor::from_text("a", &format!("{text}\r\n")), Ok(cursor));
        assert!(Cursor::from_text("b", &text).is_err());
        assert!((0..text.len()).all(|length| Cursor::from_text("a", &text[..length]).is_err()));
    }

    #[test]
    fn the_text_of_a_cursor_has_not_changed() {
        let mut cursor = with_tracks(2);
        cursor.tracks[0].take_back(5);
        let begun = super::super::Begun { space: "acme".parse().unwrap(), through: "a/1".parse().unwrap() };
        cursor.tracks[0].stretches[0].begun = Some(begun);
        assert_eq!(
            cursor.to_text("a"),
            "AAcAAAAAAAAAAQEAAAJ__________wEAgMLXL_______AQEBBQUBBGFjbWUDYS8xAf__________AQCAwtcv______8BAQCeutZD"
        );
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
