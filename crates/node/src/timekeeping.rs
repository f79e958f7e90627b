//! Drives a node's [`Comparison`] of clocks, has its [`Clock`] go by the verdict, and tells the operator of trouble.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_model::cluster::{MapChange, NodeInfo, TimeMessage};
use tidewell_model::{Doubt, Message, NodeId, Now, Proven};
use tidewell_replica::Referees;

use crate::clock::{Clock, uptime};
use crate::cores::time::{Comparison, Reading, SILENCE, TICK, agree};
use crate::switchboard::Switchboard;

const NOTE_FILE: &str = "time";

pub(crate) struct Timekeeper {
    clock: Clock,
    comparison: Mutex<Comparison>,
    /// A copy, which spares each delivery the lock.
    lacks_answers: AtomicBool,
    /// A copy, so that the store never waits for a comparison.
    referees: Mutex<Referees>,
    note_file: Option<PathBuf>,
}

impl Timekeeper {
    /// A store keeps its note in its data folder. One that cannot be read counts as none.
    pub fn new(me: NodeInfo, clock: Clock, data: Option<&Path>) -> Self {
        let note_file = data.filter(|_| me.role.stores()).map(|data| data.join(NOTE_FILE));
        let mut comparison = Comparison::new(me, clock.read());
        let note =
            note_file.as_ref().and_then(|file| serde_json::from_slice(&std::fs::read(file).ok()?).ok());
        note.into_iter().for_each(|note| comparison.recall(note, clock.read(), uptime()));
        Self {
            clock,
            comparison: comparison.into(),
            lacks_answers: false.into(),
            referees: Mutex::default(),
            note_file,
        }
    }

    pub fn referees(&self) -> Referees {
        self.referees.lock().clone()
    }

    fn step(&self, switchboard: &Switchboard, act: impl FnOnce(&mut Comparison, Reading)) {
        let mut comparison = self.comparison.lock();
        let reading = self.clock.read();
        act(&mut comparison, reading);
        let messages = comparison.advance(reading);
        self.clock.go_by(comparison.verdict());
        self.lacks_answers.store(comparison.lacks_answers(), Relaxed);
        *self.referees.lock() = comparison.referees();
        drop(comparison);
        if !messages.is_empty() {
            switchboard.send_now(messages.into_iter().map(|(to, it)| (to, Message::Time(it))).collect());
        }
    }

    pub fn on_map(&self, switchboard: &Switchboard, change: &MapChange) {
        self.step(switchboard, |comparison, _| comparison.on_map(change));
    }

    pub fn set_fenced(&self, stores: impl Iterator<Item = NodeId>) {
        self.comparison.lock().set_fenced(stores);
    }

    pub fn on_contact(&self, switchboard: &Switchboard, from: NodeId) {
        if self.lacks_answers.load(Relaxed) {
            let question = self.comparison.lock().on_contact(self.clock.read(), from);
            question.into_iter().for_each(|it| switchboard.send(from, Message::Time(it)));
        }
    }

    pub fn receive(&self, switchboard: &Switchboard, from: NodeId, message: TimeMessage) {
        self.step(switchboard, |comparison, reading| comparison.receive(reading, from, message));
    }

    /// The time for a lane's round. It blocks for a moment after a jump, which spares events a refusal.
    pub fn await_time(&self, switchboard: &Switchboard) -> Now {
        loop {
            let now = self.clock.now();
            if now.doubt.proven == Proven::Both {
                return now;
            }
            if self.comparison.lock().has_jumped(self.clock.read()) {
                self.step(switchboard, |_, _| {});
            }
            if !self.comparison.lock().is_settling(now.mono) {
                return now;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

pub(crate) async fn keep_time(switchboard: Arc<Switchboard>) {
    let keeper = &switchboard.parts().timekeeper;
    let (mut was_wrong, mut was_unknown, mut sure_at) = (false, false, keeper.clock.read().mono);
    let mut kept = None;
    loop {
        tokio::time::sleep(Duration::from_millis(TICK)).await;
        keeper.step(&switchboard, |_, _| {});
        let note = keeper.comparison.lock().note(keeper.clock.read(), uptime());
        if let Some((note, file)) = note.filter(|note| note.supersedes(kept)).zip(keeper.note_file.clone()) {
            kept = Some(note);
            // A failure leaves an older note or none, and either is safe.
            tokio::task::spawn_blocking(move || {
                let next = file.with_extension("new");
                std::fs::write(&next, serde_json::to_vec(&note)?).and_then(|()| std::fs::rename(next, file))
            });
        }
        let now = keeper.clock.now();
        let (own, origin) = (keeper.clock.read().own, now.wall as i64 - now.mono as i64);
        if !now.is_unknown && !now.lacks_referees {
            let is_wrong = !agree(own, origin) && !keeper.comparison.lock().has_jumped(keeper.clock.read());
            if is_wrong && !was_wrong {
                let ahead_ms = own - origin;
                tracing::warn!(ahead_ms, "this machine's clock is wrong, so the node goes by the others'");
            }
            (was_wrong, was_unknown, sure_at) = (is_wrong, false, now.mono);
            continue;
        }
        if was_unknown || now.mono < sure_at + SILENCE {
            continue;
        }
        was_unknown = true;
        if now.doubt.proven == Proven::Both {
            let apart_ms = now.doubt.earlier + now.doubt.later + Doubt::SLACK;
            tracing::warn!(apart_ms, "clocks disagree and none has a majority, so events are refused");
        } else {
            tracing::warn!("too few of the stores' machines agree on the time, so events may be refused");
        }
    }
}
