//! Taking a cursor one page further: which shards to ask, and what their answers make of it.

use std::collections::VecDeque;

use bytes::Bytes;

use super::{Ask, Cursor, Stride, Track};
use crate::{ApiError, SpaceHash, Text};

/// All strides that fill a page are asked for together.
const ASKED_AT_ONCE: usize = 16;
/// The state of so many shards is read at a time, since a cursor names a document for each.
const STATES_AT_ONCE: usize = 4;
/// A heavier stride would keep a reader, and a link, from others for too long.
const FEWEST_STRIDES_PER_PAGE: usize = 4;

pub struct Reading {
    /// Without its tracks.
    cursor: Cursor,
    prefix: Text,
    full_weight: usize,
    due: VecDeque<Track>,
    asked: Vec<Ask>,
    /// A consumer that is behind need not wait for leaders to confirm that they lead, until no shard seems to have more.
    is_hasty: bool,
    /// Those that seem to lack nothing.
    unconfirmed: Vec<Track>,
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
    /// The page passes `full_weight` only by the rows with which its strides end.
    pub fn new(mut cursor: Cursor, prefix: Text, full_weight: usize) -> Self {
        let mut due = VecDeque::from(std::mem::take(&mut cursor.tracks));
        due.rotate_left(cursor.turn);
        let is_hasty = !cursor.is_current;
        let (asked, unconfirmed, done, records, weight, error, is_astray) = Default::default();
        Self {
            cursor,
            prefix,
            full_weight,
            due,
            asked,
            is_hasty,
            unconfirmed,
            done,
            records,
            weight,
            error,
            is_astray,
        }
    }

    /// To be sent to the leader of its track's hash. Each needs an answer before the page can be finished.
    pub fn next_ask(&mut self) -> Option<Ask> {
        let taken = self.weight + self.asked.iter().map(|it| it.weight).sum::<usize>();
        let (full, places) = (self.full_weight, ASKED_AT_ONCE - self.asked.len());
        let room = full.saturating_sub(taken);
        // The rest of a page that is half full is not worth another wait.
        if self.is_astray || 2 * self.weight >= full || places == 0 || room < full / ASKED_AT_ONCE {
            return None;
        }
        let begun = self.due.iter().chain(&self.done).filter(|it| it.has_begun_a_space()).count();
        let reading_state = begun + self.asked.iter().filter(|it| !it.track.stretches.is_empty()).count();
        let may_go =
            |it: &Track| it.stretches.is_empty() || it.has_begun_a_space() || reading_state < STATES_AT_ONCE;
        let track = self.due.remove(self.due.iter().position(may_go)?)?;
        let sharing =
            if track.stretches.is_empty() { places } else { STATES_AT_ONCE }.min(1 + self.due.len());
        let weight = (room / sharing).clamp(full / ASKED_AT_ONCE, full / FEWEST_STRIDES_PER_PAGE);
        let is_hasty = self.is_hasty && track.position.is_some() && track.stretches.is_empty();
        self.asked.push(Ask { prefix: self.prefix.clone(), track, weight, is_hasty });
        self.asked.last().cloned()
    }

    /// For the ask whose track's range begins at `first`.
    pub fn on_answer(&mut self, first: SpaceHash, answer: Result<Stride, ApiError>) {
        let at = self.asked.iter().position(|it| it.track.range.first == first).expect("it was asked");
        let Ask { track, is_hasty, .. } = self.asked.remove(at);
        match answer {
            // Each stride may end with a large commit.
            Ok(Stride::Taken { .. }) if self.weight >= 2 * self.full_weight => self.due.push_front(track),
            Ok(Stride::Taken { records, weight, tracks }) => {
                self.records.extend((!records.is_empty()).then_some(records));
                self.weight += weight;
                for (track, is_current) in tracks {
                    match is_current {
                        true if is_hasty => self.unconfirmed.push(track),
                        true => self.done.push(track),
                        false => self.due.push_back(track),
                    }
                }
            }
            Ok(Stride::Astray) => self.is_astray = true,
            Ok(Stride::Unsure) => {
                self.is_hasty = false;
                self.due.push_front(track);
            }
            Err(error) => {
                self.error = Some(error);
                self.done.push(track);
            }
        }
        // With an error, the page cannot bring the consumer up to date.
        if self.due.is_empty() && self.asked.is_empty() && self.error.is_none() {
            self.is_hasty = false;
            self.due.extend(self.unconfirmed.drain(..));
        }
    }

