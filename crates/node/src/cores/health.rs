//! A store's one measure of its health: how long work waits in its own queues.
//!
//! That shows a busy neighbour, a quota and a weak machine alike. A node lags if its Raft thread does, or most of its lanes do.
//! One space runs on one lane, so a space that is itself the load does not count. See `journal/health.md`.

use std::time::Duration;

use tidewell_model::{Millis, mark};

use super::vitals::Vitals;

const LAGGING: Millis = 20;
/// A node lags once it has been slow for this long, if it is starved. Load comes in bursts, and a move at the peak costs
/// more than most of them, so any other waits longer. Quick spells take back half their length.
const LAGS_AFTER: Millis = 500;
const LAGS_FOR_LONG: Millis = 3_000;
/// A slow node whose lanes run for less of the time is not slow for its own work.
const STARVED_PERMILLE: u16 = 300;
/// Unless all its threads together get this much of a core for each lane. Lanes do under half of a healthy node's work.
const FED_PERMILLE: u64 = 400;
/// A busy node, too, loses its cores for a moment now and then.
const STARVED_AFTER: Millis = 300;
/// One reading stands for no more, so a single pause is no lag.
const LONGEST_READING: Millis = 250;
/// A shorter spell does not end a calm.
const HICCUP: Millis = 250;
const CALM_AFTER: Millis = 5_000;
/// The planner may see a node idle before it hears why. Its order outlives its plan by this long.
const ORDERS_LAPSE: Millis = 10_000;
/// A new leader is slow while it opens its spaces.
const SETTLING: Millis = 3_000;
/// A node that is not starved waits so long after each move, until both sides have measured what it did.
const BETWEEN_MOVES: Millis = 5_000;
/// After it has shed, a node takes one more shard after this much calm, and further ones at a quarter of it.
const PROBATION: Millis = 60_000;
const LONGEST_PROBATION: Millis = 16 * PROBATION;

#[derive(Debug, Default)]
pub struct Health {
    now: Millis,
    delay: Millis,
    /// In microseconds, over about the last second.
    mean_delay: u64,
    busy: u64,
    /// The whole process's CPU time and when it was read, and the thousandths of a core that it has lately had.
    cpu_time: (Duration, Millis),
    cpu_permille: u64,
    starved_for: Millis,
    slow_for: Millis,
    troubled_at: Option<Millis>,
    settles_at: Millis,
    next_move_at: Millis,
    probation: Option<Probation>,
}

#[derive(Clone, Copy, Debug)]
struct Probation {
    most_leads: u64,
    /// It doubles with each relapse.
    length: Millis,
    rises_at: Millis,
    rises: u64,
}

impl Health {
    pub fn note_cpu_time(&mut self, now: Millis, total: Duration) {
        let (before, since) = std::mem::replace(&mut self.cpu_time, (total, now));
        let permille = total.saturating_sub(before).as_micros() as u64 / (now - since).max(1);
        self.cpu_permille = (6 * self.cpu_permille + 4 * permille) / 10;
    }

    /// `copies` is the most that it could lead.
    pub fn observe(&mut self, now: Millis, raft_delay: Millis, lanes: &[Vitals], copies: u64) {
        let elapsed = (now - std::mem::replace(&mut self.now, now)).min(LONGEST_READING);
        let mut delays = Vec::from_iter(lanes.iter().map(|lane| lane.delay + lane.queue_wait));
        delays.sort_unstable();
        self.delay = raft_delay.max(delays.into_iter().rev().nth(lanes.len() / 2).unwrap_or(0));
        self.mean_delay = self.mean_delay * (1_000 - elapsed) / 1_000 + self.delay * elapsed;
        self.busy = Vitals::mean(lanes, |it| it.busy_permille).into();
        let runs_little = Vitals::mean(lanes, |it| it.cpu_permille) < STARVED_PERMILLE
            && self.cpu_permille < FED_PERMILLE * lanes.len().max(1) as u64;
        self.starved_for = if runs_little { self.starved_for + elapsed } else { 0 };
        self.slow_for = match self.delay >= LAGGING {
            true => (self.slow_for + elapsed).min(LAGS_FOR_LONG),
            false => self.slow_for.saturating_sub(elapsed.div_ceil(2)),
        };
        if self.slow_for > HICCUP {
            self.troubled_at = self.troubled_at.max(Some(now));
        }
        let Some(probation) = &mut self.probation else { return };
        if self.slow_for >= LAGS_AFTER {
            probation.rises_at = probation.rises_at.max(now + probation.length / 4);
        } else if now >= probation.rises_at {
            mark!("a store that lagged may lead one more shard");
            probation.most_leads += 1;
            (probation.rises_at, probation.rises) = (now + probation.length / 4, probation.rises + 1);
            self.probation.take_if(|it| it.most_leads > copies);
        }
    }

    pub fn delay(&self) -> Millis {
        self.mean_delay / 1_000
    }

    pub fn is_starved(&self) -> bool {
        self.starved_for >= STARVED_AFTER
    }

    pub fn busy(&self) -> u64 {
        self.busy
    }

