//! Which space has the thread next, for one *stint* of a few runs.
//!
//! A space that has just been woken usually needs microseconds, and goes first. One that keeps wanting
//! more, or whose stints have been slow, goes behind those, and one with a run that outlasts its time
//! slices behind both. So an event waits for one slice, however many endless loops share its thread.
//! Each class lets the next have a stint now and then, so none starves.
//!
//! With equal stints, a backlog after a failure would be left to the few busiest spaces, for many seconds.
//! So spaces that are far behind get half of the thread's time, as long as their runs are quick, and share
//! that by the lengths of their backlogs, so that all of these end at about the same time. The half is counted
//! in time and not in stints, since most stints of the others do next to nothing: counted in stints, one space's
//! backlog made all its neighbours queue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewell_model::Millis;

use crate::context::SpaceId;

/// How many stints in a row a space gets as a newcomer.
const FRESH_STINTS: u8 = 3;
/// How many stints the others may take before a busy space gets one, and before a long run does while
/// newcomers wait.
const STINTS_AHEAD_OF_BUSY: u32 = 4;
const STINTS_AHEAD_OF_LONG: u32 = 32;

const SLOW_STINT: Duration = Duration::from_micros(400);
/// One stint alone, which the kernel may have interrupted, cannot make a space slow.
const MAX_COUNTED: Duration = Duration::from_millis(1);

/// An overloaded space is held to a shorter wait, so a flood gains nothing by it.
const BEHIND: Millis = 500;
/// The bounds of what a backlog counts for, in events.
const LEAST_WEIGHT: u64 = 16;
const MOST_WEIGHT: u64 = 1_024;
/// About what a stint takes beside its runs.
const BOOKKEEPING: Duration = Duration::from_micros(15);

/// How long a space's runs have lately taken in one stint.
#[derive(Clone, Copy, Default)]
pub struct Appetite(Duration);

impl Appetite {
    pub fn record(&mut self, runs_took: Duration) {
        if !runs_took.is_zero() {
            self.0 = (3 * self.0 + runs_took.min(MAX_COUNTED)) / 4;
        }
    }
}

pub struct Stint {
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
    stints: VecDeque<Stint>,
    passed_over: u32,
}

impl Class {
    /// Its first, if it has been passed over often enough or nothing is ahead of it.
    fn next(&mut self, patience: u32, is_first: bool) -> Option<Stint> {
        if self.stints.is_empty() || is_first || self.passed_over >= patience {
            self.passed_over = 0;
            return self.stints.pop_front();
        }
        self.passed_over += 1;
        None
    }
}

#[derive(Default)]
pub struct Rota {
    fresh: VecDeque<Stint>,
    busy: Class,
    long: Class,
    /// By their places. The longer a backlog, the sooner after the last stint's place comes its own.
    behind: BTreeMap<(u64, SpaceId), Stint>,
    place: u64,
    /// The time that the others get before the next stint of a space that is behind.
    owed: Duration,
}

impl Rota {
    pub fn join(&mut self, space: SpaceId, standing: Standing) {
        self.add(Stint { space, earlier: 0, is_behind: false }, standing);
    }

    /// Every stint is charged before the next is given.
    pub fn charge(&mut self, stint: &Stint, runs_took: Duration) {
        let took = runs_took.min(MAX_COUNTED) + BOOKKEEPING;
        self.owed = if stint.is_behind { took } else { self.owed.saturating_sub(took) };
    }

    /// For a space that has more to do after its stint.
    pub fn again(&mut self, stint: Stint, standing: Standing) {
        self.add(Stint { earlier: stint.earlier.saturating_add(1), ..stint }, standing);
    }

    fn add(&mut self, mut stint: Stint, standing: Standing) {
        let Standing { appetite, has_long_run, arrears, backlog, is_yielding } = standing;
        stint.is_behind = arrears >= BEHIND && appetite.0 < SLOW_STINT && !has_long_run && !is_yielding;
        if has_long_run {
            self.long.stints.push_back(stint);
        } else if stint.is_behind {
            let place = self.place + MOST_WEIGHT / backlog.clamp(LEAST_WEIGHT, MOST_WEIGHT);
            self.behind.insert((place, stint.space), stint);
        } else if is_yielding || stint.earlier >= FRESH_STINTS || appetite.0 >= SLOW_STINT {
            self.busy.stints.push_back(stint);
        } else {
            self.fresh.push_back(stint);
        }
    }

