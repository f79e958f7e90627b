//! Which of the work that is pending in a backup its space still has.

use tidewell_model::HashMap;
use tidewell_model::backup::StoredRow;

use crate::format::contents::read;
use crate::format::rows::{
    DEFERRED_CHANGES, DUE_TIMERS, DueTimer, EVENTS, HELD, OUTBOX, REQUESTS, TIMERS, Timer, TimerKey,
};
use crate::format::{Family, Reader, Row, Span, name_in, pair_in};
use crate::problem::{Result, absent_if_malformed};

/// One step looks at no more keys of a kind.
const SEARCHED_KEYS: usize = 200_000;

pub(super) struct PendingWork<'a> {
    stored: Reader<'a>,
    /// By tag, the first numbers of keys under their second, which stays the same when a row moves.
    places: HashMap<u8, HashMap<u64, u64>>,
    /// The keys of the timers that are behind a marker, by their numbers.
    due: Option<HashMap<u64, (u64, u64)>>,
}

impl<'a> PendingWork<'a> {
    pub fn of(stored: Reader<'a>) -> Self {
        Self { stored, places: HashMap::default(), due: None }
    }

    pub fn has(&mut self, saved: &StoredRow) -> Result<bool> {
        Ok(absent_if_malformed(self.compare(saved))?.unwrap_or(false))
    }

    /// `None` if nothing is in its place.
    fn compare(&mut self, row: &StoredRow) -> Result<Option<bool>> {
        Ok(if let Some((key, timer)) = read(&TIMERS, row)? {
            self.compare_timer(pair_in(key).ok_or(TIMERS.malformed())?, &timer)?
        } else if let Some((_, DueTimer { timer_key, timer })) = read(&DUE_TIMERS, row)? {
            self.compare_timer(timer_key, &timer)?
        } else if let Some((_, event)) = read(&EVENTS, row)? {
            self.stored.get(&EVENTS, &event.seq)?.map(|now| now.id == event.id)
        } else if let Some((key, effect)) = read(&OUTBOX, row)? {
            let target = key.split_inclusive(|&byte| byte == 0).next().and_then(name_in);
            let key = (target.ok_or(OUTBOX.malformed())?, effect.place.number);
            self.stored.get(&OUTBOX, &key)?.map(|now| now.place == effect.place)
        } else if let Some((key, request)) = read(&REQUESTS, row)? {
            let (_, seq) = pair_in(key).ok_or(REQUESTS.malformed())?;
            self.find(&REQUESTS, seq)?.map(|now| now.leadership == request.leadership)
        } else if let Some((key, change)) = read(&DEFERRED_CHANGES, row)? {
            let key = pair_in(key).ok_or(DEFERRED_CHANGES.malformed())?;
            self.stored.get(&DEFERRED_CHANGES, &key)?.map(|now| now.payload == change.payload)
        } else {
            None
        })
    }

    fn compare_timer(&mut self, (due, number): TimerKey, saved: &Timer) -> Result<Option<bool>> {
        let waiting = match self.stored.get(&TIMERS, &(due, number))? {
            // It may have got its date since.
            None if due >= HELD => self.find(&TIMERS, number)?,
            found => found,
        };
        let now = waiting.or(self.find_due(number)?);
        Ok(now.map(|now| (now.set_at, &now.letter) == (saved.set_at, &saved.letter)))
    }

    fn find_due(&mut self, number: u64) -> Result<Option<Timer>> {
        if self.due.is_none() {
            let due = self.due.insert(HashMap::default());
            self.stored.scan(&DUE_TIMERS, &Span::all(), |key, row| {
                due.extend(DUE_TIMERS.decode(row).ok().map(|it| it.timer_key.1).zip(pair_in(key)));
                Ok(due.len() < SEARCHED_KEYS)
            })?;
        }
        let Some(key) = self.due.as_ref().and_then(|due| due.get(&number)) else { return Ok(None) };
        Ok(self.stored.get(&DUE_TIMERS, key)?.map(|due| due.timer))
    }

    fn find<R: Row, O>(&mut self, family: &Family<(u64, u64), R, O>, number: u64) -> Result<Option<R>> {
        if !self.places.contains_key(&family.tag) {
            let places = self.places.entry(family.tag).or_default();
            self.stored.scan(family, &Span::all(), |key, _| {
                places.extend(pair_in(key).map(|(place, number)| (number, place)));
                Ok(places.len() < SEARCHED_KEYS)
            })?;
        }
        self.places[&family.tag]
            .get(&number)
            .map_or(Ok(None), |&place| self.stored.get(family, &(place, number)))
    }
}
