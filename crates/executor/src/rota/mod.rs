//! Which space has the thread next, for one *stint* of a few runs.
//!
//! Spaces go in the order in which they came, but each is set back in proportion to the time that its stints take. A quick one
//! hardly is. One that uses whole time slices is set back by several passes through the line, so an event waits for one slice,
//! however many endless loops share its thread. None starves.
//!
//! A space with a backlog keeps the thread for further stints. The backlogs share a fixed time in each pass, by their lengths.
//! So a busy space keeps up with its neighbours, and floods delay those by no more than that time.
//!
//! Whatever wakes a quick space also earns the line time for it, which is *owed* even if the round is late. So a thread
//! cannot take in work without finishing about as much.
//!
//! Many spaces that one cause has woken wait in `crowds`. They get what the others leave, and are owed a share of the time.

mod crowds;

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use tidewell_model::{Millis, mark};

use self::crowds::Crowds;
pub use self::crowds::Origin;
use crate::ids::SpaceId;

/// A space is set back by one pass for each such time that a stint of its takes.
const STINT_PER_PASS: Duration = Duration::from_micros(500);
/// Beyond this, it is one pass for each mean stint of the line, so that spaces with long stints get equal time.
const LONG_STINT: Duration = Duration::from_millis(2);
const FOR_BACKLOGS: Duration = Duration::from_millis(3);
/// The most events that a backlog counts for.
const LONGEST_BACKLOG: usize = 256;
/// What one stint, which the kernel may have interrupted, can count for beyond the earlier ones.
const MOST_SURPRISE: Duration = Duration::from_micros(500);
/// What a stint counts for at least, since only its runs are timed.
const SHORTEST_STINT: Duration = Duration::from_micros(50);
/// Of each millisecond, and the same while quick timers wait, which their leader has already fired at the lane's pace.
const OWED_TO_CROWDS: [Duration; 2] = [Duration::from_micros(125), Duration::from_micros(500)];
/// A longer round counts as this.
const LONGEST_ROUND: Millis = 20;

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
pub struct Demand {
    pub appetite: Appetite,
    /// Its events that have yet to start, or wait for their derived values, if they are to count.
    pub backlog: usize,
    /// Of its events, unless a client waits for the space.
    pub origin: Option<Origin>,
    pub has_jobs: bool,
    /// It has a preempted run, whose memory others may be waiting for.
    pub is_midway: bool,
}

