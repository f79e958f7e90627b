//! Taking a cursor one page further: which shards to ask, and what their answers make of it.
//!
//! All shards are asked at once where their logs [end](super::ends). Strides are then fetched for the tracks that fall
//! short of that, as far as the page has room. A page may be finished at any moment.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::cursor::Pace;
use super::ends::{End, Ends};
use super::{Ask, Cursor, Portion, Source, Stride, Track};
use crate::storage::HashRange;
use crate::{ApiError, ErrorCode, Millis, SpaceHash};

/// The state of so many shards is read at a time, since a cursor names a hash or a document for each.
const STATES_AT_ONCE: usize = 4;
/// A heavier stride would keep a reader, and a link, from others for too long.
const FEWEST_STRIDES_PER_PAGE: usize = 4;
const MOST_STRIDES_PER_PAGE: usize = 512;
/// The same before version 7, when each stride may pass its weight by a large commit.
const MOST_UNBOUNDED_STRIDES: usize = 16;
/// A consumer that is behind fetches so many strides without waiting to hear where their logs end.
const GUESSES: usize = 16;
/// So many pauses after the last shard has told its end, a page fetches nothing more.
const MOST_PAUSES: u32 = 3;

/// Tells an answer's ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket(Purpose);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Purpose {
    End(HashRange),
    EndAgain,
    /// The first hash of its track, and how often that has been fetched.
    Fetch(SpaceHash, u32),
}

/// A track, and what this page knows of it.
struct Slot {
    track: Track,
    fetches: u32,
    /// Only a fetch vouches for a position that is beyond the known end.
    is_fresh: bool,
    /// It has had all that was committed before the page began.
    is_current: bool,
    /// A hasty ask has not got it to the end.
    must_confirm: bool,
    has_failed: bool,
    /// What one of its strides has been found to weigh, at least.
    needs: usize,
    /// That was too much for its last fetch.
    was_too_heavy: bool,
}

impl Slot {
    fn new(track: Track) -> Self {
        let (fetches, is_fresh, is_current, must_confirm, has_failed, needs, was_too_heavy) =
            Default::default();
        Self { track, fetches, is_fresh, is_current, must_confirm, has_failed, needs, was_too_heavy }
    }

    fn may_hasten(&self) -> bool {
        self.track.position.is_some() && self.track.stretches.is_empty() && !self.must_confirm
    }
}

struct Fetch {
    room: usize,
    is_hasty: bool,
    /// Its log's end was not known.
    is_guess: bool,
}

pub struct Reading {
    source: Source,
    origin: u64,
    portion: Portion,
    full_weight: usize,
    ends: Ends,
    /// By their first hashes, as are the fetches. A reading from `now` has none.
    slots: BTreeMap<SpaceHash, Slot>,
    fetches: BTreeMap<SpaceHash, Fetch>,
    /// The first hash of the track whose turn it is.
    turn: SpaceHash,
    /// The [ranks](Self::rank) of the slots that are to be fetched.
    due: BTreeSet<(u32, SpaceHash)>,
    /// Since every shard has answered or failed.
    pauses: u32,
    /// For the stride whose turn it is.
    lacks_room: bool,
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
    /// How often [`Self::on_pause`] is to be called.
    pub const PAUSE: Millis = 500;

    /// Shards are thought to have the ranges `shards`. From version 7, only a page of one stride passes `full_weight`.
    pub fn new(source: Source, cursor: &Cursor, shards: &[HashRange], full_weight: usize) -> Self {
        let Cursor { origin, portion, pace, ref tracks, turn } = *cursor;
        let firsts = shards.iter().copied().chain(tracks.iter().map(|it| it.range)).map(|it| it.first);
        let mut reading = Self {
            full_weight,
            slots: tracks.iter().map(|it| (it.range.first, Slot::new(it.clone()))).collect(),
            turn: tracks[turn].range.first,
            ends: Ends::new(portion.range(), firsts),
            ..Self::from_now(source, origin, portion, &[])
        };
        if let Pace::Behind { needs } = pace {
            let slot = reading.slot(reading.turn);
            // A client may have made it up.
            (slot.needs, slot.was_too_heavy) = (needs.min(u32::MAX as usize), needs > 0);
            let in_turn = tracks[turn..].iter().chain(&tracks[..turn]).map(|it| it.range.first);
            let guesses =
                in_turn.filter(|it| reading.slots[it].may_hasten() || reading.slots[it].was_too_heavy);
            reading.due = guesses.take(GUESSES).map(|it| reading.rank(it)).collect();
        }
        reading
    }

