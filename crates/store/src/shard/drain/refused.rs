//! Pairs whose targets have taken nothing. Any number of spaces may wait for one that is full or closed, so they wait in
//! a line, and only one of them asks at a time. Each that gets through lets two more try.

use std::collections::{BTreeSet, VecDeque};

use tidewell_model::outbox::{Delivery, Parcel};
use tidewell_model::{HashMap, Millis, Name};

use super::{MAX_RETRY, Pair};

/// Between the tries of a long line.
const LEAST_GAP: Millis = 100;
const FOLLOWERS: usize = 2;

/// A target, and the program if a letter comes first. What waits there waits for the same thing, whatever its source.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Door(Name, Option<Name>);

impl Door {
    /// `None` if the delivery waits for reasons of its own.
    pub fn of(delivery: &Delivery) -> Option<Self> {
        let Parcel::Knock(program) = delivery.rows.first()?.parcel.knock()? else { return None };
        (delivery.source != delivery.target).then(|| Self(delivery.target.clone(), program))
    }
}

#[derive(Debug)]
struct Line {
    sources: VecDeque<Name>,
    turn_at: Millis,
}

#[derive(Debug, Default)]
pub struct Refused {
    lines: HashMap<Door, Line>,
    turns: BTreeSet<(Millis, Door)>,
}

impl Refused {
    /// It tries again at `due` if no other waits there.
    pub fn join(&mut self, door: Door, source: Name, due: Millis) {
        let line = self.lines.entry(door).or_insert_with_key(|door| {
            self.turns.insert((due, door.clone()));
            Line { sources: VecDeque::with_capacity(1), turn_at: due }
        });
        line.sources.push_back(source);
    }

    pub fn is_due(&self, now: Millis) -> bool {
        self.turns.first().is_some_and(|(at, _)| *at <= now)
    }

    /// The next whose turn has come.
    pub fn next(&mut self, now: Millis) -> Option<Pair> {
        let (_, door) = self.turns.first().filter(|(at, _)| *at <= now)?.clone();
        self.leave(&door, now)
    }

    /// For a door that has let a pair in again.
    pub fn followers(&mut self, door: &Door, now: Millis) -> impl Iterator<Item = Pair> {
        std::iter::from_fn(move || self.leave(door, now)).take(FOLLOWERS)
    }

    fn leave(&mut self, door: &Door, now: Millis) -> Option<Pair> {
        let line = self.lines.get_mut(door)?;
        self.turns.remove(&(line.turn_at, door.clone()));
        line.turn_at = now + LEAST_GAP.max(MAX_RETRY / line.sources.len() as Millis);
        let source = line.sources.pop_front().expect("an empty line is removed");
        if line.sources.is_empty() {
            self.lines.remove(door);
        } else {
            self.turns.insert((line.turn_at, door.clone()));
        }
        Some((source, door.0.clone()))
    }
}
