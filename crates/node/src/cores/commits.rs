//! How long a node's ticks take to commit, and when one is late.
//!
//! Half of the threads that a commit passes are on its follower's machine, which may stall at any moment. The spare follower
//! can then take its place, and the sooner it is called in, the less of the stall shows. See `journal/costs-follow-load.md`.

use std::collections::BTreeMap;
use std::time::Duration;

/// A longer commit or sync counts as this long.
const LONGEST: Duration = Duration::from_millis(10);
/// A commit is late once it has taken twice its usual time, and this much more.
const LEEWAY: Duration = Duration::from_millis(2);
const SYNCS_PER_TICK: u32 = 8;

/// Times are counted from the start of the process.
#[derive(Debug, Default)]
pub(super) struct Commits {
    /// Both averages fall faster than they rise, so they tell the distance and the disk rather than a stall.
    usual_time: Duration,
    sync_time: Duration,
    /// How many proposals each tick has under way, until it is found late.
    under_way: BTreeMap<Duration, usize>,
}

impl Commits {
    pub fn on_proposal(&mut self, now: Duration) {
        *self.under_way.entry(now).or_default() += 1;
    }

    pub fn on_commit(&mut self, now: Duration, proposed_at: Duration) {
        self.usual_time = low_average(self.usual_time, now - proposed_at);
        self.forget(proposed_at);
    }

    pub fn forget(&mut self, proposed_at: Duration) {
        self.under_way.entry(proposed_at).and_modify(|count| *count -= 1);
        self.under_way.retain(|_, count| *count > 0);
    }

    pub fn on_sync(&mut self, took: Duration) {
        self.sync_time = low_average(self.sync_time, took);
    }

    /// Whether one more sync in a row would add noticeably to the wait for a tick of this period.
    pub fn minds_a_sync(&self, period: Duration) -> bool {
        SYNCS_PER_TICK * self.sync_time >= period
    }

    /// What a commit usually takes beyond its syncs.
    pub fn round_trip(&self, period: Duration) -> Duration {
        self.usual_time.saturating_sub(self.sync_time * if self.minds_a_sync(period) { 1 } else { 2 })
    }

    pub fn late_at(&self) -> Option<Duration> {
        self.under_way.keys().next().map(|&proposed_at| proposed_at + 2 * self.usual_time + LEEWAY)
    }

    /// True once for all that is under way, if any of it is late.
    pub fn take_late(&mut self, now: Duration) -> bool {
        let is_late = self.late_at().is_some_and(|at| at <= now);
        self.under_way.retain(|_, _| !is_late);
        is_late
    }
}

fn low_average(average: Duration, sample: Duration) -> Duration {
    let inertia = if sample < average { 32 } else { 128 };
    ((inertia - 1) * average + sample.min(LONGEST)) / inertia
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_commits_that_meet_a_stall_are_late_and_those_hardly_move_the_usual_time() {
        let (mut commits, millis) = (Commits::default(), Duration::from_millis);
        let mut is_late = |tick: u64, took: u64| {
            let at = millis(1_000 * tick);
            (0..2).for_each(|_| commits.on_proposal(at));
            commits.on_commit(at + millis(3), at);
            let is_late = commits.take_late(at + millis(took));
            assert!(!commits.take_late(at + millis(took)));
            commits.on_commit(at + millis(took), at);
            assert_eq!(commits.late_at(), None);
            is_late
        };
        (0..500).for_each(|tick| _ = is_late(tick, 3));
        for tick in 500..1_000 {
            let took = [3, 4, 3, 3, 3, 12, 3, 3, 3, 900][tick as usize % 10];
            assert_eq!(is_late(tick, took), took > 4);
        }
    }
}
