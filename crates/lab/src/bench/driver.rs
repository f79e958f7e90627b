//! The open loop: operations start when they are due, whatever became of the earlier ones.
//!
//! A thread of its own keeps the schedule, because the runtime's timers are a millisecond coarse.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rand::Rng;
use rand_distr::Exp1;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};

use super::cores::Meter;
use super::costs::Spent;
use super::progress::Progress;
use super::workload::{Draw, Kind, Op};
use super::{Latency, Run, Second, Stage, unix_ms};
use crate::client::Client;
use crate::local::Node;

const UNDER_WAY: u32 = 200_000;
/// At most one effect is timed in each such interval.
const PROBE_INTERVAL: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);
const REFUSED_AT_ONCE: usize = 512;
/// Well within any retention of keys that a cluster is measured with.
const SETTLE_DOUBTS_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub name: String,
    /// Events a second, of all the workload's shares together.
    pub rate: f64,
    pub warm_up: Duration,
    pub duration: Duration,
    /// Evenly spaced, so that their number is exact. Otherwise they arrive as a Poisson process.
    pub even: bool,
    /// Keeps every event's wait.
    pub traced: bool,
    /// Times effects less often than the default, which would add much to a small load.
    pub probe_interval: Duration,
    /// An operation that is due while this many are under way is a miss, and is never sent.
    pub most_under_way: Option<u32>,
    /// What is refused at once is not repeated, so the check requires that it has had no effect.
    pub gives_up: bool,
    /// Ends the stage early.
    pub stop: Arc<AtomicBool>,
    /// The processes whose CPU time and memory are measured.
    pub nodes: Vec<Node>,
    /// Reads all nodes' metrics at both ends of the window.
    pub counts_costs: bool,
}

impl Plan {
    fn slots(&self) -> u32 {
        self.most_under_way.unwrap_or(UNDER_WAY)
    }
}

/// What the tasks of one stage share.
pub(super) struct Flight {
    pub plan: Plan,
    /// The end of the warm-up.
    pub window_start: Instant,
    slots: Arc<Semaphore>,
    pub tally: Mutex<Tally>,
}

#[derive(Default)]
pub(super) struct Tally {
    pub stage: Stage,
    /// Events answered or missed since the last tick.
    pub second: Latency,
    pub unanswered: u64,
    /// The events with effects that the probes under way stand for.
    pub probed: u64,
    pub last_answer: Option<Instant>,
    /// Refused as overload. Repeating them now would add to it, so they wait for the stage's end.
    pub refused: Vec<Op>,
    /// Refused so late that they may have taken effect. They must be repeated while the cluster still knows their keys.
    pub in_doubt: Vec<Op>,
    pub error: Option<anyhow::Error>,
}

impl Run {
    /// Offers load by the plan. Returns once every operation that was sent has had its final answer.
    pub async fn stage(self: &Arc<Self>, mut plan: Plan) -> Result<Stage> {
        let progress =
            Progress::new(&plan.name, (plan.warm_up + plan.duration).as_secs().min(u32::MAX.into()));
        plan.rate = self.draw.lock().set_rate(plan.rate);
        let start = Instant::now();
        let flight = Arc::new(Flight {
            window_start: start + plan.warm_up,
            slots: Arc::new(Semaphore::new(plan.slots() as usize)),
            tally: Mutex::default(),
            plan,
        });
        let pacer = tokio::task::spawn_blocking({
            let (run, flight) = (self.clone(), flight.clone());
            move || run.pace(&flight, start)
        });
        let at_once = REFUSED_AT_ONCE.min(flight.plan.slots().div_ceil(4) as usize);
        let resolve = |ops| self.for_each(ops, at_once, |run, op| async move { run.resolve(&op).await });
        let landed = Notify::new();
        let observed = async {
            flight.observe(pacer, &progress, self.client.apart()).await.inspect(|()| landed.notify_one())
        };
        let doubts_settled = async {
            while tokio::time::timeout(SETTLE_DOUBTS_EVERY, landed.notified()).await.is_err() {
                let in_doubt = std::mem::take(&mut flight.tally.lock().in_doubt);
                resolve(in_doubt).await?;
            }
            Ok(())
        };
        tokio::try_join!(observed, doubts_settled)
            .inspect_err(|_| flight.plan.stop.store(true, Ordering::Relaxed))?;

        let refused = {
            let Tally { in_doubt, refused, .. } = &mut *flight.tally.lock();
            [std::mem::take(in_doubt), std::mem::take(refused)].concat()
        };
        let any_refused = !refused.is_empty();
        resolve(refused).await?;
        progress.finish();

        let mut tally = std::mem::take(&mut *flight.tally.lock());
        tally.error.map_or(Ok(()), Err)?;
        let drained = if any_refused { Instant::now() } else { tally.last_answer.unwrap_or(start) };
        let drained_seconds = drained.saturating_duration_since(flight.window_start).as_secs_f64();
        if let Some(audience) = self.audience.get() {
            audience.collect(&mut tally.stage, flight.plan.traced).await?;
        }
        Ok(Stage {
            name: flight.plan.name.clone(),
            rate: flight.plan.rate,
            burst: flight.plan.even,
            drained_seconds,
            ..tally.stage
        })
    }

