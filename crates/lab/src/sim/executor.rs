//! A simulated executor's handler threads.

use std::sync::Arc;

use tidewell_control::Activity;
use tidewell_executor::{Config, Executor};
use tidewell_gateway::Backend;
use tidewell_model::cluster::ClusterMap;
use tidewell_model::time::TICK;
use tidewell_model::{Message, Millis};
use tidewell_node::cores::lanes::lane_of;
use tidewell_node::cores::vitals::{Vitals, Watchdog};

use super::process::{Duty, Port};
use super::runner::SeededRunner;
use super::world::Input;

pub struct SimExecutor {
    port: Arc<Port>,
    lanes: Vec<Executor<SeededRunner>>,
    watchdog: Watchdog,
    tick_at: Millis,
}

impl SimExecutor {
    pub fn new(port: &Arc<Port>) -> Self {
        let knobs = &port.world.knobs;
        let lane = |lane| {
            let config = Config {
                memory_budget: knobs.executor_memory,
                loads_in_flight: knobs.loads_in_flight,
                idle_after: knobs.idle_after,
                ..Config::new(port.boot, lane as u16)
            };
            Executor::new(config, SeededRunner::new(port.world.clone()))
        };
        Self {
            port: port.clone(),
            lanes: (0..knobs.lanes).map(lane).collect(),
            watchdog: Watchdog::default(),
            tick_at: 0,
        }
    }
}

impl Duty for SimExecutor {
    fn set_map(&mut self, map: &Arc<ClusterMap>) {
        for lane in &mut self.lanes {
            map.shards.values().for_each(|route| lane.learn(route));
        }
    }

    fn take_in(&mut self, input: Input) {
        let now = self.port.now();
        match input {
            Input::Message(from, Message::Probe) => {
                let vitals =
                    |lane: &Executor<_>| Vitals::default().next(now.mono, 0.1, lane.stats().queue_wait);
                let threads: Vec<_> = self.lanes.iter().map(vitals).collect();
                self.port
                    .send(from, Message::Beat(self.watchdog.beat(now.mono, self.port.boot, &threads, false)));
            }
            Input::Message(from, message) => {
                if let Some(lane) = lane_of(&message, self.lanes.len()) {
                    self.lanes[lane].receive(now, from, message);
                }
            }
            Input::LinkDown(node) => self.lanes.iter_mut().for_each(|lane| lane.on_unreachable(now, node)),
        }
    }

    fn work(&mut self) -> Millis {
        let (now, world) = (self.port.now(), &self.port.world);
        if now.mono >= self.tick_at {
            self.tick_at = now.mono + TICK.as_millis() as Millis;
            self.lanes.iter_mut().for_each(|lane| lane.tick(now));
        }
        let mut has_work = false;
        for lane in &mut self.lanes {
            has_work |= (0..world.knobs.steps_per_round).all(|_| lane.work(now));
            lane.flush(now).for_each(|(to, message)| self.port.send(to, message));
        }
        if has_work { world.elapsed() + 1 } else { Millis::MAX }
    }

    fn activity(&self) -> Activity {
        Activity { spaces: self.lanes.iter().map(|lane| lane.stats().spaces).sum(), ..Activity::default() }
    }
}
