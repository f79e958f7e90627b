//! The handler threads of an executor. Each owns one core, one runner and the spaces that hash to it,
//! so they share no lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewell_control::Activity;
use tidewell_executor::{Config, Executor, Stats};
use tidewell_model::cluster::MapChange;
use tidewell_model::run::Runner;
use tidewell_model::wire::{Label, Sealed};
use tidewell_model::{BootId, Message, NodeId};
use tidewell_sandbox::Sandbox;

use crate::clock::Clock;
use crate::cores::lanes::{Lane, LaneInput, lane_of};
use crate::cores::vitals::{Vitals, Watchdog};
use crate::mailbox::Mailbox;
use crate::stop::Stop;
use crate::switchboard::{Switchboard, open};

/// How long a thread runs handlers before it sends what they produced and looks at its inbox.
const WORK_SLICE: Duration = Duration::from_micros(1_000);
/// How often a thread leaves its vitals.
const VITALS_INTERVAL: Duration = Duration::from_millis(100);

enum Input {
    Message(NodeId, Sealed),
    Map(Arc<MapChange>),
    Unreachable(NodeId),
}

impl Input {
    fn open(self) -> Option<LaneInput> {
        Some(match self {
            Self::Message(from, sealed) => LaneInput::Message(from, open(from, sealed)?),
            Self::Map(change) => LaneInput::Map(change),
            Self::Unreachable(node) => LaneInput::Unreachable(node),
        })
    }
}

#[derive(Default)]
struct Thread {
    inbox: Mailbox<Input>,
    readings: Mutex<(Vitals, Stats)>,
}

pub(crate) struct ExecutorThreads {
    boot: BootId,
    clock: Clock,
    lanes: Vec<Thread>,
    watchdog: Mutex<Watchdog>,
    stopping: AtomicBool,
}

impl ExecutorThreads {
    pub fn new(boot: BootId, clock: Clock, count: usize) -> Arc<Self> {
        let lanes = std::iter::repeat_with(Thread::default).take(count).collect();
        Arc::new(Self { boot, clock, lanes, watchdog: Mutex::default(), stopping: false.into() })
    }

    pub fn start(
        self: &Arc<Self>,
        switchboard: &Arc<Switchboard>,
        stop: &Stop,
        sandbox: &Sandbox,
        memory_budget: usize,
    ) -> std::io::Result<()> {
        let memory_budget = memory_budget / self.lanes.len();
        (0..self.lanes.len()).try_for_each(|lane| {
            let config = Config { memory_budget, ..Config::new(self.boot, lane as u16) };
            let (threads, switchboard, sandbox) = (self.clone(), switchboard.clone(), sandbox.clone());
            stop.spawn(&format!("handlers-{lane}"), move || -> anyhow::Result<()> {
                drive(
                    Executor::new(config, sandbox.runner()),
                    &threads.lanes[lane],
                    &switchboard,
                    threads.clock,
                )
            })
        })
    }

    pub fn deliver(&self, switchboard: &Switchboard, from: NodeId, messages: Vec<Sealed>, bytes: usize) {
        let total = messages.len();
        let mut by_lane: Vec<Vec<Input>> = self.lanes.iter().map(|_| Vec::new()).collect();
        for message in messages {
            if message.label == Label::Probe {
                let draining = self.stopping.load(Ordering::Relaxed);
                let beat =
                    self.watchdog.lock().beat(self.clock.now().mono, self.boot, &self.vitals(), draining);
                switchboard.send(from, Message::Beat(beat));
            } else if let Some(lane) = lane_of(message.label, self.lanes.len()) {
                by_lane[lane].push(Input::Message(from, message));
            }
        }
        for (lane, inputs) in self.lanes.iter().zip(by_lane).filter(|(_, inputs)| !inputs.is_empty()) {
            let share = bytes * inputs.len() / total;
            lane.inbox.offer(inputs, share);
        }
    }

    pub fn on_map(&self, change: &Arc<MapChange>) {
        self.lanes.iter().for_each(|lane| lane.inbox.put(Input::Map(change.clone())));
    }

    pub fn on_unreachable(&self, node: NodeId) {
        self.lanes.iter().for_each(|lane| lane.inbox.offer([Input::Unreachable(node)], 0));
    }

    /// Asks the stores to move this executor's leases.
    pub fn begin_stopping(&self) {
        self.stopping.store(true, Ordering::Relaxed);
    }

    pub fn stats(&self) -> Vec<Stats> {
        self.lanes.iter().map(|lane| lane.readings.lock().1).collect()
    }

    pub fn activity(&self) -> Activity {
        let spaces = self.stats().iter().map(|stats| stats.spaces).sum();
        Activity { spaces, stopping: self.stopping.load(Ordering::Relaxed), ..Activity::default() }
    }

    pub fn readiness(&self) -> Result<(), String> {
        if self.watchdog.lock().is_stuck(self.clock.now().mono, &self.vitals()) {
            return Err("a handler thread is stuck".into());
        }
        Ok(())
    }

    fn vitals(&self) -> Vec<Vitals> {
        self.lanes.iter().map(|lane| lane.readings.lock().0).collect()
    }
}

fn drive(core: Executor<impl Runner>, thread: &Thread, switchboard: &Switchboard, clock: Clock) -> ! {
    let (mut lane, mut batch) = (Lane::new(core), Vec::new());
    let (mut measured_since, mut busy) = (Instant::now(), Duration::ZERO);
    loop {
        thread.inbox.take(&mut batch, lane.patience(clock.now()));
        let (woke, now) = (Instant::now(), clock.now());
        lane.take_in(now, batch.drain(..).filter_map(Input::open));
        let slice_end = Instant::now() + WORK_SLICE;
        lane.work(now, || Instant::now() < slice_end);
        switchboard.send_all(lane.core.flush(clock.now()));

        busy += woke.elapsed();
        let measured = measured_since.elapsed();
        if measured >= VITALS_INTERVAL {
            let stats = lane.core.stats();
            let mut readings = thread.readings.lock();
            let vitals = readings.0.next(clock.now().mono, busy.div_duration_f32(measured), stats.queue_wait);
            *readings = (vitals, stats);
            (measured_since, busy) = (Instant::now(), Duration::ZERO);
        }
    }
}
