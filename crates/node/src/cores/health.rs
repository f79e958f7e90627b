//! A store's one measure of its health: how long work waits in its own queues.
//!
//! A node is slow if its Raft thread is, or most of its lanes are. That shows too much work, a weak machine, a busy
//! neighbour and a CPU quota alike. The store only reports it, and the planner decides. See `journal/calm-placement.md`.

use tidewell_control::Appetite;
use tidewell_model::Millis;

use super::vitals::{Service, Vitals};

const SLOW: Millis = 25;
/// A machine counts as robbed while its host has taken this share of its cores' time, over about that long.
const ROBBED: f32 = 0.2;
const THEFT_SPAN: f32 = 6_000.0;
/// Following costs it as much as before, so its share of leaderships falls faster than its time does.
const LEADS_LOST: f32 = 1.5;
/// A stolen core stops whatever thread is on it, and an event passes through five. So short waits in most queues go with
/// long ones for some events. But fewer shards do not end those stops, and its teammates have only so much room. So this
/// is slow while it leads more than what is left of its share, and that is while it does not.
const SLOW_ABOVE_ITS_SHARE: Millis = 5;
const SLOW_WITHIN_ITS_SHARE: Millis = 100;
/// A move costs more than a shorter spell does. Quick spells take back half their length.
const WAITS_AFTER: Millis = 1_500;
/// After it has given a shard away, a store must be slow for this long again.
const STILL_WAITS_AFTER: Millis = 500;
/// No call waits longer. Refusals keep the waits short, so they count as this.
const MOST_STRAIN: Millis = 1_500;
/// One reading stands for no more, so a single pause does not count.
const LONGEST_READING: Millis = 250;
/// A shorter spell does not end a calm.
const HICCUP: Millis = 250;
const CALM_AFTER: Millis = 2_000;
/// A new leader is slow while it opens its spaces.
const SETTLING: Millis = 3_000;
/// In thousandths of its cores, for a node in whose queues nothing waits.
const MOST_SLACK: u64 = 300;

#[derive(Debug, Default)]
pub struct Health {
    stolen: f32,
    /// While it is robbed: how many more shards what is left of its cores could lead. Below zero it leads too many.
    leads_left: Option<f32>,
    now: Millis,
    /// In microseconds, over about the last second.
    mean_delay: u64,
    strain: u64,
    busy: u64,
    slow_for: Millis,
    calm_at: Millis,
    settles_at: Millis,
}

impl Health {
    pub fn observe(&mut self, now: Millis, raft_delay: Millis, lanes: &[Vitals]) {
        let elapsed = (now - std::mem::replace(&mut self.now, now)).min(LONGEST_READING);
        let mut delays = Vec::from_iter(lanes.iter().map(|lane| lane.delay + lane.queue_wait));
        delays.sort_unstable();
        let delay = raft_delay.max(delays.into_iter().rev().nth(lanes.len() / 2).unwrap_or(0));
        let strain = match lanes.iter().map(|lane| lane.service).max().filter(|_| delay >= self.limit()) {
            Some(Service::Refuses) => MOST_STRAIN,
            Some(Service::Serves) => delay.min(MOST_STRAIN),
            Some(Service::None) | None => 0,
        };
        let smoothed = |mean: u64, new: Millis| mean * (1_000 - elapsed) / 1_000 + new * elapsed;
        self.mean_delay = smoothed(self.mean_delay, delay);
        self.strain = smoothed(self.strain, strain);
        self.busy = Vitals::mean(lanes, |it| it.busy_permille).into();
        self.slow_for = match delay >= self.limit() {
            true => (self.slow_for + elapsed).min(WAITS_AFTER + HICCUP),
            false => self.slow_for.saturating_sub(elapsed.div_ceil(2)),
        };
        if delay >= self.limit() && self.slow_for > HICCUP {
            self.calm_at = now + CALM_AFTER;
        }
    }

    /// Before each `observe`: the share of its cores' time that their host withholds, and how many shards it leads and holds.
    pub fn observe_host(&mut self, now: Millis, stolen: f32, leads: usize, copies: usize) {
        self.stolen += (stolen - self.stolen) * (now - self.now).min(LONGEST_READING) as f32 / THEFT_SPAN;
        let share = copies as f32 / 3.0 * (1.0 - LEADS_LOST * self.stolen);
        self.leads_left = (self.stolen >= ROBBED).then_some(share - leads as f32);
    }

    fn limit(&self) -> Millis {
        match self.leads_left {
            None => SLOW,
            Some(..-1.0) => SLOW_ABOVE_ITS_SHARE,
            Some(_) => SLOW_WITHIN_ITS_SHARE,
        }
    }

    fn has_its_share(&self) -> bool {
        self.leads_left.is_some_and(|left| left < 1.0)
    }

    pub fn delay(&self) -> Millis {
        self.mean_delay / 1_000
    }

    /// See [`tidewell_control::Remarks::strain`].
    pub fn strain(&self) -> u16 {
        (self.strain / 1_000) as u16
    }

    /// In thousandths.
    pub fn stolen(&self) -> u16 {
        (1e3 * self.stolen) as u16
    }

    /// Whether work waits now, or has just done so.
    pub fn is_behind(&self) -> bool {
        self.slow_for > 0
    }

    /// Rounds grow with the load and get cheaper, so cores look about as busy at half of their peak as at all of it. Waits tell more.
    pub fn slack(&self) -> u16 {
        let slack = MOST_SLACK * SLOW.pow(2).saturating_sub(self.delay().pow(2)) / SLOW.pow(2);
        if self.has_its_share() { 0 } else { slack as u16 }
    }

