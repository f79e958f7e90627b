//! A simulated executor's handler threads.

use std::sync::Arc;

use tidewell_control::Activity;
use tidewell_executor::{Config, Executor};
use tidewell_gateway::Backend;
use tidewell_model::cluster::MapChange;
use tidewell_model::wire::Label;
use tidewell_model::{Message, Millis};
use tidewell_node::cores::lanes::{Lane, LaneInput, lane_of};
use tidewell_node::cores::vitals::{Vitals, Watchdog};
use tidewell_replica::WriteError;

use super::duty::Duty;
use super::port::Port;
use super::runner::SeededRunner;
use crate::sim::world::Input;

struct Thread {
    lane: Lane<SeededRunner>,
    inbox: Vec<LaneInput>,
    vitals: Vitals,
}

pub struct SimExecutor {
    port: Arc<Port>,
    threads: Vec<Thread>,
    watchdog: Watchdog,
    draining: bool,
}

impl SimExecutor {
    pub fn new(port: &Arc<Port>) -> Self {
        let knobs = &port.world.knobs;
        let thread = |lane| {
            let config = Config {
                memory_budget: knobs.executor_memory,
                loads_in_flight: knobs.loads_in_flight,
                derived_bytes: knobs.derived_bytes,
                idle_after: knobs.idle_after,
                ..Config::new(port.boot, lane as u16)
            };
            let lane = Lane::new(Executor::new(config, SeededRunner::new(port.world.clone())));
            Thread { lane, inbox: Vec::new(), vitals: Vitals::default() }
        };
        Self {
            port: port.clone(),
            threads: (0..knobs.lanes).map(thread).collect(),
            watchdog: Watchdog::default(),
            draining: false,
        }
    }

    fn tell_all(&mut self, input: impl Fn() -> LaneInput) {
        self.threads.iter_mut().for_each(|thread| thread.inbox.push(input()));
    }
}

impl Duty for SimExecutor {
    fn on_map(&mut self, change: &MapChange) {
        let change = Arc::new(change.clone());
        self.tell_all(|| LaneInput::Map(change.clone()));
    }

    fn take_in(&mut self, input: Input) {
        match input {
            Input::Message(from, Message::Probe) => {
                let vitals: Vec<_> = self.threads.iter().map(|thread| thread.vitals).collect();
                let stopping = self.draining;
                let beat = self.watchdog.beat(self.port.now().mono, self.port.boot, &vitals, stopping);
                self.port.send(from, Message::Beat(beat));
            }
            Input::Message(from, message) => {
                if let Some(lane) = lane_of(Label::of(&message), self.threads.len()) {
                    self.threads[lane].inbox.push(LaneInput::Message(from, message));
                }
            }
            Input::LinkDown(node) => self.tell_all(|| LaneInput::Unreachable(node)),
        }
    }

    fn work(&mut self) -> Result<Millis, WriteError> {
        let (now, world) = (self.port.now(), &self.port.world);
        let mut patience = Vitals::default().good_for();
        for thread in self.threads.iter_mut().skip(self.port.conditions().thread_stalled.into()) {
            let mut steps = 1..world.knobs.steps_per_round;
            thread.lane.take_in(now, thread.inbox.drain(..));
            thread.lane.work(now, || steps.next().is_some());
            thread.lane.core.flush(now).for_each(|(to, message)| self.port.send(to, message));
            thread.vitals = Vitals::default().next(
                now.mono,
                world.knobs.executor_busy,
                thread.lane.core.stats().queue_wait,
            );
            patience = patience.min(thread.lane.patience(now, thread.vitals.good_for()));
        }
        Ok(world.elapsed() + (patience.as_millis() as Millis).max(1))
    }

    fn activity(&self) -> Activity {
        let spaces = self.threads.iter().map(|thread| thread.lane.core.stats().spaces).sum();
        Activity { spaces, stopping: self.draining, ..Activity::default() }
    }

    fn begin_stopping(&mut self) {
        self.draining = true;
    }
}
