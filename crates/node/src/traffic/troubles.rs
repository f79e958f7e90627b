//! Notices when this node is slow, and what for, so that an operator can still learn it some minutes later.

use std::time::Duration;

use tidewell_model::Millis;
use tidewell_model::traffic::{BUCKETS, FIRST_BUCKET_MICROS, Sign, SignKind, Tally};

use crate::spending::ThreadMeter;
use crate::switchboard::Parts;

/// The threads that every event passes.
const VITAL_THREADS: [&str; 2] = ["lane", "raft"];

/// The least that is worth telling, in each kind's own unit.
fn threshold(kind: SignKind) -> u64 {
    match kind {
        SignKind::Requests | SignKind::Event | SignKind::Compaction => 250,
        SignKind::Disk | SignKind::Queue => 100,
        SignKind::Pause | SignKind::Timers => 1_000,
        SignKind::Cores => 40,
        SignKind::Stolen => 20,
        SignKind::Start => 0,
        SignKind::Errors | SignKind::Overload | SignKind::Leaderless | SignKind::CutLink => 1,
    }
}

/// The start of the bucket below which this share of the counts lies.
fn quantile(counts: [u64; BUCKETS], share: f64) -> Millis {
    let mut left = (counts.iter().sum::<u64>() as f64 * share).ceil() as u64;
    let bucket = counts.iter().position(|&count| {
        left = left.saturating_sub(count);
        left == 0
    });
    bucket.filter(|&it| it > 0).map_or(0, |it| (FIRST_BUCKET_MICROS << (it - 1)) / 1_000)
}

#[derive(Clone, Copy, Default)]
struct Totals {
    syncs: [u64; BUCKETS],
    stalled: Duration,
    refusals: u64,
    /// Of the vital threads, in nanoseconds.
    running: u64,
    waiting: u64,
}

#[derive(Default)]
pub(super) struct Lookout {
    signs: Vec<Sign>,
    before: Totals,
    threads: ThreadMeter,
    has_begun: bool,
}

impl Lookout {
    fn see(&mut self, kind: SignKind, amount: u64) {
        match self.signs.iter_mut().find(|sign| sign.kind == kind) {
            Some(sign) => sign.amount = sign.amount.max(amount),
            None if amount >= threshold(kind) => self.signs.push(Sign { kind, amount, event: None }),
            None => {}
        }
    }

    /// Several times a step, and `late` after it was due.
    pub fn look(&mut self, parts: &Parts, late: Duration) {
        self.see(SignKind::Pause, late.as_millis() as u64);
        for lane in parts.duty.lanes.vitals() {
            self.see(SignKind::Queue, lane.delay + lane.queue_wait);
        }
        self.see(SignKind::CutLink, parts.transport.cut_links().len() as u64);
        let Some(store) = &parts.duty.store else { return };
        let readings = store.readings();
        self.see(SignKind::Disk, readings.sync_wait);
        self.see(SignKind::Queue, readings.delay);
        self.see(SignKind::Leaderless, readings.leaderless.saturating_sub(readings.arriving_leaderless));
        self.see(SignKind::Timers, readings.shards.iter().map(|shard| shard.timer_wait).max().unwrap_or(0));
        self.see(SignKind::Stolen, (*store.stolen.lock() * 100.0) as u64);
    }

    /// All that it has seen in the step which has brought this traffic.
    pub fn end_step(&mut self, parts: &Parts, traffic: &Tally, step: Duration) -> Vec<Sign> {
        let mut totals = Totals::default();
        if let Some(store) = &parts.duty.store {
            (totals.syncs, totals.stalled) = (store.syncs.counts(), *store.time_stalled.lock());
            totals.refusals = store.readings().counters.overload_refusals;
        }
        let threads = self.threads.read(std::process::id());
        for thread in VITAL_THREADS.iter().filter_map(|&kind| threads.get(kind)) {
            totals.running += thread.running_nanos;
            totals.waiting += thread.waiting_nanos;
        }
        let before = std::mem::replace(&mut self.before, totals);
        let (running, waiting) = (totals.running - before.running, totals.waiting - before.waiting);
        // A thread that hardly has work harms nobody by waiting.
        if waiting >= step.as_nanos() as u64 / 4 {
            self.see(SignKind::Cores, 100 * waiting / (running + waiting));
        }
        self.see(
            SignKind::Disk,
            quantile(std::array::from_fn(|it| totals.syncs[it] - before.syncs[it]), 1.0),
        );
        self.see(SignKind::Compaction, (totals.stalled - before.stalled).as_millis() as u64);
        self.see(SignKind::Overload, totals.refusals.saturating_sub(before.refusals));
        self.see(SignKind::Requests, quantile(traffic.latencies, 0.99));
        self.see(SignKind::Errors, traffic.errors);
        if !std::mem::replace(&mut self.has_begun, true) {
            self.see(SignKind::Start, 0);
        }
        let slowest = parts.traces.ring.take_slowest();
        self.signs.extend(slowest.map(|(amount, id)| Sign {
            kind: SignKind::Event,
            amount,
            event: Some(id),
        }));
        std::mem::take(&mut self.signs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_never_overstated() {
        let counts = std::array::from_fn(|bucket| {
            [(2, 990), (11, 9), (14, 1)].into_iter().find(|it| it.0 == bucket).map_or(0, |it| it.1)
        });
        assert_eq!([0.5, 0.995, 1.0].map(|share| quantile(counts, share)), [0, 256, 2_048]);
        assert_eq!(quantile([0; BUCKETS], 1.0), 0);
    }
}
