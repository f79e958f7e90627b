//! Lets only so many runs grow at once, whose spaces take turns. Runs that were admitted small could otherwise all grow.
//!
//! A run first needs its runner's one turn, then one of the node's seats for medium runs, and then one of its few for large runs.
//! It waits only for a later one of these than it has, so none waits in a circle.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_model::SpaceHash;
use tidewell_model::limits::RUN_MEMORY_BYTES;

/// Any run may grow by this much.
pub const SMALL_BYTES: usize = 2 << 20;
const MEDIUM_BYTES: usize = 8 << 20;
/// So one run that loops keeps no other waiting.
const LEAST_SEATS: usize = 2;
/// A run loses its turn, or its place in line, if the executor leaves it paused for this long.
const PATIENCE: Duration = Duration::from_millis(500);

/// A turn, or a place in line for one, with when its run was last seen. Dropping it gives that up.
type Ticket = Arc<Mutex<Instant>>;

pub struct Turns {
    most: usize,
    taken: Vec<Weak<Mutex<Instant>>>,
    line: VecDeque<(SpaceHash, Weak<Mutex<Instant>>)>,
}

impl Turns {
    pub fn new(most: usize) -> Self {
        Self { most, taken: Vec::new(), line: VecDeque::new() }
    }

    fn admits(&mut self, ticket: &mut Option<Ticket>, space: SpaceHash, now: Instant) -> bool {
        let ticket = ticket.get_or_insert_with(|| Arc::new(Mutex::new(now)));
        let is_it = |other: &Weak<_>| other.as_ptr() == Arc::as_ptr(ticket);
        *ticket.lock() = now;
        if self.taken.iter().any(is_it) {
            return true;
        }
        let is_kept =
            |it: &Weak<Mutex<Instant>>| it.upgrade().is_some_and(|seen| now - *seen.lock() < PATIENCE);
        self.taken.retain(is_kept);
        self.line.retain(|(_, it)| is_kept(it));
        let place = self.line.iter().position(|(_, it)| is_it(it)).unwrap_or_else(|| {
            self.line.push_back((space, Arc::downgrade(ticket)));
            self.line.len() - 1
        });
        let has_room = self.taken.len() + place < self.most;
        if has_room {
            self.taken.extend(self.line.remove(place).map(|(_, it)| it));
            // The space's other runs go to the end, in their order.
            self.line.make_contiguous().sort_by_key(|(other, _)| *other == space);
        }
        has_room
    }
}

/// Those of a node.
pub struct Seats {
    medium: Mutex<Turns>,
    large: Mutex<Turns>,
}

impl Seats {
    pub fn within(bytes: usize) -> Self {
        let of_size = |each: usize| Mutex::new(Turns::new((bytes / 2 / each).max(LEAST_SEATS)));
        Self { medium: of_size(MEDIUM_BYTES), large: of_size(RUN_MEMORY_BYTES) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It may grow by this much in all.
    Allowed(usize),
    BehindItsRunners,
    BehindOtherThreads,
}

/// Those of one run, from when it asks to grow until it blocks.
#[derive(Default)]
pub struct Tickets {
    turn: Option<Ticket>,
    medium: Option<Ticket>,
    large: Option<Ticket>,
}

impl Tickets {
    pub fn ask(
        &mut self,
        space: SpaceHash,
        bytes: usize,
        own: &mut Turns,
        seats: &Seats,
        now: Instant,
    ) -> Verdict {
        if !own.admits(&mut self.turn, space, now) {
            (self.medium, self.large) = (None, None);
            return Verdict::BehindItsRunners;
        }
        if self.large.is_none() && !seats.medium.lock().admits(&mut self.medium, space, now) {
            return Verdict::BehindOtherThreads;
        } else if bytes <= MEDIUM_BYTES {
            return Verdict::Allowed(MEDIUM_BYTES);
        }
        self.note_slice(now);
        if !seats.large.lock().admits(&mut self.large, space, now) {
            return Verdict::BehindOtherThreads;
        }
        self.medium = None;
        Verdict::Allowed(RUN_MEMORY_BYTES)
    }

    /// Its own slice is no pause, however long the thread was off its core.
    pub fn note_slice(&self, end: Instant) {
        [&self.turn, &self.medium, &self.large].into_iter().flatten().for_each(|seen| *seen.lock() = end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_waits_to_grow_goes_before_those_that_ask_later() {
        let (mut turns, now) = (Turns::new(1), Instant::now());
        let mut runs = [None, None, None, None];
        assert_eq!([0, 1].map(|run| turns.admits(&mut runs[run], 0, now)), [true, false]);
        runs[0] = None;
        assert_eq!([2, 1, 2].map(|run| turns.admits(&mut runs[run], 0, now)), [false, true, false]);
        runs[1] = None;
        // The third is no longer resumed, and must not hold the line up for good.
        assert_eq!([now, now + PATIENCE].map(|at| turns.admits(&mut runs[3], 0, at)), [false, true]);
    }

    #[test]
    fn a_spaces_many_runs_go_ahead_of_another_spaces_only_once() {
        let (mut turns, now) = (Turns::new(1), Instant::now());
        let mut runs = Vec::from_iter((0..300).map(|_| 1).chain([2]).map(|space| (space, None)));
        let mut next = || {
            let admitted = Vec::from_iter(runs.iter_mut().map(|(space, it)| turns.admits(it, *space, now)));
            runs.remove(admitted.iter().position(|&it| it).unwrap()).0
        };
        assert_eq!([(); 4].map(|()| next()), [1, 1, 2, 1]);
    }

    #[test]
    fn runs_of_many_threads_grow_within_the_nodes_bytes_and_all_get_their_turn() {
        let (seats, now) = (Seats::within(384 << 20), Instant::now());
        let wanted = |thread: usize| [3 << 20, 60 << 20][thread % 2];
        let mut runs = Vec::from_iter((0..128).map(|it| (wanted(it), Turns::new(1), Tickets::default())));
        while !runs.is_empty() {
            let verdicts =
                Vec::from_iter(runs.iter_mut().map(|(bytes, own, it)| it.ask(0, *bytes, own, &seats, now)));
            let allowed = |it: &Verdict| if let Verdict::Allowed(bytes) = *it { bytes } else { 0 };
            assert!((1..=384 << 20).contains(&verdicts.iter().map(allowed).sum::<usize>()));
            let mut verdicts = verdicts.iter();
            runs.retain(|_| allowed(verdicts.next().unwrap()) == 0);
        }
    }
}
