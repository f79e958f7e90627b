//! An executor's handler threads: which of them a message is for, and what each does in a round.

use std::sync::Arc;
use std::time::Duration;

use tidewell_executor::Executor;
use tidewell_model::cluster::MapChange;
use tidewell_model::run::Runner;
use tidewell_model::time::TICK;
use tidewell_model::wire::Label;
use tidewell_model::{Message, Millis, NodeId, Now};

#[expect(clippy::large_enum_variant, reason = "nearly all are messages")]
pub enum LaneInput {
    Message(NodeId, Message),
    Map(Arc<MapChange>),
    Unreachable(NodeId),
}

/// A round takes in all inputs, works for a while, and flushes the core.
pub struct Lane<R: Runner> {
    pub core: Executor<R>,
    tick_at: Millis,
    has_work: bool,
}

impl<R: Runner> Lane<R> {
    pub fn new(core: Executor<R>) -> Self {
        Self { core, tick_at: 0, has_work: false }
    }

    pub fn take_in(&mut self, now: Now, inputs: impl Iterator<Item = LaneInput>) {
        for input in inputs {
            match input {
                LaneInput::Message(from, message) => self.core.receive(now, from, message),
                LaneInput::Map(change) => change.routes.iter().for_each(|route| self.core.learn(route)),
                LaneInput::Unreachable(node) => self.core.on_unreachable(now, node),
            }
        }
        if now.mono >= self.tick_at {
            self.tick_at = now.mono + TICK.as_millis() as Millis;
            self.core.tick(now);
        }
    }

    /// Takes one step, and more for as long as `may_go_on`.
    pub fn work(&mut self, now: Now, mut may_go_on: impl FnMut() -> bool) {
        self.has_work = self.core.work(now);
        while self.has_work && may_go_on() {
            self.has_work = self.core.work(now);
        }
    }

    /// How long the next round may wait for an input, if the thread need not be back before `longest` otherwise.
    pub fn patience(&self, now: Now, longest: Duration) -> Duration {
        if self.has_work {
            return Duration::ZERO;
        }
        let until = |tick: Millis| Duration::from_millis(tick.saturating_sub(now.mono));
        self.core.next_tick().map_or(longest, until).clamp(TICK, longest)
    }
}

pub fn lane_of(label: Label, lanes: usize) -> Option<usize> {
    match label {
        // Shards go by the high bits, so the low ones spread each shard's spaces over all lanes.
        Label::Holder(low_bits) => Some(usize::from(low_bits) % lanes),
        Label::Reply(lane) => Some(lane.into()).filter(|&lane| lane < lanes),
        _ => None,
    }
}