    /// Its page is empty, and has a cursor at the end of every log. Otherwise it fails.
    pub fn from_now(source: Source, origin: u64, portion: Portion, shards: &[HashRange]) -> Self {
        let ends = Ends::new(portion.range(), shards.iter().map(|it| it.first));
        let (slots, fetches, turn, due, pauses, lacks_room) = Default::default();
        let (records, weight, error, is_astray) = Default::default();
        Self {
            source,
            origin,
            portion,
            full_weight: 1,
            ends,
            slots,
            fetches,
            turn,
            due,
            pauses,
            lacks_room,
            records,
            weight,
            error,
            is_astray,
        }
    }

    /// What the page has, and has set aside for the fetches under way.
    pub fn taken_weight(&self) -> usize {
        self.weight + self.fetches.values().map(|it| it.room).sum::<usize>()
    }

    /// To be sent to the leader of its track's hash. A fetch asks for at most `spare`, unless one commit weighs more.
    pub fn next_ask(&mut self, spare: usize) -> Option<(Ticket, Ask)> {
        let (purpose, first) = match self.ends.next_due() {
            Some(range) => (Purpose::End(range), range.first),
            None if let Some(log) = self.ends.next_due_again() => (Purpose::EndAgain, log),
            None => return self.next_fetch(spare),
        };
        Some((Ticket(purpose), self.source.ask(End::question(first), 1, 1, false)))
    }

    fn next_fetch(&mut self, spare: usize) -> Option<(Ticket, Ask)> {
        if self.is_astray || self.is_half_full() || self.pauses >= MOST_PAUSES {
            return None;
        }
        self.lacks_room = false;
        let first = self.next_in_turn()?;
        let (full, slot, is_guess) = (self.full_weight, &self.slots[&first], self.ends.at(first).is_none());
        let room = full.saturating_sub(self.taken_weight());
        let sharing = match slot.track.stretches.is_empty() {
            true if is_guess => self.due.len(),
            true => self.due.len() + self.ends.missing(),
            false => STATES_AT_ONCE.min(self.due.len() + self.ends.missing()),
        };
        let most = if self.source.has_conditions() { MOST_STRIDES_PER_PAGE } else { MOST_UNBOUNDED_STRIDES };
        let share = room.saturating_sub(slot.needs) / sharing;
        let weight = share.clamp(full / most, full / FEWEST_STRIDES_PER_PAGE).min(spare).max(1);
        let fetch = Fetch { room: weight + slot.needs, is_hasty: slot.may_hasten(), is_guess };
        // No other passes it, or it might never find room.
        self.lacks_room = fetch.room > room && room < full;
        if self.lacks_room {
            return None;
        }
        let ask = self.source.ask(slot.track.clone(), weight, fetch.room, fetch.is_hasty);
        self.due.remove(&self.rank(first));
        self.fetches.insert(first, fetch);
        let slot = self.slot(first);
        (slot.fetches, slot.was_too_heavy) = (slot.fetches + 1, false);
        Some((Ticket(Purpose::Fetch(first, slot.fetches)), ask))
    }