impl Demand {
    pub fn is_quick(&self) -> bool {
        self.appetite.0 < STINT_PER_PASS
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Stint {
    /// `None` if its space keeps the thread.
    due: Option<Duration>,
    space: SpaceId,
    length: Duration,
    backlog: u32,
    since: Millis,
    origin: Option<Origin>,
}

#[derive(Default)]
pub struct Rota {
    line: BinaryHeap<Reverse<Stint>>,
    /// What all stints so far have taken.
    clock: Duration,
    /// The sums of the line's lengths and backlogs.
    pass: Duration,
    backlog: u32,
    /// Which space has the thread, and since when.
    present: (SpaceId, Duration),
    owed: Duration,
    crowds: Crowds,
    /// The crowd whose place the present stint has, and what its runs took.
    vacated: Option<(Origin, Duration)>,
    ticked_at: Millis,
}

impl Rota {
    /// For a space that has been told something. An event may need one stint to run, and one for its wave.
    pub fn wake(&mut self, space: SpaceId, demand: Demand, now: Millis) {
        if !self.crowds.enter(space, demand, demand.has_jobs, now) {
            return mark!("a space waits in a crowd");
        }
        if demand.is_quick() {
            self.owed += demand.appetite.0.max(SHORTEST_STINT) * if demand.backlog > 0 { 2 } else { 1 };
        }
        self.line_up(space, demand, now);
    }

    /// The same for one that is waiting already. It leaves its crowd if its work has another origin by now.
    pub fn wake_again(&mut self, space: SpaceId, demand: impl FnOnce() -> Demand, now: Millis) {
        if self.crowds.has(space) {
            let demand = demand();
            if self.crowds.leave_unless(space, demand.origin) {
                self.wake(space, demand, now);
            }
        }
    }

    /// For a space that has work left.
    pub fn join(&mut self, space: SpaceId, demand: Demand, now: Millis) {
        if self.crowds.enter(space, demand, true, now) {
            self.line_up(space, demand, now);
        }
    }

    /// Whether the space may work ahead of the line.
    pub fn lets_pass(&self, demand: Demand) -> bool {
        demand.is_quick() && self.crowds.has_place_for(demand.origin)
    }

    fn line_up(&mut self, space: SpaceId, Demand { appetite, backlog, origin, .. }: Demand, now: Millis) {
        let (length, backlog) =
            (appetite.0.max(SHORTEST_STINT), backlog.saturating_sub(1).min(LONGEST_BACKLOG) as u32);
        (self.pass, self.backlog) = (self.pass + length, self.backlog + backlog);
        let (present, since) = self.present;
        let stays = space == present && (self.clock - since + length) * self.backlog < FOR_BACKLOGS * backlog;
        let mean = self.pass / (self.line.len() as u32 + 1);
        let passes = length.min(LONG_STINT).div_duration_f64(STINT_PER_PASS)
            + length.saturating_sub(LONG_STINT).div_duration_f64(mean.max(STINT_PER_PASS));
        let due = (!stays).then(|| self.clock + self.pass.mul_f64(passes));
        self.line.push(Reverse(Stint { due, space, length, backlog, since: now, origin }));
    }

    pub fn next(&mut self, now: Millis) -> Option<SpaceId> {
        if let Some((origin, runs_took)) = self.vacated.take() {
            self.crowds.after_stint(origin, runs_took);
            while let Some((space, demand)) = self.crowds.next_of(origin, now) {
                self.line_up(space, demand, now);
            }
        }
        let Some(Reverse(stint)) = self.line.pop() else {
            self.owed = Duration::ZERO;
            return None;
        };
        (self.pass, self.backlog) = (self.pass - stint.length, self.backlog - stint.backlog);
        // Not by what it takes, or one that the kernel interrupts would use up the time of many.
        self.owed = self.owed.saturating_sub(stint.length);
        if stint.due.is_some() {
            self.present = (stint.space, self.clock);
        }
        self.vacated = stint.origin.map(|origin| (origin, Duration::ZERO));
        Some(stint.space)
    }

    pub fn charge(&mut self, runs_took: Duration) {
        self.clock += runs_took.max(SHORTEST_STINT);
        self.vacated.iter_mut().for_each(|(_, took)| *took = runs_took);
    }

    pub fn tick(&mut self, now: Millis) {
        let passed = now.saturating_sub(std::mem::replace(&mut self.ticked_at, now)).min(LONGEST_ROUND);
        if self.crowds.has_any_waiting() {
            self.owed += OWED_TO_CROWDS[usize::from(self.crowds.has_quick_timers())] * passed as u32;
        }
    }

    pub fn is_owed_time(&self) -> bool {
        !self.owed.is_zero()
    }

    /// Of the quick spaces. The others are set back on purpose.
    pub fn longest_wait(&self, now: Millis) -> Millis {
        let quick = self.line.iter().filter(|it| it.0.length < STINT_PER_PASS);
        quick.map(|it| now.saturating_sub(it.0.since)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    const EVENT: u64 = 50;
    const SLICE: u64 = 2_000;
    const SPAN: u64 = 10_000_000;

    fn demand(stint: u64, backlog: usize) -> Demand {
        Demand { appetite: Appetite(Duration::from_micros(stint)), backlog, ..Demand::default() }
    }

    /// Runs spaces that always want more, with these stints and backlogs, while other spaces get one event each, `gap` apart,
    /// of which at most 500 wait. Gives the longest wait of those, and what each of the first got. Times are in microseconds.
    fn contest(hungry: &[(u64, usize)], gap: u64) -> (u64, Vec<u64>) {
        let (mut rota, mut arrivals, mut got) = (Rota::default(), BTreeMap::new(), vec![0; hungry.len()]);
        (0..).zip(hungry).for_each(|(space, &(stint, backlog))| rota.join(space, demand(stint, backlog), 0));
        let (mut now, mut next_arrival, mut longest_wait) = (0, SPAN / 10, 0);
        while now < SPAN {
            while next_arrival <= now && arrivals.len() < 500 {
                rota.join(next_arrival, demand(EVENT, 1), 0);
                arrivals.insert(next_arrival, next_arrival);
                next_arrival += gap;
            }
            let space = rota.next(0).unwrap();
            let (stint, backlog) = hungry.get(space as usize).copied().unwrap_or((EVENT, 0));
            now += stint;
            rota.charge(Duration::from_micros(stint));
            if let Some(arrival) = arrivals.remove(&space) {
                longest_wait = longest_wait.max(now - arrival);
            } else {
                got[space as usize] += if now > SPAN / 10 { stint } else { 0 };
                rota.join(space, demand(stint, backlog), 0);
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
    fn a_space_whose_slices_are_longer_than_its_neighbours_gets_as_much_time() {
        for (theirs, own) in [(SLICE, 2 * SLICE), (3_000, 10_000), (10_000, 30_000)] {
            let (_, got) = contest(&[vec![(own, 0)], vec![(theirs, 0); 40]].concat(), SPAN);
            assert!((8 * got[1]..12 * got[1]).contains(&(10 * got[0])), "{:?}", &got[..2]);
        }
    }

    #[test]
    fn floods_take_only_what_their_neighbours_leave() {
        for (floods, stint) in [(1, EVENT), (1, 10 * EVENT), (3, 3 * EVENT), (20, 3 * EVENT)] {
            let (longest_wait, _) = contest(&vec![(stint, 100_000); floods], 2 * EVENT);
            assert!(longest_wait < 10_000, "{longest_wait} µs beside {floods} with stints of {stint}");
        }
    }

    /// How many stints a late round is owed after each tick, while 1,000 spaces of one origin wait.
    fn owed_to_a_crowd(origin: Origin, stint: u64) -> usize {
        let (mut rota, mut stints) = (Rota::default(), 0);
        (0..1_000).for_each(|space| rota.wake(space, Demand { origin: Some(origin), ..demand(0, 1) }, 0));
        for tick in 0..=10 {
            rota.tick(10 * tick);
            while rota.is_owed_time() && rota.next(0).is_some() {
                rota.charge(Duration::from_micros(stint));
                stints += usize::from(tick > 5);
            }
        }
        stints / 5
    }

    #[test]
    fn a_crowd_is_owed_a_share_of_the_time_and_not_a_stint_for_each_space() {
        let owed = [(Origin::OTHER, SLICE), (Origin::OTHER, 2 * EVENT), (Origin::CLOCK, 2 * EVENT)];
        assert_eq!(owed.map(|(origin, stint)| owed_to_a_crowd(origin, stint)), [1, 13, 51]);
    }

    #[test]
    fn a_stream_of_newcomers_starves_nobody() {
        let (_, got) = contest(&[(SLICE, 0), (3 * EVENT, 0), (3 * EVENT, 100)], EVENT / 2);
        assert!(got.iter().all(|&time| time > SPAN / 1_000) && got[2] > 5 * got[1], "{got:?}");
    }

    #[test]
    fn backlogs_share_their_time_by_their_lengths() {
        let (_, got) = contest(&[(EVENT, 31), (EVENT, 91)], 2 * EVENT);
        assert_eq!((got[1] + got[0] / 2) / got[0], 3);
    }

    #[test]
    fn unequal_backlogs_share_their_time_by_their_lengths_whatever_their_stints() {
        for (stints, backlogs) in
            [([1, 1, 1], [30, 90, 180]), ([1, 3, 2], [60, 120, 240]), ([2, 1, 1], [256, 64, 128])]
        {
            let hungry = [0, 1, 2].map(|space| (stints[space] * EVENT, 1 + backlogs[space]));
            let (_, got) = contest(&hungry, 2 * EVENT);
            let for_each_event = [0, 1, 2].map(|space| got[space] / backlogs[space] as u64);
            let (least, most) = (for_each_event.iter().min().unwrap(), for_each_event.iter().max().unwrap());
            assert!(4 * most < 5 * least, "{backlogs:?} got {got:?}");
        }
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
