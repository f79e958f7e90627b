//! The threads that lead and run spaces. Each owns the spaces that hash to it, and a sandbox runner, so they share no lock.

mod errands;
pub mod inbox;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tidewell_executor::Executor;
use tidewell_model::run::Runner;
use tidewell_model::time::TICK;
use tidewell_model::trail;
use tidewell_model::wire::LaneId;
use tidewell_model::{Millis, NodeId};
use tidewell_replica::disk::DiskSnapshot;
use tidewell_sandbox::Sandbox;

use self::errands::Errands;
use self::inbox::{Input, Lanes, Thread};
use crate::allocator;
use crate::cores::lane::{Lane, LaneInput};
use crate::cores::leaders::{self, Leaders};
use crate::cores::vitals;
use crate::stop::Stop;
use crate::store::if_quick;
use crate::switchboard::Switchboard;
use crate::test_engine::FakeTime;
use crate::usage::thread_cpu_time;

/// How long a thread runs handlers before it sends what they produced and looks at its inbox.
const WORK_SLICE: Duration = Duration::from_micros(1_000);
const SLICE_PER_INPUT: Duration = Duration::from_micros(100);
/// After this, the rest of a round's posts wait, so that what has finished is not held back.
const LONG_ROUND: Duration = Duration::from_millis(25);
/// How long other lanes give way to one that has lacked a core.
const GIVE_WAY_FOR: Millis = 200;

/// What the lanes do, with the budgets of all of them together.
pub(crate) struct Jobs {
    pub leading: Option<leaders::Config>,
    pub executing: Option<(tidewell_executor::Config, Sandbox)>,
    pub fake_time: Option<Arc<FakeTime>>,
    pub trail_bytes: usize,
}

pub(crate) fn start(
    me: NodeId,
    lanes: &Arc<Lanes>,
    switchboard: &Arc<Switchboard>,
    stop: &Stop,
    jobs: &Jobs,
) -> std::io::Result<()> {
    let count = lanes.count();
    jobs.fake_time.iter().for_each(|time| _ = time.lanes.set(lanes.clone()));
    let errands = jobs.executing.as_ref().map(|(_, sandbox)| Errands::start(lanes, sandbox)).transpose()?;
    (0..count).try_for_each(|index| {
        let id = LaneId { index, count };
        let leading = jobs.leading.clone().map(|mut config| {
            (config.shard.lane, config.shard.cache_bytes) = (id, config.shard.cache_bytes / count);
            config
        });
        let executing = jobs.executing.clone().map(|(mut config, sandbox)| {
            (config.lane, config.memory_budget) = (index as u16, config.memory_budget / count);
            (config, sandbox)
        });
        let (lanes, switchboard, fake_time) = (lanes.clone(), switchboard.clone(), jobs.fake_time.clone());
        let (errands, trail_bytes) = (errands.clone(), jobs.trail_bytes / count);
        stop.spawn(&format!("lane-{index}"), move || -> anyhow::Result<()> {
            if executing.is_some() {
                trail::keep(trail_bytes);
            }
            let executor = executing.map(|(config, sandbox)| Executor::new(config, sandbox.runner()));
            let lane = Lane::new(me, id, leading.map(|config| (Leaders::new(config), if_quick())), executor);
            drive(lane, index, &lanes, &switchboard, errands.as_deref(), fake_time.as_deref())
        })
    })
}

fn drive(
    mut lane: Lane<impl Runner, DiskSnapshot>,
    index: usize,
    lanes: &Lanes,
    switchboard: &Arc<Switchboard>,
    errands: Option<&Errands>,
    fake_time: Option<&FakeTime>,
) -> ! {
    let (thread, clock, mut batch) = (&lanes.threads[index], lanes.clock, Vec::new());
    let (mut measured_since, mut busy, mut delay) = (clock.elapsed(), Duration::ZERO, Duration::ZERO);
    let (mut ended, mut longest_sleep) = (measured_since, vitals::INTERVAL);
    let mut cpu_time = thread_cpu_time();
    let mut measured_cpu_time = cpu_time;
    loop {
        let overdue = match lane.rest(ended) {
            Some(rest) => thread.inbox.take_after_rest(&mut batch, rest),
            None => thread.inbox.take(&mut batch, lane.patience(ended, longest_sleep)),
        };
        let now = switchboard.parts().timekeeper.await_time(switchboard);
        let now = fake_time.map_or(now, |time| time.replace(now));
        let (woke, slice) = (clock.elapsed(), (WORK_SLICE + SLICE_PER_INPUT * batch.len() as u32).min(TICK));
        lane.take_in(now, batch.drain(..).filter_map(|input| input.open(index)));
        if lanes.is_stopping() {
            thread
                .has_reported
                .store(lane.executor.as_mut().is_none_or(Executor::report_usage), Ordering::Relaxed);
        }
        let began = clock.elapsed();
        // A tick that is due already waits for this round's handlers, or their waves would need another.
        let end = |seals_at: Option<Duration>| {
            seals_at.filter(|&at| at > woke).unwrap_or(Duration::MAX).min(began + slice)
        };
        lane.work(now, || clock.elapsed() > woke + LONG_ROUND, |seals_at| clock.elapsed() < end(seals_at));
        let mut work = lane.end_round(clock.elapsed(), thread.inbox.would_wake());
        if let Some(store) = &switchboard.parts().duty.store {
            store.report(work.reports);
            store.load(switchboard, work.loads, clock, &mut work.messages);
        }
        if let Some(errands) = errands {
            work.errands.into_iter().for_each(|errand| errands.add(index, errand));
        }
        switchboard.send_all(work.messages);
        work.addressees.iter().for_each(|node| switchboard.parts().transport.expect(node.0));
        if let Some(time) = fake_time {
            time.step(|| lane.look_ahead());
        }

        ended = clock.elapsed();
        busy += ended - woke;
        delay = delay.max(overdue + ended - woke);
        let cpu_before = std::mem::replace(&mut cpu_time, thread_cpu_time());
        lane.time_round(ended - woke, cpu_time.saturating_sub(cpu_before));
        let lacks_a_core = |it: &Thread| {
            !std::ptr::eq(it, thread) && now.mono < it.lacks_a_core_until.load(Ordering::Relaxed)
        };
        if lane.share_cores(lanes.threads.iter().any(lacks_a_core)) {
            thread.lacks_a_core_until.store(now.mono + GIVE_WAY_FOR, Ordering::Relaxed);
        }
        longest_sleep = vitals::INTERVAL;
        if ended - measured_since >= vitals::INTERVAL {
            allocator::renew_spares();
            let stats = lane.executor.as_ref().map(Executor::stats).unwrap_or_default();
            let mut readings = thread.readings.lock();
            let cpu_before = std::mem::replace(&mut measured_cpu_time, cpu_time);
            let shares = [busy, cpu_time - cpu_before].map(|it| it.div_duration_f32(ended - measured_since));
            let vitals = readings.0.next(
                clock.now().mono,
                shares,
                delay.as_millis() as Millis,
                lane.queue_wait(),
                lane.service(),
            );
            (*readings, longest_sleep) = ((vitals, stats), vitals.good_for());
            (measured_since, busy, delay) = (ended, Duration::ZERO, Duration::ZERO);
        }
    }
}

impl Input {
    fn open(self, lane: usize) -> Option<LaneInput<DiskSnapshot>> {
        Some(match self {
            Self::Mail(from, mail) => LaneInput::Message(from, mail.open(from)?),
            Self::News(news) => {
                news.applied.index_rows_of(lane);
                LaneInput::News(news)
            }
            Self::Other(input) => *input,
        })
    }
}
