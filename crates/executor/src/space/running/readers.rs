//! Who may go on reading once a thread's memory has run out.
//!
//! Jobs line up as their loads come. One at a time may read much. Of the others the nth may read an nth of a fixed
//! amount, so the first ones always finish, and what all of them hold hardly grows with their number.
//! Derived values have lines of their own, since a run that has its turn may be kept standing until they have caught up.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use crate::size::MIB;

/// A job that has read more needs the thread's one turn.
const SMALL_READS: usize = 2 * MIB;
const SHARED_BY_SMALL_READS: usize = 32 * MIB;

/// A job leaves its line by dropping this.
pub struct Place {
    number: Arc<u64>,
    /// The most that it has read, which it will again if it starts anew.
    need: usize,
    is_value: bool,
}

impl Place {
    pub fn is_large(&self) -> bool {
        self.need > SMALL_READS
    }
}

#[derive(Default)]
pub struct Readers {
    /// The small and the large, of other jobs and of derived values.
    lines: [[Line; 2]; 2],
}

#[derive(Default)]
struct Line {
    places: VecDeque<(u64, Weak<u64>)>,
    joined: u64,
    /// Those that have left are swept out once half as many have been asked about as there are.
    asked: usize,
}

impl Readers {
    /// The place of a job that has now read so much.
    pub fn place(&mut self, old: Option<Place>, read: usize, is_value: bool) -> Place {
        let is_large = read > SMALL_READS;
        if let Some(old) = old.filter(|old| old.is_large() || !is_large) {
            return Place { need: old.need.max(read), ..old };
        }
        let line = &mut self.lines[usize::from(is_value)][usize::from(is_large)];
        line.joined += 1;
        let number = Arc::new(line.joined);
        line.places.push_back((*number, Arc::downgrade(&number)));
        Place { number, need: read, is_value }
    }

    /// At most how many must finish before it is this one's turn.
    pub fn ahead_of(&mut self, place: &Place) -> u64 {
        let line = &mut self.lines[usize::from(place.is_value)][usize::from(place.is_large())];
        line.asked += 1;
        if 2 * line.asked >= line.places.len() {
            line.places.retain(|(_, it)| it.strong_count() > 0);
            line.asked = 0;
        }
        while line.places.pop_front_if(|(_, first)| first.strong_count() == 0).is_some() {}
        let ahead = line.places.partition_point(|(number, _)| *number < *place.number);
        let at_once = if place.is_large() { 1 } else { SHARED_BY_SMALL_READS / place.need.max(1) };
        (ahead + 1).saturating_sub(at_once) as u64
    }
}
