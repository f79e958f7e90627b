//! Who may go on reading once a thread's memory has run out.
//!
//! Jobs line up as their loads come. One at a time may read much. Of the others the nth may read an nth of a fixed
//! amount, so the first ones always finish, and what all of them hold hardly grows with their number.
//! Jobs that have not waited long for loads have lines of their own, with less to share, so slow ones do not hold them up.
//! Derived values have lines of their own, since a run that has its turn may be kept standing until they have caught up.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tidewell_model::Millis;

use crate::size::MIB;

/// A job that has read more needs the thread's one turn, and a grant from the node's budget.
pub const SMALL_READS: usize = 2 * MIB;
const SHARED_BY_SMALL_READS: usize = 32 * MIB;
/// A job is quick until its loads have taken this long in all, or it has read this much.
const QUICK_LOADS: Millis = 500;
const QUICK_READS: usize = 16 * MIB;
const SHARED_BY_QUICK_SMALL_READS: usize = 8 * MIB;

/// A job only ever moves to a later one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    QuickSmall,
    Small,
    QuickLarge,
    Large,
}

impl Class {
    fn of(read: usize, waited: Millis) -> Self {
        match (read > SMALL_READS, waited < QUICK_LOADS && read <= QUICK_READS) {
            (false, true) => Self::QuickSmall,
            (false, false) => Self::Small,
            (true, true) => Self::QuickLarge,
            (true, false) => Self::Large,
        }
    }
}

/// A job leaves its line by dropping this.
pub struct MemoryPlace {
    number: Arc<u64>,
    /// The most that it has read, which it will again if it starts anew.
    need: usize,
    class: Class,
    is_value: bool,
}

impl MemoryPlace {
    /// Whether its share is enough for what the other reads.
    pub fn covers(&self, other: &Self) -> bool {
        other.class <= self.class.max(Class::Small)
    }
}

#[derive(Default)]
pub struct MemoryLine {
    /// By class, of other jobs and of derived values.
    lines: [[ClassLine; 4]; 2],
}

#[derive(Default)]
struct ClassLine {
    places: VecDeque<(u64, Weak<u64>)>,
    joined: u64,
    /// Those that have left are swept out once half as many have been asked about as there are.
    asked: usize,
}

impl MemoryLine {
    /// The place of a job that has now read so much, and waited so long for loads.
    pub fn place(
        &mut self,
        old: Option<MemoryPlace>,
        read: usize,
        waited: Millis,
        is_value: bool,
    ) -> MemoryPlace {
        let need = old.as_ref().map_or(read, |old| old.need.max(read));
        let class = Class::of(need, waited);
        if let Some(old) = old.filter(|old| old.class >= class) {
            return MemoryPlace { need, ..old };
        }
        let line = &mut self.lines[usize::from(is_value)][class as usize];
        line.joined += 1;
        let number = Arc::new(line.joined);
        line.places.push_back((*number, Arc::downgrade(&number)));
        MemoryPlace { number, need, class, is_value }
    }

    /// At most how many must finish before it is this one's turn.
    pub fn ahead_of(&mut self, place: &MemoryPlace) -> u64 {
        let line = &mut self.lines[usize::from(place.is_value)][place.class as usize];
        line.asked += 1;
        if 2 * line.asked >= line.places.len() {
            line.places.retain(|(_, it)| it.strong_count() > 0);
            line.asked = 0;
        }
        while line.places.pop_front_if(|(_, first)| first.strong_count() == 0).is_some() {}
        let ahead = line.places.partition_point(|(number, _)| *number < *place.number);
        let at_once = match place.class {
            Class::QuickSmall => SHARED_BY_QUICK_SMALL_READS / place.need.max(1),
            Class::Small => SHARED_BY_SMALL_READS / place.need.max(1),
            Class::QuickLarge | Class::Large => 1,
        };
        (ahead + 1).saturating_sub(at_once) as u64
    }
}