    /// A shard that fails holds up no other. Its error is told once the others have nothing more.
    pub fn finish(self) -> Result<Page, ApiError> {
        assert!(self.asked.is_empty(), "every ask has had its answer");
        if self.is_astray {
            return Ok(Page::Astray);
        }
        let (is_current, first) = (
            self.due.is_empty() && self.unconfirmed.is_empty() && self.error.is_none(),
            self.due.front().map(|it| it.range),
        );
        let mut tracks = Vec::from_iter(self.done.into_iter().chain(self.unconfirmed).chain(self.due));
        tracks.sort_by_key(|it| it.range.first);
        if let Some(error) = self.error.filter(|_| self.records.is_empty() && first.is_none()) {
            return Err(error);
        }
        let turn = tracks.iter().position(|it| Some(it.range) == first).unwrap_or(0);
        let next = Cursor { is_current, tracks, turn, ..self.cursor };
        Ok(Page::Records { records: self.records, weight: self.weight, next })
    }
}

#[cfg(test)]
mod tests {
    use super::super::cursor::tests::with_tracks;
    use super::*;

    const FULL: usize = 1 << 20;

    /// Answers all asks in rounds. `lacking` has the weight that each shard has yet to give. Returns the weight of each round.
    fn read_page(cursor: &mut Cursor, lacking: &mut [usize]) -> Vec<usize> {
        let firsts = Vec::from_iter(cursor.tracks.iter().map(|it| it.range.first));
        let (mut reading, mut rounds) = (Reading::new(cursor.clone(), Text::default(), FULL), Vec::new());
        while let asks @ [_, ..] = &Vec::from_iter(std::iter::from_fn(|| reading.next_ask()))[..] {
            let answer = |Ask { track, weight, .. }: &Ask| {
                let left = &mut lacking[firsts.binary_search(&track.range.first).unwrap()];
                let weight = *weight.min(left);
                *left -= weight;
                let tracks = vec![(track.clone(), *left == 0)];
                reading.on_answer(
                    track.range.first,
                    Ok(Stride::Taken { records: Bytes::new(), weight, tracks }),
                );
                weight
            };
            rounds.push(asks.iter().map(answer).sum());
        }
        let Ok(Page::Records { weight, next, .. }) = reading.finish() else { panic!("no shard has failed") };
        assert_eq!(weight, rounds.iter().sum::<usize>(), "nothing is read in vain");
        *cursor = next;
        rounds
    }

    #[test]
    fn a_consumer_that_is_behind_gets_each_page_in_one_round_and_from_all_shards_in_turn() {
        let (mut cursor, mut lacking) = (with_tracks(72), [FULL; 72]);
        for _ in 0..9 {
            assert_eq!(read_page(&mut cursor, &mut lacking), [FULL]);
        }
        assert_eq!(lacking, [FULL - FULL / 8; 72]);
    }

    #[test]
    fn a_shard_that_alone_is_behind_gets_the_room_of_the_others() {
        let (mut cursor, mut lacking) = (with_tracks(16), [0; 16]);
        lacking[15] = FULL / 2;
        assert_eq!(read_page(&mut cursor, &mut lacking), [FULL / 16, FULL / 4, 3 * FULL / 16]);
        assert!(!cursor.is_current);
        assert_eq!(read_page(&mut cursor, &mut lacking), [0, 0]);
        assert!(cursor.is_current);
    }

    #[test]
    fn only_confirmed_answers_bring_a_consumer_up_to_date_and_a_failed_shard_is_told() {
        let at_end = |ask: &Ask| {
            Ok(Stride::Taken { records: Bytes::new(), weight: 0, tracks: vec![(ask.track.clone(), true)] })
        };
        let read = |of_first: &dyn Fn(&Ask) -> Result<Stride, ApiError>| {
            let (mut reading, mut haste) = (Reading::new(with_tracks(2), Text::default(), FULL), Vec::new());
            while let Some(ask) = reading.next_ask() {
                haste.push(ask.is_hasty);
                let first = ask.track.range.first;
                reading.on_answer(first, if first == 0 { of_first(&ask) } else { at_end(&ask) });
            }
            (
                haste,
                reading
                    .finish()
                    .ok()
                    .map(|page| matches!(page, Page::Records { next, .. } if next.is_current)),
            )
        };
        assert_eq!(read(&at_end), (vec![true, true, false, false], Some(true)));
        let behind = |ask: &Ask| if ask.is_hasty { Ok(Stride::Unsure) } else { at_end(ask) };
        assert_eq!(read(&behind), (vec![true, false, false], Some(true)));
        assert_eq!(
            read(&|_| Err(ApiError::new(crate::ErrorCode::Unavailable, "down"))),
            (vec![true, true], None)
        );
    }
}
