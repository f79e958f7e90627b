//! Keeps a minority of wrong clocks from firing timers early, and from refusing fresh keys and tokens.
//!
//! A node compares its clock with other machines' (`comparison`), and its [`Clock`] goes by the verdict.

mod comparison;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_model::cluster::{MapChange, NodeInfo, TimeMessage};
use tidewell_model::{Doubt, Message, Millis, NodeId, Now};

use self::comparison::Comparison;
use crate::clock::{Clock, Reading, agree};
use crate::switchboard::Switchboard;

const TICK: Duration = Duration::from_secs(1);
/// How long lanes wait for a new doubt to end. Most end within a round trip.
const PATIENCE: Millis = 500;

pub(crate) struct Timekeeper {
    clock: Clock,
    comparison: Mutex<Comparison>,
    /// A copy, which spares each delivery the lock.
    lacks_answers: AtomicBool,
}

impl Timekeeper {
    pub fn new(me: NodeInfo, clock: Clock) -> Self {
        let comparison = Mutex::new(Comparison::new(me, clock.read()));
        Self { clock, comparison, lacks_answers: AtomicBool::new(false) }
    }

    fn step(&self, switchboard: &Switchboard, act: impl FnOnce(&mut Comparison, Reading)) {
        let mut comparison = self.comparison.lock();
        let reading = self.clock.read();
        act(&mut comparison, reading);
        let messages = comparison.advance(reading);
        self.clock.go_by(comparison.verdict());
        self.lacks_answers.store(comparison.lacks_answers(), Relaxed);
        drop(comparison);
        messages.into_iter().for_each(|(to, message)| switchboard.send(to, Message::Time(message)));
    }

    pub fn on_map(&self, switchboard: &Switchboard, change: &MapChange) {
        if !change.nodes.is_empty() || !change.retired.is_empty() {
            self.step(switchboard, |comparison, _| comparison.on_map(change));
        }
    }

    /// A question that goes ahead of all replies to this node is answered before the node's vote can be had.
    pub fn on_contact(&self, switchboard: &Switchboard, from: NodeId) {
        if self.lacks_answers.load(Relaxed) && self.comparison.lock().misses(from) {
            let asked_at = self.clock.read().mono;
            switchboard.send(from, Message::Time(TimeMessage::Question { asked_at }));
        }
    }

    pub fn receive(&self, switchboard: &Switchboard, from: NodeId, message: TimeMessage) {
        self.step(switchboard, |comparison, reading| comparison.receive(reading, from, message));
    }

    /// The time for a lane's round. It blocks for a moment, since a timer that is set in doubt may be late.
    pub fn await_time(&self, switchboard: &Switchboard) -> Now {
        loop {
            let now = self.clock.now();
            if now.doubt == Doubt::NONE {
                return now;
            }
            if self.comparison.lock().has_jumped(self.clock.read()) {
                self.step(switchboard, |_, _| {});
            }
            if self.comparison.lock().doubts_since().is_some_and(|since| now.mono > since + PATIENCE) {
                return now;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

pub(crate) async fn keep_time(switchboard: Arc<Switchboard>) {
    let keeper = &switchboard.parts().timekeeper;
    let (mut was_wrong, mut was_in_doubt) = (false, false);
    loop {
        tokio::time::sleep(TICK).await;
        let now = keeper.clock.now();
        keeper.step(&switchboard, |_, _| {});
        let (own, origin) = (keeper.clock.read().own, now.wall as i64 - now.mono as i64);
        let is_in_doubt = now.doubt != Doubt::NONE;
        let is_wrong = !is_in_doubt && !agree(own, origin);
        if is_wrong && !was_wrong {
            let ahead_ms = own - origin;
            tracing::warn!(ahead_ms, "this machine's clock is wrong, so the node goes by the others'");
        }
        if is_in_doubt && !was_in_doubt {
            let apart_ms = now.doubt.earlier + now.doubt.later;
            tracing::warn!(apart_ms, "clocks disagree and none has a majority, so timers may be late");
        }
        (was_wrong, was_in_doubt) = (is_wrong, is_in_doubt);
    }
}
