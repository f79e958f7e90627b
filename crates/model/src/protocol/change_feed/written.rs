//! The text in which a consumer carries its cursor.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::cursor::Pace;
use super::{Cursor, Portion, Position, Stretch, Track};
use crate::era::Era;
use crate::storage::HashRange;
use crate::version::{SEVENTH, Version};
use crate::{ApiError, ErrorCode, Leadership, SpaceHash, wire};

/// Consumers store cursors, so later layouts are further variants.
#[derive(Serialize, Deserialize)]
enum Written {
    First {
        origin: [u8; 8],
        portion: Portion,
        is_current: bool,
        turn: usize,
        tracks: Vec<FirstTrack>,
    },
    /// From version 7. Each track comes with how much wider it is than the one before, which is mostly next to nothing.
    Second {
        origin: [u8; 8],
        portion: Portion,
        pace: Pace,
        turn: usize,
        tracks: Vec<(i64, Place)>,
    },
}

#[derive(Serialize, Deserialize)]
struct FirstTrack {
    last: [u8; 8],
    /// The log is given by how far it begins below the track, which is mostly 0.
    position: Option<(u64, u64, Leadership)>,
    era: Option<Era>,
    stretches: Vec<Stretch>,
}

/// A track without its range. One that has no position has been given nothing.
#[derive(Serialize, Deserialize)]
enum Place {
    Unread {
        era: Option<Era>,
        resets: bool,
    },
    /// In the log that begins where it does, with all of its state given.
    At(Row),
    /// The same with none given, since the log had dropped what it lacked.
    Anew(Row),
    Other {
        log_below: u64,
        row: Row,
        stretches: Vec<Stretch>,
    },
}

#[derive(Serialize, Deserialize)]
struct Row(u64, Leadership, Era);

impl Place {
    fn of(track: &Track) -> Self {
        let Some(Position { log, row, author }) = track.position else {
            return Self::Unread { era: track.era, resets: track.lacks_all().unwrap_or(true) };
        };
        let row = Row(row, author, track.era.unwrap_or_default());
        match track.range.first - log {
            0 if track.stretches.is_empty() => Self::At(row),
            0 if track.lacks_all() == Some(true) => Self::Anew(row),
            log_below => Self::Other { log_below, row, stretches: track.stretches.clone() },
        }
    }

    fn with_range(self, range: HashRange) -> Option<Track> {
        let (log_below, Row(row, author, era), stretches) = match self {
            Self::Unread { era, resets } => return Some(Track::unread(range, era, resets)),
            Self::At(row) => (0, row, Vec::new()),
            Self::Anew(row) => (0, row, Track::unread(range, None, true).stretches),
            Self::Other { log_below, row, stretches } => (log_below, row, stretches),
        };
        let position = Position { log: range.first.checked_sub(log_below)?, row, author };
        Some(Track { range, position: Some(position), era: Some(era), stretches }).filter(Track::is_valid)
    }
}

impl FirstTrack {
    fn of(Track { range, position, era, stretches }: &Track) -> Self {
        let position = position.map(|it| (range.first - it.log, it.row, it.author));
        Self { last: range.last.to_be_bytes(), position, era: *era, stretches: stretches.clone() }
    }

    fn into_last_and_place(self) -> (SpaceHash, Place) {
        let Self { last, position, era, stretches } = self;
        let place = match position {
            Some((log_below, row, author)) => {
                Place::Other { log_below, row: Row(row, author, era.unwrap_or_default()), stretches }
            }
            // Release 0.6.0 gave out some with no stretch, from `now`. Nobody can tell what has been committed since.
            None => Place::Unread { era, resets: stretches.first().is_none_or(|it| it.resets) },
        };
        (SpaceHash::from_be_bytes(last), place)
    }
}

/// It shows a cursor that was cut short, or is another change feed's.
fn seal(name: &str, bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(&[name.as_bytes(), &[0], bytes].concat()) as u32).to_le_bytes()
}

impl Cursor {
    /// Clients put a longer text into a request's body, since many proxies take no URL of 8 KiB.
    pub const LONGEST_IN_URL: usize = 7_000;