    fn next_in_turn(&self) -> Option<SpaceHash> {
        let reads_state = |(first, slot): &(&SpaceHash, &Slot)| match self.fetches.contains_key(first) {
            true => !slot.track.stretches.is_empty(),
            // One whose shard has failed holds up no other.
            false => {
                let is_reachable = self.ends.missing() > 0 || self.ends.at(**first).is_some();
                slot.track.is_amid_its_state() && is_reachable && !slot.has_failed
            }
        };
        let may_begin =
            std::cell::LazyCell::new(|| self.slots.iter().filter(reads_state).count() < STATES_AT_ONCE);
        self.due.iter().map(|(_, rank)| rank.wrapping_add(self.turn)).find(|first| {
            let track = &self.slots[first].track;
            track.stretches.is_empty() || track.is_amid_its_state() || *may_begin
        })
    }

    /// Each has its first stride before any has its second, and they go round from the one whose turn it is.
    fn rank(&self, first: SpaceHash) -> (u32, SpaceHash) {
        let slot = &self.slots[&first];
        (if slot.was_too_heavy { 0 } else { 1 + slot.fetches }, first.wrapping_sub(self.turn))
    }

    fn slot(&mut self, first: SpaceHash) -> &mut Slot {
        self.slots.get_mut(&first).expect("a track keeps its first hash")
    }

    /// The rest of such a page is not worth another wait.
    fn is_half_full(&self) -> bool {
        2 * self.weight >= self.full_weight
    }

    fn is_full(&self) -> bool {
        self.is_half_full() || self.lacks_room
    }

    pub fn on_answer(&mut self, Ticket(purpose): Ticket, answer: Result<Stride, ApiError>) {
        self.is_astray |= matches!(answer, Ok(Stride::Astray));
        let end = answer.as_ref().ok().and_then(End::in_answer);
        match purpose {
            Purpose::Fetch(first, number) if self.slots[&first].fetches == number => {
                self.fetches.remove(&first).into_iter().for_each(|it| self.on_stride(first, &it, &answer));
            }
            Purpose::Fetch(..) => {}
            Purpose::End(asked) => {
                self.ends.on_answer(asked, end);
                self.error = self.error.take().or(answer.err());
                end.into_iter().for_each(|end| self.on_end(end));
            }
            Purpose::EndAgain => end.into_iter().for_each(|end| self.on_end(end)),
        }
    }

    fn on_end(&mut self, end: End) {
        self.ends.learn(end);
        self.divide_unread_at(end.position.log);
        let firsts = self.slots.range(end.position.log..=end.last).map(|(&first, _)| first);
        Vec::from_iter(firsts).into_iter().for_each(|first| self.review(first));
    }

    /// So that the state of several shards can be read at once.
    fn divide_unread_at(&mut self, hash: SpaceHash) {
        if let Some((first, Slot { track, .. })) = self.slots.range_mut(..hash).next_back()
            && track.position.is_none()
            && track.range.contains(hash)
            && !self.fetches.contains_key(first)
        {
            let upper = track.split_off(hash);
            self.slots.insert(hash, Slot::new(upper));
            self.review(hash);
        }
    }

    /// Holds a slot against the end of its log, if that is known.
    fn review(&mut self, first: SpaceHash) {
        let Some(end) = self.ends.at(first).filter(|_| !self.fetches.contains_key(&first)) else { return };
        let (rank, slot) = (self.rank(first), self.slot(first));
        if end.is_reached_by(&slot.track, slot.is_fresh) {
            (slot.is_current, slot.track.era) = (true, Some(end.era));
            self.due.remove(&rank);
        } else if !slot.has_failed {
            self.due.insert(rank);
            end.last.checked_add(1).into_iter().for_each(|next| self.divide_unread_at(next));
        }
    }