    pub fn next(&mut self) -> Option<Stint> {
        (self.owed.is_zero().then(|| self.next_behind()).flatten())
            .or_else(|| self.next_in_time())
            .or_else(|| self.next_behind())
    }

    fn next_behind(&mut self) -> Option<Stint> {
        let ((place, _), stint) = self.behind.pop_first()?;
        self.place = place;
        Some(stint)
    }

    fn next_in_time(&mut self) -> Option<Stint> {
        let none_fresh = self.fresh.is_empty();
        let long_patience = if none_fresh { STINTS_AHEAD_OF_BUSY } else { STINTS_AHEAD_OF_LONG };
        (self.long.next(long_patience, none_fresh && self.busy.stints.is_empty()))
            .or_else(|| self.busy.next(STINTS_AHEAD_OF_BUSY, none_fresh))
            .or_else(|| self.fresh.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_space_is_passed_after_two_slow_stints_and_not_after_one() {
        let (mut rota, mut appetite) = (Rota::default(), Appetite::default());
        for first in [0, 1] {
            appetite.record(Duration::from_millis(5));
            rota.join(0, Standing { appetite, ..Standing::default() });
            rota.join(1, Standing::default());
            assert_eq!([(); 2].map(|()| rota.next().unwrap().space), [first, 1 - first]);
        }
    }

    #[test]
    fn a_long_backlog_passes_a_crowd_each_time_that_it_is_woken_unless_its_runs_are_slow() {
        let (mut rota, busiest, slow) = (Rota::default(), 1_001, 1_000);
        let behind = |backlog| Standing { arrears: BEHIND, backlog, ..Standing::default() };
        (0..500).for_each(|space| rota.join(space, Standing::default()));
        (500..1_000).for_each(|space| rota.join(space, behind(3)));
        rota.join(slow, Standing { appetite: Appetite(SLOW_STINT), ..behind(2_000) });
        for _ in 0..20 {
            rota.join(busiest, behind(2_000));
            assert_eq!(rota.next().unwrap().space, busiest);
        }
    }

    #[test]
    fn spaces_that_are_behind_get_half_the_time_and_share_it_by_their_backlogs() {
        let (mut rota, mut micros) = (Rota::default(), [0; 3]);
        let (far_behind, behind, keeping_up) = (0, 1, 2);
        (0..3).for_each(|space| rota.join(space, Standing::default()));
        for _ in 0..100_000 {
            let stint = rota.next().unwrap();
            let space = stint.space as usize;
            let (arrears, backlog) = [(BEHIND, 96), (BEHIND, 32), (0, 1)][space];
            let took = if space == keeping_up { BOOKKEEPING } else { 20 * BOOKKEEPING };
            micros[space] += took.as_micros();
            rota.charge(&stint, took - BOOKKEEPING);
            rota.again(stint, Standing { arrears, backlog, ..Standing::default() });
        }
        let eighths = |space: usize| (16 * micros[space] / micros.iter().sum::<u128>()).div_ceil(2);
        assert_eq!([far_behind, behind, keeping_up].map(eighths), [3, 1, 4]);
    }

    #[test]
    fn a_newcomer_passes_endless_loops_and_a_stream_of_newcomers_starves_nobody() {
        let (mut rota, mut stints) = (Rota::default(), [0; 3]);
        let (looping, busy, newcomer) = (0, 1, 2);
        [looping; 100].into_iter().chain([busy]).for_each(|space| rota.join(space, Standing::default()));
        for round in 0..10_000 {
            let stint = rota.next().unwrap();
            let space = stint.space;
            stints[space as usize] += u32::from(round >= 1_000);
            if space != newcomer {
                rota.again(stint, Standing { has_long_run: space == looping, ..Standing::default() });
            }
            if round >= 1_000 && rota.fresh.is_empty() {
                rota.join(newcomer, Standing::default());
            }
        }
        assert_eq!(stints.map(|count| (count + 45) / 90), [3, 19, 78], "shares in percent");
    }
}
