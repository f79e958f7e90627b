//! A node's tick: when what its lanes have written goes into the log, and to the other copies.
//!
//! A tick makes one entry for each group, one sync and one write to each peer, and these cost the same whatever they
//! carry. So ticks keep a period apart, which is as long as it must be for them to take a small share of the CPU time that
//! the node's other work leaves over.
//! The first proposal after a rest goes at once.

use std::ops::Range;
use std::time::Duration;

/// The share of a period for which a tick waits for lanes that are in the middle of a run.
const GRACE: u32 = 8;
const TICKS_PER_LAG: u32 = 8;
const LONGEST_BEHIND: Duration = Duration::from_millis(100);

/// Times are counted from the start of the process.
#[derive(Debug, Default)]
pub(super) struct Tick {
    pub period: Duration,
    pub least_period: Duration,
    /// When the lanes next seal what they have written.
    pub next_at: Duration,
    fired_at: Duration,
}

impl Tick {
    /// When proposals that are waiting go. The earliest is from a round that began at `since`.
    ///
    /// A lane that was still at work when the last tick went is late already, so it does not wait a further period.
    pub fn due_at(&self, has_all_lanes: bool, since: Duration) -> Duration {
        if since < self.fired_at && self.least_period < self.period {
            return self.fired_at;
        }
        self.next_at + if has_all_lanes { Duration::ZERO } else { self.period / GRACE }
    }

    /// Once all commits are late, as on a saturated machine, fewer ticks shorten the queue by more than they add to the wait.
    pub fn follow_lag(&mut self, lag: Duration) {
        self.least_period = (lag / TICKS_PER_LAG).min(LONGEST_BEHIND);
    }

    /// A tick for late lanes leaves the others' time as it is.
    pub fn fire(&mut self, now: Duration) {
        if now >= self.next_at {
            self.next_at = self.next_at.max(now.saturating_sub(self.period / GRACE)) + self.period;
            self.fired_at = now;
        }
    }
}

/// A lane's side of the tick. Waking a thread costs more than an event does, so a lane rests while its inputs gather. It then
/// works just before the tick, and hands in what it wrote as soon as nothing is left to do.
#[derive(Debug, Default)]
pub(super) struct Cadence {
    period: Duration,
    /// When it hands in at the latest.
    pub seals_at: Duration,
    /// How long before that its rest ends: a little more than it has lately needed, with its waits for a core.
    lead: Duration,
    /// From the start of a rest until it has caught up after it.
    pub rest_ends_at: Option<Duration>,
    has_gathered: bool,
}

impl Cadence {
    pub fn on_tick(&mut self, next_at: Duration, period: Duration) {
        (self.seals_at, self.period) = (next_at, period);
    }

    pub fn on_mail(&mut self) {
        self.has_gathered |= self.rest_ends_at.is_some();
    }

    fn wakes_at(&self) -> Duration {
        self.seals_at.saturating_sub(self.lead.min(self.period))
    }

    pub fn is_time_to_seal(&self, at: Duration, has_caught_up: bool) -> bool {
        at >= if has_caught_up { self.wakes_at() } else { self.seals_at }
    }

    /// Whether to hand in now, for a lane that `has_writes`.
    pub fn end_round(&mut self, at: Duration, has_writes: bool, has_caught_up: bool) -> bool {
        let seals = has_writes && self.is_time_to_seal(at, has_caught_up);
        if let Some(since) = self.rest_ends_at.take_if(|since| has_caught_up && *since <= at) {
            // To be late costs a whole period, and to be early only as much as it is.
            let (needed, inertia) =
                ((at - since).min(self.period), if at - since > self.lead { 4 } else { 16 });
            self.lead = ((inertia - 1) * self.lead + needed) / inertia;
        }
        if seals {
            // A guess until the tick tells, and rather too early than too late.
            let is_in_step = at < self.seals_at + self.period;
            self.seals_at = if is_in_step { self.seals_at } else { at - self.period / GRACE } + self.period;
        }
        // A rest in which nothing gathers only costs one more waking.
        if has_caught_up && (std::mem::take(&mut self.has_gathered) || has_writes && !seals) {
            self.rest_ends_at = Some(self.wakes_at()).filter(|&end| at < end);
        }
        seals
    }
}

