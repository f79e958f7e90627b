//! Taking a cursor one page further: which shards to ask, and what their answers make of it.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{Ask, Cursor, Stride, Track};
use crate::{ApiError, SpaceHash, Text};

const ASKED_AT_ONCE: usize = 12;
/// The state of so many shards is read at a time, since a cursor names a document for each.
const STATES_AT_ONCE: usize = 4;
const STRIDES_PER_PAGE: usize = 8;

pub struct Reading {
    /// Without its tracks.
    cursor: Cursor,
    prefix: Text,
    full_weight: usize,
    due: VecDeque<Track>,
    asked: Vec<Track>,
    /// Those that lack nothing, and those whose shard has failed.
    done: Vec<Track>,
    records: Vec<Bytes>,
    weight: usize,
    error: Option<ApiError>,
    is_astray: bool,
}

#[derive(Debug)]
pub enum Page {
    Records {
        /// In each space's order.
        records: Vec<Bytes>,
        weight: usize,
        next: Cursor,
    },
    /// The consumer must begin again.
    Astray,
}

impl Reading {
    /// No further shard is asked once the page has `full_weight`.
    pub fn new(mut cursor: Cursor, prefix: Text, full_weight: usize) -> Self {
        let mut due = VecDeque::from(std::mem::take(&mut cursor.tracks));
        due.rotate_left(cursor.turn);
        let (asked, done, records, weight, error, is_astray) = Default::default();
        Self { cursor, prefix, full_weight, due, asked, done, records, weight, error, is_astray }
    }

    /// To be sent to the leader of its track's hash. Each needs an answer before the page can be finished.
    pub fn next_ask(&mut self) -> Option<Ask> {
        if self.is_astray || self.weight >= self.full_weight || self.asked.len() >= ASKED_AT_ONCE {
            return None;
        }
        let begun = self.due.iter().chain(&self.done).filter(|it| it.has_begun_a_space()).count();
        let reading_state = begun + self.asked.iter().filter(|it| !it.stretches.is_empty()).count();
        let may_go =
            |it: &Track| it.stretches.is_empty() || it.has_begun_a_space() || reading_state < STATES_AT_ONCE;
        let track = self.due.remove(self.due.iter().position(may_go)?)?;
        self.asked.push(track.clone());
        Some(Ask { prefix: self.prefix.clone(), track, weight: self.full_weight / STRIDES_PER_PAGE })
    }

    /// For the ask whose track's range begins at `first`.
    pub fn on_answer(&mut self, first: SpaceHash, answer: Result<Stride, ApiError>) {
        let at = self.asked.iter().position(|it| it.range.first == first).expect("it was asked");
        let track = self.asked.remove(at);
        match answer {
            // Each stride may end with a large commit.
            Ok(Stride::Taken { .. }) if self.weight >= 2 * self.full_weight => self.due.push_front(track),
            Ok(Stride::Taken { records, weight, tracks }) => {
                self.records.extend((!records.is_empty()).then_some(records));
                self.weight += weight;
                for (track, is_current) in tracks {
                    if is_current { self.done.push(track) } else { self.due.push_back(track) }
                }
            }
            Ok(Stride::Astray) => self.is_astray = true,
            Err(error) => {
                self.error = Some(error);
                self.done.push(track);
            }
        }
    }

    /// A shard that fails holds up no other. Its error is told once the others have nothing more.
    pub fn finish(self) -> Result<Page, ApiError> {
        assert!(self.asked.is_empty(), "every ask has had its answer");
        if self.is_astray {
            return Ok(Page::Astray);
        }
        let (is_current, first) =
            (self.due.is_empty() && self.error.is_none(), self.due.front().map(|it| it.range));
        let mut tracks = Vec::from_iter(self.done.into_iter().chain(self.due));
        tracks.sort_by_key(|it| it.range.first);
        if let Some(error) = self.error.filter(|_| self.records.is_empty() && first.is_none()) {
            return Err(error);
        }
        let turn = tracks.iter().position(|it| Some(it.range) == first).unwrap_or(0);
        let next = Cursor { is_current, tracks, turn, ..self.cursor };
        Ok(Page::Records { records: self.records, weight: self.weight, next })
    }
}
