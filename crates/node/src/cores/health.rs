//! A store's one measure of its health: how long work waits in its own queues.
//!
//! A node is slow if its Raft thread is, or most of its lanes are. That shows too much work, a weak machine, a busy
//! neighbour and a CPU quota alike. The store only reports it, and the planner decides. See `journal/calm-placement.md`.

use tidewell_control::Appetite;
use tidewell_model::Millis;

use super::vitals::Vitals;

const SLOW: Millis = 25;
/// A core that its host has taken stops whatever thread is on it, and an event passes through five. So there a short wait in
/// most queues goes with long ones for some events. Each hundredth that is stolen takes a millisecond off, down to this.
const SLOW_WHEN_ROBBED: Millis = 5;
/// A move costs more than a shorter spell does. Quick spells take back half their length.
const WAITS_AFTER: Millis = 1_500;
/// After it has given a shard away, a store must be slow for this long again.
const STILL_WAITS_AFTER: Millis = 500;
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
    /// The share of its cores' time that their host has lately withheld.
    pub stolen: f32,
    now: Millis,
    /// In microseconds, over about the last second.
    mean_delay: u64,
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
        self.mean_delay = self.mean_delay * (1_000 - elapsed) / 1_000 + delay * elapsed;
        self.busy = Vitals::mean(lanes, |it| it.busy_permille).into();
        self.slow_for = match delay >= self.limit() {
            true => (self.slow_for + elapsed).min(WAITS_AFTER + HICCUP),
            false => self.slow_for.saturating_sub(elapsed.div_ceil(2)),
        };
        if delay >= self.limit() && self.slow_for > HICCUP {
            self.calm_at = now + CALM_AFTER;
        }
    }

    fn limit(&self) -> Millis {
        SLOW.saturating_sub((100.0 * self.stolen) as Millis).max(SLOW_WHEN_ROBBED)
    }

    pub fn delay(&self) -> Millis {
        self.mean_delay / 1_000
    }

    /// Whether work waits now, or has just done so.
    pub fn is_behind(&self) -> bool {
        self.slow_for > 0
    }

    /// Rounds grow with the load and get cheaper, so cores look about as busy at half of their peak as at all of it. Waits tell more.
    pub fn slack(&self) -> u16 {
        (MOST_SLACK * self.limit().saturating_sub(self.delay()) / SLOW) as u16
    }

    pub fn busy(&self) -> u64 {
        self.busy
    }

    pub fn appetite(&self) -> Appetite {
        if self.slow_for >= WAITS_AFTER && self.now >= self.settles_at {
            Appetite::Overloaded
        } else if self.now < self.calm_at {
            Appetite::Sated
        } else {
            Appetite::Willing
        }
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
    fn shorter_waits_count_on_a_machine_whose_host_takes_its_cores_but_that_alone_is_no_harm() {
        let waits_after =
            |stolen, delay| run(&mut Health { stolen, ..Health::default() }, 9_000, 1, [delay; 2]);
        assert_eq!([waits_after(0.0, 10), waits_after(0.06, 12), waits_after(0.4, 3)], [None; 3]);
        assert_eq!([waits_after(0.16, 10), waits_after(0.4, 5)], [Some(1_500); 2]);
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
