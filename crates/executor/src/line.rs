//! Whose turn it is on the thread.
//!
//! A space that has just been woken usually needs microseconds, and goes first. One that keeps wanting
//! more, or whose turns have been slow, goes behind those, and one with a run that outlasts its time
//! slices behind both. So an event waits for one slice, however many endless loops share its thread.
//! Each class lets the next have a turn now and then, so none starves.
//!
//! With equal turns, a backlog after a failure would be left to the few busiest spaces, for many seconds.
//! So spaces that are far behind get half of the thread's time, as long as their runs are quick, and share
//! that by how far behind they are. The half is counted in time and not in turns, since most turns of the
//! others do next to nothing: counted in turns, one space's backlog made all its neighbours queue.

use std::collections::VecDeque;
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
const ARREARS_FOR_A_STEP: Millis = 250;
const MAX_STEPS: u64 = 6;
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

    fn steps_in_a_turn(self, arrears: Millis) -> u64 {
        if self.0 >= SLOW_TURN { 1 } else { (arrears / ARREARS_FOR_A_STEP).clamp(1, MAX_STEPS) }
    }
}

pub struct Turn {
    pub space: SpaceId,
    earlier: u8,
    /// For a space that is behind: how many more turns it gets before the next of those.
    steps_left: Option<u64>,
}

/// What a space that has more to do is like after its turn.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub appetite: Appetite,
    pub has_long_run: bool,
    pub arrears: Millis,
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
    behind: VecDeque<Turn>,
    /// The time that the others get before the next turn of a space that is behind.
    owed: Duration,
}

impl Line {
    pub fn join(&mut self, space: SpaceId, appetite: Appetite) {
        self.add(Turn { space, earlier: 0, steps_left: None }, Standing { appetite, ..Standing::default() });
    }

    /// Every turn is charged before the next is given.
    pub fn charge(&mut self, turn: &Turn, runs_took: Duration) {
        let took = runs_took.min(MAX_COUNTED) + BOOKKEEPING;
        self.owed = if turn.steps_left.is_some() { took } else { self.owed.saturating_sub(took) };
    }

    /// For a space that has more to do after its turn.
    pub fn again(&mut self, turn: Turn, standing: Standing) {
        self.add(Turn { earlier: turn.earlier.saturating_add(1), ..turn }, standing);
    }

    fn add(&mut self, mut turn: Turn, Standing { appetite, has_long_run, arrears }: Standing) {
        let (steps, steps_left) = (appetite.steps_in_a_turn(arrears), turn.steps_left.take());
        if has_long_run {
            self.long.turns.push_back(turn);
        } else if steps > 1 {
            match steps_left {
                Some(left @ 1..) => self.behind.push_front(Turn { steps_left: Some(left - 1), ..turn }),
                _ => self.behind.push_back(Turn { steps_left: Some(steps - 1), ..turn }),
            }
        } else if turn.earlier >= FRESH_TURNS || appetite.0 >= SLOW_TURN {
            self.busy.turns.push_back(turn);
        } else {
            self.fresh.push_back(turn);
        }
    }

    pub fn next(&mut self) -> Option<Turn> {
        (self.behind.pop_front_if(|_| self.owed.is_zero()))
            .or_else(|| self.next_in_time())
            .or_else(|| self.behind.pop_front())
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
            line.join(0, appetite);
            line.join(1, Appetite::default());
            assert_eq!([(); 2].map(|()| line.next().unwrap().space), [first, 1 - first]);
        }
    }

    #[test]
    fn only_a_space_that_is_behind_and_quick_gets_longer_turns() {
        let (quick, slow) = (Appetite(SLOW_TURN / 4), Appetite(SLOW_TURN));
        assert_eq!([400, 1_000, 60_000].map(|arrears| quick.steps_in_a_turn(arrears)), [1, 4, MAX_STEPS]);
        assert_eq!(slow.steps_in_a_turn(60_000), 1);
    }

    #[test]
    fn spaces_that_are_behind_get_half_the_time_and_share_it_by_their_arrears() {
        let (mut line, mut micros) = (Line::default(), [0; 3]);
        let (far_behind, behind, keeping_up) = (0, 1, 2);
        (0..3).for_each(|space| line.join(space, Appetite::default()));
        for _ in 0..100_000 {
            let turn = line.next().unwrap();
            let (space, arrears) = (turn.space as usize, [1_500, 500, 0][turn.space as usize]);
            let took = if space == keeping_up { BOOKKEEPING } else { 20 * BOOKKEEPING };
            micros[space] += took.as_micros();
            line.charge(&turn, took - BOOKKEEPING);
            line.again(turn, Standing { arrears, ..Standing::default() });
        }
        let eighths = |space: usize| (16 * micros[space] / micros.iter().sum::<u128>()).div_ceil(2);
        assert_eq!([far_behind, behind, keeping_up].map(eighths), [3, 1, 4]);
    }

    #[test]
    fn a_newcomer_passes_endless_loops_and_a_stream_of_newcomers_starves_nobody() {
        let (mut line, mut turns) = (Line::default(), [0; 3]);
        let (looping, busy, newcomer) = (0, 1, 2);
        [looping; 100].into_iter().chain([busy]).for_each(|space| line.join(space, Appetite::default()));
        for round in 0..10_000 {
            let turn = line.next().unwrap();
            let space = turn.space;
            turns[space as usize] += u32::from(round >= 1_000);
            if space != newcomer {
                line.again(turn, Standing { has_long_run: space == looping, ..Standing::default() });
            }
            if round >= 1_000 && line.fresh.is_empty() {
                line.join(newcomer, Appetite::default());
            }
        }
        assert_eq!(turns.map(|count| (count + 45) / 90), [3, 19, 78], "shares in percent");
    }
}
