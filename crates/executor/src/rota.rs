//! Which space has the thread next, for one *stint* of a few runs: the one whose stint is due first.
//!
//! A stint is due when the space's share of the thread will have paid for it, counted in the time that stints take.
//! The spaces in line have equal shares, but one with a backlog of quick events has one for each, up to a limit. So it
//! waits about as long as they would in spaces of their own, and a flood gains little.
//!
//! The shares add up to a part of the thread only. The rest goes to the shortest stints, so an event waits for one time
//! slice, however many endless loops share its thread. Time passes for all, so none starves.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::context::SpaceId;

/// Equal shares add up to the thread's time divided by this.
const SLACK: u64 = 4;
/// A backlog has at most so many shares, and fewer if as many of its stints would take over `MOST_TIME_AHEAD`.
const MOST_SHARES: usize = 32;
const MOST_TIME_AHEAD: Duration = Duration::from_millis(3);
/// What one stint, which the kernel may have interrupted, can count for beyond the earlier ones.
const MOST_SURPRISE: Duration = Duration::from_micros(500);
/// About what a stint takes beside its runs.
const BOOKKEEPING: Duration = Duration::from_micros(15);

/// How long a space's runs have lately taken in one stint.
#[derive(Clone, Copy, Default)]
pub struct Appetite(pub Duration);

impl Appetite {
    pub fn record(&mut self, runs_took: Duration) {
        if !runs_took.is_zero() {
            self.0 = (3 * self.0 + runs_took.min(4 * self.0 + MOST_SURPRISE)) / 4;
        }
    }
}

/// What a space is like when it gets in line.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    pub appetite: Appetite,
    /// Its events that have yet to start, if they are to count.
    pub backlog: usize,
}

/// Times are in nanoseconds.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Stint {
    due: u64,
    space: SpaceId,
    length: u64,
}

#[derive(Default)]
pub struct Rota {
    line: BinaryHeap<Reverse<Stint>>,
    /// What all stints so far have taken.
    clock: u64,
    /// Of those in line.
    total_length: u64,
}

impl Rota {
    pub fn join(&mut self, space: SpaceId, Standing { appetite, backlog }: Standing) {
        let length = (appetite.0 + BOOKKEEPING).as_nanos() as u64;
        let shares = (backlog.min(MOST_SHARES) as u64).min(MOST_TIME_AHEAD.as_nanos() as u64 / length).max(1);
        self.total_length += length;
        // A slow space in a crowd is not passed by the same others over and over.
        let wait = (length * (self.line.len() as u64 + 1) / shares).min(self.total_length);
        self.line.push(Reverse(Stint { due: self.clock + SLACK * wait, space, length }));
    }

    pub fn next(&mut self) -> Option<SpaceId> {
        let Reverse(stint) = self.line.pop()?;
        self.total_length -= stint.length;
        Some(stint.space)
    }

    pub fn charge(&mut self, runs_took: Duration) {
        self.clock += (runs_took + BOOKKEEPING).as_nanos() as u64;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const EVENT: u64 = 50;
    const SLICE: u64 = 2_000;
    const SPAN: u64 = 10_000_000;

    fn standing(stint: u64, backlog: usize) -> Standing {
        Standing { appetite: Appetite(Duration::from_micros(stint) - BOOKKEEPING), backlog }
    }

    /// Runs spaces that always want more, with these stints and backlogs, while other spaces get one event each, `gap` apart,
    /// of which at most 500 wait. Gives the longest wait of those, and what each of the first got. Times are in microseconds.
    fn contest(hungry: &[(u64, usize)], gap: u64) -> (u64, Vec<u64>) {
        let (mut rota, mut arrivals, mut got) = (Rota::default(), BTreeMap::new(), vec![0; hungry.len()]);
        (0..).zip(hungry).for_each(|(space, &(stint, backlog))| rota.join(space, standing(stint, backlog)));
        let (mut now, mut next_arrival, mut longest_wait) = (0, SPAN / 10, 0);
        while now < SPAN {
            while next_arrival <= now && arrivals.len() < 500 {
                rota.join(next_arrival, standing(EVENT, 1));
                arrivals.insert(next_arrival, next_arrival);
                next_arrival += gap;
            }
            let space = rota.next().unwrap();
            let (stint, backlog) = hungry.get(space as usize).copied().unwrap_or((EVENT, 0));
            now += stint;
            rota.charge(Duration::from_micros(stint) - BOOKKEEPING);
            if let Some(arrival) = arrivals.remove(&space) {
                longest_wait = longest_wait.max(now - arrival);
            } else {
                got[space as usize] += if now > SPAN / 10 { stint } else { 0 };
                rota.join(space, standing(stint, backlog));
            }
        }
        (longest_wait, got)
    }

    #[test]
    fn an_event_waits_for_one_slice_however_many_endless_loops_there_are() {
        for loops in [1, 10, 100] {
            let (longest_wait, got) = contest(&vec![(SLICE, 1_000); loops], 4 * EVENT);
            assert!(longest_wait < 2 * SLICE, "{longest_wait} µs among {loops}");
            assert!(got.iter().all(|&time| time > SPAN / 2 / loops as u64), "{got:?}");
        }
    }

    #[test]
    fn floods_take_only_what_their_neighbours_leave() {
        for (floods, stint) in [(1, EVENT), (1, 10 * EVENT), (3, 3 * EVENT)] {
            let (longest_wait, _) = contest(&vec![(stint, 100_000); floods], 2 * EVENT);
            assert!(longest_wait < 10_000, "{longest_wait} µs beside {floods} with stints of {stint}");
        }
    }

    #[test]
    fn a_stream_of_newcomers_starves_nobody() {
        let (_, got) = contest(&[(SLICE, 0), (3 * EVENT, 0), (3 * EVENT, 100)], EVENT / 2);
        assert!(got.iter().all(|&time| time > SPAN / 1_000) && got[2] > 5 * got[1], "{got:?}");
    }

    #[test]
    fn after_a_stall_a_backlog_does_not_wait_for_the_crowd() {
        let (mut rota, busiest, mut backlog, mut others) = (Rota::default(), 1_000, 100, 0);
        (0..100).for_each(|space| rota.join(space, standing(EVENT, 1)));
        while backlog > 10 {
            rota.join(busiest, standing(3 * EVENT, backlog));
            while rota.next() != Some(busiest) {
                rota.charge(standing(EVENT, 0).appetite.0);
                others += 1;
            }
            rota.charge(standing(3 * EVENT, 0).appetite.0);
            backlog -= 3;
        }
        assert!((30..100).contains(&others), "{others} went before nine tenths of it");
    }

    #[test]
    fn one_interrupted_stint_does_not_make_a_space_slow_and_a_few_slow_ones_do() {
        let mut appetite = Appetite::default();
        appetite.record(Duration::from_millis(50));
        assert!(appetite.0 < Duration::from_micros(200));
        (0..4).for_each(|_| appetite.record(Duration::from_micros(SLICE)));
        assert!(appetite.0 > Duration::from_micros(SLICE / 2));
    }
}