    fn pace(self: Arc<Self>, flight: &Arc<Flight>, start: Instant) {
        let plan = &flight.plan;
        let draw = &mut *self.draw.lock();
        let (origin, length) = (draw.clock, plan.warm_up + plan.duration);
        let mut arrivals = Arrivals::new(plan, self.workload.write_rate(plan.rate));
        let (mut next_probe, mut unprobed) = (Duration::ZERO, 0);
        while let Some((offset, kind)) = arrivals.next(draw, length) {
            draw.clock = origin + offset;
            let mut op = self.workload.next(kind, draw);
            op.due_ms = (start + offset - self.start).as_millis() as u32;
            unprobed += u64::from(op.targets[0].is_some());
            op.probed = op.targets[0].is_some() && offset >= next_probe;
            let mut stands_for = 0;
            if op.probed {
                (next_probe, stands_for) =
                    (offset + plan.probe_interval.max(PROBE_INTERVAL), std::mem::take(&mut unprobed));
            }
            if !flight.sleep_until(start + offset) {
                return;
            }
            self.launch(flight, op, start + offset, stands_for);
        }
        draw.clock = origin + length;
        flight.sleep_until(start + length);
    }

    fn launch(self: &Arc<Self>, flight: &Arc<Flight>, op: Op, due: Instant, stands_for: u64) {
        let Ok(slot) = flight.slots.clone().try_acquire_owned() else { return flight.missed(&op, due) };
        let (run, flight) = (self.clone(), flight.clone());
        Handle::current().spawn(async move {
            if let Err(error) = run.perform(&flight, op, due, stands_for).await {
                flight.tally.lock().error.get_or_insert(error);
                flight.plan.stop.store(true, Ordering::Relaxed);
            }
            drop(slot);
        });
    }
}

impl Flight {
    /// False if the stage was stopped.
    fn sleep_until(&self, time: Instant) -> bool {
        while !self.plan.stop.load(Ordering::Relaxed) {
            let Some(left) = time.checked_duration_since(Instant::now()) else { return true };
            std::thread::sleep(left.min(PROBE_INTERVAL));
        }
        false
    }

    /// Keeps the timeline and the meter until the pacer has ended and nothing is under way.
    async fn observe(
        &self,
        pacer: tokio::task::JoinHandle<()>,
        progress: &Progress,
        scraper: Client,
    ) -> Result<()> {
        tokio::time::sleep_until(self.window_start.into()).await;
        progress.advance(self.plan.warm_up.as_secs());
        if !self.plan.warm_up.is_zero() {
            self.tally.lock().second = Latency::default();
        }
        let meter = Mutex::new(Meter::start(&self.plan.nodes));
        let spent = || {
            let read = self.plan.counts_costs.then(|| Spent::read(scraper.clone(), self.plan.nodes.clone()));
            async { read?.await }
        };
        let spent_before = tokio::spawn(spent());
        let ticks = async {
            let mut ticks = tokio::time::interval_at((self.window_start + SECOND).into(), SECOND);
            loop {
                ticks.tick().await;
                self.tick();
                meter.lock().sample_memory();
                progress.advance(1);
            }
        };
        let work = async {
            pacer.await?;
            let seconds = self.window_start.elapsed().as_secs_f64();
            let (generator_seconds, nodes) = meter.lock().read();
            {
                let Tally { stage, second, .. } = &mut *self.tally.lock();
                let earlier: u64 = stage.timeline.iter().map(|second| second.completed).sum();
                stage.completed = earlier + second.count() - second.misses;
                (stage.seconds, stage.generator_cores, stage.nodes) =
                    (seconds, generator_seconds / seconds, nodes);
            }
            if let Some((now, before)) = spent().await.zip(spent_before.await?) {
                let stage = &mut self.tally.lock().stage;
                stage.per_event = now.for_each_of(stage.completed, &before);
            }
            drop(self.slots.acquire_many(self.plan.slots()).await?);
            self.tick();
            Ok(())
        };
        tokio::select! {
            ended = work => ended,
            never = ticks => never,
        }
    }

    fn tick(&self) {
        let resident_bytes = self.plan.nodes.iter().filter_map(Node::resident_bytes).sum();
        let mut tally = self.tally.lock();
        let mut answered = std::mem::take(&mut tally.second);
        let missed = std::mem::take(&mut answered.misses);
        let second = Second {
            unix_ms: unix_ms(),
            completed: answered.count(),
            missed,
            p50_ms: answered.quantile(0.5),
            p99_ms: answered.quantile(0.99),
            max_ms: answered.quantile(1.0),
            backlog: tally.unanswered + tally.probed,
            resident_bytes,
        };
        tally.stage.timeline.push(second);
    }
}

/// When events and direct writes are due.
struct Arrivals {
    rate: f64,
    write_share: f64,
    even: bool,
    /// In mean intervals.
    position: f64,
}

impl Arrivals {
    fn new(plan: &Plan, write_rate: f64) -> Self {
        let rate = plan.rate + write_rate;
        Self {
            rate,
            write_share: write_rate / rate,
            even: plan.even,
            position: if plan.even { -1.0 } else { 0.0 },
        }
    }

    fn next(&mut self, draw: &mut Draw, length: Duration) -> Option<(Duration, Kind)> {
        self.position += if self.even { 1.0 } else { draw.rng.sample(Exp1) };
        let offset = Duration::try_from_secs_f64(self.position / self.rate).ok().filter(|at| *at < length)?;
        Some((offset, if draw.rng.random_bool(self.write_share) { Kind::Write } else { Kind::Event }))
    }
}