    pub fn busy(&self) -> u64 {
        self.busy
    }

    pub fn appetite(&self) -> Appetite {
        if self.slow_for >= WAITS_AFTER && self.now >= self.settles_at {
            Appetite::Overloaded
        } else if self.now < self.calm_at || self.has_its_share() {
            Appetite::Sated
        } else {
            Appetite::Willing
        }
    }

    pub fn forget_waits(&mut self) {
        *self = Self { stolen: self.stolen, now: self.now, settles_at: self.settles_at, ..Self::default() };
    }

    pub fn on_takeover(&mut self) {
        self.settles_at = self.now + SETTLING;
    }

    pub fn on_handover(&mut self) {
        self.slow_for = self.slow_for.min(WAITS_AFTER - STILL_WAITS_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each lane's delay stays as given. Returns after how long the node was first overloaded.
    fn run(health: &mut Health, length: Millis, raft: Millis, lanes: [Millis; 2]) -> Option<Millis> {
        let (start, lanes) = (health.now, lanes.map(|delay| Vitals { delay, ..Vitals::default() }));
        let waits_after = |&time: &Millis| {
            health.observe(start + time, raft, &lanes);
            health.appetite() == Appetite::Overloaded
        };
        (100..=length).step_by(100).filter(waits_after).min()
    }

    #[test]
    fn a_nodes_queues_wait_if_its_raft_threads_or_most_of_its_lanes_do() {
        assert_eq!(run(&mut Health::default(), 9_000, 1, [80, 40]), Some(1_500));
        assert_eq!(run(&mut Health::default(), 9_000, 80, [0, 0]), Some(1_500));
        assert_eq!(run(&mut Health::default(), 9_000, 1, [5_000, 3]), None, "one space is the load");
    }

    #[test]
    fn only_long_waits_of_a_node_that_serves_events_are_a_strain() {
        let strain = |(delay, service)| {
            let mut health = Health::default();
            for now in (100..10_000).step_by(100) {
                health.observe(now, 0, &[Vitals { delay, service, ..Vitals::default() }]);
            }
            health.strain()
        };
        use Service::*;
        let cases = [(20, Refuses), (80, None), (80, Serves), (3_000, Serves), (80, Refuses)];
        assert_eq!(cases.map(strain), [0, 0, 79, 1_499, 1_499]);
    }

    /// How many of eight shards a store keeps that gives one away whenever it asks to, and what it then says.
    fn kept(stolen: f32, spell: Millis, delay: Millis) -> (usize, Appetite) {
        let (mut health, mut leads) = (Health::default(), 8);
        for now in (100..60_000).step_by(100) {
            health.observe_host(now, if now < spell { stolen } else { 0.0 }, leads, 24);
            health.observe(now, delay, &[]);
            if leads > 0 && health.appetite() == Appetite::Overloaded {
                leads -= 1;
                health.on_handover();
            }
        }
        (leads, health.appetite())
    }

    #[test]
    fn a_robbed_machine_keeps_the_share_that_is_left_of_it_unless_its_waits_are_very_short_or_very_long() {
        assert_eq!(kept(0.4, 60_000, 10), (4, Appetite::Sated));
        assert_eq!(kept(0.27, 60_000, 10), (5, Appetite::Sated));
        assert_eq!([kept(0.4, 60_000, 3).0, kept(0.4, 60_000, 150).0], [8, 0]);
    }

    #[test]
    fn a_node_that_was_slow_while_it_caught_up_is_willing_once_it_has() {
        let health = &mut Health::default();
        assert!(run(health, 3_000, 400, [0; 2]).is_some());
        health.forget_waits();
        assert_eq!((health.appetite(), health.slack()), (Appetite::Willing, MOST_SLACK as u16));
    }

    #[test]
    fn a_small_or_short_theft_moves_nothing() {
        assert_eq!([kept(0.15, 60_000, 15), kept(0.4, 3_000, 15)], [(8, Appetite::Willing); 2]);
    }

    #[test]
    fn pauses_bursts_and_a_takeover_are_no_overload() {
        let health = &mut Health::default();
        for _ in 0..20 {
            health.observe(health.now + 2_000, 2_000, &[]);
            assert_ne!(health.appetite(), Appetite::Overloaded);
            assert_eq!(run(health, 200, 90, [90; 2]).or(run(health, 1_200, 1, [1; 2])), None);
        }
        health.on_takeover();
        assert_eq!(run(health, 2_300, 90, [90; 2]).or(run(health, 9_000, 1, [1; 2])), None);
    }

    #[test]
    fn a_small_machine_that_is_slow_for_a_second_now_and_then_is_never_overloaded() {
        let health = &mut Health::default();
        for _ in 0..30 {
            assert_eq!(run(health, 1_000, 0, [80; 2]), None);
            assert_eq!(health.appetite(), Appetite::Sated);
            assert_eq!(run(health, 3_000, 0, [0; 2]), None);
            assert_eq!(health.appetite(), Appetite::Willing);
        }
    }

    #[test]
    fn a_node_that_has_given_a_shard_away_gives_the_next_only_if_it_stays_slow() {
        let health = &mut Health::default();
        run(health, 9_000, 0, [80; 2]);
        health.on_handover();
        assert_eq!(run(health, 9_000, 0, [80; 2]), Some(500));
        health.on_handover();
        assert_eq!(run(health, 9_000, 0, [0; 2]), None);
    }
}
