//! A simulated node's lanes.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tidewell_executor::{Config, Errand, Executor};
use tidewell_gateway::Backend;
use tidewell_model::budget::Budget;
use tidewell_model::cluster::NodeInfo;
use tidewell_model::feed::Beat;
use tidewell_model::near::IfQuick;
use tidewell_model::time::TICK;
use tidewell_model::wire::LaneId;
use tidewell_model::{Millis, limits, mark};
use tidewell_node::cores::lane::{Lane, LaneInput};
use tidewell_node::cores::leaders::{self, Leaders};
use tidewell_node::cores::vitals::{Vitals, Watchdog};
use tidewell_replica::memory::MemorySnapshot;

use super::cold_spaces::ColdSpaces;
use super::port::Port;
use super::progress::Progress;
use super::runner::SeededRunner;
use super::store::{RETENTION, SimStore};
use crate::sim::world::World;

const CHECK_INTERVAL: Millis = 50;
const LONGEST_ERRAND: Millis = 40;
/// In percent.
const QUICK_LOADS_OF_ERRANDS: u32 = 95;

type Input = LaneInput<MemorySnapshot>;

struct Thread {
    lane: Lane<SeededRunner, MemorySnapshot>,
    progress: Rc<Progress>,
    inbox: Vec<Input>,
    /// Each with the time at which another thread has done it.
    errands: Vec<(Millis, Errand)>,
    vitals: Vitals,
    checks_at: Millis,
    has_reported: bool,
    lacks_a_core: bool,
    rests_until: Duration,
    cold_spaces: ColdSpaces,
}

fn if_quick(world: &Arc<World>, percent: u32) -> IfQuick {
    let world = world.clone();
    Box::new(move |read| {
        if world.rng().random_ratio(percent, 100) {
            read();
        }
        Duration::ZERO
    })
}

pub struct SimLanes {
    port: Arc<Port>,
    threads: Vec<Thread>,
    watchdog: Watchdog,
    pub draining: bool,
}

impl SimLanes {
    pub fn new(port: &Arc<Port>, info: &NodeInfo) -> Self {
        let (knobs, me) = (&port.world.knobs, port.me);
        let budget = Budget::new(knobs.budget());
        let executor = |lane: LaneId| {
            let config = Config {
                memory_budget: knobs.executor_memory,
                budget: budget.clone(),
                topics_for_errands: knobs.topics_for_errands,
                misses_for_scouts: knobs.topics_for_errands.min(Config::new(0, 0).misses_for_scouts),
                loads_in_flight: knobs.loads_in_flight,
                derived_bytes: knobs.derived_bytes,
                least_delta_bytes: 0,
                trigger_bytes: knobs.trigger_bytes,
                backlog_events: knobs.backlog_events.map_or(limits::PENDING_EVENTS_FOR_EFFECTS, |it| 2 * it),
                idle_after: knobs.idle_after,
                ..Config::new(port.boot, lane.index as u16)
            };
            Executor::new(config, SeededRunner::new(port.world.clone()))
        };
        let leaders_budget = Budget::new(24 * knobs.pending_bytes);
        let leaders = |lane| {
            let shard = tidewell_store::Config {
                lane,
                wave_bytes: knobs.wave_bytes,
                delivery_deadline: knobs.delivery_deadline,
                backlog_events: knobs.backlog_events.unwrap_or(limits::PENDING_EVENTS_FOR_POSTS),
                own_sends: knobs.own_sends,
                headers_per_tick: knobs.headers_per_tick,
                trigger_bytes: knobs.trigger_bytes,
                trace_detail: tidewell_model::trace::Detail::ForExport,
                space_bytes: port.conditions().space_bytes.unwrap_or(u64::MAX),
                ..tidewell_store::Config::new(
                    me,
                    RETENTION,
                    knobs.shard_cache_bytes,
                    tidewell_store::Keyring::new(b"secret", None),
                )
            };
            let machine = info.machine.clone();
            (
                Leaders::new(leaders::Config {
                    boot: port.boot,
                    machine,
                    shard,
                    pending_bytes: knobs.pending_bytes,
                    budget: leaders_budget.clone(),
                }),
                if_quick(&port.world, knobs.quick_loads_percent),
            )
        };
        let thread = |index| {
            let (id, world) = (LaneId { index, count: knobs.lanes }, port.world.clone());
            let mut lane = Lane::new(
                me,
                id,
                info.role.stores().then(|| leaders(id)),
                info.role.executes().then(|| executor(id)),
            );
            let progress = Rc::new(Progress::default());
            let tapped = progress.clone();
            lane.set_tap(Box::new(move |message| {
                world.network().audit.read(me, me, message);
                tapped.note(message);
            }));
            Thread {
                lane,
                progress,
                inbox: Vec::new(),
                errands: Vec::new(),
                vitals: Vitals::default(),
                checks_at: 0,
                has_reported: false,
                lacks_a_core: false,
                rests_until: Duration::ZERO,
                cold_spaces: ColdSpaces::default(),
            }
        };
        let threads = (0..knobs.lanes).map(thread).collect();
        Self { port: port.clone(), threads, watchdog: Watchdog::default(), draining: false }
    }

    pub fn count(&self) -> usize {
        self.threads.len()
    }

