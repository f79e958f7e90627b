//! The handler threads of an executor. Each owns one core, one runner and the spaces that hash to it,
//! so they share no lock.

pub mod inbox;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewell_executor::{Config, Executor};
use tidewell_model::run::Runner;
use tidewell_sandbox::Sandbox;

use self::inbox::{ExecutorThreads, Input, Thread};
use crate::clock::Clock;
use crate::cores::lanes::{Lane, LaneInput};
use crate::cores::vitals;
use crate::stop::Stop;
use crate::switchboard::{Switchboard, open};

/// How long a thread runs handlers before it sends what they produced and looks at its inbox.
const WORK_SLICE: Duration = Duration::from_micros(1_000);

pub(crate) fn start(
    threads: &Arc<ExecutorThreads>,
    switchboard: &Arc<Switchboard>,
    stop: &Stop,
    sandbox: &Sandbox,
    memory_budget: usize,
) -> std::io::Result<()> {
    let memory_budget = memory_budget / threads.lanes.len();
    (0..threads.lanes.len()).try_for_each(|lane| {
        let config = Config { memory_budget, ..Config::new(threads.boot, lane as u16) };
        let (threads, switchboard, sandbox) = (threads.clone(), switchboard.clone(), sandbox.clone());
        stop.spawn(&format!("handlers-{lane}"), move || -> anyhow::Result<()> {
            drive(Executor::new(config, sandbox.runner()), &threads.lanes[lane], &switchboard, threads.clock)
        })
    })
}

fn drive(core: Executor<impl Runner>, thread: &Thread, switchboard: &Switchboard, clock: Clock) -> ! {
    let (mut lane, mut batch) = (Lane::new(core), Vec::new());
    let (mut measured_since, mut busy) = (Instant::now(), Duration::ZERO);
    let mut longest_sleep = vitals::INTERVAL;
    loop {
        thread.inbox.take(&mut batch, lane.patience(clock.now(), longest_sleep));
        let (woke, now) = (Instant::now(), clock.now());
        lane.take_in(now, batch.drain(..).filter_map(Input::open));
        let slice_end = Instant::now() + WORK_SLICE;
        lane.work(now, || Instant::now() < slice_end);
        switchboard.send_all(lane.core.flush(clock.now()));

        busy += woke.elapsed();
        let measured = measured_since.elapsed();
        longest_sleep = vitals::INTERVAL;
        if measured >= vitals::INTERVAL {
            let stats = lane.core.stats();
            let mut readings = thread.readings.lock();
            let vitals = readings.0.next(clock.now().mono, busy.div_duration_f32(measured), stats.queue_wait);
            (*readings, longest_sleep) = ((vitals, stats), vitals.good_for());
            (measured_since, busy) = (Instant::now(), Duration::ZERO);
        }
    }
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
