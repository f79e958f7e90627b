//! Whose turn it is on the thread.
//!
//! A space that has just been woken usually needs microseconds, and goes first. One that keeps wanting
//! more goes behind those, and one with a run that outlasts its time slices behind both. So an event
//! waits for one slice, however many endless loops share its thread. Each class lets the next have a
//! turn now and then, so none starves.

use std::collections::VecDeque;

use crate::context::SpaceId;

/// How many turns in a row a space gets as a newcomer.
const FRESH_TURNS: u8 = 3;
/// How many turns the others may take before a busy space gets one, and before a long run does while
/// newcomers wait.
const TURNS_AHEAD_OF_BUSY: u32 = 4;
const TURNS_AHEAD_OF_LONG: u32 = 32;

pub struct Turn {
    pub space: SpaceId,
    earlier: u8,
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
}

impl Line {
    pub fn join(&mut self, space: SpaceId) {
        self.fresh.push_back(Turn { space, earlier: 0 });
    }

    /// For a space that has more to do after its turn.
    pub fn again(&mut self, turn: Turn, has_long_run: bool) {
        let earlier = turn.earlier.saturating_add(1);
        let class = match earlier {
            _ if has_long_run => &mut self.long.turns,
            FRESH_TURNS.. => &mut self.busy.turns,
            _ => &mut self.fresh,
        };
        class.push_back(Turn { earlier, ..turn });
    }

    pub fn next(&mut self) -> Option<Turn> {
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
    fn a_newcomer_passes_endless_loops_and_a_stream_of_newcomers_starves_nobody() {
        let (mut line, mut turns) = (Line::default(), [0; 3]);
        let (looping, busy, newcomer) = (0, 1, 2);
        [looping; 100].into_iter().chain([busy]).for_each(|space| line.join(space));
        for round in 0..10_000 {
            let turn = line.next().unwrap();
            let space = turn.space;
            turns[space as usize] += u32::from(round >= 1_000);
            if space != newcomer {
                line.again(turn, space == looping);
            }
            if round >= 1_000 && line.fresh.is_empty() {
                line.join(newcomer);
            }
        }
        assert_eq!(turns.map(|count| (count + 45) / 90), [3, 19, 78], "shares in percent");
    }
}