    pub fn tell(&mut self, lane: usize, input: Input) {
        self.threads[lane].inbox.push(input);
    }

    pub fn tell_all(&mut self, input: impl Fn() -> Input) {
        self.threads.iter_mut().for_each(|thread| thread.inbox.push(input()));
    }

    pub fn beat(&mut self) -> Beat {
        let vitals = self.vitals();
        self.watchdog.beat(self.port.now().mono, self.port.boot, &vitals, self.draining)
    }

    pub fn is_stuck(&mut self) -> bool {
        let vitals = self.vitals();
        self.watchdog.is_stuck(self.port.now().mono, &vitals)
    }

    pub fn vitals(&self) -> Vec<Vitals> {
        self.threads.iter().map(|thread| thread.vitals).collect()
    }

    pub fn have_reported(&self) -> bool {
        self.threads.iter().all(|thread| thread.has_reported)
    }

    pub fn leases(&self) -> u64 {
        self.threads
            .iter()
            .filter_map(|thread| thread.lane.executor.as_ref())
            .map(|it| it.stats().spaces)
            .sum()
    }

    /// Gives each thread a round, unless it has lost its core. Returns how long the next may wait.
    pub fn work(&mut self, mut store: Option<&mut SimStore>) -> Duration {
        let (now, world) = (self.port.now(), &self.port.world);
        if self.port.time.lock().is_settling(now.moment.ms) {
            return Duration::ZERO;
        }
        let at = Duration::from_millis(now.mono);
        let busy = self.port.busy().unwrap_or(world.knobs.executor_busy);
        let mut patience = Vitals::default().good_for();
        let lacking = self.threads.iter().filter(|it| it.lacks_a_core).count();
        for thread in self.threads.iter_mut().skip(self.port.conditions().thread_stalled.into()) {
            if world.rng().random_ratio(world.knobs.late_lanes_percent, 100) {
                patience = Duration::ZERO;
                continue;
            }
            if at < thread.cold_spaces.done_at() {
                patience = patience.min(thread.cold_spaces.done_at() - at);
                continue;
            }
            for (_, errand) in thread.errands.extract_if(.., |(done_at, _)| *done_at <= now.mono) {
                thread.inbox.push(LaneInput::Errand(
                    errand
                        .run(&mut SeededRunner::new(world.clone()), &if_quick(world, QUICK_LOADS_OF_ERRANDS))
                        .into(),
                ));
            }
            if at < thread.rests_until && !thread.inbox.iter().any(LaneInput::is_urgent) {
                if !thread.inbox.is_empty() {
                    mark!("a lane rests while its inputs gather");
                }
                patience = patience.min(thread.rests_until - at);
                continue;
            }
            let mut steps = 1..world.knobs.steps_per_round;
            thread.lane.take_in(now, thread.inbox.drain(..));
            thread.has_reported =
                self.draining && thread.lane.executor.as_mut().is_none_or(|it| it.report_usage());
            let mut visits = 0..world.knobs.steps_per_round;
            thread.lane.work(now, || visits.next().is_none(), |_| steps.next().is_some());
            if let Some(executor) = &thread.lane.executor {
                thread.progress.end_round(executor.stats(), world.knobs.preempt_percent > 0);
            }
            let work = thread.lane.end_round(at, false);
            // Its rounds take no time, so its lanes would always have some to spare.
            let took = TICK.mul_f32(world.knobs.executor_busy);
            let stats = thread.lane.executor.as_ref().map(Executor::stats).unwrap_or_default();
            let opening = thread.cold_spaces.charge(at, stats.spaces_opened, world.knobs.cold_space_cost);
            thread.lane.time_round(2 * took + opening, took + opening);
            if let Some(hosts) = world.network().hosts.as_mut().filter(|_| !opening.is_zero()) {
                hosts.work(world.elapsed(), self.port.me, opening);
            }
            thread.lacks_a_core = thread.lane.share_cores(lacking > usize::from(thread.lacks_a_core));
            if now.mono >= thread.checks_at {
                thread.checks_at = now.mono + CHECK_INTERVAL;
                thread.lane.check_invariants();
            }
            work.messages.into_iter().for_each(|(to, message)| self.port.send(to, message));
            let timed = |errand| (now.mono + world.rng().random_range(1..=LONGEST_ERRAND), errand);
            thread.errands.extend(work.errands.into_iter().map(timed));
            let waits = thread.errands.iter().map(|(done_at, _)| Duration::from_millis(done_at - now.mono));
            patience = waits.fold(patience, Duration::min);
            for node in work.addressees {
                world.dial(self.port.me, node);
            }
            if let Some(store) = &mut store {
                store.take_from_lane(work.reports, work.loads);
            }
            let (cold, delay) = (thread.cold_spaces.busy_share(), thread.cold_spaces.delay());
            thread.vitals = thread.vitals.next(
                now.mono,
                [busy + cold, cold],
                self.port.delay() + delay,
                thread.lane.queue_wait(),
                thread.lane.service(),
            );
            let rest = thread.lane.rest(at);
            assert!(rest <= Some(TICK), "no rest holds up a lane's timeouts");
            thread.rests_until = at + rest.unwrap_or_default();
            patience =
                patience.min(rest.unwrap_or_else(|| thread.lane.patience(at, thread.vitals.good_for())));
        }
        patience
    }
}