    /// For the change feed of this name, in a layout that every node of a cluster with this version reads.
    pub fn to_text(&self, name: &str, version: Version) -> String {
        let (&Self { portion, pace, turn, .. }, origin) = (self, self.origin.to_le_bytes());
        let written = if version < SEVENTH {
            let tracks = self.tracks.iter().map(FirstTrack::of).collect();
            Written::First { origin, portion, is_current: self.is_current(), turn, tracks }
        } else {
            let tracks = self.tracks.iter().scan(0, |width: &mut u64, track| {
                let before = std::mem::replace(width, track.range.last - track.range.first);
                Some((width.wrapping_sub(before).cast_signed(), Place::of(track)))
            });
            Written::Second { origin, portion, pace, turn, tracks: tracks.collect() }
        };
        let mut bytes = postcard::to_stdvec(&written).expect("encoding into memory");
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
        let (origin, portion, pace, turn, places): (_, _, _, _, Vec<_>) = match wire::whole(bytes).ok()? {
            Written::First { origin, portion, is_current, turn, tracks } => {
                let pace = match turn {
                    _ if is_current => Pace::Current,
                    0 => Pace::Unknown,
                    _ => Pace::Behind { needs: 0 },
                };
                (
                    origin,
                    portion,
                    pace,
                    turn,
                    tracks.into_iter().map(FirstTrack::into_last_and_place).collect(),
                )
            }
            Written::Second { origin, portion, pace, turn, tracks } => {
                let start = (portion.is_valid().then(|| portion.range())?.first.wrapping_sub(1), 0);
                let places =
                    tracks.into_iter().scan(start, |(last, width): &mut (u64, u64), (wider, place)| {
                        *width = width.wrapping_add_signed(wider);
                        *last = last.wrapping_add(1).wrapping_add(*width);
                        Some((*last, place))
                    });
                (origin, portion, pace, turn, places.collect())
            }
        };
        let whole = portion.is_valid().then(|| portion.range())?;
        let mut next = Some(whole.first);
        let read = |(last, place): (SpaceHash, Place)| {
            let first = std::mem::replace(&mut next, last.checked_add(1))?;
            place.with_range(HashRange::try_from((first, last)).ok()?)
        };
        let tracks: Vec<Track> = places.into_iter().map(read).collect::<Option<_>>()?;
        let is_whole = tracks.last()?.range.last == whole.last && turn < tracks.len();
        is_whole.then(|| Self { origin: u64::from_le_bytes(origin), portion, pace, tracks, turn })
    }
}

#[cfg(test)]
mod tests {
    use super::super::Begun;
    use super::super::cursor::tests::with_tracks;
    use super::*;
    use crate::version::SIXTH;

    #[test]
    fn a_cursor_takes_seventeen_characters_for_each_shard_and_only_its_whole_text_is_taken() {
        let mut cursor = with_tracks(200);
        for track in cursor.tracks.iter_mut().skip(20) {
            track.stretches = Track::unread(track.range, None, true).stretches;
        }
        let text = cursor.to_text("a", SEVENTH);
        assert!(text.len() <= 17 * 200, "{}", text.len());
        assert_eq!(Cursor::from_text("a", &format!("{text}\r\n")), Ok(cursor));
        assert!(Cursor::from_text("b", &text).is_err());
        assert!((0..text.len()).all(|length| Cursor::from_text("a", &text[..length]).is_err()));
    }

    #[test]
    fn the_text_of_a_cursor_has_not_changed() {
        let mut cursor = with_tracks(2);
        cursor.tracks[0].take_back(5);
        let begun = Begun { space: "acme".parse().unwrap(), through: "a/1".parse().unwrap() };
        cursor.tracks[0].stretches[0].begun = Some(begun);
        let texts = [
            "AAcAAAAAAAAAAQEAAAJ__________wEAgMLXL_______AQEBBQUBBGFjbWUDYS8xAf__________AQCAwtcv______8BAQCeutZD",
            "AQcAAAAAAAAAAQEBAAL-__________8BAwCAwtcv______8BAQUFAQRhY21lA2EvMQEAAYDC1y_______wH0cl12",
        ];
        for (version, text) in [SIXTH, SEVENTH].into_iter().zip(texts) {
            assert_eq!(cursor.to_text("a", version), text);
            assert_eq!(Cursor::from_text("a", text).as_ref(), Ok(&cursor));
        }
    }

    #[test]
    fn a_track_from_now_that_an_earlier_release_left_without_a_position_is_reset() {
        let mut cursor = with_tracks(2);
        (cursor.tracks[1].position, cursor.tracks[1].era) = (None, None);
        let read = Cursor::from_text("a", &cursor.to_text("a", SIXTH)).unwrap();
        assert_eq!(
            read.tracks,
            [cursor.tracks[0].clone(), Track::unread(cursor.tracks[1].range, None, true)]
        );
    }
}