    pub fn may_come_to_lag(&self) -> bool {
        self.slow_for > HICCUP
    }

    pub fn lags(&self) -> bool {
        let has_waited = match self.is_starved() {
            true => self.slow_for >= LAGS_AFTER,
            false => self.has_lagged_for_long() && self.now >= self.next_move_at,
        };
        has_waited && self.delay >= LAGGING && self.now >= self.settles_at
    }

    pub fn has_lagged_for_long(&self) -> bool {
        self.slow_for >= LAGS_FOR_LONG
    }

    pub fn is_calm(&self) -> bool {
        self.troubled_at.is_none_or(|at| self.now >= at + CALM_AFTER)
    }

    /// It has shed, and has yet to take anything back.
    pub fn is_resting(&self) -> bool {
        self.probation.is_some_and(|it| it.rises == 0)
    }

    /// How many shards it is willing to lead, if there is a limit.
    pub fn most_leads(&self) -> Option<u64> {
        if self.slow_for >= LAGS_AFTER { Some(0) } else { self.probation.map(|it| it.most_leads) }
    }

    pub fn on_takeover(&mut self) {
        self.settles_at = self.now + SETTLING;
    }

    pub fn on_shed(&mut self, leads_left: u64) {
        self.troubled_at = Some(self.now + ORDERS_LAPSE);
        self.next_move_at = self.now + BETWEEN_MOVES;
        let length =
            self.probation.map_or(PROBATION, |it| LONGEST_PROBATION.min(it.length << it.rises.min(1)));
        self.probation =
            Some(Probation { most_leads: leads_left, length, rises_at: self.now + length, rises: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each lane's delay stays as given. Returns after how long the node first lagged.
    fn run(health: &mut Health, length: Millis, raft: Millis, lanes: [Millis; 2]) -> Option<Millis> {
        let (start, lanes) = (health.now, lanes.map(|delay| Vitals { delay, ..Vitals::default() }));
        let lags_after = |&time: &Millis| {
            health.observe(start + time, raft, &lanes, 6);
            health.lags()
        };
        (100..=length).step_by(100).filter(lags_after).min()
    }

    #[test]
    fn a_node_lags_if_its_raft_thread_or_most_of_its_lanes_do() {
        assert_eq!(run(&mut Health::default(), 9_000, 1, [80, 40]), Some(500));
        assert_eq!(run(&mut Health::default(), 9_000, 80, [0, 0]), Some(500));
        assert_eq!(run(&mut Health::default(), 9_000, 1, [5_000, 3]), None, "one space is the load");
    }

    #[test]
    fn a_node_that_is_slow_for_its_own_work_sits_out_a_longer_burst() {
        let (mut health, lane) =
            (Health::default(), Vitals { delay: 80, cpu_permille: 600, ..Vitals::default() });
        let lags_at = (100..9_000).step_by(100).find(|&now| {
            health.observe(now, 0, &[lane], 6);
            health.lags()
        });
        assert_eq!(lags_at, Some(3_000));
    }

    #[test]
    fn a_node_whose_other_threads_use_its_cores_is_not_starved() {
        let lags_at = |percent_of_a_core: u64| {
            let mut health = Health::default();
            let lanes = [Vitals { delay: 30, cpu_permille: 150, ..Vitals::default() }; 4];
            (100..9_000).step_by(100).find(|&now| {
                health.note_cpu_time(now, Duration::from_millis(now * percent_of_a_core / 100));
                health.observe(now, 0, &lanes, 6);
                health.lags()
            })
        };
        assert_eq!([80, 240].map(lags_at), [Some(500), Some(3_000)]);
    }

    #[test]
    fn pauses_bursts_and_a_takeover_are_no_lag() {
        let health = &mut Health::default();
        for _ in 0..20 {
            health.observe(health.now + 2_000, 2_000, &[], 6);
            assert!(!health.lags());
            assert_eq!(run(health, 200, 90, [90; 2]).or(run(health, 1_200, 1, [1; 2])), None);
        }
        health.on_takeover();
        assert_eq!(run(health, 2_800, 90, [90; 2]).or(run(health, 9_000, 1, [1; 2])), None);
    }

    #[test]
    fn shards_come_back_one_by_one_and_half_as_fast_after_a_relapse() {
        let health = &mut Health::default();
        let after_calm = |health: &mut Health, length| run(health, length, 0, [0; 2]).or(health.most_leads());
        health.on_shed(0);
        assert_eq!([59_000, 1_000, 15_000].map(|it| after_calm(health, it)), [0, 1, 2].map(Some));
        health.on_shed(1);
        health.on_shed(0);
        assert_eq!([119_000, 1_000, 30_000].map(|it| after_calm(health, it)), [0, 1, 2].map(Some));
        assert_eq!(after_calm(health, 150_000), None);
        health.on_shed(0);
        run(health, 600_000, 80, [0; 2]);
        assert_eq!(
            [10_000, 10_000].map(|it| after_calm(health, it)),
            [0, 1].map(Some),
            "not while it is slow"
        );
    }
}