    fn on_stride(&mut self, first: SpaceHash, fetch: &Fetch, answer: &Result<Stride, ApiError>) {
        match answer {
            // Only before version 7 can others have taken its room.
            Ok(Stride::Taken { .. }) if self.weight >= self.full_weight => {}
            Ok(Stride::Taken { records, weight, tracks }) => {
                self.records.extend((!records.is_empty()).then(|| records.clone()));
                self.weight += weight;
                for (track, is_at_the_end) in tracks {
                    let first = track.range.first;
                    let slot = self.slots.entry(first).or_insert_with(|| Slot::new(track.clone()));
                    (slot.track, slot.is_fresh) = (track.clone(), true);
                    slot.is_current &= track.stretches.is_empty();
                    slot.must_confirm |= *is_at_the_end && fetch.is_hasty && !fetch.is_guess;
                    match *is_at_the_end && !fetch.is_hasty {
                        true => slot.is_current = true,
                        false => self.review(first),
                    }
                }
                return;
            }
            Ok(Stride::TooHeavy(weight)) => {
                let slot = self.slot(first);
                (slot.needs, slot.was_too_heavy) = (*weight, true);
            }
            Ok(Stride::Unsure | Stride::Astray) => self.slot(first).must_confirm = true,
            Err(error) => (self.slot(first).has_failed, self.error) = (true, Some(error.clone())),
        }
        self.review(first);
    }

    /// While some shards are silent, the others are asked again, and get the room that was kept for a guess.
    pub fn on_pause(&mut self) {
        if self.ends.missing() == 0 {
            self.pauses += 1;
        } else if !self.slots.is_empty() && !self.ends.is_empty() {
            self.ends.ask_again();
            self.fetches.retain(|&first, fetch| !fetch.is_guess || self.ends.at(first).is_some());
        }
    }

    /// Once there is no next ask: whether further answers are not worth waiting for.
    pub fn is_done(&self) -> bool {
        let has_enough = self.ends.missing() == 0 || self.is_full() && !self.ends.is_empty();
        self.is_astray || has_enough && self.fetches.is_empty()
    }

    /// A shard that fails holds up no other. Its error is told once the others have nothing more.
    pub fn finish(mut self) -> Result<Page, ApiError> {
        if self.is_astray {
            return Ok(Page::Astray);
        }
        let error = self.error.take();
        let next = match self.slots.is_empty() {
            true => self.ends.tracks(self.portion.range()).map(|it| self.cursor(Pace::Current, it, 0)),
            false => Some(self.next_cursor()).filter(|next| {
                let is_stuck = error.is_some() && self.records.is_empty() && self.due.is_empty();
                // Only a leader that has confirmed that it leads can tell that the change feed still exists.
                !self.ends.is_empty() && (next.is_current() || !is_stuck)
            }),
        };
        let silence =
            || ApiError::new(ErrorCode::Unavailable, "not every shard has told where its changes end");
        let next = next.ok_or_else(|| error.unwrap_or_else(silence))?;
        Ok(Page::Records { records: self.records, weight: self.weight, next })
    }

    fn next_cursor(&self) -> Cursor {
        let lacking = self.slots.iter().filter(|(_, it)| !it.is_current && !it.has_failed);
        let turn = lacking.map(|(&first, _)| first).min_by_key(|&it| self.rank(it));
        let pace = match turn {
            _ if self.slots.values().all(|it| it.is_current) => Pace::Current,
            Some(first) if self.is_full() || self.slots[&first].was_too_heavy => {
                Pace::Behind { needs: self.slots[&first].needs }
            }
            _ => Pace::Unknown,
        };
        let mut tracks = Vec::from_iter(self.slots.values().map(|it| it.track.clone()));
        tracks.dedup_by(|upper, lower| {
            let unread =
                |it: &Track| it.lacks_all().filter(|_| it.position.is_none()).map(|resets| (it.era, resets));
            let both =
                unread(lower).filter(|&it| unread(upper) == Some(it) && turn != Some(upper.range.first));
            let range = HashRange { last: upper.range.last, ..lower.range };
            both.map(|(era, resets)| *lower = Track::unread(range, era, resets)).is_some()
        });
        let turn = tracks.iter().position(|it| Some(it.range.first) == turn).unwrap_or(0);
        self.cursor(pace, tracks, turn)
    }

    fn cursor(&self, pace: Pace, tracks: Vec<Track>, turn: usize) -> Cursor {
        Cursor { origin: self.origin, portion: self.portion, pace, tracks, turn }
    }
}
