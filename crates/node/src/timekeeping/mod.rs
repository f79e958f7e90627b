//! Keeps a minority of wrong clocks from firing timers early, and from refusing fresh keys and tokens.
//!
//! A node compares its clock with other machines' (`comparison`), and its [`Clock`] goes by the verdict.
//! Calls that take the time wait until that has been confirmed (`confirmation`).

mod comparison;
mod confirmation;
mod holders;
mod round;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_model::cluster::{MapChange, NodeInfo, TimeMessage};
use tidewell_model::{Message, Millis, NodeId, Now, Proven};

use self::comparison::{Comparison, SILENCE};
use crate::clock::{Clock, Reading, agree};
use crate::switchboard::Switchboard;

const TICK: Duration = Duration::from_millis(250);
/// How long lanes wait for the others' clocks after this machine's has jumped. Most answer within a round trip.
const PATIENCE: Millis = 500;
/// A doubt that may come from a start or a slow link is logged only once it has lasted this long.
const LONG_DOUBT: Millis = 30_000;

pub(crate) struct Timekeeper {
    clock: Clock,
    comparison: Mutex<Comparison>,
    /// A copy, which spares each delivery the lock.
    lacks_answers: AtomicBool,
}

impl Timekeeper {
    pub fn new(me: NodeInfo, clock: Clock) -> Self {
        let comparison = Mutex::new(Comparison::new(me, clock.read(), rand::random()));
        Self { clock, comparison, lacks_answers: AtomicBool::new(false) }
    }

    fn step(&self, switchboard: &Switchboard, act: impl FnOnce(&mut Comparison, Reading)) {
        let mut comparison = self.comparison.lock();
        let reading = self.clock.read();
        let closed = comparison.confirmation.closed();
        act(&mut comparison, reading);
        let messages = comparison.advance(reading);
        let has_closed_poll = comparison.confirmation.closed() != closed;
        self.clock.go_by(comparison.verdict());
        self.lacks_answers.store(comparison.lacks_answers(), Relaxed);
        drop(comparison);
        if has_closed_poll {
            switchboard.parts().duty.lanes.wake();
        }
        if !messages.is_empty() {
            switchboard.send_now(messages.into_iter().map(|(to, it)| (to, Message::Time(it))).collect());
        }
    }

    /// Returns the poll that a call which has just come must wait for.
    pub fn poll(&self, switchboard: &Switchboard) -> u64 {
        let mut poll = 0;
        // Without other machines there is nothing to wait for.
        if self.comparison.lock().verdict().is_some() {
            self.step(switchboard, |comparison, _| poll = comparison.confirmation.want());
        }
        poll
    }

    pub fn has_closed(&self, poll: u64) -> bool {
        poll <= self.comparison.lock().confirmation.closed()
    }

    pub fn on_map(&self, switchboard: &Switchboard, change: &MapChange) {
        self.step(switchboard, |comparison, _| comparison.on_map(change));
    }

    pub fn set_fenced(&self, stores: impl Iterator<Item = NodeId>) {
        self.comparison.lock().holders.fenced = stores.collect();
    }

    /// A question that goes ahead of all replies to this node is answered before the node's vote can be had.
    pub fn on_contact(&self, switchboard: &Switchboard, from: NodeId) {
        if self.lacks_answers.load(Relaxed) {
            let question = self.comparison.lock().question_for(from, self.clock.read().mono);
            question.into_iter().for_each(|it| switchboard.send(from, Message::Time(it)));
        }
    }

    pub fn receive(&self, switchboard: &Switchboard, from: NodeId, message: TimeMessage) {
        self.step(switchboard, |comparison, reading| comparison.receive(reading, from, message));
    }

    /// The time for a lane's round. It blocks for a moment after a jump, so that programs see the right time.
    pub fn await_time(&self, switchboard: &Switchboard) -> Now {
        loop {
            let now = self.clock.now();
            if now.doubt.proven == Proven::Both {
                return now;
            }
            if self.comparison.lock().has_jumped(self.clock.read()) {
                self.step(switchboard, |_, _| {});
            }
            if self.comparison.lock().jumped_at().is_none_or(|at| now.mono > at + PATIENCE) {
                return now;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

pub(crate) async fn keep_time(switchboard: Arc<Switchboard>) {
    let keeper = &switchboard.parts().timekeeper;
    let (mut was_wrong, mut was_in_doubt, mut sure_at) = (false, false, keeper.clock.read().mono);
    loop {
        tokio::time::sleep(TICK).await;
        keeper.step(&switchboard, |_, _| {});
        let now = keeper.clock.now();
        let (own, origin) = (keeper.clock.read().own, now.wall as i64 - now.mono as i64);
        if !now.doubt.is_wide() {
            let is_wrong = !agree(own, origin) && !keeper.comparison.lock().has_jumped(keeper.clock.read());
            if is_wrong && !was_wrong {
                let ahead_ms = own - origin;
                tracing::warn!(ahead_ms, "this machine's clock is wrong, so the node goes by the others'");
            }
            (was_wrong, was_in_doubt, sure_at) = (is_wrong, false, now.mono);
            continue;
        }
        let apart_ms = now.doubt.earlier + now.doubt.later;
        if was_in_doubt || now.mono < sure_at + if apart_ms > SILENCE { SILENCE } else { LONG_DOUBT } {
            continue;
        }
        was_in_doubt = true;
        if now.doubt.proven == Proven::Both {
            tracing::warn!(apart_ms, "clocks disagree and none has a majority, so timers may be late");
        } else {
            tracing::warn!("fewer than half of the stores' machines tell their time, so timers may be late");
        }
    }
}
