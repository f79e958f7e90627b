//! Whose turn it is on the thread.
//!
//! A space that has just been woken usually needs microseconds, and goes first. One that keeps wanting
//! more, or whose turns have been slow, goes behind those, and one with a run that outlasts its time
//! slices behind both. So an event waits for one slice, however many endless loops share its thread.
//! Each class lets the next have a turn now and then, so none starves.
//!
//! With equal turns, a backlog after a failure would be left to the few busiest spaces, for many seconds.
//! So spaces that are far behind get half of the thread's time, as long as their runs are quick, and share
//! that by the lengths of their backlogs, so that all of these end at about the same time. The half is counted
//! in time and not in turns, since most turns of the others do next to nothing: counted in turns, one space's
//! backlog made all its neighbours queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewell_model::Millis;

use crate::context::SpaceId;

/// How many turns in a row a space gets as a newcomer.
const FRESH_TURNS: u8 = 3;
/// How many turns the others may take before a busy space gets one, and before a long run does while
/// newcomers wait.
const TURNS_AHEAD_OF_BUSY: u32 = 4;
const TURNS_AHEAD_OF_LONG: u32 = 32;

const SLOW_TURN: Duration = Duration::from_micros(400);
/// One turn alone, which the kernel may have interrupted, cannot make a space slow.
const MAX_COUNTED: Duration = Duration::from_millis(1);

/// An overloaded space is held to a shorter wait, so a flood gains nothing by it.
const BEHIND: Millis = 500;
/// The bounds of what a backlog counts for, in events.
const LEAST_WEIGHT: u64 = 16;
const MOST_WEIGHT: u64 = 1_024;
/// About what a turn takes beside its runs.
const BOOKKEEPING: Duration = Duration::from_micros(15);

/// How long a space's runs have lately taken in one turn.
#[derive(Clone, Copy, Default)]
pub struct Appetite(Duration);

impl Appetite {
    pub fn record(&mut self, runs_took: Duration) {
        if !runs_took.is_zero() {
            self.0 = (3 * self.0 + runs_took.min(MAX_COUNTED)) / 4;
        }
    }
}

pub struct Turn {
    pub space: SpaceId,
    earlier: u8,
    is_behind: bool,
}

/// What a space is like when it gets in line.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub appetite: Appetite,
    pub has_long_run: bool,
    pub arrears: Millis,
    /// Its events that have yet to start.
    pub backlog: u64,
    /// They are of its own making, so it is never new or behind.
    pub is_yielding: bool,
}

#[derive(Default)]
struct Class {
    turns: VecDeque<Turn>,
    passed_over: u32,
}

impl Class {
    /// Its first, if it has been passed over often enough or nothing is ahead of it.
    fn next(&mut self, patience: u32, is_first: bool) -> Option<Turn> {
        if self.turns.is_empty() || is_first || self.passed_over >= patience {
            self.passed_over = 0;
            return self.turns.pop_front();
        }
        self.passed_over += 1;
        None
    }
}

#[derive(Default)]
pub struct Line {
    fresh: VecDeque<Turn>,
    busy: Class,
    long: Class,
    /// By their places. The longer a backlog, the sooner after the last turn's place comes its own.
    behind: BTreeMap<(u64, SpaceId), Turn>,
    place: u64,
    /// The time that the others get before the next turn of a space that is behind.
    owed: Duration,
}

impl Line {
    pub fn join(&mut self, space: SpaceId, standing: Standing) {
        self.add(Turn { space, earlier: 0, is_behind: false }, standing);
    }

    /// Every turn is charged before the next is given.
    pub fn charge(&mut self, turn: &Turn, runs_took: Duration) {
        let took = runs_took.min(MAX_COUNTED) + BOOKKEEPING;
        self.owed = if turn.is_behind { took } else { self.owed.saturating_sub(took) };
    }

    /// For a space that has more to do after its turn.
    pub fn again(&mut self, turn: Turn, standing: Standing) {
        self.add(Turn { earlier: turn.earlier.saturating_add(1), ..turn }, standing);
    }