/// The share of an idle node's cores that writes and syncs may take, beyond what their bytes cost.
const SHARE: f32 = 0.1;
const SHORTEST: Duration = Duration::from_micros(250);
const LONGEST: Duration = Duration::from_millis(10);
/// The measure misses what a tick costs in wakings and cold caches, and spare cores may be another process's. So the period
/// also has a floor, which rises between these numbers of busy cores. A client that waits for each answer needs fewer.
const FLOOR_RISES: Range<f32> = 0.5..1.5;
const HIGHEST_FLOOR: Duration = Duration::from_millis(3);
/// Or so many round trips to a follower, up to [`LONGEST`]. Where the network makes events wait anyway, shorter ticks gain
/// them little and cost most. See `journal/where-the-time-goes.md`.
const ROUND_TRIPS_PER_TICK: f32 = 1.5;
/// Longer rounds run in warmer caches, which saves up to a quarter of all CPU time. That is worth the wait once these shares
/// of the cores are busy, whoever uses them, and the node itself keeps this many busy. See `journal/pages-and-lanes.md`.
const CROWDED_SHARES: Range<f32> = 0.55..0.8;
const CROWDED_CORES: Range<f32> = 1.0..1.75;
/// For nodes of one and two cores, that is so many times less. They share them with the kernel's network.
const SMALL_NODES: [f32; 2] = [6.0, 2.0];
const CROWDED_FLOOR: Duration = Duration::from_millis(15);
const WINDOW: Duration = Duration::from_millis(90);

/// CPU time since the start of the process.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spent {
    pub on_ticks: Duration,
    pub in_all: Duration,
}

/// Sizes the period by what ticks have lately cost.
#[derive(Debug)]
pub struct TickSizer {
    /// The share of the node's cores that all processes together keep busy.
    pub crowding: f32,
    pub round_trip: Duration,
    cores: u32,
    period: Duration,
    /// When the window began, and what had been spent by then.
    last: (Duration, Spent),
}

impl TickSizer {
    pub fn new(cores: usize) -> Self {
        Self {
            crowding: 0.0,
            round_trip: Duration::ZERO,
            cores: cores as u32,
            period: Duration::ZERO,
            last: Default::default(),
        }
    }

    pub fn at(&mut self, now: Duration, spent: Spent) -> Duration {
        let (then, before) = self.last;
        if now >= then + WINDOW {
            self.last = (now, spent);
            let on_ticks = spent.on_ticks - before.on_ticks;
            let on_the_rest = (spent.in_all - before.in_all).saturating_sub(on_ticks);
            let share = |time: Duration| time.div_duration_f32(self.cores * (now - then));
            // As in any queue, what more work adds to the waits grows with the inverse square of the idle share.
            let idle = (1.0 - share(on_the_rest)).max(0.01);
            let excess = share(on_ticks) / (SHARE * idle * idle);
            // Their cost falls as the period grows. The root takes half of each step, since a window is short.
            let period = self.period.max(SHORTEST).mul_f32(excess.sqrt().min(2.0)).min(LONGEST);
            let busy_cores = on_the_rest.div_duration_f32(now - then);
            let smallness = SMALL_NODES.get(self.cores as usize - 1).unwrap_or(&1.0);
            let crowded = rise(self.crowding, CROWDED_SHARES) * rise(busy_cores * smallness, CROWDED_CORES);
            let floor = self
                .round_trip
                .mul_f32(ROUND_TRIPS_PER_TICK)
                .clamp(HIGHEST_FLOOR, LONGEST)
                .mul_f32(rise(busy_cores, FLOOR_RISES));
            let period = period.max(floor).max(CROWDED_FLOOR.mul_f32(crowded));
            self.period = if period < SHORTEST { Duration::ZERO } else { period };
        }
        self.period
    }
}

