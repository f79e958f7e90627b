//! What the rest of a node tells the handler threads, and learns from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tidewell_control::Activity;
use tidewell_executor::Stats;
use tidewell_model::cluster::MapChange;
use tidewell_model::wire::{Label, Sealed};
use tidewell_model::{BootId, Message, NodeId};

use crate::clock::Clock;
use crate::cores::lanes::lane_of;
use crate::cores::vitals::{Vitals, Watchdog};
use crate::mailbox::Mailbox;

pub(super) enum Input {
    Message(NodeId, Sealed),
    Map(Arc<MapChange>),
    Unreachable(NodeId),
}

#[derive(Default)]
pub(super) struct Thread {
    pub inbox: Mailbox<Input>,
    pub readings: Mutex<(Vitals, Stats)>,
}

pub(crate) struct ExecutorThreads {
    pub(super) boot: BootId,
    pub(super) clock: Clock,
    pub(super) lanes: Vec<Thread>,
    watchdog: Mutex<Watchdog>,
    stopping: AtomicBool,
}

impl ExecutorThreads {
    pub fn new(boot: BootId, clock: Clock, count: usize) -> Arc<Self> {
        let lanes = std::iter::repeat_with(Thread::default).take(count).collect();
        Arc::new(Self { boot, clock, lanes, watchdog: Mutex::default(), stopping: false.into() })
    }

    pub fn deliver(&self, from: NodeId, messages: Vec<Sealed>, bytes: usize, reply: impl Fn(Message)) {
        let total = messages.len();
        let mut by_lane: Vec<Vec<Input>> = self.lanes.iter().map(|_| Vec::new()).collect();
        for message in messages {
            if message.label == Label::Probe {
                let draining = self.stopping.load(Ordering::Relaxed);
                let beat =
                    self.watchdog.lock().beat(self.clock.now().mono, self.boot, &self.vitals(), draining);
                reply(Message::Beat(beat));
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
