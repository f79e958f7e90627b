//! A store's one measure of its health: how long work waits in its own queues.
//!
//! A node is slow if its Raft thread is, or most of its lanes are. It lags if that lasts while it gets little CPU time, as beside a
//! busy neighbour or under a quota. Too much work of its own is left to the planner and to admission. See `journal/health.md`.

use std::time::Duration;

use tidewell_model::{Millis, mark};

use super::vitals::Vitals;

const LAGGING: Millis = 20;
/// A move costs more than a shorter spell does. Quick spells take back half their length.
const LAGS_AFTER: Millis = 1_500;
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
/// After it has shed, a node takes one more shard after this much calm, and further ones at a quarter of it.
const PROBATION: Millis = 15_000;
const LONGEST_PROBATION: Millis = 64 * PROBATION;
/// A node that sheds again so soon after its probation has had a relapse.
const RELAPSE_WITHIN: Millis = 60_000;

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
    probation: Option<Probation>,
}

#[derive(Clone, Copy, Debug)]
struct Probation {
    /// `None` once it may lead all its copies.
    most_leads: Option<u64>,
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
            true => (self.slow_for + elapsed).min(2 * LAGS_AFTER),
            false => self.slow_for.saturating_sub(elapsed.div_ceil(2)),
        };
        if self.slow_for > HICCUP {
            self.troubled_at = self.troubled_at.max(Some(now));
        }
        self.probation.take_if(|it| it.most_leads.is_none() && now >= it.rises_at + RELAPSE_WITHIN);
        let Some(probation) = &mut self.probation else { return };
        let Some(most_leads) = probation.most_leads else { return };
        if self.slow_for >= LAGS_AFTER {
            probation.rises_at = probation.rises_at.max(now + probation.length / 4);
        } else if now >= probation.rises_at {
            mark!("a store that lagged may lead one more shard");
            probation.most_leads = (most_leads < copies).then_some(most_leads + 1);
            (probation.rises_at, probation.rises) = (now + probation.length / 4, probation.rises + 1);
        }
    }

    pub fn delay(&self) -> Millis {
        self.mean_delay / 1_000
    }

    pub fn busy(&self) -> u64 {
        self.busy
    }

    pub fn may_come_to_lag(&self) -> bool {
        self.slow_for >= LAGS_AFTER / 2 && self.starved_for >= STARVED_AFTER
    }

    pub fn lags(&self) -> bool {
        self.may_come_to_lag()
            && self.slow_for >= LAGS_AFTER
            && self.delay >= LAGGING
            && self.now >= self.settles_at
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
        self.probation?.most_leads
    }

    pub fn on_takeover(&mut self) {
        self.settles_at = self.now + SETTLING;
    }

    pub fn on_shed(&mut self, leads_left: u64) {
        self.troubled_at = Some(self.now + ORDERS_LAPSE);
        let length =
            self.probation.map_or(PROBATION, |it| LONGEST_PROBATION.min(it.length << it.rises.min(1)));
        self.probation =
            Some(Probation { most_leads: Some(leads_left), length, rises_at: self.now + length, rises: 0 });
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
        assert_eq!(run(&mut Health::default(), 9_000, 1, [80, 40]), Some(1_500));
        assert_eq!(run(&mut Health::default(), 9_000, 80, [0, 0]), Some(1_500));
        assert_eq!(run(&mut Health::default(), 9_000, 1, [5_000, 3]), None, "one space is the load");
    }

    #[test]
    fn a_node_that_is_slow_for_its_own_work_does_not_lag() {
        let (mut health, lane) =
            (Health::default(), Vitals { delay: 80, cpu_permille: 600, ..Vitals::default() });
        let lags_at = (100..9_000).step_by(100).find(|&now| {
            health.observe(now, 0, &[lane], 6);
            health.lags()
        });
        assert_eq!(lags_at, None);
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
        assert_eq!([80, 240].map(lags_at), [Some(1_500), None]);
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
        assert_eq!([14_000, 1_000, 4_000].map(|it| after_calm(health, it)), [0, 1, 2].map(Some));
        health.on_shed(1);
        health.on_shed(0);
        assert_eq!([29_000, 1_000, 8_000].map(|it| after_calm(health, it)), [0, 1, 2].map(Some));
        assert_eq!(after_calm(health, 60_000), None);
        health.on_shed(0);
        assert_eq!([59_000, 1_000].map(|it| after_calm(health, it)), [0, 1].map(Some));
        assert_eq!(after_calm(health, 200_000), None);
        health.on_shed(0);
        run(health, 600_000, 80, [0; 2]);
        assert_eq!([5_000, 3_000].map(|it| after_calm(health, it)), [0, 1].map(Some), "not while it is slow");
    }

    #[test]
    fn a_slow_node_that_has_handed_nothing_over_declines_no_shard() {
        let health = &mut Health::default();
        run(health, 60_000, 80, [80; 2]);
        assert_eq!(health.most_leads(), None);
    }
}