/// From 0 at the start of the range to 1 at its end.
fn rise(value: f32, range: Range<f32>) -> f32 {
    ((value - range.start) / (range.end - range.start)).clamp(0.0, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The period that a node of four cores settles on, if other work takes `busy` of them, each tick costs `cost`, and
    /// proposals come `gap` apart.
    fn settled(busy: u32, cost: Duration, gap: Duration) -> Duration {
        let (mut sizer, mut period, mut on_ticks) = (TickSizer::new(4), Duration::ZERO, Duration::ZERO);
        for window in 1..100 {
            on_ticks += cost.mul_f32(WINDOW.div_duration_f32(period.max(gap)));
            period = sizer.at(window * WINDOW, Spent { on_ticks, in_all: on_ticks + busy * window * WINDOW });
        }
        period
    }

    #[test]
    fn the_period_holds_ticks_to_their_share_of_the_spare_cores_and_is_nothing_while_they_are_rare() {
        let (cost, often) = (Duration::from_micros(200), Duration::from_micros(10));
        let wanted = cost.div_f32(4.0 * SHARE);
        assert!(settled(0, cost, often).abs_diff(wanted) < wanted / 50);
        assert_eq!(settled(0, cost, 2 * wanted), Duration::ZERO);
        let wanted = (4 * cost).div_f32(SHARE);
        assert!(settled(2, 4 * cost, often).abs_diff(wanted) < wanted / 50);
        assert_eq!(
            settled(2, cost / 100, often),
            HIGHEST_FLOOR,
            "a busy node gathers however cheap its ticks seem"
        );
        assert_eq!(settled(4, cost, often), LONGEST);
    }

    #[test]
    fn a_node_gathers_for_longer_only_if_it_is_busy_itself_and_its_cores_are_crowded() {
        let millis = |cores, busy_cores: f32, crowding| {
            let spent = Spent { on_ticks: Duration::ZERO, in_all: WINDOW.mul_f32(busy_cores) };
            (TickSizer { crowding, ..TickSizer::new(cores) }.at(WINDOW, spent).as_secs_f32() * 2e3).round()
                / 2.0
        };
        assert_eq!([0.25, 0.675, 0.9].map(|crowding| millis(12, 3.0, crowding)), [3.0, 7.5, 15.0]);
        assert_eq!([12, 2, 1].map(|cores| millis(cores, 0.3, 1.0)), [0.0, 0.0, 15.0]);
    }

    #[test]
    fn a_busy_node_gathers_for_longer_where_its_followers_are_far() {
        let millis = |busy_cores: f32, round_trip| {
            let spent = Spent { on_ticks: Duration::ZERO, in_all: WINDOW.mul_f32(busy_cores) };
            let mut period = TickSizer { round_trip: Duration::from_millis(round_trip), ..TickSizer::new(4) };
            (period.at(WINDOW, spent).as_secs_f32() * 2e3).round() / 2.0
        };
        assert_eq!([0, 4, 50].map(|round_trip| millis(2.0, round_trip)), [3.0, 6.0, 10.0]);
        assert_eq!(millis(0.3, 50), 0.0);
    }

    #[test]
    fn a_busy_lane_learns_to_finish_just_before_each_tick_and_an_idle_one_hands_in_at_once() {
        let (period, mut cadence) = (Duration::from_millis(8), Cadence::default());
        let mut tick_at = period;
        for work in [3, 6, 1].map(Duration::from_millis) {
            for round in 0..100 {
                cadence.on_tick(tick_at, period);
                assert!(!cadence.end_round(tick_at - period, true, true), "it gathers while it rests");
                let done_at = cadence.rest_ends_at.unwrap() + work;
                assert!(cadence.end_round(done_at, true, true));
                assert!(round < 60 || done_at.abs_diff(tick_at) < period / 32, "{cadence:?}");
                tick_at += period;
            }
        }
        let much_later = tick_at + 10 * period;
        assert!(cadence.end_round(much_later, true, false));
    }

    #[test]
    fn the_first_proposal_after_a_rest_goes_at_once_and_the_next_a_period_later() {
        let millis = Duration::from_millis;
        let mut tick = Tick { period: millis(8), next_at: millis(8), ..Tick::default() };
        assert!(tick.due_at(false, millis(99)) < millis(100));
        tick.fire(millis(100));
        assert_eq!([true, false].map(|all| tick.due_at(all, millis(105))), [107, 108].map(millis));
        tick.fire(millis(108));
        assert_eq!(tick.due_at(false, millis(113)), millis(116));
    }

    #[test]
    fn a_lane_that_has_just_missed_a_tick_gets_one_of_its_own_unless_all_commits_are_late() {
        let millis = Duration::from_millis;
        let mut tick = Tick { period: millis(8), next_at: millis(100), ..Tick::default() };
        tick.fire(millis(101));
        assert!(tick.due_at(false, millis(99)) <= millis(103));
        tick.fire(millis(103));
        assert_eq!(tick.due_at(true, millis(102)), millis(108), "its next round waits like any other");
        tick.follow_lag(millis(64));
        assert_eq!(tick.due_at(true, millis(99)), millis(108));
    }
}