    fn add(&mut self, mut turn: Turn, standing: Standing) {
        let Standing { appetite, has_long_run, arrears, backlog, is_yielding } = standing;
        turn.is_behind = arrears >= BEHIND && appetite.0 < SLOW_TURN && !has_long_run && !is_yielding;
        if has_long_run {
            self.long.turns.push_back(turn);
        } else if turn.is_behind {
            let place = self.place + MOST_WEIGHT / backlog.clamp(LEAST_WEIGHT, MOST_WEIGHT);
            self.behind.insert((place, turn.space), turn);
        } else if is_yielding || turn.earlier >= FRESH_TURNS || appetite.0 >= SLOW_TURN {
            self.busy.turns.push_back(turn);
        } else {
            self.fresh.push_back(turn);
        }
    }

    pub fn next(&mut self) -> Option<Turn> {
        (self.owed.is_zero().then(|| self.next_behind()).flatten())
            .or_else(|| self.next_in_time())
            .or_else(|| self.next_behind())
    }

    fn next_behind(&mut self) -> Option<Turn> {
        let ((place, _), turn) = self.behind.pop_first()?;
        self.place = place;
        Some(turn)
    }

    fn next_in_time(&mut self) -> Option<Turn> {
        let none_fresh = self.fresh.is_empty();
        let long_patience = if none_fresh { TURNS_AHEAD_OF_BUSY } else { TURNS_AHEAD_OF_LONG };
        (self.long.next(long_patience, none_fresh && self.busy.turns.is_empty()))
            .or_else(|| self.busy.next(TURNS_AHEAD_OF_BUSY, none_fresh))
            .or_else(|| self.fresh.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_space_is_passed_after_two_slow_turns_and_not_after_one() {
        let (mut line, mut appetite) = (Line::default(), Appetite::default());
        for first in [0, 1] {
            appetite.record(Duration::from_millis(5));
            line.join(0, Standing { appetite, ..Standing::default() });
            line.join(1, Standing::default());
            assert_eq!([(); 2].map(|()| line.next().unwrap().space), [first, 1 - first]);
        }
    }

    #[test]
    fn a_long_backlog_passes_a_crowd_each_time_that_it_is_woken_unless_its_runs_are_slow() {
        let (mut line, busiest, slow) = (Line::default(), 1_001, 1_000);
        let behind = |backlog| Standing { arrears: BEHIND, backlog, ..Standing::default() };
        (0..500).for_each(|space| line.join(space, Standing::default()));
        (500..1_000).for_each(|space| line.join(space, behind(3)));
        line.join(slow, Standing { appetite: Appetite(SLOW_TURN), ..behind(2_000) });
        for _ in 0..20 {
            line.join(busiest, behind(2_000));
            assert_eq!(line.next().unwrap().space, busiest);
        }
    }

    #[test]
    fn spaces_that_are_behind_get_half_the_time_and_share_it_by_their_backlogs() {
        let (mut line, mut micros) = (Line::default(), [0; 3]);
        let (far_behind, behind, keeping_up) = (0, 1, 2);
        (0..3).for_each(|space| line.join(space, Standing::default()));
        for _ in 0..100_000 {
            let turn = line.next().unwrap();
            let space = turn.space as usize;
            let (arrears, backlog) = [(BEHIND, 96), (BEHIND, 32), (0, 1)][space];
            let took = if space == keeping_up { BOOKKEEPING } else { 20 * BOOKKEEPING };
            micros[space] += took.as_micros();
            line.charge(&turn, took - BOOKKEEPING);
            line.again(turn, Standing { arrears, backlog, ..Standing::default() });
        }
        let eighths = |space: usize| (16 * micros[space] / micros.iter().sum::<u128>()).div_ceil(2);
        assert_eq!([far_behind, behind, keeping_up].map(eighths), [3, 1, 4]);
    }

    #[test]
    fn a_newcomer_passes_endless_loops_and_a_stream_of_newcomers_starves_nobody() {
        let (mut line, mut turns) = (Line::default(), [0; 3]);
        let (looping, busy, newcomer) = (0, 1, 2);
        [looping; 100].into_iter().chain([busy]).for_each(|space| line.join(space, Standing::default()));
        for round in 0..10_000 {
            let turn = line.next().unwrap();
            let space = turn.space;
            turns[space as usize] += u32::from(round >= 1_000);
            if space != newcomer {
                line.again(turn, Standing { has_long_run: space == looping, ..Standing::default() });
            }
            if round >= 1_000 && line.fresh.is_empty() {
                line.join(newcomer, Standing::default());
            }
        }
        assert_eq!(turns.map(|count| (count + 45) / 90), [3, 19, 78], "shares in percent");
    }
}
