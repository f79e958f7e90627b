//! The scheduler of a space.

mod config;
mod stats;

use tidewell_model::caller::Caller;
use tidewell_model::routing::Route;
use tidewell_model::run::Runner;
use tidewell_model::{Message, NodeId, Now};

pub use config::Config;
pub use stats::Stats;

/// The spaces of one executor thread.
pub struct Executor<R: Runner> {
    _runner: R,
    caller: Caller<()>,
}

impl<R: Runner> Executor<R> {
    pub fn new(config: Config, runner: R) -> Self {
        Self { _runner: runner, caller: Caller::new(config.boot, config.lane) }
    }

    /// Takes a `Feed`, a `Reply` or a `Query`.
    pub fn receive(&mut self, now: Now, _from: NodeId, message: Message) {
        if let Message::Reply { id, result } = message {
            self.caller.on_reply(now.mono, id, result);
        }
    }

    pub fn learn(&mut self, route: &Route) {
        self.caller.learn(route);
    }

    pub fn on_unreachable(&mut self, now: Now, node: NodeId) {
        self.caller.on_unreachable(now.mono, node);
    }

    pub fn tick(&mut self, now: Now) {
        self.caller.tick(now.mono);
    }

    /// Does one bounded step for the space whose turn it is. False if there was nothing to do.
    pub fn work(&mut self, _now: Now) -> bool {
        false
    }

    /// Cuts waves, batches loads and deliveries, and gives the messages to send.
    pub fn flush(&mut self, _now: Now) -> impl Iterator<Item = (NodeId, Message)> + '_ {
        self.caller.outgoing.drain(..)
    }

    /// Whether it holds no space and awaits nothing, so that it needs no ticks.
    pub fn is_idle(&self) -> bool {
        self.caller.in_flight() == 0
    }

    pub fn stats(&self) -> Stats {
        Stats::default()
    }
}
